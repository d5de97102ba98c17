"""Turning batches into records for the owners of their vertices, and merging what arrives.

Each batch is routed by one worker. Records keep their batch's position and their order within it,
so an owner that sorts by position, stably, has them in the order of the log. Removals of vertices
are for every owner, and come first in their batch: see `graphtide.dataflow.exchange.removals`.

Batches are routed before the window's end is agreed, and so by a split list that may be about to
grow. That only adds records, for the owner of an edge's higher-ranked end, who drops them. After
any other change of the list they are routed again.
"""

from bisect import bisect_right
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from graphtide.dataflow.exchange.intake import Shares
from graphtide.dataflow.exchange.removals import NO_RECORDS, has_removals, take_removals
from graphtide.dataflow.exchange.tables import Broadcast, Table
from graphtide.dataflow.ports import Feed, Garbled
from graphtide.graph.partition import Partition
from graphtide.graph.records import (
    CLOCK,
    DETAIL,
    LOOP_SHIFT,
    NEIGHBOUR,
    OP_MASK,
    OP_SHIFT,
    PLAIN_COLUMNS,
    POSITION_SHIFT,
    TIME,
    VERTEX,
    attributes_of,
    columns_for,
    featured_ids,
    ops_of,
    positions_of,
    record_columns,
)
from graphtide.graph.vertex_cut import are_among
from graphtide.graph.widths import Widths
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Float32s, Int32s, Int64s
from graphtide.protocol.batches import Batches
from graphtide.protocol.partition import UNKEYED, Partitioner
from graphtide.protocol.schema import MAX_VERTEX_TYPES, TYPE_SHIFT
from graphtide.protocol.times import MAX_TIME, MIN_TIME, NO_TIME
from graphtide.protocol.updates import Batch, Op, are_edges
from graphtide.protocol.x_alone import KEPT_BITS

_NOBODY = -1
_UPDATES_AT_ONCE = 1 << 11
_RECORDS_AT_ONCE = 1 << 13
_RECORDS_FOR_NUMPY = 1 << 15
_RECORDS, _FEATURES = range(2)
_PADDING = 8  # after each block's cursors, so that no two threads write to one cache line


class Routed(NamedTuple):
    """Records for one partition, as in `graphtide.graph.records`."""

    records: Int64s
    features: Float32s  # of each record that sets them, in order, as in `graphtide.graph.widths`

    @staticmethod
    def empty(widths: Widths) -> "Routed":
        """No records, of the right shape."""
        return Routed(np.zeros((0, record_columns(widths)), np.int64), widths.zeros())

    def is_sound(self, widths: Widths, pool: Pool | None = None) -> bool:
        """Whether kernels may see it. Anything that was received must be asked first."""
        records = np.require(self.records, np.int64, ["C", "W", "A"])
        given = records, np.require(self.features, np.float32, ["C", "W", "A"]).ravel()
        found = (pool or Pool()).share(
            len(records), _RECORDS_AT_ONCE, _inspect, *given, widths.spans
        )
        first_attribute = record_columns(widths) - columns_for(widths.attributes)
        return (
            all(rows >= 0 for rows in found)
            and sum(found) == len(self.features)
            and widths.are_known(records[:, :DETAIL])
            and bool(np.isfinite(records[:, first_attribute:].view(np.float32)).all())
            and (not widths.has_times or _are_times(records))
        )


def _are_times(records: Int64s) -> bool:
    """Removals of vertices may lack those columns."""
    times, clocks = records[:, TIME : TIME + 1], records[:, CLOCK : CLOCK + 1].view(np.uint64)
    are_sound = ((times >= MIN_TIME) | (times == NO_TIME)) & (times <= MAX_TIME)
    return bool(are_sound.all() and clocks.max(initial=0) <= MAX_TIME)


