"""A caller can have the server print any text, but cannot begin a line of the server's."""

import asyncio
import mmap
import os
import threading
from pathlib import Path

import pytest

from graphtide.node.logserver.output import Complaints, Trouble, lines, one_line_pipe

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
