"""The embeddings at one position, folded a slice at a time while windows go on.

Hubs' embeddings are read at once, at the start. Any other needs its list and its neighbours'
rows as they were. Those rows are kept, from the undo log, before each window is published. Lists
are not: a vertex whose list a window has changed is folded then, while the old one is still there.
So a window does work for a dump only in proportion to what it has changed.

Work is counted in *cells* of lists, so that whoever has a clock can size a slice by time.

A dump is given so much memory for the old rows. If they might not all fit, and are using it up
faster than the dump gets on, it `is_pressed`.
"""

from collections.abc import Callable

import numpy as np

from graphtide.dataflow.ports import ALL_TYPES
from graphtide.dataflow.serving.reader import Reader
from graphtide.dataflow.serving.view import View
from graphtide.graph.adjacency.cells import length_of
from graphtide.graph.columns import room_for
from graphtide.graph.old_rows import OldRows
from graphtide.graph.partition import Partition
from graphtide.graph.rows import VertexRows
from graphtide.graph.views import HUB
from graphtide.kernels.compiling import uncompiled
from graphtide.kernels.lanes import padded
from graphtide.protocol.arrays import Bools, Float32s, Int64s
from graphtide.protocol.schema import TYPE_SHIFT

Sink = Callable[[Int64s, Float32s], None]  # is given ids and their embeddings, which it may keep

_VERTICES_IN_A_SLICE = 1 << 12  # at most, for each core
CELLS_FOR_AN_OUTPUT = 16  # that take about as long
_BYTES_FOR_A_NUMBER = 5  # whether it is due, and where its old row is
_USED_AT_FIRST, _USED_BY_THE_END = 0.3, 0.6  # of its memory. The rest is for one very busy window
_LEAST_KEPT = 0.1  # of all rows. With less memory, even an ordinary window might not fit


def whole_dump_bytes(rows: VertexRows) -> int:
    """With so much memory a dump can keep them all, and is never pressed. Any thread may ask."""
    return len(rows.array) * (rows.array.strides[0] + _BYTES_FOR_A_NUMBER)


class Gathered:
    """A sink that keeps everything in memory."""

    def __init__(self, width: int) -> None:
        self._ids, self._embeddings = [np.zeros(0, np.int64)], [np.zeros((0, width), np.float32)]

    def __call__(self, ids: Int64s, embeddings: Float32s) -> None:
        self._ids.append(ids)
        self._embeddings.append(embeddings)

    def whole(self) -> tuple[Int64s, Float32s]:
        return np.concatenate(self._ids), np.concatenate(self._embeddings)


