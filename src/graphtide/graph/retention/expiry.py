"""Finding the arcs that have become too old, without reading any block that has none.

An arc *expires* when the clock reaches its time plus its kind's *lifetime*. Nothing is kept for
each arc. Each block has a deadline, which is no later than that of any arc in it: a short list's by
its vertex, and a leaf's by its cell of the directories. An addition may hasten a deadline, and a
removal leaves it. A block that is due is read, and is given the deadline of the arcs that stay.

Arcs move between blocks only when a list's *layout* changes: its directory, or how many leaves that
has. A hashed list's vertex has its last known layout in place of a deadline, and the blocks that
may have gained arcs since are made due at once. So are all blocks of a graph that was just loaded.

Each arc expires from its own list, so lists need not be symmetric. See journal/expiry-by-blocks.md.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.arcs import Arcs, arc_of
from graphtide.graph.adjacency.cells import (
    LEAST_DIRECTORY_ORDER,
    LEVEL_SHIFT,
    MAX_LENGTH,
    MOST_CELLS_IN_A_BLOCK,
    WIDE,
    Adjacency,
    attributes_at,
    count_blocks,
    directory_of,
    entry_at,
    is_hashed,
    length_of,
    prefetch_block,
)
from graphtide.graph.adjacency.directories import leaf_cell
from graphtide.graph.adjacency.entries import COPY_BITS, MAX_COPIES, copy_attributes
from graphtide.graph.adjacency.lists import Lists
from graphtide.graph.columns import Column
from graphtide.graph.records import kind_in
from graphtide.graph.retention.deadlines import (
    ITEMS_IN_A_REGION,
    NEVER,
    Deadlines,
    Dues,
    find_due,
    hasten,
    refresh,
)
from graphtide.graph.retention.times import time_at, time_of
from graphtide.kernels.atomics import peek
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Int32s, Int64s

ARCS_IN_A_SLICE = 1 << 15  # for each core

_ARCS_AT_ONCE = 1 << 11
_AHEAD = 16
_BLOCKS_AHEAD = 3


class _Calendar(NamedTuple):
    lists: Adjacency
    lifetimes: Int64s  # by kind
    by_vertex: Dues
    by_leaf: Dues
    owners: Int32s  # the vertex that last had each run of the directories' cells


class _Harvest(NamedTuple):
    """Each thread has an equal part of `arcs`, and a row of the others."""

    arcs: Arcs
    counts: Int64s
    space: Int64s  # [threads, 3, ITEMS_IN_A_REGION]


class Expiry:
    """Once `due` has been called, it must be told of every change to the lists."""

    def __init__(self, lists: Lists, lifetimes: Int64s, pool: Pool) -> None:
        self._lists, self._lifetimes, self._pool = lists, lifetimes, pool
        self._by_vertex, self._by_leaf, self._owners = Deadlines(), Deadlines(), Column(np.int32)
        self._room = ARCS_IN_A_SLICE // lists.arc_size + MOST_CELLS_IN_A_BLOCK
        self._harvest = _Harvest(
            Arcs.empty(pool.cores * self._room, lists.attribute_width),
            np.zeros(pool.cores, np.int64),
            np.empty((pool.cores, 3, ITEMS_IN_A_REGION), np.int64),
        )

    def arcs_changed(self, arcs: Arcs) -> None:
        """These have just come or gone."""
        self._pool.share(len(arcs.copies), _ARCS_AT_ONCE, _note, self._calendar(), arcs)

    def due(self, clock: int) -> Iterator[Arcs]:
        """The arcs that have expired by then, in slices. Remove each before taking the next."""
        while (arcs := self._next_slice(clock)) is not None:
            if len(arcs.copies):
                yield arcs

    def foresee(self, clock: int) -> Arcs:
        """All that `due` would give, for a caller that does not remove them."""
        if not any(len(each.regions_due(clock)) for each in (self._by_vertex, self._by_leaf)):
            return self._harvest.arcs.first(0)
        arcs = Arcs.join(self._harvest.arcs.first(0), *self.due(clock))
        self.arcs_changed(arcs)
        return arcs

    def _next_slice(self, clock: int) -> Arcs | None:
        calendar, harvest, regions = self._calendar(), self._harvest, 0
        harvest.counts[:] = 0
        for are_leaves, deadlines in ((False, self._by_vertex), (True, self._by_leaf)):
            due = deadlines.regions_due(clock)
            self._pool.share(len(due), 4, _collect, calendar, are_leaves, due, clock, harvest)
            regions += len(due)
        if regions == 0:
            return None
        starts = enumerate(harvest.counts.tolist())
        parts = [slice(at * self._room, at * self._room + count) for at, count in starts]
        return Arcs._make(np.concatenate([each[part] for part in parts]) for each in harvest.arcs)

    def _calendar(self) -> _Calendar:
        lists = self._lists.adjacency
        self._by_vertex.extend_to(len(lists.heads))
        self._by_leaf.extend_to(len(lists.directories))
        by_leaf = self._by_leaf.dues
        self._owners.extend_to(len(by_leaf.items) >> LEAST_DIRECTORY_ORDER)
        return _Calendar(lists, self._lifetimes, self._by_vertex.dues, by_leaf, self._owners.array)


@inline
def _layout_of(lists: Adjacency, head: int) -> int:
    """Of a hashed list. It is later than any deadline."""
    place = directory_of(head) >> LEAST_DIRECTORY_ORDER
    return NEVER | place << LEVEL_SHIFT | count_blocks(lists, head)


@kernel
def _follow_layout(calendar: _Calendar, vertex: int, known: int) -> None:
    """Threads may do this for one vertex at once, since all do the same."""
    head = calendar.lists.heads[vertex]
    layout, first = _layout_of(calendar.lists, head), directory_of(head) + 1
    had = (known & MAX_LENGTH) * (known >> LEVEL_SHIFT == layout >> LEVEL_SHIFT)
    has = layout & MAX_LENGTH
    for changed in range(min(had, has), max(had, has)):
        leaf, mask = changed, MAX_LENGTH
        while leaf >= has:  # it has been merged into the leaf whose index lacks its highest bit
            leaf, mask = leaf & mask, mask >> 1
        calendar.owners[first + leaf >> LEAST_DIRECTORY_ORDER] = vertex
        hasten(calendar.by_leaf, first + leaf, 0)
    calendar.by_vertex.items[vertex] = layout


@kernel
def _note(work: Work, calendar: _Calendar, arcs: Arcs) -> None:
    lists, by_vertex = calendar.lists, calendar.by_vertex
    for some in claims(work):
        for i in some:
            later = arcs.vertices[min(i + _AHEAD, some.stop - 1)]
            prefetch(lists.heads, later)
            prefetch(by_vertex.items, later)
            vertex, deadline = arcs.vertices[i], NEVER
            if arcs.copies[i] > 0:
                deadline = time_of(arcs.attributes, i) + calendar.lifetimes[kind_in(arcs.keys[i])]
            head, known = lists.heads[vertex], peek(by_vertex.items, vertex)
            if not is_hashed(head):
                hasten(by_vertex, vertex, 0 if known > NEVER else deadline)
                continue
            if known != _layout_of(lists, head):
                _follow_layout(calendar, vertex, known)
            if deadline != NEVER:
                hasten(calendar.by_leaf, leaf_cell(lists, head, arc_of(arcs, i)), deadline)


@inline
def _block_of(calendar: _Calendar, are_leaves: bool, item: int, vertex: int) -> int:
    """The one that an item stands for, or 0 if it has none any more."""
    lists = calendar.lists
    head: int = lists.heads[vertex]
    if not is_hashed(head):
        return 0 if are_leaves else head
    if not are_leaves:
        _follow_layout(calendar, vertex, 0)
        return 0
    is_its_own = 0 < item - directory_of(head) <= count_blocks(lists, head)
    return lists.directories[item] if is_its_own else 0


@inline
def _take_expired(
    calendar: _Calendar, block: int, clock: int, arcs: Arcs, at: int
) -> tuple[int, int]:
    """Copy them to `arcs` from `at` on. Returns where they end, and the others' deadline."""
    lists, earliest = calendar.lists, NEVER
    for cell in range(length_of(block)):
        entry = entry_at(lists, block, cell)
        deadline = time_at(lists, block, cell) + calendar.lifetimes[kind_in(entry >> COPY_BITS)]
        if deadline > clock:
            earliest = min(earliest, deadline)
            continue
        arcs.keys[at], arcs.copies[at] = entry >> COPY_BITS, entry & MAX_COPIES
        copy_attributes(attributes_at(lists, block, cell), arcs.attributes, at)
        at += 1
    return at, earliest


