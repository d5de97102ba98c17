"""The selecting aggregators, max and min. A minimum is kept as the maximum of the negated messages.

    state   as the rows [relations, extremes, width]

Each `LANES` columns of it are a *strip*. A maximum cannot retract a message, so deltas need
`runners_up`.
"""

import numpy as np

from graphtide.dataflow.operators.aggregators.messages import (
    ArcMessage,
    Inbox,
    lanes_of,
    message_at,
)
from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import (
    LANES,
    Lanes,
    convert,
    load,
    maximum,
    prefetch_columns,
    splat,
    splat_like,
    store,
)
from graphtide.model.aggregation import Aggregation
from graphtide.protocol.arrays import Float64s, Floats


def state_width(aggregation: Aggregation) -> int:
    """The length of one vertex's state."""
    return aggregation.relations * aggregation.extremes * aggregation.width


@inline
def cell_of(aggregation: Aggregation, relation: int, extreme: int, column: int) -> int:
    """Where in the state these lanes are."""
    return (relation * aggregation.extremes + extreme) * aggregation.width + column


@inline
def identity_of(aggregation: Aggregation, extreme: int) -> Lanes:
    """The maximum of no messages.

    One that is down here cannot be lost, as is common after a ReLU.
    """
    return splat_like(aggregation.identity, -np.inf if extreme else aggregation.identity)


@inline
def candidate(aggregation: Aggregation, message: ArcMessage, extreme: int, column: int) -> Lanes:
    """What a message offers to a maximum."""
    lanes = lanes_of(aggregation, message, column)
    return lanes * splat_like(lanes, -1.0) if extreme else lanes


@inline
def clear(aggregation: Aggregation, state: Floats, row: int) -> None:
    for relation in range(aggregation.relations):
        for extreme in range(aggregation.extremes):
            for column in range(0, aggregation.width, LANES):
                cell = cell_of(aggregation, relation, extreme, column)
                store(state, row, cell, identity_of(aggregation, extreme))


@inline
def prefetch_state(aggregation: Aggregation, state: Floats, row: int) -> None:
    prefetch_columns(state, row, cell_of(aggregation, aggregation.relations, 0, 0))


@inline
def add_minima(
    aggregation: Aggregation, state: Floats, row: int, relation: int, inbox: Inbox, run: range
) -> None:
    """A scan finds the maxima in the same walk as the sums."""
    for column in range(0, aggregation.width if aggregation.extremes > 1 else 0, LANES):
        cell = cell_of(aggregation, relation, 1, column)
        largest = load(state, row, cell)
        for i in run:
            largest = maximum(candidate(aggregation, message_at(inbox, i), 1, column), largest)
        store(state, row, cell, largest)


@inline
def add(
    aggregation: Aggregation, state: Floats, row: int, relation: int, message: ArcMessage
) -> None:
    """Take in one message."""
    for extreme in range(aggregation.extremes):
        for column in range(0, aggregation.width, LANES):
            cell = cell_of(aggregation, relation, extreme, column)
            raise_to(state, row, cell, candidate(aggregation, message, extreme, column))


@inline
def raise_to(state: Floats, row: int, cell: int, lanes: Lanes) -> None:
    """Make one strip at least so high."""
    store(state, row, cell, maximum(lanes, load(state, row, cell)))


@inline
def merge(state: Floats, row: int, other: Floats, other_row: int) -> None:
    for cell in range(0, state.shape[1], LANES):
        raise_to(state, row, cell, load(other, other_row, cell))


@inline
def finish(
    aggregation: Aggregation,
    state: Floats,
    row: int,
    relation: int,
    count: int,
    staged: Float64s,
    into: int,
    at: int,
) -> int:
    """Write the maximum and then the minimum, as far as they are wanted, from column `at` on."""
    for extreme in range(aggregation.extremes):
        for column in range(0, aggregation.width, LANES):
            largest = load(state, row, cell_of(aggregation, relation, extreme, column))
            value = convert(largest, np.float64) * splat(-1.0 if extreme else 1.0)
            store(staged, into, at + column, value if count else splat(0.0))
        at += aggregation.width
    return at
