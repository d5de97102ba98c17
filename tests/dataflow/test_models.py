"""Every form of layer: under faults, at extreme values, and bit for bit."""

from collections import Counter

import numpy as np
import pytest
from msgspec import structs

from graphtide import InvalidInput, Op, Updates
from graphtide.dataflow.worker import Tuning
from graphtide.model import bounds
from graphtide.model.files import load_model, save_chain, save_program, stand_in
from graphtide.model.steps import AggregateStep, Chain, NormalizeStep, Smooth
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.updates import check
from graphtide_lab.checkers.oracle import Oracle
from graphtide_lab.runners.simulator.models import random_model
from graphtide_lab.runners.simulator.replica import Replica
from graphtide_lab.runners.simulator.trial import churn, run_trial
from tests import programs

SUM = AggregateStep(np.array([[1.0, 0.0]]), np.zeros(1), ("sum",))


def serve(content, stream, ids, workers=2, tuning=None):
    """The embeddings of the ids after the stream."""
    model = load_model(content)
    replica, rows = Replica(model, workers, 0, tuning), np.empty((len(ids), model.output_width))
    for updates in stream:
        replica.log.batches.append(check(updates, model.schema))
        replica.run_until_quiet()
    for worker in replica.workers:
        owned = UNKEYED.owners(ids, workers) == worker.index
        rows[owned] = worker.read(ids[owned])[1]
    return rows


def features(ids, values):
    return Updates(np.full(len(ids), Op.SET_FEATURES), ids, features=np.float32(values))


def edges(src, dst, copies, op=Op.ADD_EDGE):
    return Updates(np.full(copies, op), np.full(copies, src), np.full(copies, dst))


@pytest.mark.slow
@pytest.mark.parametrize("depth", [17, 70])
def test_a_model_as_deep_as_earlier_releases_served_is_exact(depth):
    content, ids = stand_in(5, depth=depth), np.arange(30)
    stream, oracle = churn(np.random.default_rng(0), ids, 5, 3), Oracle(content)
    for updates in stream:
        oracle.apply(updates)
    assert not oracle.reference(ids).wrong(serve(content, stream, ids)).any()


def test_a_weighted_gcn_that_an_earlier_release_exported_takes_the_heaviest_self_loop():
    def served(program, loops):
        src, dst = [1, 0, *[0] * len(loops)], [0, 1, *[0] * len(loops)]
        written = Updates(Op.ADD_EDGE, src, dst, attributes=np.float32([1, 3, *loops]))
        stream = [features([0, 1], np.eye(2, programs.WIDTH)), written]
        return serve(save_program(program), stream, np.arange(2))

    by_the_mean = programs.gcn(is_weighted=True)
    exported = structs.replace(by_the_mean, name="GCN")
    for loops in ([], [9], [9, 2]):
        expected = served(by_the_mean, loops[:1])
        np.testing.assert_allclose(served(exported, loops), expected, atol=1e-5)


@pytest.mark.slow
@pytest.mark.parametrize("first_seed", [0, 40])
def test_random_architectures_are_exact_through_hubs_and_faults(first_seed):
    seeds = range(first_seed, first_seed + 40)
    events = sum((run_trial(seed, any_model=True) for seed in seeds), Counter())
    for name in ("crashes", "pauses", "deltas", "dense_passes", "segments_repaired", "audits"):
        assert events[name] > 0


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(12))
def test_bits_depend_on_neither_workers_nor_history(seed):
    content, ids = random_model(5, seed, 1 + seed % 3), np.arange(60)
    stream, oracle = churn(np.random.default_rng(seed), ids, 5, 15), Oracle(content)
    for updates in stream:
        oracle.apply(updates)
    final = np.array(list(oracle.edges.elements()), np.int64).reshape(-1, 3)
    afresh = [
        features(ids, [oracle.features.get(each, np.zeros(5)) for each in range(len(ids))]),
        Updates(np.full(len(final), Op.ADD_EDGE), *final.T),
    ]
    worn = serve(content, stream, ids, 5, Tuning(hub_order=2, dense_fraction=1e9))
    assert np.array_equal(worn, serve(content, afresh, ids, 1))


