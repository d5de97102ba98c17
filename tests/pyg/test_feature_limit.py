"""A model that is exact only for small features is never served on large ones."""

import pytest
import torch
from torch_geometric import nn
from torch_geometric.data import Data

import graphtide
from graphtide.cluster.bootstrap import checked_model, with_feature_limit
from graphtide.cluster.local.options import ClusterOptions
from graphtide.model.files import load_model, stand_in
from tests.pyg.custom import model_with
from tests.pyg.test_conventions import MODEL, _in_a_folder, rolled_out  # noqa: F401

pytestmark = pytest.mark.slow

TOO_HIGH = "exact only for features of up to 10, and the feature limit is 10000"


class Outlying(nn.MessagePassing):
    def __init__(self):
        super().__init__(aggr="mean")

    def forward(self, x, edge_index):
        return self.propagate(edge_index, x=x)

    def message(self, x_i, x_j):
        return (x_j - x_i) ** 4


def example():
    return Data(torch.rand(30, 2), torch.randint(30, (2, 90)))


def test_the_limit_that_its_trials_had_is_the_default_and_the_highest():
    graphtide.export(Outlying(), MODEL, example(), feature_limit=10)
    content = checked_model(MODEL, None, None)
    assert load_model(content).schema.feature_limit == 10
    assert with_feature_limit(ClusterOptions(), content).feature_limit == 10
    assert load_model(content, 5).schema.feature_limit == 5
    with pytest.raises(graphtide.InvalidInput, match=TOO_HIGH):
        checked_model(MODEL, None, 1e4)
    with pytest.raises(graphtide.InvalidInput, match=TOO_HIGH):
        rolled_out(stand_in(2), load_model(stand_in(2)).schema)


def test_a_model_whose_bounds_prove_it_exact_takes_any_limit_that_they_allow():
    graphtide.export(nn.SAGEConv(2, 2), MODEL, example(), feature_limit=10)
    assert load_model(MODEL.read_bytes(), 1e6).schema.feature_limit == 1e6


@pytest.mark.parametrize(
    ("rows", "dtype"),
    [
        (lambda m, x: x.float(), torch.int64),
        (lambda m, x: m.table.weight, torch.float32),
        (lambda m, x: (-x).relu(), torch.float32),
    ],
    ids=["integers", "a table", "negative"],
)
def test_terms_must_cancel_for_any_features_that_can_be_written(rows, dtype):
    parts = {"conv": Outlying(), "table": torch.nn.Embedding(30, 2)}
    model, data = model_with(lambda m, x, e: m.conv(rows(m, x), e), **parts), example()
    with pytest.raises(graphtide.InvalidInput, match="too large to cancel"):
        graphtide.export(model, MODEL, ((5 * data.x).to(dtype), data.edge_index))
