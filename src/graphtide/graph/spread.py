"""Vertices too large or too busy for one worker, and where their edges are kept instead.

The *spread list* only ever grows, and is the same for every replica. A vertex *outranks* those
listed after it, and all that are not listed. An edge is kept only by the owner of its outranked
end, in both directions, so the owner of a listed vertex holds none of its followers.

This is PowerGraph's vertex cut: each worker's list for a listed vertex is a *part* of the whole.

Listing a vertex moves no edge between workers, since the other end's owner has it already. And
whoever knows more of the list drops only edges that the other end keeps for good. So workers and
snapshots need not learn of a listing at the same position. That is also why none is ever undone.
"""

import numpy as np

from graphtide.graph.index import Index
from graphtide.protocol.arrays import Bools, Int64s

LONGEST_LIST = 1 << 15
UNLISTED = LONGEST_LIST  # as a rank

_FEW_WORKERS = 16


def giant_length(workers: int) -> int:
    """Beyond how many distinct edges a vertex is to be listed.

    With few workers each mirrors most of the graph anyway, and there is little to gain.
    """
    return 1 << (24 if workers <= _FEW_WORKERS else 17)


class Seniority:
    """As much of the spread list as is known."""

    def __init__(self, ids: Int64s) -> None:
        self.ids = ids
        self._index = Index()
        self._ranks = np.full(len(ids) + 1, UNLISTED)
        self._ranks[self._index.add(ids)] = np.arange(len(ids))

    def __len__(self) -> int:
        return len(self.ids)

    def ranks(self, ids: Int64s) -> Int64s:
        """Each id's place in the list, or `UNLISTED`."""
        return self._ranks[self._index.find(ids)]

    def outranks(self, ids: Int64s, others: Int64s) -> Bools:
        """Where an edge between the two is not for the owner of the first to keep."""
        return self.ranks(ids) < self.ranks(others)
