"""The real sequencer, against a model of writers and of workers that apply the log in windows."""

import itertools
import math
import random
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

import numpy as np
import pytest

from graphtide.log.messages import Claim, Commit, Identity, Location, Progress, Verdict
from graphtide.log.sequencer.admission import Admission
from graphtide.log.sequencer.leader import Leader
from graphtide.log.sequencer.pacing import Applied, WritePacer
from graphtide.log.sequencer.state import SequencerState, session_name
from graphtide.log.writer import MAX_HELD_S, HoldLimit
from graphtide.metadata.membership import Member

TICK_S = 0.02
PARTITIONS = 2  # of each replica. They report at different moments
SECONDS = 60
WRITER = session_name(0)

Cost = Callable[[float, float], float]  # of a window, by its bytes and by when it begins


def linear(bytes_per_s: float, fixed_s: float = 0.0) -> Cost:
    return lambda size_bytes, _: fixed_s + size_bytes / bytes_per_s


@dataclass
class Replica:
    cost: Cost
    noise: float = 0.08
    published: int = 0
    giants_s: dict[int, float] = field(default_factory=dict)  # what they cost, by position
    _applying: int = 0
    _ends_s: float = 0.0

    def advance(self, totals: list[int], now_s: float, rng: random.Random) -> None:
        if now_s >= self._ends_s:
            self.published, self._applying = self._applying, len(totals) - 1
            if size_bytes := totals[self._applying] - totals[self.published]:
                cost_s = self.cost(size_bytes, now_s) * rng.lognormvariate(0, self.noise)
                giants = (at for at in self.giants_s if self.published < at <= self._applying)
                self._ends_s = now_s + cost_s + sum(map(self.giants_s.get, giants)) - TICK_S / 2


@dataclass
class Run:
    """Each position has one batch."""

    saved: list[tuple[float, int, float]] = field(default_factory=list)  # when, bytes, and wait
    refused_s: list[float] = field(default_factory=list)  # when each was sent
    refusals_s: list[float] = field(default_factory=list)  # how long each took
    lags_s: list[float] = field(default_factory=list)  # by tick, of the freshest replica

    def rate(self, start_s: float, end_s: float = SECONDS) -> float:
        in_span = (size for at_s, size, _ in self.saved if start_s <= at_s < end_s)
        return sum(in_span) / (end_s - start_s)

    def by_second(self, start_s: int) -> np.ndarray:
        return np.array([self.rate(at_s, at_s + 1) for at_s in range(start_s, SECONDS)])

    def note_refusal(self, since_s: float, now_s: float) -> None:
        self.refused_s.append(since_s)
        self.refusals_s.append(now_s - since_s)

    def fresh(self, start_s: float) -> float:
        return float(np.mean(np.array(self.lags_s[int(start_s / TICK_S) :]) < 1.9))

    def longest_wait_s(self, start_s: float = 0) -> float:
        return max(wait_s for at_s, _, wait_s in self.saved if at_s - wait_s >= start_s)


