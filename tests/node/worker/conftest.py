"""A worker has a process to itself. A test of one shares it with what earlier tests have left."""

import threading
import time
from contextlib import suppress
from pathlib import Path

import pytest

from graphtide.node.worker.threads import cpu_s


@pytest.fixture
def apart_from_earlier_threads(monkeypatch):
    """The process's CPU time is that of the test's own thread, and of those that it starts."""
    earlier = {int(each.name) for each in Path("/proc/self/task").iterdir()}
    earlier.remove(threading.get_native_id())
    ran_s = dict.fromkeys(earlier, 0.0)

    def process_time(real=time.process_time):
        for native_id in earlier:
            with suppress(OSError):  # it has ended
                ran_s[native_id] = cpu_s(native_id)
        return real() - sum(ran_s.values())

    monkeypatch.setattr(time, "process_time", process_time)
