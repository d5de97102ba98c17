"""A worker's answer to the question of how it is."""

import msgspec
import numpy as np

from graphtide.metadata.worker_status import WorkerStatus, encode_status


def test_a_figure_that_is_numpys_is_reported_like_any_other():
    def status(pid, cpu_s):
        return WorkerStatus(node="a", pid=pid, incarnation="b", host="c", thread_cpu_s=[cpu_s])

    encoded = encode_status(status(np.int64(7), np.float64(0.5)))
    assert msgspec.msgpack.decode(encoded, type=WorkerStatus) == status(7, 0.5)
