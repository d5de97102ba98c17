"""Aggregating from scratch, from the mirrors that a worker holds. No scan needs the network.

A scan gives the same bits as any sequence of deltas. Its cost is one cache miss for each arc, so
entries are first copied, without holes, to one buffer, where rows can be prefetched far ahead.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.deltas import LOST, State, relation_of, segment_order
from graphtide.graph.blocks import MAX_COPIES, NUMBER_SHIFT, Blocks, order_of, start_of
from graphtide.model.compiling import inline, kernel
from graphtide.model.lanes import (
    LANES,
    Lanes,
    aligned_zeros,
    any_lane,
    load,
    maximum,
    prefetch,
    prefetch_row,
    splat,
    splat_like,
    store,
    times,
    where,
)
from graphtide.model.weights import Aggregation, floor_of, limb_of, sign_of
from graphtide.protocol.arrays import Floats, Int64s

_ROWS_AHEAD = 48
_SPANS_AHEAD = 6
_SPANS_AT_ONCE = 64
_CAREFUL_PASSES = 4


class Spans(NamedTuple):
    """Ranges of a pool, none longer than a short list, and the row that each one's result takes."""

    starts: Int64s
    stops: Int64s
    into: Int64s


class Totals(NamedTuple):
    """Where a scan leaves its results."""

    sums: Int64s  # [rows, sums width]
    peaks: Floats  # [rows, peaks width]
    counts: Int64s  # [rows, relations]


class _Strip(NamedTuple):
    """What `LANES` columns of peaks are the maxima of."""

    relation: int
    extreme: int
    column: int  # of the rows


def empty_totals(aggregation: Aggregation, rows: int) -> Totals:
    """Room for the results of a scan."""
    return Totals(
        aligned_zeros((rows, aggregation.sums_width), np.int64),
        aligned_zeros((rows, aggregation.peaks_width), aggregation.row_type),
        np.zeros((rows, aggregation.relations), np.int64),
    )


def scan_buffer(sources: Blocks) -> Int64s:
    """The working space that `scan` needs: where each span's entries end, then the entries."""
    cells = _SPANS_AT_ONCE + (_SPANS_AT_ONCE << sources.short_order) + _ROWS_AHEAD + 1
    return np.zeros(cells, np.int64)


@inline
def _collect(
    aggregation: Aggregation, relation: int, cells: Int64s, entries: Int64s, filled: int
) -> tuple[int, int]:
    """Append a relation's entries to `entries[:filled]`. Returns the new end, and their copies."""
    count = 0
    for entry in cells:
        entries[np.uint64(filled)] = entry
        copies = entry & MAX_COPIES if relation_of(aggregation, entry) == relation else 0
        filled += copies != 0
        count += copies
    return filled, count


@inline
def _tally(
    aggregation: Aggregation, entries: Int64s, span: range, rows: Floats, column: int, block: int
) -> tuple[Lanes, Lanes]:
    """Limb number `block` of the sum of the rows, and extreme number `block`."""
    top = len(aggregation.scales) - 1
    scale, sign = aggregation.scales[min(block, top)], sign_of(aggregation, block)
    total, peak = splat(0), floor_of(aggregation, block)
    for i in span:
        prefetch(
            rows, (entries[np.uint64(i + _ROWS_AHEAD)] >> NUMBER_SHIFT) * rows.shape[1] + column
        )
        entry = entries[np.uint64(i)]
        row, copies = load(rows, entry >> NUMBER_SHIFT, column), entry & MAX_COPIES
        total = total + times(limb_of(row, scale, block >= top), copies)
        peak = maximum(row * sign, peak)
    return total, peak


@inline
def _tally_all(
    aggregation: Aggregation,
    relation: int,
    entries: Int64s,
    span: range,
    rows: Floats,
    totals: Totals,
    into: int,
) -> None:
    width, limbs, extremes = aggregation.width, len(aggregation.scales), aggregation.extremes
    prefetch_row(totals.sums, into)
    prefetch_row(totals.peaks, into)
    for column in range(0, width, LANES):
        for block in range(max(limbs, extremes)):
            total, peak = _tally(aggregation, entries, span, rows, column, block)
            if block < limbs:
                store(totals.sums, into, (relation * limbs + block) * width + column, total)
            if block < extremes:
                store(totals.peaks, into, (relation * extremes + block) * width + column, peak)


@kernel
def scan(
    aggregation: Aggregation,
    pool: Int64s,
    spans: Spans,
    mirrored: Floats,
    totals: Totals,
    buffer: Int64s,
) -> None:
    """The sums, the peaks and the counts over each span's entries."""
    starts, stops, into = spans
    ends, entries = buffer[:_SPANS_AT_ONCE], buffer[_SPANS_AT_ONCE:]
    for group in range(0, len(starts), _SPANS_AT_ONCE):
        members = range(group, min(group + _SPANS_AT_ONCE, len(starts)))
        for relation in range(aggregation.relations):
            filled = 0
            for i in members:
                ahead = min(i + _SPANS_AHEAD, len(starts) - 1)
                for cell in range(starts[ahead], stops[ahead] + 7, 8):
                    prefetch(pool, cell)
                prefetch_row(totals.counts, into[ahead])
                cells = pool[starts[i] : stops[i]]
                filled, count = _collect(aggregation, relation, cells, entries, filled)
                ends[i - group], totals.counts[into[i], relation] = filled, count
            for i in range(min(filled, _ROWS_AHEAD)):
                prefetch_row(mirrored, entries[i] >> NUMBER_SHIFT)
            first = 0
            for i in members:
                span, first = range(first, ends[i - group]), ends[i - group]
                _tally_all(aggregation, relation, entries, span, mirrored, totals, into[i])


