"""Checking derived state against what it is derived from, one stripe of the vertices at a time.

Where there are several replicas, all audit at the same marked position, so the digests of a
partition must be equal.

An audit has no rounds of its own, since each would wait for the slowest worker. A worker checks
what it can alone, between two windows. The rest travels with the agreement that opens the next
window, before which nothing changes.
"""

from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.exchange.rounds import Round
from graphtide.dataflow.exchange.routing import scrambled
from graphtide.dataflow.operators.hub_aggregates import HubAggregates
from graphtide.dataflow.operators.hub_outputs import HubOutputs
from graphtide.dataflow.operators.layer import Layer
from graphtide.dataflow.ports import Audit, AuditReport
from graphtide.dataflow.stripes import Stripes
from graphtide.graph.columns import distinct, gather
from graphtide.graph.partition import Partition
from graphtide.graph.queries import degrees_of
from graphtide.graph.views import HUB, OWNED
from graphtide.kernels.compiling import kernel
from graphtide.kernels.lanes import prefetch_row
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Float32s, Int32s, Int64s

CACHED_BYTES_AT_ONCE = 1 << 22

_DIGESTED_AT_ONCE = 1 << 10
_AHEAD = 16
# Hubs are compared in parts, since the reserve has only one copy of their totals.
_MOST_PARTS, _LEAST_PART_BYTES = 32, 1 << 18


class StripeAudit:
    """To be made between two windows. `read` gives the published embeddings of some ids."""

    def __init__(
        self,
        mark: Audit,
        graph: Partition,
        layers: Sequence[Layer],
        read: Callable[[Int64s], Float32s],
        stripes: Stripes | None = None,
    ) -> None:
        self._graph, self._layers, hubs = graph, layers, graph.hub_slots
        stripe = (stripes or Stripes()).find(graph, mark)
        flags = gather(graph.pool, graph.flags, stripe)
        is_owned = flags & OWNED != 0
        self._vertices = vertices = stripe[is_owned]
        self._parts = np.sort(hubs.slots[stripe[~is_owned]]).astype(np.int64)
        digest = _digest(graph, vertices, read)
        owned = np.append(stripe[is_owned & (flags & HUB != 0)], graph.split_owned)
        owned = distinct(hubs.slots[owned].astype(np.int64))
        graph.encode_again(vertices)
        wrong = int(np.count_nonzero(graph.features.changed))
        wrong += graph.latest.count_wrong(vertices) if graph.latest else 0
        for layer in layers:
            wrong += _check_outputs(graph.pool, layer, vertices, owned, self._parts)
        self.report = AuditReport(*mark, wrong, 0, digest)  # complete once all exchanges have ended

    def exchanges(self) -> list[Iterator[Round]]:
        """Those that compare mirrors and partials with their sources. None needs another."""
        of_rows = [self._check_mirrors(layer) for layer in self._layers if layer.sends_rows]
        return of_rows + [
            self._check_partials(layer) for layer in self._layers if self._graph.split_ranks
        ]

    def _check_mirrors(self, layer: Layer) -> Iterator[Round]:
        wrong = yield from layer.multicast.compare(self._vertices)
        self.report = self.report._replace(wrong_mirrors=self.report.wrong_mirrors + wrong)

    def _check_partials(self, layer: Layer) -> Iterator[Round]:
        wrong = yield from layer.partials.count_wrong(layer.hubs.totals, self._parts)
        self.report = self.report._replace(wrong_aggregators=self.report.wrong_aggregators + wrong)


def _check_outputs(pool: Pool, layer: Layer, vertices: Int64s, owned: Int64s, parts: Int64s) -> int:
    """Compute everything again. `owned` and `parts` are slots of hubs."""
    cache, embeddings = layer.cache, None if layer.outputs else layer.hub_outputs
    of_hubs = layer.hubs, embeddings, np.append(owned, parts)
    wrong = _check_kept(layer, *of_hubs, lambda: layer.compute_hubs(owned))
    cached = cache.members.index.find(vertices[cache.members.numbers.has_many(pool, vertices)])
    size = 1 + CACHED_BYTES_AT_ONCE // cache.slot_bytes
    for slots in (cached[first : first + size] for first in range(0, len(cached), size)):
        of_cached = cache.aggregates, cache.outputs, slots
        wrong += _check_kept(layer, *of_cached, partial(layer.compute_cached, slots))
    if layer.outputs:
        layer.compute(vertices)
        wrong += int(np.count_nonzero(layer.outputs.changed))
    return wrong


def _check_kept(
    layer: Layer,
    aggregates: HubAggregates,
    embeddings: HubOutputs | None,
    slots: Int64s,
    compute: Callable[[], None],
) -> int:
    def state(some: slice) -> list[NDArray[Any]]:
        outputs: list[NDArray[Any]] = [embeddings.latest(slots[some])] if embeddings else []
        return [column.take(slots[some], axis=0) for column in aggregates.totals] + outputs

    def count_changed(some: slice) -> int:
        pairs = zip(before, state(some), strict=True)
        differs = [(old[some] != new).any(axis=1) for old, new in pairs]
        return int(np.count_nonzero(np.any(differs, axis=0)))

    before = state(slice(None))
    aggregates.rescan(layer.inputs, slots)
    compute()
    size = 1 + max(_LEAST_PART_BYTES // aggregates.hub_bytes, len(slots) // _MOST_PARTS)
    return sum(count_changed(slice(first, first + size)) for first in range(0, len(slots), size))


def _digest(graph: Partition, vertices: Int64s, read: Callable[[Int64s], Float32s]) -> int:
    """Of those that are live."""
    if len(vertices) == 0:
        return 0
    live = vertices.compress(graph.are_live(vertices))
    ids = gather(graph.pool, graph.ids, live)
    features = graph.features.array.view(np.int32)  # or halves, if encoded
    embeddings = np.require(read(ids), None, ["C", "W"]).view(np.int32)
    of_each = live, embeddings, degrees_of(graph, live), graph.names.keys_of(ids)
    given = features, min(graph.width, features.shape[1]), *of_each, graph.partitioner.multipliers
    return sum(graph.pool.share(len(live), _DIGESTED_AT_ONCE, _add_up, *given)) % 2**63


@kernel
def _add_up(
    work: Work,
    features: Int32s,
    width: int,
    vertices: Int64s,
    embeddings: Int32s,
    degrees: Int64s,
    keys: Int64s,
    multipliers: tuple[np.uint64, ...],
) -> int:
    """All but the features are by place."""
    total = 0
    for some in claims(work):
        for i in some:
            prefetch_row(features, vertices[min(i + _AHEAD, some.stop - 1)])
            summary = 0
            for column in range(width):
                summary += features[vertices[i], column] * (2 * column + 1)
            for column in range(embeddings.shape[1]):
                summary += embeddings[i, column] * (2 * (width + column) + 1)
            others = scrambled(degrees[i], multipliers) ^ scrambled(keys[i], multipliers)
            total += int(np.int64(scrambled(summary ^ int(np.int64(others)), multipliers)))
    return total
