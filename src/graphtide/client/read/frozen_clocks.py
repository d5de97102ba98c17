"""Noticing that a server's clock has stood still, as a hypervisor's pause can make it.

A worker judges its rows' freshness by its own clock, so after such a pause it takes an old read
index for a recent one. Only someone else's clock can tell. Times are passed in.

A pause shows only between two answers that are close together. So for 2 s after the first answer,
or the first after a silence, the server's word is *unproven*, and the log has to bear it out.
"""

import math

from graphtide.protocol.reads import CLOCK_RATE_SLACK, PROMISE_S, STALE, UNPROVEN

_SLOWEST_RATE = 1 - 2 * CLOCK_RATE_SLACK  # of its clock against ours, since both may be off
_JITTER_S = 0.005
_LONGEST_SILENCE_S = 2.0  # in which drift can hide a pause of 2% of that


class FrozenClockDetector:
    """Compares the clock in one server's answers with ours. It outlives connections."""

    def __init__(self) -> None:
        self._least_s = -math.inf  # what its clock showed when ours showed 0, at the slowest rate
        self._doubted_until_s = -math.inf  # by its clock
        self._unproven_until_s = math.inf  # likewise
        self._heard_s = -math.inf

    def judge(self, clock_s: float, asked_s: float, heard_s: float) -> int:
        """The mark of an answer that was made at `clock_s`, between two times of ours."""
        if clock_s + _JITTER_S < self._least_s + _SLOWEST_RATE * asked_s:
            self._least_s = -math.inf
            # That is when its read indexes have all run out.
            self._doubted_until_s = self._unproven_until_s = clock_s + PROMISE_S
        if heard_s - self._heard_s > _LONGEST_SILENCE_S:
            self._unproven_until_s = clock_s + PROMISE_S
        self._least_s = max(self._least_s, clock_s - _SLOWEST_RATE * heard_s)
        self._heard_s = heard_s
        return self.mark_at(clock_s)

    def mark_at(self, clock_s: float) -> int:
        """The mark that all answers so far earn for what the server believed at that time."""
        if clock_s < self._doubted_until_s:
            return STALE
        return UNPROVEN if clock_s < self._unproven_until_s else 0
