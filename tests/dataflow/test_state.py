"""The state after long histories, extreme values and corruption, and what an update costs."""

import numpy as np
import pytest

from graphtide import Op, Updates
from graphtide.dataflow.ports import ROUTINE_STRIPES, Audit, Offer
from graphtide.dataflow.stripes import Stripes
from graphtide.dataflow.worker import Tuning
from graphtide.graph.partition import Partition
from graphtide.graph.views import HUB, OWNED
from graphtide.model.files import load_model, stand_in
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.updates import check
from graphtide_lab.checkers.oracle import Oracle
from graphtide_lab.runners.simulator import replica as simulated
from graphtide_lab.runners.simulator.replica import Replica

MODEL = load_model(stand_in())
ALWAYS_DELTAS = Tuning(hub_order=8, dense_fraction=1e9)


def write(replica, op, src, dst=0, features=None):
    op, src, dst = np.broadcast_arrays(op, np.atleast_1d(src), dst)
    replica.log.batches.append(check(Updates(op, src, dst, None, features), MODEL.schema))
    replica.run_until_quiet()


def read(replica, ids):
    rows = np.empty((len(ids), MODEL.output_width), np.float32)
    for worker in replica.workers:
        owned = UNKEYED.owners(ids, len(replica.workers)) == worker.index
        rows[owned] = worker.read(ids[owned])[1]
    return rows


def audit(replica):
    replica.log.marks.append(Audit(len(replica.log.batches) + 1, 0, 1))
    write(replica, Op.REMOVE_EDGE, 2**62, 2**62)
    mark = replica.log.marks[-1].position
    while not all(w.audits and w.audits[-1].position == mark for w in replica.workers):
        replica.step()
    return [worker.audits[-1] for worker in replica.workers]


def total(replica, counter):
    return sum(getattr(worker.counters, counter) for worker in replica.workers)


def marketplace(tuning=None, workers=2, vertices=2000):
    random = np.random.default_rng(0)
    replica = Replica(MODEL, workers, 0, tuning)
    write(replica, Op.SET_FEATURES, np.arange(vertices), 0, random.standard_normal((vertices, 16)))
    popular = (random.random(10 * vertices) ** 4 * vertices).astype(int)
    write(replica, Op.ADD_EDGE, random.integers(vertices, size=len(popular)), popular)
    return replica


def aggregators(worker, ids):
    """The rows of these vertices that the worker owns, and all that it keeps for the hubs."""
    graph = worker.graph
    vertices = graph.index.find(ids)
    vertices = vertices[graph.flags[vertices] & OWNED != 0]
    slots = graph.hubs.slots.array[vertices[graph.flags[vertices] & HUB != 0]]
    assert len(slots)
    return [
        *(layer.rows.array[vertices].tobytes() for layer in worker.layers),
        *(column[slots].tobytes() for layer in worker.layers for column in layer.hubs.totals),
        worker.layers[-1].hub_outputs.latest(slots).tobytes(),
    ]