def run(
    offered: Callable[[float], float],
    *replicas: Replica,
    failover_s: float = -1,
    is_away: Callable[[float], bool] = lambda _: False,
    cores: int = 2,
    is_bookmarked: bool = False,
    seed: int = 0,
    ticks_per_report: int = 4,
    batches: int = 1,  # in each tick
    giants: Mapping[int, float] = {},  # what each costs, by the second in which it is sent
) -> Run:
    """Writers send `offered` bytes a second, whatever the answers."""
    found, rng, state = Run(), random.Random(seed), SequencerState([0])
    totals, saved_s, offsets = [0], [0.0], itertools.count()
    held: deque[tuple[float, float, int]] = deque()  # since when, until when, and bytes
    limit, giants_s = HoldLimit(), dict[int, float]()  # by offset
    stored: dict[int, tuple[Location, float, float]] = {}  # since when it waits, and when it asks
    for tick in range(int(SECONDS / TICK_S)):
        now_s = tick * TICK_S
        if tick in (0, round(failover_s / TICK_S)):
            admission = Admission(None)
            admission.note_serving(dict.fromkeys(range(len(replicas)), PARTITIONS))
            member = Member("w", "", ("", 0), ("", 0), cores=cores // PARTITIONS)
            members = {(0, partition): member for partition in range(PARTITIONS)}
            admission.note_members(members, dict.fromkeys(members, 1))
            leader = Leader("s", state, admission, 1e9, now_s)
            held.extendleft(
                (at_s, at_s + MAX_HELD_S, e.size_bytes) for e, at_s, _ in stored.values()
            )
            stored.clear()
        for number, replica in enumerate(replicas):
            replica.advance(totals, now_s, rng)
            for partition in range(PARTITIONS):
                if (tick + partition) % ticks_per_report == 0 and not is_away(now_s):
                    admission.note_progress(Progress(number, partition, replica.published), now_s)
        if now_s > 0.5 and (size_bytes := int(offered(now_s) * TICK_S / batches)):
            held.extend([(now_s, now_s + limit.held_s(now_s), size_bytes)] * batches)
        for late in [each for each in held if each[1] < now_s]:
            held.remove(late)
            found.note_refusal(late[0], now_s)
            limit.note_refusal(now_s)
        share_bytes = admission.share_bytes(now_s) - sum(e[0].size_bytes for e in stored.values())
        while held and not admission.is_queue_full and (not stored or held[0][2] <= share_bytes):
            since_s, _, size_bytes = held.popleft()
            location = Location(0, (offset := next(offsets)), 0, size_bytes)
            leader.note_stored(location, now_s, [0])
            stored[offset], share_bytes = (location, since_s, now_s), share_bytes - size_bytes
        if now_s in giants:
            location = Location(0, (offset := next(offsets)), 0, 100)
            leader.note_stored(location, now_s, [0], {0: b""})
            stored[offset], giants_s[offset] = (location, math.inf, now_s), giants[now_s]
        for offset, (location, _, asks_s) in stored.items():
            if asks_s <= now_s:
                claims = [Claim(0, Identity(WRITER, offset), None, is_bookmarked)]
                leader.receive(offset, Commit(location, claims, state.clock_ms), now_s)
        cut, answers = leader.propose(now_s)
        leader.confirm(cut, now_s)
        for offset, answer in answers:
            (location, since_s, _), [outcome] = stored.pop(offset), answer.outcomes
            if outcome.verdict is Verdict.DONE:
                totals.append(totals[-1] + location.size_bytes)
                saved_s.append(now_s)
                found.saved.append((now_s, location.size_bytes, now_s - since_s))
                if offset in giants_s:
                    replicas[0].giants_s[outcome.position] = giants_s[offset]
            elif now_s - since_s > 2 * MAX_HELD_S:
                found.note_refusal(since_s, now_s)
                admission.note_withdrawn(Identity(WRITER, offset))
            else:
                stored[offset] = location, since_s, now_s + outcome.pause_ms / 1000
        first = max(each.published for each in replicas) + 1
        found.lags_s.append(now_s - saved_s[first] if first < len(saved_s) else 0.0)
    return found


def fresh_rate(cost: Cost) -> float:
    """The most that windows of 0.9 s apply, once warm."""
    sizes = np.geomspace(1e3, 1e9, 3000)
    return max(size / cost(size, 99) for size in sizes if cost(size, 99) <= 0.9)


COSTS: dict[str, Cost] = {
    "narrow": linear(5e6, 0.03),
    "wide": linear(5e5, 0.05),
    "far slower than is guessed": linear(8e4, 0.05),
    "far faster": linear(4e7, 0.1),
    "with a fixed cost": linear(5e6, 0.2),
    "coalescing": lambda size, _: (size / 4e6) ** 0.7,
    "cold": lambda size, at_s: 0.03 + size / 5e6 * (1 + 3 * np.exp(-at_s / 3)),
}


@pytest.mark.parametrize("times", [2, 4])
@pytest.mark.parametrize("name", COSTS)
def test_an_overload_is_applied_at_nearly_the_best_rate_and_rows_stay_fresh(name, times):
    best = fresh_rate(COSTS[name])
    found = run(lambda at_s: best * (times if at_s < 45 else 0.6), Replica(COSTS[name]))
    assert found.rate(10, 15) > 0.85 * best and found.rate(15, 45) > 0.85 * best
    assert found.fresh(5.5) > 0.99
    assert max(found.refused_s) < 47 and found.longest_wait_s(50) == 0
    assert np.median(found.refusals_s) < 0.3


IN_AN_OVERLOAD = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/dear_update_in_an_overload_marks_reads.md",
)


@pytest.mark.parametrize("times", [0.2, pytest.param(2, marks=IN_AN_OVERLOAD)])
def test_nor_does_a_dear_update_make_rows_stale(times):
    hubs_s = [20, 30, 40, 50]

    def cost(size_bytes: float, at_s: float) -> float:
        has_hub = bool(hubs_s and at_s > hubs_s[0] and hubs_s.pop(0))
        return 0.05 + size_bytes / 5e5 + has_hub

    assert run(lambda _: times * 5e5, Replica(cost)).fresh(5.5) > 0.99


