"""Telling the sequencers how much a partition has grown since its snapshot.

They keep room for the next one on the log's disks: see `graphtide.log.health`.
"""

import asyncio
import math
import time
from collections import deque
from typing import NoReturn

from graphtide.dataflow.worker import Worker
from graphtide.graph.snapshot.writing import snapshot_bytes
from graphtide.log.connection import Log
from graphtide.log.health import Growth, publish_growth
from graphtide.node.worker.copy_watch import CopyWatch
from graphtide.snapshots.manifest import SavedSnapshot

STEP_BYTES = 1 << 20  # smaller changes are not worth telling

_LOOK_INTERVAL_S = 0.2
_REPEAT_AFTER_S = 5.0


class PartitionSizes:
    """A partition's estimated sizes since its snapshot. No I/O.

    Estimates are compared with each other where possible, so that their error cancels out, and a
    graph that has just been saved needs no room.
    """

    def __init__(self) -> None:
        self._sizes: deque[tuple[int, int]] = deque()  # after their positions, which rise

    def note(self, position: int, size_bytes: int) -> None:
        if not self._sizes or abs(size_bytes - self._sizes[-1][1]) >= STEP_BYTES:
            self._sizes.append((position, size_bytes))

    def growth_since(self, snapshot: SavedSnapshot) -> int:
        sizes = self._sizes
        while len(sizes) > 1 and sizes[1][0] <= snapshot.position:
            sizes.popleft()
        position, size_bytes = sizes[0]
        saved_bytes = size_bytes if position <= snapshot.position else snapshot.blob.size_bytes
        return max(0, sizes[-1][1] - saved_bytes)


async def keep_reporting_growth(log: Log, worker: Worker, copies: CopyWatch) -> NoReturn:
    """Go on until cancelled."""
    sizes, told, told_s = PartitionSizes(), None, -math.inf
    while True:
        await asyncio.sleep(_LOOK_INTERVAL_S)
        snapshot = copies.newest
        if snapshot is None or not snapshot.stores or worker.recovering:
            continue
        sizes.note(worker.position, snapshot_bytes(worker.graph))
        blob = snapshot.blob
        growth = Growth(blob.layout, blob.partition, snapshot.stores, sizes.growth_since(snapshot))
        if growth != told or time.monotonic() - told_s > _REPEAT_AFTER_S:
            publish_growth(log, growth)
            told, told_s = growth, time.monotonic()
