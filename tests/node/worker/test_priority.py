import asyncio
import os
import subprocess
import sys
import threading
import time
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from graphtide.node.exchange.link import LinkBroken
from graphtide.node.worker import driver, priority, process
from graphtide.node.worker.priority import CpuTimes, DataflowThread, is_starved

PATIENCE_S = 60


@pytest.mark.parametrize(
    ("ran", "waited", "reads", "expected"),
    [
        (0.08, 0.92, 0.15, True),  # beside a busy program
        (0.10, 0.90, 0.85, False),  # behind its own reads
        (0.33, 0.67, 0.00, False),  # three workers on a core
        (0.01, 0.10, 0.00, False),  # with next to nothing to do
    ],
)
def test_only_other_programs_starve_a_dataflow_that_has_work(ran, waited, reads, expected):
    before = CpuTimes(clock=100, ran=50, waited=5, process_ran=70)
    assert is_starved(before, CpuTimes(101, 50 + ran, 5 + waited, 70 + ran + reads)) is expected


@pytest.mark.parametrize(("waited", "still_insists"), [(0.5, True), (0.1, False)])
def test_normal_priority_lasts_for_as_long_as_other_programs_keep_the_cores_busy(
    waited, still_insists, monkeypatch
):
    def pass_a_second(ran, waited):
        usage.append(CpuTimes(*map(sum, zip(usage[-1], (1, ran, waited, ran), strict=True))))
        return thread.step(threading.current_thread) is not threading.current_thread()

    usage = [CpuTimes(0, 0, 0, 0)]
    monkeypatch.setattr(priority, "time", Mock(monotonic=lambda: usage[-1].clock, process_time=int))
    monkeypatch.setattr(DataflowThread, "_usage", lambda *_: usage[-1])
    thread = DataflowThread()
    assert pass_a_second(0.1, 0.9)
    insists = [pass_a_second(0.5, waited) for _ in range(200)]
    assert insists == [True] * 59 + [still_insists] * 141


@pytest.mark.parametrize(
    ("busy_from", "insists"), [(0, [True] * 3), (2, [False, False, True]), (9, [False] * 3)]
)
def test_a_new_worker_joins_and_replays_at_normal_priority_on_busy_cores(
    busy_from, insists, monkeypatch
):
    def pass_a_second(*_):
        is_normal = "insisting" in threading.current_thread().name
        ran = 1 if len(seen) < busy_from else 0.5 if is_normal else 0.1
        seen.append(is_normal)
        usage.append(CpuTimes(*map(sum, zip(usage[-1], (1, ran, 1 - ran, ran), strict=True))))
        if len(seen) > len(insists):
            raise LinkBroken
        return iter(())

    usage, seen = [CpuTimes(0, 0, 0, 0)], []
    monkeypatch.setattr(priority, "time", Mock(monotonic=lambda: usage[-1].clock, process_time=int))
    monkeypatch.setattr(DataflowThread, "_usage", lambda *_: usage[-1])
    monkeypatch.setattr(priority.threads, "spin", pass_a_second)
    monkeypatch.setattr(driver, "PhaseTimer", Mock())
    worker = Mock(join=pass_a_second, window=pass_a_second)
    with pytest.raises(LinkBroken):
        asyncio.run(driver.Driver(worker, Mock(), DataflowThread(), Mock(), Mock()).run(Mock()))
    assert seen == [True, *insists]  # the first is the trial


def test_one_that_always_insists_does_not_go_back_on_quiet_cores(monkeypatch):
    monkeypatch.setattr(priority, "LOOK_EVERY_S", 0)
    monkeypatch.setattr(priority, "INSIST_FOR_S", 0)
    (thread := DataflowThread()).always_insist()
    for starves in (False, True, False):
        monkeypatch.setattr(priority, "is_starved", Mock(return_value=starves))
        assert thread.step(threading.current_thread) is not threading.current_thread()


def niceness():
    return os.getpriority(os.PRIO_PROCESS, threading.get_native_id())


@pytest.mark.skipif(niceness() > 9, reason="takes room to be nicer")
def test_urgent_work_runs_at_normal_priority_but_in_its_turn():
    thread, normal, seen = DataflowThread(), niceness(), []
    is_begun = threading.Event()
    thread.submit(lambda: is_begun.wait() and seen.append(niceness()))
    urgent = thread.insist_on(lambda: seen.append(niceness()))
    is_begun.set()
    urgent.result()
    assert seen == [normal + 10, normal]


@pytest.mark.skipif(niceness() > 9, reason="takes room to be nicer")
def test_a_worker_loads_its_kernels_at_normal_priority(monkeypatch):
    """Or beside one busy program a restart would take ten times as long."""
    normal, seen = niceness(), []
    monkeypatch.setattr(process, "fetch_start", AsyncMock())
    monkeypatch.setattr(process, "Worker", Mock())
    monkeypatch.setattr(process.tuning, "exempt_from_collection", Mock())
    worker = Mock(_thread=DataflowThread())
    worker._kernels.load_all = lambda *_: seen.append(niceness())
    asyncio.run(process.WorkerProcess._load(worker, Mock(), b"", Mock()))
    asyncio.run(process.WorkerProcess._load_common_kernels(worker))
    assert seen == [normal, normal]


@pytest.mark.skipif(
    not Path("/proc/thread-self/schedstat").exists() or niceness() > 9,
    reason="takes the kernel's count of waiting, and room to be nicer",
)
@pytest.mark.usefixtures("apart_from_earlier_threads")
def test_beside_a_busy_program_the_work_moves_to_normal_priority():
    thread, normal, core = DataflowThread(), niceness(), {min(os.sched_getaffinity(0))}

    def work_until_normal():
        os.sched_setaffinity(0, core)
        deadline = time.monotonic() + PATIENCE_S
        while thread.step(niceness) != normal and time.monotonic() < deadline:
            pass
        return niceness(), thread.step(niceness)

    with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as busy:
        try:
            os.sched_setaffinity(busy.pid, core)
            assert thread.submit(work_until_normal).result() == (normal + 10, normal)
        finally:
            busy.kill()
