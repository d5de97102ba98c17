"""Letting many callers share one request."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from graphtide.protocol.events import happens_within

Item = TypeVar("Item")
Result = TypeVar("Result")


class RequestGroup(Generic[Item, Result]):
    """Items that are sent together, once: after `hold_s`, or as soon as the group is hurried.

    With no hold, that is in the next turn of the event loop. Items may join until `send` closes the
    group. The sending is abandoned when nobody waits for it any more.
    """

    def __init__(
        self, send: Callable[["RequestGroup[Item, Result]"], Awaitable[Result]], hold_s: float
    ) -> None:
        self.items: list[Item] = []
        self.is_open = True
        self._hurried = asyncio.Event()
        self._waiting = 0
        self._sending = asyncio.create_task(self._send_after(send, hold_s))

    def hurry(self) -> None:
        """End the hold."""
        self._hurried.set()

    def close(self) -> list[Item]:
        """End the hold, take no more items, and return those that it has."""
        self.hurry()
        self.is_open = False
        return self.items

    async def join(self, item: Item) -> tuple[Result, int]:
        """What sending the group returned, and the item's place in it."""
        place = len(self.items)
        self.items.append(item)
        self._waiting += 1
        try:
            return await asyncio.shield(self._sending), place
        finally:
            self._waiting -= 1
            if not self._waiting:
                self.close()
                self._sending.cancel()

    async def _send_after(
        self, send: Callable[["RequestGroup[Item, Result]"], Awaitable[Result]], hold_s: float
    ) -> Result:
        if hold_s:
            await happens_within(self._hurried, hold_s)
        return await send(self)
