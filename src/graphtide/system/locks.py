"""File locks, which are how processes are found and kept from running twice.

No pid is ever written down: the kernel is asked who holds a lock. So a record cannot outlive its
process, and a pid that has been reused is never signalled.
"""

import fcntl
import os
import struct
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from graphtide.protocol.errors import ClusterError

_FLOCK_RECORD = struct.Struct("hhqqi4x")  # Linux: type, whence, start, length, pid
_POLL_S = 0.02


@contextmanager
def exclusive(path: Path) -> Iterator[int]:
    """Wait for a lock. A child that inherits the yielded descriptor holds it until it exits."""
    with path.open("a") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield file.fileno()


@contextmanager
def taking_turns(path: Path, timeout_s: float) -> Iterator[None]:
    """`exclusive` for an operator's commands, one of which may have been paused for good.

    The lock is never taken from that: it would go on to save a configuration that is out of date.
    """
    deadline_s = time.monotonic() + timeout_s
    with path.open("a") as file:
        while not _try_lock(file.fileno()):
            if time.monotonic() > deadline_s:
                raise ClusterError(
                    f"gave up after {timeout_s:g} s of waiting for another command, which holds "
                    f"{path}. If that is paused, resume it or kill it"
                )
            time.sleep(_POLL_S)
        yield


@contextmanager
def shared(path: Path) -> Iterator[int]:
    """Like `exclusive`, but any number may hold it."""
    with path.open("a") as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        yield file.fileno()


def is_held(path: Path) -> bool:
    """Whether anyone holds the `exclusive` or `shared` lock."""
    try:
        with path.open("rb") as file:
            return not _try_lock(file.fileno())
    except FileNotFoundError:
        return False


@contextmanager
def claim(path: Path) -> Iterator[int]:
    """Be the one process that `claimant` reports for this path. Yields the descriptor."""
    with path.open("a") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ClusterError(f"a node is already running in {path.parent}") from None
        yield file.fileno()


def claimant(path: Path) -> int | None:
    """The pid that has claimed a path. The claimant must not ask: closing the file unlocks it."""
    query = _FLOCK_RECORD.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
    try:
        with path.open("rb") as file:
            kind, *_, pid = _FLOCK_RECORD.unpack(fcntl.fcntl(file, fcntl.F_GETLK, query))
    except FileNotFoundError:
        return None
    return None if kind == fcntl.F_UNLCK else int(pid)


def _try_lock(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
