"""The clients of the witnessed workload, who pass tokens and batches among each other.

- A *resident* writes and reads until the run stops, and then proves that it is served.
- A *visitor* is a new process that takes up others' tokens and repeats their batches, and leaves.
- The *last visitor*, which every run has, settles what is left, and then reads every vertex.
"""

import asyncio
import itertools
import time
from collections import deque

import numpy as np

import graphtide
from graphtide_lab.checkers.black_box.record import Handover, Record
from graphtide_lab.runners.chaos.clients.caller import (
    PATIENT_TIMEOUT_S,
    Caller,
    Request,
    concurrent,
)
from graphtide_lab.runners.chaos.clients.mailbox import Mailbox, Token
from graphtide_lab.runners.chaos.stage import Stage
from graphtide_lab.workloads.checked.witnessed import (
    CORE,
    CoreStream,
    to_read,
    witness_of,
    witnessed,
)

NAMED_WRITERS = 2
SOURCES = NAMED_WRITERS + 1  # of batches in each resident; the last is the automatic writer
AUTOMATIC_WRITES_IN_FLIGHT = 8
READS_IN_FLIGHT = 16
PATIENT = [PATIENT_TIMEOUT_S]


class Resident:
    """Named writers, the automatic writer and readers, all sharing one client."""

    def __init__(self, caller: Caller) -> None:
        self._caller, self._stage, self._load = caller, caller.stage, caller.stage.scenario.load
        self._index = int(self._stage.name.rpartition("-")[2])
        self._mailbox = Mailbox(self._stage.folder)
        self._rng = np.random.default_rng([self._stage.scenario.seed, self._index])
        self._streams = [
            CoreStream(self._rng, SOURCES * self._load.residents) for _ in range(SOURCES)
        ]
        self._counts = itertools.count()
        self._witnesses: deque[int] = deque(maxlen=12)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for source in range(NAMED_WRITERS):
                tasks.create_task(self._write_by_name(source))
            for _ in range(AUTOMATIC_WRITES_IN_FLIGHT):
                tasks.create_task(self._write_automatically())
            for _ in range(READS_IN_FLIGHT):
                tasks.create_task(self._read())
            tasks.create_task(self._trade_tokens())
        while not await self._caller.settle(self._new_batch(NAMED_WRITERS), PATIENT):
            await self._pace(self._load.batches_per_s)
        await self._caller.read_until_fresh(CORE, PATIENT_TIMEOUT_S)

    async def _write_by_name(self, source: int) -> None:
        """One batch at a time. Now and then it dies in doubt, and comes back under a new name."""
        life, sequence = 0, 0
        while await self._pace(self._load.batches_per_s / SOURCES):
            sequence += int(self._rng.integers(1, 4))
            writer = f"{self._stage.name}/{source}/{life}"
            request = self._new_batch(source)._replace(writer=writer, sequence=sequence)
            twins = 2 if self._rng.random() < 0.05 else 1
            calls = [self._caller.attempt(request, self._timeout_s()) for _ in range(twins)]
            in_doubt = any(repeat for _, repeat in await asyncio.gather(*calls))
            if in_doubt and self._rng.random() < 0.3:
                self._mailbox.post(request)
                life += 1
                continue
            if in_doubt or (self._rng.random() < 0.05 and request.key in self._caller.saved):
                await self._caller.settle(request, PATIENT)
            if self._rng.random() < 0.05 and request.key in self._caller.saved:
                self._mailbox.post(request)

    async def _write_automatically(self) -> None:
        while await self._pace(self._load.batches_per_s / SOURCES / AUTOMATIC_WRITES_IN_FLIGHT):
            _, repeat = await self._caller.attempt(
                self._new_batch(NAMED_WRITERS), self._timeout_s()
            )
            if repeat and self._rng.random() < 0.3:
                self._mailbox.post(repeat)
            elif repeat:
                await self._caller.settle(repeat, PATIENT)

    async def _read(self) -> None:
        while await self._pace(self._load.reads_per_s / READS_IN_FLIGHT):
            at_least = self._caller.newest_position if self._rng.random() < 0.2 else None
            vertices = to_read(self._rng, list(self._witnesses))
            await self._caller.read(vertices, at_least, float(self._rng.choice([0.3, 1.0])))

    async def _trade_tokens(self) -> None:
        """The first resident seldom takes one, or it could not read when it is cut off."""
        while await self._pace(4):
            self._mailbox.post(
                Token(self._stage.name, time.monotonic(), self._caller.client.seen())
            )
            if self._rng.random() < (0.5 if self._index else 0.01):
                tokens = self._mailbox.tokens()
                _take(self._caller, tokens[self._rng.integers(len(tokens))])

    def _new_batch(self, source: int) -> Request:
        self._witnesses.append(witness := witness_of(self._index, next(self._counts)))
        batch = witnessed(self._streams[source].next_updates(time.monotonic()), witness)
        return self._caller.request(witness, batch, named=False)

    def _timeout_s(self) -> float:
        """Some are so short that outcomes are unknown even when nothing is broken."""
        return float(self._rng.choice([0.005, 0.5, PATIENT_TIMEOUT_S], p=[0.05, 0.45, 0.5]))

    async def _pace(self, per_s: float) -> bool:
        """Wait for the next turn, and say whether to take it."""
        await asyncio.sleep(self._rng.uniform(0, 2 / per_s))
        return not self._stage.says("stop")


@concurrent
async def resident(caller: Caller) -> None:
    await Resident(caller).run()


def visitor(stage: Stage) -> None:
    """Some requests are left for later visitors, so that old pairs are repeated too."""
    caller, mailbox = Caller(stage, graphtide.connect_async), Mailbox(stage.folder)

    async def repeat(request: Request) -> None:
        if (await caller.attempt(request, PATIENT_TIMEOUT_S))[1] is None:
            mailbox.remove(request)

    async def visit() -> None:
        try:
            await caller.connect(timeout_s=PATIENT_TIMEOUT_S)
        except graphtide.Unavailable as error:
            return stage.note("no cluster", str(error))
        for token in mailbox.tokens():
            _take(caller, token)
        await caller.read(CORE, None, PATIENT_TIMEOUT_S)
        rng = np.random.default_rng()
        await asyncio.gather(*(repeat(each) for each in mailbox.requests() if rng.random() < 0.5))
        return await caller.close()

    asyncio.run(visit())


@concurrent
async def last_visitor(caller: Caller) -> None:
    requests = Mailbox(caller.stage.folder).requests()
    await asyncio.gather(*(caller.settle(request, PATIENT) for request in requests))
    if not await caller.write(0, caller.workload.trifle(), named=False):
        caller.stage.note("problem", "the last write was refused")
    count = caller.workload.vertex_count
    if caller.stage.scenario.workload == "witnessed":
        count = Record.load(caller.stage.folder).vertex_count()
    await caller.read_until_fresh(np.arange(count), 20)


def _take(caller: Caller, token: Token) -> None:
    caller.client.adopt(token.seen)
    caller.recorder.add(Handover(token.giver, token.taken, caller.stage.name, time.monotonic()))
