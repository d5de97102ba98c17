"""Exported models against real PyG, and what is said about those that cannot be exported."""

import contextlib
import math
import threading

import numpy as np
import pytest
import torch
from torch.nn import functional
from torch_geometric import nn
from torch_geometric.data import Data
from torch_geometric.utils import to_undirected

import graphtide
from graphtide.dataflow.worker import Tuning
from graphtide.model.files import load_model
from graphtide.protocol.updates import check
from graphtide_lab.runners.simulator.replica import Replica
from tests.pyg.zoo import ZOO, Trained, stream

IDS = np.arange(150) * 1_000_003


@pytest.fixture(autouse=True)
def _repeatable_torch():
    torch.manual_seed(0)


@pytest.mark.slow
@pytest.mark.parametrize("name", ZOO)
def test_engine_and_oracle_agree_with_pyg_at_every_position(name, tmp_path):
    trained = Trained(name, path := tmp_path / "model.safetensors")
    model = load_model(path.read_bytes())
    replica = Replica(model, 1, 0, Tuning(hub_order=4, dense_fraction=1e9))
    for updates in stream(IDS, 8):
        replica.log.batches.append(check(updates, model.schema))
        replica.run_until_quiet()
        trained.apply(updates)
        reference = trained.reference(IDS)
        assert not reference.wrong(replica.workers[0].read(IDS)[1]).any()
        strict = reference._replace(tolerances=reference.tolerances * 1e-4)
        assert not strict.wrong(trained.oracle.reference(IDS).embeddings).any()


class Around(torch.nn.Module):
    """A model of one convolution, whose forward pass is the given function."""

    def __init__(self, function):
        super().__init__()
        self.conv, self.table = nn.GCNConv(4, 4), torch.nn.Embedding(1000, 4)
        self.function = function

    def forward(self, x, edge_index):
        return self.function(self, x, edge_index)


class Squashing(nn.MessagePassing):
    def forward(self, x, edge_index):
        return self.propagate(edge_index, x=x)

    def message(self, x_i, x_j):
        return (x_i - x_j).tanh()


def changed_through_a_view(m, x, e):
    x = m.conv(x, e)
    x[:, :2].relu_()
    return x


class Disguised(torch.autograd.Function):
    """Tracing cannot see this. Only comparing the answers can."""

    @staticmethod
    def forward(context, x):
        with torch._C.DisableTorchFunction():
            x.data.mul_(1.001)
        return x


def cancelling():
    """It magnifies the difference of two hidden values that float32 can hardly tell apart."""
    model = nn.GraphSAGE(2, 2, 2, 1).requires_grad_(False)
    first, second = model.convs
    first.lin_l.weight[:], first.lin_l.bias[:], first.lin_r.weight[:] = 0, 7, 1e-4 * torch.eye(2)
    second.lin_l.weight[:], second.lin_r.weight[:] = 0, torch.tensor([[300, -300]])
    return model


def norm(name, **options):
    return nn.GraphSAGE(4, 4, 2, norm=name, norm_kwargs=options)


def after(function):
    return lambda: Around(lambda m, x, e: function(m.conv(x, e)))


def with_edges(function):
    return lambda: Around(lambda m, x, e: m.conv(x, function(e)))


def autocast(m, x, e):
    with torch.autocast("cpu"):
        return m.conv(x, e)


def clamped_through_data(m, x, e):
    x = m.conv(x, e)
    x.data.clamp_(max=1e9)
    return x


def given_other_data(m, x, e):
    x = m.conv(x, e)
    x.data = x.clamp(max=1e9)
    return x


def added_to_part_of_a_constant(m, x, e):
    x, excess = m.conv(x, e), torch.zeros_like(x)
    excess[:, :2].add_((x[:, :2] - 1e9).relu())
    return x + excess


def catching_the_refusal(m, x, e):
    x = m.conv(x, e)
    with contextlib.suppress(Exception):
        x = -x if x[0, 0] > 1e9 else x
    return x