class Router:
    """One epoch's records, from the feed until a window takes them in.

    Each batch is routed once. What arrives from beyond a window's end is held for a later one. It
    is bounded, since its batches count towards their log reader's `Shares` until they are taken.
    """

    def __init__(self, graph: Partition, positions: Sequence[int]) -> None:
        """`positions` are those of the workers' graphs, which need no record up to there."""
        self._graph, self._positions = graph, np.array(positions)
        self.before_naming: Callable[[], object] = bool  # vertices, which changes the graph early
        self.rewind(min(positions))

    def rewind(self, position: int) -> None:
        """Drop what is held, and route the batches after `position` again. All workers must."""
        self._routed_to = self._released_to = position
        self._held = Routed.empty(self._graph.widths)
        self._joined: dict[tuple[int, int], Batches] = {}  # within one call of `route`

    def limit(self, feed: Feed, reach: int, shares: Shares) -> int:
        """How far towards `reach` the batches can be routed without exceeding a share."""
        held, widths = feed.peek(reach), self._graph.widths
        if shares.cover([each.updates for each in held], widths):
            return reach
        joined = join_batches(held, widths)
        fitting = shares.count_fitting(joined.updates, self._receivers(joined.updates), widths)
        if fitting == len(joined.updates.op):
            return reach
        too_much = int(joined.positions[joined.ends.searchsorted(fitting, side="right")])
        return min(reach, max(too_much - 1, self._released_to + 1, self._routed_to))

    def route(self, feed: Feed, reach: int) -> list[Table | Broadcast]:
        """What `hold` takes, for each worker, of the batches up to `reach` not yet routed."""
        is_due = self._positions < reach
        batches = self._batches_between(feed, self._routed_to, reach)
        self._routed_to, self._joined = max(self._routed_to, reach), {}
        tables, removals = self._deal_batches(batches)
        return [*(table.only_for(is_due) for table in tables), Broadcast(removals)]

    def hold(self, records: Int64s, features: Float32s, removals: Int64s) -> None:
        """Keep what all routers had for this worker. Raises `Garbled` unless it is sound."""
        widths, pool = self._graph.widths, self._graph.pool
        first = [Routed(removals, features[:0])] if len(removals) else []
        arrived = [*first, Routed(records, features)]
        if not all(part.is_sound(widths, pool) for part in arrived):
            raise Garbled("a peer's records are not those of any batch")
        self._held = _merged([self._held, *arrived], widths, pool)

    def release(self, after: int, end: int) -> Routed:
        """The records beyond `after` and up to `end`, in the order of the log."""
        widths, count = self._graph.widths, len(self._held.records)
        due, self._held = split_at(split_at(self._held, widths, after)[1], widths, end)
        if 2 * len(self._held.records) < count:  # even an empty view would keep all in memory
            self._held = Routed._make(each.copy() for each in self._held)
        self._released_to = end
        return due

    def _batches_between(self, feed: Feed, after: int, reach: int) -> Batches:
        if (after, reach) not in self._joined:
            due = [each.between(after, reach) for each in feed.peek(reach)]
            joined = join_batches(due, self._graph.widths)
            if len(joined.updates.names):  # so it is a lone worker, which applies them at once
                self.before_naming()
                joined = replace(joined, updates=self._graph.resolved(joined.updates))
            self._joined[after, reach] = joined
        return self._joined[after, reach]

    def _deal_batches(self, batches: Batches) -> tuple[list[Table], Int64s]:
        """The tables of records and of features, and the removals of vertices."""
        graph, removals, clocks = self._graph, NO_RECORDS, batches.clocks
        joined, positions, ends = batches.updates, batches.positions, batches.ends
        if has_removals(joined):
            positions = positions.repeat(np.diff(ends, prepend=0))
            removals, joined, positions = take_removals(joined, positions, graph.widths)
            ends = np.arange(len(positions)) + 1
            clocks = _clocks_at(positions, batches.positions, clocks)
        owners = self._receivers(joined)
        addressed = _Addressed.of(joined, (positions, ends, clocks), owners, graph.widths)
        return _deal(addressed, graph.workers, graph.pool), removals

    def _own_records(self, batches: Batches) -> Routed:
        """What this worker would be sent of the batches."""
        graph, (tables, removals) = self._graph, self._deal_batches(batches)
        own = Routed._make(table.split()[graph.worker] for table in tables)
        return _merged([Routed(removals, graph.widths.zeros()), own], graph.widths, graph.pool)

    def _receivers(self, updates: Batch) -> Int32s:
        """[2, updates]: who gets a record for the src, and who for the dst."""
        graph = self._graph
        owners = _owners(updates, graph.workers, graph.partitioner, graph.pool)
        if graph.split_ranks:  # the owner of an edge's higher-ranked end keeps nothing of it
            lead = graph.split_ranks.ranks(updates.dst) - graph.split_ranks.ranks(updates.src)
            if len(graph.leaving):  # unless it is gathering that end's edges
                lead[are_among(np.where(lead > 0, updates.src, updates.dst), graph.leaving)] = 0
            owners[0, (lead > 0) & are_edges(updates.op)] = _NOBODY
            owners[1, lead < 0] = _NOBODY
        return owners


