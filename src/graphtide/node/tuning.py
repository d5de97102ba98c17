"""What a server asks of the C library, the interpreter and the scheduler, and why."""

import ctypes
import gc
import logging
import os
import platform
import struct
import sys
import threading

M_TRIM_THRESHOLD = -1
M_MMAP_THRESHOLD = -3
M_MMAP_MAX = -4
M_ARENA_MAX = -8
TRIM_THRESHOLD_BYTES = 512 << 20

SWITCH_INTERVAL_S = 0.0005
BACKGROUND_NICENESS = 10
SHORT_SLICE_NS = 100_000
SCHED_SETATTR = {"x86_64": 314, "aarch64": 274}  # most C libraries have no wrapper for it
SCHED_FLAG_RESET_ON_FORK = 1

logger = logging.getLogger(__name__)


class _MallocInfo(ctypes.Structure):
    """glibc's `struct mallinfo2`."""

    _fields_ = (
        ("earlier_fields", ctypes.c_size_t * 7),
        ("uordblks", ctypes.c_size_t),
        ("later_fields", ctypes.c_size_t * 2),
    )


def keep_freed_memory() -> None:
    """Have glibc reuse freed arrays, instead of unmapping them and faulting new pages in.

    In a virtual machine a new page can cost ten times as much as filling it. Only the main arena
    can hold large arrays, so all threads share it. Call this before starting any, and so before
    `log_as_json`. Later threads would take turns at that one's arena, which a worker counts twice.
    """
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(M_ARENA_MAX, 1)
        mallopt(M_MMAP_MAX, 0)
        mallopt(M_TRIM_THRESHOLD, TRIM_THRESHOLD_BYTES)


def keep_some_freed_memory() -> None:
    """As `keep_freed_memory`, but only as far as glibc's own rising thresholds could ever go."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(M_MMAP_THRESHOLD, 32 << 20)
        mallopt(M_TRIM_THRESHOLD, 64 << 20)


def return_freed_memory() -> None:
    """Give back what glibc is keeping, after work whose like will not come again."""
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)


def allocated_heap_bytes() -> int | None:
    """How much of the heap has not been freed. None without glibc 2.33 or later."""
    if mallinfo := getattr(ctypes.CDLL(None), "mallinfo2", None):
        mallinfo.restype = _MallocInfo
        return int(mallinfo().uordblks)
    return None


def share_interpreter_promptly() -> None:
    """A read needs the interpreter lock several times, and by default waits 5 ms for each."""
    sys.setswitchinterval(SWITCH_INTERVAL_S)


def wake_promptly() -> None:
    """Ask for short time slices for the calling thread alone.

    Since Linux 6.12 that lets it preempt a busy thread the moment it wakes, instead of waiting a
    few milliseconds for that thread's slice to end. Older kernels ignore the request.
    """
    if number := SCHED_SETATTR.get(platform.machine()):
        layout = struct.Struct("IIQiIQQQ")  # size, policy, flags, nice, priority, slice, 2 unused
        attributes = layout.pack(
            layout.size,
            os.SCHED_OTHER,
            SCHED_FLAG_RESET_ON_FORK,
            os.nice(0),
            0,
            SHORT_SLICE_NS,
            0,
            0,
        )
        if ctypes.CDLL(None, use_errno=True).syscall(number, 0, attributes, 0):
            logger.info("short time slices were refused: %s", os.strerror(ctypes.get_errno()))


def keep_apart(number: int, threads: int) -> None:
    """Give the calling thread, which is one of so many, CPUs that none of the others has.

    Linux wakes a thread where it last ran unless a CPU is idle, and one with a niced thread is not.
    So threads that often sleep would queue for one CPU: see journal/reads-of-wide-models.md.
    """
    cpus = sorted(os.sched_getaffinity(0))
    try:
        os.sched_setaffinity(0, cpus[number % len(cpus) :: threads])
    except OSError as error:
        logger.info("a thread could not choose its CPUs: %s", error)


def do_without_scipy() -> None:
    """Where SciPy is installed Numba imports it, for no kernel of ours: 0.2 s of a start."""
    sys.modules["scipy"] = None  # type: ignore[assignment]


def exempt_from_collection() -> None:
    """Keep all objects made so far, above all Numba's, out of the collector's full passes."""
    gc.freeze()


def lower_thread_priority(by: int = BACKGROUND_NICENESS) -> None:
    """Let reads and the log preempt the calling thread. On Linux each thread has a niceness."""
    thread = threading.get_native_id()
    niceness = os.getpriority(os.PRIO_PROCESS, thread)
    os.setpriority(os.PRIO_PROCESS, thread, niceness + by)
