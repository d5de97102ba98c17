"""Batches whose records would be more than some worker has memory for.

Records take up to seven times the bytes of their batch, and a batch is atomic. So such a batch is
not routed. It goes to every worker as the log has it, and each makes its own records of it, a slice
at a time, while it applies them. That has the same effect, and no reader sees the graph meanwhile.

A large batch travels only once it is the next in the log. So a worker holds at most one, and
applies it before any record that it holds.
"""

import hashlib
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.exchange.checksums import CheckedRouter, Sums
from graphtide.dataflow.exchange.intake import Shares, most_intake_bytes, record_bytes
from graphtide.dataflow.exchange.routing import Routed, join_batches
from graphtide.dataflow.exchange.tables import Broadcast, Table
from graphtide.dataflow.ports import Feed, Garbled
from graphtide.protocol.batches import Batches
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.times import MAX_TIME
from graphtide.protocol.updates import Batch, decode, pack, slices_of

SLICE_BYTES = 1 << 20  # of records. A batch with no more than that is always routed

_CLOCK_BYTES = 8  # which go before the batch, if edges have times


class _Large(NamedTuple):
    position: int
    clock: int
    batch: Batch


class SlicingRouter(CheckedRouter):
    """A `CheckedRouter` that sends large batches whole. Take its records by `release_in_parts`."""

    def rewind(self, position: int) -> None:
        super().rewind(position)
        self._to_send: _Large | None = None  # from `limit` to `route`
        self._whole: _Large | None = None  # from `hold` to its window

    def limit(self, feed: Feed, reach: int, shares: Shares) -> int:
        """As the router's, but it stops before a large batch, or at one that is the next."""
        widths, most_bytes = self._graph.widths, max(shares.least_intake_bytes, SLICE_BYTES)
        held = feed.peek(reach)
        if shares.surely_cover([run.updates for run in held], widths):
            return reach

        def is_large(batch: Batch) -> bool:
            return most_intake_bytes(batch, widths) > most_bytes

        suspects = (each for run in held if is_large(run.updates) for each in run)
        large = next((each for each in suspects if is_large(each[1])), None)
        if large is None:
            return super().limit(feed, reach, shares)
        position, batch = large
        if position <= self._routed_to:
            return min(reach, self._routed_to)
        if position > self._released_to + 1:
            return super().limit(feed, position - 1, shares)
        clock = feed.clock_at(position) if widths.has_times else 0
        self._to_send = _Large(position, clock, batch)
        return position

    def route(self, feed: Feed, reach: int) -> list[Table | Broadcast]:
        """The checked router's tables, and then the bytes of a large batch, if there is one."""
        if self._to_send:
            self._routed_to = reach
        tables, record = super().route(feed, reach), b""
        if self._to_send:
            (_, clock, batch), self._to_send = self._to_send, None
            record = clock.to_bytes(_CLOCK_BYTES) * self._graph.widths.has_times + pack(batch)
        return [*tables, Broadcast(np.frombuffer(record, np.uint8).reshape(-1, 1))]

    def hold(self, *tables: NDArray[Any]) -> None:
        super().hold(*tables[:-1])
        if len(tables[-1]):
            self._whole = self._decode(tables[-1].ravel().data)
            self._owed -= self._sum_whole(*self._whole)[self._graph.worker]

    def release_in_parts(self, after: int, end: int) -> Iterator[Routed]:
        """As `release`, to be applied in turn. All are checked before the first is given."""
        rest = self.release(after, end)
        if self._whole and self._whole.position <= end:
            large, self._whole = self._whole, None
            if large.position > after:
                yield from self._records_in_slices(*large)
        yield rest

    def _decode(self, sent: memoryview) -> _Large:
        start = _CLOCK_BYTES * self._graph.widths.has_times
        if (clock := int.from_bytes(sent[:start])) > MAX_TIME:
            raise Garbled("a peer's large batch is not one of the log: its clock is out of range")
        try:
            batch = decode(sent[start:], self._graph.schema, has_size_limits=False)
            return _Large(self._released_to + 1, clock, batch)
        except InvalidInput as error:
            raise Garbled(f"a peer's large batch is not one of the log: {error}") from error

    def _records_in_slices(self, position: int, clock: int, batch: Batch) -> Iterator[Routed]:
        """They are made twice, since there is no memory to keep those that have been checked."""
        graph = self._graph
        batch = graph.resolved(batch)
        size = max(1, SLICE_BYTES // (2 * record_bytes(graph.widths)))
        parts = (Batches.of([(position, each)]) for each in slices_of(batch, graph.schema, size))
        slices = [join_batches([each.at(clock)], graph.widths) for each in parts]
        for each in slices:
            made = self._sum_routed(self._own_records(each), position - 1, position)
            self._require(made, super()._sum_batches(each)[graph.worker], position - 1)
        return map(self._own_records, slices)

    def _sum_batches(self, batches: Batches) -> Sums:
        if self._to_send and batches:
            return self._sum_whole(*self._to_send)
        return super()._sum_batches(batches)

    def _sum_whole(self, position: int, clock: int, batch: Batch) -> Sums:
        """It counts as one record, for each worker whose graph lacks it."""
        digest = hashlib.blake2b(b"%d %d " % (position, clock), digest_size=8)
        for column in batch:
            digest.update(np.ascontiguousarray(column).ravel().data)
        sums = np.zeros((self._graph.workers, 2), np.uint64)
        sums[self._positions < position] = np.array([1, int(digest.hexdigest(), 16)], np.uint64)
        return sums
