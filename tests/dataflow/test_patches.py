"""A patched row has the bits of a folded one, whatever it has been through."""

from dataclasses import replace
from itertools import cycle

import msgspec
import numpy as np
import pytest

from graphtide.dataflow.budget import Budget
from graphtide.dataflow.operators import patches
from graphtide.dataflow.reserve import reserve_for
from graphtide.dataflow.worker import Tuning
from graphtide.model import precision, splitting
from graphtide.model.cost import cost_of
from graphtide.model.files import load_model, save_program
from graphtide.model.program import Relation
from graphtide.protocol.schema import KeepRule
from graphtide.protocol.updates import Op, Updates, check
from graphtide_lab.runners.simulator.replica import Replica
from graphtide_lab.runners.simulator.schemas import fit_to_schema, typed_ids
from graphtide_lab.runners.simulator.trial import Setup, Trial
from tests import programs
from tests.programs import FORWARD, means, typed_means

VERTICES = 400
RELATIONS = (Relation((0,), "forward"), Relation((0, 1), "reverse"))
SPLIT = {
    "plain": means(),
    "large weights": means(scale=5.0),
    "directed": means(relations=(FORWARD,)),
    "encoder and skips": means(is_encoded=True),
    "three layers": means((32, 32, 32, 32), scale=2.0),
    "narrower outputs": means((64, 32, 32)),
    "narrowed inputs": means((100, 40, 40)),
    "types": typed_means(),
    "latest": msgspec.structs.replace(means(), keep=(KeepRule(0, 4),)),
}
SUMMED = {
    "rows that keep features": typed_means(of_listings=32),
    "wider outputs": means((32, 128, 32)),
    "relations": means((32, 128, 128), RELATIONS),
    "gcn": programs.gcn(hidden=32, width=32),
    "latest gcn": msgspec.structs.replace(programs.gcn(False, 32, 32), keep=(KeepRule(0, 9),)),
    "norms": programs.skips(hidden=32),
}
PATCHED = SPLIT | SUMMED


def model_of(program):
    return load_model(save_program(program))


def stream(model, batches, sizes=(1.0,), count=24):
    """The first batch makes the graph. Each of the others changes a little of it."""
    random, edges, made = np.random.default_rng(0), np.zeros((0, 3), np.int64), []
    for number in range(batches):
        op = random.choice(4, count, p=[0.4, 0.3, 0.29, 0.01])
        op = op if number else np.repeat([Op.ADD_EDGE, Op.SET_FEATURES], [2000, 2000])
        rows = (random.random((len(op), 3)) ** [1, 2, 1] * [VERTICES, VERTICES, 3]).astype(int)
        edges = np.concatenate([edges, rows[op == Op.ADD_EDGE]])
        rows[op == Op.REMOVE_EDGE] = random.choice(edges, np.sum(op == Op.REMOVE_EDGE))
        features = random.standard_normal((len(op), model.schema.width), np.float32)
        features *= random.choice(sizes, (len(op), 1)) if number else 1
        made.append(Updates(op, *rows.T, features.clip(-1e4, 1e4)))
    return [check(each, model.schema) for each in fit_to_schema(random, made, model.schema)]


def arcs_saved(model, batches, before_each=id):
    """The share of the first layer's folding that patches save. All rows must be the same."""
    pair = [model, model._replace(patchings=(None,) * len(model.layers))]
    replicas, scanned = [Replica(each, 1, 0, Tuning(hub_order=6)) for each in pair], []
    ids = typed_ids(np.arange(VERTICES), model.schema)
    for number, batch in enumerate(batches):
        before_each(replicas[0].workers[0])
        for replica in replicas:
            replica.log.batches.append(batch)
            replica.log.clocks = list(range(number + 2)) * model.schema.has_times
            replica.run_until_quiet()
        patching, folding = workers = [replica.workers[0] for replica in replicas]
        for one, other in zip(patching.layers, folding.layers, strict=True):
            assert one.rows.array.tobytes() == other.rows.array.tobytes()
        assert patching.read(ids)[1].tobytes() == folding.read(ids)[1].tobytes()
        scanned.append([worker.counters.arcs_scanned for worker in workers])
    patched, folded = np.subtract(scanned[-1], scanned[0])
    return 1 - patched / folded


