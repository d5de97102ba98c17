"""What the contract says that a graph with times holds, and which of its arcs count.

One pass over the log gives each copy of an edge its time, and the positions at which it came and
was removed. A position and its clock then pick the copies that are there.
"""

import bisect
import copy
from collections import Counter, defaultdict
from typing import NamedTuple

import numpy as np

from graphtide_lab.checkers.black_box.graph import Array, Graph
from graphtide_lab.checkers.sampling_oracle.sage import Arcs
from graphtide_lab.workloads.checked.batches import (
    ADD,
    CLEAR,
    REMOVE,
    REMOVE_VERTEX,
    SET_FEATURES,
    Batch,
)
from graphtide_lab.workloads.checked.social import IDS
from graphtide_lab.workloads.checked.timed import STAMPED

NEVER = 2**62
SRC, DST, KIND, TIME, ADDED, REMOVED = range(6)  # the rows of a table of copies

Log = list[tuple[int, Batch]]


class Clocks:
    """The clock at each position at which a client saw it."""

    def __init__(self, known: dict[int, int]) -> None:
        self._positions = [-1, *sorted(known), NEVER + 1]
        self._times = [0, *(known[position] for position in sorted(known)), NEVER]

    def bounds(self, position: int) -> tuple[int, int]:
        """The earliest and the latest that it can show there."""
        before = bisect.bisect_right(self._positions, position) - 1
        return self._times[before], self._times[bisect.bisect_left(self._positions, position)]


class History(NamedTuple):
    copies: Array  # a column for each, in the order in which they were added
    doubts: list[tuple[int, int]]  # spans of positions whose edges depend on an unknown clock


def history_of(log: Log, clocks: Clocks, within_ms: int) -> History:
    tables, removed, doubts, doubted = [], list[int](), [], set[tuple[int, ...]]()
    stored: dict[tuple[int, ...], list[tuple[int, int]]] = defaultdict(list)  # times and columns
    touching = defaultdict(list)
    for position, batch in log:
        clock, latest = clocks.bounds(position)
        if clock != latest and ((batch.kind == STAMPED) & (batch.op != CLEAR)).any():
            doubts += [] if doubted else [(position, NEVER)]
            doubted |= set(map(tuple, np.column_stack(batch[1:4])[batch.kind == STAMPED].tolist()))
        tables.append(_added_by(batch, position, clock))
        for op, src, dst, kind, time in np.column_stack([*batch[:4], batch.time]).tolist():
            edge, gone = (src, dst, kind), []
            if op == ADD:
                stored[edge].append((time or clock, len(removed)))
                removed.append(NEVER)
                touching[src].append(edge)
                touching[dst].append(edge)
            elif op == REMOVE:
                alive = (each for each in stored.get(edge, ()) if clock - each[0] < within_ms)
                gone = sorted(each for each in alive if time in (0, each[0]))[:1]
                if gone:
                    stored[edge].remove(gone[0])
            elif op == CLEAR:
                gone = stored.pop(edge, [])
                doubted.discard(edge)
            elif op == REMOVE_VERTEX:
                gone = [each for key in touching.pop(src, ()) for each in stored.pop(key, ())]
            for _, column in gone:
                removed[column] = position
        if doubts and doubts[-1][1] == NEVER and not doubted:
            doubts[-1] = doubts[-1][0], position
    copies = np.hstack(tables)
    copies[REMOVED] = removed
    return History(copies, doubts)


class TimedGraph(Graph):
    def __init__(
        self, log: Log, vertex_count: int, keep: dict[str, int], clocks: Clocks, history: History
    ) -> None:
        """The plain graph keeps only the features."""
        super().__init__([(at, _without_edges(batch)) for at, batch in log], vertex_count)
        self._within_ms, self._latest = within_ms(keep), keep.get("latest", NEVER)
        self._clocks, self._history = clocks, history
        self._taken, self.stored = 0, history.copies[:, :0]

    def advance(self, position: int) -> None:
        """Where the clock is not known, to the earliest that it can be."""
        super().advance(position)
        copies, doubts = self._history
        self._clock, self._latest_clock = self._clocks.bounds(position)
        self.has_doubts = any(start <= position < end for start, end in doubts)
        self.is_known = self._clock == self._latest_clock and not self.has_doubts
        first, self._taken = self._taken, int(np.searchsorted(copies[ADDED], position, "right"))
        stored = np.hstack([self.stored, copies[:, first : self._taken]])
        self.stored = stored[:, (stored[REMOVED] > position) & self._is_young(stored, self._clock)]

    def assuming(self, batch: Batch) -> "TimedGraph":
        other, added = copy.copy(self), _added_by(batch, 0, self._clock)
        other.stored = np.hstack([self.stored, added[:, self._is_young(added, self._clock)]])
        other.features = self.features.copy()
        other.features[batch.src[batch.op == SET_FEATURES]] = batch.features
        return other

    def edges_of(self, vertex: int) -> tuple[Array, Array]:
        """The copies that it surely has, and all that it may have: src, dst, kind and time."""
        own = self.stored[:ADDED, (self.stored[:KIND] == vertex).any(axis=0)]
        return own[:, self._is_young(own, self._latest_clock)].T, own.T

    def _counts(self) -> Counter[tuple[int, ...]]:
        return Counter(map(tuple, self.stored[:ADDED].T.tolist()))

    def _edges(self) -> Arcs:
        return self.stored[SRC], self.stored[DST], np.ones(self.stored.shape[1], np.int32)

    def _arcs_into(self, is_receiver: Array, edges: Arcs) -> Arcs:
        forwards, backwards = (self.stored[:, is_receiver[self.stored[end]]] for end in (DST, SRC))
        arcs = np.hstack([forwards[:ADDED], backwards[[DST, SRC, KIND, TIME]]])
        order = np.lexsort([arcs[KIND], IDS[arcs[SRC]], arcs[TIME], arcs[DST]])
        sender, receiver = arcs[:KIND, order]
        later_ones = np.searchsorted(receiver, receiver, "right") - 1 - np.arange(len(receiver))
        counts = later_ones < self._latest
        return sender[counts], receiver[counts], np.ones(counts.sum(), np.int32)

    def _is_young(self, copies: Array, clock: int) -> Array:
        return np.asarray(clock - copies[TIME] < self._within_ms)


def within_ms(keep: dict[str, int]) -> int:
    return 1000 * keep["within_s"] if "within_s" in keep else NEVER


def _added_by(batch: Batch, position: int, clock: int) -> Array:
    columns = *batch[1:4], np.where(batch.time, batch.time, clock), position, NEVER
    return np.asarray(np.stack(np.broadcast_arrays(*columns))[:, batch.op == ADD])


def _without_edges(batch: Batch) -> Batch:
    kept = (batch.op == SET_FEATURES) | (batch.op == REMOVE_VERTEX)
    op, src, dst, kind, time = (column[kept] for column in (*batch[:4], batch.time))
    return Batch(op, src, dst, kind, batch.features, time)
