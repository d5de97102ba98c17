"""Bounding the memory of a gateway's reads, without letting those that wait hold up the others.

A read holds its rows from the moment that it is sent, and may then wait long for one partition, or
for a position. So reads that have taken over `PROMPT_S` may keep only half of their room. Any more
drop their rows, and begin again later. A large one is refused instead, since even its ids would
take too much.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass
from typing import TypeVar

from graphtide.gateway.channel import Hold, Offers
from graphtide.gateway.messages import MAX_BODY_BYTES
from graphtide.gateway.requests import BUSY, LARGE_BODIES, Deadline
from graphtide.protocol.errors import Unavailable
from graphtide.system.budget import ByteBudget

SMALL_READ_BYTES = 9 << 10  # of ids and `seen`; only the bound on connections holds these
MEDIUM_READ_BYTES = 128 << 10  # which any read of `MAX_JSON_IDS` fits in
ROOM_BYTES = 32 << 20  # for medium reads, and again for large ones
PROMPT_S = 0.5

T = TypeVar("T")


class Budgets:
    """The rooms of a whole gateway, which its front keeps."""

    def __init__(self) -> None:
        sizes = {"medium": ROOM_BYTES, "large": ROOM_BYTES}
        self._slow_bytes = dict.fromkeys(sizes, 0)  # held by reads that have taken over `PROMPT_S`
        # Each body counts as 1. They are apart, so that writes which wait for the log stop no read.
        sizes |= {"read bodies": LARGE_BODIES, "write bodies": LARGE_BODIES}
        sizes |= {"writes": LARGE_BODIES * MAX_BODY_BYTES}  # once they have been received
        self._budgets = {room: ByteBudget(size) for room, size in sizes.items()}
        self.offers: Offers = {"room": self._take, "slow_room": self._stay}

    @asynccontextmanager
    async def _take(self, room: str, size: int) -> AsyncIterator[None]:
        await self._budgets[room].acquire(size)
        try:
            yield
        finally:
            self._budgets[room].release(size)

    @asynccontextmanager
    async def _stay(self, room: str, size_bytes: int) -> AsyncIterator[bool]:
        """Gives whether one more slow read may keep its room."""
        may_stay = self._slow_bytes[room] + size_bytes <= self._budgets[room].limit_bytes // 2
        self._slow_bytes[room] += size_bytes * may_stay
        try:
            yield may_stay
        finally:
            self._slow_bytes[room] -= size_bytes * may_stay


@dataclass
class Rooms:
    """One process's way to the `Budgets`."""

    hold: Hold
    paused_reads: int = 0  # that have dropped their rows, and are to begin again


class ReadReservation:
    """One read's share of a room. Close it once its answer has been encoded."""

    def __init__(self, rooms: Rooms, size_bytes: int, deadline: Deadline) -> None:
        self._rooms, self._size_bytes, self._deadline = rooms, size_bytes, deadline
        self._is_large = size_bytes > MEDIUM_READ_BYTES
        self._share = "large" if self._is_large else "medium", size_bytes
        self._held = AsyncExitStack()

    async def make_room_for_ids(self) -> None:
        """Call it while the request's body still counts against the bound on bodies."""
        if self._is_large:
            await self._enter()

    async def fetch(self, read: Callable[[], Coroutine[None, None, T]]) -> T:
        """The result of `read`, which may be cancelled and called again. Raises `Unavailable`."""
        if self._size_bytes <= SMALL_READ_BYTES:
            return await read()
        if not self._is_large:
            await self._enter()
        pause_s = PROMPT_S
        while True:
            reading = asyncio.create_task(read())
            try:
                await asyncio.wait([reading], timeout=PROMPT_S)
                if reading.done() or await self._may_stay() or reading.done():
                    return await reading
            finally:
                reading.cancel()
            del reading  # whose traceback would keep the rows
            if self._is_large:
                raise Unavailable(BUSY)
            await self._step_out(pause_s)
            pause_s *= 2

    async def aclose(self) -> None:
        await self._held.aclose()

    async def _enter(self, after_s: float = 0.0) -> None:
        async with self._deadline.for_room():
            await asyncio.sleep(after_s)
            await self._held.enter_async_context(self._rooms.hold("room", *self._share))

    async def _may_stay(self) -> bool:
        staying = self._rooms.hold("slow_room", *self._share)
        return bool(await self._held.enter_async_context(staying))

    async def _step_out(self, pause_s: float) -> None:
        await self.aclose()
        self._rooms.paused_reads += 1
        try:
            await self._enter(pause_s)
        finally:
            self._rooms.paused_reads -= 1
