"""Tying a child's life to its parent's. Supervisors use it, so it imports nothing of ours."""

import ctypes
import os
import signal
from collections.abc import Callable

_PR_SET_PDEATHSIG = 1


def bound_to_this_process() -> Callable[[], None]:
    """A `preexec_fn`, by which the kernel kills the child when the thread that started it ends."""
    parent = os.getpid()

    def bind() -> None:
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != parent:
            os._exit(1)

    return bind
