"""Exported models against PyG in float64, with no code of the product in the reference."""

import copy
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pytest
import torch
from torch import Tensor, nn
from torch_geometric import nn as pyg
from torch_geometric.data import Data, HeteroData
from torch_geometric.transforms import ToUndirected

import graphtide
from tests.black_box.clusters import running

pytestmark = pytest.mark.slow

VERTICES, WIDTH = 80, 6
RATES = "user", "rates", "movie"
DEGREES = torch.tensor([1, 2, 4, 8, 8, 4, 2, 1])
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
    "PNAConv": lambda: pyg.PNAConv(6, 5, ["mean", "max"], ["identity", "amplification"], DEGREES),
    "GATConv": lambda: pyg.GATConv(6, 3, heads=2),
    "GATv2Conv": lambda: pyg.GATv2Conv(6, 3, heads=2),
    "TransformerConv": lambda: pyg.TransformerConv(6, 3, heads=2, beta=True),
    "AGNNConv": pyg.AGNNConv,
    "GENConv": lambda: pyg.GENConv(6, 6),
}


@pytest.fixture(autouse=True)
def seeded() -> None:
    torch.manual_seed(0)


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


def is_close(served: np.ndarray, expected: torch.Tensor) -> bool:
    rows = expected.detach().numpy()
    tolerance = 1e-5 * np.maximum(1, np.abs(rows).max(axis=1, keepdims=True) / 8)
    return bool((np.abs(served - rows) <= tolerance).all())


@pytest.mark.parametrize("name", FAMILIES)
def test_each_listed_convolution_is_exact_before_and_after_writes(name: str) -> None:
    model, x, edges = Model(FAMILIES[name]()), torch.randn(VERTICES, WIDTH), pairs(200)
    model.eval()(x, both_ways(edges))
    with graphtide.serve(model, (x, both_ways(edges))) as client:
        assert share_of_tolerance(client, model, x, both_ways(edges)) <= 1
        added, x = pairs(60), torch.cat([3 * torch.randn(20, WIDTH), x[20:]])
        client.add_edges(*added.numpy())
        client.remove_edges(*edges[:, :50].numpy())
        position = client.set_features(np.arange(20), x[:20].numpy())
        edges = both_ways(torch.cat([edges[:, 50:], added], 1))
        assert share_of_tolerance(client, model, x, edges, position) <= 1
        assert share_of_tolerance(client, model, x, edges[:, 1:]) > 1, "a planted error was missed"


class Sums(nn.Module):
    """The sums after one hop and after five."""

    def __init__(self) -> None:
        super().__init__()
        self.hops = nn.ModuleList(pyg.GraphConv(1, 1, bias=False) for _ in range(5))
        for hop in self.hops:
            nn.init.ones_(hop.lin_rel.weight), nn.init.zeros_(hop.lin_root.weight)

    def forward(self, x: Tensor, edge_index: Tensor) -> Any:
        x = first = self.hops[0](x, edge_index)
        for hop in self.hops[1:]:
            x = hop(x, edge_index)
        return torch.cat([first, x], 1)


def test_sums_at_the_limit() -> None:
    """20M self loops at a vertex whose feature is at the limit, and then all but one removed."""
    x, loops = torch.full((VERTICES, 1), 1e4), np.zeros(400_000, np.int64)
    with graphtide.serve(Sums(), (x, pairs(50) + 2), direction="forward") as client:
        for _ in range(50):
            client.add_edges(loops, loops)
        row = client.read([0], at_least=client.add_edges([0], [0])).embeddings[0]
        assert row.tolist() == [np.float32(1e4 * 20_000_001), np.inf], row
        for _ in range(50):
            position = client.remove_edges(loops, loops)
        assert (client.read([0], at_least=position).embeddings == 1e4).all()


