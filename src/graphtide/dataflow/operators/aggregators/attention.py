"""Attention: the sum of values weighted by the softmax of their logits, in any order.

The usual way subtracts the largest logit, so a new largest would round every term anew. Here
logits fall into fixed *bins*, each so wide that its weights are `_BASE` times the last one's. A
term is rounded within its own bin, to two integer *digits* or more, whatever the other arcs are.

Digits are added up exactly, in *words*. Word 0 has the first digits of the *top* bin that has any
logit, word 1 their second digits and the first of the bin below, and so on. There is one more word
than a term has digits, and what falls beyond is dropped. So a new top only moves every sum by whole
words, which gives the very bits that counting anew would. See journal/attention-in-two-words.md.

    state   int64 [relations, heads, header + value width / LANES * words * 2 * LANES]
            and for each relation the sums of the attributes, if a self loop takes their mean

A word is a low half, from 0 to 2^31, and a high half. A head's header has its top, how many logits
are there, and the words of its weights' sum. When the last of those logits goes, what was dropped
would be needed again, so the vertex is scanned. So it is when its own row changes. Logits from
-17.3 to 17.3 share a bin. The self loop is in no state: it is added at the end.
"""

import math
from typing import NamedTuple

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from graphtide.dataflow.operators.aggregators import digits
from graphtide.dataflow.operators.aggregators.logits import (
    Head,
    activated,
    find_plain,
    head_of,
    logit_of,
    prefetch_values,
    self_loop,
    value_of,
    write_logits,
)
from graphtide.dataflow.operators.aggregators.messages import (
    ATTRIBUTE,
    RUN,
    ArcMessage,
    Inbox,
    message_at,
    tag_of,
    touch,
)
from graphtide.dataflow.operators.aggregators.terms import SECOND_ROUNDER, sum_digits
from graphtide.graph.adjacency.entries import COPY_BITS
from graphtide.kernels.compiling import inline, kernel, uncompiled
from graphtide.kernels.functions import exp
from graphtide.kernels.lanes import (
    LANES,
    ROUNDER,
    STACK_NUMBERS,
    Lanes,
    add_lanes,
    address_of,
    bits_of,
    count_bits,
    first_lanes,
    fixed_point,
    floating_point,
    lane_bits,
    lane_numbers,
    largest_lane,
    load,
    load_at,
    maximum,
    minimum,
    multiply_add,
    number_at,
    on_stack,
    padded,
    put_at,
    rounded,
    splat,
    stack_space,
    store,
    store_at,
    where,
)
from graphtide.model.aggregation import WORD_BITS, Aggregation, Functions
from graphtide.protocol.arrays import Int64s

_BASE = 2.0**WORD_BITS
_BIN = math.log(_BASE)
_MIDDLE_WEIGHT = math.sqrt(_BASE) * (1 - 2.0**-20)  # so no rounded term reaches `_BASE`
_ROUNDER_BITS = tuple(np.array([ROUNDER, SECOND_ROUNDER]).view(np.int64).tolist())
_HALF_BITS = 31  # a low half can be multiplied by 2^32 copies
_HALF_MASK = (1 << _HALF_BITS) - 1
_WORD = 2 * LANES  # cells, for `LANES` columns
_TOP, _IN_TOP, _WEIGHTS = range(3)  # in a header. The top is a float64's bits
_Sums = tuple[Lanes, Lanes, Lanes]  # of the first three digits
_NO_LOGIT = -1e300
_ARCS_AT_ONCE = RUN // 2  # so the rows that were prefetched last are not needed next
_HEADS_AT_ONCE = (STACK_NUMBERS - LANES) // _ARCS_AT_ONCE  # they share exponentials
_FURTHEST = 10.0  # bins apart, beyond which the lower weight is as good as none


class _Run(NamedTuple):
    """Some messages of one source. From `scales` on are addresses of float64."""

    inbox: Inbox
    arcs: range
    copies: int
    ahead: int  # each term fetches the same columns of the message so many later
    plain: int  # a bit for each, from `find_plain`
    scales: int
    bins: int  # for one head
    weights: int
    factors: int  # the weights, in the unit that the values are multiplied by


@inline
def _whole_lanes(width: int) -> int:
    return (width + LANES - 1) & -LANES


@inline
def _words(functions: Functions) -> int:
    return functions.first_moment.length + 1


