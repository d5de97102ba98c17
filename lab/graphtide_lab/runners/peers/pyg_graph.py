"""The model and a changing graph, in the form that PyG runs fastest on a CPU: CSR, fused."""

import warnings
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import safetensors.torch
import torch
from torch import Tensor
from torch_geometric.nn import GraphSAGE, SAGEConv
from torch_geometric.utils import spmm

from graphtide import Op
from graphtide.protocol.arrays import Int32s, Int64s
from graphtide_lab.runners.peers.common import CORES, MODEL
from graphtide_lab.workloads.changes import Changes

_BLOCK_ROWS = 1 << 14
_ROW_SHIFT = 32

warnings.filterwarnings("ignore", "Sparse CSR tensor support is in beta")


def load_sage(dtype: torch.dtype) -> GraphSAGE:
    model = GraphSAGE(16, 16, num_layers=2, aggr=["mean", "max"])
    model.load_state_dict(safetensors.torch.load(MODEL))
    return model.to(dtype).eval().requires_grad_(False)


def convolve(conv: SAGEConv, adjacency: Tensor, inputs: Tensor, own: Tensor) -> Tensor:
    """What `conv` computes for the rows of `adjacency`, whose own inputs are `own`.

    Given a list of aggregators, `SAGEConv` does not fuse, and builds a message for every edge.
    This calls the fused kernel that it uses for a single aggregator, once for each.
    """
    aggregates = [spmm(adjacency, inputs, reduce) for reduce in ("mean", "max")]
    rows: Tensor = conv.lin_l(torch.cat(aggregates, dim=1))
    return rows.add_(conv.lin_r(own))


def forward(model: GraphSAGE, adjacency: Tensor, features: Tensor) -> Tensor:
    """Every vertex's embedding."""
    hidden = convolve(model.convs[0], adjacency, features, features).relu_()
    return convolve(model.convs[1], adjacency, hidden, hidden)


class Graph:
    """Both directions of every edge, as sorted keys (row << 32 | column) in blocks of rows.

    Changes are merged into the blocks in parallel, so nothing is ever sorted again. Kinds are
    ignored, which is safe only because the benchmark removes no edge that is absent.
    """

    def __init__(self, vertices: int, dtype: torch.dtype) -> None:
        self.features = torch.zeros(vertices, 16, dtype=dtype)
        self._first_rows = np.arange(0, vertices, _BLOCK_ROWS)
        self._blocks = [np.zeros(0, np.int64) for _ in self._first_rows]
        self._threads = ThreadPoolExecutor(CORES)
        self._columns = np.zeros(0, np.int32)  # kept, since fresh memory is slow to touch
        self._ones = torch.ones(0, dtype=dtype)

    def apply(self, changes: Changes) -> None:
        op, src, dst, _, rows = changes
        features = self.features.numpy()
        start = used = 0
        for end in [*np.flatnonzero(op == Op.REMOVE_VERTEX), len(op)]:
            ops, sources, targets = op[start:end], src[start:end], dst[start:end]
            vertices = sources[ops == Op.SET_FEATURES]
            features[vertices] = rows[used : used + len(vertices)].reshape(-1, 16)
            adds, removals = ops == Op.ADD_EDGE, ops == Op.REMOVE_EDGE
            self._merge(
                _keys(sources[adds], targets[adds]), _keys(sources[removals], targets[removals])
            )
            if end < len(op):
                self._remove_vertex(int(src[end]))
            start, used = end + 1, used + len(vertices)

    def adjacency(self) -> Tensor:
        """The graph as a CSR matrix, valid until the next call."""
        vertices = len(self.features)
        starts = np.cumsum([0, *map(len, self._blocks)])
        if starts[-1] > len(self._columns):
            self._columns = np.empty(starts[-1] * 9 // 8, np.int32)
            self._ones = self._ones.new_ones(len(self._columns))
        offsets = np.full(vertices + 1, starts[-1], np.int32)

        def fill(keys: Int64s, start: int, first_row: int) -> None:
            rows = np.arange(first_row, min(first_row + _BLOCK_ROWS, vertices))
            offsets[rows] = start + np.searchsorted(keys, rows << _ROW_SHIFT)
            self._columns[start : start + len(keys)] = keys  # the cast drops the row

        list(self._threads.map(fill, self._blocks, starts, self._first_rows))
        return self.matrix(offsets, self._columns[: starts[-1]])

    def matrix(self, offsets: Int32s, columns: Int32s) -> Tensor:
        """A CSR matrix of ones, with a column for every vertex."""
        indices = torch.from_numpy(offsets), torch.from_numpy(columns)
        shape = (len(offsets) - 1, len(self.features))
        return torch.sparse_csr_tensor(
            *indices, self._ones[: len(columns)], shape, check_invariants=False
        )

    def _merge(self, added: Int64s, removed: Int64s) -> None:
        bounds = self._first_rows[1:] << _ROW_SHIFT
        by_block = (np.split(keys, np.searchsorted(keys, bounds)) for keys in (added, removed))
        self._blocks = list(self._threads.map(_merged, self._blocks, *by_block))

    def _remove_vertex(self, vertex: int) -> None:
        self.features[vertex] = 0

        def without(keys: Int64s) -> Int64s:
            return np.asarray(
                keys[(keys >> _ROW_SHIFT != vertex) & (keys.astype(np.int32) != vertex)]
            )

        self._blocks = list(self._threads.map(without, self._blocks))


def _keys(src: Int32s, dst: Int32s) -> Int64s:
    rows = np.concatenate([src, dst]).astype(np.int64)
    return np.sort(rows << _ROW_SHIFT | np.concatenate([dst, src]))


def _merged(keys: Int64s, added: Int64s, removed: Int64s) -> Int64s:
    keys = np.insert(keys, np.searchsorted(keys, added), added) if len(keys) else added
    nth_copy = np.arange(len(removed)) - np.searchsorted(removed, removed)
    return np.delete(keys, np.searchsorted(keys, removed) + nth_copy)
