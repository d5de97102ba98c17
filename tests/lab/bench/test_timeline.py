"""The timeline of a worker's threads, and the table that is made of it."""

import time

import numpy as np

from graphtide.dataflow.counters import Counters
from graphtide.kernels.atomics import peek
from graphtide.kernels.compiling import kernel
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.metadata.worker_totals import Traffic
from graphtide.node.worker.phases import PhaseTimer
from graphtide_lab.runners.bench.time_table import time_table
from graphtide_lab.runners.bench.timeline import (
    VARIABLE,
    Call,
    Phase,
    Window,
    read_timeline,
    recording_if_asked,
)


@kernel
def _meet(work: Work, arrived):
    """Each of two threads waits for the other."""
    for some in claims(work):
        arrived[some.start] = 1
        for _ in range(1 << 35):
            if peek(arrived, 1 - some.start):
                break


def test_each_threads_turn_lies_within_its_call_and_its_phase(tmp_path, monkeypatch):
    monkeypatch.setenv(VARIABLE, str(tmp_path / "timeline"))
    Pool().share(2, 1, _meet, np.ones(2, np.int64))  # a helper would leave while it compiles
    with recording_if_asked():
        timer, pool = PhaseTimer([], Traffic(), Counters()), Pool(2)
        timer.begin("apply")
        pool.share(2, 1, _meet, np.zeros(2, np.int64))
        pool.map(2, 1, lambda _: time.sleep(0.01))
        timer.end_window(7)
    [window] = read_timeline(tmp_path / "timeline")
    phase = window.phases[-1]
    assert (window.position, window.cores, phase.name) == (7, 2, "apply")
    assert [call.name for call in phase.calls] == ["_meet", "tasks in Python"]
    assert len(phase.calls[0].turns_s) == 2
    for call in phase.calls:
        for joined_s, left_s in call.turns_s:
            times_s = [phase.began_s, call.began_s, joined_s, left_s, call.ended_s, phase.ended_s]
            assert times_s == sorted(times_s)


def test_the_table_tells_the_tail_from_work_and_from_time_on_one_thread():
    turns_s = [(0, 0.004)] * 5 + [(0, 0.008)] * 4 + [(0, 0.020)]
    calls = [Call("shared", 0, 0.020, turns_s), Call("alone", 0.020, 0.021, [(0.020, 0.021)])]
    window = Window(10, 1, 0, [Phase("apply", 0, 0.022, 0.005, calls)])
    assert "| apply | 6.0 | 10.0 | 22.0 | 61% | 5% | 0% | 19% | 20% |" in time_table([window])