@inline
def _word_at(functions: Functions, column: int, word: int) -> int:
    """Where in a head's state `LANES` columns have a word."""
    words = functions.first_moment.length + 1
    return ((_WEIGHTS + 2 * words + LANES - 1) & -LANES) + 2 * column * words + word * _WORD


@inline
def _cell(functions: Functions, relation: int, head: int) -> int:
    """Where a head's state begins. That of the attributes is where another head's would be."""
    of_head = _word_at(functions, _whole_lanes(functions.value_width), 0)
    of_attributes = _whole_lanes(functions.attributes) * functions.second_moment.length
    return relation * (functions.heads * of_head + of_attributes) + head * of_head


def state_width(aggregation: Aggregation, functions: Functions) -> int:
    """The length of one vertex's state."""
    of_head: int = uncompiled(_word_at)(functions, padded(functions.value_width), 0)
    of_attributes = padded(functions.attributes) * functions.second_moment.length
    return aggregation.relations * (functions.heads * of_head + of_attributes)


@inline
def _weigh(functions: Functions, bins: int, weights: int, count: int) -> None:
    """Replace the logits at `bins` by their bins, and write their weights there: 1 to `_BASE`."""
    for at in range(0, count, LANES):
        logits = where(first_lanes(count - at), load_at(bins, at, 0.0), splat(0.0))
        logits = activated(functions, logits)
        numbers = rounded(logits * splat(1 / _BIN)) + splat(0.0)
        within = multiply_add(numbers, splat(-_BIN), logits)  # beyond it only by rounding
        weight = exp(minimum(maximum(within, splat(-_BIN / 2)), splat(_BIN / 2)))
        store_at(bins, at, numbers)
        store_at(weights, at, weight * splat(_MIDDLE_WEIGHT))
    store_at(weights, _whole_lanes(count), splat(0.0))  # junk might be subnormal, which is slow


@inline
def _top_of(state: Int64s, row: int, cell: int) -> float:
    return np.int64(state[row, cell + _TOP]).view(np.float64)


@inline
def _words_between(higher: float, lower: float, words: int) -> int:
    """No more than there are, even where damage has made a top NaN."""
    return int(higher - lower) if 0 <= higher - lower < words else words


@inline
def _raise_top(functions: Functions, state: Int64s, row: int, cell: int, top: float) -> float:
    """Make the head's top at least this, and return it."""
    words, old = _words(functions), _top_of(state, row, cell)
    if state[row, cell + _IN_TOP] and top <= old:
        return old
    if state[row, cell + _IN_TOP]:
        shift = _words_between(top, old, words)
        for half in range(2 * words - 1, -1, -1):
            is_kept, at = half >= 2 * shift, cell + _WEIGHTS + half
            state[row, at] = state[row, at - 2 * shift] if is_kept else 0
            for column in range(0, functions.value_width, LANES):
                at = cell + _word_at(functions, column, 0) + half * LANES
                store(state, row, at, load(state, row, at - shift * _WORD) if is_kept else splat(0))
    state[row, cell + _TOP], state[row, cell + _IN_TOP] = np.float64(top).view(np.int64), 0
    return top


@inline
def _add_to_word(state: Int64s, row: int, cell: int, sums: Lanes, copies: int) -> None:
    high = load(state, row, cell + LANES)
    if copies != 1:  # seldom, and multiplying int64 lanes is slow
        high = high + (sums >> splat(_HALF_BITS)) * splat(copies)
        sums = (sums & splat(_HALF_MASK)) * splat(copies)
    low = load(state, row, cell) + sums
    store(state, row, cell, low & splat(_HALF_MASK))
    store(state, row, cell + LANES, high + (low >> splat(_HALF_BITS)))


@inline
def _add_to_weights(state: Int64s, row: int, cell: int, total: int, copies: int) -> None:
    """The same for a word of one number."""
    low = state[row, cell] + (total & _HALF_MASK) * copies
    state[row, cell] = low & _HALF_MASK
    state[row, cell + 1] += (total >> _HALF_BITS) * copies + (low >> _HALF_BITS)


@inline
def _bins_at(run: _Run, at: int) -> Lanes:
    if len(run.arcs) - at >= LANES:
        return load_at(run.bins, at, 0.0)
    return where(first_lanes(len(run.arcs) - at), load_at(run.bins, at, 0.0), splat(_NO_LOGIT))


@inline
def _first_digits(values: Lanes, weights: Lanes) -> tuple[Lanes, Lanes]:
    """Of their exact product, in the low bits of `ROUNDER` and of `SECOND_ROUNDER`."""
    first = multiply_add(values, weights, splat(ROUNDER))
    return first, multiply_add(values, weights, splat(ROUNDER + SECOND_ROUNDER) - first)


