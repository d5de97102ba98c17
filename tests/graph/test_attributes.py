"""Attributes on each copy of an edge, and features by type, apart from any model."""

from collections import Counter

import numpy as np
import pytest

from graphtide.dataflow.exchange.routing import route
from graphtide.graph import features
from graphtide.graph.adjacency.entries import COPY_BITS, MAX_COPIES, NUMBER_SHIFT
from graphtide.graph.loading import GraphSource, load
from graphtide.graph.partition import Partition
from graphtide.graph.snapshot.restoring import restore
from graphtide.graph.snapshot.writing import take_image
from graphtide.graph.widths import Widths
from graphtide.kernels.lanes import LANES
from graphtide.model.program import Program
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.formats import UnknownFormat
from graphtide.protocol.schema import TYPE_SHIFT, EdgeType, Schema, VertexType
from graphtide.protocol.updates import Op, Updates, check, require_little_padding, take
from graphtide.snapshots.migration import upgrade
from graphtide_lab.checkers.program_oracle import Multigraph
from graphtide_lab.runners.simulator.schemas import fit_to_schema
from graphtide_lab.runners.simulator.trial import churn
from tests.graph import layout
from tests.graph.images import flat

VERTEX_TYPES = (VertexType("user", 2, 1), VertexType("film", 40, 1), VertexType("tag", 0, 1))
EDGE_TYPES = (
    EdgeType("user", "rates", "film", 3),
    EdgeType("film", "has", "tag"),
    EdgeType("user", "knows", "user", 1),
)
TYPED = Schema(40, attribute_width=3, vertex_types=VERTEX_TYPES, edge_types=EDGE_TYPES)
TIMED = Schema(3, attribute_width=1)
each_schema = pytest.mark.parametrize("schema", [TYPED, TIMED], ids=["typed", "plain"])


class SumsUp:
    """An encoder whose rows are the type's number, plus the sum of the features."""

    blanks = np.arange(len(VERTEX_TYPES), dtype=np.float32).repeat(LANES).reshape(-1, LANES)

    def encode(self, vertex_type, rows, _):
        return self.blanks[vertex_type] + rows.sum(axis=1, keepdims=True)


def partition(schema, workers=1, index=0):
    encoder = SumsUp() if schema.is_typed else None
    return Partition(schema, workers, index, hub_order=2, encoder=encoder)


def multigraph(schema):
    return Multigraph(Program((), (), schema.width, schema.attribute_width, *schema[3:5]))


def batches_for(schema, seed, count=12):
    random = np.random.default_rng(seed)
    stream = churn(random, np.arange(30), schema.width, count)
    return [check(updates, schema) for updates in fit_to_schema(random, stream, schema)]


def write(graph, schema, *columns, **named):
    batch = check(Updates(*columns, **named), schema)
    graph.apply(*route(batch, 1, widths=graph.widths)[0])


def publish(graph):
    published = graph.lists.publish(), graph.features.publish()
    graph.lists.settle(graph.lists.touched.numbers(graph.pool))
    graph.features.settle()
    return published


def contents(images, schema):
    """The features other than zeros, and the edges as their sources and their targets list them."""
    widths, featured, edges = Widths.of(schema), {}, (Counter(), Counter())
    for image in images:
        ends = widths.spans[image.vertex_ids >> TYPE_SHIFT].cumsum()
        rows = zip(image.vertex_ids.tolist(), np.split(image.features, ends), strict=False)
        featured |= {vertex: tuple(row.ravel().tolist()) for vertex, row in rows if row.any()}
        vertices = image.vertex_ids.repeat(image.lengths).tolist()
        for vertex, entry, row in zip(vertices, image.entries, image.attributes, strict=True):
            kind, is_src = entry >> COPY_BITS + 1 & 255, entry >> COPY_BITS & 1
            pair = (image.neighbour_ids[entry >> NUMBER_SHIFT], vertex)[:: 1 - 2 * is_src]
            given, padding = np.split(row, [widths.attributes_by_kind[kind]])
            assert not padding.any()
            edges[is_src][*pair, kind, tuple(given.tolist())] += entry & MAX_COPIES
    return featured, *edges


