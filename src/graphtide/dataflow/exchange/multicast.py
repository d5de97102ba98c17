"""Sending changed rows to the workers that mirror them, through the grid.

Between windows, a mirror that has an arc equals its owner's published row. So a change is sent as
the difference from that (`coding`). A row goes whole to a worker that it is introduced to, and to
everyone after an interruption, so sending it again changes nothing. A receiver checks every row,
and one that fails ends the epoch before anything is computed from it.

A row's *audience* is the owners of its vertex's neighbours, and is read off the vertex's list. The
row goes once to each group that needs it, with a bit for each member to hand it to.

Rows move in slices. Each is packed as soon as it has been computed, handed on as soon as it has
reached a carrier, and written as soon as it has arrived (`rounds`).
"""

from collections import deque
from collections.abc import Callable, Generator, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from graphtide.dataflow.counters import Counters
from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.exchange.packing import Packed, deal, largest_bytes, pack, parse, unpack
from graphtide.dataflow.exchange.rounds import WORTH_TAKING_BYTES, Addressed, Channel, Job, Round
from graphtide.dataflow.ports import MAX_CHUNK_BYTES, Garbled
from graphtide.graph.adjacency.cells import (
    Adjacency,
    block_at,
    count_blocks,
    entry_at,
    length_of,
    prefetch_list,
)
from graphtide.graph.adjacency.entries import NUMBER_SHIFT
from graphtide.graph.changes import WORKER_BITS
from graphtide.graph.index import MAX_VERTICES
from graphtide.graph.partition import Partition
from graphtide.graph.rows import VertexRows
from graphtide.graph.views import OWNED, SPLIT, Vertices
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import Task
from graphtide.protocol.arrays import Bools, Bytes, Int32s, Int64s

SLICE_BYTES = MAX_CHUNK_BYTES // 2  # a carrier gathers so much, and up to one chunk more

_AUDIENCE = -1
_ARCS_FOR_EVERYONE = 2  # for each worker. Beyond that, at most one worker in 7 has no neighbour
_AHEAD = 8
_BYTES_FOR_A_THREAD = 1 << 14  # a smaller chunk is not worth waking one
_SLICES_TAKEN_AT_ONCE = 2  # by a helper. Each job costs several wake-ups, which may be slow

_NO_PAIRS = np.zeros(0, np.int64)


class Order(NamedTuple):
    """Rows to send: each to one worker, or to its audience."""

    vertices: Int64s
    workers: Int64s

    @staticmethod
    def of(vertices: Int64s, *introductions: Int64s) -> "Order":
        """For the audiences of `vertices`, and then for pairs of a vertex and a worker, if any."""
        order = Order(vertices, np.full(len(vertices), _AUDIENCE))
        return Order._make(map(np.append, order, introductions)) if introductions else order


_Handler = Callable[[list[Bytes], int], Addressed]  # of chunks, on a thread of the pool


class _Places(NamedTuple):
    """For each worker, its group and its bit there: none for the sender."""

    groups: Int64s
    bits: Int32s
    everyone: Int32s  # by group


