"""Vertices too large or too busy for one worker, and where their edges are kept instead.

The *split list* is the same for every replica. A vertex *outranks* those listed after it, and all
that are not listed. An edge is kept only by the owner of its outranked end, in both directions, so
the owner of a listed vertex holds none of its followers.

This is PowerGraph's vertex cut: each worker's list for a listed vertex is a *part* of the whole.

Listing a vertex moves no edge between workers, since the other end's owner has it already. And
whoever knows more of the list drops only edges that the other end keeps for good. So workers and
snapshots need not learn of a listing at the same position.

Taking a vertex off is made just as safe by doing it in two steps. First it is marked as *leaving*.
It stays split, but its owner *gathers* a copy of all its edges, keeps that up to date, and puts it
in snapshots. Only when no older snapshot counts is it taken off, which again moves no edge.
"""

from typing import NamedTuple, Self

import numpy as np

from graphtide.graph.columns import places_in
from graphtide.graph.index import Index
from graphtide.protocol.arrays import Bools, Int64s

LONGEST_LIST = 1 << 15
UNLISTED = LONGEST_LIST  # as a rank
EDITS_SHIFT = 16  # in a version

_FEW_WORKERS = 16
_NONE = np.zeros(0, np.int64)


class Outdated(Exception):
    """A graph lacks the edges of a vertex that has left the list. A later snapshot has them."""


def giant_length(workers: int) -> int:
    """Beyond how many distinct edges a vertex is to be listed.

    With few workers each mirrors most of the graph anyway, and there is little to gain.
    """
    return 1 << (24 if workers <= _FEW_WORKERS else 17)


def are_among(ids: Int64s, others: Int64s) -> Bools:
    """As `np.isin`, which would hash ids that outsiders choose, with no key."""
    return places_in(np.sort(others), ids)[1]


class SplitList(NamedTuple):
    """The list at one time. Packed, it is its ids, and after an edit some negative numbers too,
    which its `serials` follow."""

    ids: Int64s = _NONE
    leaving: Int64s = _NONE
    edits: int = 0  # counts all changes but appending
    is_gathered: bool = False  # only of a graph: whether it has all edges of those leaving
    first_serials: Int64s = _NONE  # see `serials`

    @classmethod
    def unpack(cls, packed: Int64s) -> Self:
        """The reverse of `pack`."""
        ids, rest = np.split(packed, [np.append(packed < 0, True).argmax()])
        notes = ~rest[rest < 0]
        edits, is_gathered = divmod(int(notes[:1].sum()), 2)
        return cls(ids.copy(), notes[1:], edits, bool(is_gathered), rest[rest >= 0][: len(ids)])

    def pack(self) -> Int64s:
        """As one array."""
        notes = np.append(2 * self.edits + self.is_gathered, self.leaving)
        return np.concatenate([self.ids, ~notes, self.first_serials] if self.edits else [self.ids])

    @property
    def version(self) -> int:
        """It rises with every change."""
        return self.edits << EDITS_SHIFT | len(self.ids)

    @property
    def serials(self) -> Int64s:
        """For each id, the version that listing it gave the list, so no two listings share one.

        Snapshots name a listing by this, and so do not keep the id of a vertex that was removed.
        """
        others = np.arange(len(self.first_serials), len(self.ids)) + 1
        return np.append(self.first_serials, others)

    def with_vertices(self, ids: Int64s) -> Self:
        """Append those of the distinct ids that are new, while there is room. None is to leave."""
        new = ids[~are_among(ids, self.ids)][: LONGEST_LIST - len(self.ids)]
        serials = np.append(self.serials, self.version + 1 + np.arange(len(new)))
        longer = self._replace(ids=np.append(self.ids, new), first_serials=serials)
        return longer.with_leaving(self.leaving[~are_among(self.leaving, ids)])

    def with_leaving(self, ids: Int64s) -> Self:
        """Those of these that are listed are leaving, and no others."""
        leaving = self.ids[are_among(self.ids, ids)]
        is_same = np.array_equal(leaving, self.leaving)
        return self if is_same else self._replace(leaving=leaving, edits=self.edits + 1)

    def without_leaving(self) -> Self:
        """Take off those that are leaving."""
        stays = ~are_among(self.ids, self.leaving)
        shorter = self._replace(ids=self.ids[stays], first_serials=self.serials[stays])
        return shorter.with_leaving(_NONE)

    def partial(self, is_owned: Bools) -> Int64s:
        """The serials of those owned vertices of which a graph with this list lacks some edges."""
        is_whole = are_among(self.ids, self.leaving) & self.is_gathered
        return self.serials[is_owned & ~is_whole]

    def departed(self, later: Self) -> Int64s:
        """The ids that a later list lacks, or has listed anew behind one that they outranked."""
        ranks = Ranks(self.ids).ranks(later.ids)
        are_in_order = (ranks != UNLISTED) & (np.diff(ranks, prepend=-1) > 0)
        return np.delete(self.ids, ranks[np.logical_and.accumulate(are_in_order)])

    def lacking(self, later: Self) -> Int64s:
        """The departed whose edges were not gathered."""
        departed = self.departed(later)
        return departed[~are_among(departed, self.leaving)] if self.is_gathered else departed


class Ranks:
    """The ranks of the ids in a split list."""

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