def diverged():
    model = nn.GraphSAGE(4, 4, 2)
    model.convs[1].lin_r.weight.data[0, 0] = torch.nan
    return model


def uncopyable():
    model = nn.GraphSAGE(4, 4, 2)
    model.lock = threading.Lock()
    return model


REFUSED = [
    (lambda: Around(lambda m, x, e: Squashing()(x, e)), "its message mixes"),
    (lambda: nn.EdgeCNN(4, 4, 2), r"convs.0.aggr_module \(MaxAggregation\): its message mixes"),
    (lambda: nn.GraphSAGE(4, 4, 2, aggr="median"), r"convs.0.aggr_module \(MedianAggregation\)"),
    (lambda: nn.GraphSAGE(4, 4, 2, aggr="lstm"), r"convs.0.aggr_module \(LSTMAggregation\)"),
    (lambda: nn.GraphSAGE(4, 4, 2, aggr="mul"), "it aggregates by 'mul'"),
    (lambda: nn.GraphSAGE(-1, 4, 2), "never initialised"),
    (lambda: norm("layer_norm"), r'norms.0 \(LayerNorm\).*whole graph.*mode="node"'),
    (lambda: norm("graph_norm"), r"norms.0 \(GraphNorm\).*whole graph"),
    (lambda: norm("instance_norm"), r"norms.0 \(InstanceNorm\).*whole graph"),
    (lambda: norm("batch_norm", track_running_stats=False), r"\(BatchNorm1d\).*running statis"),
    (after(nn.PairNorm()), r"\(Around\).*whole graph"),
    (after(lambda x: nn.global_mean_pool(x, torch.zeros(len(x), dtype=int))), "as pooling"),
    (after(lambda x: functional.normalize(x, dim=0)), "whole graph"),
    (after(lambda x: torch.ones(len(x), len(x), dtype=x.dtype) @ x), "rows of many vertices"),
    (after(lambda x: x @ x.t()), "To score pairs"),
    (after(lambda x: x.flip(0) + x), "mixes their rows up"),
    (after(functional.dropout), "training=self.training"),
    (after(torch.sin), "it applies sin"),
    (after(lambda x: x.long().float()), "rounds rows"),
    (after(lambda x: torch.as_tensor(x, dtype=torch.int64).float()), "rows to integers"),
    (lambda: Around(lambda m, x, e: m.conv(m.table(x[:, 0].long()), e)), r"an x of\sintegers"),
    (after(lambda x: x.half().float()), r"\(Around\): it rounds to fewer bits"),
    (after(lambda x: x.to(torch.bfloat16)), "rounds to fewer bits"),
    (after(lambda x: x * torch.tensor(0.1).half()), "by a cast"),
    (lambda: Around(autocast), r"conv.lin \(Linear\).*autocast"),
    (after(lambda x: -x if (x > 1e9).sum().item() else x), "it applies gt"),
    (lambda: Around(clamped_through_data), "do that out of place"),
    (lambda: Around(given_other_data), "it applies set"),
    (lambda: Around(added_to_part_of_a_constant), "that another shares"),
    (lambda: Around(catching_the_refusal), "catches errors"),
    (after(lambda x: x + torch.full_like(x, (x - 1e9).relu().max())), "rows of many"),
    (after(lambda x: 1 / x), "may be negative"),
    (after(lambda x: x.relu().log()), "logarithm"),
    (after(lambda x: x.max(dim=1).indices), "where an extreme is"),
    (after(lambda x: x if x.sum() > 0 else -x), "whole graph"),
    (after(lambda x: torch.tensor(x.numpy())), "out of torch, by numpy"),
    (after(lambda x: x + torch.rand(len(x), 1)), "draws random numbers"),
    (after(lambda x: (x, x.relu())), "output=0"),
    (after(lambda x: "done"), "not a row for each vertex"),
    (after(lambda x: {}["user"]), r"\(Around\): it raised KeyError"),
    (after(lambda x: x / len(x)), "size of the graph"),
    (after(lambda x: x * torch.rand(())), "draws random numbers"),
    (after(Disguised.apply), "differ from its own forward pass"),
    (lambda: Around(lambda m, x, e: (x := m.conv(x, e)) * x.sub(x).relu().rsqrt()), "not finite"),
    (lambda: Around(changed_through_a_view), "in place"),
    (with_edges(to_undirected), "by calling to_undirected"),
    (with_edges(lambda e: e[:, ::2]), "list of edges itself"),
    (with_edges(lambda e: torch.tensor([[0, 1], [1, 2]])), "edge_index as an argument"),
    (lambda: Around(lambda m, x, e: m.conv(m.table.weight[: len(x)], e)), "not among its argu"),
    (lambda: Around(lambda m, x, e: x.relu()), "no graph convolution"),
    (diverged, r"convs.1.lin_r \(Linear\).*not finite"),
    (uncopyable, "copy.deepcopy"),
]


