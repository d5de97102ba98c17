"""Assuming a batch gives the very bits that writing it does, and changes nothing."""

import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle, takewhile

import numpy as np
import pytest

from graphtide.dataflow.overlays import assuming
from graphtide.dataflow.overlays.assuming import Assumer
from graphtide.dataflow.ports import Audit
from graphtide.dataflow.serving.inspection import stored_edges
from graphtide.dataflow.worker import Tuning
from graphtide.protocol.errors import InvalidInput, Unavailable
from graphtide.protocol.updates import Op, Updates, check
from tests.dataflow.overlays.scenes import START, Lone, draw, every_id, model_named
from tests.programs import FAMILIES

MODELS = [
    *(f"depth {depth}" for depth in (1, 2, 3, 4)),
    *(
        f"{model}, {keeps}"
        for model in ("depth 3", "gine")
        for keeps in ("within", "latest", "both")
    ),
    *(f"typed {family}, by type" for family in ("weighted", "attention")),
    *FAMILIES,
]
CHURN = 6, 3, 2, 0.1, 0.5


@pytest.mark.slow
@pytest.mark.parametrize("name", MODELS)
def test_it_has_the_bits_of_writing(name):
    model, random = model_named(name), np.random.default_rng(MODELS.index(name))
    lone, assumer, ids = Lone(model), Assumer(model), every_id(model, 130)
    for step in range(25):
        clock = START + 50 * step
        lone.write(draw(random, model.schema, 20 if step else 500, 100, CHURN, clock), clock)
        batch = draw(random, model.schema, random.choice([1, 1, 2, 40]), 100 + step, at=clock)
        with lone.worker.publication.visit() as base:
            together = assumer.read(base, ids, batch)
            alone = [assumer.read(base, ids[at : at + 1], batch)[0] for at in range(0, len(ids), 9)]
        lone.write(batch, clock)
        assert together.tobytes() == lone.read(ids).tobytes()
        assert np.array_equal(alone, together[::9])


@pytest.mark.parametrize("name", ["depth 2", "depth 3, both", "typed weighted, by type"])
def test_a_running_window_does_not_show(name):
    model, random = model_named(name), np.random.default_rng(0)
    lone, assumer, answered = Lone(model, Tuning(hub_order=5)), Assumer(model), []
    lone.worker.publication.keep_totals()
    lone.write(draw(random, model.schema, 900, 300))

    def ask_again(phase):
        with lone.worker.publication.visit() as base:
            assert phase == "route" or not base.graph.is_quiet
            for (ids, batch), rows in zip(asked, expected, strict=True):
                found = assumer.read_quickly(base, ids, batch)
                assert found is None or np.array_equal(found, rows)
                answered.append(phase == "publish" and found is not None)

    lone.worker.on_phase = ask_again
    for _ in range(10):
        batches = [draw(random, model.schema, 1, 320) for _ in range(20)]
        asked = [(np.append(batch.src, batch.dst), batch) for batch in batches]
        with lone.worker.publication.visit() as base:
            expected = [assumer.read(base, *each) for each in asked]
        lone.write(draw(random, model.schema, 30, 320, CHURN))
    assert sum(answered) > 100


@pytest.mark.slow
def test_answers_beside_windows_and_audits_are_those_of_their_positions():
    model, random = model_named("depth 2"), np.random.default_rng(0)
    lone, assumer, answers = Lone(model, Tuning(hub_order=5)), Assumer(model), defaultdict(list)
    stream = [draw(random, model.schema, 60 if at else 3000, 400, CHURN) for at in range(150)]
    edges = [check(Updates(Op.ADD_EDGE, [500], [hub]), model.schema) for hub in range(8)]
    lone.worker.publication.keep_totals()

    def write_all():
        for batch in stream:
            lone.write(batch)
            lone.worker._due_audit = Audit(lone.worker.position, 0, 1)
            lone.worker.audit()

    with ThreadPoolExecutor() as threads:
        writing = threads.submit(write_all)
        for edge in takewhile(lambda _: not writing.done(), cycle(edges)):
            with lone.worker.publication.visit() as base:
                if base and (rows := assumer.read_quickly(base, edge.dst, edge)) is not None:
                    answers[base.position].append((edge, rows))
            time.sleep(0.00001)
        writing.result()
    again = Lone(model)
    assert len(answers) > 10
    for batch in stream:
        again.write(batch)
        with again.worker.publication.visit() as base:
            for edge, rows in answers.pop(base.position, []):
                assert np.array_equal(rows, assumer.read(base, edge.dst, edge))
    assert not answers


