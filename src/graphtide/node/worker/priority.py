"""At what priority the dataflow runs: a low one, unless other programs then starve it.

It is niced so that reads and the log go first. But beside one busy program a niced thread gets a
tenth of a core, and its whole replica goes stale. A thread needs privileges to take its niceness
back, so a starved one hands its work to a second thread, which was never niced, and waits for it.
Only one of the two ever runs.
"""

import logging
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple, TypeVar

from graphtide.node import tuning

LOOK_EVERY_S = 1.0
INSIST_FOR_S = 60.0
STARVED_RATIO = 4.0  # of waiting to running; one busy program at normal priority makes it 9

T = TypeVar("T")

logger = logging.getLogger(__name__)


class Usage(NamedTuple):
    """Running totals, in seconds."""

    clock: float
    ran: float  # the niced thread
    waited: float  # the niced thread, for a core
    process_ran: float  # all threads


def is_starved(before: Usage, after: Usage) -> bool:
    """Waiting behind the worker's own reads does not count: that is what the niceness is for."""
    spent = Usage._make(now - then for then, now in zip(before, after, strict=True))
    behind_others_s = spent.waited - (spent.process_ran - spent.ran)
    return behind_others_s > max(STARVED_RATIO * spent.ran, spent.clock / 2)


class DataflowThread:
    """To be made on a thread of normal priority."""

    def __init__(self) -> None:
        self._niced = ThreadPoolExecutor(1, "dataflow", tuning.lower_thread_priority)
        self._normal = ThreadPoolExecutor(1, "dataflow-insisting")
        # A thread starts with its first task, and takes the niceness of whoever submits that.
        threads = [each.submit(threading.get_native_id) for each in (self._niced, self._normal)]
        self.native_ids = [thread.result() for thread in threads]  # of all that run the dataflow
        self._last = Usage(time.monotonic(), 0.0, 0.0, time.process_time())
        self._insist_until_s = 0.0

    def submit(self, work: Callable[[], T]) -> Future[T]:
        return self._niced.submit(work)

    def step(self, work: Callable[[], T]) -> T:
        """From inside submitted work: do a piece of it, at the priority that is now called for."""
        now_s = time.monotonic()
        if now_s - self._last.clock >= LOOK_EVERY_S:
            usage = Usage(now_s, time.thread_time(), tuning.waited_s(), time.process_time())
            if now_s >= self._insist_until_s and is_starved(self._last, usage):
                logger.warning("other programs keep the core busy: computing at normal priority")
                self._insist_until_s = now_s + INSIST_FOR_S
            self._last = usage
        return self._normal.submit(work).result() if now_s < self._insist_until_s else work()
