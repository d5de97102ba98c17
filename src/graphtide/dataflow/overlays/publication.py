"""What other threads may see of a worker's state at its published position, and when.

Rows and short lists are kept as published while a window runs. Hashed lists and the hubs' totals
change in place. So while somebody uses overlays, each publication also copies the totals that have
changed. Whoever needs a hashed list must wait until the worker is *quiet*, between two windows, and
the next window then waits for them.

The window waits here before it closes the gate of ordinary reads, so those never wait for this.
"""

import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.operators.aggregators import Totals
from graphtide.dataflow.operators.aggregators.runners_up import Rankings
from graphtide.dataflow.operators.layer import Layer
from graphtide.graph.adjacency.cells import Adjacency
from graphtide.graph.buckets import IdTable
from graphtide.graph.columns import Column, copy_rows
from graphtide.graph.names import NO_COLLISIONS
from graphtide.graph.number_sets import Members
from graphtide.graph.partition import Partition
from graphtide.graph.rows import Versions
from graphtide.graph.views import PublishedGraph
from graphtide.protocol.arrays import Int32s, Int64s

MOST_COPIED_BYTES = 256 << 20  # of totals. Hubs beyond that are read only while the worker is quiet
UNUSED_WINDOWS = 4096  # after which the copies are dropped


class BaseGraph(NamedTuple):
    """The published graph, as an overlay's kernels see it."""

    table: IdTable
    lists: Adjacency  # the arcs that count
    stored: Adjacency
    chosen: Adjacency  # those that count and are limited by `latest`
    links: Adjacency  # by slot
    slots: Int32s  # by vertex. It may be later, so it holds only where `hubs` agrees
    hubs: Int64s  # by slot: the vertices whose totals can be read
    looped: Members  # it has every hub with a self loop
    is_quiet: bool  # or else neither hashed lists nor links may be read
    ties: Int64s = NO_COLLISIONS.ties  # whoever has ids that are text sets them, by `with_ties`


class BaseLayer(NamedTuple):
    """One layer's published inputs, and its hubs' aggregators, by slot."""

    versions: Versions
    totals: Totals
    rankings: Rankings


class Base(NamedTuple):
    """It may be used only inside the `with` that gave it."""

    position: int
    clock: int
    graph: BaseGraph
    layers: list[BaseLayer]

    def with_ties(self, ties: Int64s) -> "Base":
        """Those of `graphtide.graph.names`, once all ids that the overlay names have theirs."""
        return self._replace(graph=self.graph._replace(ties=ties))


