"""Pushing changed rows to a layer that only sums.

There a delta is the same along every arc: the sender's new terms less its old ones. That
*difference* is computed once. It is held as the low 32 bits of each number, which nearly always are
all of it, and the high ones lie apart. An owner sorts its deltas by receiver, so that a delta
fetches one narrow row, and a receiver's sums are fetched once for all its deltas.
"""

from functools import cached_property
from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators.aggregators import sums
from graphtide.dataflow.operators.aggregators.messages import ArcMessage, prefetch_wide, tag_of
from graphtide.dataflow.operators.delta_queues import FIELD_MASK, SLOT_SHIFT, UNDO_SHIFT
from graphtide.dataflow.operators.receivers import Receivers
from graphtide.graph.adjacency.entries import MAX_COPIES, NUMBER_SHIFT
from graphtide.graph.columns import Column, Reservation
from graphtide.graph.number_sets import include, is_member
from graphtide.graph.rows import Versions, published_address
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    CACHE_LINE_BYTES,
    LANES,
    Lanes,
    address_of,
    aligned_zeros,
    any_lane,
    convert,
    finish_streaming,
    load,
    padded,
    prefetch,
    prefetch_near,
    size_of,
    splat,
    store,
    stream_at,
)
from graphtide.kernels.queues import RUN, Queues
from graphtide.kernels.threads import PerThread, Pool, Work, claims
from graphtide.model.aggregation import Aggregation, Function
from graphtide.protocol.arrays import Bools, Int32s, Int64s

SORTED_AT_ONCE = 8 * RUN  # deltas of one owner

_SENDERS_AT_ONCE = 128
_SENDERS_AHEAD, _RECEIVERS_AHEAD, _DELTAS_AHEAD = 6, 4, 16
_ADDED_AT_ONCE = 256  # differences, which then cannot overflow a word
_BELOW_NUMBER = (1 << NUMBER_SHIFT) - 1
_HALF_BITS = 32
_LINES_TO_QUEUE = 3  # that could be fetched in the time it takes to find and sort a delta
_GAT_PRICE, _ATTENTION_PRICE = 8.0, 3.0  # journal/attention-in-two-words.md


class DifferenceRows(NamedTuple):
    """Those of one pass, by the place that its deltas name."""

    low: Int32s  # [places, limbs * columns]
    high: Int32s
    have_high: Bools


class _Space(NamedTuple):
    """One thread's."""

    deltas: Int64s  # sorted: the place of the difference, and the entry's tag and copies
    slots: Int64s  # the distinct ones
    ends: Int64s  # of each one's deltas
    total: Int64s  # [1, a row of sums]: zeros between receivers


def only_sums(aggregation: Aggregation) -> bool:
    """Whether a delta needs nothing of its sender's rows but their difference."""
    return aggregation.functions is None and aggregation.limbs > 0 and not aggregation.extremes


def words_of(aggregation: Aggregation) -> int:
    """In a difference: each limb of all the columns that any relation reads."""
    last = int(aggregation.offset_of.max()) // aggregation.row_type.itemsize
    return aggregation.limbs * padded(last + aggregation.width)


def relative_price(aggregation: Aggregation) -> float:
    """Of a delta beside that of a gather, where it is 1 for rows of one line, and for pairs."""
    if (functions := aggregation.functions) and functions.heads:  # a scan shares its exponentials
        is_plain = functions.function == Function.GAT and not functions.attributes
        return _GAT_PRICE if is_plain else _ATTENTION_PRICE
    if not only_sums(aggregation):
        return 1.0
    lines = aggregation.width // LANES * aggregation.limbs * min(2, aggregation.limbs)
    return min(1.0, (lines + _LINES_TO_QUEUE) / (1 + _LINES_TO_QUEUE) / aggregation.cache_lines)


