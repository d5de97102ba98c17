"""Reading a server's output in lockstep, so that it can be killed before it acts on an error.

JetStream carries on after a write has failed for lack of room. It skips that entry, finds the next
out of order, and then deletes the stream's Raft log, which may alone hold acknowledged records. But
it prints several lines on the way. Its output is therefore a pipe that holds one line: until the
reader asks for more, the server can print one line after the last that was read, and no more.

A *line* is all that the server printed at once. It may quote a caller, line breaks and all, but no
caller can begin one. So only its beginning says who is speaking.

Any stranger can have a line printed, and keeps a descriptor of the server's until that is read. So
such lines must be read faster than they can be caused, or the server's own would wait behind them.
"""

import asyncio
import fcntl
import logging
import mmap
import os
import re
import select
import time
from collections.abc import AsyncIterator
from enum import Enum, auto
from pathlib import Path
from typing import NamedTuple

MAX_CALLER_LINES = 100  # in a second

_TURN_S = 0.01
_NEXT_PIECE_MS = 1
_ABOUT_CALLER = re.compile(rb"\[\d+\] \[\w+\] \S+ - [cr]id:\d+ ")
_WARNING = re.compile(rb"\[\d+\] \[(?:WRN|ERR|FTL)\] +(.*)", re.DOTALL)
_LISTENING = re.compile(rb"\[\d+\] \[INF\] Listening for ")
_FROM_RAFT = re.compile(rb"RAFT \[|Filestore \[(S-|_meta_)|Error creating (raft|filestore)")
_FROM_STORAGE = re.compile(rb"Filestore \[")
_DAMAGE = re.compile(rb"corrupt|checksum|Error unmarshal|will reset", re.IGNORECASE)
_LACKING = re.compile(rb"\[\d+\] \[WRN\] RAFT \[(\w+) - ([\w-]+)\] Draining and replaying snapshot")
_NO_ROOM = re.compile(rb"no space left on device|disk quota exceeded")

logger = logging.getLogger(__name__)


class Trouble(Enum):
    """What a line tells of."""

    DAMAGED_RAFT_LOG = auto()
    DAMAGED_STREAM = auto()
    FULL_DISK = auto()
    RUMOUR_OF_FULL_DISK = auto()  # in words that may be a caller's


class Complaints:
    """Reads the lines of one run of the server that has this folder."""

    def __init__(self, folder: Path) -> None:
        self._folder = bytes(folder)
        self._has_callers = False

    def trouble_in(self, line: bytes) -> Trouble | None:
        """Damage is believed only from before the server listens, or from its storage."""
        self._has_callers |= bool(_LISTENING.match(line))
        if not (warning := _WARNING.match(line)):
            return None
        words = warning[1].replace(self._folder, b"")
        is_raft = bool(_FROM_RAFT.match(words))
        is_own = is_raft or bool(_FROM_STORAGE.match(words)) or not self._has_callers
        if _NO_ROOM.search(words):
            return Trouble.FULL_DISK if is_own else Trouble.RUMOUR_OF_FULL_DISK
        if is_own and _DAMAGE.search(words):
            return Trouble.DAMAGED_RAFT_LOG if is_raft else Trouble.DAMAGED_STREAM
        return None


class Lack(NamedTuple):
    """A stream lacks records that its Raft snapshot names, and the server has got them from nobody.

    It stands in no election of that group until it has.
    """

    server: str  # its own id
    group: str


def lack_in(line: bytes) -> Lack | None:
    found = _LACKING.match(line)
    return Lack(found[1].decode(), found[2].decode()) if found else None


def one_line_pipe() -> tuple[int, int]:
    """The ends for reading and for writing."""
    read_end, write_end = os.pipe2(os.O_DIRECT | os.O_CLOEXEC)  # each write takes a whole page
    fcntl.fcntl(read_end, fcntl.F_SETPIPE_SZ, mmap.PAGESIZE)
    return read_end, write_end


async def lines(read_end: int) -> AsyncIterator[bytes]:
    """Until the writer ends. Unlike asyncio's streams, this reads nothing ahead."""
    pipe, line, turn_ends_s = select.poll(), b"", 0.0
    pipe.register(read_end, select.POLLIN)
    while True:
        # In a burst the next piece is a moment away, and a turn of the loop for each is too slow.
        if time.monotonic() > turn_ends_s or not pipe.poll(_NEXT_PIECE_MS):
            await _until_readable(read_end)
            turn_ends_s = time.monotonic() + _TURN_S
        if not (piece := os.read(read_end, mmap.PAGESIZE)):
            return
        line += piece
        if len(piece) < mmap.PAGESIZE:  # a longer write comes in several
            yield line.removesuffix(b"\n")
            line = b""


async def without_floods(printed: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
    """Of the lines about connections, only the first few of each second."""
    count, second_ends_s = 0, 0.0
    async for line in printed:
        if time.monotonic() > second_ends_s:
            if count > MAX_CALLER_LINES:
                logger.warning("left out %d lines about connections", count - MAX_CALLER_LINES)
            count, second_ends_s = 0, time.monotonic() + 1
        is_about_caller = bool(_ABOUT_CALLER.match(line))
        count += is_about_caller
        if count <= MAX_CALLER_LINES or not is_about_caller:
            yield line


async def _until_readable(descriptor: int) -> None:
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(descriptor, readable.set)
    try:
        await readable.wait()
    finally:
        loop.remove_reader(descriptor)
