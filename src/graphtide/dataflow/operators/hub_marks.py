"""What one update has to do for each hub, kept so that it costs nothing for those that it spares.

Marks are sets of slots. They are listed in order, so that the hubs' state is read in order too.
"""

from typing import NamedTuple

import numpy as np

from graphtide.graph.buckets import IdTable, look_up_present
from graphtide.graph.number_sets import Members, NumberSet, include, is_member
from graphtide.graph.views import HubSet
from graphtide.kernels.compiling import kernel
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Int64s

_VERTICES_AT_ONCE = 1 << 11
_VERTICES_FOR_A_THREAD = 1 << 13


class Marks(NamedTuple):
    """Those of one update, as kernels see them."""

    due: Members  # its output must be computed
    lost: Members  # it must be repaired first
    scanned: Members  # it is due, takes no deltas, and must be scanned


class HubMarks:
    """The memory for one update at a time."""

    def __init__(self, pool: Pool) -> None:
        self._pool = pool
        self.due, self.lost, self.scanned = self._sets = NumberSet(), NumberSet(), NumberSet()
        self._found = np.empty((pool.cores, 2, _VERTICES_AT_ONCE), np.int64)

    def begin(self, slots: int) -> Marks:
        """None is marked."""
        for each in self._sets:
            each.extend_to(slots)
            each.clear()
        return Marks._make(each.members for each in self._sets)

    def mark(self, hubs: HubSet, table: IdTable, vertices: Int64s, *, are_scanned: bool) -> None:
        """Those of these vertices that are in `hubs` are due.

        If the set has no slots by vertex, they are looked up in the `table`.
        """
        also = self.scanned if are_scanned else self.due
        arguments = (self.due.members, also.members, hubs, table, vertices, self._found)
        self._pool.share(
            len(vertices), _VERTICES_AT_ONCE, _mark, *arguments, per_thread=_VERTICES_FOR_A_THREAD
        )


@kernel
def _mark(
    work: Work,
    due: Members,
    also: Members,
    hubs: HubSet,
    table: IdTable,
    vertices: Int64s,
    space: Int64s,
) -> None:
    members, found = space[work.thread, 0], space[work.thread, 1]
    for some in claims(work):
        count = 0
        for i in some:
            members[np.uint64(count)] = vertices[np.uint64(i)]
            count += is_member(hubs.members, vertices[np.uint64(i)])
        if len(hubs.slots) == 0:
            look_up_present(table, members[:count], found[:count])
        for i in range(count if len(hubs.slots) else 0):
            found[i] = hubs.slots[np.uint64(members[i])]
        for slot in found[:count]:
            include(due, slot)
            include(also, slot)
