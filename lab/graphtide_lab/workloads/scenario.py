"""What happens when: the workloads, their rates, and the timetable that all processes share.

Time goes in *ticks* of 20 ms from the start of the load. Each writer sends one batch a tick.
"""

import math
from dataclasses import dataclass, replace
from datetime import timedelta
from pathlib import Path
from typing import NamedTuple

import numpy as np

from graphtide.model.files import stand_in
from graphtide.protocol.arrays import Int32s
from graphtide.protocol.keep import Keep
from graphtide.protocol.partition import UNKEYED, Partitioner
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.marketplace import Marketplace, Purpose
from graphtide_lab.workloads.numbering import CELEBRITIES, LISTING_STRIDE

TICKS_PER_SECOND = 50
TICK_MS = 1000 // TICKS_PER_SECOND
SHARE_UPDATES_PER_SECOND = 1_500
SHARE_READS_PER_SECOND = 40_000
SHARE_ARRIVALS_PER_SECOND = 15
SALE_TICKS = 15 * TICKS_PER_SECOND
SALE_VERTICES = 3
SALE_FRACTION = 0.40  # of all updates
FEATURE_FRACTION = 0.12
LARGE_SHARES_PER_WRITER = 10

_TICKS_FOR_THE_CLOCK = 5
_FLOOD_WRITERS, _FLOOD_SAMPLES = 8, 2
_MOST_SAMPLES = 80  # each costs the oracle a pass over the whole graph
_MOST_SHARES_OFTEN_SAMPLED = 250  # on one machine, where a pass over more takes up to a minute
_CANDIDATES_PER_WORKER = 48  # so many ids all but surely include three of any one partition


class Rates(NamedTuple):
    """For each second, of all clients together."""

    updates: float
    ids: float


