"""Small valid things for the targets to start from."""

import numpy as np

from graphtide.dataflow.exchange.routing import Routed, route
from graphtide.graph.partition import Partition
from graphtide.protocol.schema import EdgeType, Schema, VertexType
from graphtide.protocol.updates import Batch, Updates, check

SCHEMA = Schema(width=8)
TYPED = Schema(
    *(2, 1e4, 1, (VertexType("a", 1, 1), VertexType("b", 2, 1)), (EdgeType("a", "to", "b", 1),)),
    weighted_kinds=(0,),
)
TOKEN = "admin-for-fuzzing"


def batch(count: int) -> Batch:
    random = np.random.default_rng(count)
    op = random.choice(4, count, p=[0.6, 0.1, 0.25, 0.05])
    src, dst, kind = random.integers(12, size=(3, count))
    return check(Updates(op, src, dst, kind, random.random((count, SCHEMA.width))), SCHEMA)


def routed(count: int) -> Routed:
    return route(batch(count), 1)[0]


def partition(count: int = 0, workers: int = 1, index: int = 0) -> Partition:
    graph = Partition(SCHEMA.width, workers, index, hub_order=2)
    graph.apply(*route(batch(count), workers)[index])
    return graph


def require_sound(graph: Partition) -> None:
    """Nothing has been applied that a valid update could not have said."""
    assert np.isfinite(graph.features.array).all()
    owned = graph.owned()
    assert graph.ids[owned[graph.are_live(owned)]].min(initial=0) >= 0
    arcs = graph.lists.arcs(np.arange(len(graph.ids)))
    assert (arcs.copies > 0).all() and arcs.copies.sum() == graph.lists.copies
    assert graph.lists.heads[0] == 0 and not graph.features.array[0].any()
