"""A slice that is longer than every trial keeps all its rows, but not those of a larger graph."""

import numpy as np
import pytest
import torch
from torch_geometric import nn, utils
from torch_geometric.nn.conv.gcn_conv import gcn_norm

import graphtide
from tests.pyg.custom import WIDTH, graph, in_float64, model_with, served

pytestmark = pytest.mark.slow

LONG = 1000


def looped(count, add="add_self_loops"):
    def forward(m, x, e):
        return m.conv(x, getattr(utils, add)(e, num_nodes=count(x))[0])

    return forward


def with_convolutions(forward):
    torch.manual_seed(0)
    return model_with(forward, gcn=nn.GCNConv(WIDTH, WIDTH), gat=nn.GATConv(WIDTH, WIDTH))


@pytest.mark.parametrize(
    "forward",
    [
        looped(lambda x: x[:LONG].size(0)),
        looped(lambda x: len(x[-LONG:].relu()), "add_remaining_self_loops"),
        looped(lambda x: x[:LONG].numel() // WIDTH),
        looped(lambda x: len(torch.ones(len(x[:LONG])))),
        looped(lambda x: len(x[:LONG, torch.tensor([0])])),
        looped(lambda x: len(x[-LONG : len(x)])),
        looped(lambda x: len(x) - int(len(x) / LONG)),
        looped(lambda x: len(x) - int(len(x) * (1 / LONG))),
        looped(lambda x: len(x[True, :LONG][0])),
        looped(lambda x: x.t().view(2, 2, -1)[torch.ones(2, 2) > 0, :LONG].size(1)),
        lambda m, x, e: looped(lambda x: len(x[: e.size(1)]))(m, x, e),
        looped(lambda x: len(x) % LONG),
        looped(lambda x: len(x) - len(x) // LONG),
        lambda m, x, e: m.conv(x, gcn_norm(e, num_nodes=len(x[:LONG]))[0]),
        lambda m, x, e: m.gat((x[:LONG], x), e),
    ],
)
def test_self_loops_for_only_the_first_vertices_are_refused(forward, tmp_path):
    with pytest.raises(graphtide.InvalidInput, match="may cut short"):
        graphtide.export(with_convolutions(forward), tmp_path / "model", graph())


@pytest.mark.parametrize(
    "forward",
    [
        looped(lambda x: len(x[:None])),
        looped(lambda x: len(x[0:, :2])),
        looped(lambda x: len(x[:, [0, 2]])),
        looped(lambda x: len(x[::1, np.int64(0)])),
        looped(lambda x: len(x[: len(x), :2])),
        looped(lambda x: len(x[-len(x) :])),
        looped(lambda x: x.numel() // WIDTH),
        looped(lambda x: int(x.numel() / WIDTH)),
        looped(lambda x: (x[:LONG].mean(), len(x))[1]),
        lambda m, x, e: m.gcn(x[:LONG], e),
        lambda m, x, e: m.gat((x, x[:LONG]), e),
        lambda m, x, e: m.gcn(x, e)[:LONG],
    ],
)
def test_self_loops_for_every_vertex_that_gets_a_row_are_served(forward):
    model, data = with_convolutions(forward), graph()
    own = in_float64(model, data.x, data.edge_index)
    np.testing.assert_allclose(served(model, data), own, atol=1e-5)
