"""Models drawn at random from the parts that are served export, and agree with PyG under churn."""

from random import Random

import numpy as np
import pytest
import torch
from torch.nn import Identity, LayerNorm, Linear, Module, ModuleList
from torch_geometric import nn

from graphtide.pyg import reference
from graphtide.pyg.layout import FeatureLayout
from tests.pyg.custom import serving
from tests.pyg.graphs import WIDTHS, Form

pytestmark = pytest.mark.slow

HIDDEN = 6
AGGREGATORS = ["sum", "mean", "max", "min", "std", "var"]
BETWEEN_TYPES = {
    None: [
        *(lambda aggr=aggr: nn.SAGEConv(HIDDEN, HIDDEN, aggr) for aggr in AGGREGATORS),
        lambda: nn.SAGEConv(HIDDEN, HIDDEN, ["mean", "max", "std"], normalize=True),
        lambda: nn.GINConv(Linear(HIDDEN, HIDDEN), eps=0.5),
        lambda: nn.GATConv(HIDDEN, 2, heads=3, add_self_loops=False),
        lambda: nn.GATv2Conv(HIDDEN, HIDDEN, heads=2, concat=False, add_self_loops=False),
        lambda: nn.TransformerConv(HIDDEN, 3, heads=2, beta=True),
    ],
    "edge_weight": [
        *(lambda aggr=aggr: nn.GraphConv(HIDDEN, HIDDEN, aggr) for aggr in AGGREGATORS[:4]),
    ],
    "edge_attr": [
        lambda: nn.GINEConv(Linear(HIDDEN, HIDDEN), edge_dim=3),
        lambda: nn.GATConv(HIDDEN, 3, heads=2, edge_dim=3, add_self_loops=False),
        lambda: nn.TransformerConv(HIDDEN, 3, heads=2, edge_dim=3),
    ],
}
WITHIN_A_TYPE = {
    None: [lambda: nn.GCNConv(HIDDEN, HIDDEN), nn.LGConv, lambda: nn.GATConv(HIDDEN, 3, heads=2)],
    "edge_weight": [lambda: nn.GCNConv(HIDDEN, HIDDEN), nn.LGConv, lambda: nn.APPNP(2, 0.2)],
    "edge_attr": [lambda: nn.GATv2Conv(HIDDEN, 3, heads=2, edge_dim=3)],
}
ON_ROWS = [
    *(getattr(torch.nn, name) for name in ("ReLU", "ELU", "LeakyReLU", "GELU", "SiLU", "Tanh")),
    *(getattr(torch.nn, name) for name in ("Sigmoid", "Softplus", "SELU", "Mish", "ReLU6")),
    lambda: torch.nn.GELU("tanh"),
    lambda: torch.nn.PReLU(HIDDEN),
    lambda: torch.nn.Softmax(dim=-1),
    lambda: torch.nn.LogSoftmax(dim=1),
    lambda: torch.nn.RMSNorm(HIDDEN, eps=1e-6),
    lambda: LayerNorm(HIDDEN),
    lambda: nn.BatchNorm(HIDDEN),
    lambda: Linear(HIDDEN, HIDDEN),
    Identity,
]
JOINS = [
    lambda new, old: new,
    torch.add,
    torch.sub,
    torch.maximum,
    lambda new, old: new * old.sigmoid(),
    lambda new, old: torch.cat([new[:, :2], old[:, 2:]], dim=1),
    lambda new, old: (new - old.mean(dim=1, keepdim=True)) / (old.var(1, keepdim=True) + 1).sqrt(),
    lambda new, old: torch.stack([new, old]).mean(dim=0),
]


class Drawn(Module):
    """Each layer is a convolution, a function of rows, and a join with any earlier rows."""

    def __init__(self, layers, form):
        super().__init__()
        self.layers, self.attribute = layers, form.attribute
        widths = WIDTHS if form.typed else {"": form.x[None].shape[1]}
        self.encoders = ModuleList(Linear(width, HIDDEN) for width in widths.values())
        self.convs = ModuleList(
            nn.HeteroConv({each: conv() for each in form.data().edge_types})
            if form.typed
            else conv()
            for conv, *_ in layers
        )
        self.functions = ModuleList(function() for _, function, *_ in layers)

    def forward(self, data):
        is_typed = hasattr(data, "node_types")
        features = data.x_dict if is_typed else {None: data.x}
        history = [{t: f(x) for f, (t, x) in zip(self.encoders, features.items(), strict=True)}]
        for conv, function, (*_, join, back) in zip(
            self.convs, self.functions, self.layers, strict=True
        ):
            names = ["edge_index", *filter(None, [self.attribute])]
            if is_typed:
                new = history[-1] | conv(history[-1], *map(data.collect, names))
            else:
                new = {None: conv(history[-1][None], *(data[name] for name in names))}
            old = history[back % len(history)]
            history.append({type: join(function(x), old[type]) for type, x in new.items()})
        return history[-1]


def draw(seed):
    """By seed: Hypothesis would draw other models as other modules' constants change."""
    random = Random(seed)
    attribute, typed = random.choice([*BETWEEN_TYPES]), random.random() < 0.4
    convs = BETWEEN_TYPES[attribute] + WITHIN_A_TYPE[attribute] * (not typed)
    form = Form(typed=typed, attribute=attribute, directed=random.random() < 0.5)
    parts = (convs, ON_ROWS, JOINS, range(3))
    layers = [tuple(map(random.choice, parts)) for _ in range(random.randint(1, 3))]
    torch.manual_seed(seed)
    return Drawn(layers, form).eval(), form


@pytest.mark.filterwarnings("ignore:There exist node types")
@pytest.mark.parametrize("seed", range(30))
def test_any_model_made_of_served_parts_is_served_exactly(seed):
    model, form = draw(seed)
    with serving(model, form.data()) as (client, translation):
        form.churn(client)
        data = form.data(torch.float64)
        plain = reference.forward(
            translation.program, FeatureLayout(data, translation.layout.choices).graph()
        )
        with torch.no_grad():
            expected = model.double()(data)
        for type, rows in zip(sorted(expected), plain, strict=True):
            served = client.read(np.arange(len(rows.rows)), type=type).embeddings
            assert (np.abs(served - expected[type].numpy()) <= rows.tolerances[:, None]).all()
