"""Checking derived state against what it is derived from, one stripe of the vertices at a time.

Where there are several replicas, all audit at the same marked position, so the digests of a
partition must be equal.

An audit has no rounds of its own, since each would wait for the slowest worker. A worker checks
what it can alone, between two windows. The rest travels with the agreement that opens the next
window, before which nothing changes.
"""

from collections.abc import Callable, Iterator, Sequence

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from graphtide.dataflow.exchange.rounds import Round
from graphtide.dataflow.exchange.routing import owner_of
from graphtide.dataflow.operators.layer import Layer
from graphtide.dataflow.ports import Audit, AuditReport
from graphtide.graph.columns import distinct, room_for
from graphtide.graph.partition import Partition
from graphtide.graph.queries import degrees_of
from graphtide.graph.views import HUB, OWNED, SPLIT
from graphtide.kernels.atomics import fetch_add
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.threads import Work, claims
from graphtide.protocol.arrays import Bytes, Float32s, Floats, Int64s

_VERTICES_AT_ONCE = 1 << 18
_DIGESTED_AT_ONCE = 1 << 13
_FLAGS_SKIPPED = 512  # at once
_HUBS_COMPARED = 32  # at once, since the reserve has only one copy of their totals


class StripeAudit:
    """To be made between two windows. `read` gives the published embeddings of some ids."""

    def __init__(
        self,
        mark: Audit,
        graph: Partition,
        layers: Sequence[Layer],
        read: Callable[[Int64s], Float32s],
    ) -> None:
        self._graph, self._layers, hubs = graph, layers, graph.hub_slots
        stripe = _stripe(graph, mark)
        is_owned = graph.flags[stripe] & OWNED != 0
        self._vertices = vertices = stripe[is_owned]
        self._parts = np.sort(hubs.slots[stripe[~is_owned]]).astype(np.int64)
        digest = _digest(graph, vertices, read)
        owned = np.append(vertices[graph.flags[vertices] & HUB != 0], graph.split_owned)
        owned = distinct(hubs.slots[owned].astype(np.int64))
        graph.encode_again(vertices)
        wrong = int(np.count_nonzero(graph.features.changed))
        wrong += graph.latest.count_wrong(vertices) if graph.latest else 0
        wrong += sum(_check_outputs(layer, vertices, owned, self._parts) for layer in layers)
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


def _stripe(graph: Partition, mark: Audit) -> Int64s:
    """The vertices of the mark's stripe that are owned here, or split."""
    found = room_for(len(graph.ids), graph.ids)
    count = np.zeros(1, np.int64)
    arguments = (graph.ids, graph.flags, graph.partitioner.multipliers, mark, found, count)
    graph.pool.share(len(graph.ids), _VERTICES_AT_ONCE, _list_stripe, *arguments)
    assert count[0] <= len(found)
    return np.sort(found[: count[0]])


@kernel
def _list_stripe(
    work: Work,
    ids: Int64s,
    flags: Bytes,
    multipliers: tuple[np.uint64, ...],
    mark: Audit,
    found: Int64s,
    count: Int64s,
) -> None:
    """Among many workers nearly all numbers are mirrors', which come in long runs."""
    for some in claims(work):
        for first in range(some.start, some.stop, _FLAGS_SKIPPED):
            stop, kinds = min(first + _FLAGS_SKIPPED, some.stop), np.uint8(0)
            for i in range(first, stop):
                kinds = np.uint8(kinds | flags[np.uint64(i)])
            for run in range(first, stop if kinds & (OWNED | SPLIT) else first, 64):
                members = np.uint64(0)  # found without a branch, in vectors
                for i in range(run, min(run + 64, stop)):
                    hashed = np.uint64(owner_of(ids[np.uint64(i)], multipliers, 1 << 32))
                    is_in = _stripe_of(hashed, mark.stripes) == mark.stripe
                    is_in &= flags[np.uint64(i)] & (OWNED | SPLIT) != 0
                    members |= np.uint64(is_in) << np.uint64(i - run)
                while members:
                    vertex = run + np.int64(trailing_zeros(members))
                    found[min(fetch_add(count, 0, 1), len(found) - 1)] = vertex
                    members &= members - np.uint64(1)


@inline
def _stripe_of(hashed: np.uint64, stripes: int) -> np.int64:
    """By the low bits, since the high ones choose the owner."""
    return np.int64(hashed & np.uint64(0xFFFF)) * stripes >> 16


def _check_outputs(layer: Layer, vertices: Int64s, owned: Int64s, parts: Int64s) -> int:
    """Compute everything again. `owned` and `parts` are slots of hubs."""
    slots = np.append(owned, parts)

    def state(some: slice) -> list[Floats | Int64s]:
        outputs = [] if layer.outputs else [layer.hub_outputs.latest(slots[some])]
        return [column[slots[some]] for column in layer.hubs.totals] + outputs

    def count_changed(some: slice) -> int:
        pairs = zip(before, state(some), strict=True)
        differs = [(old[some] != new).any(axis=1) for old, new in pairs]
        return int(np.count_nonzero(np.any(differs, axis=0)))

    before = state(slice(None))
    layer.hubs.rescan(layer.inputs, slots)
    layer.compute_hubs(owned)
    firsts = range(0, len(slots), _HUBS_COMPARED)
    wrong = sum(count_changed(slice(first, first + _HUBS_COMPARED)) for first in firsts)
    if layer.outputs:
        layer.compute(vertices)
        wrong += int(np.count_nonzero(layer.outputs.changed))
    return wrong


def _digest(graph: Partition, vertices: Int64s, read: Callable[[Int64s], Float32s]) -> int:
    """Of those that are live."""

    def select(some: slice) -> tuple[Int64s, Int64s]:
        live = vertices[some].compress(graph.are_live(vertices[some]))
        return live, graph.ids.take(live)

    def add_up(some: slice) -> int:
        features = graph.features.array.view(np.float32).take(live[some], axis=0)
        rows = np.hstack([features[:, : graph.width], embeddings[some]])  # or halves, if encoded
        summary = np.einsum("vw,w->v", rows.view(np.int32), np.arange(1, 2 * rows.shape[1], 2))
        summary ^= scramble(degrees[some]).view(np.int64)
        return int(scramble(summary ^ scramble(ids[some]).view(np.int64)).sum())

    if len(vertices) == 0:
        return 0
    live, ids = np.hstack(graph.pool.map(len(vertices), _DIGESTED_AT_ONCE, select))
    embeddings, degrees, scramble = read(ids), degrees_of(graph, live), graph.partitioner.scramble
    return sum(graph.pool.map(len(live), _DIGESTED_AT_ONCE, add_up)) % 2**63
