"""A graph whose memory has failed gives no image."""

from itertools import count

import numpy as np
import pytest

from graphtide.dataflow.exchange.routing import route
from graphtide.graph.buckets import HEADER
from graphtide.graph.checksums import NUMBERS_IN_A_RUN, Spoiled
from graphtide.graph.partition import Partition
from graphtide.graph.records import LOOP_SHIFT, with_attributes
from graphtide.graph.snapshot import pieces, writing
from graphtide.graph.snapshot.pieces import PieceKind
from graphtide.graph.snapshot.writing import take_image
from graphtide.graph.views import OWNED
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Op, Updates, check
from graphtide.snapshots.migration import upgrade
from tests.graph import layout
from tests.graph.images import flat, restored
from tests.graph.snapshot.test_snapshots import save_during
from tests.graph.test_attributes import (
    TIMED,
    batches_for,
    contents,
    each_schema,
    partition,
    through_a_snapshot,
    write,
)


def churned(schema):
    graph = partition(schema, 2)
    for batch in batches_for(schema, 0):
        graph.apply(*route(batch, 2, widths=graph.widths)[0])
    own = graph.ids[graph.owned()[0]]
    loop = np.array([[own, own, 1 << LOOP_SHIFT | side] for side in (0, 1)])  # has a wide cell
    graph.apply(with_attributes(loop, graph.widths.attributes), graph.widths.zeros())
    return graph


def first_cell(graph, flag, is_wide=False):
    """The words of one in the list of an owned vertex, or with 0 in that of a mirror."""
    lists = graph.lists.adjacency
    heads = graph.lists.heads[graph.flags & OWNED == flag]
    blocks = [block for head in heads for block in layout.blocks_of(lists, head) if block]
    block = next(each for each in blocks if layout.is_wide(each) == is_wide)
    return layout.cells_of(lists, block)[0]


def feature(graph):
    """The stored features of one vertex, in place."""
    if graph.has_encoder:
        slots = graph.raw_features._slots.array
        number = np.flatnonzero(slots)[0]
        table = graph.raw_features._tables[graph.widths.types_of(graph.ids)[number]]
        return table.rows.array[slots[number]]
    return graph.features.array[graph.owned()[-1]]


def number_in_the_index(graph):
    """In the last bucket that has any, since earlier regions are no longer searched."""
    numbers = graph.index.table.buckets[HEADER + 1 :].view(np.int32)[:, 4]
    return numbers[np.flatnonzero(numbers)[-1] :]


FAULTS = {  # an array, and the bit of its first element
    "feature": lambda graph: (feature(graph).view(np.int32), 0),
    "copies": lambda graph: (first_cell(graph, OWNED, is_wide=True), 7),
    "side": lambda graph: (first_cell(graph, OWNED), 0),
    "neighbour": lambda graph: (first_cell(graph, OWNED), 3),
    "wide neighbour": lambda graph: (first_cell(graph, OWNED, is_wide=True)[1:], 0),
    "mirror": lambda graph: (first_cell(graph, 0), 3),
    "attribute": lambda graph: (first_cell(graph, OWNED)[1:], 0),
    "id": lambda graph: (graph.ids[1:], 20),
    "index": lambda graph: (number_in_the_index(graph), 0),
    "owner": lambda graph: (graph.flags[graph.owned()[0] :], 0),
}


@pytest.mark.slow
@each_schema
@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("fault", FAULTS)
def test_one_flipped_bit_is_found(schema, is_restored, fault):
    graph = through_a_snapshot(churned(schema), schema) if is_restored else churned(schema)
    take_image(graph, 0)
    array, bit = FAULTS[fault](graph)
    array[0] ^= 1 << bit
    with pytest.raises(Spoiled):
        take_image(graph, 0)


def test_a_fault_is_found_in_any_run_though_it_is_overwritten_during_the_save():
    ids = np.arange(2 * NUMBERS_IN_A_RUN + 5)
    updates = Updates(0 * ids + Op.SET_FEATURES, ids, features=np.ones((len(ids), 4), np.float32))
    [routed] = route(check(updates, Schema(4)), 1)
    for number in (1, NUMBERS_IN_A_RUN - 1, NUMBERS_IN_A_RUN, len(ids)):
        graph = Partition(4)
        graph.apply(*routed)
        graph.features.array[number, 3] = 2
        save = writing.Save(graph, bool, 1 << 12)
        graph.apply(*routed)
        with pytest.raises(Spoiled):
            any(map(save.advance, count()))


