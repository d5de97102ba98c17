"""A fixed piece of work, timed again and again, to tell a slower machine from a slower engine.

A virtual CPU slows down when its host runs anything else on the same core, and nothing inside the
machine says so. Arithmetic that stays in the cache shows it. No verdict depends on the yardstick.
"""

import time
from itertools import cycle

import numpy as np

from graphtide.lab.bench.rig import pinned

_SIDE = 48  # so small that no library uses threads for it
_PRODUCTS = 200


class Yardstick:
    """Visits the `cpus` in turn, for under a millisecond."""

    def __init__(self, cpus: tuple[int, ...]) -> None:
        self._cpus = cycle(cpus)
        self._factor, self._product = np.ones((2, _SIDE, _SIDE), np.float32)

    def time_s(self) -> float:
        """CPU time, so waiting for the core does not count."""
        with pinned((next(self._cpus),)):
            began_s = time.thread_time()
            for _ in range(_PRODUCTS):
                np.matmul(self._factor, self._factor, self._product)
            return time.thread_time() - began_s
