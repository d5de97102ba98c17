"""Layers that only sum wide rows: differences, transposed scans, and updates on reading."""

from collections import Counter
from dataclasses import replace

import numba
import numpy as np
import pytest

from graphtide import Op, Updates
from graphtide.dataflow.operators import differences, scan, transposed_scan
from graphtide.dataflow.operators.aggregators import sums
from graphtide.dataflow.operators.cache import CacheTuning
from graphtide.dataflow.operators.differences import Differences
from graphtide.dataflow.operators.transposed_scan import TransposedScan
from graphtide.dataflow.ports import Audit
from graphtide.dataflow.worker import Tuning
from graphtide.graph import rows as graph_rows
from graphtide.graph.rows import VertexRows
from graphtide.kernels.compiling import uncompiled
from graphtide.kernels.threads import Pool
from graphtide.model.cost import updates_on_reading
from graphtide.model.files import load_model, save_program, stand_in
from graphtide.protocol.updates import check
from graphtide_lab.checkers.program_oracle import ProgramOracle
from graphtide_lab.runners.simulator.readers import run_with_readers, setup_for_readers
from graphtide_lab.runners.simulator.replica import Replica
from tests.dataflow.test_state import total
from tests.programs import BOTH, FORWARD, WIDTH, Sketch, gcn

BUYERS, LISTINGS = np.arange(100, 700), np.arange(12)
EVERYONE = np.append(LISTINGS, BUYERS)
FOLDS = Tuning(hub_order=10, cache=CacheTuning(0))
DELTAS, SCANS = Tuning(hub_order=5, dense_fraction=1e9), Tuning(hub_order=5, dense_fraction=0)


def sage(relation=BOTH, aggregator="mean"):
    s = Sketch()
    x = s.features()
    x = s.apply(s.sage(relation, x, x, 64, (aggregator,)), "relu")
    return s.plain(s.sage(relation, x, x, 64, (aggregator,)))


PROGRAMS = {"mean": sage(), "directed sum": sage(FORWARD, "sum"), "gcn": gcn(hidden=64)}
PROGRAMS["square gcn"] = gcn(hidden=64, last=64, has_bias=False)


class Shop:
    """Replicas that get the same batches. Every buyer has about eight listings."""

    def __init__(self, program, *layouts):
        self.model, self.oracle = load_model(save_program(program)), ProgramOracle(program)
        self.replicas = [Replica(self.model, workers, 0, tuning) for workers, tuning in layouts]
        self.worker, self.random = self.replicas[0].workers[0], np.random.default_rng(0)
        self.set_features(EVERYONE)
        buyers = self.random.choice(BUYERS, 8 * len(BUYERS))
        self.write(Op.ADD_EDGE, buyers, self.random.choice(LISTINGS, len(buyers)))

    def write(self, *columns, **named):
        batch = check(Updates(*columns, **named), self.model.schema)
        self.oracle.apply(batch)
        for replica in self.replicas:
            replica.log.batches.append(batch)
            replica.run_until_quiet()

    def set_features(self, ids, scale=1.0):
        features = self.random.uniform(-scale, scale, (len(ids), WIDTH))
        self.write(Op.SET_FEATURES, ids, features=features)

    def is_right(self, ids):
        return not self.oracle.reference(ids).wrong(self.worker.read(ids)[1]).any()

    def have_the_same_bits(self):
        answers = set()
        for replica in self.replicas:
            dumps = [worker.embeddings()[1:] for worker in replica.workers]
            ids, rows = map(np.concatenate, zip(*dumps, strict=True))
            answers.add(rows[np.argsort(ids)].tobytes())
        return len(answers) == 1


@pytest.fixture
def paths(monkeypatch):
    """Counts the rare ones."""
    taken, subtract, run = Counter(), Differences.of, TransposedScan.run

    def subtracting(own, receivers, senders):
        rows = subtract(own, receivers, senders)
        taken["differences"] += np.count_nonzero(senders)
        taken["wide differences"] += np.count_nonzero(rows.have_high[senders != 0])
        return rows

    def scanning(own, *given):
        arcs = run(own, *given)
        taken["transposed"] += arcs
        taken["high halves"] += bool(arcs and own._high.with_room(16 * len(LISTINGS)).any())
        return arcs

    monkeypatch.setattr(Differences, "of", subtracting)
    monkeypatch.setattr(TransposedScan, "run", scanning)
    return taken


