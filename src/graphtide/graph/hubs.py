"""Hubs: the vertices with so many arcs that their aggregates are kept, and not computed afresh.

A vertex is a hub while its list is hashed, and always if it is split. Each hub has a *slot*, by
which the layers keep its state. Nobody else needs to know, so a promotion has no protocol.

A changed row is pushed only to hubs. A short list is searched for them. A long one would cost too
much, so `links` lists each hub's neighbours that are hubs. Among many workers, most rows that
change are those of mirrors with no hub for a neighbour, and `sources` saves searching their lists.
"""

from collections.abc import Iterator

import numpy as np

from graphtide.graph.adjacency.arcs import NO_ARCS, Arcs, Filter
from graphtide.graph.adjacency.cells import entry_at, length_of
from graphtide.graph.adjacency.entries import NUMBER_SHIFT, TAG_BITS, copy_attributes
from graphtide.graph.adjacency.lists import Lists
from graphtide.graph.adjacency.walks import EVERY_LIST, Walk, find_blocks, walk_blocks
from graphtide.graph.columns import Column, places_in
from graphtide.graph.number_sets import Members, NumberSet, include, is_member, prefetch_member
from graphtide.graph.records import LOOP_SHIFT
from graphtide.graph.views import HUB, OWNED, SPLIT
from graphtide.kernels.compiling import kernel
from graphtide.kernels.lanes import address_of, prefetch
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Bools, Bytes, Int32s, Int64s

LINKS_ORDER = 7
_ARCS_AT_ONCE = 1 << 11
_BLOCKS_FOR_A_THREAD = 128


