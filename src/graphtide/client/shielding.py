"""Waiting for another thread's work, on a thread that may be interrupted at any line.

An exception from a signal can leave the lock of a `Future`, an `Event` or a `Condition` held, since
Python code takes and releases it. Whoever needs it next then waits for ever. Nothing here has one.
"""

import _thread
from collections.abc import Callable
from functools import partial
from queue import SimpleQueue
from typing import Generic, NoReturn, TypeVar

from graphtide.protocol.forks import Process, this_process

Result = TypeVar("Result")

_Inbox = SimpleQueue[Callable[[], None]]
_idle: dict[Process, list[_Inbox]] = {}  # by process, since threads do not survive a fork


class ThreadOutcome(Generic[Result]):
    """What one thread's call returned or raised, for another that may have stopped waiting."""

    def __init__(self) -> None:
        self._settled: SimpleQueue[tuple[Result] | BaseException] = SimpleQueue()

    def settle(self, call: Callable[[], Result]) -> None:
        try:
            self._settled.put((call(),))
        except BaseException as error:  # noqa: BLE001 - `wait` raises it
            self._settled.put(error)

    def wait(self) -> Result:
        if isinstance(settled := self._settled.get(), BaseException):
            raise settled
        return settled[0]


def shielded(call: Callable[[], Result]) -> Result:
    """Make the call on another thread. It goes to its end even if the caller is interrupted.

    Threads are used again, since starting one takes twice as long as waking one. An interrupt
    before the call has been handed over leaves one asleep for good, which does no harm.
    """
    outcome: ThreadOutcome[Result] = ThreadOutcome()
    idle = _idle.setdefault(this_process(), [])
    try:
        inbox = idle.pop()
    except IndexError:  # `Thread.start` would wait on an `Event`
        _thread.start_new_thread(_take_calls, (inbox := _Inbox(), idle))
    inbox.put(partial(outcome.settle, call))
    return outcome.wait()


def _take_calls(inbox: _Inbox, idle: list[_Inbox]) -> NoReturn:
    while True:
        inbox.get()()
        idle.append(inbox)
