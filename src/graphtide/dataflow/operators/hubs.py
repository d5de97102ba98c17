"""Bringing one layer's hubs up to date in a window.

Between windows, a hub's totals are those of its list and the current rows, and no maximum is lost.
Deltas and scans give the same bits. Hubs take deltas, unless so much has changed that a *dense*
pass, which scans them all, is cheaper.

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
from graphtide.dataflow.operators.cache import Cache
from graphtide.dataflow.operators.deltas import Deltas, Targets
from graphtide.dataflow.operators.differences import relative_price
from graphtide.dataflow.operators.hub_aggregates import HubAggregates
from graphtide.dataflow.operators.hub_marks import HubMarks
from graphtide.dataflow.operators.receivers import Receivers
from graphtide.dataflow.operators.scan import LayerInputs
from graphtide.dataflow.operators.transposed_scan import TransposedScan
from graphtide.graph.adjacency.arcs import NO_ARCS
from graphtide.graph.changes import Changes
from graphtide.graph.number_sets import Members, is_member
from graphtide.graph.partition import Partition
from graphtide.graph.views import HubSet
from graphtide.kernels.compiling import brief_kernel
from graphtide.kernels.threads import Task
from graphtide.model.aggregation import Aggregation
from graphtide.protocol.arrays import Int64s

EARLY_ROWS = 1 << 15  # for each core: fewer that have arrived are not worth a pass

_EARLY_PASSES_AT_ONCE = 4  # so that no task goes on for long after the last row has arrived
_EARLY_ALLOWANCE = 2.5  # early deltas may cost so many scans, on a worker of several cores
_SAMPLED = 2048  # changed rows, and words of the sources, to tell that a window is dense
# A scan's cost is all in fetching rows, while much of a delta's is the same at any width.
_WIDTH_EXPONENT, _MOST_LINES = 0.3, 10
_MOST_FOR_DIFFERENCES = 4


class Density:
    """With narrow rows, deltas on `dense_fraction` of the arcs cost as much as a scan of all."""

    def __init__(self, aggregation: Aggregation, dense_fraction: float) -> None:
        self.is_dense = False  # whether the layer's last update scanned all of its hubs
        self.last_cost = 0.0  # of all that update's deltas, in scans, as a sample foretold it
        factor = min(max(1, aggregation.cache_lines), _MOST_LINES) ** _WIDTH_EXPONENT
        price = relative_price(aggregation)
        factor = factor / price if price > 1 else max(factor, min(1 / price, _MOST_FOR_DIFFERENCES))
        self.fraction = dense_fraction * factor


class HubGroup:
    """The owned hubs, or the parts, and the memory in which one layer at a time updates them."""

    def __init__(self, graph: Partition, counters: Counters, *, are_parts: bool) -> None:
        self.graph, self.are_parts = graph, are_parts
        self.deltas, self.counters = Deltas(graph, counters), counters
        self.transposed = None if are_parts else TransposedScan(graph)
        self.marks, self.cached_marks = HubMarks(graph.pool), HubMarks(graph.pool)


class HubUpdate:
    """Follows one window's arcs and changed rows, for one layer and one group of hubs.

    The layer's cached vertices are updated with the owned hubs.

    After `start_early`, any thread appends to `backlog` each changed row that is in place, once,
    and `next_task` pushes them. Either way, `finish` does what is left.
    """

    def __init__(
        self,
        group: HubGroup,
        hubs: HubAggregates,
        cache: Cache,
        density: Density,
        inputs: LayerInputs,
        changes: Changes,
    ) -> None:
        self.backlog: deque[Int64s] = deque(maxlen=0)
        self._group, self._hubs, self._density, self._inputs = group, hubs, density, inputs
        self._graph = graph = group.graph
        self._cache, self._into_any = cache, changes.arcs or []
        self._arcs = changes.into_hubs  # that are still to be applied; None once all are scanned
        self._has_pushed = False
        self._cost = 0.0  # of the deltas so far, in scans
        # One core has no thread to spare, and leaves what it saves to reads.
        self._early_cost = _EARLY_ALLOWANCE if graph.pool.cores > 1 else 1.0
        self._early_rows = EARLY_ROWS * graph.pool.cores
        members = graph.hub_set(are_parts=group.are_parts)
        hubs.extend_to(len(members.vertices))
        marks = group.marks.begin(len(members.vertices))
        senders = (inputs.weights.aggregation, inputs.lists, inputs.versions)
        self._receivers = Receivers(members, hubs.state, marks, *senders, cache.debts[:0], 0)
        table, links = cache.members.index.table, [graph.neighbours.links] * graph.has_links
        self._targets = Targets(self._receivers, None, members.members, table, links)
        if len(cached := cache.members) and not group.are_parts:
            marks = group.cached_marks.begin(len(cached.vertices))
            members = HubSet(cached.numbers.members, cached.vertices, members.slots[:0])
            costs = cache.debts, cache.tuning.delta_cost
            self._targets = self._targets._replace(
                cached=Receivers(members, cache.aggregates.state, marks, *senders, *costs),
                members=cached.keepers.members,
                sources=cached.sources.members,
                links=links + [cached.links.adjacency] * bool(cached.links.copies),
            )

    def scan(self, vertices: Int64s) -> None:
        """Before any delta: the hubs among these distinct vertices will be scanned instead."""
        if self._arcs is not None and len(vertices):
            group, (hubs, cached, _, table, *_) = self._group, self._targets
            group.marks.mark(hubs.hubs, table, vertices, are_scanned=True)
            if cached:
                group.cached_marks.mark(cached.hubs, table, vertices, are_scanned=True)

    def start_early(self) -> None:
        """Unless the last window was far too dense for it. No thread may be writing a row."""
        if self._arcs is not None and self._density.last_cost < self._early_cost:
            self._apply_arcs()  # these deltas read published rows, which a writer would move
            self.backlog = deque()

    def next_task(self) -> Task[None] | None:
        """It pushes some of the backlog, if that is worth it. Only one may run at a time."""
        backlog = self.backlog.copy()
        is_worth_it = self._arcs is not None and self._cost < self._early_cost
        if not is_worth_it or sum(map(len, backlog)) < self._early_rows:
            return None
        return lambda _: self._push(self._take(_EARLY_PASSES_AT_ONCE * self._early_rows))

    def finish(self, changed: Int64s) -> Int64s:
        """Given all rows that the window has changed.

        Returns the slots whose totals or own rows may differ.
        """
        hubs, inputs, density = self._hubs, self._inputs, self._density
        self._push(self._take(math.inf) if self._has_pushed else changed)
        density.is_dense, density.last_cost = self._arcs is None, self._cost
        if density.is_dense:
            slots = self._graph.slots_of_hubs(are_parts=self._group.are_parts)
            transposed = self._group.transposed
            arcs = transposed.run(inputs, hubs.totals, slots) if transposed else 0
            self._group.counters.arcs_scanned += arcs
            return slots if arcs else hubs.rescan(inputs, slots)
        marks = self._group.marks
        hubs.rescan(inputs, marks.scanned.numbers(self._graph.pool))
        return self._complete(hubs, self._receivers, marks, changed)

    def finish_cached(self, changed: Int64s) -> Int64s:
        """The same for the cached vertices, after `finish`."""
        cache, receivers = self._cache, self._targets.cached
        if receivers is None:
            return changed[:0]
        marks, is_dense = self._group.cached_marks, self._arcs is None
        scanned = cache.members.slots() if is_dense else marks.scanned.numbers(self._graph.pool)
        cache.charge_scans(scanned)
        cache.aggregates.rescan(self._inputs, scanned)
        return scanned if is_dense else self._complete(cache.aggregates, receivers, marks, changed)

    def _complete(
        self, aggregates: HubAggregates, receivers: Receivers, marks: HubMarks, changed: Int64s
    ) -> Int64s:
        if len(lost := marks.lost.numbers(self._graph.pool)):
            aggregates.repair(self._inputs, lost)
        marks.mark(receivers.hubs, self._targets.table, changed, are_scanned=False)
        return marks.due.numbers(self._graph.pool)

    def _take(self, rows: float) -> Int64s:
        """At least so many rows of the backlog, or all."""
        taken: list[Any] = []
        while self.backlog and rows > 0:
            taken.append(self.backlog.popleft())
            rows -= len(taken[-1])
        self._has_pushed = True
        return np.frombuffer(bytearray().join(taken), np.int64)  # which keeps the GIL

    def _push(self, changed: Int64s) -> None:
        sends = len(changed) > 0 and self._receivers.aggregation.row_width > 0
        cost = self._foretell_cost(changed) if sends else 0.0
        self._cost += cost
        if self._arcs is None or cost > 1:
            self._arcs = None
            return
        self._apply_arcs()
        if sends and (self._targets.cached or len(self._receivers.hubs.vertices) > 1):
            self._group.deltas.push(self._targets, changed)

    def _apply_arcs(self) -> None:
        """Those that came or went, which go before any push."""
        into_hubs, self._arcs = self._arcs, NO_ARCS
        into_any, self._into_any = self._into_any, []
        if self._targets.cached:
            for arcs in into_any:
                self._group.deltas.apply_arcs(self._targets, arcs, are_by_slot=False)
        elif into_hubs is not None and len(into_hubs.copies):
            self._group.deltas.apply_arcs(self._targets, into_hubs, are_by_slot=True)

    def _foretell_cost(self, changed: Int64s) -> float:
        """Of these rows' deltas, in scans. It goes by the share of the sources among them."""
        step = 1 + len(changed) // _SAMPLED
        pushing = step * sum(_count_members(each, changed, step) for each in self._source_sets)
        return float(pushing / max(1, self._density.fraction * self._sources)) if pushing else 0.0

    @property
    def _source_sets(self) -> list[Members]:
        return [self._graph.neighbours.sources] + [self._targets.sources] * bool(
            self._targets.cached
        )

    @cached_property
    def _sources(self) -> int:
        return sum(map(_estimate_size, self._source_sets))


def _estimate_size(members: Members) -> int:
    """Where a sample misses them all, it errs towards deltas."""
    step = 1 + len(members.bits) // _SAMPLED
    return int(np.bitwise_count(members.bits[::step].view(np.uint64)).sum()) * step + 64 * (
        step - 1
    )


@brief_kernel
def _count_members(members: Members, numbers: Int64s, step: int) -> int:
    count = 0
    for i in range(0, len(numbers), step):
        count += is_member(members, numbers[i])
    return count
