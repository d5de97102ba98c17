"""What the contract says that a row must be, in float64. This shares no code with Graphtide.

The graph is a count of copies for each distinct edge. Embeddings are computed from scratch at each
position, and nothing is kept from the position before. `with_pyg` is there to check this module.
"""

from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TypeVar, cast

import numba
import numpy as np
from safetensors.numpy import load_file

from graphtide_lab.workloads.checked.batches import (
    ADD,
    CLEAR,
    REMOVE,
    REMOVE_VERTEX,
    SET_FEATURES,
    Batch,
)

Array = np.ndarray
Arcs = tuple[Array, Array, Array]  # or edges: from where, to where, and how many copies
Function = TypeVar("Function")
Layer = tuple[Array, ...]  # the neighbours' weights, the bias, and the root's weights
_PARTS = ("lin_l.weight", "lin_l.bias", "lin_r.weight")


def _compiled(function: Function) -> Function:
    return cast(Function, numba.njit(cache=True)(function))


def load_model(path: Path) -> list[Layer]:
    tensors = {name: tensor.astype(np.float64) for name, tensor in load_file(path).items()}
    depth = len(tensors) // len(_PARTS)
    return [tuple(tensors[f"convs.{layer}.{part}"] for part in _PARTS) for layer in range(depth)]


def edge_keys(src: Array, dst: Array, kind: Array) -> Array:
    return np.asarray(src.astype(np.int64) << 32 | dst.astype(np.int64) << 8 | kind)


class Graph:
    """Replays a log, whose first batch is the loaded graph at position 0."""

    is_known = True  # whether the record tells what the graph holds, where it has got to

    def __init__(
        self, log: list[tuple[int, Batch]], vertex_count: int, undirected: Sequence[int] = ()
    ) -> None:
        """A removal of an `undirected` kind that finds no copy takes one in the other order."""
        self._count, self._undirected = vertex_count, undirected
        self._pending = log[::-1]
        keys = [edge_keys(batch.src, batch.dst, batch.kind) for _, batch in log]
        self.keys = np.unique(np.concatenate(keys))
        self._src, self._dst = (
            (self.keys >> 32).astype(np.int32),
            (self.keys >> 8 & 0xFFFFFF).astype(np.int32),
        )
        self.copies = np.zeros(len(self.keys), np.int32)
        self.features = np.zeros((self._count, log[0][1].features.shape[1]))
        ends = np.concatenate([self._src, self._dst])
        order = np.argsort(ends, kind="stable")
        self._incident = (
            order % len(self.keys),
            np.searchsorted(ends[order], range(self._count + 1)),
        )

    def advance(self, position: int) -> None:
        while self._pending and self._pending[-1][0] <= position:
            op, src, dst, kind, rows, _ = self._pending.pop()[1]
            edges = np.searchsorted(self.keys, edge_keys(src, dst, kind))
            backwards = edge_keys(dst, src, kind)
            others = np.searchsorted(self.keys, backwards).clip(max=len(self.keys) - 1)
            has_other = (self.keys[others] == backwards) & np.isin(kind, self._undirected)
            others = np.where(has_other, others, edges)
            _apply(op, src, edges, others, rows, self.copies, self.features, *self._incident)

    def differences(self, expected: "Graph") -> Iterator[str]:
        copies = self._counts()
        copies.subtract(expected._counts())
        yield from (f"edge {edge} has {extra:+} copies" for edge, extra in copies.items() if extra)
        for vertex in np.flatnonzero((expected.features != self.features).any(axis=1)):
            yield f"vertex {vertex} has the wrong features"

    def is_present(self) -> Array:
        """Which vertices have an edge or features."""
        is_present, (src, dst, _) = np.array(self.features.any(axis=1)), self._edges()
        is_present[src] = is_present[dst] = True
        return np.asarray(is_present)

    def embed(self, model: list[Layer], wanted: Array) -> tuple[Array, Array]:
        """The rows of these vertices, and the tolerance that the contract gives each."""
        edges = self._edges()
        # Who is needed at each layer: the wanted vertices at the last, and neighbours before it.
        needed = [np.isin(np.arange(self._count), wanted)]
        arcs = [self._arcs_into(needed[0], edges)]
        for _ in model[1:]:
            needed.insert(0, needed[0].copy())
            needed[0][arcs[0][0]] = True
            arcs.insert(0, self._arcs_into(needed[0], edges))
        rows = self.features
        # For each vertex, the largest feature and the largest magnitude that went into its row.
        largest = np.abs(rows).max(axis=1, keepdims=True).repeat(2, axis=1)
        for (of_neighbours, bias, of_root), is_needed, into in zip(
            model, needed, arcs, strict=True
        ):
            aggregates = _aggregate(rows, is_needed, *into)
            outputs = aggregates @ of_neighbours.T + bias + rows[is_needed] @ of_root.T
            reached = _aggregate(largest, is_needed, *into)[:, 2:]
            reached[:, 1] = np.maximum(reached[:, 1], np.abs(outputs).max(axis=1))
            largest[is_needed] = np.maximum(largest[is_needed], reached)
            rows = np.zeros((self._count, len(bias)))
            rows[is_needed] = outputs if is_needed is needed[-1] else np.maximum(outputs, 0)
        feature, magnitude = largest[wanted].T
        is_flat = (feature <= 8) & ([bias.size for _, bias, _ in model] == [16, 16])
        return rows[wanted], 1e-5 * np.where(is_flat, 1, np.maximum(1, magnitude / 8))

    def with_pyg(self, path: Path) -> Array:
        import torch
        from torch_geometric.nn import GraphSAGE, SAGEConv

        widths = [bias.size for _, bias, _ in load_model(path)]
        shape = self.features.shape[1], widths[0], len(widths), widths[-1]
        model = GraphSAGE(*shape, aggr=["mean", "max"])
        for layer in range(1, len(widths)):  # its constructor takes only one hidden width
            model.convs[layer] = SAGEConv(*widths[layer - 1 : layer + 1], aggr=["mean", "max"])
        model.double().eval()
        model.load_state_dict({name: torch.tensor(t) for name, t in load_file(path).items()})
        *ends, copies = self._arcs_into(np.ones(self._count, bool), self._edges())
        arcs = torch.tensor(np.stack(ends).repeat(copies, axis=1)).long()
        with torch.no_grad():
            return np.asarray(model(torch.tensor(self.features), arcs))

    def assuming(self, batch: Batch) -> "Graph":
        """As it would be after that batch. Only the clients of a graph with times assume any."""
        raise NotImplementedError

    def _counts(self) -> Counter[tuple[int, ...]]:
        live = self.copies > 0
        edges = np.column_stack([self._src, self._dst, self.keys & 255])[live].tolist()
        return Counter(dict(zip(map(tuple, edges), self.copies[live].tolist(), strict=True)))

    def _edges(self) -> Arcs:
        live = np.flatnonzero(self.copies > 0)
        return self._src[live], self._dst[live], self.copies[live]

    def _arcs_into(self, is_receiver: Array, edges: Arcs) -> Arcs:
        """Those that count. Each edge goes both ways."""
        src, dst, copies = edges
        forth, back = np.flatnonzero(is_receiver[dst]), np.flatnonzero(is_receiver[src])
        both = np.append(forth, back)
        return np.append(src[forth], dst[back]), np.append(dst[forth], src[back]), copies[both]


