"""The `purge` workload: removals take the holders of maxima, and two hubs lose everything.

There are two ways to know who holds a maximum. Searching the lists suits a small graph, which a run
turns over many times. Sweeping suits a large one, whose lists no few cores could search.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from graphtide import InvalidInput, Op
from graphtide.protocol.arrays import Bools, Int32s, Int64s
from graphtide_lab.workloads import marketplace
from graphtide_lab.workloads.changes import Changes, edge_changes, vertex_changes
from graphtide_lab.workloads.marketplace import Edges, Purpose
from graphtide_lab.workloads.maxima import find_holders
from graphtide_lab.workloads.scenario import FEATURE_FRACTION, TICKS_PER_SECOND, Scenario
from graphtide_lab.workloads.streams import Stream

PURGED_SELLER = marketplace.listing_of_rank(10)
PURGED_CELEBRITY = 0
EXODUS_TICKS = 5 * TICKS_PER_SECOND  # how long the seller takes to lose everyone

_MOST_SWEPT = 0.75  # of the buyers
_SWEEP_MARGIN = 1.25  # for the purged hubs' edges, which do not count, and for chance
_BUYERS_SAMPLED = 200_000  # to find the level that a sweep ends at


class _Purge(Stream):
    """What both kinds share: the two hubs' ends."""

    def _parts(self, tick: int, size: int) -> list[Changes]:
        parts = []
        if (first_tick := self._scenario.tick_at(1 / 3)) <= tick:  # on top of the rate
            last_tick = min(first_tick + EXODUS_TICKS, self._scenario.tick_at(2 / 3))
            turns_left = max(1, (last_tick - tick) // self._ticks_at_once)
            parts.append(edge_changes(Op.REMOVE_EDGE, self._exodus(turns_left)))
        if self._tick < self._scenario.tick_at(2 / 3) <= tick:
            self._forget_celebrity()
            if self._writer == 0:
                parts.append(vertex_changes(Op.REMOVE_VERTEX, np.array([PURGED_CELEBRITY], "i4")))
        return [*parts, *super()._parts(tick, size)]

    def _exodus(self, ticks_left: int) -> Edges:
        """This tick's part of the edges that the seller still has."""
        raise NotImplementedError

    def _forget_celebrity(self) -> None:
        """Remove no more of its edges."""
        raise NotImplementedError

    def _new_edges(self, count: int) -> Edges:
        edges = super()._new_edges(count)
        edges.listings[_is_purged(edges.listings)] = marketplace.listing_of_rank(1)
        return edges


class SearchingPurge(_Purge):
    """A writer keeps its share's edges in *slots*, and searches them for the holders.

    Each add goes to a listing that lost an edge, so degrees stay as they are, and slots stay
    grouped by listing. To know who holds a maximum, a writer follows all writers' features,
    as the codes that pick them from the market's tables.
    """

    def __init__(self, scenario: Scenario, writer: int) -> None:
        super().__init__(scenario, writer)
        market = self._market
        self._slots = market.edges(writer)
        self._own, degrees = market.holding(writer)
        self._ends = np.cumsum(degrees)  # of each own listing's slots
        self._starts = self._ends - degrees
        self._rested_at = np.zeros(len(degrees), np.int64)  # the tick from which it is a target
        self._codes = np.arange(scenario.numbers)
        for codes in np.array_split(self._codes, 10 * market.shares):
            codes[:] = market.ids(codes)
        self._tables = marketplace.feature_tables(market), np.empty(market.width, np.float32)

    def _feature_changes(self, tick: int, size: int) -> Changes:
        """Every writer makes the same draw for all, follows it, and sends its own part."""
        random, writers = self._scenario.random(Purpose.FEATURE_CHANGES, tick), self._market.shares
        vertices = self._changing(tick, size, writers, random)
        self._codes[vertices] = random.integers(2**63, size=len(vertices))
        own = vertices[self._writer :: writers]
        return vertex_changes(Op.SET_FEATURES, own, self._market.features_from(self._codes[own]))

    def _churn(self, tick: int, count: int) -> list[Changes]:
        slots = np.zeros(0, np.int64)
        while len(slots) < count and len(targets := self._targets(tick, count - len(slots))):
            shape = (len(targets), self._market.width)
            maxima, holders = np.empty(shape, np.float32), np.empty(shape, np.int64)
            lists = (self._starts[targets], self._ends[targets], self._slots.buyers)
            find_holders(*lists, self._codes, *self._tables, maxima, holders)
            slots = np.append(slots, _first_of_each(holders.ravel()))[:count]
        old, drawn = _take(self._slots, slots), self._new_edges(len(slots))
        self._slots.buyers[slots] = drawn.buyers
        self._slots.kinds[slots] = marketplace.allowed_kinds(drawn.kinds, old.listings)
        new = _take(self._slots, slots)
        return [edge_changes(Op.REMOVE_EDGE, old), edge_changes(Op.ADD_EDGE, new)]

    def _targets(self, tick: int, holders: int) -> Int64s:
        """Own listings, by popularity, with about so many holders between them.

        Each then rests for a second, which bounds the search by a pass over all edges a second.
        """
        slots = self._random.integers(len(self._slots.kinds), size=holders + 64)
        drawn = np.searchsorted(self._own, self._slots.listings[slots])
        drawn = drawn[(self._rested_at[drawn] <= tick) & (self._starts[drawn] < self._ends[drawn])]
        targets = _first_of_each(drawn)[: 1 + 5 * holders // (4 * self._market.width)]
        self._rested_at[targets] = tick + TICKS_PER_SECOND
        return targets

    def _exodus(self, ticks_left: int) -> Edges:
        if (index := self._own_index(PURGED_SELLER)) is None:
            return _take(self._slots, slice(0))
        end = self._ends[index]
        self._ends[index] -= (end - self._starts[index]) // ticks_left
        return _take(self._slots, slice(self._ends[index], end))

    def _forget_celebrity(self) -> None:
        if (index := self._own_index(PURGED_CELEBRITY)) is not None:
            self._ends[index] = self._starts[index]

    def _own_index(self, listing: int) -> int | None:
        index = int(np.searchsorted(self._own, listing))
        return index if self._own[index] == listing else None


class SweepingPurge(_Purge):
    """Buyers lose all their edges, in falling order of their highest feature.

    Whoever has the highest value left in the graph holds that maximum at every one of its listings.
    So that nobody overtakes them, new edges and new features stay below the level at which the
    sweep will end, and buyers above it keep their features. Each writer sweeps chunks of its own.
    """

    def __init__(self, scenario: Scenario, writer: int) -> None:
        super().__init__(scenario, writer)
        market = self._market
        self._level = sweep_level(scenario)
        parts = list(map(self._doomed, range(writer, market.chunks, scenario.writers)))
        heights, *columns = map(np.concatenate, zip(*parts, strict=True))
        self._plan = _take(Edges(*columns), np.argsort(-heights, kind="stable"))
        seller = np.array(PURGED_SELLER, np.int32)
        first, degree = int(market.first_edges(seller)), int(market.degrees(seller))
        self._leaving = range(first + writer, first + degree, scenario.writers)

    def _doomed(self, chunk: int) -> tuple[NDArray[Any], ...]:
        """The chunk's edges that the sweep may take, each with its buyer's highest feature."""
        market, edges = self._market, self._market.chunk_edges(chunk)
        heights = market.features_of(market.chunk_buyers(chunk, market.vertices)).max(axis=1)
        heights = heights[market.chunks_of(edges.buyers)[1]]
        rows = np.flatnonzero((heights > self._level) & (edges.listings != PURGED_SELLER))
        return heights[rows], *_take(edges, rows)

    def _is_spared(self, vertices: Int32s) -> Bools:
        return np.asarray(self._market.features_of(vertices).max(axis=1) <= self._level)

    def _changing(self, tick: int, size: int, writers: int, random: np.random.Generator) -> Int32s:
        vertices = super()._changing(tick, size, writers, random)
        return np.asarray(vertices[self._is_spared(vertices)])

    def _new_features(self, vertices: Int32s, random: np.random.Generator) -> Changes:
        changes = super()._new_features(vertices, random)
        np.minimum(changes.features, self._level, out=changes.features)
        return changes

    def _new_edges(self, count: int) -> Edges:
        edges, rows = super()._new_edges(count), np.arange(count)
        while len(rows := rows[~self._is_spared(edges.buyers[rows])]):
            edges.buyers[rows] = marketplace.draw_buyers(self._random, self._population, len(rows))
        return edges

    def _churn(self, tick: int, count: int) -> list[Changes]:
        old, self._plan = _take(self._plan, slice(count)), _take(self._plan, slice(count, None))
        return [
            edge_changes(Op.REMOVE_EDGE, old),
            edge_changes(Op.ADD_EDGE, self._new_edges(count)),
        ]

    def _exodus(self, ticks_left: int) -> Edges:
        count = len(self._leaving) // ticks_left
        now, self._leaving = self._leaving[:count], self._leaving[count:]
        return self._market.numbered_edges(np.arange(now.start, now.stop, now.step)[:count])

    def _forget_celebrity(self) -> None:
        self._plan = _take(self._plan, np.flatnonzero(self._plan.listings != PURGED_CELEBRITY))


def sweep_level(scenario: Scenario) -> np.float32:
    """Buyers with a feature above it have edges enough for the run. Refuses a run too long."""
    market = scenario.market
    removals = scenario.updates_per_second * scenario.total_seconds * (1 - FEATURE_FRACTION) / 2
    fraction = _SWEEP_MARGIN * removals / market.edge_count
    if fraction > _MOST_SWEPT:
        seconds = math.floor(scenario.total_seconds * _MOST_SWEPT / fraction)
        raise InvalidInput(f"on the large rig, this graph has edges for a purge of {seconds} s")
    sample = market.features_of(np.arange(min(_BUYERS_SAMPLED, market.vertices)))
    return np.float32(np.quantile(sample.max(axis=1), 1 - fraction))


def _is_purged(listings: Int32s) -> Bools:
    return np.asarray((listings == PURGED_SELLER) | (listings == PURGED_CELEBRITY))


def _first_of_each(values: NDArray[Any]) -> NDArray[Any]:
    return values[np.sort(np.unique(values, return_index=True)[1])]


def _take(edges: Edges, which: Int64s | slice) -> Edges:
    return Edges._make(column[which] for column in edges)
