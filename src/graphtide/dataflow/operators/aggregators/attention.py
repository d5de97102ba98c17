"""Attention: the sum of values weighted by the softmax of their logits, in any order.

The usual way subtracts the largest logit, so a new largest would round every term anew. Here
logits fall into fixed *bins*, each so wide that its weights are `digits.BASE` times the last one's.
Terms are counted relative to the *top* bin that has any. A new top then only moves every sum by
whole digits, and drops the last, which gives the very bits that counting anew would. This is Demmel
and Nguyen's reproducible summation, with integers in place of their floats.

    state   int64 [relations, heads, 1 + value width / LANES * digits, LANES]
            and for each relation the sums of the attributes, if a self loop takes their mean

A head's first lanes hold the digits of its weights' sum, its top, and how many logits are there.
When the last of those goes, the dropped digits would be needed again, so the vertex is scanned. So
it is when its own row changes. Logits from -10.7 to 10.7 share a bin. The self loop is in no state:
it is added at the end.
"""

import math
from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators.aggregators import digits
from graphtide.dataflow.operators.aggregators.digits import BASE, add_to
from graphtide.dataflow.operators.aggregators.logits import (
    Head,
    activated,
    head_of,
    logit_of,
    self_loop,
    value_of,
)
from graphtide.dataflow.operators.aggregators.messages import (
    ATTRIBUTE,
    ArcMessage,
    Inbox,
    message_at,
    tag_of,
)
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.functions import exp
from graphtide.kernels.lanes import (
    CACHE_LINE_BYTES,
    LANES,
    ROUNDER,
    Lanes,
    add_lanes,
    any_lane,
    convert,
    first_lanes,
    fixed_point,
    lane,
    lane_numbers,
    largest_lane,
    load,
    maximum,
    minimum,
    multiply_add,
    number_at,
    padded,
    prefetch_near,
    rounded,
    splat,
    store,
    store_at,
    where,
)
from graphtide.model.aggregation import (
    ATTENTION_DIGITS,
    DIGIT_BITS,
    LARGEST_WEIGHT,
    Aggregation,
    Functions,
)
from graphtide.protocol.arrays import Int64s

_BIN = math.log(BASE)
_HALF_BIN = _BIN / 2 + 0.5  # with room for the rounding of a huge logit's bin
_NO_LOGIT = -1e300
_TOP, _IN_TOP = LANES - 1, LANES - 2  # among a head's first lanes. The top is a float64's bits
_AHEAD = 2 * LANES  # messages
_PREFETCHED_BYTES = 2 * LANES * 8  # for each set of lanes that is added: a value's and a key's
_Cursor = tuple[int, int]  # the next message to prefetch, and the byte of its row
_FURTHEST = 16.0  # bins apart, beyond which the lower weight is as good as none


class _Run(NamedTuple):
    """Up to `LANES` messages of one source, with their weights for one head."""

    inbox: Inbox
    arcs: range
    weights: Lanes
    copies: int
    row_bytes: int  # to prefetch


@inline
def _whole_lanes(width: int) -> int:
    return (width + LANES - 1) & -LANES


@inline
def _head_cells(functions: Functions) -> int:
    return LANES + _whole_lanes(functions.value_width) * functions.first_moment.length


@inline
def _cell(functions: Functions, relation: int, head: int) -> int:
    """Where a head's state begins. That of the attributes is where another head's would be."""
    of_attributes = _whole_lanes(functions.attributes) * functions.second_moment.length
    of_relation = functions.heads * _head_cells(functions) + of_attributes
    return relation * of_relation + head * _head_cells(functions)


def state_width(aggregation: Aggregation, functions: Functions) -> int:
    """The length of one vertex's state."""
    of_head = LANES + padded(functions.value_width) * functions.first_moment.length
    of_attributes = padded(functions.attributes) * functions.second_moment.length
    return aggregation.relations * (functions.heads * of_head + of_attributes)


