"""Snapshots of every format open as the graph that was saved."""

import pytest

from graphtide.graph.changes import Changes
from graphtide.graph.checksums import Spoiled
from graphtide.graph.snapshot.snapshot import InMemory
from graphtide.graph.snapshot.writing import take_image
from graphtide.graph.vertex_cut import Outdated, SplitList
from graphtide.protocol.formats import UnknownFormat
from graphtide.snapshots.codec import SNAPSHOT_FORMAT, decode
from tests.graph.images import encode_flat, flat, restored
from tests.graph.snapshot.test_snapshots import held, random_graph
from tests.graph.test_attributes import TIMED, contents, each_schema
from tests.graph.test_checksums import churned


def opened(content, listed=None):
    return decode(InMemory(memoryview(content)), listed or SplitList())


def saved(graph):
    return bytearray().join(take_image(graph, 7).pieces())


@pytest.mark.parametrize("size", [0, 3000])
def test_a_graph_comes_back_the_same_at_any_position(size):
    graph = random_graph(300, size)
    image = opened(bytearray().join(take_image(graph, 2**40).pieces()))
    assert (image.position, held(restored(image, graph))) == (2**40, held(graph))


@each_schema
@pytest.mark.parametrize("split", [0, 5])
def test_format_5_opens(schema, split):
    graph = churned(schema)
    graph.split(graph.ids[1:][:split].copy(), Changes())
    content = encode_flat(flat(graph, 2**40))
    image = opened(content, graph.split_list)
    assert (content[6], image.position) == (5, 2**40)
    again = restored(image, graph)
    assert contents([flat(again)], schema) == contents([flat(graph)], schema)
    assert again.arc_count == graph.arc_count


@pytest.mark.parametrize("version", [3, 4])
def test_the_plain_formats_open(version):
    content = encode_flat(flat(graph := random_graph(300, 3000)))
    content[6] = version
    assert held(restored(opened(content), graph)) == held(graph)


@pytest.mark.parametrize("encode", [saved, lambda graph: encode_flat(flat(graph))])
def test_it_opens_under_a_later_split_list_unless_its_own_vertex_has_left(encode):
    graph = churned(TIMED)
    own, other = graph.ids[graph.owned()[:2]].reshape(2, 1)
    graph.split(own, Changes())
    content, later = encode(graph), graph.split_list.with_vertices(other)
    assert opened(content, later.with_leaving(other).without_leaving()).listed.ids == own
    gone = later.with_leaving(own).without_leaving()
    for listed in (SplitList(), gone, gone.with_vertices(own)):
        with pytest.raises(Outdated):
            opened(content, SplitList.unpack(listed.pack()))


def test_a_later_format_or_a_stream_without_its_end_is_refused():
    content = saved(random_graph(30, 100))
    with pytest.raises(UnknownFormat):
        opened(content[: opened(content).places[-1].offset])
    content[6] = SNAPSHOT_FORMAT + 1
    with pytest.raises(UnknownFormat, match="formats 3 to"):
        opened(content)


def test_a_changed_bit_in_any_piece_is_found():
    content = saved(graph := random_graph(30, 100))
    for place in opened(content).places:
        damaged = content.copy()
        damaged[place.offset + place.size_bytes - 1] ^= 1
        with pytest.raises(Spoiled):
            restored(opened(damaged), graph)
