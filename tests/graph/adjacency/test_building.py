"""Graphs that are built in bulk, against those that get the same edges as updates."""

from collections import Counter

import numpy as np
import pytest

from graphtide.dataflow.exchange.routing import route
from graphtide.graph import loading
from graphtide.graph.adjacency import building, staging
from graphtide.graph.adjacency.arcs import Arcs, Filter
from graphtide.graph.adjacency.building import NO_REVERSES, ListBuilder
from graphtide.graph.adjacency.entries import MAX_COPIES, TAG_BITS
from graphtide.graph.adjacency.staging import Unsound
from graphtide.graph.loading import GraphSource, load
from graphtide.graph.partition import Partition
from graphtide.graph.records import TAG_MASK
from graphtide.graph.snapshot.writing import take_image
from graphtide.kernels.threads import Pool
from graphtide.protocol.schema import EdgeType, Schema, VertexType
from graphtide.protocol.updates import Op, Updates, check, slices_of
from tests.graph.adjacency.test_lists import bytes_in_use, empty_lists, publish

KINDS = (EdgeType("a", "x", "a", 0), EdgeType("a", "y", "b", 3))
TYPED = Schema(2, 1e4, 3, (VertexType("a", 2, 2), VertexType("b", 1, 2)), KINDS)


def counted(arcs):
    found = Counter()
    for vertex, key, copies in zip(*(column.tolist() for column in arcs[:3]), strict=True):
        found[vertex, key] += copies
    return found


def built(count, arcs, *reverse, short_order=8):
    """The lists are added as they are needed, and every third slice ends a wave."""
    lists = empty_lists(1, short_order, cores=3)
    builder = ListBuilder(lists, Pool(3), *reverse)
    for turn, some in enumerate(np.array_split(np.arange(len(arcs.keys)), 10)):
        own = Arcs(*(column[some] for column in arcs[:3]))
        lists.extend_to(1 + min(count, max(own.vertices.max(), own.neighbours.max())))
        builder.add(own)
        if turn % 3 == 2:
            builder.sort()
    lists.extend_to(1 + count)
    builder.finish()
    return lists