@inline
def _in_bins(logits: Lanes) -> tuple[Lanes, Lanes]:
    """Each logit's bin, and its weight within that, which is less than `LARGEST_WEIGHT`."""
    bins = rounded(logits * splat(1 / _BIN)) + splat(0.0)
    within = multiply_add(bins, splat(-_BIN), logits)
    return bins, exp(minimum(maximum(within, splat(-_HALF_BIN)), splat(_HALF_BIN)))


@inline
def _worth(bins: Lanes) -> Lanes:
    """`BASE ** bins`, for whole numbers within `_FURTHEST`."""
    exponents = multiply_add(bins, splat(np.float64(DIGIT_BITS)), splat(ROUNDER + 1023))
    return convert(convert(exponents, np.int64) << splat(52), np.float64)


@inline
def _top_of(state: Int64s, row: int, cell: int) -> float:
    return np.int64(state[row, cell + _TOP]).view(np.float64)


@inline
def _digits_between(higher: float, lower: float, length: int) -> int:
    """No more than there are, even where damage has made a top NaN."""
    return int(higher - lower) if higher - lower < length else length


@inline
def _raise_top(functions: Functions, state: Int64s, row: int, cell: int, top: float) -> float:
    """Make the head's top at least this, and return it."""
    length, old = functions.first_moment.length, _top_of(state, row, cell)
    if state[row, cell + _IN_TOP] and top <= old:
        return old
    if state[row, cell + _IN_TOP]:
        shift = _digits_between(top, old, length)
        for digit in range(length - 1, -1, -1):
            is_kept = digit >= shift
            state[row, cell + digit] = state[row, cell + digit - shift] if is_kept else 0
            for at in range(LANES + digit * LANES, _head_cells(functions), length * LANES):
                moved = load(state, row, cell + at - shift * LANES) if is_kept else splat(0)
                store(state, row, cell + at, moved)
    state[row, cell + _TOP], state[row, cell + _IN_TOP] = np.float64(top).view(np.int64), 0
    return top


@inline
def _add_weights(
    functions: Functions, state: Int64s, row: int, cell: int, logits: Lanes, copies: int
) -> Lanes:
    """Returns the weights, in the unit that the values are to be multiplied by."""
    length, (bins, weights) = functions.first_moment.length, _in_bins(logits)
    top = _raise_top(functions, state, row, cell, largest_lane(bins))
    weights = weights * _worth(maximum(bins - splat(top), splat(np.float64(-length))))
    in_top = add_lanes(where(bins == splat(top), splat(1.0), splat(0.0)))
    state[row, cell + _IN_TOP] += copies * int(in_top)
    term = weights * splat(BASE / 2 / LARGEST_WEIGHT)
    for digit in range(length):
        state[row, cell + digit] += copies * int(add_lanes(rounded(term)))
        term = (term - rounded(term)) * splat(BASE)
    return weights * splat(functions.first_moment.scale)


@inline
def _prefetch_next(run: _Run, cursor: _Cursor) -> _Cursor:
    """A few lines at a time, whole row by whole row, so that memory works while the sums do."""
    ahead, offset = cursor
    if run.row_bytes == 0 or ahead >= run.arcs.stop + _AHEAD:
        return cursor
    for line in range(0, _PREFETCHED_BYTES, CACHE_LINE_BYTES):
        prefetch_near(run.inbox.rows[np.uint64(ahead)] + min(offset + line, run.row_bytes - 1))
    offset += _PREFETCHED_BYTES
    return (ahead, offset) if offset < run.row_bytes else (ahead + 1, 0)


@inline
def _term(functions: Functions, head: Head, run: _Run, i: int, column: int) -> Lanes:
    value = value_of(functions, head, message_at(run.inbox, i), column, ATTRIBUTE)
    return value * splat(lane(run.weights, i - run.arcs.start))


