"""Finding a hub's lost maxima without a scan.

A hub's list consists of *segments*. Each has a *bound*, which none of its messages exceeds. A delta
only ever raises a bound. So a lost maximum is found by reading the few segments whose bounds lead,
which makes those bounds exact.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators.aggregators import extrema
from graphtide.dataflow.operators.aggregators.extrema import LOST, candidate, cell_of, identity_of
from graphtide.dataflow.operators.aggregators.messages import Message, absent, message_in
from graphtide.graph.cells import (
    Adjacency,
    count_segments,
    first_segment,
    half_of,
    length_of,
    prefetch_block,
    segment_of,
)
from graphtide.graph.entries import Arc
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    LANES,
    Lanes,
    any_lane,
    load,
    maximum,
    prefetch_at,
    splat_like,
    store,
    where,
)
from graphtide.kernels.threads import Work, claims
from graphtide.model.aggregation import Aggregation
from graphtide.protocol.arrays import Floats, Int64s

_CAREFUL_PASSES = 4


class Senders(NamedTuple):
    """What a layer's messages are made from."""

    aggregation: Aggregation
    lists: Adjacency
    rows: Floats


@inline
def bound_of(lists: Adjacency, head: int, arc: Arc) -> int:
    """The row of the bounds for an arc of a hashed list."""
    return first_segment(head) + segment_of(lists, head, arc)


@inline
def raise_bound(aggregation: Aggregation, bounds: Floats, row: int, message: Message) -> None:
    """So that it covers this message too."""
    relation = aggregation.relation_of[np.uint64(message.tag)]
    if relation >= 0:
        extrema.change(aggregation, bounds, row, relation, absent(message), message)


class _Strip(NamedTuple):
    """What `LANES` columns of maxima are the maxima of."""

    relation: int
    extreme: int
    column: int  # of the rows


@inline
def _largest_of(senders: Senders, strip: _Strip, head: int, segment: int) -> tuple[Lanes, int]:
    """The maximum over a segment's cells, and how many those are."""
    aggregation, lists, rows = senders
    halves = half_of(lists, head, segment, 0), half_of(lists, head, segment, 1)
    prefetch_block(lists, halves[1], length_of(halves[1]))
    for block in halves:
        for cell in range(length_of(block)):
            row = message_in(aggregation, lists, rows, block, cell).row
            prefetch_at(row + strip.column * rows.itemsize)
    largest = identity_of(aggregation, strip.extreme)
    for block in halves:
        for cell in range(length_of(block)):
            message = message_in(aggregation, lists, rows, block, cell)
            raised = maximum(candidate(aggregation, message, strip.extreme, strip.column), largest)
            largest = raised if aggregation.relation_of[message.tag] == strip.relation else largest
    return largest, length_of(halves[0]) + length_of(halves[1])


@inline
def _repair_strip(
    senders: Senders, strip: _Strip, head: int, maxima: Floats, slot: int, bounds: Floats
) -> tuple[int, int]:
    """When many bounds turn out too high, one last pass reads every segment that could still win.
    So the cost never exceeds a scan of the whole list."""
    aggregation = senders.aggregation
    cell = cell_of(aggregation, strip.relation, strip.extreme, strip.column)
    largest, segments_read, cells_read = load(maxima, slot, cell), 0, 0
    lost = largest == splat_like(largest, LOST)
    if not any_lane(lost):
        return 0, 0
    first, count = first_segment(head), count_segments(head)
    best = where(lost, identity_of(aggregation, strip.extreme), largest)
    for attempt in range(_CAREFUL_PASSES + 1):
        highest = load(bounds, first, cell)
        for row in range(first + 1, first + count):
            highest = maximum(load(bounds, row, cell), highest)
        if not any_lane(lost & (highest > best)):
            break
        for segment in range(count):
            bound = load(bounds, first + segment, cell)
            may_win = lost & (bound > best)
            if any_lane(may_win & (bound == highest) if attempt < _CAREFUL_PASSES else may_win):
                bound, cells = _largest_of(senders, strip, head, segment)
                store(bounds, first + segment, cell, bound)
                best = maximum(bound, best)
                segments_read, cells_read = segments_read + 1, cells_read + cells
    store(maxima, slot, cell, best)
    return segments_read, cells_read


@kernel
def repair(
    work: Work, senders: Senders, heads: Int64s, slots: Int64s, maxima: Floats, bounds: Floats
) -> tuple[int, int]:
    """Find the lost maxima of hubs with hashed lists. Returns the segments and cells it read."""
    aggregation, segments_read, cells_read = senders.aggregation, 0, 0
    for some in claims(work):
        for i in some:
            for relation in range(aggregation.relations):
                for extreme in range(aggregation.extremes):
                    for column in range(0, aggregation.width, LANES):
                        strip = _Strip(relation, extreme, column)
                        read = _repair_strip(senders, strip, heads[i], maxima, slots[i], bounds)
                        segments_read, cells_read = segments_read + read[0], cells_read + read[1]
    return segments_read, cells_read
