"""Ids that are text in the simulator, with a hash so short that most of them collide."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from graphtide import Op, Updates
from graphtide.dataflow.budget import Budget
from graphtide.dataflow.exchange import large_batches
from graphtide.dataflow.in_process import MemoryFeed, run_together
from graphtide.dataflow.ports import Audit
from graphtide.dataflow.worker import Worker
from graphtide.graph import names
from graphtide.graph.checksums import Spoiled
from graphtide.graph.partition import Partition
from graphtide.graph.retention.latest import Latest
from graphtide.model.files import load_model, stand_in
from graphtide.protocol import text_ids
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.times import NO_TIME
from graphtide.protocol.updates import check, check_ids
from graphtide_lab.runners.simulator.early import run_going_first
from graphtide_lab.runners.simulator.readers import run_with_readers, setup_for_readers
from graphtide_lab.runners.simulator.trial import Violation
from tests.dataflow.test_readers import program_for
from tests.text_ids import colliding

MODEL = load_model(stand_in())
MODEL = MODEL._replace(schema=MODEL.schema._replace(text_types=(0,)))


def trial(seed, family, keeps, text_types=(0,), run=run_with_readers):
    setup = setup_for_readers(seed, program_for(family, keeps, seed), 1)
    setup = replace(setup, text_types=text_types, crashes=3, batches=12)
    if seed % 3 == 0:  # so that batches are large, and are applied in slices
        setup = replace(setup, tuning=setup.tuning._replace(budget=Budget(size_bytes=0)))
    setup = replace(setup, tuning=setup.tuning._replace(giant_length=None), unsplits=False)
    return run(seed, setup)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("family", "keeps", "text_types"),
    [
        ("directed sage", "all", (0,)),
        ("directed sage", "latest", (0,)),
        ("typed weighted", "latest", (1,)),
    ],
)
def test_no_two_ids_are_one_vertex_and_ties_go_by_the_ids(family, keeps, text_types, monkeypatch):
    events = Counter()
    monkeypatch.setattr(large_batches, "SLICE_BYTES", 2000)
    monkeypatch.setattr(names, "_NEW_AT_ONCE", 50)
    for seed, bits in (0, 2), (1, 1), (2, 5), (4, 48):
        monkeypatch.setattr(text_ids, "HASH_BITS", bits)
        events += trial(seed, family, keeps, text_types)
    for name in "reads amid collisions", "crashes", "assumptions during windows", "inspections":
        assert events[name] > 0, name


@pytest.mark.slow
def test_a_replica_that_applies_rows_early_ends_with_the_bits_of_one_that_does_not(monkeypatch):
    monkeypatch.setattr(text_ids, "HASH_BITS", 2)
    trials = (trial(seed, "directed sage", "latest", run=run_going_first) for seed in range(3))
    events = sum(trials, Counter())
    assert events["windows ahead"] > 0 and events["reads amid collisions"] > 0


@pytest.mark.slow
def test_the_trials_notice_ties_that_go_by_the_engines_ids(monkeypatch):
    monkeypatch.setattr(text_ids, "HASH_BITS", 1)
    monkeypatch.setattr(Latest, "follow_ties", lambda *_: None)
    with pytest.raises(Violation, match="wrong"):
        trial(1, "directed sage", "latest")


class Lone:
    def __init__(self, start=None):
        self.worker, self.feed = Worker(MODEL, 0, 1, start), MemoryFeed()
        self.feed.end = self.worker.position
        run_together([self.worker.join(self.feed)])

    def write(self, *columns, **more):
        self.feed.append(check(Updates(*columns, **more), MODEL.schema), NO_TIME)
        while self.worker.published != self.feed.end:
            run_together([self.worker.window(self.feed)])

    def read(self, ids):
        return self.worker.read(check_ids(ids, MODEL.schema))[1]

    def digests(self):
        found = []
        for stripe in range(4):
            self.worker._due_audit = Audit(self.worker.position, stripe, 4)
            self.worker.audit()
            found.append(self.worker._audit.report.digest)
        return found

    def saved(self):
        return b"".join(self.worker.image().pieces())


def test_replicas_agree_though_they_displace_different_vertices():
    ids, features = colliding(6), np.random.default_rng(0).normal(size=(5, 16))
    one, other = Lone(), Lone()
    for replica, order in (one, range(5)), (other, range(4, -1, -1)):
        for at in order:
            replica.write(Op.SET_FEATURES, [ids[at]], features=features[at : at + 1])
        replica.write(Op.ADD_EDGE, ids[:4], ids[1:5])
    restored = Lone(one.worker.image())
    restored.write(Op.REMOVE_VERTEX, ids[5:])  # which no vertex has, though five have its key
    own = [each.worker.graph.names.collisions.ids.tolist() for each in (one, other)]
    assert own[0] != own[1]
    assert len(np.unique(one.read(ids), axis=0)) == 6
    assert np.array_equal(one.read(ids[5:]), one.read(["nobody"]))
    for replica in other, restored:
        assert np.array_equal(replica.read(ids), one.read(ids))
        assert replica.digests() == one.digests()


@pytest.mark.parametrize("is_sliced", [False, True])
def test_the_quiet_has_ended_whenever_a_new_name_gets_its_vertex(is_sliced, monkeypatch):
    """Routing names them, before the window itself would end it."""
    lone, add_named, were_quiet = Lone(), Partition._add_named, []

    def is_quiet():
        with lone.worker.publication.visit() as base:
            return base.graph.is_quiet

    def add_and_note(graph, ids):
        were_quiet.append(is_quiet())
        return add_named(graph, ids)

    if is_sliced:
        monkeypatch.setattr(large_batches, "SLICE_BYTES", 0)
        lone.worker.budget = Budget(size_bytes=0)
    lone.write(Op.ADD_EDGE, ["ann"], ["bob"])
    monkeypatch.setattr(Partition, "_add_named", add_and_note)
    for target in "cy", "bob":
        lone.write(Op.ADD_EDGE, ["ann"], [target])
        assert is_quiet()
    assert were_quiet == [False]


def test_a_snapshot_that_begins_after_a_removal_does_not_hold_the_id():
    lone = Lone()
    lone.write(Op.ADD_EDGE, ["ann@example.org", "bob@example.org"], ["sku-17", "sku-17"])
    assert b"ann@example.org" in lone.saved()
    lone.write(Op.REMOVE_VERTEX, ["ann@example.org"])
    assert b"ann@" not in lone.saved() and b"bob@example.org" in lone.saved()


def test_text_that_has_changed_in_memory_is_not_saved():
    lone = Lone()
    lone.write(Op.ADD_EDGE, ["ann"], ["bob"])
    lone.worker.graph.names.view.words[-1] ^= 1
    with pytest.raises(Spoiled):
        lone.saved()


def test_names_that_come_and_go_take_no_more_and_more_memory():
    lone, sizes = Lone(), []
    for round in range(6):
        ids = [f"{round}-{number:034}" for number in range(2000)]
        lone.write(Op.ADD_EDGE, ids, ids[::-1])
        lone.write(Op.REMOVE_VERTEX, ids)
        sizes.append(lone.worker.graph.names.size_bytes)
    assert sizes[-1] == sizes[0] < 2000 * (36 + 8)


def test_a_replica_of_several_workers_says_why_it_refuses():
    with pytest.raises(InvalidInput, match="only a worker that sees every id"):
        Partition(MODEL.schema, workers=2)
