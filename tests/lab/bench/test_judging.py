"""Each thing that keeps a run from holding is planted in a good record, and must be found."""

import math

import numpy as np
import pytest

from graphtide_lab.checkers.replay import Checked
from graphtide_lab.faults.outages import Outage
from graphtide_lab.runners.bench import figures
from graphtide_lab.runners.bench.outcome import Measurements, conditions
from graphtide_lab.runners.bench.rated import RATED_WORKLOADS, find_rated_load
from graphtide_lab.runners.bench.records import NO_ROW, NOT_SAVED, READ, WRITE, Recording
from graphtide_lab.runners.bench.tally import tally
from graphtide_lab.workloads.choices import Blow, Victim, Workload
from graphtide_lab.workloads.marketplace import Marketplace
from graphtide_lab.workloads.scenario import Scenario

SCENARIO = Scenario(Workload.STEADY, Marketplace(1, 0), 1, 1_500, 40_000, 30, warm_up_seconds=0)
DUE = np.arange(1_500) / 50
RIGHT = Checked(positions=1, rows=100)


def record(lag_s=0.2):
    """Batch n is acknowledged after 10 ms with position n + 1, and shows after `lag_s`."""
    writes, reads = np.zeros(len(DUE), WRITE), np.zeros(len(DUE), READ)
    for table in (writes, reads):
        table["due"], table["began"], table["ended"] = DUE, DUE, DUE + 0.01
    writes["position"], writes["updates"] = np.arange(len(DUE)) + 1, 30
    reads["lowest"] = reads["lowest_unmarked"] = np.searchsorted(DUE + lag_s, DUE + 0.001)
    return Recording(writes, {}, reads, reads.copy(), {}, 0.0)


def unmet(recording, outage=None, replicas=1, live=RIGHT, final=RIGHT, audit_failures=0):
    recovery = outage and figures.recovery(SCENARIO, recording, outage)
    traffic = figures.traffic(SCENARIO, tally(SCENARIO, recording))
    found = Measurements(
        0, traffic, None, None, None, outage, recovery, live, final, 0, audit_failures
    )
    return {each.name for each in conditions(found, replicas) if not each.is_met}


def test_a_good_run_holds():
    assert unmet(record(lag_s=1.9)) == set()
    traffic = figures.traffic(SCENARIO, tally(SCENARIO, record()))
    assert (traffic.updates_per_second, traffic.ack.p99) == (1_500, 10)
    assert 210 <= traffic.send_to_visible.p50 <= 210 * 1.01


@pytest.mark.parametrize(
    ("table", "column", "rows", "value", "expected"),
    [
        ("writes", "position", 700, NOT_SAVED, {"refused writes"}),
        ("writes", "ended", slice(20), 0.7, {"acknowledgement p99, ms"}),
        ("reads", "ended", slice(20), 0.7, {"read p99, ms"}),
        ("reads", "failed", 700, True, {"failed reads"}),
        ("reads", "marked", 700, 1, {"reads with a stale row"}),
        ("reads", "backwards", 700, 1, {"rows whose position went backwards"}),
        ("reads", "lowest", 700, 599, {"reads with a stale row"}),
        ("reads", "lowest_unmarked", 700, 599, {"reads with an unmarked stale row"}),
        ("reads", "lowest_unmarked", 700, 600, set()),  # all that was acknowledged 2 s before
    ],
)
def test_a_planted_flaw_is_found(table, column, rows, value, expected):
    recording = record()
    getattr(recording, table)[column][rows] = value
    assert unmet(recording) == expected


def test_failed_and_stale_reads_count_against_the_fresh_share_and_probes_do_not():
    recording = record()
    recording.reads["marked"][:100] = recording.reads["failed"][50:150] = 1
    recording.probes["marked"] = 1
    assert figures.traffic(SCENARIO, tally(SCENARIO, recording)).fresh_share == 0.9


def test_answers_must_be_checked_and_found_right():
    wrong = Checked(positions=1, rows=100, wrong=1)
    assert unmet(record(), live=wrong) == {"wrong rows in live samples"}
    assert unmet(record(), final=wrong) == {"wrong rows once quiet"}
    assert unmet(record(), audit_failures=1) == {"audits that failed"}
    assert unmet(record(), live=Checked()) == {"checks not made"}
    assert unmet(record(), final=Checked()) == {"checks not made"}


def test_latency_counts_from_when_a_read_was_due():
    recording = record()
    recording.reads["began"] += 0.05
    recording.reads["ended"] += 0.05
    assert unmet(recording) == {"read p99, ms"}


def test_a_growing_lag_is_found_before_anything_is_stale():
    assert unmet(record(lag_s=0.2 + DUE / 30)) == {"growth of the lag, s"}


@pytest.mark.parametrize(("fresh_at", "found_s"), [(12, 2), (25, 15), (30, math.inf)])
def test_recovery_is_timed_from_the_start_of_the_replacement(fresh_at, found_s):
    recording, outage = record(), Outage(Victim.WORKER, Blow.KILL, "worker-0", [], 5, 10)
    for column, value in (("marked", 1), ("lowest", 0), ("lowest_unmarked", NO_ROW)):
        recording.reads[column][5 * 50 : fresh_at * 50] = value
    assert figures.recovery(SCENARIO, recording, outage).fresh_again_s == pytest.approx(
        found_s, 0.01
    )
    assert unmet(recording, outage) == (set() if found_s < 10 else {"fresh again after, s"})
    assert unmet(recording, outage, replicas=2) == {"reads with a stale row"}


def test_a_pause_in_acknowledgements_is_timed():
    recording, outage = record(), Outage(Victim.SEQUENCER, Blow.KILL, "log-0", [], 5, 10)
    recording.writes["ended"][5 * 50 : 8 * 50] = 8.0
    assert figures.recovery(SCENARIO, recording, outage).longest_without_ack_s == 3
    assert unmet(recording, outage) == {"writes acknowledged again after, s"}


def test_writes_that_are_never_acknowledged_again_are_found():
    recording, outage = record(), Outage(Victim.SEQUENCER, Blow.KILL, "log-0", [], 5, 10)
    recording.writes["position"][5 * 50 :] = NOT_SAVED
    assert unmet(recording, outage) == {
        "writes acknowledged again after, s",
        "not recovered by the end",
    }


def test_rows_that_stay_stale_after_a_fault_of_the_log_are_found():
    recording, outage = record(), Outage(Victim.SEQUENCER, Blow.KILL, "log-0", [], 5, 10)
    recording.reads["marked"][5 * 50 :] = 1
    assert unmet(recording, outage) == {"not recovered by the end"}


@pytest.mark.parametrize("worst", RATED_WORKLOADS)
@pytest.mark.parametrize("limit", [500, 7_000, 300_000])
def test_the_rated_load_is_that_of_the_worst_workload(worst, limit):
    def holds(workload, rate):
        return rate <= (limit if workload is worst else 1_000_000)

    rating = find_rated_load(holds, guess=20_000, lowest=1_000)
    assert rating.worst is worst
    assert limit / 1.11 <= rating.updates_per_second <= limit or limit < 1_000
    assert (rating.updates_per_second == 0) == (limit < 1_000)