def route(
    batch: Batch,
    workers: int,
    positions: Int64s | int = 0,
    partitioner: Partitioner = UNKEYED,
    widths: Widths | None = None,
    *,
    clocks: Int64s | int = 0,
) -> list[Routed]:
    """What each partition gets of a batch, if no vertex is split.

    `positions` and `clocks` are one for the whole batch, or one for each update. Each partition
    gets its own copy of every removal of a vertex, so take those out first if the partitions are
    many. Without `widths` the graph is plain, and has no attributes or times.
    """
    widths = widths or Widths(batch.features.shape[1])
    batch = batch._replace(features=batch.features.reshape(-1, widths.unit))
    batch = Batch._make(np.require(column, None, ["C", "W", "A"]) for column in batch)
    pool, positions, removals = Pool(), np.array(positions, np.int64, ndmin=1), NO_RECORDS
    clocks = np.broadcast_to(clocks, len(positions))
    if has_removals(batch):
        given = positions
        removals, batch, positions = take_removals(batch, np.resize(given, len(batch.op)), widths)
        clocks = _clocks_at(positions, given, clocks)
    ends = np.arange(len(batch.op) + 1 - len(positions), len(batch.op) + 1)
    owners = _owners(batch, workers, partitioner, pool)
    addressed = _Addressed.of(batch, (positions, ends, clocks), owners, widths)
    records, features = _deal(addressed, workers, pool)
    parts = zip(records.split(), features.split(), strict=True)
    first = Routed(removals, widths.zeros())
    return [_merged([first, Routed(*part)], widths, pool) for part in parts]


def _clocks_at(wanted: Int64s, positions: Int64s, clocks: Int64s) -> Int64s:
    return clocks.take(positions.searchsorted(wanted), mode="clip") if len(clocks) else clocks


def merge(records: Int64s, features: Float32s, after: int, widths: Widths) -> Routed:
    """The records from all routers whose position is beyond `after`, in the order of the log."""
    if not Routed(records, features).is_sound(widths):
        raise Garbled("a peer's records are not those of any batch")
    return split_at(_merged([Routed(records, features)], widths, Pool()), widths, after)[1]


def _merged(parts: Sequence[Routed], widths: Widths, pool: Pool) -> Routed:
    """In order of position, and within one in the order given. Removals may lack the attributes.

    One batch can make 50 MB of records, so they are copied only once, if at all. Each router's are
    in order already, so this only merges a few long runs.
    """
    empty = Routed.empty(widths)
    parts, columns = [part for part in parts if len(part.records)], empty.records.shape[1]
    if not parts:
        return empty
    if len(parts) == 1 and parts[0].records.shape[1] == columns:
        whole = np.require(parts[0].records, np.int64, ["C", "W", "A"])
        if all(pool.share(len(whole), _RECORDS_AT_ONCE, _are_in_order, whole)):
            return parts[0]
    positions = np.concatenate([positions_of(part.records) for part in parts])
    features = _merged_features(parts, positions, widths)
    order, places = np.argsort(positions, kind="stable"), positions  # which are done with
    places[order] = np.arange(len(order))
    records = np.zeros((len(places), columns), np.int64)
    for part in parts:
        own, places = np.split(places, [len(part.records)])
        put = partial(_put, np.ascontiguousarray(part.records), own, records)
        pool.map(len(own), _RECORDS_FOR_NUMPY, put)
    return Routed(records, features)


def _merged_features(parts: Sequence[Routed], positions: Int64s, widths: Widths) -> Float32s:
    are_set = np.concatenate([ops_of(part.records) == Op.SET_FEATURES for part in parts])
    ids = np.concatenate([featured_ids(part.records) for part in parts])
    rows = [part.features for part in parts if len(part.features)] or [widths.zeros()]
    order = np.argsort(positions[are_set], kind="stable")
    return widths.take(ids, rows[0] if len(rows) == 1 else np.concatenate(rows), order)


def _put(rows: Int64s, places: Int64s, records: Int64s, some: slice) -> None:
    """NumPy moves rows fastest if each is one item."""
    item = np.dtype((np.void, rows.shape[1] * rows.itemsize))
    records[:, : rows.shape[1]].view(item)[:, 0][places[some]] = rows[some].view(item)[:, 0]


