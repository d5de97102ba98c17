"""The counted lists against a plain sort of the stored ones, and what keeping them costs."""

from collections import Counter

import numpy as np
import pytest

from graphtide.graph.adjacency.arcs import Arcs, arc_of
from graphtide.graph.adjacency.entries import TAG_BITS
from graphtide.graph.changes import Changes
from graphtide.graph.partition import Partition
from graphtide.graph.records import TAG_MASK
from graphtide.graph.retention import recency
from graphtide.graph.retention.bars import EVERY_COPY, MUST_SEEK, copies_that_count
from graphtide.graph.retention.shortlists import Shortlists
from graphtide.graph.retention.times import put_times, times_in
from graphtide.kernels.compiling import kernel
from graphtide.kernels.threads import Pool
from graphtide.model.latest import UNLIMITED, UNUSED, LatestLimits
from graphtide.protocol.schema import KeepRule, Schema
from tests.graph import layout


class Graph:
    """Arcs are rows of (vertex, sender, tag, time, attribute), by number. Each kind is a group."""

    def __init__(self, groups, most, vertices, cores=1):
        self.groups, self.most = groups, most
        limits = LatestLimits(
            np.resize(np.repeat(groups, 2), 1 << TAG_BITS).astype(np.int32), np.array(most)
        )
        schema = Schema(1, attribute_width=1, keep=(KeepRule(latest=1),))
        pool = Pool(cores, largest_grain=2)
        self.graph = Partition(schema, pool=pool, hub_order=3, limits=limits)
        self.graph.add_vertices(np.random.default_rng(0).integers(2**63, size=vertices))

    def change(self, rows, copies):
        vertices, senders, tags, times, attributes = np.array(rows, np.int64).reshape(-1, 5).T
        payloads = np.repeat(attributes[:, np.newaxis], 3, axis=1).astype(np.float32)
        put_times(payloads, times)
        arcs = Arcs(vertices.copy(), senders << TAG_BITS | tags, 0 * tags + copies, payloads)
        self.graph.change_arcs(arcs, Changes())

    def publish(self, from_scratch=False):
        changes = Changes()
        changes.forget_arcs()
        self.graph.classify(changes, from_scratch=from_scratch)
        self.shown = self.graph.publish().lists
        self.graph.settle(changes)
        return changes.touched

    def rows(self, lists):
        arcs = lists.arcs(np.arange(len(self.graph.ids)))
        payload = times_in(arcs.attributes), arcs.attributes[:, 0].astype(int)
        rows = np.column_stack([arcs.vertices, arcs.neighbours, arcs.keys & TAG_MASK, *payload])
        return [*map(tuple, rows.repeat(arcs.copies, axis=0).tolist())]

    def newest_first(self):
        ids, rows = self.graph.ids, self.rows(self.graph.lists)
        return sorted(rows, key=lambda x: (x[3], ids[x[1]], x[2] >> 1, x[4], -x[2]), reverse=True)

    def check(self):
        seen, expected = Counter(), []
        for row in self.newest_first():
            seen[row[0], group := self.groups[row[2] >> 1]] += 1
            if group == UNLIMITED or (group >= 0 and seen[row[0], group] <= self.most[group]):
                expected.append(row)
        assert sorted(self.rows(self.graph.latest.counted)) == sorted(expected)
        stored, counted = Counter(self.rows(self.graph.lists)), Counter(expected)
        for row, verdict in zip(self.rows(self.graph.lists), self.verdicts(), strict=True):
            assert verdict == MUST_SEEK or counted[row] == stored[row] * (verdict == EVERY_COPY)

    def verdicts(self):
        """What the bars say of each stored copy."""
        arcs = self.graph.lists.arcs(np.arange(len(self.graph.ids)))
        _judge(self.graph.latest.view, arcs, verdicts := np.empty_like(arcs.copies))
        return verdicts.repeat(arcs.copies)

    def as_readers_see(self):
        return [layout.cells_of(self.shown, max(0, head)).tolist() for head in self.shown.heads]


