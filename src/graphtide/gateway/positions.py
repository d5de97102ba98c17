"""What each of a gateway's processes has read, so that together they never go backwards.

A caller's next request may come on another connection, and so to another process. Each *publishes*
its client's minimum positions before it answers, and *adopts* those of the others before it reads.

There is no lock, which a paused process could hold. Each process has two slots, writes the one
that is not in use, and then names it by its checksum. A copy with another checksum is taken again.

Models that are read by name have *lanes* of their own, so that they do not wait for each other.
Two names that happen to share a lane do wait.
"""

import mmap
import zlib

import numpy as np
from xxhash import xxh3_64_intdigest

from graphtide.client.read.min_positions import MAX_RANGES, MinPositions
from graphtide.protocol.arrays import Int64s

LANES = 8


class SharedPositions:
    """Make it before forking. Each process then sets `own` to its number."""

    def __init__(self, processes: int, lanes: int = LANES) -> None:
        self.own = 0
        self._lanes = [SharedPositions(processes, 0) for _ in range(lanes)]
        self._names_memory = mmap.mmap(-1, 8 * processes)
        self._names = memoryview(self._names_memory).cast("Q")  # the lowest bit is the slot
        memory = mmap.mmap(-1, processes * 2 * 8 * (1 + MAX_RANGES))  # only used pages count
        self._slots = np.frombuffer(memory, np.int64).reshape(processes, 2, -1)  # a length first
        self._adopter: MinPositions | None = None
        self._publisher: MinPositions | None = None
        self._adopted = self._published = b""

    def of(self, model: str) -> "SharedPositions":
        lane = self._lanes[zlib.crc32(model.encode()) % len(self._lanes)]
        lane.own = self.own
        return lane

    def publish(self, mine: MinPositions) -> None:
        if mine is not self._publisher and self._published:
            mine.rise_to(np.frombuffer(self._published, np.int64))
        self._publisher = mine
        if (content := mine.column.tobytes()) != self._published:
            side = 1 - self._names[self.own] % 2
            slot = self._slots[self.own, side]
            slot[0], slot[1 : 1 + len(mine.column)] = len(mine.column), mine.column
            self._names[self.own], self._published = _name(content, side), content

    def adopt(self, mine: MinPositions) -> None:
        if mine is not self._adopter:  # a resize or a rollout makes new ones
            self._adopter, self._adopted = mine, bytes(len(self._names_memory))
        if (names := self._names_memory[:]) != self._adopted:
            for process, known in enumerate(memoryview(self._adopted).cast("Q")):
                if process != self.own and self._names[process] != known:
                    mine.rise_to(self._of(process))
            self._adopted = names

    def _of(self, process: int) -> Int64s:
        while True:
            side = (name := self._names[process]) % 2
            slot = self._slots[process, side]
            if _name(content := slot[1 : 1 + slot[0]].tobytes(), side) == name:
                return np.frombuffer(content, np.int64)


def _name(content: bytes, side: int) -> int:
    return xxh3_64_intdigest(content) & ~1 | side
