"""Laying updates of any op over a lone worker's graph, for a caller that also runs its windows."""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.overlays.evaluation import FixedTypes
from graphtide.dataflow.overlays.events import EventEncoder, Events
from graphtide.dataflow.overlays.overlay import NEVER, add_events, empty_overlay, spread
from graphtide.dataflow.overlays.publication import Base, BaseGraph
from graphtide.dataflow.overlays.removals import Removals, add_expiries, add_removals
from graphtide.dataflow.serving.inspection import with_whole_features
from graphtide.graph.adjacency.arcs import NO_ARCS, Arcs
from graphtide.graph.partition import Partition
from graphtide.graph.records import Undirected
from graphtide.graph.retention.times import times_in
from graphtide.model.latest import limits_of
from graphtide.model.weights import Model
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.schema import KINDS
from graphtide.protocol.times import NO_TIME
from graphtide.protocol.updates import Batch, Op

_ADDITIONS = bytes([Op.ADD_EDGE, Op.SET_FEATURES])


class EventBlock(NamedTuple):
    """Updates that the worker has yet to apply, and the moments at which they are looked at."""

    updates: Batch  # whose additions have their times
    written_at: Int64s  # the clock at each, if edges have times
    firsts: Int64s | int  # the first moment that sees each
    clocks: Int64s  # at each moment


class Laid(NamedTuple):
    """The overlay refers to `events`, so keep this while it is used."""

    events: Events
    vertices: Int64s  # of the ids that are read
    moments: int  # how many the overlay describes. The others need a window


class BlockOverlay:
    """For one thread. `ids` and `spare` are those of `empty_overlay`."""

    def __init__(self, model: Model, graph: Partition, ids: int, spare: int) -> None:
        self.overlay = empty_overlay(len(model.layers), ids, spare)
        self._schema, self._limits, self._graph = model.schema, limits_of(model), graph
        self._encoder, self._expiring = EventEncoder(model), NO_ARCS
        self._undirected = Undirected.of(model.schema).by_kind
        self._add_events, self._spread = FixedTypes(add_events), FixedTypes(spread)
        self._add_removals = FixedTypes(add_removals)

    def lay(self, base: Base, block: EventBlock, ids: Int64s) -> Laid:
        """In place of the last block. The base must be quiet."""
        updates, clocks, graph = block.updates, block.clocks, base.graph
        whole = with_whole_features(base, self._graph, updates)
        events = self._encoder.encode(whole, block.firsts, clocks)
        named = np.concatenate([updates.src, updates.dst, ids])
        self._add_events(graph, self.overlay, events.table, events.payloads, named)
        moments = min(self._remove(graph, block, events, named), len(clocks))
        moments = min(moments, self._expire(graph, clocks[:moments]))
        self._spread(graph, self.overlay)
        return Laid(events, named[2 * len(updates.op) :], moments)

    def _remove(self, base: BaseGraph, block: EventBlock, events: Events, ends: Int64s) -> int:
        batch, schema = block.updates, self._schema
        if not batch.op.tobytes().translate(None, _ADDITIONS):
            return NEVER
        times = np.zeros((len(batch.op), 2), np.int64)
        if schema.has_times:
            unexpired = block.written_at - self._encoder.lifetimes[batch.kind] + 1
            times[:, 0] = np.maximum(batch.time, unexpired)
            times[:, 1] = np.where(batch.time == NO_TIME, NEVER, batch.time)
        given = events.table, events.payloads, ends, times, self._undirected, schema.attribute_width
        return int(self._add_removals(base, self._limits, self.overlay, Removals(*given)))

    def _expire(self, base: BaseGraph, clocks: Int64s) -> int:
        if not ((expiry := self._graph.expiry) and len(clocks)):
            return NEVER
        arcs = expiry.foresee(int(clocks[-1]))
        if len(arcs.copies) == 0:
            return NEVER
        lifetimes = self._encoder.lifetimes[arcs.keys >> 1 & KINDS - 1]
        moments = clocks.searchsorted(times_in(arcs.attributes) + lifetimes)
        order = moments.argsort()
        self._expiring = Arcs._make(column[order] for column in arcs)  # patches point into it
        return add_expiries(base, self.overlay, self._expiring, moments[order])
