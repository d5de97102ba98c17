"""Models that every trial agrees with, and that compute something else on a large graph."""

import pytest
import torch
from torch_geometric import EdgeIndex, Index, nn, utils
from torch_geometric.transforms import ToSparseTensor

import graphtide
from graphtide.pyg.translation import translate
from tests.pyg.custom import graph, model_with

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore:Sparse:UserWarning")]
LARGE = 1000
OF_A_MATRIX = "something else with an adj_t.*give the example an edge_index"


def halved_if(condition):
    return model_with(lambda m, x, e: m.conv(x, e) / (2 if condition(x, e) else 1))


def with_a_matrix():
    return ToSparseTensor()(graph().coalesce())


@pytest.mark.parametrize(
    "size",
    [
        lambda e: EdgeIndex(e).get_num_rows(),
        lambda e: EdgeIndex(e).get_sparse_size(1),
        lambda e: EdgeIndex(e).size(1),
        lambda e: Index(e[0]).get_dim_size(),
    ],
)
def test_pygs_indices_do_not_tell_a_size(size):
    with pytest.raises(graphtide.InvalidInput, match=r"Index, which gives sizes .* method="):
        translate(halved_if(lambda x, e: size(e) > LARGE), graph())


def test_a_model_may_ask_whether_it_has_one_and_the_example_may_have_one():
    data = graph()
    data.edge_index = EdgeIndex(data.edge_index)
    translate(halved_if(lambda x, e: isinstance(e, EdgeIndex) and x.dim() > 2), data)


NARROW = [
    lambda x: x.element_size() == 4,
    lambda x: x.itemsize == 4,
    lambda x: x.new_ones(1).nbytes == 4,
    lambda x: isinstance(x, torch.FloatTensor),
    lambda x: isinstance(x, (torch.HalfTensor, torch.cuda.FloatTensor)),
    lambda x: not isinstance(x, torch.DoubleTensor),
    lambda x: x.type() == "torch.FloatTensor",
    lambda x: torch.result_type(x, 1) == torch.float32,
    lambda x: x.dtype == torch.float32,
]


@pytest.mark.parametrize("is_narrow", NARROW)
def test_a_size_is_not_compared_behind_a_test_of_precision(is_narrow):
    translate(halved_if(lambda x, e: is_narrow(x) and x.dim() > 2), graph())
    with pytest.raises(graphtide.InvalidInput, match="compares a size"):
        translate(halved_if(lambda x, e: is_narrow(x) and len(x) > LARGE), graph())


def test_nor_behind_one_that_only_a_model_of_16_bits_passes():
    translate(model_with(lambda m, x, e: m.conv(x, e).to(x.dtype)).half(), graph())
    model = halved_if(lambda x, e: x.dtype == torch.float16 and len(x) > LARGE)
    with pytest.raises(graphtide.InvalidInput, match="compares a size"):
        translate(model.half(), graph())


def test_nor_behind_one_that_only_an_adj_t_leads_to():
    model = halved_if(lambda x, e: utils.is_sparse(e) and x.itemsize == 4 and len(x) > LARGE)
    with pytest.raises(graphtide.InvalidInput, match=OF_A_MATRIX):
        translate(model, with_a_matrix())


def by_degree(for_a_matrix, for_an_index):
    def forward(m, x, adj_t):
        if utils.is_sparse(adj_t):
            degree = for_a_matrix(adj_t.crow_indices().diff().to(x.dtype))
        else:
            degree = for_an_index(utils.degree(adj_t[1], len(x)))
        return m.conv(x, adj_t).relu() / (degree[:, None] + 1)

    return model_with(forward)