@inline
def _add_values(
    functions: Functions, head: Head, run: _Run, state: Int64s, row: int, cell: int, cursor: _Cursor
) -> _Cursor:
    """As `digits.add`, with the first digits in registers. Only a tiny term has any further."""
    length, down = functions.first_moment.length, splat(-BASE)
    for column in range(0, functions.value_width, LANES):
        a = b = c = d = splat(0.0)
        has_more = first_lanes(0)
        for i in run.arcs:
            cursor, term = _prefetch_next(run, cursor), _term(functions, head, run, i, column)
            first, second = rounded(term), rounded(term * splat(BASE))
            third, fourth = rounded(term * splat(BASE**2)), rounded(term * splat(BASE**3))
            a, b = a + first, b + multiply_add(first, down, second)
            c, d = c + multiply_add(second, down, third), d + multiply_add(third, down, fourth)
            has_more = has_more | (fourth != term * splat(BASE**3))
        at = cell + LANES + column * length
        for digit, summed in enumerate((a, b, c, d)):
            add_to(state, row, at + digit * LANES, fixed_point(summed, 1.0), run.copies)
        if length > ATTENTION_DIGITS and any_lane(has_more):
            for i in run.arcs:
                term = _term(functions, head, run, i, column) * splat(BASE**3)
                further, rest = at + ATTENTION_DIGITS * LANES, (term - rounded(term)) * splat(BASE)
                digits.add(state, row, further, length - ATTENTION_DIGITS, rest, run.copies)
    return cursor


@inline
def _add_attributes(
    functions: Functions, state: Int64s, row: int, cell: int, attributes: int, copies: int
) -> None:
    length, scale = functions.second_moment
    for column in range(0, functions.attributes, LANES):
        term = splat(0.0)
        for at in range(column, min(column + LANES, functions.attributes)):
            attribute = splat(number_at(attributes, at, ATTRIBUTE) * scale)
            term = where(lane_numbers() == splat(at - column), attribute, term)
        digits.add(state, row, cell + column * length, length, term, copies)


@inline
def _next_run(functions: Functions, inbox: Inbox, span: range) -> tuple[int, range]:
    """The first message's source, and up to `LANES` messages from there on that all have it."""
    sources, stop = functions.source_of, span.start + 1
    source = sources[tag_of(inbox.entries[span.start])]
    last = min(span.start + LANES, span.stop)
    while stop < last and sources[tag_of(inbox.entries[np.uint64(stop)])] == source:
        stop += 1
    return np.int64(source), range(span.start, stop)  # type: ignore[return-value]


@inline
def _logits_of(functions: Functions, head: Head, inbox: Inbox, arcs: range) -> Lanes:
    """One in each lane, so that they share the cost of an exponential."""
    logits = splat(0.0)
    for i in arcs:
        logit = logit_of(functions, head, message_at(inbox, i), ATTRIBUTE)
        logits = where(lane_numbers() == splat(i - arcs.start), splat(logit), logits)
    return where(first_lanes(len(arcs)), activated(functions, head, logits), splat(_NO_LOGIT))


@kernel
def add(
    functions: Functions,
    state: Int64s,
    row: int,
    relation: int,
    own: int,
    inbox: Inbox,
    span: range,
    copies: int,
    row_bytes: int,
) -> bool:
    """Take in messages, or with negative copies retract them. Says whether a top is left empty.

    Meanwhile it prefetches so many bytes of the rows that come next.
    """
    is_emptied, arcs = False, range(span.start, span.start)
    while arcs.stop < span.stop:
        source, arcs = _next_run(functions, inbox, range(arcs.stop, span.stop))
        cursor = arcs.start + _AHEAD, 0
        for number in range(functions.heads):
            head, cell = head_of(functions, source, number, own), _cell(functions, relation, number)
            logits = _logits_of(functions, head, inbox, arcs)
            weights = _add_weights(functions, state, row, cell, logits, copies)
            run = _Run(inbox, arcs, weights, copies, row_bytes)
            cursor = _add_values(functions, head, run, state, row, cell, cursor)
            if state[row, cell + _IN_TOP] == 0:
                state[row, cell + _TOP], is_emptied = 0, True
        if functions.second_moment.length:
            cell = _cell(functions, relation, functions.heads)
            for i in arcs:
                _add_attributes(functions, state, row, cell, inbox.attributes[i], copies)
    return is_emptied


