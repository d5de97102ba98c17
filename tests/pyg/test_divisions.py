"""A model that may divide by 0 is served as torch computes it, or refused, whatever its example."""

import numpy as np
import pytest
import torch
from torch_geometric.data import Data
from torch_geometric.utils import add_remaining_self_loops, degree, scatter, to_undirected

import graphtide
from graphtide.pyg.translation import translate
from tests.pyg.custom import WIDTH, in_float64, model_with, served

pytestmark = pytest.mark.slow

FEW = 5


def small():
    """With a table, the trials have only these vertices, and so an edge at each."""
    return Data(torch.randn(FEW, WIDTH), to_undirected(torch.tensor([[0, 1, 2], [1, 2, 4]])))


def total(x, e, weights=None):
    return scatter(x[e[0]] * (1 if weights is None else weights), e[1], 0, len(x))


def dividing(function):
    def forward(m, x, e):
        return function(x + m.table.weight, e, degree(e[1], len(x), x.dtype)[:, None])

    torch.manual_seed(0)
    return model_with(forward, table=torch.nn.Embedding(FEW, WIDTH))


def masked(power):
    return power.masked_fill(power == float("inf"), 0)


@pytest.mark.parametrize(
    "function",
    [
        lambda h, e, d: (h + total(h, e)) * d.pow(-0.5).clamp(max=1),
        lambda h, e, d: (h / d).tanh() + total(h, e),
        lambda h, e, d: h / (1 + 1 / d) + total(h, e),
        lambda h, e, d: h / d + total(h, e),
        lambda h, e, d: total(h, e) * masked(d.pow(-1)) + h * d.pow(-1).sigmoid(),
    ],
)
def test_an_infinity_that_can_reach_an_embedding_is_refused(function):
    with pytest.raises(graphtide.InvalidInput, match="divides by a number that may be 0"):
        translate(dividing(function), small())


def test_a_model_that_has_no_answer_at_a_vertex_without_edges_is_refused():
    with pytest.raises(graphtide.InvalidInput, match="not finite"):
        translate(dividing(lambda h, e, d: total(h, e) / d), small())


@pytest.mark.parametrize(
    "function",
    [
        lambda h, e, d: (h + total(h, e)) * d.clamp(min=1).pow(-0.5),
        lambda h, e, d: ((h + total(h, e)) * masked(d.pow(-0.5))).tanh(),
        lambda h, e, d: total(h, e) * d.pow(-1).clamp(max=1),
        lambda h, e, d: total(h, e, d.rsqrt()[e[0]] / d.sqrt()[e[1]]).relu(),
    ],
)
def test_one_that_cannot_is_served_as_torch_computes_it(function):
    model, data = dividing(function), small()
    expected = in_float64(model, data.x, data.edge_index)
    np.testing.assert_allclose(served(model, data), expected, rtol=0, atol=1e-5)


def test_what_is_divided_by_its_own_sum_or_norm_is_translated():
    def forward(m, x, e, w):
        e, w = add_remaining_self_loops(e, w, 1.0, len(x))
        heads = m.table.weight.view(-1, 2, 2)
        rows = (heads / heads.norm(dim=2, keepdim=True)).flatten(1)
        return total(rows, e, (w / scatter(w, e[1], 0, len(x))[e[1]])[:, None]).relu()

    data, table = small(), torch.nn.Embedding(FEW, WIDTH)
    program = translate(model_with(forward, table=table), (*data.values(), torch.ones(6))).program
    assert program.attribute_width == 1
