"""The typed workload's model, and PyG's own answers from it in float64.

It has two `HeteroConv` layers, with skips, `LayerNorm` and GELU, and six kinds of convolution.
"""

from pathlib import Path

import numpy as np
import torch
from torch import nn
from torch_geometric import nn as pyg
from torch_geometric.data import HeteroData

import graphtide
from graphtide_lab.checkers.black_box.graph import Graph
from graphtide_lab.workloads.checked import typed as workload
from graphtide_lab.workloads.checked.typed import (
    CODES,
    DESCRIBES,
    FOLLOWS,
    PALETTE,
    RATES,
    TYPES,
    USES,
)

RATED_BY = ("movie", "rev_rates", "user")
Rows = dict[str, torch.Tensor]  # by type
_HIDDEN = {"user": 8, "movie": 8, "tag": 6}
_ATTRIBUTES = np.array([np.resize(0 if row is None else row, 2) for _, row in PALETTE], np.float64)


class Layer(nn.Module):
    def __init__(self, given: dict[str, int], made: dict[str, int], follows: nn.Module) -> None:
        super().__init__()
        user, movie, tag = given.values()
        attention = {"heads": 2, "add_self_loops": False}
        convolutions = {
            RATES: pyg.GATv2Conv((user, movie), made["movie"] // 2, edge_dim=2, **attention),
            RATED_BY: pyg.TransformerConv((movie, user), made["user"] // 2, heads=2, edge_dim=2),
            FOLLOWS: follows,
            DESCRIBES: pyg.SAGEConv((tag, movie), made["movie"], aggr=["mean", "max"]),
            USES: pyg.GATConv((user, tag), made["tag"] // 2, **attention),
        }
        self.convolve = pyg.HeteroConv(convolutions)
        self.skips = nn.ModuleDict({name: nn.Linear(given[name], made[name]) for name in given})
        self.norms = nn.ModuleDict({name: nn.LayerNorm(made[name]) for name in given})

    def forward(self, rows: Rows, data: HeteroData) -> Rows:
        attributes = {"edge_attr_dict": data.edge_attr_dict}
        attributes["edge_weight_dict"] = data.edge_weight_dict
        heard = self.convolve(rows, data.edge_index_dict, **attributes)
        return {name: self.norms[name](heard[name] + self.skips[name](rows[name])) for name in rows}


class Model(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.first = Layer(workload.FEATURE_WIDTHS, _HIDDEN, pyg.GCNConv(5, 8))
        self.second = Layer(_HIDDEN, workload.EMBEDDING_WIDTHS, pyg.GraphConv(8, 8, aggr="mean"))

    def forward(self, data: HeteroData) -> Rows:
        rows = self.first(data.x_dict, data)
        rows = {name: nn.functional.gelu(row) for name, row in rows.items()}
        return dict(self.second(rows, data))


def load(folder: Path) -> Model:
    torch.set_num_threads(1)  # each of the judge's processes has one core
    model = Model()
    model.load_state_dict(torch.load(folder / "weights.pt"))
    return model.double().eval()


def as_data(graph: Graph, is_kept: np.ndarray, dtype: torch.dtype) -> HeteroData:
    """The graph as PyG wants it. No edge may lead from a kept vertex to another."""
    data, rows = HeteroData(), np.zeros(workload.VERTICES, np.int64)
    for name, width in workload.FEATURE_WIDTHS.items():
        which = np.flatnonzero(is_kept & np.equal(TYPES, name))
        rows[which] = np.arange(len(which))
        data[name].x = torch.tensor(graph.features[which, :width], dtype=dtype)
    live = np.flatnonzero(graph.copies)
    keys = graph.keys[live].repeat(graph.copies[live])
    keys = keys[is_kept[keys >> 32]]
    for kind, codes in CODES.items():
        some = keys[np.isin(keys & 255, codes)]
        ends = torch.tensor(rows[np.stack([some >> 32, some >> 8 & 0xFFFFFF])])
        attributes = torch.tensor(_ATTRIBUTES[some & 255], dtype=dtype)
        data[kind].edge_index = ends
        if kind == RATES:
            data[RATED_BY].edge_index = ends.flip(0)
            data[kind].edge_attr = data[RATED_BY].edge_attr = attributes
        elif kind == FOLLOWS:
            data[kind].edge_index = torch.cat([ends, ends.flip(0)], 1)
            data[kind].edge_weight = attributes[:, 0].repeat(2)
    return data


def embed(model: Model, graph: Graph, wanted: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """PyG's forward pass over the whole graph. Receipts are apart, and left out unless wanted.

    Also each row's tolerance. The contract's m is at least the row's own magnitude, so this is no
    looser.
    """
    is_kept = (np.arange(workload.VERTICES) < workload.CHANGING) | (
        wanted.max() >= workload.CHANGING
    )
    rows = np.zeros((workload.VERTICES, workload.WIDEST_EMBEDDING))
    with torch.no_grad():
        for name, found in model(as_data(graph, is_kept, torch.float64)).items():
            rows[is_kept & np.equal(TYPES, name), : found.shape[1]] = found.numpy()
    return rows[wanted], 1e-5 * np.maximum(1, np.abs(rows[wanted]).max(axis=1) / 8)


def save(folder: Path) -> None:
    """The model's file, its weights and the graph. They are the same every time."""
    torch.manual_seed(0)
    model, graph = Model(), Graph([(0, workload.loaded_graph())], workload.VERTICES)
    with torch.no_grad():
        for parameter in model.parameters():  # so that no bias is 0, and no gain is 1
            parameter.add_(0.1 * torch.randn_like(parameter))
    graph.advance(0)
    example = as_data(graph, workload.IDS < 1 << 32, torch.float32)
    torch.save(model.state_dict(), folder / "weights.pt")
    graphtide.export(model, folder / "first.safetensors", example=example)
    graphtide.save_graph(example, folder / "graph")
