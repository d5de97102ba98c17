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
from graphtide.log.nats.client.streams import SHARDS
from graphtide.log.sequencer.admission import Admission
from graphtide.log.sequencer.leader import Leader
from graphtide.log.sequencer.state import SequencerState
from graphtide.log.writer import LogWriter
from graphtide.protocol.errors import Overloaded
from tests.log.crowd import JumpingLoop

BATCH = bytes(360_000)  # 20,000 rows
STORE_S, APPLY_S = 0.005, 0.005  # for each, as on two cores
TENFOLD_S = 0.05  # as `idle_s`: the log then stores ten times as fast as the workers apply
SECONDS, LONG_S = 15, 40
MOST_HELD_S = 5 + 2  # its allowance, and the requests that it makes


@pytest.fixture(autouse=True)
def seeded(monkeypatch) -> None:
    monkeypatch.setattr("graphtide.log.record_batches.random", random.Random(0))


class ModelCluster:
    def __init__(self, tasks: asyncio.TaskGroup, idle_s: float = 0.0, sync_s: float = 0.0) -> None:
        """Workers that are slow by themselves take `idle_s` more for each batch."""
        self._idle_s, self._sync_s = idle_s, sync_s
        self.saved = self.applied = 0  # positions
        self._sizes: list[float] = []  # of the batch at each, over that of `BATCH`
        self._now, self._tasks = asyncio.get_running_loop().time, tasks
        self._state = SequencerState([0] * len(SHARDS))
        self._take_over()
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

    def fail_over(self) -> None:
        """A new sequencer makes the next cut, before any worker has reported to it."""
        self._is_deposed = True

    def _take_over(self) -> None:
        self._admission, self._is_deposed = Admission(1 << 40), False
        self._admission.note_serving({0: 1})
        self._leader = Leader("s", self._state, self._admission, 1e9, self._now())

    async def _work(self, cost_s: float, sync_s: float = 0.0) -> None:
        self._free_s = max(self._free_s, self._now()) + cost_s
        await asyncio.sleep(self._free_s - self._now() + sync_s)

    async def _store(self, subject: str, record: bytes) -> bytes:
        await self._work(STORE_S * len(record) / len(BATCH), self._sync_s)
        shard = [each.name for each in SHARDS].index(subject.partition(".")[0])
        location = Location(shard, next(self._numbers), checksum(record), len(record))
        self._leader.note_stored(location, self._now())
        return msgspec.json.encode({"seq": location.offset})

    async def _cut(self) -> None:
        while True:
            if self._is_deposed:
                self._take_over()
            else:
                self._admission.note_progress(Progress(0, 0, self.applied), self._now())
            cut, answers = self._leader.propose(self._now())
            await self._work(0.001, self._sync_s)
            self._leader.confirm(cut, self._now())
            self.saved = cut.end
            self._sizes += [round(p.location.size_bytes / len(BATCH), 4) for p in cut.placements]
            for reply, answer in answers:
                self._answers.pop(reply).set_result(encode_answer(answer, reply.nonce))
            await asyncio.sleep(0.02)

    async def _apply(self) -> None:
        """A window takes all that waits, so the workers advance in bursts."""
        while True:
            for size in self._sizes[self.applied : (end := self.saved)]:
                await self._work(APPLY_S * size)
                await asyncio.sleep(self._idle_s * size)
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


@pytest.mark.slow
def test_nearly_as_much_is_saved_and_the_rest_is_soon_refused() -> None:
    usual, flooded = run(4, 4), run(40, 30)
    assert flooded.applied_per_s > 0.7 * usual.applied_per_s
    assert 0 < flooded.held_s < MOST_HELD_S


class Overload(NamedTuple):
    large_s: list[float]  # when each large batch was saved
    small_s: list[float]  # and each of a writer that sends 100 bytes every 0.1 s


def overload(
    idle_s: float, clients: int = 1, failover_s: float | None = None, sync_s: float = 0.0
) -> Overload:
    async def keep_writing(writer: LogWriter, batch: bytes, pause_s: float, saved_s: list) -> None:
        now = asyncio.get_running_loop().time
        while now() < LONG_S:
            with contextlib.suppress(Overloaded):
                await writer.write(batch, None, None, 30)
                saved_s.append(now())
            await asyncio.sleep(pause_s)

    async def scenario() -> Overload:
        saved = Overload([], [])
        async with asyncio.TaskGroup() as tasks:
            cluster = ModelCluster(tasks, idle_s, sync_s)
            if failover_s:
                asyncio.get_running_loop().call_at(failover_s, cluster.fail_over)
            writers = [LogWriter(cluster) for _ in range(clients)] * 8
            await asyncio.gather(
                *(keep_writing(each, BATCH, 0, saved.large_s) for each in writers),
                keep_writing(LogWriter(cluster), bytes(100), 0.1, saved.small_s),
            )
            await cluster.finish()
        return saved

    with asyncio.Runner(loop_factory=JumpingLoop) as runner:
        return runner.run(scenario())


def longest_gap_s(saved_s: list[float]) -> float:
    return max(b - a for a, b in itertools.pairwise([*saved_s, LONG_S]))


@pytest.mark.slow
@pytest.mark.parametrize("clients", [1, 40])
@pytest.mark.parametrize("failover_s", [None, 6, 30, 36])
def test_a_small_writer_is_not_held_up_by_an_overload(clients, failover_s) -> None:
    saved = overload(TENFOLD_S, clients, failover_s)
    assert longest_gap_s([each for each in saved.small_s if each > 3]) < 0.6
    assert longest_gap_s(saved.large_s) < 4


@pytest.mark.xfail(strict=True, reason="journal/bugs/an_overload_first_stops_all_writes.md")
def test_nor_for_4_s_by_a_failover_on_slow_disks() -> None:
    assert longest_gap_s(overload(TENFOLD_S, failover_s=30, sync_s=0.4).small_s) < 4


@pytest.mark.slow
@pytest.mark.parametrize("failover_s", [6, 30, 36])
def test_a_new_sequencer_does_not_admit_another_burst(failover_s) -> None:
    saved_s = overload(TENFOLD_S, failover_s=failover_s).large_s
    work_s = sum(0 < each - failover_s < 2 for each in saved_s) * (APPLY_S + TENFOLD_S)
    assert 0 < work_s < 5


@pytest.mark.parametrize("idle_s", [0.0, TENFOLD_S])
def test_an_overload_does_not_stop_all_writes_for_4_s(idle_s: float) -> None:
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

    with asyncio.Runner(loop_factory=JumpingLoop) as runner:
        runner.run(scenario())
    assert max(b - a for a, b in itertools.pairwise([*saved_s, SECONDS])) < 4
