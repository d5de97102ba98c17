"""The linear aggregators, sum and mean, as exact integer sums.

Each message is rounded to fixed point, so a retraction cancels exactly and order does not matter.
A term is under 2^51 and a vertex can have 2^32 of them, so a sum takes two words:

    low, carries   int64 [relations, limbs, width]      sum = carries * 2^62 + low

The low word is always from -2^61 to 2^61 - 1, so equal sums have equal bits. Ordinary sums never
carry. So the carries lie apart, where a delta does not fetch them, and are not written while they
are zero, so that their pages take no memory.

With two limbs a term that is small may go into the lower one whole, which halves the work. So
whoever changes such sums must then `carry_up`, after which equal sums have equal bits again.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators.aggregators.messages import (
    ArcMessage,
    Inbox,
    lanes_of,
    message_at,
    prefetch_next,
)
from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import (
    BIAS,
    LANES,
    ROUNDER,
    Lanes,
    any_lane,
    biased_fixed_point,
    convert,
    fixed_point,
    floating_point,
    load,
    multiply_add,
    prefetch_columns,
    rounded,
    size_of,
    splat,
    store,
)
from graphtide.model.aggregation import LIMB, Aggregation
from graphtide.protocol.arrays import Float64s, Int64s

_LIMBS_AT_ONCE = 4
_LOW_BITS = 62
_HALF_BITS = 32
_HALF_MASK = (1 << _HALF_BITS) - 1
_UPPER_BITS = _LOW_BITS - _HALF_BITS
_FEWEST_THAT_CARRY = (1 << _LOW_BITS - 1) // BIAS  # terms
_FINEST_WHOLE_SCALE = 2.0**48  # with which terms of up to 8 are small
_FRACTION_BITS = 52
_ROUNDER_BITS = int(np.float64(ROUNDER).view(np.int64))


class Sums(NamedTuple):
    """Both words, with a row for each vertex."""

    low: Int64s
    carries: Int64s


def state_width(aggregation: Aggregation) -> int:
    """The length of one vertex's state."""
    return aggregation.relations * aggregation.limbs * aggregation.width


@inline
def _cell(aggregation: Aggregation, relation: int, limb: int, column: int) -> int:
    return (relation * aggregation.limbs + limb) * aggregation.width + column


@inline
def term(aggregation: Aggregation, message: ArcMessage, limb: int, column: int) -> Lanes:
    """What some lanes add to one limb of a sum, plus `BIAS`. Below the top it is ±`LIMB` / 2."""
    lanes = lanes_of(aggregation, message, column)
    if limb == aggregation.limbs - 1:
        return top_term(aggregation, lanes)
    return _lower_term(lanes, aggregation.scales[np.uint64(limb)])


@inline
def _lower_term(lanes: Lanes, scale: float) -> Lanes:
    value = convert(lanes, np.float64)
    carried = rounded(value * splat(scale / LIMB))
    return biased_fixed_point(multiply_add(carried, splat(-LIMB / scale), value), scale)


@inline
def _add(state: Sums, row: int, cell: int, low: Lanes, carries: Lanes) -> None:
    low = load(state.low, row, cell) + low
    carry = (low + splat(1 << _LOW_BITS - 1)) >> splat(_LOW_BITS)
    if any_lane((carry | carries) != splat(0)):
        store(state.carries, row, cell, load(state.carries, row, cell) + carries + carry)
        low = low - (carry << splat(_LOW_BITS))
    store(state.low, row, cell, low)


@inline
def clear(aggregation: Aggregation, state: Sums, row: int) -> None:
    for cell in range(0, _cell(aggregation, aggregation.relations, 0, 0), LANES):
        store(state.low, row, cell, splat(0))
        if any_lane(load(state.carries, row, cell) != splat(0)):
            store(state.carries, row, cell, splat(0))


@inline
def prefetch_state(aggregation: Aggregation, state: Sums, row: int) -> None:
    prefetch_columns(state.low, row, _cell(aggregation, aggregation.relations, 0, 0))


@inline
def top_term(aggregation: Aggregation, lanes: Lanes) -> Lanes:
    """What a message's lanes add to the top limb, plus `BIAS`."""
    return biased_fixed_point(convert(lanes, np.float64), aggregation.top_scale)


