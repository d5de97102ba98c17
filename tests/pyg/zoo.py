"""Models as their users write and train them, and what real PyG computes with them."""

import copy
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import torch
from torch.nn import functional
from torch_geometric import nn
from torch_geometric.data import Data

import graphtide
from graphtide.model.checking import schema_of
from graphtide.model.files import read_program
from graphtide.protocol.updates import check
from graphtide_lab.checkers.oracle import Oracle, Reference

WIDTH = 7
KINDS = 3


class Relational(torch.nn.Module):
    def __init__(self, relations=KINDS, conv=nn.RGCNConv, **options):
        super().__init__()
        self.first = conv(WIDTH, 24, relations, num_bases=2, **options)
        self.second = conv(24, 20, relations, num_blocks=4, **options)
        self.third = conv(20, 9, relations, root_weight=False, bias=False, **options)

    def forward(self, x, edge_index, edge_type):
        x = self.first(x, edge_index, edge_type).relu()
        x = functional.dropout(x, 0.2, training=self.training)
        x = functional.relu(self.second(x, edge_index, edge_type=edge_type), inplace=True)
        return self.third(x, edge_index, edge_type)


class Tutorial(torch.nn.Module):
    """Takes a `Data`, caches the graph it was trained on, and has linear layers at both ends."""

    def __init__(self):
        super().__init__()
        self.encoder, self.head = torch.nn.Linear(WIDTH, 12), nn.Linear(18, 4)
        self.convs = torch.nn.ModuleList(nn.GCNConv(n, 18, cached=True) for n in (12, 18))

    def forward(self, data):
        x = torch.relu(self.encoder(data.x))
        for conv in self.convs:
            x = conv(x, data.edge_index).relu()
        return self.head(x)


def mixed():
    network = torch.nn.Sequential(
        torch.nn.Linear(17, 33), torch.nn.BatchNorm1d(33), torch.nn.ReLU(), torch.nn.Linear(33, 8)
    )
    return nn.Sequential(
        "x, edge_index",
        [
            (nn.SAGEConv(WIDTH, 17, ["min", "sum"], root_weight=False), "x, edge_index -> x"),
            torch.nn.ReLU(inplace=True),
            nn.BatchNorm(17),
            (nn.GINConv(network, train_eps=True, aggr="max"), "x, edge_index -> x"),
            torch.nn.Dropout(0.3),
            (nn.GCNConv(8, 5, improved=True), "x, edge_index -> x"),
            functional.normalize,
        ],
    )


class Exhibit(NamedTuple):
    build: Callable[[], torch.nn.Module]
    direction: str = "both"


EVERY = ["sum", "mean", "max", "min"]
ZOO = {
    "sage": Exhibit(lambda: nn.GraphSAGE(WIDTH, 40, 2, 10, aggr=EVERY, norm="batch_norm")),
    "sage sum": Exhibit(lambda: nn.GraphSAGE(WIDTH, 16, 3, aggr="sum", dropout=0.1), "forward"),
    "sage mean": Exhibit(lambda: nn.GraphSAGE(-1, 64, 3, normalize=True, bias=False)),
    "sage max": Exhibit(lambda: nn.GraphSAGE(WIDTH, 8, 2, aggr="max", jk="last"), "forward"),
    "sage min": Exhibit(lambda: nn.GraphSAGE(WIDTH, 3, 1, aggr="min")),
    "gin": Exhibit(lambda: nn.GIN(WIDTH, 32, 3, norm="batch_norm", train_eps=True)),
    "gin one way": Exhibit(lambda: nn.GIN(WIDTH, 16, 1, 5, act_first=True), "forward"),
    "gcn": Exhibit(lambda: nn.GCN(WIDTH, 32, 3, 6, norm="batch_norm", act_first=True)),
    "gcn one way": Exhibit(lambda: nn.GCN(WIDTH, 16, 2), "forward"),
    "gcn no loops": Exhibit(lambda: nn.GCN(WIDTH, 16, 2, add_self_loops=False), "forward"),
    "gcn plain": Exhibit(lambda: nn.GCN(WIDTH, 16, 1, normalize=False)),
    "gcn by hand": Exhibit(Tutorial),
    "rgcn": Exhibit(Relational),
    "rgcn max": Exhibit(lambda: Relational(aggr="max"), "forward"),
    "rgcn inverse": Exhibit(lambda: Relational(2 * KINDS, nn.FastRGCNConv, aggr="sum"), "inverse"),
    "mixed": Exhibit(mixed),
}


