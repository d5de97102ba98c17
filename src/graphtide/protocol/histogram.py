"""Counts of durations, in the buckets that `/metrics` shows."""

import math
from bisect import bisect_left

import msgspec

BOUNDS_S = (0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 5.0, 30.0)


class Histogram(msgspec.Struct, array_like=True):
    """A bucket counts what is above the bound before it, up to its own. The last has no bound."""

    counts: list[int] = msgspec.field(default_factory=lambda: [0] * (len(BOUNDS_S) + 1))
    sum_s: float = 0.0  # of those that are finite

    def observe(self, duration_s: float) -> None:
        self.counts[bisect_left(BOUNDS_S, duration_s)] += 1
        if math.isfinite(duration_s):
            self.sum_s += duration_s

    def add(self, other: "Histogram", since: "Histogram | None" = None) -> None:
        """Add what the other has counted, or what it has since an earlier state of it."""
        since = since or Histogram()
        columns = zip(self.counts, other.counts, since.counts, strict=True)
        self.counts = [own + now - before for own, now, before in columns]
        self.sum_s += other.sum_s - since.sum_s