@pytest.mark.slow
@pytest.mark.parametrize(("build", "reason"), REFUSED, ids=[reason for _, reason in REFUSED])
def test_anything_else_is_refused_with_the_module_and_the_reason(build, reason, tmp_path):
    with pytest.raises(graphtide.InvalidInput, match=reason):
        graphtide.export(build(), tmp_path / "model.safetensors")
    assert not list(tmp_path.iterdir())


def with_forward(forward):
    return type("Custom", (Around,), {"forward": forward})(None)


def scaled_by_weights(m, x, edge_index, edge_weight=None):
    return m.conv(x if edge_weight is None else x * edge_weight.mean(), edge_index)


TAKING_MORE = [
    (lambda: nn.GCN(4, 4, 2), "edge_weight"),
    (lambda: nn.GCNConv(4, 4), "edge_weight"),
    (lambda: with_forward(lambda m, x, e, edge_weight: m.conv(x, e, edge_weight)), "edge_weight"),
    (lambda: with_forward(lambda m, x, e, edge_attr=None: m.conv(x, e, edge_attr)), "edge_attr"),
    (lambda: with_forward(scaled_by_weights), "edge_weight"),
    (lambda: with_forward(lambda m, d: m.conv(d.x, d.edge_index, d.edge_weight)), "edge_weight"),
    (lambda: with_forward(lambda m, d: m.conv(d.x, d.edge_index, d.edge_attr)), "edge_attr"),
    (lambda: with_forward(lambda m, x, e, w=None: m.conv(x, e, w)), "w"),
    (lambda: with_forward(lambda m, x, e, **more: m.conv(x, e, **more)), "more"),
    (lambda: nn.Sequential("x, e, w", [(nn.GCNConv(4, 4), "x, e, w -> x")]), "w"),
]


@pytest.mark.slow
@pytest.mark.parametrize(("build", "name"), TAKING_MORE)
def test_an_argument_that_serving_lacks_is_refused_unless_it_is_omitted(build, name, tmp_path):
    with pytest.raises(graphtide.InvalidInput, match=f"it takes {name}, "):
        graphtide.export(build(), path := tmp_path / "model")
    assert not path.exists()
    graphtide.export(build(), path, omit=[name])
    assert load_model(path.read_bytes()).output_width == 4


def sage_with_forward(forward):
    model = with_forward(forward)
    model.conv = nn.SAGEConv(4, 4)
    return model


UNABLE_TO_USE_WEIGHTS = [
    lambda: nn.GraphSAGE(4, 4, num_layers=2, aggr=["mean", "max"]),
    lambda: nn.GIN(4, 4, 2),
    lambda: sage_with_forward(lambda m, x, e, edge_weight=None: m.conv(x, e)),
    lambda: sage_with_forward(lambda m, x, e, batch=None: m.conv(x, e)),
    lambda: sage_with_forward(lambda m, x, e, **more: m.conv(x, e, **more)),
    lambda: with_forward(lambda m, x, e, relu=False: m.conv(x.relu() if relu else x, e)),
]


