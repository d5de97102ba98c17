"""Turning records into the arcs that a partition keeps."""

import numpy as np

from graphtide.graph.adjacency.arcs import EITHER_SIDE, Arcs
from graphtide.graph.adjacency.entries import TAG_BITS
from graphtide.graph.buckets import IdTable, look_up
from graphtide.graph.changes import WORKER_BITS
from graphtide.graph.records import (
    CLOCK,
    DETAIL,
    NEIGHBOUR,
    OP_MASK,
    OP_SHIFT,
    TAG_MASK,
    TIME,
    VERTEX,
    Undirected,
    attributes_of,
    is_of_edge,
    kind_in,
    takes_either_side,
)
from graphtide.graph.resolve_removals import EVERY, EXACT, OLDEST, Placed
from graphtide.graph.retention.times import lifetimes_of, put_time
from graphtide.graph.views import (
    OWNED,
    Vertices,
)
from graphtide.graph.widths import Widths
from graphtide.kernels.compiling import kernel
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.schema import Schema
from graphtide.protocol.times import NO_TIME
from graphtide.protocol.updates import Op

RECORDS_AT_ONCE = 1 << 10

_AHEAD = 16


class ArcPlacer:
    """For one worker's partition."""

    def __init__(self, schema: Schema, widths: Widths, worker: int, pool: Pool) -> None:
        self.too_old = 0  # additions that were dropped. Each counts at one worker
        self._undirected, self._lifetimes = Undirected.of(schema), lifetimes_of(schema)
        self._widths, self._worker, self._pool = widths, worker, pool

    def place(
        self, records: Int64s, ends: Int64s, vertices: Vertices, has_mirrors: bool
    ) -> tuple[Placed, Int64s]:
        """Given the numbers that `find_ends` found. Returns the introductions too."""
        count, step, widths, share = len(records), 1 + has_mirrors, self._widths, self._pool.share
        arcs, pairs = Arcs.empty(count * step, widths.payload), np.empty(count * has_mirrors, int)
        if width := widths.attributes:
            by_record = arcs.attributes.reshape(count, step, widths.payload)[..., :width]
            attributes = attributes_of(records, width)[:, np.newaxis]
            np.add(attributes, np.float32(0), out=by_record)  # which leaves no negative zero
        placed = Placed(arcs, step, np.empty(count, np.uint8), np.empty(count, np.bool_))
        placing = (vertices, self._worker, self._undirected, records, ends, placed, pairs)
        share(count, RECORDS_AT_ONCE, _place, *placing)
        if widths.has_times:
            timing = (self._lifetimes, records, placed, pairs)
            self.too_old += sum(share(count, RECORDS_AT_ONCE, _give_times, *timing))
        return placed, pairs.take(np.flatnonzero(pairs != 0))


@kernel
def remove_any_vertex(work: Work, records: Int64s) -> bool:
    """Whether any of the records does."""
    found = False
    for some in claims(work):
        for i in some:
            found |= records[i, DETAIL] >> OP_SHIFT & OP_MASK == Op.REMOVE_VERTEX
    return found


@kernel
def count_missed(work: Work, are_counted: Bools, copies: Int64s) -> int:
    """The removals that found nothing, given the copies that each record changed."""
    missed = 0
    for some in claims(work):
        for i in some:
            missed += are_counted[np.uint64(i)] & (copies[np.uint64(i), 0] == 0)
    return missed


@kernel
def count_edges(work: Work, vertices: Vertices, has_mirrors: bool, arcs: Arcs) -> int:
    """The copies of those arcs that count for their edge, as a record does in `_place`."""
    count = 0
    for some in claims(work):
        for i in some:
            vertex, key = arcs.vertices[i], arcs.keys[i]
            is_counted = key & 1 == 1
            if has_mirrors:
                lead = np.int64(vertices.priorities[key >> TAG_BITS]) - vertices.priorities[vertex]
                is_counted = (2 * lead + is_counted > 0) & (vertices.flags[vertex] & OWNED != 0)
            count += arcs.copies[i] * is_counted
    return count


