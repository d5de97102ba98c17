"""The sliced oracle and the checks made with it, on teams of threads, against the large oracle."""

import json
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import pytest

from graphtide import Op
from graphtide.model.files import stand_in
from graphtide_lab.checkers.fleet_sample import Evidence, check, gather_evidence
from graphtide_lab.checkers.large_oracle import LargeOracle
from graphtide_lab.checkers.sliced_oracle import SlicedOracle
from graphtide_lab.runners.bench.records import NOT_SAVED, WRITE, Recording, Rows, select_rows
from graphtide_lab.runners.fleet.checking import check_runs, keep_evidence, unbroken_runs
from graphtide_lab.runners.fleet.team import TeamBroken, assembled
from graphtide_lab.workloads.changes import edge_changes, vertex_changes
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.marketplace import Marketplace
from graphtide_lab.workloads.scenario import Scenario
from graphtide_lab.workloads.writers import open_stream
from tests.log.rig import free_ports

MARKET = Marketplace(shares=3, seed=3, scale=0.002)


def in_a_team(size, work, password=lambda _: b""):
    """What `work(team)` returns on the first member."""
    addresses = [("127.0.0.1", port) for port in free_ports(size)]

    def member(index):
        with assembled(addresses, index, password(index)) as team:
            return work(team)

    with ThreadPoolExecutor(size) as pool:
        return list(pool.map(member, range(size)))[0]  # noqa: RUF015  (any member may raise)


def loaded_oracle(market, numbers):
    large = LargeOracle(stand_in(), numbers)
    for share, own in enumerate(np.split(np.arange(market.vertices, dtype="i4"), market.shares)):
        large.apply(vertex_changes(Op.SET_FEATURES, own, market.features(share)))
        large.apply(edge_changes(Op.ADD_EDGE, market.edges(share)))
    return large


class History:
    """A run whose batches were overtaken and refused, with the large oracle's answers."""

    def __init__(self, workload, earlier=None):
        self.scenario = Scenario(workload, MARKET, 2, 4_500, 0, 2, warm_up_seconds=0)
        if earlier:
            newcomers = earlier.scenario.numbers - MARKET.vertices
            self.scenario = replace(self.scenario, newcomers=newcomers)
        self.large = earlier.large if earlier else loaded_oracle(MARKET, 10_000)
        streams, random = (
            [open_stream(self.scenario, w) for w in range(3)],
            np.random.default_rng(1),
        )
        made = [(tick, w, streams[w].batch(tick)) for tick in range(100) for w in range(3)]
        made.sort(key=lambda batch: batch[0] + random.uniform(0, 8))
        self.writes, self.samples = np.zeros(len(made), WRITE), {}
        for row, (tick, writer, changes) in enumerate(made):
            position = NOT_SAVED if row % 10 == 3 else row + 1
            self.writes[row] = (writer, tick, len(changes.op), 0, 0, 0, position)
            if position != NOT_SAVED:
                self.large.apply(changes)
            if row in (40, 250):
                everyone = np.arange(self.scenario.numbers, dtype=np.int32)
                self.samples[1 if row == 40 else 7] = self.read(everyone, position)

    def read(self, numbers, position):
        answers = self.large.embeddings(numbers).astype(np.float32)
        return Rows(numbers, np.full(len(numbers), position), answers)

    def evidence(self, size, read=None):
        def work(team):
            return gather_evidence(team, self.scenario, self._recording(team), read or self.read)

        return in_a_team(size, work)

    def _recording(self, team):
        writers, own = team.part_of(3), slice(team.index, None, team.size)
        writes = self.writes[np.isin(self.writes["writer"], writers)]
        samples = {moment: select_rows(rows, own) for moment, rows in self.samples.items()}
        return Recording(writes, dict.fromkeys(writers, range(100)), None, None, samples, 0)


def checked(size, *runs):
    def work(team):
        oracle = SlicedOracle(team, stand_in(), MARKET, runs[-1].scenario.numbers)
        return [check(team, oracle, evidence) for evidence in runs]

    return in_a_team(size, work)


@pytest.mark.slow
@pytest.mark.parametrize("size", [1, 4, 6])
def test_every_vertex_agrees_with_the_large_oracle(size):
    market = Marketplace(shares=50, seed=0, scale=0.0005)
    numbers = np.arange(market.vertices + 10, dtype=np.int32)[::-1]

    def work(team):
        oracle = SlicedOracle(team, stand_in(), market, len(numbers))
        return oracle.embeddings(numbers)

    expected = loaded_oracle(market, len(numbers)).embeddings(numbers)
    np.testing.assert_allclose(in_a_team(size, work), expected, rtol=0, atol=1e-12)


@pytest.mark.slow
def test_right_answers_pass_in_one_run_after_another_with_a_machine_fewer():
    history, runs = None, []
    for workload in Workload.FLASH_SALE, Workload.PURGE, Workload.CELEBRITY:
        history = History(workload, history)
        runs.append(history.evidence(3))
    for live, final in checked(2, *runs):
        assert (live.positions, live.wrong, final.positions, final.wrong) == (2, 0, 1, 0)
        assert min(live.rows / 2, final.rows) > 1_000


@pytest.mark.slow
def test_wrong_answers_are_found(tmp_path):
    history = History(Workload.STEADY)
    history.samples[1].positions[:] -= 1

    def read_with_a_wrong_celebrity(numbers, position):
        rows = history.read(numbers, position)
        rows.embeddings[numbers == 6, 5] += 2e-5
        return rows

    evidence = history.evidence(2, read_with_a_wrong_celebrity)
    keep_evidence(tmp_path, evidence, tmp_path / "run" / "machine.summary")
    assert not check_runs(tmp_path, [("127.0.0.1", *free_ports(1))], 0, print)
    found = json.loads((tmp_path / "run" / "machine.checks").read_text())
    assert found["live"]["wrong"] > 0
    assert found["final"]["wrong"] > 0


@pytest.mark.slow
def test_a_quiet_sample_that_one_machine_could_not_read_counts_as_not_checked():
    history = History(Workload.STEADY)
    evidence = history.evidence(2, lambda ns, at: None if 0 in ns[:1] else history.read(ns, at))
    [(live, final)] = checked(1, evidence)
    assert (live.positions, final.rows) == (2, 0)


@pytest.mark.slow
def test_a_run_that_was_cut_short_has_its_first_samples_checked():
    history = History(Workload.STEADY)
    history.samples = {0: history.samples[1]}
    [(live, _)] = checked(1, history.evidence(2))
    assert (live.positions, live.wrong) == (1, 0)


def test_no_run_is_checked_after_one_that_left_no_evidence(tmp_path):
    scenarios = [Scenario(Workload.STEADY, MARKET, 2, 1, 1)]
    for _ in range(3):
        scenarios.append(replace(scenarios[0], newcomers=scenarios[-1].numbers - MARKET.vertices))
    for scenario in *scenarios[:2], scenarios[3]:
        keep_evidence(tmp_path, Evidence(scenario, None, [], None), tmp_path)
    assert [each.evidence.scenario for each in unbroken_runs(tmp_path)] == scenarios[:2]


def test_machines_that_disagree_about_the_run_do_not_start():
    with pytest.raises(TeamBroken, match="other options"):
        in_a_team(2, lambda team: team.wait_for_all(), password=lambda index: bytes([index]))
