"""Vertices whose edges are kept by their neighbours' workers."""

import numpy as np
import pytest

from graphtide import Op
from graphtide.dataflow import vertex_cuts
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.graph import edge_count
from graphtide.graph.edge_count import EdgeCounter
from graphtide.graph.statistics import fullness, largest_hubs
from graphtide.graph.vertex_cut import Outdated, SplitList
from graphtide.log.graph_outline import GraphOutline, PartitionOutline
from graphtide.model.files import load_model, save_chain
from graphtide.model.steps import AggregateStep, Chain
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.updates import Updates, check, encode
from graphtide_lab.runners.simulator.replica import Replica
from tests.dataflow.test_state import ALWAYS_DELTAS, MODEL, audit, marketplace, read, write
from tests.graph.images import flat, restored

IDS = np.arange(2000)


def split(replica, ids, told=0):
    replica.workers[told].vertex_cuts.learn(np.array(ids, np.int64))
    write(replica, Op.REMOVE_EDGE, 2**62, 2**62)


def owner_of(replica, vertex):
    return replica.workers[UNKEYED.owners(np.array([vertex]), len(replica.workers))[0]]


def test_vertex_cuts_changes_no_bit_and_no_digest():
    plain, listed = marketplace(workers=5), marketplace(ALWAYS_DELTAS, workers=5)
    split(plain, [])
    split(listed, [3, 0, 1999, 2**40, 1], told=4)
    assert sum(worker.counters.split for worker in listed.workers) == 5
    assert read(listed, IDS).tobytes() == read(plain, IDS).tobytes()
    assert audit(listed) == audit(plain)


@pytest.mark.parametrize("workers", [1, 5])
def test_each_edge_is_counted_once_wherever_it_is_kept(workers, monkeypatch):
    monkeypatch.setattr(edge_count, "_NUMBERS_IN_A_BLOCK", 100)
    replica = Replica(MODEL, workers, 0)
    counters = [EdgeCounter(worker.graph) for worker in replica.workers]
    src, dst = np.random.default_rng(0).integers([[2000], [10]], size=(2, 9000))  # some repeat
    write(replica, Op.ADD_EDGE, src, dst)
    for listed in [], [3, 0, 1]:
        split(replica, listed)
        assert sum(EdgeCounter(worker.graph).count() for worker in replica.workers) == 18_000
        assert [sum(each.count() for each in counters) for _ in range(6)][-1] == 18_000


def test_the_sequencers_see_all_arcs_of_a_split_vertex():
    replica, outline = Replica(MODEL, 3, 0), GraphOutline()
    split(replica, [0])
    write(replica, Op.ADD_EDGE, IDS[1:], 0)
    for worker in replica.workers:
        outline.note(PartitionOutline.of(worker.index, 3, 0, largest_hubs(worker.graph, 1, 1500)))
    updates = Updates(Op.SET_FEATURES, [0], features=np.ones((1, 16)))
    assert outline.reach(encode(check(updates, MODEL.schema))) == len(IDS) - 1


def test_split_vertices_are_dumped_once_and_listed_as_hubs():
    replica = Replica(MODEL, 3, 0)
    write(replica, Op.ADD_EDGE, IDS[1:], 0)  # vertex 0 has no features, and will have no arcs
    split(replica, [0])
    _, ids, rows = zip(*(worker.embeddings() for worker in replica.workers), strict=True)
    order = np.argsort(np.concatenate(ids))
    assert np.concatenate(ids)[order].tolist() == IDS.tolist()
    assert np.concatenate(rows)[order].tobytes() == read(replica, IDS).tobytes()
    assert [hubs for w in replica.workers if (hubs := largest_hubs(w.graph, 3))] == [{0: 1999}]


def test_a_giant_is_asked_for_and_then_costs_its_owner_no_more_than_others():
    replica, followers = Replica(MODEL, 8, 0, Tuning(giant_length=1000)), np.arange(1, 16_001)
    write(replica, Op.ADD_EDGE, followers[:1500], 0)
    owner = owner_of(replica, 0)
    assert owner.vertex_cuts.wanted.tolist() == [0]
    split(replica, [0], told=owner.index)
    before = [worker.counters.records for worker in replica.workers]
    write(replica, Op.ADD_EDGE, followers[1500:], 0)
    records = np.array([worker.counters.records for worker in replica.workers]) - before
    assert records.sum() == len(followers[1500:])
    assert records.max() < 1.15 * records.mean()
    assert len(flat(restored(owner.image(), owner.graph)).entries) < 1.15 * len(followers) / 8
    assert not len(owner.vertex_cuts.wanted)


def test_a_giant_that_the_full_list_has_no_room_for_stays_with_its_owner(monkeypatch):
    monkeypatch.setattr(vertex_cuts, "LONGEST_LIST", 1)
    replica = Replica(MODEL, 2, 0, Tuning(giant_length=1000))
    split(replica, [5000])
    write(replica, Op.ADD_EDGE, IDS[1:], 0)
    assert not len(owner_of(replica, 0).vertex_cuts.wanted)
    assert fullness(owner_of(replica, 0).graph)["neighbours"] > 0


