"""The arcs that count under `Keep(latest=k)`: a second family of lists, derived from those stored.

The stored lists have every arc, and are what snapshots, expiry and mirrors go by. Operators gather
from the `counted` ones, and are told of changes to those, so they know nothing of times. Counted
lists are not symmetric, since an edge may count at only one of its ends. Most take no memory: the
stored lists are ranked, and the counted ones borrow their tails.

Before the layers run, each vertex whose stored list has changed *chooses* its latest arcs again,
from that list if it is short, or else from its shortlist. Only the difference is applied, so an arc
that comes and goes within a window, or never counts, costs the operators nothing. A mirror chooses
none. A part of a split vertex chooses its share, as set by `graphtide.dataflow.split_latest`.
"""

from collections.abc import Iterable, Iterator

import numpy as np

from graphtide.graph.adjacency.arcs import Arcs
from graphtide.graph.adjacency.lists import Lists
from graphtide.graph.adjacency.ranking import TIME_WORDS, Ranking
from graphtide.graph.columns import Column, places_in
from graphtide.graph.index import Index
from graphtide.graph.names import NO_COLLISIONS
from graphtide.graph.number_sets import NumberSet
from graphtide.graph.records import TAG_MASK
from graphtide.graph.retention.bars import FULL_BAR, Counted
from graphtide.graph.retention.recency import Selection, changes_to_latest
from graphtide.graph.retention.shortlists import Shortlists
from graphtide.graph.views import OWNED, SPLIT
from graphtide.kernels.threads import Pool
from graphtide.model.latest import UNLIMITED, LatestLimits
from graphtide.protocol.arrays import Int64s

_VERTICES_IN_A_SLICE = 1 << 17  # for each core, when all choose


