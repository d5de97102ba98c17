"""Waiting for another thread's work, on a thread that may be interrupted at any line.

An exception from a signal can leave the lock of a `Future`, an `Event` or a `Condition` held, since
Python code takes and releases it. Whoever needs it next then waits for ever. Nothing here has one.
"""

import _thread
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from queue import Empty, SimpleQueue
from typing import Generic, NoReturn, TypeVar

from graphtide.system.forks import Process, this_process

Result = TypeVar("Result")

_POLL_S = 0.02
_Inbox = SimpleQueue[Callable[[], None]]
_idle: defaultdict[Process, list[_Inbox]] = defaultdict(list)  # no thread survives a fork


class ThreadOutcome(Generic[Result]):
    """What one thread's call returned or raised, for another that may have stopped waiting."""

    def __init__(self) -> None:
        self._settled: SimpleQueue[tuple[Result] | BaseException] = SimpleQueue()

    def settle(self, call: Callable[[], Result]) -> None:
        try:
            self._settled.put((call(),))
        except BaseException as error:  # noqa: BLE001 - `wait` raises it
            self._settled.put(error)

    def wait(self, timeout_s: float | None = None) -> Result:
        """Raises `queue.Empty` once the time is up."""
        if isinstance(settled := self._settled.get(timeout=timeout_s), BaseException):
            raise settled
        return settled[0]


def shielded(
    call: Callable[[], Result],
    timeout_s: float = _thread.TIMEOUT_MAX,
    if_late: Callable[[], Result | None] = lambda: None,
) -> Result:
    """Make the call on another thread. It goes to its end even if the caller is interrupted.

    Threads are used again, since starting one takes twice as long as waking one. An interrupt
    before the call has been handed over leaves one asleep for good, which does no harm.
    After the timeout, `if_late` is asked again and again. It may give the result, or raise.
    """
    outcome = ThreadOutcome[Result]()
    try:
        inbox = _idle[this_process()].pop()
    except IndexError:  # `Thread.start` would wait on an `Event`
        _thread.start_new_thread(_take_calls, (inbox := _Inbox(),))
    inbox.put(partial(outcome.settle, call))
    wait_s = min(max(timeout_s, _POLL_S), _thread.TIMEOUT_MAX)
    while True:
        with suppress(Empty):
            return outcome.wait(wait_s)
        if (result := if_late()) is not None:
            return result
        wait_s = _POLL_S


def _take_calls(inbox: _Inbox) -> NoReturn:
    while True:
        inbox.get()()
        _idle[this_process()].append(inbox)
