"""The aggregators var and std, from the exact sums of the messages and of their squares.

    state   int64 [relations, width / LANES, first moment's digits + second moment's, LANES]

A message is rounded to fixed point once, and squared without rounding. The difference of the two
moments is then taken in pairs of float64, which hold 106 bits. So nothing is lost to cancellation:
equal messages have no variance to speak of, however large they are.
"""

import numpy as np

from graphtide.dataflow.operators.aggregators import digits
from graphtide.dataflow.operators.aggregators.digits import BASE
from graphtide.dataflow.operators.aggregators.messages import ArcMessage, lanes_of
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    LANES,
    Lanes,
    load,
    maximum,
    multiply_add,
    rounded,
    splat,
    square_root,
    store_at,
    where,
)
from graphtide.model.aggregation import Aggregation, Functions
from graphtide.protocol.arrays import Int64s

CUTOFF = 1e-5  # PyG's std is 0 where the variance is no larger


def state_width(aggregation: Aggregation, functions: Functions) -> int:
    """The length of one vertex's state."""
    length = functions.first_moment.length + functions.second_moment.length
    return aggregation.relations * aggregation.width * length


@inline
def _cells(
    aggregation: Aggregation, functions: Functions, relation: int, column: int
) -> tuple[int, int]:
    """Where the two moments of these lanes begin."""
    first, second = functions.first_moment.length, functions.second_moment.length
    cell = (relation * aggregation.width + column) * (first + second)
    return cell, cell + first * LANES


@kernel
def add(
    aggregation: Aggregation,
    functions: Functions,
    state: Int64s,
    row: int,
    relation: int,
    message: ArcMessage,
    copies: int,
) -> None:
    """Negative copies retract."""
    first, second = functions.first_moment, functions.second_moment
    steps = BASE ** (first.length - 1)  # in a unit of the first digit
    for column in range(0, aggregation.width, LANES):
        term = rounded(lanes_of(aggregation, message, column) * splat(first.scale * steps))
        term, smaller = term * splat(1 / steps), term * splat(1 / (steps * BASE))
        square, error = _product(term, smaller)
        of_terms, of_squares = _cells(aggregation, functions, relation, column)
        digits.add(state, row, of_terms, first.length, term, copies)
        digits.add(state, row, of_squares, second.length, square, copies)
        digits.add(state, row, of_squares + LANES, second.length - 1, error * splat(BASE), copies)


@inline
def merge(state: Int64s, row: int, other: Int64s, other_row: int) -> None:
    for cell in range(0, state.shape[1], LANES):
        digits.add_to(state, row, cell, load(other, other_row, cell), 1)


@inline
def _product(a: Lanes, b: Lanes) -> tuple[Lanes, Lanes]:
    """As a pair: the rounded result, and exactly what that lacks."""
    return a * b, multiply_add(a, b, splat(0.0) - a * b)


@inline
def _sum(a: Lanes, b: Lanes) -> tuple[Lanes, Lanes]:
    """The same, by Knuth's method."""
    of_b = (a + b) - a
    return a + b, (a - ((a + b) - of_b)) + (b - of_b)


@inline
def _total(state: Int64s, row: int, cell: int, length: int) -> tuple[Lanes, Lanes]:
    """`digits.total`, as a pair."""
    high = low = splat(0.0)
    for place in range(cell + (length - 1) * LANES, cell - 1, -LANES):
        upper, lower = digits.halves(state, row, place)
        whole, first_error = _sum(upper, lower)
        high, second_error = _sum(high * splat(1 / BASE), whole)
        low = low * splat(1 / BASE) + (first_error + second_error)
    return _sum(high, low)


@kernel
def finish(
    aggregation: Aggregation,
    functions: Functions,
    state: Int64s,
    row: int,
    relation: int,
    count: int,
    target: int,
) -> int:
    """Write var and then std, as far as they are wanted, to an address. Returns their width."""
    first, second, width = functions.first_moment, functions.second_moment, aggregation.width
    factor, unit = splat(count * BASE), splat(1 / (max(count, 1) * first.scale))
    for column in range(0, width, LANES):
        of_terms, of_squares = _cells(aggregation, functions, relation, column)
        terms, terms_rest = _total(state, row, of_terms, first.length)
        squares, squares_rest = _total(state, row, of_squares, second.length)
        left, left_rest = _product(squares, factor)
        right, right_rest = _product(terms, terms)
        left_rest = multiply_add(squares_rest, factor, left_rest)
        right_rest = multiply_add(terms + terms, terms_rest, right_rest)
        variance = maximum((left - right) + (left_rest - right_rest), splat(0.0)) * unit * unit
        if functions.has_var:
            store_at(target, column, variance)
        if functions.has_std:
            deviation = where(variance > splat(CUTOFF), square_root(variance), splat(0.0))
            store_at(target, functions.has_var * width + column, deviation)
    return (np.int64(functions.has_var) + functions.has_std) * width  # type: ignore[return-value]