class Multicast:
    """Sends one layer's input rows."""

    def __init__(
        self,
        grid: Grid,
        graph: Partition,
        rows: VertexRows,
        width: int,
        step: float,
        counters: Counters,
    ) -> None:
        """It sends their first `width` columns. They are multiples of `step`, unless that is 0."""
        self._step = step
        # Asked, on any thread, before so many mirrors change. If it says no, they change with no
        # undo, and are left out of `VertexRows.changed`. Owned rows always keep their bases.
        self.may_keep_old: Callable[[int], bool] = lambda _: True
        self.has_kept_old = True  # in all of the last `send`
        self._grid, self._graph, self._rows, self._counters = grid, graph, rows, counters
        self._width = width * rows.array.itemsize // 4  # a float64 travels as its two halves
        empty, one = largest_bytes(0, self._width), largest_bytes(1, self._width)
        self.rows_in_a_slice = max(1, (SLICE_BYTES - empty) // (one - empty))
        self._to_audiences = np.full(self.rows_in_a_slice, _AUDIENCE)
        sizes = list(map(len, grid.groups))
        groups = np.arange(len(sizes)).repeat(sizes)
        bits = np.concatenate([1 << np.arange(size, dtype=np.int32) for size in sizes])
        bits[grid.index] = 0
        everyone = np.bitwise_or.reduceat(bits, [group.start for group in grid.groups])
        self._places = _Places(groups, bits, everyone)

    def slice_of(self, vertices: Int64s) -> Order:
        """As `Order.of`, for one slice, without giving up the GIL."""
        return Order(vertices, self._to_audiences[: len(vertices)])

    def slices(self, order: Order) -> list[Task[Order]]:
        """An order that is ready, as `send` takes it."""

        def part(first: int, _: int) -> Order:
            return Order._make(column[first : first + self.rows_in_a_slice] for column in order)

        return [partial(part, at) for at in range(0, len(order.vertices), self.rows_in_a_slice)]

    def send(
        self, orders: Sequence[Task[Order]], introduced: Order | None, changed: deque[Int64s]
    ) -> Channel:
        """Set the mirrors of the owned rows in the orders that these tasks make, a slice each.

        All go whole, unless `introduced` has every pair of a vertex and a worker that may lack its
        published row, sorted. Those pairs are left out of audiences, and must be among the orders.
        The mirrors that change here are appended to `changed`, as soon as they have been written.
        """
        self.has_kept_old = True
        lacking = introduced and introduced.vertices << WORKER_BITS | introduced.workers
        return self._channel(orders, lacking, partial(self._deliver, changed))

    def compare(self, vertices: Int64s) -> Generator[Round, None, int]:
        """Send these rows whole. Returns how many of those that arrive differ from their mirror."""
        wrong: list[int] = []

        def take(chunks: list[Bytes], thread: int) -> Addressed:
            wrong.append(self._unpack(chunks, thread, writes=False)[0])
            return []

        channel = self._channel(self.slices(Order.of(vertices)), None, take)
        yield Round(self._grid, [channel], self._graph.pool)
        return sum(wrong)

    def _channel(
        self,
        orders: Sequence[Task[Order]],
        lacking: Int64s | None,
        take: _Handler,
    ) -> Channel:
        slices = [partial(self._pack, order, lacking) for order in orders]
        # One core had better work on chunks while they are in its cache.
        has_helpers = self._graph.pool.cores > 1
        taken_bytes = _SLICES_TAKEN_AT_ONCE * SLICE_BYTES
        taken_bytes = taken_bytes if has_helpers else min(WORTH_TAKING_BYTES, SLICE_BYTES)
        carried = _Batches(self._hand_on, SLICE_BYTES, has_helpers)
        return _RowChannel(slices, carried, _Batches(take, taken_bytes, has_helpers))

    def _pack(self, make_order: Task[Order], lacking: Int64s | None, thread: int) -> Addressed:
        graph, order = self._graph, make_order(thread)
        audiences = np.empty((len(self._places.everyone), len(order.vertices)), np.int32)
        are_whole = np.empty(len(order.vertices), np.bool_)
        # The low half of a float64 changes in every bit, so its difference would save nothing.
        are_all_whole = lacking is None or self._rows.array.dtype == np.float64
        pairs = _NO_PAIRS if lacking is None else lacking
        found = (pairs, are_all_whole, audiences, are_whole)
        _address(graph.adjacency, graph.vertices, self._places, order, *found)
        rows, addressed = self._rows.versions, (order.vertices, are_whole, audiences)
        packed = pack(graph, rows, self._step, *addressed, self._width)
        return self._deal(packed, to_carriers=self._grid.has_carriers)

    def _hand_on(self, chunks: list[Bytes], thread: int) -> Addressed:
        if sum(map(len, chunks)) > MAX_CHUNK_BYTES:
            raise Garbled("a chunk for a carrier is larger than any slice")
        packed = Packed.join([parse(chunk, self._width, has_audiences=True) for chunk in chunks])
        return self._deal(packed, to_carriers=False)

    def _deal(self, packed: Packed, *, to_carriers: bool) -> Addressed:
        grid = self._grid
        chunks, rows = deal(packed, None if to_carriers else len(grid.members))
        self._counters.rows_sent += rows
        workers = grid.carriers if to_carriers else grid.members
        return [pair for pair in zip(workers, chunks, strict=True) if len(pair[1])]

    def _deliver(self, changed: deque[Int64s], chunks: list[Bytes], thread: int) -> Addressed:
        wrong, mirrors = self._unpack(chunks, thread, writes=True)
        if wrong:
            self._counters.failed_checks += 1
            raise Garbled("a row failed its check, so a mirror differs from its owner's row")
        changed.append(mirrors)
        return []

    def _unpack(self, chunks: list[Bytes], thread: int, *, writes: bool) -> tuple[int, Int64s]:
        packed = Packed.join([parse(chunk, self._width, has_audiences=False) for chunk in chunks])
        self._counters.rows_received += len(packed.short_ids)
        rows = self._rows.versions
        if writes and not self.may_keep_old(len(packed.short_ids)):
            rows, self.has_kept_old = rows._replace(is_published=False), False
        return unpack(self._graph, rows, self._step, packed, thread, writes=writes)


class _Batches:
    """Makes a job of chunks once they come to `enough_bytes`. A carrier that handed on each by
    itself would turn it into a tiny one for every member."""

    def __init__(self, handle: _Handler, enough_bytes: int, has_helpers: bool) -> None:
        self._handle, self._enough_bytes, self._has_helpers = handle, enough_bytes, has_helpers
        self._chunks: list[Bytes] = []
        self._size_bytes = 0

    def add(self, data: Bytes) -> list[Job]:
        self._chunks.append(data)
        self._size_bytes += len(data)
        return self.rest() if self._size_bytes >= self._enough_bytes else []

    def rest(self) -> list[Job]:
        chunks, is_small = self._chunks, self._size_bytes < _BYTES_FOR_A_THREAD
        self._chunks, self._size_bytes = [], 0
        job = Job(partial(self._handle, chunks), is_small=is_small or not self._has_helpers)
        return [job] if chunks else []


class _RowChannel:
    def __init__(
        self, slices: Sequence[Task[Addressed]], carried: _Batches, taken: _Batches
    ) -> None:
        self._slices, self._carried, self._taken = slices, carried, taken

    def send(self) -> list[Job]:
        return list(map(Job, self._slices))

    def carry(self, sender: int, data: Bytes) -> list[Job]:
        return self._carried.add(data)

    def carry_rest(self) -> list[Job]:
        return self._carried.rest()

    def take(self, sender: int, data: Bytes) -> list[Job]:
        return self._taken.add(data)

    def take_rest(self) -> list[Job]:
        return self._taken.rest()


@kernel
def _address(
    lists: Adjacency,
    vertices: Vertices,
    places: _Places,
    order: Order,
    lacking: Int64s,
    are_all_whole: bool,
    audiences: Int32s,
    are_whole: Bools,
) -> None:
    """Set who gets each row, and whether it goes whole."""
    audiences[:] = 0
    _find_audiences(lists, vertices, places, order, audiences)
    if len(lacking):
        _leave_out(lacking, places, order, audiences)
    for i in range(len(are_whole)):
        are_whole[i] = are_all_whole or order.workers[i] != _AUDIENCE


@inline
def _find_audiences(
    lists: Adjacency, vertices: Vertices, places: _Places, order: Order, audiences: Int32s
) -> None:
    for i in range(len(order.vertices)):
        prefetch(lists.heads, order.vertices[min(i + 2 * _AHEAD, len(order.vertices) - 1)])
        longest = _ARCS_FOR_EVERYONE * len(places.bits)
        ahead = lists.heads[order.vertices[min(i + _AHEAD, len(order.vertices) - 1)]]
        if length_of(ahead) <= longest:
            prefetch_list(lists, ahead, 64)
        vertex, worker = order.vertices[i], order.workers[i]
        head, flags = lists.heads[vertex], vertices.flags[vertex]
        if not flags & OWNED:
            continue
        if worker != _AUDIENCE:
            audiences[places.groups[worker], i] = places.bits[worker]
        elif flags & SPLIT or length_of(head) > longest:
            for group in range(len(audiences)):
                audiences[group, i] = places.everyone[group]
        else:
            for index in range(count_blocks(lists, head)):
                block = block_at(lists, head, index)
                for cell in range(length_of(block)):
                    master = vertices.masters[
                        np.uint64(entry_at(lists, block, cell) >> NUMBER_SHIFT)
                    ]
                    audiences[np.uint64(places.groups[master]), np.uint64(i)] |= places.bits[master]


@inline
def _leave_out(lacking: Int64s, places: _Places, order: Order, audiences: Int32s) -> None:
    """Take these pairs out of the audiences. It is fastest if the vertices are sorted too."""
    at, previous = 0, MAX_VERTICES
    for i in range(len(order.vertices)):
        vertex = order.vertices[i]
        if order.workers[i] != _AUDIENCE:
            continue
        if vertex <= previous:
            at = np.searchsorted(lacking, vertex << WORKER_BITS)
        previous = vertex
        for pair in lacking[at:]:
            if pair >> WORKER_BITS > vertex:
                break
            if pair >> WORKER_BITS == vertex:
                worker = pair & (1 << WORKER_BITS) - 1
                audiences[places.groups[worker], i] &= ~places.bits[worker]
            at += 1
