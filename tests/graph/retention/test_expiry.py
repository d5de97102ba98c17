"""What partitions store and count as edges come, go and expire, against the oracle's edges."""

import tracemalloc
from collections import Counter

import numpy as np
import pytest

from graphtide.dataflow.exchange.routing import route
from graphtide.graph import resolve_removals
from graphtide.graph.changes import Changes
from graphtide.graph.idle import idle_vertices
from graphtide.graph.partition import Partition
from graphtide.graph.retention import expiry
from graphtide.graph.retention.times import times_in
from graphtide.graph.snapshot.writing import take_image
from graphtide.graph.views import OWNED
from graphtide.kernels.threads import Pool
from graphtide.protocol.schema import NO_TIME, KeepRule, Schema
from graphtide.protocol.updates import Op, Updates, check
from graphtide_lab.checkers.stored_edges import Copy, StoredEdges

WITHIN_MS, UNDIRECTED = 20, 1
SCHEMA = Schema(4, undirected_kinds=(UNDIRECTED,), keep=(KeepRule(WITHIN_MS),))


def write(graphs, clock, op, src, dst, kind=0, time=NO_TIME):
    times = np.full(len(src), time).view("datetime64[ms]")
    batch = check(Updates(op, src, dst, kind, time=times), SCHEMA)
    parts = route(batch, len(graphs), 1, widths=graphs[0].widths, clocks=clock)
    for graph, routed in zip(graphs, parts, strict=True):
        graph.apply(*routed)


def arcs_in(graph):
    """Each as its edge, and whether it is the arc into the source."""
    arcs = graph.lists.arcs(np.arange(len(graph.ids)))
    ends, sides = np.array([graph.ids[arcs.neighbours], graph.ids[arcs.vertices]]), arcs.keys & 1
    columns = *np.where(sides, ends[::-1], ends), arcs.keys >> 1 & 255, times_in(arcs.attributes)
    rows = np.column_stack([*columns, sides]).repeat(arcs.copies, axis=0).tolist()
    return Counter((Copy(*row[:3], (), row[3]), row[4]) for row in rows)


@pytest.mark.slow
@pytest.mark.parametrize(("workers", "split"), [(1, []), (3, []), (3, [0, 2])], ids=str)
@pytest.mark.parametrize("is_sliced", [False, True])
def test_the_copies_and_the_counts_are_the_oracles_wherever_windows_end(
    monkeypatch, workers, split, is_sliced
):
    if is_sliced:  # as if every edge had too many copies to replay at once
        monkeypatch.setattr(resolve_removals, "_stored_copies", lambda *_: None)
        monkeypatch.setattr(resolve_removals, "CELLS_IN_A_SLICE", 9)
    monkeypatch.setattr("graphtide.graph.partition.RECORDS_IN_A_SLICE", 24)
    random, pool = np.random.default_rng(workers), Pool(3, largest_grain=64)
    graphs = [Partition(SCHEMA, workers, at, pool=pool, hub_order=3) for at in range(workers)]
    for graph in graphs if split else ():
        graph.split(np.array(split), Changes())
    oracle, expired = StoredEdges(lambda _: WITHIN_MS, lambda kind: kind == UNDIRECTED), 0
    for clock in random.choice([0, 1, 3, 15], 80).cumsum().tolist():
        count, mix = random.choice([3, 400]), random.dirichlet([3, 1, 0.2])
        op = random.choice([Op.ADD_EDGE, Op.REMOVE_EDGE, Op.CLEAR_EDGES], count, p=mix)
        edges = (random.random((count, 3)) ** [5, 3, 1] * [30, 30, 2]).astype(int)
        times = clock + random.integers(-WITHIN_MS - 2, 4, count)
        times[random.random(count) < 0.4] = NO_TIME
        write(graphs, clock, op, *edges.T, times)
        expired += len(list(oracle))
        oracle.advance_clock(clock)
        expired -= len(list(oracle))
        for each, edge, time in zip(op, edges.tolist(), times.tolist(), strict=True):
            oracle.apply(each, tuple(edge), (), time)
        if random.random() < 0.6:
            continue
        held = Counter()
        for graph in graphs:
            graph.advance_clock(clock, Changes())
            held |= arcs_in(graph)
            take_image(graph, 1)  # which compares the lists with their running checksums
        assert held == Counter((copy, side) for copy in oracle for side in (0, 1))
        counts = [(it.missed_removals, it.too_old_edges, it.expired_edges) for it in graphs]
        assert np.sum(counts, axis=0).tolist() == [oracle.missed, oracle.too_old, expired]
    assert min(oracle.missed, oracle.too_old, expired) > 100


def test_the_oldest_copy_is_not_one_that_has_expired_earlier_in_the_window():
    graph = Partition(SCHEMA)
    write([graph], 10, Op.ADD_EDGE, [1, 1, 1], [2, 2, 2], time=[0, 1, 2])
    write([graph], WITHIN_MS, Op.REMOVE_EDGE, [1], [2])
    graph.advance_clock(WITHIN_MS, Changes())
    assert {copy.time for copy, _ in arcs_in(graph)} == {2}


