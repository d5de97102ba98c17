"""What the contract says that the graph is at each position of a record, and so its rows.

It is a count of copies for each distinct edge. The sampling oracle computes the rows from scratch
at each position, and `with_pyg` is there to check that.
"""

from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file

from graphtide_lab.checkers.oracle.older_models import SageLayer, read_sage
from graphtide_lab.checkers.sampling_oracle.sage import Arcs, embed_by_arcs
from graphtide_lab.compiled import compiled
from graphtide_lab.workloads.checked.batches import (
    ADD,
    CLEAR,
    REMOVE,
    REMOVE_VERTEX,
    SET_FEATURES,
    Batch,
)

Array = np.ndarray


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

    def embed(self, model: list[SageLayer], wanted: Array) -> tuple[Array, Array]:
        """The rows of these vertices, and the tolerance that the contract gives each."""
        edges = self._edges()
        rows, feature, magnitude = embed_by_arcs(
            model, self.features, wanted, lambda is_needed: self._arcs_into(is_needed, edges)
        )
        is_flat = (feature <= 8) & ([layer.bias.size for layer in model] == [16, 16])
        return rows, 1e-5 * np.where(is_flat, 1, np.maximum(1, magnitude / 8))

    def with_pyg(self, path: Path) -> Array:
        import torch
        from torch_geometric.nn import GraphSAGE, SAGEConv

        widths = [layer.bias.size for layer in read_sage(path.read_bytes()).layers]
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


@compiled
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
            for column in range(features.shape[1]):
                features[vertex, column] = rows[row, column]
            row += 1
        elif op[at] == REMOVE_VERTEX:
            features[vertex] = 0
            for edge in incident[starts[vertex] : starts[vertex + 1]]:
                copies[edge] = 0
