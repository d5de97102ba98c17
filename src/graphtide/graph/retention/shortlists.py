"""The latest arcs of each long list, from which those that count are chosen without a scan.

In each group, a *shortlist* has all the stored arcs that are later than its *floor*, and none that
is older. Without a floor it has the whole group. Changes at or above the floor are applied to it as
they come. It is cut back once it has doubled, and filled again by a scan of the list only when
fewer than k are left. It starts with twice the root of the list's length to spare, so a giant of
25M arcs is scanned once for every 10,000 of its very latest that go with none coming. A scan
usually reads only the end of each leaf, so a flood of changes is not followed, but scanned for.
"""

from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.arcs import Arcs
from graphtide.graph.adjacency.entries import TAG_BITS
from graphtide.graph.adjacency.lists import Lists
from graphtide.graph.adjacency.ranking import Rank, Ranking, compare
from graphtide.graph.columns import Column
from graphtide.graph.records import TAG_MASK
from graphtide.graph.retention.recency import Selection, changes_to_latest
from graphtide.graph.retention.times import time_of
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import address_of, prefetch
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Bools, Float32s, Int32s, Int64s

_ARCS_AT_ONCE = 1 << 11
_LONGER = 2  # orders, than stored lists: most shortlists are then one block
_LONGEST_ORDER = 10
_AHEAD = 16


class _Floors(NamedTuple):
    """Each has a row for every shortlist and group."""

    are_set: Bools
    senders: Int64s  # ids, since a number may be released once the floor's own arc has gone
    tags: Int64s
    payloads: Float32s