@pytest.mark.parametrize("times", [1.3, 2, 5])
@pytest.mark.parametrize("fixed_s", [0, 0.3])
def test_an_overload_is_accepted_evenly_at_the_workers_rate(times, fixed_s):
    rate, stuck = 18.75e6, Replica(lambda *_: 1e9)
    replica = Replica(
        linear(rate, fixed_s + TICK_S / 2), noise=0
    )  # so that no time is rounded down
    found = run(
        lambda _: times * rate, replica, stuck, batches=math.ceil(2 * times), ticks_per_report=1
    )
    by_second = found.by_second(30) / rate
    assert 0.65 < by_second.min() <= by_second.max() < 1.15
    assert by_second.mean() > 0.97 - fixed_s


@pytest.mark.parametrize(
    ("rate", "cost", "cores"),
    [
        (3.8e7, linear(6e7, 0.15), 24),
        (1.3e7, linear(2e7, 0.15), 8),
        (5e6, lambda size, at_s: 0.15 + size / 8e6 + 0.4 * (at_s % 10 > 9.55), 4),
    ],
)
def test_a_load_that_leaves_rows_fresh_is_not_held_back(rate, cost, cores):
    found = run(lambda _: rate, Replica(cost), cores=cores)
    assert found.fresh(0) == 1 and not found.refused_s
    assert found.longest_wait_s() < 0.2 and found.longest_wait_s(3) == 0


def large_rig(size_bytes: float, at_s: float) -> float:
    return 0.2 + size_bytes / 27e6 + 0.1 * (at_s % 2 < 0.8)  # the last is for audits


@pytest.mark.parametrize(
    ("giants", "least_fresh"),
    [(dict.fromkeys(range(1, 60, 2), 0.3), 0.95), ({12: 0.3, 20: 0.4, 25: 3, 31: 0.3}, 0.9)],
)
def test_giants_do_not_let_an_overload_in(giants, least_fresh):
    found = run(lambda _: 38e6, Replica(large_rig), cores=21, giants=giants)
    assert found.fresh(5.5) > least_fresh and found.rate(10) > 0.75 * fresh_rate(large_rig)


@pytest.mark.parametrize(("rate", "giants"), [(17e6, {25: 2}), (14e6, {20: 3, 21: 3, 22: 3})])
def test_nor_do_they_hold_back_a_load_that_fits(rate, giants):
    found = run(lambda _: rate, Replica(large_rig), cores=21, giants=giants)
    assert found.longest_wait_s(10) == 0 and found.fresh(50) == 1


def test_a_giant_that_has_been_worked_off_lets_no_later_flood_in():
    found = run(lambda t: 5e6 if t < 28 else 38e6, Replica(large_rig), cores=21, giants={20: 4})
    assert max(found.lags_s[int(28 / TICK_S) :]) < 4


def test_even_windows_with_a_high_fixed_cost_soon_get_as_long_as_a_load_needs():
    found = run(lambda _: 4.5e6, Replica(linear(15e6, 0.6), noise=0))
    assert not found.refused_s and found.longest_wait_s(20) == 0


def test_nor_are_the_longest_windows_that_do():
    found = run(lambda _: 75e6, Replica(lambda *_: 0.95, noise=0), cores=160)
    assert not found.refused_s and found.longest_wait_s() == 0


@pytest.mark.parametrize("cost", [lambda *_: 0.95, linear(7e6, 0.25)])
def test_nor_are_they_once_a_first_guess_that_was_far_too_low_is_mended(cost):
    found = run(lambda _: 5e6, Replica(cost, noise=0))
    assert not found.refused_s and found.longest_wait_s(5) == 0


def test_nor_is_a_load_that_follows_a_far_lighter_one():
    found = run(lambda at_s: 5e6 if at_s > 20 else 5e4, Replica(linear(8e6, 0.15)))
    assert found.longest_wait_s() < 0.2


@pytest.mark.parametrize("rate", [1e5, 5e6])
def test_windows_that_are_long_whatever_they_hold_are_not_starved(rate):
    assert run(lambda _: rate, Replica(linear(5e7, 1.6))).rate(10) > 0.95 * rate


def test_a_source_that_can_wait_makes_no_row_stale():
    def source(at_s: float) -> float:
        return 2e7 if at_s > 10 else 2e6

    assert run(source, Replica(linear(5e6, 0.03)), is_bookmarked=True).fresh(0) == 1
    assert run(source, Replica(linear(5e6, 0.03))).fresh(0) < 1


