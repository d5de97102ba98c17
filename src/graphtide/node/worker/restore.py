"""What a worker starts from: its partition's snapshot, or pieces of those of another size.

Only a replica that is joining with a new size lacks snapshots of its own. Until it has them all,
the log is not trimmed and the old layout is not dropped, so the pieces and what follows are there.
One that is joining with new tables waits for the snapshots that `rollout` makes for it. No worker
starts from a layout with other tables than its own.
"""

import asyncio
import logging
from dataclasses import dataclass
from functools import partial

from graphtide.dataflow.repartition import Repartition
from graphtide.graph.snapshot.snapshot import Snapshot
from graphtide.graph.vertex_cut import Outdated
from graphtide.log.registry import Registry
from graphtide.metadata.topology import Layout, read_topology
from graphtide.protocol.partition import Partitioner, overlapping
from graphtide.snapshots.own_disk import OwnDisk
from graphtide.snapshots.saving import Snapshots
from graphtide.snapshots.stores.blobs import Storage, StorageError

_RETRY_PAUSE_S = 0.2
_MANY_FAILURES = 3  # one may mean only that the snapshot had just been replaced

logger = logging.getLogger(__name__)


@dataclass
class Loading:
    """How far a worker has got with its snapshots."""

    position: int | None = None  # after which it will need the log
    failures: int = 0  # in a row
    is_fetched: bool = False
    opened: float = 0.0  # the fraction of their bytes that it has looked through

    def note_opened(self, done: int, count: int, of_next: float) -> None:
        self.opened = (done + of_next) / count

    def done(self, built: float) -> float:
        """The fraction of all the work, given that of the graph which has been built."""
        return (max(self.opened, self.is_fetched) + 3 * built) / 4

    @property
    def keeps_failing(self) -> bool:
        return self.failures >= _MANY_FAILURES


async def fetch_start(
    registry: Registry,
    storage: Storage,
    layout: Layout,
    partition: int,
    partitioner: Partitioner,
    loading: Loading,
    disk: OwnDisk,
) -> Snapshot | Repartition:
    """Waits, for ever if need be, for sound copies."""
    own = Snapshots(registry, layout, storage, partitioner, disk)
    while True:
        try:
            start = await _try_to_fetch(registry, storage, own, partition, loading)
        except (StorageError, Outdated) as error:
            loading.failures += 1
            logger.warning("cannot load partition %d yet: %s", partition, error)
            await asyncio.sleep(_RETRY_PAUSE_S)
        else:
            loading.failures, loading.is_fetched = 0, True
            return start


async def _try_to_fetch(
    registry: Registry, storage: Storage, own: Snapshots, partition: int, loading: Loading
) -> Snapshot | Repartition:
    while (position := await own.newest_position(partition)) is None:
        topology = await read_topology(registry)
        in_order = (each.layout for each in (*topology.readable, *topology.replicas))
        if not (others := [each for each in in_order if each != own.layout]):
            break
        if alike := [each for each in others if each.tables == own.layout.tables]:
            old = Snapshots(registry, alike[0], storage, own.partitioner)
            return await _piece_together(registry, old, own.layout, partition, loading)
        await asyncio.sleep(_RETRY_PAUSE_S)
    loading.position = position
    image = await own.fetch(partition, partial(loading.note_opened, 0, 1), is_alone=True)
    logger.info("fetched the snapshot at position %d", image.position)
    return image


async def _piece_together(
    registry: Registry, old: Snapshots, layout: Layout, partition: int, loading: Loading
) -> Repartition:
    partitions = overlapping(partition, layout.workers, old.layout.workers)
    loading.position = min([await old.newest_position(each) or 0 for each in partitions])
    images = {
        each: await old.fetch(each, partial(loading.note_opened, at, len(partitions)))
        for at, each in enumerate(partitions)
    }
    logger.info("cut from snapshots at positions %s", [each.position for each in images.values()])
    return await asyncio.to_thread(Repartition.of, images, old.layout.workers, old.partitioner)
