"""A model that is random in eval mode is refused, however seldom. It may draw on the side."""

import random

import numpy as np
import pytest
import torch
from torch.nn import functional
from torch_geometric import utils

import graphtide
from tests.pyg.custom import graph, in_float64, model_with, served

RARELY = 2e-7
MANY = 10**9


@pytest.fixture(autouse=True)
def _repeatable_draws():
    torch.manual_seed(0)
    random.seed(0)


def times(factor):
    return model_with(lambda m, x, e: m.conv(x, e) * factor(x))


@pytest.mark.parametrize(
    "factor",
    [
        lambda x: torch.rand(len(x), 1) > RARELY,
        lambda x: torch.rand(x.shape, dtype=x.dtype) < 1 - RARELY,
        lambda x: 0 if torch.rand(()).item() < RARELY else 1,
        lambda x: torch.empty(1).uniform_(2, 3) > 2 + 2 * RARELY,
        lambda x: torch.randn(1).abs() < 6,
        lambda x: torch.randint(MANY, (1,)) > 0,
        lambda x: functional.dropout(torch.ones(1), RARELY),
        lambda x: torch.distributions.Bernoulli(1 - RARELY).sample(),
        lambda x: torch.multinomial(torch.tensor([RARELY, 1]), 1),
        lambda x: torch.rand(1) - torch.rand(1) < 0.9999,
        lambda x: torch.rand(1) > RARELY if len(x) > 1000 else 1,
        lambda x: torch.rand(1) > RARELY if x.is_cuda else 1,
        lambda x: int(random.random() > RARELY),
        lambda x: int(random.randint(1, MANY) != 1),
        lambda x: random.choices([0, 1], [RARELY, 1])[0],
        lambda x: int(np.random.default_rng(0).random() > RARELY),
        lambda x: torch.from_numpy(np.random.default_rng(0).binomial(1, 1 - RARELY, 1)),
    ],
)
def test_a_model_that_is_seldom_random_is_refused(factor, tmp_path):
    with pytest.raises(graphtide.InvalidInput, match="if only seldom"):
        graphtide.export(times(factor), tmp_path / "model", graph())


@pytest.mark.xfail(reason="journal/bug-export_misses_rare_draws.md", strict=True)
def test_so_is_one_that_minds_only_a_draw_in_the_middle_of_its_range(tmp_path):
    with pytest.raises(graphtide.InvalidInput):
        graphtide.export(
            times(lambda x: torch.randint(MANY, (1,)) != 7), tmp_path / "model", graph()
        )


def seldom_reports(x):
    if random.random() < RARELY:
        print(x.mean().item())
    return 1


def draws_until_two_differ(x):
    while random.randrange(9) == random.randrange(9):
        pass
    return 1


@pytest.mark.parametrize(
    "factor",
    [
        lambda x: torch.rand(len(x), 1) > 0,
        lambda x: (1 + torch.rand(len(x), 1, dtype=x.dtype)).floor(),
        lambda x: 1 + 0 * torch.randn(x.shape),
        lambda x: torch.bernoulli(torch.ones(1)),
        lambda x: int(random.random() >= 0),
        draws_until_two_differ,
        seldom_reports,
    ],
)
def test_a_draw_that_cannot_change_the_embeddings_is_harmless(factor):
    model, data = times(factor), graph()
    own = in_float64(model.conv, data.x, data.edge_index)
    np.testing.assert_allclose(served(model, data), own, atol=1e-5)


def test_a_decoder_may_draw_pairs_until_they_are_no_edges(tmp_path):
    def forward(m, x, e):
        h, (src, _, dst) = m.conv(x, e), utils.structured_negative_sampling(e, len(x))
        kept = torch.rand(len(src)) < 0.5
        return (h[src[kept]] * h[dst[kept]]).sum(dim=1)

    graphtide.export(model_with(forward), tmp_path / "model", graph())
