"""The clients that read."""

import asyncio
import random

import numpy as np

from graphtide_lab.runners.chaos.clients.caller import Caller, blocking, concurrent
from graphtide_lab.workloads.checked.social import DENSE


@concurrent
async def first_reader(caller: Caller) -> None:
    """Reads the loaded graph, before anything is written."""
    if not await caller.read(np.arange(caller.workload.vertex_count), timeout_s=50):
        caller.stage.note("problem", "the loaded graph could not be read")


@blocking
async def token_reader(caller: Caller) -> None:
    """Hands what it has seen to a new client again and again, and sometimes reads every vertex."""
    everyone = np.arange(caller.workload.vertex_count)
    async for turn in caller.turns(0.03):
        await caller.read(everyone if turn % 100 == 99 else caller.workload.to_read(40))
        if turn % 25 == 0:
            await caller.connect(caller.client.seen())


@blocking
async def tireless_reader(caller: Caller) -> None:
    """Reads the same vertices without rest, to catch a row while it is being changed.

    It records only the rows whose position or bits differ from those of its last read.
    """
    vertices, last = caller.workload.to_read(1500), None
    async for _ in caller.turns(0.001):
        if not (read := await caller.fetch(vertices, None, 1)):
            continue
        is_new = np.ones(len(vertices), bool)
        if last and last.model == read.model:
            is_new = (read.embeddings != last.embeddings).any(1) | (
                read.positions != last.positions
            )
        if is_new.any():
            columns = ("vertices", "embeddings", "positions", "stale")
            caller.recorder.add(read._replace(**{c: getattr(read, c)[is_new] for c in columns}))
        last = read


@concurrent
async def concurrent_reader(caller: Caller) -> None:
    """Keeps several reads in flight. One of one vertex is answered while a partition is down."""

    async def keep_reading(count: int, timeout_s: float) -> None:
        async for _ in caller.turns(0.05):
            await caller.read(caller.workload.to_read(count), timeout_s=timeout_s)

    styles = [(1, 0.2), (1, 0.2), (2, 10), (16, 1), (64, 0.3), (200, 10)]
    await asyncio.gather(*(keep_reading(*style) for style in styles))


@concurrent
async def steady_reader(caller: Caller) -> None:
    """Every 50 ms, 32 ids and then one alone, each with a second to answer."""
    async with asyncio.TaskGroup() as tasks:
        while not caller.stage.says("stop"):
            for count in 32, 1:
                tasks.create_task(caller.read(caller.workload.to_read(count)))
                await asyncio.sleep(0.025)


@blocking
async def candidates_reader(caller: Caller) -> None:
    """It names the candidate, and now and then hands what it has seen to a new client."""
    caller.model = "candidate"
    async for turn in caller.turns(0.05):
        await caller.read(caller.workload.to_read(40))
        if turn % 50 == 0:
            await caller.connect(caller.client.seen())


@concurrent
async def prober(caller: Caller) -> None:
    """Reads the same few vertices, each by itself, to show which of them cannot be read."""

    async def probe(vertex: int) -> None:
        async for _ in caller.turns(0.25):
            await caller.read(np.array([vertex]))

    await asyncio.gather(*map(probe, range(24)))


@concurrent
async def crowding_reader(caller: Caller) -> None:
    """In a crowd, it asks for far more than the workers can answer.

    Most ids are ballast, among which a few are checked. Each read has an `at_least` of its own,
    so that the client cannot merge them.
    """

    async def keep_reading(at_least: int, timeout_s: float) -> None:
        while caller.stage.says("crowd") and not caller.stage.says("stop"):
            if not await caller.read(caller.workload.to_read(16), at_least, timeout_s, DENSE):
                await asyncio.sleep(random.uniform(0.1, 0.5))

    async for _ in caller.turns(0.2):
        timeouts = enumerate(random.choices([0.1, 0.5, 2, 5], k=150))
        await asyncio.gather(*(keep_reading(*style) for style in timeouts))
