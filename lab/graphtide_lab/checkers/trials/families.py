"""Each listed convolution against PyG in float64.

Each is exported and served in this process, before and after some writes. Two more trials
are of limits, and of columns and directions.
"""

import copy
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import torch
from torch import Tensor, nn
from torch_geometric import nn as pyg
from torch_geometric.data import Data

import graphtide
from graphtide_lab.checkers.trials import site
from graphtide_lab.checkers.trials.site import TOP, raises, trial

VERTICES, WIDTH = 80, 6
_DEGREES = torch.tensor([1, 2, 4, 8, 8, 4, 2, 1])
FAMILIES: dict[str, Callable[[], nn.Module]] = {
    "SAGEConv": lambda: pyg.SAGEConv(6, 5, aggr=["sum", "min", "var"]),
    "GraphConv": lambda: pyg.GraphConv(6, 5),
    "GINConv": lambda: pyg.GINConv(nn.Sequential(nn.Linear(6, 7), nn.SiLU(), nn.Linear(7, 5))),
    "GCNConv": lambda: pyg.GCNConv(6, 5),
    "LGConv": pyg.LGConv,
    "SGConv": lambda: pyg.SGConv(6, 5, K=2),
    "APPNP": lambda: pyg.APPNP(K=15, alpha=0.1),
    "TAGConv": lambda: pyg.TAGConv(6, 5, K=2),
    "ChebConv": lambda: pyg.ChebConv(6, 5, K=3),
    "ARMAConv": lambda: pyg.ARMAConv(6, 5, num_stacks=2, num_layers=2),
    "PNAConv": lambda: pyg.PNAConv(6, 5, ["mean", "max"], ["identity", "amplification"], _DEGREES),
    "GATConv": lambda: pyg.GATConv(6, 3, heads=2),
    "GATv2Conv": lambda: pyg.GATv2Conv(6, 3, heads=2),
    "TransformerConv": lambda: pyg.TransformerConv(6, 3, heads=2, beta=True),
    "AGNNConv": pyg.AGNNConv,
    "GENConv": lambda: pyg.GENConv(6, 6),
}


class Model(nn.Module):
    def __init__(self, convolution: nn.Module) -> None:
        super().__init__()
        self.convolution, self.last = convolution, pyg.SAGEConv(-1, 4)

    def forward(self, x: Tensor, edge_index: Tensor) -> Any:
        return self.last(nn.functional.elu(self.convolution(x, edge_index)), edge_index)


def pairs(count: int) -> torch.Tensor:
    """With a hub, repeats and empty vertices."""
    src = torch.randint(10, VERTICES - 5, (count,))
    return torch.stack([(10 * torch.rand(count) ** 3).long(), src])


def both_ways(edges: torch.Tensor) -> torch.Tensor:
    return torch.cat([edges, edges.flip(0)], 1)


def share_of_tolerance(
    client: Any, model: nn.Module, x: Tensor, edges: Tensor, position: int | None = None
) -> float:
    with torch.no_grad():
        expected = copy.deepcopy(model).double().eval()(x.double(), edges).numpy()
    served = client.read(np.arange(len(x)), at_least=position).embeddings
    tolerance = 1e-5 * np.maximum(1, np.abs(expected).max(axis=1, keepdims=True) / 8)
    return float((np.abs(served - expected) / tolerance).max())


def family(name: str) -> None:
    model, x, edges = Model(FAMILIES[name]()), torch.randn(VERTICES, WIDTH), pairs(200)
    model.eval()(x, both_ways(edges))
    with graphtide.serve(model, (x, both_ways(edges))) as client:
        assert share_of_tolerance(client, model, x, both_ways(edges)) <= 1
        added, x = pairs(60), torch.cat([3 * torch.randn(20, WIDTH), x[20:]])
        client.add_edges(*added.numpy()), client.remove_edges(*edges[:, :50].numpy())
        position = client.set_features(np.arange(20), x[:20].numpy())
        edges = both_ways(torch.cat([edges[:, 50:], added], 1))
        assert share_of_tolerance(client, model, x, edges, position) <= 1
        assert share_of_tolerance(client, model, x, edges[:, 1:]) > 1, "a planted error was missed"


