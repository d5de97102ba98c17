"""Scanning hubs. A large one is divided among threads: a *piece* is up to `GROUP` segments."""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators import aggregators
from graphtide.dataflow.operators.aggregators import DEGREE, Totals
from graphtide.dataflow.operators.aggregators.bounds import Senders, segment_order, set_bound
from graphtide.dataflow.operators.scan import Inputs, Scratch, collect, entries_of, locate, reduce
from graphtide.graph.blocks import Blocks, is_hashed, length_of, order_of, start_of
from graphtide.kernels.compiling import kernel, uncompiled
from graphtide.kernels.lanes import address_of
from graphtide.kernels.threads import Work, claims
from graphtide.model.aggregation import Aggregation
from graphtide.model.update import GROUP
from graphtide.protocol.arrays import Floats, Int64s


class Pieces(NamedTuple):
    """Parts of hubs' lists. A hub's first piece is added up in its slot, and others beyond all."""

    vertices: Int64s
    first_segments: Int64s
    slots: Int64s
    into: Int64s


def cut_into_pieces(blocks: Blocks, vertices: Int64s, slots: Int64s, first_spare: int) -> Pieces:
    """The pieces of these hubs. Rows of totals from `first_spare` on are free to use."""
    orders = uncompiled(order_of)(blocks.heads[vertices])
    segments = 1 << orders >> uncompiled(segment_order)(blocks)
    counts = np.maximum(1, segments // GROUP)
    places = np.arange(counts.sum()) - (counts.cumsum() - counts).repeat(counts)
    slots = slots.repeat(counts)
    into = np.where(places == 0, slots, first_spare - 1 + (places != 0).cumsum())
    return Pieces(vertices.repeat(counts), places * GROUP, slots, into)


@kernel
def scan_pieces(
    work: Work, inputs: Inputs, pieces: Pieces, scratch: Scratch, totals: Totals, bounds: Floats
) -> None:
    """Set each piece's row of totals, and its segments' bounds."""
    aggregation, blocks, rows = inputs.weights.aggregation, inputs.blocks, inputs.versions.rows
    order, senders = segment_order(blocks), Senders(aggregation, blocks, rows)
    for some in claims(work):
        for piece in some:
            vertex, into = pieces.vertices[piece], pieces.into[piece]
            head, first = blocks.heads[vertex], pieces.first_segments[piece]
            count, cells = 1, length_of(head)  # a split vertex's part may be a short list
            if is_hashed(blocks, head):
                count, cells = min(GROUP, 1 << order_of(head) - order), 1 << order
            if not aggregation.extremes:  # segments are kept apart only for their bounds
                count, cells = 1, count * cells
            start = start_of(head) + (first << order)
            aggregators.clear(aggregation, totals, into)
            for member in range(count):
                segment = range(start + member * cells, start + (member + 1) * cells)
                totals.counts[into, DEGREE] += collect(
                    aggregation, blocks, segment, scratch, member
                )
            locate(aggregation, rows, scratch, entries_of(aggregation, scratch, range(count)))
            for member in range(count):
                reduce(aggregation, scratch, member, address_of(rows, vertex))
                aggregators.merge(aggregation, totals, into, scratch.totals, 0)
                if aggregation.extremes and is_hashed(blocks, head):
                    set_bound(senders, head, first + member, scratch.totals.maxima, bounds)


@kernel
def join_pieces(aggregation: Aggregation, pieces: Pieces, totals: Totals) -> None:
    """Add the later pieces of each hub to its first."""
    for piece in range(len(pieces.into)):
        if pieces.into[piece] != pieces.slots[piece]:
            aggregators.merge(aggregation, totals, pieces.slots[piece], totals, pieces.into[piece])
