"""Models that every trial agrees with, and that compute something else on a large graph."""

import pytest
import torch
from torch_geometric import EdgeIndex, Index, nn, utils
from torch_geometric.transforms import ToSparseTensor

import graphtide
from graphtide.pyg.translation import translate
from tests.pyg.custom import graph, model_with

pytestmark = pytest.mark.filterwarnings("ignore:Sparse:UserWarning")
LARGE = 1000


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
    with pytest.raises(graphtide.InvalidInput, match="compares a size"):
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
    ("for_a_matrix", "for_an_index", "reason"),
    [
        (lambda d: d.clamp(max=LARGE), lambda d: d, "clamp .* given an adj_t"),
        (lambda d: d, lambda d: d.clamp(max=LARGE), "clamp .* given an edge_index"),
        (lambda d: d.clamp(max=LARGE), lambda d: d.clamp(max=2 * LARGE), "clamp"),
        (lambda d: d - (d - LARGE).relu(), lambda d: d, "relu"),
    ],
)
def test_code_for_an_adj_t_may_not_bend_alone(for_a_matrix, for_an_index, reason):
    with pytest.raises(graphtide.InvalidInput, match=f"{reason}.*give the example an edge_index"):
        translate(by_degree(for_a_matrix, for_an_index), with_a_matrix())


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


def test_code_for_an_adj_t_that_bends_alike_or_not_at_all_is_translated():
    translate(by_degree(lambda d: d.clamp(min=1), lambda d: d.clamp(min=1)), with_a_matrix())
    for conv in (Fused("mean"), Unfused(), nn.GCNConv(4, 4)):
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


@pytest.mark.xfail(strict=True, reason="journal/bugs/export_misses_what_no_trial_reaches.md")
def test_a_size_is_not_compared_behind_a_test_of_rounding():
    model = halved_if(lambda x, e: torch.ones(()) + 1e-10 == 1 and len(x) > LARGE)
    with pytest.raises(graphtide.InvalidInput):
        translate(model, graph())


@pytest.mark.xfail(strict=True, reason="journal/bugs/export_misses_what_no_trial_reaches.md")
def test_code_for_an_adj_t_may_not_bend_alike_at_another_scale():
    model = by_degree(lambda d: (d / LARGE).clamp(min=1), lambda d: (d / LARGE / 2).clamp(min=1))
    with pytest.raises(graphtide.InvalidInput):
        translate(model, with_a_matrix())
