"""Sums of numbers that span many more bits than one word has, with no carries.

A term is cut into signed *digits* at fixed places, the largest first, and each place has an int64
sum of its own. Those depend on nothing but the terms, so a retraction cancels exactly. And since no
place ever affects another, the last can be dropped, as if they had never been kept.

    state   int64 [digits, LANES]
"""

import numpy as np

from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import (
    LANES,
    ROUNDER,
    Lanes,
    convert,
    floating_point,
    load,
    splat,
    store,
)
from graphtide.model.aggregation import DIGIT_BITS
from graphtide.protocol.arrays import Int64s

BASE = 2.0**DIGIT_BITS


@inline
def add_to(state: Int64s, row: int, cell: int, digits: Lanes, copies: int) -> None:
    """Add to the sums of one place."""
    if copies != 1:  # seldom, and multiplying int64 lanes is slow
        digits = digits * splat(copies)
    store(state, row, cell, load(state, row, cell) + digits)


@inline
def add(state: Int64s, row: int, cell: int, length: int, term: Lanes, copies: int) -> None:
    """Add copies of a term, of at most `BASE` / 2, to the `length` places from this cell on."""
    for place in range(cell, cell + length * LANES, LANES):
        shifted = term + splat(ROUNDER)
        digit = convert(shifted, np.int64) - convert(splat(ROUNDER), np.int64)
        add_to(state, row, place, digit, copies)
        term = (term - (shifted - splat(ROUNDER))) * splat(BASE)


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
