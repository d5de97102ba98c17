"""Export an untrained PyG model of each family, for `graphtide-lab bench --model` to serve.

python -m graphtide_lab.workloads.model_families FOLDER [--only NAME] [--tripled] [--seed N]
"""

import argparse
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import torch
from torch import Tensor
from torch_geometric import nn
from torch_geometric.data import Data, HeteroData
from torch_geometric.transforms import ToUndirected

import graphtide
from graphtide_lab.workloads.choices import NamedModel
from graphtide_lab.workloads.marketplace import VERTEX_TYPES

KINDS = ("follows", "purchases", "views")
VERTICES = 50
LATEST = 20


class NormedSage(torch.nn.Module):
    """Two layers, each with LayerNorm and a skip."""

    def __init__(self, width: int) -> None:
        super().__init__()
        self.convs = torch.nn.ModuleList(nn.SAGEConv((width, width), width) for _ in range(2))
        self.norms = torch.nn.ModuleList(torch.nn.LayerNorm(width) for _ in range(2))

    def forward(self, x: Tensor, edge_index: Tensor) -> Tensor:
        for conv, norm in zip(self.convs, self.norms, strict=True):
            x = x + norm(conv(x, edge_index)).relu()
        return x


class Stack(torch.nn.Module):
    """Two layers that take the edges' features."""

    def __init__(self, first: torch.nn.Module, second: torch.nn.Module) -> None:
        super().__init__()
        self.first, self.second = first, second

    def forward(self, x: Tensor, edge_index: Tensor, edge_attr: Tensor) -> Tensor:
        hidden = self.first(x, edge_index, edge_attr).relu()
        return torch.as_tensor(self.second(hidden, edge_index, edge_attr))


def plain(width: int, **attributes: Tensor) -> Data:
    """A ring, with each edge both ways."""
    ends = torch.stack([torch.arange(VERTICES), torch.arange(VERTICES).roll(1)])
    return ToUndirected()(Data(torch.randn(VERTICES, width), ends, **attributes))


def typed(width: int) -> HeteroData:
    data, (buyer, listing) = HeteroData(), VERTEX_TYPES
    for name in VERTEX_TYPES:
        data[name].x = torch.randn(VERTICES, width)
    for name in KINDS:
        data[buyer, name, listing].edge_index = torch.randint(VERTICES, (2, 2 * VERTICES))
    return ToUndirected()(data)


def families() -> Iterator[tuple[str, torch.nn.Module, Data | HeteroData]]:
    market = typed(64)
    yield "typed-sage-64", nn.to_hetero(NormedSage(64), market.metadata()), market
    yield "weighted-gcn-16", nn.GCN(16, 16, 2), plain(16, edge_weight=torch.rand(VERTICES))
    yield "normed-sage-64", NormedSage(64), plain(64)
    yield "gatv2-64", nn.GAT(64, 64, 2, v2=True, heads=4), plain(64)
    yield "std-sage-16", nn.GraphSAGE(16, 16, 2, aggr=["mean", "std"]), plain(16)
    yield "wide-sage-768-128", nn.GraphSAGE(768, 128, 2), plain(768)
    with_features = plain(16, edge_attr=torch.rand(VERTICES, 4))
    layers = (nn.GINEConv(nn.MLP([16, 16, 16], norm=None), edge_dim=4) for _ in range(2))
    yield "gine-16", Stack(*layers), with_features
    layers = (nn.TransformerConv(16, 4, heads=4, edge_dim=4) for _ in range(2))
    yield "transformer-16", Stack(*layers), with_features


def export_named(name: NamedModel, folder: Path, seed: int, is_tripled: bool) -> None:
    """Trained weights are often about three times as large as new ones."""
    torch.manual_seed(seed)
    family, width, *latest = name.split("-")
    build = {"sage": nn.GraphSAGE, "gat": partial(nn.GAT, heads=4), "gcn": nn.GCN}[family]
    model = build(int(width), int(width), 2)
    for parameter in model.parameters() if is_tripled else ():
        parameter.data *= 3
    path = folder / f"{name}{'-tripled' * is_tripled}.safetensors"
    keep = graphtide.Keep(latest=LATEST) if latest else None
    graphtide.export(model, path, example=plain(int(width)), keep=keep)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--only", type=NamedModel, choices=list(NamedModel))
    parser.add_argument("--tripled", action="store_true", help="the named models' weights")
    parser.add_argument("--seed", type=int, default=0)
    given = parser.parse_args()
    given.folder.mkdir(parents=True, exist_ok=True)
    for named in [given.only] if given.only else NamedModel:
        export_named(named, given.folder, given.seed, given.tripled)
    torch.manual_seed(given.seed)
    for name, model, example in () if given.only else families():
        graphtide.export(model, given.folder / f"{name}.safetensors", example=example)


if __name__ == "__main__":
    main()
