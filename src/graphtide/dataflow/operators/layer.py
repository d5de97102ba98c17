"""One layer of the model on one partition: the operator that turns changed rows into changed rows.

In a window, a layer does message passing in three steps:

1. Exchange the input rows that changed with the workers that mirror them.
2. Update the incremental aggregators of hubs and cached vertices, and compute their outputs.
3. Find the other vertices that a change reaches, which are patched or computed from scratch.

They overlap. Most of step 3 is *deferred* to the next layer's step 1, where each slice is sent as
soon as it has been computed. And step 2 applies the deltas of the rows that have arrived while it
waits for the others. Only scans, lost maxima and outputs need all of them.

The last layer has no step 3. Most vertices are changed far more often than they are read, so
their embeddings are computed when they are read (`graphtide.dataflow.serving`).
"""

from collections import deque
from collections.abc import Iterator
from functools import partial
from typing import Any

import numpy as np

from graphtide.dataflow.counters import Counters
from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.exchange.multicast import Multicast, Order
from graphtide.dataflow.exchange.rounds import Channel, Round
from graphtide.dataflow.operators import finishing, scan
from graphtide.dataflow.operators.aggregators import Totals
from graphtide.dataflow.operators.cache import Cache, CacheTuning
from graphtide.dataflow.operators.hub_aggregates import HubAggregates
from graphtide.dataflow.operators.hub_outputs import HubOutputs
from graphtide.dataflow.operators.hubs import Density, HubGroup, HubUpdate
from graphtide.dataflow.operators.partials import Partials
from graphtide.dataflow.operators.patches import Patches
from graphtide.dataflow.operators.reach import Reach
from graphtide.dataflow.recovery import RecoveryLevel
from graphtide.graph.adjacency.arcs import Arcs
from graphtide.graph.cached import CachedVertices
from graphtide.graph.changes import Changes
from graphtide.graph.columns import distinct
from graphtide.graph.partition import Partition
from graphtide.graph.rows import VertexRows
from graphtide.graph.views import SPLIT
from graphtide.kernels.threads import PerThread, Work
from graphtide.model.splitting import Patching
from graphtide.model.weights import Model, Weights
from graphtide.protocol.arrays import Floats, Int64s

FLOODED_LENGTH = 1 << 12  # a hub with more arcs is scanned once it has changed all its neighbours

_VERTICES_AT_ONCE = 256
_VERTICES_IN_A_SLICE = 1 << 16  # for each core, when all are computed
_USUALLY_CHANGED, _CHANGED_BY_A_GIANT = 1 / 32, 1 / 9  # of the rows, in one window
_VAST = 1 << 26  # vertices. Among so many, fresh pages would add much to a giant's window
_MOSTLY = 0.25  # with this share of the rows changed, nearly every vertex is reached
_WORTH_MARKING = 1 / 8  # of all arcs. Following more costs as much as looking through every list
_NONE = np.zeros(0, np.int64)


