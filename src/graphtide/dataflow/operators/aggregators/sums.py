"""The linear aggregators, sum and mean, as exact integer sums.

Each message is rounded to fixed point, so a retraction cancels exactly and order does not matter.
A term is under 2^51 and a vertex can have 2^32 of them, so a sum takes two words:

    state   int64 [relations, limbs, width / LANES, 2, LANES]      sum = high * 2^32 + low

The low word is always from 0 to 2^32 - 1, so equal sums have equal bits.
"""

import numpy as np

from graphtide.dataflow.operators.aggregators.messages import (
    RUN,
    Inbox,
    Message,
    bytes_read,
    lanes_of,
    message_at,
)
from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import (
    BIAS,
    CACHE_LINE_BYTES,
    LANES,
    Lanes,
    biased_fixed_point,
    convert,
    fixed_point,
    floating_point,
    load,
    multiply_add,
    prefetch_at,
    rounded,
    size_of,
    splat,
    store,
)
from graphtide.model.aggregation import LIMB, Aggregation
from graphtide.protocol.arrays import Float64s, Int64s

_LIMBS_AT_ONCE = 4
_LOW_BITS = 32
_LOW_MASK = (1 << _LOW_BITS) - 1


def state_width(aggregation: Aggregation) -> int:
    """The length of one vertex's state."""
    return 2 * aggregation.relations * len(aggregation.scales) * aggregation.width


@inline
def _cell(aggregation: Aggregation, relation: int, limb: int, column: int) -> int:
    return 2 * ((relation * len(aggregation.scales) + limb) * aggregation.width + column)


@inline
def _term(aggregation: Aggregation, message: Message, limb: int, column: int) -> Lanes:
    """What some lanes add to one limb of a sum, plus `BIAS`. Below the top it is ±`LIMB` / 2."""
    value = convert(lanes_of(aggregation, message, column), np.float64)
    scale = aggregation.scales[np.uint64(limb)]
    if limb < len(aggregation.scales) - 1:
        carried = rounded(value * splat(scale / LIMB))
        value = multiply_add(carried, splat(-LIMB / scale), value)
    return biased_fixed_point(value, scale)


@inline
def _add(state: Int64s, row: int, cell: int, low: Lanes, high: Lanes) -> None:
    low = load(state, row, cell) + low
    store(state, row, cell, low & splat(_LOW_MASK))
    high = high + (low >> splat(_LOW_BITS))
    store(state, row, cell + LANES, load(state, row, cell + LANES) + high)


@inline
def clear(state: Int64s, row: int) -> None:
    for cell in range(0, state.shape[1], LANES):
        store(state, row, cell, splat(0))


@inline
def _prefetch_next(
    aggregation: Aggregation, inbox: Inbox, ahead: int, offset: int
) -> tuple[int, int]:
    """Fetch `LANES` columns of the row of message `ahead`, and say which come after them.

    It goes whole row by whole row: memory delivers consecutive lines much faster than others.
    """
    step = LANES * size_of(aggregation.identity)
    if aggregation.functions is None or aggregation.row_width:
        for line in range(0, step, CACHE_LINE_BYTES):
            prefetch_at(inbox.rows[np.uint64(ahead)] + offset + line)
    offset = offset + step if offset + step < bytes_read(aggregation) else 0
    return ahead + (offset == 0), offset


@inline
def add_run(
    aggregation: Aggregation, state: Int64s, row: int, relation: int, inbox: Inbox, run: range
) -> None:
    """It walks the run for every `LANES` columns, and meanwhile prefetches the next run."""
    done, limbs = 0, len(aggregation.scales)
    while size_of(aggregation.identity) == 8 and limbs - done > 2:  # float32 seldom has so many
        _add_lower_limbs(aggregation, state, row, relation, inbox, run, done)
        done = min(done + _LIMBS_AT_ONCE, limbs - 1)
    for limb in range(done, limbs):
        ahead, offset = run.start + RUN, 0
        for column in range(0, aggregation.width, LANES):
            total = splat(-BIAS * len(run))
            for i in run:
                ahead, offset = _prefetch_next(aggregation, inbox, ahead, offset)
                total = total + _term(aggregation, message_at(inbox, i), limb, column)
            _add(state, row, _cell(aggregation, relation, limb, column), total, splat(0))


