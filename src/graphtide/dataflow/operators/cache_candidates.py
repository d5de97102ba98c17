"""The vertices that have been folded lately, and might be worth caching.

Nothing counts a vertex's folds, which would take memory for every vertex. Instead each fold
*nominates* it by chance, in proportion to the rows that it gathered. So on average a vertex is
nominated once its folds have cost `price` rows.
"""

from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.cells import Adjacency, length_of
from graphtide.kernels.atomics import fetch_add
from graphtide.kernels.compiling import inline
from graphtide.protocol.arrays import Int64s


class Nominees(NamedTuple):
    """Any thread adds to them. They are only hints, so some may be lost, stale or repeated."""

    listed: Int64s  # how many there would be with room for all, and then their numbers
    least_length: int
    price: int

    def take(self) -> Int64s:
        """Empty the list."""
        taken = self.listed[1 : 1 + self.listed[0]].copy()
        self.listed[0] = 0
        return taken


NOBODY = Nominees(np.zeros(1, np.int64), 1 << 62, 1)


@inline
def nominate(nominees: Nominees, lists: Adjacency, folded: Int64s, edition: int) -> None:
    """It overwrites `folded`. A vertex has another chance in each edition."""
    count = 0
    for vertex in folded:
        length = length_of(lists.heads[np.uint64(vertex)])
        chance = (vertex * 0x85EBCA6B + edition * 0x9E3779B1 & 0xFFFFFFFF) * nominees.price >> 32
        folded[np.uint64(count)] = vertex
        count += (length >= nominees.least_length) & (length > chance)
    if count:
        first = 1 + fetch_add(nominees.listed, 0, count)
        for i in range(min(count, len(nominees.listed) - first)):
            nominees.listed[first + i] = folded[i]
