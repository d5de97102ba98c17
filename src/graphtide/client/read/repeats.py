"""A budget for asking a second worker for ids that the first has yet to answer.

A repeat hides one slow worker. When all are slow it only adds to their work, and takes cores from
the windows that they are behind with. See `journal/bugs/giant_window_makes_reads_fail.md`.
"""

import math

SHARE = 0.05  # of the ids that are read
MEMORY_S = 2.0  # for which unused ids are saved up, and a debt is remembered


class RepeatBudget:
    """Counted in ids. Times are passed in."""

    def __init__(self) -> None:
        self._read = self._repeated = 0.0  # both fading
        self._faded_s = 0.0

    def note_read(self, ids: int, now_s: float) -> None:
        self._fade(now_s)
        self._read += ids

    def take(self, ids: int, now_s: float) -> bool:
        """Whether so many may be repeated. A client that reads seldom may repeat one read."""
        self._fade(now_s)
        if is_allowed := self._repeated < max(SHARE * self._read, ids / 2):
            self._repeated += ids
        return is_allowed

    def _fade(self, now_s: float) -> None:
        if now_s - self._faded_s > MEMORY_S / 20:
            kept, self._faded_s = math.exp((self._faded_s - now_s) / MEMORY_S), now_s
            self._read, self._repeated = kept * self._read, kept * self._repeated
