"""A budget for linking straight to workers, in a cluster with many clients and many workers.

If all clients went round slow relays at once, their handshakes would make the relays slower still.
See `journal/bugs/a_crowd_goes_round_its_relays.md`.
"""

import math

import numpy as np

from graphtide.protocol.arrays import Bools, Int64s

PARTITIONS_PER_S = 32  # and at most as many at once


class LinkBudget:
    """Counted in partitions. Times are passed in."""

    def __init__(self, partitions: int) -> None:
        self._is_linked = np.zeros(partitions, np.bool_)
        self._spent_until_s = -math.inf

    def take(self, partitions: Int64s, now_s: float) -> Bools:
        """Which of them may be asked directly. One that has been allowed once stays so."""
        self._spent_until_s = max(self._spent_until_s, now_s - 1)
        affordable = max(0, round((now_s - self._spent_until_s) * PARTITIONS_PER_S))
        new = np.unique(partitions[~self._is_linked[partitions]])
        chosen = np.random.default_rng().permutation(new)[:affordable] if len(new) else new
        self._is_linked[chosen] = True  # at random, or all clients would call the same workers
        self._spent_until_s += len(chosen) / PARTITIONS_PER_S
        return self._is_linked[partitions]
