"""The copy of its embeddings that a worker holds for a dump."""

import asyncio
import errno
import os

import numpy as np
import pytest

from graphtide.metadata.membership import Assignment
from graphtide.node.worker import dumps
from graphtide.node.worker.dump_file import DumpFile
from graphtide.node.worker.dumps import Begin, Copy, Dumps, Fetch, Release

IDS, ROWS = np.arange(30), np.arange(30 * 16, dtype=np.float32).reshape(30, 16)[:, :5]


def written() -> DumpFile:
    file = DumpFile(None, 5)
    for some in (slice(0, 1), slice(1, 20), slice(20, 30)):
        file(IDS[some], ROWS[some])
    file.finish()
    return file


def test_a_file_gives_back_its_slices_in_pieces_of_any_size():
    file, ids, rows = written(), b"", b""
    while (piece := file.read(len(ids) // 8, 7 * 28))[0]:
        assert sum(map(len, piece)) <= 7 * 28
        ids, rows = ids + piece[0], rows + piece[1]
    assert (ids, rows) == (IDS.tobytes(), ROWS.tobytes())
    file.close()


def test_a_disk_without_room_is_named(tmp_path, monkeypatch):
    file = DumpFile(str(tmp_path), 16)
    with pytest.raises(OSError, match=f"over half of the .* free in {tmp_path}"):
        file.require_room(1 << 50)
    file.close()

    def refuse(*_):
        raise OSError(errno.ENOSPC, "full")

    monkeypatch.setattr(os, "pwrite", refuse)
    with pytest.raises(OSError, match="full"):
        written()


def test_a_worker_holds_one_copy_and_not_for_ever(monkeypatch):
    async def scenario():
        held = Dumps(None, Assignment(0, 0), lambda: 0.0)
        for dump_id in (1, 2):
            held._keep(Copy(dump_id, 7, written()))
        assert [bool(await held._act(Fetch(dump_id, 0))) for dump_id in (1, 2)] == [False, True]
        monkeypatch.setattr(dumps, "HELD_FOR_S", 0.01)
        assert await held._act(Fetch(2, 0))
        await asyncio.sleep(0.05)
        assert not await held._act(Fetch(2, 0))
        held._keep(Copy(3, 7, written()))  # which nobody ever fetches
        await asyncio.sleep(0.05)
        assert not await held._act(Fetch(3, 0))

    asyncio.run(scenario())


def test_an_unfinished_copy_says_how_far_it_is_or_why_it_failed():
    async def scenario():
        held = Dumps(None, Assignment(0, 0), lambda: 0.0)
        for state in (0.5, "no room"):
            held.note(3, state)
            assert [await held._act(Fetch(dump_id, 0)) for dump_id in (2, 3)] == [False, state]

    asyncio.run(scenario())


def test_rows_in_dispute_are_not_dumped():
    async def scenario():
        held = Dumps(None, Assignment(0, 0), lambda: 0.0)
        held._keep(Copy(1, 7, written()))
        for is_withheld in (True, False):
            held.withhold(is_withheld)
            fetched = await held._act(Fetch(1, 0))
            assert bool(fetched) == await held._act(Begin(2, 0, 1.0)) != is_withheld
        await held._act(Release(1))

    asyncio.run(scenario())
