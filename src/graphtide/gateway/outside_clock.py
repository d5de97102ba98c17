"""Noticing that a gateway was frozen, clocks and all, together with a worker on its machine.

Nothing on that machine can tell, but its callers were not frozen. So each read has the time asked
of a log node on another machine, by a question that leaves after the read has arrived. One question
is out at a time, and the reads that arrive meanwhile share the next.
"""

import asyncio
import logging
import math
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NoReturn, TypeVar

from graphtide.client.read.recent_positions import SHARE_OF_TIMEOUT
from graphtide.log.clock import LogClock
from graphtide.log.sequencer.timekeeping import Reading
from graphtide.protocol.reads import PROMISE_S

PATIENCE_S = PROMISE_S  # for an answer. The worker would be stale too, after so long a silence
SURVEY_INTERVAL_S = 1.0  # drift can hide a freeze of 2% of this
LEAST_INTERVAL_S = 0.003  # between two questions, which bounds what they cost the sequencers

_REPEAT_S = 0.05
_ROUNDING_MS = 5

T = TypeVar("T")
AskClocks = Callable[[Callable[[Reading], bool], float, float], Awaitable[None]]

logger = logging.getLogger(__name__)


class OutsideClock:
    """`machine` is this one's boot id. Keep `run` running."""

    def __init__(self, machine: str, has_worker: Callable[[str], bool], ask: AskClocks) -> None:
        self._machine, self._has_worker, self._ask = machine, has_worker, ask
        self._clocks = defaultdict[tuple[str, str], LogClock](LogClock)  # of nodes elsewhere
        self._doubted_until_s = -math.inf  # when the worker's read indexes have all run out
        self._loop = asyncio.get_running_loop()
        self._next: asyncio.Future[bool] = self._loop.create_future()  # whether it was answered
        self._is_wanted = asyncio.Event()
        self._is_answered = True  # the last question. If not, reads do not wait for the next

    async def vouch_for(self, reading: Awaitable[T], deadline_s: float) -> tuple[T, bool]:
        """The read's result, and whether the lack of a mark on it can be believed."""
        if not (self._clocks and self._has_worker(self._machine)):
            return await reading, True
        began_s, question = time.monotonic(), self._next
        self._is_wanted.set()
        result = await reading
        if self._is_answered and not question.done():
            left_s = max(0.0, deadline_s - time.monotonic())
            await asyncio.wait([question], timeout=SHARE_OF_TIMEOUT * left_s)
        return result, question.done() and question.result() and began_s > self._doubted_until_s

    async def run(self) -> None:
        """Never returns."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._survey())
            await self._ask_for_reads()

    async def _survey(self) -> NoReturn:
        """Keep a recent time of every node, also with no reads, and of those that answer last."""
        while True:
            if self._has_worker(self._machine):
                await self._ask(
                    partial(self._take_all, time.monotonic()), SURVEY_INTERVAL_S, math.inf
                )
            else:
                await asyncio.sleep(SURVEY_INTERVAL_S)

    async def _ask_for_reads(self) -> NoReturn:
        while True:
            await self._is_wanted.wait()
            self._is_wanted.clear()
            question, self._next, asked_s = self._next, self._loop.create_future(), time.monotonic()
            await self._ask(partial(self._take_first, asked_s, question), PATIENCE_S, _REPEAT_S)
            if not question.done():
                self._is_answered = False
                question.set_result(False)
            await asyncio.sleep(asked_s + LEAST_INTERVAL_S - time.monotonic())

    def _take_all(self, asked_s: float, reading: Reading) -> bool:
        self._compare(asked_s, reading)
        return False

    def _take_first(self, asked_s: float, question: asyncio.Future[bool], reading: Reading) -> bool:
        if self._compare(asked_s, reading) and not question.done():
            question.set_result(True)
        return question.done()

    def _compare(self, asked_s: float, reading: Reading) -> bool:
        """Whether a freeze would have shown: it is from elsewhere, and not that node's first."""
        if reading.machine == self._machine:
            return False
        clock, now_s = self._clocks[reading.node, reading.machine], time.monotonic()
        if reading.monotonic_ms > (most_ms := clock.latest_ms(now_s) + _ROUNDING_MS):
            logger.warning("this machine's clock has stood still, so rows are marked for 2 s")
            self._doubted_until_s = now_s + PROMISE_S
        clock.note(reading.monotonic_ms, asked_s, now_s)
        self._is_answered = True
        return math.isfinite(most_ms)
