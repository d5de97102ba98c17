"""A model that draws in eval mode or catches errors is refused, however seldom that matters."""

import random

import numpy as np
import pytest
import torch
from torch.nn import functional
from torch_geometric import nn, utils

import graphtide
from tests.pyg.custom import WIDTH, graph, in_float64, model_with, served

pytestmark = pytest.mark.slow

RARELY = 2e-7
MANY = 10**9
CHOSEN = 12345
GENERATOR = np.random.default_rng(0)
DRAWS, CATCHES = "draws random numbers", "catches errors"
TABLE = torch.eye(1000, WIDTH)


@pytest.fixture(autouse=True)
def _repeatable_draws():
    torch.manual_seed(0)
    random.seed(0)


def times(factor):
    return model_with(lambda m, x, e: m.conv(x, e) * factor(x))


def seeded():
    return torch.Generator().manual_seed(0)


def new_generator():
    return np.random.default_rng(random.getrandbits(64))


def puts_the_generator_back(x):
    with torch.random.fork_rng(devices=[]):
        return torch.rand(1) > RARELY


def puts_it_back_after_a_loop(x):
    with torch.random.fork_rng(devices=[]):
        return [torch.rand(1) for _ in range(2)][-1] > RARELY


def puts_back(draw, get_state, set_state):
    state, number = get_state(), draw()
    set_state(state)
    return int(number > RARELY)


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
        lambda x: int(new_generator().random() > RARELY),
        lambda x: torch.from_numpy(new_generator().binomial(1, 1 - RARELY, 1)),
        lambda x: torch.rand(len(x), 1, generator=seeded()) > RARELY,
        lambda x: torch.randn(1, generator=seeded()) * (torch.rand(1) > RARELY),
        puts_the_generator_back,
        puts_it_back_after_a_loop,
        lambda x: puts_back(random.random, random.getstate, random.setstate),
        lambda x: puts_back(np.random.random, np.random.get_state, np.random.set_state),
        lambda x: torch.randint(MANY, (1,)) != 7,
        lambda x: torch.randint(MANY, (1,)) % (MANY // 2) != CHOSEN,
        lambda x: (torch.rand(1) - 0.5).abs() > RARELY,
        lambda x: int(not 0.3 < random.random() < 0.3000001),
        lambda x: int(random.randint(1, MANY) != 42),
        lambda x: int(GENERATOR.random() > RARELY),
        lambda x: int(GENERATOR.integers(MANY) != CHOSEN),
        lambda x: torch.randint(MANY, (1,)) ** 2 != CHOSEN**2 + 2 * CHOSEN + 1,
    ],
)
def test_a_model_that_is_seldom_random_is_refused(factor, tmp_path):
    with pytest.raises(graphtide.InvalidInput, match=f"{DRAWS}|compares a size"):
        graphtide.export(times(factor), tmp_path / "model", graph())


def test_so_is_one_that_keeps_its_generator_and_its_number(tmp_path):
    def forward(m, x, e):
        return m.conv(x, e) * int(m.generator.integers(MANY) != m.number)

    model = model_with(forward, generator=np.random.default_rng(0), number=CHOSEN)
    with pytest.raises(graphtide.InvalidInput, match=DRAWS):
        graphtide.export(model, tmp_path / "model", graph())


def scores_some_edges(m, h, e):
    pairs = utils.dropout_edge(e, 0.5)[0]
    return m.score(torch.cat([h[pairs[0]], h[pairs[1]]], dim=1))


def compares_some_rows(m, h, e):
    kept = torch.rand(len(h)) < 0.5
    return functional.mse_loss(m.head(h[kept]), h[kept])


def contrasts_some_rows(m, h, e):
    kept = torch.rand(len(h)) < 0.5
    return m.head(h[kept]) @ h[kept].t()


def also_sums_up(m, h, e):
    return scores_some_edges(m, h, e), h.mean(dim=0)


def scores_unless_it_fails(m, h, e):
    try:
        return (h[e[0]] * h[e[1]]).sum(dim=1).topk(9).values
    except RuntimeError:
        return 0 * h.sum()


@pytest.mark.parametrize(
    "decode",
    [
        scores_some_edges,
        compares_some_rows,
        contrasts_some_rows,
        also_sums_up,
        scores_unless_it_fails,
    ],
)
def test_so_is_one_whose_decoder_may_be_left_with_no_pairs(decode, tmp_path):
    def export(change):
        def forward(m, x, e):
            return decode(m, change(m.conv(x, e)), e)

        model = model_with(forward, score=torch.nn.Linear(2 * WIDTH, 1))
        graphtide.export(model, tmp_path / "model", graph())

    for change in (torch.neg, lambda h: h - h.mean(dim=0)):
        with pytest.raises(graphtide.InvalidInput, match=DRAWS):
            export(lambda h, change=change: change(h) if torch.rand(()) < RARELY else h)


def scores(h, e):
    return (h[e[0]] * h[e[1]]).sum(dim=1)


