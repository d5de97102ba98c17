"""The selecting aggregators, max and min. A minimum is kept as the maximum of the negated messages.

    state   as the rows [relations, extremes, width]

A maximum cannot retract a message. When the one that holds it falls or leaves, that lane becomes
`LOST`, which absorbs all later deltas. It is found again once, at the end of the window, by
`bounds`.
"""

import numpy as np

from graphtide.dataflow.operators.aggregators.messages import Inbox, Message, lanes_of, message_at
from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import (
    LANES,
    Lanes,
    any_lane,
    convert,
    load,
    maximum,
    splat,
    splat_like,
    store,
    where,
)
from graphtide.model.aggregation import Aggregation
from graphtide.protocol.arrays import Float64s, Floats

LOST = np.inf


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
def candidate(aggregation: Aggregation, message: Message, extreme: int, column: int) -> Lanes:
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
def add_run(
    aggregation: Aggregation, state: Floats, row: int, relation: int, inbox: Inbox, run: range
) -> None:
    for extreme in range(aggregation.extremes):
        for column in range(0, aggregation.width, LANES):
            cell = cell_of(aggregation, relation, extreme, column)
            largest = load(state, row, cell)
            for i in run:
                largest = maximum(
                    candidate(aggregation, message_at(inbox, i), extreme, column), largest
                )
            store(state, row, cell, largest)


@inline
def change(
    aggregation: Aggregation, state: Floats, row: int, relation: int, old: Message, new: Message
) -> bool:
    """Says whether a lane was lost."""
    is_lost = False
    for extreme in range(aggregation.extremes):
        identity = identity_of(aggregation, extreme)
        for column in range(0, aggregation.width, LANES):
            before = candidate(aggregation, old, extreme, column) if old.row else identity
            after = candidate(aggregation, new, extreme, column) if new.row else identity
            cell = cell_of(aggregation, relation, extreme, column)
            largest = load(state, row, cell)
            falls = (before == largest) & (before > after)
            store(
                state, row, cell, where(falls, splat_like(largest, LOST), maximum(after, largest))
            )
            is_lost |= any_lane(falls)
    return is_lost


@inline
def merge(state: Floats, row: int, other: Floats, other_row: int) -> None:
    for cell in range(0, state.shape[1], LANES):
        store(state, row, cell, maximum(load(other, other_row, cell), load(state, row, cell)))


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
