"""What is read, and when: the marketplace's requests, and the benchmark's own probes."""

from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np

from graphtide.protocol.arrays import Bools, Int32s, Int64s
from graphtide_lab.compiled import compiled
from graphtide_lab.workloads import marketplace
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.marketplace import Purpose
from graphtide_lab.workloads.numbering import CELEBRITIES, LISTING_STRIDE, ZIPF_EXPONENT
from graphtide_lab.workloads.scenario import SALE_TICKS, TICKS_PER_SECOND, Scenario

BLOCK_SECONDS = 0.2
DRIFT_RANKS_PER_SECOND = 1
WATCHED_LISTINGS = 10
COPIES = 8  # the large rig is one of so many whole copies, and gets the reads of its ids
FLOOD_REQUEST_IDS = 1000

_LISTINGS_AT_ONCE = 1 << 16
_TOP = np.zeros(1, np.int32)


class Kind(NamedTuple):
    """A kind of request: its fraction of all ids read, and how many ids one has."""

    fraction: float
    fewest: int
    most: int


RANKING = Kind(0.85, 21, 501)
FRAUD = Kind(0.05, 1, 8)
UNIFORM = Kind(0.10, 1, 100)


class Request(msgspec.Struct, gc=False):
    due: float
    numbers: Int32s
    ids: Int64s


class Requests(msgspec.Struct):
    """Those of a block of time, in order. Objects for each would go cold before they were sent."""

    due: list[float]
    firsts: list[int]  # where each begins in the two arrays
    ends: list[int]
    numbers: Int32s
    ids: Int64s

    @classmethod
    def alike(cls, due: list[float], numbers: Int32s, ids: Int64s) -> "Requests":
        return cls(due, [0] * len(due), [len(ids)] * len(due), numbers, ids)

    def __iter__(self) -> Iterator[Request]:
        for due, first, end in zip(self.due, self.firsts, self.ends, strict=True):
            yield Request(due, self.numbers[first:end], self.ids[first:end])


class Slice(NamedTuple):
    """One of so many equal ranges of the hashed ids."""

    number: int
    of: int


OWN_SLICE = Slice(0, COPIES)
TAKEN_OVER = Slice(COPIES - 1, COPIES * (COPIES - 1))  # this copy's part of a failed one's


class _Readable:
    """The vertices whose reads come here: all, or on the large rig those of one slice."""

    def __init__(self, scenario: Scenario, ids: Slice) -> None:
        self._scenario = scenario
        self.copies = ids.of if scenario.is_large else 1
        self._is_wanted = np.arange(self.copies * scenario.copies) % self.copies == ids.number
        self._listings = np.zeros(0, np.int32)
        if scenario.is_large:
            end, step = scenario.market.vertices, _LISTINGS_AT_ONCE * LISTING_STRIDE
            runs = (
                np.arange(first, min(first + step, end), LISTING_STRIDE, dtype=np.int32)
                for first in range(0, end, step)
            )
            self._listings = np.concatenate([self.among(run) for run in runs])

    def among(self, numbers: Int32s) -> Int32s:
        if self.copies == 1:
            return numbers
        scenario, kept = self._scenario, np.empty_like(numbers)
        hashed = scenario.market.ids(numbers), scenario.partitioner.multipliers
        return kept[: _keep_wanted(numbers, *hashed, self._is_wanted, kept)]

    def drawn(self, draw: Callable[[int], Int32s], count: int) -> Int32s:
        """So many of what `draw(n)` draws n of."""
        found = np.zeros(0, np.int32)
        while len(found) < count:
            found = np.append(found, self.among(draw((count - len(found)) * self.copies)))
        return found[:count]

    def listings_near(self, ranks: Int32s) -> Int32s:
        """For each rank by degree, a listing with about that rank."""
        if self.copies == 1:
            return ranks * LISTING_STRIDE
        places = ranks * (len(self._listings) / self._scenario.market.listings)
        return self._listings.take(places.astype(np.int64))


@compiled
def _keep_wanted(
    numbers: Int32s, ids: Int64s, multipliers: tuple[np.uint64, ...], is_wanted: Bools, kept: Int32s
) -> int:
    """Those whose ids are in the wanted ranges, as `Partitioner.owners` has them. Says how many."""
    count, half = 0, np.uint64(32)
    for row in range(len(ids)):
        bits = np.uint64(ids[row]) * multipliers[0]
        bits = (bits ^ bits >> half) * multipliers[1]
        bits = (bits ^ bits >> half) * multipliers[2]
        kept[np.uint64(count)] = numbers[row]
        count += is_wanted[(bits >> half) * np.uint64(len(is_wanted)) >> half]
    return count


