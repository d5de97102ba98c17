"""The clients that only a graph with times has."""

import asyncio
import contextlib
import itertools
import random
import time

import numpy as np
import pyarrow as pa

import graphtide
from graphtide_lab.checkers.black_box.record import Listing
from graphtide_lab.runners.chaos.clients.caller import Caller, blocking
from graphtide_lab.workloads.checked.timed import STAMPS, TimedWorkload

MOST_EDGES = 10**6


@blocking
async def stamping_writer(caller: Caller) -> None:
    """Looks up the clock at each of its batches. If the stamp has expired, it begins afresh."""
    workload, numbers = caller.workload, itertools.count()
    assert isinstance(workload, TimedWorkload)
    batches = workload.stamped()
    async for turn in caller.turns(0.03):
        if not (position := await caller.write(next(numbers), next(batches), named=True)):
            continue
        stamps = None
        while stamps is None:
            with contextlib.suppress(graphtide.Unavailable):
                stamps = caller.client.edges(STAMPS + turn, at_least=position, timeout=1).time
        for stamp in stamps:
            caller.stage.note("stamp", f"{position} {stamp.astype(np.int64)}")
        workload.rider = workload.rider[:, :0]
        while not len(stamps):
            if await caller.write(next(numbers), workload.unstamped(), named=True):
                break


@blocking
async def scorer(caller: Caller) -> None:
    """Reads the ends of an event that it assumes, and some other vertices."""
    assert isinstance(caller.workload, TimedWorkload)
    async for _ in caller.turns(0.08):
        event = caller.workload.event()
        vertices = np.concatenate([event.src, event.dst, caller.workload.to_read(8)])
        try:
            await caller.read(vertices[: random.choice([2, None])], assuming=event)
        except graphtide.InvalidInput as error:
            caller.stage.note("not assumed", str(error))


@blocking
async def inspector(caller: Caller) -> None:
    """Asks for the edges and the features of a vertex that it has just read."""
    workload, client = caller.workload, caller.client
    async for _ in caller.turns(0.15):
        vertex = workload.to_read(8)[random.choice([[0], [-1]])]
        if not (read := await caller.read(vertex)):
            continue
        [vertex_id], seen = workload.ids(vertex), (int(vertex[0]), int(read.positions[0]))
        with contextlib.suppress(graphtide.Unavailable):
            found = client.edges(vertex_id, limit=MOST_EDGES, timeout=1)
            ends = [workload.numbers(pa.table({"id": ids}), "id") for ids in (found.src, found.dst)]
            table = np.column_stack([*ends, found.kind, found.time.astype(np.int64)])
            caller.recorder.add(Listing(*seen, found.position, table))
            stored = client.features([vertex_id], timeout=1)
            caller.recorder.add(Listing(*seen, int(stored.positions[0]), stored.features[0]))


@blocking
async def winder(caller: Caller) -> None:
    """Advances a manual clock to about the present, by small steps and large, and never back."""
    async for turn in caller.turns(0.15):
        await asyncio.sleep(6 if turn % 60 == 59 else 0)
        wanted = time.time_ns() // 10**6 // 125 * 125 - random.choice([0, 0, 1, 3000])
        caller.stage.note("advancing", str(wanted))
        with contextlib.suppress(graphtide.Unavailable, graphtide.Overloaded):
            timeout_s = random.choice([0.005, 1, 5])
            position = caller.client.advance_clock(np.datetime64(wanted, "ms"), timeout=timeout_s)
            caller.stage.note("advanced", f"{position} {wanted}")
