"""Attention's innermost loop has exact digits in both of its forms, whichever this CPU takes."""

from fractions import Fraction

import numba
import numpy as np
import pytest

from graphtide.dataflow.operators.aggregators import terms
from graphtide.dataflow.operators.aggregators.terms import SECOND_ROUNDER, sum_digits
from graphtide.kernels.lanes import LANES, ROUNDER, address_of, store

ARCS, FIRST_COLUMN = 32, 3


def exact_digits(value, weight):
    product = Fraction(value) * Fraction(weight)
    rest = product - round(product)
    return ROUNDER + round(product), float(Fraction(SECOND_ROUNDER) + rest)


@pytest.mark.parametrize("example", [0.0, np.int32(0)], ids=["float64", "packed"])
@pytest.mark.parametrize("at_once", [LANES, LANES // 2], ids=["AVX-512", "AVX2"])
def test_the_sums_are_those_of_the_exact_digits(monkeypatch, at_once, example):
    monkeypatch.setattr(terms, "_AT_ONCE", at_once)

    @numba.njit
    def add_up(rows, weights, offset, chosen, example, sums):
        lists = address_of(rows, 0), address_of(rows, 0), address_of(weights, 0)
        firsts, seconds = sum_digits(lists, offset, chosen, example)
        store(sums, 0, 0, firsts)
        store(sums, 1, 0, seconds)

    random, sums = np.random.default_rng(0), np.zeros((2, LANES), np.int64)
    values = random.uniform(-(2**31), 2**31, (ARCS, FIRST_COLUMN + LANES)).astype(type(example))
    rows = values.ctypes.data + values.strides[0] * np.arange(ARCS)
    weights = random.uniform(0, 2**18, ARCS)
    pairs = zip(values[:, FIRST_COLUMN:].tolist(), weights.tolist(), strict=True)
    digits = np.array([[exact_digits(value, weight) for value in row] for row, weight in pairs])
    for chosen in 0, 1, 1 << ARCS - 1, 0x5A5A_1234, (1 << ARCS) - 1:
        add_up(rows, weights, FIRST_COLUMN * values.itemsize, chosen, example, sums)
        are_chosen = chosen >> np.arange(ARCS) & 1 == 1
        assert np.array_equal(sums, digits[are_chosen].view(np.int64).sum(axis=0).T)
