"""What is served is what the caller's own object computes, and that object is left as it was."""

import copy

import numpy as np
import pyarrow.parquet as pq
import pytest
import torch
from torch.nn import functional
from torch_geometric import nn, transforms
from torch_geometric.data import Data, HeteroData
from torch_geometric.utils import add_self_loops, degree, scatter

import graphtide
from graphtide.pyg import exporter, model_copy, translation
from tests.pyg.custom import COUNT, WIDTH, graph, in_float64, model_with, served

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore:Sparse:UserWarning")]


@pytest.fixture(autouse=True)
def _in_a_folder_with_repeatable_torch(tmp_path, monkeypatch):
    torch.manual_seed(0)
    monkeypatch.chdir(tmp_path)


@pytest.fixture(params=["small", "large", "too large to run whole"])
def size(request, monkeypatch):
    """Has export take any example for one of this size."""
    if request.param != "small":
        monkeypatch.setattr(translation, "_MOST_NUMBERS", 0)
    if request.param.startswith("too"):
        monkeypatch.setattr(model_copy, "_MOST_OWN_NUMBERS", 300, raising=False)


def plain(m, x, edge_index):
    return m.head(m.conv(x, edge_index))


def with_hook_on_inputs():
    model = model_with(plain)
    model.register_forward_pre_hook(lambda _, xs: (*map(functional.normalize, xs[:1]), *xs[1:]))
    return model


def compiled_with_hook():
    model = torch.compile(model_with(plain), backend="eager")
    model.register_forward_hook(lambda _, given, result: functional.normalize(result))
    return model


def with_lambda():
    model = model_with(lambda m, x, edge_index: m.last(m.conv(x, edge_index)))
    model.last = lambda h: h if model.training else functional.normalize(h)
    return model


def with_flag():
    model = model_with(plain)
    model.conv._cached = True
    return model


def chebyshev(m, x, edge_index, lambda_max=None):
    return m.conv(x, edge_index, lambda_max=lambda_max)


def maybe_relational(m, x, edge_index, edge_type=None):
    return m.conv(x, edge_index) if edge_type is None else m.rgcn(x, edge_index, edge_type)


AS_THEY_ARE = {
    "a hook on the inputs": (with_hook_on_inputs, {}),
    "a hook on a compiled model": (compiled_with_hook, {}),
    "a lambda that asks for the mode": (with_lambda, {}),
    "a flag that is named like a cache": (with_flag, {}),
    "RMSNorm's default epsilon": (
        lambda: model_with(lambda m, x, e: m.conv(m.norm(x / 1000), e), norm=torch.nn.RMSNorm(4)),
        {},
    ),
    "the dtype's epsilon": (
        lambda: model_with(lambda m, x, e: m.conv(x + 1e6 * torch.finfo(x.dtype).eps, e)),
        {},
    ),
    "a copy that is changed in place": (
        lambda: model_with(lambda m, x, e: m.conv(x.to(torch.float32, copy=True).relu_(), e) + x),
        {},
    ),
    "a number as an argument": (
        lambda: model_with(chebyshev, conv=nn.ChebConv(WIDTH, WIDTH, 2)),
        {"lambda_max": 1.5},
    ),
    "an argument through a wrapper": (
        lambda: torch.nn.DataParallel(model_with(maybe_relational, rgcn=nn.RGCNConv(4, 4, 2))),
        {"edge_type": torch.arange(6 * COUNT) % 2},
    ),
}


@pytest.mark.parametrize("name", AS_THEY_ARE)
def test_the_model_is_served_as_it_computes_and_not_as_a_copy_would(name):
    build, more = AS_THEY_ARE[name]
    model, data = build(), graph(**more)
    rows = served(model, data)
    with torch.compiler.set_stance("force_eager"):
        own = model.eval()(data.x, data.edge_index, **more).detach()
    np.testing.assert_allclose(rows, own, atol=1e-5)


def test_a_hook_on_the_result_of_to_hetero_is_served():
    data = HeteroData(user={"x": torch.randn(9, WIDTH)})
    data["user", "follows", "user"].edge_index = torch.randint(9, (2, 30))
    model = nn.to_hetero(nn.GraphSAGE(WIDTH, WIDTH, 2), data.metadata())
    model.register_forward_hook(lambda _, given, result: {"user": result["user"].tanh()})
    own = model(data.x_dict, data.edge_index_dict)["user"].detach()
    np.testing.assert_allclose(served(model, data), own, atol=1e-5)


