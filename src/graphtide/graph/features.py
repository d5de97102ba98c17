"""The features of a partition's vertices, and the first layer's input rows that follow from them.

Without an encoder the two are the same, and are stored once. With one, only a vertex's owner keeps
its features, at its own type's width. It encodes them when they are set, and only the narrow row
that results is mirrored. That row is derived state: snapshots hold the features.
"""

from collections.abc import Iterator
from typing import Protocol

import numpy as np

from graphtide.graph.checksums import Checksums, Sums, note_row
from graphtide.graph.columns import Column, last_places
from graphtide.graph.index import Index
from graphtide.graph.rows import Versions, VertexRows, write_row
from graphtide.graph.widths import Widths
from graphtide.kernels.compiling import kernel
from graphtide.kernels.lanes import (
    LANES,
    aligned_zeros,
    any_lane,
    load,
    padded,
    prefetch,
    prefetch_row,
    splat,
)
from graphtide.kernels.queues import Queues, receive, scatter
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Bools, Float32s, Floats, Int64s

_NUMBERS_AT_ONCE = 1 << 20  # bounds temporary arrays, where a call may name every vertex
_ROWS_FOR_A_THREAD = 1 << 10
_AHEAD = 12
_ZERO = np.float32(0)  # adding it leaves no negative zero


class FeatureEncoder(Protocol):
    """All that a model does to one vertex's features before any row travels."""

    @property
    def blanks(self) -> Floats:
        """[types, padded width]: the row of a vertex whose features are zeros."""

    def encode(self, vertex_type: int, features: Float32s, pool: Pool) -> Floats:
        """[n, padded width], from [n, the type's width]. A row depends on nothing but its own."""


class NoEncoder:
    """For a typed graph that no model runs on, such as a backup's."""

    def __init__(self, types: int) -> None:
        self.blanks = np.zeros((types, LANES), np.float32)

    def encode(self, vertex_type: int, features: Float32s, pool: Pool) -> Floats:
        return np.zeros((len(features), LANES), np.float32)


class PlainFeatures:
    """Features that are the first layer's `rows`. All methods are for owned vertices, by number."""

    def __init__(self, width: int, pool: Pool) -> None:
        self.rows = VertexRows(np.zeros(padded(width), np.float32), pool)
        self._width, self._pool, self.checksums = width, pool, Checksums(pool)
        self._padded = aligned_zeros((pool.cores, padded(width)), np.float32)  # a row each

    def extend_to(self, count: int) -> None:
        """Make room for so many numbers."""
        self.rows.extend_to(count)
        self.checksums.extend_to(count)

    def write(self, numbers: Int64s, features: Float32s) -> None:
        """Set them. Where a vertex repeats, its last features stay."""
        queues = scatter(self._pool, numbers, _ROWS_FOR_A_THREAD)
        given = numbers, np.require(features, np.float32, ["C", "W", "A"]), self._padded
        stored = self.rows.versions, self.checksums.sums
        self._pool.share(queues.owners, 1, _write, queues, *given, *stored)

    def restore(self, numbers: Int64s, features: Float32s) -> None:
        """As `write`, for distinct vertices that have none yet, and that nobody reads."""
        self.checksums.note_rows(numbers, features, np.arange(len(numbers)), 1)
        self._pool.share(len(numbers), _ROWS_FOR_A_THREAD, _put, features, self.rows.array, numbers)

    def clear(self, numbers: Int64s) -> None:
        """Make them zeros."""
        for some in _slices(len(numbers), self._width):
            self.write(numbers[some], np.zeros((len(numbers[some]), self._width), np.float32))

    def read(self, numbers: Int64s, features: Float32s) -> None:
        """Copy them to `features`, which is laid out as in `graphtide.graph.widths`."""
        self._pool.share(
            len(numbers), _ROWS_FOR_A_THREAD, _take, self.rows.array, numbers, features
        )

    def are_set(self, numbers: Int64s) -> Bools:
        """Which have any feature other than zero."""
        are_set = np.empty(len(numbers), np.bool_)
        self._pool.share(
            len(numbers), _ROWS_FOR_A_THREAD, _are_set, self.rows.array, numbers, are_set
        )
        return are_set

    def encode_again(self, numbers: Int64s) -> None:
        """Compute their rows from their features, whatever those rows are."""

    def stored(self, vertex_type: int, numbers: Int64s) -> Float32s:
        """A copy of those of one type, with a row for each."""
        return np.asarray(self.rows.array[numbers, : self._width], np.float32)


