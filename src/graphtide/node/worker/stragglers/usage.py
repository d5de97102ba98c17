"""How much CPU time a worker gets, and how much more it was ready to use."""

import asyncio
import math
import os
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import NamedTuple, NoReturn

from graphtide.node.worker import threads
from graphtide.node.worker.driver import Driver
from graphtide.node.worker.freshness import FRESH_FOR_S, Lags
from graphtide.node.worker.priority import DataflowThread
from graphtide.node.worker.stragglers.diagnosis import Vitals

SPAN_S = 3.0
CALM_TICK_S = 0.25
STALE_TICK_S = 0.05
SIGN_OF_LIFE = 0.001  # of a core. A thread that only looks whether another is done takes less
SIGN_OF_COMPILING = 0.02  # of a core


class UsageTotals(NamedTuple):
    """Running totals. All but the bytes and the last two are in seconds."""

    clock: float
    stalled: float  # timers were late, and the process did not run meanwhile
    process_ran: float
    dataflow_ran: float
    dataflow_queued: float
    stolen: float  # by the host, from as many CPUs as the worker may use
    exchanged_bytes: float
    meeting: float = 0.0  # with no epoch
    waited: float = 0.0  # for peers, in an epoch
    rounds: float = 0.0
    restored: float = 0.0  # the fraction of its graph


def denied_s(spent: UsageTotals) -> float:
    """Each measure misses some causes, such as swapping or a quota, so the largest is taken.

    Waiting behind the worker's own reads does not count: a replacement would get them too.
    """
    behind_others_s = max(0.0, spent.dataflow_queued - (spent.process_ran - spent.dataflow_ran))
    return max(behind_others_s + spent.stolen, spent.stalled)


def is_hung(spent: UsageTotals) -> bool:
    """Whether the dataflow stood still for nobody's sake, while the rest of the process ran.

    Even with nothing to do it takes part in a round several times a second. While it builds its
    graph it runs no round, and may only be waiting for other threads, or for a store.
    """
    wanted_cpu = spent.dataflow_ran + spent.dataflow_queued > SIGN_OF_LIFE * spent.clock
    was_paused = spent.stalled > spent.clock / 2
    has_advanced = spent.rounds or spent.restored
    return not (has_advanced or spent.waited or spent.meeting or wanted_cpu or was_paused)


class HangTest:
    """For a dataflow's thread that runs no rounds yet, and may well have nothing to do."""

    def __init__(
        self,
        thread: DataflowThread,
        child_cpu_s: Callable[[], float] = float,
        read_thread_ids: Sequence[int] = (),
    ) -> None:
        self._thread = thread
        self._child_cpu_s = child_cpu_s
        self._read_thread_ids = read_thread_ids
        self._run_queues = threads.RunQueues()

    async def stands_still(self, seconds: float) -> bool:
        """Whether for so long it takes up no work and wants no CPU, while the process runs.

        It may be waiting for a compiler that is at work: another thread, or a child process.
        Read threads never compile, and are busy for as long as clients wait for this worker.
        """
        began_s, wanted_s, ran_s = time.monotonic(), self._wanted_s(), self._others_ran_s()
        child_ran_s = self._child_cpu_s()
        errand = self._thread.submit(lambda: None)
        await asyncio.sleep(seconds)
        is_ready = any(map(threads.is_ready, self._thread.native_ids))
        wanted_cpu = is_ready or self._wanted_s() - wanted_s > SIGN_OF_LIFE * seconds
        may_be_waiting = self._others_ran_s() - ran_s > SIGN_OF_COMPILING * seconds
        may_be_waiting |= self._child_cpu_s() != child_ran_s
        was_paused = time.monotonic() - began_s > 2 * seconds
        return not (errand.done() or wanted_cpu or may_be_waiting or was_paused)

    def _wanted_s(self) -> float:
        native_ids = self._thread.native_ids
        return sum(threads.cpu_s(each) + self._run_queues.waited_s(each) for each in native_ids)

    def _others_ran_s(self) -> float:
        reads_s = sum(map(threads.cpu_s, self._read_thread_ids))
        return time.process_time() - time.thread_time() - reads_s


def _worst_of(samples: Sequence[Lags]) -> Lags:
    return Lags._make(map(max, zip(*samples, strict=True)))


class UsageMeter:
    """Keep `run` running on the event loop."""

    def __init__(
        self, driver: Driver, native_ids: Sequence[int], cores: int, lags: Callable[[], Lags]
    ) -> None:
        self._driver = driver
        self._native_ids = native_ids
        self._cores = cores
        self._lags = lags
        self._run_queues = threads.RunQueues()
        self._meeting_s = self._stalled_s = 0.0
        self._tick = math.inf, 0.0  # when the current one is due, and how long the process had run
        self._worst = Lags(math.inf, 0.0, 0.0)  # since the last call of `vitals`
        self._history = deque([(self._read(), self._worst)])

    async def run(self) -> NoReturn:
        while True:
            began_s, ran_s = time.monotonic(), time.process_time()
            self._worst = _worst_of([self._worst, self._lags()])
            tick_s = STALE_TICK_S if self._worst.lag_s > FRESH_FOR_S else CALM_TICK_S
            self._tick = began_s + tick_s, ran_s
            await asyncio.sleep(tick_s)
            passed_s, self._stalled_s = time.monotonic() - began_s, self._stalled_by_now_s()
            if not self._driver.has_mesh:
                self._meeting_s += passed_s

    def vitals(self, node: str) -> Vitals:
        """Over the last few seconds, with nothing about links. Call it about once a second."""
        history, now = self._history, self._read()
        history.append((now, self._worst))
        self._worst = self._lags()
        while now.clock - history[1][0].clock >= SPAN_S:
            history.popleft()
        spent = UsageTotals._make(new - old for old, new in zip(history[0][0], now, strict=True))
        worst = _worst_of([lags for _, lags in history][1:])
        return Vitals(
            node=node,
            lag_s=worst.lag_s,
            read_index_age_s=worst.read_index_age_s,
            idle_lag_s=worst.idle_lag_s,
            is_recovering=self._driver.worker.recovering,
            is_hung=is_hung(spent),
            used_cores=spent.process_ran / spent.clock,
            denied_cores=denied_s(spent) / spent.clock,
            bytes_per_s=spent.exchanged_bytes / spent.clock,
        )

    def _stalled_by_now_s(self) -> float:
        """With the tick under way, which takes seconds in a process that hardly runs."""
        due_s, ran_s = self._tick
        return self._stalled_s + max(0.0, time.monotonic() - due_s - (time.process_time() - ran_s))

    def _read(self) -> UsageTotals:
        traffic = self._driver.traffic
        return UsageTotals(
            time.monotonic(),
            self._stalled_by_now_s(),
            time.process_time(),
            sum(map(threads.cpu_s, self._native_ids)),
            sum(map(self._run_queues.waited_s, self._native_ids)),
            threads.stolen_s() * min(1.0, self._cores / len(os.sched_getaffinity(0))),
            traffic.sent_bytes + traffic.received_bytes,
            self._meeting_s,
            traffic.waited_s,
            traffic.rounds,
            self._driver.worker.restored,
        )