def expected(graph):
    return {v: row for v, row in graph.features.items() if any(row)}, graph.edges, graph.edges


def through_a_snapshot(graph, schema):
    image = take_image(graph, 0)
    restore(restored := partition(schema, graph.workers, graph.worker), image)
    return restored


@pytest.mark.slow
@each_schema
@pytest.mark.parametrize("seed", range(4))
def test_both_ends_keep_exactly_the_copies_and_features_that_are_left(monkeypatch, schema, seed):
    monkeypatch.setattr(features, "_NUMBERS_AT_ONCE", 200)
    graphs, oracle = [partition(schema, 3, index) for index in range(3)], multigraph(schema)
    for position, batch in enumerate(batches_for(schema, seed)):
        oracle.apply(batch)
        for graph, routed in zip(graphs, route(batch, 3, widths=graphs[0].widths), strict=True):
            graph.apply(*routed)
            publish(graph)
        assert contents(
            [flat(through_a_snapshot(graph, schema)) for graph in graphs], schema
        ) == expected(oracle)
        graphs[position % 3] = through_a_snapshot(graphs[position % 3], schema)
    for graph in graphs if schema.is_typed else ():
        for number in graph.owned():
            vertex = graph.ids[number]
            total = np.array(oracle.features.get(vertex, ()), np.float32).sum()
            assert graph.features.array[number, 0] == np.float32(vertex >> TYPE_SHIFT) + total


@each_schema
def test_a_loaded_image_has_them_too(schema):
    oracle, source = multigraph(schema), GraphSource([], [])
    random = np.random.default_rng(0)
    stream = churn(random, np.arange(30), schema.width, 12)
    stream = [Updates(each.op & 2, each.src, each.dst, each.kind, each.features) for each in stream]
    for updates in fit_to_schema(random, stream, schema):
        oracle.apply(batch := check(updates, schema))
        for chunks, op in zip(source[:2], (Op.SET_FEATURES, Op.ADD_EDGE), strict=True):
            chunks.append([take(batch, np.flatnonzero(batch.op == op), schema)].copy)
    load(graph := partition(schema), source)
    assert contents([flat(through_a_snapshot(graph, schema))], schema) == expected(oracle)


def test_copies_of_one_edge_with_distinct_attributes_spread_over_the_leaves():
    graph, times = partition(TIMED), np.arange(20_000) / 2
    write(
        graph, TIMED, Op.ADD_EDGE, np.ones(len(times), int), np.full(len(times), 2), 0, None, times
    )
    head = graph.lists.heads[graph.index.find(np.array([1]))[0]]
    lengths = layout.leaf_lengths(graph.lists.adjacency, head)
    assert lengths.sum() == len(times)
    assert lengths.max() < 20  # all 20,000 if only keys were hashed


def test_memory_follows_the_size_of_the_graph_and_not_its_history():
    """Attributes decide the leaves' lengths. New ones would now and then need one more page."""
    graph, random, sizes = partition(TYPED), np.random.default_rng(0), []
    attributes = random.random((5, 500, 3))
    for turn in range(30):
        ids, rows = np.arange(500) + 500 * (turn % 2), random.random((500, 40))
        write(graph, TYPED, Op.SET_FEATURES, ids, features=rows, type="film")
        write(graph, TYPED, Op.ADD_EDGE, ids % 7, ids, 0, attributes=attributes[turn % 5])
        publish(graph)
        write(graph, TYPED, Op.REMOVE_VERTEX, ids, type="film")
        publish(graph)
        assert not graph.lists.usage().blocks.any()
        sizes.append((graph.lists.size_bytes, len(graph.raw_features._tables[1].rows.array)))
    assert sizes[-1] == sizes[9]
    assert sizes[-1][1] == 501


