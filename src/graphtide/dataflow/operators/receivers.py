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
from graphtide.dataflow.operators.hub_marks import DUE, LOST, SCANNED, Marks, extend_list
from graphtide.dataflow.operators.hub_state import HubState
from graphtide.graph.adjacency.cells import Adjacency
from graphtide.graph.adjacency.entries import COPY_BITS, MAX_COPIES, NUMBER_SHIFT, Arc
from graphtide.graph.rows import Versions, address_in
from graphtide.graph.views import HubSet
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    CACHE_LINE_BYTES,
    address_of,
    prefetch,
    prefetch_at,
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
def _mark_due(receivers: Receivers, deltas: Int64s, width: int, space: Int32s) -> int:
    """And drop the deltas of hubs that will be scanned. Returns how many are left."""
    marks, debts = receivers.marks, receivers.debts
    by_slot, kept, new = marks.by_slot, 0, 0
    for i in range(len(deltas) // width):
        at = i * width
        later = deltas[np.uint64(min(at + 2 * _AHEAD * width, len(deltas) - width))]
        prefetch(by_slot, later >> SLOT_SHIFT & FIELD_MASK)
        slot = np.uint64(deltas[np.uint64(at)] >> SLOT_SHIFT & FIELD_MASK)
        mark, space[np.uint64(new)] = by_slot[slot], slot
        by_slot[slot] = max(mark, marks.stamp + DUE)
        new += mark < marks.stamp
        if len(debts):
            prefetch(debts, later >> SLOT_SHIFT & FIELD_MASK)
            debts[slot] += receivers.delta_cost
        if mark != marks.stamp + SCANNED:
            for word in range(width if kept < at else 0):
                deltas[np.uint64(kept + word)] = deltas[np.uint64(at + word)]
            kept += width
    extend_list(marks.marked_list, space[:new])  # type: ignore[arg-type]
    return kept // width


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
    word, entry = deltas[np.uint64(at)], deltas[np.uint64(at + 1)]
    offset = aggregation.offset_of[tag_of(entry)] if aggregation.has_offsets else 0
    old, new = _rows_of(receivers.versions, pairs, word, entry)
    old, new = old + offset, new + offset
    prefetch_at(old)
    prefetch_at(new)
    for line in range(CACHE_LINE_BYTES, bytes_read(aggregation), CACHE_LINE_BYTES):
        prefetch_at(old + line)
        prefetch_at(new + line)
    prefetch_state(aggregation, receivers.state, word >> SLOT_SHIFT & FIELD_MASK)


@inline
def _unpack(
    receivers: Receivers, pairs: Floats, deltas: Int64s, at: int, width: int
) -> tuple[int, int, Arc, int, int, int]:
    """The last arguments of `apply_delta`."""
    versions, word, entry = receivers.versions, deltas[np.uint64(at)], deltas[np.uint64(at + 1)]
    slot, own = word >> SLOT_SHIFT & FIELD_MASK, 0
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
    count = _mark_due(receivers, deltas, width, space)
    for i in range(min(_AHEAD, count)):
        _prefetch_delta(aggregation, receivers, pairs, deltas, i * width)
    for first in range(0, count, _DELTAS_AT_ONCE):
        unfinished = lost = 0
        for i in range(first, min(first + _DELTAS_AT_ONCE, count)):
            later = min(i + _AHEAD, count - 1)
            _prefetch_delta(aggregation, receivers, pairs, deltas, later * width)
            space[np.uint64(unfinished)] = i * width
            delta = _unpack(receivers, pairs, deltas, i * width, width)
            unfinished += apply_delta(aggregation, lists, state, *delta)
        for at in space[:unfinished]:
            prefetch_rankings(aggregation, state, deltas[np.uint64(at)] >> SLOT_SHIFT & FIELD_MASK)
        for i in range(unfinished):
            delta = _unpack(receivers, pairs, deltas, np.int64(space[i]), width)  # type: ignore[arg-type]
            is_lost = finish_delta(aggregation, lists, state, *delta)
            if is_lost and marks.by_slot[delta[0]] != marks.stamp + LOST:
                marks.by_slot[delta[0]], space[lost] = marks.stamp + LOST, delta[0]
                lost += 1
        extend_list(marks.lost_list, space[:lost])  # type: ignore[arg-type]
    return count


@kernel
def apply_queued(work: Work, receivers: Receivers, pairs: Floats, queues: Queues) -> int:
    """Returns how many it applied."""
    aggregation, space, applied = receivers.aggregation, queues.addressees[work.thread], 0
    for owners in claims(work):
        run = 0
        while run < len(queues.starts):
            deltas, run = receive(queues, work.thread, owners.start, run)
            if is_one_line(aggregation) and queues.width == 2:
                applied += _apply_some(as_one_line(aggregation), 2, receivers, pairs, deltas, space)
            else:
                applied += _apply_some(aggregation, queues.width, receivers, pairs, deltas, space)
    return applied
