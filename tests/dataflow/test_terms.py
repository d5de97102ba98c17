"""Attention's innermost loop has exact digits in both of its forms: with AVX-512, and without."""

import os
import subprocess
import sys
from fractions import Fraction

import numba
import numpy as np
import pytest
from llvmlite import binding

from graphtide.dataflow.operators.aggregators.terms import SECOND_ROUNDER, sum_digits
from graphtide.kernels.lanes import LANES, ROUNDER, address_of, store
from graphtide.model.tiles import HAS_AVX512

ARCS, FIRST_COLUMN = 32, 3


@numba.njit
def add_up(rows, weights, offset, chosen, example, sums):
    lists = address_of(rows, 0), address_of(rows, 0), address_of(weights, 0)
    firsts, seconds = sum_digits(lists, offset, chosen, example)
    store(sums, 0, 0, firsts)
    store(sums, 1, 0, seconds)


def exact_digits(value, weight):
    product = Fraction(value) * Fraction(weight)
    rest = product - round(product)
    return ROUNDER + round(product), float(Fraction(SECOND_ROUNDER) + rest)


@pytest.mark.parametrize("kind", [np.float64, np.int32])
def test_the_sums_are_those_of_the_exact_digits(kind):
    random, sums = np.random.default_rng(0), np.zeros((2, LANES), np.int64)
    values = random.uniform(-(2**31), 2**31, (ARCS, FIRST_COLUMN + LANES)).astype(kind)
    rows = values.ctypes.data + values.strides[0] * np.arange(ARCS)
    weights = random.uniform(0, 2**18, ARCS)
    pairs = zip(values[:, FIRST_COLUMN:].tolist(), weights.tolist(), strict=True)
    digits = np.array([[exact_digits(value, weight) for value in row] for row, weight in pairs])
    for chosen in 0, 1, 1 << ARCS - 1, 0x5A5A_1234, (1 << ARCS) - 1:
        add_up(rows, weights, FIRST_COLUMN * values.itemsize, chosen, kind(0), sums)
        are_chosen = chosen >> np.arange(ARCS) & 1 == 1
        assert np.array_equal(sums, digits[are_chosen].view(np.int64).sum(axis=0).T)


def test_so_they_are_without_avx_512(tmp_path):
    features = binding.get_host_cpu_features().flatten().replace("+avx512", "-avx512")
    settings = {"NUMBA_CPU_FEATURES": features, "XDG_CACHE_HOME": str(tmp_path)}
    subprocess.run([sys.executable, __file__], env=os.environ | settings, check=True)


if __name__ == "__main__":
    assert not HAS_AVX512
    for each in np.float64, np.int32:
        test_the_sums_are_those_of_the_exact_digits(each)