@kernel
def _judge(counted, arcs, verdicts):
    for i in range(len(verdicts)):
        verdicts[i] = copies_that_count(counted, arcs.vertices[i], arc_of(arcs, i))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("groups", "most", "cores"),
    [
        ([0, 0, 0, 0, 0], [1], 1),
        ([0, 0, 0, 0, 0], [5], 2),
        ([0, 0, 0, 0, 0], [150], 1),
        ([0, 1, 1, UNUSED, 0], [2, 3], 2),
        ([0, UNLIMITED, 1, UNUSED, 2], [2, 12, 2**31 - 1], 2),
    ],
)
def test_the_latest_count_amid_ties_late_arcs_and_purges(groups, most, cores, monkeypatch):
    monkeypatch.setattr(recency, "CHANGES_IN_A_SLICE", 40)
    graph, random = Graph(groups, most, 20, cores), np.random.default_rng(most)
    for step in range(120):
        count, spread = random.choice([1, 10, 300]), random.choice([1, 3, 200])
        vertices = 1 + (20 * random.random(count) ** 4).astype(int)
        others = random.integers([1, 0, step // 9 - spread, -1], [21, 10, step // 9, 2], (count, 4))
        graph.change(np.column_stack([vertices, others]), random.choice([1, 1, 1, 7]))
        stored = graph.newest_first()
        if step % 3:
            share = random.choice([0.02, 0.3, 0.9, 1])
            victims = stored if step % 2 else random.permutation(stored)
            graph.change(victims[: int(share * len(stored))], -1)
        graph.publish()
        graph.check()


@pytest.mark.parametrize(
    ("groups", "most"), [([0, 0], [3]), ([0, 1], [1, 2]), ([0, UNLIMITED], [3])]
)
def test_readers_keep_their_tails_through_windows_that_are_interrupted(groups, most):
    graph, random = Graph(groups, most, 30), np.random.default_rng(1)
    graph.publish()
    for _ in range(30):
        seen, interruptions = graph.as_readers_see(), random.integers(3)
        for attempt in range(1 + interruptions):
            graph.change(random.integers([1, 1, 0, 0, 0], [31, 31, 4, 9, 1], (60, 5)), 1)
            stored = random.permutation(graph.rows(graph.graph.lists))
            graph.change(stored[: len(stored) // 4], -1)
            if attempt < interruptions:
                graph.graph.classify(Changes(), from_scratch=True)
            assert graph.as_readers_see() == seen
        graph.publish(from_scratch=interruptions > 0)
        graph.check()


def test_the_latest_of_short_lists_take_no_memory_and_are_known_by_their_times():
    graph, random = Graph([0], [3], 50), np.random.default_rng(2)
    for times in random.permutation(7 * 50).reshape(7, 50):
        graph.change([(1 + i, 1, 0, time, 0) for i, time in enumerate(times)], 1)
        graph.publish()
    graph.check()
    assert graph.graph.latest.counted.usage().blocks.sum() == 0
    assert np.mean(graph.verdicts() == MUST_SEEK) < 0.01


def test_an_arc_that_does_not_count_touches_nothing():
    graph = Graph([0], [2], 4)
    graph.change([(1, 2, 0, 10, 0), (1, 3, 0, 20, 0)], 1)
    graph.publish()
    graph.change([(1, 4, 0, 5, 0), (2, 4, 0, 5, 0), (1, 4, 0, 30, 0)], 1)
    graph.change([(1, 4, 0, 30, 0)], -1)
    assert graph.publish().tolist() == [2]


def test_a_giant_that_keeps_losing_its_latest_arc_is_seldom_scanned(monkeypatch):
    def noting(self, vertices, sources, sizes, replace=Shortlists._replace):
        scans.append(sources[0] is graph.graph.lists)
        replace(self, vertices, sources, sizes)

    graph, scans = Graph([0], [20], 2), []
    arcs = [(1, 2, 0, time, 0) for time in range(40_000)]
    graph.change(arcs, 1)
    graph.publish()
    monkeypatch.setattr(Shortlists, "_replace", noting)
    for _ in range(100):
        graph.change([arcs.pop() for _ in range(10)], -1)
        graph.publish()
    graph.check()
    assert sum(scans) == 2


def test_a_flood_of_new_arcs_does_not_pass_through_the_shortlist():
    graph = Graph([0], [2], 2)
    for times in (range(50), range(50, 5000)):
        graph.change([(1, 2, 0, time, 0) for time in times], 1)
        assert graph.graph.latest.shortlists.lists.copies == 0
        graph.publish()
        graph.check()


def test_a_part_that_was_offered_before_its_first_choice_follows_later_changes():
    """As when a new worker is interrupted between the two rounds."""
    graph = Graph([0], [2], 2)
    graph.change([(1, 2, 0, time, 0) for time in range(50)], 1)
    assert sorted(times_in(graph.graph.latest.offers(np.array([1])).attributes)) == [48, 49]
    graph.change([(1, 2, 0, 50, 0)], 1)
    graph.publish()
    graph.check()
