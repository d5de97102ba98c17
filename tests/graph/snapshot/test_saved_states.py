"""Every state that can be saved loads again, whatever the schema and the changes meanwhile."""

from collections import Counter
from itertools import product

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from graphtide.dataflow.exchange.routing import route
from graphtide.graph.changes import Changes
from graphtide.graph.idle import idle_vertices, unseen_among
from graphtide.graph.partition import Partition
from graphtide.graph.records import TAG_MASK
from graphtide.graph.snapshot.contents import contents_of, pieces_of
from graphtide.graph.snapshot.snapshot import Snapshot
from graphtide.protocol.schema import NO_TIME, TYPE_SHIFT, EdgeType, KeepRule, Schema, VertexType
from graphtide.protocol.updates import Batch, Op, are_edges, type_tables
from tests.graph.images import restored
from tests.graph.snapshot.test_snapshots import save_during


@st.composite
def schemas(draw):
    attributes = st.sampled_from([0, 0, 1, 5])
    keep = draw(st.sampled_from([(), (KeepRule(6),)]))
    widths = draw(st.lists(st.sampled_from([0, 0, 1, 7]), max_size=3))
    if not widths:
        return Schema(3, attribute_width=draw(attributes), undirected_kinds=(0,), keep=keep)
    types = tuple(VertexType(f"v{at}", width, 1) for at, width in enumerate(widths))
    edges = tuple(
        EdgeType(a.name, "to", b.name, draw(attributes)) for a, b in product(types, types)
    )
    return Schema(
        max(widths),
        attribute_width=max(each.attribute_width for each in edges),
        vertex_types=types,
        edge_types=edges,
        keep=keep * len(edges),
    )


# An op, a kind, how many updates, and over how many sources and targets they go round.
SPANS = st.sampled_from([1, 2, 50, 5000])
WRITES = st.tuples(st.sampled_from([Op.ADD_EDGE, *Op]), st.integers(0, 255), SPANS, SPANS, SPANS)


def apply(graph, op, kind, count, sources, targets):
    schema, tables, rows = graph.schema, type_tables(graph.schema), np.arange(count)
    kind, is_edge = kind % (len(schema.edge_types) or 256), bool(are_edges(np.array(op)))
    src_type, dst_type = int(tables.src_types[kind]), int(tables.dst_types[kind])
    values = np.float32((rows + graph.clock) % 3 - 1)[:, np.newaxis]
    features = values[: count * (op == Op.SET_FEATURES)].repeat(tables.feature_widths[src_type], 1)
    batch = Batch(
        np.full(count, op, np.uint8),
        rows % sources | src_type << TYPE_SHIFT,
        (rows % targets | dst_type << TYPE_SHIFT) * is_edge,
        np.full(count, kind * is_edge, np.uint8),
        features.ravel() if schema.is_typed else features,
        values.repeat(tables.attribute_widths[kind] * (op <= Op.REMOVE_EDGE)),
        np.full(count * schema.has_times, NO_TIME),
    )
    parts = route(batch, graph.workers, 1, widths=graph.widths, clocks=graph.clock + 1)
    graph.apply(*parts[graph.worker])
    graph.advance_clock(graph.clock + 1, Changes())
    graph.release(unseen_among(graph, idle_vertices(graph), is_symmetric=True))


def state_of(graph):
    """Every arc with its payload, and all features other than zeros."""
    arcs, copies = graph.lists.arcs(np.arange(len(graph.ids))), Counter()
    payloads = arcs.attributes.view(np.int32).reshape(len(arcs.keys), graph.widths.payload)
    columns = graph.ids[arcs.vertices], graph.ids[arcs.neighbours], arcs.keys & TAG_MASK, payloads
    for *arc, some in np.column_stack([*columns, arcs.copies]).tolist():
        copies[tuple(arc)] += some
    featured = graph.owned(graph.raw_features.are_set)
    featured = featured[graph.ids[featured].argsort()]
    features = graph.widths.zeros(graph.widths.rows_for(graph.ids[featured]))
    graph.raw_features.read(featured, features)
    return copies, graph.ids[featured].tolist(), features.tolist()


@pytest.mark.slow
@settings(deadline=None, max_examples=200, derandomize=True)
@given(
    schemas(),
    st.sampled_from([(1, 0), (2, 0), (2, 1)]),
    st.lists(WRITES, max_size=6),
    st.lists(st.lists(WRITES, max_size=3), max_size=8),
    st.integers(1, 8),
)
def test_every_state_that_can_be_saved_loads_again(schema, place, before, during, steps):
    graph = Partition(schema, *place, hub_order=3, hash_key=1)
    for each in [(Op.ADD_EDGE, 0, 50, 50, 50), *before]:
        apply(graph, *each)

    def change(step):
        for each in during[step - 1] if step <= len(during) else ():
            apply(graph, *each)

    image = save_during(graph, change, 8 * len(graph.ids) // steps + 100)
    copied = pieces_of(contents_of(image, Partition(schema, *place)), image.summary)
    for each in (
        image,
        Snapshot.of(copied),
    ):  # as a worker reads it, and as a backup or a rollout does
        assert state_of(loaded := restored(each, graph)) == state_of(graph)
        assert loaded.clock == graph.clock * schema.has_times