class Dump:
    """To be begun and advanced between windows, and not while recovering. `reader` is its own.

    Once it `is_whole`, its `sink` has had all live vertices of `vertex_type`, in no order.
    """

    def __init__(
        self,
        graph: Partition,
        rows: VertexRows,
        reader: Reader,
        position: int,
        view: View,
        sink: Sink,
        memory_bytes: int,
        vertex_type: int,
    ) -> None:
        """`rows` are the last layer's input, and `view` is the one published at `position`."""
        self.position, self.sink = position, sink
        self._graph, self._rows, self._reader = graph, rows, reader
        numbers, self._row_bytes = len(graph.ids), rows.array.strides[0]
        affordable = (memory_bytes - _BYTES_FOR_A_NUMBER * numbers) // max(1, self._row_bytes)
        self._most_kept = min(numbers, affordable) if affordable >= _LEAST_KEPT * numbers else 0
        self._can_keep_all = self._most_kept == numbers
        self._is_due = room_for(numbers, np.zeros(0, np.bool_))[:numbers]
        counts = []

        def are_live_hubs(owned: Int64s) -> Bools:
            are_live = graph.are_live(owned)
            if vertex_type != ALL_TYPES:
                are_live &= graph.ids.take(owned) >> TYPE_SHIFT == vertex_type
            self._is_due[owned] = are_live
            counts.append(np.count_nonzero(are_live))
            return are_live & (graph.flags.take(owned) & HUB).astype(np.bool_)

        hubs = graph.owned(are_live_hubs)
        self.total, self.folded, self._next = int(sum(counts)), 0, 0
        self._old: OldRows | None = OldRows(rows, graph.pool)
        self._is_outdated = False  # whether the published view is a later one than its own
        graph.watchers.append(self._keep_numbers)
        self._fold(hubs, view)

    @property
    def is_whole(self) -> bool:
        return self.folded == self.total

    @property
    def has_ended(self) -> bool:
        """If it is not whole then, a window changed more rows than it could keep."""
        return self._old is None

    @property
    def unused_bytes(self) -> int:
        """Of the memory that it may take. Any thread may ask."""
        old = self._old
        return max(0, self._most_kept - old.count) * self._row_bytes if old else 0

    @property
    def is_pressed(self) -> bool:
        """Whether it had better be advanced before another window."""
        progress = self.folded / max(1, self.total)
        allowed = (
            _USED_AT_FIRST + (_USED_BY_THE_END - _USED_AT_FIRST) * progress
        ) * self._most_kept
        return self._old is not None and not self._can_keep_all and self._old.count >= allowed

    def advance(self, view: View, most_cells: int) -> int:
        """Fold a slice, given the view that is published now. Returns the cells that it cost."""
        first, count = self._next, min(self._slice, 1 + most_cells // CELLS_FOR_AN_OUTPUT)
        self._next += count * len(self._is_due) // max(1, self.total)
        due = first + np.flatnonzero(self._is_due[first : self._next])
        lengths = uncompiled(length_of)(view.inputs.lists.heads.take(due))
        cells = (lengths + CELLS_FOR_AN_OUTPUT).cumsum()
        count = min(count, max(1, int(cells.searchsorted(most_cells, "right"))))
        if count < len(due):
            due, self._next = due[:count], int(due[count])
        self._fold(due, self._as_it_was(view))
        if self.is_whole:
            self.end()
        return int(cells[len(due) - 1]) if len(due) else 0

    def outlast(self, view: View, touched: Int64s) -> None:
        """Before a window replaces `view`, given the vertices whose lists it has changed."""
        assert self._old is not None
        if not self._can_keep_all and self._old.count + len(self._rows.changed) > self._most_kept:
            self.end()
            return
        self._old.keep_changed()
        touched = touched.compress(touched < len(self._is_due))
        self._fold(touched.compress(self._is_due.take(touched)), self._as_it_was(view))
        self._is_outdated = True

    def end(self) -> None:
        """Free what it has kept."""
        self._old = None
        self._graph.watchers.remove(self._keep_numbers)

    @property
    def _slice(self) -> int:
        return _VERTICES_IN_A_SLICE * self._graph.pool.cores

    def _keep_numbers(self, _: Int64s) -> None:
        """While a graph has a watcher, no vertex loses its number."""

    def _as_it_was(self, view: View) -> View:
        """For the vertices that are due: none was a hub, though one may have been split since."""
        assert self._old is not None
        if not self._is_outdated:  # so the first window need not fold the cached ones, the dearest
            return view._replace(cached=view.cached.unnoticed())
        inputs = view.inputs._replace(versions=self._old.versions)
        return view._replace(inputs=inputs, hubs=view.hubs.emptied(), cached=view.cached.emptied())

    def _fold(self, vertices: Int64s, view: View) -> None:
        for first in range(0, len(vertices), self._slice):
            some, width = vertices[first : first + self._slice], self._reader.width
            ids, rows = self._graph.ids.take(some), np.empty((len(some), padded(width)), np.float32)
            self._reader.read_from(view, ids, rows)
            self._is_due[some], self.folded = False, self.folded + len(some)
            self.sink(ids, rows[:, :width])