class Shortlists:
    """Those of some of the `stored` lists. Each has a *place* in `lists`, which is never 0."""

    def __init__(self, stored: Lists, most: Int64s, pool: Pool) -> None:
        self.lists = stored.empty_like(min(stored.short_order + _LONGER, _LONGEST_ORDER))
        self.lists.ranking = stored.ranking
        self.places = Column(np.int32)  # by vertex
        self._stored, self._most, self._pool = stored, most, pool
        payloads = Column(np.float32, stored.adjacency.payload)
        self._columns = (Column(np.bool_), Column(np.int64), Column(np.int64), payloads)
        self._held = Column(np.int64)  # copies, by shortlist and group
        self._free = np.zeros(0, np.int64)
        self._extend_to(1)

    def follow(self, arcs: Arcs) -> None:
        """The stored lists have had these changes."""
        if len(self.lists.heads) == 1:  # there has been no shortlist yet, as during a restore
            return
        places = np.empty(len(arcs.copies), np.int64)
        arguments = (
            self.lists.ranking(),
            self.places.array,
            self._floors,
            len(self._most),
            arcs,
            places,
        )
        self._pool.share(len(places), _ARCS_AT_ONCE, _admit, *arguments)
        self._close_flooded(arcs.vertices, places)
        if places.any():
            self.lists.change(arcs := arcs._replace(vertices=places).select(places != 0))
            self._count(arcs)

    def prepare(self, vertices: Int64s) -> Int64s:
        """Give these vertices shortlists that have all that counts. Returns the places."""
        places = self._places_of(vertices)
        held = self._held.array[rows := self._rows_of(places)]
        spare = 2 * np.sqrt(self._stored.lengths(vertices)).astype(np.int64)
        sizes = 2 * self._most + spare[:, np.newaxis]
        has_floors = self._floors.are_set[rows]
        is_drained = (places == 0) | (has_floors & (held < self._most)).any(axis=1)
        is_crowded = (held > 2 * sizes).any(axis=1) & ~is_drained
        sources = (self._stored, vertices, is_drained), (self.lists, places, is_crowded)
        for lists, numbers, due in sources:
            if due.any():
                self._replace(vertices[due], (lists, numbers[due]), sizes[due])
        return self._places_of(vertices)

    def close(self, vertices: Int64s) -> None:
        """Drop any that these distinct vertices have."""
        if len(vertices := vertices[self.places.array[vertices] != 0]):
            self._give_up(self._places_of(vertices))
            self.places.array[vertices] = 0

    @property
    def _floors(self) -> _Floors:
        return _Floors._make(column.array for column in self._columns)

    def _rows_of(self, places: Int64s) -> Int64s:
        return places[:, np.newaxis] * len(self._most) + np.arange(len(self._most))

    def _places_of(self, vertices: Int64s) -> Int64s:
        return self.places.array.take(vertices).astype(np.int64)

    def _close_flooded(self, vertices: Int64s, places: Int64s) -> None:
        """Those with so many changes that filling them again costs less. Their places become 0."""
        admitted, usual = np.flatnonzero(places), 4 * self._most.sum()
        if len(admitted) <= usual:
            return
        counts = np.bincount(own := places.take(admitted))
        if len(busy := np.flatnonzero(counts > usual)):
            owners = np.empty_like(counts)
            owners[own] = vertices.take(admitted)
            lengths = self._stored.lengths(owners[busy])
            of_filling = usual + 4 * np.sqrt(lengths) + (lengths >> self._stored.leaf_order)
            self.close(owners[busy[counts[busy] > of_filling]])
            places[admitted] = self.places.array.take(owners.take(own))

    def _count(self, changes: Arcs) -> None:
        groups = self.lists.ranking().group_of.take(changes.keys & TAG_MASK)
        np.add.at(self._held.array, changes.vertices * len(self._most) + groups, changes.copies)

    def _take_places(self, count: int) -> Int64s:
        reused, self._free = np.split(self._free, [count])
        unused = len(self.lists.heads) + np.arange(count - len(reused))
        self._extend_to(len(self.lists.heads) + len(unused))
        return np.append(reused, unused)

    def _give_up(self, places: Int64s) -> None:
        for arcs in self.lists.arcs_in_slices(places):
            self.lists.change(arcs.negated())
        self._held.array[self._rows_of(places)] = 0
        self._free = np.append(self._free, places[places != 0])

    def _extend_to(self, places: int) -> None:
        self.lists.extend_to(places)
        for column in (*self._columns, self._held):
            column.extend_to(places * len(self._most))

    def _replace(self, vertices: Int64s, sources: tuple[Lists, Int64s], sizes: Int64s) -> None:
        """Make new shortlists of the stored lists, or of the old ones, whose floors then stay."""
        old, new = self._places_of(vertices), self._take_places(len(vertices))
        cutoffs, targets = Arcs.empty(sizes.size, self.lists.adjacency.payload), (self.lists, new)
        selection, ranking = Selection(sources, targets, sizes, cutoffs), self.lists.ranking()
        for changes in changes_to_latest(self._pool, selection, is_applied=True):
            self._count(changes)
        self.places.array[vertices] = new
        self._give_up(old)
        floors, rows = self._floors, self._rows_of(new).ravel()
        inherited = self._rows_of(old * (sources[0] is self.lists)).ravel()  # place 0 has no floor
        for column in self._columns:
            column.array[rows] = column.array[inherited]
        rows, cutoffs = rows[cutoffs.copies != 0], cutoffs.select(cutoffs.copies != 0)
        floors.are_set[rows], floors.senders[rows] = True, ranking.ids[cutoffs.neighbours]
        floors.tags[rows], floors.payloads[rows] = cutoffs.keys & TAG_MASK, cutoffs.attributes


@inline
def _is_below(ranking: Ranking, floors: _Floors, row: int, arcs: Arcs, i: int) -> bool:
    time, key = time_of(arcs.attributes, i), arcs.keys[i]
    of_floor = (floors.senders[row], floors.tags[row], address_of(floors.payloads, row))
    floor = Rank(time_of(floors.payloads, row), *of_floor)
    sender = ranking.ids[(key >> TAG_BITS) * (time == floor.time)]  # only a tie needs it
    arc = Rank(time, sender, key & TAG_MASK, address_of(arcs.attributes, i))
    return compare(ranking.width, ranking.ties, arc, floor) < 0


@kernel
def _admit(
    work: Work,
    ranking: Ranking,
    places: Int32s,
    floors: _Floors,
    groups: int,
    arcs: Arcs,
    admitted: Int64s,
) -> None:
    """Give each change the place of the shortlist that it is for, or 0."""
    for some in claims(work):
        for i in some:
            prefetch(places, arcs.vertices[min(i + _AHEAD, some.stop - 1)])
            place, group = places[arcs.vertices[i]], ranking.group_of[arcs.keys[i] & TAG_MASK]
            is_admitted, row = (
                place != 0 and group >= 0 and arcs.copies[i] != 0,
                place * groups + group,
            )
            if is_admitted and floors.are_set[row]:
                is_admitted = not _is_below(ranking, floors, row, arcs, i)
            admitted[i] = place * is_admitted
