"""Snapshots, dumps and audits, which go on while windows run."""

from itertools import islice

import numpy as np
import pytest

from graphtide import Op
from graphtide.dataflow.serving import dump as dump_module
from graphtide.dataflow.serving.dump import Dump
from graphtide.dataflow.worker import Worker
from graphtide.graph.old_rows import OldRows
from graphtide_lab.runners.simulator.replica import ImageInSteps
from tests.dataflow.test_state import ALWAYS_DELTAS, audit, marketplace, write
from tests.dataflow.test_vertex_cuts import IDS, split
from tests.graph.images import restored
from tests.graph.snapshot.test_snapshots import held


def upheavals(replica):
    """Each step changes the graph in another way. Removing many vertices brings on a sweep."""
    random = np.random.default_rng(0)
    yield split(replica, [5, *IDS[-20:]])
    yield write(replica, Op.SET_FEATURES, IDS[::3], 0, random.standard_normal((667, 16)))
    yield write(replica, Op.ADD_EDGE, IDS[-900:], IDS[-900:] // 100)
    yield write(replica, Op.REMOVE_VERTEX, IDS[1000:])
    yield write(replica, Op.ADD_EDGE, 10**6 + IDS, 2)


def test_an_image_in_steps_is_of_the_position_at_which_it_ends():
    replica = marketplace()
    split(replica, [5])
    copies = [ImageInSteps(worker, 4000) for worker in replica.workers]
    for _ in upheavals(replica):
        assert not any(copy.advance() for copy in copies)
    for worker, copy in zip(replica.workers, copies, strict=True):
        image = next(filter(None, iter(copy.advance, 0)))
        assert image.position == worker.position
        assert held(restored(image, worker.graph)) == held(worker.graph)
        assert not worker.graph.recorders


def by_id(position, ids, embeddings):
    return position, dict(zip(ids.tolist(), map(bytes, embeddings.copy()), strict=True))


def dump_through(monkeypatch, steps_before, plant=lambda: None):
    """Whether dumps in slices, through all later upheavals and a recovery, came out right."""
    monkeypatch.setattr(dump_module, "_VERTICES_IN_A_SLICE", 20)
    replica = marketplace()
    write(replica, Op.SET_FEATURES, [2**40], 0, np.ones((1, 16)))  # one that has no edge
    steps = upheavals(replica)
    for _ in islice(steps, steps_before):
        pass
    wholes = [by_id(*worker.embeddings()) for worker in replica.workers]
    plant()
    dumps = [worker.begin_dump() for worker in replica.workers]
    write(replica, Op.SET_FEATURES, [2**40], 0, np.zeros((1, 16)))
    for _ in steps:
        replica.new_epoch()
        replica.run_until_quiet()
        for worker in replica.workers:
            worker.publisher.advance_dump()
    for worker, dump in zip(replica.workers, dumps, strict=True):
        assert not dump.has_ended
        while not dump.has_ended:
            worker.publisher.advance_dump()
        assert dump.is_whole
        assert not worker.graph.watchers
    return [by_id(dump.position, *dump.sink.whole()) for dump in dumps] == wholes


@pytest.mark.parametrize("steps_before", range(5))
def test_a_dump_is_of_the_position_at_which_it_was_begun(monkeypatch, steps_before):
    assert dump_through(monkeypatch, steps_before)


@pytest.mark.parametrize("forgets", ["rows", "lists"])
def test_a_dump_that_forgets_what_a_window_changed_is_caught(monkeypatch, forgets):
    outlast = Dump.outlast
    bugs = {
        "rows": (OldRows, "keep_changed", lambda _: None),
        "lists": (Dump, "outlast", lambda dump, view, touched: outlast(dump, view, touched[:0])),
    }
    assert not dump_through(monkeypatch, 0, lambda: monkeypatch.setattr(*bugs[forgets]))


def test_a_dump_hurries_and_then_gives_up_rather_than_keep_too_many_rows(monkeypatch):
    replica, random = marketplace(), np.random.default_rng(0)
    worker = replica.workers[0]
    half_bytes = worker.layers[-1].rows.array.nbytes // 2
    dump, was_pressed = worker.begin_dump(memory_bytes=half_bytes), False
    for some in np.array_split(IDS[::-1], 40):
        was_pressed |= dump.is_pressed
        write(replica, Op.SET_FEATURES, some, 0, random.standard_normal((len(some), 16)))
    assert was_pressed
    assert dump.has_ended
    assert not dump.is_whole
    assert not worker.graph.watchers


@pytest.mark.parametrize("most_direct", [4, 1], ids=["direct", "grid"])
def test_an_audit_takes_no_round_of_its_own(monkeypatch, most_direct):
    replica = marketplace(ALWAYS_DELTAS._replace(most_direct=most_direct), workers=4)
    split(replica, [0, 1])
    agree, lengths = Worker._agree, set()

    def counting_agree(worker, feed):
        rounds, agreeing = 0, agree(worker, feed)
        while True:
            try:
                yield next(agreeing)
            except StopIteration as stop:
                lengths.add(rounds)
                return stop.value
            rounds += 1

    monkeypatch.setattr(Worker, "_agree", counting_agree)
    assert all(report[1:5] == (0, 1, 0, 0) for report in audit(replica))
    assert lengths == {1}