def split_at(routed: Routed, widths: Widths, position: int) -> tuple[Routed, Routed]:
    """Sorted records up to a position, and those beyond it."""
    records, features = routed
    at = bisect_right(records, position, key=lambda record: record[DETAIL] >> POSITION_SHIFT)
    if 2 * at < len(records):  # count in the shorter part, which is usually empty
        featured = widths.rows_for(featured_ids(records[:at]))
    else:
        featured = len(features) - widths.rows_for(featured_ids(records[at:]))
    return Routed(records[:at], features[:featured]), Routed(records[at:], features[featured:])


class _Addressed(NamedTuple):
    """Batches one after another, without removals of vertices, and who is to have each update."""

    updates: Batch
    positions: Int64s  # by batch
    ends: Int64s  # by batch: where its updates end
    owners: Int32s  # [2, updates]: of src and of dst
    spans: Int64s  # as in `Widths`
    attributes: Int64s  # [updates, columns]: with any times, all that follows a record's detail

    @staticmethod
    def of(
        updates: Batch, by_batch: tuple[Int64s, Int64s, Int64s], owners: Int32s, widths: Widths
    ) -> "_Addressed":
        positions, ends, clocks = by_batch
        packed = np.zeros((len(updates.op), record_columns(widths) - PLAIN_COLUMNS), np.int64)
        if widths.has_times:
            packed[:, TIME - PLAIN_COLUMNS] = updates.time if len(updates.time) else NO_TIME
            packed[:, CLOCK - PLAIN_COLUMNS] = clocks.repeat(np.diff(ends, prepend=0))
        if widths.attributes:
            counts = widths.count_attributes(updates.op, updates.kind)
            are_given = np.arange(widths.attributes) < counts[:, np.newaxis]
            attributes_of(packed, widths.attributes)[are_given] = updates.attributes
        return _Addressed(updates, positions, ends, owners, widths.spans, packed)


def join_batches(runs: Sequence[Batches], widths: Widths) -> Batches:
    """As one run, which may be empty, with its columns as kernels take them."""
    none = Batches(np.zeros(0, np.int64), np.zeros((1, 4), np.int64), Batch._make(np.zeros((8, 0))))
    joined = Batches.join([each for each in runs if len(each)] or [none])
    types = (np.uint8, np.int64, np.int64, np.uint8, np.float32, np.float32, np.int64, np.int64)
    pairs = zip(joined.updates, types, strict=True)
    updates = Batch._make(np.require(column, dtype, ["C", "W", "A"]) for column, dtype in pairs)
    updates = updates._replace(features=updates.features.reshape(-1, widths.unit))
    return Batches(joined.positions, joined.bounds, updates, joined.clocks)


def _owners(batch: Batch, workers: int, partitioner: Partitioner, pool: Pool) -> Int32s:
    owners = np.zeros((2, len(batch.op)), np.int32)
    if workers > 1:
        arguments = (batch, partitioner.multipliers, workers, owners)
        pool.share(len(batch.op), _UPDATES_AT_ONCE, _find_owners, *arguments)
    return owners


