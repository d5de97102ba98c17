"""Checking derived state against what it is derived from, one stripe of the vertices at a time.

Every replica audits at the same marked position, so the digests of a partition must be equal.
"""

from collections.abc import Callable, Generator, Sequence

import numpy as np

from graphtide.dataflow.exchange.multicast import Order
from graphtide.dataflow.operators.layer import Layer
from graphtide.dataflow.ports import Audit, AuditReport, Round
from graphtide.graph.blocks import MAX_COPIES
from graphtide.graph.columns import distinct
from graphtide.graph.hubs import HUB, OWNED
from graphtide.graph.partition import Partition
from graphtide.protocol.arrays import Bools, Float32s, Floats, Int64s
from graphtide.protocol.partition import HALF

_VERTICES_AT_ONCE = 1 << 16


def audit(
    mark: Audit, graph: Partition, layers: Sequence[Layer], read: Callable[[Int64s], Float32s]
) -> Generator[Round, None, AuditReport]:
    """Runs between two windows. `read` gives the published embeddings of some ids."""
    vertices, hubs = _stripe(graph, mark), graph.hubs
    digest = _digest(graph, vertices[graph.are_live(vertices)], read)
    owned = hubs.slots.array[
        np.append(vertices[graph.flags[vertices] & HUB != 0], graph.spread_owned)
    ]
    parts = hubs.parts[_in_stripe(graph, hubs.vertices.array[hubs.parts], mark)]
    wrong_aggregators = wrong_mirrors = 0
    for layer in layers:
        if layer.sends_rows:
            wrong_mirrors += yield from _check_mirrors(graph, layer, vertices)
        checked = distinct(owned.astype(np.int64)), parts
        wrong_aggregators += yield from _check_outputs(graph, layer, vertices, *checked)
    return AuditReport(*mark, wrong_aggregators, wrong_mirrors, digest)


def _stripe(graph: Partition, mark: Audit) -> Int64s:
    def among(some: slice) -> Int64s:
        owned: Int64s = some.start + np.flatnonzero((graph.flags[some] & OWNED).view(np.bool_))
        return owned.compress(_in_stripe(graph, owned, mark))

    return np.concatenate(graph.pool.map(len(graph.ids), _VERTICES_AT_ONCE, among))


def _in_stripe(graph: Partition, vertices: Int64s, mark: Audit) -> Bools:
    hashes = graph.partitioner.scramble(graph.ids.take(vertices)) >> HALF
    chosen: Bools = hashes.astype(np.uint32) % np.uint32(mark.stripes) == mark.stripe
    return chosen


def _check_mirrors(graph: Partition, layer: Layer, vertices: Int64s) -> Generator[Round, None, int]:
    wrong: list[int] = []

    def compare(thread: int, mirrors: Int64s, rows: Floats) -> None:
        differs = (layer.rows.array.take(mirrors, axis=0) != rows).any(axis=1)
        # The row of a mirror that has no arc here means nothing.
        wrong.append(int(np.count_nonzero(graph.lists.heads[mirrors[differs]])))

    yield from layer.multicast.send(layer.multicast.slices(Order.of(vertices)), compare)
    return sum(wrong)


def _check_outputs(
    graph: Partition, layer: Layer, vertices: Int64s, owned: Int64s, parts: Int64s
) -> Generator[Round, None, int]:
    """Compute everything again. `owned` and `parts` are slots of hubs."""
    slots = np.append(owned, parts)

    def state() -> list[Floats]:
        outputs = [] if layer.outputs else [layer.hub_outputs.array]
        return [column.take(slots, axis=0) for column in (*layer.hubs.totals, *outputs)]

    before = state()
    layer.hubs.rescan(layer.inputs, slots)
    if graph.seniority:
        yield from layer.partials.send(layer.hubs.totals, parts)
    layer.compute_hubs(owned)
    differs = [(old != new).any(axis=1) for old, new in zip(before, state(), strict=True)]
    wrong = np.count_nonzero(np.any(differs, axis=0))
    if layer.outputs:
        layer.compute(vertices)
        wrong += np.count_nonzero(layer.outputs.changed)
    return int(wrong)


def _digest(graph: Partition, vertices: Int64s, read: Callable[[Int64s], Float32s]) -> int:
    ids, scramble = graph.ids[vertices], graph.partitioner.scramble
    rows = np.hstack([graph.features.array[vertices, : graph.width], read(ids)])
    summary = np.einsum("vw,w->v", rows.view(np.int32), np.arange(1, 2 * rows.shape[1], 2))
    summary ^= scramble(_degrees(graph, vertices)).view(np.int64)
    return int(scramble(summary ^ scramble(ids).view(np.int64)).sum()) % 2**63


def _degrees(graph: Partition, vertices: Int64s) -> Int64s:
    is_hub = graph.flags[vertices] & HUB != 0
    lengths, entries = graph.lists.gather(vertices * ~is_hub)
    totals = np.append(0, (entries & MAX_COPIES).cumsum())[np.append(0, lengths.cumsum())]
    of_hubs = graph.hubs.degrees.array[graph.hubs.slots.array[vertices]]
    degrees: Int64s = np.where(is_hub, of_hubs, np.diff(totals))
    return degrees