@pytest.mark.parametrize("name", PATCHED)
def test_patches_spare_folds_and_change_no_bit(name):
    model = model_of(PATCHED[name])
    assert any(each and each.split for each in model.patchings) == (name in SPLIT)
    assert arcs_saved(model, stream(model, 40)) > 0.2


@pytest.mark.parametrize(
    "name", ["plain", "large weights", "types", "gcn", "norms", "wider outputs"]
)
def test_features_of_every_size_come_and_go(name):
    model = model_of(PATCHED[name])
    assert arcs_saved(model, stream(model, 60, (0.0, 1e-6, *[1.0] * 20, 30.0, 1e4))) > 0


def test_a_patch_near_the_middle_of_a_step_is_not_trusted(monkeypatch):
    """With so fine a step, some patches would be rounded the other way than a fold is."""
    monkeypatch.setattr(precision, "_INNER_SHARE", 2.0**-9)
    monkeypatch.setattr(splitting, "_USUAL_DOUBT", 1.0)
    model = model_of(means(scale=5.0))
    assert model.patchings[0].split.step <= 2.0**-30
    assert 0 < arcs_saved(model, stream(model, 400, count=60)) < 0.9


def test_after_too_many_changed_rows_nothing_that_was_kept_is_used(monkeypatch):
    monkeypatch.setattr(patches, "_LEAST_IMAGES", 0)
    monkeypatch.setattr(patches, "IMAGES_SHARE", 0.25)
    model = model_of(means())
    batches = stream(model, 30)
    batches[10:20] = stream(model, 11, count=300)[1:]
    assert arcs_saved(model, batches) > 0


@pytest.mark.parametrize("name", ["plain", "gcn"])
def test_patches_give_way_to_the_caches_when_memory_is_short(name):
    model, fractions, seen = model_of(PATCHED[name]), cycle([1, 1, 1, 0.6, 0.6, 0, 0.3]), {}

    def limit(worker):
        reserve, fraction = reserve_for(worker), worker.budget.cache_fraction
        [kept] = (layer.patches for layer in worker.layers if layer.patches)
        assert reserve.cache_bytes >= kept.kept_count * kept.vertex_bytes
        seen[fraction] = kept.kept_count / len(worker.graph.ids), worker.layers[-1].cache.fraction
        worker.budget = Budget(cache_fraction=next(fractions))

    assert arcs_saved(model, stream(model, 40), limit) > 0
    assert (seen[1], seen[0]) == ((1, 1), (0, 0))
    assert 0 < seen[0.6][0] < 0.6 < seen[0.6][1]


@pytest.mark.parametrize("name", PATCHED)
def test_each_is_exact_at_every_position_amid_crashes(name):
    for seed in range(3):
        setup = replace(Setup.draw(seed), workers=1, vertices=200, batches=20, has_flood=True)
        setup = replace(setup, shrinks=seed == 2)
        Trial(seed, replace(setup, program=PATCHED[name], cores=1 + seed % 2, crashes=2)).run()


@pytest.mark.parametrize(
    "program",
    [
        means((16, 16, 16)),  # cheap to fold
        means(
            (32, 128, 4), (*RELATIONS, Relation((1,), "forward"))
        ),  # its memory would more than double
        programs.sage(width=32, hidden=32),  # a maximum is not linear
        programs.gcn(True, 32),  # messages depend on the edge
    ],
)
def test_what_cannot_gain_keeps_nothing(program):
    assert not any(model_of(program).patchings)


@pytest.mark.parametrize("name", PATCHED)
def test_the_memory_is_reported_and_at_most_doubles(name):
    cost = cost_of(model_of(PATCHED[name]))
    assert 0 < cost.patched_bytes <= cost.vertex_bytes
    assert f"keeps {cost.patched_bytes:,} more" in str(cost)


def test_a_vertex_does_not_inherit_the_state_of_another_type_that_had_its_number():
    model, ids = model_of(PATCHED["types"]), np.arange(300)
    steps = [
        Updates(Op.ADD_EDGE, ids + 2000, ids + 2000, "knows"),  # or most rows would change
        Updates(Op.ADD_EDGE, ids, ids + 1000, "knows"),
        Updates(Op.REMOVE_VERTEX, ids, type="buyer"),
        Updates(Op.SET_FEATURES, ids[:30], features=np.ones((30, 20)), type="listing"),
    ]
    arcs_saved(model, [check(each, model.schema) for each in steps * 2])  # which compares all rows