def test_columns_and_directions_are_checked_and_a_cluster_has_the_same_bits(tmp_path: Path) -> None:
    x, edges = torch.randn(VERTICES, WIDTH), pairs(200)
    weighted = Data(x=x, edge_index=edges, edge_weight=torch.rand(200))
    model, ids = pyg.GraphConv(WIDTH, 4), np.arange(VERTICES)
    with graphtide.serve(model, weighted) as client:
        with pytest.raises(graphtide.InvalidInput):
            client.add_edges([1], [2])
        with pytest.raises(graphtide.InvalidInput):
            client.add_edges([1], [2], attributes=[[1.0, 2.0]])
        client.add_edges([1], [2], attributes=[1.0])
    model = pyg.SAGEConv(WIDTH, 4)
    with pytest.raises(graphtide.InvalidInput):
        graphtide.serve(model, weighted)
    with graphtide.serve(model, (x, edges), direction="both") as client:
        assert share_of_tolerance(client, model, x, both_ways(edges)) <= 1
    with graphtide.serve(model, (x, edges)) as client:
        assert share_of_tolerance(client, model, x, edges) <= 1
        with pytest.raises(graphtide.InvalidInput):
            client.add_edges([1], [2], attributes=[1.0])
        for column in ("weight", "edge_weight", "edge_attr", "edge_type"):
            table = pa.table({"src": [1], "dst": [2], column: [1.0]})
            with pytest.raises(graphtide.InvalidInput):
                client.write(table)
        noted = pa.table({"src": [1], "dst": [2], "note": [1.0]})
        with pytest.raises(graphtide.InvalidInput):
            client.write(noted)
        position = client.write(noted, ignore="note")
        served = client.read(ids, at_least=position).embeddings
    graphtide.export(model, tmp_path / "model", example=(x, edges))
    graphtide.save_graph((x, edges), tmp_path / "graph")
    options = "--workers", 2, "--model", tmp_path / "model", "--graph", tmp_path / "graph"
    with running(tmp_path / "cluster", *options) as cluster:
        position = cluster.client.add_edges([1], [2])
        assert (cluster.client.read(ids, at_least=position).embeddings == served).all()