@inline
def _collect_region(
    calendar: _Calendar, are_leaves: bool, region: int, clock: int, harvest: _Harvest, thread: int
) -> bool:
    """False if the thread's part is full. What it has not read stays due."""
    lists, arcs, space = calendar.lists, harvest.arcs, harvest.space[thread]
    dues = calendar.by_leaf if are_leaves else calendar.by_vertex
    items, vertices, blocks = space[0], space[1], space[2]
    count, room = find_due(dues, region, clock, items), len(arcs.keys) // len(harvest.counts)
    for i in range(count):
        vertices[i] = calendar.owners[items[i] >> LEAST_DIRECTORY_ORDER] if are_leaves else items[i]
        vertices[i] *= vertices[i] < len(lists.heads)
        prefetch(lists.heads, vertices[i])
    for i in range(count):
        blocks[i] = _block_of(calendar, are_leaves, items[i], vertices[i])
        prefetch_block(lists, blocks[i], WIDE * (i < _BLOCKS_AHEAD))
    at, done = thread * room + harvest.counts[thread], 0
    while done < count and at + length_of(blocks[done]) <= (thread + 1) * room:
        if done + _BLOCKS_AHEAD < count:
            prefetch_block(lists, blocks[done + _BLOCKS_AHEAD], WIDE)
        stop, deadline = _take_expired(calendar, blocks[done], clock, arcs, at)
        arcs.vertices[at:stop] = vertices[done]
        if dues.items[items[done]] <= clock:  # or else it has just been given a layout
            dues.items[items[done]] = deadline
        at, done = stop, done + 1
    harvest.counts[thread] = at - thread * room
    refresh(dues, region, clock)
    return done == count


@kernel
def _collect(
    work: Work, calendar: _Calendar, are_leaves: bool, regions: Int64s, clock: int, into: _Harvest
) -> None:
    for some in claims(work):
        for i in some:
            if not _collect_region(calendar, are_leaves, regions[i], clock, into, work.thread):
                return
