"""Waiting for a step of a command, with a time limit and reports of progress."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace
from typing import TypeVar

from graphtide.protocol.errors import ClusterError
from graphtide.system.progress import Report

CHECK_INTERVAL_S = 0.1
T = TypeVar("T")


@dataclass(frozen=True)
class StepWaiter:
    """How long to wait for each step, whom to tell, and a check that raises if it is hopeless."""

    timeout_s: float
    report: Report
    check: Callable[[], None] = lambda: None

    def checking(self, check: Callable[[], None]) -> "StepWaiter":
        return replace(self, check=check)

    def wait(
        self,
        step: Awaitable[T],
        activity: Callable[[], str],
        fraction: Callable[[], float | None] = lambda: None,
    ) -> T:
        """Run a step that would otherwise wait for ever.

        The time counts from when the `fraction` that is done was last higher than ever before. So
        a step that keeps beginning again runs out of time too.
        """
        return asyncio.run(self._watch(step, activity, fraction))

    async def _watch(
        self, step: Awaitable[T], activity: Callable[[], str], fraction: Callable[[], float | None]
    ) -> T:
        task = asyncio.ensure_future(step)
        furthest, advanced_s = 0.0, time.monotonic()
        while not task.done():
            if (done := fraction()) and done > furthest:
                furthest, advanced_s = done, time.monotonic()
            if time.monotonic() - advanced_s > self.timeout_s:
                raise ClusterError(f"gave up after {self.timeout_s:g} s of {activity()}")
            self.report(activity(), done)
            self.check()
            await asyncio.wait([task], timeout=CHECK_INTERVAL_S)
        return task.result()
