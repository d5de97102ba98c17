"""Going round the relays, for just those rows that they cannot bring, or cannot bring fresh.

A relay may be cut off from workers that its clients can reach. It is asked all the same, so the
detours end as soon as it brings rows again. Only the partitions in trouble are linked to, so a dead
worker does not send every client to every other.
"""

import numpy as np

from graphtide.client.read.direct import DirectRoute
from graphtide.client.read.lookup import MISSING, ReplicaSet, RowLookup
from graphtide.protocol.arrays import Int64s

SILENT_TICKS = 12  # time for a counterpart to be tried; a pause of the client takes only one


class Silences:
    """For how many ticks the relays have brought nothing of each partition that they failed at.

    One that has been gone round stays so until rows come. A relay whose link loses only large
    packets seems to reach the worker each time that it connects anew.
    """

    def __init__(self, workers: int) -> None:
        self._ticks = np.zeros(workers, np.int64)
        self.has_long_one = False
        self.is_gone_round = np.zeros(workers, np.bool_)

    def begin(self, partitions: Int64s) -> None:
        self._ticks[partitions] = np.maximum(self._ticks[partitions], 1)

    def end(self, partitions: Int64s) -> None:
        self._ticks[partitions], self.is_gone_round[partitions] = 0, False

    def tick(self) -> None:
        self._ticks += self._ticks > 0
        self.has_long_one = bool(self._ticks.max() > SILENT_TICKS)

    def among(self, lookup: RowLookup, rows: Int64s) -> Int64s:
        """Those of the rows whose partitions have been silent for long."""
        return rows[self._ticks[lookup.owners[rows]] > SILENT_TICKS]


class Detours:
    """The rows of one lookup that the direct route is fetching too. The first to come counts."""

    def __init__(self, lookup: RowLookup, replica_set: ReplicaSet, direct: DirectRoute) -> None:
        self._lookup = lookup
        self._replica_set = replica_set
        self._direct = direct
        self._rows: dict[RowLookup, Int64s] = {}  # that each of the direct route's lookups is for

    def add(self, rows: Int64s) -> None:
        """Fetch those of the rows that are not being fetched yet."""
        for taken in self._rows.values():
            rows = np.setdiff1d(rows, taken, assume_unique=True)
        if len(rows):
            whole = self._lookup
            part = RowLookup(
                whole.ids[rows], whole.at_least, whole.deadline, self._replica_set, self._progress
            )
            self._rows[part] = rows
            self._direct.begin(part)

    def end(self) -> None:
        while self._rows:
            part, _ = self._rows.popitem()
            self._direct.end(part)
            part.close()

    def _progress(self) -> None:
        whole = self._lookup
        for part, rows in self._rows.items():
            is_new = (part.positions[part.rows] != MISSING) & (whole.positions[rows] == MISSING)
            to, come = rows[is_new], part.rows[is_new]
            whole.embeddings[to] = part.embeddings[come]
            whole.clocks[to] = part.clocks[come]
            whole.positions[to], whole.marks[to] = part.positions[come], part.marks[come]
        whole.on_progress()