@inline
def _add_lower_limbs(
    aggregation: Aggregation,
    state: Int64s,
    row: int,
    relation: int,
    inbox: Inbox,
    run: range,
    first: int,
) -> None:
    """Several in one walk, from the `first` on, but not the top one. They are those of `_term`."""
    ahead, offset, down = run.start + RUN, 0, splat(-LIMB)
    for column in range(0, aggregation.width, LANES):
        a = b = c = d = splat(0.0)
        for i in run:
            ahead, offset = _prefetch_next(aggregation, inbox, ahead, offset)
            value = convert(lanes_of(aggregation, message_at(inbox, i), column), np.float64)
            value = value * splat(aggregation.scales[np.uint64(first)])
            low, second = rounded(value), rounded(value * splat(LIMB**-1))
            third, fourth = rounded(value * splat(LIMB**-2)), rounded(value * splat(LIMB**-3))
            a, b = a + multiply_add(second, down, low), b + multiply_add(third, down, second)
            c = c + multiply_add(fourth, down, third)
            d = d + multiply_add(rounded(value * splat(LIMB**-4)), down, fourth)
        for limb, total in enumerate((a, b, c, d), first):
            if limb < len(aggregation.scales) - 1:
                cell = _cell(aggregation, relation, limb, column)
                _add(state, row, cell, fixed_point(total, 1.0), splat(0))


@inline
def change(
    aggregation: Aggregation,
    state: Int64s,
    row: int,
    relation: int,
    old: Message,
    new: Message,
    copies: int,
) -> None:
    for limb in range(len(aggregation.scales)):
        for column in range(0, aggregation.width, LANES):
            before = _term(aggregation, old, limb, column) if old.row else splat(BIAS)
            after = _term(aggregation, new, limb, column) if new.row else splat(BIAS)
            low, high = after - before, splat(0)
            if copies != 1:  # seldom, and multiplying int64 lanes is slow
                high = (low >> splat(_LOW_BITS)) * splat(copies)
                low = (low & splat(_LOW_MASK)) * splat(copies)
            _add(state, row, _cell(aggregation, relation, limb, column), low, high)


@inline
def merge(state: Int64s, row: int, other: Int64s, other_row: int) -> None:
    for cell in range(0, state.shape[1], 2 * LANES):
        _add(state, row, cell, load(other, other_row, cell), load(other, other_row, cell + LANES))


@inline
def finish(
    aggregation: Aggregation,
    state: Int64s,
    row: int,
    relation: int,
    count: int,
    staged: Float64s,
    into: int,
    at: int,
) -> int:
    """Write the sum and then the mean, as far as they are wanted, from column `at` on."""
    width = aggregation.width
    for column in range(0, width if len(aggregation.scales) else 0, LANES):
        total, scale = splat(0.0), aggregation.scales[0]
        for limb in range(len(aggregation.scales) - 1, -1, -1):
            cell = _cell(aggregation, relation, limb, column)
            low, high = load(state, row, cell), load(state, row, cell + LANES)
            value = multiply_add(floating_point(high), splat(2.0**_LOW_BITS), floating_point(low))
            total = multiply_add(total, splat(LIMB), value)
        if aggregation.has_sum:
            store(staged, into, at + column, total * splat(1 / scale))
        if aggregation.has_mean:
            mean = total * splat(1 / (max(count, 1) * scale))
            store(staged, into, at + aggregation.has_sum * width + column, mean)
    return at + (aggregation.has_sum + aggregation.has_mean) * width
