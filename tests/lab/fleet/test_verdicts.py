"""Which runs are made when the load is stepped up, and how long runs and overloads are judged."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from graphtide_lab.runners.bench.figures import traffic
from graphtide_lab.runners.bench.histogram import Histogram
from graphtide_lab.runners.bench.tally import Tally
from graphtide_lab.runners.fleet.outcome import brief_verdict, merge
from graphtide_lab.runners.fleet.steps import step_up
from graphtide_lab.runners.fleet.summary import Machine, Summary, merged
from graphtide_lab.runners.fleet.workers import WorkerRun
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.marketplace import Marketplace
from graphtide_lab.workloads.scenario import Scenario

MARKET = Marketplace(2, seed=0)


@pytest.mark.parametrize(
    ("fractions", "most_in_a_trial", "most_in_a_run", "trials", "runs"),
    [
        ([4, 1, 2], 9, 9, [1, 2, 4], [4]),
        ([1, 2, 4, 8], 2, 1, [1, 2, 4], [2, 1]),
        ([1, 2], 0, 0, [1], [1]),
        ([1], 9, 9, [], [1]),
    ],
)
def test_trials_rise_and_then_runs_fall(fractions, most_in_a_trial, most_in_a_run, trials, runs):
    made = []

    def holds(fraction, is_trial):
        made.append((fraction, is_trial))
        return fraction <= (most_in_a_trial if is_trial else most_in_a_run)

    step_up(fractions, holds)
    assert made == [(each, True) for each in trials] + [(each, False) for each in runs]


def summary_of(scenario, stale=(), machine=0, team_size=1, workers=()):
    quick = Histogram.of(np.array([0.01]))
    tallies = [
        Tally(1, 1, 1, 1, 0, 0, int(second in stale), 0, 0, 0, *[quick] * 5)
        for second in range(int(scenario.total_seconds))
    ]
    return Summary(
        scenario, [Machine(machine)], team_size, 0.0, tallies, 0.0, workers=list(workers)
    )


def conditions(folder, workload, seconds, recovery_seconds=0, **particulars):
    scenario = Scenario(workload, MARKET, 3, 1, 1, seconds, recovery_seconds=recovery_seconds)
    summary = summary_of(scenario, **particulars)
    (folder / f"{summary.machines[0].index}.summary").write_bytes(msgspec.msgpack.encode(summary))
    return {each.name: each for each in merge([folder]).conditions}


def test_a_run_that_lost_a_load_machine_is_reported_and_does_not_hold(tmp_path):
    for machine, missing in (2, 2), (0, 1):
        found = conditions(tmp_path, Workload.STEADY, 9, stale=[4], machine=machine, team_size=3)
        assert found["load machines not heard from"].found == missing
    assert found["reads with a stale row"].found == 2


def test_a_run_that_was_cut_short_has_its_shortest_length_and_all_its_harm():
    planned = Scenario(Workload.STEADY, MARKET, 3, 1, 1)
    parts = [summary_of(planned, [25], machine, 2) for machine in range(2)]
    for part, seconds in zip(parts, (23, 20), strict=True):
        part.scenario = replace(planned, seconds=seconds)
    whole = merged(parts)
    found = traffic(whole.scenario, whole.tallies)
    assert (whole.scenario.seconds, found.updates_per_second, found.stale_reads) == (20, 2, 2)


def test_the_brief_verdict_tells_a_crowded_load_machine_from_the_others():
    run = summary_of(Scenario(Workload.STEADY, MARKET, 3, 1, 1))
    run.machines = [Machine(0, 150, 60, 14), Machine(1, 900, 400, 300), Machine(2, 140, 70, 15)]
    assert "acks 150, of reads 70 ms; latest reads: part 1 by 300 ms," in brief_verdict(run)


@pytest.mark.parametrize(
    ("stale", "words"),
    [
        ((), "MEETS the limits"),
        ((2, *range(10, 25), 40), "reads fresh again: after 15 s"),
        (range(50, 63), "reads fresh again: not within 13 s"),
        ((29, 30, 41, 42), "celebrities' changes: 2 reads marked"),
    ],
)
def test_the_brief_verdict_tells_of_events(stale, words):
    scenario = Scenario(Workload.STEADY, MARKET, 3, 1, 1, celebrity_changes_at=(30, 32))
    verdict = brief_verdict(summary_of(scenario, stale))
    assert words in verdict
    assert verdict.startswith("MISSES reads with a stale row") == bool(stale)


@pytest.mark.parametrize(("last_stale", "is_met"), [(92, True), (93, False)])
def test_reads_must_be_fresh_within_30_seconds_of_an_overload(tmp_path, last_stale, is_met):
    found = conditions(tmp_path, Workload.OVERLOAD, 60, 40, stale=(20, last_stale))
    assert found["fresh again after, s"].is_met == is_met


def test_a_full_run_needs_an_audit_and_a_snapshot_on_every_worker(tmp_path):
    def lacking(*counts):
        workers = [WorkerRun("w", "h", 1, *each, 0, 0, 0.0, {}) for each in counts]
        found = conditions(tmp_path, Workload.STEADY, 180, workers=workers)
        return found["workers with no audit or no snapshot"].found

    assert lacking((9, 1), (9, 2), (1, 1)) == 0
    assert lacking((9, 1), (9, 0), (0, 1)) == 2
    assert lacking((9, 1), (9, 1)) == 1


@pytest.mark.parametrize(
    ("seconds", "audited", "saved", "lacking"),
    [
        *((180, 48, 0, 0), (180, 47, 0, 1), (600, 48, 0, 3), (600, 48, 3, 0)),
        *((900, 48, 23, 1), (900, 24, 24, 24)),
    ],
)
def test_two_large_replicas_need_every_audit_and_the_snapshots_whose_turn_came(
    seconds, audited, saved, lacking
):
    scenario = replace(Scenario(Workload.STEADY, MARKET, 24, 1, 1), seconds=seconds)
    workers = [WorkerRun("w", "h", 1, n < audited, n < saved, 0, 0, 0.0, {}) for n in range(48)]
    assert f"; {lacking} workers lack" in brief_verdict(summary_of(scenario, workers=workers))
