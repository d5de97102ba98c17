"""Our own elementary functions: as exact as the system's, and with bits that never change."""

import numpy as np
import pytest
import scipy.special
import xxhash

from graphtide.kernels import functions
from graphtide.kernels.compiling import kernel
from graphtide.kernels.lanes import LANES, load, store

# Made without any elementary function, so that they too are the same everywhere.
_SIZES = np.ldexp(1 + np.arange(2048) * 37 % 1024 / 1024, np.arange(2048) % 128 - 110)
_NEAR = np.arange(-4096, 4096) / 100
ARGUMENTS = np.concatenate([_NEAR, _SIZES, -_SIZES, [1e300, -1e300] * (LANES // 2)])
REFERENCES = {
    "exp": (np.exp, -708, 709),
    "exp_minus_one": (np.expm1, -np.inf, 709),
    "log": (np.log, 0, np.inf),
    "log_one_plus": (np.log1p, -1, np.inf),
    "tanh": (np.tanh, -np.inf, np.inf),
    "sigmoid": (scipy.special.expit, -708, np.inf),
    "normal_cdf": (scipy.special.ndtr, -9, np.inf),
}


@kernel
def _compute(arguments, results):
    for column in range(0, arguments.shape[1], LANES):
        x = load(arguments, 0, column)
        store(results, 0, column, functions.exp(x))
        store(results, 1, column, functions.exp_minus_one(x))
        store(results, 2, column, functions.log(x))
        store(results, 3, column, functions.log_one_plus(x))
        store(results, 4, column, functions.tanh(x))
        store(results, 5, column, functions.sigmoid(x))
        store(results, 6, column, functions.normal_cdf(x))


def computed(name):
    """The arguments in the function's range, and its results for those."""
    results = np.empty((len(REFERENCES), len(ARGUMENTS)))
    _compute(ARGUMENTS[np.newaxis], results)
    _, low, high = REFERENCES[name]
    row, in_range = results[list(REFERENCES).index(name)], (low < ARGUMENTS) & (high > ARGUMENTS)
    assert name.startswith("log") or np.isfinite(row).all()
    return ARGUMENTS[in_range], row[in_range]


@pytest.mark.parametrize("name", REFERENCES)
def test_each_is_within_a_few_units_in_the_last_place(name):
    arguments, results = computed(name)
    tolerance = 3e-14 if name == "normal_cdf" else 1e-15  # its tail magnifies a square's rounding
    np.testing.assert_allclose(results, REFERENCES[name][0](arguments), rtol=tolerance, atol=0)


def test_their_bits_are_those_of_every_other_processor_and_version():
    results = np.concatenate([computed(name)[1] for name in REFERENCES])
    assert xxhash.xxh3_64_hexdigest(results.tobytes()) == "06fa0695f417d664"
