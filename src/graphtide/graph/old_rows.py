"""Rows as they were at one publication, for a reader that takes several windows.

It is a second undo log, which is not emptied. Writers know nothing of it: it is filled from their
own, once in each window. So it can be read only while no row is being written.
"""

import numpy as np

from graphtide.graph.columns import room_for
from graphtide.graph.rows import SLOTS_AT_ONCE, Versions, VertexRows, take_slot
from graphtide.kernels.compiling import kernel
from graphtide.kernels.lanes import copy_row, prefetch
from graphtide.kernels.threads import Pool, Work, claims

_AHEAD = 48
_ROWS_AT_ONCE = 1 << 13


class OldRows:
    """The rows that are published now."""

    def __init__(self, rows: VertexRows, pool: Pool) -> None:
        live, length = rows.versions, len(rows.array)
        capacity = length + SLOTS_AT_ONCE * (pool.cores + 1)
        self._rows, self._pool = rows, pool
        self._log = live._replace(
            undo=room_for(capacity, live.undo),
            slots=room_for(length, live.slots)[:length],
            changed=room_for(capacity, live.changed),  # only its length is used
            cursors=np.zeros_like(live.cursors),
        )

    @property
    def count(self) -> int:
        """About how many rows it has had to keep."""
        return int(self._log.cursors[0, 0])

    @property
    def versions(self) -> Versions:
        """Their published rows are the old ones, for the vertices that had a number then."""
        return self._log._replace(rows=self._rows.versions.rows)

    def keep_changed(self) -> None:
        """Call it before each `VertexRows.publish`."""
        count = len(self._rows.changed)
        self._pool.share(count, _ROWS_AT_ONCE, _keep, self._rows.versions, self._log)


@kernel
def _keep(work: Work, live: Versions, log: Versions) -> None:
    for some in claims(work):
        for i in some:
            prefetch(log.slots, live.changed[min(i + _AHEAD, some.stop - 1)])
            vertex = live.changed[i]
            if 0 < vertex < len(log.slots) and log.slots[vertex] == 0:
                slot = take_slot(log, work.thread)
                copy_row(live.undo, i, log.undo, slot)
                log.slots[vertex] = slot + 1