@inline
def add_to_top(
    aggregation: Aggregation, state: Sums, row: int, relation: int, column: int, total: Lanes
) -> None:
    """Take in the sum of a run's terms."""
    _add(state, row, _cell(aggregation, relation, aggregation.limbs - 1, column), total, splat(0))


@inline
def may_add_whole(aggregation: Aggregation) -> bool:
    """Whether a layer has only sums, of two limbs, and usual terms fit the lower one."""
    only_sums = aggregation.functions is None and not aggregation.extremes
    return only_sums and aggregation.limbs == 2 and aggregation.scales[0] <= _FINEST_WHOLE_SCALE


@inline
def whole_term(lanes: Lanes, scale: float) -> Lanes:
    """What they add to both limbs together, plus `BIAS`. It is nonsense unless they `are_small`."""
    shifted = multiply_add(convert(lanes, np.float64), splat(scale), splat(ROUNDER))
    return convert(shifted, np.int64) - splat(_ROUNDER_BITS - BIAS)


@inline
def are_small(union: Lanes) -> bool:
    """Given the bits of some `whole_term`s together."""
    return not any_lane(union >> splat(_FRACTION_BITS) != splat(0))


@inline
def add_both_limbs(
    aggregation: Aggregation, state: Sums, row: int, relation: int, inbox: Inbox, run: range
) -> None:
    """Of a sum that has two, in one walk, so that fetching goes on all the time."""
    scale, is_hopeful = aggregation.scales[0], may_add_whole(aggregation)
    for column in range(0, aggregation.width, LANES):
        top = low = total = splat(-BIAS * len(run))
        union = splat(0)
        for i in range(run.start, run.stop * is_hopeful):
            prefetch_next(aggregation, inbox, i, column)
            whole = whole_term(lanes_of(aggregation, message_at(inbox, i), column), scale)
            total, union = total + whole, union | whole
        is_hopeful = is_hopeful and are_small(union)
        if is_hopeful:
            _add(state, row, _cell(aggregation, relation, 0, column), total, splat(0))
            continue
        for i in run:
            prefetch_next(aggregation, inbox, i, column)
            lanes = lanes_of(aggregation, message_at(inbox, i), column)
            top, low = top + top_term(aggregation, lanes), low + _lower_term(lanes, scale)
        _add(state, row, _cell(aggregation, relation, 0, column), low, splat(0))
        _add(state, row, _cell(aggregation, relation, 1, column), top, splat(0))


@inline
def carry_up(aggregation: Aggregation, state: Sums, row: int) -> None:
    """Where terms may have been added whole, leave the lower limb from 0 to `LIMB` - 1."""
    for relation in range(aggregation.relations if may_add_whole(aggregation) else 0):
        for column in range(0, aggregation.width, LANES):
            cell = _cell(aggregation, relation, 0, column)
            low, carries = load(state.low, row, cell), load(state.carries, row, cell)
            store(state.low, row, cell, low & splat(_HALF_MASK))
            if any_lane(carries != splat(0)):
                store(state.carries, row, cell, splat(0))
            upper = (low >> splat(_HALF_BITS)) + (carries << splat(_UPPER_BITS))
            _add(state, row, cell + aggregation.width, upper, splat(0))


@inline
def add_below_top(
    aggregation: Aggregation, state: Sums, row: int, relation: int, inbox: Inbox, run: range
) -> None:
    """It walks the run for every `LANES` columns, and meanwhile prefetches the next run."""
    done, limbs = 0, aggregation.limbs
    while size_of(aggregation.identity) == 8 and limbs - done > 2:  # float32 seldom has so many
        _add_lower_limbs(aggregation, state, row, relation, inbox, run, done)
        done = min(done + _LIMBS_AT_ONCE, limbs - 1)
    for limb in range(done, limbs - 1):
        for column in range(0, aggregation.width, LANES):
            total = splat(-BIAS * len(run))
            for i in run:
                prefetch_next(aggregation, inbox, i, column)
                total = total + term(aggregation, message_at(inbox, i), limb, column)
            _add(state, row, _cell(aggregation, relation, limb, column), total, splat(0))