def shopper_requests(
    scenario: Scenario,
    reader: int,
    readers: int,
    recent_parties: Callable[[], Int32s],
    ids: Slice = OWN_SLICE,
) -> Iterator[Requests]:
    """One reader's part of the base reads, a block of time at a time. Arrivals are Poisson."""
    market, readable = scenario.market, _Readable(scenario, ids)
    random = scenario.random(Purpose.READS, reader)

    def draw_sizes(kind: Kind, tick: int) -> Int64s:
        ids_per_block = scenario.rates_at(tick).ids / readers * BLOCK_SECONDS
        count = random.poisson(ids_per_block * kind.fraction * 2 / (kind.fewest + kind.most))
        return random.integers(kind.fewest, kind.most + 1, count)

    def draw_parties(count: int) -> Int32s:
        parties = readable.among(random.choice(recent_parties(), count * readable.copies))
        top = readable.listings_near(_TOP)  # before the first write, there may be no parties
        return np.resize(parties if len(parties) else top, count)

    def block(start: float) -> Requests:
        population = scenario.population(tick := round(start * TICKS_PER_SECOND))
        ranking, fraud, uniform = (draw_sizes(kind, tick) for kind in (RANKING, FRAUD, UNIFORM))
        ranked = readable.listings_near(_popular(random, market.listings, start, ranking.sum()))
        buyers = partial(marketplace.draw_buyers, random, population)
        ranked[ranking.cumsum() - ranking] = readable.drawn(buyers, len(ranking))
        anyone = readable.drawn(lambda n: random.integers(0, population, n, "i4"), uniform.sum())
        numbers = np.concatenate([ranked, draw_parties(fraud.sum()), anyone])
        sizes = np.concatenate([ranking, fraud, uniform])
        if scenario.flood:
            numbers, sizes = _dealt(numbers, max(1, len(numbers) // FLOOD_REQUEST_IDS))
        ids = market.ids(numbers)
        times = start + random.random(len(sizes)) * BLOCK_SECONDS
        order = np.argsort(times)
        ends = sizes.cumsum()[order]
        columns = times[order].tolist(), (ends - sizes[order]).tolist(), ends.tolist()
        return Requests(*columns, numbers, ids)

    return map(block, _block_starts(scenario))


def probe_requests(scenario: Scenario, partitions: range, every_s: float) -> Iterator[Requests]:
    """A vertex of each of the partitions. Whoever has the first also watches the `landmarks`."""
    market, one_of_each = scenario.market, one_of_each_partition(scenario)
    for start in _block_starts(scenario):
        numbers = one_of_each[partitions]
        if 0 in partitions:
            numbers = np.append(numbers, landmarks(scenario, int(start * TICKS_PER_SECOND)))
        steps = range(round(BLOCK_SECONDS / every_s))
        yield Requests.alike(
            [start + step * every_s for step in steps], numbers, market.ids(numbers)
        )


def one_of_each_partition(scenario: Scenario) -> Int32s:
    """Vertices of the loaded graph, in the order of their partitions."""
    market = scenario.market
    last = np.arange(market.vertices - 48 * scenario.workers, market.vertices, dtype=np.int32)
    owners = scenario.partitioner.owners(market.ids(last), scenario.workers)
    return last[np.unique(owners, return_index=True)[1]]


def landmarks(scenario: Scenario, tick: int) -> Int32s:
    """The celebrities, the top listings, and whatever is on sale at this tick."""
    hubs = np.arange(CELEBRITIES + WATCHED_LISTINGS, dtype=np.int32) * LISTING_STRIDE
    if scenario.workload is Workload.FLASH_SALE:
        return np.append(hubs, scenario.sale(tick // SALE_TICKS))
    return hubs


def every_landmark(scenario: Scenario) -> Int32s:
    """Those of any tick, in rising order."""
    ticks = range(0, scenario.ticks, SALE_TICKS)
    return np.unique(np.concatenate([landmarks(scenario, tick) for tick in ticks]))


def followers_and_others(scenario: Scenario, random: np.random.Generator, count: int) -> Int32s:
    """Half had an edge to a landmark in the loaded graph, and half are drawn from all vertices."""
    market, hubs = scenario.market, every_landmark(scenario)
    hubs = random.choice(hubs[hubs < market.vertices], count // 2)
    edges = market.first_edges(hubs) + random.integers(market.degrees(hubs))
    anyone = random.integers(scenario.population(scenario.ticks), size=count // 2, dtype=np.int32)
    return np.append(market.numbered_edges(edges).buyers, anyone)


def _dealt(numbers: Int32s, requests: int) -> tuple[Int32s, Int64s]:
    """Among equal requests, so that each has some of every kind. Returns their sizes too."""
    size = len(numbers) // requests
    dealt = numbers[: size * requests].reshape(size, requests).T.ravel()
    return dealt, np.full(requests if size else 0, size)


def _block_starts(scenario: Scenario) -> list[float]:
    return [block * BLOCK_SECONDS for block in range(round(scenario.total_seconds / BLOCK_SECONDS))]


def _popular(random: np.random.Generator, listings: int, seconds: float, count: int) -> Int32s:
    """Zipf ranks. Cold listings keep coming in at the top, and push all the others down."""
    power = 1 - ZIPF_EXPONENT
    mass = random.uniform(0.5**power, (listings + 0.5) ** power, count)
    ranks: Int32s = (mass ** (1 / power) - 0.5).astype(np.int32).clip(0, listings - 1)
    ranks -= int(seconds * DRIFT_RANKS_PER_SECOND) % listings
    ranks += ranks >> 31 & listings  # a remainder would take longer than all the rest
    return ranks
