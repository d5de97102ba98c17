"""Making some of a process's threads hang, as on a disk that does not answer. It takes root."""

import ctypes
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import psutil

_SEIZE, _INTERRUPT, _DETACH = 0x4206, 0x4207, 17
_ANY_CHILD = 0x40000000  # __WALL

_ptrace = ctypes.CDLL(None).ptrace
_ptrace.argtypes = ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p


@contextmanager
def all_but_the_first_hung(process: psutil.Process) -> Iterator[None]:
    """The event loop goes on, unless one of the others happens to have the interpreter lock."""
    others = (each.id for each in process.threads() if each.id != process.pid)
    seized = [each for each in others if _ptrace(_SEIZE, each, None, None) == 0]
    for thread in seized:
        _ptrace(_INTERRUPT, thread, None, None)
        os.waitpid(thread, _ANY_CHILD)
    try:
        yield
    finally:
        for thread in seized:
            if _ptrace(_DETACH, thread, None, None):  # it has ended, and waits to be reaped
                with suppress(ChildProcessError):
                    os.waitpid(thread, _ANY_CHILD)