def test_readers_keep_the_attributes_that_were_published():
    graph = partition(TIMED)
    write(graph, TIMED, Op.ADD_EDGE, [1, 1, 1], [2, 2, 3], attributes=[5.0, 6.0, 7.0])
    published, _ = publish(graph)
    write(graph, TIMED, [1, 0, 0], [1, 1, 1], [2, 4, 5], attributes=[5.0, 8.0, 9.0])
    head = published.heads[graph.index.find(np.array([1]))[0]]
    assert layout.attributes_of(published, head).ravel().tolist() == [5, 6, 7]


def test_a_number_that_goes_to_another_type_has_its_blank_even_in_rows_that_have_moved():
    graph = partition(TYPED)
    (number,) = graph.add_vertices(np.array([7]))
    _, published = publish(graph)
    graph.release(np.array([number]))
    graph.features.extend_to(5000)
    assert published.rows is not graph.features.versions.rows
    assert graph.add_vertices(np.array([2 << TYPE_SHIFT])) == [number]
    assert published.rows[number, 0] == graph.features.array[number, 0] == 2


def test_what_new_typed_vertices_add_to_the_reserve_is_a_plain_number():
    graph = partition(TYPED)
    hidden = graph.new_rows(np.zeros((len(VERTEX_TYPES), LANES), np.float32))
    graph.add_vertices(np.arange(1, 100))
    assert type(hidden.undo_bytes(1000)) is int


def test_a_narrow_type_pays_nothing_for_a_wide_one_and_a_mirror_for_none():
    graph, ids = partition(TYPED, 2), np.arange(1000)
    for updates in (
        Updates(Op.SET_FEATURES, ids, features=np.ones((1000, 2)), type="user"),
        Updates(Op.ADD_EDGE, ids, ids, 2, attributes=np.ones(1000)),
    ):
        routed = route(check(updates, TYPED), 2, widths=graph.widths)[0]
        graph.apply(*routed)
    assert flat(graph).features.size == 2 * graph.owned_count < 1200
    assert sum(table.rows.array[1:].size for table in graph.raw_features._tables) < 1200


@pytest.mark.parametrize(
    "damage",
    [
        lambda image: image._replace(attributes=image.attributes * np.float32("nan")),
        lambda image: image._replace(attributes=image.attributes * np.float32(-0.0)),
        lambda image: image._replace(attributes=image.attributes[1:]),
        lambda image: image._replace(attributes=image.attributes[:, :2]),
        lambda image: image._replace(features=image.features[1:]),
        lambda image: image._replace(features=image.features + np.float32("inf")),
        lambda image: image._replace(type_widths=(2, 40)),
        lambda image: image._replace(neighbour_ids=image.neighbour_ids | 3 << TYPE_SHIFT),
    ],
)
def test_an_image_with_other_widths_or_impossible_numbers_is_refused(damage):
    graph = partition(TYPED)
    write(graph, TYPED, Op.ADD_EDGE, [1], [2], 0, attributes=[[1, 2, 3]])
    with pytest.raises(UnknownFormat):
        restore(partition(TYPED), upgrade(damage(flat(graph))))


def test_a_small_batch_that_padding_would_make_huge_is_refused():
    schema, ids = Schema(1, attribute_width=1000), np.arange(4001)
    require_little_padding(check(Updates(Op.REMOVE_VERTEX, ids[1:]), schema), schema)
    with pytest.raises(InvalidInput, match="batches of 4,000"):
        require_little_padding(check(Updates(Op.REMOVE_VERTEX, ids), schema), schema)


@pytest.mark.parametrize("neighbours", [3, 40])
def test_copies_with_a_large_payload_share_one_cell_unseen_by_readers_and_restored(neighbours):
    schema = Schema(3, attribute_width=64)
    graph, dst = partition(schema), 1 + np.arange(neighbours)
    for copies in range(1, 8):
        published, _ = publish(graph)
        write(graph, schema, Op.ADD_EDGE, 0 * dst, dst, attributes=np.ones((len(dst), 64)))
        for each in (graph, through_a_snapshot(graph, schema)):
            held = each.lists.arcs(np.arange(len(each.ids))).copies
            assert held.tolist() == [copies] * 2 * neighbours
        for head in published.heads[published.heads > 0]:
            assert set(layout.entries_of(published, head) & MAX_COPIES) == {copies - 1}