@pytest.mark.parametrize(
    ("for_a_matrix", "for_an_index"),
    [
        (lambda d: d.clamp(max=LARGE), lambda d: d),
        (lambda d: d, lambda d: d.clamp(max=LARGE)),
        (lambda d: d.clamp(max=LARGE), lambda d: d.clamp(max=2 * LARGE)),
        (lambda d: d - (d - LARGE).relu(), lambda d: d),
        (lambda d: (d / LARGE).clamp(min=1), lambda d: (d / LARGE / 2).clamp(min=1)),
        (lambda d: d + (d == LARGE), lambda d: d),
        (lambda d: d + (d / LARGE).long(), lambda d: d),
    ],
)
def test_a_model_may_have_no_code_of_its_own_for_an_adj_t(for_a_matrix, for_an_index):
    model = by_degree(for_a_matrix, for_an_index)
    with pytest.raises(graphtide.InvalidInput, match=f"{OF_A_MATRIX}\n.*if utils.is_sparse"):
        translate(model, with_a_matrix())


def test_nor_a_constant_of_its_own():
    model = model_with(lambda m, x, e: m.conv(x, e).clamp(max=1e6 * (1 + utils.is_sparse(e))))
    with pytest.raises(graphtide.InvalidInput, match=OF_A_MATRIX):
        translate(model, with_a_matrix())
    translate(model, graph())


class Fused(nn.MessagePassing):
    def forward(self, x, adj_t):
        return self.propagate(adj_t, x=x).relu()

    def message_and_aggregate(self, adj_t, x):
        return utils.spmm(adj_t, x, reduce=self.aggr)


class Unfused(nn.MessagePassing):
    def forward(self, x, adj_t):
        return self.propagate(adj_t, x=x)

    def message(self, x_j):
        return x_j.relu()


class Weighted(Fused):
    def forward(self, x, adj_t, edge_weight=None):
        return self.propagate(adj_t, x=x, edge_weight=edge_weight)

    def message(self, x_j, edge_weight):
        return x_j if edge_weight is None else edge_weight.view(-1, 1) * x_j


class CappedSum(Fused):
    def message_and_aggregate(self, adj_t, x):
        return utils.spmm(adj_t, x).clamp(max=1e9)


class CappedMessage(Fused):
    def message(self, x_j):
        return x_j.clamp(max=1e6)


class OtherRows(nn.MessagePassing):
    def forward(self, x, adj_t):
        h = self.propagate(adj_t, x=(x, x))
        return self.propagate(adj_t, x=(h, h.clamp(max=1e6)))

    def message_and_aggregate(self, adj_t, x):
        return utils.spmm(adj_t, x[1])


class OtherMessage(nn.GraphConv):
    """Which PyG's own method for an adj_t leaves out."""

    def __init__(self):
        super().__init__(4, 4)

    def forward(self, x, adj_t):
        weights = x.new_ones(1)
        return self.propagate(adj_t, x=(x, x), edge_weight=weights)

    def message(self, x_j, edge_weight):
        return x_j * edge_weight


@pytest.mark.parametrize(
    "conv", [Fused, Weighted, CappedSum, CappedMessage, OtherRows, OtherMessage]
)
def test_a_layer_with_a_method_of_its_own_for_one_form_needs_an_edge_index(conv):
    with pytest.raises(graphtide.InvalidInput, match=OF_A_MATRIX):
        translate(conv(), with_a_matrix())
    translate(conv(), graph())


def test_code_that_passes_an_adj_t_on_is_translated():
    weighted = ToSparseTensor()(graph(edge_weight=torch.rand(graph().num_edges)).coalesce())
    translate(model_with(lambda m, x, e: m.conv(x, e), conv=nn.GraphConv(4, 4)), weighted)
    for conv in (nn.SAGEConv(4, 4), Unfused(), nn.GCNConv(4, 4)):
        translate(model_with(lambda m, x, e: m.conv(x, e).relu(), conv=conv), with_a_matrix())


@pytest.mark.parametrize(
    "function",
    [
        lambda m, h: h[:LARGE] + h[-LARGE:],
        lambda m, h: torch.cat([m.head(h[-LARGE:]).relu(), h[:LARGE, :]], dim=1),
        lambda m, h: h[-2 * LARGE :][:LARGE] * h[-LARGE:],
    ],
)
def test_long_slices_from_both_ends_are_not_combined(function):
    with pytest.raises(graphtide.InvalidInput, match=r"counted from the end.*method="):
        translate(model_with(lambda m, x, e: function(m, m.conv(x, e))), graph())


