"""Whole copies that must all give up their views do so one at a time."""

import asyncio
from contextlib import contextmanager

import numpy as np
import pytest

from graphtide.dataflow.worker import Budget
from graphtide.node.exchange.mesh import Traffic
from graphtide.node.worker import rebuild_turns
from graphtide.node.worker.rebuild_turns import RebuildTurns
from graphtide.protocol.reads import PROMISE_S, UNPUBLISHED
from graphtide.protocol.updates import Op
from graphtide_lab.runners.simulator.replica import Replica
from tests.dataflow.test_reserve import MODEL, batch, ring
from tests.dataflow.test_withdrawing import FLOODS, with_a_giant


@pytest.fixture(autouse=True)
def with_no_answer_lost(monkeypatch):
    answerers = []

    @contextmanager
    def answering(log, subject, answer):
        answerers.append(answer)
        yield

    async def canvass(log, subjects, take, *_):
        for answer in answerers:
            await asyncio.sleep(0.001)
            take(answer())

    monkeypatch.setattr(rebuild_turns, "answering", answering)
    monkeypatch.setattr(rebuild_turns, "canvass", canvass)
    monkeypatch.setattr(rebuild_turns, "CATCHING_UP_S", 600)


@pytest.mark.alone  # since a copy that hardly runs loses its turn
@pytest.mark.parametrize("flood", FLOODS)
def test_copies_withdraw_by_turns_and_the_oldest_view_goes_first(flood):
    copies, shown = [with_a_giant() for _ in range(3)], []
    copies[0].write(Op.REMOVE_EDGE, [5], [5])
    for at, copy in enumerate(copies):
        copy.worker.budget = Budget(old_bytes=500_000)
        copy.worker.reader.on_publish = lambda new, at=at: shown.append((at, new.position))

    async def scenario():
        turns = [RebuildTurns(None, at, each.worker, Traffic()) for at, each in enumerate(copies)]
        tasks = [asyncio.create_task(each.run()) for each in turns]
        await asyncio.gather(*(asyncio.to_thread(FLOODS[flood], each) for each in copies))
        assert not any(each.done() for each in tasks)

    asyncio.run(scenario())
    assert shown == [(1, UNPUBLISHED), (1, 4), (2, UNPUBLISHED), (2, 4), (0, UNPUBLISHED), (0, 5)]


@pytest.mark.xfail(strict=True, reason="only whole copies take turns")
def test_a_worker_with_peers_waits_for_its_turn_too():
    replica, ids, asked = Replica(MODEL, 2, 0), np.arange(200), []
    replica.log.batches.append(batch(Op.ADD_EDGE, *ring(len(ids), [1, 2])))
    replica.run_until_quiet()
    worker = replica.workers[0]
    worker.budget, worker.before_withdrawing = Budget(old_bytes=0), lambda: asked.append("turn")
    worker.reader.on_publish = lambda new: asked.append(new.position)
    replica.log.batches.append(batch(Op.SET_FEATURES, ids, rows=np.ones((200, 16), np.float32)))
    replica.run_until_quiet()
    assert asked == ["turn", UNPUBLISHED, 2]


@pytest.mark.parametrize(("cores", "is_passed_over"), [(0.05, True), (0.5, False)])
def test_a_rebuilding_copy_is_waited_for_however_long_it_works(cores, is_passed_over):
    stalls, stage = rebuild_turns._Stalls(), rebuild_turns._Stage.REBUILDING
    verdicts = [
        stalls.has_stalled(rebuild_turns._Standing(-1, 0, stage, 70 + cores * now_s), now_s)
        for now_s in range(100)
    ]
    assert verdicts == [False] * 2 + [is_passed_over] * 98


def test_a_copy_that_makes_no_progress_does_not_keep_the_turn():
    async def scenario():
        slow, sound = (RebuildTurns(None, at, with_a_giant().worker, Traffic()) for at in range(2))
        answering = asyncio.create_task(slow.run())
        await asyncio.sleep(0)
        await slow._claim()
        await asyncio.wait_for(sound._claim(), 2 * PROMISE_S)
        answering.cancel()

    asyncio.run(scenario())
