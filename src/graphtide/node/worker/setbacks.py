"""How much of the log a window takes in, after one that took far longer than usual."""

import math
from collections import deque
from statistics import median

# Two such windows in a row make rows stale. The sequencer aims at shorter ones in an overload.
SETBACK_S, SETBACK_RATIO = 1.0, 2.0  # the second is to the usual cost
CATCHING_UP_S, LEAST_GROWTH = 0.4, 1.5  # the second is over the usual size, or the last
WINDOWS_REMEMBERED = 11


class Setbacks:
    """Notices a window that took far longer than usual, as one with a giant's new features does.

    If the next took in all that has queued up, the oldest of those batches would wait for a second
    long window. So the next is kept short. Each one after it may be larger, since short windows
    apply less a second, and might never catch up. See journal/the-large-rig-holds.md.
    """

    def __init__(self) -> None:
        self._recent: deque[tuple[float, int]] = deque(maxlen=WINDOWS_REMEMBERED)

    def most_bytes_after(self, cost_s: float, size_bytes: int) -> float:
        """How much of the log the window after this one should take in at most."""
        self._recent.append((cost_s, size_bytes))
        costs_s, sizes_bytes = zip(*self._recent, strict=True)
        if max(costs_s) < max(SETBACK_S, SETBACK_RATIO * median(costs_s)):
            return math.inf
        bytes_per_s = median(size / cost for cost, size in self._recent)
        usual_bytes = max(median(sizes_bytes), size_bytes * (cost_s < SETBACK_S))
        return float(max(LEAST_GROWTH * usual_bytes, CATCHING_UP_S * bytes_per_s))
