"""Models in the manner of PyG's examples and OGB's baselines, which must export as they are."""

from collections.abc import Callable
from typing import Any, NamedTuple

import torch
from torch.nn import Embedding, LayerNorm, Linear, Module, ModuleDict, ModuleList
from torch.nn import functional as F
from torch_geometric import nn
from torch_geometric.utils import add_self_loops, degree, remove_self_loops, softmax

from tests.pyg.graphs import COUNTS, RATES, VERTICES, WIDTH, WIDTHS, Form
from tests.pyg.zoo import Relational

# PyG generates a class's `propagate` once, for the first instance in the process. If that has
# several aggregators, none takes an adj_t. So make the first before any test runs.
nn.SAGEConv(1, 1)


class Citations(Module):
    """Two convolutions with dropout, and a log-softmax head."""

    def __init__(self, first, second, activation=F.relu):
        super().__init__()
        self.first, self.second, self.activation = first, second, activation

    def forward(self, x, edge_index, edge_attr=None):
        more = () if edge_attr is None else (edge_attr,)
        x = F.dropout(x, p=0.6, training=self.training)
        x = self.activation(self.first(x, edge_index, *more))
        x = F.dropout(x, p=0.6, training=self.training)
        return F.log_softmax(self.second(x, edge_index, *more), dim=1)


class Arxiv(Module):
    """Takes a sparse matrix, has batch norm, and caches the graph."""

    def __init__(self, conv, **options):
        super().__init__()
        self.convs = ModuleList(conv(n, m, **options) for n, m in ((WIDTH, 12), (12, 12), (12, 4)))
        self.norms = ModuleList(torch.nn.BatchNorm1d(12) for _ in range(2))

    def forward(self, x, adj_t):
        for conv, norm in zip(self.convs, self.norms, strict=False):
            x = F.dropout(F.relu(norm(conv(x, adj_t))), p=0.5, training=self.training)
        return self.convs[-1](x, adj_t).log_softmax(dim=-1)


class Residual(Module):
    """Takes a `Data`. An encoder, linear and residual skips, LayerNorm, and a gate."""

    def __init__(self, width=WIDTH):
        super().__init__()
        self.encoder = nn.MLP([width, 20, 12], act="gelu", norm=None)
        self.convs = ModuleList(nn.SAGEConv(12, 12, project=True) for _ in range(2))
        self.norms, self.skip = (
            ModuleList([LayerNorm(12), nn.LayerNorm(12, mode="node")]),
            Linear(12, 12),
        )
        self.gate, self.head = Linear(24, 1), Linear(12, 3)

    def forward(self, data):
        x = first = self.encoder(data.x.float())
        for conv, norm in zip(self.convs, self.norms, strict=True):
            h = F.silu(norm(conv(x, data.edge_index)))
            h += x
            x = h + self.skip(first).tanh()
        share = torch.sigmoid(self.gate(torch.cat([x, first], dim=-1)))
        return self.head(share * x + (1 - share) * first).softmax(dim=-1)


class Propagated(Module):
    def __init__(self):
        super().__init__()
        self.mlp, self.propagation = nn.MLP([WIDTH, 12, 4]), nn.APPNP(K=3, alpha=0.1, dropout=0.2)

    def forward(self, data):
        return self.propagation(self.mlp(data.x), data.edge_index)


class Initial(Module):
    def __init__(self):
        super().__init__()
        self.lins = ModuleList([Linear(WIDTH, 12), Linear(12, 4)])
        self.convs = ModuleList(nn.GCN2Conv(12, 0.1, 0.5, n, shared_weights=n > 1) for n in (1, 2))

    def forward(self, x, edge_index):
        x = x_0 = self.lins[0](x).relu()
        for conv in self.convs:
            x = conv(x, x_0, edge_index).relu()
        return self.lins[1](x)


class Deep(Module):
    def __init__(self):
        super().__init__()
        self.encoder = Linear(WIDTH, 8)
        convs = (nn.GENConv(8, 8, aggr="softmax", learn_t=True, norm="layer") for _ in range(2))
        self.layers = ModuleList(
            nn.DeepGCNLayer(conv, LayerNorm(8), torch.nn.ReLU(inplace=True)) for conv in convs
        )

    def forward(self, x, edge_index):
        x = self.encoder(x)
        for layer in self.layers:
            x = layer(x, edge_index)
        return x


