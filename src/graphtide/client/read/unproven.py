"""Ending a read that has rows from a server whose clock has not been seen to run.

Those that the log shows to be fresh are given as they are, and those that it shows to be old are
marked. For any in between no clock can tell a worker's usual lag from a freeze, so they are read
again at a position that is surely fresh. If that does not come in time, they are marked.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from graphtide.client.read.bundle import Read, ReadResult, fail, put_rows
from graphtide.client.read.recent_positions import SHARE_OF_TIMEOUT, RecentPositions
from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.errors import Unavailable
from graphtide.protocol.reads import PROMISE_S

ReadAgain = Callable[[Int64s, int, float, float], Awaitable[ReadResult]]


class UnprovenRows:
    """`read_again` takes ids, their least position, a deadline, and when the read began."""

    def __init__(self, recent: RecentPositions, read_again: ReadAgain) -> None:
        self._recent = recent
        self._read_again = read_again
        self._settling: dict[asyncio.Task[None], Read] = {}

    def settle(self, read: Read, result: ReadResult, is_unproven: Bools) -> None:
        """Give the read its result, at once if no row is in doubt."""
        self._recent.expect_reads()
        if result.positions[is_unproven].min() >= self._recent.bounds(read.began_s).fresh_from:
            read.set_result(result)
            return
        task = asyncio.create_task(self._settle(read, result, is_unproven))
        self._settling[task] = read
        task.add_done_callback(self._end)
        read.add_done_callback(lambda _: task.cancel())

    def _end(self, task: asyncio.Task[None]) -> None:
        read = self._settling.pop(task)
        if not task.cancelled() and isinstance(error := task.exception(), Exception):
            fail(read, error)  # as at a handover, after which it begins again

    async def _settle(self, read: Read, result: ReadResult, is_unproven: Bools) -> None:
        stale_below, fresh_from = await self._recent.learn(read.began_s, read.deadline)
        is_behind = is_unproven & (result.positions < fresh_from)
        result.stale[is_behind] = True
        if (rows := is_behind & (result.positions >= stale_below)).any():
            now_s = time.monotonic()
            deadline = now_s + min(PROMISE_S, SHARE_OF_TIMEOUT * (read.deadline - now_s))
            with suppress(Unavailable):
                new = await self._read_again(
                    read.ids[rows], int(fresh_from), deadline, read.began_s
                )
                put_rows(result, rows, new)
        if not read.done():
            read.set_result(result)