@pytest.mark.slow
def test_three_sums_in_a_row_keep_the_largest_values_and_then_the_smallest():
    """Vertex 3 gets vertex 0's feature along 10^18 walks, and vertex 7's along 10^6."""
    content, copies = save_chain(Chain(1, "forward", [SUM] * 3)), 250_000
    stream = [features([0, 7], [[1e4], [1e-9]])]
    stream += [edges(hop, hop + 1, copies) for hop in range(3) for _ in range(4)]
    stream += [edges(7, 8, 1), edges(8, 2, 1)]
    assert serve(content, stream, np.array([3])) == pytest.approx(1e22, rel=2e-7)
    stream.append(features([0], [[0]]))
    assert serve(content, stream, np.array([3])) == pytest.approx(1e-3, abs=1e-7)


def test_a_short_row_is_normalised_as_exactly_as_a_long_one():
    mean = AggregateStep(np.eye(2, 4), np.zeros(2), ("mean",))
    content = save_chain(Chain(2, "both", [mean, NormalizeStep()]))
    stream = [features([0], [[3e-9, 4e-9]]), edges(0, 1, 1)]
    assert serve(content, stream, np.array([1]))[0] == pytest.approx([0.6, 0.8], abs=1e-6)


def test_values_beyond_the_proven_range_crash_nothing_and_leave_no_trace(monkeypatch):
    """No test can make 2^32 edges, so the range is shrunk until this graph exceeds it."""
    monkeypatch.setattr(bounds, "MOST_ARCS", 1.0)
    content, ids = save_chain(Chain(1, "both", [SUM] * 3)), np.arange(3)
    calm = [features([0], [[1e4]]), edges(0, 1, 1), edges(1, 2, 1)]
    storm = [edges(0, 1, 300_000), edges(0, 1, 300_000, Op.REMOVE_EDGE)]
    always_deltas = Tuning(dense_fraction=1e9)
    assert np.isfinite(serve(content, [*calm, storm[0]], ids, tuning=always_deltas)).all()
    assert np.array_equal(
        serve(content, calm + storm, ids, 2, always_deltas), serve(content, calm, ids)
    )


def test_sums_may_pass_the_range_of_float32_but_not_that_of_float64():
    """Six sums along 2^14 copies each make 2e29 of the limit, and might have made 6e61."""
    stream = [features([0], [[1e4]]), *(edges(hop, hop + 1, 1 << 14) for hop in range(6))]
    served = serve(save_chain(Chain(1, "forward", [SUM] * 6)), stream, np.array([6]))
    assert served == pytest.approx(1e4 * 2.0**84, rel=2e-7)
    with pytest.raises(InvalidInput, match="too large"):
        load_model(save_chain(Chain(1, "both", [SUM] * 15)))


@pytest.mark.parametrize("feature", [1e-30, 1e4])
def test_the_deepest_sums_that_are_accepted_are_exact(feature):
    """Each of the fourteen goes along 2^16 copies of an edge, there or back."""
    stream = [features([0], [[feature]]), edges(0, 1, 1 << 16)]
    served = serve(save_chain(Chain(1, "both", [SUM] * 14)), stream, np.arange(2))
    exact = feature * 2.0 ** (14 * 16)
    expected = exact if exact <= float(np.finfo(np.float32).max) else np.inf
    assert served.ravel() == pytest.approx([expected, 0], rel=2e-7)


def test_counting_degrees_for_gcn_takes_no_mirrors():
    smooth = Smooth(np.eye(16), np.zeros(16), self_loops=True)
    model = load_model(save_chain(Chain(16, "both", [smooth, smooth])))
    layers = Replica(model, 2, 0).workers[0].layers
    assert [layer.sends_rows for layer in layers] == [False, True, True]
    assert [layer.inputs.weights.sent_width for layer in layers] == [0, 16, 16]