@pytest.mark.parametrize("size", range(1, 5))
def test_among_peers_no_slice_parts_the_two_records_of_one_removal(monkeypatch, size):
    """Each would take a copy."""
    graphs, ids = [Partition(SCHEMA, 2, at) for at in range(2)], np.arange(20)
    (one, other, *_), (stranger, *_) = (
        ids[graphs[0].partitioner.owners(ids, 2) == at] for at in (0, 1)
    )
    write(graphs, 0, Op.ADD_EDGE, [one] * 10, [other] * 10, time=range(10))
    monkeypatch.setattr("graphtide.graph.partition.RECORDS_IN_A_SLICE", size)
    write(graphs, 0, Op.REMOVE_EDGE, [stranger, stranger, one, stranger], [other] * 4)
    assert {copy.time for copy, _ in arcs_in(graphs[0])} == set(range(1, 10))


@pytest.mark.parametrize("size", range(1, 5))
def test_nor_does_one_that_begins_with_the_removal_of_a_vertex_on_a_whole_copy(monkeypatch, size):
    """The clearing would not see the edge that was added."""
    monkeypatch.setattr("graphtide.graph.partition.RECORDS_IN_A_SLICE", size)
    graph = Partition(SCHEMA)
    added = Updates(Op.ADD_EDGE, [1, 3], [2, 4])
    removed = Updates([Op.REMOVE_VERTEX, Op.CLEAR_EDGES], [9, 3], [0, 4])
    batches = (check(each, SCHEMA) for each in (added, removed))
    parts = [route(each, 1, 1, widths=graph.widths, clocks=0)[0] for each in batches]
    graph.apply(*map(np.concatenate, zip(*parts, strict=True)))
    assert {copy[:2] for copy, _ in arcs_in(graph)} == {(1, 2)}


def test_the_oldest_of_very_many_copies_between_two_hubs_go_in_order():
    graph, ones = Partition(SCHEMA), np.ones(100_000, np.int64)
    times = np.random.default_rng(0).permutation(len(ones))
    write([graph], 0, Op.ADD_EDGE, ones, 2 * ones, time=times)
    write([graph], 0, Op.REMOVE_EDGE, ones[2:], 2 * ones[2:])
    assert {copy.time for copy, _ in arcs_in(graph)} == {99_998, 99_999}


@pytest.mark.slow
@pytest.mark.parametrize("pairs", [1, 2000])
@pytest.mark.parametrize("op", [Op.REMOVE_EDGE, Op.CLEAR_EDGES])
def test_an_open_removal_takes_no_memory_for_each_copy_that_it_matches(monkeypatch, op, pairs):
    monkeypatch.setattr(resolve_removals, "CELLS_IN_A_SLICE", 2048)
    graph, rows, ids = Partition(SCHEMA), np.arange(200_000), np.arange(pairs)
    write([graph], 0, Op.ADD_EDGE, rows % pairs, pairs + rows % pairs, time=rows)
    write([graph], 0, op, ids, pairs + ids, kind=2)  # which loads the kernels
    write([graph], 0, Op.REMOVE_EDGE, ids, pairs + ids)
    tracemalloc.start()
    write([graph], 0, op, ids, pairs + ids)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    left = times_in(graph.lists.arcs(graph.numbers_of(ids)).attributes)
    assert sorted(left) == ([] if op is Op.CLEAR_EDGES else rows[2 * pairs :].tolist())
    assert (graph.arc_count, graph.missed_removals) == (2 * len(left), pairs)
    longest_list_bytes = graph.lists.entry_bytes * len(rows) // pairs  # which are reserved
    assert peak_bytes < longest_list_bytes + (4 << 20)


def test_foreseeing_what_will_expire_does_not_keep_it_from_expiring():
    graph, ids = Partition(SCHEMA), np.arange(1, 1001)
    write([graph], 0, Op.ADD_EDGE, ids, 0 * ids, time=ids)
    foreseen = graph.expiry.foresee(WITHIN_MS + 3)
    assert sorted(times_in(foreseen.attributes)) == [1, 1, 2, 2, 3, 3]
    graph.advance_clock(WITHIN_MS + 2, Changes())
    assert (graph.expired_edges, graph.arc_count) == (2, 2 * 998)


@pytest.mark.slow
def test_a_million_edges_expire_at_once_in_slices_and_their_memory_is_reused():
    graph, rows = Partition(SCHEMA), np.arange(1_000_000)
    sizes = []
    for clock in (0, WITHIN_MS):
        for some in np.split(rows, 4):
            write([graph], clock, Op.ADD_EDGE, 3 + some // 20, some % 3)
        sizes.append(graph.list_bytes)
        tracemalloc.start()
        graph.advance_clock(clock + WITHIN_MS, Changes())
        peak_bytes = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        assert graph.arc_count == 0
    assert peak_bytes < 200 * expiry.ARCS_IN_A_SLICE
    assert sizes[1] < 1.05 * sizes[0]
    assert len(idle_vertices(graph)) == np.count_nonzero(graph.flags & OWNED)
