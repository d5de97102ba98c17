"""One machine's slice of the graph, as its part of the oracle keeps it: without the edges.

A slice has some of the marketplace's chunks. It keeps every listing's features, and the updates
that concern its chunks. Whenever a chunk is needed it is made from the seed, and its updates are
applied in order. This counts on every edge running from a buyer to a listing.
"""

import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from graphtide import Op
from graphtide.protocol.arrays import Bools, Float32s, Int32s, Int64s
from graphtide_lab.checkers.edge_table import EdgeTable
from graphtide_lab.compiled import Threads
from graphtide_lab.workloads.changes import (
    Changes,
    concatenate,
    edge_changes,
    last_features,
    select,
)
from graphtide_lab.workloads.marketplace import Marketplace
from graphtide_lab.workloads.numbering import LISTING_STRIDE

_SIEVE_CELLS_PER_MEMBER = 16
_VERTICES_AT_ONCE = 20_000
_UPDATES_AT_ONCE = 16_000_000  # that are sorted by chunk; with fewer, each chunk has more pieces


class VertexSet:
    """Some vertices, in rising order, and a quick way to pick them out from many others."""

    def __init__(self, numbers: Int32s) -> None:
        self.numbers = np.unique(numbers)
        # One more than a multiple of the stride, or listings would crowd into a sixth of it.
        self._sieve = np.zeros(len(numbers) * _SIEVE_CELLS_PER_MEMBER * LISTING_STRIDE + 1, bool)
        self._sieve[numbers % len(self._sieve)] = True

    def __len__(self) -> int:
        return len(self.numbers)

    def find(self, numbers: Int32s) -> tuple[Int64s, Int64s]:
        """The indexes of those of `numbers` that are in the set, and their places in it."""
        likely = np.flatnonzero(self._sieve[numbers % len(self._sieve)])
        places = np.searchsorted(self.numbers[:-1], numbers[likely])
        is_there = self.numbers[places] == numbers[likely]
        return likely[is_there], places[is_there]


def is_listing(numbers: Int32s | Int64s) -> Bools:
    return np.asarray(numbers % LISTING_STRIDE == 0)


def concerning(changes: Changes, market: Marketplace, groups: int) -> list[Int64s]:
    """For each group of chunks, which are dealt in turn, which of the updates it must apply."""
    is_for_all = (changes.op >= Op.SET_FEATURES) & is_listing(changes.src)
    group_of = np.where(is_for_all, groups, market.chunks_of(changes.src)[0] % groups)
    group_of = group_of.astype(np.min_scalar_type(groups))  # small integers sort in one pass
    ends = np.cumsum(np.bincount(group_of, minlength=groups + 1))
    *own, common = np.split(np.argsort(group_of, kind="stable"), ends[:-1])
    return [np.sort(np.append(rows, common), kind="stable") for rows in own]


class Chunk(NamedTuple):
    """Some buyers as they are now, with a row for each, in the order of their numbers."""

    edges: EdgeTable
    features: Float32s


class GraphSlice:
    """The `index`-th of `slices`, with room for the vertices numbered below `numbers`."""

    def __init__(self, market: Marketplace, index: int, slices: int, numbers: int) -> None:
        self.chunks = range(index, market.chunks, slices)
        self._market = market
        self._numbers = numbers
        listings = np.arange(0, numbers, LISTING_STRIDE, dtype=np.int32)
        self.listing_features = _loaded_features(market, listings)  # in the order of their numbers
        self._updates: dict[int, list[Changes]] = {chunk: [] for chunk in self.chunks}
        self._unsorted: list[Changes] = []

    def apply(self, changes: Changes) -> None:
        """Take in updates that concern this slice, in order. Call `settle` after the last."""
        self._unsorted.append(changes)
        if sum(len(each.op) for each in self._unsorted) >= _UPDATES_AT_ONCE:
            self.settle()

    def settle(self) -> None:
        """Give the listings their features, and each chunk its updates."""
        changes, self._unsorted = concatenate(self._unsorted), []
        of_listing = (changes.op >= Op.SET_FEATURES) & is_listing(changes.src)
        last = last_features(select(changes, np.flatnonzero(of_listing)), self._market.width)
        self.listing_features[last[0] // LISTING_STRIDE] = last[1]
        changes = select(changes, np.flatnonzero(~of_listing | (changes.op == Op.REMOVE_VERTEX)))
        by_chunk = concerning(changes, self._market, self._market.chunks)
        parts = _selections(changes, [by_chunk[chunk] for chunk in self.chunks])
        for chunk, part in zip(self.chunks, parts, strict=True):
            self._updates[chunk].append(part)

    def make(self, chunk: int) -> Chunk:
        """Any thread may call it."""
        market, updates = self._market, concatenate(self._updates[chunk])
        buyers = market.chunk_buyers(chunk, self._numbers)
        edges, features = EdgeTable(len(buyers) + 1, Threads(1)), market.features_of(buyers)
        for changes in edge_changes(Op.ADD_EDGE, market.chunk_edges(chunk)), updates:
            # A listing's removal takes the spare last row as its own.
            rows = np.where(is_listing(changes.src), len(buyers), market.chunks_of(changes.src)[1])
            edges.apply(changes, rows)
        vertices, last = last_features(updates, market.width)
        is_buyer = ~is_listing(vertices)
        features[market.chunks_of(vertices[is_buyer])[1]] = last[is_buyer]
        return Chunk(edges, features)


def _selections(changes: Changes, selections: list[Int64s]) -> Iterator[Changes]:
    """As `select` for each, but in one pass."""
    op, src, dst, kind, features = select(changes, np.concatenate([np.zeros(0, int), *selections]))
    bounds = np.cumsum([0, *map(len, selections)])
    feature_bounds = np.searchsorted(np.flatnonzero(op == Op.SET_FEATURES), bounds)
    for rows, feature_rows in zip(pairwise(bounds), pairwise(feature_bounds), strict=True):
        some = slice(*rows)
        yield Changes(op[some], src[some], dst[some], kind[some], features[slice(*feature_rows)])


def _loaded_features(market: Marketplace, numbers: Int32s) -> Float32s:
    features = np.empty((len(numbers), market.width), np.float32)

    def fill(start: int) -> None:
        some = slice(start, start + _VERTICES_AT_ONCE)
        features[some] = market.features_of(numbers[some])

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(fill, range(0, len(numbers), _VERTICES_AT_ONCE)))
    return features