def test_a_small_hub_is_asked_for_when_it_is_busy():
    replica, buyers = Replica(MODEL, 2, 0, Tuning(giant_length=16_000)), np.arange(1, 401)
    write(replica, Op.ADD_EDGE, buyers, 0)
    assert not len(owner_of(replica, 0).vertex_cuts.wanted)
    write(replica, np.repeat([Op.REMOVE_EDGE, Op.ADD_EDGE] * 2, 400), np.tile(buyers, 4), 0)
    assert owner_of(replica, 0).vertex_cuts.wanted.tolist() == [0]


def test_a_vertex_may_leave_only_once_it_is_small_and_has_long_been_quiet():
    replica = Replica(MODEL, 2, 0, Tuning(giant_length=1600, quiet_windows=3))
    judge, churning = replica.workers[0].vertex_cuts, np.repeat([Op.ADD_EDGE, Op.REMOVE_EDGE], 30)
    write(replica, Op.ADD_EDGE, IDS[10:1010], 0)  # no giant, but not small either
    write(replica, Op.ADD_EDGE, IDS[10:110].repeat(2), np.tile([1, 2], 100))
    split(replica, [0, 1, 2])
    assert judge.unwanted.tolist() == []
    for _ in range(3):
        write(replica, churning, np.tile(IDS[-30:], 2), 1)  # not busy, but not quiet either
    assert judge.unwanted.tolist() == [2]
    for expected in ([2], [2], [1, 2]):
        write(replica, Op.REMOVE_EDGE, 2**62, 2**62)
        assert judge.unwanted.tolist() == expected


@pytest.mark.parametrize("workers", [1, 2, 5])
@pytest.mark.parametrize("tuning", [Tuning(), ALWAYS_DELTAS], ids=["default", "deltas"])
def test_a_removed_vertex_may_leave_at_once(workers, tuning):
    replica = Replica(MODEL, workers, 0, tuning._replace(giant_length=16_000))
    judge = replica.workers[0].vertex_cuts
    split(replica, [0, 1, 2])
    write(replica, Op.ADD_EDGE, IDS[3:], 0)
    write(replica, Op.REMOVE_VERTEX, [0, 7], 0)
    assert judge.unwanted.tolist() == [0]
    write(replica, Op.REMOVE_EDGE, 2**62, 2**62)
    assert judge.unwanted.tolist() == [0]
    write(replica, Op.ADD_EDGE, np.arange(3, 6000), 0)
    assert judge.unwanted.tolist() == []


def test_a_removal_is_remembered_while_the_vertex_is_listed_and_has_no_edges():
    replica = Replica(MODEL, 2, 0)
    judge = replica.workers[0].vertex_cuts
    split(replica, [0, 1, 2])
    write(replica, Op.REMOVE_VERTEX, [0, 1, 7], 0)
    write(replica, Op.REMOVE_EDGE, 2**62, 2**62)
    assert judge.removed.tolist() == [0, 1]
    write(replica, Op.ADD_EDGE, IDS[3:], 1)
    assert judge.removed.tolist() == [0]


@pytest.mark.parametrize("is_leaving", [False, True])
def test_its_removal_does_not_make_a_vertex_busy(is_leaving):
    replica = Replica(MODEL, 2, 0, ALWAYS_DELTAS._replace(giant_length=4000))
    split(replica, SplitList(IDS[: int(is_leaving)]).with_leaving(IDS[:1]).pack())
    write(replica, Op.ADD_EDGE, IDS[1:], 0)
    write(replica, Op.REMOVE_VERTEX, 0, 0)
    assert not any(len(worker.vertex_cuts.wanted) for worker in replica.workers)


def test_a_leaving_vertex_that_is_busy_again_is_asked_to_stay():
    replica = Replica(MODEL, 2, 0, Tuning(giant_length=1600))
    leaving = SplitList(np.array([0, 1])).with_leaving(np.array([0, 1]))
    split(replica, leaving.pack())
    write(replica, Op.ADD_EDGE, IDS[10:400], 1)
    assert leaving.with_vertices(replica.workers[0].vertex_cuts.wanted).leaving.tolist() == [0]


