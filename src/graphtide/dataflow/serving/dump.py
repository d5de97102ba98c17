"""Every embedding at one position, folded a slice at a time while windows go on.

Hubs' embeddings are ready, and are copied at once. Any other needs its list and its neighbours'
rows as they were. Those rows are kept, from the undo log, before each window is published. Lists
are not: a vertex whose list a window has changed is folded then, while the old one is still there.
So a window does work for a dump only in proportion to what it has changed.
"""

import numpy as np

from graphtide.dataflow.serving.reader import Reader
from graphtide.dataflow.serving.view import View
from graphtide.graph.columns import places_in
from graphtide.graph.old_rows import OldRows
from graphtide.graph.partition import Partition
from graphtide.graph.rows import Rows
from graphtide.graph.views import HUB
from graphtide.kernels.lanes import padded
from graphtide.protocol.arrays import Int64s

_VERTICES_IN_A_SLICE = 1 << 12  # for each core: a few milliseconds at width 16
_KEPT_FOR_AN_OWNED = 4  # rows. A large cluster's workers have no room to keep all their mirrors


def most_rows_kept(graph: Partition) -> int:
    """By a dump that begins now."""
    return min(len(graph.ids), _KEPT_FOR_AN_OWNED * graph.owned_count + _VERTICES_IN_A_SLICE)


class Dump:
    """To be begun and advanced between windows, and not while recovering. `reader` is its own.

    Once it `is_whole`, it has the `ids` and `embeddings` of all live vertices, in no order.
    """

    def __init__(
        self, graph: Partition, rows: Rows, reader: Reader, position: int, view: View
    ) -> None:
        """`rows` are the last layer's input, and `view` is the one published at `position`."""
        self.position = position
        self._graph, self._rows, self._reader = graph, rows, reader
        self._vertices = vertices = graph.owned(graph.are_live)
        self.ids = np.empty_like(vertices)
        self._padded = np.empty((len(vertices), padded(reader.width)), np.float32)
        self.embeddings = self._padded[:, : reader.width]
        self._is_due = np.ones(len(vertices), np.bool_)
        self._folded = self._next = 0
        self._most_kept = most_rows_kept(graph)
        self._can_keep_all = self._most_kept == len(graph.ids)
        self._old: OldRows | None = OldRows(rows, graph.pool)
        graph.watchers.append(self._keep_numbers)
        self._fold(np.flatnonzero(graph.flags.take(vertices) & HUB), view)

    @property
    def is_whole(self) -> bool:
        return self._folded == len(self.ids)

    @property
    def has_ended(self) -> bool:
        """If it is not whole then, a window changed more rows than it could keep."""
        return self._old is None

    @property
    def is_pressed(self) -> bool:
        """Whether it had better end before another window."""
        kept = self._old.count if self._old else 0
        return not self._can_keep_all and 2 * kept > self._most_kept

    def advance(self, view: View) -> None:
        """Fold a slice, given the view that is published now."""
        first = self._next
        self._next += _VERTICES_IN_A_SLICE * self._graph.pool.cores
        self._fold(first + np.flatnonzero(self._is_due[first : self._next]), self._as_it_was(view))
        if self.is_whole:
            self.end()

    def outlast(self, view: View, touched: Int64s) -> None:
        """Before a window replaces `view`, given the vertices whose lists it has changed."""
        assert self._old is not None
        if not self._can_keep_all and self._old.count + len(self._rows.changed) > self._most_kept:
            self.end()
            return
        self._old.keep_changed()
        places, are_ours = places_in(self._vertices, touched)
        places = places[are_ours]
        self._fold(places[self._is_due[places]], self._as_it_was(view))

    def end(self) -> None:
        """Free what it has kept."""
        self._old = None
        self._graph.watchers.remove(self._keep_numbers)

    def _keep_numbers(self, _: Int64s) -> None:
        """While a graph has a watcher, no vertex loses its number."""

    def _as_it_was(self, view: View) -> View:
        """For the vertices that are due: none was a hub, though one may have been split since."""
        assert self._old is not None
        inputs = view.inputs._replace(versions=self._old.versions)
        return view._replace(inputs=inputs, is_hub=view.is_hub[:0])

    def _fold(self, places: Int64s, view: View) -> None:
        into = slice(self._folded, self._folded + len(places))
        self._is_due[places], self._folded = False, into.stop
        self.ids[into] = self._graph.ids.take(self._vertices.take(places))
        self._reader.read_from(view, self.ids[into], self._padded[into])
