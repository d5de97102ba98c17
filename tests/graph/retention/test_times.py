"""Times pass for attributes, and kernels and NumPy agree on them."""

import numba
import numpy as np

from graphtide.graph.retention.times import put_time, put_times, time_of, times_in

TIMES = np.array([-62_135_596_800_000, -1, 0, 2**30 - 1, 2**30, 253_402_300_799_999])


@numba.njit
def put_and_read(payloads, i, time):
    put_time(payloads, i, time)
    return time_of(payloads, i)


def test_a_time_is_two_finite_positive_numbers_after_the_attributes() -> None:
    many, singly = np.ones((2, len(TIMES), 3), np.float32)
    put_times(many, TIMES)
    assert [put_and_read(singly, i, time) for i, time in enumerate(TIMES)] == TIMES.tolist()
    assert np.array_equal(many, singly)
    assert (many[:, 0] == 1).all()
    assert (np.isfinite(many) & (many >= np.finfo(np.float32).tiny)).all()
    assert np.array_equal(times_in(many), TIMES)
