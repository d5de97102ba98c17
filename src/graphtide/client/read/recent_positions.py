"""Judging rows by the log's own account, when their server's clock cannot be relied on yet.

The sequencer says which position was the newest at each of the last 2 s, by the log's clock. That
may have stood still too, but it never runs faster than ours. So an earlier answer bounds what it
showed 2 s before a read, and the position of that moment is fresh. With no earlier answer, only
the newest position is. If the log does not answer, nothing is proven, and the rows are marked.

The same answers bound the lag of the followed sources, which grows by our clock between them.
"""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from graphtide.log.clock import LogClock
from graphtide.log.connection import NoAnswer
from graphtide.log.messages import RECENT_STEP_S
from graphtide.protocol.errors import Error
from graphtide.protocol.reads import CLOCK_RATE_SLACK, PROMISE_S

PATIENCE_S = 1.0  # for the log, from when a read first waits for its next answer
SHARE_OF_TIMEOUT = 0.9  # that a read waits for proof, so that its marked rows still come in time

_RENEWAL_S = 1.5  # once there have been reads, so that none waits for the log after a silence
_FIRST_RENEWAL_S = 10.0  # until then. Drift can hide a pause of 2% of this from the first read
_FOLLOWING_RENEWAL_S = 0.5  # instead of the first of these, while a source is followed
_NEWS_PATIENCE_S = 0.25
_ANSWERS_KEPT = 8
_WITHIN_S = PROMISE_S * (1 - 2 * CLOCK_RATE_SLACK)  # both our clock and the log's may be off

logger = logging.getLogger(__name__)


class FreshnessBounds(NamedTuple):
    """For one read. A row between these positions is fresh unless the log's clock stood still."""

    stale_below: float
    fresh_from: float


UNKNOWN = FreshnessBounds(math.inf, math.inf)


class _Answer(NamedTuple):
    asked_s: float
    positions: list[int]  # the newest first
    clock: LogClock

    def position(self, before_s: float) -> int:
        steps = int(max(0.0, before_s) / RECENT_STEP_S)
        return self.positions[min(steps, len(self.positions) - 1)]


class RecentPositions:
    """Goes on asking once it has begun. `ask` is as `sequencer_client.recent_positions`."""

    def __init__(self, ask: Callable[[bool], Awaitable[tuple[list[int], int, float]]]) -> None:
        self.has_had_read = False
        # The log has all that the sources had then, at first in 1970. None if it follows none.
        self.complete_s: float | None = time.monotonic() - time.time()
        self._ask = ask
        self._answers: deque[_Answer] = deque(maxlen=_ANSWERS_KEPT)
        self._asking: asyncio.Task[None] | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._renewal_s = _FIRST_RENEWAL_S
        self._patient_until_s = math.inf
        self._is_closed = False

    def bounds(self, began_s: float) -> FreshnessBounds:
        """By the first answer that was asked for within 2 s of the read, if there is one yet."""
        then_s, earlier = began_s - _WITHIN_S, LogClock()
        for answer in self._answers:
            if answer.asked_s >= then_s:
                run_s = (answer.clock.heard_ms - earlier.latest_ms(then_s)) / 1000
                return FreshnessBounds(
                    answer.position(answer.asked_s - then_s), answer.position(run_s)
                )
            earlier = answer.clock
        self._renew(is_awaited=True)
        return UNKNOWN

    def inherit(self, parents: "RecentPositions") -> None:
        """In a forked child, which has its parent's clock. Or it would have to wait for workers."""
        self._answers.extend(parents._answers)
        self.complete_s = parents.complete_s
        self._renew()

    def expect_reads(self) -> None:
        """From now on, always have an answer that is recent enough for a read."""
        if self._renewal_s != _RENEWAL_S:
            self._renewal_s = _RENEWAL_S
            self._renew(is_awaited=True)

    async def prepare_first_read(self, deadline: float) -> None:
        """The last answer may be too old to know of a source, or to show that it keeps up."""
        now_s = time.monotonic()
        is_old = not self._answers or now_s - self._answers[-1].asked_s > _RENEWAL_S
        self.expect_reads()
        if is_old and self._asking:
            patience_s = min(_NEWS_PATIENCE_S, (deadline - now_s) / 4)
            await asyncio.wait([self._asking], timeout=patience_s)
        self.has_had_read = True

    async def learn(self, began_s: float, deadline: float) -> FreshnessBounds:
        """`bounds`, after waiting a little for the log if need be."""
        until_s = time.monotonic() + SHARE_OF_TIMEOUT * (deadline - time.monotonic())
        for _ in range(2):  # a question from before a pause of this process gets too old an answer
            if self.bounds(began_s) == UNKNOWN and self._asking:
                now_s = time.monotonic()
                self._patient_until_s = min(self._patient_until_s, now_s + PATIENCE_S)
                left_s = min(self._patient_until_s, until_s) - now_s
                await asyncio.wait([self._asking], timeout=max(0.0, left_s))
        return self.bounds(began_s)

    def close(self) -> None:
        self._is_closed = True
        if self._timer:
            self._timer.cancel()
        if self._asking:
            self._asking.cancel()

    def _renew(self, is_awaited: bool = False) -> None:
        if not self._is_closed and (self._asking is None or self._asking.done()):
            if self._timer:
                self._timer.cancel()
            self._asking = asyncio.create_task(self._ask_until_answered(is_awaited))

    async def _ask_until_answered(self, is_awaited: bool) -> None:
        while True:
            asked_s = time.monotonic()
            try:
                positions, clock_ms, source_lag_s = await self._ask(is_awaited)
            except NoAnswer as error:
                logger.debug("asking for the recent positions again: %s", error)
            except Error as error:  # the client's other calls raise it too
                logger.debug("the log will not tell its recent positions: %r", error)
                return
            else:
                (clock := LogClock()).note(clock_ms, asked_s, time.monotonic())
                self._answers.append(_Answer(asked_s, positions, clock))
                self._patient_until_s = math.inf
                self.complete_s = asked_s - source_lag_s if source_lag_s else None
                is_following = source_lag_s and self._renewal_s == _RENEWAL_S
                pause_s = _FOLLOWING_RENEWAL_S if is_following else self._renewal_s
                self._timer = asyncio.get_running_loop().call_later(pause_s, self._renew)
                return
