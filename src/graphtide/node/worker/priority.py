"""At what priority the dataflow runs: a low one, unless other programs then starve it.

It is niced so that reads and the log go first. But beside one busy program a niced thread gets a
tenth of a core, and its whole replica goes stale. A thread needs privileges to take its niceness
back, so starved threads hand their work to a second set, which was never niced. Only one of the two
sets ever runs. The work goes back once the niced threads would not have starved for a minute.

A worker of one core that has peers is never niced, since they all wait for its every window.

Work moves only between steps. A new worker's first step builds its whole graph, and no earlier one
has shown how busy the cores are. So it tries them first.
"""

import logging
import math
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import NamedTuple, TypeVar

from graphtide.kernels.threads import Pool
from graphtide.node import tuning
from graphtide.node.worker import threads

LOOK_EVERY_S = 1.0
INSIST_FOR_S = 60.0
TRIAL_S = 0.1  # of work at normal priority, before a long step
STARVED_RATIO = 4.0  # of waiting to running; one busy program at normal priority makes it 9
NICED_WAITS_LONGER = 9.0  # times as long as a thread of normal priority, for the same work

T = TypeVar("T")

logger = logging.getLogger(__name__)


class CpuTimes(NamedTuple):
    """Running totals, in seconds."""

    clock: float
    ran: float  # the threads in use
    waited: float  # the same, for a core
    process_ran: float  # all threads


def is_starved(before: CpuTimes, after: CpuTimes, *, is_niced: bool = True) -> bool:
    """Waiting behind the worker's own reads does not count: that is what the niceness is for."""
    spent = CpuTimes._make(now - then for then, now in zip(before, after, strict=True))
    behind_others_s = spent.waited - (spent.process_ran - spent.ran)
    behind_others_s *= 1 if is_niced else NICED_WAITS_LONGER
    return behind_others_s > max(STARVED_RATIO * spent.ran, spent.clock / 2)


class DataflowThread:
    """The thread that drives the dataflow, and the `pool` that helps it with the other cores.

    To be made on a thread of normal priority.
    """

    def __init__(self, cores: int = 1) -> None:
        self._niced = threads.Started(1, "dataflow", tuning.lower_thread_priority)
        self._helpers = threads.Started(cores - 1, "dataflow-helper", tuning.lower_thread_priority)
        self._normal = threads.Started(cores, "dataflow-insisting")
        self.pool = Pool(cores, self._start_helper)
        self._niced_ids = self._niced.native_ids + self._helpers.native_ids
        self.native_ids = self._niced_ids + self._normal.native_ids  # of all that run the dataflow
        self._run_queues = threads.RunQueues()
        self._last = CpuTimes(time.monotonic(), 0.0, 0.0, time.process_time())
        self._insist_until_s = 0.0
        self._is_insisting = False

    @property
    def cpu_s(self) -> list[float]:
        """For each core, how long its thread has run, at either priority."""
        pairs = zip(self._niced_ids, self._normal.native_ids, strict=True)
        return [sum(map(threads.cpu_s, pair)) for pair in pairs]

    def submit(self, work: Callable[[], T]) -> Future[T]:
        return self._niced.submit(work)

    def always_insist(self) -> None:
        self._insist_until_s = math.inf

    def insist_on(self, work: Callable[[], T]) -> Future[T]:
        """As `submit`, at normal priority: for short work that cannot be done in steps."""
        return self.submit(lambda: self._normal.submit(work).result())

    def step(self, work: Callable[[], T]) -> T:
        """From inside submitted work: do a piece of it, at the priority that is now called for."""
        now_s = time.monotonic()
        if now_s - self._last.clock >= LOOK_EVERY_S:
            self._look(now_s)
        if self._is_insisting != (now_s < self._insist_until_s):
            self._is_insisting = not self._is_insisting
            self._last = self._usage(now_s)
            self.pool.replace_helpers()
        return self._normal.submit(work).result() if self._is_insisting else work()

    def try_cores(self) -> None:
        """Before a long `step`. If that would starve, it insists until it has looked again."""
        normal = self._normal.native_ids
        before = self._usage(time.monotonic(), normal)
        self._normal.submit(threads.spin, TRIAL_S).result()
        if is_starved(before, after := self._usage(time.monotonic(), normal), is_niced=False):
            self._insist_until_s = max(self._insist_until_s, after.clock + 2 * LOOK_EVERY_S)

    def _look(self, now_s: float) -> None:
        usage = self._usage(now_s)
        if is_starved(self._last, usage, is_niced=not self._is_insisting):
            if not self._is_insisting:
                logger.warning("other programs keep the cores busy: computing at normal priority")
            self._insist_until_s = max(self._insist_until_s, now_s + INSIST_FOR_S)
        self._last = usage

    def _usage(self, now_s: float, native_ids: list[int] | None = None) -> CpuTimes:
        in_use = native_ids or (self._normal.native_ids if self._is_insisting else self._niced_ids)
        ran_s = sum(map(threads.cpu_s, in_use))
        waited_s = sum(map(self._run_queues.waited_s, in_use))
        return CpuTimes(now_s, ran_s, waited_s, time.process_time())

    def _start_helper(self, work: Callable[[], None]) -> None:
        (self._normal if self._is_insisting else self._helpers).submit(work)
