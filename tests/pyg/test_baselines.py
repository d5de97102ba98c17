"""Models of every family are served unchanged, and agree with PyG in float64 under churn."""

import copy

import numpy as np
import pytest
import torch
from torch_geometric import nn

import graphtide
from graphtide.model.files import save_program
from graphtide.pyg import calling, reference
from graphtide.pyg.layout import FeatureLayout
from graphtide.pyg.translation import translate
from tests.pyg.baselines import BASELINES
from tests.pyg.custom import serving
from tests.pyg.graphs import Form

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore:Sparse:UserWarning")]


def by_type(embeddings):
    return embeddings if isinstance(embeddings, dict) else {None: embeddings}


def trained(baseline, data, arguments):
    torch.manual_seed(0)
    model = baseline.build()
    if calling.lazy_weights(model):
        translate(model, data)  # which sizes them
    optimiser = torch.optim.Adam(model.parameters(), 0.02)
    for _ in range(3):
        optimiser.zero_grad()
        outputs = by_type(baseline.embed(model, *arguments)).values()
        sum(((x - torch.randn_like(x)) ** 2).mean() for x in outputs).backward()
        optimiser.step()
    return model


def in_float64(baseline, model, arguments):
    """Built anew, since a trained model may have cached its graph."""
    fresh = baseline.build()
    fresh.load_state_dict(copy.deepcopy(model.state_dict()))
    with torch.no_grad(), pytest.MonkeyPatch.context() as patch:
        patch.setattr(torch.Tensor, "float", torch.Tensor.double)
        return by_type(baseline.embed(fresh.double().eval(), *arguments))


@pytest.mark.parametrize("name", BASELINES)
def test_it_is_served_as_pyg_computes_it_under_churn(name):
    """And a `Data` gives the same program as the arguments of a call."""
    baseline = BASELINES[name]
    form = Form(**baseline.form)
    example = baseline.arguments(data := form.data())
    model = trained(baseline, data, example)
    with serving(model, example) as (client, translation):
        assert save_program(translate(model, data).program) == save_program(translation.program)
        assert model.training  # it has been left alone
        for _ in range(3):
            arguments = baseline.arguments(form.data(torch.float64))
            graph = FeatureLayout(arguments, translation.layout.choices).graph()
            plain = dict(
                zip(sorted(form.counts), reference.forward(translation.program, graph), strict=True)
            )
            for type, expected in in_float64(baseline, model, arguments).items():
                type = type or ("user" if form.typed else None)
                served = client.read(np.arange(len(expected)), type=type).embeddings
                tolerances = plain[type].tolerances[:, None]
                assert (np.abs(plain[type].rows - expected.numpy()) / tolerances).max() <= 1e-2
                assert (np.abs(served - expected.numpy()) / tolerances).max() <= 1
            form.churn(client, baseline.has_tables)


@pytest.mark.parametrize("conv", [nn.GATConv, nn.GATv2Conv, nn.TransformerConv])
def test_attention_agrees_with_pyg_at_a_hub_of_100_000_with_extreme_logits(conv):
    torch.manual_seed(0)
    model, count = conv(4, 4, heads=2).requires_grad_(False), 100_001
    for name, weight in model.named_parameters():
        weight *= 300 if "att" in name or "query" in name else 1  # logits of several thousands
    x, spokes = torch.randn(count, 4), torch.arange(1, count)
    edges = torch.stack([spokes, 0 * spokes])
    with graphtide.serve(model, (x, edges)) as client:
        x[0], edges = -x[0], edges[:, ::2]
        client.remove_edges(spokes[1::2], 0 * spokes[1::2])
        client.set_features([0], x[:1])
        served = client.read(np.arange(3)).embeddings
    np.testing.assert_allclose(served, model.double()(x.double(), edges)[:3], rtol=0, atol=1e-5)
