"""Keeping a forked child away from its parent's connections.

A child inherits every socket. If it read from one it would take an answer meant for its parent,
and while it held one open the server would not notice the parent hang up. So in the child each
such descriptor is pointed at /dev/null. It stays open, because the inherited transport may yet
close that number.
"""

import asyncio
import contextlib
import ctypes
import os
import threading
from pathlib import Path

Process = tuple[int, int]

_CAN_FORK = hasattr(os, "register_at_fork")  # not on Windows, where sockets are not files

# A fork waits for this. A thread holds it while it uses locks that a child would inherit as held
# for ever, such as the resolver's, or that of a module which is being imported.
NO_FORK = threading.Lock()

_sockets: dict[int, os.stat_result] = {}  # by descriptor, which may since have been reused
_forks = 0  # between the first process and this one


def this_process() -> Process:
    """Differs from that of every ancestor, even one whose pid has been reused."""
    return os.getpid(), _forks


def hide_from_children(transport: asyncio.BaseTransport) -> None:
    """No process that is forked from now on can use the transport's socket, or keep it open."""
    if _CAN_FORK and (descriptor := transport.get_extra_info("socket").fileno()) >= 0:
        _sockets[descriptor] = os.fstat(descriptor)


def abandon(inherited: object) -> None:
    """Never finalise it, even at exit: its tasks and its event loop are still the parent's."""
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(inherited))


def _after_fork() -> None:
    global _forks
    _forks += 1
    with Path(os.devnull).open("r+b", buffering=0) as nothing:
        for descriptor, socket in _sockets.items():
            with contextlib.suppress(OSError):  # it was closed before the fork
                if os.path.samestat(os.fstat(descriptor), socket):
                    os.dup2(nothing.fileno(), descriptor, inheritable=False)
    _sockets.clear()


if _CAN_FORK:
    os.register_at_fork(after_in_child=_after_fork)
    os.register_at_fork(
        before=NO_FORK.acquire, after_in_parent=NO_FORK.release, after_in_child=NO_FORK.release
    )
