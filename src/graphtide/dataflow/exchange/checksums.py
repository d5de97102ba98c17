"""The check that an owner applies exactly the updates that were taken from the log for it.

An audit compares a worker only with its own graph, so it cannot see an update that never got
there. So beside its records, each log reader sends every owner a count and a checksum of those that
the owner is due. It works them out from the batches, apart from the code that routes them. Both
are sums, so it does not matter how the records are ordered, or divided among readers and windows.

Before a window is applied, all that an owner was promised must be in that window, or still be held
for a later one. If not, the graph is left as it was and the epoch ends, so the same updates
are read and routed again. The check needs no round of its own.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.counters import Counters
from graphtide.dataflow.exchange.routing import Routed, Router, owner_of, rows_set_by
from graphtide.dataflow.exchange.tables import Broadcast, Table
from graphtide.dataflow.ports import UNLIMITED, Feed, Garbled
from graphtide.graph.index import Index
from graphtide.graph.partition import Partition
from graphtide.graph.records import (
    DETAIL,
    LOOP_SHIFT,
    NEIGHBOUR,
    OP_MASK,
    OP_SHIFT,
    PLAIN_COLUMNS,
    POSITION_SHIFT,
    VERTEX,
    is_of_edge,
    record_columns,
)
from graphtide.graph.vertex_cut import are_among
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.batches import Batches
from graphtide.protocol.schema import TYPE_SHIFT
from graphtide.protocol.updates import Batch, Op

Sums = NDArray[np.uint64]  # [..., 2]: a count of records and their checksum, which wraps around
Words = NDArray[np.uint32]  # features or attributes, bit for bit and in one dimension

_COUNT, _CHECKSUM = range(2)
_UPDATES_AT_ONCE = 1 << 11
_RECORDS_AT_ONCE = 1 << 12
_PADDING = 8  # after each thread's sums, so that no two write to one cache line
_ODD = np.uint64(0x9E3779B97F4A7C15)


class ChecksumMismatch(Garbled):
    """The records for a window are not those that the log holds. None of them was applied."""


class CheckedRouter(Router):
    """A `Router` that releases nothing unless it agrees with what the log readers promised."""

    def __init__(self, graph: Partition, positions: Sequence[int], counters: Counters) -> None:
        super().__init__(graph, positions)
        self._counters = counters
        widths = graph.widths
        columns = max(widths.widest, 2 * record_columns(widths))
        weights = _ODD ** np.arange(1, columns + 1, dtype=np.uint64)
        self._shapes = _Shapes(weights, widths.spans * widths.unit, widths.attributes_by_kind)

    def rewind(self, position: int) -> None:
        super().rewind(position)
        self._promised_to = position
        self._owed: Sums = np.zeros(2, np.uint64)  # promised to this worker, and not yet released

    def route(self, feed: Feed, reach: int) -> list[Table | Broadcast]:
        """The router's tables, after one with the sums for each worker that is due any record."""
        sums = self._sum_batches(self._batches_between(feed, self._promised_to, reach))
        self._promised_to = max(self._promised_to, reach)
        is_due = sums[:, _COUNT] > 0
        return [Table(sums[is_due], is_due.astype(np.int64)), *super().route(feed, reach)]

    def hold(self, *tables: NDArray[Any]) -> None:
        self._owed += tables[0].sum(axis=0)
        super().hold(*tables[1:])

    def release(self, after: int, end: int) -> Routed:
        """As the router's, or else it raises `ChecksumMismatch`."""
        due = super().release(after, end)
        released = self._sum_routed(due, after, end)
        held = self._sum_routed(self._held, max(after, end), UNLIMITED)
        self._require(released + held, self._owed, after)
        self._owed = held
        return due

    def _require(self, found: Sums, promised: Sums, after: int) -> None:
        if (found != promised).any():
            self._counters.checksum_mismatches += 1
            raise ChecksumMismatch(
                f"the {found[_COUNT]} records after position {after}"
                f" do not match the checksum of the {promised[_COUNT]} that the log holds"
            )

    def _sum_batches(self, batches: Batches) -> Sums:
        graph, taken = self._graph, _Taken.of(batches, self._graph)
        sums = np.zeros((graph.pool.cores, graph.workers + _PADDING, 2), np.uint64)
        grain = 1 + len(batches) * _UPDATES_AT_ONCE // (1 + len(batches.updates.op))
        arguments = taken, self._shapes, graph.partitioner.multipliers, self._positions, sums
        pool = Pool() if taken.removed.size else graph.pool  # there is only one `removed_at`
        pool.share(len(batches), grain, _sum_updates, *arguments)
        return sums[:, : graph.workers].sum(axis=0)  # type: ignore[no-any-return]

    def _sum_routed(self, routed: Routed, after: int, end: int) -> Sums:
        records = np.require(routed.records, np.int64, ["C", "W", "A"])
        words = np.require(routed.features, np.float32, ["C", "W", "A"]).view(np.uint32).ravel()
        pool, size = self._graph.pool, self._graph.pool.grain(_RECORDS_AT_ONCE)
        firsts = np.zeros(1 + -(-len(records) // size), np.int64)
        pool.share(len(records), size, _count_features, records, self._shapes.features, firsts[1:])
        sums = np.zeros((len(firsts), 2), np.uint64)
        arguments = records, words, firsts.cumsum(), self._shapes, (after, end), sums
        pool.share(len(records), size, _sum_records, *arguments)
        return sums.sum(axis=0)  # type: ignore[no-any-return]


class _Shapes(NamedTuple):
    """What it takes to hash features and attributes."""

    weights: Sums  # by column
    features: Int64s  # how many, by `id >> TYPE_SHIFT`
    attributes: Int64s  # how many a batch has, by kind


class _Taken(NamedTuple):
    """Batches one after another, and what decides which of their updates make records."""

    updates: Batch
    features: Words
    attributes: Words
    positions: Int64s  # by batch
    clocks: Int64s  # likewise, if edges have times
    bounds: Int64s  # [batches + 1, 3]: where each begins in those three
    is_cut: Bools  # [2, updates], by src and dst: its owner keeps nothing of the edge; or empty
    removed: Int64s  # [2, updates]: a number above 0 for an end that any batch removes; or empty
    removed_at: Int64s  # working space, by that number

    @staticmethod
    def of(batches: Batches, graph: Partition) -> "_Taken":
        updates = batches.updates
        ids, removals = (updates.src, updates.dst), updates.src[updates.op == int(Op.REMOVE_VERTEX)]
        is_cut, removed = np.zeros((2, 0), np.bool_), np.zeros((2, 0), np.int64)
        if graph.split_ranks:
            ranks = np.array([graph.split_ranks.ranks(each) for each in ids])
            is_cut = ranks < ranks[::-1]
            if len(graph.leaving):
                is_cut &= ~np.array([are_among(each, graph.leaving) for each in ids])
        if len(removals):
            index = Index()
            index.add(removals)
            removed = np.array([index.find(each) for each in ids])
        return _Taken(
            updates,
            updates.features.view(np.uint32).ravel(),
            updates.attributes.view(np.uint32),
            batches.positions,
            batches.clocks if graph.widths.has_times else batches.clocks[:0],
            batches.bounds[:, :3] * (1, graph.widths.unit, 1),
            is_cut,
            removed,
            np.full(len(removals) + 1, -1),
        )


@inline
def _mix(bits: np.uint64, value: int | np.uint64) -> np.uint64:
    bits = (bits + np.uint64(value)) * _ODD
    return bits ^ (bits >> np.uint64(32))


@inline
def _hash(row_hash: np.uint64, vertex: int, neighbour: int, detail: int) -> np.uint64:
    return _mix(_mix(_mix(row_hash, detail), vertex), neighbour)


@inline
def _hash_row(words: Words, first: int, count: int, shapes: _Shapes, after: int) -> np.uint64:
    """As the words `after` so many others. Zeros add nothing, so padding does not matter."""
    bits = np.uint64(0)
    for column in range(count):
        bits += shapes.weights[np.uint64(after + column)] * words[np.uint64(first + column)]
    return bits


@inline
def _hash_pair(number: int, pair: int, shapes: _Shapes) -> np.uint64:
    """As `_hash_row`, of the two words of an int64 that comes after so many others."""
    both, half = np.uint64(number), np.uint64(32)
    low, high = shapes.weights[2 * pair], shapes.weights[2 * pair + 1]
    return low * (both << half >> half) + high * (both >> half)  # type: ignore[no-any-return]


@inline
def _promise(
    sums: Sums, graphs_at: Int64s, owner: int, position: int, count: int, checksum: np.uint64
) -> None:
    if position > graphs_at[owner]:  # in a replay, some graphs have the batch already
        sums[owner, _COUNT] += np.uint64(count)
        sums[owner, _CHECKSUM] += checksum


@kernel
def _sum_updates(
    work: Work,
    taken: _Taken,
    shapes: _Shapes,
    multipliers: tuple[np.uint64, ...],
    graphs_at: Int64s,
    sums: Sums,
) -> None:
    own = sums[work.thread, : len(graphs_at)]
    for batches in claims(work):
        for batch in batches:
            _sum_batch(taken, batch, shapes, multipliers, graphs_at, own)


@inline
def _sum_batch(
    taken: _Taken,
    batch: int,
    shapes: _Shapes,
    multipliers: tuple[np.uint64, ...],
    graphs_at: Int64s,
    sums: Sums,
) -> None:
    """Add up each worker's records. Going backwards, it meets a removal before what that undoes."""
    updates, removed, removed_at = taken.updates, taken.removed, taken.removed_at
    has_cuts, has_removals = taken.is_cut.size > 0, removed.size > 0
    has_times = len(taken.clocks) > 0
    feature, attribute = taken.bounds[batch + 1, 1], taken.bounds[batch + 1, 2]
    position, removals, of_removals = taken.positions[batch], 0, np.uint64(0)
    for i in range(taken.bounds[batch + 1, 0] - 1, taken.bounds[batch, 0] - 1, -1):
        op, src, dst = np.int64(updates.op[i]), updates.src[i], updates.dst[i]
        detail, row_hash = position << POSITION_SHIFT | op << OP_SHIFT, np.uint64(0)
        if op == Op.REMOVE_VERTEX:
            removed_at[removed[0, i]], removals = position, removals + 1
            of_removals += _hash(row_hash, src, 0, detail)
            continue
        if op == Op.SET_FEATURES:
            count = shapes.features[src >> TYPE_SHIFT]
            feature -= count
            row_hash = _hash_row(taken.features, feature, count, shapes, 0)
        elif attribute and op != Op.CLEAR_EDGES:
            count = shapes.attributes[updates.kind[i]]
            attribute -= count
            row_hash = _hash_row(taken.attributes, attribute, count, shapes, 4 * has_times)
        if has_times:
            row_hash += _hash_pair(updates.time[i], 0, shapes)
            row_hash += _hash_pair(taken.clocks[batch], 1, shapes)
        is_edge = is_of_edge(op)
        if has_removals and (
            removed_at[removed[0, i]] == position
            or (is_edge and removed_at[removed[1, i]] == position)
        ):
            continue
        detail |= (src == dst) << LOOP_SHIFT | np.int64(updates.kind[i]) << 1
        if not (is_edge and has_cuts and taken.is_cut[0, i]):
            owner = owner_of(src, multipliers, len(sums))
            _promise(sums, graphs_at, owner, position, 1, _hash(row_hash, src, dst, detail | 1))
        if is_edge and not (has_cuts and taken.is_cut[1, i]):
            owner = owner_of(dst, multipliers, len(sums))
            _promise(sums, graphs_at, owner, position, 1, _hash(row_hash, dst, src, detail))
    for owner in range(len(sums) if removals else 0):
        _promise(sums, graphs_at, owner, position, removals, of_removals)


@kernel
def _count_features(work: Work, records: Int64s, by_type: Int64s, counts: Int64s) -> None:
    for some in claims(work):
        count = 0
        for i in some:
            count += rows_set_by(records, i, by_type)
        counts[some.start // work.grain] = count


@inline
def _hash_attributes(records: Int64s, i: int, shapes: _Shapes) -> np.uint64:
    """As `_hash_row`, of those in a record, and of its time and clock."""
    bits = np.uint64(0)
    for pair in range(records.shape[1] - PLAIN_COLUMNS):
        bits += _hash_pair(records[i, PLAIN_COLUMNS + pair], pair, shapes)
    return bits


@kernel
def _sum_records(
    work: Work,
    records: Int64s,
    features: Words,
    first_features: Int64s,
    shapes: _Shapes,
    window: tuple[int, int],
    sums: Sums,
) -> None:
    """A record counts only if it is beyond `after`, up to `end`, and in the order of positions."""
    after, end = window
    for some in claims(work):
        block, count, checksum = some.start // work.grain, 0, np.uint64(0)
        feature = first_features[block]
        previous = records[max(0, some.start - 1), DETAIL] >> POSITION_SHIFT
        for i in range(np.uint64(some.start), np.uint64(some.stop)):
            detail, row_hash = records[i, DETAIL], _hash_attributes(records, i, shapes)
            if detail >> OP_SHIFT & OP_MASK == Op.SET_FEATURES:
                width = min(rows_set_by(records, i, shapes.features), len(features) - feature)
                row_hash += _hash_row(features, feature, width, shapes, 0)
                feature += width
            position = detail >> POSITION_SHIFT
            count += (after < position) & (previous <= position) & (position <= end)
            checksum += _hash(row_hash, records[i, VERTEX], records[i, NEIGHBOUR], detail)
            previous = position
        sums[block, _COUNT], sums[block, _CHECKSUM] = count, checksum