class Differences:
    """The memory for one pass at a time."""

    def __init__(self, pool: Pool) -> None:
        self._pool, self._low = pool, Column(np.int32, reserved=Reservation(0))
        self._high = Column(np.int32, reserved=Reservation(0, is_dense=False))
        self._have_high, self._tallies = Column(np.bool_), Column(np.int32)
        self._sorting_shape = pool.cores, 3, max(RUN, SORTED_AT_ONCE) + _DELTAS_AHEAD
        self._spaces: dict[int, PerThread] = {}  # by the width of the sums

    @cached_property
    def _sorting(self) -> Int64s:
        """Only a model of sums needs it."""
        return np.empty(self._sorting_shape, np.int64)

    def size_bytes(self, deltas: int, low_bytes: int) -> int:
        """What it takes for so many, if their differences' low halves take so much."""
        of_sorting = 3 * 8 * min(deltas, self._sorting_shape[2]) * self._pool.cores
        return 2 * low_bytes + low_bytes // 4 + of_sorting  # the quarter for senders and tallies

    def of(self, receivers: Receivers, senders: Int64s) -> DifferenceRows:
        """For these vertices, whose new rows are in place. It skips each that is 0."""
        shape = len(senders), words_of(receivers.aggregation)
        halves = (each.with_room(shape[0] * shape[1]) for each in (self._low, self._high))
        low, high = (each.reshape(shape) for each in halves)
        rows = DifferenceRows(low, high, self._have_high.with_room(len(senders)))
        arguments = receivers.aggregation, receivers.versions, senders, rows
        self._pool.share(len(senders), _SENDERS_AT_ONCE, _subtract, *arguments)
        return rows

    def room_for_sorting(self, receivers: Receivers) -> tuple[Int32s, PerThread]:
        """What `apply_sorted` needs: zeros by slot, and each thread's space."""
        slots, width = receivers.state.totals.sums.shape
        if width not in self._spaces:
            spaces = (_Space._make([*own, aligned_zeros((1, width), int)]) for own in self._sorting)
            self._spaces[width] = PerThread(spaces)
        return self._tallies.with_room(slots), self._spaces[width]


@inline
def _difference(aggregation: Aggregation, old: int, new: int, limb: int, column: int) -> Lanes:
    before = sums.term(aggregation, ArcMessage(old, 0, 0), limb, column)
    return sums.term(aggregation, ArcMessage(new, 0, 0), limb, column) - before


@inline
def _halves(lanes: Lanes) -> tuple[Lanes, Lanes]:
    """Both are signed."""
    low = convert(lanes, np.int32)
    return low, (lanes - convert(low, np.int64)) >> splat(_HALF_BITS)


@kernel
def _subtract(
    work: Work, aggregation: Aggregation, versions: Versions, senders: Int64s, rows: DifferenceRows
) -> None:
    columns = rows.low.shape[1] // aggregation.limbs
    for some in claims(work):
        for i in some:
            prefetch(versions.slots, senders[i])
        for i in range(some.start - _SENDERS_AHEAD, some.stop):
            later = senders[min(i + _SENDERS_AHEAD, some.stop - 1)]
            for line in range(0, columns * size_of(aggregation.identity), CACHE_LINE_BYTES):
                prefetch_near(address_of(versions.rows, later) + line)
                prefetch_near(published_address(versions, later) + line)
            if i < some.start or senders[i] == 0:
                continue
            old = published_address(versions, senders[i])
            new, union = address_of(versions.rows, senders[i]), splat(0)
            for limb in range(aggregation.limbs):
                for column in range(0, columns, LANES):
                    low, high = _halves(_difference(aggregation, old, new, limb, column))
                    stream_at(address_of(rows.low, i), limb * columns + column, low)
                    union = union | high
            rows.have_high[i] = any_lane(union != splat(0))
            for limb in range(aggregation.limbs * rows.have_high[i]):
                for column in range(0, columns, LANES):
                    _, high = _halves(_difference(aggregation, old, new, limb, column))
                    cell = limb * columns + column
                    stream_at(address_of(rows.high, i), cell, convert(high, np.int32))
    finish_streaming()


@inline
def _tally(queues: Queues, owner: int, run: int, tallies: Int32s, slots: Int64s) -> tuple[int, int]:
    """Count each slot's deltas, from this run on. Returns the run to go on with, and the slots."""
    words, starts, deltas, found = queues.words, queues.starts, 0, 0
    while run < len(starts):
        deltas += (starts[run, owner + 1] - starts[run, owner]) // queues.width
        if deltas > len(slots) - _DELTAS_AHEAD:
            break
        later = starts[min(run + 2, len(starts) - 1)]
        for at in range(later[owner], min(later[owner + 1], later[owner] + 512), 8):
            prefetch(words, at)
        at = starts[run, owner]
        while at < starts[run, owner + 1]:
            slot = np.uint64(words[np.uint64(at)] >> SLOT_SHIFT & FIELD_MASK)
            slots[np.uint64(found)] = slot
            found += tallies[slot] == 0
            tallies[slot] += 1
            at += queues.width
        run += 1
    return run, found


@inline
def _sort(queues: Queues, owner: int, runs: range, tallies: Int32s, space: _Space) -> None:
    """Given their tallies, which it clears."""
    words, end = queues.words, 0
    for i, slot in enumerate(space.slots):
        tallies[slot], end = end, end + tallies[slot]
        space.ends[i] = end
    for run in runs:
        at = queues.starts[run, owner]
        while at < queues.starts[run, owner + 1]:
            word, entry = words[np.uint64(at)], words[np.uint64(at + 1)]
            slot = np.uint64(word >> SLOT_SHIFT & FIELD_MASK)
            place = word >> UNDO_SHIFT & FIELD_MASK
            space.deltas[np.uint64(tallies[slot])] = place << NUMBER_SHIFT | entry & _BELOW_NUMBER
            tallies[slot] += 1
            at += queues.width
    for slot in space.slots:
        tallies[slot] = 0
    space.deltas[end : end + _DELTAS_AHEAD] = 0


