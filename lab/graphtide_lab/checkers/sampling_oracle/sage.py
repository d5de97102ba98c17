"""The stand-in's arithmetic, compiled: layers of GraphSAGE with mean and max, in float64.

A layer's *terms* for a vertex are its neighbours' means, their maxima, and its own input. They are
gathered either for one vertex at a time (`begin`, `include`, `finish`), or for many, in `Totals`.
"""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.protocol.arrays import Bools, Float64s, Floats, Int32s, Int64s
from graphtide_lab.checkers.oracle.older_models import Sage, SageLayer
from graphtide_lab.checkers.sampling_oracle.edge_table import KIND_COUNT, Outgoing
from graphtide_lab.checkers.sampling_oracle.held_graph import HeldGraph, Incoming
from graphtide_lab.compiled import AHEAD, BLOCK, compiled, is_turn, will_need

Arcs = tuple[NDArray[Any], NDArray[Any], Int32s]  # from where, to where, and how many copies
TotalsArrays = tuple[Int64s, Float64s, Float64s]


class Totals:
    """The count, the sum and the maximum of the rows sent to each of some vertices."""

    def __init__(self, vertices: int, width: int) -> None:
        self._counts = np.zeros(vertices, np.int64)
        self._sums = np.zeros((vertices, width))
        self.maxima = np.full((vertices, width), -np.inf)
        self.arrays = self._counts, self._sums, self.maxima

    def include(self, rows: Floats, arcs: Arcs) -> "Totals":
        """The arcs lead from places in `rows` to places here."""
        senders, places, copies = arcs
        _send_all(rows, senders.astype(np.int64), places.astype(np.int64), copies, self.arrays)
        return self

    def packed(self) -> tuple[NDArray[Any], ...]:
        """For `merge`. It leaves out the vertices that were sent nothing."""
        places = np.flatnonzero(self._counts)
        return places, self._counts[places], self._sums[places], self.maxima[places]

    def merge(self, packed: Sequence[NDArray[Any]]) -> None:
        places, counts, sums, maxima = packed
        self._counts[places] += counts
        self._sums[places] += sums
        self.maxima[places] = np.maximum(self.maxima[places], maxima)

    def terms(self, own: Floats) -> Float64s:
        counts = self._counts[:, None]
        means, maxima = self._sums / np.maximum(counts, 1), np.where(counts > 0, self.maxima, 0)
        return np.hstack([means, maxima, own])


class Measured(NamedTuple):
    """Embeddings, with what went into each."""

    embeddings: Float64s
    largest_feature: Float64s
    largest_magnitude: Float64s


def layers_of(model: Sage) -> list[SageLayer]:
    if model.aggregators != ["mean", "max"]:
        raise ValueError("only the aggregators mean and max are compiled, in that order")
    return model.layers


def single_arcs(senders: NDArray[Any], receivers: NDArray[Any]) -> Arcs:
    return senders, receivers, np.ones(len(senders), np.int32)


def embed_by_arcs(
    layers: list[SageLayer],
    features: Floats,
    wanted: NDArray[Any],
    arcs_into: Callable[[Bools], Arcs],
) -> Measured:
    """Each layer is computed only where it is needed. `arcs_into` is asked about those vertices."""
    needed = [np.zeros(len(features), bool)]
    needed[0][wanted] = True
    arcs = [arcs_into(needed[0])]
    for _ in layers[1:]:
        needed.insert(0, needed[0].copy())
        needed[0][arcs[0][0]] = True
        arcs.insert(0, arcs_into(needed[0]))
    rows, places = features, np.arange(len(features))
    largest = np.maximum(rows.max(axis=1), -rows.min(axis=1))[:, None] * np.ones(2)
    for layer, is_needed, (senders, receivers, copies) in zip(layers, needed, arcs, strict=True):
        own, senders, places = places[is_needed], places[senders], np.cumsum(is_needed) - 1
        into = senders, places[receivers], copies
        terms = Totals(len(own), rows.shape[1]).include(rows, into).terms(rows[own])
        outputs = terms @ layer.weight.T + layer.bias
        largest = np.maximum(largest[own], Totals(len(own), 2).include(largest, into).maxima)
        largest[:, 1] = np.maximum(largest[:, 1], np.abs(outputs).max(axis=1))
        rows = np.maximum(outputs, 0)
    return Measured(outputs[places[wanted]], *largest[places[wanted]].T)


