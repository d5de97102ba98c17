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
from typing import Any, NamedTuple

import numpy as np

from graphtide.dataflow.operators.aggregators import digits
from graphtide.dataflow.operators.aggregators.digits import BASE, add_to
from graphtide.dataflow.operators.aggregators.logits import (
    Head,
    activated,
    head_of,
    logit_in,
    products_of,
    self_loop,
    sum_of,
    value_of,
)
from graphtide.dataflow.operators.aggregators.messages import (
    ATTRIBUTE,
    Cursor,
    Inbox,
    message_at,
    tag_of,
)
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.functions import exp
from graphtide.kernels.lanes import (
    LANES,
    PART,
    ROUNDER,
    Lanes,
    add_lanes,
    any_lane,
    convert,
    first_lanes,
    lane,
    lane_numbers,
    largest_lane,
    load,
    maximum,
    minimum,
    multiply_add,
    number_at,
    on_stack,
    padded,
    prefetch_near,
    rounded,
    splat,
    stack_row,
    store,
    store_at,
    where,
)
from graphtide.model.aggregation import (
    ATTENTION_DIGITS,
    DIGIT_BITS,
    LARGEST_WEIGHT,
    Aggregation,
    Function,
    Functions,
)
from graphtide.protocol.arrays import Float64s, Int64s

_BIN = math.log(BASE)
_HALF_BIN = _BIN / 2 + 0.5  # with room for the rounding of a huge logit's bin
_NO_BIN = -1e300
_TOP, _IN_TOP = LANES - 1, LANES - 2  # among a head's first lanes. The top is a float64's bits
_LONGEST_RUN = 2 * LANES  # messages, whose rows should fit the first level of the cache
_HEADS_AT_ONCE = 8  # whose logits for a run fit a `stack_row`
_FURTHEST = 16.0  # bins apart, beyond which the lower weight is as good as none


class _Run(NamedTuple):
    """Some messages of one source to one receiver, and room for their logits, head by head."""

    inbox: Inbox
    first: int
    length: int
    source: int
    own: int
    bins: Float64s
    weights: Float64s
    factors: Float64s  # what the values are multiplied by


class _Target(NamedTuple):
    """The state that so many copies of a run are added to."""

    state: Int64s
    row: int
    relation: int
    copies: int


@inline
def _whole_lanes(width: int) -> int:
    return (width + LANES - 1) & -LANES


@inline
def _bundle_size(functions: Functions) -> int:
    """How many heads share their lanes. It divides `_HEADS_AT_ONCE`."""
    size, width = 1, max(functions.key_width, functions.value_width)
    while size < _HEADS_AT_ONCE and 2 * size * width <= LANES:
        size *= 2
    return size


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
def _weigh(functions: Functions, run: _Run, first_head: int, example: Any) -> None:
    """Set the bins and weights of up to `_HEADS_AT_ONCE` heads, which share the exponentials."""
    heads, size = min(_HEADS_AT_ONCE, functions.heads - first_head), _bundle_size(functions)
    filled, done = heads * run.length, 0
    store(run.weights, 0, filled & -LANES, splat(0.0))
    while done < heads:
        head, at = head_of(functions, run.source, first_head + done, run.own), done * run.length
        count = 1 if functions.function == Function.GAT else min(size, heads - done)
        if functions.function == Function.GAT:
            for i in range(run.length):
                message = message_at(run.inbox, run.first + i)
                run.weights[0, np.uint64(at + i)] = sum_of(functions, head, message, example)
        else:
            for i in range(run.length):
                message = message_at(run.inbox, run.first + i)
                products = products_of(functions, head, count, message, example)
                for place in range(count):
                    logit = logit_in(functions, products, place)
                    run.weights[0, np.uint64(at + place * run.length + i)] = logit
        done += count
    for at in range(0, filled, LANES):
        bins, weights = _in_bins(activated(functions, load(run.weights, 0, at)))
        store(run.bins, 0, at, bins)
        store(run.weights, 0, at, weights)


