"""What Linux has counted for the threads of this process, by their native ids."""

import time

_THREAD_CPU_CLOCK = 6  # the low bits of a clock's id; the rest is the thread's id, inverted


def cpu_s(native_id: int) -> float:
    """How long a thread has run, up to this instant."""
    return time.clock_gettime(~native_id << 3 | _THREAD_CPU_CLOCK)
