"""Counting a partition's ends of edges, for `status`, in steps that do not grow with the graph."""

import numpy as np

from graphtide.graph.partition import Partition
from graphtide.graph.statistics import count_ends_at_hubs
from graphtide.graph.views import HUB, OWNED

_NUMBERS_IN_A_BLOCK = 1 << 20
_BLOCKS_AT_ONCE = 4  # for each core


class EdgeCounter:
    """Adds up the degrees of the owned vertices.

    Among several workers it reads heads and no list, so where a short list has merged the copies of
    an edge, they count once. Each call counts new blocks of numbers, and a few others again.
    """

    def __init__(self, graph: Partition) -> None:
        self._graph = graph
        self._by_block: dict[int, int] = {}  # by first number; the oldest count comes first

    def count(self) -> int:
        graph, counts = self._graph, self._by_block
        if graph.workers == 1:
            return graph.arc_count
        due = list(counts)[: _BLOCKS_AT_ONCE * graph.pool.cores]
        due += range(len(counts) * _NUMBERS_IN_A_BLOCK, len(graph.ids), _NUMBERS_IN_A_BLOCK)
        found = graph.pool.map(len(due), 1, lambda at: self._in_short_lists(due[at.start]))
        for first, ends in zip(due, found, strict=True):
            counts.pop(first, None)
            counts[first] = ends
        return sum(counts.values()) + count_ends_at_hubs(graph)

    def _in_short_lists(self, first: int) -> int:
        flags = self._graph.flags[first : first + _NUMBERS_IN_A_BLOCK]
        counted = first + np.flatnonzero((flags & (OWNED | HUB)) == OWNED)
        return int(self._graph.lists.lengths(counted).sum())
