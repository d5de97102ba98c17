"""The direct route: each partition's ids go to one of its workers, in one message.

A partition is linked to when it is first needed. A lookup normally makes progress once, when all
its rows have come. If a partition is held up, it does so without it, and again when that answers.
"""

import asyncio
import random
import time
from collections.abc import Mapping
from contextlib import suppress
from itertools import accumulate

import numpy as np

from graphtide.client.read.channel import CHECK_INTERVAL_S, Greeting
from graphtide.client.read.lookup import Lookup, LookupCounters, ReplicaSet
from graphtide.client.read.min_positions import MinPositions
from graphtide.client.read.pacing import Pacer
from graphtide.client.read.replicas import PartitionRead, Replicas
from graphtide.protocol.access import Address
from graphtide.protocol.arrays import Float32s, Float64s
from graphtide.protocol.reads import MAX_IDS, PROMISE_S

MEETING_S = 0.5

Addresses = Mapping[tuple[int, int], Address]  # of workers, by (replica, partition)


class DirectRoute:
    """Never gives a row below its own minimum positions, which rise with each row that it gives."""

    def __init__(
        self, token: str, replica_set: ReplicaSet, pacer: Pacer, counters: LookupCounters
    ) -> None:
        self.min_positions = MinPositions(replica_set.workers)
        self._token = token
        self._replica_set = replica_set
        self._pacer = pacer
        self._counters = counters
        self._addresses: Addresses = {}
        self._partitions: dict[int, Replicas] = {}
        self._requests: dict[Lookup, _PendingRequest] = {}
        self._loop = asyncio.get_running_loop()
        self._checking = False

    def set_workers(self, addresses: Addresses) -> None:
        """Read from these workers from now on. Those of other replica sets are ignored."""
        self._addresses = addresses
        for partition, replicas in self._partitions.items():
            replicas.set_addresses(self._workers_of(partition))

    async def meet_workers(self) -> None:
        """Wait until every worker has been tried, so that the first read has a choice."""
        partitions = [self._replicas(partition) for partition in range(self._replica_set.workers)]
        with suppress(TimeoutError):  # one that is paused or cut off must not hold up connecting
            async with asyncio.timeout(MEETING_S):
                for link in [link for each in partitions for link in each.links.values()]:
                    await link.tried.wait()

    async def await_position(self, stale_below: float, position: float) -> None:
        """Wait until each partition that has been met has the position, or is known to be stale."""
        deadline = time.monotonic() + PROMISE_S
        for replicas in list(self._partitions.values()):
            while time.monotonic() < deadline:
                links = replicas.links.values()
                fresh = [link for link in links if not link.stale and link.position >= stale_below]
                if max((link.position for link in fresh), default=position) >= position:
                    break
                for link in fresh:
                    link.watch()
                await asyncio.sleep(CHECK_INTERVAL_S)

    def begin(self, lookup: Lookup) -> None:
        """Fetch the rows, for as long as it takes or until `end`."""
        request = self._requests[lookup] = _PendingRequest(lookup, self.min_positions)
        self._counters.messages += len(request.missing)
        for part in list(request.missing):
            replicas = self._replicas(part.partition)
            if lookup.eager:
                part.min_position = max(part.min_position, replicas.newest())
            replicas.submit(part)
        if not self._checking:
            self._checking = True
            self._loop.call_later(CHECK_INTERVAL_S, self._check_links)

    def end(self, lookup: Lookup) -> None:
        """Forget a lookup, whether or not it is complete."""
        for part in self._requests.pop(lookup).give_up():
            self._replicas(part.partition).abandon(part)

    def is_in_flight(self, lookup: Lookup) -> bool:
        """Whether some worker has been sent ids of the lookup, and has yet to answer."""
        return any(part.asked for part in self._requests[lookup].missing)

    def waits_s(self, now_s: float) -> Float64s:
        """By partition, how long a new read would queue at an overloaded worker."""
        waits_s = np.zeros(self._replica_set.workers)
        for partition, replicas in self._partitions.items():
            waits_s[partition] = replicas.wait_s(now_s)
        return waits_s

    def is_unsure(self, partition: int) -> bool:
        """Whether some replica may have fresh rows of it: not all have lately said otherwise."""
        links, now_s = self._replicas(partition).links.values(), time.monotonic()
        stale = sum(link.is_surely_stale(now_s) for link in links)
        return stale < len(self._replica_set.replicas)

    def unreached(self) -> list[int]:
        """The partitions that have been asked for, and of whose workers none can be reached."""
        return [
            partition
            for partition, replicas in self._partitions.items()
            if replicas.links and not any(link.is_up for link in replicas.links.values())
        ]

    def explain(self, lookup: Lookup, row: int) -> str:
        """Why a row has not come, for an error's message."""
        missing = self._requests[lookup].missing
        part = next(part for part, rows in missing.items() if rows.start <= row < rows.stop)
        return self._replicas(part.partition).explain(part)

    def _replicas(self, partition: int) -> Replicas:
        replicas = self._partitions.get(partition)
        if replicas is None:
            order = random.sample(self._replica_set.replicas, len(self._replica_set.replicas))
            key = self._replica_set.partitioner
            greetings = {each: Greeting.to(self._token, each, partition, key) for each in order}
            replicas = self._partitions[partition] = Replicas(greetings, self._pacer)
            replicas.set_addresses(self._workers_of(partition))
        return replicas

    def _workers_of(self, partition: int) -> dict[int, Address]:
        assignments = ((replica, partition) for replica in self._replica_set.replicas)
        return {
            assignment[0]: self._addresses[assignment]
            for assignment in assignments
            if assignment in self._addresses
        }

    def _check_links(self) -> None:
        for link in [link for each in self._partitions.values() for link in each.links.values()]:
            link.check()
        self._checking = bool(self._requests)
        if self._checking:
            self._loop.call_later(CHECK_INTERVAL_S, self._check_links)


class _PendingRequest:
    """The parts of one lookup."""

    def __init__(self, lookup: Lookup, min_positions: MinPositions) -> None:
        self.missing: dict[PartitionRead, slice] = {}  # with where their rows go
        self._lookup = lookup
        self._min_positions = min_positions
        counts = np.bincount(lookup.owners).tolist()
        for partition, stop in enumerate(accumulate(counts)):
            for start in range(stop - counts[partition], stop, MAX_IDS):
                rows = slice(start, min(start + MAX_IDS, stop))
                min_position = max(lookup.at_least, min_positions[partition])
                request = partition, lookup.ids[rows], min_position, lookup.deadline
                part = PartitionRead(*request, self._deliver, self._stop_expecting)
                self.missing[part] = rows
        self._expected = set(self.missing)  # those that are not held up

    def give_up(self) -> list[PartitionRead]:
        """The parts that are still missing. They are let go of, since they refer back to this."""
        parts = list(self.missing)
        self.missing.clear()
        self._expected.clear()
        return parts

    def _deliver(
        self, part: PartitionRead, position: int, clock: int, mark: int, embeddings: Float32s
    ) -> None:
        self._min_positions.lift(part.partition, position)
        lookup, rows = self._lookup, self.missing.pop(part)
        lookup.embeddings[rows] = embeddings.reshape(len(part.ids), -1)
        lookup.positions[rows], lookup.clocks[rows] = position, clock
        lookup.marks[rows] = mark
        self._stop_expecting(part)

    def _stop_expecting(self, part: PartitionRead) -> None:
        self._expected.discard(part)
        if not self._expected:
            self._lookup.on_progress()
