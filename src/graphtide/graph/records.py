"""Updates as the owner of a vertex receives them: int64 rows of (vertex, neighbour, detail).

An edge becomes two records, one for the owner of each end. Each owner sees every update of that
edge in the same order, so both decide alike whether a removal finds a copy, without talking.

    detail  | position: 51 | op: 2 | loop: 1 | kind: 8 | side: 1 |      tag = the last three

The side is 1 where the vertex is the edge's src, so (a, b) and (b, a) stay different edges. For an
undirected kind, a removal that finds no (a, b) takes a (b, a), which both owners also decide alike.
The loop bit marks a self loop, which some models leave out.

Where edges have attributes, every record has further columns, each with two of them as float32.
"""

from typing import NamedTuple

import numpy as np

from graphtide.graph.entries import TAG_BITS
from graphtide.graph.index import Index
from graphtide.kernels.compiling import inline
from graphtide.protocol.arrays import Bools, Float32s, Int64s
from graphtide.protocol.schema import KINDS, Schema
from graphtide.protocol.updates import Op

VERTEX, NEIGHBOUR, DETAIL = range(3)
ATTRIBUTES = 3  # the first of their columns

LOOP_SHIFT = TAG_BITS - 1
TAG_MASK = (1 << TAG_BITS) - 1
OP_SHIFT = TAG_BITS
OP_MASK = 3
POSITION_SHIFT = OP_SHIFT + 2


class Undirected(NamedTuple):
    """Which removals find an edge in either order, as kernels see it."""

    by_kind: Bools
    after: int  # a position

    @staticmethod
    def of(schema: Schema) -> "Undirected":
        return Undirected(np.isin(range(KINDS), schema.undirected_kinds), schema.undirected_after)


@inline
def takes_either_side(undirected: Undirected, detail: int) -> bool:
    """Whether a record with this detail is such a removal."""
    return (  # type: ignore[no-any-return]
        (detail >> OP_SHIFT & OP_MASK == Op.REMOVE_EDGE)
        & undirected.by_kind[detail >> 1 & KINDS - 1]
        & (detail >> POSITION_SHIFT > undirected.after)
    )


def ops_of(records: Int64s) -> Int64s:
    """The `Op` of each record."""
    return records[:, DETAIL] >> OP_SHIFT & OP_MASK


def positions_of(records: Int64s) -> Int64s:
    """The position of each record's batch."""
    return records[:, DETAIL] >> POSITION_SHIFT


def featured_ids(records: Int64s) -> Int64s:
    """The vertex of each record that sets features."""
    return records[:, VERTEX].take(np.flatnonzero(ops_of(records) == Op.SET_FEATURES))


def columns_for(attribute_width: int) -> int:
    """How many int64 hold so many attributes."""
    return -(-attribute_width // 2)


def with_attributes(rows: Int64s, width: int, attributes: Float32s | None = None) -> Int64s:
    """The rows with further columns for `width` attributes: these, or zeros."""
    if width == 0:
        return rows
    wider = np.pad(rows, ((0, 0), (0, columns_for(width))))
    if attributes is not None and len(rows):
        attributes_of(wider, width)[:] = attributes
    return wider


def attributes_of(rows: Int64s, width: int) -> Float32s:
    """A view of the attributes in the last columns of such rows."""
    return rows[:, rows.shape[1] - columns_for(width) :].view(np.float32)[:, :width]


class LastRemovals:
    """Where among some records each vertex is removed for the last time."""

    def __init__(self, records: Int64s, places: Int64s) -> None:
        """`places` are those of the records that remove a vertex."""
        self._removed = Index()
        numbers = self._removed.add(records[places, VERTEX])
        self._places = np.full(len(self._removed.ids), -1)
        np.maximum.at(self._places, numbers, places)

    def are_outlasted_by(self, some: Int64s, first: int) -> Bools:
        """Which of the records from place `first` on come after the removals of all they name."""
        vertices = self._removed.find(some[:, VERTEX].copy())
        neighbours = self._removed.find(some[:, NEIGHBOUR].copy())
        neighbours *= ops_of(some) <= Op.REMOVE_EDGE
        last = np.maximum(self._places[vertices], self._places[neighbours])
        lasting: Bools = first + np.arange(len(some)) > last
        return lasting
