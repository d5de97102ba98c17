"""Which model files load, and what is said about those that do not."""

import json
from typing import get_args

import numpy as np
import pytest
import safetensors.numpy

from graphtide import InvalidInput, Updates
from graphtide.model.files import (
    as_accepted,
    load_model,
    read_program,
    save_chain,
    save_program,
    stand_in,
)
from graphtide.model.program import Operation
from graphtide.model.steps import Chain, Smooth, Step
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


def objects_in(value):
    if isinstance(value, dict):
        yield value
    if isinstance(value, dict | list):
        for each in value.values() if isinstance(value, dict) else value:
            yield from objects_in(each)


def taken_apart(data):
    header = json.loads(data[8 : 8 + int.from_bytes(data[:8], "little")])
    return safetensors.numpy.load(data), json.loads(header["__metadata__"]["graphtide"])


@pytest.mark.parametrize(
    "data", [stand_in(), CHAIN, save_program(read_program(CHAIN))], ids=["sage", "chain", "program"]
)
def test_an_unknown_key_is_refused_at_any_depth(data):
    tensors, description = taken_apart(data)
    for each in list(objects_in(description)):
        each["retain"] = {"latest": 20}
        with pytest.raises(InvalidInput, match="unknown field `retain`"):
            load_model(safetensors.numpy.save(tensors, {"graphtide": json.dumps(description)}))
        del each["retain"]
    load_model(safetensors.numpy.save(tensors, {"graphtide": json.dumps(description)}))


@pytest.mark.parametrize("convention", [["keep", "the latest 20"], ["edges", "sampled"]])
def test_an_unknown_convention_is_refused(convention):
    tensors, description = taken_apart(save_program(read_program(CHAIN)))
    entry = json.dumps(description | {"conventions": [convention]})
    with pytest.raises(InvalidInput, match=f"{convention[1]}' is not understood"):
        load_model(safetensors.numpy.save(tensors, {"graphtide": entry}))


@pytest.mark.parametrize(
    ("metadata", "reason"),
    [
        ({"graphtide": json.dumps(DESCRIPTION | {"normalize": True})}, "`normalize`"),
        ({"graphtide": json.dumps(DESCRIPTION), "keep": "20"}, r"not understood: \['keep'\]"),
        ({"graphtide": '{"aggr": "sum", ' + json.dumps(DESCRIPTION)[1:]}, "'aggr' twice"),
    ],
)
def test_what_earlier_releases_ignored_is_refused_unless_a_cluster_has_stored_it(metadata, reason):
    data = safetensors.numpy.save(TENSORS, metadata)
    with pytest.raises(InvalidInput, match=reason):
        load_model(data)
    assert save_program(read_program(as_accepted(data))) == save_program(read_program(stand_in()))


def test_the_note_of_which_framework_saved_the_file_is_understood():
    metadata = {"graphtide": json.dumps(DESCRIPTION), "format": "pt"}
    assert load_model(safetensors.numpy.save(TENSORS, metadata)).output_width == 16


def test_a_feature_limit_that_could_overflow_is_refused():
    with pytest.raises(InvalidInput, match="too large"):
        load_model(stand_in(), feature_limit=1e39)


@pytest.mark.parametrize("limit", [2.0**40, 2.0**127])  # the second is over 1e38
def test_only_embeddings_that_float32_cannot_hold_overflow(limit):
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
    served, are_too_large = replica.workers[0].read(ids)[1], abs(reference.embeddings) > largest
    assert are_too_large.any() == (limit > 1e38)
    assert (served[are_too_large] == np.inf * reference.embeddings[are_too_large]).all()
    assert not reference.wrong(np.where(are_too_large, reference.embeddings, served)).any()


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


@pytest.mark.parametrize(
    ("union", "tags"),
    [
        (
            Operation,
            "features constant linear select concatenate apply combine normalize aggregate attend",
        ),
        (Step, "aggregate smooth linear relu normalize"),
    ],
    ids=["operations", "steps"],
)
def test_renaming_a_class_changes_no_tag_that_files_hold(union, tags):
    assert {each.__struct_config__.tag for each in get_args(union)} >= set(tags.split())
