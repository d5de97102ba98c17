"""A model that is random in eval mode is refused, however seldom. It may draw on the side."""

import random

import numpy as np
import pytest
import torch
from torch.nn import functional
from torch_geometric import nn, utils

import graphtide
from graphtide.pyg.tracing import chance
from tests.pyg.custom import WIDTH, graph, in_float64, model_with, served

RARELY = 2e-7
MANY = 10**9
CHOSEN = 12345
GENERATOR = np.random.default_rng(0)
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
    ],
)
def test_a_model_that_is_seldom_random_is_refused(factor, tmp_path):
    with pytest.raises(graphtide.InvalidInput, match="if only seldom"):
        graphtide.export(times(factor), tmp_path / "model", graph())


def test_so_is_one_that_keeps_its_generator_and_its_number(tmp_path):
    def forward(m, x, e):
        return m.conv(x, e) * int(m.generator.integers(MANY) != m.number)

    model = model_with(forward, generator=np.random.default_rng(0), number=CHOSEN)
    with pytest.raises(graphtide.InvalidInput, match="if only seldom"):
        graphtide.export(model, tmp_path / "model", graph())


@pytest.mark.xfail(reason="journal/bugs/export_misses_rare_draws.md", strict=True)
def test_so_is_one_that_minds_only_a_draw_that_its_code_does_not_name(tmp_path):
    model = times(lambda x: torch.randint(MANY, (1,)) ** 2 != CHOSEN**2 + 2 * CHOSEN + 1)
    with pytest.raises(graphtide.InvalidInput):
        graphtide.export(model, tmp_path / "model", graph())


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
        lambda x: torch.randint(MANY, (1,)) != MANY,
        lambda x: 1 + 0 * (noise := torch.randn(WIDTH)) / noise.norm(),
        lambda x: ((drawn := torch.rand(1)) < 0.5).double() + (drawn >= 0.5),
        lambda x: int(GENERATOR.random() < 1),
        draws_until_two_differ,
        seldom_reports,
    ],
)
def test_a_draw_that_cannot_change_the_embeddings_is_harmless(factor):
    model, data = times(factor), graph()
    own = in_float64(model.conv, data.x, data.edge_index)
    np.testing.assert_allclose(served(model, data), own, atol=1e-5)


def seeds_for_a_while(x):
    with torch.random.fork_rng(devices=[]):
        torch.manual_seed(1)
        return torch.randint(2, (WIDTH,))


@pytest.mark.parametrize(
    "factor",
    [
        lambda x: torch.randn(WIDTH, generator=seeded()) * (torch.rand(len(x), 1) > 0),
        lambda x: torch.from_numpy(np.random.default_rng(0).normal(size=WIDTH)),
        lambda x: random.Random(0).uniform(1, 2) + random.Random(0).randrange(9),
        seeds_for_a_while,
    ],
)
def test_what_is_drawn_from_a_fixed_seed_is_a_constant(factor):
    model, data = times(factor), graph()
    own = in_float64(model, data.x, data.edge_index)
    np.testing.assert_allclose(served(model, data), own, atol=1e-5)


def test_such_a_model_leaves_the_callers_generators_as_they_were(tmp_path):
    def next_draws():
        return torch.rand(()).item(), random.random(), np.random.normal(), np.random.random()

    def seed():
        torch.manual_seed(0), random.seed(0), np.random.seed(0), np.random.normal()

    model, data = times(lambda x: torch.randn(WIDTH, generator=seeded())), graph()
    seed()
    expected = next_draws()
    seed()
    graphtide.export(model, tmp_path / "model", data)
    assert next_draws() == expected


@pytest.mark.parametrize("kind", [np.random.Generator, np.random.RandomState])
@pytest.mark.parametrize("bits", ["MT19937", "PCG64", "PCG64DXSM", "Philox", "SFC64"])
def test_two_draws_of_numpys_have_one_origin_only_if_they_have_one_state(kind, bits):
    luck = chance.Luck(None)
    with luck.imposed():
        for seed in (0, 0, 1):
            generator = kind(getattr(np.random, bits)(seed))
            for _ in range(3):
                chance.by_numpy(generator.standard_normal)
    assert len(luck.origins) == 2 * 3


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
def test_a_decoder_may_be_left_with_no_pairs_but_its_encoder_is_still_tried(decode, tmp_path):
    def export(change):
        def forward(m, x, e):
            return decode(m, change(m.conv(x, e)), e)

        model = model_with(forward, score=torch.nn.Linear(2 * WIDTH, 1))
        graphtide.export(model, tmp_path / "model", graph())

    export(lambda h: h)
    for change in (torch.neg, lambda h: h - h.mean(dim=0)):
        with pytest.raises(graphtide.InvalidInput, match="if only seldom"):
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
    ],
)
def test_a_decoder_that_falls_back_on_other_embeddings_is_refused(fall_back, tmp_path):
    with pytest.raises(graphtide.InvalidInput, match="whether a call fails"):
        graphtide.export(falling_back(fall_back), tmp_path / "model", graph())


