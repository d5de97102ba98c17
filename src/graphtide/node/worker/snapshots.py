"""When a worker saves its partition, and doing so in the background.

A snapshot is due after an interval, or sooner once so many records have been applied that
replaying them would make a recovery slow. The log is trimmed behind the oldest partition's
snapshot, so this bounds its size too. But records never bring snapshots so close together that
saving takes more than its share of the disks and cores: beyond that rate, a replay gets longer.
Saving takes time from the windows, so a worker that is short of time puts it off, within limits.
Any replica's snapshot of a partition counts for all of them. One that has too few copies is
replaced at once, even if nothing has been written since. So is one that an outvoted replica may
have saved.
"""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple, Self

from graphtide.log.registry import Registry
from graphtide.metadata.split_list import read_split_list
from graphtide.node.worker.audits import AuditWatch
from graphtide.node.worker.config import Assignment, WorkerConfig
from graphtide.node.worker.copy_watch import CopyWatch
from graphtide.node.worker.driver import Driver
from graphtide.protocol.access import is_loopback
from graphtide.snapshots.codec import encode
from graphtide.snapshots.saving import Snapshots, WholeImage
from graphtide.snapshots.stores.blobs import Blob, StorageError

TURNS = 8
REPLAY_RECORDS = 1_500_000  # about a second's work for one core
SAVED_BYTES_PER_S = 8e6  # for each core, on average; three copies of 1 GB take about 4 s of CPU
URGENT_BYTES_PER_S = 50e6  # at least, of each copy, in place of a snapshot that has too few
GRACE_PERIODS_OF_TIME = 0.5
GRACE_PERIODS_OF_RECORDS = 2.0
SHORT_OF_TIME_LAG_S = 1.2
PROMPT_TRIES = 3  # one may lose to another worker's; later ones wait for a turn
LAGS_KEPT = 10  # the lag falls with every window, so it is judged by its recent peak
CHECK_INTERVAL_S = 0.2
FIRST_CHECK_INTERVAL_S = 1.0

_CLOCK_OFFSET_S = time.time() - time.monotonic()

logger = logging.getLogger(__name__)


def time_of_day_s() -> float:
    """About the same on every machine, and never stepped."""
    return time.monotonic() + _CLOCK_OFFSET_S


class Pace(NamedTuple):
    """How often to save, and how fast to send each copy."""

    interval_s: float
    least_bytes_per_s: float = 50e6
    cores: int = 1  # of the worker

    @classmethod
    def of(cls, config: WorkerConfig) -> Self:
        """Between machines, sending takes the dataflow's core, and a replica goes at the pace of
        its slowest worker. So there a snapshot is a trickle."""
        cores = config.cores
        if is_loopback(config.host):
            bytes_per_s = max(50e6, 2 * SAVED_BYTES_PER_S * cores)
            return cls(config.snapshot_interval_s or 60.0, bytes_per_s, cores)
        return cls(config.snapshot_interval_s or 180.0, 3e6 * cores, cores)

    def bytes_per_s(self, size_bytes: int) -> float:
        """Fast enough to be done in a third of the interval."""
        return max(self.least_bytes_per_s, 3 * size_bytes / self.interval_s)


class Schedule:
    """Pure: the time of day and the worker's running total of records are passed in.

    Workers take turns, so as to share the stores. But there are only `TURNS`, since each slows the
    whole replica a little, however many copy their graphs in it. Clocks that differ cost only that.

    """

    def __init__(self, pace: Pace, assignment: Assignment, workers: int, now_s: float) -> None:
        self.pace = pace
        self.size_bytes = 0  # of the partition's last snapshot, once that is known
        self._interval_s = pace.interval_s
        turns = min(workers, TURNS)
        # The next replica's turn is half an interval later, and as a rule finds the work done.
        phase = (assignment.partition % turns + 1) / turns + assignment.replica % 2 / 2
        self._phase_s = phase * self._interval_s
        self._due_s = self._turn_after(now_s + self._interval_s / 2)
        self._replay_records = REPLAY_RECORDS * pace.cores
        self._due_records = phase * self._replay_records
        self._restarted_s, self._due_gaps = now_s, phase

    def is_due(self, now_s: float, records: int, lag_s: float) -> bool:
        """Whether this worker's turn has come, or it has taken in too much to wait for that."""
        by_time = (now_s - self._due_s) / self._interval_s
        by_volume = (records - self._due_records) / self._replay_records
        if least_gap_s := self.size_bytes / (SAVED_BYTES_PER_S * self.pace.cores):
            by_volume = min(by_volume, (now_s - self._restarted_s) / least_gap_s - self._due_gaps)
        if lag_s > SHORT_OF_TIME_LAG_S:
            by_time -= GRACE_PERIODS_OF_TIME
            by_volume -= GRACE_PERIODS_OF_RECORDS
        return max(by_time, by_volume) >= 0

    def restart(self, now_s: float, records: int) -> None:
        """Wait for the next turn that is not very soon."""
        self._due_s = self._turn_after(now_s + self._interval_s / 4)
        self._due_records = records + self._replay_records
        self._restarted_s, self._due_gaps = now_s, 1.0

    def _turn_after(self, now_s: float) -> float:
        return now_s + self._interval_s - (now_s - self._phase_s) % self._interval_s


