"""Which model files load, and what is said about those that do not."""

import json

import numpy as np
import pytest
import safetensors.numpy

from graphtide import InvalidInput, Updates
from graphtide.model.files import load_model, save_chain, stand_in
from graphtide.model.steps import Chain, Smooth
from graphtide.protocol.updates import check
from graphtide_lab.checkers.oracle import Oracle
from graphtide_lab.runners.simulator.replica import Replica

DESCRIPTION = {"architecture": "sage", "aggr": ["mean", "max"], "activation": "relu"}
TENSORS = safetensors.numpy.load(stand_in())
CHAIN = save_chain(Chain(2, "both", [Smooth(np.eye(2), np.zeros(2), self_loops=True)]))


def saved(tensors=TENSORS, **description):
    return safetensors.numpy.save(tensors, {"graphtide": json.dumps(DESCRIPTION | description)})


@pytest.mark.parametrize(
    ("data", "reason"),
    [
        (b"", "not a readable safetensors"),
        (stand_in()[:-5], "not a readable safetensors"),
        (safetensors.numpy.save(TENSORS), "metadata"),
        (CHAIN.replace(b"smooth", b"attend"), "attend"),
        (CHAIN.replace(rb"version\":1", rb"version\":2"), "version"),
        (CHAIN.replace(rb"width\":2", rb"width\":3"), "shapes"),
        (CHAIN.replace(rb"tensors.1\"", rb"tensors.7\""), "no tensor named tensors.7"),
        (saved(architecture="gat"), "not sage"),
        (saved(aggr=["mean", "median"]), "median"),
        (saved(aggr="mean"), "shapes"),
        (saved({}), "convs.0.lin_l.weight"),
        (saved({k: v for k, v in TENSORS.items() if k != "convs.1.lin_r.weight"}), "1.lin_r"),
        (saved(TENSORS | {"norms.0.weight": np.ones(16)}), "norms.0.weight"),
        (saved(TENSORS | {"convs.0.lin_l.bias": np.full(16, np.nan)}), "finite"),
        (saved({name: 1e6 * tensor for name, tensor in TENSORS.items()}), "too large"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_broken_or_unsafe_model_is_refused(data, reason):
    with pytest.raises(InvalidInput, match=reason):
        load_model(data)


def test_a_feature_limit_that_could_overflow_is_refused():
    with pytest.raises(InvalidInput, match="too large"):
        load_model(stand_in(), feature_limit=1e39)


@pytest.mark.parametrize("limit", [2.0**40, 2.0**127])  # the second is over 1e38
def test_a_large_feature_limit_that_is_accepted_overflows_nothing(limit):
    random, ids = np.random.default_rng(0), np.arange(30)
    src, dst = random.integers(30, size=(2, 20_000))
    features = random.choice([-limit, limit], (20_000, 16))
    updates = Updates(random.choice([0, 2], 20_000), src, dst, None, features)
    model, oracle = load_model(stand_in(), feature_limit=limit), Oracle(stand_in())
    replica = Replica(model, 1, 0)
    replica.log.batches.append(check(updates, model.schema))
    replica.run_until_quiet()
    oracle.apply(updates)
    reference, largest = oracle.reference(ids), np.finfo(np.float32).max
    reference.embeddings.clip(-largest, largest, out=reference.embeddings)  # as models.md says
    assert not reference.wrong(replica.workers[0].read(ids)[1]).any()


@pytest.mark.parametrize("aggr", [["max", "mean"], ["mean"], ["max"]])
def test_widths_and_aggregators_follow_from_the_file(aggr):
    random, tensors = np.random.default_rng(0), {}
    for layer, (inputs, outputs) in enumerate([(5, 40), (40, 7)]):
        shapes = [(outputs, inputs * len(aggr)), outputs, (outputs, inputs)]
        for name, shape in zip(["lin_l.weight", "lin_l.bias", "lin_r.weight"], shapes, strict=True):
            tensors[f"convs.{layer}.{name}"] = random.uniform(-0.3, 0.3, shape).astype(np.float32)
    data, ids = saved(tensors, aggr=aggr), np.arange(30)
    src, dst = random.integers(30, size=(2, 200))
    updates = Updates(random.choice([0, 2], 200), src, dst, None, random.standard_normal((200, 5)))
    model, oracle = load_model(data), Oracle(data)
    replica = Replica(model, 1, 0)
    replica.log.batches.append(check(updates, model.schema))
    replica.run_until_quiet()
    oracle.apply(updates)
    assert not oracle.reference(ids).wrong(replica.workers[0].read(ids)[1]).any()
