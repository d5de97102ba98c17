"""The reading half of a client, for one replica set: it gathers concurrent reads into bundles.

A bundle leaves when the pacer says so, or as soon as it is full.
"""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import accumulate, chain

import numpy as np

from graphtide.client.read.bundle import TIME, Bundle, Read, ReadResult, begin_read, fail, put_rows
from graphtide.client.read.direct import MEETING_S, Addresses
from graphtide.client.read.lookup import LookupCounters, ReplicaSet
from graphtide.client.read.overload import FEW_IDS, ReadAdmission
from graphtide.client.read.pacing import ReadPacer
from graphtide.client.read.queries import Questions
from graphtide.client.read.recent_positions import RecentPositions
from graphtide.client.read.relayed import RelayedRoute
from graphtide.client.read.teams import UNKNOWN_PLACEMENT, RelayPlacement
from graphtide.client.read.unproven import UnprovenRows
from graphtide.protocol.access import Address
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.errors import Unavailable
from graphtide.protocol.queries import MAX_QUESTION_IDS
from graphtide.protocol.reads import MAX_IDS, PROMISE_S

FULL_IDS_PER_WORKER = 512  # enough to be worth a message, however many workers there are
FULL_IDS_PER_SLICE = 1024  # of a partition
MAX_BUNDLE_IDS = 8 * MAX_IDS
MAX_WORKERS_TO_MEET = 32  # beyond that, a client that never reads should not link to them all
TRIAL_IDS_PER_SLICE = 8
CLOSED = "the client is closed"


@dataclass(slots=True)
class _Gathering:
    reads: list[Read] = field(default_factory=list)
    ids: int = 0


