"""Scanning hubs. A large one is divided among threads: a *piece* is up to `GROUP` segments."""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators import aggregators
from graphtide.dataflow.operators.aggregators import DEGREE, Totals, extrema
from graphtide.dataflow.operators.scan import Inputs, Scratch, collect, entries_of, locate, reduce
from graphtide.graph.cells import (
    Adjacency,
    count_segments,
    first_segment,
    half_of,
    is_hashed,
    length_of,
    prefetch_block,
)
from graphtide.kernels.compiling import inline, kernel, uncompiled
from graphtide.kernels.lanes import address_of
from graphtide.kernels.threads import Work, claims
from graphtide.model.aggregation import Aggregation
from graphtide.model.update import GROUP
from graphtide.protocol.arrays import Floats, Int64s

_HALVES_AHEAD = 4


class Pieces(NamedTuple):
    """Parts of hubs' lists. A hub's first piece is added up in its slot, and others beyond all."""

    vertices: Int64s
    first_segments: Int64s
    slots: Int64s
    into: Int64s


def cut_into_pieces(lists: Adjacency, vertices: Int64s, slots: Int64s, first_spare: int) -> Pieces:
    """The pieces of these hubs. Rows of totals from `first_spare` on are free to use."""
    counts = np.maximum(1, uncompiled(count_segments)(lists.heads[vertices]) // GROUP)
    places = np.arange(counts.sum()) - (counts.cumsum() - counts).repeat(counts)
    slots = slots.repeat(counts)
    into = np.where(places == 0, slots, first_spare - 1 + (places != 0).cumsum())
    return Pieces(vertices.repeat(counts), places * GROUP, slots, into)


@inline
def _collect_group(
    inputs: Inputs, head: int, halves: range, first_cell: int, scratch: Scratch
) -> tuple[int, int, int, int]:
    """Fill the buffer from these halves of segments, beginning at a cell of the first.

    A member is a block, or a part of a crowded one, and `scratch.vertices` gets its segment.
    Returns how many members there are, their copies, and the half and the cell to go on with.
    """
    aggregation, lists = inputs.weights.aggregation, inputs.lists
    half, members, copies = halves.start, 0, 0
    while half < halves.stop and members < GROUP:
        later = min(half + _HALVES_AHEAD, halves.stop - 1)
        prefetch_block(lists, half_of(lists, head, later >> 1, later & 1), 1 << lists.short_order)
        block = half_of(lists, head, half >> 1, half & 1)
        cells = range(first_cell, min(length_of(block), first_cell + (1 << lists.short_order)))
        if len(cells):
            copies += collect(aggregation, lists, block, cells, scratch, members)
            scratch.vertices[members] = half >> 1
            members += 1
        is_done = cells.stop == length_of(block)
        half, first_cell = half + is_done, 0 if is_done else cells.stop
    return members, copies, half, first_cell


@kernel
def scan_pieces(
    work: Work, inputs: Inputs, pieces: Pieces, scratch: Scratch, totals: Totals, bounds: Floats
) -> None:
    """Set each piece's row of totals, and its segments' bounds."""
    aggregation, lists, rows = inputs.weights.aggregation, inputs.lists, inputs.versions.rows
    for some in claims(work):
        for piece in some:
            vertex, into = pieces.vertices[piece], pieces.into[piece]
            head, first = lists.heads[vertex], pieces.first_segments[piece]
            stop = first + min(GROUP, count_segments(head))
            # A split vertex's part may be a short list, which has no bounds.
            has_bounds = aggregation.extremes > 0 and is_hashed(head)
            aggregators.clear(aggregation, totals, into)
            for segment in range(first, stop if has_bounds else first):
                extrema.clear(aggregation, bounds, first_segment(head) + segment)
            half, cell = 2 * first, 0
            while half < 2 * stop:
                group = _collect_group(inputs, head, range(half, 2 * stop), cell, scratch)
                members, copies, half, cell = group
                totals.counts[into, DEGREE] += copies
                locate(aggregation, rows, scratch, entries_of(aggregation, scratch, range(members)))
                for member in range(members):
                    reduce(aggregation, scratch, member, address_of(rows, vertex))
                    aggregators.merge(aggregation, totals, into, scratch.totals, 0)
                    if has_bounds:
                        row = first_segment(head) + scratch.vertices[member]
                        extrema.merge(bounds, row, scratch.totals.maxima, 0)


@kernel
def join_pieces(aggregation: Aggregation, pieces: Pieces, totals: Totals) -> None:
    """Add the later pieces of each hub to its first."""
    for piece in range(len(pieces.into)):
        if pieces.into[piece] != pieces.slots[piece]:
            aggregators.merge(aggregation, totals, pieces.slots[piece], totals, pieces.into[piece])
