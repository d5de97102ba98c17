"""Finding the vertices whose outputs a window's changes may have changed."""

from functools import partial

import numpy as np

from graphtide.graph.adjacency.cells import (
    attributes_at,
    entry_at,
    length_of,
    prefetch_list,
)
from graphtide.graph.adjacency.entries import COPY_BITS, NUMBER_SHIFT, TAG_BITS, Arc
from graphtide.graph.adjacency.walks import (
    EVERY_LIST,
    Walk,
    find_blocks,
    walk_blocks,
    walk_short_lists,
)
from graphtide.graph.number_sets import Members, NumberSet, include, is_member, prefetch_member
from graphtide.graph.partition import Partition
from graphtide.graph.queries import is_listed
from graphtide.graph.records import TAG_MASK
from graphtide.graph.retention.bars import EVERY_COPY, MUST_SEEK, Counted, copies_that_count
from graphtide.graph.views import OWNED
from graphtide.kernels.compiling import inline, kernel, uncompiled
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import Work, claims
from graphtide.model.aggregation import Aggregation
from graphtide.protocol.arrays import Bytes, Int32s, Int64s

_AHEAD = 16
_LISTS_AHEAD = 6
_CELLS_PREFETCHED = 32
_VERTICES_AT_ONCE = 2048

# The set, the vertices' flags and the touched vertices. Without flags, no vertex is left out.
_Marking = tuple[Members, Bytes, Members]


class Reach:
    """For one layer."""

    def __init__(self, graph: Partition, aggregation: Aggregation) -> None:
        self._graph, self._aggregation, self._reached = graph, aggregation, NumberSet()
        self.hashed: Int64s = np.zeros(0, np.int64)  # the long lists that the last `find` followed

    def find(self, changed: Int64s, touched: Int64s | None) -> Int64s:
        """In order: the vertices of changed rows, those that they send to, and the `touched`.

        Given None, it finds only owned vertices that are not hubs, and whose lists are untouched.
        That takes two more cache misses for each arc, so otherwise it leaves none out.
        """
        graph, pool, view = self._graph, self._graph.pool, self._graph.neighbours
        self._reached.extend_to(len(graph.ids))
        flags = graph.flags if touched is None else graph.flags[:0]
        marking = (self._reached.members, flags, view.touched)
        for vertices in (changed,) if touched is None else (changed, touched):
            pool.share(len(vertices), _VERTICES_AT_ONCE, _mark_vertices, vertices, marking)
        if self._aggregation.row_width:
            walk = walk_short_lists(pool, view.lists, changed, len(graph.hub_slots.vertices))
            self._follow(walk, marking)
            self.hashed = walk.hashed
            if len(self.hashed):
                self._follow(walk_blocks(pool, view.lists, self.hashed), marking)
        return self._reached.numbers(pool, clear=True)

    def all_untouched(self) -> Int64s:
        """What `find` would give without `touched`, if every row had changed."""
        graph, touched = self._graph, self._graph.neighbours.touched
        are_touched = partial(uncompiled(is_member), touched)
        return graph.owned(lambda some: (graph.flags[some] == OWNED) & ~are_touched(some))

    def _follow(self, walk: Walk, marking: _Marking) -> None:
        arguments = (walk, self._aggregation.relation_of, marking)
        share = partial(self._graph.pool.share, walk.steps, walk.grain // 2)
        if self._graph.latest:
            share(_mark_where_counted, *arguments, self._graph.latest.view)
        else:
            share(_mark_neighbours, *arguments)


@inline
def _mark(marking: _Marking, vertex: int) -> None:
    reached, flags, touched = marking
    if len(flags) == 0 or (flags[np.uint64(vertex)] == OWNED and not is_member(touched, vertex)):
        include(reached, vertex)


@inline
def _prefetch_mark(marking: _Marking, vertex: int) -> None:
    reached, flags, _ = marking
    if len(flags):
        prefetch(flags, vertex)
    else:
        prefetch_member(reached, vertex)


@kernel
def _mark_vertices(work: Work, vertices: Int64s, marking: _Marking) -> None:
    for some in claims(work):
        for i in some:
            _prefetch_mark(marking, vertices[min(i + _AHEAD, some.stop - 1)])
            if vertices[i]:
                _mark(marking, vertices[i])


@kernel
def _mark_neighbours(work: Work, walk: Walk, relation_of: Int32s, marking: _Marking) -> None:
    for steps in claims(work):
        blocks, _ = find_blocks(walk, work.thread, steps, EVERY_LIST)
        for block in blocks:
            for cell in range(length_of(block)):
                _prefetch_mark(marking, entry_at(walk.lists, block, cell) >> NUMBER_SHIFT)
        for block in blocks:
            for cell in range(length_of(block)):
                entry = entry_at(walk.lists, block, cell)
                if relation_of[np.uint64((entry >> COPY_BITS ^ 1) & TAG_MASK)] >= 0:  # reversed
                    _mark(marking, entry >> NUMBER_SHIFT)


@inline
def _arc_out(walk: Walk, block: int, place: int, cell: int) -> tuple[int, Arc]:
    """A cell of a sender's list as its receiver, and the arc as that one lists it."""
    entry = entry_at(walk.lists, block, cell)
    key = walk.numbers[place] << TAG_BITS | (entry >> COPY_BITS ^ 1) & TAG_MASK
    return entry >> NUMBER_SHIFT, Arc(key, attributes_at(walk.lists, block, cell))


@kernel
def _mark_where_counted(
    work: Work, walk: Walk, relation_of: Int32s, marking: _Marking, counted: Counted
) -> None:
    """Searching a neighbour's list costs a few cache lines, and computing it as many rows."""
    for steps in claims(work):
        blocks, places = find_blocks(walk, work.thread, steps, EVERY_LIST)
        for block in blocks:
            for cell in range(length_of(block)):
                prefetch(counted.bars, entry_at(walk.lists, block, cell) >> NUMBER_SHIFT)
        for i, block in enumerate(blocks):
            must_seek = False
            for cell in range(length_of(block)):
                receiver, arc = _arc_out(walk, block, places[i], cell)
                if relation_of[np.uint64(arc.key & TAG_MASK)] >= 0:
                    copies = copies_that_count(counted, receiver, arc)
                    if copies == EVERY_COPY:
                        _mark(marking, receiver)
                    elif copies == MUST_SEEK:
                        prefetch(counted.lists.heads, receiver)
                        must_seek = True
            blocks[i] *= must_seek
        for i, block in enumerate(blocks):
            for cell in range(-_LISTS_AHEAD if block else 0, length_of(block)):
                if cell + _LISTS_AHEAD < length_of(block):
                    later, arc = _arc_out(walk, block, places[i], cell + _LISTS_AHEAD)
                    if copies_that_count(counted, later, arc) == MUST_SEEK:
                        prefetch_list(counted.lists, counted.lists.heads[later], _CELLS_PREFETCHED)
                receiver, arc = _arc_out(walk, block, places[i], max(0, cell))
                is_due = cell >= 0 and relation_of[np.uint64(arc.key & TAG_MASK)] >= 0
                is_due = is_due and copies_that_count(counted, receiver, arc) == MUST_SEEK
                if is_due and is_listed(counted.lists, receiver, arc):
                    _mark(marking, receiver)
