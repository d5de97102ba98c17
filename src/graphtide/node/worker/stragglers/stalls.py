"""Counting the times that a process stood still after it had run freely. Times are passed in.

Each such stall may be too short for the heartbeats, and the lag may recover between them, so only
their number tells of a bad machine.
"""

from collections import deque

SHORTEST_STALL_S = 1.0
HICCUP_S = 0.25
RAN_FREELY_S = 0.5  # with no hiccup. A process that never does so is starved, and does not stall
MEMORY_S = 60.0
OVER_AFTER_S = 8.0  # with no further stall
REPEATED = 3  # stalls. Fewer may be an operator's pauses, or a migration


class Stalls:
    def __init__(self, now_s: float) -> None:
        self._ended_s: deque[float] = deque()
        self._free_since_s = now_s

    def note(self, still_s: float, now_s: float) -> None:
        """A timer has just fired, after the process had stood still for so long."""
        if still_s >= SHORTEST_STALL_S and now_s - still_s - self._free_since_s >= RAN_FREELY_S:
            self._ended_s.append(now_s)
            while self._ended_s[0] < now_s - MEMORY_S:
                self._ended_s.popleft()
        if still_s > HICCUP_S:
            self._free_since_s = now_s

    def count(self, now_s: float) -> int:
        """Those of the minute up to the last one, if that was a moment ago."""
        is_recent = self._ended_s and now_s - self._ended_s[-1] < OVER_AFTER_S
        return len(self._ended_s) if is_recent else 0
