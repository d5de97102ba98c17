"""The reference that every answer is judged by: graph and model, as plainly as possible.

It shares no code with the engine, keeps nothing but the edges and the features, and computes each
embedding from scratch in float64. It suits graphs of up to some hundred thousand edges.
"""

from collections import Counter
from typing import NamedTuple

import numpy as np
import safetensors.numpy
from numpy.typing import ArrayLike

from graphtide import Op, Updates
from graphtide.protocol.arrays import Bools, Float64s
from graphtide_lab.checkers.chain_reference import (
    PLAIN_MAGNITUDE,
    TOLERANCE,
    Messages,
    Step,
    chain_steps,
    description_of,
    forward,
    tolerances_for,
)
from graphtide_lab.checkers.latest_arcs import counted_arcs
from graphtide_lab.checkers.stored_edges import Edge, StoredEdges


class SageLayer(NamedTuple):
    """row(v) = neighbours @ concat(aggregates of v's neighbours' inputs) + bias + own @ input(v)"""

    neighbours: Float64s  # [outputs, aggregators * inputs]
    bias: Float64s  # [outputs]
    own: Float64s  # [outputs, inputs]


class Sage(NamedTuple):
    """A GraphSAGE model, with ReLU between its layers and none after the last."""

    layers: list[SageLayer]
    aggregators: list[str]

    @property
    def width(self) -> int:
        """How many features a vertex has."""
        return int(self.layers[0].own.shape[1])


def read_model(model_bytes: bytes) -> Sage:
    """Read a safetensors file that has PyG's `state_dict` names."""
    aggr = description_of(model_bytes)["aggr"]
    tensors = safetensors.numpy.load(model_bytes)
    layers: list[SageLayer] = []
    while f"convs.{len(layers)}.lin_l.weight" in tensors:
        names = ("lin_l.weight", "lin_l.bias", "lin_r.weight")
        weights = (tensors[f"convs.{len(layers)}.{name}"].astype(np.float64) for name in names)
        layers.append(SageLayer(*weights))
    return Sage(layers, [aggr] if isinstance(aggr, str) else aggr)


def _read_steps(model_bytes: bytes) -> tuple[int, str, list[Step]]:
    """The width of the features, the direction of messages and the steps, from any model file."""
    description = description_of(model_bytes)
    if description["architecture"] == "chain":
        return description["width"], description["direction"], chain_steps(model_bytes)
    sage, steps = read_model(model_bytes), []
    for layer in sage.layers:
        weights = {"weight": np.hstack([layer.neighbours, layer.own]), "bias": layer.bias}
        steps.append({"op": "aggregate", "aggr": sage.aggregators, "relations": None, **weights})
        steps.append({"op": "relu"})
    return sage.width, "both", steps[:-1]


class Reference(NamedTuple):
    """The right embeddings of some vertices, and how far an answer may be from each."""

    embeddings: Float64s  # [n, output width]
    tolerances: Float64s  # [n]

    def wrong(self, answers: ArrayLike) -> Bools:
        """Which of the answers, [n, output width], are out of tolerance. NaN is."""
        errors = np.abs(np.asarray(answers, np.float64) - self.embeddings)
        return np.asarray(~(errors <= self.tolerances[:, None]).all(axis=1))


class Oracle:
    """A multigraph that takes updates one at a time, and the embeddings that follow from it.

    Say `stand_in` if the model is the stand-in, for which the promised tolerance is tighter.
    """

    def __init__(self, model_bytes: bytes, stand_in: bool = False) -> None:
        self._width, self._direction, self._steps = _read_steps(model_bytes)
        keep = description_of(model_bytes).get("keep", {})
        self.stored = StoredEdges(lambda _: round(1000 * keep.get("within_s", 0)))
        self.features: dict[int, Float64s] = {}
        self._stand_in, self._latest = stand_in, keep.get("latest")

    @property
    def edges(self) -> Counter[Edge]:
        """How many copies of each are stored."""
        return Counter(copy[:3] for copy in self.stored)

    def apply(self, updates: Updates, clock: int = 0) -> None:
        """Apply valid updates, in order. `clock` is that at their position, in milliseconds."""
        self.stored.advance_clock(clock)
        ops, sources = np.asarray(updates.op).tolist(), np.asarray(updates.src).tolist()
        zeros = [0] * len(ops)
        targets = zeros if updates.dst is None else np.asarray(updates.dst).tolist()
        kinds = zeros if updates.kind is None else np.asarray(updates.kind).tolist()
        features = np.asarray(updates.features)
        given = np.array("NaT" if updates.time is None else updates.time, "datetime64[ms]")
        times = np.broadcast_to(given.view(np.int64), len(ops)).tolist()
        for row, (op, src, dst, kind) in enumerate(zip(ops, sources, targets, kinds, strict=True)):
            if op == Op.SET_FEATURES:
                self.features[src] = features[row].astype(np.float32).astype(np.float64)
            elif op == Op.REMOVE_VERTEX:
                self.features.pop(src, None)
                self.stored.remove_vertex(src)
            else:
                self.stored.apply(op, (src, dst, kind), (), times[row])

    def embeddings(self, ids: ArrayLike) -> Float64s:
        """The embeddings, float64 [n, output width], of the ids, int64 [n]."""
        return self.reference(ids).embeddings

    def reference(self, ids: ArrayLike) -> Reference:
        """The embeddings of the ids, int64 [n], with the promised tolerance for each."""
        wanted = np.asarray(ids, np.int64)
        edges = np.array([copy[:3] for copy in self.stored], np.int64).reshape(-1, 3)
        vertices = np.unique(np.concatenate([wanted, edges[:, :2].ravel()]))
        edges[:, :2] = np.searchsorted(vertices, edges[:, :2])
        messages = Messages.along(edges, self._direction)
        if self._latest:
            counted = counted_arcs(list(self.stored), lambda *_: (None, self._latest))
            messages = messages.only(counted.T.ravel())

        zeros = np.zeros(self._width)
        features = np.array([self.features.get(vertex, zeros) for vertex in vertices.tolist()])
        features = features.reshape(len(vertices), self._width)
        rows, largest = forward(self._steps, self._direction, features, messages)

        tolerances = tolerances_for(largest)
        if self._stand_in:
            largest_feature = messages.propagate(messages.propagate(np.abs(features).max(axis=1)))
            tolerances[largest_feature <= PLAIN_MAGNITUDE] = TOLERANCE
        places = np.searchsorted(vertices, wanted)
        return Reference(rows[places], tolerances[places])
