"""The large and the sliced oracle, and the replay that drives them, against the plain oracle."""

import numpy as np
import pytest

from graphtide import Keep, Op
from graphtide.model.files import stand_in
from graphtide_lab.checkers.large_oracle import LargeOracle
from graphtide_lab.checkers.latest_oracle import LatestOracle
from graphtide_lab.checkers.oracle import Oracle
from graphtide_lab.checkers.replay import check_samples, replaying
from graphtide_lab.runners.bench.records import NOT_SAVED, WRITE, Rows
from graphtide_lab.workloads.changes import Changes, edge_changes, vertex_changes
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.marketplace import Marketplace
from graphtide_lab.workloads.scenario import Scenario
from graphtide_lab.workloads.writers import open_stream


@pytest.mark.slow
@pytest.mark.parametrize(("width", "depth", "latest"), [(16, 2, 0), (3, 3, 0), (3, 2, 100)])
def test_the_large_oracle_agrees_with_the_plain_one(width, depth, latest):
    """Loops, doubled edges, removals of nothing, and lists that outgrow their rows."""
    market = Marketplace(1, 0, width, has_times=latest > 0)
    model = stand_in(width, depth=depth, keep=Keep(latest=latest) if latest else None)
    random, numbers = np.random.default_rng(0), np.arange(400, dtype=np.int32)
    large = LatestOracle(model, market.ids(numbers), latest) if latest else LargeOracle(model, 400)
    plain = Oracle(model)
    for time in (3, -1, 3, 7, 0):
        op = random.choice(4, 3_000, p=[0.6, 0.3, 0.098, 0.002]).astype(np.uint8)
        src, dst = (random.integers(20, size=(2, 3_000)) ** 2).astype(np.int32)
        features = random.standard_normal(((op == 2).sum(), width), np.float32)
        changes = Changes(op, src, dst, random.integers(3, size=3_000, dtype=np.uint8), features)
        plain.apply(changes.as_updates(market, time))
        large.apply(changes, np.full(3_000, time, np.int32))
        expected = plain.embeddings(market.ids(numbers))
        np.testing.assert_allclose(large.embeddings(numbers), expected, rtol=0, atol=1e-12)


class History:
    """Batches that were skipped, refused and overtaken, with the plain oracle's answers."""

    def __init__(self, workload, is_large):
        self.market = Marketplace(
            shares=20 if is_large else 2, seed=3, scale=0.0004 if is_large else 0.004
        )
        self.scenario = Scenario(workload, self.market, 2, 3_000, 0, 2, 0, is_large=is_large)
        self.ticks = {0: list(range(100)), 1: list(range(0, 100, 2))}
        random, plain = np.random.default_rng(1), self._loaded_oracle()
        made = []
        for writer, ticks in self.ticks.items():
            stream = open_stream(self.scenario, writer)
            made += [(tick, writer, nth, stream.batch(tick)) for nth, tick in enumerate(ticks)]
        made.sort(key=lambda batch: batch[0] + random.uniform(0, 8))

        self.writes, self.samples = np.zeros(len(made), WRITE), []
        numbers = np.arange(self.scenario.numbers, dtype=np.int32)
        for row, (_, writer, nth, changes) in enumerate(made):
            position = NOT_SAVED if row % 10 == 3 else 2 * row + 1
            self.writes[row] = (writer, nth, len(changes.op), 0, 0, 0, position)
            if position != NOT_SAVED:
                plain.apply(changes.as_updates(self.market))
            if row in (40, 149):
                answers = plain.embeddings(self.market.ids(numbers)).astype(np.float32)
                self.samples.append(Rows(numbers, np.full(len(numbers), position), answers))

    def check(self):
        with replaying(self.scenario, stand_in(), self.writes, self.ticks) as replay:
            return check_samples(replay, self.samples)

    def _loaded_oracle(self):
        plain, market = Oracle(stand_in()), self.market
        for share, numbers in enumerate(np.split(np.arange(market.vertices), market.shares)):
            features = vertex_changes(Op.SET_FEATURES, numbers, market.features(share))
            plain.apply(features.as_updates(market))
            plain.apply(edge_changes(Op.ADD_EDGE, market.edges(share)).as_updates(market))
        return plain


on_both_rigs = pytest.mark.parametrize("is_large", [False, True], ids=["standard", "large"])


@pytest.mark.slow
@on_both_rigs
@pytest.mark.parametrize("workload", [Workload.CELEBRITY, Workload.FLASH_SALE, Workload.PURGE])
def test_right_answers_pass(workload, is_large, monkeypatch):
    monkeypatch.setattr("graphtide_lab.checkers.graph_slice._UPDATES_AT_ONCE", 500)
    monkeypatch.setattr("graphtide_lab.checkers.replay._BATCHES_AT_ONCE", 7)
    history = History(workload, is_large)
    checked = history.check()
    assert (checked.positions, checked.wrong) == (2, 0)
    assert checked.rows == 2 * history.scenario.numbers


@pytest.mark.slow
@on_both_rigs
def test_one_wrong_number_in_a_row_is_found(is_large):
    history = History(Workload.STEADY, is_large)
    history.samples[0].embeddings[77, 5] += 2e-5
    history.samples[1].embeddings[3, 0] = np.nan
    assert history.check().wrong == 2


@pytest.mark.slow
@on_both_rigs
def test_rows_tagged_one_batch_early_are_found(is_large):
    history = History(Workload.STEADY, is_large)
    history.samples[0].positions[:] -= 1
    assert history.check().wrong > 0


@pytest.mark.slow
def test_a_thinned_sample_keeps_a_wrong_celebrity(monkeypatch):
    monkeypatch.setattr("graphtide_lab.checkers.replay.SAMPLED_ROWS", 10)
    history = History(Workload.STEADY, is_large=True)
    history.samples[1].embeddings[6, 0] += 2e-5
    checked = history.check()
    assert (checked.rows, checked.wrong) == (2 * (15 + 10), 1)


@pytest.mark.slow
def test_a_batch_that_was_acknowledged_and_lost_is_found():
    history = History(Workload.STEADY, is_large=True)
    history.writes["position"][23] = 2 * 23 + 1  # the answers were given without it
    assert history.check().wrong > 0
