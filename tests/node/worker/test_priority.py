import os
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from graphtide.node.worker.priority import DataflowThread, Usage, is_starved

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
    before = Usage(clock=100, ran=50, waited=5, process_ran=70)
    assert is_starved(before, Usage(101, 50 + ran, 5 + waited, 70 + ran + reads)) is expected


def niceness():
    return os.getpriority(os.PRIO_PROCESS, threading.get_native_id())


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