def test_an_optional_size_is_not_given_the_method_of_that_name():
    data = HeteroData(user={"x": torch.randn(9, WIDTH)})
    data["user", "follows", "user"].edge_index = torch.randint(9, (2, 30))
    model = nn.HeteroConv({data.edge_types[0]: nn.SAGEConv(WIDTH, WIDTH)})
    own = model(data.x_dict, data.edge_index_dict)["user"].detach()
    np.testing.assert_allclose(served(model, data), own, atol=1e-5)


def by_hand(m, x, edge_index):
    h, (src, dst) = m.conv(x, edge_index), edge_index
    return nn.MedianAggregation()(h[src] - h[dst], dst, dim_size=len(h))


def masked(m, x, edge_index, edge_mask=None):
    return m.conv(x, edge_index if edge_mask is None else edge_index[:, edge_mask])


def by_dtype(m, x, edge_index):
    return m.conv(x, edge_index) * (1 if x.dtype == torch.float64 else 1.01)


def by_size_of_numbers(m, x, e):
    return m.conv(x, e) * m.head.bias.detach().numpy().itemsize


def by_rounding(m, x, e):
    number = m.head.bias.abs().sum() + 1
    return m.conv(x, e) * (1 + (number + 1e-10 == number))


def by_what_a_copy_loses(m, x, e):
    """Only the run of the model itself tells."""
    return m.conv(x, e) * getattr(m.head.bias, "factor", 1)


def by_dtype_then_scores(m, x, edge_index):
    h = by_dtype(m, x, edge_index)
    return (h[edge_index[0]] * h[edge_index[1]]).sum(dim=1)


NOT_THE_SAME = [
    (lambda m, x, e: torch.cat([m.head(h) for h in m.conv(x, e).chunk(4)]), {}, "from parts"),
    (lambda m, x, e: torch.cat([(h := m.conv(x, e))[:20], m.head(h[20:])]), {}, "from parts"),
    (by_hand, {}, "from parts"),
    (masked, {"edge_mask": torch.arange(6 * COUNT) % 2 == 0}, "the example's edge_mask"),
    (lambda m, x, e: m.conv((x + 1).float(), e), {"x": torch.ones(COUNT, 4).long()}, "Cast it"),
    (by_dtype, {}, "asks for its dtype"),
    (by_dtype_then_scores, {}, "asks for its dtype"),
    (by_size_of_numbers, {}, "something else in torch.float32"),
    (lambda m, x, e: by_size_of_numbers(m, x, e)[e].prod(0).sum(1), {}, "else in torch.float32"),
    (by_rounding, {}, "something else in torch.float32"),
    (by_what_a_copy_loses, {}, "from its own output"),
    (lambda m, x, e: by_what_a_copy_loses(m, x, e)[e].prod(0).sum(1), {}, "from its own output"),
]


@pytest.mark.parametrize(("forward", "more", "reason"), NOT_THE_SAME)
def test_what_would_be_served_as_something_else_is_refused(forward, more, reason, size):
    model = model_with(forward)
    model.head.bias.factor = 2
    with pytest.raises(graphtide.InvalidInput, match=reason):
        graphtide.export(model, "model", graph(**more))


def test_the_model_itself_is_run_on_no_more_than_memory_allows(monkeypatch):
    monkeypatch.setattr(translation, "_MOST_NUMBERS", 0)
    monkeypatch.setattr(model_copy, "_MOST_OWN_NUMBERS", 4000, raising=False)
    model, rows = model_with(plain), []

    def count_rows(module, given):
        if module is model:
            rows.append(len(given[0]) + given[1].shape[1])

    model.register_forward_pre_hook(count_rows)
    graphtide.export(model, "model", graph(100))
    graphtide.export(model, "model", graph(2000))
    assert rows[0] == 700 and 500 < rows[1] <= 1000


def test_the_models_own_rounding_is_no_difference(size):
    """In float32, PyG's variance of such features is only noise."""
    model, data = nn.SAGEConv(WIDTH, WIDTH, "std"), graph(x=torch.rand(COUNT, WIDTH) + 5000)
    model.lin_r.weight.data.zero_()
    exact = in_float64(model, data.x, data.edge_index)
    assert np.abs(model(data.x, data.edge_index).detach().numpy() - exact).max() > 0.1
    np.testing.assert_allclose(served(model, data), exact, atol=1e-4)