@pytest.mark.parametrize("name", PROGRAMS)
def test_differences_and_transposed_scans_give_the_bits_of_folds(monkeypatch, paths, name):
    monkeypatch.setattr(transposed_scan, "LARGEST_SUM", 1 << 34)  # as with millions of arcs
    shop = Shop(PROGRAMS[name], (1, FOLDS), (1, DELTAS), (1, SCANS), (2, DELTAS), (2, SCANS))
    shop.write(Op.ADD_EDGE, LISTINGS, LISTINGS // 2)  # between hubs, with a self loop
    shop.write(Op.ADD_EDGE, np.full(40, BUYERS[0]), np.full(40, 3), np.full(40, 9))
    for scale in (1.0, 1e4, 1e-3, 1.0):
        shop.set_features(np.append(BUYERS[::7], LISTINGS[:2]), scale)
        assert shop.is_right(EVERYONE)
        assert shop.have_the_same_bits()
    assert paths["wide differences"] and paths["transposed"] and paths["high halves"]
    assert paths["differences"] > paths["wide differences"] or name != "mean"


@pytest.mark.parametrize("tuning", [DELTAS, SCANS])
def test_terms_that_went_whole_into_the_lower_limb_leave_the_totals_of_any_others(tuning):
    shop = Shop(PROGRAMS["square gcn"], (1, tuning), (1, FOLDS))
    last = shop.worker.layers[-1]
    assert uncompiled(sums.may_add_whole)(last.inputs.weights.aggregation)
    slots = shop.worker.graph.slots_of_hubs(are_parts=False)
    for scale in (1e4, 1.0):
        shop.set_features(BUYERS[:50], scale)
        shop.write(Op.ADD_EDGE, BUYERS[:3].repeat(9), np.ones(27, int))
        before = [each[slots] for each in last.hubs.totals]
        last.hubs.rescan(last.inputs, slots)
        assert all(map(np.array_equal, before, (each[slots] for each in last.hubs.totals)))
        assert shop.have_the_same_bits()


def test_arcs_with_too_many_copies_are_left_to_an_ordinary_scan(paths):
    shop = Shop(PROGRAMS["mean"], (1, SCANS), (1, FOLDS))
    shop.write(
        Op.ADD_EDGE, np.full(100_000, BUYERS[0]), np.zeros(100_000, int), np.full(100_000, 9)
    )
    paths.clear()
    shop.set_features(BUYERS)
    assert not paths["transposed"]
    assert shop.have_the_same_bits()


def test_an_owner_may_have_more_deltas_than_it_sorts_at_once(monkeypatch):
    monkeypatch.setattr(differences, "SORTED_AT_ONCE", 0)
    shop, followers = Shop(PROGRAMS["mean"], (1, DELTAS), (1, SCANS)), np.arange(1000, 10_000)
    shop.write(Op.ADD_EDGE, followers.repeat(4), np.tile(LISTINGS[:4], len(followers)))
    before = total(shop.replicas[0], "deltas")
    shop.set_features(followers)
    assert total(shop.replicas[0], "deltas") - before > 2 * differences.RUN
    assert shop.have_the_same_bits()


def test_only_a_dear_update_is_left_to_readers():
    assert updates_on_reading(load_model(save_program(PROGRAMS["mean"])).layers[-1])
    assert not updates_on_reading(load_model(stand_in()).layers[-1])


def test_a_hub_is_computed_again_only_once_its_aggregates_or_its_own_row_have_changed():
    shop, lone, hub = Shop(PROGRAMS["mean"], (1, DELTAS)), np.array([10**6]), LISTINGS[:1]
    shop.write(Op.ADD_EDGE, np.arange(2000, 2100), np.full(100, 50))
    memo, apart = shop.worker.reader._memo, np.array([50])
    for change in (BUYERS, hub):
        assert shop.is_right(np.append(hub, apart))
        memo.rows[:] = 7
        shop.set_features(lone)
        assert (shop.worker.read(np.append(hub, apart))[1] == 7).all()
        shop.set_features(change)
        assert shop.is_right(hub)
        assert (shop.worker.read(apart)[1] == 7).all()
        memo.stamps[:] = 0


def test_an_audit_finds_and_repairs_a_published_aggregate():
    shop = Shop(PROGRAMS["mean"], (1, DELTAS))
    [slot] = shop.worker.graph.hub_slots.slots[shop.worker.graph.numbers_of(LISTINGS[:1])]
    shop.worker.layers[-1].hub_outputs.unpublished.rows.view(np.float64)[
        [2 * slot, 2 * slot + 1], 3
    ] += 1
    assert not shop.is_right(LISTINGS[:1])
    log = shop.replicas[0].log
    log.marks.append(Audit(len(log.batches) + 1, 0, 1))
    for _ in range(2):
        shop.set_features(np.array([10**6]))
    assert shop.worker.audits[-1].wrong_aggregators
    assert shop.is_right(LISTINGS)


def test_one_read_seldom_gets_a_short_list_cached_but_many_do():
    shop, short = Shop(PROGRAMS["mean"], (1, Tuning(cache=CacheTuning(10)))), np.arange(800, 1000)
    shop.write(Op.ADD_EDGE, np.tile(BUYERS[:40], len(short)), short.repeat(40))
    members, counts = shop.worker.layers[-1].cache.members, []
    for _ in range(60):
        shop.worker.read(short)
        shop.set_features(np.array([10**6]))
        counts.append(members.numbers.has(shop.worker.graph.numbers_of(short)).sum())
    assert counts[0] < len(short) / 5 < len(short) * 0.9 < counts[-1]


@pytest.mark.parametrize(("seed", "workers"), [(1, 1), (2, 1), (4, 2)])
def test_readers_between_kernels_see_only_published_aggregates(seed, workers):
    setup = replace(setup_for_readers(seed, PROGRAMS["mean"], workers), batches=10)
    assert run_with_readers(seed, setup)["reads between kernels"] > 0


def test_old_rows_that_went_straight_to_memory_are_still_the_published_ones():
    rows, vertices = VertexRows(np.zeros(512), Pool()), np.arange(1, 4000)
    rows.extend_to(len(vertices) + 1)
    rows.array[1:] = old = np.random.default_rng(0).random((len(vertices), 512))
    versions, new = rows.publish(), old + (vertices % 7 > 0)[:, np.newaxis]
    rows.settle()
    write = numba.njit(_nrt=False)(lambda a, b, c, d: scan.write_rows(a, b, c, d))
    for _ in range(2):  # which logs nothing more
        write(versions, 0, vertices, new := new * (1 + (vertices % 7 > 0))[:, np.newaxis])
    changed = vertices[vertices % 7 > 0]
    assert rows.changed[rows.changed > 0].tolist() == changed.tolist()
    assert len(changed) * 8 * 512 > graph_rows._CACHED_UNDO_BYTES
    assert np.array_equal(versions.undo[versions.slots[changed] - 1], old[changed - 1])
    assert np.array_equal(rows.array[1:], new)