class Predictor(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.table, self.encoder = nn.Embedding(VERTICES, 3), pyg.GraphSAGE(WIDTH + 3, 5, 2)

    def embed(self, x: Tensor, edge_index: Tensor) -> Any:
        return self.encoder(torch.cat([x, self.table(torch.arange(len(x)))], 1), edge_index)

    def forward(self, x: Tensor, edge_index: Tensor, edge_label_index: Tensor) -> Any:
        z = self.embed(x, edge_index)
        return (z[edge_label_index[0]] * z[edge_label_index[1]]).sum(-1)


def test_a_link_predictor_with_a_table() -> None:
    model, x, edges, added = Predictor(), torch.randn(VERTICES, WIDTH), pairs(200), pairs(30)
    data = Data(x=x, edge_index=edges, edge_label_index=pairs(9))
    exact, ids = copy.deepcopy(model).double(), np.arange(VERTICES)
    with graphtide.serve(model, data) as client:
        assert is_close(client.read(ids).embeddings, exact.embed(x.double(), edges))
        served = client.read(ids, at_least=client.add_edges(*added.numpy())).embeddings
        assert is_close(served, exact.embed(x.double(), torch.cat([edges, added], 1)))
        assert not is_close(served, exact.embed(x.double(), edges)), "a planted error was missed"


def test_a_reverse_type_and_the_largest_typed_id() -> None:
    """A new user with the largest id is the twin of a new one with the next id."""
    data, last = HeteroData(), 2**56 - 1
    data["user"].x, data["movie"].x = torch.randn(40, 4), torch.randn(30, 7)
    data[RATES].edge_index = torch.randint(30, (2, 150))
    data = ToUndirected(merge=False)(data)
    model = pyg.to_hetero(pyg.GraphSAGE((-1, -1), 5, 2), data.metadata())
    model(data.x_dict, data.edge_index_dict)
    with graphtide.serve(model, data) as client:
        with pytest.raises(graphtide.InvalidInput):
            client.add_edges([1], [2], kind="rev_rates")
        with pytest.raises(graphtide.InvalidInput):
            client.add_edges([last + 1], [2], kind=RATES)
        client.set_features([last], (row := torch.randn(1, 4)).numpy(), type="user")
        position = client.add_edges([last], [2], kind=RATES)
        users = client.read([*range(40), last], type="user", at_least=position).embeddings
        movies = client.read(np.arange(30), type="movie").embeddings
    x = {"user": torch.cat([data["user"].x, row]).double(), "movie": data["movie"].x.double()}
    edges = torch.cat([data[RATES].edge_index, torch.tensor([[40], [2]])], 1)
    for some, is_right in ((edges, True), (edges[:, :-1], False)):
        found = model.double()(x, {RATES: some, ("movie", "rev_rates", "user"): some.flip(0)})
        assert is_close(users, found["user"]) == is_close(movies, found["movie"]) == is_right


def test_the_most_types() -> None:
    def made(vertex_types: int, edge_types: int) -> tuple[nn.Module, HeteroData]:
        data = HeteroData()
        for n in range(vertex_types):
            data[f"v{n}"].x = torch.randn(5, 1 + n % 3)
        for n in range(edge_types):
            kind = f"v{(n + 1) % vertex_types}", f"e{n}", f"v{n % vertex_types}"
            data[kind].edge_index = torch.randint(5, (2, 7))
        model = pyg.HeteroConv({kind: pyg.SAGEConv((-1, -1), 2) for kind in data.edge_types})
        model(data.x_dict, data.edge_index_dict)
        return model, data

    for too_many in ((129, 129), (2, 257)):
        with pytest.raises(graphtide.InvalidInput):
            graphtide.serve(*made(*too_many))
    model, data = made(128, 256)
    with graphtide.serve(model, data) as client:
        position = client.add_edges([1], [2], kind=(last := data.edge_types[-1]))
        data[last].edge_index = torch.cat([data[last].edge_index, torch.tensor([[1], [2]])], 1)
        x = {name: rows.double() for name, rows in data.x_dict.items()}
        for name, rows in model.double()(x, data.edge_index_dict).items():
            served = client.read(np.arange(5), type=name, at_least=position).embeddings
            assert is_close(served, rows) and not is_close(served, rows + 1e-4)


def test_a_sampled_batch_is_exported_once_it_has_a_direction(tmp_path: Path) -> None:
    model, x, edges = pyg.GraphSAGE(WIDTH, 5, 2), torch.randn(VERTICES, WIDTH), pairs(200)
    batch = Data(x=x, edge_index=edges, n_id=torch.arange(VERTICES), e_id=torch.arange(200))
    batch.batch_size, batch.input_id = 8, torch.arange(8)
    with pytest.raises(graphtide.InvalidInput) as error:
        graphtide.export(model, tmp_path / "m", example=batch)
    assert "direction" in str(error.value)
    graphtide.export(model, tmp_path / "m", example=batch, direction="both")
    with graphtide.serve(model, (x, both_ways(edges))) as client:
        assert share_of_tolerance(client, model, x, both_ways(edges)) <= 1
    with running(tmp_path / "cluster", "--model", tmp_path / "m") as cluster:
        assert {name for name in dir(type(cluster.client)) if name[0] != "_"} <= set(dir(client))


def test_rollout_refuses_a_model_of_another_graph(tmp_path: Path) -> None:
    """Other weights alone are the planted error."""
    x, edges = torch.randn(VERTICES, WIDTH), pairs(200)
    typed = HeteroData()
    typed["user"].x, typed["user", "follows", "user"].edge_index = x, edges
    weighted = Data(x=x, edge_index=edges, edge_weight=torch.rand(200))
    hetero = pyg.HeteroConv({("user", "follows", "user"): pyg.SAGEConv(WIDTH, 4)})
    for name, model, example in (
        ("first", pyg.SAGEConv(WIDTH, 4), (x, edges)),
        ("second", pyg.SAGEConv(WIDTH, 4), (x, edges)),
        ("direction", pyg.SAGEConv(WIDTH, 4), (x, both_ways(edges))),
        ("attributes", pyg.GraphConv(WIDTH, 4), weighted),
        ("types", hetero, typed),
    ):
        graphtide.export(model, tmp_path / name, example=example)
    with running(tmp_path / "cluster", "--model", tmp_path / "first") as cluster:
        for name in ("direction", "attributes", "types"):
            done = cluster.run("rollout", "--model", tmp_path / name)
            assert done.returncode == 1 and "Traceback" not in done.stderr
        cluster.succeed("rollout", "--model", tmp_path / "second")
