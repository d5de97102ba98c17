"""The kernels with which a partition turns records into the arcs that it keeps."""

import numpy as np

from graphtide.graph.arcs import EITHER_SIDE, Arcs
from graphtide.graph.buckets import IdTable, look_up
from graphtide.graph.changes import WORKER_BITS
from graphtide.graph.entries import TAG_BITS
from graphtide.graph.records import (
    DETAIL,
    NEIGHBOUR,
    OP_MASK,
    OP_SHIFT,
    TAG_MASK,
    VERTEX,
    Undirected,
    takes_either_side,
)
from graphtide.graph.views import (
    OWNED,
    Vertices,
)
from graphtide.kernels.compiling import kernel
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import Work, claims
from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.updates import Op

_AHEAD = 16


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
            unknown[2 * i + 1] = (ends[2 * i + 1] == 0) & (op <= Op.REMOVE_EDGE)


@kernel
def place(
    work: Work,
    vertices: Vertices,
    worker: int,
    undirected: Undirected,
    records: Int64s,
    ends: Int64s,
    arcs: Arcs,
    introductions: Int64s,
    are_counted: Bools,
) -> None:
    """Turn each record into the arc into its vertex, and the arc into its neighbour if that has no
    record here. An arc that is not wanted has no copies, and an introduction that is not is 0.

    Of an edge removal's two records, one is counted if it finds nothing: the outranked end's, or
    else the source's.
    """
    flags, masters, priorities = vertices
    for some in claims(work):
        for i in some:
            vertex, neighbour, detail = ends[2 * i], ends[2 * i + 1], records[i, DETAIL]
            op, tag = detail >> OP_SHIFT & OP_MASK, detail & TAG_MASK
            copies = (1 - 2 * op) * ((op <= Op.REMOVE_EDGE) & (vertex != 0) & (neighbour != 0))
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
            are_counted[i] = (op == Op.REMOVE_EDGE) & (2 * lead + (tag & 1) > 0)
