"""When a worker saves its partition, and doing so in the background.

A snapshot is due after an interval, or sooner once so many records have been applied that
replaying them would make a recovery slow. The log is trimmed behind the oldest partition's
snapshot, so this bounds its size too. But saves get only a share of the dataflow's time, by what
the last one cost. That bounds a replay too, which takes less time than its windows did.
Only an interval that the user has set comes before that share.
Saving takes time from the windows, so a worker that is short of time puts it off, within limits.
One is due at once when the log asks for it, since its disks are filling, and is then hurried.
Any replica's snapshot of a partition counts for all of them. One that has too few copies is
replaced at once, even if nothing has been written since. So is one that an outvoted replica may
have saved. One that was saved during writes may hold what those removed, so it is replaced in its
turn, even if nothing more is written.
"""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from functools import partial
from typing import NamedTuple, Self

from graphtide.graph.snapshot.snapshot import has_all_for
from graphtide.graph.snapshot.writing import most_queued_bytes, queue_bytes, snapshot_bytes
from graphtide.log.registry import Registry
from graphtide.metadata.membership import Assignment
from graphtide.metadata.stores import FEW_WORKERS
from graphtide.node.worker.audits import AuditWatch
from graphtide.node.worker.config import WorkerConfig
from graphtide.node.worker.copy_watch import CopyWatch
from graphtide.node.worker.driver import Driver
from graphtide.node.worker.snapshot_stream import Outflow
from graphtide.node.worker.vertex_cuts import store_removals
from graphtide.protocol.access import is_loopback
from graphtide.snapshots.saving import Snapshots
from graphtide.snapshots.stores.blobs import Blob, StorageError
from graphtide.snapshots.stores.retries import run_in_thread

TURNS = 8
FLEET_INTERVAL_S = 600.0
REPLAY_RECORDS = 1_500_000  # about a second's work for one core
SAVING_SHARE = 1 / 15  # of the dataflow's time. See journal/saves-by-their-cost.md
MADE_BYTES_PER_S = 120e6  # of a snapshot, by each core, until a save has been timed
URGENT_BYTES_PER_S = 50e6  # at least, of each copy, in place of a snapshot that has too few
AMPLE_BYTES_PER_S = 250e6  # a faster save takes too much from the windows and the log's disks
LONGEST_SAVE_S = 180.0  # at that rate; a larger one goes faster
FIRST_PAUSE_S, LONGEST_PAUSE_S = 2.0, 8.0  # before a save that failed is tried again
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
    is_fixed: bool = False  # or else the interval is only the shortest

    @classmethod
    def of(cls, config: WorkerConfig, workers: int = 1) -> Self:
        """Between machines, sending takes the dataflow's core, and a replica goes at the pace of
        its slowest worker. So there a snapshot is a trickle, and among many workers a rare one."""
        cores, fixed_s = config.cores, config.snapshot_interval_s
        if is_loopback(config.host):
            return cls(fixed_s or 60.0, max(50e6, 16e6 * cores), cores, bool(fixed_s))
        interval_s = FLEET_INTERVAL_S if workers > FEW_WORKERS else 180.0
        return cls(fixed_s or interval_s, 3e6 * cores, cores, bool(fixed_s))

    def bytes_per_s(self, size_bytes: int, growth_bytes_per_s: float = 0.0) -> float:
        """Fast enough to be done in a third of the interval, unless it is very large.

        A save must also overtake the graph's growth, which is only an estimate.
        """
        wanted = max(self.least_bytes_per_s, 3 * size_bytes / self.interval_s)
        most = max(AMPLE_BYTES_PER_S, size_bytes / LONGEST_SAVE_S)
        return min(wanted, most) + 2 * growth_bytes_per_s


class Schedule:
    """Pure: the time of day and the worker's running total of records are passed in.

    Workers take turns, so as to share the stores. But there are only `TURNS`, since each slows the
    whole replica a little, however many copy their graphs in it. Clocks that differ cost only that.

    """

    def __init__(self, pace: Pace, assignment: Assignment, workers: int, now_s: float) -> None:
        self.pace = pace
        self.size_bytes = 0  # of the partition's last snapshot, once that is known
        self.cost_s = 0.0  # to the dataflow, of this worker's last save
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
        if least_gap_s := self._least_gap_s:
            by_volume = min(by_volume, (now_s - self._restarted_s) / least_gap_s - self._due_gaps)
        if lag_s > SHORT_OF_TIME_LAG_S:
            by_time -= GRACE_PERIODS_OF_TIME
            by_volume -= GRACE_PERIODS_OF_RECORDS
        return max(by_time, by_volume) >= 0

    def restart(self, now_s: float, records: int, began_s: float | None = None) -> None:
        """Wait for the next turn that is not very soon, after a save that began then, or now."""
        self._due_records = records + self._replay_records
        self._restarted_s, self._due_gaps = began_s or now_s, 1.0
        afforded_s = now_s if self.pace.is_fixed else self._restarted_s + self._least_gap_s
        self._due_s = self._turn_after(max(now_s + self._interval_s / 4, afforded_s))

    @property
    def _least_gap_s(self) -> float:
        """From the beginning of one save to that of the next."""
        guess_s = self.size_bytes / (MADE_BYTES_PER_S * self.pace.cores)
        return (self.cost_s or guess_s) / SAVING_SHARE

    def _turn_after(self, now_s: float) -> float:
        return now_s + self._interval_s - (now_s - self._phase_s) % self._interval_s


