"""Applying queued deltas, each on the thread that owns its slot."""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators.aggregators.messages import bytes_read, tag_of
from graphtide.dataflow.operators.aggregators.shapes import as_one_line, is_one_line
from graphtide.dataflow.operators.delta_queues import (
    CAME,
    FIELD_MASK,
    PUSHED,
    SLOT_SHIFT,
    UNDO_SHIFT,
)
from graphtide.dataflow.operators.hub_aggregates import (
    apply_delta,
    finish_delta,
    prefetch_rankings,
    prefetch_state,
)
from graphtide.dataflow.operators.hub_marks import Marks
from graphtide.dataflow.operators.hub_state import HubState
from graphtide.graph.adjacency.cells import Adjacency
from graphtide.graph.adjacency.entries import COPY_BITS, MAX_COPIES, NUMBER_SHIFT, Arc
from graphtide.graph.number_sets import include, is_member, prefetch_member
from graphtide.graph.rows import Versions, address_in
from graphtide.graph.views import HubSet
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    CACHE_LINE_BYTES,
    LANES,
    address_of,
    prefetch,
    prefetch_at,
    prefetch_row,
)
from graphtide.kernels.queues import Queues, receive
from graphtide.kernels.threads import Work, claims
from graphtide.model.aggregation import Aggregation
from graphtide.protocol.arrays import Floats, Int32s, Int64s

_AHEAD = 32
_DELTAS_AT_ONCE = 256  # first halves, before their second halves


class Receivers(NamedTuple):
    """Some hubs or cached vertices of one layer, and all that their deltas are made of."""

    hubs: HubSet
    state: HubState
    marks: Marks
    aggregation: Aggregation
    lists: Adjacency
    versions: Versions
    debts: Int32s  # by slot, of cached vertices only
    delta_cost: int


@inline
def _slot_at(deltas: Int64s, at: int) -> int:
    return deltas[np.uint64(at)] >> SLOT_SHIFT & FIELD_MASK  # type: ignore[no-any-return]


@inline
def _rows_of(versions: Versions, pairs: Floats, word: int, entry: int) -> tuple[int, int]:
    """The addresses of a delta's old row and its new one. An arc has only the old."""
    place = word >> UNDO_SHIFT & FIELD_MASK
    if word & PUSHED == PUSHED:
        return address_of(pairs, 2 * place), address_of(pairs, 2 * place + 1)
    old = address_in(versions, entry >> NUMBER_SHIFT, place)
    return old, old


@inline
def _prefetch_delta(
    aggregation: Aggregation, receivers: Receivers, pairs: Floats, deltas: Int64s, at: int
) -> None:
    word, entry, slot = deltas[np.uint64(at)], deltas[np.uint64(at + 1)], _slot_at(deltas, at)
    if aggregation.row_width > LANES and is_member(receivers.marks.scanned, slot):
        return  # as most of attention's are
    offset = aggregation.offset_of[tag_of(entry)] if aggregation.has_offsets else 0
    old, new = _rows_of(receivers.versions, pairs, word, entry)
    old, new = old + offset, new + offset
    prefetch_at(old)
    prefetch_at(new)
    for line in range(CACHE_LINE_BYTES, bytes_read(aggregation), CACHE_LINE_BYTES):
        prefetch_at(old + line)
        prefetch_at(new + line)
    prefetch_state(aggregation, receivers.state, slot)
    if word & PUSHED != PUSHED:
        prefetch_row(receivers.state.totals.counts, slot)
    if len(receivers.debts):
        prefetch(receivers.debts, slot)
        prefetch_member(receivers.marks.due, slot)


@inline
def _unpack(
    receivers: Receivers, pairs: Floats, deltas: Int64s, at: int, width: int
) -> tuple[int, int, Arc, int, int, int]:
    """The last arguments of `apply_delta`."""
    versions, word, entry = receivers.versions, deltas[np.uint64(at)], deltas[np.uint64(at + 1)]
    slot, own = _slot_at(deltas, at), 0
    old, new = _rows_of(versions, pairs, word, entry)
    if word & PUSHED != PUSHED:
        old, new = (0, old) if word & CAME else (old, 0)
    if receivers.aggregation.functions is not None:
        own = address_of(versions.rows, receivers.hubs.vertices[slot])
    arc = Arc(entry >> COPY_BITS, deltas[np.uint64(at + width - 1)])
    return slot, own, arc, old, new, entry & MAX_COPIES


@inline
def _apply_some(
    aggregation: Aggregation,
    width: int,
    receivers: Receivers,
    pairs: Floats,
    deltas: Int64s,
    space: Int32s,
) -> int:
    state, marks, lists = receivers.state, receivers.marks, receivers.lists
    count, skipped = len(deltas) // width, 0
    for i in range(min(_AHEAD, count)):
        _prefetch_delta(aggregation, receivers, pairs, deltas, i * width)
    for first in range(0, count, _DELTAS_AT_ONCE):
        some, unfinished = range(first, min(first + _DELTAS_AT_ONCE, count)), 0
        for i in some:
            later = min(i + _AHEAD, count - 1)
            _prefetch_delta(aggregation, receivers, pairs, deltas, later * width)
            delta = _unpack(receivers, pairs, deltas, i * width, width)
            if len(receivers.debts):
                receivers.debts[np.uint64(delta[0])] += receivers.delta_cost
            if is_member(marks.scanned, delta[0]):
                skipped += 1
                continue
            space[np.uint64(unfinished)] = i * width
            unfinished += apply_delta(aggregation, lists, state, *delta)
        for at in space[:unfinished]:
            prefetch_rankings(state, _slot_at(deltas, at))
        for i in some:
            include(marks.due, _slot_at(deltas, i * width))
        for i in range(unfinished):
            delta = _unpack(receivers, pairs, deltas, np.int64(space[i]), width)  # type: ignore[arg-type]
            if finish_delta(aggregation, lists, state, *delta):
                include(marks.lost, delta[0])
    return count - skipped


@kernel
def apply_queued(
    work: Work, hubs: Receivers, cached: Receivers, of_hubs: int, pairs: Floats, queues: Queues
) -> int:
    """So many owners are `of_hubs`, and any others of the `cached`. Returns how many it applied.

    A giant's owner has the most to do, so it is well that those come first.
    """
    aggregation, space, applied = hubs.aggregation, queues.addressees[work.thread], 0
    for owners in claims(work):
        receivers, run = hubs if owners.start < of_hubs else cached, 0
        while run < len(queues.starts):
            deltas, run = receive(queues, work.thread, owners.start, run)
            if is_one_line(aggregation) and queues.width == 2:
                applied += _apply_some(as_one_line(aggregation), 2, receivers, pairs, deltas, space)
            else:
                applied += _apply_some(aggregation, queues.width, receivers, pairs, deltas, space)
    return applied
