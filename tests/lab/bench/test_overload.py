"""The overload benchmark's cases, and its verdicts on records that are made up."""

import math

import numpy as np
import pytest

from graphtide import InvalidInput
from graphtide_lab.checkers.replay import Checked
from graphtide_lab.runners.bench.records import NOT_SAVED, READ, WRITE, Recording
from graphtide_lab.runners.overload import cases, judging
from graphtide_lab.runners.overload.cases import Flood, Mix, OverloadCase, WorkerState
from graphtide_lab.runners.overload.run import WorkerShape, flood_scenario
from graphtide_lab.workloads.requests import shopper_requests
from graphtide_lab.workloads.scenario import TICKS_PER_SECOND, Rates
from graphtide_lab.workloads.writers import open_stream

SHAPE = WorkerShape(width=16, shares=1, scale=0.01, cores=1)
CAPACITY = Mix(Rates(5000, 0), Rates(0, 500))
COLD = OverloadCase(16, Flood.WRITES, 2, WorkerState.COLD)
SCENARIO = flood_scenario(SHAPE, *cases.phases(COLD, CAPACITY))


def recorded(saves_every) -> Recording:
    """One writer and one reader. `saves_every(second)` says one in how many batches is saved."""
    ticks = np.arange(SCENARIO.ticks)
    writes, reads = np.zeros(len(ticks), WRITE), np.zeros(len(ticks), READ)
    for table in writes, reads:
        table["due"] = table["began"] = ticks / TICKS_PER_SECOND
        table["ended"] = table["due"] + 0.01
    is_saved = ticks % [saves_every(each) for each in writes["due"]] == 0
    writes["batch"], writes["position"] = ticks, np.where(is_saved, ticks + 1, NOT_SAVED)
    writes["updates"] = [SCENARIO.rates_at(tick).updates / TICKS_PER_SECOND for tick in ticks]
    reads["ids"], reads["lowest"], reads["lowest_unmarked"] = 10, ticks, ticks
    return Recording(writes, {0: ticks.tolist()}, reads, reads.copy(), {}, 0.0)


def judged(recording: Recording) -> judging.CaseFigures:
    return judging.judge(COLD, CAPACITY, SCENARIO, recording, (Checked(1, 9), Checked(1, 9)), 0)


def test_a_worker_that_warms_in_time_and_refuses_only_the_excess_misses_nothing():
    found = judged(recorded(lambda second: 10 if second < 10 else 2 if second < 20 else 1))
    assert found.goodput == pytest.approx(1, abs=0.01)
    assert (found.reached_s, found.fresh_share, found.is_right) == (10, 1, True)
    assert (found.calm_after_s, found.write_refusal_s) == pytest.approx((0.01, 0.01), abs=0.001)
    assert judging.missed(COLD, found) == []


def test_a_first_burst_does_not_hide_a_collapse():
    found = judged(recorded(lambda second: 1 if second < 5 else 10))
    assert found.goodput == pytest.approx(0.2, abs=0.01)
    assert found.reached_s == found.calm_after_s == math.inf
    assert judging.missed(COLD, found) == ["goodput", "reached", "calm"]


def test_old_rows_count_as_stale_whether_or_not_they_are_marked():
    recording = recorded(lambda _: 1)
    is_old = (recording.reads["due"] >= 10) & (recording.reads["due"] < 13)
    recording.reads["lowest"][is_old] = recording.reads["lowest_unmarked"][is_old] = 0
    found = judged(recording)
    assert (found.fresh_share, found.is_right) == (0.8, False)


def test_a_backlog_adds_nothing_to_the_capacity():
    recording = recorded(lambda _: 1)
    recording.probes["lowest"] //= 4
    assert judging.best_factor(CAPACITY, recording, 20) == pytest.approx(0.5, abs=0.02)


def test_a_flood_that_starves_the_steady_traffic_has_less_goodput():
    assert CAPACITY.goodput(Rates(5000, 125)) == 0.25


def test_the_clients_offer_each_seconds_rates():
    scenario = flood_scenario(SHAPE, [Rates(4e3, 2e4)], [Rates(4e4, 4e5)], [])
    sizes = [len(open_stream(scenario, 1).batch(tick).op) for tick in (0, TICKS_PER_SECOND)]
    assert sizes == pytest.approx([10, 100], abs=2)
    blocks = list(shopper_requests(scenario, 0, 1, lambda: np.ones(1, np.int32)))
    ids = [sum(len(each.ids) for block in some for each in block) for some in (blocks[:5], blocks)]
    assert ids == pytest.approx([2e4, 42e4], rel=0.5)
    assert {len(each.ids) // 100 for each in blocks[-1]} == {10}


def test_cases_are_chosen_by_name():
    assert len(cases.chosen_cases(["*"])) == 44
    names = [each.name for each in cases.chosen_cases(["128-dump", "16-*-4x-cold"])]
    assert names == ["16-writes-4x-cold", "16-reads-4x-cold", "16-both-4x-cold", "128-dump"]
    with pytest.raises(InvalidInput, match="no case is called 64-dump"):
        cases.chosen_cases(["64-dump"])
