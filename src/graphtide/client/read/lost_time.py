"""Noticing that a worker's clock has stood still, as a hypervisor's pause can make it.

A worker judges its rows' freshness by its own clock, so after such a pause it takes an old read
index for a recent one. Only someone else's clock can tell. Times are passed in.
"""

import math

from graphtide.protocol.reads import CLOCK_RATE_SLACK, PROMISE_S

_SLOWEST_RATE = 1 - 2 * CLOCK_RATE_SLACK  # of its clock against ours, since both may be off
_JITTER_S = 0.005


class LostTime:
    """Compares the clock in one worker's answers with ours. It outlives connections."""

    def __init__(self) -> None:
        self._least_s = -math.inf  # what its clock showed when ours showed 0, at the slowest rate
        self._doubted_until_s = -math.inf  # by its clock

    def casts_doubt(self, clock_s: float, asked_s: float, heard_s: float) -> bool:
        """Whether to mark an answer that was made at `clock_s`, between two times of ours."""
        if clock_s + _JITTER_S < self._least_s + _SLOWEST_RATE * asked_s:
            self._least_s = -math.inf
            self._doubted_until_s = clock_s + PROMISE_S  # when its read indexes have all run out
        self._least_s = max(self._least_s, clock_s - _SLOWEST_RATE * heard_s)
        return clock_s < self._doubted_until_s
