"""A backup's writers, in the sequencer of the restored cluster."""

import pytest

from graphtide.log.messages import Forget, Identity, Inherit, MoveBookmark, Verdict, Withdraw
from graphtide.log.sequencer import restored_writers
from graphtide.log.sequencer.restored_writers import pieces_of
from graphtide.log.sequencer.state import SequencerState, decode_state, encode_state
from tests.log.sequencer.test_leader import SHARDS, commit_as, new_leader, step

SESSION = "~5000-abc"


def state_after(cuts) -> SequencerState:
    state = SequencerState([0] * SHARDS)
    for cut in cuts:
        state.apply(cut)
    return state


def old_pieces() -> list[bytes]:
    """`client` has written sequence 10, `gone` 11 and the session 12."""
    leader = new_leader([], now_s=-9)
    leader.has_all_bookmarks = True
    cuts = [step(leader, 0).cut]
    leader.receive("r", MoveBookmark("file", b"", b"place"), 0)
    commit_as(leader, 1, ["client", "gone", SESSION])
    leader.receive("r", Forget("gone", erase=False), 0)
    return list(pieces_of(state_after([*cuts, step(leader, 0).cut])))


def after_loads(*loads: tuple[int, list[bytes]]):
    leader, requests = new_leader([]), [Inherit(n, each) for n, pieces in loads for each in pieces]
    for request in requests:
        leader.receive("r", request, 0)
    return [step(leader, 0).cut for _ in requests]


def recalled(cuts, writer: str, sequence: int):
    leader = new_leader(cuts)
    leader.receive("r", Withdraw([Identity(writer, sequence)]), 0)
    [outcome] = step(leader, 0).answers[0][1].outcomes
    return outcome.verdict, outcome.position


def test_what_the_backup_holds_is_at_position_0_and_the_rest_is_new(monkeypatch):
    monkeypatch.setattr(restored_writers, "PIECE_BYTES", 16)
    pieces = old_pieces()
    assert len(pieces) == 4
    cuts = after_loads((0, pieces + pieces))
    assert recalled(cuts, "client", 10) == recalled(cuts, SESSION, 12) == (Verdict.DONE, 0)
    assert recalled(cuts, "gone", 11)[0] is Verdict.FORGOTTEN
    for writer in "client", "gone", SESSION:
        assert recalled(cuts, writer, 13)[0] is Verdict.WITHDRAWN
    state = state_after(cuts)
    assert (state.bookmark_of("file"), state.names, state.runs) == (b"place", 2, 2)
    assert state.clock_ms >= 9000
    assert decode_state(encode_state(state)) == state


def test_a_later_load_drops_them_and_a_late_piece_does_not_bring_them_back():
    empty = list(pieces_of(SequencerState([])))
    cuts = after_loads((0, old_pieces()), (1, empty), (0, old_pieces()))
    for writer, sequence in ("client", 10), ("gone", 11):
        assert recalled(cuts, writer, sequence)[0] is Verdict.WITHDRAWN
    assert state_after(cuts).names == 0


@pytest.mark.xfail(
    strict=True, reason="journal/bugs/restored_cluster_refuses_sessions_begun_after_its_backup.md"
)
def test_a_session_that_began_after_the_backup_is_new():
    assert recalled(after_loads((0, old_pieces())), "~600000-abc", 0)[0] is Verdict.WITHDRAWN


def test_a_backup_does_not_vouch_for_a_session_that_its_own_cluster_could_not_tell():
    """That cluster may have been loaded with a graph that has the session's writes."""
    loaded = [step(new_leader([]), 1).cut]
    for cuts in loaded, after_loads((0, list(pieces_of(state_after(loaded))))):
        assert recalled(cuts, "~600000-abc", 0)[0] is Verdict.FORGOTTEN
