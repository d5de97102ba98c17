"""Models and graphs that magnify every rounding, against the float64 oracle."""

import numpy as np
import pytest

from graphtide import Op, Updates
from graphtide.model.files import load_model, save_chain, save_program, stand_in
from graphtide.model.program import Linear
from graphtide.model.steps import AggregateStep, Chain, NormalizeStep, Relu, Smooth
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.updates import check
from graphtide_lab.checkers.oracle import Oracle
from graphtide_lab.runners.simulator.replica import Replica
from tests.programs import BOTH, Sketch

TURN = np.random.default_rng(0).uniform(-0.5, 0.5, (4, 4))
NONE, SAME, NO_BIAS = np.zeros((4, 4)), np.eye(4), np.zeros(4)


def layer(aggr, neighbours, own):
    return AggregateStep(np.hstack([neighbours, own]), NO_BIAS, (aggr,))


def largest_error(steps, features, src, dst):
    """Every case keeps all values within 8, so the tolerance is 1e-5."""
    content, ids = save_chain(Chain(4, "both", steps)), np.arange(len(features))
    model, oracle = load_model(content), Oracle(content)
    replica = Replica(model, 2, 0)
    for updates in (
        Updates(np.full(len(ids), Op.SET_FEATURES), ids, features=features.astype(np.float32)),
        Updates(np.full(len(src), Op.ADD_EDGE), src, dst),
    ):
        replica.log.batches.append(check(updates, model.schema))
        oracle.apply(updates)
    replica.run_until_quiet()
    served = np.empty((len(ids), 4))
    for worker in replica.workers:
        owned = UNKEYED.owners(ids, 2) == worker.index
        served[owned] = worker.read(ids[owned])[1]
    return np.abs(served - oracle.reference(ids).embeddings).max()


@pytest.mark.parametrize("aggr", ["mean", "max", "min"])
def test_weights_that_magnify_a_small_difference(aggr):
    steps, ring = [layer("mean", NONE, TURN), layer(aggr, 400 * SAME, -400 * SAME)], np.arange(50)
    features = 7.9 + np.random.default_rng(1).uniform(-0.005, 0.005, (50, 4))
    assert largest_error(steps, features, ring, np.roll(ring, 1)) < 1e-5


def test_a_long_sum_of_rows_that_cancel():
    steps = [layer("mean", NONE, TURN), layer("sum", SAME, NONE)]
    features = np.array([[0], [1.25], [0.625], [-1.875]]) * [1, -1, 0.5, 1]
    assert largest_error(steps, features, np.tile([1, 2, 3], 30_000), np.zeros(90_000, int)) < 1e-5


@pytest.mark.slow
@pytest.mark.parametrize("size", [1e-7, 1e-13, 1e-20])
@pytest.mark.parametrize(
    "steps",
    [
        [layer("mean", TURN, SAME), NormalizeStep(), layer("max", TURN, SAME), NormalizeStep()],
        [Smooth(TURN, NO_BIAS, self_loops=True)] * 2 + [NormalizeStep()],
    ],
    ids=["sage", "gcn"],
)
def test_tiny_features_that_are_normalised(steps, size):
    features = np.random.default_rng(2).standard_normal((4, 4)) * size
    assert largest_error(steps, features, np.tile([1, 2, 3], 30_000), np.zeros(90_000, int)) < 1e-5


def test_tiny_features_that_three_sums_make_large():
    features = np.random.default_rng(3).standard_normal((2, 4)) * 1e-15
    copies = np.ones(100_000, int)
    assert largest_error([layer("sum", SAME, NONE)] * 3, features, copies, 0 * copies) < 1e-5


@pytest.mark.parametrize(("gain", "step"), [(0.5, 2**-19), (9.5, 2**-19), (19, 2**-20), (19.1, 0)])
def test_rows_are_rounded_to_a_step_that_the_unluckiest_weights_can_bear(gain, step):
    """Every hidden number lies just short of half-way between two steps, and all errors add up."""
    steps = [layer("mean", NONE, SAME), layer("max", *[np.full((4, 4), gain / 8)] * 2)]
    first, last = load_model(save_chain(Chain(4, "both", steps))).layers
    assert (first.update.output_step, last.update.output_step) == (step, 0)
    error = largest_error(steps, np.full((2, 4), 0.499 * step + 2**-10), [0], [1])
    assert 0.49 * gain * step <= error < 0.92e-5


def test_a_message_that_a_linear_map_has_made_large_is_not_float32():
    """The model as it was trained takes the mean first, and so touches nothing larger than 8."""
    s = Sketch()
    sent = s.add(Linear(s.features(4), 1000 * SAME, NO_BIAS), 4)
    mean = s.aggregate(BOTH, s.combine(sent, "add", s.aggregate(BOTH, 0, "max")), "mean")
    assert load_model(save_program(s.plain(mean))).layers[1].aggregation.row_type == np.float64


@pytest.mark.parametrize("gain", [2**12, 2**18, 2**19, 2**20])
def test_a_sum_is_only_as_coarse_as_the_unluckiest_weights_can_bear(gain):
    """Up to a point it gives up precision to save a limb. Every term is nearly half a unit off."""
    steps = [layer("mean", np.full((4, 4), gain / 4), NONE)]
    (scales,) = (
        each.aggregation.scales for each in load_model(save_chain(Chain(4, "both", steps))).layers
    )
    assert len(scales) == 1 + (gain > 2**19)
    error = largest_error(steps, np.full((2, 4), 0.499 / scales[0]), [0], [1])
    assert 0.49 * gain / scales[0] <= error < 0.5e-5


def test_rows_on_the_coarse_step_leave_the_sums_only_the_rest_of_the_tolerance():
    steps = [layer("mean", 14_321 * SAME, NONE), Relu(), layer("mean", 9.49 * SAME, NONE)]
    first, _ = load_model(save_chain(Chain(4, "both", steps))).layers
    # Of many features, those whose three roundings add up to the most.
    x = np.linspace(3e-5, 5.5e-5, 1_000_000).astype(np.float32).astype(np.float64)
    scale, step = first.aggregation.scales[0], first.update.output_step
    hidden = np.round(np.round(x * scale) / scale * 14_321 / step) * step
    errors = (9.49 * hidden).astype(np.float32) - 9.49 * 14_321 * x
    features = x[np.argsort(-np.abs(errors))[:400]].reshape(-1, 4)
    assert 0.9e-5 < largest_error(steps, features, *[np.arange(100)] * 2) < 1e-5


@pytest.mark.parametrize("width", [16, 64, 128])
def test_the_stand_in_needs_only_float32_and_one_limb(width):
    for weights in load_model(stand_in(width)).layers:
        assert (weights.aggregation.row_type, len(weights.aggregation.scales)) == (np.float32, 1)
