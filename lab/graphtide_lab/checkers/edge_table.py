"""How the oracles for large graphs keep their edges: in a table, with a row for each source.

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
    """A multigraph. Its user chooses which row each source has."""

    def __init__(self, rows: int, threads: Threads) -> None:
        self.outgoing = Outgoing(np.zeros((rows, _FIRST_COLUMNS), np.int32), np.zeros(rows, "i4"))
        self._threads = threads

    def apply(self, changes: Changes, rows: Int32s) -> None:
        """Apply the updates, in order. `rows` has the row of each one's source."""
        columns = (changes.op, rows, changes.src, changes.dst, changes.kind)
        done = np.zeros(self._threads.count, np.int64)
        while True:
            self._threads.run(_apply, *columns, self.outgoing, done)
            if (done == len(rows)).all():
                return
            table, counts = self.outgoing
            self.outgoing = Outgoing(np.pad(table, ((0, 0), (0, table.shape[1] // 2))), counts)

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
    outgoing: Outgoing,
    done: Int64s,
) -> None:
    """Apply what concerns this thread's rows, or stop early at an edge that has no room."""
    table, counts = outgoing
    for update in range(done[thread], len(ops)):
        coming = rows[min(update + AHEAD * threads, len(ops) - 1)]
        will_need(table, coming * is_turn(coming, thread, threads))
        op, row = ops[update], rows[update]
        if op == _REMOVE_VERTEX:
            _remove_edges_to(thread, threads, outgoing, sources[update])
        if not is_turn(row, thread, threads):
            continue
        edge = targets[update] * KIND_COUNT + kinds[update]
        if op == _ADD_EDGE:
            if counts[row] == table.shape[1]:
                done[thread] = update
                return
            table[row, counts[row]] = edge
            counts[row] += 1
        elif op == _REMOVE_EDGE:
            for place in range(counts[row]):
                if table[row, place] == edge:
                    counts[row] -= 1
                    table[row, place] = table[row, counts[row]]
                    break
        elif op == _REMOVE_VERTEX:
            counts[row] = 0
    done[thread] = len(ops)


@compiled
def _remove_edges_to(thread: int, threads: int, outgoing: Outgoing, dst: int) -> None:
    table, counts = outgoing
    for row in range(len(counts)):
        if is_turn(row, thread, threads):
            for place in range(counts[row] - 1, -1, -1):
                if table[row, place] // KIND_COUNT == dst:
                    counts[row] -= 1
                    table[row, place] = table[row, counts[row]]
