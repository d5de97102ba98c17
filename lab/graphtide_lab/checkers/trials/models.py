"""Link predictors, the most types, and rollouts that must be refused."""

import copy
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch_geometric import nn as pyg
from torch_geometric.data import Data, HeteroData
from torch_geometric.transforms import ToUndirected

import graphtide
from graphtide_lab.checkers.trials.families import (
    VERTICES,
    WIDTH,
    both_ways,
    pairs,
    run_without_a_cluster,
    share_of_tolerance,
)
from graphtide_lab.checkers.trials.site import DIR, TOP, cli, ok, raises, trial

RATES = "user", "rates", "movie"


def is_close(served: np.ndarray, expected: torch.Tensor) -> bool:
    rows = expected.detach().numpy()
    tolerance = 1e-5 * np.maximum(1, np.abs(rows).max(axis=1, keepdims=True) / 8)
    return bool((np.abs(served - rows) <= tolerance).all())


class Predictor(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.table, self.encoder = nn.Embedding(VERTICES, 3), pyg.GraphSAGE(WIDTH + 3, 5, 2)

    def embed(self, x: Tensor, edge_index: Tensor) -> Any:
        return self.encoder(torch.cat([x, self.table(torch.arange(len(x)))], 1), edge_index)

    def forward(self, x: Tensor, edge_index: Tensor, edge_label_index: Tensor) -> Any:
        z = self.embed(x, edge_index)
        return (z[edge_label_index[0]] * z[edge_label_index[1]]).sum(-1)


@trial
def link_predictor_with_a_table() -> None:
    model, x, edges, added = Predictor(), torch.randn(VERTICES, WIDTH), pairs(200), pairs(30)
    data = Data(x=x, edge_index=edges, edge_label_index=pairs(9))
    exact, ids = copy.deepcopy(model).double(), np.arange(VERTICES)
    with graphtide.serve(model, data) as client:
        assert is_close(client.read(ids).embeddings, exact.embed(x.double(), edges))
        served = client.read(ids, at_least=client.add_edges(*added.numpy())).embeddings
        assert is_close(served, exact.embed(x.double(), torch.cat([edges, added], 1)))
        assert not is_close(served, exact.embed(x.double(), edges)), "a planted error was missed"


@trial
def hetero_reverse_and_largest_id() -> None:
    """A new user with the largest id is the twin of a new one with the next id."""
    data, last = HeteroData(), 2**56 - 1
    data["user"].x, data["movie"].x = torch.randn(40, 4), torch.randn(30, 7)
    data[RATES].edge_index = torch.randint(30, (2, 150))
    data = ToUndirected(merge=False)(data)
    model = pyg.to_hetero(pyg.GraphSAGE((-1, -1), 5, 2), data.metadata())
    model(data.x_dict, data.edge_index_dict)
    with graphtide.serve(model, data) as client:
        raises(graphtide.InvalidInput, client.add_edges, [1], [2], kind="rev_rates")
        raises(graphtide.InvalidInput, client.add_edges, [last + 1], [2], kind=RATES)
        client.set_features([last], (row := torch.randn(1, 4)).numpy(), type="user")
        position = client.add_edges([last], [2], kind=RATES)
        users = client.read([*range(40), last], type="user", at_least=position).embeddings
        movies = client.read(np.arange(30), type="movie").embeddings
    x = {"user": torch.cat([data["user"].x, row]).double(), "movie": data["movie"].x.double()}
    edges = torch.cat([data[RATES].edge_index, torch.tensor([[40], [2]])], 1)
    for some, is_right in ((edges, True), (edges[:, :-1], False)):
        found = model.double()(x, {RATES: some, ("movie", "rev_rates", "user"): some.flip(0)})
        assert is_close(users, found["user"]) == is_close(movies, found["movie"]) == is_right


@trial
def most_types() -> None:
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
        print("   ", raises(graphtide.InvalidInput, graphtide.serve, *made(*too_many)))
    model, data = made(128, 256)
    with graphtide.serve(model, data) as client:
        position = client.add_edges([1], [2], kind=(last := data.edge_types[-1]))
        data[last].edge_index = torch.cat([data[last].edge_index, torch.tensor([[1], [2]])], 1)
        x = {name: rows.double() for name, rows in data.x_dict.items()}
        for name, rows in model.double()(x, data.edge_index_dict).items():
            served = client.read(np.arange(5), type=name, at_least=position).embeddings
            assert is_close(served, rows) and not is_close(served, rows + 1e-4)


@trial
def sampled_batch_and_methods() -> None:
    model, x, edges = pyg.GraphSAGE(WIDTH, 5, 2), torch.randn(VERTICES, WIDTH), pairs(200)
    batch = Data(x=x, edge_index=edges, n_id=torch.arange(VERTICES), e_id=torch.arange(200))
    batch.batch_size, batch.input_id = 8, torch.arange(8)
    error = raises(graphtide.InvalidInput, graphtide.export, model, TOP / "m", example=batch)
    assert "direction" in str(error), error
    graphtide.export(model, TOP / "m", example=batch, direction="both")
    with graphtide.serve(model, (x, both_ways(edges))) as client:
        assert share_of_tolerance(client, model, x, both_ways(edges)) <= 1
        ok("up", "--cores", 1, "--model", TOP / "m", dir=TOP / "methods")
        try:
            with graphtide.connect(TOP / "methods") as other:
                lacking = {name for name in dir(type(other)) if name[0] != "_"} - set(dir(client))
        finally:
            cli("down", dir=TOP / "methods")
        assert not lacking, lacking


@trial
def rollout_refuses_other_graphs() -> None:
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
        graphtide.export(model, TOP / name, example=example)
    try:
        ok("up", "--cores", 1, "--model", TOP / "first")
        for name in ("direction", "attributes", "types"):
            done = cli("rollout", "--model", TOP / name)
            print("   ", done.stderr.strip())
            assert done.returncode == 1 and "Traceback" not in done.stderr
        ok("rollout", "--model", TOP / "second")
    finally:
        cli("down", dir=DIR)


if __name__ == "__main__":
    run_without_a_cluster()
