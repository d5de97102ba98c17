from graphtide.node.worker.growth import STEP_BYTES, PartitionSizes
from graphtide.snapshots.manifest import SavedSnapshot
from graphtide.snapshots.stores.blobs import Blob


def saved(position: int, steps: int) -> SavedSnapshot:
    return SavedSnapshot(position, Blob(0, 0, 0, steps * STEP_BYTES, 0))


def test_growth_counts_from_the_snapshot_and_ends_with_the_next_though_estimates_are_high():
    sizes = PartitionSizes()
    for position, steps in [(10, 30), (20, 45), (30, 60)]:
        sizes.note(position, steps * STEP_BYTES)
    snapshots = saved(5, 15), saved(10, 20), saved(25, 30), saved(30, 40)
    assert [sizes.growth_since(each) // STEP_BYTES for each in snapshots] == [45, 30, 15, 0]
