"""The oracle for tens of millions of edges: the same answers as `lab.oracle`, by compiled loops.

Like the plain one it keeps only edges and features, and computes from scratch in float64. It knows
nothing of how the workloads choose their updates.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide import Op
from graphtide.protocol.arrays import Bytes, Float32s, Float64s, Int32s, Int64s
from graphtide_lab.checkers.edge_table import KIND_COUNT, EdgeTable, Outgoing
from graphtide_lab.checkers.oracle import SageLayer, read_model
from graphtide_lab.compiled import AHEAD, BLOCK, Threads, compiled, is_turn, will_need
from graphtide_lab.workloads.changes import Changes

_SET_FEATURES, _REMOVE_VERTEX = int(Op.SET_FEATURES), int(Op.REMOVE_VERTEX)


class Incoming(NamedTuple):
    """Vertex v's are `sources[offsets[v]:offsets[v + 1]]`, each as src * `KIND_COUNT` + kind."""

    offsets: Int64s
    sources: Int32s


class LargeGraph:
    """A multigraph of the vertices numbered below `numbers`."""

    def __init__(self, numbers: int, width: int, has_times: bool = False) -> None:
        self._features = np.zeros((numbers, width), np.float32)
        self._threads = Threads()
        self._edges = EdgeTable(numbers, self._threads, has_times)

    def apply(self, changes: Changes, times: Int32s | None = None) -> None:
        """Apply the updates, in order."""
        self._edges.apply(changes, changes.src, times)
        rows = changes.features.reshape(-1, self._features.shape[1])
        _set_features(changes.op, changes.src, rows, self._features)

    def expire(self, time: int) -> None:
        """Remove every edge of that time or earlier."""
        self._edges.expire(time)

    def _incoming(self) -> Incoming:
        """A counting sort of the edges by dst, in which each thread fills places of its own."""
        places = np.zeros((self._threads.count, len(self._features)), np.int32)
        self._threads.run(_count_incoming, self._edges.outgoing, places)
        offsets = np.zeros(len(self._features) + 1, np.int64)
        _count_up(places, offsets)
        incoming = Incoming(offsets, np.empty(offsets[-1], np.int32))
        self._threads.run(_fill_incoming, self._edges.outgoing, places, incoming)
        return incoming


class LargeOracle(LargeGraph):
    """For a GraphSAGE model of mean and max."""

    def __init__(self, model_bytes: bytes, numbers: int, has_times: bool = False) -> None:
        self._model = read_model(model_bytes)
        if self._model.aggregators != ["mean", "max"]:
            raise ValueError("the large oracle knows only the aggregators mean and max, in order")
        super().__init__(numbers, self._model.width, has_times)

    def embeddings(self, numbers: Int32s) -> Float64s:
        """The embeddings, [n, output width], of these vertices."""
        graph = self._edges.outgoing, self._incoming()
        rows: Float32s | Float64s = self._features
        everyone = np.arange(len(rows), dtype=np.int32)
        for layer in self._model.layers[:-1]:
            rows = self._layer(layer, graph, rows, everyone, floor=0.0)
        distinct, places = np.unique(numbers, return_inverse=True)
        return self._layer(self._model.layers[-1], graph, rows, distinct, floor=-np.inf)[places]

    def _layer(
        self,
        layer: SageLayer,
        graph: tuple[Outgoing, Incoming],
        inputs: Float32s | Float64s,
        vertices: Int32s,
        floor: float,
    ) -> Float64s:
        weights = np.ascontiguousarray(np.hstack([layer.neighbours, layer.own]).T)
        outputs = np.empty((len(vertices), len(layer.bias)))
        scratch = np.empty((self._threads.count, len(weights) + BLOCK))
        model = weights, layer.bias, floor
        self._threads.run(_convolve, *graph, inputs, *model, vertices, scratch, outputs)
        return outputs


@compiled
def _set_features(ops: Bytes, vertices: Int32s, rows: Float32s, features: Float32s) -> None:
    row = 0
    for update, op in enumerate(ops):
        if op == _SET_FEATURES:
            for column in range(rows.shape[1]):
                features[vertices[update], column] = rows[row, column]
            row += 1
        elif op == _REMOVE_VERTEX:
            features[vertices[update]] = 0


@compiled
def _count_incoming(thread: int, threads: int, outgoing: Outgoing, places: Int32s) -> None:
    table, counts = outgoing
    for src in range(len(counts)):
        if is_turn(src, thread, threads):
            for place in range(counts[src]):
                places[thread, table[src, place] // KIND_COUNT] += 1


@compiled
def _count_up(places: Int32s, offsets: Int64s) -> None:
    """Turn each thread's counts into where it starts in each vertex's list, and fill offsets."""
    threads, vertices = places.shape
    for dst in range(vertices):
        total = 0
        for thread in range(threads):
            places[thread, dst], total = total, total + places[thread, dst]
        offsets[dst + 1] = offsets[dst] + total


@compiled
def _fill_incoming(
    thread: int, threads: int, outgoing: Outgoing, places: Int32s, incoming: Incoming
) -> None:
    table, counts = outgoing
    offsets, sources = incoming
    for src in range(len(counts)):
        if is_turn(src, thread, threads):
            for place in range(counts[src]):
                dst, kind = divmod(table[src, place], KIND_COUNT)
                sources[offsets[dst] + places[thread, dst]] = src * KIND_COUNT + kind
                places[thread, dst] += 1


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
    """outputs = max(floor, concat(mean, max, own input) @ weights + bias), for the vertices."""
    terms = scratch[thread]
    for index, vertex in enumerate(vertices):
        if is_turn(index, thread, threads):
            _gather(outgoing, incoming, inputs, vertex, terms)
            output = outputs[index]
            output[:] = 0.0
            for term in range(len(weights)):
                value, row = terms[term], weights[term]
                for column in range(len(bias)):
                    output[column] += value * row[column]
            for column in range(len(bias)):
                output[column] = max(output[column] + bias[column], floor)


@compiled
def _gather(
    outgoing: Outgoing, incoming: Incoming, inputs: NDArray[Any], vertex: int, terms: Float64s
) -> None:
    """terms = concat(the neighbours' mean, their max, the vertex's own input)."""
    table, counts = outgoing
    offsets, sources = incoming
    width = inputs.shape[1]
    sums, maxima = terms[:width], terms[width : 2 * width]
    sums[:], maxima[:] = 0.0, -np.inf
    for place in range(counts[vertex]):
        will_need(inputs, table[vertex, place] // KIND_COUNT)
    for place in range(counts[vertex]):
        _include(inputs[table[vertex, place] // KIND_COUNT], sums, maxima)
    for place in range(offsets[vertex], offsets[vertex + 1]):
        will_need(inputs, sources[min(place + AHEAD, len(sources) - 1)] // KIND_COUNT)
        _include(inputs[sources[place] // KIND_COUNT], sums, maxima)
    degree = counts[vertex] + offsets[vertex + 1] - offsets[vertex]
    for column in range(width):
        sums[column] /= max(degree, 1)
        maxima[column] = maxima[column] if degree else 0.0
        terms[2 * width + column] = inputs[vertex, column]


@compiled
def _include(row: NDArray[Any], sums: Float64s, maxima: Float64s) -> None:
    for column in range(len(row)):
        value = np.float64(row[column])
        sums[column] += value
        maxima[column] = value if value > maxima[column] else maxima[column]
