"""Attention, variances and weighted messages in a whole dataflow: giants, threads and bugs."""

from dataclasses import replace
from inspect import isgeneratorfunction

import numpy as np
import pytest

from graphtide import Op, Updates
from graphtide.dataflow.operators.hubs import HubUpdate
from graphtide.dataflow.operators.layer import Layer
from graphtide.dataflow.worker import Tuning
from graphtide.model.aggregation import Aggregation
from graphtide.model.files import load_model, save_program
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.updates import check
from graphtide.pyg.reference import embeddings
from graphtide_lab.runners.simulator.replica import Replica
from graphtide_lab.runners.simulator.trial import Trial, Violation
from tests.dataflow.test_planted import DELTAS, SEEDS, SPLIT
from tests.programs import BOTH, FAMILIES, WIDTH, Sketch

FOLLOWERS = np.arange(2, 100_002)
EXTREME = FAMILIES["gat with extreme logits"]()


def read(replica, ids):
    owners = UNKEYED.owners(ids, len(replica.workers))
    rows = [worker.read(ids[owners == worker.index])[1] for worker in replica.workers]
    return np.concatenate(rows)[owners.argsort(kind="stable").argsort()]


class Giants:
    """Vertex 0 has 100,000 followers, and vertex 1 has a few hundred of them."""

    def __init__(self, program):
        self.program, self.model = program, load_model(save_program(program))
        self.random, ids = np.random.default_rng(0), np.arange(FOLLOWERS[-1] + 1)
        self.features = self.random.standard_normal((len(ids), WIDTH), np.float32)
        src = np.append(FOLLOWERS, FOLLOWERS[:400])
        self.edges = np.column_stack([src, np.arange(len(src)) >= len(FOLLOWERS), 0 * src])
        shape = (len(src), program.attribute_width)
        self.attributes = self.random.uniform(0.1, 2, shape).astype(np.float32)

    def set_features(self, ids, size=1.0):
        self.features[ids] = self.random.uniform(-size, size, (len(ids), WIDTH))
        return self._features_of(np.array(ids))

    def remove_edges(self, places):
        batch = self._edges(Op.REMOVE_EDGE, places)
        self.edges = np.delete(self.edges, places, axis=0)
        self.attributes = np.delete(self.attributes, places, axis=0)
        return batch

    def replica(self, workers, split=(), cores=1):
        """A new one, of the graph as it is now."""
        replica = Replica(self.model, workers, 0, Tuning(8, dense_fraction=1e9), cores=cores)
        replica.workers[0].vertex_cuts.learn(np.array(split, np.int64))
        replica.log.batches.append(self._features_of(np.arange(len(self.features))))
        replica.log.batches.append(self._edges(Op.ADD_EDGE, slice(None)))
        replica.run_until_quiet()
        return replica

    def reference(self, ids):
        features = dict(enumerate(self.features))
        return embeddings(self.program, features, self.edges, self.attributes, ids)

    def _features_of(self, ids):
        return check(Updates(Op.SET_FEATURES, ids, features=self.features[ids]), self.model.schema)

    def _edges(self, op, places):
        attributes = self.attributes[places] if self.program.attribute_width else None
        return check(Updates(op, *self.edges[places].T, attributes=attributes), self.model.schema)


@pytest.mark.slow
@pytest.mark.parametrize(
    "name",
    ["gat with extreme logits", "gatv2 with attributes", "transformer", "std", "weighted gcn"],
)
def test_a_hub_of_100_000_has_the_same_exact_bits_in_pieces_in_parts_and_after_deltas(name):
    giants, ids = Giants(FAMILIES[name]()), np.arange(40)
    worn = [giants.replica(1, cores=2), giants.replica(3, split=[0])]
    for batch in (
        giants.set_features([0, 1]),
        giants.set_features(FOLLOWERS[:20], size=1e4),  # which take the top bins
        giants.set_features(FOLLOWERS[:20]),
        giants.remove_edges(np.arange(10, 3000, 7)),
        giants.set_features(FOLLOWERS[::500], size=3.0),
    ):
        for replica in worn:
            replica.log.batches.append(batch)
            replica.run_until_quiet()
    fresh, (expected, tolerances) = read(giants.replica(2), ids), giants.reference(ids)
    assert (np.abs(fresh - expected).max(axis=1) <= tolerances).all()
    for replica in worn:
        assert sum(worker.counters.deltas for worker in replica.workers) > 0
        assert read(replica, ids).tobytes() == fresh.tobytes()


def test_a_hub_attends_by_deltas_until_its_own_row_changes():
    giants = Giants(FAMILIES["gat"]())
    replica, scanned = giants.replica(1), []
    first, counters = replica.workers[0].layers[0], replica.workers[0].counters
    rescan = first.hubs.rescan
    first.hubs.rescan = lambda inputs, slots: scanned.append(len(slots)) or rescan(inputs, slots)
    for batch in giants.set_features(FOLLOWERS[:5]), giants.set_features([1]):
        replica.log.batches.append(batch)
        replica.run_until_quiet()
    assert counters.deltas > 0
    assert scanned == [0, 1]


def test_a_narrow_maximum_after_a_relu_is_not_upset_by_negative_columns_beside_it():
    """They share its lanes, where one below the identity would count as a lost maximum."""
    s = Sketch()
    mean = s.aggregate(BOTH, s.features(), "mean")
    sent, kept = s.apply(s.linear(mean, 4), "relu"), s.linear(mean, 4)
    program = s.plain(s.concatenate(s.aggregate(BOTH, sent, "max"), s.apply(kept, "tanh")))
    for seed in range(3):
        Trial(seed, replace(DELTAS, program=program)).run()


def as_if_it_did_not_attend(monkeypatch, owner, method):
    """For as long as this method, or the generator that it returns, is running."""
    right = getattr(owner, method)

    def blindly(call, *given):
        with monkeypatch.context() as patch:
            patch.setattr(Aggregation, "attends", False)
            return call(*given)

    def rounds(*given):
        steps = right(*given)
        while exchange := blindly(next, steps, None):
            yield exchange

    monkeypatch.setattr(
        owner, method, rounds if isgeneratorfunction(right) else lambda *a: blindly(right, *a)
    )


def keep_a_hubs_logits_when_its_query_changes(monkeypatch):
    as_if_it_did_not_attend(monkeypatch, Layer, "_begin_update")


def compute_parts_before_the_query_has_arrived(monkeypatch):
    as_if_it_did_not_attend(monkeypatch, Layer, "_exchange")


def go_on_without_the_top_bin(monkeypatch):
    push = HubUpdate._push
    monkeypatch.setattr(
        HubUpdate, "_push", lambda *given: [push(*given), given[0]._group.marks.lost.clear()]
    )


@pytest.mark.parametrize(
    ("plant", "setup"),
    [
        (keep_a_hubs_logits_when_its_query_changes, DELTAS),
        (compute_parts_before_the_query_has_arrived, SPLIT),
        (go_on_without_the_top_bin, DELTAS),
    ],
)
def test_a_bug_in_attention_is_caught(monkeypatch, plant, setup):
    setup = replace(setup, program=EXTREME, has_flood=False)
    Trial(0, setup).run()
    plant(monkeypatch)
    with pytest.raises(Violation):
        for seed in SEEDS:
            Trial(seed, setup).run()
