"""What a worker shows to readers: the dataflow's published rows, and how fresh they are."""

import asyncio
import math

from graphtide.dataflow.worker import Worker
from graphtide.log.rollback import RolledBack
from graphtide.node.worker.freshness import Freshness, Lags, boot_time_s
from graphtide.protocol.histogram import Histogram

LAG_SAMPLE_INTERVAL_S = 0.25


class ServedView:
    """To be used on the event loop only. The read threads look at `fresh_until_s`.

    It shows nothing until the worker has all that was acknowledged before this process started.
    From then on it always shows something, marked stale where it must be.
    """

    def __init__(self) -> None:
        self.worker: Worker | None = None  # set once its snapshot is loaded
        self.is_withheld = False
        self.spare_bytes = 0  # that a dear read with `assuming` may take
        self.sampled_lags = Histogram()
        self._seen = 0  # the newest position that it knew of before it last asked
        self._freshness = Freshness()
        self.fresh_until_s = self._freshness.fresh_until_s  # follows each call here

    def show(self, worker: Worker) -> None:
        """Its snapshot has been loaded, and no read index has been asked for yet."""
        self.worker, self._seen = worker, worker.position

    def withhold(self, is_withheld: bool) -> None:
        """Whether its rows may be wrong, and must not be read. It keeps up all the same."""
        self.is_withheld = is_withheld
        self._freshness.withhold(is_withheld)

    @property
    def published(self) -> int | None:
        """The position that a read would be tagged with, or None if reads are not answered yet."""
        return self._if_caught_up(self.worker.published if self.worker else None)

    @property
    def computed(self) -> int | None:
        """The same, but also while the worker is ahead of the log, and shows nothing for that."""
        return self._if_caught_up(self.worker.computed if self.worker else None)

    def _if_caught_up(self, position: int | None) -> int | None:
        is_current = position is not None and self._freshness.has_caught_up(position)
        return position if is_current else None

    def lag_s(self) -> float:
        """How long ago the published rows provably lacked nothing; infinite if there are none."""
        position = self.published
        return math.inf if position is None else self._freshness.lag_s(position, boot_time_s())

    async def keep_sampling_lag(self) -> None:
        """For the metrics. Time without any rows counts as an infinite lag."""
        while True:
            await asyncio.sleep(LAG_SAMPLE_INTERVAL_S)
            self.sampled_lags.observe(self.lag_s())

    def lags(self, fetched: int) -> Lags:
        """`fetched` is the position up to which the worker has its share of the log."""
        lag_s, position = self.lag_s(), self.published
        has_nothing_to_do = position is not None and fetched <= position
        read_index_age_s = boot_time_s() - self._freshness.last_asked_s
        return Lags(lag_s, read_index_age_s, lag_s if has_nothing_to_do else 0.0)

    def expire_read_indexes(self) -> None:
        """This machine's clock has stood still since the last was asked for."""
        self._freshness.expire()

    def record_read_index(self, asked_s: float, position: int) -> float:
        """Take in the answer to a probe, and return how long after it to ask the next.

        Raises `RolledBack`, since the log's end never moves back.
        """
        if position < self._seen:
            raise RolledBack(f"it ends at position {position}, and not at {self._seen}")
        self._seen = max(position, self.published or 0)
        self._freshness.record(asked_s, position)
        return self._freshness.probe_interval_s(self.lag_s())
