"""Admission against a model of workers that apply the log in windows."""

import numpy as np
import pytest

from graphtide.log.graph_outline import GraphOutline, PartitionOutline
from graphtide.log.messages import Claim, Commit, Identity, Location, Progress, ReplyTo, Room
from graphtide.log.sequencer.admission import BURST_BYTES, Admission
from graphtide.log.sequencer.leader import Leader
from graphtide.log.sequencer.state import SequencerState
from graphtide.metadata.membership import Member

TICK_S = 0.02
CAPACITY = 75e6  # bytes a second


def simulate(offered, window_s, seconds=60, reporting=(0, 1), accepted_s=None):
    """Returns the share of time that writes were accepted, and the worst backlog in bytes.

    `accepted_s` gets the time of each write.
    """
    admission = Admission(1 << 60)
    admission.workers = {0: 2, 1: 2}
    written = published = in_window = open_ticks = worst = 0
    window_end_s = 0.0
    for tick in range(int(seconds / TICK_S)):
        now_s = tick * TICK_S
        if now_s >= window_end_s:
            published, in_window = in_window, written
            window_end_s = now_s + window_s(in_window - published)
        for partition in reporting:
            admission.note_progress(Progress(0, partition, published), now_s)
            admission.note_progress(Progress(1, partition, 0), now_s)  # a replica that is stuck
        is_open = admission.is_open(written, now_s) and admission.room(now_s)
        if is_open and not admission.pacer.queue_s:
            admission.pacer.draw_ticket(int(offered * TICK_S))
            if accepted_s is not None:
                accepted_s.append(now_s)
            open_ticks += 1
            written += int(offered * TICK_S)  # one position for each byte
            admission.note_cut(written, int(offered * TICK_S), now_s)
        worst = max(worst, written - published)
    return open_ticks * TICK_S / seconds, worst


def test_the_longest_healthy_windows_are_not_throttled():
    assert simulate(CAPACITY, lambda _: 0.95)[0] == 1


def test_twice_the_capacity_leaves_a_few_seconds_of_work_and_keeps_the_workers_busy():
    accepted, backlog = simulate(2 * CAPACITY, lambda size: size / CAPACITY)
    assert accepted > 0.45
    assert backlog / CAPACITY < 6


@pytest.mark.parametrize("overload", [1.3, 2, 5])
@pytest.mark.parametrize("fixed_s", [0, 0.3])
def test_an_overload_is_accepted_evenly_at_the_workers_rate(overload, fixed_s):
    accepted_s, rate = [], CAPACITY / 4
    simulate(overload * rate, lambda size: fixed_s + size / rate, accepted_s=accepted_s)
    by_second = np.bincount(np.array(accepted_s, int), minlength=60)[30:] * TICK_S * overload
    assert 0.65 < by_second.min() <= by_second.max() < 1.15
    assert by_second.mean() > 0.97 - fixed_s


def test_windows_that_are_long_whatever_they_hold_are_not_starved():
    accepted_s = []
    simulate(CAPACITY / 4, lambda _: 1.6, accepted_s=accepted_s)
    assert sum(each >= 30 for each in accepted_s) * TICK_S / 30 > 0.5


def test_a_large_graph_may_come_back_to_a_backlog_in_proportion():
    outline = GraphOutline()
    outline.note(PartitionOutline.of(0, 1, 12_000_000_000, {}))
    admission = Admission(None, outline=outline)
    admission.workers, admission.trimmed_bytes = {0: 1}, 0
    admission.note_cut(1, 24_000_000_000, now_s=0)
    assert admission.is_open(24_000_000_000, now_s=0) and admission.room(now_s=0)
    admission.note_cut(2, 1, now_s=0)
    assert not admission.room(now_s=0)


def test_a_flood_on_slow_workers_is_stopped_by_its_size():
    _, backlog = simulate(4 * CAPACITY, lambda size: size / 5e6, seconds=20)
    assert backlog < 1.2 * BURST_BYTES


