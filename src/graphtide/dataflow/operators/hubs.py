"""One layer's incremental aggregators, which it keeps for hubs alone.

Deltas and scans give the same bits, so each hub takes whichever is cheaper in each window. Between
windows, a hub's totals are those of its list and the current rows, and no maximum is lost.

Deltas can be applied in any order, so they begin while rows are still arriving. A scan has to wait
for the last. So deltas get the time in which the threads would be idle, even where a scan would be
somewhat cheaper, and the choice between the two is then made for the rows that remain.
"""

import math
from collections import deque
from functools import cached_property
from typing import Any

import numpy as np

from graphtide.dataflow.counters import Counters
from graphtide.dataflow.operators import deltas, hub_aggregates
from graphtide.dataflow.operators.scan import Inputs
from graphtide.graph.arcs import NO_ARCS, Arcs, Filter
from graphtide.graph.cells import length_of
from graphtide.graph.changes import Changes
from graphtide.graph.partition import Partition
from graphtide.kernels.compiling import uncompiled
from graphtide.kernels.threads import PerThread, Task
from graphtide.model.aggregation import Aggregation
from graphtide.protocol.arrays import Int64s

EARLY_ROWS = 1 << 15  # for each core: fewer that have arrived are not worth a pass

_EARLY_PASSES_AT_ONCE = 4  # so that no task goes on for long after the last row has arrived
_EARLY_ALLOWANCE = 2.5  # early deltas may cost so many scans, on a worker of several cores
_ROWS_AT_ONCE = 1024
_SAMPLED = 4096  # changed rows, to tell early that a window is dense
_SOURCES_SAMPLED = 1 << 16
_DELTAS_FOR_THREADS = 1 << 12
_DELTAS_FOR_SMALL_SHARDS = 1 << 16
_DELTAS_COUNTED_AT_ONCE = 1 << 17
# A scan's cost is all in fetching rows, while much of a delta's is the same at any width.
_WIDTH_EXPONENT, _MOST_LINES = 0.8, 10
_ONE_HUB_ALLOWANCE = 2  # its deltas have been found already, so it takes more of them than all do


class HubAggregates(hub_aggregates.HubAggregates):
    """With narrow rows, deltas on `dense_fraction` of the arcs cost as much as a scan of all."""

    def __init__(
        self,
        aggregation: Aggregation,
        graph: Partition,
        scratch: PerThread,
        counters: Counters,
        dense_fraction: float,
    ) -> None:
        self.is_dense = False  # whether the last update scanned all of its hubs
        self.last_cost = 0.0  # of all that update's deltas, in scans, as a sample foretold it
        super().__init__(aggregation, graph, scratch, counters)
        self.graph = graph
        lines = min(max(1, aggregation.cache_lines), _MOST_LINES)
        self.dense_fraction = dense_fraction * lines**_WIDTH_EXPONENT
        # Of one hub's entries. Attention's delta costs about ten arcs of a scan, at any width.
        self.hub_fraction = _ONE_HUB_ALLOWANCE * (
            dense_fraction if aggregation.attends else self.dense_fraction
        )

    def apply(self, inputs: Inputs, state: deltas.HubState, changed: Arcs, pushes: Arcs) -> None:
        """Apply the deltas of arcs that came or went, and then those of changed rows."""
        for arcs, are_pushes in ((changed, False), (pushes, True)):
            if count := len(arcs.copies):
                arguments = (deltas.apply_deltas, inputs, state, arcs, are_pushes)
                per_core = 1 + 2 * (count > _DELTAS_FOR_SMALL_SHARDS)
                applied = self.graph.pool.shard(
                    count, _DELTAS_FOR_THREADS, *arguments, per_core=per_core
                )
                self._counters.deltas += sum(applied)


