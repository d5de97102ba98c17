"""This process's threads by their native ids, and what Linux has counted for them and its CPUs."""

import ctypes
import hashlib
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

_THREAD_CPU_CLOCK = 6  # the low bits of a clock's id; the rest is the thread's id, inverted
_PROCESS_CPU_CLOCK = 2
_STEAL_COLUMN = 8

# Unlike `os.pread`, this keeps the interpreter lock, which a busy read server is slow to give back.
_pread = ctypes.PyDLL(None).pread
_pread.argtypes = ctypes.c_int, ctypes.c_char_p, ctypes.c_size_t, ctypes.c_long


class Started(ThreadPoolExecutor):
    """Threads that all start now, since a thread takes its niceness from the one that starts it."""

    def __init__(self, count: int, name: str, prepare: Callable[[], None] | None = None) -> None:
        super().__init__(max(1, count), name, prepare)
        together = threading.Barrier(max(1, count))

        def report() -> int:
            together.wait()
            return threading.get_native_id()

        self.native_ids = [each.result() for each in [self.submit(report) for _ in range(count)]]


def cpu_s(native_id: int) -> float:
    """How long a thread has run, up to this instant. Its schedstat can be a tick behind."""
    return time.clock_gettime(~native_id << 3 | _THREAD_CPU_CLOCK)


def process_cpu_s(pid: int) -> float:
    """The same of another process. Raises `OSError` if there is none."""
    return time.clock_gettime(~pid << 3 | _PROCESS_CPU_CLOCK)


def spin(seconds: float) -> float:
    """Keep this thread busy, and return how much of a core it got."""
    began_s, ran_s, block = time.monotonic(), time.thread_time(), bytes(4 << 20)
    while (passed_s := time.monotonic() - began_s) < seconds:
        hashlib.sha256(block)  # which leaves the interpreter lock free
    return (time.thread_time() - ran_s) / passed_s


def is_ready(native_id: int) -> bool:
    """Whether a thread has a core or waits for one. `RunQueues` counts a wait once it is over."""
    return Path(f"/proc/self/task/{native_id}/stat").read_text().rpartition(") ")[2][0] == "R"


class RunQueues:
    """Reads how long threads have waited for a core. Use it from one thread at a time."""

    def __init__(self) -> None:
        self._descriptors: dict[int, int | None] = {}
        self._buffer = ctypes.create_string_buffer(64)

    def waited_s(self, native_id: int) -> float:
        """Zero where the kernel does not count."""
        if native_id not in self._descriptors:
            path = Path(f"/proc/self/task/{native_id}/schedstat")
            self._descriptors[native_id] = os.open(path, os.O_RDONLY) if path.exists() else None
        descriptor = self._descriptors[native_id]
        if descriptor is None:
            return 0.0
        size = _pread(descriptor, self._buffer, len(self._buffer), 0)
        if size < 0:
            raise ProcessLookupError(f"thread {native_id} has ended")
        return int(self._buffer.raw[:size].split()[1]) / 1e9


def stolen_s() -> float:
    """How long the host has kept this process's CPUs from running, summed over them."""
    names = {f"cpu{cpu}" for cpu in os.sched_getaffinity(0)}
    rows = (
        line.split(" ", _STEAL_COLUMN + 1) for line in Path("/proc/stat").read_text().split("\n")
    )
    return sum(int(row[_STEAL_COLUMN]) for row in rows if row[0] in names) / os.sysconf(
        "SC_CLK_TCK"
    )