@inline
def _weight_digits(run: _Run, chosen: int) -> tuple[int, int]:
    """The sums of the chosen arcs' two, which are all of a float64 but its last two bits."""
    firsts = seconds = splat(0)
    for at in range(0, len(run.arcs), LANES):
        is_chosen = (splat(chosen >> at) & (splat(1) << lane_numbers())) != splat(0)
        weights = where(is_chosen, load_at(run.weights, at, 0.0), splat(0.0))
        first, second = _first_digits(weights, splat(1.0))
        firsts = firsts + bits_of(first) - splat(_ROUNDER_BITS[0])
        seconds = seconds + bits_of(second) - splat(_ROUNDER_BITS[1])
    return add_lanes(firsts), add_lanes(seconds)


@inline
def _term(
    functions: Functions, head: Head, run: _Run, chosen: int, column: int
) -> tuple[Lanes, Lanes]:
    """The values and the weight of the first of the arcs whose bits are set."""
    i = trailing_zeros(chosen)
    message = message_at(run.inbox, run.arcs.start + i)
    is_packed = functions.value_step != 0
    prefetch_values(head, run.inbox, run.arcs.start + i + run.ahead, column, is_packed)
    values = value_of(functions, head, message, column, ATTRIBUTE)
    return values, splat(number_at(run.factors, i, 0.0))


@inline
def _after_first_digits(values: Lanes, weights: Lanes, first: Lanes, second: Lanes) -> Lanes:
    """What is left of the product, in units of its third digit."""
    rest = multiply_add(values, weights, splat(ROUNDER) - first)
    return (rest - (second - splat(SECOND_ROUNDER))) * splat(_BASE * _BASE)


@inline
def _sum_first_digits(
    functions: Functions, head: Head, run: _Run, chosen: int, column: int
) -> _Sums:
    """The sums begin with minus all their terms' rounders, and wrap. Plain terms have no third."""
    rows, at = address_of(run.inbox.rows, run.arcs.start), head.first_value + column
    lists, plain = (rows, rows + 8 * run.ahead, run.factors), chosen & run.plain
    if functions.value_step:
        firsts, seconds = sum_digits(lists, 8 * head.values + 4 * at, plain, np.int32(0))
    else:
        firsts, seconds = sum_digits(lists, 8 * head.values + 8 * at, plain, 0.0)
    count = -count_bits(chosen)
    thirds = splat(count * _ROUNDER_BITS[0])
    firsts, seconds = firsts + thirds, seconds + splat(count * _ROUNDER_BITS[1])
    chosen &= ~plain
    while chosen:
        values, weight = _term(functions, head, run, chosen, column)
        first, second = _first_digits(values, weight)
        firsts, seconds = firsts + bits_of(first), seconds + bits_of(second)
        if functions.first_moment.length > 2:
            rest = _after_first_digits(values, weight, first, second)
            thirds = thirds + bits_of(rest + splat(ROUNDER))
        chosen &= chosen - 1
    return firsts, seconds, thirds


@inline
def _sum_further_digit(
    functions: Functions, head: Head, run: _Run, chosen: int, column: int, digit: int
) -> Lanes:
    total = splat(0)
    while chosen:
        values, weight = _term(functions, head, run, chosen, column)
        rest = _after_first_digits(values, weight, *_first_digits(values, weight))
        for _ in range(2, digit):
            rest = (rest - rounded(rest)) * splat(_BASE)
        total, chosen = total + fixed_point(rest, 1.0), chosen & chosen - 1
    return total


@inline
def _add_values(
    functions: Functions,
    head: Head,
    run: _Run,
    chosen: int,
    depth: int,
    state: Int64s,
    row: int,
    cell: int,
) -> None:
    """Those of the chosen arcs, whose bin is so deep below the top."""
    kept = min(functions.first_moment.length, _words(functions) - depth)
    for column in range(0, functions.value_width, LANES):
        firsts, seconds, thirds = _sum_first_digits(functions, head, run, chosen, column)
        at = cell + _word_at(functions, column, depth)
        used = where(first_lanes(functions.value_width - column), splat(-1), splat(0))
        _add_to_word(state, row, at, firsts & used, run.copies)
        if kept > 1:
            _add_to_word(state, row, at + _WORD, seconds & used, run.copies)
        for digit in range(2, kept):
            sums = thirds
            if digit > 2:
                sums = _sum_further_digit(functions, head, run, chosen, column, digit)
            _add_to_word(state, row, at + digit * _WORD, sums & used, run.copies)