@pytest.mark.parametrize(
    "fall_back",
    [
        lambda h, e: scores(torch.eye(1000, WIDTH), e),
        lambda h, e: scores((h > 0).long(), e).float(),
        lambda h, e: scores(h, e) + scores(torch.randn(h.shape), e),
        lambda h, e: scores(torch.ones(len(h) + 1, WIDTH), e).mean(),
        lambda h, e: (h[e[0]] * functional.embedding(e[1], TABLE)).sum(dim=1),
    ],
)
def test_so_is_one_that_also_scores_a_table_integers_or_noise(fall_back, tmp_path):
    with pytest.raises(graphtide.InvalidInput, match="whether a call fails"):
        graphtide.export(falling_back(fall_back), tmp_path / "model", graph())


@pytest.mark.xfail(reason="journal/bugs/export_misses_a_decoders_fallback.md")
@pytest.mark.parametrize(
    "fall_back",
    [
        lambda h, e: scores(torch.ones(2 * len(h), WIDTH), e),
        lambda h, e: scores(h, e) + torch.from_numpy(h.relu().numpy()[e.numpy()].prod(0).sum(1)),
    ],
)
def test_so_is_one_that_scores_a_longer_table_that_grows_or_adds_numpys_scores(fall_back, tmp_path):
    with pytest.raises(graphtide.InvalidInput, match="whether a call fails"):
        graphtide.export(falling_back(fall_back), tmp_path / "model", graph())


def test_a_fallback_may_score_the_table_that_the_decoder_always_does(tmp_path):
    def forward(m, x, e):
        h = m.conv(x, e)
        try:
            return (scores(h, e) + scores(TABLE, e)).topk(9).values
        except RuntimeError:
            return scores(h, e) + scores(TABLE.clone(), e)

    graphtide.export(model_with(forward), tmp_path / "model", graph())


@pytest.mark.parametrize(
    "fall_back",
    [
        lambda h, e: (scores(TABLE, e), scores(h, e))[1],
        lambda h, e: scores(h, e[:, scores(TABLE, e) == 0]),
        lambda h, e: scores(h, e) + TABLE[:, :1][e[1]].view(-1),
        lambda h, e: scores(h, e) + torch.ones(e.size(1), 2)[e[0].argsort()].sum(dim=1),
    ],
)
def test_or_look_up_other_rows_on_the_side_for_a_mask_a_bias_or_the_edges(fall_back, tmp_path):
    graphtide.export(falling_back(fall_back), tmp_path / "model", graph())


@pytest.mark.parametrize("decode", [scores, lambda h, e: scores(h, e).mean()])
def test_so_is_one_whose_encoder_seldom_gives_zeros(decode, tmp_path):
    def forward(m, x, e):
        return decode(torch.zeros(len(x), WIDTH) if random.random() < RARELY else m.conv(x, e), e)

    with pytest.raises(graphtide.InvalidInput, match="if only seldom"):
        graphtide.export(model_with(forward), tmp_path / "model", graph())


@pytest.mark.parametrize(
    "fall_back",
    [
        lambda h, e: torch.tensor(0.0),
        lambda h, e: h.new_zeros(e.size(1)),
        lambda h, e: h[:, :2].pow(2).sum(dim=1).mean(),
        lambda h, e: (h @ h.t()).sigmoid().mean(),
    ],
)
def test_a_decoder_may_give_up_or_fall_back_on_a_loss_of_the_same_embeddings(fall_back):
    model, data = falling_back(fall_back), graph()
    own = in_float64(model.conv, data.x, data.edge_index)
    np.testing.assert_allclose(served(model, data), own, atol=1e-5)


class MayFail(nn.SAGEConv):
    def forward(self, x, edge_index):
        x[:, 0].topk(9)
        return super().forward(x, edge_index)


def test_a_decoder_is_followed_after_an_error_within_a_convolution(tmp_path):
    def export(again):
        def forward(m, x, e):
            try:
                h = m.conv(x, e)
            except RuntimeError:
                h = again(m, x, e)
            return scores(h, e).mean()

        graphtide.export(model_with(forward, conv=MayFail(WIDTH, WIDTH)), tmp_path / "m", graph())

    export(lambda m, x, e: m.conv(x, e))
    with pytest.raises(graphtide.InvalidInput, match="whether a call fails"):
        export(lambda m, x, e: m.head(x))


def test_a_decoder_may_draw_pairs_until_they_are_no_edges(tmp_path):
    def forward(m, x, e):
        h, (src, _, dst) = m.conv(x, e), utils.structured_negative_sampling(e, len(x))
        kept = torch.rand(len(src)) < 0.5
        return (h[src[kept]] * h[dst[kept]]).sum(dim=1)

    graphtide.export(model_with(forward), tmp_path / "model", graph())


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
def test_a_mask_of_numpys_may_choose_the_pairs_but_not_the_encoders_edges(some_of, tmp_path):
    model, data = model_with(lambda m, x, e: scores(m.conv(x, e), some_of(e, 0.5))), graph()
    own = in_float64(model.conv, data.x, data.edge_index)
    np.testing.assert_allclose(served(model, data), own, atol=1e-5)
    drops = model_with(lambda m, x, e: m.conv(x, some_of(e, 1 - RARELY)))
    with pytest.raises(graphtide.InvalidInput, match="size of the graph"):
        graphtide.export(drops, tmp_path / "model", data)


def test_other_work_on_such_a_mask_is_refused_for_its_size(tmp_path):
    def forward(m, x, e):
        return scores(m.conv(x, e), e[:, numpys_mask(e) & numpys_mask(e)])

    with pytest.raises(graphtide.InvalidInput, match="takes the size of the graph as a number"):
        graphtide.export(model_with(forward), tmp_path / "model", graph())
