import json

import numpy as np
import pytest
import safetensors.numpy
import torch
from torch_geometric.nn import GraphSAGE

from graphtide import Op, Updates
from graphtide.model.program import Features, Program
from graphtide.pyg.reference import PLAIN_MAGNITUDE, TOLERANCE
from graphtide_lab.checkers.oracle import Oracle


def export(model, aggr):
    metadata = json.dumps({"architecture": "sage", "aggr": aggr, "activation": "relu"})
    tensors = {name: tensor.numpy() for name, tensor in model.state_dict().items()}
    return safetensors.numpy.save(tensors, {"graphtide": metadata})


def small_oracle(**options):
    torch.manual_seed(0)
    aggr = ["mean", "max"]
    return Oracle(export(GraphSAGE(2, 2, num_layers=2, aggr=aggr), aggr), **options)


@pytest.mark.parametrize(
    ("widths", "layers", "aggr"),
    [
        ((16, 16, None), 2, ["mean", "max"]),
        ((3, 7, 5), 3, ["max", "mean"]),
        ((4, 4, None), 1, ["max"]),
        ((4, 6, None), 2, "mean"),
    ],
)
def test_agrees_with_pyg_in_float64(widths, layers, aggr):
    torch.manual_seed(1)
    model = GraphSAGE(widths[0], widths[1], layers, widths[2], aggr=aggr)
    rng = np.random.default_rng(1)
    ids = rng.integers(0, 2**63 - 1, 60)
    features = rng.standard_normal((60, widths[0])).astype(np.float32)
    features[40:55] = 0  # never set
    ends = rng.integers(0, 50, (2, 150))  # the last ten vertices have no edges
    ends[:, :3] = [[7, 8, 8], [7, 9, 9]]  # a self loop and a doubled edge

    oracle = Oracle(export(model, aggr))
    known = features.any(axis=1)
    oracle.apply(Updates(np.full(known.sum(), 2), ids[known], features=features[known]))
    oracle.apply(Updates(np.zeros(150, int), ids[ends[0]], ids[ends[1]], np.zeros(150, int)))

    both_ways = torch.from_numpy(np.hstack([ends, ends[::-1]]))
    with torch.no_grad():
        expected = model.double()(torch.from_numpy(features).double(), both_ways).numpy()
    np.testing.assert_allclose(oracle.embeddings(ids), expected, rtol=0, atol=1e-12)


def test_the_product_cannot_loosen_the_tolerance_that_it_is_judged_by():
    assert (TOLERANCE, PLAIN_MAGNITUDE) == (1e-5, 8)
    oracle = Oracle(Program((Features(0),), outputs=(0,), width=1))
    oracle.apply(Updates([2, 2], [1, 2], features=[[8], [-80]]))
    assert oracle.reference([1, 2]).tolerances == pytest.approx([1e-5, 1e-4])


def test_a_removal_takes_one_copy_of_exactly_that_edge():
    oracle = small_oracle()
    oracle.apply(Updates([0, 0, 0], [1, 1, 2], [2, 2, 1], [0, 0, 0]))
    oracle.apply(Updates([1, 1, 1, 0], [1, 1, 3, 3], [2, 2, 4, 4], [0, 1, 0, 0]))
    assert oracle.edges == {(1, 2, 0): 1, (2, 1, 0): 1, (3, 4, 0): 1}


def test_a_removed_vertex_reads_like_an_unknown_one():
    oracle = small_oracle()
    oracle.apply(Updates([0, 0, 0, 2], [1, 3, 3, 1], [2, 1, 4, 0], [0] * 4, np.ones((4, 2))))
    oracle.apply(Updates([Op.REMOVE_VERTEX], [1]))
    assert oracle.edges == {(3, 4, 0): 1}
    removed, unknown = oracle.embeddings([1, 99])
    assert (removed == unknown).all()


def test_the_tolerance_grows_only_within_reach_of_a_large_value():
    oracle = small_oracle(stand_in=True)
    oracle.apply(Updates([0, 0, 0, 2], [1, 2, 3, 1], [2, 3, 4, 0], [0] * 4, np.full((4, 2), 800)))
    reference = oracle.reference([3, 4])
    assert reference.tolerances[0] >= 1e-3
    assert reference.tolerances[1] == 1e-5
    assert reference.wrong(reference.embeddings + 2e-5).tolist() == [False, True]
    assert reference.wrong(reference.embeddings * np.nan).all()
