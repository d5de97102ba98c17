"""The order of arcs under `Keep(latest=k)`, in which the blocks of *ranked* lists keep their cells.

Of two arcs into one vertex, the later has the later time. Ties go to the higher id of the sender,
then the higher kind, then the higher attributes, the first of them first. The two arcs of a pair of
opposite edges, or of a self loop, may be equal in all that. Then the forward one is the later.
"""

from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.entries import TAG_BITS, Arc
from graphtide.graph.names import NO_COLLISIONS, outranks
from graphtide.graph.records import TAG_MASK
from graphtide.graph.retention.times import time_in_payload
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import number_at
from graphtide.protocol.arrays import Int32s, Int64s
from graphtide.protocol.schema import KINDS

TIME_WORDS = 2  # of a payload


class Rank(NamedTuple):
    """All of an arc that its place in the order depends on."""

    time: int
    sender: int  # an id
    tag: int
    attributes: int  # their address


class Ranking(NamedTuple):
    """What it takes to rank the cells of a list."""

    group_of: Int32s  # by tag
    ids: Int64s  # by number
    width: int  # of the attributes
    ties: Int64s = NO_COLLISIONS.ties  # as `outranks` takes them


UNRANKED = Ranking(np.zeros(0, np.int32), np.zeros(0, np.int64), -1)


@inline
def is_ranked(ranking: Ranking) -> bool:
    return ranking.width >= 0


@inline
def _sign(difference: int) -> int:
    return (difference > 0) - (difference < 0)


@inline
def compare(width: int, ties: Int64s, one: Rank, other: Rank) -> int:
    """1 if the first is the later, -1 if the other is, or 0. Each has `width` attributes."""
    if one.time != other.time:
        return 1 if one.time > other.time else -1
    if one.sender != other.sender:
        return 1 if outranks(ties, one.sender, other.sender) else -1
    kinds = (one.tag >> 1 & KINDS - 1) - (other.tag >> 1 & KINDS - 1)
    if kinds:
        return _sign(kinds)
    for column in range(width):
        own = number_at(one.attributes, column, np.float32(0))
        others = number_at(other.attributes, column, np.float32(0))
        if own != others:
            return 1 if own > others else -1
    return _sign(other.tag - one.tag)


@inline
def time_of_arc(ranking: Ranking, arc: Arc) -> int:
    return time_in_payload(arc.attributes, ranking.width + TIME_WORDS)


@inline
def compare_arcs(ranking: Ranking, one: Arc, other: Arc) -> int:
    """As `compare`, and 0 only for copies of one arc. Only a tie costs the cache misses of ids."""
    later = time_of_arc(ranking, one) - time_of_arc(ranking, other)
    if later or (one.key == other.key and ranking.width == 0):
        return _sign(later)
    return _break_tie(ranking, one, other)


@kernel
def _break_tie(ranking: Ranking, one: Arc, other: Arc) -> int:
    """A list that has not chosen since a replay may have numbers that were released, with no id."""
    ids, differ = ranking.ids, one.key != other.key
    first = Rank(0, ids[(one.key >> TAG_BITS) * differ], one.key & TAG_MASK, one.attributes)
    second = Rank(0, ids[(other.key >> TAG_BITS) * differ], other.key & TAG_MASK, other.attributes)
    return compare(ranking.width, ranking.ties, first, second) or _sign(one.key - other.key)