class ReplicaSetReader:
    """Belongs to the loop that it was made on."""

    def __init__(
        self, token: str, replica_set: ReplicaSet, counters: LookupCounters, recent: RecentPositions
    ) -> None:
        self.replica_set = replica_set
        self._counters = counters
        self._recent = recent
        self._unproven = UnprovenRows(recent, self._gather)
        self._pacer = ReadPacer(self._depart, replica_set.slices.in_partition)
        self._route = RelayedRoute(token, replica_set, self._pacer, counters)
        self._admission = ReadAdmission(
            replica_set, self._pacer, counters, self._route.waits_s, self._awaits_few
        )
        self.min_positions = self._route.direct.min_positions
        self.questions = Questions(token, replica_set, self.min_positions, recent)
        for_workers = FULL_IDS_PER_WORKER * replica_set.workers
        for_slices = FULL_IDS_PER_SLICE * replica_set.slices.in_partition
        self._full = min(max(MAX_IDS, for_workers, for_slices), MAX_BUNDLE_IDS)
        self._loop = asyncio.get_running_loop()
        self._gathering: dict[int, _Gathering] = {}  # by at_least
        self._bundles: set[Bundle] = set()
        self._last_was_shared = False
        self._has_relays = False
        self._closed_with: Callable[[], Exception] | None = None

    def set_servers(
        self,
        workers: Addresses,
        relays: Sequence[Address],
        placement: RelayPlacement = UNKNOWN_PLACEMENT,
    ) -> None:
        """Read from these workers from now on, by way of the relays if there are any."""
        self._has_relays = bool(relays)
        self._route.direct.set_workers(workers)
        self._route.set_relays(relays, placement)
        self.questions.asker.set_servers(workers, relays)

    def stop_lingering(self) -> None:
        """From now on, only the reads of one turn of the loop leave together."""
        self._pacer.linger_s = 0.0

    async def meet_workers(self) -> None:
        """Get ready for a first read, where that is cheap."""
        began_s = time.monotonic()
        self._recent.bounds(began_s)  # so that the log is asked meanwhile
        meets_all = not self._has_relays and self.replica_set.workers <= MAX_WORKERS_TO_MEET
        if meets_all:
            await self._route.direct.meet_workers()
        bounds = await self._recent.learn(began_s, began_s + 2 * MEETING_S)
        # Or else the first read would wait for that position, and its timeout may be short.
        if meets_all:
            await self._route.direct.await_position(*bounds)
        elif bounds.stale_below < bounds.fresh_from:
            await self._await_position_by_reading(*bounds)

    async def _await_position_by_reading(self, stale_below: float, position: float) -> None:
        """A replica's workers publish each window together, so one partition speaks for all."""
        workers, slices = self.replica_set.workers, self.replica_set.slices.in_partition
        ids = random.Random().randrange(1 << 32) + np.arange(TRIAL_IDS_PER_SLICE * workers * slices)
        owners = self.replica_set.partitioner.owners(ids, workers)
        ids = ids[owners == owners[0]]
        with suppress(Unavailable):  # one that is down must not hold up connecting
            found = (await self._gather(ids, 0, time.monotonic() + MEETING_S)).positions
            if stale_below <= found.max() < position:
                await self._gather(ids, int(position), time.monotonic() + PROMISE_S - MEETING_S)

    def read(self, ids: Int64s, at_least: int, deadline: float) -> Awaitable[ReadResult]:
        """Read checked ids, int64 [n]. Many ids go a piece at a time, so that others get by."""
        self._admission.check(ids, deadline)
        if 0 < len(ids) <= self._full:
            return self._gather(ids, at_least, deadline)
        return self._in_pieces(ids, self._full, lambda some: self._gather(some, at_least, deadline))

    def read_assuming(
        self, batch: bytes, ids: Int64s, at_least: int, deadline: float
    ) -> Awaitable[ReadResult]:
        """As `read`, with an encoded batch taken for written."""
        read = partial(self.questions.assuming, batch, at_least=at_least, deadline=deadline)
        fits = 0 < len(ids) <= MAX_QUESTION_IDS
        return read(ids) if fits else self._in_pieces(ids, MAX_QUESTION_IDS, read)

    async def _in_pieces(
        self, ids: Int64s, size: int, read: Callable[[Int64s], Awaitable[ReadResult]]
    ) -> ReadResult:
        result = ReadResult(
            np.empty((len(ids), self.replica_set.width), np.float32),
            np.empty(len(ids), np.int64),
            np.empty(len(ids), np.bool_),
            self.replica_set.model,
            np.empty(len(ids), TIME),
        )
        for start in range(0, len(ids), size):
            rows = slice(start, start + size)
            put_rows(result, rows, await read(ids[rows]))
        return result

    def close(self, error: Callable[[], Exception] = lambda: Unavailable(CLOSED)) -> None:
        """Fail the reads in flight and all later ones with such an error, and hang up."""
        self._closed_with = error
        for gathering in self._gathering.values():
            for read in gathering.reads:
                fail(read, error())
        self._gathering.clear()
        for bundle in list(self._bundles):
            bundle.fail(error)
        self.questions.asker.close(error)
        self.set_servers({}, [])

    def _awaits_few(self, more: int) -> bool:
        reads = chain.from_iterable(each.reads for each in self._gathering.values())
        gathered = (len(read.ids) for read in reads if not read.done())
        sums = accumulate(chain([more], (each.awaited_ids for each in self._bundles), gathered))
        return all(ids <= FEW_IDS for ids in sums)

    def _gather(
        self, ids: Int64s, at_least: int, deadline: float, began_s: float | None = None
    ) -> Read:
        gathering, count = self._gathering.get(at_least), len(ids)
        if gathering is None or gathering.ids + count > self._full:
            if self._closed_with is not None:
                raise self._closed_with()
            if gathering:
                self._send(at_least)
            gathering = self._gathering[at_least] = _Gathering()
            self._pacer.expect(overlapping=bool(self._bundles) or self._last_was_shared)
        gathering.reads.append(read := begin_read(ids, began_s or time.monotonic(), deadline))
        gathering.ids += count
        if gathering.ids == self._full:
            self._send(at_least)
        return read

    def _depart(self) -> None:
        for at_least in list(self._gathering):
            self._send(at_least)

    def _send(self, at_least: int) -> None:
        reads = [read for read in self._gathering.pop(at_least).reads if not read.done()]
        if not reads:  # their callers were cancelled
            return
        self._last_was_shared = len(reads) > 1
        ends = self._unproven.settle, self._bundles.remove
        bundle = Bundle(reads, at_least, self.replica_set, self._route, *ends)
        self._bundles.add(bundle)
        self._counters.add(len(reads), bundle.lookup)
        self._route.begin(bundle.lookup)