class Layer:
    """Reads `rows`, which `upstream` or the graph writes, and writes `outputs`.

    The last layer has no `outputs`. It writes `hub_outputs`, by slot.
    """

    def __init__(
        self,
        weights: Weights,
        patching: Patching | None,
        grid: Grid,
        graph: Partition,
        upstream: "Layer | None",
        outputs: VertexRows | None,
        counters: Counters,
        dense_fraction: float,
        groups: tuple[HubGroup, HubGroup],
        caching: CacheTuning,
    ) -> None:
        self.rows = upstream.outputs if upstream and upstream.outputs else graph.features
        self.outputs: VertexRows | None = outputs
        self.hub_outputs = HubOutputs(weights)
        self.owned_hubs, self._parts = groups
        output_type = outputs.array.dtype if outputs else np.dtype(np.float32)
        self._weights, self._graph, self._upstream = weights, graph, upstream
        self._grid, self._counters = grid, counters
        self._scratch = PerThread(
            scan.empty_scratch(weights, graph.adjacency.short_order, output_type)
            for _ in range(graph.pool.cores)
        )
        aggregation = weights.aggregation
        self.hubs = HubAggregates(aggregation, graph, self._scratch, counters)
        self.patches = None
        if patching and graph.workers == 1:  # among peers, most numbers are mirrors'
            self.patches = Patches(patching, weights, graph, output_type)
            caching = caching._replace(begins_full=False)
        self.cache = self._empty_cache(caching)
        self.density = Density(aggregation, dense_fraction)
        self.partials = Partials(grid, graph, aggregation)
        step = upstream._weights.update.output_step if upstream else 0.0
        self.multicast = Multicast(grid, graph, self.rows, weights.sent_width, step, counters)
        self._reach = Reach(graph, aggregation)
        self.changed_slots: list[Int64s] | None = None  # of hubs; whoever wants them sets a list
        self._deferred: Int64s | None = _NONE  # whose outputs are still to be computed; or all
        self._arcs: list[Arcs] | None = None  # of the window, if those are to be patched
        self._are_all_owned = False  # of those. Then their flags need not be fetched
        self._flooded = _NONE  # hubs whose neighbours' outputs all change in this window
        self._unconfirmed = [_NONE]  # those whose input rows were due in the last exchange

    @property
    def sends_rows(self) -> bool:
        """False on a lone worker, and for a layer that needs only the number of its neighbours."""
        return self._graph.workers > 1 and self._weights.aggregation.row_width > 0

    @property
    def inputs(self) -> scan.LayerInputs:
        """What outputs are computed from, as it is now."""
        return scan.LayerInputs(self._weights, self._graph.inbound, self.rows.versions)

    @property
    def deferred_count(self) -> int:
        """After `run`: at most how many more outputs will change."""
        return self._graph.owned_count if self._deferred is None else len(self._deferred)

    def extend(self) -> None:
        """Make room for the vertices and hubs that the graph has now."""
        self.cache.members.extend()
        if self.patches:
            self.patches.extend(is_gradual=self.rows.versions.is_published)
        if self.outputs:
            self.outputs.extend_to(len(self._graph.ids))
        else:
            self.hub_outputs.extend_to(len(self._graph.hub_slots.vertices))

    def release(self, numbers: Int64s) -> None:
        """They have been freed, and may go to other vertices."""
        self.rows.reset(numbers)
        if self.patches:
            self.patches.forget(numbers)

    def shrink_cache(self) -> None:
        """Between windows. It is to be published, and can then give its memory back."""
        if self.cache.allowed_size:
            moved = self.cache.shrink()
            if self.cache.outputs:
                self.compute_cached(moved)
            return
        # A new one is also rid of the index and the links, which never shrink.
        self._graph.cached.discard(self.cache.members.numbers)
        cache, unknown = self._empty_cache(self.cache.tuning), Changes()
        cache.allow(self.cache.fraction)
        unknown.forget_arcs()
        cache.members.extend()
        cache.members.follow(unknown)
        self.cache = cache

    def claim_memory(self) -> None:
        """Touch what a busy window will need."""
        self.extend()
        if self._upstream:
            is_vast = self._graph.owned_count > _VAST
            self.rows.claim_memory(_CHANGED_BY_A_GIANT if is_vast else _USUALLY_CHANGED)

    def run(self, trust: RecoveryLevel, changes: Changes) -> Iterator[Round]:
        """One window. Unless everything is trusted, it scans every list and applies no delta."""
        is_incremental = trust is RecoveryLevel.EVERYTHING
        streamed = self._rows_to_stream(may_stream=is_incremental and self.sends_rows)
        self.cache.forget_window()
        self.cache.members.follow(changes)
        update = self._begin_update(self.owned_hubs, changes)
        if self.sends_rows or self._graph.split_ranks:
            yield from self._exchange(trust, changes, streamed, update)
        if not self._knows_what_changed(changes):
            update, is_incremental = self._begin_update(self.owned_hubs, changes), False
        self.compute_hubs(slots := update.finish(self.rows.changed))
        if self.changed_slots is not None:
            self.changed_slots.append(slots)
        self.compute_cached(cached := update.finish_cached(self.rows.changed))
        self.cache.review(cached)
        self.compute_cached(self.cache.admit(self.inputs))
        self._counters.dense_passes += self.density.is_dense
        if self.outputs:
            self._reach_others(changes, is_incremental)

    def compute(self, vertices: Int64s) -> None:
        """Compute the outputs of those of these vertices that are owned and keep no aggregates."""
        assert self.outputs is not None
        if (kept := self.patches) and kept.can_follow(self.inputs):
            have_room, outputs = vertices < kept.kept_count, self.outputs.versions
            self._count(*kept.fold(self.inputs, self._folding, vertices[have_room], outputs))
            vertices = vertices[~have_room]
        pool, arguments = self._graph.pool, self._recomputing(vertices, self._scratch)
        self._count(*pool.share(len(vertices), _VERTICES_AT_ONCE, scan.recompute, *arguments))
        if kept:
            kept.forget(vertices)

    def compute_hubs(self, slots: Int64s) -> None:
        """Compute these hubs' outputs from their totals, and all owned split vertices'."""
        graph, totals = self._graph, self.hubs.totals
        kept = graph.hub_slots.vertices, graph.hub_slots.degrees, self.hub_outputs
        if len(split := graph.split_owned):
            slots = slots[graph.flags[graph.hub_slots.vertices[slots]] & SPLIT == 0]
            of_split = graph.hub_slots.slots[split].astype(np.int64)
            self._finish(*kept, of_split, self.partials.add_up(totals), np.arange(len(split)))
        self._finish(*kept, slots, totals, slots)

    def compute_cached(self, slots: Int64s) -> None:
        """Compute these cached vertices' outputs from their totals."""
        cache, no_degrees = self.cache, self._graph.hub_slots.degrees[:0]
        kept = cache.members.vertices, no_degrees, cache.outputs
        self._finish(*kept, slots, cache.aggregates.totals, slots)

    def take_deferred(self, may_stream: bool) -> Int64s:
        """For the next layer: the vertices to pass to `compute_on`. The others are computed now."""
        deferred, self._deferred = self._deferred, _NONE
        if deferred is None:
            count, size = len(self._graph.ids), _VERTICES_IN_A_SLICE * self._graph.pool.cores
            for first in range(0, count, size):
                self.compute(np.arange(first, min(first + size, count)))
        elif may_stream and len(deferred) > self.multicast.rows_in_a_slice:
            return deferred
        else:
            self.compute(self._patch(deferred))
        return _NONE

    def compute_on(self, thread: int, vertices: Int64s) -> None:
        """As `compute`, from inside a task of the pool."""
        work = Work(np.zeros(1, np.int64), len(vertices), len(vertices), thread)
        self._count(scan.recompute(work, *self._recomputing(vertices, self._scratch[thread])))

    def _empty_cache(self, tuning: CacheTuning) -> Cache:
        graph, weights, cached = self._graph, self._weights, CachedVertices(self._graph)
        # Features seldom change, so that layer gains more by room for further vertices.
        is_lean = self._upstream is None and self.outputs is not None
        given = weights.aggregation, graph, self._scratch, self._counters, cached
        kept = HubAggregates(*given, is_lean=is_lean)
        embeddings = None if self.outputs else HubOutputs(weights)
        return Cache(graph, cached, kept, embeddings, tuning)

    def _rows_to_stream(self, *, may_stream: bool) -> Int64s:
        """The vertices whose input rows are computed during the exchange. Others are computed now.

        Attention's aggregates depend on the receiver's own row, so that of a vertex which keeps
        them must be in place before any delta. A hub's is, since it is a hub in every layer.
        """
        if self._upstream is None:
            return _NONE
        deferred, cached = self._upstream.take_deferred(may_stream), self.cache.members
        if self._weights.aggregation.attends and len(cached) and len(deferred):
            are_cached = cached.numbers.has(deferred)
            self._upstream.compute(deferred.compress(are_cached))
            return deferred.compress(~are_cached)
        return deferred

    def _patch(self, reached: Int64s) -> Int64s:
        """Returns those that are still to be computed."""
        kept, arcs, self._arcs = self.patches, self._arcs, None
        if not (kept and self.outputs and arcs is not None):
            return reached
        count, left = kept.patch(self.inputs, self._folding, arcs, reached, self.outputs.versions)
        self._counters.outputs += count
        return left

    @property
    def _folding(self) -> scan.Folding:
        graph, cache = self._graph, self.cache
        flags = graph.flags[:0] if self._are_all_owned else graph.flags
        caching = cache.members.keepers.members, cache.nominees, self._counters.windows
        return scan.Folding(flags, graph.ids, *caching)

    def _recomputing(self, vertices: Int64s, scratch: object) -> tuple[Any, ...]:
        assert self.outputs is not None
        return self.inputs, self._folding, vertices, scratch, self.outputs.versions

    def _count(self, *results: tuple[int, int]) -> None:
        for outputs, arcs in results:
            self._counters.outputs += outputs
            self._counters.arcs_scanned += arcs

    def _exchange(
        self, trust: RecoveryLevel, changes: Changes, streamed: Int64s, update: HubUpdate
    ) -> Iterator[Round]:
        """Rows, and then partials. `update` is told of each changed row once that is in place."""
        graph, own = self._graph, [np.sort(self.rows.changed)]
        channels: list[Channel] = []
        if self.sends_rows:
            update.start_early()
            update.backlog.append(own[0])
            channels.append(self._send_rows(trust, changes, streamed, own, update.backlog))
        if graph.split_ranks and channels and self._weights.aggregation.attends:
            yield Round(self._grid, channels, graph.pool, update.next_task)
            channels = []  # a part's logits need the split vertex's row, which has only now arrived
            self._knows_what_changed(changes)
        if graph.split_ranks:
            partials = self.partials.send(partial(self._update_parts, own, changes))
            channels.append(partials)
        yield Round(self._grid, channels, graph.pool, update.next_task)
        if graph.split_ranks:
            self.partials.keep(partials)

    def _knows_what_changed(self, changes: Changes) -> bool:
        """Not if there was no memory for the mirrors' old rows. Then all lists are scanned."""
        if not self.multicast.has_kept_old:
            changes.forget_arcs()
        return self.multicast.has_kept_old

    def _send_rows(
        self,
        trust: RecoveryLevel,
        changes: Changes,
        streamed: Int64s,
        own: list[Int64s],
        changed: deque[Int64s],
    ) -> Channel:
        """`own` has the owned rows that have changed. Streamed ones join it, and `changed` too.

        No worker may be sent a row twice, since two of its threads could then write it.
        """
        due, introduced = own[0], Order(*changes.introductions())
        if trust is not RecoveryLevel.EVERYTHING:
            due = distinct(np.concatenate([due, *self._unconfirmed]))
            due = due if trust is RecoveryLevel.MIRRORS else self._graph.owned()
            is_new = ~np.isin(introduced.vertices, due, kind="table")
            introduced = Order._make(column[is_new] for column in introduced)
        self._unconfirmed = [due, streamed]

        def compute_order(vertices: Int64s, thread: int) -> Order:
            vertices = self._compute_slice(vertices, thread)
            own.append(vertices)
            changed.append(vertices)
            return self.multicast.slice_of(vertices)

        size = self.multicast.rows_in_a_slice
        orders = self.multicast.slices(Order.of(due, *introduced))
        for first in range(0, len(streamed), size):
            orders.append(partial(compute_order, streamed[first : first + size]))
        return self.multicast.send(
            orders, introduced if trust is RecoveryLevel.EVERYTHING else None, changed
        )

    def _compute_slice(self, vertices: Int64s, thread: int) -> Int64s:
        """Returns those whose rows came out different."""
        assert self._upstream is not None
        self._upstream.compute_on(thread, vertices)
        return self.rows.changed_among(vertices)

    def _begin_update(self, group: HubGroup, changes: Changes) -> HubUpdate:
        """With attention, the own rows of hubs and cached vertices must be in place."""
        update = HubUpdate(group, self.hubs, self.cache, self.density, self.inputs, changes)
        update.scan(changes.rehashed)
        if self._upstream:
            update.scan(self._upstream._flooded)
        if self._weights.aggregation.attends:  # a new query changes every one of a hub's logits
            update.scan(self.rows.changed)
        return update

    def _update_parts(self, own: list[Int64s], changes: Changes) -> tuple[Totals, Int64s]:
        """Mirrors are being written meanwhile, but a part has no arc from one."""
        slots = self._begin_update(self._parts, changes).finish(np.concatenate(own))
        return self.hubs.totals, slots

    def _finish(
        self,
        vertices: Int64s,
        degrees: Int64s,
        embeddings: HubOutputs | None,
        slots: Int64s,
        totals: Totals,
        rows: Int64s,
    ) -> None:
        if len(slots) == 0:
            return
        graph = self._graph
        own = (self._weights, self.rows.versions.rows, graph.ids, vertices)
        arguments = (finishing.Due(*own, totals, slots, rows), self._scratch)
        share = partial(graph.pool.share, len(slots), _VERTICES_AT_ONCE)
        if self.patches:
            self.patches.forget(vertices[slots])
        if self.outputs:
            share(finishing.write_hidden_rows, *arguments, self.outputs.versions)
        elif embeddings:
            share(finishing.write_published_rows, *arguments, embeddings.unpublished, degrees)
        self._counters.outputs += len(slots)

    def _reach_others(self, changes: Changes, is_incremental: bool) -> None:
        """A vertex whose list changed may be introduced, so its row cannot wait to be streamed."""
        graph, changed, has_peers = self._graph, self.rows.changed, self._graph.workers > 1
        self._deferred, self._flooded, self._are_all_owned, self._arcs = None, _NONE, False, None
        if not is_incremental:
            return
        most = _MOSTLY * graph.vertex_count
        if self.patches and changes.arcs is not None and self.patches.can_follow(self.inputs):
            self._arcs = changes.arcs
            lengths = graph.lengths(changed)
            if not graph.latest and lengths.sum() > _WORTH_MARKING * graph.cell_count:
                self._deferred = np.arange(1, len(graph.ids))  # patches skip those not reached
                self._flooded = changed[lengths > FLOODED_LENGTH]
                return
        if len(changed) <= most or np.count_nonzero(changed) <= most:
            self._deferred = self._reach.find(changed, None if has_peers else changes.touched)
            self._are_all_owned = not has_peers
            if len(hashed := self._reach.hashed):
                self._flooded = hashed[graph.lengths(hashed) > FLOODED_LENGTH]
        elif has_peers:
            self._deferred = self._reach.all_untouched()
        if has_peers:
            self.compute(changes.touched)
        if has_peers and self._deferred is not None and len(cached := self.cache.members):
            # Their rows are in place already, and would be sent a second time.
            self._deferred = self._deferred.compress(~cached.numbers.has(self._deferred))