class Hubs:
    """Derived from `lists` and `flags`, and right only after `update` or `rebuild`."""

    def __init__(self, lists: Lists, flags: Column, pool: Pool, hash_key: int) -> None:
        self.slots = Column(np.int32)  # by vertex. A demoted hub keeps its slot until `settle`
        self.vertices = Column(np.int64)  # by slot; 0 if it is free or being given up
        self.degrees = Column(np.int64)  # by slot, set by whoever adds up the hub's aggregates
        self._lists, self._flags, self._pool, self._hash_key = lists, flags, pool, hash_key
        self.links = self.empty_links()  # by slot
        self.switched: Int64s = np.zeros(0, np.int64)  # whom the last `update` promoted or demoted
        self.sources = NumberSet()  # the vertices that have had an arc into a hub
        self.owned_set, self.part_set = NumberSet(), NumberSet()  # see `HubSet`
        self.looped = NumberSet()  # the vertices that have had a self loop while they were hubs
        self.by_vertex = (self.slots, self.sources, self.owned_set, self.part_set, self.looped)
        self.owned_count = 0
        self._is_owned = Column(np.bool_)  # by slot
        self._free = self._demoted = self._unsettled = np.zeros(0, np.int64)
        self._extend_to(1)

    @property
    def owned(self) -> Int64s:
        """The slots of the hubs that this worker owns. It looks at every slot."""
        return np.flatnonzero(self._is_owned.array)

    @property
    def parts(self) -> Int64s:
        """And of the split vertices that it does not."""
        return self.slots.array[self.part_set.numbers(self._pool)].astype(np.int64)

    @property
    def reassigned(self) -> Int64s:
        """The slots of those that have been promoted or demoted since `settle`."""
        return self.slots.array[self._unsettled].astype(np.int64)

    def arcs_into(self, arcs: Arcs) -> Arcs:
        """Those that lead to hubs and have copies, with slots in place of vertices."""
        blocks, are_into = -(-len(arcs.copies) // _ARCS_AT_ONCE), np.empty(len(arcs.copies), bool)
        starts = np.zeros(blocks + 1, np.int64)
        self._pool.share(blocks, 1, _count_into_hubs, self._flags.array, arcs, are_into, starts[1:])
        found = Arcs.empty(starts.cumsum(out=starts)[-1], self._lists.attribute_width)
        copying = self.slots.array, arcs, are_into, starts, found
        self._pool.share(blocks, 1, _copy_into_hubs, *copying)
        return found

    def update(self, into_hubs: Arcs) -> Int64s:
        """Follow all changes since the last call. Returns the vertices that were rehashed."""
        if len((links := self.note_sources(self.sources, into_hubs)).copies):
            self._change_links(links)
        rehashed, promoted, demoted = self._switch()
        if len(demoted):
            self._unlink(demoted)
        if len(promoted):
            for new in self.survey(self.sources, promoted):
                from_older = new.select(~places_in(promoted, new.neighbours)[1])
                self._link(Arcs.join(new, from_older.reversed()))
        return rehashed

    def rebuild(self) -> None:
        """As `update`, whatever has happened to the lists."""
        self._switch()
        self.links = self.empty_links()
        self.sources.members.bits.fill(0)
        for arcs in self.survey(self.sources, self.vertices.array[self.vertices.array != 0]):
            self._link(arcs)

    def settle(self) -> None:
        """Readers have moved on: free the slots of the vertices that are hubs no longer."""
        self._unsettled = self._unsettled[:0]
        if len(demoted := self._demoted):
            self._free = np.append(self._free, self.slots.array[demoted])
            self.slots.array[demoted], self._demoted = 0, demoted[:0]

    def empty_links(self) -> Lists:
        """A list for each slot."""
        links = Lists(LINKS_ORDER, self._pool, self._hash_key, self._lists.attribute_width)
        links.extend_to(len(self.vertices.array))
        return links

    def note_sources(self, sources: NumberSet, arcs: Arcs, into: Members = EVERY_LIST) -> Arcs:
        """Those of the arcs `into` some vertices. Returns the arcs among them from hubs."""
        are_links = np.empty(len(arcs.keys), np.bool_)
        noting = (self._flags.array, arcs, into, sources.members, are_links)
        if any(self._pool.share(len(are_links), _ARCS_AT_ONCE, _note_sources, *noting)):
            return arcs.select(are_links)
        return NO_ARCS

    def survey(self, sources: NumberSet, hubs: Int64s) -> Iterator[Arcs]:
        """Note these vertices' neighbours as sources. Returns the arcs into them from hubs."""
        walk, flags = walk_blocks(self._pool, self._lists.adjacency, hubs), self._flags.array
        are_linked = np.zeros(len(hubs), np.bool_)
        noting = (_note_neighbours, walk, flags, sources.members, are_linked)
        self._pool.share(walk.steps, walk.grain, *noting, per_thread=_BLOCKS_FOR_A_THREAD)
        if not are_linked.any():
            return iter(())
        return self._lists.arcs_in_slices(hubs[are_linked], Filter(flags, HUB, HUB))

    def _are_long(self, vertices: Int64s) -> Bools:
        return self._lists.are_hashed(vertices)

    def _link(self, arcs: Arcs) -> None:
        if len(arcs.copies):
            slots = self.slots.array[arcs.vertices].astype(np.int64)
            self._change_links(arcs._replace(vertices=slots))

    def _change_links(self, arcs: Arcs) -> None:
        if len(loops := arcs.keys.compress(arcs.keys & 1 << LOOP_SHIFT)):
            self.looped.add(loops >> TAG_BITS)
        self.links.change(arcs)

    def _unlink(self, demoted: Int64s) -> None:
        demoted = demoted[np.argsort(self.slots.array[demoted])]
        slots = self.slots.array[demoted].astype(np.int64)
        for gone in self.links.arcs_in_slices(slots):
            gone = gone._replace(vertices=demoted[slots.searchsorted(gone.vertices)])
            self._link(Arcs.join(gone, gone.reversed()).negated())

    def _switch(self) -> tuple[Int64s, Int64s, Int64s]:
        """Set flags and slots. Returns the rehashed vertices, the promoted and the demoted."""
        flags, rehashed = self._flags.array, self._lists.rehashed.numbers(self._pool, clear=True)
        if len(rehashed) == 0:
            self.switched = rehashed
            return rehashed, rehashed, rehashed
        should_be = self._are_long(rehashed) | (flags[rehashed] & SPLIT != 0)
        is_hub = flags[rehashed] & HUB != 0
        promoted, demoted = rehashed[should_be & ~is_hub], rehashed[is_hub & ~should_be]
        self.switched = rehashed[should_be != is_hub]
        self._unsettled = np.append(self._unsettled, self.switched)
        if len(mirrors := rehashed[flags[rehashed] & OWNED == 0]):
            self.part_set.remove(mirrors)
            self.part_set.add(mirrors[flags[mirrors] & SPLIT != 0])
        flags[promoted] |= HUB
        flags[demoted] ^= HUB
        self._give_slots(promoted[self.slots.array[promoted] == 0])
        self.vertices.array[self.slots.array[promoted]] = promoted
        self.vertices.array[self.slots.array[demoted]] = 0
        self._demoted = np.append(self._demoted[flags[self._demoted] & HUB == 0], demoted)
        for vertices, sign in ((promoted, 1), (demoted, -1)):
            if len(vertices):
                self._enrol(vertices, sign)
        return rehashed, promoted, demoted

    def _enrol(self, vertices: Int64s, sign: int) -> None:
        """In the owned hubs, or out of them. A mirror may be a hub too, but keeps no aggregates."""
        owned = vertices[self._flags.array[vertices] & OWNED != 0]
        (self.owned_set.add if sign > 0 else self.owned_set.remove)(owned)
        self._is_owned.array[self.slots.array[owned]] = sign > 0
        self.owned_count += sign * len(owned)

    def _give_slots(self, vertices: Int64s) -> None:
        reused, self._free = self._free[: len(vertices)], self._free[len(vertices) :]
        unused = len(self.vertices.array) + np.arange(len(vertices) - len(reused))
        self._extend_to(len(self.vertices.array) + len(unused))
        self.slots.array[vertices] = np.append(reused, unused)

    def _extend_to(self, slots: int) -> None:
        for by_slot in (self.vertices, self.degrees, self.links, self._is_owned):
            by_slot.extend_to(slots)


@kernel
def _note_sources(
    work: Work, flags: Bytes, arcs: Arcs, into: Members, sources: Members, are_links: Bools
) -> bool:
    """Says whether any is a link."""
    found = False
    for some in claims(work):
        for i in some if len(into.bits) else range(0):
            prefetch_member(into, arcs.vertices[i])
        for i in some:
            is_into = len(into.bits) == 0 or is_member(into, arcs.vertices[i])
            are_links[i] = is_into & (arcs.copies[i] != 0)
        for i in some:
            prefetch_member(sources, arcs.keys[i] >> TAG_BITS & -np.int64(are_links[i]))
            prefetch(flags, arcs.keys[i] >> TAG_BITS & -np.int64(are_links[i]))
        for i in some:
            if are_links[i]:
                include(sources, arcs.keys[i] >> TAG_BITS)
                are_links[i] = flags[arcs.keys[i] >> TAG_BITS] & HUB != 0
                found |= are_links[i]
    return found


@kernel
def _note_neighbours(
    work: Work, walk: Walk, flags: Bytes, sources: Members, are_linked: Bools
) -> None:
    for steps in claims(work):
        blocks, places = find_blocks(walk, work.thread, steps, EVERY_LIST)
        for i in range(len(blocks)):
            kinds = 0
            for cell in range(length_of(blocks[i])):
                neighbour = entry_at(walk.lists, blocks[i], cell) >> NUMBER_SHIFT
                prefetch_member(sources, neighbour)
                kinds |= flags[np.uint64(neighbour)]
            if kinds & HUB:
                are_linked[places[i]] = True
        for block in blocks:
            for cell in range(length_of(block)):
                include(sources, entry_at(walk.lists, block, cell) >> NUMBER_SHIFT)


@kernel
def _count_into_hubs(work: Work, flags: Bytes, arcs: Arcs, are_into: Bools, counts: Int64s) -> None:
    for blocks in claims(work):
        for block in blocks:
            count, first = 0, block * _ARCS_AT_ONCE
            for i in range(first, min(first + _ARCS_AT_ONCE, len(arcs.copies))):
                is_into = (flags[np.uint64(arcs.vertices[i])] & HUB != 0) & (arcs.copies[i] != 0)
                are_into[i], count = is_into, count + is_into
            counts[block] = count


@kernel
def _copy_into_hubs(
    work: Work, slots: Int32s, arcs: Arcs, are_into: Bools, starts: Int64s, found: Arcs
) -> None:
    for blocks in claims(work):
        for block in blocks:
            at, i = starts[block], block * _ARCS_AT_ONCE
            while at < starts[block + 1]:
                found.vertices[at], found.keys[at] = arcs.vertices[i], arcs.keys[i]
                found.copies[at] = arcs.copies[i]
                copy_attributes(address_of(arcs.attributes, i), found.attributes, at)
                at += are_into[i]
                i += 1
            for at in range(starts[block], starts[block + 1]):
                found.vertices[at] = slots[found.vertices[at]]