class Publication:
    """Any number of threads may call `visit`. The other methods are for the dataflow's."""

    def __init__(self, graph: Partition, layers: list[Layer]) -> None:
        self._graph, self._layers = graph, layers
        self._turn = threading.Condition()
        self._published: tuple[int, int, PublishedGraph, list[Versions]] | None = None
        self._bases: dict[bool, Base] = {}  # by whether they need quiet
        self._is_quiet = self._is_switching = False
        self._visitors = {False: 0, True: 0}  # likewise
        self._waiting: set[object] = set()  # for quiet
        self._invited: set[object] = set()  # of those, who go before the next window
        self._copies: _Copies | None = None
        self._unused_windows = UNUSED_WINDOWS

    def keep_totals(self) -> None:
        """From the next publication on, and until nobody has asked for long."""
        self._unused_windows = 0

    @contextmanager
    def visit(self, quiet_within_s: float | None = None) -> Iterator[Base | None]:
        """None if there is nothing to show just now, or no quiet base within the time given."""
        with self._turn:
            if quiet_within_s is None:
                is_quiet, is_ready = self._is_quiet, not self._is_switching
            else:
                is_quiet = is_ready = self._await_quiet(quiet_within_s)
            base = self._base(is_quiet) if is_ready and self._published else None
            self._visitors[is_quiet] += 1
        try:
            yield base
        finally:
            with self._turn:
                self._visitors[is_quiet] -= 1
                self._turn.notify_all()

    def begin_quiet(self) -> None:
        """All is as it was published. Those who wait get their turn before the next change."""
        with self._turn:
            self._is_quiet, self._invited = True, self._waiting.copy()
            self._turn.notify_all()

    def end_quiet(self) -> None:
        """Before anything changes."""
        with self._turn:
            self._is_quiet = False
            self._turn.wait_for(lambda: not (self._visitors[True] or self._invited))

    @contextmanager
    def switching(self) -> Iterator[None]:
        """Nobody visits meanwhile. `publish`, `replace_table` and `withdraw` go inside it."""
        with self._turn:
            self._is_switching = True
            self._turn.wait_for(lambda: not any(self._visitors.values()))
        try:
            yield
        finally:
            with self._turn:
                self._is_switching = False
                self._bases.clear()
                self._turn.notify_all()

    def publish(
        self, position: int | None, clock: int, graph: PublishedGraph, versions: list[Versions]
    ) -> None:
        """The window is over. What is of no position cannot be visited."""
        self._published = None if position is None else (position, clock, graph, versions)
        self.begin_quiet()

    def copy_totals(self) -> None:
        """After each `publish`. Visitors are not held up, since the quiet base has no copies."""
        self._unused_windows += 1
        if self._unused_windows > UNUSED_WINDOWS:
            self._copies = None
        else:
            self._copies = self._copies or _Copies(self._graph, self._layers)
            self._copies.update()
        for layer in self._layers:
            layer.changed_slots = [] if self._copies else None

    def replace_table(self, table: IdTable) -> None:
        """Some ids have been released."""
        if self._published:
            position, clock, graph, versions = self._published
            self._published = position, clock, graph._replace(table=table), versions

    def withdraw(self) -> None:
        """Have nothing to show until the next `publish`."""
        self._published = None

    def _await_quiet(self, timeout_s: float) -> bool:
        def is_turn() -> bool:
            return (self._is_quiet or visitor in self._invited) and not self._is_switching

        self._waiting.add(visitor := object())
        try:
            return self._turn.wait_for(is_turn, timeout_s)
        finally:
            self._waiting.remove(visitor)
            self._invited.discard(visitor)

    def _base(self, is_quiet: bool) -> Base:
        """It is made only if somebody visits, so that windows pay nothing for it."""
        assert self._published is not None
        if is_quiet not in self._bases:
            position, clock, shown, versions = self._published
            if is_quiet:
                hubs, states = self._graph.hub_slots.vertices, list(map(_state_of, self._layers))
            else:
                hubs, states = (self._copies or _Copies(self._graph, self._layers)).arrays
            links = self._graph.neighbours.links if is_quiet else shown.lists
            lists = shown.lists, shown.stored, shown.chosen, links
            graph = BaseGraph(shown.table, *lists, shown.slots, hubs, self._graph.looped, is_quiet)
            layers = list(map(_base_layer, versions, states))
            self._bases[is_quiet] = Base(position, clock, graph, layers)
        return self._bases[is_quiet]


def _state_of(layer: Layer) -> Sequence[NDArray[Any]]:
    state = layer.hubs.state
    return *state.totals, *state.rankings[1:]


def _base_layer(versions: Versions, state: Sequence[NDArray[Any]]) -> BaseLayer:
    totals = Totals._make(state[: len(Totals._fields)])
    return BaseLayer(versions, totals, Rankings(totals.maxima, *state[len(totals) :]))


class _Copies:
    """Of the first slots' aggregators, in every layer."""

    def __init__(self, graph: Partition, layers: list[Layer]) -> None:
        self._graph, self._layers, self._hubs = graph, layers, Column(np.int64)
        self._columns = [
            [Column(each.dtype, each.shape[1]) for each in _state_of(layer)] for layer in layers
        ]
        self._most = MOST_COPIED_BYTES // sum(layer.hubs.hub_bytes for layer in layers)

    @property
    def arrays(self) -> tuple[Int64s, list[Sequence[NDArray[Any]]]]:
        """The vertex in each slot, and what `_state_of` gives for each layer."""
        return self._hubs.array, [[each.array for each in columns] for columns in self._columns]

    def update(self) -> None:
        """A slot that gets a new hub is among those that have changed."""
        vertices = self._graph.hub_slots.vertices[: self._most]
        self._hubs.extend_to(len(vertices))
        for layer, columns in zip(self._layers, self._columns, strict=True):
            for column in columns:
                column.extend_to(len(vertices))
            is_first = layer.changed_slots is None
            for changed in [np.arange(len(vertices))] if is_first else layer.changed_slots or ():
                slots = changed[changed < len(vertices)]
                self._hubs.array[slots] = vertices[slots]
                for source, column in zip(_state_of(layer), columns, strict=True):
                    copy_rows(self._graph.pool, source, slots, column.array, slots)
