"""Finding the vertices to spread, and keeping a replica's workers on the same spread list.

The list itself is kept by whoever runs the workers. It is enough to tell one of them that the list
has grown: all apply the longest that any knows, before they route the same window.
"""

from collections.abc import Iterator, Sequence

import numpy as np

from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.exchange.tables import Table, scatter
from graphtide.dataflow.ports import Round
from graphtide.graph.changes import Changes
from graphtide.graph.hubs import SPREAD
from graphtide.graph.partition import Partition
from graphtide.graph.spread import LONGEST_LIST
from graphtide.protocol.arrays import Int64s

_BUSY_DIVISOR = 16  # a vertex is too busy if a window changes a giant's edges divided by this
_ROOM_FOR_BUSY = LONGEST_LIST // 2  # the rest is for giants, which no worker could hold alone


class Spreading:
    """`wanted` and `learn` are for any thread; the rest is for the dataflow's."""

    def __init__(self, grid: Grid, graph: Partition, giant_length: int) -> None:
        self.wanted: Int64s = np.zeros(0, np.int64)  # the ids that ought to be listed
        self._grid, self._graph, self._giant_length = grid, graph, giant_length
        self._heard = self.wanted

    def learn(self, listed: Int64s) -> None:
        """The whole list is now this."""
        self._heard = listed

    @property
    def known(self) -> Int64s:
        """The longest list that this worker knows."""
        return max(self._heard, self._graph.seniority.ids, key=len)

    def adopt(
        self, lengths: Sequence[int], changes: Changes, *, is_symmetric: bool
    ) -> Iterator[Round]:
        """Apply the longest list, given how long each worker said its `known` was."""
        longest, index = max(lengths), self._grid.index
        listed = self.known[: lengths[index]]
        if min(lengths) < longest:
            tells = index == lengths.index(longest)
            news = [listed[length if tells else longest :] for length in lengths]
            table = Table(np.concatenate(news)[:, np.newaxis], np.array(list(map(len, news))))
            (told,) = yield from scatter(self._grid, table)
            listed = np.append(listed, told)
        if longest > len(self._graph.seniority):
            self._graph.spread(
                listed[len(self._graph.seniority) :], changes, is_symmetric=is_symmetric
            )

    def survey(self, changes: Changes) -> None:
        """After a window: look for hubs that have grown too large, or that it changed too much."""
        graph, busy = self._graph, self._giant_length // _BUSY_DIVISOR
        if graph.workers == 1:
            return
        hubs = graph.hubs.vertices.array[graph.hubs.owned]
        is_wanted = graph.lists.lengths(hubs) > self._giant_length
        arcs = changes.into_hubs
        if len(graph.seniority) < _ROOM_FOR_BUSY and arcs is not None and len(arcs.copies) > busy:
            counts = np.bincount(arcs.vertices, minlength=len(graph.hubs.vertices.array))
            is_wanted |= counts[graph.hubs.owned] > busy
        ids = graph.ids[hubs[is_wanted & (graph.flags[hubs] & SPREAD == 0)]]
        self.wanted = ids[: LONGEST_LIST - len(graph.seniority)]
