"""The direct route: each slice's ids go to one of its partition's workers, in one message.

A partition is linked to when it is first needed. A lookup normally makes progress once, when all
its rows have come. If a partition is held up, it does so without it, and again when that answers.
"""

import asyncio
import time
from collections.abc import Mapping
from contextlib import suppress

import numpy as np

from graphtide.client.read.channel import CHECK_INTERVAL_S, Greeting
from graphtide.client.read.lookup import LookupCounters, ReplicaSet, RowLookup
from graphtide.client.read.min_positions import MinPositions
from graphtide.client.read.pacing import ReadPacer
from graphtide.client.read.replicas import Link, PartitionRead, Replicas
from graphtide.client.read.slices import Slices
from graphtide.protocol.access import Address
from graphtide.protocol.arrays import Float32s, Float64s
from graphtide.protocol.reads import MAX_IDS, PROMISE_S
from graphtide.protocol.text_ids import row_words

MEETING_S = 0.5

Addresses = Mapping[tuple[int, int], Address]  # of workers, by (replica, partition)


class DirectRoute:
    """Never gives a row below its own minimum positions, which rise with each row that it gives."""

    def __init__(
        self, token: str, replica_set: ReplicaSet, pacer: ReadPacer, counters: LookupCounters
    ) -> None:
        self.min_positions = MinPositions(replica_set.slices.ranges)
        self._token = token
        self._replica_set = replica_set
        self._pacer = pacer
        self._counters = counters
        self._addresses: Addresses = {}
        self._home: int | None = None
        self._partitions: dict[int, Replicas] = {}
        self._requests: dict[RowLookup, _PendingRequest] = {}
        self._loop = asyncio.get_running_loop()
        self._checking = False

    def set_workers(self, addresses: Addresses) -> None:
        """Read from these workers from now on. Those of other replica sets are ignored."""
        self._addresses = addresses
        for partition, replicas in self._partitions.items():
            replicas.set_addresses(self._workers_of(partition))

    def set_home(self, place: int | None) -> None:
        """Ask that one of the replicas first, for all partitions that are not cut into slices."""
        if place != self._home:
            self._home = place
            for replicas in self._partitions.values():
                replicas.set_home(place)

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

    def begin(self, lookup: RowLookup) -> None:
        """Fetch the rows, for as long as it takes or until `end`."""
        request = self._requests[lookup] = _PendingRequest(
            lookup, self._replica_set.slices, self.min_positions
        )
        parts = []
        for partition in request.partitions():
            replicas = self._replicas(partition)
            least = max(lookup.at_least, replicas.newest()) if lookup.eager else lookup.at_least
            parts.append((replicas, request.cut(partition, least)))
        self._counters.messages += len(request.missing)
        for replicas, own in parts:
            for part in own:
                replicas.submit(part)
            replicas.note_use()
        if not self._checking:
            self._checking = True
            self._loop.call_later(CHECK_INTERVAL_S, self._check_links)

    def end(self, lookup: RowLookup) -> None:
        """Forget a lookup, whether or not it is complete."""
        for part in self._requests.pop(lookup).give_up():
            self._replicas(part.partition).abandon(part)

    def is_in_flight(self, lookup: RowLookup) -> bool:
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

    def partly_unreached(self) -> list[int]:
        """The partitions that have been asked for, and of whose workers some cannot be reached."""
        count = len(self._replica_set.replicas)
        return sorted(
            partition
            for partition, replicas in self._partitions.items()
            if sum(link.is_reached for link in replicas.links.values()) < count
        )

    def explain(self, lookup: RowLookup, row: int) -> str:
        """Why a row has not come, for an error's message."""
        missing = self._requests[lookup].missing
        part = next(part for part in missing if part.bounds[0] <= row < part.bounds[-1])
        return self._replicas(part.partition).explain(part)

    def _replicas(self, partition: int) -> Replicas:
        replicas = self._partitions.get(partition)
        if replicas is None:
            numbers, key = self._replica_set.replicas, self._replica_set.partitioner
            greetings = {each: Greeting.to(self._token, each, partition, key) for each in numbers}
            replicas = Replicas(greetings, self._replica_set.slices, self._pacer)
            self._partitions[partition] = replicas
            replicas.set_home(self._home)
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
        for replicas in list(self._partitions.values()):
            replicas.check()
        self._checking = bool(self._requests)
        if self._checking:
            self._loop.call_later(CHECK_INTERVAL_S, self._check_links)


class _PendingRequest:
    """The parts of one lookup. It is their `Requester`."""

    def __init__(self, lookup: RowLookup, slices: Slices, min_positions: MinPositions) -> None:
        self.missing: set[PartitionRead] = set()
        self._expected: set[PartitionRead] = set()  # those that are not held up
        self._lookup = lookup
        self._slices = slices
        self._min_positions = min_positions

    def partitions(self) -> list[int]:
        """Those that own any of the ids."""
        bounds = self._lookup.bounds[:: self._slices.ranges_in_partition]
        return [each for each in range(len(bounds) - 1) if bounds[each] < bounds[each + 1]]

    def cut(self, partition: int, at_least: int) -> list[PartitionRead]:
        """Make a part of each of the partition's slices that has ids, or several if it has many."""
        lookup, step, count = (
            self._lookup,
            self._slices.ranges_in_slice,
            self._slices.ranges_in_partition,
        )
        offset, parts = partition * count, []
        needed = self._min_positions.between(offset, offset + count)
        if at_least:
            needed = [max(each, at_least) for each in needed]
        most = MAX_IDS // (1 + row_words(lookup.ids))
        for first in range(0, count, step):
            bounds = whole = lookup.bounds[offset + first : offset + first + step + 1]
            for start in range(whole[0], whole[-1], most):
                if whole[-1] - whole[0] > most:
                    bounds = [min(max(each, start), start + most) for each in whole]
                ids, own = lookup.ids[start : bounds[-1]], needed[first : first + step]
                parts.append(
                    PartitionRead(
                        partition, first, bounds, ids, own, max(own), lookup.deadline, self
                    )
                )
        self.missing.update(parts)
        self._expected.update(parts)
        return parts

    def give_up(self) -> list[PartitionRead]:
        """The parts that are still missing. They are let go of, since they refer back to this."""
        parts = list(self.missing)
        self.missing.clear()
        self._expected.clear()
        return parts

    def deliver(self, part: PartitionRead, link: Link, rows: Float32s) -> None:
        first = part.partition * self._slices.ranges_in_partition + part.first_range
        self._min_positions.lift(first, link.position, len(part.min_positions))
        lookup, own = self._lookup, slice(part.bounds[0], part.bounds[-1])
        lookup.embeddings[own] = rows.reshape(len(part.ids), -1)
        lookup.positions[own], lookup.clocks[own] = link.position, link.log_clock
        lookup.marks[own] = link.mark
        self.missing.remove(part)
        self.hold_up(part)

    def replace(self, part: PartitionRead) -> None:
        for parts in (self.missing, self._expected):
            if part in parts:
                parts.remove(part)
                parts.update(part.pieces)

    def hold_up(self, part: PartitionRead) -> None:
        self._expected.discard(part)
        if not self._expected:
            self._lookup.on_progress()
