"""Replicas that must all give up their views do so one at a time."""

import asyncio
from contextlib import contextmanager
from types import SimpleNamespace

import numpy as np
import pytest

from graphtide.dataflow.budget import Budget
from graphtide.log.connection import Message, NoAnswer
from graphtide.metadata.worker_totals import Traffic
from graphtide.node.worker import rebuild_turns
from graphtide.node.worker.rebuild_turns import RebuildTurns
from graphtide.protocol.reads import PROMISE_S, UNPUBLISHED
from graphtide.protocol.updates import Op
from graphtide_lab.runners.simulator.replica import Replica
from tests.dataflow.test_reserve import MODEL, batch, ring
from tests.dataflow.test_withdrawing import FLOODS, with_a_giant


class Bus:
    """The log's connection, for requests within a replica."""

    def __init__(self):
        self.handlers = {}

    @contextmanager
    def subscription(self, subject, handler):
        self.handlers[subject] = handler
        yield

    def publish(self, _, body):
        self.answer = SimpleNamespace(body=body)

    async def request(self, subject, body, _):
        if subject not in self.handlers:
            raise NoAnswer(subject)
        self.handlers[subject](Message(subject, "reply", b"", body))
        return self.answer


def stand_in(index):
    """For a worker."""
    parts = {"counters": SimpleNamespace(windows=0), "memory": SimpleNamespace()}
    return SimpleNamespace(index=index, published=1, is_compared=True, **parts)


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
    monkeypatch.setattr(rebuild_turns, "scatter_gather", canvass)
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
        turns = [RebuildTurns(Bus(), at, each.worker, Traffic()) for at, each in enumerate(copies)]
        tasks = [asyncio.create_task(each.run()) for each in turns]
        await asyncio.gather(*(asyncio.to_thread(FLOODS[flood], each) for each in copies))
        assert not any(each.done() for each in tasks)

    asyncio.run(scenario())
    assert shown == [(1, UNPUBLISHED), (1, 4), (2, UNPUBLISHED), (2, 4), (0, UNPUBLISHED), (0, 5)]


def test_a_worker_with_peers_waits_for_its_turn_too():
    replica, ids, asked = Replica(MODEL, 2, 0), np.arange(200), []
    replica.log.batches.append(batch(Op.ADD_EDGE, *ring(len(ids), [1, 2])))
    replica.run_until_quiet()
    worker = replica.workers[0]
    worker.budget = Budget(old_bytes=0)
    worker.memory.before_withdrawing = lambda: asked.append("turn")
    worker.reader.on_publish = lambda new: asked.append(new.position)
    replica.log.batches.append(batch(Op.SET_FEATURES, ids, rows=np.ones((200, 16), np.float32)))
    replica.run_until_quiet()
    assert asked == ["turn", UNPUBLISHED, 2]


def test_no_turn_is_awaited_from_another_models_replica():
    async def scenario(bus):
        workers, tasks = [], []
        for replica in range(2):
            workers.append(stand_in(0))
            (turns := RebuildTurns(bus, replica, workers[-1], Traffic())).is_peer = lambda _: False
            tasks.append(asyncio.create_task(turns.run()))
        for worker in workers:
            await asyncio.to_thread(worker.memory.before_withdrawing)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(rebuild_turns, "WATCHING_S", 600)
        asyncio.run(scenario(Bus()))


@pytest.mark.parametrize("ending", ["publishes", "dies", "loses worker 0"])
def test_a_replica_keeps_the_turn_until_its_last_worker_is_done(monkeypatch, ending):
    monkeypatch.setattr(rebuild_turns, "_REPEAT_S", 0.01)
    for name in ("WATCHING_S", "SILENCE_S"):
        monkeypatch.setattr(rebuild_turns, name, 600)

    def start(bus, replica, index):
        worker = stand_in(index)
        worker.task = asyncio.create_task(RebuildTurns(bus, replica, worker, Traffic()).run())
        return worker

    def turn_of(worker):
        return asyncio.create_task(asyncio.to_thread(worker.memory.before_withdrawing))

    async def scenario(bus):
        first, second = ([start(bus, at, index) for index in range(3)] for at in range(2))
        await turn_of(first[1])
        waiting = turn_of(second[2])
        await turn_of(first[2])
        first[0].published, first[1].counters.windows = 2, 1
        assert not (await asyncio.wait([waiting], timeout=0.3))[0]
        if ending == "publishes":
            first[2].counters.windows += 1
        else:
            monkeypatch.setattr(rebuild_turns, "SILENCE_S", 0.2)
            for _ in range(3):  # so that it has asked again
                await asyncio.sleep(0.02)
            first[2].task.cancel() if ending == "dies" else bus.handlers.clear()
        await waiting

    asyncio.run(scenario(Bus()))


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
        slow, sound = (RebuildTurns(Bus(), at, with_a_giant().worker, Traffic()) for at in range(2))
        answering = asyncio.create_task(slow.run())
        await asyncio.sleep(0.01)
        await slow._claim()
        await asyncio.wait_for(sound._claim(), 2 * PROMISE_S)
        answering.cancel()

    asyncio.run(scenario())
