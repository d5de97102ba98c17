"""Judging rows by the log's own account, when their server's clock cannot be relied on yet.

The sequencer says which position was the newest at each of the last 2 s. A row that has reached
the one of 2 s before its read began is fresh. One answer so covers the reads of the next 2 s.
If the log does not answer, nothing is proven, and the rows are marked.
"""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable

from graphtide.log.connection import NoAnswer
from graphtide.log.messages import RECENT_STEP_S
from graphtide.protocol.errors import Error
from graphtide.protocol.reads import CLOCK_RATE_SLACK, PROMISE_S

PATIENCE_S = 1.0  # for the log, from the first question that it leaves unanswered

_RENEW_AFTER_S = 1.0  # so that reads which keep needing an answer never wait for one

logger = logging.getLogger(__name__)


class RecentPositions:
    """Asks only when it is needed. `ask` is as `sequencer_client.recent_positions`."""

    def __init__(self, ask: Callable[[], Awaitable[list[int]]]) -> None:
        self._ask = ask
        self._positions: list[int] = []  # the newest first
        self._asked_s = -math.inf  # when those were asked for
        self._asking: asyncio.Task[None] | None = None
        self._patient_until_s = -math.inf
        self._judging: set[asyncio.Task[None]] = set()
        self._is_closed = False

    @property
    def newest(self) -> int:
        """The highest position that the log has told of."""
        return max(self._positions, default=0)

    def fresh_from(self, began_s: float) -> float:
        """The least position that is provably fresh for a read. Infinite if none is known."""
        if began_s - self._asked_s > _RENEW_AFTER_S:
            self._renew()
        # Both our clock and the sequencer's may be off.
        before_s = PROMISE_S * (1 - 2 * CLOCK_RATE_SLACK) - (began_s - self._asked_s)
        if before_s < 0:
            return math.inf
        return self._positions[min(int(before_s / RECENT_STEP_S), len(self._positions) - 1)]

    async def learn(self, began_s: float, deadline: float) -> float:
        """`fresh_from`, after waiting a little for the log if need be."""
        if self.fresh_from(began_s) == math.inf and self._asking:
            now_s = time.monotonic()
            left_s = min(self._patient_until_s - now_s, (deadline - now_s) / 2)
            await asyncio.wait([self._asking], timeout=max(0.0, left_s))
        return self.fresh_from(began_s)

    def tell(self, began_s: float, deadline: float, judge: Callable[[float], None]) -> None:
        """Call `judge` with what `learn` gives, at once if that is known."""

        async def later() -> None:
            judge(await self.learn(began_s, deadline))

        if (position := self.fresh_from(began_s)) < math.inf:
            judge(position)
        else:
            self._judging.add(task := asyncio.create_task(later()))
            task.add_done_callback(self._judging.remove)

    def close(self) -> None:
        self._is_closed = True
        if self._asking:
            self._asking.cancel()

    def _renew(self) -> None:
        if not self._is_closed and (self._asking is None or self._asking.done()):
            self._patient_until_s = time.monotonic() + PATIENCE_S
            self._asking = asyncio.create_task(self._ask_until_answered())

    async def _ask_until_answered(self) -> None:
        while True:
            asked_s = time.monotonic()
            try:
                self._positions, self._asked_s = await self._ask(), asked_s
            except NoAnswer as error:
                logger.debug("asking for the recent positions again: %s", error)
            except Error as error:  # the client's other calls raise it too
                logger.debug("the log will not tell its recent positions: %r", error)
                return
            else:
                return