class HubUpdate:
    """Follows one window's arcs and changed rows, for the hubs that pass `targets`, in `slots`.

    After `start_early`, any thread appends to `backlog` each changed row that is in place, once,
    and `next_task` pushes them. Either way, `finish` does what is left. With attention, the hubs'
    own rows must be in place from the start.
    """

    def __init__(
        self, hubs: HubAggregates, inputs: Inputs, slots: Int64s, targets: Filter, changes: Changes
    ) -> None:
        self.backlog: deque[Int64s] = deque(maxlen=0)
        self._hubs, self._inputs, self._slots, self._targets = hubs, inputs, slots, targets
        self._graph = graph = hubs.graph
        hub_vertices = graph.hub_slots.vertices
        self._arcs = changes.into_hubs  # that are still to be applied; None once all are scanned
        self._has_pushed = False
        self._cost = 0.0  # of the deltas so far, in scans
        # One core has no thread to spare, and leaves what it saves to reads.
        self._early_cost = _EARLY_ALLOWANCE if graph.pool.cores > 1 else 1.0
        self._early_rows = EARLY_ROWS * graph.pool.cores
        self._heads = inputs.lists.heads.take(hub_vertices)
        lengths = uncompiled(length_of)(self._heads[slots])
        self._entries = int(lengths.sum())
        self._counts = np.zeros(len(self._heads), np.int64)  # of deltas, by slot
        self._limits = np.full(len(self._heads), -1.0)  # beyond which the hub is scanned
        self._limits[slots] = hubs.hub_fraction * lengths
        self._limits[graph.hub_slots.slots[changes.rehashed]] = -1
        if inputs.weights.aggregation.attends:  # a new query changes every one of a hub's logits
            self._limits[inputs.versions.slots.take(hub_vertices) != 0] = -1
        self._lost = np.zeros(len(self._heads), np.bool_)

    def start_early(self) -> None:
        """Unless the last window was far too dense for it. No thread may be writing a row."""
        if self._arcs is not None and self._hubs.last_cost < self._early_cost:
            self._apply(NO_ARCS)  # these deltas read published rows, which a writer would move
            self.backlog = deque()

    def next_task(self) -> Task[None] | None:
        """It pushes some of the backlog, if that is worth it. Only one may run at a time."""
        backlog = self.backlog.copy()
        is_worth_it = self._arcs is not None and self._cost < self._early_cost
        if not is_worth_it or sum(map(len, backlog)) < self._early_rows:
            return None
        return lambda _: self._push(self._take(_EARLY_PASSES_AT_ONCE * self._early_rows))

    def finish(self, changed: Int64s) -> Int64s:
        """Given all rows that the window has changed. Returns the slots whose totals may differ."""
        hubs, inputs, slots = self._hubs, self._inputs, self._slots
        self._push(self._take(math.inf) if self._has_pushed else changed)
        hubs.is_dense, hubs.last_cost = self._arcs is None, self._cost
        if hubs.is_dense:
            return hubs.rescan(inputs, slots)
        is_scanned = self._counts > self._limits
        hubs.repair(inputs, np.flatnonzero(self._lost & ~is_scanned))
        hubs.rescan(inputs, slots[is_scanned[slots]])
        return slots.compress((is_scanned | (self._counts > 0))[slots])

    def _take(self, rows: float) -> Int64s:
        """At least so many rows of the backlog, or all."""
        taken: list[Any] = []
        while self.backlog and rows > 0:
            taken.append(self.backlog.popleft())
            rows -= len(taken[-1])
        self._has_pushed = True
        return np.frombuffer(bytearray().join(taken), np.int64)  # which keeps the GIL

    def _push(self, changed: Int64s) -> None:
        cost = self._foretell_cost(changed)
        self._cost += cost
        pushes = self._find_pushes(changed) if self._arcs is not None and cost <= 1 else None
        if pushes is None:
            self._arcs = None
        else:
            self._apply(pushes)

    def _foretell_cost(self, changed: Int64s) -> float:
        """Of these rows' deltas, in scans. It goes by the share of the hubs' sources among them."""
        if len(changed) <= _SAMPLED:
            return 0.0
        sources, step = self._graph.neighbours.sources, 1 + len(changed) // _SAMPLED
        sample = changed[::step]
        pushing = np.count_nonzero(sources.take(sample[sample != 0])) * step
        return float(pushing / max(1, self._hubs.dense_fraction * self._sources))

    @cached_property
    def _sources(self) -> int:
        """About how many there are."""
        sources = self._graph.neighbours.sources
        step = 1 + len(sources) // _SOURCES_SAMPLED
        return int(np.count_nonzero(sources[::step])) * step

    def _find_pushes(self, changed: Int64s) -> Arcs | None:
        """None if they are so many that scanning is cheaper."""
        graph, count = self._graph, np.zeros(1, np.int64)
        room = int(min(1, self._hubs.dense_fraction) * self._entries)
        pushes = Arcs.empty(room, graph.widths.attributes)
        if self._entries and self._inputs.weights.aggregation.row_width:
            pushers = np.empty_like(changed)
            arguments = (graph.neighbours, changed, pushers, self._targets, pushes, count)
            graph.pool.share(len(changed), _ROWS_AT_ONCE, deltas.find_pushes, *arguments)
        return pushes.first(count[0]) if count[0] <= room else None

    def _apply(self, pushes: Arcs) -> None:
        """The arcs that came or went go first. A hub that gets too many deltas takes no more."""
        hubs, changed, self._arcs = self._hubs, self._arcs, NO_ARCS
        assert changed is not None
        if len(self._slots) == 0:
            return
        for arcs in (changed, pushes):
            if count := len(arcs.copies):
                counting = (deltas.count_deltas, arcs, self._counts)
                self._graph.pool.shard(count, _DELTAS_COUNTED_AT_ONCE, *counting)
        takers = self._counts <= self._limits
        hubs.extend_to(len(takers))
        state = deltas.HubState(hubs.state, takers, self._lost)
        hubs.apply(self._inputs, state, changed, pushes)
