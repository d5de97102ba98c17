"""The stand-in on a graph too large to hold: a map-reduce over its chunks, on one machine or many.

A hub's embedding needs the first layer of all its followers, and between them a few hubs have
nearly every buyer. But a buyer's first layer needs only its own edges and listings' features, which
its chunk knows. So one pass over the chunks gives, from scratch and in float64,

- for each listing that is asked for or next to a buyer that is: its buyers' features, aggregated;
- for each listing that is asked for: its buyers' first layers, aggregated.

Only those aggregates travel, to the first machine, which does the rest. No code is the engine's.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from graphtide.protocol.arrays import Float32s, Float64s, Int32s, Int64s
from graphtide_lab.checkers.oracle.older_models import SageLayer, read_sage
from graphtide_lab.checkers.sampling_oracle import sage
from graphtide_lab.checkers.sampling_oracle.edge_table import KIND_COUNT
from graphtide_lab.checkers.sampling_oracle.graph_slice import (
    GraphSlice,
    VertexSet,
    concerning,
    is_listing,
)
from graphtide_lab.checkers.sampling_oracle.sage import Totals, TotalsArrays, single_arcs
from graphtide_lab.compiled import compiled, will_need
from graphtide_lab.runners.fleet.team import Arrays, Team, join
from graphtide_lab.workloads.changes import Changes, concatenate, select
from graphtide_lab.workloads.marketplace import Marketplace
from graphtide_lab.workloads.numbering import LISTING_STRIDE

_EDGES_PER_LISTING = KIND_COUNT * LISTING_STRIDE  # divides an entry of the edge table


class SlicedOracle:
    """One machine's part. All members of the team make the same calls, in the same order."""

    def __init__(self, team: Team, model_bytes: bytes, market: Marketplace, numbers: int) -> None:
        self._first, self._second = sage.layers_of(read_sage(model_bytes))
        self._slice = GraphSlice(market, team.index, team.size, numbers)
        self._team = team
        self._market = market
        self._hidden_width = len(self._first.bias)
        self._pending, self._positions = concatenate([]), np.zeros(0, np.int64)

    def apply(self, changes: Changes) -> None:
        """Apply updates that concern this member, in order. All of them concern a lone one."""
        self._slice.apply(changes)

    def learn(self, changes: Changes, positions: Int64s) -> None:
        """Deal out this member's saved updates, each with its batch's position, for `advance`."""
        dealt = [
            (positions[rows], *select(changes, rows))
            for rows in concerning(changes, self._market, self._team.size)
        ]
        parts = self._team.exchange(dealt)
        positions = np.concatenate([part[0] for part in parts])
        changes = concatenate([Changes._make(part[1:]) for part in parts])
        order = np.argsort(positions, kind="stable")
        self._pending, self._positions = select(changes, order), positions[order]

    def advance(self, position: int) -> None:
        """Apply what has been learned, up to `position`."""
        count = int(np.searchsorted(self._positions, position, side="right"))
        rows = np.arange(len(self._positions))
        self._slice.apply(select(self._pending, rows[:count]))
        self._pending, self._positions = (
            select(self._pending, rows[count:]),
            self._positions[count:],
        )

    def embeddings(self, numbers: Int32s) -> Float64s | None:
        """For the first member, the embeddings of the vertices that all members have passed."""
        asked = VertexSet(numbers)
        self._slice.settle()
        buyers, hidden, edge_buyers, edge_listings = self._team.pool(*self._own_buyers(asked))
        near = VertexSet(np.append(edge_listings, numbers[is_listing(numbers)]))
        of_features, of_hidden = self._pass_over_slice(near, asked)
        features_parts = self._team.gather(*of_features.packed())
        hidden_parts = self._team.gather(*of_hidden.packed())
        if self._team.index:
            return None
        for features_part, hidden_part in zip(features_parts[1:], hidden_parts[1:], strict=True):
            of_features.merge(features_part)
            of_hidden.merge(hidden_part)

        features = self._slice.listing_features[near.numbers // LISTING_STRIDE]
        near_hidden = _apply(self._first, of_features.terms(features)).clip(0)
        arcs = single_arcs(near.find(edge_listings)[1], asked.find(edge_buyers)[1])
        of_hidden.include(near_hidden, arcs)
        known, known_hidden = join([(buyers, hidden), (near.numbers, near_hidden)])
        found, places = asked.find(known)
        own_hidden = known_hidden[found][np.argsort(places)]
        return _apply(self._second, of_hidden.terms(own_hidden))[asked.find(numbers)[1]]

    def _own_buyers(self, asked: VertexSet) -> Arrays:
        """The slice's buyers among them, their first layers, and the ends of their edges."""
        buyers = asked.numbers[~is_listing(asked.numbers)]
        chunks, rows = self._market.chunks_of(buyers)

        def of_chunk(number: int) -> Arrays:
            chunk, is_own = self._slice.make(number), chunks == number
            own, own_rows = buyers[is_own], rows[is_own]
            senders, listings = chunk.edges.edges(own_rows)
            totals = Totals(len(own), self._market.width)
            arcs = single_arcs(listings // LISTING_STRIDE, senders)
            totals.include(self._slice.listing_features, arcs)
            hidden = _apply(self._first, totals.terms(chunk.features[own_rows])).clip(0)
            return own, hidden, own[senders], listings

        nobody = buyers[:0], np.zeros((0, self._hidden_width)), buyers[:0], buyers[:0]
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            needed = np.intersect1d(chunks, self._slice.chunks).tolist()
            return join([nobody, *pool.map(of_chunk, needed)])

    def _pass_over_slice(self, near: VertexSet, asked: VertexSet) -> tuple[Totals, Totals]:
        """What the slice's buyers send: features to the `near`, first layers to the `asked`."""
        threads, features = len(os.sched_getaffinity(0)), self._slice.listing_features
        places = np.full((len(features), 2), -1, np.int32)
        for column, vertices in enumerate((near, asked)):
            listed = np.flatnonzero(is_listing(vertices.numbers))
            places[vertices.numbers[listed] // LISTING_STRIDE, column] = listed
        weights, bias = np.ascontiguousarray(self._first.weight.T), self._first.bias

        def pass_over(chunks: range) -> tuple[Totals, Totals]:
            of_features = Totals(len(near), self._market.width)
            of_hidden = Totals(len(asked), self._hidden_width)
            scratch = np.empty(3 * self._market.width), np.empty(self._hidden_width)
            for edges, own in map(self._slice.make, chunks):
                table, counts = edges.outgoing
                totals = of_features.arrays, of_hidden.arrays
                _send_rows(table, counts, own, features, places, weights, bias, *totals, *scratch)
            return of_features, of_hidden

        chunks = self._slice.chunks
        with ThreadPoolExecutor(threads) as pool:
            first, *others = pool.map(pass_over, (chunks[each::threads] for each in range(threads)))
        for other in others:
            for totals, part in zip(first, other, strict=True):
                totals.merge(part.packed())
        return first


def _apply(layer: SageLayer, terms: Float64s) -> Float64s:
    return np.asarray(np.einsum("vt,ot->vo", terms, layer.weight) + layer.bias)  # no BLAS threads


@compiled
def _gather(edges: Int32s, listing_features: Float32s, own: Float32s, terms: Float64s) -> None:
    sage.begin(terms, own)
    maxima = terms[len(own) :]
    for edge in edges:
        sage.include(listing_features[edge // _EDGES_PER_LISTING], 1.0, terms, maxima)


@compiled
def _send_rows(
    table: Int32s,
    counts: Int32s,
    buyer_features: Float32s,
    listing_features: Float32s,
    places: Int32s,
    weights: Float64s,
    bias: Float64s,
    of_features: TotalsArrays,
    of_hidden: TotalsArrays,
    terms: Float64s,
    hidden: Float64s,
) -> None:
    """Along these buyers' edges. `places` has each listing's in the two totals, or -1."""
    for buyer in range(len(counts)):
        edges, has_hidden = table[buyer, : counts[buyer]], False
        coming = min(buyer + 1, len(counts) - 1)
        for edge in table[coming, : counts[coming]]:
            will_need(listing_features, edge // _EDGES_PER_LISTING)
            will_need(places, edge // _EDGES_PER_LISTING)
        for edge in edges:
            listing = edge // _EDGES_PER_LISTING
            if places[listing, 0] >= 0:
                sage.send(buyer_features[buyer], 1, of_features, places[listing, 0])
            if places[listing, 1] >= 0:
                if not has_hidden:
                    _gather(edges, listing_features, buyer_features[buyer], terms)
                    sage.finish(terms, len(edges), weights, bias, 0.0, hidden)
                    has_hidden = True
                sage.send(hidden, 1, of_hidden, places[listing, 1])