ROUNDS = [
    lambda m: torch.ones(()) + 1e-10 == 1,
    lambda m: (m.head.bias + 1e-12 == m.head.bias).any(),
    lambda m: m.head.bias.detach().numpy().itemsize == 4,
]


@pytest.mark.parametrize("example", [graph, with_a_matrix])
@pytest.mark.parametrize("is_narrow", ROUNDS)
def test_a_size_is_not_compared_behind_a_test_of_rounding(is_narrow, example):
    model = model_with(lambda m, x, e: m.conv(x, e) / (2 if is_narrow(m) and len(x) > LARGE else 1))
    with pytest.raises(graphtide.InvalidInput, match="compares a size"):
        translate(model, example())


def test_nor_is_a_sum_capped_behind_one():
    def forward(m, x, e):
        h = m.conv(x, e)
        return h.clamp(max=1e9) if m.head.bias.detach().numpy().itemsize == 4 else h

    with pytest.raises(graphtide.InvalidInput, match=r"export model\.double"):
        translate(model_with(forward), graph())
    translate(model_with(forward).double(), graph())


@pytest.mark.parametrize(
    "answer",
    [
        lambda m, e: utils.is_sparse(e),
        lambda m, e: e.dtype != torch.int64,
        lambda m, e: m.head.bias.detach().numpy().itemsize == 4,
        lambda m, e: torch.ones(()) + 1e-10 == 1,
    ],
)
def test_an_answer_does_not_choose_without_a_branch(answer):
    model = model_with(lambda m, x, e: [h := m.conv(x, e), h.clamp(max=1e9)][answer(m, e)])
    with pytest.raises(graphtide.InvalidInput, match="its own code does something else"):
        translate(model, with_a_matrix())


@pytest.mark.parametrize("head", [lambda h, e: h, lambda h, e: h[e].prod(0).sum(1)])
@pytest.mark.parametrize("is_narrow", ROUNDS)
def test_a_factor_that_tests_rounding_does_not_pass_for_the_models_own_noise(is_narrow, head):
    model = model_with(lambda m, x, e: head(m.conv(x, e) * (1 + is_narrow(m)), e))
    with pytest.raises(graphtide.InvalidInput, match=r"something else in torch\.float32"):
        translate(model, graph())


def kept(one):
    """About 1 in float64, and 0 in float32."""
    return (one + 1e-10 - one) * 1e10


@pytest.mark.parametrize("example", [graph, with_a_matrix])
@pytest.mark.parametrize(
    "capped",
    [
        lambda m, h: h.clamp(max=1e6 + 1e6 * kept(torch.ones(()))),
        lambda m, h: h.minimum(1e6 + 1e6 * kept(m.head.bias.exp())),
        lambda m, h: h.minimum(1e6 + 1e6 * kept(torch.ones_like(h))),
        lambda m, h: h.minimum(torch.tensor([1e30, 1e30, 1e30, 1e6]) + 1e6 * kept(torch.ones(4))),
        lambda m, h: h - (h * (1e-9 * kept(torch.ones(()))) - 1e-3).relu(),
    ],
)
def test_rounding_alone_does_not_choose_a_cap(capped, example):
    model = model_with(lambda m, x, e: capped(m, m.conv(x, e)), conv=nn.GraphConv(4, 4))
    with pytest.raises(graphtide.InvalidInput, match=r"something else in torch\.float32"):
        translate(model, example())


@pytest.mark.parametrize("dtype", [torch.float32, torch.float16, torch.bfloat16])
def test_constants_that_are_only_rounded_are_translated(dtype):
    def forward(m, x, e):
        weight = m.head.weight @ m.head.weight.softmax(0)
        return m.conv(x, e) @ (weight - weight.mean()) * m.head.bias.sigmoid()

    torch.manual_seed(0)
    translate(model_with(forward).to(dtype), graph())


def test_so_are_two_that_rounding_makes_equal():
    def forward(m, x, e):
        return m.conv(x, e).relu() * m.head.bias.exp() + x * (m.head.bias.exp() + 1e-10)

    translate(model_with(forward), graph())