class Snapshotter:
    """Saves one snapshot at a time."""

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
        self._newest_known = driver.worker.position  # at which a snapshot began
        self._retry_s, self._pause_s = math.inf, 0.0  # after a save that failed

    async def run(self) -> None:
        """Follow the schedule until cancelled."""
        worker = self._driver.worker
        # A replica of a new size takes over only when it has snapshots of its own.
        while (newest := await self._snapshots.newest(worker.index)) is None:
            if not worker.recovering:
                await self._save(gives_way=True)
            await asyncio.sleep(FIRST_CHECK_INTERVAL_S)
        self._schedule.size_bytes = newest.blob.size_bytes
        lags_s: deque[float] = deque(maxlen=LAGS_KEPT)
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            lags_s.append(self._lag_s())
            now_s = time_of_day_s()
            is_due = self._schedule.is_due(now_s, worker.counters.records, max(lags_s))
            is_due |= self._copies.take_request() > self._newest_known and self._retry_s == math.inf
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
                await self._save(endangered, gives_way=True)
            elif is_due or now_s >= self._retry_s:
                self._retry_s = math.inf
                await self._save_unless_another_has()
                # From now, since a snapshot is of the position at which it ends.
                self._schedule.restart(time_of_day_s(), worker.counters.records, began_s=now_s)

    async def _replace_suspect(self) -> None:
        logger.warning("saving a snapshot, since an outvoted replica may have saved the last")
        newest, saved = await self._snapshots.newest(self._driver.worker.index), self.saved
        await self._save(newest.blob if newest else None)
        self._tries, self._has_replaced = self._tries + 1, self.saved > saved

    async def _save_unless_another_has(self) -> None:
        newest = await self._snapshots.newest(self._driver.worker.index)
        if newest is not None and newest.began > self._newest_known:
            self._newest_known, self._schedule.size_bytes = newest.began, newest.blob.size_bytes
        elif newest is None or newest.is_before(self._driver.worker.position):
            await self._save(gives_way=True)
        elif not self._copies.is_lacking:
            self._snapshots.forget_save_failure()

    async def _save(self, endangered: Blob | None = None, *, gives_way: bool = False) -> None:
        worker, self._retry_s = self._driver.worker, math.inf
        if objection := self._audits.objection():
            # Making the pieces checks the graph, and ends a worker that has a fault.
            with self._flowing(math.inf) as outflow, suppress(StorageError):
                await run_in_thread(lambda: deque(outflow, maxlen=0))
            logger.warning("no snapshot this time, since %s", objection)
            return
        if gives_way and await self._snapshots.is_being_saved(worker.index):
            return
        self._schedule.size_bytes = snapshot_bytes(worker.graph)
        began_s = time.monotonic()
        try:
            with self._paced(URGENT_BYTES_PER_S * bool(endangered)) as outflow:
                is_saved = await self._snapshots.save(
                    worker.index,
                    outflow,
                    endangered=endangered,
                    may_commit=partial(self._may_commit, outflow),
                    gives_way=gives_way,
                )
        except StorageError as error:
            logger.warning("no snapshot this time, so the log goes on growing: %s", error)
            self._pause_s = min(max(FIRST_PAUSE_S, 2 * self._pause_s), LONGEST_PAUSE_S)
            self._retry_s = time_of_day_s() + self._pause_s
            return
        if is_saved:
            self.saved, self._newest_known, self._pause_s = self.saved + 1, outflow.began, 0.0
            took_s, self._schedule.cost_s = time.monotonic() - began_s, outflow.cost_s
            message = "saved a snapshot at position %d in %.1f s, with %.2f s of the dataflow's"
            logger.info(message, outflow.position, took_s, outflow.cost_s)

    @contextmanager
    def _paced(self, least_bytes_per_s: float) -> Iterator[Outflow]:
        """The pace follows the graph and the log, or the log might fill before the save ends."""

        def bytes_per_s() -> float:
            grown_bytes = max(0, snapshot_bytes(worker.graph) - first_bytes)
            growth = grown_bytes / max(CHECK_INTERVAL_S, time.monotonic() - began_s)
            least = AMPLE_BYTES_PER_S if self._copies.is_log_filling else least_bytes_per_s
            return max(least, self._schedule.pace.bytes_per_s(first_bytes, growth))

        async def keep_adjusting() -> None:
            while True:
                await asyncio.sleep(CHECK_INTERVAL_S)
                outflow.bytes_per_s = bytes_per_s()

        worker = self._driver.worker
        first_bytes, began_s = snapshot_bytes(worker.graph), time.monotonic()
        with self._flowing(bytes_per_s()) as outflow:
            adjusting = asyncio.create_task(keep_adjusting())
            try:
                yield outflow
            finally:
                if not adjusting.cancel():
                    adjusting.result()

    def _flowing(self, bytes_per_s: float) -> closing[Outflow]:
        worker = self._driver.worker
        sizes = snapshot_bytes(worker.graph), queue_bytes(worker.graph)
        most_bytes = most_queued_bytes(worker.graph)
        self._driver.chores.outflow = Outflow(worker.position, *sizes, bytes_per_s, most_bytes)
        return closing(self._driver.chores.outflow)

    async def _may_commit(self, outflow: Outflow) -> bool:
        assert outflow.summary is not None
        if objection := self._audits.objection():
            logger.warning("no snapshot this time, since %s", objection)
            return False
        # Read only now: `take_off_leaving` counts on that.
        listed = await store_removals(self._registry, self._driver.worker.vertex_cuts)
        if not has_all_for(outflow.summary, listed):
            logger.info("no snapshot this time: it lacks the edges of a vertex that is leaving")
            return False
        return True
