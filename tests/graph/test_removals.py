"""What a removal finds, how one that finds nothing is counted, and what it leaves in an image."""

import numpy as np
import pytest

from graphtide.dataflow.exchange.routing import route
from graphtide.graph.changes import Changes
from graphtide.graph.partition import Partition
from graphtide.graph.snapshot.writing import take_image
from graphtide.protocol.updates import Op, Updates, check, count_additions, pack
from tests.graph.images import flat, restored
from tests.graph.test_attributes import TIMED, contents, partition

FRIENDS, FOLLOWS = 0, 1
SOCIAL = TIMED._replace(undirected_kinds=(FRIENDS,))
each_replica = pytest.mark.parametrize(
    ("workers", "split"), [(1, []), (3, []), (3, [2]), (3, [2, 1])], ids=str
)


class Replica:
    def __init__(self, workers, split=(), schema=SOCIAL):
        self.graphs = [partition(schema, workers, index) for index in range(workers)]
        self.position = 0
        for graph in self.graphs if split else ():
            graph.split(np.array(split), Changes())

    def write(self, op, src, dst=None, kind=FRIENDS, weight=1.0):
        self.position += 1
        attributes = None if dst is None else np.full(len(src), weight)
        updates = Updates(op, src, dst, None if dst is None else kind, attributes=attributes)
        parts = route(
            check(updates, SOCIAL), len(self.graphs), self.position, widths=self.graphs[0].widths
        )
        for graph, routed in zip(self.graphs, parts, strict=True):
            graph.apply(*routed)

    def images(self):
        return [take_image(graph, self.position) for graph in self.graphs]

    def edges(self):
        """A split vertex's edges are listed by only one end."""
        _, at_targets, at_sources = contents(
            map(flat, map(restored, self.images(), self.graphs)), SOCIAL
        )
        return sorted(edge[:3] for edge in (at_targets | at_sources).elements())

    def missed(self):
        return sum(graph.missed_removals for graph in self.graphs)


@each_replica
def test_an_undirected_edge_is_removed_in_either_order_and_a_directed_one_is_not(workers, split):
    replica = Replica(workers, split)
    for kind in FRIENDS, FOLLOWS:
        replica.write(Op.ADD_EDGE, [1, 3, 4], [2, 2, 4], kind)
        replica.write(Op.REMOVE_EDGE, [2, 2, 4], [1, 3, 4], kind)
    assert replica.edges() == [(1, 2, FOLLOWS), (3, 2, FOLLOWS)]
    assert replica.missed() == 2


@each_replica
def test_a_removal_takes_one_copy_and_prefers_its_own_order(workers, split):
    replica, crowd = Replica(workers, split), list(range(10, 40))
    replica.write(Op.ADD_EDGE, [1, 2, 2, *crowd], [2, 1, 1, *[2] * len(crowd)])
    replica.write(Op.REMOVE_EDGE, [2] * len(crowd), crowd)
    replica.write(Op.REMOVE_EDGE, [1], [2], weight=2.0)
    replica.write(Op.REMOVE_EDGE, [2], [1])
    assert replica.edges() == [(1, 2, FRIENDS), (2, 1, FRIENDS)]
    replica.write(Op.REMOVE_EDGE, [1, 1, 1], [2, 2, 2])
    assert (replica.edges(), replica.missed()) == ([], 2)
    assert [graph.lists.copies for graph in replica.graphs] == [0] * workers


def test_a_log_from_an_older_release_is_replayed_as_that_applied_it():
    replica = Replica(2, schema=SOCIAL._replace(undirected_after=2))
    replica.write(Op.ADD_EDGE, [1], [2])
    replica.write(Op.REMOVE_EDGE, [2], [1])
    assert replica.edges() == [(1, 2, FRIENDS)]
    replica.write(Op.REMOVE_EDGE, [2], [1])
    assert replica.edges() == []


@each_replica
def test_a_removal_that_finds_nothing_counts_once_whoever_knows_its_ends(workers, split):
    replica = Replica(workers, split)
    replica.write(Op.ADD_EDGE, [1, 2], [3, 3])
    replica.write(Op.REMOVE_EDGE, [1, 2, 1, 99, 2, 98, 1, 1], [2, 1, 99, 2, 97, 99, 1, 3])
    assert replica.missed() == 7


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/missed_removal_is_not_counted.md"
)
def test_a_removal_that_finds_nothing_counts_even_if_its_vertex_goes_next():
    graph = Partition(3)
    batch = check(Updates([Op.REMOVE_EDGE, Op.REMOVE_VERTEX], [1, 1], [2, 0]), graph.schema)
    graph.apply(*route(batch, 1)[0])
    assert graph.missed_removals == 1


@pytest.mark.parametrize("op", Op)
def test_only_what_admission_counts_as_an_addition_makes_a_vertex(op):
    graph, ids = Partition(3), np.arange(10)
    batch = check(Updates(op, ids, ids + 10, 0, np.ones((10, 3), np.float32)), graph.schema)
    graph.apply(*route(batch, 1)[0])
    assert graph.vertex_count == {Op.ADD_EDGE: 20, Op.SET_FEATURES: 10}.get(op, 0)
    assert count_additions(pack(batch)) == 10 * (graph.vertex_count > 0)
    assert graph.missed_removals == 10 * (op in (Op.REMOVE_EDGE, Op.CLEAR_EDGES))


@pytest.mark.parametrize(("workers", "is_split"), [(1, False), (3, False), (3, True)])
def test_no_later_image_has_the_id_of_a_removed_vertex(workers, is_split):
    removed, kept = 0x00ABCDEF12345678, 0x00FEDCBA87654321
    replica = Replica(workers, [removed] * is_split)

    def saved_ids():
        files = [b"".join(image.pieces()) for image in replica.images()]
        return {
            vertex
            for vertex in (removed, kept)
            if any(vertex.to_bytes(8, "little") in file for file in files)
        }

    replica.write(Op.ADD_EDGE, [removed] * 20 + [kept], [*range(20), 1])
    assert saved_ids() == {removed, kept}
    replica.write(Op.REMOVE_VERTEX, [removed])
    assert saved_ids() == {kept}