@pytest.mark.parametrize("other", [linear(5e6, 0.1), linear(1e6, 0.1), lambda *_: 1e9])
def test_the_best_replica_sets_the_pace(other):
    best = fresh_rate(cost := linear(5e6, 0.1))
    found = run(lambda _: 2 * best, Replica(other), Replica(cost))
    assert found.rate(10) > 0.9 * best and found.fresh(6) > 0.99


def test_a_new_sequencer_goes_on_at_the_same_pace():
    best = fresh_rate(cost := linear(2e7, 0.1))
    found = run(lambda _: 4 * best, Replica(cost), failover_s=20)
    assert found.rate(20, 24) > 0.75 * best and found.fresh(6) > 0.99


def test_an_outage_keeps_an_overloads_pace_for_10_s():
    found = run(lambda _: 4e6, Replica(linear(1e6)), is_away=lambda at_s: at_s > 30)
    assert 1e6 < found.rate(32, 40) < 1.1e6 and found.rate(41) > 3.9e6


def test_an_outage_slows_no_burst_that_begins_with_it():
    found = run(
        lambda at_s: 5e6 if at_s > 30 else 1e4, Replica(linear(1e6)), is_away=lambda at_s: at_s > 30
    )
    assert not found.refused_s and found.longest_wait_s(32) == 0


def test_nor_one_that_follows_a_pause_of_workers_that_easily_kept_up():
    def cost(size_bytes: float, at_s: float) -> float:
        return 5.0 if 24 < at_s < 24.3 else 0.25

    found = run(lambda at_s: 5e7 if at_s > 32.1 else 400, Replica(cost), is_away=lambda t: t > 31)
    assert max(found.refused_s) < 30 or min(at_s for at_s in found.refused_s if at_s > 30) > 36
    assert found.rate(32.2, 35) == pytest.approx(5e7, rel=0.01)


def test_a_burst_does_not_wait_for_workers_that_have_long_caught_up_after_a_pause():
    def cost(size_bytes: float, at_s: float) -> float:
        return 3.0 if 10 < at_s < 10.15 else 0.1

    found = run(lambda at_s: 5e6 if 18 < at_s < 18.2 else 3e4, Replica(cost))
    assert found.fresh(0) < 1 and found.longest_wait_s(18) < 0.2


def test_a_lull_does_not_end_the_pacing_of_busy_workers():
    found = run(lambda at_s: 0 if 20 < at_s < 21 else 2e7, Replica(linear(5e6)))
    assert found.fresh(6) > 0.99 and 5e6 < found.rate(21, 24) < 6e6


@pytest.mark.parametrize("rate", [2e3, 2e5, 2e7])
def test_stuck_workers_get_a_few_seconds_of_writes_and_then_nothing(rate):
    found = run(lambda _: rate, Replica(lambda *_: 1e9))
    assert 0 < found.rate(0) * SECONDS < min(4 * rate, 3e6)
    assert found.rate(10) == 0


def test_behind_a_large_batch_the_next_may_wait_and_others_are_soon_refused():
    pacer, claim = WritePacer(), Claim(0, Identity(WRITER, 0))
    pacer.note_workers({0: Applied(0)}, 8_000_000, 0.0, has_giant=False)
    sizes = 1000, 100_000, 8_000_000, 7_000_000
    pauses_s = [pacer.pause_s(claim, Location(0, size, 0, size), writers=3) for size in sizes]
    assert pauses_s == [0, np.inf, pytest.approx(0.02), np.inf]


@pytest.mark.parametrize(("cut_s", "least_s", "most_s"), [(0.02, 0.4, 0.6), (0.4, 1, 1.5)])
def test_writers_may_have_enough_on_its_way_to_keep_up_the_pace(cut_s, least_s, most_s):
    pacer = WritePacer()
    for now_s in (0.0, cut_s):
        pacer.note_workers({0: Applied(0)}, 0, now_s, has_giant=False)
    assert least_s < pacer.stored_bytes / pacer.bytes_per_s < most_s


@pytest.mark.parametrize(("cut_s", "keeps_place"), [(0.1, False), (0.8, True)])
def test_a_place_outlasts_the_two_cuts_in_which_its_writer_can_ask_again(cut_s, keeps_place):
    pacer, claim = WritePacer(), Claim(0, Identity(WRITER, 0))
    pacer.note_workers({0: Applied(0, 0.0)}, 10**7, 0.0, False)
    assert pacer.pause_s(claim, Location(0, 1, 0, 10**6), 1) > 0
    for cut in range(1, 1 + round(1.6 / cut_s)):
        pacer.note_workers({0: Applied(0, 0.0)}, 10**7, cut * cut_s, False)
    assert bool(pacer._places) == keeps_place