@inline
def _first_column(aggregation: Aggregation, delta: int) -> int:
    offset = aggregation.offset_of[tag_of(delta)] if aggregation.has_offsets else 0
    return offset // size_of(aggregation.identity)  # type: ignore[no-any-return]


@inline
def _prefetch_difference(aggregation: Aggregation, rows: DifferenceRows, delta: int) -> None:
    place, words = delta >> NUMBER_SHIFT, rows.low.shape[1]
    first = place * words + _first_column(aggregation, delta)
    stop = first + (aggregation.width if aggregation.limbs == 1 else words)
    for word in range(first, stop, LANES):
        prefetch_near(address_of(rows.low, 0) + word * rows.low.itemsize)
    if rows.have_high[np.uint64(place)]:
        prefetch_wide(rows.high, place)


@inline
def _add_difference(
    aggregation: Aggregation,
    rows: DifferenceRows,
    delta: int,
    total: Int64s,
    state: sums.Sums,
    slot: int,
) -> None:
    """To the total. For several copies it might overflow that, and goes straight to the sums."""
    place, copies, width = delta >> NUMBER_SHIFT, delta & MAX_COPIES, aggregation.width
    relation, first = aggregation.relation_of[tag_of(delta)], _first_column(aggregation, delta)
    cell, has_high = relation * aggregation.limbs * width, rows.have_high[np.uint64(place)]
    if relation >= 0 and copies == 1 and aggregation.limbs == 1 and not has_high:
        for column in range(0, width, LANES):
            lanes = convert(load(rows.low, place, first + column), np.int64)
            store(total, 0, cell + column, load(total, 0, cell + column) + lanes)
        return
    for _ in range(aggregation.limbs * (relation >= 0)):
        for column in range(0, width, LANES):
            lanes = convert(load(rows.low, place, first + column), np.int64)
            if has_high:
                high = convert(load(rows.high, place, first + column), np.int64)
                lanes = lanes + (high << splat(_HALF_BITS))
            if copies == 1:
                store(total, 0, cell + column, load(total, 0, cell + column) + lanes)
            else:
                sums.add_copies(state, slot, cell + column, lanes, copies)
        cell, first = cell + width, first + rows.low.shape[1] // aggregation.limbs


@inline
def _add_up(receivers: Receivers, rows: DifferenceRows, space: _Space) -> int:
    """Apply sorted deltas, but not to hubs that will be scanned. Returns how many."""
    aggregation, marks, (deltas, slots, ends, total) = receivers.aggregation, receivers.marks, space
    state = sums.Sums(receivers.state.totals.sums, receivers.state.totals.carries)
    first = applied = 0
    for i, slot in enumerate(slots):
        prefetch_wide(state.low, slots[min(i + _RECEIVERS_AHEAD, len(slots) - 1)])
        while first < ends[i] and not is_member(marks.scanned, slot):
            stop = min(first + _ADDED_AT_ONCE, ends[i])
            for at in range(first, stop):
                _prefetch_difference(aggregation, rows, deltas[np.uint64(at + _DELTAS_AHEAD)])
                _add_difference(aggregation, rows, deltas[np.uint64(at)], total, state, slot)
            for cell in range(0, total.shape[1], LANES):
                sums.add_copies(state, slot, cell, load(total, 0, cell), 1)
                store(total, 0, cell, splat(0))
            sums.carry_up(aggregation, state, slot)
            first, applied = stop, applied + stop - first
        first = ends[i]
    return applied


@inline
def _mark_due(receivers: Receivers, space: _Space) -> None:
    """And charge them for their deltas."""
    first = 0
    for i, slot in enumerate(space.slots):
        include(receivers.marks.due, slot)
        if len(receivers.debts):
            receivers.debts[slot] += receivers.delta_cost * (space.ends[i] - first)
        first = space.ends[i]


@kernel
def apply_sorted(
    work: Work,
    receivers: Receivers,
    rows: DifferenceRows,
    tallies: Int32s,
    space: _Space,
    queues: Queues,
) -> int:
    """Returns how many deltas it applied."""
    applied = 0
    for owners in claims(work):
        run = 0
        while run < len(queues.starts):
            first, (run, count) = run, _tally(queues, owners.start, run, tallies, space.slots)
            found = _Space(space.deltas, space.slots[:count], space.ends, space.total)
            _sort(queues, owners.start, range(first, run), tallies, found)
            applied += _add_up(receivers, rows, found)
            _mark_due(receivers, found)
    return applied