@_compiled
def _apply(
    op: Array,
    src: Array,
    edges: Array,
    others: Array,
    rows: Array,
    copies: Array,
    features: Array,
    incident: Array,
    starts: Array,
) -> None:
    row = 0
    for at, vertex in enumerate(src):
        if op[at] == ADD:
            copies[edges[at]] += 1
        elif op[at] == REMOVE:
            edge = edges[at] if copies[edges[at]] else others[at]
            copies[edge] = max(0, copies[edge] - 1)
        elif op[at] == CLEAR:
            copies[edges[at]] = copies[others[at]] = 0
        elif op[at] == SET_FEATURES:
            features[vertex] = rows[row]
            row += 1
        elif op[at] == REMOVE_VERTEX:
            features[vertex] = 0
            copies[incident[starts[vertex] : starts[vertex + 1]]] = 0


@_compiled
def _aggregate(rows: Array, is_needed: Array, src: Array, dst: Array, copies: Array) -> Array:
    """For each needed vertex, the mean and then the maximum of its neighbours' rows, or zeros."""
    width, places = rows.shape[1], np.cumsum(is_needed) - 1
    count = places[-1] + 1
    sums, maxima = np.zeros((count, width)), np.full((count, width), -np.inf)
    degrees = np.zeros(count)
    for edge in range(len(copies)):
        sender, place = src[edge], places[dst[edge]]
        degrees[place] += copies[edge]
        for column in range(width):
            sums[place, column] += copies[edge] * rows[sender, column]
            maxima[place, column] = max(maxima[place, column], rows[sender, column])
    maxima[degrees == 0] = 0
    return np.hstack((sums / np.maximum(degrees, 1).reshape(-1, 1), maxima))