def test_a_negative_zero_in_a_loaded_graph_is_no_fault():
    graph = partition(TIMED)
    write(graph, TIMED, [Op.SET_FEATURES], [1], features=np.float32([[1, 0, 0]]))
    image = flat(graph)
    image.features[0, 1] = -0.0
    graph = restored(upgrade(image), graph)
    write(graph, TIMED, [Op.SET_FEATURES], [1], features=np.float32([[1, 0, 0]]))
    assert flat(through_a_snapshot(graph, TIMED)).features.tolist() == [[1, 0, 0]]


@each_schema
@pytest.mark.parametrize("kind", [PieceKind.NAMES, PieceKind.FEATURES, PieceKind.EDGES])
@pytest.mark.parametrize("bit", [0, 30])
def test_a_fault_in_a_piece_before_its_checksum_is_taken_is_found(monkeypatch, schema, kind, bit):
    """Unless it is in bits that stand for nothing."""
    graph, checksum, found = churned(schema), pieces._checksum, 0
    right, [place] = contents([flat(graph)], schema), take_image(graph, 0).find(kind)

    def faulty(piece):
        if pieces.kind_of(piece) is kind:
            np.frombuffer(piece, np.int32)[word] ^= 1 << bit
        return checksum(piece)

    words = range(pieces.HEADER.size // 4, place.size_bytes // 4)
    for word in (tried := {*words[:20], *words[:: 1 + len(words) // 20]}):  # noqa: B007
        try:
            with monkeypatch.context() as patches:
                patches.setattr(pieces, "_checksum", faulty)
                image = take_image(graph, 0)
        except Spoiled:
            found += 1
        else:
            assert contents([flat(restored(image, graph))], schema) == right
    assert found > 0.8 * len(tried)


def saved_during_changes(schema):
    graph, stream = churned(schema), batches_for(schema, 1, 4)

    def change(_):
        if stream:
            graph.apply(*route(stream.pop(), 2, widths=graph.widths)[0])

    return graph, save_during(graph, change, 200)


@pytest.mark.slow
@each_schema
@pytest.mark.parametrize(
    "kind", [PieceKind.CHANGED_FEATURES, PieceKind.CHANGED_EDGES, PieceKind.SUMMARY]
)
def test_so_is_one_in_a_piece_of_changes_or_in_the_summary(monkeypatch, schema, kind):
    checksum, found = pieces._checksum, 0
    graph, sound = saved_during_changes(schema)

    def faulty(piece):
        if pieces.kind_of(piece) is kind and not next(seen):
            np.frombuffer(piece, np.int32)[word] ^= 1
        return checksum(piece)

    words = range(pieces.HEADER.size // 4, sound.find(kind)[0].size_bytes // 4)
    for word in (tried := {*words[:20], *words[:: 1 + len(words) // 10]}):  # noqa: B007
        seen = count()
        try:
            with monkeypatch.context() as patches:
                patches.setattr(pieces, "_checksum", faulty)
                _, image = saved_during_changes(schema)
        except Spoiled:
            found += 1
        else:
            assert image.position == sound.position
            assert contents([flat(restored(image, graph))], schema) == contents(
                [flat(graph)], schema
            )
    assert found > 0.6 * len(tried)


@each_schema
@pytest.mark.parametrize("told", ["arcs_changed", "features_changed"])
def test_a_save_that_has_missed_a_change_gives_no_image(monkeypatch, schema, told):
    graph, ids = partition(schema), np.arange(2 * NUMBERS_IN_A_RUN)
    attributes = np.ones((len(ids), schema.attribute_width))
    write(graph, schema, Op.ADD_EDGE, ids, ids, 0, attributes=attributes)
    save = writing.Save(graph, bool, 1 << 12)
    while save._listed_to <= NUMBERS_IN_A_RUN:  # so the first run has passed its check
        save.advance(0)
    monkeypatch.setattr(save, told, lambda _: None)
    for batch in batches_for(schema, 0):
        graph.apply(*route(batch, 1, widths=graph.widths)[0])
    with pytest.raises(Spoiled):
        any(map(save.advance, count()))
