"""Saves that go on while the graph changes, and what is read back from them."""

import base64
import zlib
from collections import Counter

import numpy as np
import pytest

from graphtide.dataflow.exchange.routing import route
from graphtide.graph.checksums import NUMBERS_IN_A_RUN
from graphtide.graph.idle import idle_vertices, unseen_among
from graphtide.graph.partition import Partition
from graphtide.graph.records import TAG_MASK
from graphtide.graph.snapshot import restoring, snapshot
from graphtide.graph.snapshot.contents import contents_of, pieces_of
from graphtide.graph.snapshot.pieces import PieceKind, kind_of
from graphtide.graph.snapshot.snapshot import InMemory, Snapshot
from graphtide.graph.snapshot.writing import Save, snapshot_bytes, take_image
from graphtide.kernels.threads import Pool
from graphtide.protocol.formats import UnknownFormat
from graphtide.protocol.schema import TYPE_SHIFT, Schema
from graphtide.protocol.updates import Op, Updates, check
from tests.graph.images import flat, restored
from tests.graph.test_attributes import TYPED, batches_for, contents, each_schema, partition, write

SCHEMA = Schema(3)


def routed(graph, *columns, **named):
    return route(check(Updates(*columns, **named), SCHEMA), graph.workers)[0]


def changes(graph, random, vertices, size):
    """A few vertices have most of the edges, so that many removals find one."""
    ops = random.choice(4, size, p=[0.6, 0.28, 0.118, 0.002])
    src, dst = (random.random((2, size)) ** [[2], [8]] * vertices).astype(np.int64)
    features = random.integers(2, size=(size, 3)).astype(np.float32)
    return routed(graph, ops, src, dst, random.integers(3, size=size), features)


def random_graph(vertices, size, workers=1, cores=1):
    graph = Partition(SCHEMA, workers, pool=Pool(cores, largest_grain=500), hub_order=4)
    graph.apply(*changes(graph, np.random.default_rng(0), vertices, size))
    return graph


def held(graph):
    """The features of its vertices, and all arcs, those of mirrors included."""
    image, arcs, copies = flat(graph), graph.lists.arcs(np.arange(len(graph.ids))), Counter()
    columns = graph.ids[arcs.vertices], graph.ids[arcs.neighbours], arcs.keys & TAG_MASK
    for *arc, some in np.column_stack([*columns, arcs.copies]).tolist():
        copies[tuple(arc)] += some
    return dict(zip(image.vertex_ids.tolist(), image.features.tolist(), strict=True)), copies


def save_during(graph, change, cells):
    pieces = []
    save = Save(graph, pieces.append, cells)
    step = 0
    while not save.advance(step):
        change(step := step + 1)
    return Snapshot.of(pieces)


