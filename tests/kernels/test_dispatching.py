"""A kernel that is called by its arguments' digest gets the code that Numba would choose."""

from typing import NamedTuple

import numba
import numpy as np

from graphtide.kernels import dispatching
from graphtide.kernels.compiling import kernel


class Pair(NamedTuple):
    first: object
    second: object


class Swapped(NamedTuple):
    second: object
    first: object


@kernel
def last_of_first(pair):
    return pair.first[-1]


def test_arguments_of_different_types_have_different_digests():
    square, frozen = np.zeros((4, 4)), np.zeros((4, 4))
    frozen.flags.writeable = False
    arrays = [square, square.T, square[::2], square[0], frozen, np.zeros(())]
    arrays += [square.astype(each) for each in "?bBhHiIlLf"]
    values = [*arrays, 1, 1.0, True, None, np.float32(1), np.uint64(1), (), (1,), (1, 1), ((), 1)]
    values += [
        kind(*both)
        for kind in (Pair, Swapped)
        for each in values
        for both in [(each, 1j), (1j, each)]
    ]
    digest = dispatching._digester()
    digests = {digest(id(each), id(np.ndarray), dispatching._objects) for each in values}
    assert len(digests) == len(set(map(numba.typeof, values))) == len(values)


def test_each_call_runs_the_code_for_its_own_types():
    for dtype in [np.int64, np.float64] * 2:
        numbers = np.arange(6, dtype=dtype)
        assert dispatching.call(last_of_first, Pair(numbers, 0)) == 5
        assert dispatching.call(last_of_first, Pair(numbers.view(np.memmap), 0)) == 5
        assert dispatching.call(last_of_first, Swapped(0, numbers[::2])) == 4
