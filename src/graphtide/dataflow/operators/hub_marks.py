"""What one update has to do for each hub, kept so that it costs nothing for those that it spares.

A mark is the update's *stamp* plus a state. Stamps rise, so old marks need no clearing.
"""

from typing import NamedTuple

import numpy as np

from graphtide.graph.buckets import IdTable, look_up_present
from graphtide.graph.columns import Column
from graphtide.graph.number_sets import is_member
from graphtide.graph.views import HubSet
from graphtide.kernels.atomics import fetch_add
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Int64s

# Its output must be computed; it must be repaired first; it must be scanned, and takes no deltas.
DUE, LOST, SCANNED = range(3)

_STATES = 3
_VERTICES_AT_ONCE = 1 << 11


class Marks(NamedTuple):
    """Those of one update. A *list* has its length, and then slots in no order."""

    by_slot: Int64s
    stamp: int
    marked_list: Int64s
    lost_list: Int64s

    @property
    def marked(self) -> Int64s:
        return self.marked_list[1 : 1 + self.marked_list[0]]

    @property
    def lost(self) -> Int64s:
        return self.lost_list[1 : 1 + self.lost_list[0]]


class HubMarks:
    """The memory for one update at a time."""

    def __init__(self, pool: Pool) -> None:
        self._pool, self._stamp = pool, 0
        self._columns = [Column(np.int64) for _ in range(3)]
        self._found = np.empty((pool.cores, 2, _VERTICES_AT_ONCE), np.int64)

    def begin(self, slots: int) -> Marks:
        """None is marked."""
        for column in self._columns:
            column.extend_to(1 + slots)
        by_slot, marked, lost = (column.array for column in self._columns)
        self._stamp += _STATES
        marked[0] = lost[0] = 0
        return Marks(by_slot, self._stamp, marked, lost)

    def mark(
        self, marks: Marks, hubs: HubSet, table: IdTable, vertices: Int64s, state: int
    ) -> None:
        """Give a state to those of these distinct vertices that are in `hubs`, and have none.

        If the set has no slots by vertex, they are looked up in the `table`.
        """
        arguments = (_mark, marks, hubs, table, vertices, state, self._found)
        self._pool.share(len(vertices), _VERTICES_AT_ONCE, *arguments)


@inline
def extend_list(listed: Int64s, slots: Int64s) -> None:
    """Any thread may."""
    if len(slots):
        first = 1 + fetch_add(listed, 0, len(slots))
        for i in range(min(len(slots), len(listed) - first)):
            listed[first + i] = slots[i]


@kernel
def _mark(
    work: Work,
    marks: Marks,
    hubs: HubSet,
    table: IdTable,
    vertices: Int64s,
    state: int,
    space: Int64s,
) -> None:
    members, found = space[work.thread, 0], space[work.thread, 1]
    for some in claims(work):
        count = new = 0
        for i in some:
            members[np.uint64(count)] = vertices[np.uint64(i)]
            count += is_member(hubs.members, vertices[np.uint64(i)])
        if len(hubs.slots) == 0:
            look_up_present(table, members[:count], found[:count])
        for i in range(count if len(hubs.slots) else 0):
            found[i] = hubs.slots[np.uint64(members[i])]
        for i in range(count):
            prefetch(marks.by_slot, found[i])
        for i in range(count):
            if marks.by_slot[np.uint64(found[i])] < marks.stamp:
                marks.by_slot[np.uint64(found[i])], found[new] = marks.stamp + state, found[i]
                new += 1
        extend_list(marks.marked_list, found[:new])
