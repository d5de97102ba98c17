"""Finding a hub's lost maxima without a scan.

A hub's hash table is cut into *segments*. Each has a *bound*, which no message exceeds among the
entries that hash to it, wherever probing has put them. A delta only ever raises a bound. So a lost
maximum is found by reading the few segments whose bounds lead, which makes those bounds exact.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators.aggregators import extrema
from graphtide.dataflow.operators.aggregators.extrema import LOST, candidate, cell_of, identity_of
from graphtide.dataflow.operators.aggregators.messages import Message, absent, message_in, tag_of
from graphtide.graph.blocks import (
    Arc,
    Blocks,
    first_cell,
    order_of,
    probe_key,
    start_of,
)
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    LANES,
    Lanes,
    any_lane,
    copy_row,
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
    blocks: Blocks
    rows: Floats


@inline
def segment_order(blocks: Blocks) -> int:
    """A segment has 2^order cells: a quarter of the smallest hashed block."""
    return blocks.short_order - 1


@inline
def bound_of(blocks: Blocks, head: int, arc: Arc) -> int:
    """The row of the bounds for an arc of a hashed list. They are laid out like the pool."""
    order = segment_order(blocks)
    return (start_of(head) >> order) + (first_cell(blocks, head, probe_key(blocks, arc)) >> order)


@inline
def raise_bound(aggregation: Aggregation, bounds: Floats, row: int, message: Message) -> None:
    """So that it covers this message too."""
    relation = aggregation.relation_of[np.uint64(message.tag)]
    if relation >= 0:
        extrema.change(aggregation, bounds, row, relation, absent(message), message)


@inline
def set_bound(senders: Senders, head: int, segment: int, maxima: Floats, bounds: Floats) -> None:
    """From `maxima[0]`, which are those of the segment's cells, and the entries just beyond."""
    aggregation, blocks, rows = senders
    order, start, mask = segment_order(blocks), start_of(head), (1 << order_of(head)) - 1
    row, cell = (start >> order) + segment, segment + 1 << order
    copy_row(maxima, 0, bounds, row)
    while blocks.pool[start + (cell & mask)]:
        message = message_in(aggregation, blocks, rows, start + (cell & mask))
        raise_bound(aggregation, bounds, row, message)
        cell += 1


class _Strip(NamedTuple):
    """What `LANES` columns of maxima are the maxima of."""

    relation: int
    extreme: int
    column: int  # of the rows


@inline
def _largest_of(senders: Senders, strip: _Strip, head: int, segment: int) -> Lanes:
    """The maximum over a segment's cells, and over those pushed beyond them by probing."""
    aggregation, pool, rows = senders.aggregation, senders.blocks.pool, senders.rows
    start, mask = start_of(head), (1 << order_of(head)) - 1
    cell, stop = (
        segment << segment_order(senders.blocks),
        segment + 1 << segment_order(senders.blocks),
    )
    for at in range(start + cell, start + stop):
        row = message_in(aggregation, senders.blocks, rows, at).row
        prefetch_at(row + strip.column * rows.itemsize)
    largest = identity_of(aggregation, strip.extreme)
    while cell < stop or pool[start + (cell & mask)]:
        entry = pool[start + (cell & mask)]
        message = message_in(aggregation, senders.blocks, rows, start + (cell & mask))
        raised = maximum(candidate(aggregation, message, strip.extreme, strip.column), largest)
        is_member = (entry != 0) & (aggregation.relation_of[tag_of(entry)] == strip.relation)
        largest = raised if is_member else largest
        cell += 1
    return largest


@inline
def _repair_strip(
    senders: Senders, strip: _Strip, head: int, maxima: Floats, slot: int, bounds: Floats
) -> int:
    """When many bounds turn out too high, one last pass reads every segment that could still win.
    So the cost never exceeds a scan of the whole list."""
    aggregation, order = senders.aggregation, segment_order(senders.blocks)
    cell = cell_of(aggregation, strip.relation, strip.extreme, strip.column)
    largest, segments_read = load(maxima, slot, cell), 0
    lost = largest == splat_like(largest, LOST)
    if not any_lane(lost):
        return 0
    first, count = start_of(head) >> order, 1 << order_of(head) - order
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
                bound = _largest_of(senders, strip, head, segment)
                store(bounds, first + segment, cell, bound)
                best = maximum(bound, best)
                segments_read += 1
    store(maxima, slot, cell, best)
    return segments_read


@kernel
def repair(
    work: Work, senders: Senders, heads: Int64s, slots: Int64s, maxima: Floats, bounds: Floats
) -> int:
    """Find the lost maxima of hubs with hashed lists. Returns how many segments it read."""
    aggregation, segments_read = senders.aggregation, 0
    for some in claims(work):
        for i in some:
            for relation in range(aggregation.relations):
                for extreme in range(aggregation.extremes):
                    for column in range(0, aggregation.width, LANES):
                        strip = _Strip(relation, extreme, column)
                        segments_read += _repair_strip(
                            senders, strip, heads[i], maxima, slots[i], bounds
                        )
    return segments_read
