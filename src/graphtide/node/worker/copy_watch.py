"""A worker's watch over the copies of its partition's snapshot.

Stores make up for a lost copy from those that are left. But only a worker can replace a snapshot
that has none, and only workers are sure to have the keys to a bucket. A worker also
keeps its cache of the snapshot up to date, whichever replica has saved that.
"""

import asyncio
import logging
import math
import time
from contextlib import nullcontext
from pathlib import Path
from typing import NoReturn

from graphtide.log.connection import Log
from graphtide.log.health import hearing_snapshot_requests
from graphtide.node.worker.config import WorkerConfig
from graphtide.snapshots.copies import BUCKET, reporting_holdings
from graphtide.snapshots.manifest import SavedSnapshot
from graphtide.snapshots.own_disk import OwnDisk
from graphtide.snapshots.saving import Snapshots
from graphtide.snapshots.stores.blobs import Blob, StorageError

LEAST_LOOK_INTERVAL_S = 2.0

_LOOKS_PER_S = 25  # of all the workers of a large replica together
_SIGHTING_LIFE_LOOKS = 4
_REQUEST_LIFE_S = 12.0  # the log repeats one every 5 s
_LONGEST_PAUSE_S = 30.0  # between tries to replace one snapshot, each of which copies the graph
_SPARE_KEEPS_CACHE_S = 60.0  # a worker that has restarted is a spare until it has its place again

logger = logging.getLogger(__name__)


def own_disk(config: WorkerConfig) -> OwnDisk:
    folders = (Path(each) if each else None for each in (config.store_folder, config.cache_folder))
    return OwnDisk(config.node, config.host, *folders)


async def empty_cache_of_spare(own: OwnDisk) -> None:
    """Or it would keep for ever what is removed from the graph later."""
    await asyncio.sleep(_SPARE_KEEPS_CACHE_S)
    await asyncio.to_thread(own.keep_only, lambda _: False)


class CopyWatch:
    """Looks now and then, and tells surveys what it has seen in the bucket."""

    def __init__(self, log: Log, snapshots: Snapshots, partition: int) -> None:
        self.newest: SavedSnapshot | None = None  # at the last look
        self.is_lacking = False  # whether that had too few copies
        self._log = log
        self._snapshots = snapshots
        self._partition = partition
        self._interval_s = max(LEAST_LOOK_INTERVAL_S, snapshots.layout.workers / _LOOKS_PER_S)
        self._endangered: SavedSnapshot | None = None
        self._pause_s = self._next_try_s = 0.0
        self._requested, self._requested_s = 0, -math.inf

    @property
    def is_log_filling(self) -> bool:
        """Whether the log has lately asked for room."""
        return time.monotonic() - self._requested_s < _REQUEST_LIFE_S

    async def run(self, has_bucket: bool) -> NoReturn:
        with (
            reporting_holdings(self._log, BUCKET, self._seen) if has_bucket else nullcontext(),
            hearing_snapshot_requests(self._log, self._note_request),
        ):
            async with asyncio.TaskGroup() as tasks:
                if self._snapshots.layout.workers == 1:
                    tasks.create_task(self._keep_caching())
                else:  # which only deletes what it cached as a whole copy, before a resize
                    await self._snapshots.keep_on_own_disk(self._partition)
                while True:
                    await self._look()
                    await asyncio.sleep(self._interval_s)

    def failures(self) -> tuple[str | None, str | None]:
        """Why this worker cannot save a snapshot, and why it cannot delete old ones."""
        return self._snapshots.save_failure(self.newest), self._snapshots.delete_failure(
            self.newest
        )

    def take_endangered(self, position: int) -> Blob | None:
        """The snapshot that a worker at this position should try to replace now, if any."""
        snapshot, now_s = self._endangered, time.monotonic()
        if snapshot is None or snapshot.position > position or now_s < self._next_try_s:
            return None
        self._pause_s = min(2 * self._pause_s + self._interval_s, _LONGEST_PAUSE_S)
        self._endangered, self._next_try_s = None, now_s + self._pause_s
        return snapshot.blob

    def take_request(self) -> int:
        """If the log has asked for room since the last call, the position to be saved. Else 0."""
        position, self._requested = self._requested, 0
        return position

    def _note_request(self, position: int) -> None:
        self._requested, self._requested_s = position, time.monotonic()

    async def _look(self) -> None:
        self.newest = newest = await self._snapshots.newest(self._partition)
        try:
            self.is_lacking = newest is not None and await self._snapshots.is_endangered(newest)
            if self.is_lacking:
                self._endangered = newest
            else:
                self._endangered, self._pause_s, self._next_try_s = None, 0.0, 0.0
        except StorageError as error:
            logger.warning("cannot tell whether the snapshot is still there: %s", error)

    async def _keep_caching(self) -> NoReturn:
        while True:
            try:
                await self._snapshots.keep_on_own_disk(self._partition)
            except StorageError as error:
                logger.info("cannot keep the snapshot on this disk yet: %s", error)
            await asyncio.sleep(self._interval_s)

    def _seen(self) -> frozenset[Blob]:
        return self._snapshots.seen_within(_SIGHTING_LIFE_LOOKS * self._interval_s)