class EncodedFeatures:
    """The same methods. A vertex has a *slot* in its type's table, unless it has only zeros."""

    def __init__(self, widths: Widths, encoder: FeatureEncoder, index: Index, pool: Pool) -> None:
        self.rows = VertexRows(encoder.blanks, pool)
        self._widths, self._encoder, self._index, self._pool = widths, encoder, index, pool
        self._tables = [_Table(width) for width in widths.of_types or (widths.unit,)]
        self._slots, self.checksums = Column(np.int32), Checksums(pool)
        self._dearest = max(widths.widest, encoder.blanks.shape[1])

    def extend_to(self, count: int) -> None:
        self.rows.extend_to(count)
        self._slots.extend_to(count)
        self.checksums.extend_to(count)

    def write(self, numbers: Int64s, features: Float32s) -> None:
        for vertex_type, some, rows, starts in self._laid_out(numbers, features):
            last = last_places(some)
            self._store(vertex_type, some[last], rows[starts[last]] + _ZERO)

    def restore(self, numbers: Int64s, features: Float32s) -> None:
        self.write(numbers, features)

    def clear(self, numbers: Int64s) -> None:
        for vertex_type, some in self._by_type(numbers):
            self._clear(vertex_type, some)

    def read(self, numbers: Int64s, features: Float32s) -> None:
        for vertex_type, some, rows, starts in self._laid_out(numbers, features):
            rows[starts] = self.stored(vertex_type, some)

    def are_set(self, numbers: Int64s) -> Bools:
        return self._slots.array.take(numbers).astype(np.bool_)

    def encode_again(self, numbers: Int64s) -> None:
        for vertex_type, some in self._by_type(numbers):
            self._store(vertex_type, some, self.stored(vertex_type, some))

    def stored(self, vertex_type: int, numbers: Int64s) -> Float32s:
        return self._tables[vertex_type].rows.array.take(self._slots.array[numbers], axis=0)

    def _take_away(self, vertex_type: int, numbers: Int64s) -> None:
        table = self._tables[vertex_type]
        self.checksums.note_rows(numbers, table.rows.array, self._slots.array[numbers], -1)

    def _store(self, vertex_type: int, numbers: Int64s, features: Float32s) -> None:
        """For distinct vertices."""
        table, slots, are_set = self._tables[vertex_type], self._slots.array, features.any(axis=1)
        if not are_set.all():
            self._clear(vertex_type, numbers[~are_set])
            numbers, features = numbers[are_set], features[are_set]
        if len(numbers):
            self._take_away(vertex_type, numbers)
            self.checksums.note_rows(numbers, features, np.arange(len(numbers)), 1)
            new = numbers[slots[numbers] == 0]
            slots[new] = table.allocate(len(new))
            table.rows.array[slots[numbers]] = features
            self.rows.write(numbers, self._encoder.encode(vertex_type, features, self._pool))

    def _clear(self, vertex_type: int, numbers: Int64s) -> None:
        """For distinct vertices."""
        self._take_away(vertex_type, numbers)
        slots = self._slots.array[numbers]
        self._tables[vertex_type].free(slots[slots != 0])
        self._slots.array[numbers] = 0
        self.rows.write(numbers, np.tile(self._encoder.blanks[vertex_type], (len(numbers), 1)))

    def _by_type(self, numbers: Int64s) -> Iterator[tuple[int, Int64s]]:
        for some in _slices(len(numbers), self._dearest):
            for vertex_type, places in self._widths.group(self._index.ids[numbers[some]]):
                yield vertex_type, numbers[some][places]

    def _laid_out(
        self, numbers: Int64s, features: Float32s
    ) -> Iterator[tuple[int, Int64s, Float32s, Int64s]]:
        """A type, some of its numbers in order, a view of `features`, and their rows in that."""
        widths, first = self._widths, 0
        for some in _slices(len(numbers), self._dearest // self._pool.cores):
            ids = self._index.ids[numbers[some]]
            starts = first + widths.starts(ids)
            for vertex_type, places in widths.group(ids):
                rows = widths.by_start(features, vertex_type)
                yield vertex_type, numbers[some][places], rows, starts[places]
            first += widths.rows_for(ids)


class _Table:
    """One type's features, by slot. Slot 0 is zeros. Freed slots are reused."""

    def __init__(self, width: int) -> None:
        self.rows = Column(np.float32, width)
        self.rows.extend_to(1)
        self._free, self._free_count = Column(np.int64), 0

    def allocate(self, count: int) -> Int64s:
        reused = self._free.array[max(0, self._free_count - count) : self._free_count]
        fresh = len(self.rows.array) + np.arange(count - len(reused))
        self._free_count -= len(reused)
        self.rows.extend_to(len(self.rows.array) + len(fresh))
        return np.append(reused, fresh)

    def free(self, slots: Int64s) -> None:
        first, self._free_count = self._free_count, self._free_count + len(slots)
        self._free.extend_to(self._free_count)
        self._free.array[first : self._free_count] = slots


def features_for(
    widths: Widths, encoder: FeatureEncoder | None, index: Index, pool: Pool
) -> PlainFeatures | EncodedFeatures:
    """The cheaper of the two that can hold such a graph."""
    if encoder is None and not widths.of_types:
        return PlainFeatures(widths.unit, pool)
    return EncodedFeatures(widths, encoder or NoEncoder(len(widths.of_types)), index, pool)


@kernel
def _write(
    work: Work,
    queues: Queues,
    numbers: Int64s,
    features: Float32s,
    new: Float32s,
    stored: Versions,
    sums: Sums,
) -> None:
    """Each thread pads a vertex's features in its own row of `new`."""
    thread, old_bits, new_bits = work.thread, stored.rows.view(np.uint32), new.view(np.uint32)
    for shards in claims(work):
        run = 0
        while run < len(queues.starts):
            own, run = receive(queues, thread, shards.start, run)
            for at, i in enumerate(own):
                prefetch(numbers, own[min(at + 2 * _AHEAD, len(own) - 1)])
                ahead = own[min(at + _AHEAD, len(own) - 1)]
                prefetch_row(features, ahead)
                prefetch_row(features, ahead + 1)  # since they need not begin on a cache line
                prefetch_row(stored.rows, numbers[ahead])
                prefetch(stored.slots, numbers[ahead])
                for column in range(features.shape[1]):
                    new[thread, column] = features[i, column] + _ZERO
                note_row(sums, thread, numbers[i], old_bits, numbers[i], -1)
                note_row(sums, thread, numbers[i], new_bits, thread, 1)
                write_row(stored, thread, numbers[i], new, thread)


def _slices(count: int, width: int) -> Iterator[slice]:
    """Each is short enough for a copy of its vertices' features."""
    size = max(1, _NUMBERS_AT_ONCE // padded(max(1, width)))
    return (slice(first, first + size) for first in range(0, count, size))


@kernel
def _put(work: Work, features: Float32s, rows: Float32s, numbers: Int64s) -> None:
    for some in claims(work):
        for i in some:
            for column in range(features.shape[1]):
                rows[np.uint64(numbers[i]), np.uint64(column)] = features[i, np.uint64(column)]


@kernel
def _take(work: Work, rows: Float32s, numbers: Int64s, features: Float32s) -> None:
    for some in claims(work):
        for i in some:
            prefetch_row(rows, numbers[min(i + _AHEAD, some.stop - 1)])
            source, target = rows[np.uint64(numbers[i])], features[np.uint64(i)]
            for column in range(len(target)):
                target[np.uint64(column)] = source[np.uint64(column)]


@kernel
def _are_set(work: Work, rows: Float32s, numbers: Int64s, are_set: Bools) -> None:
    for some in claims(work):
        for i in some:
            prefetch_row(rows, numbers[min(i + _AHEAD, some.stop - 1)])
            is_set = False
            for column in range(0, rows.shape[1], LANES):
                is_set |= any_lane(load(rows, numbers[i], column) != splat(_ZERO))
            are_set[i] = is_set
