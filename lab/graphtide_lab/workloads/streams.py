"""Each writer's stream of updates, for each workload.

A writer stores no edges: it counts its turns, and `numbering` says what it removes and adds at
each. No two writers have the same edge, so removals are of edges that exist though writers never
talk to each other. Only `purge` needs more. A stream is a function of the scenario, the writer, and
the rising ticks that it is asked for. So the oracle needs no record of it, and asks for them again.
"""

from collections import deque

import numpy as np

from graphtide import Op
from graphtide.protocol.arrays import Int32s, Int64s
from graphtide_lab.workloads import giants, marketplace
from graphtide_lab.workloads.changes import (
    Changes,
    concatenate,
    edge_changes,
    shuffle,
    split,
    vertex_changes,
)
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.marketplace import Edges, Purpose
from graphtide_lab.workloads.numbering import LISTING_STRIDE, find_turns
from graphtide_lab.workloads.scenario import (
    FEATURE_FRACTION,
    SALE_FRACTION,
    SALE_TICKS,
    Scenario,
)

CELEBRITY_FRACTION = 0.10  # of all updates, besides what their popularity brings them

LARGE_TICKS_AT_ONCE = 10  # in a lean scenario: a batch by itself would cost three times as much

_SALTS = 1 << 62


class Stream:
    """The base stream, which is all of `steady` and `overload`."""

    def __init__(self, scenario: Scenario, writer: int) -> None:
        self._scenario = scenario
        self._market = scenario.market
        self._writer = writer
        self._random = scenario.random(Purpose.UPDATES, writer)
        self._salt = int(scenario.random(Purpose.TURNS).integers(_SALTS))  # the same for all
        self._own_edges = self._market.edge_count // scenario.writers
        self._turns = 0
        self._giants = giants.kept_apart(scenario)
        timetable = giants.timetable(scenario) if writer == 0 else []
        self._timetable = [change for change in timetable if change[1] not in self._giants]
        self._population = scenario.population(0)
        self._tick = -1
        is_even = scenario.is_lean and scenario.workload is not Workload.OVERLOAD
        self._ticks_at_once = LARGE_TICKS_AT_ONCE if is_even else 1
        self._made: deque[Changes] = deque()

    def batch(self, tick: int) -> Changes:
        """The writer's next batch, as of this tick, or of the earlier one that made it."""
        if not self._made:
            parts = self._parts(tick, self._scenario.batch_size(tick) * self._ticks_at_once)
            self._tick = tick
            self._made += split(shuffle(concatenate(parts), self._random), self._ticks_at_once)
        return self._made.popleft()

    def _parts(self, tick: int, size: int) -> list[Changes]:
        parts = [*self._arrivals(tick), *self._scheduled(tick), *self._events(tick, size)]
        parts.append(self._feature_changes(tick, size))
        room = max(0, size - sum(len(part.op) for part in parts))
        return [*parts, *self._churn(tick, (room + tick // self._ticks_at_once % 2) // 2)]

    def _events(self, tick: int, size: int) -> list[Changes]:
        """What a workload puts into a batch in place of ordinary edge changes."""
        return []

    def _scheduled(self, tick: int) -> list[Changes]:
        """The new features that are due by the timetable, unless they have writers of their own."""
        due = [vertex for at, vertex in self._timetable if self._tick < at <= tick]
        return [self._new_features(np.array(due, np.int32), self._random)] if due else []

    def _feature_changes(self, tick: int, size: int) -> Changes:
        vertices = self._changing(tick, size, 1, self._random)
        if not self._giants.isdisjoint(drawn := vertices.tolist()):
            vertices = np.array([each for each in drawn if each not in self._giants], np.int32)
        return self._new_features(vertices, self._random)

    def _changing(self, tick: int, size: int, writers: int, random: np.random.Generator) -> Int32s:
        """The vertices that get new features in so many writers' batches of this size."""
        count = writers * int(size * FEATURE_FRACTION + random.random())
        vertices = random.integers(self._scenario.population(tick), size=count, dtype=np.int32)
        if self._scenario.popular_edits:
            popular = random.binomial(count, self._scenario.popular_edits)
            edges = random.integers(self._market.edge_count, size=popular)
            vertices[:popular] = self._market.numbered_edges(edges).listings
        return vertices

    def _new_features(self, vertices: Int32s, random: np.random.Generator) -> Changes:
        features = random.standard_normal((len(vertices), self._market.width), np.float32)
        return vertex_changes(Op.SET_FEATURES, vertices, features)

    def _arrivals(self, tick: int) -> list[Changes]:
        """A new vertex comes with features and one edge, which it keeps."""
        first, self._population = self._population, self._scenario.population(tick + 1)
        if first == self._population:
            return []
        new = np.arange(first + self._writer, self._population, self._scenario.writers, dtype="i4")
        is_listing = new % LISTING_STRIDE == 0
        buyers, listings, kinds = self._new_edges(len(new))
        edges = Edges(np.where(is_listing, buyers, new), np.where(is_listing, new, listings), kinds)
        return [self._new_features(new, self._random), edge_changes(Op.ADD_EDGE, edges)]

    def _churn(self, tick: int, count: int) -> list[Changes]:
        """Remove `count` edges, and add as many. Where they expire, add twice as many instead."""
        if self._scenario.expires:
            return [edge_changes(Op.ADD_EDGE, self._new_edges(2 * count))]
        edges, own = self._market.edge_count, self._own_edges
        numbers = np.empty(min(count, own), np.int64)
        find_turns(edges, self._salt, (self._writer * own, own), self._turns, numbers)
        self._turns += len(numbers)
        return [
            edge_changes(Op.REMOVE_EDGE, self._market.numbered_edges(numbers, self._salt)),
            edge_changes(Op.ADD_EDGE, self._market.numbered_edges(numbers + edges, self._salt)),
        ]

    def _new_edges(self, count: int) -> Edges:
        """From uniformly drawn buyers to listings drawn by degree. Nobody counts on them."""
        numbers = self._random.integers(self._market.edge_count, _SALTS, count)
        return self._market.numbered_edges(numbers)


class _Crowd:
    """Edges that gather at a few vertices, and go in the order in which they came."""

    def __init__(self, market: marketplace.Marketplace, vertices: Int32s, salt: int) -> None:
        self._market = market
        self._vertices = vertices
        self._salt = salt
        self._gone = self._come = market.edge_count  # the numbers of edges

    def __len__(self) -> int:
        return self._come - self._gone

    def grow(self, count: int) -> Changes:
        self._come += count
        return edge_changes(Op.ADD_EDGE, self._edges(np.arange(self._come - count, self._come)))

    def shrink(self, most: int) -> Changes:
        first, self._gone = self._gone, min(self._gone + most, self._come)
        return edge_changes(Op.REMOVE_EDGE, self._edges(np.arange(first, self._gone)))

    def _edges(self, numbers: Int64s) -> Edges:
        buyers, _, kinds = self._market.numbered_edges(numbers, self._salt)
        listings = self._vertices[numbers % len(self._vertices)]
        return Edges(buyers, listings, marketplace.allowed_kinds(kinds, listings))


class CrowdStream(Stream):
    """A stream in which a crowd gathers round a few vertices, and then keeps turning over."""

    def __init__(self, scenario: Scenario, writer: int, vertices: Int32s, reach: float) -> None:
        """All writers' crowds stop growing at `reach` of all vertices, or the graph would."""
        super().__init__(scenario, writer)
        self._crowd = self._new_crowd(vertices)
        self._limit = reach * self._market.vertices / scenario.writers

    def _new_crowd(self, vertices: Int32s) -> _Crowd:
        return _Crowd(self._market, vertices, int(self._random.integers(_SALTS)))

    def _crowd_changes(self, count: int) -> list[Changes]:
        """`count` updates of the crowd: three in four are adds, up to the limit."""
        is_growing = len(self._crowd) < self._limit
        left = self._crowd.shrink(int(self._random.binomial(count, 0.25 if is_growing else 0.5)))
        return [left, self._crowd.grow(count - len(left.op))]


class CelebrityStream(CrowdStream):
    """Celebrities gain and lose followers. The timetable changes their features."""

    def __init__(self, scenario: Scenario, writer: int) -> None:
        super().__init__(scenario, writer, marketplace.celebrities(), reach=0.01)

    def _events(self, tick: int, size: int) -> list[Changes]:
        return self._crowd_changes(round(size * CELEBRITY_FRACTION))


class FlashSaleStream(CrowdStream):
    """Every writer piles onto the three vertices on sale. Past sales' edges drain away."""

    def __init__(self, scenario: Scenario, writer: int) -> None:
        super().__init__(scenario, writer, scenario.sale(0), reach=0.1)
        self._past: deque[_Crowd] = deque()

    def _events(self, tick: int, size: int) -> list[Changes]:
        if tick // SALE_TICKS > max(self._tick, 0) // SALE_TICKS:
            self._past.append(self._crowd)
            self._crowd = self._new_crowd(self._scenario.sale(tick // SALE_TICKS))
        parts = self._crowd_changes(round(size * SALE_FRACTION))
        if self._past:
            parts.append(self._past[0].shrink(size // 30))
            if not self._past[0]:
                self._past.popleft()
        return parts


class GiantStream:
    """One giant's new features, or its removal. It is asked only for its own ticks."""

    def __init__(self, scenario: Scenario, writer: int) -> None:
        self._vertex = np.array([giants.writers(scenario)[writer].vertex], np.int32)
        self._random = scenario.random(Purpose.UPDATES, writer)
        self._shape, self._removal = (
            (1, scenario.market.width),
            giants.writers(scenario)[writer].removal,
        )

    def batch(self, tick: int) -> Changes:
        if tick == self._removal:
            return vertex_changes(Op.REMOVE_VERTEX, self._vertex)
        features = self._random.standard_normal(self._shape, np.float32)
        return vertex_changes(Op.SET_FEATURES, self._vertex, features)
