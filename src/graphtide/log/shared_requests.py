"""Letting many callers share one request."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, Self, TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


class RequestGroup(Generic[Item, Result]):
    """Items that are sent together, once: after `hold_s`, or as soon as the group is hurried.

    With no hold, that is in the next turn of the event loop. Items may join until `send` closes the
    group. The sending is abandoned when nobody waits for it any more.
    """

    def __init__(self, send: Callable[[Self], Awaitable[Result]], hold_s: float) -> None:
        self.items: list[Item] = []
        self.is_open = True
        self._loop = asyncio.get_running_loop()
        self._send: Callable[..., Awaitable[Result]] = send
        self._results: list[asyncio.Future[Result]] = []  # one for each item's caller
        self._waiting = 0
        self._sending: asyncio.Task[None] | None = None
        self._hold = self._loop.call_later(hold_s, self.hurry) if hold_s else None
        if not hold_s:
            self.hurry()

    def hurry(self) -> None:
        """End the hold."""
        if self._hold:
            self._hold.cancel()
            self._hold = None
        self._sending = self._sending or self._loop.create_task(self._send_and_tell())

    def close(self) -> list[Item]:
        """End the hold, take no more items, and return those that it has."""
        self.hurry()
        self.is_open = False
        return self.items

    async def join(self, item: Item) -> tuple[Result, int]:
        """What sending the group returned, and the item's place in it."""
        place, result = len(self.items), self._loop.create_future()
        self.items.append(item)
        self._results.append(result)
        self._waiting += 1
        try:
            return await result, place
        finally:
            self._waiting -= 1
            if not self._waiting:
                self._abandon()

    def _abandon(self) -> None:
        self.close()
        assert self._sending
        self._sending.cancel()

    async def _send_and_tell(self) -> None:
        try:
            result = await self._send(self)
        except Exception as error:  # noqa: BLE001 - each caller raises it
            for each in self._results:
                if not each.done():
                    each.set_exception(error)
        else:
            for each in self._results:
                if not each.done():
                    each.set_result(result)