@pytest.mark.parametrize("dtype", [torch.float16, torch.float64])
def test_a_model_whose_first_weights_have_another_dtype_is_served(dtype):
    model, data = model_with(lambda m, x, e: m.conv(x, e) * m.scale.float()), graph()
    model.scale = torch.nn.Parameter(torch.rand(WIDTH).to(dtype))
    own = model(data.x, data.edge_index).detach()
    np.testing.assert_allclose(served(model, data), own, atol=1e-5)


def test_a_model_that_returns_only_the_first_vertices_is_served(size):
    model, data = model_with(lambda m, x, e: m.conv(x, e)[:200]), graph(300)
    own = model(data.x, data.edge_index).detach()
    np.testing.assert_allclose(served(model, data)[:200], own, atol=1e-5)


def test_a_decoder_of_as_many_pairs_as_vertices_is_still_left_out():
    def forward(m, x, edge_index, edge_label_index):
        h = m.conv(x, edge_index)
        return (h[edge_label_index[0]] * h[edge_label_index[1]]).sum(dim=1)

    model = model_with(forward, table=torch.nn.Embedding(COUNT, 1))
    data = graph(edge_label_index=torch.randint(COUNT, (2, COUNT)))
    own = model.conv(data.x, data.edge_index).detach()
    np.testing.assert_allclose(served(model, data), own, atol=1e-5)


def test_the_model_and_its_data_are_left_as_they_were():
    def forward(m, x, edge_index):
        m.calls.append(len(x))
        return m.last(m.conv(x.relu_() + m.table(torch.arange(COUNT)), edge_index))

    table, conv = torch.nn.Embedding(COUNT, WIDTH, max_norm=1), nn.GCNConv(4, 4, cached=True)
    model, data = model_with(forward, table=table, conv=conv, calls=[]), graph()
    model.last = lambda h: (model.calls.append("last"), h)[1]
    conv(data.x, data.edge_index[:, :9])
    model.head.eval()
    weights, x, cache = copy.deepcopy(model.state_dict()), data.x.clone(), conv._cached_edge_index
    graphtide.export(model, "model", data)
    assert all(each.equal(weights[name]) for name, each in model.state_dict().items())
    assert data.x.equal(x) and conv.cached and conv._cached_edge_index is cache
    assert model.training and not model.head.training and not model.calls


def test_rows_that_are_looked_up_in_a_parameter_are_saved_for_every_vertex(size):
    model = model_with(lambda m, x, edge_index, group: m.conv(x + m.rows[group], edge_index))
    model.rows = torch.nn.Parameter(torch.randn(3, WIDTH))
    data = graph(300, group=torch.randint(3, (300,)))
    graphtide.export(model, "model", data)
    graphtide.save_graph(data, "graph")
    features = np.array(pq.read_table("graph/vertices")["features"].to_pylist())
    assert np.array_equal(features[:, WIDTH:], model.rows[data.group].detach())


@pytest.mark.parametrize("direction", ["both", {"follows": "both"}, {"rev_follows": "both"}])
def test_both_ways_keeps_a_reverse_within_one_type_as_the_reverse(direction):
    data = HeteroData(user={"x": torch.randn(9, WIDTH)})
    data["user", "follows", "user"].edge_index = torch.randint(9, (2, 30))
    data = transforms.ToUndirected(merge=False)(data)
    model = nn.to_hetero(nn.GraphSAGE(WIDTH, WIDTH, 2), data.metadata())
    own = model(data.x_dict, data.edge_index_dict)["user"].detach()
    np.testing.assert_allclose(served(model, data, direction=direction), own, atol=1e-5)


class Capped(nn.RGCNConv):
    def aggregate(self, inputs, index, dim_size=None):
        total = scatter(inputs, index, 0, dim_size)
        return total / degree(index, dim_size, inputs.dtype).div(1000).clamp(min=1)[:, None]


def with_hook_on_messages():
    conv = nn.RGCNConv(WIDTH, WIDTH, 2)
    conv.register_message_forward_hook(lambda _, given, messages: messages.clamp(max=1e5))
    return conv