def some_arcs(count, size, copies=(1,), tags=(0,)):
    random = np.random.default_rng(size)
    vertices, neighbours = 1 + (count * random.random((2, size)) ** 4).astype(np.int64)
    vertices[: size // 2].sort()
    keys = neighbours << TAG_BITS | random.choice(tags, size)
    return Arcs(vertices, keys, random.choice(copies, size))


@pytest.mark.slow
@pytest.mark.parametrize("short_order", [2, 8])
@pytest.mark.parametrize(("copies", "tags"), [((1,), (0, 7)), ((1, 1, 3, 5, MAX_COPIES), (1, 900))])
def test_built_lists_hold_their_arcs_and_can_be_emptied(short_order, copies, tags, monkeypatch):
    monkeypatch.setattr(building, "_LEAST_STEP_WORDS", 100)
    arcs = some_arcs(5000, 60_000, copies, tags)
    lists = built(5000, arcs, short_order=short_order)
    assert counted(lists.arcs(np.arange(5001))) == counted(Arcs.join(arcs, arcs.reversed()))
    lists.change(Arcs.join(arcs, arcs.reversed()).negated())
    publish(lists)
    assert (lists.copies, bytes_in_use(lists), lists.heads.any()) == (0, 0, False)


def test_only_the_wanted_arcs_are_reversed():
    arcs, are_odd = some_arcs(50, 3000), (np.arange(51) % 2).astype(np.uint8)
    assert counted(built(50, arcs, NO_REVERSES).arcs(np.arange(51))) == counted(arcs)
    both = Arcs.join(arcs, arcs.select(arcs.neighbours % 2 == 1).reversed())
    assert counted(built(50, arcs, Filter(are_odd, 1, 1)).arcs(np.arange(51))) == counted(both)


def test_copies_of_one_edge_are_merged():
    ones = np.ones(300_000, np.int64)
    arcs = Arcs(ones, 2 * ones << TAG_BITS, ones)
    lists = built(2, arcs)
    assert counted(lists.arcs(np.array([1]))) == counted(arcs)
    assert bytes_in_use(lists) < 5000


def test_lists_with_numbers_far_apart_are_kept_apart():
    """The buckets repeat themselves after 2^22 lists, and early waves have seen few of those."""
    arcs = some_arcs(9_000_000, 20_000)
    arcs = Arcs(*(each[np.maximum(arcs.vertices, arcs.neighbours).argsort()] for each in arcs[:3]))
    lists, both = built(9_000_000, arcs), Arcs.join(arcs, arcs.reversed())
    assert counted(lists.arcs(np.flatnonzero(lists.heads))) == counted(both)


@pytest.mark.parametrize(("column", "value"), [(0, 0), (0, 51), (1, 51 << TAG_BITS), (2, 0)])
def test_arcs_of_no_graph_are_refused(column, value):
    arcs = some_arcs(50, 3000)
    arcs[column][:9] = value
    with pytest.raises(Unsound):
        built(50, arcs)


def contents(graph):
    arcs, ids = graph.lists.arcs(owned := graph.owned()), graph.ids
    attributes = arcs.attributes if graph.widths.attributes else np.zeros((len(arcs.keys), 0))
    rows = np.column_stack(
        [ids[arcs.vertices], ids[arcs.neighbours], arcs.keys & TAG_MASK, attributes.astype(int)]
    )
    features = graph.widths.zeros(graph.feature_rows)
    graph.raw_features.read(owned[np.argsort(ids[owned])], features)
    return sorted(rows.repeat(arcs.copies, axis=0).tolist()), features.tobytes()


@pytest.mark.parametrize("schema", [Schema(2), TYPED])
def test_a_loaded_graph_is_the_one_that_the_same_updates_make(schema, monkeypatch):
    """With repeated and undeclared vertices, self loops, negative zeros and hubs."""
    monkeypatch.setattr(loading, "_MOST_WAITING", 100)
    monkeypatch.setattr(staging, "_LEAST_DEALT", 150)
    monkeypatch.setattr(staging, "_MOST_WAVE_WORDS", 100_000)
    random = np.random.default_rng(1)
    src, dst = (3000 * random.random((2, 9000)) ** 3).astype(np.int64)
    ids, kinds = np.append(np.arange(500), src[:500]), random.integers(2, size=9000)
    attributes = [[kind, 2.0, src[i] % 2] * kind for i, kind in enumerate(kinds.tolist())]
    rows = np.round(random.normal(size=(1000, 2)))
    batches = [
        check(
            Updates(Op.SET_FEATURES, ids, features=rows, type="a" if schema.is_typed else None),
            schema,
        ),
        check(
            Updates(Op.ADD_EDGE, src, dst, kinds, None, attributes if schema.is_typed else None),
            schema,
        ),
    ]
    loaded, updated, fractions = Partition(schema, pool=Pool(3)), Partition(schema), []
    chunks = ([[some].copy for some in slices_of(each, schema, 100)] for each in batches)
    load(loaded, GraphSource(*chunks), fractions.append)
    for batch in batches:
        updated.apply(*route(batch, 1, widths=updated.widths)[0])
    assert contents(loaded) == contents(updated)
    take_image(loaded, 0)  # which compares the graph with its checksums
    assert fractions == sorted(fractions) and fractions[-1] == 1


@pytest.mark.parametrize("side", [0, 1])
def test_the_vertices_of_the_smaller_side_are_numbered_first(side):
    """Most of them are seen at most once in the sample, as the others are."""
    random, schema = np.random.default_rng(0), Schema(2)
    listings = 2**63 - 1 - random.integers(1000, size=128_000)
    ends = [listings, random.integers(1 << 20, size=len(listings))][:: 1 - 2 * side]
    everyone = random.permutation(np.unique(ends))
    features = Updates(Op.SET_FEATURES, everyone, features=np.ones((len(everyone), 2)))
    batches = check(features, schema), check(Updates(Op.ADD_EDGE, *ends), schema)
    chunks = ([[some].copy for some in slices_of(each, schema, 2000)] for each in batches)
    load(graph := Partition(schema), GraphSource(*chunks))
    assert np.mean(graph.numbers_of(listings) <= 1000) > 0.8
