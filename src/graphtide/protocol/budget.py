"""A bound on the bytes that asyncio tasks hold at once."""

import asyncio


class ByteBudget:
    """A semaphore that counts bytes, first come first served. One item always fits."""

    def __init__(self, limit_bytes: int) -> None:
        self.used_bytes = 0
        self.limit_bytes = limit_bytes
        self._queue = asyncio.Lock()
        self._released = asyncio.Event()

    async def acquire(self, size_bytes: int) -> None:
        """Wait for room, and take it."""
        async with self._queue:
            while self.used_bytes and self.used_bytes + size_bytes > self.limit_bytes:
                self._released.clear()
                await self._released.wait()
            self.used_bytes += size_bytes

    def resize(self, limit_bytes: int) -> None:
        """Change the limit, also for whoever is waiting."""
        self.limit_bytes = limit_bytes
        self._released.set()

    def release(self, size_bytes: int) -> None:
        """Give room back."""
        self.used_bytes -= size_bytes
        self._released.set()
