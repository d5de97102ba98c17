"""Updates as the owner of a vertex receives them: int64 rows of (vertex, neighbour, detail).

An edge becomes two records, one for the owner of each end. Each owner sees every update of that
edge in the same order, so both decide alike whether a removal finds a copy, without talking.

    detail  | position: 51 | op: 2 | loop: 1 | kind: 8 | side: 1 |      tag = the last three

The side is 1 where the vertex is the edge's src, so (a, b) and (b, a) stay different edges.
The loop bit marks a self loop, which some models leave out.
"""

import numpy as np

from graphtide.graph.blocks import TAG_BITS
from graphtide.graph.index import Index
from graphtide.protocol.arrays import Bools, Int64s

VERTEX, NEIGHBOUR, DETAIL = range(3)

LOOP_SHIFT = TAG_BITS - 1
TAG_MASK = (1 << TAG_BITS) - 1
OP_SHIFT = TAG_BITS
OP_MASK = 3
POSITION_SHIFT = OP_SHIFT + 2


def ops_of(records: Int64s) -> Int64s:
    """The `Op` of each record."""
    return records[:, DETAIL] >> OP_SHIFT & OP_MASK


def positions_of(records: Int64s) -> Int64s:
    """The position of each record's batch."""
    return records[:, DETAIL] >> POSITION_SHIFT


def outlast_removals(records: Int64s, is_edge: Bools, removals: Int64s) -> Bools:
    """Which records come after the last removal of each vertex that they name.

    `removals` are the indexes of the records that remove a vertex.
    """
    removed = Index()
    numbers = removed.add(records[removals, VERTEX])
    last_removal = np.full(len(removed.ids), -1)
    np.maximum.at(last_removal, numbers, removals)
    of_vertex = last_removal[removed.find(records[:, VERTEX].copy())]
    of_neighbour = last_removal[removed.find(records[:, NEIGHBOUR].copy()) * is_edge]
    lasting: Bools = np.arange(len(records)) > np.maximum(of_vertex, of_neighbour)
    return lasting
