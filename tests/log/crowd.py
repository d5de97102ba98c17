"""A thousand real writers and a model of the log, on a clock that jumps, so that runs repeat.

Only some of the writers run. Each stands for several, and its messages cost the log as much more.
"""

import asyncio
import itertools
import random
import selectors
from dataclasses import dataclass, field

import msgspec
import numpy as np

from graphtide.log.connection import Message, NoAnswer
from graphtide.log.flow_control import MOST_HOLD_S
from graphtide.log.messages import (
    WRITERS_SUBJECT,
    Outcome,
    SequencerAnswer,
    Verdict,
    decode_request,
    encode_answer,
    nonce_of,
)
from graphtide.log.writer import LogWriter
from graphtide.protocol.errors import Error

_CUT_INTERVAL_S = 0.04


class _JumpingSelector(selectors.SelectSelector):
    now_s = 0.0

    def select(self, timeout=None):
        self.now_s += timeout
        return []


class JumpingLoop(asyncio.SelectorEventLoop):
    def __init__(self) -> None:
        self._clock = _JumpingSelector()
        super().__init__(self._clock)

    def time(self) -> float:
        return self._clock.now_s


@dataclass
class Crowd:
    """The defaults are 2.5M updates a second, and a log that has a little room to spare."""

    writers: int = 1000
    running: int = 40
    batches_per_s: float = 25  # of each writer
    batch_bytes: int = 2570
    seconds: float = 15
    record_s: float = 60e-6  # what the servers spend on each record
    bytes_per_s: float = 200e6  # and on its bytes
    distance_s: float = 0.02  # the mean time of an append, without queueing
    stalls: dict[float, float] = field(default_factory=dict)  # when the log stops, and for how long
    seed: int = 0

    def run(self) -> "Outcomes":
        state = random.getstate()
        random.seed(self.seed)  # the writers draw from it
        try:
            with asyncio.Runner(loop_factory=JumpingLoop) as runner:
                return runner.run(self._write())
        finally:
            random.setstate(state)

    async def _write(self) -> "Outcomes":
        log, now, rows = _ModelLog(self), asyncio.get_running_loop().time, []
        batch = bytes(self.batch_bytes)

        async def write(writer: LogWriter, due_s: float) -> None:
            try:
                await writer.write(batch, None, None, 20)
            except Error:
                rows.append((due_s, np.inf))
            else:
                rows.append((due_s, now() - due_s))

        async def stream(tasks: asyncio.TaskGroup) -> None:
            writer = LogWriter(log)
            await asyncio.sleep(random.random())
            while now() < self.seconds:
                tasks.create_task(write(writer, now()))
                await asyncio.sleep(1 / self.batches_per_s)

        async with asyncio.TaskGroup() as tasks:
            for _ in range(self.running):
                tasks.create_task(stream(tasks))
        return Outcomes(*np.array(rows).T, *np.array(log.queueing).T)


@dataclass
class Outcomes:
    sent_s: np.ndarray  # of each write
    latencies_s: np.ndarray  # infinite if it failed
    cut_s: np.ndarray  # when each cut was made
    queueing_s: np.ndarray  # and how long it waited behind records

    def latency_s(self, percentile: float, from_s: float) -> float:
        return np.percentile(self.latencies_s[self.sent_s >= from_s], percentile, method="higher")


class _ModelLog:
    """One queue, in which cuts wait with the records, as they do on the servers' links."""

    def __init__(self, crowd: Crowd) -> None:
        self.queueing: list[tuple[float, float]] = []
        self._crowd = crowd
        self._loop = asyncio.get_running_loop()
        self._free_s = 0.0
        self._offsets = itertools.count(1)
        self._next_cut = asyncio.Event()
        self._cutting = asyncio.create_task(self._keep_cutting())
        for at_s, stall_s in crowd.stalls.items():
            self._loop.call_at(at_s, self._occupy, stall_s)

    async def request(self, subject: str, body: bytes, timeout_s: float, _headers=None) -> Message:
        serving = self._decide(body) if subject == WRITERS_SUBJECT else self._store(body)
        try:
            async with asyncio.timeout(timeout_s):
                return Message("", "", b"", await serving)
        except TimeoutError:
            raise NoAnswer(subject) from None

    def _occupy(self, cost_s: float) -> float:
        """Returns how long it takes until that work is done."""
        self._free_s = max(self._free_s, self._loop.time()) + cost_s
        return self._free_s - self._loop.time()

    async def _append(self, cost_s: float) -> None:
        await asyncio.sleep(
            self._occupy(cost_s) + self._crowd.distance_s * random.uniform(0.2, 1.8)
        )

    async def _store(self, record: bytes) -> bytes:
        crowd = self._crowd
        cost_s = crowd.record_s + len(record) / crowd.bytes_per_s
        await self._append(cost_s * crowd.writers / crowd.running)
        return msgspec.json.encode({"seq": next(self._offsets)})

    async def _decide(self, body: bytes) -> bytes:
        claims = getattr(decode_request(WRITERS_SUBJECT, body), "claims", [None])
        await self._next_cut.wait()
        outcomes = [Outcome(Verdict.DONE, 1)] * len(claims)
        answer = SequencerAnswer(outcomes, 1, "sequencer", MOST_HOLD_S, writers=self._crowd.writers)
        return encode_answer(answer, nonce_of(body))

    async def _keep_cutting(self) -> None:
        while True:
            cut, self._next_cut, began_s = self._next_cut, asyncio.Event(), self._loop.time()
            self.queueing.append((began_s, self._occupy(0)))
            await self._append(0)
            cut.set()
            await asyncio.sleep(began_s + _CUT_INTERVAL_S - self._loop.time())
