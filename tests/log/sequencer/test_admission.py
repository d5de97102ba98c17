"""What admission allows while workers are away, and the room that it keeps."""

from graphtide.log.graph_outline import GraphOutline, PartitionOutline
from graphtide.log.messages import Claim, Commit, Identity, Location, Progress, ReplyTo, Room
from graphtide.log.sequencer.admission import Admission
from graphtide.log.sequencer.leader import Leader
from graphtide.log.sequencer.state import SequencerState
from graphtide.metadata.membership import Member


def test_a_large_graph_may_come_back_to_a_backlog_in_proportion():
    outline = GraphOutline()
    outline.note(PartitionOutline.of(0, 1, 12_000_000_000, {}))
    admission = Admission(None, outline=outline)
    admission.workers, admission.trimmed_bytes = {0: 1}, 0
    admission.note_cut(1, 24_000_000_000, now_s=0)
    assert admission.is_open(24_000_000_000, now_s=0) and admission.room(now_s=0)
    admission.note_cut(2, 1, now_s=0)
    assert not admission.room(now_s=0)


def test_writes_go_on_while_a_worker_is_missing_until_the_backlog_is_at_its_bound():
    admission = Admission(1 << 60)
    admission.workers = {0: 2, 1: 2}
    for second in range(256 + 1):  # MiB, as docs/log.md promises for two workers
        for replica in (0, 1):
            admission.note_progress(Progress(replica, 0, 0), second)
        assert admission.is_open(0, second) and admission.room(second)
        claim, location = Claim(0, Identity("w", second)), Location(0, second, 0, 1 << 20)
        assert admission.delay(claim, location, False, 1, second) is None
        admission.note_cut(second + 1, 1 << 20, second)
    assert not admission.room(257)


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
    assert admission.workers_at(50, now_s=5.0, replicas=[0, 1]) == 2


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
