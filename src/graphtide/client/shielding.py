"""Waiting for another thread's work, on a thread that may be interrupted at any line.

An exception from a signal can leave the lock of a `Future`, an `Event` or a `Condition` held, since
Python code takes and releases it. Whoever needs it next then waits for ever. Nothing here has one.
"""

import _thread
from collections.abc import Callable
from queue import SimpleQueue
from typing import Generic, TypeVar

Result = TypeVar("Result")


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
    """Make the call on a new thread. It goes to its end even if the caller is interrupted."""
    outcome = ThreadOutcome[Result]()
    _thread.start_new_thread(outcome.settle, (call,))  # `Thread.start` waits on an `Event`
    return outcome.wait()
