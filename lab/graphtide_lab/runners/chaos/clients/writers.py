"""The clients that write."""

import asyncio
import itertools
import random
import time

import numpy as np

import graphtide
from graphtide_lab.checkers.black_box.record import Record
from graphtide_lab.runners.chaos.clients.caller import (
    Caller,
    Request,
    blocking,
    concurrent,
    play_with,
)
from graphtide_lab.runners.chaos.stage import Stage
from graphtide_lab.workloads.checked.batches import SET_FEATURES
from graphtide_lab.workloads.checked.social import FOLLOWERS, RIDERS


@blocking
async def named_writer(caller: Caller) -> None:
    """Repeats old batches, and is now and then replaced by a new client with the same name.

    After a crash, it begins with the last batches of its earlier life.
    """
    past, batches = Record.load(caller.stage.folder, caller.stage.name), caller.workload.churn()
    refused = {answer.key for answer in past.answers if answer.outcome == "Overloaded"}
    repeatable = [Request(key, batch, *key) for key, batch, _ in past.sent if key not in refused]
    # The last may have been in flight. If it is refused now, it is never sent again.
    if repeatable and not await caller.settle(repeatable[-1]):
        repeatable.pop()
    for request in repeatable[-5:]:
        await caller.settle(request)
    number = past.sent[-1].key[1] if past.sent else 0
    async for turn in caller.turns(0.03):
        number += random.choice([1, 1, 1, 3])
        if await caller.settle(request := caller.request(number, next(batches), named=True)):
            repeatable.append(request)
        if random.random() < 0.005:
            await caller.connect()
        if repeatable and turn % 8 == 0:
            await caller.settle(random.choice(repeatable[-2000:]))


@blocking
async def automatic_writer(caller: Caller) -> None:
    """Reads its own writes, and sometimes sends a batch with one invalid row."""
    batches = caller.workload.churn()
    async for turn in caller.turns(0.02):
        batch = caller.workload.spoilt(next(batches)) if turn % 40 == 39 else next(batches)
        position = await caller.write(turn, batch, named=False)
        if position and turn % 4 == 0:
            await caller.read(caller.workload.touched(batch), position, timeout_s=0.5)


@blocking
async def event_writer(caller: Caller) -> None:
    batches = caller.workload.events()
    async for turn in caller.turns(0.8 if caller.stage.scenario.workload == "typed" else 0.4):
        await caller.write(turn, next(batches), named=True)


@blocking
async def steady_writer(caller: Caller) -> None:
    """One small batch at a time, with the default timeout: what a fault costs one caller."""
    async for turn in caller.turns(0.04):
        await caller.settle(caller.request(turn, caller.workload.trifle(), named=True), [None])


@blocking
async def ballast_writer(caller: Caller) -> None:
    pause_s, timeout_s = (0.04, 2) if caller.stage.name == "ratings" else (0.3, 5)
    async for turn in caller.turns(pause_s):
        for updates in caller.workload.ballast(turn):
            await caller.send_ballast(updates, timeout_s)


@blocking
async def flooding_writer(caller: Caller) -> None:
    until = time.monotonic() + 6
    for turn, batch in zip(range(60), caller.workload.flood(), strict=False):
        if time.monotonic() < until:
            await caller.write(turn, batch, named=False)


@blocking
async def storm_writer(caller: Caller) -> None:
    """In a storm, large windows run back to back."""
    batches = caller.workload.storm()
    async for turn in caller.turns(0.1):
        if caller.stage.says("storm"):
            row = np.random.default_rng().normal(size=(1, caller.workload.width))
            await caller.send_ballast(
                graphtide.Updates([SET_FEATURES], FOLLOWERS[:1], features=row), 1
            )
            await caller.write(turn, next(batches), named=True)


def swarming_writer(stage: Stage) -> None:
    """A swarm is one client with many small writes in flight.

    A throng is many clients, whose writes pile up while the log is away.
    """
    clients, tasks, pause_s = {"swarm": (1, 300, 0.75), "throng": (80, 15, 3)}[stage.name]
    numbers = itertools.count()

    async def keep_writing(caller: Caller) -> None:
        async for _ in caller.turns(pause_s):
            if stage.says(stage.name):
                request = caller.request(next(numbers), stage.workload.trifle(), named=False)
                await caller.settle(request, (0.02, 0.5, 5))

    async def swarm(caller: Caller) -> None:
        await asyncio.gather(*(keep_writing(caller) for _ in range(tasks)))

    async def main() -> None:
        await asyncio.gather(
            *(play_with(graphtide.connect_async, swarm, stage) for _ in range(clients))
        )

    asyncio.run(main())


@concurrent
async def waiting_writer(caller: Caller) -> None:
    """Its batches wait at the sequencer: an overload's to be paced, and giants' for their turns.

    Many time out there and are repeated, and some are sent again after they were saved.
    """
    name, numbers = caller.stage.name, itertools.count()
    caller.workload.rider = RIDERS[name]
    tasks, pause_s = {"glut": (100, 0.1), "surplus": (100, 0.7), "giants": (8, 0.1)}[name]
    draw = caller.workload.for_a_celebrity if name == "giants" else caller.workload.trifle

    async def keep_writing() -> None:
        async for _ in caller.turns(pause_s):
            if caller.stage.says(name):
                number = next(numbers)
                request = caller.request(number, draw(), named=number % 2 == 1)
                if await caller.settle(request) and number % 4 == 1:
                    await caller.settle(request)

    await asyncio.gather(*(keep_writing() for _ in range(tasks)))


@concurrent
async def bursting_writer(caller: Caller) -> None:
    """Every few seconds, hundreds of small writes are in flight in one client."""
    async for turn in caller.turns(4):
        numbers = range(200 * turn, 200 * turn + 200)
        await asyncio.gather(
            *(caller.write(n, caller.workload.trifle(), named=False) for n in numbers)
        )
