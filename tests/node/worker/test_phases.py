"""The timer of a window's phases: on the kernel's own counts, and on a clock that we move."""

import hashlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from graphtide.dataflow.counters import Counters
from graphtide.metadata.worker_totals import Traffic
from graphtide.node.worker import phases
from graphtide.node.worker.phases import PhaseTimer


def compute(cpu_s):
    """Mostly without the interpreter lock, so that two threads compete for the core itself."""
    block, until_s = bytes(1 << 24), time.thread_time() + cpu_s
    while time.thread_time() < until_s:
        hashlib.sha256(block)


def test_threads_that_share_a_core_are_seen_to_run_and_to_wait_for_it():
    one_cpu = 0, [min(os.sched_getaffinity(0))]
    pools = [ThreadPoolExecutor(1, "", os.sched_setaffinity, one_cpu) for _ in range(2)]
    with pools[0], pools[1]:
        native_ids = [pool.submit(threading.get_native_id).result() for pool in pools]
        timer = PhaseTimer(native_ids, Traffic(), Counters())
        timer.begin("layer 1")
        for work in [pool.submit(compute, 0.1) for pool in pools]:
            work.result()
        timer.begin("publish")
        compute(0.1)  # on a thread that is not the dataflow's
        timer.end_window(1)
    totals = timer.record().totals
    assert totals["layer 1"].wall_s >= 0.2
    assert totals["layer 1"].cpu_s >= 0.2 > 4 * totals["publish"].cpu_s
    assert totals["layer 1"].core_wait_s > 0.05


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=0.0)
    clock.monotonic = clock.time = lambda: clock.now_s
    monkeypatch.setattr(phases, "time", clock)
    monkeypatch.setattr(phases.threads, "stolen_s", lambda: clock.now_s / 10)
    return clock


def run_windows(timer, clock, *lengths_s):
    for length_s in lengths_s:
        timer.begin("layer 1")
        clock.now_s += length_s
        timer.end_window(7)


def test_a_phase_has_the_rows_that_were_gathered_in_it(clock):
    counters = Counters(arcs_scanned=1_000)
    timer = PhaseTimer([], Traffic(), counters)
    timer.begin("layer 1")
    counters.arcs_scanned, counters.cells_searched = 1_030, 12
    timer.begin("publish")
    timer.end_window(1)
    totals = timer.record().totals
    assert (totals["layer 1"].gathered_rows, totals["publish"].gathered_rows) == (42, 0)


def test_a_phase_that_comes_twice_is_added_up_and_has_its_own_waits(clock):
    traffic = Traffic()
    timer = PhaseTimer([], traffic, Counters())
    for phase, waited_s in ("route", 0.25), ("apply", 0), ("route", 0.5):
        timer.begin(phase)
        clock.now_s += 0.5
        traffic.waited_s += waited_s
    assert (timer.record().current, timer.record().current_s) == ("route", 0.5)
    timer.end_window(1)
    [window] = timer.record().recent
    assert (window.wall_s, window.own_s, window.stolen_s) == (1.5, 0.75, 0.15)
    assert (window.phases["route"].wall_s, window.phases["apply"].peer_wait_s) == (1, 0)


def test_the_longest_window_of_each_recent_second_is_kept(clock):
    timer = PhaseTimer([], Traffic(), Counters())
    run_windows(timer, clock, 0.125, *[0.125, 0.5, 0.125, 0.25] * 20)
    assert [each.wall_s for each in timer.record().recent][:-1] == [0.5] * (
        phases.RECENT_SECONDS - 1
    )
    assert timer.record().totals["layer 1"].wall_s == 20.125


def test_a_slow_window_is_logged_until_such_windows_are_usual(clock, caplog):
    timer = PhaseTimer([], Traffic(), Counters())
    run_windows(timer, clock, *[0.1] * 100, 0.9, *[0.1] * 100)
    assert not caplog.messages
    run_windows(timer, clock, *[3] * 20)
    assert len(caplog.messages) == timer.record().slow_count == 3
    assert "position 7 took 3.00 s, and the host stole 0.3" in caplog.messages[0]
    assert "layer 1 3.00 (ran 0.00" in caplog.messages[0]


def test_every_recent_window_is_traced_with_its_time_for_sending(clock):
    timer = PhaseTimer([], traffic := Traffic(), Counters())
    for position in range(1, 9):
        timer.begin("route")
        clock.now_s += 2
        traffic.moving_s += 0.25
        timer.end_window(position)
    assert [each.position for each in timer.traces()] == [4, 5, 6, 7, 8]
    assert timer.traces()[-1].phases_us["route"] == [2_000_000, 0, 0, 0, 250_000]
