"""How new features for a giant are judged, on made-up records."""

from dataclasses import replace

import numpy as np
import pytest

from graphtide_lab.runners.bench import figures
from graphtide_lab.runners.bench.giants import giant_changes
from graphtide_lab.runners.bench.records import NO_ROW, READ, WRITE, Recording
from graphtide_lab.runners.bench.tally import tally
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.marketplace import Marketplace
from graphtide_lab.workloads.scenario import Scenario


def judged(shares, marked_until_s=9.0, is_marked=True, copies=1):
    """A celebrity's batch is due at 2 s and saved at 6. Reads then stand still for 2.4 s."""
    market, changes_at = Marketplace(shares, 0), (2.0,)
    scenario = Scenario(
        Workload.STEADY, market, 1, 1, 1, 12, 0, celebrity_changes_at=changes_at, is_large=True
    )
    scenario, times = replace(scenario, copies=copies), np.arange(0, 12, 0.25)
    writes = [(0, n, 1, at, at, at + 0.01, 10 * n + 1) for n, at in enumerate(times)]
    writes.append((scenario.writers, 0, 1, 2.0, 2.0, 6.0, 240))
    reads = []
    for at in np.arange(0.1, 12, 0.1).round(1):
        position = 231 if 6 <= at < 8.4 else 10 * int(at * 4) + 1
        marked = is_marked and 8 <= at <= marked_until_s
        reads.append(
            (at, at, at, 7, False, 7 * marked, 0, position, NO_ROW if marked else position)
        )
    recording = Recording(np.array(writes, WRITE), {}, *[np.array(reads, READ)] * 2, {}, 0)
    [change] = giant_changes(scenario, recording)
    return change, figures.traffic(scenario, tally(scenario, recording))


def test_a_very_large_vertex_has_its_own_limits_and_both_figures_are_reported():
    change, traffic = judged(1000)
    assert (change.arcs, change.ack_s, change.worst_lag_s) == (25_000_000, 4, 2.4)
    assert (change.marked_rows, traffic.marked_rows) == (2 * 11 * 7, 2 * 11 * 7)
    assert (traffic.stale_reads, traffic.ack.max) == (0, pytest.approx(10))
    assert traffic.fresh_share < 0.95


def test_marks_after_three_seconds_count():
    assert judged(1000, marked_until_s=9.2)[1].stale_reads == 2 * 2


def test_no_mark_is_excused_on_the_paired_rig():
    assert judged(1000, copies=2)[1].stale_reads == 2 * 11


def test_a_stale_row_with_no_mark_is_never_excused():
    traffic = judged(1000, is_marked=False)[1]
    assert traffic.stale_reads == traffic.silently_stale_reads == 2 * 3


def test_a_smaller_giant_may_wait_but_mark_nothing():
    change, traffic = judged(250)
    assert (change.is_giant, change.may_mark) == (True, False)
    assert (traffic.stale_reads, traffic.ack.max) == (2 * 11, pytest.approx(10))


def test_a_celebrity_that_is_no_giant_has_the_usual_limits():
    assert judged(8)[1].ack.max == 4000
