"""Bounding the memory of a gateway's reads, without letting those that wait hold up the others.

A read holds its rows from the moment that it is sent, and may then wait long for one partition, or
for a position. So reads that have taken over `PROMPT_S` may keep only half of their room. Any more
drop their rows, and begin again later. A large one is refused instead, since even its ids would
take too much.
"""

import asyncio
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from typing import TypeVar

from graphtide.gateway.requests import BUSY, Deadline
from graphtide.protocol.budget import ByteBudget
from graphtide.protocol.errors import Unavailable

SMALL_READ_BYTES = 9 << 10  # of ids and `seen`; only the bound on connections holds these
MEDIUM_READ_BYTES = 128 << 10  # which any read of `MAX_JSON_IDS` fits in
ROOM_BYTES = 32 << 20  # for medium reads, and again for large ones
PROMPT_S = 0.5

T = TypeVar("T")


@dataclass
class ReadRoom:
    budget: ByteBudget = field(default_factory=lambda: ByteBudget(ROOM_BYTES))
    slow_bytes: int = 0  # of the budget, held by reads that have taken over `PROMPT_S`


@dataclass
class Rooms:
    medium: ReadRoom = field(default_factory=ReadRoom)
    large: ReadRoom = field(default_factory=ReadRoom)
    paused_reads: int = 0  # that have dropped their rows, and are to begin again


class Reservation:
    """One read's share of a room. Close it once its answer has been encoded."""

    def __init__(self, rooms: Rooms, size_bytes: int, deadline: Deadline) -> None:
        self._rooms, self._size_bytes, self._deadline = rooms, size_bytes, deadline
        self._is_large = size_bytes > MEDIUM_READ_BYTES
        self._room = rooms.large if self._is_large else rooms.medium
        self._held_bytes = self._slow_bytes = 0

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
                if reading.done() or self._may_stay():
                    return await reading
            finally:
                reading.cancel()
            del reading  # whose traceback would keep the rows
            if self._is_large:
                raise Unavailable(BUSY)
            await self._step_out(pause_s)
            pause_s *= 2

    def close(self) -> None:
        self._room.budget.release(self._held_bytes)
        self._room.slow_bytes -= self._slow_bytes
        self._held_bytes = self._slow_bytes = 0

    async def _enter(self, after_s: float = 0.0) -> None:
        async with self._deadline.for_room():
            await asyncio.sleep(after_s)
            await self._room.budget.acquire(self._size_bytes)
        self._held_bytes = self._size_bytes

    def _may_stay(self) -> bool:
        if self._room.slow_bytes + self._size_bytes > self._room.budget.limit_bytes // 2:
            return False
        self._slow_bytes = self._size_bytes
        self._room.slow_bytes += self._size_bytes
        return True

    async def _step_out(self, pause_s: float) -> None:
        self.close()
        self._rooms.paused_reads += 1
        try:
            await self._enter(pause_s)
        finally:
            self._rooms.paused_reads -= 1
