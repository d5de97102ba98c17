"""The social graph with times, for a model with `keep`.

Times follow this machine's clock, and so does a manual clock, in jumps. They are coarse, so that
there are many ties. Some are late, too old, or ahead.

A client is not told the clock at its batch's position. So only the batches of `stamped` depend on
it, by default times and by removing the oldest of copies that expire. Each of those ends with a
*stamp*: an edge with the default time, which its writer then looks up.
"""

import itertools
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from graphtide_lab.workloads.checked.batches import (
    ADD,
    BALLAST,
    CLEAR,
    REMOVE,
    TIME,
    Batch,
    edges,
    join,
)
from graphtide_lab.workloads.checked.social import CELEBRITIES, CROWD, HUBS, Workload

STEP_MS = 250
LASTING_MS = 12 * 3600_000  # how far ahead the edges are that no run outlives
LOADED_AHEAD_MS = 45_000  # with a real clock, so that some of the loaded graph outlasts the start
CONTESTED, STAMPED = 7, 9  # kinds
STAMPS = BALLAST + 2**43  # and the id of each is this plus its batch's number


class TimedWorkload(Workload):
    """The third column of its triples is `time << 8 | kind`."""

    has_times = True
    span_ms = 20_000  # the model's `within`, if it has one
    is_manual = False

    def initial(self) -> Batch:
        batch, ahead = super().initial(), 0 if self.is_manual else LOADED_AHEAD_MS
        offsets = self._random.integers(-self.span_ms * 6 // 5, ahead, len(batch.op))
        return batch._replace(time=_from_now(offsets))

    def date_the_ballast(self, folder: Path) -> None:
        """With a manual clock, which starts at the latest time, all of it expires at once."""
        when = _from_now(np.array([0 if self.is_manual else LASTING_MS]))
        for path in folder.glob("edges/[12].parquet"):
            table = pq.read_table(path)
            column = pa.array(when.repeat(len(table)).astype(TIME))
            pq.write_table(table.append_column("time", column), path)

    def churn(self) -> Iterator[Batch]:
        """All writers also add, remove and clear the copies of a few edges that do not expire."""
        for batch in super().churn():
            times = _from_now(LASTING_MS + self._random.integers(1000, size=12))
            yield join([self._fought_over(CONTESTED, times, 0), batch], self.width)

    def stamped(self) -> Iterator[Batch]:
        """Each sets the `rider` to its stamp."""
        for number in itertools.count():
            self.rider = np.array([[ADD], [STAMPS + number], [STAMPS + number]])
            ages = self._random.choice([0, self.span_ms], 30) - self._random.integers(-300, 900, 30)
            yield self.with_receipt([self._fought_over(STAMPED, _from_now(-ages), 0.2)])

    def unstamped(self) -> Batch:
        """Clears all that `stamped` has added."""
        return self.with_receipt([edges(CLEAR, _few_edges(STAMPED))])

    def event(self) -> Batch:
        """To be assumed."""
        count = int(self._random.integers(1, 5))
        triples = self._random.permutation(self._new_edges(4))[:count]
        triples[self._random.random(count) < 0.5, 2] &= 255
        changed = np.setdiff1d(triples[: self._random.integers(2), :2], CELEBRITIES)
        return join([edges(ADD, triples), self._features(changed)], self.width)

    def with_receipt(self, parts: list[Batch]) -> Batch:
        batch = super().with_receipt(parts)
        batch.time[-1] += LASTING_MS
        return batch

    def _fought_over(self, kind: int, times: np.ndarray, default_share: float) -> Batch:
        random = self._random
        op = random.choice([ADD, REMOVE, CLEAR], len(times), p=[0.55, 0.41, 0.04]).astype(np.uint8)
        is_default = random.random(len(times)) < np.where(op == ADD, default_share, 0.6)
        batch = edges(ADD, random.choice(_few_edges(kind), len(times)))
        return batch._replace(op=op, time=np.where(is_default, 0, times))

    def _edges(self, sources: np.ndarray, targets: np.ndarray, count: int) -> np.ndarray:
        triples, random = super()._edges(sources, targets, count), self._random
        spreads = random.choice([-500, -1.1 * self.span_ms, 2000], count, p=[0.6, 0.38, 0.02])
        triples[:, 2] |= _from_now((spreads * random.random(count)).astype(np.int64)) << 8
        return triples


def _few_edges(kind: int) -> np.ndarray:
    """Among vertices that are read often, with self loops and both orders of some pairs."""
    ends = np.concatenate([CELEBRITIES, HUBS[:8], CROWD[:40]])
    pairs = np.random.default_rng(kind).choice(ends, (40, 2))
    pairs = np.concatenate([pairs, pairs[:15, ::-1], pairs[:5, [0, 0]]])
    return np.column_stack([pairs, np.full(len(pairs), kind)])


def _from_now(offsets_ms: np.ndarray) -> np.ndarray:
    return np.asarray((time.time_ns() // 10**6 + offsets_ms) // STEP_MS * STEP_MS)