def embed_whole(layers: list[SageLayer], graph: HeldGraph, wanted: Int32s) -> Float64s:
    """Each layer but the last is computed for every vertex, on many cores."""
    edges = graph.edges.outgoing, graph.incoming()

    def convolve(layer: SageLayer, inputs: Floats, vertices: Int32s, floor: float) -> Float64s:
        outputs = np.empty((len(vertices), len(layer.bias)))
        scratch = np.empty((graph.threads.count, layer.weight.shape[1] + BLOCK))
        model = np.ascontiguousarray(layer.weight.T), layer.bias, floor
        graph.threads.run(_convolve, *edges, inputs, *model, vertices, scratch, outputs)
        return outputs

    rows: Floats = graph.features
    for layer in layers[:-1]:
        rows = convolve(layer, rows, np.arange(len(rows), dtype=np.int32), floor=0.0)
    distinct, places = np.unique(wanted, return_inverse=True)
    return convolve(layers[-1], rows, distinct, floor=-np.inf)[places]


@compiled
def begin(terms: Float64s, own: NDArray[Any]) -> None:
    width = len(own)
    sums, maxima, rest = terms[:width], terms[width:], terms[2 * width :]
    for column in range(width):
        sums[column], maxima[column], rest[column] = 0.0, -np.inf, own[column]


@compiled
def include(row: NDArray[Any], copies: float, sums: Float64s, maxima: Float64s) -> None:
    for column in range(len(row)):
        value = np.float64(row[column])
        sums[column] += copies * value
        maxima[column] = value if value > maxima[column] else maxima[column]


@compiled
def finish(
    terms: Float64s, degree: int, weights: Float64s, bias: Float64s, floor: float, output: Float64s
) -> None:
    """output = max(floor, terms @ weights + bias), once so many rows have been included."""
    width = len(weights) // 3
    sums, maxima = terms[:width], terms[width:]
    for column in range(width):
        sums[column] /= max(degree, 1)
        maxima[column] = maxima[column] if degree else 0.0
    for column in range(len(bias)):
        output[column] = bias[column]
    for term in range(len(weights)):
        value, row = terms[term], weights[term]
        for column in range(len(bias)):
            output[column] += value * row[column]
    for column in range(len(bias)):
        output[column] = max(output[column], floor)


@compiled
def send(row: NDArray[Any], copies: int, totals: TotalsArrays, place: int) -> None:
    counts, sums, maxima = totals
    counts[place] += copies
    include(row, float(copies), sums[place], maxima[place])


@compiled
def _send_all(
    rows: NDArray[Any], senders: Int64s, places: Int64s, copies: Int32s, totals: TotalsArrays
) -> None:
    for arc, place in enumerate(places):
        send(rows[senders[arc]], copies[arc], totals, place)


@compiled
def _convolve(
    thread: int,
    threads: int,
    outgoing: Outgoing,
    incoming: Incoming,
    inputs: NDArray[Any],
    weights: Float64s,
    bias: Float64s,
    floor: float,
    vertices: Int32s,
    scratch: Float64s,
    outputs: Float64s,
) -> None:
    (table, counts), (offsets, sources) = outgoing, incoming
    terms, maxima = scratch[thread], scratch[thread, inputs.shape[1] :]
    for index, vertex in enumerate(vertices):
        if is_turn(index, thread, threads):
            begin(terms, inputs[vertex])
            for place in range(counts[vertex]):
                will_need(inputs, table[vertex, place] // KIND_COUNT)
            for place in range(counts[vertex]):
                include(inputs[table[vertex, place] // KIND_COUNT], 1.0, terms, maxima)
            for place in range(offsets[vertex], offsets[vertex + 1]):
                will_need(inputs, sources[min(place + AHEAD, len(sources) - 1)] // KIND_COUNT)
                include(inputs[sources[place] // KIND_COUNT], 1.0, terms, maxima)
            degree = counts[vertex] + offsets[vertex + 1] - offsets[vertex]
            finish(terms, degree, weights, bias, floor, outputs[index])