def by_strength(m, x, edge_index, edge_weight):
    share = (1 / scatter(edge_weight, edge_index[1], 0, len(x))).clamp(max=1)
    return m.conv(x, edge_index) * share[:, None] * degree(edge_index[1], len(x))[:, None]


def with_short_degrees(m, x, edge_index):
    return x * degree(edge_index[1], len(x), torch.int16)[:, None]


KINDS, WEIGHTS = {"edge_type": torch.arange(300) % 2}, {"edge_weight": torch.ones(300)}
RIGHT_ONLY_ON_TRIALS = [
    (lambda: Capped(WIDTH, WIDTH, 2, aggr="sum"), KINDS, "overrides or hooks"),
    (with_hook_on_messages, KINDS, "overrides or hooks"),
    (lambda: model_with(by_strength), WEIGHTS, "may be 0"),
    (lambda: model_with(with_short_degrees), {}, "would overflow"),
]


@pytest.mark.parametrize(("build", "more", "reason"), RIGHT_ONLY_ON_TRIALS)
def test_a_translation_that_is_right_only_on_ordinary_graphs_is_refused(build, more, reason):
    with pytest.raises(graphtide.InvalidInput, match=reason):
        graphtide.export(build(), "model", graph(**more))


def test_gcn_is_served_with_the_heaviest_of_a_vertexs_self_loops():
    model, x, edges = nn.GCNConv(WIDTH, WIDTH), torch.randn(2, WIDTH), torch.tensor([[1], [0]])
    with graphtide.serve(model, Data(x, edges, edge_weight=torch.ones(1))) as client:
        client.add_edges([0, 0], [0, 0], attributes=[9.0, 2.0])
        rows = client.read([0, 1]).embeddings
    listed = torch.tensor([[1, 0, 0], [0, 0, 0]]), torch.tensor([1.0, 2, 9]).double()
    np.testing.assert_allclose(rows, in_float64(model, x, *listed), atol=1e-5)


def test_a_sum_of_attributes_may_have_negative_terms_if_the_example_has():
    def forward(m, x, edge_index, edge_weight):
        return m.conv(x, edge_index) + scatter(edge_weight, edge_index[1], 0, len(x))[:, None]

    model, data = model_with(forward), graph(edge_weight=torch.randn(6 * COUNT))
    exact = in_float64(model, data.x, data.edge_index, data.edge_weight.double())
    np.testing.assert_allclose(served(model, data), exact, atol=1e-5)
    with pytest.raises(graphtide.InvalidInput, match="negative"):
        served(nn.GCNConv(WIDTH, WIDTH), data)


class Contrast(nn.MessagePassing):
    def __init__(self, message, aggr):
        super().__init__(aggr=aggr)
        self.function = message

    def forward(self, x, edge_index):
        return self.propagate(edge_index, x=x)

    def message(self, x_i, x_j):
        return self.function(x_i, x_j)


@pytest.mark.parametrize(
    ("message", "aggr"),
    [
        (lambda i, j: (j - i) ** 2, "mean"),
        (lambda i, j: (j - i) ** 2, "sum"),
        (lambda i, j: (j - i) * j, "mean"),
    ],
)
def test_products_of_differences_lose_nothing_to_their_terms(message, aggr):
    model, data = Contrast(message, aggr), graph(x=torch.rand(COUNT, WIDTH) + 9000)
    exact = in_float64(model, data.x, data.edge_index)
    np.testing.assert_allclose(served(model, data), exact, rtol=0, atol=1e-5 * 9000 / 8)


class LoopedContrast(Contrast):
    def forward(self, x, edge_index):
        return self.propagate(add_self_loops(edge_index, num_nodes=len(x))[0], x=x)


@pytest.mark.parametrize(
    "model",
    [
        Contrast(lambda i, j: (j - i) ** 2 / 2, "sum"),
        Contrast(lambda i, j: (j - i) * i.sigmoid(), "sum"),
        LoopedContrast(lambda i, j: (j - i + 1e-3) ** 2, "sum"),
        LoopedContrast(lambda i, j: (j - i + 1) ** 2, "mean"),
    ],
)
def test_a_sum_of_squared_differences_is_exact_at_a_hub(model):
    data = graph(x=9876.543 + torch.randint(2, (COUNT, WIDTH)) / 1024)
    hub = torch.stack([torch.randint(COUNT, (100_000,)), torch.zeros(100_000, dtype=torch.int64)])
    with graphtide.serve(model, data) as client:
        for _ in range(20):
            client.add_edges(*hub.numpy())
        rows = client.read(np.arange(COUNT)).embeddings
    exact = in_float64(model, data.x, torch.cat([data.edge_index, *[hub] * 20], dim=1))
    np.testing.assert_allclose(rows, exact, rtol=0, atol=1e-5 * 9876 / 8)