@inline
def _add_weights(functions: Functions, run: _Run, head: int, target: _Target) -> bool:
    """One head's, whose factors it sets. Says whether that leaves its top empty."""
    state, row, relation, copies = target
    first, cell = head % _HEADS_AT_ONCE * run.length, _cell(functions, relation, head)
    length, highest = functions.first_moment.length, splat(_NO_BIN)
    for at in range(0, run.length, LANES):
        bins = where(first_lanes(run.length - at), load(run.bins, 0, first + at), splat(_NO_BIN))
        highest = maximum(bins, highest)
    top = _raise_top(functions, state, row, cell, largest_lane(highest))
    for at in range(0, run.length, LANES):
        counts = where(first_lanes(run.length - at), splat(1.0), splat(0.0))
        above = where(counts > splat(0.0), load(run.bins, 0, first + at) - splat(top), splat(0.0))
        weights = where(counts > splat(0.0), load(run.weights, 0, first + at), splat(0.0))
        in_top = min(run.length - at, LANES)
        if any_lane(above != splat(0.0)):
            weights = weights * _worth(maximum(above, splat(np.float64(-length))))
            in_top = int(add_lanes(where(above == splat(0.0), counts, splat(0.0))))
        state[row, np.uint64(cell + _IN_TOP)] += copies * in_top
        store(run.factors, 0, first + at, weights * splat(functions.first_moment.scale))
        term = weights * splat(BASE / 2 / LARGEST_WEIGHT)
        for digit in range(length):
            state[row, np.uint64(cell + digit)] += copies * int(add_lanes(rounded(term)))
            if not any_lane(term != rounded(term)):
                break
            term = (term - rounded(term)) * splat(BASE)
    if state[row, cell + _IN_TOP]:
        return False
    state[row, cell + _TOP] = 0
    return True


@inline
def _prefetch_ends(run: _Run, row_bytes: int) -> None:
    """The last line of each of the next run's rows. Misses in the TLB overlap only in a burst."""
    ahead = run.first + _LONGEST_RUN
    for i in range(ahead, ahead + run.length if row_bytes else 0):
        prefetch_near(run.inbox.rows[np.uint64(i)] + row_bytes - 1)


@inline
def _term(functions: Functions, head: Head, heads: int, run: _Run, i: int, column: int) -> Lanes:
    at = head.number % _HEADS_AT_ONCE * run.length + i
    factors = splat(run.factors[0, np.uint64(at)])
    for place in range(1, heads):
        later = splat(run.factors[0, np.uint64(at + place * run.length)])
        factors = where(first_lanes(place * functions.value_width), factors, later)
    message = message_at(run.inbox, run.first + i)
    return value_of(functions, head, message, column, ATTRIBUTE) * factors


@inline
def _split_terms(
    functions: Functions, head: Head, heads: int, run: _Run, column: int, fractions: Float64s
) -> Lanes:
    """Set their fractions, and return the sum of their first digits."""
    wholes = digits.minus_bias(run.length)
    for i in range(run.length):
        whole, fraction = digits.split(_term(functions, head, heads, run, i, column), 1.0)
        store(fractions, 0, i * LANES, fraction)
        wholes = wholes + whole
    return wholes


@inline
def _add_values(
    functions: Functions, head: Head, heads: int, run: _Run, target: _Target, cursor: Cursor
) -> Cursor:
    """Of a bundle of so many heads. As `digits.add`, with the first digits in registers."""
    wanted, found, wholes = functions.first_moment.length - 1, stack_row(), stack_row()
    for column in range(0, functions.value_width, LANES):
        if heads == 1 and not functions.has_edge_values:  # compiled apart, with no inner loop
            summed = _split_terms(functions, head, 1, run, column, found)
        else:
            summed = _split_terms(functions, head, heads, run, column, found)
        store(wholes, 0, 0, convert(summed, np.float64))
        cursor = digits.add_up_fractions(found, run.length, BASE, wanted, run.inbox, cursor)
        for place in range(heads):
            one = head_of(functions, run.source, head.number + place, run.own)
            _keep_values(functions, one, run, target, column, wholes, found, place)
    return cursor


