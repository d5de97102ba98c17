"""Far more writes in flight than a cluster can take, on a clock that jumps, so that runs repeat.

The writers, the sequencer and its admission are the real ones. The servers and the workers are a
model, in which they share one processor: whatever is stored in vain is taken from the workers.
"""

import asyncio
import contextlib
import itertools
import random
from typing import NamedTuple

import msgspec
import pytest

from graphtide.log.connection import Message, NoAnswer
from graphtide.log.messages import (
    WRITERS_SUBJECT,
    Location,
    Progress,
    ReplyTo,
    checksum,
    decode_request,
    encode_answer,
    nonce_of,
)
from graphtide.log.nats.streams import SHARDS
from graphtide.log.sequencer.admission import Admission
from graphtide.log.sequencer.leader import Leader
from graphtide.log.sequencer.state import SequencerState
from graphtide.log.writer import LogWriter
from graphtide.protocol.errors import Overloaded
from tests.log.crowd import JumpingLoop

BATCH = bytes(360_000)  # 20,000 rows
STORE_S, APPLY_S = 0.005, 0.005  # for each, as on two cores
SECONDS = 15
MOST_HELD_S = 5 + 2  # its allowance, and the requests that it makes


class ModelCluster:
    def __init__(self, tasks: asyncio.TaskGroup, idle_s: float = 0.0) -> None:
        """Workers that are slow by themselves take `idle_s` more for each batch."""
        self._idle_s = idle_s
        self.saved = self.applied = 0  # positions
        self._now, self._tasks = asyncio.get_running_loop().time, tasks
        self._admission = Admission(1 << 40)
        self._admission.note_serving({0: 1})
        self._leader = Leader("s", SequencerState([0] * len(SHARDS)), self._admission, 1e9, 0.0)
        self._free_s = 0.0
        self._has_caught_up = asyncio.Event()
        self._numbers = itertools.count(1)
        self._answers: dict[ReplyTo, asyncio.Future[bytes]] = {}
        self._loops = [tasks.create_task(each) for each in (self._cut(), self._apply())]

    async def request(self, subject: str, body: bytes, timeout_s: float, _headers=None) -> Message:
        if subject == WRITERS_SUBJECT:
            reply = ReplyTo(str(next(self._numbers)), nonce_of(body))
            answer = self._answers[reply] = asyncio.Future()
            self._leader.receive(reply, decode_request(subject, body), self._now())
        else:
            answer = self._tasks.create_task(self._store(subject, body))
        if not (await asyncio.wait([answer], timeout=timeout_s))[0]:
            raise NoAnswer(subject)
        return Message("", "", b"", answer.result())

    async def finish(self) -> None:
        """Stop, once all that was saved has been applied."""
        self._has_caught_up.clear()
        await self._has_caught_up.wait()
        for each in self._loops:
            each.cancel()

    async def _work(self, cost_s: float) -> None:
        self._free_s = max(self._free_s, self._now()) + cost_s
        await asyncio.sleep(self._free_s - self._now())

    async def _store(self, subject: str, record: bytes) -> bytes:
        await self._work(STORE_S * len(record) / len(BATCH))
        shard = [each.name for each in SHARDS].index(subject.partition(".")[0])
        location = Location(shard, next(self._numbers), checksum(record), len(record))
        self._leader.note_stored(location, self._now())
        return msgspec.json.encode({"seq": location.offset})

    async def _cut(self) -> None:
        while True:
            self._admission.note_progress(Progress(0, 0, self.applied), self._now())
            cut, answers = self._leader.propose(self._now())
            await self._work(0.001)
            self._leader.confirm(cut, self._now())
            self.saved = cut.end
            for reply, answer in answers:
                self._answers.pop(reply).set_result(encode_answer(answer, reply.nonce))
            await asyncio.sleep(0.02)

    async def _apply(self) -> None:
        """A window takes all that waits, so the workers advance in bursts."""
        while True:
            for _ in range(self.applied, end := self.saved):
                await self._work(APPLY_S)
                await asyncio.sleep(self._idle_s)
            self.applied = end
            if end == self.saved:
                self._has_caught_up.set()
            await asyncio.sleep(0.01)


class Offered(NamedTuple):
    applied_per_s: float  # until the last was, since a count at a fixed moment depends on bursts
    held_s: float  # before a refusal, at most


async def offer(clients: int, tasks_each: int) -> Offered:
    now = asyncio.get_running_loop().time
    held_s, start_s = [0.0], now()

    async def keep_writing(writer: LogWriter) -> None:
        while (began_s := now()) < start_s + SECONDS:
            try:
                await writer.write(BATCH, None, None, 30)
            except Overloaded:
                held_s.append(now() - began_s)
                await asyncio.sleep(0.5)

    async with asyncio.TaskGroup() as tasks:
        cluster = ModelCluster(tasks)
        writers = [LogWriter(cluster) for _ in range(clients)]
        await asyncio.gather(*map(keep_writing, writers * tasks_each))
        await cluster.finish()
        return Offered(cluster.applied / (now() - start_s), max(held_s))


def run(clients: int, tasks_each: int) -> Offered:
    with asyncio.Runner(loop_factory=JumpingLoop) as runner:
        return runner.run(offer(clients, tasks_each))


def test_nearly_as_much_is_saved_and_the_rest_is_soon_refused(monkeypatch) -> None:
    monkeypatch.setattr("graphtide.log.record_batches.random", random.Random(0))
    usual, flooded = run(4, 4), run(40, 30)
    assert flooded.applied_per_s > 0.7 * usual.applied_per_s
    assert 0 < flooded.held_s < MOST_HELD_S


@pytest.mark.parametrize(
    "idle_s",
    [
        0.0,
        pytest.param(
            0.05,  # so the log stores ten times as fast as the workers apply
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="journal/bugs/an_overload_first_stops_all_writes.md",
            ),
        ),
    ],
)
def test_an_overload_does_not_stop_all_writes_for_4_s(monkeypatch, idle_s: float) -> None:
    saved_s = []

    async def keep_writing(writer: LogWriter) -> None:
        now = asyncio.get_running_loop().time
        while now() < SECONDS:
            with contextlib.suppress(Overloaded):
                await writer.write(BATCH, None, None, 30)
                saved_s.append(now())

    async def scenario() -> None:
        async with asyncio.TaskGroup() as tasks:
            cluster = ModelCluster(tasks, idle_s)
            await asyncio.gather(*map(keep_writing, [LogWriter(cluster)] * 8))
            await cluster.finish()

    monkeypatch.setattr("graphtide.log.record_batches.random", random.Random(0))
    with asyncio.Runner(loop_factory=JumpingLoop) as runner:
        runner.run(scenario())
    assert max(b - a for a, b in itertools.pairwise([*saved_s, SECONDS])) < 4