@kernel
def merge(
    functions: Functions, state: Int64s, row: int, relation: int, other: Int64s, other_row: int
) -> None:
    """Take in another state of one relation."""
    length = functions.first_moment.length
    for head in range(functions.heads):
        cell = _cell(functions, relation, head)
        if other[other_row, cell + _IN_TOP] == 0:
            continue
        top = _top_of(other, other_row, cell)
        shift = _digits_between(_raise_top(functions, state, row, cell, top), top, length)
        state[row, cell + _IN_TOP] += 0 if shift else other[other_row, cell + _IN_TOP]
        for digit in range(shift, length):
            state[row, cell + digit] += other[other_row, cell + digit - shift]
            for at in range(LANES + digit * LANES, _head_cells(functions), length * LANES):
                add_to(state, row, cell + at, load(other, other_row, cell + at - shift * LANES), 1)
    of_attributes = _cell(functions, relation, functions.heads)
    for cell in range(of_attributes, _cell(functions, relation + 1, 0), LANES):
        add_to(state, row, cell, load(other, other_row, cell), 1)


@inline
def _stage_loop_attributes(
    functions: Functions,
    state: Int64s,
    row: int,
    cell: int,
    source: int,
    count: int,
    target: int,
) -> None:
    """Write them to an address."""
    length, scale = functions.second_moment
    for column in range(0, functions.attributes, LANES):
        summed = digits.total(state, row, cell + column * length, length)
        given = load(functions.loop_attributes, source, column)
        mean = summed * splat(1 / (max(count, 1) * scale))
        store_at(target, column, where(given != given, mean, given))


@inline
def _finish_head(
    functions: Functions,
    state: Int64s,
    row: int,
    cell: int,
    head: Head,
    loop: ArcMessage,
    target: int,
) -> None:
    """Write it to the row at `target`. The self loop may be none."""
    length, scale = functions.first_moment
    summed, of_loop = 0.0, 0.0
    for digit in range(length - 1, -1, -1):
        summed = summed / BASE + state[row, cell + digit]
    summed *= 2 * LARGEST_WEIGHT / BASE
    if loop.row:
        bins, weights = _in_bins(
            activated(functions, head, splat(logit_of(functions, head, loop, 0.0)))
        )
        above = bins - splat(_top_of(state, row, cell))
        above = minimum(maximum(above, splat(-_FURTHEST)), splat(_FURTHEST))
        of_loop = lane(weights * _worth(above), 0)
    share = 1 / (summed + of_loop) if summed + of_loop else 0.0
    for column in range(0, functions.value_width, LANES):
        value = digits.total(state, row, cell + LANES + column * length, length) * splat(1 / scale)
        if loop.row:
            value = multiply_add(
                value_of(functions, head, loop, column, 0.0), splat(of_loop), value
            )
        store_at(target, head.first_value + column, value * splat(share))


@kernel
def finish(
    functions: Functions,
    state: Int64s,
    row: int,
    relation: int,
    count: int,
    own: int,
    vertex_type: int,
    target: int,
) -> int:
    """Write the heads side by side from an address on. Returns how many columns that takes."""
    last_head = (functions.heads - 1) * functions.value_width
    width = _whole_lanes(last_head + _whole_lanes(functions.value_width))
    spare, source = target + 8 * width, -1
    if vertex_type < len(functions.loop_sources):
        source = functions.loop_sources[vertex_type, relation]
    cell = _cell(functions, relation, functions.heads)
    _stage_loop_attributes(functions, state, row, cell, max(source, 0), count, spare)
    loop = self_loop(functions, source, own, spare) if source >= 0 else ArcMessage(0, 0, 0)
    store_at(target, width - LANES, splat(0.0))
    for head in range(functions.heads):
        cell = _cell(functions, relation, head)
        _finish_head(
            functions, state, row, cell, head_of(functions, max(source, 0), head, own), loop, target
        )
    return width + _whole_lanes(functions.attributes)