@dataclass(frozen=True)
class Scenario:
    """One run's traffic: a warm-up, `seconds` that are measured, then any time for recovery."""

    workload: Workload
    market: Marketplace
    workers: int
    updates_per_second: float  # of all writers together
    reads_per_second: float  # ids, of all readers together
    seconds: float = 60.0
    warm_up_seconds: float = 3.0
    recovery_seconds: float = 0.0  # at the base rate
    newcomers: int = 0  # the numbers that earlier runs on the same cluster have used up
    celebrity_changes_at: tuple[float, ...] = ()  # seconds at which they get features, by turns
    celebrity_removed_at: float | None = None  # the first one, by its own writer
    partitioner: Partitioner = UNKEYED  # the cluster's, by which sales and probes are aimed
    model_file: str | None = None  # to serve in place of the stand-in
    latest: int | None = None  # the stand-in's. The market must then have times
    # If edges expire at some age, none is removed. The first writer moves a manual clock.
    within_ms: int = 0
    popular_edits: float = 0.0  # the part of all new features that go to listings drawn by degree
    # The large rig's traffic: fewer writers, reads within an eighth of the ids, a purge that needs
    # no search, and giants' features from writers of their own.
    is_large: bool = False
    copies: int = 1  # there. Each is the home of a part of that eighth
    slowdown: float = 1.0  # the rates have been divided by it, and giants get so much more time
    is_on_fleet: bool = False
    assumed_per_second: float = 0.0  # reads that each assume one new edge
    calm_rate: float | None = None  # updates/s before and after an overload, if not the base rate
    # The rates of each second, in place of all those above. To reach several times a worker's
    # capacity with few cores, requests are large. The graph is made from its seed, and sampled.
    flood: tuple[Rates, ...] = ()

    @property
    def expires(self) -> bool:
        return self.within_ms > 0

    @property
    def is_lean(self) -> bool:
        """Whether giants have writers of their own, and batches are cheap to make.

        A purge that searches follows every writer's changes of features, one tick at a time.
        """
        return self.is_large or (self.is_on_fleet and self.workload is not Workload.PURGE)

    @property
    def writers(self) -> int:
        """How many send a batch every tick."""
        if self.flood:
            return _FLOOD_WRITERS
        return math.ceil(self.market.shares / (LARGE_SHARES_PER_WRITER if self.is_large else 1))

    @property
    def measured_until(self) -> float:
        return self.warm_up_seconds + self.seconds

    @property
    def total_seconds(self) -> float:
        return self.measured_until + self.recovery_seconds

    @property
    def ticks(self) -> int:
        return round(self.total_seconds * TICKS_PER_SECOND)

    @property
    def samples(self) -> int:
        """At how many moments live answers are kept for the oracle."""
        if self.flood:
            return _FLOOD_SAMPLES
        if self.is_large and self.market.shares > _MOST_SHARES_OFTEN_SAMPLED:
            return max(1, int(self.seconds) // 60)
        return min(max(8, int(self.seconds) // 30), _MOST_SAMPLES)

    def model(self) -> bytes:
        """The contents of the model's file."""
        if self.model_file:
            return Path(self.model_file).read_bytes()
        within = timedelta(milliseconds=self.within_ms) if self.expires else None
        keep = Keep(within, self.latest) if self.market.has_times else None
        return stand_in(self.market.width, keep=keep)

    def expiring(self, within_ms: int = 0) -> "Scenario":
        """By default, with the `within` at which as many edges expire as arrive."""
        arriving = (1 - FEATURE_FRACTION) * self.updates_per_second
        balanced_ms = round(1000 * self.market.edge_count / arriving)
        history_ms = min(within_ms or balanced_ms, self.market.history_ms)
        market = replace(self.market, has_times=True, history_ms=history_ms)
        return replace(self, market=market, within_ms=within_ms or history_ms)

    def moves_clock(self, writer: int, tick: int) -> bool:
        """Whether the writer then advances it to the tick's time."""
        return self.expires and writer == 0 and tick % _TICKS_FOR_THE_CLOCK == 0

    def random(self, purpose: Purpose, *keys: int) -> np.random.Generator:
        """A random stream that every process can make again, and that no earlier run has had."""
        return self.market.random(purpose, *keys, self.newcomers)

    def tick_at(self, fraction: float) -> int:
        """The tick at which this fraction of the measured time has gone by."""
        return round((self.warm_up_seconds + fraction * self.seconds) * TICKS_PER_SECOND)

    def is_recovery(self, tick: int) -> bool:
        return tick >= self.tick_at(1)

    def batch_size(self, tick: int) -> int:
        """How many updates each writer sends at this tick."""
        return max(1, round(self.rates_at(tick).updates / self.writers / TICKS_PER_SECOND))

    def rates_at(self, tick: int) -> Rates:
        if self.flood:
            return self.flood[tick // TICKS_PER_SECOND]
        updates = self.updates_per_second
        is_calm_before = self.workload is Workload.OVERLOAD and tick < self.tick_at(0)
        if is_calm_before or self.is_recovery(tick):
            updates = min(updates, self.calm_rate or SHARE_UPDATES_PER_SECOND * self.market.shares)
        return Rates(updates, self.reads_per_second)

    def population(self, tick: int) -> int:
        """How many vertices have arrived before this tick. They have the lowest numbers."""
        arrivals = tick * SHARE_ARRIVALS_PER_SECOND // TICKS_PER_SECOND
        return self.market.vertices + self.newcomers + arrivals * self.market.shares

    @property
    def numbers(self) -> int:
        """A bound on every vertex number of the run."""
        return self._first_unborn(math.ceil(self.ticks / SALE_TICKS))

    def sale(self, index: int) -> Int32s:
        """The three vertices, all of one partition, of the `index`-th flash sale.

        Sales take turns: popular listings, then the coldest ones, then brand-new ones.
        """
        random = self.random(Purpose.SALES, index)
        steps = np.arange(_CANDIDATES_PER_WORKER * self.workers, dtype=np.int32)
        popular = (CELEBRITIES + steps) * LISTING_STRIDE
        cold = (self.market.listings - 1 - steps) * LISTING_STRIDE
        unborn = self._first_unborn(index) + steps * LISTING_STRIDE
        candidates = (popular, cold, unborn)[index % 3]
        partitions = self.partitioner.owners(self.market.ids(candidates), self.workers)
        together = candidates[partitions == random.integers(self.workers)]
        return random.choice(together, SALE_VERTICES, replace=False)

    def _first_unborn(self, sale: int) -> int:
        listings = math.ceil(self.population(self.ticks) / LISTING_STRIDE)
        return (listings + sale * _CANDIDATES_PER_WORKER * self.workers) * LISTING_STRIDE