class Snapshotter:
    """Saves one snapshot at a time, so at most one copy of the graph is in memory."""

    def __init__(
        self,
        driver: Driver,
        registry: Registry,
        snapshots: Snapshots,
        schedule: Schedule,
        copies: CopyWatch,
        lag_s: Callable[[], float],
        audits: AuditWatch,
    ) -> None:
        self.saved = 0
        self._driver = driver
        self._registry = registry
        self._snapshots = snapshots
        self._schedule = schedule
        self._copies = copies
        self._lag_s = lag_s
        self._audits = audits
        self._tries = 0  # to replace the snapshot, since it began to outvote another replica
        self._has_replaced = False
        self._newest_known = driver.worker.position

    async def run(self) -> None:
        """Follow the schedule until cancelled."""
        worker = self._driver.worker
        # A replica of a new size takes over only when it has snapshots of its own.
        while (newest := await self._snapshots.newest(worker.index)) is None:
            if not worker.recovering:
                await self._save()
            await asyncio.sleep(FIRST_CHECK_INTERVAL_S)
        self._schedule.size_bytes = newest.blob.size_bytes
        lags_s: deque[float] = deque(maxlen=LAGS_KEPT)
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            lags_s.append(self._lag_s())
            now_s = time_of_day_s()
            is_due = self._schedule.is_due(now_s, worker.counters.records, max(lags_s))
            if worker.recovering:
                continue
            if not self._audits.has_outvoted_another():
                self._tries, self._has_replaced = 0, False
            elif not self._has_replaced and (is_due or self._tries < PROMPT_TRIES):
                self._schedule.restart(now_s, worker.counters.records)
                await self._replace_suspect()
                continue
            if endangered := self._copies.take_endangered(worker.position):
                logger.warning("saving a snapshot, since %s has too few copies", endangered.name)
                await self._save(endangered)
            elif is_due:
                self._schedule.restart(now_s, worker.counters.records)
                if worker.position > self._newest_known:
                    await self._save_unless_another_has()

    async def _replace_suspect(self) -> None:
        logger.warning("saving a snapshot, since an outvoted replica may have saved the last")
        newest, saved = await self._snapshots.newest(self._driver.worker.index), self.saved
        await self._save(newest.blob if newest else None)
        self._tries, self._has_replaced = self._tries + 1, self.saved > saved

    async def _save_unless_another_has(self) -> None:
        newest = await self._snapshots.newest(self._driver.worker.index)
        if newest is not None and newest.position > self._newest_known:
            self._newest_known, self._schedule.size_bytes = newest.position, newest.blob.size_bytes
        else:
            await self._save()

    async def _save(self, endangered: Blob | None = None) -> None:
        # Even in a dispute: taking an image checks the graph, and ends a worker that has a fault.
        partition, image = self._driver.worker.index, await self._driver.image()
        if objection := self._audits.objection():
            logger.warning("no snapshot this time, since %s", objection)
            return
        # Read only now: `take_off_leaving` counts on that.
        listed = await read_split_list(self._registry)
        if not await asyncio.to_thread(image.may_be_saved, listed):
            logger.info("no snapshot this time: it lacks the edges of a vertex that is leaving")
            return
        size_bytes = self._schedule.size_bytes = sum(map(len, encode(image)))
        bytes_per_s = self._schedule.pace.bytes_per_s(size_bytes)
        if endangered:
            bytes_per_s = max(bytes_per_s, URGENT_BYTES_PER_S)
        try:
            if await self._snapshots.save(
                partition, WholeImage(image, bytes_per_s), endangered=endangered
            ):
                self.saved += 1
                self._newest_known = image.position
                logger.info("saved a snapshot at position %d", image.position)
        except StorageError as error:
            logger.warning("no snapshot this time, so the log goes on growing: %s", error)
