"""What is served is what calling the model returns, or the embeddings whose pairs that scores."""

import numpy as np
import pytest
import torch
from torch_geometric import nn
from torch_geometric.data import HeteroData

import graphtide
from graphtide.pyg.translation import translate
from tests.pyg.custom import COUNT, WIDTH, graph, model_with, served

pytestmark = pytest.mark.slow

SOME, BACKWARDS = torch.arange(20), torch.arange(COUNT).flip(0)
OTHERS = np.array([4, 5, 6])
LONG = 1000  # more vertices than any trial has


@pytest.fixture(autouse=True)
def _repeatable_torch():
    torch.manual_seed(0)


def after(function):
    return model_with(lambda m, x, e: function(m, m.conv(x, e), e))


@pytest.mark.parametrize(
    "function",
    [
        lambda m, h, e: (h[:20], m.head(h[20:])),
        lambda m, h, e: {"users": h[:20], "items": m.head(h[20:])},
        lambda m, h, e: (h[:20], h.sin()[20:]),
        lambda m, h, e: (h[:20], m.head(h)[20:]),
        lambda m, h, e: (h[SOME], m.head(h[SOME])),
        lambda m, h, e: h[SOME] + m.head(h[SOME]),
        lambda m, h, e: m.head(h[SOME[:, None]]),
        lambda m, h, e: h[20:] + h[:20].mean(dim=0),
        lambda m, h, e: (h[:20], m.head(h[20:])[:, 0]),
        lambda m, h, e: (h[:20], h.mean(dim=0)),
        lambda m, h, e: (m.head(h[:LONG]), h[LONG:]),
        lambda m, h, e: (h[:LONG], m.head(h)[LONG:]),
        lambda m, h, e: (h[:LONG], h[LONG:].norm(dim=1)),
        lambda m, h, e: h[:20, :] + m.head(h[:20]),
        lambda m, h, e: h.index_select(0, SOME) + m.head(h[SOME]),
        lambda m, h, e: m.head(h[:-1] + h[-1]),
        lambda m, h, e: (h[:20] + h[20:40]) / 2,
        lambda m, h, e: h[:20] + (h[:20] @ h[20:].t()).softmax(dim=1) @ h[20:],
        lambda m, h, e: (h[SOME] @ h[SOME + 20].t()).softmax(dim=1) @ m.head(h[SOME + 20]),
        lambda m, h, e: torch.cat([h[20:], h[:20]]),
        lambda m, h, e: h[BACKWARDS],
    ],
)
def test_a_head_on_some_vertices_is_not_taken_for_a_decoder(function):
    with pytest.raises(graphtide.InvalidInput, match=r"method=|output="):
        translate(after(function), graph())


@pytest.mark.parametrize(
    "function",
    [
        lambda m, h, e: (h[:20], h[20:]),
        lambda m, h, e: h.split([20, len(h) - 20]),
        lambda m, h, e: (h[:LONG], h[LONG:]),
        lambda m, h, e: h[:20] @ h[20:].t(),
        lambda m, h, e: (h[:20] @ h[20:].t()).topk(3),
        lambda m, h, e: m.head(h[:20, None] * h[None, 20:]),
        lambda m, h, e: (h[:20] * h[20:40]).sum(dim=1),
        lambda m, h, e: m.head(h[:20][SOME[:9]] * h[20:][SOME[:9]]),
        lambda m, h, e: m.head(h[[1, 2, 3]] * h[OTHERS]),
        lambda m, h, e: h[:20][SOME[:9]] @ h[20:].t(),
        lambda m, h, e: m.head(h.index_select(0, index=e[0]) * h.index_select(0, index=e[1])),
        lambda m, h, e: h[e].prod(dim=0).sum(dim=1),
        lambda m, h, e: (m.head(h[e[0]]) * h[e[1]]).sum(dim=1).sigmoid(),
        lambda m, h, e: ((h[e[0]] * h[e[1]]).sum(dim=1), h[e[0]].norm(dim=1), h.mean(dim=0)),
        lambda m, h, e: (h[e[0]] - h[e[1]]).square().mean() + h[e[0]].norm(),
    ],
)
def test_rows_as_they_are_and_scores_of_pairs_give_the_embeddings(function):
    model, data = after(function), graph()
    own = model.conv(data.x, data.edge_index).detach()
    np.testing.assert_allclose(served(model, data), own, atol=1e-5)


@pytest.mark.parametrize("parts", [{}, {"table": torch.nn.Embedding(3, WIDTH)}])
def test_an_argument_may_pick_every_vertex_only_in_order(parts):
    model = model_with(lambda m, x, e, ids: m.conv(x, e)[ids], **parts)
    translate(model, graph(ids=torch.arange(COUNT)))
    with pytest.raises(graphtide.InvalidInput, match="another vertex's"):
        translate(model, graph(ids=BACKWARDS))