def share_memory(layers: list[Layer], fraction: float) -> float:
    """Of all that caches and patches could use. Patches give way first. Returns the caches'."""
    patches, of_patches = [layer.patches for layer in layers if layer.patches], fraction
    if patches and fraction < 1:
        cache_bytes = max(1, sum(each.cache.full_size * each.cache.slot_bytes for each in layers))
        patch_bytes = max(1, sum(each.full_bytes for each in patches))
        allowed_bytes = fraction * (cache_bytes + patch_bytes)
        fraction = min(1.0, allowed_bytes / cache_bytes)
        of_patches = max(0.0, allowed_bytes - cache_bytes) / patch_bytes
    for each in patches:
        each.allow(of_patches)
    return fraction


def build_layers(
    model: Model,
    blanks: list[Floats],
    grid: Grid,
    graph: Partition,
    counters: Counters,
    dense_fraction: float,
    caching: CacheTuning,
) -> list[Layer]:
    """The model's layers, each reading what the one before it writes, which starts as `blanks`."""
    layers: list[Layer] = []
    outputs = [*map(graph.new_rows, blanks), None]
    owned, parts = (HubGroup(graph, counters, are_parts=each) for each in (False, True))
    for weights, patching, rows in zip(model.layers, model.patchings, outputs, strict=True):
        upstream = layers[-1] if layers else None
        shared = (
            counters,
            dense_fraction,
            (owned, parts),
            caching.for_layer(weights, len(outputs), not rows),
        )
        layers.append(Layer(weights, patching, grid, graph, upstream, rows, *shared))
    return layers