@inline
def _add_head(
    functions: Functions, head: Head, run: _Run, state: Int64s, row: int, cell: int
) -> None:
    """First the top is found, and then each bin's terms are added."""
    count, highest, words = len(run.arcs), splat(_NO_LOGIT), _words(functions)
    for at in range(0, count, LANES):
        highest = maximum(highest, _bins_at(run, at))
        scaled = load_at(run.weights, at, 0.0) * splat(functions.first_moment.scale)
        store_at(run.factors, at, scaled * load_at(run.scales, at, 0.0))
    top, left = _raise_top(functions, state, row, cell, largest_lane(highest)), count
    for depth in range(words):
        chosen = 0
        for at in range(0, count, LANES):
            depths = splat(top) - load_at(run.bins, at, 0.0)
            chosen |= lane_bits(depths == splat(np.float64(depth))) << at
        chosen &= (1 << count) - 1
        if chosen == 0:
            continue
        state[row, cell + _IN_TOP] += 0 if depth else run.copies * count_bits(chosen)
        firsts, seconds = _weight_digits(run, chosen)
        at = cell + _WEIGHTS + 2 * depth
        _add_to_weights(state, row, at, firsts, run.copies)
        if depth + 1 < words:
            _add_to_weights(state, row, at + 2, seconds, run.copies)
        _add_values(functions, head, run, chosen, depth, state, row, cell)
        left -= count_bits(chosen)
        if left == 0:
            return
    for column in range(0, functions.value_width, LANES):  # since those left have no terms
        for i in run.arcs:
            prefetch_values(head, run.inbox, i + run.ahead, column, functions.value_step != 0)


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
    """The first message's source, and some messages from there on that all have it."""
    sources, last = functions.source_of, min(span.start + _ARCS_AT_ONCE, span.stop)
    if len(functions.offsets) == 1:
        return 0, range(span.start, last)
    source, stop = sources[tag_of(inbox.entries[span.start])], span.start + 1
    while stop < last and sources[tag_of(inbox.entries[np.uint64(stop)])] == source:
        stop += 1
    return np.int64(source), range(span.start, stop)  # type: ignore[return-value]