@inline
def _keep_values(
    functions: Functions,
    head: Head,
    run: _Run,
    target: _Target,
    column: int,
    wholes: Float64s,
    found: Float64s,
    place: int,
) -> None:
    """Add one head's part of its bundle's first digits. Only a tiny term has any further."""
    (state, row, relation, copies), length = target, functions.first_moment.length
    cell = _cell(functions, relation, head.number) + LANES + column * length
    is_own, further = first_lanes(functions.value_width - column), ATTENTION_DIGITS * LANES
    own, first = where(is_own, splat(-1), splat(0)), place * functions.value_width
    add_to(state, row, cell, digits.found_at(wholes, first) & own, copies)
    for at in range(0, further - LANES, LANES):
        summed = digits.found_at(found, first + at) + digits.minus_bias(run.length)
        add_to(state, row, cell + LANES + at, summed & own, copies)
    if digits.has_rest(digits.found_at(found, first + further - LANES) & own):
        for i in range(run.length):
            term = _term(functions, head, 1, run, i, column) * splat(BASE**3)
            rest = where(is_own, (term - rounded(term)) * splat(BASE), splat(0.0))
            digits.add(state, row, cell + further, length - ATTENTION_DIGITS, rest, copies)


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
def _next_run(functions: Functions, inbox: Inbox, first: int, stop: int) -> tuple[int, int]:
    """How many messages from the `first` on make a run, and their source."""
    sources, length, most = functions.source_of, 1, min(_LONGEST_RUN, stop - first)
    if len(functions.offsets) == 1:
        return most, 0
    source = sources[tag_of(inbox.entries[first])]
    while length < most and sources[tag_of(inbox.entries[np.uint64(first + length)])] == source:
        length += 1
    return length, np.int64(source)  # type: ignore[return-value]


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
    bins, weights, factors = stack_row(), stack_row(), stack_row()
    target = _Target(state, row, relation, copies)
    is_emptied, first, size = False, span.start, _bundle_size(functions)
    steps = (functions.heads + size - 1) // size * _whole_lanes(functions.value_width) // PART
    while first < span.stop:
        length, source = _next_run(functions, inbox, first, span.stop)
        run = _Run(inbox, first, length, source, own, bins, weights, factors)
        _prefetch_ends(run, row_bytes)
        cursor = Cursor(first + _LONGEST_RUN, 0, steps, row_bytes)
        for number in range(functions.heads):
            if number % _HEADS_AT_ONCE == 0:
                _weigh(functions, run, number, ATTRIBUTE)
            is_emptied |= _add_weights(functions, run, number, target)
            place = number & size - 1
            if place == size - 1 or number == functions.heads - 1:
                head = head_of(functions, source, number - place, own)
                cursor = _add_values(functions, head, place + 1, run, target, cursor)
        if functions.second_moment.length:
            cell = _cell(functions, relation, functions.heads)
            for i in range(first, first + length):
                _add_attributes(functions, state, row, cell, inbox.attributes[i], copies)
        first += length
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
    loop: _Run,
    target: int,
) -> None:
    """Write it to the row at `target`. The self loop, if there is one, has been weighed."""
    length, scale = functions.first_moment
    summed, of_loop = 0.0, 0.0
    for digit in range(length - 1, -1, -1):
        summed = summed / BASE + state[row, cell + digit]
    summed *= 2 * LARGEST_WEIGHT / BASE
    if loop.length:
        at = head.number % _HEADS_AT_ONCE
        above = splat(loop.bins[0, at] - _top_of(state, row, cell))
        above = minimum(maximum(above, splat(-_FURTHEST)), splat(_FURTHEST))
        of_loop = loop.weights[0, at] * lane(_worth(above), 0)
    share = 1 / (summed + of_loop) if summed + of_loop else 0.0
    for column in range(0, functions.value_width, LANES):
        value = digits.total(state, row, cell + LANES + column * length, length) * splat(1 / scale)
        if loop.length:
            own = value_of(functions, head, message_at(loop.inbox, 0), column, 0.0)
            own = where(first_lanes(functions.value_width - column), own, splat(0.0))
            value = multiply_add(own, splat(of_loop), value)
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
    message = self_loop(functions, max(source, 0), own, spare)
    inbox = Inbox(on_stack(0), on_stack(message.row), on_stack(message.attributes))
    bins, weights = stack_row(), stack_row()
    loop = _Run(inbox, 0, int(source >= 0), max(source, 0), own, bins, weights, weights)
    store_at(target, width - LANES, splat(0.0))
    for number in range(functions.heads):
        if number % _HEADS_AT_ONCE == 0:
            _weigh(functions, loop, number, 0.0)
        head = head_of(functions, loop.source, number, own)
        _finish_head(functions, state, row, _cell(functions, relation, number), head, loop, target)
    return width + _whole_lanes(functions.attributes)