def run(model, direction, features, edges):
    """The model's own forward pass. `edges` is [n, 3]: src, dst and kind."""
    ends, kinds = torch.tensor(edges[:, :2].T), torch.tensor(edges[:, 2])
    if direction != "forward":
        ends = torch.cat([ends, ends.flip(0)], dim=1)
        kinds = torch.cat([kinds, kinds + KINDS * (direction == "inverse")])
    x = torch.tensor(features)
    if isinstance(model, Tutorial):
        return model(Data(x, ends))
    return model(x, ends, kinds) if isinstance(model, Relational) else model(x, ends)


class Trained:
    """An exhibit after some training, exported to `path`, and a graph that begins empty."""

    def __init__(self, name, path):
        torch.manual_seed(0)
        random, exhibit = np.random.default_rng(0), ZOO[name]
        model, self._direction = exhibit.build(), exhibit.direction
        features = random.standard_normal((80, WIDTH), np.float32)
        edges = random.integers([80, 80, KINDS], size=(300, 3))
        targets = torch.randn(run(model, self._direction, features, edges).shape)
        optimiser = torch.optim.Adam(model.parameters(), 0.01)
        for _ in range(30):
            optimiser.zero_grad()
            functional.mse_loss(run(model, self._direction, features, edges), targets).backward()
            optimiser.step()
        omit = ["edge_weight"] if isinstance(model, nn.GCN) else []
        graphtide.export(model, path, direction=self._direction, omit=omit)
        assert model.training  # export has left it alone
        self.oracle = Oracle(read_program(path.read_bytes()))
        self._model = copy.deepcopy(model).double().eval()
        for module in self._model.modules():
            if isinstance(module, nn.GCNConv):
                module.cached, module._cached_edge_index = False, None

    def apply(self, updates):
        self.oracle.apply(check(updates, schema_of(self.oracle.program, 1e4)))

    def reference(self, ids: np.ndarray) -> Reference:
        """PyG's embeddings on the oracle's graph, whose vertices are among the sorted `ids`."""
        oracle = self.oracle
        edges = np.array([edge[:3] for edge in oracle.edges.elements()], np.int64).reshape(-1, 3)
        edges[:, :2] = np.searchsorted(ids, edges[:, :2])
        features = np.array([oracle.features.get(each, np.zeros(WIDTH)) for each in ids.tolist()])
        with torch.no_grad():
            embeddings = run(self._model, self._direction, features, edges).numpy()
        return oracle.reference(ids)._replace(embeddings=embeddings)


def stream(ids, batches):
    """All four ops, with a hub, repeats and self loops. Some features are huge, some tiny."""
    random, known = np.random.default_rng(1), np.zeros((0, 3), np.int64)
    for number in range(batches):
        count = 30 if number else 1500  # after the first, few enough to go by deltas
        op = random.choice(4, count, p=[0.45, 0.3, 0.2, 0.05] if number else [0.85, 0, 0.15, 0])
        ends = ids[(random.random((count, 2)) ** [1, 6] * (len(ids) - 3)).astype(int)]
        rows = np.column_stack([random.permuted(ends, axis=1), random.integers(KINDS, size=count)])
        known = np.concatenate([known, rows[op == 0]])
        rows[op == 1] = random.choice(known, np.count_nonzero(op == 1))
        rows[op == 3, 0] = random.choice(ids[1:], np.count_nonzero(op == 3))  # never the hub
        scale = {3: 1e-6, 6: 2e3}.get(number, 1)
        features = (random.standard_normal((count, WIDTH)) * scale).clip(-1e4, 1e4)
        yield graphtide.Updates(op, *rows.T, features.astype(np.float32))