@kernel
def find_ends(
    work: Work,
    table: IdTable,
    records: Int64s,
    sought: Int64s,
    ends: Int64s,
    unknown: Bools,
    sets_features: Bools,
) -> None:
    """Look up each record's vertex and neighbour."""
    for some in claims(work):
        ids = sought[work.thread, : 2 * len(some)]
        for at, i in enumerate(some):
            ids[2 * at], ids[2 * at + 1] = records[i, VERTEX], records[i, NEIGHBOUR]
        look_up(table, ids, ends[2 * some.start : 2 * some.stop])
        for i in some:
            op = records[i, DETAIL] >> OP_SHIFT & OP_MASK
            sets_features[i] = op == Op.SET_FEATURES
            unknown[2 * i] = ends[2 * i] == 0
            unknown[2 * i + 1] = (ends[2 * i + 1] == 0) & is_of_edge(op)


@kernel
def _place(
    work: Work,
    vertices: Vertices,
    worker: int,
    undirected: Undirected,
    records: Int64s,
    ends: Int64s,
    placed: Placed,
    introductions: Int64s,
) -> None:
    """Turn each record into the arc into its vertex, and the arc into its neighbour if that has no
    record here. An arc that is not wanted has no copies, and an introduction that is not is 0.

    Of an edge's two records, one is counted if it comes to nothing: the outranked end's, or else
    the source's.
    """
    (flags, masters, priorities), arcs = vertices, placed.arcs
    for some in claims(work):
        for i in some:
            vertex, neighbour, detail = ends[2 * i], ends[2 * i + 1], records[i, DETAIL]
            op, tag = detail >> OP_SHIFT & OP_MASK, detail & TAG_MASK
            copies = 1 if op == Op.ADD_EDGE else -1
            copies *= is_of_edge(op) & (vertex != 0) & (neighbour != 0)
            tag |= EITHER_SIDE * takes_either_side(undirected, detail)
            at, lead = i, 0
            if len(introductions):
                for end in ends[2 * min(i + _AHEAD, some.stop - 1) :][:2]:
                    prefetch(priorities, end)
                    prefetch(masters, end)
                    prefetch(flags, end)
                at, lead = 2 * i, np.int64(priorities[neighbour]) - priorities[vertex]
                copies *= lead >= 0
                back = copies * ((lead > 0) | (flags[neighbour] & OWNED == 0))
                arcs.vertices[at + 1], arcs.copies[at + 1] = neighbour * (back != 0), back
                arcs.keys[at + 1] = vertex << TAG_BITS | tag ^ 1
                is_needed = (copies > 0) & (masters[neighbour] != worker)
                introductions[i] = (vertex << WORKER_BITS | masters[neighbour]) * is_needed
            arcs.vertices[at], arcs.copies[at] = vertex * (copies != 0), copies
            arcs.keys[at] = neighbour << TAG_BITS | tag
            placed.are_counted[i] = is_of_edge(op) & (2 * lead + (tag & 1) > 0)
            placed.matches[i] = EVERY if (op == Op.CLEAR_EDGES) & (copies != 0) else EXACT


@kernel
def _give_times(
    work: Work, lifetimes: Int64s, records: Int64s, placed: Placed, introductions: Int64s
) -> int:
    """Drop the records whose time has expired at their own position. Counts such additions."""
    arcs, too_old = placed.arcs, 0
    for some in claims(work):
        for i in some:
            time, first = records[i, TIME], i * placed.step
            earliest = records[i, CLOCK] - lifetimes[kind_in(records[i, DETAIL])] + 1
            if time == NO_TIME:
                time = records[i, CLOCK] if arcs.copies[first] > 0 else earliest
                if arcs.copies[first] < 0 and placed.matches[i] == EXACT:
                    placed.matches[i] = OLDEST
            if time < earliest and arcs.copies[first] > 0:
                too_old, placed.are_counted[i] = too_old + placed.are_counted[i], False
                introductions[i : i + 1] = 0
            for at in range(first, first + placed.step):
                put_time(arcs.attributes, at, time)
                if time < earliest:
                    arcs.vertices[at] = arcs.copies[at] = 0
    return too_old
