"""When the next window begins, and how much it takes in after a setback.

A longer window coalesces more, so resting saves work, and leaves the cores to reads and the log.
But a batch that just misses a window waits for that window, the rest, and the next window. So the
rest grows with the cost of a window only while the two together stay far below the 2 s promised.
"""

import math
import time
from collections import deque
from collections.abc import Callable
from statistics import median

MIN_REST_S = 0.015
REST_PER_COST = 2.0
MAX_PACED_PERIOD_S = 0.4
# With nothing new in its feed a worker still opens a window this often, for a peer may want one.
IDLE_WINDOW_INTERVAL_S = 0.25
# Two such windows in a row make rows stale. The sequencer aims at shorter ones in an overload.
SETBACK_S, SETBACK_RATIO = 1.0, 2.0  # the second is to the usual cost
CATCHING_UP_S, LEAST_GROWTH = 0.4, 1.25  # the second is over the usual size
WINDOWS_REMEMBERED = 11


def rest_s(window_cost_s: float) -> float:
    """The time from the end of a window that took `window_cost_s` to the start of the next."""
    wanted_s = max(MIN_REST_S, REST_PER_COST * window_cost_s)
    return max(0.0, min(wanted_s, MAX_PACED_PERIOD_S - window_cost_s))


def rest(until_s: float, is_hurried: Callable[[], bool]) -> None:
    """It ends early for reads that have lost a replica which was ahead, and wait for this one."""
    while (left_s := until_s - time.monotonic()) > 0:
        time.sleep(min(left_s, MIN_REST_S))
        if is_hurried():
            return


class Setbacks:
    """Notices a window that took far longer than usual, as one with a giant's new features does.

    If the next took in all that has queued up, the oldest of those batches would wait for a second
    long window. So for a while windows are kept short. See journal/the-large-rig-holds.md.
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
        return float(max(LEAST_GROWTH * median(sizes_bytes), CATCHING_UP_S * bytes_per_s))
