"""Adding up the aggregates of spread vertices, of which every worker has a part.

A worker sends its whole *partial* whenever that may have changed, and the owner keeps the latest
from each. So a partial that arrives twice changes nothing. Sums are integers and maxima are exact,
so the result has the bits that one worker with all the arcs would have found.

A part of a vertex that is owned elsewhere has arcs only from vertices that are owned here. So its
partial needs no row from a peer, and can travel in the same rounds as the layer's rows.
"""

import math
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.deltas import WRAP
from graphtide.dataflow.grid import Grid
from graphtide.dataflow.outputs import Inputs, compute_outputs, unwrap_sums
from graphtide.dataflow.ports import Garbled, Round
from graphtide.dataflow.rounds import Table, scatter
from graphtide.dataflow.scans import Totals
from graphtide.graph.columns import Column, Rows
from graphtide.graph.partition import Partition
from graphtide.graph.spread import are_parts
from graphtide.model.weights import Aggregation
from graphtide.protocol.arrays import Float32s, Float64s, Int64s


class Partials:
    """One layer's latest partials: one for each owned spread vertex and each worker."""

    def __init__(self, grid: Grid, graph: Partition, aggregation: Aggregation) -> None:
        self._grid, self._graph = grid, graph
        self._partial = np.dtype(
            [
                ("id", np.int64),
                ("sender", np.int64),
                ("degree", np.int64),
                ("counts", np.int64, (aggregation.relations,)),
                ("sums", np.int64, (aggregation.sums_width,)),
                ("rough_sums", np.float32, (aggregation.sums_width,)),  # which never wrap around
                ("peaks", aggregation.row_type, (aggregation.peaks_width,)),
            ]
        )
        self._latest = Column(self._partial)

    def send(self, inputs: Inputs, totals: Totals, homes: Int64s) -> Iterator[Round]:
        """Exchange the partials of the parts among `homes`. Each must be sent once it exists."""
        grid = self._grid
        parts, due_to = self._parts_among(homes)
        partials = self._partials_of(inputs, totals, parts)[:, np.newaxis]
        (arrived,) = yield from scatter(grid, Table.sort(partials, due_to, grid.workers))
        self._keep(arrived[:, 0])

    def compute(
        self, inputs: Inputs, totals: Totals, touched: Int64s, outputs: Rows, staged: Float64s
    ) -> None:
        """Set the outputs and the degrees of the spread vertices that are owned here.

        Their own parts, if among `touched`, may have changed since `send`.
        """
        homes = self._graph.spread_homes
        parts, due_to = self._parts_among(touched)
        self._keep(self._partials_of(inputs, totals, parts[due_to == self._grid.index]))
        latest = self._latest.array.reshape(len(homes), self._grid.workers)
        self._graph.degrees.array[homes] = latest["degree"].sum(axis=1)
        wrapped = latest["sums"].sum(axis=1).astype(np.float64)
        wraps = np.rint((latest["rough_sums"].sum(axis=1, dtype=np.float64) - wrapped) / WRAP)
        peaks, counts = latest["peaks"].max(axis=1), latest["counts"].sum(axis=1)
        totals = Totals(wrapped + wraps * WRAP, peaks, counts)
        rows, changed = outputs.array[homes], outputs.written[homes]
        inputs = inputs._replace(own=inputs.own[homes], safe_degree=math.inf)
        compute_outputs(inputs, totals, np.arange(len(homes)), rows, changed, staged)
        outputs.array[homes], outputs.written[homes] = rows, changed

    def _parts_among(self, homes: Int64s) -> tuple[Int64s, Int64s]:
        """Those of the homes that are parts, and the owners of their vertices."""
        graph = self._graph
        parts = homes[are_parts(graph.homes.ids[homes])]
        ids = graph.seniority.real_ids(graph.homes.ids[parts])
        return parts, graph.partitioner.owners(ids, graph.workers)

    def _partials_of(self, inputs: Inputs, totals: Totals, parts: Int64s) -> NDArray[Any]:
        graph, partials = self._graph, np.empty(len(parts), self._partial)
        partials["id"] = graph.seniority.real_ids(graph.homes.ids[parts])
        partials["sender"], partials["degree"] = self._grid.index, graph.degrees.array[parts]
        partials["sums"], partials["peaks"], partials["counts"] = (each[parts] for each in totals)
        partials["rough_sums"] = _rough_sums(inputs, totals, parts)
        return partials

    def _keep(self, partials: NDArray[Any]) -> None:
        graph, workers, senders = self._graph, self._grid.workers, partials["sender"]
        owned = graph.seniority.ranks(graph.homes.ids[graph.spread_homes])
        ranks = graph.seniority.ranks(partials["id"].copy())
        if not np.isin(ranks, owned).all() or ((senders < 0) | (senders >= workers)).any():
            raise Garbled("a partial is for a vertex that is not spread from here")
        self._latest.extend_to(len(owned) * workers)
        self._latest.array[np.searchsorted(owned, ranks) * workers + senders] = partials


def _rough_sums(inputs: Inputs, totals: Totals, parts: Int64s) -> Float32s:
    sums = totals.sums[parts].astype(np.float64)
    unsafe = np.flatnonzero((totals.counts[parts] >= inputs.safe_degree).any(axis=1))
    unwrapped = sums[unsafe]
    unwrap_sums(inputs, parts[unsafe], unwrapped)
    sums[unsafe] = unwrapped
    return sums.astype(np.float32)
