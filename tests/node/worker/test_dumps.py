"""The copy of its embeddings that a worker holds for a dump."""

import asyncio

import numpy as np

from graphtide.node.worker import dumps
from graphtide.node.worker.config import Assignment
from graphtide.node.worker.dumps import Begin, Copy, Dumps, Fetch


def test_a_worker_holds_one_copy_and_not_for_ever(monkeypatch):
    monkeypatch.setattr(dumps, "HELD_FOR_S", 0.01)

    async def scenario():
        held = Dumps(None, Assignment(0, 0), lambda: 0.0)
        for dump_id in (1, 2):
            held._keep(Copy(dump_id, 7, np.arange(3), np.zeros((3, 4), np.float32)))
        assert [bool(held._act(Fetch(dump_id, 0))) for dump_id in (1, 2)] == [False, True]
        assert held.held_bytes == 3 * (8 + 4 * 4)
        await asyncio.sleep(0.05)
        assert not held._act(Fetch(2, 0))

    asyncio.run(scenario())


def test_rows_in_dispute_are_not_dumped():
    async def scenario():
        held = Dumps(None, Assignment(0, 0), lambda: 0.0)
        held._keep(Copy(1, 7, np.arange(3), np.zeros((3, 4), np.float32)))
        for is_withheld in (True, False):
            held.withhold(is_withheld)
            assert bool(held._act(Fetch(1, 0))) == held._act(Begin(2, 0, 1.0)) != is_withheld

    asyncio.run(scenario())