class Sums(nn.Module):
    """The sums after one hop and after five."""

    def __init__(self) -> None:
        super().__init__()
        self.hops: Any = nn.ModuleList(pyg.GraphConv(1, 1, bias=False) for _ in range(5))
        hop: Any
        for hop in self.hops:
            nn.init.ones_(hop.lin_rel.weight), nn.init.zeros_(hop.lin_root.weight)

    def forward(self, x: Tensor, edge_index: Tensor) -> Any:
        x = first = self.hops[0](x, edge_index)
        for hop in self.hops[1:]:
            x = hop(x, edge_index)
        return torch.cat([first, x], 1)


@trial
def sums_at_the_limit() -> None:
    """20M self loops at a vertex whose feature is at the limit, and then all but one removed."""
    x, loops = torch.full((VERTICES, 1), 1e4), np.zeros(400_000, np.int64)
    with graphtide.serve(Sums(), (x, pairs(50) + 2), direction="forward") as client:
        for _ in range(50):
            client.add_edges(loops, loops)
        row = client.read([0], at_least=client.add_edges([0], [0])).embeddings[0]
        assert row.tolist() == [np.float32(1e4 * 20_000_001), np.finfo(np.float32).max], row
        for _ in range(50):
            position = client.remove_edges(loops, loops)
        assert (client.read([0], at_least=position).embeddings == 1e4).all()


@trial
def columns_directions_and_bits() -> None:
    x, edges = torch.randn(VERTICES, WIDTH), pairs(200)
    weighted = Data(x=x, edge_index=edges, edge_weight=torch.rand(200))
    model, ids = pyg.GraphConv(WIDTH, 4), np.arange(VERTICES)
    with graphtide.serve(model, weighted) as client:
        raises(graphtide.InvalidInput, client.add_edges, [1], [2])
        raises(graphtide.InvalidInput, client.add_edges, [1], [2], attributes=[[1.0, 2.0]])
        client.add_edges([1], [2], attributes=[1.0])
    model = pyg.SAGEConv(WIDTH, 4)
    raises(graphtide.InvalidInput, graphtide.serve, model, weighted)
    with graphtide.serve(model, (x, edges), direction="both") as client:
        assert share_of_tolerance(client, model, x, both_ways(edges)) <= 1
    with graphtide.serve(model, (x, edges)) as client:
        assert share_of_tolerance(client, model, x, edges) <= 1
        raises(graphtide.InvalidInput, client.add_edges, [1], [2], attributes=[1.0])
        for column in ("weight", "edge_weight", "edge_attr", "edge_type"):
            table = pa.table({"src": [1], "dst": [2], column: [1.0]})
            raises(graphtide.InvalidInput, client.write, table)
        noted = pa.table({"src": [1], "dst": [2], "note": [1.0]})
        raises(graphtide.InvalidInput, client.write, noted)
        position = client.write(noted, ignore="note")
        served = client.read(ids, at_least=position).embeddings
    with tempfile.TemporaryDirectory() as name:
        top, command = Path(name), [sys.executable, "-m", "graphtide"]
        graphtide.export(model, top / "model", example=(x, edges))
        graphtide.save_graph((x, edges), top / "graph")
        options: list[Any] = [
            "--workers",
            "2",
            "--cores",
            "1",
            "--model",
            top / "model",
            "--graph",
            top / "graph",
        ]
        try:
            subprocess.run([*command, "up", "--dir", top / "c", *options], check=True)
            with graphtide.connect(top / "c") as client:
                position = client.add_edges([1], [2])
                assert (client.read(ids, at_least=position).embeddings == served).all()
        finally:
            subprocess.run([*command, "down", "--dir", top / "c"], check=True)


def run_seeded(each: Callable[[], None]) -> None:
    torch.manual_seed(0)
    each()


def run_without_a_cluster() -> None:
    try:
        sys.exit(site.run_trials(run_seeded))
    finally:
        shutil.rmtree(TOP)


if __name__ == "__main__":
    for family_name in FAMILIES:
        each: Any = partial(family, family_name)
        each.__name__ = family_name
        site.TRIALS.append(each)
    run_without_a_cluster()