@inline
def _add_lower_limbs(
    aggregation: Aggregation,
    state: Sums,
    row: int,
    relation: int,
    inbox: Inbox,
    run: range,
    first: int,
) -> None:
    """Several in one walk, from the `first` on, but not the top one. They are those of `term`."""
    down = splat(-LIMB)
    for column in range(0, aggregation.width, LANES):
        a = b = c = d = splat(0.0)
        for i in run:
            prefetch_next(aggregation, inbox, i, column)
            value = convert(lanes_of(aggregation, message_at(inbox, i), column), np.float64)
            value = value * splat(aggregation.scales[np.uint64(first)])
            low, second = rounded(value), rounded(value * splat(LIMB**-1))
            third, fourth = rounded(value * splat(LIMB**-2)), rounded(value * splat(LIMB**-3))
            a, b = a + multiply_add(second, down, low), b + multiply_add(third, down, second)
            c = c + multiply_add(fourth, down, third)
            d = d + multiply_add(rounded(value * splat(LIMB**-4)), down, fourth)
        for limb, total in enumerate((a, b, c, d), first):
            if limb < aggregation.limbs - 1:
                cell = _cell(aggregation, relation, limb, column)
                _add(state, row, cell, fixed_point(total, 1.0), splat(0))


@inline
def change(
    aggregation: Aggregation,
    state: Sums,
    row: int,
    relation: int,
    old: ArcMessage,
    new: ArcMessage,
    copies: int,
) -> None:
    for limb in range(aggregation.limbs):
        for column in range(0, aggregation.width, LANES):
            before = term(aggregation, old, limb, column) if old.row else splat(BIAS)
            after = term(aggregation, new, limb, column) if new.row else splat(BIAS)
            cell = _cell(aggregation, relation, limb, column)
            add_copies(state, row, cell, after - before, copies)


@inline
def add_copies(state: Sums, row: int, cell: int, difference: Lanes, copies: int) -> None:
    """Of a difference between terms. One copy may be as large as 2^61."""
    low, carries = difference, splat(0)
    if copies != 1:  # seldom, and multiplying int64 lanes is slow
        low, carries = _times(low, copies)
    _add(state, row, cell, low, carries)


@inline
def add_high_halves(state: Sums, row: int, cell: int, halves: Lanes) -> None:
    """A sum of terms' bits from the 32nd on."""
    low = (halves & splat((1 << _UPPER_BITS) - 1)) << splat(_HALF_BITS)
    _add(state, row, cell, low, halves >> splat(_UPPER_BITS))


@inline
def _times(lanes: Lanes, copies: int) -> tuple[Lanes, Lanes]:
    """The product's two words. The low one is from 0 to 2^62 - 1."""
    lower = (lanes & splat(_HALF_MASK)) * splat(copies)
    upper = (lanes >> splat(_HALF_BITS)) * splat(copies)
    upper = upper + (lower >> splat(_HALF_BITS) & splat(_HALF_MASK))
    low = (upper & splat((1 << _UPPER_BITS) - 1)) << splat(_HALF_BITS) | lower & splat(_HALF_MASK)
    return low, upper >> splat(_UPPER_BITS)


@inline
def merge(state: Sums, row: int, other: Sums, other_row: int) -> None:
    for cell in range(0, state.low.shape[1], LANES):
        low, carries = load(other.low, other_row, cell), load(other.carries, other_row, cell)
        _add(state, row, cell, low, carries)


@inline
def finish(
    aggregation: Aggregation,
    state: Sums,
    row: int,
    relation: int,
    count: int,
    staged: Float64s,
    into: int,
    at: int,
) -> int:
    """Write the sum and then the mean, as far as they are wanted, from column `at` on."""
    width = aggregation.width
    for column in range(0, width if aggregation.limbs else 0, LANES):
        total, scale = splat(0.0), aggregation.scales[0]
        for limb in range(aggregation.limbs - 1, -1, -1):
            cell = _cell(aggregation, relation, limb, column)
            low = load(state.low, row, cell)
            upper, lower = low >> splat(_HALF_BITS), floating_point(low & splat(_HALF_MASK))
            if count >= _FEWEST_THAT_CARRY:
                upper = upper + (load(state.carries, row, cell) << splat(_UPPER_BITS))
            value = multiply_add(floating_point(upper), splat(2.0**_HALF_BITS), lower)
            total = multiply_add(total, splat(LIMB), value)
        if aggregation.has_sum:
            store(staged, into, at + column, total * splat(1 / scale))
        if aggregation.has_mean:
            mean = total * splat(1 / (max(count, 1) * scale))
            store(staged, into, at + aggregation.has_sum * width + column, mean)
    return at + (aggregation.has_sum + aggregation.has_mean) * width
