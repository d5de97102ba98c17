"""Keeping a writer's open writes among those that the sequencer remembers. No I/O.

It remembers only the `RECENT_WRITES` highest sequences of each writer. If more than those overtook
a write that still has to be repeated, nobody could find out any more whether it was applied.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from graphtide.log.sequencer.state import RECENT_WRITES


class OpenWrites:
    """Numbers a writer's writes from 0, and knows the oldest whose outcome is still open."""

    def __init__(self) -> None:
        self.oldest = self.next = 0  # equal while none is open
        self._open: set[int] = set()

    def may_outrun(self, number: int) -> bool:
        """Whether this write could make the sequencer forget the oldest open one."""
        return number >= self.oldest + RECENT_WRITES

    def open(self) -> int:
        self._open.add(self.next)
        self.next += 1
        return self.next - 1

    def settle(self, number: int) -> None:
        self._open.discard(number)
        while self.oldest < self.next and self.oldest not in self._open:
            self.oldest += 1


class Turns:
    """Holds back those writes of a named writer that could outrun an earlier one in flight."""

    def __init__(self) -> None:
        self._writers: defaultdict[str, OpenWrites] = defaultdict(OpenWrites)
        self._waiting: dict[tuple[str, int], asyncio.Event] = {}

    @asynccontextmanager
    async def take(self, writer: str) -> AsyncIterator[None]:
        """The write is in flight for as long as the block runs."""
        writes = self._writers[writer]
        number = writes.open()
        try:
            if writes.may_outrun(number):
                await self._waiting.setdefault((writer, number), asyncio.Event()).wait()
            yield
        finally:
            self._waiting.pop((writer, number), None)
            self._settle(writer, number)

    def _settle(self, writer: str, number: int) -> None:
        writes = self._writers[writer]
        was_oldest = writes.oldest
        writes.settle(number)
        for settled in range(was_oldest, writes.oldest):
            if turn := self._waiting.get((writer, settled + RECENT_WRITES)):
                turn.set()
        if writes.oldest == writes.next:
            del self._writers[writer]
