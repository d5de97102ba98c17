import math
from dataclasses import dataclass, field

import pytest
from hypothesis import given
from hypothesis import strategies as st

from graphtide.node.worker.budget import Allowance, CpuBudget, CpuTotals
from graphtide.node.worker.freshness import FRESH_FOR_S

START = CpuTotals(0, 0, 0, 0, 0, 0, 0, 0)
STEP_S, STEPS_IN_A_LOOK = 0.005, 20
NICED_SHARE = 0.1  # of a core that a read thread wants too


@dataclass
class ModelWorker:
    """One core. `writes` and `reads` are the shares of it that they ask for."""

    writes: float
    reads: float
    fixed_s: float = 0.002  # of each window
    totals: CpuTotals = START
    budget: CpuBudget = field(default_factory=lambda: CpuBudget(1, START, has_peers=False))
    published_s: float = 0.0  # the log's time that reads see
    began_s: float = 0.0  # the last window
    next_s: float = 0.0
    left_s: float = 0.0  # of that window's work
    marked_s: float = 0.0  # of the reads' time

    def run(self, seconds: float) -> float:
        """Returns the worst lag."""
        worst_s = 0.0
        for step in range(1, round(seconds / STEP_S) + 1):
            self._step(self.totals.clock_s)
            worst_s = max(worst_s, lag_s := self.totals.clock_s - self.published_s)
            if step % STEPS_IN_A_LOOK == 0:
                self.budget.update(self.totals, lag_s)
        return worst_s

    def _step(self, now_s: float) -> None:
        if self.left_s <= 0 and now_s >= self.next_s:
            self.left_s, self.began_s = self.fixed_s + self.writes * (now_s - self.began_s), now_s
        working_s = STEP_S * (self.left_s > 0)
        reads_s = min(self.reads, self.budget.read_share) * STEP_S
        reads_s = min(reads_s, STEP_S - NICED_SHARE * working_s)
        ran_s = min(working_s, STEP_S - reads_s)
        self.left_s -= ran_s
        self.marked_s += reads_s * (now_s - self.published_s > FRESH_FOR_S)
        if has_ended := bool(working_s) and self.left_s <= 0:
            resting_s = self.budget.allowance.rest_s(now_s - self.began_s)
            self.published_s, self.next_s = self.began_s, now_s + resting_s
        is_queued = self.reads > self.budget.read_share
        spent = STEP_S, reads_s + ran_s, reads_s, ran_s, 0, working_s - ran_s, has_ended, is_queued
        self.totals = CpuTotals._make(map(sum, zip(self.totals, spent, strict=True)))


@pytest.mark.parametrize("writes", [0.01, 0.1, 0.25, 0.5, 0.65])
def test_a_flood_of_reads_gets_what_windows_leave_and_makes_no_row_stale(writes):
    worker = ModelWorker(writes, reads=0.1)
    worker.run(5)
    worker.reads = 4
    assert worker.run(20) < FRESH_FOR_S - 0.5
    use = worker.budget.use
    assert use.windows == pytest.approx(writes, abs=0.04)
    assert use.reads > 0.9 * (1 - writes)
    assert "reads" in use.short

    worker.reads = 0.1
    worker.run(4)
    assert worker.budget.use.short == []


def test_rows_stay_fresh_when_writes_jump_during_a_flood_of_reads():
    worker = ModelWorker(writes=0.02, reads=4)
    worker.run(5)
    worker.writes = 0.5
    assert worker.run(10) < FRESH_FOR_S


@pytest.mark.parametrize(("writes", "reads"), [(0.05, 0.8), (0.3, 0.5), (0.65, 0.33), (3, 0.32)])
def test_reads_that_fit_or_that_are_assured_are_never_held_back(writes, reads):
    worker = ModelWorker(writes, reads)
    worker.run(30)
    assert worker.totals.queued_ids == 0
    assert worker.budget.use.short == ["windows"] * (writes > 1)