@pytest.mark.slow
@pytest.mark.parametrize(("workers", "cores"), [(1, 1), (1, 3), (2, 2)])
def test_a_snapshot_is_of_its_end_while_vertices_come_and_go_and_numbers_are_reused(workers, cores):
    vertices, random, released = 4 * NUMBERS_IN_A_RUN, np.random.default_rng(1), []
    graph = random_graph(vertices, 60_000, workers, cores)

    def change(step):
        graph.apply(*routed(graph, Op.REMOVE_VERTEX, random.integers(9, vertices, size=900)))
        graph.release(idle := unseen_among(graph, idle_vertices(graph), is_symmetric=True))
        released.extend(idle)
        graph.apply(*changes(graph, random, vertices + 300 * step, 3000))

    image = save_during(graph, change, 9000 // cores)
    assert image.position > 10 and released and not graph.recorders
    assert held(restored(image, graph)) == held(graph)
    graph.apply(*(later := changes(graph, random, vertices, 3000)))
    caught_up = contents_of(image, Partition(SCHEMA, workers, pool=graph.pool), later)
    assert held(restored(Snapshot.of(pieces_of(caught_up, image.summary)), graph)) == held(graph)


@each_schema
def test_the_same_holds_with_types_and_attributes(schema):
    graph = partition(schema, 2)
    batches = [each for seed in range(3) for each in batches_for(schema, seed)]
    *stream, later = [route(batch, 2, widths=graph.widths)[0] for batch in batches]
    for _ in range(5):
        graph.apply(*stream.pop(0))
    image = save_during(graph, lambda _: stream and graph.apply(*stream.pop(0)), 40)
    assert image.find(PieceKind.CHANGED_EDGES) and image.find(PieceKind.CHANGED_FEATURES)
    assert contents([flat(restored(image, graph))], schema) == contents([flat(graph)], schema)
    graph.apply(*later)
    image = Snapshot.of(pieces_of(contents_of(image, partition(schema, 2), later), image.summary))
    assert contents([flat(restored(image, graph))], schema) == contents([flat(graph)], schema)


def test_an_edge_takes_the_bits_of_one_number_and_a_giant_has_many_pieces():
    graph, ids = Partition(SCHEMA), np.arange(60_000)
    graph.apply(*routed(graph, Op.SET_FEATURES, ids, features=np.ones((len(ids), 3), "f4")))
    graph.apply(*routed(graph, Op.ADD_EDGE, ids, 0 * ids + len(ids)))
    sizes = [each.size_bytes for each in save_during(graph, bool, 10_000).find(PieceKind.EDGES)]
    assert len(sizes) >= 5 and 2 <= sum(sizes) / len(ids) < 2.1
    assert 0.9 < snapshot_bytes(graph) / take_image(graph, 0).content.size_bytes < 1.2


def test_format_6_opens_as_it_was_first_written():
    """With a piece of every kind. The edge from 7 to 8 was removed during the save."""
    sample = (
        "eJxzDynOSyxgY3heIVuYoLUqmQEI2ICYmQECGBlQGexQLgeU5oTS7lBzLhhKfGZ6qyDDCDWHEd2c////1yOZz8DQ"
        "YA8kHIDIAdkcNdaXLz8EzZFggtrJCDODCc1AuMHY+TDzTnALnln1tuEYC1CMC2oMCDMyYvcnjOaCifNwoIijWw+z"
        "Z/Ob0h297u8amdH8D3M2Fv8D/b0AiA+g+F/0zMrTaoynGjD8jx4xMIO50MTR3HVacN0bv5hZ71gZUOOXBVU5krtQ"
        "AQC06TjM"
    )
    image = Snapshot.of([zlib.decompress(base64.b64decode(sample))])
    assert (image.position, {place.kind for place in image.places}) == (
        3,
        set(PieceKind) - {PieceKind.TEXT},
    )
    assert held(restored(image, Partition(SCHEMA))) == (
        {7: [1, 2, 3], 8: [4, 5, 6], 9: [0, 0, 0]},
        {(7, 7, 514): 1, (7, 7, 515): 1, (8, 9, 11): 1, (9, 8, 10): 1},
    )


@pytest.mark.parametrize("op", [Op.REMOVE_VERTEX, Op.SET_FEATURES])
def test_changes_to_many_vertices_without_features_can_be_read(op):
    """Their piece has under a bit for each, as it had in 0.4.0, which could not read it."""
    graph, ids = partition(TYPED), np.arange(500)
    write(graph, TYPED, Op.ADD_EDGE, ids, ids, "has")
    features = np.zeros((400, 0), np.float32) if op is Op.SET_FEATURES else None

    def change(step):
        if step == 1:
            write(graph, TYPED, op, ids[:400], features=features, type="tag")

    image = save_during(graph, change, 4000)
    assert [each.size_bytes for each in image.find(PieceKind.CHANGED_FEATURES)] == [56]
    copied = Snapshot.of(pieces_of(contents_of(image, partition(TYPED)), image.summary))
    assert graph.arc_count == 2 * (100 if op is Op.REMOVE_VERTEX else 500)
    for each in (image, copied):
        assert contents([flat(restored(each, graph))], TYPED) == contents([flat(graph)], TYPED)


def test_a_snapshot_that_0_4_0_wrote_and_could_not_read_opens():
    """Of the 20 tags of film 0, which have no features, 19 were removed during the save."""
    sample = (
        "eNpzDynOSyxgZ/jacj378eUyKQYgkAFiSQYIYGRAZ6DwmKAMJiYozQylWaA0K5Rmg9LsUJoDSnNCaS4ozQ2leaA0"
        "L5Tmg9L8UFoASgtCaSEoLYzqLkY5VPcxQt3H6A71t1T+NNnt8zvSQfJqQCwMxaxQDQodjl2WGiuPzqo28ELxOTwE"
        "sIbPiAGwcLzgqZVXFmJ/CRTvKkAsBMWszBjhyERUODKOjHAzuDc50omv8ScomFigaQ8EmLHnO7i+hZ4JC+c+eQ0O"
        "TH6oehBmEoeoU0HTzygGodlgwkyofHLDG+YeXtt8paPX93SC8jsnknFSaOoZ0fzHjBb9GmjqAT55Mlc="
    )
    graph = restored(Snapshot.of([zlib.decompress(base64.b64decode(sample))]), partition(TYPED))
    film, tag = 1 << TYPE_SHIFT, 2 << TYPE_SHIFT
    edges = {(film + src, tag + 30 * (src > 0), 1, ()): 1 for src in range(4)}
    assert contents([flat(graph)], TYPED) == ({}, edges, edges)


class Counted(InMemory):
    read_bytes = 0

    def read(self, offset, count):
        self.read_bytes += len(found := super().read(offset, count))
        return found


def test_a_whole_graph_is_restored_in_one_pass(monkeypatch):
    monkeypatch.setattr(restoring, "_BYTES_AT_ONCE", 5000)
    monkeypatch.setattr(snapshot, "_MOST_SUMMARY_BYTES", 200)
    graph = random_graph(3 * NUMBERS_IN_A_RUN, 40_000, cores=2)
    content = Counted(memoryview(bytearray().join(take_image(graph, 0).pieces())))
    assert held(restored(Snapshot.open(content, None), graph)) == held(graph)
    assert content.read_bytes < 1.05 * content.size_bytes


@pytest.mark.parametrize("late", ["all", "every other"])
def test_names_may_come_after_the_pieces_that_use_them(late, monkeypatch):
    """The order of features and their changes must outlast the wait."""
    monkeypatch.setattr(restoring, "_BYTES_AT_ONCE", 1)
    graph, random, pieces = random_graph(3 * NUMBERS_IN_A_RUN, 40_000), np.random.default_rng(1), []
    save = Save(graph, pieces.append, 20_000)
    while not save.advance(0):
        graph.apply(*changes(graph, random, 3 * NUMBERS_IN_A_RUN, 2000))
    names = [at for at, each in enumerate(pieces) if kind_of(each) is PieceKind.NAMES]
    moved = {*names[:: 1 if late == "all" else 2], len(pieces) - 1}
    order = sorted(range(len(pieces)), key=moved.__contains__)
    assert held(restored(Snapshot.of(pieces[at] for at in order), graph)) == held(graph)
    with pytest.raises(UnknownFormat):
        restored(Snapshot.of(each for at, each in enumerate(pieces) if at != names[0]), graph)