@inline
def _strip_at(aggregation: Aggregation, peaks_column: int) -> _Strip:
    block, column = peaks_column // aggregation.width, peaks_column % aggregation.width
    return _Strip(block // aggregation.extremes, block % aggregation.extremes, column)


@inline
def _peak_of(
    aggregation: Aggregation, strip: _Strip, pool: Int64s, head: int, cells: range, rows: Floats
) -> Lanes:
    """The peak over some of a hub's cells, and over those pushed beyond them by probing."""
    start, mask = start_of(head), (1 << order_of(head)) - 1
    for cell in cells:
        prefetch(rows, (pool[start + cell] >> NUMBER_SHIFT) * rows.shape[1] + strip.column)
    peak, sign = floor_of(aggregation, strip.extreme), sign_of(aggregation, strip.extreme)
    cell = cells.start
    while cell < cells.stop or pool[start + (cell & mask)]:
        entry = pool[start + (cell & mask)]
        raised = maximum(load(rows, entry >> NUMBER_SHIFT, strip.column) * sign, peak)
        peak = (
            raised if (entry != 0) & (relation_of(aggregation, entry) == strip.relation) else peak
        )
        cell += 1
    return peak


@kernel
def join_segments(
    state: State, sources: Blocks, mirrored: Floats, hubs: Int64s, totals: Totals
) -> None:
    """Set the hubs' aggregators and bounds from a scan of all their segments, in order."""
    aggregation, order, first = state.aggregation, segment_order(sources), 0
    for home in hubs:
        head = sources.heads[home]
        segments = 1 << (order_of(head) - order)
        for relation in range(aggregation.relations):
            state.counts[home, relation] = 0
            for row in range(first, first + segments):
                state.counts[home, relation] += totals.counts[row, relation]
        for column in range(0, state.sums.shape[1], LANES):
            total = splat(0)
            for row in range(first, first + segments):
                total = total + load(totals.sums, row, column)
            store(state.sums, home, column, total)
        for column in range(0, state.peaks.shape[1], LANES):
            strip, peak = _strip_at(aggregation, column), load(totals.peaks, first, column)
            for segment in range(segments):
                end = (segment + 1) << order
                bound = _peak_of(aggregation, strip, sources.pool, head, range(end, end), mirrored)
                bound = maximum(load(totals.peaks, first + segment, column), bound)
                store(state.bounds, (start_of(head) >> order) + segment, column, bound)
                peak = maximum(bound, peak)
            store(state.peaks, home, column, peak)
        first += segments


@inline
def _highest_bound(bounds: Floats, first: int, count: int, column: int) -> Lanes:
    highest = load(bounds, first, column)
    for row in range(first + 1, first + count):
        highest = maximum(load(bounds, row, column), highest)
    return highest


@kernel
def repair_hubs(state: State, sources: Blocks, mirrored: Floats, hubs: Int64s) -> int:
    """Find the hubs' lost maxima in the segments with the highest bounds. Returns how many it read.

    Reading a segment makes its bound exact. When many bounds turn out too high, one last pass reads
    every segment that could still win, so the cost never exceeds a scan of the whole list.
    """
    aggregation, order, segments_read = state.aggregation, segment_order(sources), 0
    for home in hubs:
        head = sources.heads[home]
        first, count = start_of(head) >> order, 1 << (order_of(head) - order)
        for column in range(0, state.peaks.shape[1], LANES):
            strip, peak = _strip_at(aggregation, column), load(state.peaks, home, column)
            lost = peak == splat_like(aggregation.floor, LOST)
            if not any_lane(lost):
                continue
            best = where(lost, floor_of(aggregation, strip.extreme), peak)
            for attempt in range(_CAREFUL_PASSES + 1):
                highest = _highest_bound(state.bounds, first, count, column)
                if not any_lane(lost & (highest > best)):
                    break
                for segment in range(count):
                    bound = load(state.bounds, first + segment, column)
                    may_win = lost & (bound > best)
                    leads = may_win & (bound == highest)
                    if any_lane(leads if attempt < _CAREFUL_PASSES else may_win):
                        cells = range(segment << order, (segment + 1) << order)
                        bound = _peak_of(aggregation, strip, sources.pool, head, cells, mirrored)
                        store(state.bounds, first + segment, column, bound)
                        best = maximum(bound, best)
                        segments_read += 1
            store(state.peaks, home, column, best)
    return segments_read