def reuses_labels(m, x, edge_index, y=None):
    return m.conv(x if y is None else x + m.table(y), edge_index)


@pytest.mark.parametrize(
    "forward", [reuses_labels, lambda m, x, e, **more: reuses_labels(m, x, e, more.get("y"))]
)
def test_labels_that_are_an_input_are_not_left_out_in_silence(forward):
    model = model_with(forward, table=torch.nn.Embedding(3, WIDTH))
    data = graph(y=torch.randint(3, (COUNT,)))
    with pytest.raises(graphtide.InvalidInput, match=r"the example's y, .*omit=\['y'\]"):
        translate(model, data)
    own = model(data.x, data.edge_index).detach()
    np.testing.assert_allclose(served(model, data, omit=["y"]), own, atol=1e-5)


def test_labels_that_are_for_a_loss_are_left_out():
    def forward(m, x, e, y=None):
        h = m.conv(x, e)
        return h.relu() if y is None else (torch.nn.functional.cross_entropy(h, y), h)

    model, data = model_with(forward), graph(y=torch.randint(3, (COUNT,)))
    own = model(data.x, data.edge_index).detach()
    np.testing.assert_allclose(served(model, data), own, atol=1e-5)


class Headed(nn.GAE):
    def __init__(self):
        super().__init__(nn.SAGEConv(WIDTH, WIDTH))
        self.head = torch.nn.Linear(WIDTH, WIDTH)

    def forward(self, x, edge_index):
        return self.head(self.encode(x, edge_index))


def hooked_gae():
    model = nn.GAE(nn.SAGEConv(WIDTH, WIDTH))
    model.register_forward_hook(lambda _, given, result: result.tanh())
    return model


@pytest.mark.parametrize("build", [Headed, hooked_gae])
def test_a_model_that_has_an_encoder_and_can_be_called_is_called(build):
    model, data = build(), graph()
    own = model(data.x, data.edge_index).detach()
    np.testing.assert_allclose(served(model, data), own, atol=1e-5)


def test_a_gae_whose_encode_is_not_what_calling_it_gives_must_choose():
    class Squashed(nn.GAE):
        def encode(self, x, edge_index):
            return self.encoder(x, edge_index).tanh()

    model, data = Squashed(nn.SAGEConv(WIDTH, WIDTH)), graph()
    with pytest.raises(graphtide.InvalidInput, match='method="encode" or method="forward"'):
        translate(model, data)
    for method in ("encode", "forward"):
        own = getattr(model, method)(data.x, data.edge_index).detach()
        np.testing.assert_allclose(served(model, data, method=method), own, atol=1e-5)


def takes_keywords(m, x, edge_index, **more):
    group = more.pop("group", None)
    return m.conv(x if group is None else x + m.table(group), edge_index, **more)


def test_keywords_get_whatever_the_example_has_and_the_model_takes():
    model = model_with(takes_keywords, table=torch.nn.Embedding(3, WIDTH), conv=nn.GraphConv(4, 4))
    more = {"group": torch.randint(3, (COUNT,)), "edge_weight": torch.rand(6 * COUNT)}
    data = graph(**more, pos=torch.rand(COUNT, 2), name="cora", y=torch.zeros(COUNT).long())
    own = model(data.x, data.edge_index, **more).detach()
    np.testing.assert_allclose(served(model, data), own, atol=1e-5)
    without = model(data.x, data.edge_index, edge_weight=data.edge_weight).detach()
    np.testing.assert_allclose(served(model, data, omit=["group"]), without, atol=1e-5)


@pytest.mark.parametrize("keyword", ["group", "group_dict"])
def test_so_they_do_by_type(keyword):
    def forward(m, x_dict, edge_index_dict, **more):
        shift = m.table(more.pop(keyword)["user"]) if keyword in more else 0
        return m.conv({"user": x_dict["user"] + shift}, edge_index_dict, **more)

    data, follows = HeteroData(), ("user", "follows", "user")
    data["user"].x, data["user"].group = graph().x, torch.randint(3, (COUNT,))
    data[follows].edge_index = graph().edge_index
    conv = nn.HeteroConv({follows: nn.SAGEConv(WIDTH, WIDTH)})
    model = model_with(forward, table=torch.nn.Embedding(3, WIDTH), conv=conv)
    own = model(data.x_dict, data.edge_index_dict, **{keyword: data.group_dict})["user"].detach()
    np.testing.assert_allclose(served(model, data), own, atol=1e-5)
