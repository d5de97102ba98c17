"""Turning batches into records for the owners of their vertices, and merging what arrives.

Each batch is routed by one worker. Records keep their batch's position and their order within it,
so an owner that sorts by position, stably, has them in the order of the log.

Batches are routed before the window's end is agreed, and so by a spread list that may be about to
grow. That only adds records, for the owner of an edge's senior end, who drops them.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from graphtide.dataflow.ports import Feed, Garbled
from graphtide.dataflow.rounds import Table
from graphtide.graph.partition import Partition
from graphtide.graph.records import (
    DETAIL,
    LOOP_SHIFT,
    NEIGHBOUR,
    OP_MASK,
    OP_SHIFT,
    POSITION_SHIFT,
    VERTEX,
    ops_of,
    positions_of,
)
from graphtide.graph.spread import Seniority
from graphtide.model.compiling import inline, kernel
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.partition import UNKEYED, Partitioner
from graphtide.protocol.updates import Batch, Op

_NOBODY = -1


class Routed(NamedTuple):
    """Records for one partition, as in `graphtide.graph.records`."""

    records: Int64s  # [n, 3]
    features: Float32s  # one row for each record that sets features, in order

    def is_sound(self) -> bool:
        """Whether kernels may see it. Anything that was received must be asked first."""
        sets_features = ops_of(self.records) == Op.SET_FEATURES
        return bool(
            self.records.min(initial=0) >= 0
            and np.count_nonzero(sets_features) == len(self.features)
            and np.isfinite(self.features).all()
        )


class Router:
    """One generation's records, from the feed until a window takes them in.

    Each batch is routed once. What arrives from beyond a window's end is held for a later one. It
    is bounded, since its batches count towards their feed's offer until they are taken.
    """

    def __init__(self, graph: Partition, positions: Sequence[int]) -> None:
        """`positions` are those of the workers' graphs, which need no record up to there."""
        self._graph, self._positions = graph, np.array(positions)
        self._routed_to = min(positions)
        self._held = Routed(np.zeros((0, 3), np.int64), graph.features.array[:0])

    def route(self, feed: Feed, reach: int) -> list[Table]:
        """Each worker's records and features, of the batches up to `reach` not yet routed."""
        batches = [(at, batch) for at, batch in feed.peek(reach) if at > self._routed_to]
        self._routed_to = max(self._routed_to, reach)
        is_due = self._positions < reach
        return [table.only_for(is_due) for table in _route_all(batches, self._graph)]

    def hold(self, arrived: Routed) -> None:
        """Keep what all routers had for this worker. Raises `Garbled` unless it is sound."""
        records, features = _checked(arrived)
        self._held = Routed(
            np.concatenate([self._held.records, records]),
            np.concatenate([self._held.features, features]),
        )

    def release(self, after: int, end: int) -> Routed:
        """The records beyond `after` and up to `end`, in the order of the log."""
        records, features = _sort(self._held, after)
        due = np.count_nonzero(positions_of(records) <= end)
        featured = len(features) - np.count_nonzero(ops_of(records[due:]) == Op.SET_FEATURES)
        self._held = Routed(records[due:].copy(), features[featured:].copy())
        return Routed(records[:due], features[:featured])


def route(
    batch: Batch, workers: int, positions: Int64s | int = 0, partitioner: Partitioner = UNKEYED
) -> list[Routed]:
    """What each partition gets of a batch, if no vertex is spread."""
    unspread = Seniority(np.zeros(0, np.int64))
    records, features = _route(batch, workers, positions, unspread, partitioner)
    return [Routed(*part) for part in zip(records.split(), features.split(), strict=True)]


def merge(records: Int64s, features: Float32s, after: int) -> Routed:
    """The records from all routers whose position is beyond `after`, in the order of the log."""
    return _sort(_checked(Routed(records, features)), after)


def _checked(routed: Routed) -> Routed:
    if not routed.is_sound():
        raise Garbled("a peer's records are not those of any batch")
    return routed


def _sort(routed: Routed, after: int) -> Routed:
    records, features = routed
    positions, sets_features = positions_of(records), ops_of(records) == Op.SET_FEATURES
    return Routed(
        records.take(_in_order(positions, after), axis=0),
        features.take(_in_order(positions[sets_features], after), axis=0),
    )


def _route_all(batches: Sequence[tuple[int, Batch]], graph: Partition) -> tuple[Table, Table]:
    """The records and the features for each worker, from batches in order with their positions."""
    if not batches:
        counts = np.zeros(graph.workers, np.int64)
        records, features = np.zeros((0, 3), np.int64), graph.features.array[:0]
        return Table(records, counts), Table(features, counts)
    joined = Batch(*map(np.concatenate, zip(*(batch for _, batch in batches), strict=True)))
    sizes = [len(batch.op) for _, batch in batches]
    positions = np.repeat([position for position, _ in batches], sizes)
    return _route(joined, graph.workers, positions, graph.seniority, graph.partitioner)


def _route(
    batch: Batch,
    workers: int,
    positions: Int64s | int,
    seniority: Seniority,
    partitioner: Partitioner,
) -> tuple[Table, Table]:
    src, dst = (np.require(ids, np.int64, ["C", "W", "A"]) for ids in (batch.src, batch.dst))
    details = np.left_shift(positions, POSITION_SHIFT) | batch.kind.astype(np.int64) << 1
    details |= batch.op.astype(np.int64) << OP_SHIFT
    src_owners, dst_owners = partitioner.owners(src, workers), partitioner.owners(dst, workers)
    if seniority:  # the owner of an edge's senior end keeps nothing of it
        src_owners[seniority.outranks(src, dst) & (batch.op <= Op.REMOVE_EDGE)] = _NOBODY
        dst_owners[seniority.outranks(dst, src)] = _NOBODY
    counts = np.zeros(workers, np.int64)
    _deal(src, dst, details, src_owners, dst_owners, counts, np.empty((0, 3), np.int64))
    records = np.empty((counts.sum(), 3), np.int64)
    _deal(src, dst, details, src_owners, dst_owners, counts.cumsum() - counts, records)
    feature_owners = src_owners[batch.op == Op.SET_FEATURES]
    return Table(records, counts), Table.sort(batch.features, feature_owners, workers)


def _in_order(positions: Int64s, after: int) -> Int64s:
    return np.argsort(positions, kind="stable")[np.count_nonzero(positions <= after) :]


@inline
def _give(records: Int64s, cursors: Int64s, owner: int, row: tuple[int, int, int]) -> None:
    if owner == _NOBODY:
        return
    at = cursors[owner]
    cursors[owner] += 1
    if len(records):
        records[at, VERTEX], records[at, NEIGHBOUR], records[at, DETAIL] = row


@kernel
def _deal(
    src: Int64s,
    dst: Int64s,
    details: Int64s,
    src_owners: Int64s,
    dst_owners: Int64s,
    cursors: Int64s,
    records: Int64s,
) -> None:
    """Write each owner's records from its cursor on. With no room for records, only count them."""
    for i in range(len(src)):
        op = details[i] >> OP_SHIFT & OP_MASK
        if op == Op.REMOVE_VERTEX:  # any worker may hold its edges
            for owner in range(len(cursors)):
                _give(records, cursors, owner, (src[i], 0, details[i]))
        else:
            detail = details[i] | (src[i] == dst[i]) << LOOP_SHIFT
            _give(records, cursors, src_owners[i], (src[i], dst[i], detail | 1))
            if op != Op.SET_FEATURES:
                _give(records, cursors, dst_owners[i], (dst[i], src[i], detail))
