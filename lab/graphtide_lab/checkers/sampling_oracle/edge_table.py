"""How the sampling oracle keeps edges: in a table, with a row for each source.

That counts on one thing: few edges leave any one vertex, as they all run from buyers.
"""

from typing import NamedTuple

import numpy as np

from graphtide import Op
from graphtide.protocol.arrays import Bytes, Int32s, Int64s
from graphtide_lab.compiled import AHEAD, Threads, compiled, is_turn, will_need
from graphtide_lab.workloads.changes import Changes
from graphtide_lab.workloads.numbering import KINDS

KIND_COUNT = len(KINDS)

_ADD_EDGE, _REMOVE_EDGE, _REMOVE_VERTEX = map(int, (Op.ADD_EDGE, Op.REMOVE_EDGE, Op.REMOVE_VERTEX))
_FIRST_COLUMNS = 64


class Outgoing(NamedTuple):
    """Row r's edges are `table[r, :counts[r]]`, each as dst * `KIND_COUNT` + kind."""

    table: Int32s
    counts: Int32s


class EdgeTable:
    """A multigraph. Its user chooses which row each source has. A removal takes the oldest copy."""

    def __init__(self, rows: int, threads: Threads, has_times: bool = False) -> None:
        self.outgoing = Outgoing(np.zeros((rows, _FIRST_COLUMNS), np.int32), np.zeros(rows, "i4"))
        self.times = np.zeros_like(self.outgoing.table) if has_times else None
        self._threads = threads

    def apply(self, changes: Changes, rows: Int32s, times: Int32s | None = None) -> None:
        """Apply the updates, in order. `rows` has the row of each one's source."""
        columns = (changes.op, rows, changes.src, changes.dst, changes.kind)
        done = np.zeros(self._threads.count, np.int64)
        while True:
            self._threads.run(_apply, *columns, times, self.outgoing, self.times, done)
            if (done == len(rows)).all():
                return
            table, counts = self.outgoing
            more = (0, 0), (0, table.shape[1] // 2)
            self.outgoing = Outgoing(np.pad(table, more), counts)
            self.times = None if self.times is None else np.pad(self.times, more)

    def expire(self, time: int) -> None:
        """Remove every edge of that time or earlier."""
        self._threads.run(_expire, self.outgoing, self.times, time)

    def edges(self, rows: Int32s) -> tuple[Int64s, Int32s]:
        """Each edge of these rows, as its row's place among them, and its destination."""
        table, counts = self.outgoing
        is_used = np.arange(table.shape[1]) < counts[rows, None]
        return np.repeat(np.arange(len(rows)), counts[rows]), table[rows][is_used] // KIND_COUNT


@compiled
def _apply(
    thread: int,
    threads: int,
    ops: Bytes,
    rows: Int32s,
    sources: Int32s,
    targets: Int32s,
    kinds: Bytes,
    new_times: Int32s,
    outgoing: Outgoing,
    times: Int32s | None,
    done: Int64s,
) -> None:
    """Apply what concerns this thread's rows, or stop early at an edge that has no room."""
    table, counts = outgoing
    for update in range(done[thread], len(ops)):
        coming = rows[min(update + AHEAD * threads, len(ops) - 1)]
        will_need(table, coming * is_turn(coming, thread, threads))
        op, row = ops[update], rows[update]
        if op == _REMOVE_VERTEX:
            _remove_edges_to(thread, threads, outgoing, times, sources[update])
        if not is_turn(row, thread, threads):
            continue
        edge = targets[update] * KIND_COUNT + kinds[update]
        if op == _ADD_EDGE:
            if counts[row] == table.shape[1]:
                done[thread] = update
                return
            table[row, counts[row]] = edge
            if times is not None:
                times[row, counts[row]] = new_times[update]
            counts[row] += 1
        elif op == _REMOVE_EDGE:
            found = -1
            for place in range(counts[row]):
                if table[row, place] == edge:
                    if times is None:
                        found = place
                        break
                    if found < 0 or times[row, place] < times[row, found]:
                        found = place
            if found >= 0:
                _remove(outgoing, times, row, found)
        elif op == _REMOVE_VERTEX:
            counts[row] = 0
    done[thread] = len(ops)


@compiled
def _expire(thread: int, threads: int, outgoing: Outgoing, times: Int32s, time: int) -> None:
    for row in range(len(times)):
        if is_turn(row, thread, threads):
            for place in range(outgoing.counts[row] - 1, -1, -1):
                if times[row, place] <= time:
                    _remove(outgoing, times, row, place)


@compiled
def _remove_edges_to(
    thread: int, threads: int, outgoing: Outgoing, times: Int32s | None, dst: int
) -> None:
    table, counts = outgoing
    for row in range(len(counts)):
        if is_turn(row, thread, threads):
            for place in range(counts[row] - 1, -1, -1):
                if table[row, place] // KIND_COUNT == dst:
                    _remove(outgoing, times, row, place)


@compiled
def _remove(outgoing: Outgoing, times: Int32s | None, row: int, place: int) -> None:
    table, counts = outgoing
    counts[row] -= 1
    table[row, place] = table[row, counts[row]]
    if times is not None:
        times[row, place] = times[row, counts[row]]
