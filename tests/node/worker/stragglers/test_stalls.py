"""A worker that stands still again and again, and keeps up in between."""

import pytest

from graphtide.metadata.worker_faults import Fault
from graphtide.node.worker.stragglers.diagnosis import FaultTracker
from graphtide.node.worker.stragglers.stalls import OVER_AFTER_S, Stalls
from tests.node.worker.stragglers.test_diagnosis import SIZES, blamed

STALLING = Fault("stalling", True)


@pytest.mark.parametrize(
    ("runs_s", "stands_s", "counted"), [(3, 3, 5), (3, 0.5, 0), (0.05, 2, 0), (40, 3, 2)]
)
def test_only_long_recent_stalls_of_a_process_that_otherwise_runs_count(runs_s, stands_s, counted):
    stalls, now_s = Stalls(0.0), 0.0
    for _ in range(5):
        stalls.note(stands_s, now_s := now_s + runs_s + stands_s)
    assert stalls.count(now_s + 3) == counted
    assert stalls.count(now_s + OVER_AFTER_S + 1) == 0


@SIZES
def test_it_blames_itself_from_the_third_stall_unless_the_others_stall_too(workers):
    assert blamed(workers, {1: {"stalls": 3, "lag_s": 0.1}}) == {1: STALLING}
    assert blamed(workers, {1: {"stalls": 2}}) == {}
    assert blamed(workers, {each: {"stalls": 2 + (each == 1)} for each in range(workers)}) == {}


def test_it_stays_named_between_stalls_and_asks_for_a_spare_when_one_has_made_it_stale():
    tracker = FaultTracker(3, 0.0)
    for second, lag_s in enumerate([3.0, 0.1, 3.0]):
        tracker.note(STALLING, lag_s, second)
        assert (tracker.fault, tracker.wants_replacing) == (STALLING, lag_s > 2)
    tracker.note(None, 0.1, 3)
    assert (tracker.fault, tracker.wants_replacing) == (None, False)
