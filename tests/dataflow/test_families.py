"""Every family of model in the simulator: types, attributes and encoders, amid crashes."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from graphtide.dataflow.exchange import routing
from graphtide.dataflow.exchange.checksums import ChecksumMismatch
from graphtide.dataflow.exchange.routing import Routed, Router
from graphtide.dataflow.ports import Audit
from graphtide.graph import features
from graphtide.graph.idle import idle_vertices
from graphtide.graph.records import PLAIN_COLUMNS
from graphtide.model.files import load_model, save_program
from graphtide.protocol.schema import TYPE_SHIFT
from graphtide.protocol.updates import Op, Updates, check
from graphtide_lab.checkers.program_oracle import ProgramOracle
from graphtide_lab.runners.simulator.replica import Replica
from graphtide_lab.runners.simulator.trial import Setup, Trial, Violation, run_trial
from tests.dataflow.test_checksums import plant
from tests.dataflow.test_chores import by_id
from tests.dataflow.test_repartition import resize
from tests.dataflow.test_simulated import DELTAS_ONLY, shrink_pieces, unsplitting
from tests.programs import FAMILIES

TYPED = FAMILIES["typed weighted"]()


def run(seed, setup):
    """What happened, if it is sure to happen again: with threads, only the answers repeat."""
    trial = Trial(seed, setup)
    trial.run()
    return trial.events if setup.cores == 1 else Counter()


@pytest.mark.parametrize("name", FAMILIES)
def test_each_is_exact_at_every_position_amid_crashes(name):
    events = Counter()
    for seed, dense_fraction in enumerate((1e9, 0.3, 1e9), 3 * list(FAMILIES).index(name)):
        setup = replace(Setup.draw(seed), workers=2 + seed % 3, vertices=40, batches=12, crashes=3)
        tuning = setup.tuning._replace(hub_order=2, dense_fraction=dense_fraction, giant_length=16)
        cores = 2 if seed % 3 == 2 else 1
        events += run(seed, replace(setup, tuning=tuning, cores=cores, program=FAMILIES[name]()))
    assert events["crashes"] > 0


@pytest.mark.slow
def test_types_and_attributes_in_many_pieces_reach_every_mechanism(monkeypatch):
    shrink_pieces(monkeypatch)
    monkeypatch.setattr(features, "_NUMBERS_AT_ONCE", 200)
    seeds = [seed for seed in range(200, 224) if Setup.draw(seed).workers <= 4]
    events = Counter()
    for seed in seeds:
        found = run_trial(seed, program=TYPED)
        events += found if Setup.draw(seed).cores == 1 else Counter()
    for name in ("crashes", "deltas", "dense_passes", "split", "images in slices", "dumps"):
        assert events[name] > 0, name


@pytest.mark.slow
def test_attributes_go_back_to_the_owner_of_a_vertex_that_leaves_the_split_list():
    setups = {seed: replace(unsplitting(seed), program=TYPED) for seed in range(300, 304)}
    assert sum(run(*each)["unsplit"] for each in setups.items()) > 0


@pytest.mark.slow
def test_a_replica_of_another_size_is_cut_from_snapshots_with_types_and_attributes():
    for seed in range(7):
        resize(seed, unsplits=seed >= 5, program=TYPED)


def flip_the_last_bit_of_an_attribute(hold, router, records, rows, removals):
    records[-1:, PLAIN_COLUMNS] ^= 1
    hold(router, records, rows, removals)


def fill_the_padding_of_an_attribute(hold, router, records, rows, removals):
    records[-1:, PLAIN_COLUMNS] |= 1 << 32
    hold(router, records, rows, removals)


def give_each_edge_the_next_ones_attributes(sort, *given):
    records, rows = sort(*given)
    records[:, PLAIN_COLUMNS] = np.roll(records[:, PLAIN_COLUMNS], 1)
    return Routed(records, rows)


def shift_all_features_by_one_number(sort, *given):
    records, rows = sort(*given)
    return Routed(records, np.roll(rows, 1))


@pytest.mark.parametrize(
    ("owner", "name", "bug"),
    [
        (Router, "hold", flip_the_last_bit_of_an_attribute),
        (Router, "hold", fill_the_padding_of_an_attribute),
        (routing, "_merged", give_each_edge_the_next_ones_attributes),
        (routing, "_merged", shift_all_features_by_one_number),
    ],
)
def test_the_checksum_covers_attributes_and_ragged_features(monkeypatch, owner, name, bug):
    plant(monkeypatch, owner, name, bug)
    with pytest.raises(Violation) as raised:
        Trial(0, replace(DELTAS_ONLY, batches=20, program=TYPED)).run()
    assert isinstance(raised.value.__cause__, ChecksumMismatch)


class Lone:
    """One worker of the typed model, and the oracle beside it."""

    def __init__(self):
        self._model, self._oracle = load_model(save_program(TYPED)), ProgramOracle(TYPED)
        self.replica = Replica(self._model, 1, 0)
        self.worker = self.replica.workers[0]

    def write(self, *columns, **named):
        self.replica.log.batches.append(check(Updates(*columns, **named), self._model.schema))
        self._oracle.apply(self.replica.log.batches[-1])

    def is_right(self, ids):
        return not self._oracle.reference(ids).wrong(self.worker.read(ids)[1]).any()


def test_an_audit_finds_an_encoded_row_that_is_wrong_and_all_are_encoded_again():
    lone, ids = Lone(), np.arange(50)
    lone.write(Op.SET_FEATURES, ids, features=np.ones((50, 5)), type="buyer")
    lone.replica.run_until_quiet()
    graph = lone.worker.graph
    graph.features.array[graph.index.find(ids)] += 1
    lone.write(Op.ADD_EDGE, ids, ids[::-1], "knows")  # from which all later rows follow
    lone.replica.log.marks.append(Audit(2, 0, 4))
    lone.replica.run_until_quiet()
    assert lone.worker.audits[-1].has_findings
    assert lone.is_right(ids)


def test_a_read_does_not_take_a_new_vertex_for_the_one_that_had_its_number(monkeypatch):
    lone, ids = Lone(), np.arange(500)
    lone.write(Op.ADD_EDGE, ids, ids, "knows")
    lone.replica.run_until_quiet()

    def read_and_then_sweep(graph):
        lone.worker.read(ids)  # which the memo keeps by number
        return idle_vertices(graph)

    monkeypatch.setattr("graphtide.dataflow.worker.idle_vertices", read_and_then_sweep)
    lone.write(Op.REMOVE_VERTEX, ids, type="buyer")
    lone.replica.run_until_quiet()
    listings = 1 << TYPE_SHIFT | ids
    assert lone.worker.graph.add_vertices(listings).max() <= len(ids)  # as in the next window
    assert lone.is_right(listings)


def test_a_dump_of_one_type_folds_only_that_type_on_every_worker():
    trial = Trial(0, replace(DELTAS_ONLY, program=TYPED))
    trial.run()
    replica = trial.replica
    replica.workers[1].due_dump = 7, 1
    replica.new_epoch()  # so that no worker is in the middle of an agreement
    replica.run_until_quiet()
    for worker in replica.workers:
        assert worker.due_dump == (7, 1)
        _, ids, embeddings = worker.embeddings()
        dump, are_wanted = worker.begin_dump(vertex_type=1), ids >> TYPE_SHIFT == 1
        while not dump.has_ended:
            worker.publisher.advance_dump(50)
        assert 0 < dump.folded == are_wanted.sum() < len(ids)
        assert by_id(0, *dump.sink.whole()) == by_id(0, ids[are_wanted], embeddings[are_wanted])
