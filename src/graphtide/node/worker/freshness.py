"""Promise 5: whether a position is provably fresh, judged on this machine's clock alone.

A probe asked at time t and answered with position p proves that every batch acknowledged before
t has a position of at most p. A view at p or later is therefore fresh until t + 2 s. Nothing here
reads a clock or a socket: times are passed in, and come from `boot_time_s`.
"""

import math
import time
from collections import deque
from typing import NamedTuple

import numpy as np

from graphtide.protocol.reads import CLOCK_RATE_SLACK, PROMISE_S

FRESH_FOR_S = PROMISE_S * (1 - CLOCK_RATE_SLACK)
MAX_PENDING_READ_INDEXES = 4096

# Up to one interval of the promise is lost, so probe more often the more that matters.
QUIET_PROBE_INTERVAL_S = 0.3
BUSY_PROBE_INTERVAL_S = 0.1
PRESSED_PROBE_INTERVAL_S = 0.04
PRESSED_LAG_S = 0.8


def boot_time_s() -> float:
    """A clock that cannot be set, and that goes on counting while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Lags(NamedTuple):
    """How far a worker is behind, and how much of that the log could be to blame for."""

    lag_s: float
    read_index_age_s: float  # since it asked the last probe that was answered
    idle_lag_s: float  # its lag, if it has applied all that it could fetch


class _ReadIndex(NamedTuple):
    asked_s: float
    position: int


class Freshness:
    """The read indexes that a worker holds. The positions it is asked about must never decrease."""

    def __init__(self) -> None:
        self._pending: deque[_ReadIndex] = deque()  # not reached yet; both fields rise
        self._complete_as_of_s = -math.inf  # when the last read index reached was asked for
        # For threads that run no Python. It holds for the last position that was asked about.
        self.fresh_until_s = np.array([-math.inf])
        self.last_asked_s = -math.inf  # of the probes that were answered
        self._newest = -1
        self._log_is_moving = False
        self._is_withheld = False

    def withhold(self, is_withheld: bool) -> None:
        """Whether the read threads are to show no rows at all."""
        self._is_withheld = is_withheld
        self.fresh_until_s[0] = -math.inf if is_withheld else self._complete_as_of_s + FRESH_FOR_S

    def record(self, asked_s: float, position: int) -> None:
        """A probe sent after `asked_s`, which is later than all before it, found `position`."""
        self.last_asked_s = asked_s
        self._log_is_moving = position > self._newest
        self._newest = max(position, self._newest)
        while self._pending and self._pending[-1].position >= position:
            self._pending.pop()
        if len(self._pending) == MAX_PENDING_READ_INDEXES:
            self._pending.pop()  # forgetting a read index can only make rows seem older
        self._pending.append(_ReadIndex(asked_s, position))

    def expire(self) -> None:
        """The read indexes so far may be of any age, so rows are stale until a later one."""
        self._complete_as_of_s -= PROMISE_S
        self._pending = deque(_ReadIndex(at_s - PROMISE_S, at) for at_s, at in self._pending)
        self.withhold(self._is_withheld)

    def lag_s(self, position: int, now_s: float) -> float:
        """How long ago a view at `position` provably lacked nothing; infinite if never."""
        while self._pending and self._pending[0].position <= position:
            self._complete_as_of_s = self._pending.popleft().asked_s
            self.withhold(self._is_withheld)
        return now_s - self._complete_as_of_s

    def is_stale(self, position: int, now_s: float) -> bool:
        """Whether rows at `position` must be marked, in a read that began before `now_s`."""
        return self.lag_s(position, now_s) > FRESH_FOR_S

    def has_caught_up(self, position: int) -> bool:
        """Whether `position` covers all that was acknowledged before this process started."""
        return math.isfinite(self.lag_s(position, 0.0))

    def probe_interval_s(self, lag_s: float) -> float:
        """How long after the last probe to send the next.

        Probes also tell the sequencer that a window has ended, and it may hold writes until then.
        """
        if not (self._log_is_moving or self._pending):
            return QUIET_PROBE_INTERVAL_S
        return (
            PRESSED_PROBE_INTERVAL_S if PRESSED_LAG_S < lag_s < PROMISE_S else BUSY_PROBE_INTERVAL_S
        )