class Latest:
    """`counted` is right from `choose` until the stored lists next change."""

    def __init__(
        self, limits: LatestLimits, stored: Lists, index: Index, flags: Column, pool: Pool
    ) -> None:
        width = stored.attribute_width - TIME_WORDS
        self._ties = ties = [NO_COLLISIONS.ties]  # in a list, so that no cycle refers to this
        stored.ranking = lambda: Ranking(limits.group_of, index.ids, width, ties[0])
        # The counted arcs of the types that have a limit. A giant's others must not be searched.
        self.chosen = stored.empty_like()
        self.limits, self.counted, self.chosen.ranking = limits, self.chosen, stored.ranking
        if UNLIMITED in limits.group_of:  # it follows their changes, so they may lose none
            self.counted = stored.empty_like()
        else:
            self.chosen.borrow_from(stored)
        self.published = list(dict.fromkeys([self.counted, self.chosen]))
        self.bars = Column(np.int64)  # by vertex
        self.shortlists = Shortlists(stored, limits.most, pool)
        # The owned split vertices, in order, and the lengths of all their parts together.
        self.split_lengths: tuple[Int64s, Int64s] = (np.zeros(0, np.int64), np.zeros(0, np.int64))
        self._stored, self._index, self._flags = stored, index, flags
        self._pool, self._changed = pool, NumberSet()  # of the chosen lists
        self._empty = stored.empty_like()
        self._allotted: tuple[Int64s, Int64s] | None = None
        self._is_settled = True  # or else tails that were borrowed since may have been freed
        self._has_begun = False  # by choosing. Until then the counted lists are empty

    @property
    def changed(self) -> NumberSet:
        """The vertices whose counted arcs have changed since they were published."""
        return self._changed if self.chosen is self.counted else self.counted.touched

    @property
    def view(self) -> Counted:
        return Counted(self.counted.adjacency, self.bars.array, self.limits.group_of)

    def settle(self) -> None:
        """The lists have been published."""
        self._is_settled = True
        self._changed.clear()

    def extend_to(self, count: int) -> None:
        """Make room for so many vertices."""
        for by_vertex in (self.shortlists.places, self.bars, self._changed):
            by_vertex.extend_to(count)
        for lists in self.published:
            lists.extend_to(count)

    def follow(self, arcs: Arcs) -> Arcs:
        """The stored lists have had these changes. Returns those that the counted have had too."""
        self.shortlists.follow(arcs)
        return self._count_unlimited(arcs) if self._has_begun else arcs.first(0)

    def whole_lengths(self, vertices: Int64s) -> Int64s:
        """Of their stored lists, with other workers' parts."""
        lengths, (split, of_split) = self._stored.lengths(vertices), self.split_lengths
        places, are_split = places_in(split, vertices)
        are_split &= self._flags.array.take(vertices) & SPLIT != 0
        lengths[are_split] = of_split[places[are_split]]
        return lengths

    def changed_among(self, vertices: Int64s) -> Int64s:
        """Those that must choose again, unless all must."""
        stored = self._stored
        return vertices.compress(stored.touched.has(vertices) | stored.rehashed.has(vertices))

    def offers(self, split: Int64s) -> Arcs:
        """The arcs into these split vertices that would count if there were no other parts."""
        self._empty.extend_to(1 + len(split))
        most, places = self.limits.most[np.newaxis], 1 + np.arange(len(split))
        none = Arcs.empty(0, self._stored.adjacency.payload)
        arcs = Arcs.join(none, *self._foresee(self._selections(split, most, self._empty, places)))
        return arcs._replace(vertices=split[arcs.vertices - 1])

    def allot(self, split: Int64s, most: Int64s) -> None:
        """For the next `choose`: so many of these parts' latest arcs count, in each group."""
        self._allotted = split, most

    def choose(self, *, from_scratch: bool) -> Iterator[Arcs]:
        """Bring the counted lists up to date. It yields each change once that has been made."""
        stored = self._stored
        if not self._has_begun and self.chosen is not self.counted:
            for arcs in stored.arcs_in_slices(np.flatnonzero(stored.heads)):
                yield self._count_unlimited(arcs)
        from_scratch, self._has_begun = from_scratch or not self._has_begun, True
        assert from_scratch or self._is_settled
        self._is_settled = False
        rehashed = stored.rehashed.numbers(self._pool, clear=True)
        self.shortlists.close(rehashed.compress(~stored.are_hashed(rehashed)))
        stored.touched.add(rehashed)
        self.counted.rehashed.add(rehashed)
        for vertices in self._every() if from_scratch else [stored.touched.numbers(self._pool)]:
            yield from self._choose_unsplit(vertices)
        allotted, self._allotted = self._allotted, None
        if allotted:
            yield from self._choose(*allotted)

    def count_wrong(self, owned: Int64s) -> int:
        """For an audit: how many arcs would change if these chose from all that they store."""
        whole = owned.compress(self._flags.array.take(owned) & SPLIT == 0)
        selection = Selection(
            (self._stored, whole), (self.chosen, whole), self.limits.most[np.newaxis]
        )
        return sum(len(arcs.copies) for arcs in self._foresee([selection]))

    def distrust(self) -> None:
        """Before all choose again: have them scan all that they store."""
        self.shortlists.close(np.flatnonzero(self.shortlists.places.array))

    def follow_ties(self, ties: Int64s) -> None:
        """The order of the vertices that stay is the same, but a floor's sender may have gone."""
        if ties is not self._ties[0]:
            self._ties[0] = ties
            self.distrust()

    def _foresee(self, selections: Iterable[Selection]) -> Iterator[Arcs]:
        for selection in selections:
            yield from changes_to_latest(self._pool, selection, is_applied=False)

    def _every(self) -> Iterator[Int64s]:
        count, size = len(self._index.ids), _VERTICES_IN_A_SLICE * self._pool.cores
        return (np.arange(first, min(first + size, count)) for first in range(1, count, size))

    def _count_unlimited(self, arcs: Arcs) -> Arcs:
        if self.chosen is self.counted:
            return arcs.first(0)
        is_unlimited = self.limits.group_of.take(arcs.keys & TAG_MASK) == UNLIMITED
        self.counted.change(arcs := arcs.select(is_unlimited & (arcs.copies != 0)))
        return arcs

    def _choose_unsplit(self, vertices: Int64s) -> Iterator[Arcs]:
        """A mirror has something to give up only if it was a part until now."""
        roles, most = (
            self._flags.array.take(vertices) & (OWNED | SPLIT),
            self.limits.most[np.newaxis],
        )
        yield from self._choose(vertices.compress(roles == OWNED), most)
        if len(mirrors := vertices.compress(roles == 0)):
            yield from self._choose(
                mirrors.compress(self.chosen.heads.take(mirrors) != 0), 0 * most
            )
            self.shortlists.close(mirrors)
            self.bars.array[mirrors] = FULL_BAR

    def _choose(self, vertices: Int64s, most: Int64s) -> Iterator[Arcs]:
        for selection in self._selections(vertices, most, self.chosen, vertices):
            selection = selection._replace(bars=self.bars.array, changed=self._changed.members)
            for changes in changes_to_latest(self._pool, selection, is_applied=True):
                if self.chosen is not self.counted:
                    self.counted.change(changes)
                yield changes

    def _selections(
        self, vertices: Int64s, most: Int64s, lists: Lists, numbers: Int64s
    ) -> Iterator[Selection]:
        """Those that leave the vertices' latest arcs in these lists."""
        is_long = self._stored.are_hashed(vertices)
        sources = [(~is_long, (self._stored, vertices.compress(~is_long)))]
        if is_long.any():
            places = self.shortlists.prepare(vertices.compress(is_long))
            sources.append((is_long, (self.shortlists.lists, places)))
        for which, source in sources:
            its_most = most[which] if most[1:].size else most
            yield Selection(source, (lists, numbers.compress(which)), its_most)
