"""One answer for many callers, so that their cost does not grow with their number."""

import asyncio
import math
import time
from collections.abc import Callable, Coroutine
from typing import Generic, TypeVar

T = TypeVar("T")


class Shared(Generic[T]):
    """Runs `ask` only when somebody wants its answer, and at most once in `interval_s`."""

    def __init__(self, ask: Callable[[], Coroutine[None, None, T]], interval_s: float) -> None:
        self.interval_s = interval_s
        self._ask = ask
        self._asking: asyncio.Task[T] | None = None
        self._asked_s = -math.inf

    async def get(self) -> T:
        is_old = time.monotonic() - self._asked_s >= self.interval_s
        if self._asking is None or (self._asking.done() and is_old):
            self._asking, self._asked_s = asyncio.create_task(self._ask()), time.monotonic()
        return await asyncio.shield(self._asking)
