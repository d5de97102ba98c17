"""The bytes that are accepted at once while other writes wait. No I/O, and time is an argument.

Workers that have been given a burst may need many seconds for it, and report nothing until they
are done. So a stop for lag has a token bucket, which is filled with a part of the backlog that the
stop began with. However slow the workers are, or if they are stuck, the backlog grows by no more.

While writes are paced, a part of the pace fills the bucket, and lets small writes pass the queue.
Each writer is offered an equal part of the credit, so large writes leave some for small ones.
"""

import math

STOP_SHARE = 0.25  # of the backlog, that one stop may add to it
STOP_SPAN_S = 60.0  # over which that is given out. A longer stop is complete

_PACED_SHARE = 0.1  # of the pace
_ADVANCE_S = 1.0  # of credit: what a stop begins with, and the most that builds up while paced
_TURN_S = 0.5  # between offers of half of the credit to one writer


class Trickle:
    """Call `flow_stopped` or `flow_paced` before each cut."""

    def __init__(self) -> None:
        self.credit_bytes = 0.0
        self._stop_bytes_per_s = 0.0
        self._flowed_s = self._dry_s = 0.0
        self._offered_s = -math.inf

    def begin_stop(self, backlog_bytes: int, now_s: float) -> None:
        self._stop_bytes_per_s = STOP_SHARE * backlog_bytes / (STOP_SPAN_S + _ADVANCE_S)
        self.credit_bytes = self._stop_bytes_per_s * _ADVANCE_S
        self._flowed_s, self._dry_s = now_s, now_s + STOP_SPAN_S

    def flow_stopped(self, now_s: float) -> None:
        earned_bytes = self._stop_bytes_per_s * (now_s - self._flowed_s)
        self.credit_bytes = self.credit_bytes + earned_bytes if now_s < self._dry_s else 0.0
        self._flowed_s = now_s

    def flow_paced(self, pace_bytes_per_s: float, now_s: float) -> None:
        """With a pace of 0 there is no credit."""
        rate = _PACED_SHARE * pace_bytes_per_s
        earned_bytes = rate * (now_s - self._flowed_s)
        self.credit_bytes = min(self.credit_bytes + earned_bytes, rate * _ADVANCE_S)
        self._flowed_s = now_s

    def part_bytes(self, writers: int) -> int:
        """What each of so many writers may send. Some is left for one that has not been seen."""
        return int(self.credit_bytes / (writers + 1))

    def offer_bytes(self, writers: int, now_s: float) -> int:
        """For a writer that waits. Now and then it is more, since all parts may be too small."""
        if now_s - self._offered_s < _TURN_S:
            return self.part_bytes(writers)
        self._offered_s = now_s
        return self.part_bytes(1)

    def take(self, size_bytes: int) -> bool:
        """Spend so much credit, if it is there."""
        fits = size_bytes <= self.credit_bytes
        self.credit_bytes -= size_bytes * fits
        return fits
