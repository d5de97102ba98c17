"""Aggregators: what a layer makes of the messages that arrive at a vertex.

This module joins the kinds, and counts messages. Kernels call only its functions, on a row of
`Totals`, and those of `runners_up`, through which a hub's maxima take deltas.

    clear    the state of no messages
    add      take in many messages, as a scan does
    change   take in, replace or retract one message, as a delta does, in all but the extrema
    merge    take in the state of another set of messages
    finish   write the aggregates, for the update step

All five must give the same bits in any order and grouping. That is what lets threads, segments and
workers divide a vertex's messages as they like, and lets deltas and scans stand in for each other.

| kind        | aggregates      | a delta costs O(width), and                                      |
|-------------|-----------------|------------------------------------------------------------------|
| `sums`      | sum, mean       | no more: it is linear, so a retraction cancels exactly           |
| `moments`   | var, std        | the same                                                         |
| `extrema`   | max, min        | a repair, if the holder of one and its runners-up have gone      |
| `attention` | GAT, GATv2, dot | a scan, if the receiver's row changed or its top logits went     |

A function that is given `functions` apart begins by asking whether that is None. Numba then does
not compile the rest for a layer that has none.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators.aggregators import attention, extrema, moments, sums
from graphtide.dataflow.operators.aggregators.messages import (
    RUN,
    WIDE_RUN,
    ArcMessage,
    Inbox,
    bytes_read,
    lanes_of,
    message_at,
    prefetch_next,
    prefetch_rows,
    tag_of,
)
from graphtide.graph.columns import Column
from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import (
    BIAS,
    LANES,
    address_of,
    maximum,
    prefetch_row,
    splat,
    store,
)
from graphtide.model.aggregation import Aggregation, Functions
from graphtide.protocol.arrays import Float64s, Floats, Int64s

DEGREE = -1  # the column of `counts` that has all arcs, whether or not they carry a message


class Totals(NamedTuple):
    """The state of all aggregators, with a row for each vertex or set of messages."""

    sums: Int64s
    carries: Int64s  # of the sums
    maxima: Floats
    digits: Int64s  # of `moments` or of `attention`
    counts: Int64s  # the messages of each relation, and then `DEGREE`


class TotalsTable:
    """Totals that can grow."""

    def __init__(self, aggregation: Aggregation, rows: int = 0) -> None:
        digits = 0
        if functions := aggregation.functions:
            digits = (attention if functions.heads else moments).state_width(aggregation, functions)
        self._columns = (
            Column(np.int64, sums.state_width(aggregation)),
            Column(np.int64, sums.state_width(aggregation)),
            Column(aggregation.row_type, extrema.state_width(aggregation)),
            Column(np.int64, digits),
            Column(np.int64, aggregation.relations + 1),
        )
        self.extend_to(rows)

    def extend_to(self, rows: int) -> None:
        """New rows must be cleared before they are used."""
        for column in self._columns:
            column.extend_to(rows)
        self.totals = Totals._make(column.array for column in self._columns)

    def shorten_to(self, rows: int) -> None:
        for column in self._columns:
            column.shorten_to(rows)
        self.extend_to(rows)


@inline
def relation_of(aggregation: Aggregation, entry: int) -> int:
    """The relation that an entry of a list belongs to, or -1."""
    return aggregation.relation_of[tag_of(entry)]  # type: ignore[no-any-return]


@inline
def _sums_of(totals: Totals) -> sums.Sums:
    return sums.Sums(totals.sums, totals.carries)


@inline
def prefetch_sums(aggregation: Aggregation, totals: Totals, row: int) -> None:
    """Start fetching what `change` needs to replace a message."""
    sums.prefetch_state(aggregation, _sums_of(totals), row)
    if aggregation.functions is not None:
        prefetch_row(totals.digits, row)


@inline
def clear(aggregation: Aggregation, totals: Totals, row: int) -> None:
    """Set a row to the state of no messages."""
    sums.clear(aggregation, _sums_of(totals), row)
    extrema.clear(aggregation, totals.maxima, row)
    if aggregation.functions is not None:
        for cell in range(0, totals.digits.shape[1], LANES):
            store(totals.digits, row, cell, splat(0))
    for relation in range(aggregation.relations + 1):
        totals.counts[row, relation] = 0


@inline
def add(
    aggregation: Aggregation,
    totals: Totals,
    row: int,
    relation: int,
    own: int,
    inbox: Inbox,
    span: range,
) -> None:
    """Take in these messages of one relation, once each, and prefetch the next ones' rows.

    `own` is the address of the row that the receiver itself sends.
    """
    totals.counts[row, relation] += span.stop - span.start
    first, length = span.start, WIDE_RUN if aggregation.width > LANES else RUN
    while first < span.stop:
        run = range(first, min(first + length, span.stop))
        first += length
        if aggregation.limbs == 2 and not aggregation.extremes and aggregation.functions is None:
            sums.add_both_limbs(aggregation, _sums_of(totals), row, relation, inbox, run)
            continue
        if aggregation.limbs or aggregation.extremes:
            _add_tops_and_maxima(aggregation, totals, row, relation, inbox, run)
        elif aggregation.width:
            prefetch_rows(inbox, range(run.start + RUN, run.stop + RUN), bytes_read(aggregation))
        sums.add_below_top(aggregation, _sums_of(totals), row, relation, inbox, run)
        extrema.add_minima(aggregation, totals.maxima, row, relation, inbox, run)
        _add_digits(aggregation.functions, aggregation, totals, row, relation, own, inbox, run)
    sums.carry_up(aggregation, _sums_of(totals), row)


@inline
def _add_tops_and_maxima(
    aggregation: Aggregation, totals: Totals, row: int, relation: int, inbox: Inbox, run: range
) -> None:
    """In one walk for every `LANES` columns, since the end of each is a mispredicted branch."""
    for column in range(0, aggregation.width, LANES):
        total, largest = splat(BIAS * (run.start - run.stop)), extrema.identity_of(aggregation, 0)
        for i in range(run.start, run.stop):
            prefetch_next(aggregation, inbox, i, column)
            lanes = lanes_of(aggregation, message_at(inbox, i), column)
            total, largest = total + sums.top_term(aggregation, lanes), maximum(lanes, largest)
        if aggregation.limbs:
            sums.add_to_top(aggregation, _sums_of(totals), row, relation, column, total)
        if aggregation.extremes:
            cell = extrema.cell_of(aggregation, relation, 0, column)
            extrema.raise_to(totals.maxima, row, cell, largest)


@inline
def _add_digits(
    functions: Functions | None,
    aggregation: Aggregation,
    totals: Totals,
    row: int,
    relation: int,
    own: int,
    inbox: Inbox,
    run: range,
) -> None:
    if functions is None:
        return
    if functions.heads:
        row_bytes = bytes_read(aggregation)
        attention.add(functions, totals.digits, row, relation, own, inbox, run, 1, row_bytes)
    elif functions.has_var or functions.has_std:
        for i in run:
            message = message_at(inbox, i)
            moments.add(aggregation, functions, totals.digits, row, relation, message, 1)


@inline
def change(
    aggregation: Aggregation,
    totals: Totals,
    row: int,
    relation: int,
    own: int,
    old: ArcMessage,
    new: ArcMessage,
    copies: int,
) -> bool:
    """Copies of one arc go from the old message to the new one. Either may be none.

    Says whether the state is now incomplete, and must be repaired from the vertex's list.
    """
    functions, is_lost = aggregation.functions, False
    if old.row == 0 or new.row == 0:
        totals.counts[row, relation] += copies if new.row else -copies
    sums.change(aggregation, _sums_of(totals), row, relation, old, new, copies)
    sums.carry_up(aggregation, _sums_of(totals), row)
    for message, signed in ((new, copies), (old, -copies)):  # so a top bin is not emptied between
        is_lost |= _change_digits(functions, aggregation, totals, row, own, message, signed)
    return is_lost


@inline
def _change_digits(
    functions: Functions | None,
    aggregation: Aggregation,
    totals: Totals,
    row: int,
    own: int,
    message: ArcMessage,
    copies: int,
) -> bool:
    if functions is None:
        return False
    relation, state = aggregation.relation_of[message.tag] + 0, totals.digits  # as an int64
    if message.row and functions.heads:
        is_emptied = attention.add_one(functions, state, row, relation, own, message, copies)
        return is_emptied and totals.counts[row, relation] > 0
    if message.row and (functions.has_var or functions.has_std):
        moments.add(aggregation, functions, state, row, relation, message, copies)
    return False


@inline
def merge(
    aggregation: Aggregation, totals: Totals, row: int, other: Totals, other_row: int
) -> None:
    """Take in the state of other messages to the same vertex."""
    sums.merge(_sums_of(totals), row, _sums_of(other), other_row)
    sums.carry_up(aggregation, _sums_of(totals), row)
    extrema.merge(totals.maxima, row, other.maxima, other_row)
    _merge_digits(aggregation.functions, totals, row, other, other_row)
    for relation in range(totals.counts.shape[1]):
        totals.counts[row, relation] += other.counts[other_row, relation]


@inline
def _merge_digits(
    functions: Functions | None, totals: Totals, row: int, other: Totals, other_row: int
) -> None:
    if functions is None:
        return
    if functions.heads:
        for relation in range(totals.counts.shape[1] - 1):
            attention.merge(functions, totals.digits, row, relation, other.digits, other_row)
    else:
        moments.merge(totals.digits, row, other.digits, other_row)


@inline
def finish(
    aggregation: Aggregation,
    totals: Totals,
    row: int,
    own: int,
    vertex_type: int,
    staged: Float64s,
    into: int,
) -> int:
    """Write each relation's aggregates to `staged[into]`. Returns how many columns they take."""
    functions, at = aggregation.functions, 0
    for relation in range(aggregation.relations):
        count = totals.counts[row, relation]
        at = sums.finish(aggregation, _sums_of(totals), row, relation, count, staged, into, at)
        at = extrema.finish(aggregation, totals.maxima, row, relation, count, staged, into, at)
        target = address_of(staged, into) + at * staged.itemsize
        at += _finish_digits(
            functions, aggregation, totals, row, relation, own, vertex_type, target
        )
        if aggregation.has_count:
            store(staged, into, at, splat(np.float64(count)))
            at += LANES
    return at


@inline
def _finish_digits(
    functions: Functions | None,
    aggregation: Aggregation,
    totals: Totals,
    row: int,
    relation: int,
    own: int,
    vertex_type: int,
    target: int,
) -> int:
    if functions is None:
        return 0
    state, count = totals.digits, totals.counts[row, relation]
    if functions.heads:
        return attention.finish(functions, state, row, relation, count, own, vertex_type, target)
    if functions.has_var or functions.has_std:
        return moments.finish(aggregation, functions, state, row, relation, count, target)
    return 0