def test_a_sum_of_another_product_is_refused_though_it_is_exact_at_small_degrees():
    with pytest.raises(graphtide.InvalidInput, match="too large to cancel"):
        graphtide.export(Contrast(lambda i, j: (j - i) * (i - j), "sum"), "model", graph())


def test_a_sum_of_weighted_squares_whose_terms_would_not_cancel_at_a_hub_is_refused():
    def forward(m, x, edge_index, edge_weight):
        src, dst = edge_index
        return scatter((x[src] - x[dst]) ** 2 * edge_weight[:, None], dst, 0, len(x))

    data = graph(edge_weight=torch.rand(6 * COUNT))
    with pytest.raises(graphtide.InvalidInput, match="too large to cancel"):
        graphtide.export(model_with(forward), "model", data)
    graphtide.export(
        model_with(lambda m, x, e, w: forward(m, x.tanh(), e, w)), "model", (*data.values(),)
    )


def test_a_power_of_a_difference_whose_terms_are_too_large_is_refused():
    model, data = Contrast(lambda i, j: (j - i) ** 4, "mean"), graph(x=torch.rand(COUNT, WIDTH) + 7)
    with pytest.raises(graphtide.InvalidInput, match="lower feature_limit"):
        graphtide.export(model, "model", data)
    exact = in_float64(model, data.x, data.edge_index)
    np.testing.assert_allclose(served(model, data, feature_limit=8), exact, rtol=0, atol=1e-5)


def test_a_product_that_magnifies_the_rounding_of_float64_is_refused():
    def forward(m, x, edge_index):
        h = nn.SimpleConv("mean")(x, edge_index)
        rounding = (0.3 * h + 7).relu() - 3 * (0.1 * h + 7 / 3).relu()
        return (rounding * 1e4 * (x * x).relu()).tanh()

    with pytest.raises(graphtide.InvalidInput, match="magnifying rounding"):
        graphtide.export(model_with(forward), "model", graph())


def test_a_model_that_is_too_large_for_a_cluster_is_not_exported(monkeypatch, tmp_path):
    graphtide.export(model := model_with(plain), "small", data := graph())
    most = (tmp_path / "small").stat().st_size - 1
    monkeypatch.setattr(exporter, "MAX_MODEL_BYTES", most, raising=False)
    with pytest.raises(graphtide.InvalidInput, match="a cluster takes at most"):
        graphtide.export(model, "model", data)
    assert not (tmp_path / "model").exists()
    served(model, data)


def test_a_sparse_matrix_that_the_model_does_not_use_is_never_made_dense(monkeypatch):
    def to_dense(tensor):
        assert tensor.layout == torch.strided
        return tensor

    data = transforms.ToSparseTensor(remove_edge_index=False)(graph())
    monkeypatch.setattr(torch.Tensor, "to_dense", to_dense)
    graphtide.export(nn.SAGEConv(WIDTH, WIDTH), "model", data)


def test_the_advice_for_dropout_under_to_hetero_works():
    def by_function(m, x, edge_index):
        return functional.dropout(m.conv(x, edge_index), training=m.training)

    def by_module(m, x, edge_index):
        return m.dropout(m.conv(x, edge_index))

    data = HeteroData(user={"x": torch.randn(9, WIDTH)})
    data["user", "follows", "user"].edge_index = torch.randint(9, (2, 30))
    trained = nn.to_hetero(model_with(by_function), data.metadata())
    with pytest.raises(graphtide.InvalidInput, match=r"Use a torch\.nn\.Dropout module"):
        graphtide.export(trained, "model", data)
    mended = nn.to_hetero(model_with(by_module, dropout=torch.nn.Dropout()), data.metadata())
    mended.load_state_dict(trained.state_dict())
    graphtide.export(mended, "model", data)
