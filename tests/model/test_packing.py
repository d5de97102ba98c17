"""Attention's packed values: which layers have them, and that their rounding is paid for."""

import math

import numpy as np
import pytest

from graphtide.kernels.threads import Pool
from graphtide.model.aggregation import Offset
from graphtide.model.files import load_model, save_program
from graphtide.model.program import Attend, AttentionSource, Linear
from tests.model.test_programs import assert_exact
from tests.programs import BOTH, FAMILIES, Sketch, attention

WIDTH = 32


def steps_of(program):
    layers = load_model(save_program(program)).layers
    return [layer.aggregation.functions.value_step for layer in layers]


def gat(s, x, key_weights=None):
    """With one head, whose value is a copy of its input."""
    value = s.add(Linear(x, -np.eye(WIDTH), np.zeros(WIDTH)), WIDTH)
    weights = np.zeros((1, WIDTH)) if key_weights is None else key_weights
    key, query = (s.add(Linear(x, each, np.zeros(1)), 1) for each in (weights, 0 * weights))
    return s.add(Attend(query, (AttentionSource(BOTH, key, value),), 1, "gat", 0.2), WIDTH)


def two_layers(gain):
    """The second layer's logits are the first's column 0, times the gain."""
    s = Sketch()
    hidden = gat(s, s.features(WIDTH))
    return s.plain(gat(s, hidden, gain * np.eye(1, WIDTH)))


@pytest.mark.parametrize("family", ["packed gat", "packed transformer", "packed typed attention"])
def test_the_last_layer_needs_no_tails(family):
    assert steps_of(FAMILIES[family]())[-1] == math.inf


def test_larger_weights_take_a_finer_step_and_then_float64():
    mild, strong, extreme = (steps_of(two_layers(gain))[0] for gain in (1.0, 100.0, 1e4))
    assert math.inf > mild > 50 * strong > extreme == 0


def test_values_that_are_keys_too_stay_float64():
    assert steps_of(attention("gatv2", widths=(32, 32))) == [0, 0]


def test_a_value_that_a_skip_needs_stays_float64():
    s = Sketch()
    value = s.linear(s.features(), WIDTH)
    source = AttentionSource(BOTH, s.linear(value, 1), value)
    attended = s.add(Attend(s.linear(value, 1), (source,), 1, "gat", 0.2), WIDTH)
    assert steps_of(s.plain(s.combine(attended, "max", value))) == [0]


@pytest.mark.parametrize("size", [0, 1e-30, 1, 30, 1e4])
def test_no_number_is_off_by_more_than_half_a_step(size):
    model = load_model(save_program(two_layers(100.0)))
    functions = model.layers[0].aggregation.functions
    features = np.random.default_rng(0).uniform(-size, size, (500, WIDTH)).astype(np.float32)
    rows, tail = model.encoder.encode(0, features, Pool()), functions.offsets[0, Offset.TAIL]
    words, scales = rows.view(np.int32), rows[:, WIDTH // 2, np.newaxis]
    tails = words[:, 2 * tail : 2 * tail + WIDTH]
    assert (tails.any(axis=1) == (scales[:, 0] > functions.value_step)).all()
    errors = (words[:, :WIDTH] + tails / 2**31) * scales + features
    assert np.abs(errors).max() <= functions.value_step / 2


@pytest.mark.parametrize("size", [1, 20, 1e4])
def test_small_numbers_beside_large_ones_still_give_exact_logits(size):
    """Without tails, the rounding of column 0 would be multiplied by the other columns' size."""
    random, ids = np.random.default_rng(0), np.arange(60)
    features = random.uniform(-size, size, (len(ids), WIDTH))
    features[:, 0] = random.uniform(-0.02, 0.02, len(ids))
    edges = np.column_stack([*random.choice(ids, (2, 90)), np.zeros(90, np.int64)])
    assert_exact(two_layers(100.0), dict(enumerate(features)), edges)
