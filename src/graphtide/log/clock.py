"""What a writer can tell of the log's clock, from the answers that it has had. No I/O.

That clock may stand still, but it never runs faster than ours. So a time heard in an answer gives
an upper bound on the log's later times, and a lower bound on its earlier ones.
"""

import math

_MOST_MS_PER_S = 1020  # since each of two clocks may be 1% off


class LogClock:
    """Times in seconds are the event loop's, and those in milliseconds are the log's."""

    def __init__(self) -> None:
        self.heard_ms = 0
        self._asked_s = self._heard_s = -math.inf

    def note(self, clock_ms: int, asked_s: float, heard_s: float) -> None:
        """The log showed this time at some moment between a question and its answer."""
        self.heard_ms = max(self.heard_ms, clock_ms)
        self._asked_s, self._heard_s = max(self._asked_s, asked_s), heard_s

    def latest_ms(self, now_s: float) -> float:
        """The most that it can show now. Infinite until it has been heard."""
        return self.heard_ms + (now_s - self._asked_s) * _MOST_MS_PER_S

    def earliest_ms(self, then_s: float) -> int:
        """The least that it can have shown then."""
        return max(0, self.heard_ms - math.ceil(max(0, self._heard_s - then_s) * _MOST_MS_PER_S))
