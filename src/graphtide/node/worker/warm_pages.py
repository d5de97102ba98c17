"""Memory that a spare touches while it waits, so that it restores a partition sooner.

A virtual machine's host supplies each page at its first use, and may take back any that stay free.
That was half of a restore: see `journal/replacing-one-of-a-thousand.md`. The pages are marked as
disposable, so they count as free, and the kernel takes them for any process that needs them.
"""

import asyncio
import mmap
from contextlib import suppress

import numpy as np

from graphtide.dataflow.exchange.grid import MOST_DIRECT
from graphtide.log.registry import Registry
from graphtide.metadata.topology import read_topology
from graphtide.system.memory import MemoryGauge

WAIT_S = 10.0  # a worker that is starting is a spare for less
MOST_BYTES = 2 << 30  # a restore uses little more before the host takes freed pages back

_SHARE_OF_FREE = 0.6
_BYTES_AT_ONCE = 32 << 20


class WarmPages:
    """Call `release` just before the memory is needed."""

    def __init__(self) -> None:
        self._mappings: list[mmap.mmap] = []

    @property
    def size_bytes(self) -> int:
        return len(self._mappings) * _BYTES_AT_ONCE

    def add_some(self) -> None:
        mapping = mmap.mmap(-1, _BYTES_AT_ONCE, mmap.MAP_PRIVATE)
        with suppress(OSError):  # the system has no huge pages
            mapping.madvise(mmap.MADV_HUGEPAGE)
        np.frombuffer(mapping, np.uint8)[:: mmap.PAGESIZE] = 1
        mapping.madvise(mmap.MADV_FREE)
        self._mappings.append(mapping)

    def release(self) -> None:
        self._mappings.clear()

    async def gather(self, registry: Registry, gauge: MemoryGauge) -> None:
        """Only for a large replica, which waits for one machine with all of its others."""
        while True:
            await asyncio.sleep(WAIT_S)
            if any(each.workers > MOST_DIRECT for each in (await read_topology(registry)).serving):
                break
        memory = await asyncio.to_thread(gauge.read)
        free_bytes = memory.limit_bytes - memory.resident_bytes
        with suppress(OSError):  # it has as much as the system will give
            while self.size_bytes < min(MOST_BYTES, _SHARE_OF_FREE * free_bytes):
                await asyncio.to_thread(self.add_some)
