"""How much of the log a replica can apply in one window, by its last few. No I/O.

A window is timed as the sequencer sees it, from one report of progress to the next. So its time
includes all that keeps a replica from the next: reads, saves, cold caches and the fetching.
Its cost is taken to be a fixed time, and a time for each byte. `journal/pacing-writes.md` has more.
"""

from collections import deque
from typing import NamedTuple

from graphtide.protocol.reads import PROMISE_S

WINDOW_S = 0.83  # a batch may wait for two, and for a report, within the 2 s that are promised
LEAST_BYTES_PER_S = 20_000

_RESTING_S = 0.55  # a shorter window may have been stretched by a rest, or by reads
_LEAST_WORK_S = 0.2  # that a window spends on its bytes
_LONGEST_FRESH_S = 0.95
_WINDOWS = 6  # that are remembered
_AGEING = 0.7  # of a window's weight, with each later one
# Of the fixed time, in windows. The second is for full ones, whose sizes differ mostly by chance.
_INERTIA, _FULL_INERTIA = 0.05, 0.25
_FADING = 0.9  # of the fixed time, with each window, so that a wrong one does not last
_MOST_GROWTH = 4.0  # over the largest window, along the fitted line


class _Window(NamedTuple):
    size_bytes: int
    took_s: float


class WindowCost:
    """Windows of `window_s` apply `bytes_per_s`. It begins with a guess, which they correct."""

    def __init__(self, bytes_per_s: float, is_guess: bool) -> None:
        self.bytes_per_s, self.is_guess = bytes_per_s, is_guess
        self._fixed_s = 0.0
        self._windows: deque[_Window] = deque(maxlen=_WINDOWS)

    @property
    def window_s(self) -> float:
        """To aim at. If even an empty one is too long for fresh rows, half its time is for work."""
        wanted_s = max(WINDOW_S, self._fixed_s + _LEAST_WORK_S)
        return wanted_s if wanted_s <= _LONGEST_FRESH_S else 2 * self._fixed_s

    @property
    def lag_s(self) -> float:
        """The longest that a batch of the last window can have waited."""
        return sum(each.took_s for each in list(self._windows)[-2:])

    def note_window(self, size_bytes: int, took_s: float, is_full: bool) -> None:
        """A short one that was not full may have had too little to do, so it lowers no estimate."""
        self._windows.append(_Window(size_bytes, took_s))
        s_per_byte = self._fit(_FULL_INERTIA if is_full and self.window_s == WINDOW_S else _INERTIA)
        window_s = self.window_s
        most_bytes = _MOST_GROWTH * max(each.size_bytes for each in self._windows)
        fitted = min((window_s - self._fixed_s) / s_per_byte, most_bytes) / window_s
        if took_s < window_s / 2 and not is_full:
            fitted = max(fitted, size_bytes / took_s)
        short_s = _RESTING_S if self.is_guess or is_full else PROMISE_S / 2
        if took_s > short_s or fitted > self.bytes_per_s:
            self.bytes_per_s, self.is_guess = max(fitted, LEAST_BYTES_PER_S), False

    def _fit(self, inertia: float) -> float:
        """By least squares. Sets the fixed time, and returns that of a byte."""
        ones, times = inertia, inertia * _FADING * self._fixed_s
        sizes = squares = products = 0.0
        for age, (size_bytes, took_s) in enumerate(reversed(self._windows)):
            weight = _AGEING**age
            ones, times = ones + weight, times + weight * took_s
            sizes, squares = sizes + weight * size_bytes, squares + weight * size_bytes**2
            products += weight * size_bytes * took_s
        fixed_s = (times * squares - sizes * products) / (ones * squares - sizes**2)
        self._fixed_s = min(max(0.0, fixed_s), 0.99 * min(each.took_s for each in self._windows))
        return (products - self._fixed_s * sizes) / squares
