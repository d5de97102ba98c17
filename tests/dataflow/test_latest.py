"""`Keep(latest=k)` in the simulator, against the oracle at every position, and what it costs."""

from collections import Counter
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from graphtide import Keep, Op, Updates
from graphtide.dataflow.ports import Audit
from graphtide.dataflow.worker import hub_order_for
from graphtide.graph.retention.latest import Latest
from graphtide.graph.statistics import largest_hubs
from graphtide.model.files import load_model, stand_in
from graphtide.protocol.schema import KeepRule
from graphtide.protocol.updates import check
from graphtide_lab.runners.simulator.replica import Replica
from graphtide_lab.runners.simulator.times import WITHIN_MS
from graphtide_lab.runners.simulator.trial import Setup, Trial, Violation, run_trial
from tests.dataflow.test_checksums import plant
from tests.dataflow.test_repartition import resize
from tests.dataflow.test_simulated import unsplitting
from tests.programs import FAMILIES

MIXED = (KeepRule(0, 3), KeepRule(WITHIN_MS, 0), KeepRule(2 * WITHIN_MS, 6))


def keeping(name, *rules):
    return msgspec.structs.replace(FAMILIES[name](), keep=rules)


PROGRAMS = {
    "directed": keeping("directed sage", KeepRule(0, 2)),
    "loops once": keeping("light gcn", KeepRule(WITHIN_MS, 3)),
    "degree norms": keeping("weighted gcn", KeepRule(0, 3)),
    "attention": keeping("gat with attributes", KeepRule(0, 7)),
    "types": keeping("typed weighted", *MIXED),
}


@pytest.mark.slow
def test_the_latest_count_exactly_amid_crashes():
    seeds = [seed for seed in range(20) if Setup.draw(seed).workers <= 5]
    trials = (run_trial(seed, keep=Keep(latest=(1, 4, 30)[seed % 3])) for seed in seeds)
    events = sum(trials, Counter())
    for name in ("crashes", "deltas", "split", "audits", "dumps"):
        assert events[name] > 0, name


@pytest.mark.slow
@pytest.mark.parametrize("name", PROGRAMS)
def test_also_for_other_models_while_vertices_are_split_and_made_whole(name):
    seed = 300 + list(PROGRAMS).index(name)
    Trial(seed, replace(unsplitting(seed), program=PROGRAMS[name])).run()


@pytest.mark.slow
def test_they_are_found_again_after_a_resize():
    for seed in range(5):
        resize(seed, unsplits=seed >= 3, program=PROGRAMS["types"])


def test_the_trials_notice_parts_that_each_count_their_own_latest(monkeypatch):
    def each_its_own(allot, latest, split, most):
        allot(latest, split, 0 * most + latest.limits.most)

    plant(monkeypatch, Latest, "allot", each_its_own)
    with pytest.raises(Violation, match="wrong at position"):
        Trial(300, replace(unsplitting(300), workers=3, keep=Keep(latest=3))).run()


class Star:
    """Vertex 0 has an edge with each of 1,000 others, at the time of that one's id."""

    def __init__(self):
        self.replica = Replica(load_model(stand_in(4, keep=Keep(latest=2))), 1, 0)
        self.worker, self.others = self.replica.workers[0], np.arange(1, 1001)
        self.write(Op.ADD_EDGE, self.others, 0 * self.others, time=self.others.view("M8[ms]"))

    def write(self, *columns, **named):
        """Returns how many outputs that took, and how many deltas."""
        counters, schema = self.worker.counters, self.worker.graph.schema
        outputs, deltas = counters.outputs, counters.deltas
        self.replica.log.batches.append(check(Updates(*columns, **named), schema))
        self.replica.run_until_quiet()
        return counters.outputs - outputs, counters.deltas - deltas


def test_new_features_reach_only_the_vertices_where_they_count():
    star = Star()
    fickle = star.others[10:]  # whose loop then takes both places
    star.write(Op.ADD_EDGE, fickle, fickle, time=np.datetime64(2000, "ms"))
    outputs, _ = star.write(Op.SET_FEATURES, [0], features=np.ones((1, 4)))
    assert outputs == 10 + 2
    assert star.write(Op.SET_FEATURES, [500], features=np.ones((1, 4))) == (1, 0)
    assert largest_hubs(star.worker.graph, 1) == {0: 1000}


def test_wide_rows_make_no_more_hubs_if_few_arcs_count():
    models = (load_model(stand_in(128, keep=Keep(latest=most))) for most in (20, 200))
    assert [hub_order_for(model, is_whole=True) for model in models] == [8, 6]


def test_an_audit_finds_a_wrong_choice_and_all_choose_again():
    star, ids = Star(), np.arange(3)
    star.write(Op.SET_FEATURES, [1000], features=np.ones((1, 4)))
    before, shortlists = star.worker.read(ids)[1], star.worker.graph.latest.shortlists.lists
    arcs = shortlists.arcs(np.array([1]))
    shortlists.change(arcs.select(star.worker.graph.ids[arcs.neighbours] == 1000).negated())
    star.replica.log.marks.append(Audit(3, 0, 1))
    star.write(Op.REMOVE_EDGE, [7], [0])
    assert star.worker.audits[-1].has_findings
    assert np.array_equal(star.worker.read(ids)[1], before)