def falling_back(fall_back):
    def forward(m, x, e):
        h = m.conv(x, e)
        try:
            h[:, 0].topk(9)
        except RuntimeError:
            return fall_back(h, e)
        return scores(h, e)

    return model_with(forward)


@pytest.mark.parametrize(
    "fall_back",
    [
        lambda h, e: -h,
        lambda h, e: (h.relu() @ h.relu().t())[e[0], e[1]],
        lambda h, e: (h.relu() @ h.relu().t()).mean(),
        lambda h, e: torch.from_numpy(-h.numpy())[e].prod(dim=0).sum(dim=1),
        lambda h, e: torch.tensor(np.maximum(h.numpy(), 0)[e.numpy()].prod(axis=0).sum()),
        lambda h, e: np.ones((1000, WIDTH))[e].prod(axis=0).sum(axis=1),
        lambda h, e: scores(torch.zeros_like(h), e),
        lambda h, e: scores(torch.zeros_like(h[torch.ones(len(h)) > 0]), e),
        lambda h, e: scores(torch.randn(h.shape), e).mean(),
        lambda h, e: functional.embedding(e, h.relu()).prod(dim=0).sum(),
        lambda h, e: (h.relu() * h.relu().roll(1, 0)).sum(),
        lambda h, e: (h[e[0]] * torch.ones_like(h)[e[1]]).sum(),
        lambda h, e: torch.zeros_like(h),
        lambda h, e: h[:, :2].relu(),
        lambda h, e: -h.t(),
        lambda h, e: scores(torch.eye(1000, WIDTH), e),
        lambda h, e: scores((h > 0).long(), e).float(),
        lambda h, e: scores(h, e) + scores(torch.randn(h.shape), e),
        lambda h, e: scores(torch.ones(len(h) + 1, WIDTH), e).mean(),
        lambda h, e: (h[e[0]] * functional.embedding(e[1], TABLE)).sum(dim=1),
        lambda h, e: scores(torch.ones(2 * len(h), WIDTH), e),
        lambda h, e: scores(h, e) + torch.from_numpy(h.relu().numpy()[e.numpy()].prod(0).sum(1)),
    ],
)
def test_a_decoder_that_falls_back_on_other_rows_is_refused(fall_back, tmp_path):
    with pytest.raises(graphtide.InvalidInput, match=CATCHES):
        graphtide.export(falling_back(fall_back), tmp_path / "model", graph())


@pytest.mark.parametrize("decode", [scores, lambda h, e: scores(h, e).mean()])
def test_so_is_one_whose_encoder_seldom_gives_zeros(decode, tmp_path):
    def forward(m, x, e):
        return decode(torch.zeros(len(x), WIDTH) if random.random() < RARELY else m.conv(x, e), e)

    with pytest.raises(graphtide.InvalidInput, match=DRAWS):
        graphtide.export(model_with(forward), tmp_path / "model", graph())


class MayFail(nn.SAGEConv):
    def forward(self, x, edge_index):
        x[:, 0].topk(9)
        return super().forward(x, edge_index)


def test_so_is_one_that_catches_an_error_from_within_a_convolution(tmp_path):
    def export(again):
        def forward(m, x, e):
            try:
                h = m.conv(x, e)
            except RuntimeError:
                h = again(m, x, e)
            return scores(h, e).mean()

        graphtide.export(model_with(forward, conv=MayFail(WIDTH, WIDTH)), tmp_path / "m", graph())

    with pytest.raises(graphtide.InvalidInput, match=CATCHES):
        export(lambda m, x, e: m.head(x))


@pytest.mark.parametrize("sample", [utils.negative_sampling, utils.structured_negative_sampling])
def test_a_model_that_draws_negative_pairs_is_served_by_its_encoder(sample):
    def forward(m, x, e):
        return scores(m.conv(x, e), sample(e, len(x)))

    model, data = model_with(forward), graph()
    with pytest.raises(graphtide.InvalidInput, match=r"negative_sampling, .*method="):
        served(model, data)
    own = in_float64(model.conv, data.x, data.edge_index)
    np.testing.assert_allclose(served(model, data, method="conv"), own, atol=1e-5)


def numpys_mask(e, share=0.5):
    return np.random.rand(e.size(1)) < share


@pytest.mark.parametrize(
    "some_of",
    [
        lambda e, share: e[:, numpys_mask(e, share)],
        lambda e, share: e[:, torch.from_numpy(numpys_mask(e, share))],
        lambda e, share: e[:, ~(np.random.default_rng().random(e.size(1)) >= share)],
    ],
)
def test_a_mask_of_numpys_may_not_choose_the_edges(some_of, tmp_path):
    drops = model_with(lambda m, x, e: m.conv(x, some_of(e, 1 - RARELY)))
    with pytest.raises(graphtide.InvalidInput, match=DRAWS):
        graphtide.export(drops, tmp_path / "model", graph())


def test_nor_the_pairs(tmp_path):
    def forward(m, x, e):
        return scores(m.conv(x, e), e[:, numpys_mask(e) & numpys_mask(e)])

    with pytest.raises(graphtide.InvalidInput, match=DRAWS):
        graphtide.export(model_with(forward), tmp_path / "model", graph())
