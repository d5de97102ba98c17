"""Sets of numbers, against NumPy's."""

import numpy as np
import pytest

from graphtide.graph.number_sets import NumberSet
from graphtide.kernels.threads import Pool


@pytest.mark.parametrize("count", [0, 5, 300_000])
def test_a_set_lists_its_members_in_order_until_it_is_cleared(count):
    numbers, pool = NumberSet(), Pool(3, largest_grain=2)
    added = np.append(np.random.default_rng(0).integers(200_000, size=count), [63, 64, 199_999])
    numbers.extend_to(200_000)
    numbers.add(added)
    numbers.remove(added[: count // 5])
    expected = np.setdiff1d(added, added[: count // 5])
    assert np.array_equal(np.flatnonzero(numbers.has(np.arange(200_000))), expected)
    assert np.array_equal(numbers.numbers(pool), expected)
    assert np.array_equal(numbers.numbers(pool, clear=True), expected)
    assert not any(array.any() for array in numbers.members)
