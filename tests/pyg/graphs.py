"""Graphs in the forms in which people give them to models, and how they change under writes.

This shares nothing with the exporter's own idea of directions, features and attributes.
"""

import numpy as np
import torch
from torch_geometric import transforms
from torch_geometric.data import Data, HeteroData

WIDTH = 7
VERTICES = 40
COUNTS = {"user": 30, "movie": 24, "studio": 9}
WIDTHS = {"user": 5, "movie": 19, "studio": 2}
RATES, FOLLOWS = ("user", "rates", "movie"), ("user", "follows", "user")
MAKES = ("studio", "makes", "movie")
ATTRIBUTE_WIDTHS = {None: 0, "edge_weight": 1, "edge_attr": 3}


class Form:
    """A graph as it is written, each pair once. `data()` lists it as PyG wants it."""

    def __init__(
        self, *, typed=False, attribute=None, directed=False, kinds=1, sparse=False, width=WIDTH
    ):
        self.typed, self.attribute, self.directed, self.kinds = typed, attribute, directed, kinds
        self.sparse, self.random = sparse, np.random.default_rng(0)
        self.counts = COUNTS if typed else {None: VERTICES}
        widths = WIDTHS if typed else {None: width}
        self.x = {type: self._normal(count, widths[type]) for type, count in self.counts.items()}
        self.edges = {name: [] for name in ((RATES, FOLLOWS, MAKES) if typed else (None,))}
        for name, edges in self.edges.items():
            for _ in range(120):
                edges += self._new_edges(name, 1)

    def data(self, dtype=torch.float32):
        data = HeteroData() if self.typed else Data()
        for type, x in self.x.items():
            (data[type] if self.typed else data).x = torch.tensor(x, dtype=dtype)
        for name, edges in self.edges.items():
            reverses = [(dst, src, *rest) for src, dst, *rest in edges]
            is_undirected = name in (None, FOLLOWS) and not self.directed
            self._list(data[name] if name else data, edges + reverses * is_undirected, dtype)
            if name == RATES:
                self._list(data["movie", "rev_rates", "user"], reverses, dtype)
            if name == MAKES and not self.directed:
                self._list(data["movie", "rev_makes", "studio"], reverses, dtype)
        if self.sparse:
            data = transforms.ToSparseTensor()(data)
            for store in data.edge_stores:
                store.adj_t = store.adj_t.to(dtype)
        return data

    def churn(self, client, fixed_features=False):
        """Make a few writes of every op, to the client and to this graph."""
        for name, edges in self.edges.items():
            removed = [edges.pop(self.random.integers(len(edges))) for _ in range(8)]
            if name in (None, FOLLOWS) and not self.directed:  # so either order names an edge
                removed[::2] = [(dst, src, *rest) for src, dst, *rest in removed[::2]]
            self._write(client.remove_edges, name, removed)
            added = self._new_edges(name, 10)
            self._write(client.add_edges, name, added)
            edges += added
        for type, x in () if fixed_features else self.x.items():
            ids = self.random.choice(np.arange(1, len(x)), 4, replace=False)
            x[ids] = self._normal(4, x.shape[1]) * [[1], [1], [1e-3], [50]]
            client.set_features(ids, x[ids], type=type)
            client.remove_vertices(ids[:1], type=type)
            x[ids[0]] = 0
            for name, edges in self.edges.items():
                ends = [end for end in (0, 1) if name is None or name[2 * end] == type]
                edges[:] = [edge for edge in edges if all(edge[end] != ids[0] for end in ends)]

    def _normal(self, *shape):
        return self.random.standard_normal(shape).astype(np.float32)

    def _new_edges(self, name, count):
        """Vertex 0 is a hub. A matrix has no repeats, and a vertex's loops have one weight."""
        sizes = [self.counts[name and name[end]] - 2 for end in (0, 2)]
        ends = (self.random.random((count, 2)) ** [1, 3] * sizes).astype(int).tolist()
        if self.sparse:
            taken = {frozenset(edge[:2]) for edge in self.edges[name]}
            ends = [sorted(pair) for pair in {*map(frozenset, ends)} - taken if len(pair) == 2]
            ends = [(src, dst) for src, dst in ends if dst < sizes[1] and src < sizes[0]]
        attributes = self._normal(len(ends), ATTRIBUTE_WIDTHS[self.attribute])
        if self.attribute == "edge_weight":
            attributes = np.where([[src == dst] for src, dst in ends], 2, np.abs(attributes))
        kinds = self.random.integers(self.kinds, size=len(ends))
        return [(*pair, kind, row) for pair, kind, row in zip(ends, kinds, attributes, strict=True)]

    def _list(self, store, edges, dtype):
        src, dst, kinds, attributes = map(np.array, zip(*edges, strict=True))
        store.edge_index = torch.tensor(np.stack([src, dst]))
        if self.kinds > 1:
            store.edge_type = torch.tensor(kinds)
        if self.attribute:
            store[self.attribute] = torch.tensor(attributes, dtype=dtype).squeeze(1)

    def _write(self, method, name, edges):
        src, dst, kinds, attributes = map(np.array, zip(*edges, strict=True))
        method(src, dst, name or kinds, attributes=attributes if self.attribute else None)