def _deal(addressed: _Addressed, workers: int, pool: Pool) -> list[Table]:
    """The tables of records and of features. Blocks of updates are counted, and then written."""
    blocks, rows = -(-len(addressed.updates.op) // _UPDATES_AT_ONCE), addressed.updates.features
    counts = np.zeros((blocks, 2, workers + _PADDING), np.int64)
    columns = PLAIN_COLUMNS + addressed.attributes.shape[1]
    deal = partial(pool.share, blocks, 1, _deal_blocks, addressed, _UPDATES_AT_ONCE)
    deal(counts, np.zeros(blocks, np.int64), np.empty((0, columns), np.int64), rows[:0])
    totals, before = counts.sum(axis=0), counts.cumsum(axis=0) - counts
    records, features = np.empty((totals[_RECORDS].sum(), columns), np.int64), np.empty_like(rows)
    cursors, first_rows = totals.cumsum(axis=1) - totals + before, before[:, _FEATURES].sum(axis=1)
    deal(cursors, first_rows, records, features)
    return [
        Table(records, totals[_RECORDS, :workers]),
        Table(features, totals[_FEATURES, :workers]),
    ]


@inline
def scrambled(number: int, multipliers: tuple[np.uint64, ...]) -> np.uint64:
    """As `Partitioner.scramble`."""
    half, bits = np.uint64(32), np.uint64(number) * multipliers[0]
    bits = (bits ^ (bits >> half)) * multipliers[1]
    return (bits ^ (bits >> half)) * multipliers[2]


@inline
def owner_of(vertex_id: int, multipliers: tuple[np.uint64, ...], workers: int) -> int:
    """As `Partitioner.owners`."""
    half = np.uint64(32)
    return np.int64((scrambled(vertex_id, multipliers) >> half) * np.uint64(workers) >> half)  # type: ignore[return-value]


@kernel
def _find_owners(
    work: Work, batch: Batch, multipliers: tuple[np.uint64, ...], workers: int, owners: Int32s
) -> None:
    for some in claims(work):
        for i in some:
            owners[0, i] = owner_of(batch.src[i], multipliers, workers)
            owners[1, i] = owner_of(batch.dst[i], multipliers, workers)


@inline
def _give(
    records: Int64s, cursors: Int64s, owner: int, row: tuple[int, int, int], packed: Int64s, i: int
) -> None:
    """The record's attributes are `packed[i]`."""
    if owner == _NOBODY:
        return
    at = cursors[_RECORDS, owner]
    cursors[_RECORDS, owner] += 1
    if len(records):
        records[at, VERTEX], records[at, NEIGHBOUR], records[at, DETAIL] = row
        for column in range(packed.shape[1]):
            records[at, PLAIN_COLUMNS + column] = packed[i, column]


@inline
def _deal_block(
    addressed: _Addressed,
    some: range,
    cursors: Int64s,
    row: int,
    records: Int64s,
    features: Float32s,
) -> None:
    updates, owners = addressed.updates, addressed.owners
    batch = np.searchsorted(addressed.ends, some.start)
    for i in some:
        while addressed.ends[batch] <= i:
            batch += 1
        op, src, dst = np.int64(updates.op[i]), updates.src[i], updates.dst[i]
        detail = (
            addressed.positions[batch] << POSITION_SHIFT | op << OP_SHIFT | updates.kind[i] << 1
        )
        detail |= (src == dst) << LOOP_SHIFT
        _give(records, cursors, owners[0, i], (src, dst, detail | 1), addressed.attributes, i)
        if op != Op.SET_FEATURES:
            _give(records, cursors, owners[1, i], (dst, src, detail), addressed.attributes, i)
            continue
        at, span = np.uint64(cursors[_FEATURES, owners[0, i]]), addressed.spans[src >> TYPE_SHIFT]
        for number in range(span * features.shape[1] if len(features) else 0):  # on into later rows
            features[at, number] = updates.features[np.uint64(row), number]
        cursors[_FEATURES, owners[0, i]] += span
        row += span


@kernel
def _deal_blocks(
    work: Work,
    addressed: _Addressed,
    block_size: int,
    cursors: Int64s,
    first_rows: Int64s,
    records: Int64s,
    features: Float32s,
) -> None:
    """Write each owner's records and rows from its cursors on. With no room, only count them."""
    for blocks in claims(work):
        for block in blocks:
            first = block * block_size
            some = range(first, min(first + block_size, len(addressed.updates.op)))
            _deal_block(addressed, some, cursors[block], first_rows[block], records, features)


@inline
def rows_set_by(records: Int64s, i: int, spans: Int64s) -> int:
    """How many rows of features belong to a record, however unsound it is."""
    span = spans[np.uint64(records[i, VERTEX] >> TYPE_SHIFT & MAX_VERTEX_TYPES - 1)]
    return span * (records[i, DETAIL] >> OP_SHIFT & OP_MASK == Op.SET_FEATURES)  # type: ignore[no-any-return]


@kernel
def _inspect(work: Work, records: Int64s, features: Float32s, spans: Int64s) -> int:
    """How many rows of features the records set; or -1 if any number is not one of a batch."""
    rows, signs, bits = 0, 0, features.view(np.uint32)
    for some in claims(work):
        for i in some:
            signs |= records[i, VERTEX] | records[i, NEIGHBOUR] | records[i, DETAIL]
            rows += rows_set_by(records, i, spans)
        of_each = len(features) // len(records) + 1
        for at in range(some.start * of_each, min(some.stop * of_each, len(features))):
            is_sound = np.isfinite(features[np.uint64(at)]) | (bits[np.uint64(at)] == KEPT_BITS)
            signs |= -np.int64(not is_sound)  # type: ignore[assignment]
    return -1 if signs < 0 else rows


@kernel
def _are_in_order(work: Work, records: Int64s) -> bool:
    is_so = True
    for some in claims(work):
        for i in range(max(1, some.start), some.stop):
            position = records[np.uint64(i), DETAIL] >> POSITION_SHIFT
            is_so &= records[np.uint64(i - 1), DETAIL] >> POSITION_SHIFT <= position
    return is_so