@pytest.mark.slow
def test_snapshots_from_before_and_after_vertices_left_can_be_mixed():
    replica, plain, images = marketplace(workers=3), marketplace(workers=3), []
    listed = SplitList(np.array([1, 0, 2, 3]))
    leaving = listed.with_leaving(np.array([1, 2]))
    left = leaving.without_leaving()
    for each in (listed, leaving, left, left.with_vertices(np.array([1]))):
        split(replica, each.pack())
        for one in (replica, plain):
            write(one, Op.ADD_EDGE, [0, 1, 2, 0, 7, 3], [1, 2, 0, 0, 1, 2])
        images.append([worker.image() for worker in replica.workers])
    right = read(plain, IDS).tobytes()
    assert [report.digest for report in audit(replica)] == [
        report.digest for report in audit(plain)
    ]
    for ages in np.ndindex(3, 3, 3):
        for index, age in enumerate(ages):
            replica.replace(index, images[1 + age][index])
        replica.run_until_quiet()
        assert read(replica, IDS).tobytes() == right
    owner = owner_of(replica, 2).index
    assert images[0][owner].lacks_edges_for(left)
    replica.replace(owner, images[0][owner])
    with pytest.raises(Outdated):
        replica.run_until_quiet()


def test_no_snapshot_is_saved_that_is_whole_only_if_a_vertex_does_leave():
    """Its worker missed that vertex 0 left, and was listed again behind vertex 1."""
    replica = marketplace()
    split(replica, [0])
    image, listed = owner_of(replica, 0).image(), SplitList(np.array([0])).with_vertices(IDS[1:2])
    assert image.may_be_saved(listed.with_leaving(IDS[:1]).with_vertices(IDS[:1]))
    again = listed.with_leaving(IDS[:1]).without_leaving().with_vertices(IDS[:1])
    assert not image.may_be_saved(again.with_leaving(np.array([1])))


def test_snapshots_from_before_between_and_after_listings_can_be_mixed():
    replica, images = marketplace(workers=3), []
    for listed in ([], [1], [1, 0, 2]):
        split(replica, listed)
        write(replica, Op.ADD_EDGE, [0, 1, 2, 0, 7], [1, 2, 0, 0, 0])
        images.append([worker.image() for worker in replica.workers])
    right = read(replica, IDS).tobytes()
    for ages in np.ndindex(3, 3, 3):
        for index, age in enumerate(ages):
            replica.replace(index, images[age][index])
        replica.run_until_quiet()
        assert read(replica, IDS).tobytes() == right


@pytest.mark.parametrize("layer", [0, 1])
def test_a_flipped_partial_is_reported_and_repaired(layer):
    replica = marketplace(ALWAYS_DELTAS, workers=3)
    split(replica, [0])
    right = read(replica, IDS).tobytes()
    owner_of(replica, 0).layers[layer].partials._latest.totals.sums[2] += 2**40
    assert any(report.wrong_aggregators for report in audit(replica))
    assert not any(report.wrong_aggregators or report.wrong_mirrors for report in audit(replica))
    assert read(replica, IDS).tobytes() == right


def test_a_flipped_partial_that_changes_no_output_is_reported():
    replica = marketplace(ALWAYS_DELTAS, workers=3)
    split(replica, [0])
    owner = owner_of(replica, 0)
    owner.layers[0].partials._latest.totals.sums[(owner.index + 1) % 3, 0] ^= 1
    assert audit(replica)[owner.index].wrong_aggregators == 1


def test_a_split_vertex_that_was_removed_is_not_dumped():
    replica = Replica(MODEL, 3, 0)
    write(replica, Op.ADD_EDGE, [1, 2, 3], [0, 0, 2])
    split(replica, [0])
    write(replica, Op.REMOVE_VERTEX, 0)
    dumped = np.concatenate([worker.embeddings()[1] for worker in replica.workers])
    assert sorted(dumped) == [2, 3]


def test_edges_that_bring_a_split_vertex_no_message_count_towards_its_digest():
    step = AggregateStep(np.ones((16, 32)) / 32, np.zeros(16), ("mean",))
    model = load_model(save_chain(Chain(16, "forward", [step])))
    plain, listed = (Replica(model, 3, 0, ALWAYS_DELTAS) for _ in range(2))
    for replica, ids in ((plain, []), (listed, [0])):
        write(replica, Op.ADD_EDGE, IDS[1:], 0)
        split(replica, ids)
        write(replica, Op.ADD_EDGE, 0, [1, 2, 3])
    assert audit(listed) == audit(plain)


@pytest.mark.parametrize("most_direct", [4, 1], ids=["direct", "grid"])
def test_a_window_takes_one_exchange_and_one_more_for_each_layer(monkeypatch, most_direct):
    window, lengths = Worker.window, []

    def counting_window(worker, feed):
        rounds, published = 0, worker.published
        for exchange in window(worker, feed):
            rounds += 1
            yield exchange
        if worker.published != published:
            lengths.append(rounds)

    monkeypatch.setattr(Worker, "window", counting_window)
    replica = Replica(MODEL, 4, 0, ALWAYS_DELTAS._replace(most_direct=most_direct))
    write(replica, Op.ADD_EDGE, IDS[1:], 0)
    split(replica, [0, 1])
    lengths.clear()
    write(replica, Op.ADD_EDGE, [2, 3], [0, 1])
    assert lengths == [3] * 4
