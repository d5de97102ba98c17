"""Finding a block of a stream that rots while its server runs.

The server verifies its records only as it starts, or when they are read. Once started, it only
appends to a block, or replaces the whole file. So each block's bytes are hashed as they appear,
and are read again from the disk, slowly and for ever.
"""

import asyncio
import contextlib
import os
from collections import deque
from dataclasses import dataclass, field
from pathlib import Path
from typing import BinaryIO

import xxhash

_BYTES_PER_S = 8 << 20
_FOLLOW_INTERVAL_S = 0.2
_CHUNK_BYTES = 1 << 20
_NEW_BYTES = 64 << 20  # for each call: after a start, all of the log is new


@dataclass
class _Block:
    inode: int
    length: int = 0
    hashed: xxhash.xxh3_64 = field(default_factory=xxhash.xxh3_64)


class Scrubber:
    """For one run of one server."""

    def __init__(self, streams: Path) -> None:
        self._streams = streams
        self._blocks: dict[Path, _Block] = {}
        self._due = deque[Path]()

    async def until_rot_is_found(self) -> str:
        """Returns what is wrong."""
        now = asyncio.get_running_loop().time
        rotten, due_s = None, now()
        try:
            while rotten is None:
                await asyncio.to_thread(self.follow)
                if now() >= due_s:
                    rotten, read = await asyncio.to_thread(self.find_rot, _BYTES_PER_S)
                    due_s = now() + max(1.0, read / _BYTES_PER_S)
                await asyncio.sleep(_FOLLOW_INTERVAL_S)
        except OSError as error:
            return f"it cannot be read: {error}"
        return f"{rotten} has changed"

    def follow(self) -> None:
        """Hash what has been appended. Raises `OSError` if the disk fails."""
        paths = sorted(self._streams.glob("*/msgs/*.blk"))
        self._blocks = {path: self._blocks[path] for path in paths if path in self._blocks}
        budget = _NEW_BYTES
        for path in paths:
            with contextlib.suppress(FileNotFoundError):  # it has just been trimmed
                budget -= self._follow(path, budget)

    def find_rot(self, budget: int) -> tuple[Path | None, int]:
        """Read the next blocks again, until they reach `budget` bytes or the last has had its turn.

        Returns one that has changed, if any, and the bytes that were read.
        """
        self._due, read = self._due or deque(self._blocks), 0
        while self._due and read < budget:
            path = self._due.popleft()
            if block := self._blocks.get(path):
                read += block.length
                if _has_rotted(path, block):
                    return path, read
        return None, read

    def _follow(self, path: Path, budget: int) -> int:
        block, status = self._blocks.get(path), path.stat()
        if block and block.inode == status.st_ino and block.length >= status.st_size:
            return 0
        with path.open("rb", buffering=0) as file:
            inode = os.fstat(file.fileno()).st_ino
            if block is None or block.inode != inode:
                block = self._blocks[path] = _Block(inode)
            file.seek(block.length)
            added = _hash(file, budget, block.hashed)
        block.length += added
        return added


def _has_rotted(path: Path, block: _Block) -> bool:
    with contextlib.suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
        if os.fstat(file.fileno()).st_ino == block.inode:
            os.posix_fadvise(file.fileno(), 0, block.length, os.POSIX_FADV_DONTNEED)
            _hash(file, block.length, again := xxhash.xxh3_64())
            return again.digest() != block.hashed.digest()
    return False


def _hash(file: BinaryIO, most_bytes: int, hashed: xxhash.xxh3_64) -> int:
    done = 0
    while chunk := file.read(min(_CHUNK_BYTES, most_bytes - done)):
        hashed.update(chunk)
        done += len(chunk)
    return done
