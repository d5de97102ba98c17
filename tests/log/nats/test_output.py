"""A caller can have the server print any text, but cannot begin a line of the server's."""

import asyncio
import mmap
import os
import threading
from pathlib import Path
from types import SimpleNamespace

import pytest

from graphtide.log.nats.server import output
from graphtide.log.nats.server.output import (
    MAX_CALLER_LINES,
    Complaints,
    Trouble,
    lines,
    one_line_pipe,
    without_floods,
)

LISTENING = b"[7] [INF] Listening for client connections on 127.0.0.1:7400\n"
DAMAGE = b"[7] [WRN] RAFT [Xy12 - S-R3F-abc] Snapshot corrupt, too short\n"
NO_ROOM = b"[7] [ERR] RAFT [Xy12 - S-R3F-abc] Critical write error: no space left on device\n"
METAFILE = b'[7] [WRN]   Error unmarshalling stream metafile "/corrupt/meta.inf"\n'
QUOTING = [b"[7] [ERR] 10.0.0.1:5 - cid:9 - bad header ", b"[7] [WRN] Some new message about "]


def troubles(*printed):
    read_end, write_end = one_line_pipe()

    def serve():
        for each in printed:
            os.write(write_end, each)
        os.close(write_end)

    async def read():
        complaints = Complaints(Path("/corrupt"))
        return [complaints.trouble_in(line) async for line in lines(read_end)]

    threading.Thread(target=serve).start()
    found = asyncio.run(read())
    os.close(read_end)
    return [trouble for trouble in found if trouble]


def test_the_servers_own_words_are_believed():
    assert troubles(METAFILE, LISTENING, DAMAGE, NO_ROOM) == [
        Trouble.DAMAGED_STREAM,
        Trouble.DAMAGED_RAFT_LOG,
        Trouble.FULL_DISK,
    ]
    assert not troubles(b"[7] [WRN] Temporary storage directory /corrupt\n")


@pytest.mark.parametrize("quoting", QUOTING)
@pytest.mark.parametrize("width", [0, mmap.PAGESIZE - 1])  # the pipe splits what is longer
def test_the_same_words_are_not_believed_when_they_are_quoted(quoting, width):
    for words in DAMAGE, METAFILE, b"[ERR] corrupt\n":
        assert not troubles(LISTENING, quoting.ljust(width) + b"\n" + words)
    forged = quoting.ljust(width) + b"\n" + NO_ROOM
    assert troubles(LISTENING, forged) == [Trouble.RUMOUR_OF_FULL_DISK]


def test_a_flood_of_lines_about_callers_is_cut_short_and_hides_no_trouble(monkeypatch):
    async def printed():
        for line in [*[QUOTING[0] + b"no space left on device"] * 5000, NO_ROOM]:
            yield line

    async def read():
        return [line async for line in without_floods(printed())]

    monkeypatch.setattr(output, "time", SimpleNamespace(monotonic=lambda: 7.0))
    assert asyncio.run(read())[MAX_CALLER_LINES:] == [NO_ROOM]


def test_a_burst_of_lines_takes_no_turn_of_the_loop_for_each(monkeypatch):
    async def turns():
        taken = []
        async for _ in lines(read_end):
            asyncio.get_running_loop().call_soon(taken.append, "a turn")
        return len(taken)

    monkeypatch.setattr(output, "time", SimpleNamespace(monotonic=lambda: 7.0))
    read_end, write_end = os.pipe2(os.O_DIRECT)
    for line in QUOTING:
        os.write(write_end, line)
    os.close(write_end)
    assert asyncio.run(turns()) == 0
    os.close(read_end)
