from hypothesis import given
from hypothesis import strategies as st

from graphtide.log.snapshots.shelf import MAX_OPEN_TICKETS, Shelf, Snapshot
from graphtide.log.storage.blobs import Blob


def begin(shelf: Shelf, position: int) -> tuple[Shelf, Snapshot]:
    return shelf.with_ticket(position), Snapshot(position, Blob(0, 0, shelf.next_ticket, 1, 1))


@given(st.lists(st.tuples(st.booleans(), st.integers(0, 20)), max_size=40))
def test_no_shelf_however_stale_condemns_what_is_saved_then_or_later(steps):
    """Any number of savers, zombies too, begin and commit (and repeat commits) in any order."""
    history = [Shelf()]
    uploaded: list[Snapshot] = []
    for is_commit, number in steps:
        shelf = history[-1]
        if is_commit and uploaded:
            history.append(shelf.with_snapshot(uploaded[number % len(uploaded)]))
        elif shelf.wants(number):
            shelf, snapshot = begin(shelf, number)
            history.append(shelf)
            uploaded.append(snapshot)

    for now, shelf in enumerate(history):
        if shelf.saved is not None:
            assert not any(stale.is_garbage(shelf.saved.blob) for stale in history[: now + 1])
    positions = [-1 if shelf.saved is None else shelf.saved.position for shelf in history]
    assert positions == sorted(positions)
    kept = [snapshot for snapshot in uploaded if not history[-1].is_garbage(snapshot.blob)]
    assert len(kept) <= 1 + MAX_OPEN_TICKETS


def test_of_two_replicas_the_one_further_on_wins_in_either_order():
    shelf, ahead = begin(Shelf(), 9)
    shelf, behind = begin(shelf, 5)
    for first, second in [(ahead, behind), (behind, ahead)]:
        final = shelf.with_snapshot(first).with_snapshot(second)
        assert final.saved == ahead
        assert final.is_garbage(behind.blob)