def star(name, followers):
    model, ids = model_named(name), np.arange(1, followers + 1)
    lone, schema = Lone(model, Tuning()), model.schema
    features = np.random.default_rng(0).normal(size=(followers, schema.width))
    lone.write(check(Updates(Op.SET_FEATURES, ids, features=features), schema))
    lone.write(check(Updates(Op.ADD_EDGE, ids, 0 * ids), schema))
    return model, lone, check(Updates(Op.ADD_EDGE, [7], [0]), schema)


@pytest.mark.parametrize(("name", "ids"), [("depth 2", [0, 7, 8]), ("depth 3", [7, 8])])
def test_an_edge_to_a_giant_is_quick(name, ids):
    model, lone, edge = star(name, 2 * assuming.QUICK_ARCS)
    with lone.worker.publication.visit() as base:
        rows = Assumer(model).read_quickly(base, np.array(ids), edge)
    lone.write(edge)
    assert np.array_equal(rows, lone.read(ids))


def test_a_giant_is_scanned_where_it_must_be_but_only_up_to_a_limit(monkeypatch):
    model, lone, edge = star("depth 3", 2 * assuming.QUICK_ARCS)
    assumer, ids = Assumer(model), np.array([0])
    features = check(Updates(Op.SET_FEATURES, [1, 0], features=np.ones((2, 16))), model.schema)
    with lone.worker.publication.visit() as base:
        assert assumer.read_quickly(base, ids, edge) is None
        rows = assumer.read(base, ids, edge)
        with pytest.raises(InvalidInput, match=r"row 1: .* over 10,000 arcs"):
            assumer.read(base, ids, features)
        monkeypatch.setattr(assuming, "MOST_ARCS", assuming.QUICK_ARCS)
        with pytest.raises(Unavailable, match="giant"):
            assumer.read(base, ids, edge)
    lone.write(edge)
    assert np.array_equal(rows, lone.read(ids))


@pytest.mark.xfail(
    reason="journal/bugs/assuming_refuses_reads_near_a_giant.md", raises=Unavailable, strict=True
)
def test_a_giant_with_more_arcs_than_fit_at_once_is_read(monkeypatch):
    monkeypatch.setattr(assuming, "MOST_ARCS", assuming.QUICK_ARCS)
    model, lone, edge = star("depth 3", 2 * assuming.QUICK_ARCS)
    with lone.worker.publication.visit() as base:
        rows = Assumer(model).read(base, ids := np.array([0]), edge)
    lone.write(edge)
    assert np.array_equal(rows, lone.read(ids))


def test_windows_that_run_back_to_back_let_a_visitor_in_between():
    _, lone, edge = star("depth 2", 5000)
    first, is_done = lone.worker.position, threading.Event()

    def stream():
        while not is_done.is_set():
            lone.write(edge)

    with ThreadPoolExecutor() as threads:
        streaming = threads.submit(stream)
        try:
            while lone.worker.position < first + 200:
                with lone.worker.publication.visit(quiet_within_s=60) as base:
                    found = stored_edges(base, lone.worker.graph, np.array([0]), 3)
                    assert found.total == 5000 + (base.position - first) // 2
                    assert found.newest["copies"].sum() == 3
        finally:
            is_done.set()
        streaming.result()