class OwnGCN(nn.MessagePassing):
    def __init__(self, inputs, outputs):
        super().__init__(aggr="add")
        self.lin = Linear(inputs, outputs)

    def forward(self, x, edge_index):
        edge_index, _ = add_self_loops(edge_index, num_nodes=x.size(0))
        row, col = edge_index
        factor = degree(col, x.size(0), dtype=x.dtype).pow(-0.5)
        factor[factor == float("inf")] = 0
        return self.propagate(edge_index, x=self.lin(x), norm=factor[row] * factor[col])

    def message(self, x_j, norm):
        return norm.view(-1, 1) * x_j


class OwnGIN(nn.MessagePassing):
    def __init__(self, inputs, outputs):
        super().__init__(aggr="add")
        self.mlp, self.edge_encoder = nn.MLP([inputs, 12, outputs]), Linear(3, inputs)
        self.eps = torch.nn.Parameter(torch.zeros(1))

    def forward(self, x, edge_index, edge_attr):
        summed = self.propagate(edge_index, x=x, edge_attr=self.edge_encoder(edge_attr))
        return self.mlp((1 + self.eps) * x + summed)

    def message(self, x_j, edge_attr):
        return F.relu(x_j + edge_attr)


class OwnAttention(nn.MessagePassing):
    def __init__(self, inputs, outputs):
        super().__init__(aggr="add")
        self.lin, self.score = Linear(inputs, outputs), Linear(2 * outputs, 1)

    def forward(self, x, edge_index):
        edge_index, _ = add_self_loops(remove_self_loops(edge_index)[0], num_nodes=len(x))
        return self.propagate(edge_index, x=self.lin(x))

    def message(self, x_i, x_j, index, size_i):
        logits = F.leaky_relu(self.score(torch.cat([x_i, x_j], dim=-1)), 0.2)
        return x_j * softmax(logits, index, num_nodes=size_i)


class NoLibrary(Module):
    """Passes messages with torch alone."""

    def __init__(self, inputs, outputs):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.randn(inputs, outputs) / inputs)

    def forward(self, x, edge_index):
        src, dst = edge_index[0], edge_index[1]
        counts = x.new_zeros(len(x)).index_add_(0, dst, torch.ones(len(dst), dtype=x.dtype))
        sums = torch.zeros_like(x).index_add_(0, dst, x[src] - x[dst])
        return (x + sums / counts.clamp(min=1).unsqueeze(1)) @ self.weight


class Links(Module):
    """Has no forward."""

    def __init__(self):
        super().__init__()
        self.first, self.second = nn.GCNConv(WIDTH, 12), nn.GCNConv(12, 6)

    def encode(self, x, edge_index):
        return self.second(self.first(x, edge_index).relu(), edge_index)

    def decode(self, z, pairs):
        return (z[pairs[0]] * z[pairs[1]]).sum(dim=-1)


class Variational(Module):
    def __init__(self):
        super().__init__()
        self.first, self.mean, self.spread = (nn.GCNConv(WIDTH, n) for n in (WIDTH, 4, 4))

    def forward(self, x, edge_index):
        x = self.first(x, edge_index).relu()
        return self.mean(x, edge_index), self.spread(x, edge_index)


class Lazy(Module):
    """For to_hetero."""

    def __init__(self, conv):
        super().__init__()
        self.first, self.second, self.skip = conv(12), conv(6), nn.Linear(-1, 12)
        self.norm = nn.BatchNorm(12)

    def forward(self, x, edge_index):
        x = self.norm(self.first(x, edge_index) + self.skip(x)).relu()
        return self.second(x, edge_index)


class LazyWithAttributes(Lazy):
    def forward(self, x, edge_index, edge_attr):
        x = F.elu(self.first(x, edge_index, edge_attr) + self.skip(x))
        return self.second(x, edge_index, edge_attr)


def sage(width):
    return nn.SAGEConv((-1, -1), width)


