from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from graphtide.snapshots.manifest import MAX_OPEN_UPLOADS, Manifest, SavedSnapshot
from graphtide.snapshots.stores.blobs import Blob


def begin(manifest: Manifest, position: int) -> tuple[Manifest, SavedSnapshot]:
    return manifest.with_upload(position), SavedSnapshot(
        position, Blob(0, 0, manifest.next_upload_id, 1, 1)
    )


@given(st.lists(st.tuples(st.booleans(), st.integers(0, 20)), max_size=40))
def test_no_manifest_however_stale_condemns_what_is_saved_then_or_later(steps):
    """Any number of savers, zombies too, begin and commit (and repeat commits) in any order."""
    history = [Manifest()]
    uploaded: list[SavedSnapshot] = []
    for is_commit, number in steps:
        manifest = history[-1]
        if is_commit and uploaded:
            history.append(manifest.with_snapshot(uploaded[number % len(uploaded)]))
        elif manifest.wants(number, uploaded[-1].blob if uploaded else None):
            manifest, snapshot = begin(manifest, number)
            history.append(manifest)
            uploaded.append(snapshot)

    for now, manifest in enumerate(history):
        if manifest.saved is not None:
            assert not any(stale.is_garbage(manifest.saved.blob) for stale in history[: now + 1])
    positions = [-1 if manifest.saved is None else manifest.saved.position for manifest in history]
    assert positions == sorted(positions)
    kept = [snapshot for snapshot in uploaded if not history[-1].is_garbage(snapshot.blob)]
    assert len(kept) <= 1 + MAX_OPEN_UPLOADS


def test_a_snapshot_that_took_a_while_is_replaced_by_one_that_begins_where_it_ended():
    manifest, begun = begin(Manifest(), 5)
    manifest, during = begin(manifest, 7)
    manifest = manifest.with_snapshot(long := replace(begun, position=9))
    assert manifest.saved == long == manifest.with_snapshot(replace(during, position=8)).saved
    assert [manifest.wants(position) for position in (8, 9, 10)] == [False, True, True]
    manifest, quiet = begin(manifest, 9)
    assert not manifest.with_snapshot(quiet).wants(9)


def test_of_two_replicas_the_one_further_on_wins_in_either_order():
    manifest, ahead = begin(Manifest(), 9)
    manifest, behind = begin(manifest, 5)
    for first, second in [(ahead, behind), (behind, ahead)]:
        final = manifest.with_snapshot(first).with_snapshot(second)
        assert final.saved == ahead
        assert final.is_garbage(behind.blob)
