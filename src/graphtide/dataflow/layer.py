"""One layer of the model on one partition: the operator that turns changed rows into changed rows.

In a window, the aggregators go from the old arcs and old rows to the new ones in two steps. Arcs
that came or went are applied with the rows that the mirrors still hold. Then each row that arrives
is pushed, as new minus old, along the arcs that exist now.

Deltas are counted as rows arrive, and applied only when all are in. If they are so many that
scanning is cheaper, none is applied, and the layer makes one dense pass. Both give the same bits.
Where vertices are spread, the arcs and this worker's own rows are applied first, which is all that
the partials need. They then go out with the rows, and the others' rows are pushed as they arrive.

The last layer keeps aggregators only for hubs. Any other vertex has few arcs and is changed far
more often than it is read, so it is folded when it is read.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from graphtide.dataflow.aggregators import Aggregators
from graphtide.dataflow.counters import Counters
from graphtide.dataflow.grid import Grid
from graphtide.dataflow.mirrors import Mirrors
from graphtide.dataflow.multicast import mirrored_here, send_rows
from graphtide.dataflow.outputs import Inputs, compute_outputs
from graphtide.dataflow.pairing import together
from graphtide.dataflow.partials import Partials
from graphtide.dataflow.ports import Round
from graphtide.graph.changes import Arcs, Changes
from graphtide.graph.columns import Rows
from graphtide.graph.partition import Partition
from graphtide.model.update import staging_space
from graphtide.model.weights import Weights
from graphtide.protocol.arrays import Floats, Int64s

_LARGEST_SUM = 2.0**62
_DENSE = -1.0  # as a number of deltas that are left


class _Held(NamedTuple):
    """Rows that have arrived, and are not yet in their mirrors."""

    mirrors: Int64s
    rows: Floats
    pushed: Int64s  # those of them that have a target here: in the last layer, few


class _Reshaping(NamedTuple):
    """Changes to the graph that the aggregators have yet to follow."""

    arcs: Sequence[Arcs]
    reshaped: Int64s


_NO_RESHAPING = _Reshaping([], np.zeros(0, np.int64))


class Layer:
    """Reads `own` rows and mirrors of its neighbours' rows, and writes `outputs`.

    Deltas on `dense_fraction` of the arcs cost as much as a scan of them all.
    """

    def __init__(
        self,
        weights: Weights,
        grid: Grid,
        graph: Partition,
        own: Rows,
        mirrored: Mirrors,
        outputs: Rows,
        counters: Counters,
        *,
        is_last: bool,
        dense_fraction: float,
    ) -> None:
        self.own, self.mirrored, self.outputs = own, mirrored, outputs
        self.aggregators = Aggregators(weights.aggregation, graph.sources, mirrored, counters)
        self._weights, self._graph, self._counters = weights, graph, counters
        self._grid, self._partials = grid, Partials(grid, graph, weights.aggregation)
        self._is_last, self._dense_fraction = is_last, dense_fraction
        self._targets = [graph.hub_targets] if is_last else [graph.hub_targets, graph.plain_targets]
        self._staged = staging_space(weights)
        self._deltas_left = 0.0
        self._held: list[_Held] = []
        self._last_sent: Int64s = np.zeros(0, np.int64)
        self._unapplied = _NO_RESHAPING

    @property
    def is_dense(self) -> bool:
        """Whether the current window, or else the last one, ends with a dense pass."""
        return self._deltas_left < 0

    @property
    def sends_rows(self) -> bool:
        """False for a layer that needs nothing of its neighbours but their number."""
        return self._weights.aggregation.width > 0

    @property
    def inputs(self) -> Inputs:
        """What outputs are computed from, as it is now."""
        largest = max(1.0, self.mirrored.largest * self._weights.aggregation.scales[-1])
        sources, safe_degree = self._graph.sources.blocks, _LARGEST_SUM / largest
        return Inputs(self._weights, sources, self.own.array, self.mirrored.array, safe_degree)

    def kept(self, homes: Int64s) -> Int64s:
        """Those of the homes for which this layer keeps aggregators and outputs."""
        return homes[self._graph.is_hub.array[homes]] if self._is_last else homes

    def extend(self) -> None:
        """Make room for the vertices that the graph has now."""
        self.own.extend_to(len(self._graph.homes.ids))
        self.outputs.extend_to(len(self._graph.homes.ids))
        self.mirrored.extend_to(len(self._graph.mirrors.ids))
        self.aggregators.extend()

    def run(self, changes: Changes) -> Iterator[Round]:
        """Apply a window's arcs, exchange the rows that changed, and compute what follows."""
        graph, changed = self._graph, np.flatnonzero(self.own.written)
        self._deltas_left = self._delta_budget(len(changed), changes)
        arcs = [] if self.is_dense else changes.arcs
        if self._is_last:
            arcs = [some.select(graph.is_hub.array[some.homes]) for some in arcs]
        self._deltas_left -= sum(len(some.homes) for some in arcs)
        self._unapplied = _Reshaping(arcs, changes.reshaped)
        yield from self._exchange(changed, changes.introductions(self.own.written, graph.workers))
        if self.is_dense:
            self._dense_pass()
        else:
            self._delta_pass(changed)

    def resume(self, changes: Changes) -> Iterator[Round]:
        """Trust the mirrors alone: exchange the rows that may be lacking, and scan everything."""
        self._deltas_left, written = _DENSE, self.own.written
        written[self._last_sent] = True
        introductions = changes.introductions(written, self._graph.workers)
        yield from self._exchange(np.flatnonzero(written), introductions)
        self._dense_pass()

    def rebuild(self) -> Iterator[Round]:
        """Trust nothing derived: exchange every row, and compute everything."""
        self._deltas_left = _DENSE
        self.mirrored.forget_magnitudes()
        yield from self._exchange(np.arange(len(self._graph.homes.ids)), ())
        self._dense_pass()
        self.outputs.written[:] = True

    def send_partials(self, homes: Int64s) -> Iterator[Round]:
        """Send the aggregators of the parts among these homes to their vertices' owners."""
        if self._graph.seniority:
            yield from self._partials.send(self.inputs, self.aggregators.totals, homes)

    def compute(self, homes: Int64s) -> None:
        """Set these homes' outputs from their aggregators, and all spread vertices' from parts."""
        graph, outputs = self._graph, self.outputs
        inputs, totals = self.inputs, self.aggregators.totals
        if graph.seniority:
            self._partials.compute(inputs, totals, homes, outputs, self._staged)
            homes = homes[~graph.is_spread.array[homes]]
        compute_outputs(inputs, totals, homes, outputs.array, outputs.written, self._staged)
        self._counters.outputs += len(homes)

    def _delta_budget(self, changed_rows: int, changes: Changes) -> float:
        """How many deltas cost as much as a dense pass; `_DENSE` if more than that are expected."""
        graph = self._graph
        arcs = graph.hub_targets.copies + graph.plain_targets.copies
        # Owners are chosen by hash, so about the same fraction of rows changed on every worker.
        expected = changed_rows / max(1, len(graph.homes)) + changes.arc_count / max(1, arcs)
        if expected > self._dense_fraction:
            return _DENSE
        return self._dense_fraction * sum(targets.copies for targets in self._targets)

    def _exchange(self, homes: Int64s, introductions: Sequence[Int64s]) -> Iterator[Round]:
        self._last_sent, self._held = homes, []
        rounds = self._send_rows(homes, introductions)
        if self._graph.seniority:
            self._absorb_own(homes, introductions)
            rounds = together(rounds, self.send_partials(self._update_parts()))
        yield from rounds

    def _send_rows(self, homes: Int64s, introductions: Sequence[Int64s]) -> Iterator[Round]:
        if self.sends_rows:
            grid, graph, rows = self._grid, self._graph, self.own.array
            sent = yield from send_rows(
                grid, graph, rows, homes, self._absorb, introductions, to_self=not graph.seniority
            )
            self._counters.rows_sent += sent

    def _absorb_own(self, homes: Int64s, introductions: Sequence[Int64s]) -> None:
        if self.sends_rows:
            graph = self._graph
            homes = mirrored_here(self._grid, graph, homes, introductions)
            mirrors = graph.mirrors.find_in_order(graph.homes.ids[homes])
            self._absorb(mirrors, self.own.array.take(homes, axis=0))

    def _update_parts(self) -> Int64s:
        """Bring the parts up to date with the rows so far. Returns those that may have changed."""
        parts = self._graph.parts(self._graph.seniority.ids)
        if self.is_dense:
            self.aggregators.rescan(parts)
            return parts
        self._apply_deltas()
        return parts[self.aggregators.touched[parts]]

    def _absorb(self, mirrors: Int64s, rows: Floats) -> None:
        """Hold rows back for as long as their deltas may be worth applying."""
        self._counters.rows_received += len(mirrors)
        if self.mirrored.is_being_read or not self.is_dense:
            self.mirrored.sift(mirrors, rows)
        if self.is_dense:
            self.mirrored.overwrite(mirrors, rows)
            return
        lengths = np.add.reduce([targets.lengths(mirrors) for targets in self._targets])
        self._deltas_left -= int(lengths.sum())
        self._held.append(_Held(mirrors, rows, np.flatnonzero(lengths)))
        while self.is_dense and self._held:
            self.mirrored.overwrite(*self._held.pop()[:2])
        if self._held and self._unapplied is _NO_RESHAPING:  # the arcs went ahead of the partials
            self._push(self._held.pop())

    def _dense_pass(self) -> None:
        self._counters.dense_passes += 1
        homes = self.kept(np.arange(len(self._graph.homes.ids)))
        self._unapplied, self.aggregators.touched[:] = _NO_RESHAPING, False
        self.aggregators.rescan(homes)
        self.compute(homes)

    def _delta_pass(self, changed: Int64s) -> None:
        """Compute the outputs that may differ."""
        self._apply_deltas()
        touched = self.aggregators.touched
        touched[changed] = True
        homes = self.kept(np.flatnonzero(touched))
        touched[:] = False
        self.compute(homes)

    def _apply_deltas(self) -> None:
        """Apply the arcs, unless that has been done, and the rows that are held."""
        graph, aggregators, touched = self._graph, self.aggregators, self.aggregators.touched
        (arcs, reshaped), self._unapplied = self._unapplied, _NO_RESHAPING
        touched[reshaped] = True
        for some in arcs:
            aggregators.apply_arcs(some)
            if graph.seniority:  # a partial's degree also counts arcs that carry no message
                touched[some.homes[graph.is_spread.array[some.homes]]] = True
        while self._held:
            self._push(self._held.pop())
        aggregators.rescan(self.kept(reshaped))
        aggregators.repair()

    def _push(self, held: _Held) -> None:
        for targets in self._targets:
            self.aggregators.apply_rows(*held, targets)
        self.mirrored.overwrite(held.mirrors, held.rows)
