"""Reading a server's output in lockstep, so that it can be killed before it acts on an error.

JetStream carries on after a write has failed for lack of room. It skips that entry, finds the next
out of order, and then deletes the stream's Raft log, which may alone hold acknowledged records. But
it prints several lines on the way. Its output is therefore a pipe that holds one line: until the
reader asks for more, the server can print one line after the last that was read, and no more.
"""

import asyncio
import fcntl
import mmap
import os
from collections.abc import AsyncIterator


def one_line_pipe() -> tuple[int, int]:
    """The ends for reading and for writing."""
    read_end, write_end = os.pipe2(os.O_DIRECT | os.O_CLOEXEC)  # each write takes a whole page
    fcntl.fcntl(read_end, fcntl.F_SETPIPE_SZ, mmap.PAGESIZE)
    return read_end, write_end


async def lines(read_end: int) -> AsyncIterator[bytes]:
    """Until the writer ends. Unlike asyncio's streams, this reads nothing ahead."""
    loop, line = asyncio.get_running_loop(), b""
    while True:
        readable = asyncio.Event()
        loop.add_reader(read_end, readable.set)
        try:
            await readable.wait()
        finally:
            loop.remove_reader(read_end)
        if not (piece := os.read(read_end, mmap.PAGESIZE)):
            return
        *whole, line = (line + piece).split(b"\n")
        for each in whole:
            yield each
