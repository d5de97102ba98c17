"""Giving a worker its slice back after trouble: not at once, and then a little at a time.

One that has just returned has cold caches, and one that has stalled is likely to stall again. So it
is left alone for as long as it has lately been in trouble, and takes as long again to get all back.
Times are passed in.
"""

import math

LONGEST_S = 4.0
HICCUP_S = 0.05  # shorter trouble is usual on a busy machine, and is not held against a worker
MEMORY_S = 30.0


class Probation:
    """Of one assignment, whichever workers hold it."""

    def __init__(self) -> None:
        self.ends_s = -math.inf
        self._troubled_since_s: float | None = None
        self._trouble_s = 0.0  # fading
        self._recovered_s = -math.inf
        self._is_forgiven = False

    @property
    def is_in_trouble(self) -> bool:
        return self._troubled_since_s is not None

    def note(self, is_in_trouble: bool, now_s: float) -> None:
        """To be called at least whenever that changes."""
        if self._troubled_since_s is None:
            self._troubled_since_s = now_s if is_in_trouble else None
            self._is_forgiven = False
        elif not is_in_trouble:
            lasted_s, self._troubled_since_s = now_s - self._troubled_since_s, None
            if lasted_s > HICCUP_S and not self._is_forgiven:
                kept = math.exp((self._recovered_s - now_s) / MEMORY_S)
                self._trouble_s, self._recovered_s = kept * self._trouble_s + lasted_s, now_s
                self._trouble_s = min(self._trouble_s, LONGEST_S)
                self.ends_s = now_s + 2 * self._trouble_s

    def forgive(self) -> None:
        """Its trouble so far, and the rest of any that it is in."""
        self.ends_s, self._trouble_s, self._is_forgiven = -math.inf, 0.0, True

    def share(self, now_s: float) -> float:
        """How much of its slice the worker may have by now, from 0 to 1."""
        if now_s >= self.ends_s:
            return 1.0
        return max(0.0, 1 - (self.ends_s - now_s) / self._trouble_s)
