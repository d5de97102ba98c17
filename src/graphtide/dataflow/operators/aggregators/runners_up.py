"""Runners-up, which let a hub's maxima take deltas.

A maximum cannot retract a message. So each lane has a *ranking*: up to three of the largest
messages, and a *floor* that no other exceeds. A message that reaches the floor is ranked, and one
that this pushes out raises the floor. Only when all three have left is the maximum *lost*. It is
then found again from the list, by `graphtide.dataflow.operators.segments`.

A lane's *gate* is at most its floor. A delta that stays below the gates reads nothing else here.

    maxima  as the rows [strips, LANES]      those of the totals
    others  as the rows [strips, 2, LANES]   the second and the third
    floors  as the rows [strips, LANES]
    gates   as the rows [strips, LANES]

A *lean* ranking has two places, and half the size. Its floor is raised to the second, so that one
number holds both. Then `others` has only a number for each strip, with a bit for each lane in which
a message is known to be at the floor. It is lost three times as often.

All but the maxima depend on the order of events, so nothing may compare or send them.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators.aggregators.extrema import candidate, cell_of, identity_of
from graphtide.dataflow.operators.aggregators.messages import ArcMessage
from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import (
    LANES,
    Lanes,
    any_lane,
    lane_bits,
    lane_numbers,
    load,
    maximum,
    minimum,
    prefetch_row,
    splat,
    splat_like,
    store,
    where,
)
from graphtide.model.aggregation import Aggregation
from graphtide.protocol.arrays import Floats

OTHERS = 2
PLACES = OTHERS + 2  # in a ranking, with the floor. Further copies of a message change nothing


class Rankings(NamedTuple):
    """With a row for each hub, or for each piece of one."""

    maxima: Floats
    others: Floats
    floors: Floats


class RunnersUp(NamedTuple):
    """Of `LANES` lanes. A vacant place has the identity."""

    first: Lanes
    second: Lanes
    third: Lanes
    floor: Lanes


@inline
def vacant(identity: Lanes) -> RunnersUp:
    """That of no messages."""
    return RunnersUp(identity, identity, identity, identity)


def others_width(maxima: int, *, is_lean: bool) -> int:
    """That of the `others` for so many."""
    return maxima // LANES if is_lean else OTHERS * maxima


@inline
def _is_lean(rankings: Rankings) -> bool:
    return rankings.others.shape[1] < rankings.maxima.shape[1]  # type: ignore[no-any-return]


@inline
def ranking_at(rankings: Rankings, row: int, cell: int) -> RunnersUp:
    """Given the cell of its maxima."""
    others, at = rankings.others, OTHERS * cell
    first, floor = load(rankings.maxima, row, cell), load(rankings.floors, row, cell)
    if _is_lean(rankings):
        bits, none = splat(np.int64(others[row, cell // LANES])), splat_like(floor, -np.inf)
        are_held = bits >> lane_numbers() & splat(1) != splat(0)
        return RunnersUp(first, where(are_held, floor, none), none, floor)
    return RunnersUp(first, load(others, row, at), load(others, row, at + LANES), floor)


@inline
def set_ranking(rankings: Rankings, row: int, cell: int, ranking: RunnersUp) -> None:
    """The reverse of `ranking_at`. A lean one forgets what it has no room for."""
    store(rankings.maxima, row, cell, ranking.first)
    if _is_lean(rankings):
        rankings.others[row, cell // LANES] = lane_bits(ranking.second >= ranking.floor)
        store(rankings.floors, row, cell, maximum(ranking.second, ranking.floor))
        return
    store(rankings.others, row, OTHERS * cell, ranking.second)
    store(rankings.others, row, OTHERS * cell + LANES, ranking.third)
    store(rankings.floors, row, cell, ranking.floor)


@inline
def prefetch_ranking(rankings: Rankings, row: int) -> None:
    for each in rankings:
        prefetch_row(each, row)


@inline
def lost_lanes(ranking: RunnersUp) -> Lanes:
    """A mask of those whose maximum is not known."""
    return ranking.floor > ranking.first


@inline
def ranked(ranking: RunnersUp, lanes: Lanes) -> RunnersUp:
    """With one more message."""
    first, lanes = maximum(lanes, ranking.first), minimum(lanes, ranking.first)
    second, lanes = maximum(lanes, ranking.second), minimum(lanes, ranking.second)
    third, lanes = maximum(lanes, ranking.third), minimum(lanes, ranking.third)
    return RunnersUp(first, second, third, maximum(lanes, ranking.floor))


@inline
def with_floor(ranking: RunnersUp, least: Lanes) -> RunnersUp:
    """With more messages, of which it is only known that none exceeds `least`."""
    return RunnersUp(ranking.first, ranking.second, ranking.third, maximum(least, ranking.floor))


@inline
def merged(ranking: RunnersUp, other: RunnersUp) -> RunnersUp:
    """That of the messages of both."""
    ranking = ranked(ranked(ranked(ranking, other.first), other.second), other.third)
    return with_floor(ranking, other.floor)


@inline
def trimmed(ranking: RunnersUp, identity: Lanes) -> RunnersUp:
    """Without the messages below the floor, which might change unseen behind the gate."""
    first, second, third, floor = ranking
    first, second = where(floor > first, identity, first), where(floor > second, identity, second)
    return RunnersUp(first, second, where(floor > third, identity, third), floor)


@inline
def _replaced(ranking: RunnersUp, before: Lanes, after: Lanes, identity: Lanes) -> RunnersUp:
    first, second, third, floor = ranking
    moves_up = before == first
    first, moves_up = where(moves_up, second, first), moves_up | (before == second)
    second, moves_up = where(moves_up, third, second), moves_up | (before == third)
    without = RunnersUp(first, second, where(moves_up, identity, third), floor)
    return ranked(without, where(floor > after, identity, after))


@inline
def _offered(aggregation: Aggregation, message: ArcMessage, extreme: int, column: int) -> Lanes:
    if message.row:
        return candidate(aggregation, message, extreme, column)
    return identity_of(aggregation, extreme)


@inline
def passes_a_gate(
    aggregation: Aggregation,
    gates: Floats,
    row: int,
    relation: int,
    old: ArcMessage,
    new: ArcMessage,
) -> bool:
    """Whether `change` must be given this delta."""
    passes = False
    for extreme in range(aggregation.extremes):
        for column in range(0, aggregation.width, LANES):
            before = _offered(aggregation, old, extreme, column)
            after = _offered(aggregation, new, extreme, column)
            gate = load(gates, row, cell_of(aggregation, relation, extreme, column))
            passes |= any_lane((maximum(before, after) >= gate) & (before != after))
    return passes


@inline
def change(
    aggregation: Aggregation,
    rankings: Rankings,
    row: int,
    relation: int,
    old: ArcMessage,
    new: ArcMessage,
    copies: int,
) -> bool:
    """Says whether a maximum of the relation is now lost. A later delta may restore it."""
    is_lost = False
    for extreme in range(aggregation.extremes):
        for column in range(0, aggregation.width, LANES):
            before = _offered(aggregation, old, extreme, column)
            after = _offered(aggregation, new, extreme, column)
            cell = cell_of(aggregation, relation, extreme, column)
            ranking = ranking_at(rankings, row, cell)
            for _ in range(min(copies, PLACES)):
                ranking = _replaced(ranking, before, after, identity_of(aggregation, extreme))
            set_ranking(rankings, row, cell, ranking)
            is_lost |= any_lane(lost_lanes(ranking))
    return is_lost


@inline
def raise_gates(
    aggregation: Aggregation, rankings: Rankings, gates: Floats, row: int, relation: int
) -> None:
    """To the floors."""
    first, stop = cell_of(aggregation, relation, 0, 0), cell_of(aggregation, relation + 1, 0, 0)
    for cell in range(first, stop, LANES):
        store(gates, row, cell, ranking_at(rankings, row, cell).floor)