@inline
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

    Meanwhile it fetches so many bytes of later rows: first their keys, and then their values.
    """
    is_emptied, arcs = False, range(span.start, span.start)
    scales, bins, weights, factors = stack_space(), stack_space(), stack_space(), stack_space()
    ahead = _ARCS_AT_ONCE if row_bytes else 0
    while arcs.stop < span.stop:
        source, arcs = _next_run(functions, inbox, range(arcs.stop, span.stop))
        count, before_keys = len(arcs), 8 * (head_of(functions, source, 0, own).keys - 1)
        for i in range(arcs.start + RUN, arcs.stop + RUN if ahead else 0):
            touch(inbox.rows[np.uint64(i)] + before_keys, row_bytes - before_keys)
        store_at(scales, count & -LANES, splat(0.0))
        plain = find_plain(functions, head_of(functions, source, 0, own), inbox, arcs, scales)
        for first in range(0, functions.heads, _HEADS_AT_ONCE):
            heads = range(first, min(first + _HEADS_AT_ONCE, functions.heads))
            for number in heads:
                head = head_of(functions, source, number, own)
                logits = bins + 8 * count * (number - first)
                write_logits(functions, head, inbox, arcs, ahead, logits)
            _weigh(functions, bins, weights, count * len(heads))
            for number in heads:
                head, at = head_of(functions, source, number, own), 8 * count * (number - first)
                spaces = scales, bins + at, weights + at, factors
                run = _Run(inbox, arcs, copies, ahead, plain, *spaces)
                cell = _cell(functions, relation, number)
                _add_head(functions, head, run, state, row, cell)
                if state[row, cell + _IN_TOP] == 0:
                    state[row, cell + _TOP], is_emptied = 0, True
        if functions.second_moment.length:
            cell = _cell(functions, relation, functions.heads)
            for i in arcs:
                _add_attributes(functions, state, row, cell, inbox.attributes[i], copies)
    return is_emptied


@kernel
def add_one(
    functions: Functions,
    state: Int64s,
    row: int,
    relation: int,
    own: int,
    message: ArcMessage,
    copies: int,
) -> bool:
    """The same for one message."""
    entries = on_stack(message.tag << COPY_BITS)
    one = Inbox(entries, on_stack(message.row), on_stack(message.attributes))
    return add(functions, state, row, relation, own, one, range(1), copies, 0)


@kernel
def merge(
    functions: Functions, state: Int64s, row: int, relation: int, other: Int64s, other_row: int
) -> None:
    """Take in another state of one relation."""
    words = _words(functions)
    for head in range(functions.heads):
        cell = _cell(functions, relation, head)
        if other[other_row, cell + _IN_TOP] == 0:
            continue
        top = _top_of(other, other_row, cell)
        shift = _words_between(_raise_top(functions, state, row, cell, top), top, words)
        state[row, cell + _IN_TOP] += 0 if shift else other[other_row, cell + _IN_TOP]
        for word in range(words - shift):
            at = cell + _WEIGHTS + 2 * word
            state[row, at + 2 * shift + 1] += other[other_row, at + 1]
            _add_to_weights(state, row, at + 2 * shift, other[other_row, at], 1)
            for column in range(0, functions.value_width, LANES):
                at = cell + _word_at(functions, column, word)
                to = at + shift * _WORD
                digits.add_to(state, row, to + LANES, load(other, other_row, at + LANES), 1)
                _add_to_word(state, row, to, load(other, other_row, at), 1)
    of_attributes = _cell(functions, relation, functions.heads)
    for cell in range(of_attributes, _cell(functions, relation + 1, 0), LANES):
        digits.add_to(state, row, cell, load(other, other_row, cell), 1)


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
    of_loop: float,
    target: int,
) -> None:
    """Write it to the row at `target`. The self loop may be none, with a weight of 0."""
    words, summed = _words(functions), 0.0
    for at in range(cell + _WEIGHTS + 2 * words - 2, cell + _WEIGHTS - 1, -2):
        summed = summed * (1 / _BASE) + (state[row, at + 1] * 2.0**_HALF_BITS + state[row, at])
    share = 1 / (summed + of_loop) if summed + of_loop else 0.0
    of_words = splat(share / functions.first_moment.scale if summed else 0.0)
    for column in range(0, functions.value_width, LANES):
        value = splat(0.0)
        for word in range(words - 1, -1, -1):
            at = cell + _word_at(functions, column, word)
            low, high = load(state, row, at), load(state, row, at + LANES)
            whole = multiply_add(floating_point(high), splat(2.0**_HALF_BITS), floating_point(low))
            value = multiply_add(value, splat(1 / _BASE), whole)
        value = value * of_words
        if loop.row:
            own = value_of(functions, head, loop, column, 0.0)
            own = where(first_lanes(functions.value_width - column), own, splat(0.0))
            value = multiply_add(own, splat(of_loop * share), value)
        store_at(target, head.first_value + column, value)


@inline
def _worth(bins: float) -> float:
    """`_BASE ** bins`, for a whole number. Beyond `_FURTHEST` it changes no more."""
    exponent = int(min(_FURTHEST, max(-_FURTHEST, bins))) * WORD_BITS
    return np.int64(exponent + 1023 << 52).view(np.float64)


@inline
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
    before_last = (functions.heads - 1) * functions.value_width
    width = _whole_lanes(before_last + _whole_lanes(functions.value_width))
    spare, source, bins, weights = target + 8 * width, -1, stack_space(), stack_space()
    if vertex_type < len(functions.loop_sources):
        source = functions.loop_sources[vertex_type, relation]
    cell = _cell(functions, relation, functions.heads)
    _stage_loop_attributes(functions, state, row, cell, max(source, 0), count, spare)
    loop = self_loop(functions, source, own, spare) if source >= 0 else ArcMessage(0, 0, 0)
    store_at(target, width - LANES, splat(0.0))
    for first in range(0, functions.heads, LANES):
        heads = range(first, min(first + LANES, functions.heads))
        if loop.row:
            for number in heads:
                logit = logit_of(functions, head_of(functions, source, number, own), loop, 0.0)
                put_at(bins, number - first, logit)
            _weigh(functions, bins, weights, len(heads))
        for number in heads:
            cell, of_loop = _cell(functions, relation, number), 0.0
            if loop.row:
                above = number_at(bins, number - first, 0.0) - _top_of(state, row, cell)
                of_loop = number_at(weights, number - first, 0.0) * _worth(above)
            head = head_of(functions, max(source, 0), number, own)
            _finish_head(functions, state, row, cell, head, loop, of_loop, target)
    return width + _whole_lanes(functions.attributes)