@pytest.mark.slow
@pytest.mark.parametrize("build", UNABLE_TO_USE_WEIGHTS)
def test_an_optional_argument_that_cannot_weigh_edges_need_not_be_omitted(build, tmp_path):
    graphtide.export(build(), path := tmp_path / "model")
    assert load_model(path.read_bytes()).output_width == 4


def test_another_method_and_a_width_can_be_named(tmp_path):
    class Predictor(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.decoder, self.conv = torch.nn.Linear(12, 1), nn.SAGEConv(3, 6)

        def encode(self, x, edge_index):
            return self.conv(x.float(), edge_index)

    graphtide.export(Predictor(), path := tmp_path / "model", method="encode", width=3)
    model = load_model(path.read_bytes())
    assert (model.schema.width, model.output_width) == (3, 6)


def test_rounding_that_does_not_reach_the_embeddings_is_not_refused(tmp_path):
    model = Around(lambda m, x, e: (x.half(), m.conv(x.float(), e))[1])
    with torch.autocast("cpu"):
        graphtide.export(model, tmp_path / "model")


def small_graph(**more):
    return Data(edge_index=torch.tensor([[0, 1, 2], [1, 2, 0]]), num_nodes=30, **more)


@pytest.mark.parametrize(
    "scaled",
    [
        lambda table, e: table.weight / len(table.weight),
        lambda table, e: table.weight * math.log(table.weight.size(0)),
        lambda table, e: table(torch.arange(30)) / e.shape[1],
    ],
)
def test_a_model_with_a_table_may_not_scale_by_the_size_of_the_graph(scaled, tmp_path):
    model = with_forward(lambda m, edge_index: m.conv(scaled(m.table, edge_index), edge_index))
    model.table, example = torch.nn.Embedding(30, 4), small_graph()
    example.edge_index = torch.randint(30, (2, 181))  # as many edges as a trial has
    with pytest.raises(graphtide.InvalidInput, match="size of the graph"):
        graphtide.export(model, tmp_path / "model", example)


def test_optional_ids_that_the_example_has_are_given_to_the_model(tmp_path):
    def forward(m, x, edge_index, group=None):
        return m.conv(x if group is None else x + m.table(group), edge_index)

    example = small_graph(x=torch.randn(30, 4), group=torch.arange(30) % 3)
    graphtide.export(with_forward(forward), path := tmp_path / "model", example)
    assert load_model(path.read_bytes()).schema.width == 8


def test_integer_features_are_written_as_the_example_has_them():
    model = with_forward(lambda m, x, edge_index: m.conv(x / 255, edge_index))
    del model.table
    example = small_graph(x=torch.randint(255, (30, 4)))
    with graphtide.serve(model, example) as client:
        client.set_features([0], example.x[:1].float().numpy())
        served = client.read(np.arange(30)).embeddings
    assert np.allclose(served, model(example.x, example.edge_index).detach(), atol=1e-5)


def test_inverse_relations_must_come_in_pairs(tmp_path):
    with pytest.raises(graphtide.InvalidInput, match='two with the direction "inverse"'):
        graphtide.export(nn.RGCNConv(4, 4, 3), tmp_path / "model", direction="inverse")


def test_weights_that_cancel_get_finer_rows_and_pass_the_trial(tmp_path):
    graphtide.export(cancelling(), tmp_path / "model.safetensors")
    last = load_model((tmp_path / "model.safetensors").read_bytes()).layers[-1]
    assert last.aggregation.row_type == np.float64


def test_weights_without_their_model_are_refused(tmp_path):
    with pytest.raises(graphtide.InvalidInput, match="the model itself"):
        graphtide.export(torch.nn.Linear(2, 2).state_dict(), tmp_path / "model")
