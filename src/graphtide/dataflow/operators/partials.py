"""Adding up the aggregates of split vertices, of which every worker has a part.

A worker sends its whole *partial* whenever that may have changed, and the owner keeps the latest
from each. So a partial that arrives twice changes nothing. Merging is exact, so the result has the
bits that one worker with all the arcs would have found.

A part of a vertex that is owned elsewhere has arcs only from vertices that are owned here. So its
partial needs no row from a peer, and can follow the layer's rows in their round. Attention needs
one: the split vertex's own, which every worker mirrors. So its partials take a round after that.
"""

from collections.abc import Callable, Generator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.exchange.rounds import Round
from graphtide.dataflow.exchange.tables import Table, TableChannel, scatter
from graphtide.dataflow.operators import aggregators
from graphtide.dataflow.operators.aggregators import Totals, TotalsTable
from graphtide.dataflow.ports import Garbled
from graphtide.graph.columns import places_in
from graphtide.graph.partition import Partition
from graphtide.kernels.compiling import kernel
from graphtide.model.aggregation import Aggregation
from graphtide.protocol.arrays import Int64s


class Partials:
    """One layer's latest partials: one for each owned split vertex and each worker."""

    def __init__(self, grid: Grid, graph: Partition, aggregation: Aggregation) -> None:
        self._grid, self._graph, self._aggregation = grid, graph, aggregation
        self._latest = TotalsTable(aggregation)
        self._vertices = graph.split_owned  # those that `_latest` has rows for
        state = self._latest.totals._asdict().items()
        fields = [(name, column.dtype, column.shape[1:]) for name, column in state]
        self._message = np.dtype([("id", np.int64), ("sender", np.int64), *fields])

    def send(self, update: Callable[[], tuple[Totals, Int64s]]) -> TableChannel:
        """The partials in the slots that `update` returns. Each must be sent once it exists.

        It is called once the round's earlier channels have computed this worker's rows.
        """
        return TableChannel(self._grid, lambda: [self._table(*update())], waits=True)

    def keep(self, sent: TableChannel) -> None:
        """After the round of `send`: take in what it has brought."""
        self._keep(sent.arrived()[0][:, 0])

    def count_wrong(self, totals: Totals, slots: Int64s) -> Generator[Round, None, int]:
        """For an audit: as `send`, but only count the partials that differ from those kept."""
        (arrived,) = yield from scatter(self._grid, self._table(totals, slots))
        partials = arrived[:, 0]
        rows, kept = self._rows_of(partials), self._latest.totals._asdict()
        differs = [(column[rows] != partials[name]).any(axis=1) for name, column in kept.items()]
        return int(np.count_nonzero(np.any(differs, axis=0)))

    def add_up(self, totals: Totals) -> Totals:
        """The whole totals of `split_owned`, in its order, given this worker's own by slot."""
        graph = self._graph
        self._keep(self._messages(totals, graph.hub_slots.slots[graph.split_owned]))
        whole = TotalsTable(self._aggregation, len(graph.split_owned)).totals
        _add_up(self._aggregation, self._latest.totals, self._grid.workers, whole)
        return whole

    def _messages(self, totals: Totals, slots: NDArray[Any]) -> NDArray[Any]:
        graph, partials = self._graph, np.empty(len(slots), self._message)
        partials["id"] = graph.ids[graph.hub_slots.vertices[slots]]
        partials["sender"] = self._grid.index
        for name, column in totals._asdict().items():
            partials[name] = column[slots]
        return partials

    def _table(self, totals: Totals, slots: Int64s) -> Table:
        grid, partials = self._grid, self._messages(totals, slots)
        owners = self._graph.partitioner.owners(partials["id"].copy(), grid.workers)
        return Table.sort(partials[:, np.newaxis], owners, grid.workers)

    def _keep(self, partials: NDArray[Any]) -> None:
        rows = self._rows_of(partials)
        for name, column in self._latest.totals._asdict().items():
            column[rows] = partials[name]

    def _rows_of(self, partials: NDArray[Any]) -> Int64s:
        graph, workers, senders = self._graph, self._grid.workers, partials["sender"]
        owned = graph.split_ranks.ranks(graph.ids[graph.split_owned])
        places, are_owned = places_in(owned, graph.split_ranks.ranks(partials["id"].copy()))
        if not are_owned.all() or ((senders < 0) | (senders >= workers)).any():
            raise Garbled("a partial is for a vertex that is not split from here")
        self._follow_list()
        rows: Int64s = places * workers + senders
        return rows

    def _follow_list(self) -> None:
        """Make room for vertices that have been split, and close the gaps of those that left."""
        old, new, workers = self._vertices, self._graph.split_owned, self._grid.workers
        if new is not old:
            self._latest.extend_to(len(new) * workers)
            _, sources, targets = np.intersect1d(old, new, assume_unique=True, return_indices=True)
            for column in self._latest.totals:
                by_vertex = column.reshape(len(column) // workers, workers, column.shape[1])
                by_vertex[targets] = by_vertex[sources]
            self._vertices = new


@kernel
def _add_up(aggregation: Aggregation, latest: Totals, workers: int, whole: Totals) -> None:
    for vertex in range(len(whole.counts)):
        aggregators.clear(aggregation, whole, vertex)
        for row in range(vertex * workers, (vertex + 1) * workers):
            aggregators.merge(aggregation, whole, vertex, latest, row)
