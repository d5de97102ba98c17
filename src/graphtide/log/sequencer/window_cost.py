"""How much of the log a replica can apply in one window, and how long that may be. No I/O.

A window is timed as the sequencer sees it, from one report of progress to the next. So its time
includes all that keeps a replica from the next: reads, saves, cold caches and the fetching.
Its cost is taken to be a fixed time, and a time for each byte. `journal/pacing-writes.md` has more.
"""

import math
from collections import deque
from typing import NamedTuple

from graphtide.protocol.reads import PROMISE_S

LEAST_BYTES_PER_S = 20_000

_FRESH_LAG_S = 0.98 * PROMISE_S
_AIMS_S = 0.8, 1.2  # shorter ones would apply much less, and a dear write is as dear in those
_FIRST_LAG_RATIO, _FIRST_DEVIATION = 2.05, 0.15  # a batch may wait for two windows, and a report
_LEAST_DEVIATION = 0.02  # since reports come only so often
_DEVIATIONS = 2.1  # that are left as a margin. Rows are then stale for under 1% of the time
_LEARNING = 0.15  # the weight of the latest lag
_MOST_RELIEF = 0.4  # of the ratio. A far shorter lag comes after a backlog has been worked off
_SETTLED_WINDOWS = 3  # full ones in a row, after which a lag is due to the aim alone

_LEAP = 3.0  # over the last window, in time and in time for each byte
_RESTING_S = 0.55  # a shorter window may have been stretched by a rest, or by reads
_LEAST_WORK_S = 0.2  # that a window spends on its bytes
_HOPELESS_S = 0.85  # of fixed time. A fit overstates that where updates coalesce
_WINDOWS = 6  # that are remembered
_AGEING = 0.7  # of a window's weight, with each later one
# Of the fixed time, in windows. The second is for full ones, whose sizes differ mostly by chance.
_INERTIA, _FULL_INERTIA = 0.05, 0.25
_FADING = 0.9  # of the fixed time, with each window, so that a wrong one does not last
_MOST_GROWTH = 6.0  # over the largest window, along the fitted line


class Window(NamedTuple):
    size_bytes: int
    took_s: float
    lag_s: float  # from when its first batch was accepted to when it was reported


class FreshAim:
    """The longest windows that leave rows fresh, by the lags that full ones have had.

    So it allows for all that adds to a lag, for what a worker overlaps, and for uneven windows.
    """

    def __init__(self) -> None:
        self._ratio, self._variance = _FIRST_LAG_RATIO, _FIRST_DEVIATION**2  # of lag to aim
        self._lags = 1  # that those are from. The guess counts as one
        self._aims_s: deque[float] = deque(maxlen=_SETTLED_WINDOWS)  # of full windows in a row

    @property
    def window_s(self) -> float:
        least_s, most_s = _AIMS_S
        worst_ratio = self._ratio + _DEVIATIONS * max(math.sqrt(self._variance), _LEAST_DEVIATION)
        return min(max(least_s, _FRESH_LAG_S / worst_ratio), most_s)

    def note_window(self, lag_s: float, is_full: bool) -> None:
        """A window was filled while the one before it ran, and its lag spans both."""
        if not is_full:
            self._aims_s.clear()
            return
        self._aims_s.append(self.window_s)
        if len(self._aims_s) == _SETTLED_WINDOWS:
            ratio = 2 * lag_s / (self._aims_s[0] + self._aims_s[1])
            error = max(ratio - self._ratio, -_MOST_RELIEF)
            self._lags += 1
            weight = max(_LEARNING, 1 / self._lags)
            self._ratio += weight * error
            self._variance += weight * (error**2 - self._variance)


class _Line(NamedTuple):
    fixed_s: float
    s_per_byte: float
    most_bytes: float = math.inf

    def bytes_in(self, window_s: float) -> float:
        size_bytes = min((window_s - self.fixed_s) / self.s_per_byte, self.most_bytes)
        return max(size_bytes, LEAST_BYTES_PER_S * window_s)


class WindowCost:
    """It begins with a guess, which windows correct."""

    def __init__(self, bytes_per_s: float, is_guess: bool) -> None:
        self.is_guess = is_guess
        self._line, self._aim = _Line(0.0, 1 / bytes_per_s), FreshAim()
        self._fixed_s = 0.0  # by the last fit, which may not have become the line
        self._windows: deque[Window] = deque(maxlen=_WINDOWS)
        self._last: Window | None = None  # which may have been left out of those

    @property
    def window_s(self) -> float:
        """To aim at. If even an empty one is too long for fresh rows, half its time is for work."""
        fixed_s = self._line.fixed_s
        work_s = fixed_s if fixed_s > _HOPELESS_S else _LEAST_WORK_S
        return max(self._aim.window_s, fixed_s + work_s)

    def bytes_per_s(self, slack_s: float = 0.0) -> float:
        """With windows that are so much longer than the aim."""
        window_s = self.window_s + slack_s
        return self._line.bytes_in(window_s) / window_s

    def note_window(self, window: Window, is_full: bool, may_go_stale: bool) -> None:
        """A short one that was not full may have had too little to do, so it lowers no estimate.

        The aim is explored only for writers that cannot wait, since that marks a few rows.
        """
        is_paced = is_full and self.window_s == self._aim.window_s
        self._aim.note_window(window.lag_s, is_paced and may_go_stale)
        (size_bytes, took_s, _), last, self._last = window, self._last, window
        if last and took_s > _LEAP * last.took_s * max(1, size_bytes / last.size_bytes):
            return  # a pause, or a hub. If writes have become dearer, the next will show it
        self._windows.append(window)
        if not last and (unexplained_s := took_s - size_bytes * self._line.s_per_byte) > 0:
            self._fixed_s = unexplained_s
            return  # one alone does not tell whether it was long for its size, or whatever it held
        line, window_s = self._fit(_FULL_INERTIA if is_paced else _INERTIA), self.window_s
        if took_s < window_s / 2 and not is_full:
            line = max(line, _Line(0.0, took_s / size_bytes), key=lambda by: by.bytes_in(window_s))
        short_s = _RESTING_S if self.is_guess or is_full else PROMISE_S / 2
        if last and size_bytes > 2 * last.size_bytes:  # as in a flood
            short_s = min(short_s, max(2 * last.took_s, _RESTING_S / 2))
        if took_s > short_s or line.bytes_in(1.5 * window_s) > self._line.bytes_in(1.5 * window_s):
            self._line, self.is_guess = line, False

    def _fit(self, inertia: float) -> _Line:
        """By least squares."""
        ones, times = inertia, inertia * _FADING * self._fixed_s
        sizes = squares = products = 0.0
        for age, (size_bytes, took_s, _) in enumerate(reversed(self._windows)):
            weight = _AGEING**age
            ones, times = ones + weight, times + weight * took_s
            sizes, squares = sizes + weight * size_bytes, squares + weight * size_bytes**2
            products += weight * size_bytes * took_s
        fixed_s = (times * squares - sizes * products) / (ones * squares - sizes**2)
        self._fixed_s = min(max(0.0, fixed_s), 0.99 * min(each.took_s for each in self._windows))
        most_bytes = _MOST_GROWTH * max(each.size_bytes for each in self._windows)
        return _Line(self._fixed_s, (products - self._fixed_s * sizes) / squares, most_bytes)
