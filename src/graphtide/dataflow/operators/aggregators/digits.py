"""Sums of numbers that span many more bits than one word has, with no carries.

A term is cut into signed *digits* at fixed places, the largest first, and each place has an int64
sum of its own. Those depend on nothing but the terms, so a retraction cancels exactly. And since no
place ever affects another, the last can be dropped, as if they had never been kept.

    state   int64 [digits, LANES]
"""

import numpy as np

from graphtide.dataflow.operators.aggregators.messages import Cursor, Inbox, advance
from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import (
    LANES,
    PART,
    ROUNDER,
    Lanes,
    address_of,
    any_lane,
    convert,
    floating_point,
    load,
    load_part,
    multiply_add,
    splat,
    splat_like,
    store,
    store_at,
)
from graphtide.model.aggregation import DIGIT_BITS
from graphtide.protocol.arrays import Float64s, Int64s

BASE = 2.0**DIGIT_BITS

_BIAS = int(np.float64(ROUNDER).view(np.int64))


@inline
def add_to(state: Int64s, row: int, cell: int, digits: Lanes, copies: int) -> None:
    """Add to the sums of one place."""
    if copies != 1:  # seldom, and multiplying int64 lanes is slow
        digits = digits * splat(copies)
    store(state, row, cell, load(state, row, cell) + digits)


@inline
def split(term: Lanes, scale: float) -> tuple[Lanes, Lanes]:
    """The nearest multiple of 1 / `scale` as a *biased* digit, and exactly what remains."""
    rounder = splat_like(term, ROUNDER)
    shifted = multiply_add(term, splat_like(term, scale), rounder)
    rest = multiply_add(shifted - rounder, splat_like(term, -1 / scale), term)
    return convert(shifted, np.int64), rest


@inline
def minus_bias(count: int) -> Lanes:
    """Where a sum of so many biased digits starts."""
    return splat(-count * _BIAS)


@inline
def has_rest(union: Lanes) -> bool:
    """Given the union of some rests' bits. Negative zero does not count."""
    return any_lane(union << splat(1) != splat(0))  # type: ignore[no-any-return]


@inline
def add_up_fractions(
    fractions: Float64s, count: int, base: float, wanted: int, inbox: Inbox, cursor: Cursor
) -> Cursor:
    """Given a row with `count` sets of lanes, each of at most a half. Meanwhile it prefetches.

    The first three sets become the sums of the first three biased digits, as far as those are
    `wanted`. The fourth becomes the union of the rests, if more are.
    """
    row = address_of(fractions, 0)
    for part in range(0, LANES, PART):
        a = b = c = rests = splat_like(load_part(row, 0, np.int64(0)), 0.0)
        for i in range(count):
            cursor = advance(inbox, cursor)
            digit, rest = split(load_part(row, i * LANES + part, 0.0), base)
            a = a + digit
            if wanted > 1:
                digit, rest = split(rest, base * base)
                b = b + digit
                digit, rest = split(rest, base * base * base)
                c = c + digit
                if wanted > 3:
                    rests = rests | convert(rest, np.int64)
        store_at(row, part, a)
        store_at(row, part + LANES, b)
        store_at(row, part + 2 * LANES, c)
        store_at(row, part + 3 * LANES, rests)
    return cursor


@inline
def found_at(fractions: Float64s, column: int) -> Lanes:
    """What `add_up_fractions` has left there."""
    return convert(load(fractions, 0, column), np.int64)


@inline
def add(state: Int64s, row: int, cell: int, length: int, term: Lanes, copies: int) -> None:
    """Add copies of a term, of at most `BASE` / 2, to the `length` places from this cell on."""
    for place in range(cell, cell + length * LANES, LANES):
        digit, rest = split(term, 1.0)
        add_to(state, row, place, digit + minus_bias(1), copies)
        term = rest * splat(BASE)


@inline
def halves(state: Int64s, row: int, cell: int) -> tuple[Lanes, Lanes]:
    """Two float64 whose exact sum is that of one place."""
    sums = load(state, row, cell)
    high = floating_point(sums >> splat(32)) * splat(2.0**32)
    return high, floating_point(sums & splat(2**32 - 1))


@inline
def total(state: Int64s, row: int, cell: int, length: int) -> Lanes:
    """The sum of the terms, as float64."""
    summed = splat(0.0)
    for place in range(cell + (length - 1) * LANES, cell - 1, -LANES):
        high, low = halves(state, row, place)
        summed = summed * splat(1 / BASE) + (high + low)
    return summed
