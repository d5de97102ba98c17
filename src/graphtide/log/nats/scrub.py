"""Finding a file of the log that rots while its server runs.

The server verifies its records only as it starts, or when they are read. So the files are read
again from the disk, slowly and for ever, and checked against the server's own checksums.

Those show neither a lost end, nor a change in some lengths. But once started, the server only
appends to a stream's block, or replaces the whole file. So those are also hashed as they appear.
"""

import asyncio
import contextlib
import os
from collections import deque
from dataclasses import dataclass, field
from pathlib import Path
from typing import BinaryIO, NamedTuple, Self

import xxhash

from graphtide.log.nats.damage import is_damage, sound_length
from graphtide.log.nats.files import checksummed_files

_BYTES_PER_S = 8 << 20
_FOLLOW_INTERVAL_S = 0.2
_CHUNK_BYTES = 1 << 20
_NEW_BYTES = 64 << 20  # for each call: after a start, all of the log is new


@dataclass
class _Block:
    inode: int
    length: int = 0
    hashed: xxhash.xxh3_64 = field(default_factory=xxhash.xxh3_64)


class _Beginning(NamedTuple):
    """Of a file. It is much quicker to recognise than to check again, record by record."""

    length: int
    digest: bytes

    @classmethod
    def of(cls, data: bytes, length: int) -> Self:
        return cls(length, xxhash.xxh3_64_digest(memoryview(data)[:length]))

    def is_in(self, data: bytes) -> bool:
        return self == self.of(data, self.length)


class Scrubber:
    """For one run of one server."""

    def __init__(self, streams: Path, groups: Path | None = None) -> None:
        self._streams = streams
        self._groups = groups
        self._checked: dict[Path, _Beginning] = {}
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
        """Read the next files again, until they reach `budget` bytes or the last has had its turn.

        Returns one that has changed, if any, and the bytes that were read.
        """
        self._due, read = self._due or self._next_round(), 0
        while self._due and read < budget:
            path = self._due.popleft()
            with contextlib.suppress(FileNotFoundError):
                inode, data = _read_from_disk(path)
                read += len(data)
                if self._has_changed(path, inode, data) or self._fails_checksums(path, data):
                    return path, read
        return None, read

    def _next_round(self) -> deque[Path]:
        """The Raft logs come first, since their files live least long."""
        paths = [*(checksummed_files(self._groups) if self._groups else ()), *self._blocks]
        self._checked = {path: self._checked[path] for path in paths if path in self._checked}
        return deque(paths)

    def _has_changed(self, path: Path, inode: int, data: bytes) -> bool:
        if (block := self._blocks.get(path)) is None or block.inode != inode:
            return False
        return not _Beginning(block.length, block.hashed.digest()).is_in(data)

    def _fails_checksums(self, path: Path, data: bytes) -> bool:
        checked = self._checked.get(path)
        length = sound_length(path, data, checked.length if checked and checked.is_in(data) else 0)
        self._checked[path] = _Beginning.of(data, length)
        return length < len(data) and path.read_bytes() == data and is_damage(path, data[length:])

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


def _read_from_disk(path: Path) -> tuple[int, bytes]:
    """Its inode, and its bytes."""
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return os.fstat(file.fileno()).st_ino, file.read()


def _hash(file: BinaryIO, most_bytes: int, hashed: xxhash.xxh3_64) -> int:
    done = 0
    while chunk := file.read(min(_CHUNK_BYTES, most_bytes - done)):
        hashed.update(chunk)
        done += len(chunk)
    return done