def test_writes_go_on_while_a_worker_is_missing_until_the_backlog_is_at_its_bound():
    bound = 2 * (128 << 20)  # as docs/log.md promises for two workers
    assert simulate(bound / 61, lambda _: 1000, reporting=(0,))[0] == 1
    _, backlog = simulate(CAPACITY, lambda _: 1000, reporting=(0,))
    assert bound < backlog <= bound + CAPACITY * TICK_S


def test_a_worker_of_many_cores_may_come_back_to_a_backlog_for_each():
    admission = Admission(1 << 60)
    admission.workers = {0: 1}
    member = Member("worker-0", "first", ("", 0), ("", 0), cores=8)
    admission.note_members({(0, 0): member}, {(0, 0): 1})
    admission.note_cut(1, 1 << 30, now_s=0)
    assert admission.is_open(1 << 30, now_s=0) and admission.room(now_s=0)
    admission.note_cut(2, 1, now_s=0)
    assert not admission.room(now_s=0)


def test_what_was_applied_before_a_worker_went_missing_is_no_backlog():
    admission = Admission(1 << 60)
    admission.workers = {0: 1}
    admission.note_cut(1, 1 << 30, now_s=0)
    admission.note_progress(Progress(0, 0, 1), now_s=0)
    assert admission.is_open(1 << 30, now_s=0)
    assert admission.is_open(1 << 30, now_s=60)


def test_a_worker_that_is_behind_or_silent_has_not_passed_a_position():
    admission = Admission(1 << 60)
    admission.note_progress(Progress(0, 0, 90), now_s=0.0)
    admission.note_progress(Progress(0, 1, 50), now_s=5.0)
    admission.note_progress(Progress(1, 0, 49), now_s=5.0)
    admission.note_progress(Progress(1, 1, 70), now_s=5.0)
    assert admission.workers_at(50, now_s=5.0) == 2


def test_stuck_workers_get_at_most_a_quarter_more_and_then_nothing():
    admission, position, last_s = Admission(None), 1, 0.0
    admission.workers = {0: 1}
    admission.note_cut(position, 1_000_000, now_s=0)
    for now_s in np.arange(3, 90, 0.1):
        admission.note_progress(Progress(0, 0, 0), now_s)
        assert not admission.is_open(0, now_s)
        while admission.trickle.take(500):
            position, last_s = position + 1, now_s
            admission.note_cut(position, 500, now_s)
    assert 1_240_000 < admission.backlog_bytes <= 1_250_000
    assert 62 < last_s <= 63


def test_a_new_sequencer_does_not_take_inherited_removals_for_additions():
    def leader_of(state: SequencerState) -> tuple[Leader, Admission]:
        admission = Admission(None)
        admission.workers = {0: 1}
        admission.note_progress(Progress(0, 0, 0, room=Room(0, 1000, "")), 0)
        return Leader("s", state, admission, 1e9, 0), admission

    state, location = SequencerState([0]), Location(0, 0, 0, 1_000_000)
    first, _ = leader_of(state)
    first.note_stored(location, 0, [300])
    first.receive(ReplyTo("", b""), Commit(location, [Claim(0, Identity("w", 0))], 0), 0)
    first.confirm(first.propose(0).cut, 0)
    assert leader_of(state)[1].room(0) == 700


def test_a_burst_leaves_room_for_small_writes_though_the_next_report_is_lower():
    admission, position = Admission(None), 0
    admission.workers = {0: 1}

    def room(reported: int, now_s: float) -> int:
        admission.note_progress(Progress(0, 0, 0, room=Room(0, reported, "")), now_s)
        assert admission.is_open(0, now_s)
        return admission.room(now_s)

    while room(1_520_000, position / 400) >= 2000:
        position += 1
        admission.note_cut(position, 72_000, position / 400, 2000)
    assert admission.backlog_additions == 1_216_000
    assert room(1_500_000, 2.0) == 256
