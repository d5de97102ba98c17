"""Finding a file of the log that rots while its server runs.

The server verifies its records only as it starts, or when they are read. So the files are read
again from the disk, slowly and for ever, and checked against the server's own checksums.

Those show neither a lost end, nor a change in some lengths. But once started, the server only
appends to a stream's block, or replaces the whole file. So those are also hashed as they appear.
And when one vanishes, the server must no longer be counting on its records.
Raft's files come and go, but between them they must hold every entry that the server has applied.
"""

import asyncio
import contextlib
import os
import resource
from collections import deque
from collections.abc import Awaitable, Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple, Self

import xxhash

from graphtide.log.connection import NoAnswer
from graphtide.log.nats.client.streams import REGISTRY
from graphtide.log.nats.server.damage import is_damage, sound_length
from graphtide.log.nats.server.files import checksummed_files, lacks_entries, last_sequences

_BYTES_PER_S = 8 << 20
_FOLLOW_INTERVAL_S = 0.2
_BLOCKS_PER_INTERVAL = 100  # a longer log is looked at less often, since each look lists all of it
_ENTRIES_INTERVAL_S = 5.0
_LOOKS_TO_PROVE_A_GAP = 3  # one can miss a file that is being replaced
_CHUNK_BYTES = 1 << 20
_NEW_BYTES = 64 << 20  # for each interval: after a start, all of the log is new

# Whether any of a stream's records, given as the last sequence of each subject, still counts.
AreNeeded = Callable[[str, Mapping[bytes, int]], Awaitable[bool]]
Applied = Callable[[], Mapping[str, int]]  # by Raft group, as the server has just said


@dataclass
class _Block:
    """It is kept open, or else the file that replaces it could get the same inode."""

    descriptor: int
    inode: int
    length: int = 0
    hashed: xxhash.xxh3_64 = field(default_factory=xxhash.xxh3_64)

    @classmethod
    def at(cls, path: Path) -> Self:
        descriptor = os.open(path, os.O_RDONLY)
        return cls(descriptor, os.fstat(descriptor).st_ino)

    def hash_more(self, most_bytes: int) -> int:
        start, end = self.length, self.length + most_bytes
        while chunk := os.pread(self.descriptor, min(_CHUNK_BYTES, end - self.length), self.length):
            self.hashed.update(chunk)
            self.length += len(chunk)
        return self.length - start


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
        self._vanished: dict[Path, dict[bytes, int]] = {}  # with their last sequences
        self._due = deque[Path]()
        self._intervals = 1  # from one `follow` to the next
        self._most_blocks = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2

    async def until_rot_is_found(self, are_needed: AreNeeded, applied: Applied) -> str:
        """Returns what is wrong."""
        thread = ThreadPoolExecutor(1)
        try:
            return await self._scrub(thread, are_needed, applied)
        except OSError as error:
            return f"it cannot be read: {error}"
        finally:
            thread.submit(self.close)  # after whatever it is still reading
            thread.shutdown(wait=False)

    def follow(self) -> None:
        """Hash what has been appended. Raises `OSError` if the disk fails."""
        paths = self._stream_blocks()
        self._let_go(self._blocks.keys() - paths)
        budget = _NEW_BYTES * self._intervals
        self._intervals = 1 + len(paths) // _BLOCKS_PER_INTERVAL
        for path in paths:
            if path in self._blocks or len(self._blocks) < self._most_blocks:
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

    def close(self) -> None:
        """It keeps the blocks open that it has followed."""
        while self._blocks:
            os.close(self._blocks.popitem()[1].descriptor)

    async def _scrub(
        self, thread: ThreadPoolExecutor, are_needed: AreNeeded, applied: Applied
    ) -> str:
        loop = asyncio.get_running_loop()
        due_s = entries_due_s = loop.time()
        while True:
            with contextlib.suppress(NoAnswer, FileNotFoundError):  # a folder went as it was listed
                await loop.run_in_executor(thread, self.follow)
                if lost := await self._find_loss(are_needed):
                    return f"{lost} is gone"
                if loop.time() >= entries_due_s:
                    if group := await self._find_gap(thread, applied):
                        return f"entries of {group} are gone"
                    entries_due_s = loop.time() + _ENTRIES_INTERVAL_S
                if loop.time() >= due_s:
                    budget = int(_BYTES_PER_S * max(1, _FOLLOW_INTERVAL_S * self._intervals))
                    rotten, read = await loop.run_in_executor(thread, self.find_rot, budget)
                    if rotten:
                        return f"{rotten} has changed"
                    due_s = loop.time() + max(1.0, read / _BYTES_PER_S)
            await asyncio.sleep(_FOLLOW_INTERVAL_S * self._intervals)

    async def _find_gap(self, thread: ThreadPoolExecutor, applied: Applied) -> Path | None:
        """The folder of a Raft group that has lost a block or its snapshot, if any has."""
        loop = asyncio.get_running_loop()
        for group in [self._groups / name for name in applied()] if self._groups else []:
            for _ in range(_LOOKS_TO_PROVE_A_GAP):
                last_index = applied().get(group.name, 0)
                if not await loop.run_in_executor(thread, lacks_entries, group, last_index):
                    break
                await asyncio.sleep(_FOLLOW_INTERVAL_S)
            else:
                return group
        return None

    def _stream_blocks(self) -> list[Path]:
        return sorted(path for path in self._streams.glob("*/msgs/*.blk") if path.stem.isdigit())

    def _next_round(self) -> deque[Path]:
        """The Raft logs come first, since their files live least long."""
        paths = (checksummed_files(self._groups) if self._groups else []) + self._stream_blocks()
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
        is_sound = 0 < length == len(data)
        return not is_sound and path.read_bytes() == data and is_damage(path, data[length:])

    def _follow(self, path: Path, budget: int) -> int:
        block, status = self._blocks.get(path), path.stat()
        if block and block.inode == status.st_ino:
            return block.hash_more(budget) if block.length < status.st_size else 0
        self._blocks[path] = _Block.at(path)
        if block:
            os.close(block.descriptor)
        return self._blocks[path].hash_more(budget)

    def _let_go(self, vanished: set[Path]) -> None:
        """A trim takes the oldest first, so only its newest is read. The registry has no trims."""
        newest = {path.parent: path for path in sorted(vanished, key=lambda each: int(each.stem))}
        for path in vanished:
            descriptor = self._blocks[path].descriptor
            if path == newest[path.parent] or _stream_of(path) == REGISTRY.name:
                self._vanished[path] = last_sequences(Path(f"/dev/fd/{descriptor}"))
            os.close(self._blocks.pop(path).descriptor)

    async def _find_loss(self, are_needed: AreNeeded) -> Path | None:
        for path, records in list(self._vanished.items()):
            is_needed = await are_needed(_stream_of(path), records)
            if is_needed and not await asyncio.to_thread(path.exists):  # a listing can miss one
                return path
            del self._vanished[path]
        return None


def _stream_of(block: Path) -> str:
    return block.parents[1].name


def _read_from_disk(path: Path) -> tuple[int, bytes]:
    """Its inode, and its bytes."""
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return os.fstat(file.fileno()).st_ino, file.read()