@pytest.mark.slow
def test_millions_of_cycles_leave_the_state_of_a_fresh_load():
    random, ids = np.random.default_rng(1), np.arange(2000)
    worn, fresh = marketplace(ALWAYS_DELTAS), marketplace()
    original = np.random.default_rng(0).standard_normal((len(ids), 16))
    for replica in (worn, fresh):  # a hub whose table had to grow would be scanned instead
        write(replica, Op.ADD_EDGE, np.tile(np.arange(3), 26_000), 10**6 + np.arange(78_000) // 3)
    pool_sizes = []
    for _ in range(40):
        # Between existing vertices and ever new ones, so that no hub is left over in its slack.
        src, dst = random.integers(20, size=50_000), random.integers(2**62, size=50_000)
        write(worn, Op.SET_FEATURES, ids, 0, random.uniform(-1e4, 1e4, (len(ids), 16)))
        write(worn, Op.ADD_EDGE, src % 3, dst)
        write(worn, Op.SET_FEATURES, ids, 0, random.uniform(-1e-6, 1e-6, (len(ids), 16)))
        write(worn, Op.REMOVE_EDGE, src % 3, dst)
        pool_sizes.append(sum(w.graph.lists.size_bytes for w in worn.workers))
    write(worn, Op.SET_FEATURES, ids, 0, original)
    assert total(worn, "deltas") > 4_000_000
    assert read(worn, ids).tobytes() == read(fresh, ids).tobytes()
    for one, other in zip(worn.workers, fresh.workers, strict=True):
        assert aggregators(one, ids) == aggregators(other, ids)
    assert pool_sizes[-1] <= 1.2 * pool_sizes[4]
    assert sum(len(worker.graph.ids) for worker in worn.workers) < 200_000


def test_removing_edges_that_do_not_exist_takes_no_space():
    replica = Replica(MODEL, 2, 0)
    write(replica, Op.REMOVE_EDGE, np.arange(10_000), np.arange(10_000) + 1)
    assert all(len(w.graph.ids) == 1 for w in replica.workers)


def test_bits_depend_on_neither_workers_nor_thresholds():
    ids = np.arange(2000)
    answers = {
        read(marketplace(tuning, workers), ids).tobytes()
        for tuning, workers in [(None, 1), (ALWAYS_DELTAS, 5), (Tuning(3, 0.0), 3)]
    }
    assert len(answers) == 1


@pytest.mark.slow
@pytest.mark.parametrize(
    ("neighbours", "listed"), [(1, []), (300, []), (300, [0])], ids=["folded", "hub", "split"]
)
def test_sums_that_wrap_around_are_still_exact(neighbours, listed):
    features = np.random.default_rng(2).choice([-1e4, 1e4], (1, 16)).repeat(neighbours, axis=0)
    sources, replica, oracle = (
        np.arange(1, neighbours + 1),
        Replica(MODEL, 2, 0),
        Oracle(stand_in()),
    )
    replica.workers[0].vertex_cuts.learn(np.array(listed, np.int64))
    write(replica, Op.SET_FEATURES, sources, 0, features)
    for _ in range(22):  # beyond what one entry can count, too
        write(replica, Op.ADD_EDGE, np.resize(sources, 300_000), 0)
    assert 22 * 300_000 * 1e4 * MODEL.layers[0].aggregation.scales[-1] > 2**64
    oracle.apply(Updates(np.full(neighbours, Op.SET_FEATURES), sources, features=features))
    oracle.apply(Updates(np.zeros_like(sources), sources, np.zeros_like(sources)))
    ids = np.arange(neighbours + 1)
    assert not oracle.reference(ids).wrong(read(replica, ids)).any()
    write(replica, Op.REMOVE_VERTEX, 0)
    oracle.apply(Updates([Op.REMOVE_VERTEX], [0]))
    assert not oracle.reference(ids).wrong(read(replica, ids)).any()


@pytest.mark.parametrize("layer", [0, 1])
@pytest.mark.parametrize("state", ["sums", "maxima", "outputs", "mirrored"])
def test_a_flipped_value_is_reported_and_repaired(layer, state):
    replica, ids = marketplace(), np.arange(2000)
    right, digests = read(replica, ids), [report.digest for report in audit(replica)]
    owner = UNKEYED.owners(ids[:1], 2)[0]  # of vertex 0, a hub
    worker = replica.workers[1 - owner if state == "mirrored" else owner]
    vertex, victim = worker.graph.index.find(ids[:1]), worker.layers[layer]
    slot = worker.graph.hubs.slots.array[vertex]
    array, row = {
        "sums": (victim.hubs.totals.sums, slot),
        "maxima": (victim.hubs.totals.maxima, slot),
        "outputs": (victim.outputs.array, vertex)
        if layer == 0
        else (victim.hub_outputs.unpublished.rows, 2 * slot + [0, 1]),
        "mirrored": (victim.rows.array, vertex),
    }[state]
    array[row, 3] += 1
    reports = audit(replica)
    assert any(r.wrong_mirrors if state == "mirrored" else r.wrong_aggregators for r in reports)
    after = audit(replica)
    assert not any(report.wrong_mirrors or report.wrong_aggregators for report in after)
    assert [report.digest for report in after] == digests
    assert read(replica, ids).tobytes() == right.tobytes()


def test_a_flip_in_the_copy_that_is_being_read_is_reported():
    replica, hub = marketplace(), np.zeros(1, np.int64)
    worker = replica.workers[1 - UNKEYED.owners(hub, 2)[0]]
    worker.reader._view.inputs.versions.rows[worker.graph.index.find(hub), 3] += 1
    assert any(report.wrong_mirrors for report in audit(replica))


@pytest.mark.parametrize(
    ("is_compared", "stripes", "position"),
    [(True, ROUTINE_STRIPES, 3), (False, ROUTINE_STRIPES, 8), (False, 3, 3)],
)
def test_only_an_audit_that_someone_compares_cuts_a_window_short(
    monkeypatch, is_compared, stripes, position
):
    replica = Replica(MODEL, 2, 0, ALWAYS_DELTAS)
    for _ in range(2):  # the first window scans everything, and the next would not be cut either
        write(replica, Op.ADD_EDGE, np.arange(1, 600), 0)
    for worker in replica.workers:
        worker.is_compared = is_compared

    def offer_all(feed):
        feed._held = len(replica.log.batches)
        return Offer(feed._held, behind=False)

    monkeypatch.setattr(simulated._Feed, "offer", offer_all)
    replica.log.marks.append(Audit(3, 0, stripes))
    replica.log.batches *= 4
    while not all(worker.audits for worker in replica.workers):
        replica.step()
    assert [worker.audits[-1].position for worker in replica.workers] == [position] * 2


def test_the_stripes_have_each_owned_vertex_once_among_long_runs_of_mirrors():
    graph, ids = Partition(16, 8, 0), np.arange(40_000)
    is_owned = UNKEYED.owners(ids, 8) == 0
    for mirrors, owned in zip(
        *(np.array_split(ids[o], 7) for o in (~is_owned, is_owned)), strict=True
    ):
        graph.add_vertices(np.concatenate([owned[:-1], mirrors[:3000], owned[-1:], mirrors[3000:]]))
    stripes = [Stripes().find(graph, Audit(0, stripe, 5)) for stripe in range(5)]
    assert min(map(len, stripes)) > 0
    assert sorted(graph.ids[np.concatenate(stripes)]) == ids[is_owned].tolist()


def test_stripes_that_were_listed_ahead_follow_vertices_that_come_and_go():
    graph, stripes, random = Partition(16, 2, 0), Stripes(), np.random.default_rng(0)
    graph.add_vertices(random.integers(2**63, size=40_000))
    for turn in [*range(250, 270), 300, 303, 304]:
        gone = random.choice(np.flatnonzero(graph.ids >= 0), 2000, replace=False)
        graph.release(gone)
        graph.add_vertices(random.integers(2**63, size=9000 if turn == 261 else 2000))
        in_stripe = UNKEYED.scramble(graph.ids[graph.owned()]) >> 40 & 255 == turn % 256
        found = stripes.find(graph, Audit(0, turn % 256, 256))
        assert found.tolist() == graph.owned()[in_stripe].tolist() != []


def test_digests_tell_replicas_that_differ_by_one_edge():
    one, same, other = marketplace(), marketplace(ALWAYS_DELTAS), marketplace()
    write(other, Op.ADD_EDGE, 1998, 1999)
    digests = [[report.digest for report in audit(replica)] for replica in (one, same, other)]
    assert digests[0] == digests[1] != digests[2]


@pytest.mark.parametrize("followers", [1_000, 100_000])
def test_an_edge_on_a_celebrity_costs_the_same_for_any_following(followers):
    replica, ids = Replica(MODEL, 4, 0), np.arange(1, followers + 1)
    write(
        replica,
        Op.SET_FEATURES,
        ids[:50_000],
        0,
        np.random.default_rng(3).random((50_000, 16))[: len(ids)],
    )
    write(replica, Op.ADD_EDGE, ids, 0)
    names = ("rows_sent", "deltas", "arcs_scanned", "outputs", "segments_repaired")
    for op in (Op.REMOVE_EDGE, Op.ADD_EDGE):
        before = sum(total(replica, name) for name in names)
        write(replica, op, 5, 0)
        assert 0 < sum(total(replica, name) for name in names) - before < 40


def test_a_window_that_turns_out_dense_has_applied_no_delta():
    replica = marketplace(Tuning(hub_order=2))  # so that nearly every vertex is a hub
    popular = np.arange(1000)
    deltas, dense_passes = total(replica, "deltas"), total(replica, "dense_passes")
    write(replica, Op.SET_FEATURES, popular, 0, np.ones((len(popular), 16)))
    assert total(replica, "dense_passes") - dense_passes == 2 * len(MODEL.layers)
    assert total(replica, "deltas") == deltas
