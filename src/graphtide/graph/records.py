"""Updates as the owner of a vertex receives them: int64 rows of (vertex, neighbour, detail).

An edge becomes two records, one for the owner of each end. Each owner sees every update of that
edge in the same order, so both decide alike whether a removal finds a copy, without talking.
An owner of both ends gets the two as *twins*: the source's, and right after it the other.

    detail  | position: 50 | op: 3 | loop: 1 | kind: 8 | side: 1 |      tag = the last three

The side is 1 where the vertex is the edge's src, so (a, b) and (b, a) stay different edges. For an
undirected kind, a removal that finds no (a, b) takes a (b, a), which both owners also decide alike.
The loop bit marks a self loop, which some models leave out.

Where edges have times, every record has two more columns: its update's time, and the clock at its
position. Where they have attributes, further columns follow, each with two of them as float32.
"""

from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.entries import TAG_BITS
from graphtide.graph.index import Index
from graphtide.graph.widths import Widths
from graphtide.kernels.compiling import inline
from graphtide.protocol.arrays import Bools, Float32s, Int64s
from graphtide.protocol.schema import KINDS, Schema
from graphtide.protocol.updates import Op, are_edges

VERTEX, NEIGHBOUR, DETAIL, TIME, CLOCK = range(5)
PLAIN_COLUMNS = 3  # which every record has

LOOP_SHIFT = TAG_BITS - 1
TAG_MASK = (1 << TAG_BITS) - 1
OP_SHIFT = TAG_BITS
OP_MASK = 7
POSITION_SHIFT = OP_SHIFT + 3


class Undirected(NamedTuple):
    """Which removals find an edge in either order, as kernels see it."""

    by_kind: Bools
    after: int  # a position

    @staticmethod
    def of(schema: Schema) -> "Undirected":
        return Undirected(np.isin(range(KINDS), schema.undirected_kinds), schema.undirected_after)


@inline
def is_of_edge(op: int | np.int64) -> bool:
    """Whether an `Op` adds, removes or clears edges."""
    return bool((op <= Op.REMOVE_EDGE) | (op == Op.CLEAR_EDGES))


@inline
def kind_in(tagged: int) -> int:
    """Of a detail, or of an arc's key."""
    return tagged >> 1 & KINDS - 1


@inline
def takes_either_side(undirected: Undirected, detail: int) -> bool:
    """Whether the record of an edge, with this detail, is such a removal."""
    return (  # type: ignore[no-any-return]
        (detail >> OP_SHIFT & OP_MASK != Op.ADD_EDGE)
        & undirected.by_kind[kind_in(detail)]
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


def slice_bounds(records: Int64s, size: int) -> list[int]:
    """Of slices of about so many records, which part no twins."""
    starts = np.arange(size + 1, len(records), size + 1)
    # Among peers, a target's record may have no twin, and follow that of another edge's target.
    starts -= records[starts - 1, DETAIL] & ~records[starts, DETAIL] & 1
    return [0, *starts.tolist(), len(records)] if len(records) else []


def columns_for(attribute_width: int) -> int:
    """How many int64 hold so many attributes."""
    return -(-attribute_width // 2)


def record_columns(widths: Widths) -> int:
    """How many a record has in all."""
    return PLAIN_COLUMNS + 2 * widths.has_times + columns_for(widths.attributes)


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
        neighbours *= are_edges(ops_of(some))
        last = np.maximum(self._places[vertices], self._places[neighbours])
        lasting: Bools = first + np.arange(len(some)) > last
        return lasting
