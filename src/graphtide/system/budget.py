"""A bound on the bytes that asyncio tasks hold at once."""

import asyncio


class ByteBudget:
    """A semaphore that counts bytes, first come first served. One item always fits."""

    def __init__(self, limit_bytes: int) -> None:
        self.used_bytes = 0
        self.limit_bytes = limit_bytes
        self._queue = asyncio.Lock()
        self._released = asyncio.Event()
        self._waiting = self._awaited_bytes = 0

    @property
    def is_oversubscribed(self) -> bool:
        """Whether more is waiting than it holds."""
        return self._awaited_bytes > self.limit_bytes

    def try_acquire(self, size_bytes: int) -> bool:
        """Take room, if that needs no wait."""
        if self._waiting or not self._fits(size_bytes):
            return False
        self.used_bytes += size_bytes
        return True

    async def acquire(self, size_bytes: int) -> None:
        """Wait for room, and take it."""
        self._waiting += 1
        self._awaited_bytes += size_bytes
        try:
            async with self._queue:
                while not self._fits(size_bytes):
                    self._released.clear()
                    await self._released.wait()
                self.used_bytes += size_bytes
        finally:
            self._waiting -= 1
            self._awaited_bytes -= size_bytes

    def _fits(self, size_bytes: int) -> bool:
        return not self.used_bytes or self.used_bytes + size_bytes <= self.limit_bytes

    def resize(self, limit_bytes: int) -> None:
        """Change the limit, also for whoever is waiting."""
        self.limit_bytes = limit_bytes
        self._released.set()

    def release(self, size_bytes: int) -> None:
        """Give room back."""
        self.used_bytes -= size_bytes
        self._released.set()