def gat(width, **options):
    return nn.GATConv((-1, -1), width // 2, heads=2, add_self_loops=False, **options)


def metadata():
    return Form(typed=True).data().metadata()


class Ratings(Module):
    """An encoder made by to_hetero, and a decoder of pairs."""

    def __init__(self):
        super().__init__()
        self.encoder = nn.to_hetero(Lazy(sage), metadata(), aggr="sum")
        self.decoder = nn.MLP([12, 6, 1], norm=None)

    def forward(self, x_dict, edge_index_dict, edge_label_index):
        z, (row, col) = self.encoder(x_dict, edge_index_dict), edge_label_index
        return self.decoder(torch.cat([z["user"][row], z["movie"][col]], dim=-1)).view(-1)


class Recommender(Module):
    """Users are known only by a table, and movies by one and by their features."""

    def __init__(self):
        super().__init__()
        self.tables = ModuleDict({type: Embedding(count, 8) for type, count in COUNTS.items()})
        self.genres, self.gnn = Linear(WIDTHS["movie"], 8), nn.to_hetero(Lazy(sage), metadata())

    def embed(self, data):
        x = {type: table(data[type].node_id) for type, table in self.tables.items()}
        x["movie"] = x["movie"] + self.genres(data["movie"].x)
        return self.gnn(x, data.edge_index_dict)

    def forward(self, data):
        z, pairs = self.embed(data), data[RATES].edge_label_index
        return (z["user"][pairs[0]] * z["movie"][pairs[1]]).sum(dim=-1)


class Authors(Module):
    """Classifies one type, through HeteroConv or HGT."""

    def __init__(self, conv):
        super().__init__()
        self.encoders = ModuleDict({type: nn.Linear(-1, 8) for type in COUNTS})
        self.convs, self.head = ModuleList([conv(), conv()]), nn.Linear(8, 3)

    def forward(self, x_dict, edge_index_dict):
        x_dict = {type: self.encoders[type](x).relu_() for type, x in x_dict.items()}
        for conv in self.convs:
            x_dict = {type: F.leaky_relu(x) for type, x in conv(x_dict, edge_index_dict).items()}
        return self.head(x_dict["user"])


def by_edge_type():
    convs = {each: gat(8) if each == RATES else sage(8) for each in metadata()[1]}
    return nn.HeteroConv(convs | {("user", "follows", "user"): nn.GCNConv(-1, 8)}, aggr="mean")


class Featureless(Module):
    def __init__(self):
        super().__init__()
        self.table, self.gnn = Embedding(VERTICES, 6), nn.GraphSAGE(6, 8, 2)

    def forward(self, edge_index):
        return self.gnn(self.table.weight, edge_index)


def pna(inputs, outputs):
    scalers = ["identity", "amplification", "attenuation"]
    histogram = torch.tensor([1, 5, 9, 4, 2])
    return nn.PNAConv(inputs, outputs, ["mean", "min", "max", "std"], scalers, histogram, towers=2)


def two(conv, heads=1, **options):
    more = {"heads": heads} if heads > 1 else {}
    last = more | {"concat": False} if heads > 1 else {}
    return Citations(
        conv(WIDTH, 6, **more, **options), conv(6 * heads, 4, **last, **options), F.elu
    )


def x_and_edges(data):
    if hasattr(data, "node_types"):
        return data.x_dict, data.edge_index_dict
    return data.x, data.adj_t if "adj_t" in data else data.edge_index


def and_also(name):
    def arguments(data):
        return *x_and_edges(data), data.collect(name) if hasattr(data, "node_types") else data[name]

    return arguments


def with_ids_and_pairs(data):
    for store in data.node_stores:
        store.node_id = torch.arange(store.num_nodes)
    data[RATES].edge_label_index = data[RATES].edge_index[:, :11]
    return (data,)


def users_and_movies(embeddings):
    return {type: embeddings[type] for type in ("user", "movie")}


class Baseline(NamedTuple):
    build: Callable[[], Module]
    form: dict[str, Any] = {}  # noqa: RUF012
    arguments: Callable[[Any], tuple] = x_and_edges  # of a call, from a Data or a HeteroData
    embed: Callable[..., Any] = Module.__call__  # what is to be served, from the model and those
    has_tables: bool = False


WEIGHTED, ATTRIBUTED = {"attribute": "edge_weight"}, {"attribute": "edge_attr"}
TYPED, DIRECTED, SPARSE = {"typed": True}, {"directed": True}, {"sparse": True}
_WEIGHTS, _ATTRIBUTES = and_also("edge_weight"), and_also("edge_attr")


def _data(data):
    return (data,)


def _edges(data):
    return (data.edge_index,)


BASELINES = {
    "gcn": Baseline(lambda: two(nn.GCNConv, cached=True)),
    "weighted gcn": Baseline(lambda: nn.GCN(WIDTH, 12, 2, 4, improved=True), WEIGHTED, _WEIGHTS),
    "directed weighted gcn": Baseline(lambda: two(nn.GCNConv), WEIGHTED | DIRECTED, _WEIGHTS),
    "graphconv": Baseline(lambda: two(nn.GraphConv, aggr="mean"), WEIGHTED, _WEIGHTS),
    "arxiv gcn": Baseline(lambda: Arxiv(nn.GCNConv, cached=True), SPARSE),
    "arxiv sage": Baseline(lambda: Arxiv(nn.SAGEConv), SPARSE),
    "weighted adj_t": Baseline(lambda: two(nn.GCNConv), SPARSE | WEIGHTED),
    "residual": Baseline(Residual, {}, _data),
    "wide inputs": Baseline(lambda: Residual(768), {"width": 768}, _data),
    "jk cat": Baseline(lambda: nn.GraphSAGE(WIDTH, 8, 3, 4, jk="cat", act="leaky_relu")),
    "jk max": Baseline(lambda: nn.GIN(WIDTH, 8, 2, jk="max", act="prelu", norm="batch_norm")),
    "jk lstm": Baseline(lambda: nn.GCN(WIDTH, 8, 3, jk="lstm")),
    "std": Baseline(lambda: two(nn.SAGEConv, aggr=["mean", "std", "var"]), DIRECTED),
    "pna": Baseline(lambda: two(pna)),
    "gine": Baseline(
        lambda: two(lambda n, m: nn.GINEConv(nn.MLP([n, 8, m]), train_eps=True, edge_dim=3)),
        ATTRIBUTED,
        _ATTRIBUTES,
    ),
    "gat": Baseline(lambda: two(nn.GATConv, 4, dropout=0.6, residual=True)),
    "gat with edge_dim": Baseline(lambda: two(nn.GATConv, 2, edge_dim=3), ATTRIBUTED, _ATTRIBUTES),
    "gatv2": Baseline(lambda: nn.GAT(WIDTH, 8, 2, 3, v2=True, heads=2), DIRECTED),
    "gatv2 with edge_dim": Baseline(
        lambda: two(nn.GATv2Conv, 2, edge_dim=3, fill_value=0.5), ATTRIBUTED, _ATTRIBUTES
    ),
    "transformer": Baseline(lambda: two(nn.TransformerConv, 2, beta=True)),
    "transformer with edge_dim": Baseline(
        lambda: two(nn.TransformerConv, 2, edge_dim=3), ATTRIBUTED | DIRECTED, _ATTRIBUTES
    ),
    "agnn": Baseline(lambda: Citations(nn.AGNNConv(), nn.AGNNConv())),
    "deep gcn": Baseline(Deep),
    "sgc": Baseline(lambda: nn.SGConv(WIDTH, 4, K=2, cached=True)),
    "appnp": Baseline(Propagated, {}, _data),
    "tagcn": Baseline(lambda: two(nn.TAGConv, K=2)),
    "gcn2": Baseline(Initial),
    "cheb": Baseline(lambda: two(nn.ChebConv, K=3), WEIGHTED, _WEIGHTS),
    "arma": Baseline(lambda: two(nn.ARMAConv, num_stacks=2, num_layers=2)),
    "rgcn": Baseline(Relational, {"kinds": 3}, and_also("edge_type")),
    "own gcn": Baseline(lambda: two(OwnGCN)),
    "own gin": Baseline(lambda: two(OwnGIN), ATTRIBUTED, _ATTRIBUTES),
    "own attention": Baseline(lambda: two(OwnAttention)),
    "no library": Baseline(lambda: two(NoLibrary), DIRECTED),
    "links": Baseline(Links, embed=Links.encode),
    "vgae": Baseline(lambda: nn.VGAE(Variational()), embed=nn.VGAE.encode),
    "featureless": Baseline(Featureless, {}, _edges, has_tables=True),
    "lightgcn": Baseline(
        lambda: nn.LightGCN(VERTICES, 8, 2), {}, _edges, nn.LightGCN.get_embedding, has_tables=True
    ),
    "to_hetero": Baseline(lambda: nn.to_hetero(Lazy(sage), metadata(), aggr="mean"), TYPED),
    "to_hetero graphsage": Baseline(
        lambda: nn.to_hetero(nn.GraphSAGE((-1, -1), 8, 2), metadata(), aggr="max"), TYPED
    ),
    "to_hetero gat": Baseline(
        lambda: nn.to_hetero(LazyWithAttributes(lambda n: gat(n, edge_dim=3)), metadata()),
        TYPED | ATTRIBUTED,
        _ATTRIBUTES,
    ),
    "heteroconv": Baseline(lambda: Authors(by_edge_type), TYPED),
    "hgt": Baseline(lambda: Authors(lambda: nn.HGTConv(8, 8, metadata(), heads=2)), TYPED),
    "movielens": Baseline(
        Ratings,
        TYPED,
        lambda data: (*x_and_edges(data), data[RATES].edge_index[:, :11]),
        lambda model, x, edges, _: users_and_movies(model.encoder(x, edges)),
    ),
    "recommender": Baseline(
        Recommender,
        TYPED,
        with_ids_and_pairs,
        lambda model, data: users_and_movies(model.embed(data)),
        has_tables=True,
    ),
}