@pytest.mark.parametrize(("fixed_s", "reads"), [(0.2, 0.55), (0.3, 0.43), (0.6, 0.32), (1.5, 0.32)])
def test_windows_with_a_fixed_cost_do_not_get_reads_refused_that_fit_beside_them(fixed_s, reads):
    worker = ModelWorker(0.02, 4 if reads > 1 / 3 else reads, fixed_s)
    worker.run(20)
    assert worker.totals.reads_s > 0.999 * reads * 20


def test_a_flood_of_reads_stands_back_for_a_dear_window_and_so_few_are_marked():
    worker = ModelWorker(writes=0.25, reads=4)
    for _ in range(10):
        worker.run(10)
        worker.left_s += 1.0
    assert worker.marked_s < 0.01 * worker.totals.reads_s


def test_a_flood_of_reads_keeps_its_third_however_stale_the_rows_are():
    worker = ModelWorker(writes=3, reads=4)
    worker.run(30)
    assert worker.totals.reads_s > 0.32 * 30


def spending(seconds: int, **each_second: float) -> CpuTotals:
    spent = {name: seconds * amount for name, amount in each_second.items()}
    return START._replace(clock_s=seconds, **spent)


@pytest.mark.parametrize("lag_s", [5, math.inf])
def test_reads_do_not_give_way_to_a_window_that_waits_for_a_dead_peer(lag_s):
    budget = CpuBudget(2, START, has_peers=True)
    budget.update(working := spending(1, dataflow_s=2), lag_s)
    budget.update(working._replace(clock_s=1.5), lag_s)
    assert budget.read_share == 1 / 2
    budget.update(working._replace(clock_s=2.5), lag_s)
    assert (budget.read_share, budget.use.short) == (1, [])


def test_a_dataflow_that_gets_no_cpu_at_all_does_not_pass_for_idle():
    budget = CpuBudget(2, START, has_peers=False)
    budget.update(spending(1, denied_s=2), lag_s=5)
    assert budget.read_share == pytest.approx(1 / 3)


def test_chores_are_reported_apart_and_take_nothing_from_reads():
    budget = CpuBudget(4, START, has_peers=False)
    for second in range(1, 10):
        costs = {"dataflow_s": 2.1, "chores_s": 2, "reads_s": 1.5, "process_s": 3.9}
        budget.update(spending(second, windows=4, **costs), lag_s=0.5)
    use = budget.use
    assert (use.windows, use.reads, use.chores, use.other) == pytest.approx((0.1, 1.5, 2, 0.3))
    assert use.read_share > 0.95


@given(st.floats(0, 10))
def test_chores_always_get_time_and_never_make_a_period_much_longer(cost_s: float) -> None:
    assert max(0.03, cost_s / 11) <= Allowance().chores_s(cost_s) <= max(0.71 - cost_s, cost_s / 9)


@given(st.floats(0, 0.02))
def test_with_cheap_windows_a_change_is_visible_within_100_ms(cost_s: float) -> None:
    assert 0 < Allowance().rest_s(cost_s) < 0.1 - 2 * cost_s


@pytest.mark.parametrize("reads_queue", [False, True])
@given(st.floats(0, 10))
def test_resting_never_makes_a_period_long(reads_queue: bool, cost_s: float) -> None:
    assert cost_s <= cost_s + Allowance(reads_queue).rest_s(cost_s) <= max(cost_s, 0.4 + 1e-9)


@pytest.mark.parametrize(("dataflow_s", "chores_s"), [(1, 0.04), (0.01, 0.2)])
def test_chores_get_only_a_tenth_while_rows_are_stale_for_lack_of_cores(dataflow_s, chores_s):
    budget = CpuBudget(1, START, has_peers=False)
    budget.update(spending(1, dataflow_s=dataflow_s, windows=2), lag_s=3)
    assert budget.allowance.chores_s(0.4) == pytest.approx(chores_s)


def test_a_dump_after_a_long_quiet_takes_nothing_from_reads():
    budget = CpuBudget(1, START, has_peers=False)
    for second in range(1, 1001):
        budget.update(quiet := spending(second, dataflow_s=0.01), lag_s=0.3)
    budget.update(quiet._replace(clock_s=1001, dataflow_s=11, chores_s=1), lag_s=0.3)
    assert budget.read_share > 0.9
