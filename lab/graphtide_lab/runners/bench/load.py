"""One machine's load: processes for the writers, one for each reader, and one for the probes.

All connect and prepare first, then start on one clock, and hand their records back at the end.
"""

import asyncio
import gc
import os
import sys
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import AsyncExitStack, ExitStack, contextmanager
from itertools import takewhile
from multiprocessing.connection import Connection
from typing import Any, NamedTuple

import numpy as np
import uvloop

import graphtide
from graphtide import AsyncClient
from graphtide.client.target import Target
from graphtide.node.tuning import keep_freed_memory
from graphtide_lab.runners.bench.board import Board
from graphtide_lab.runners.bench.children import child, receive
from graphtide_lab.runners.bench.merging import MergedRequests
from graphtide_lab.runners.bench.meter import peak_resident_bytes
from graphtide_lab.runners.bench.reader import Reader, Reads
from graphtide_lab.runners.bench.records import Recording, Rows, join_rows
from graphtide_lab.runners.bench.scorer import Scorer, Scores
from graphtide_lab.runners.bench.writer import GiantWriter, Writer, Writes, write_all
from graphtide_lab.workloads.requests import Requests, probe_requests, shopper_requests
from graphtide_lab.workloads.scenario import Scenario

_LEAD_S = 0.2
_OBJECTS_PER_COLLECTION = 20_000  # more than the calls in flight have, which are no garbage
_SWITCH_INTERVAL_S = 0.0003  # the longest that the thread making traffic keeps the loop waiting


class Duty(NamedTuple):
    """Which of a scenario's clients a machine runs, and what they connect to."""

    target: Target
    token: str | None
    writers: range
    writers_per_client: int
    readers: range
    readers_in_all: int
    probed: range  # partitions
    probe_every_s: float
    reader_nap_s: float = 0.0
    clients_per_process: int = 1  # of writers
    giant_writers: int = 0  # which follow the last of `writers`, each with a client of its own
    writer_nap_s: float = 0.0
    lingers: bool = True  # as in `Rig`, like the next
    merges_reads: bool = False


class _Part(NamedTuple):
    """What one process needs to play its part."""

    pipe: Connection
    scenario: Scenario
    board: Board
    duty: Duty
    nth: int  # among those of its role, on all machines; of several writers, the first
    clients: AsyncExitStack
    began_cpu_s: list[float]

    async def connect(self) -> AsyncClient:
        connecting = graphtide.connect_async(self.duty.target, token=self.duty.token)
        return await self.clients.enter_async_context(connecting)

    async def await_start(self) -> None:
        gc.collect()
        gc.freeze()  # so that later collections are short
        gc.set_threshold(_OBJECTS_PER_COLLECTION)
        self.pipe.send("ready")
        await asyncio.to_thread(self.pipe.recv)
        self.began_cpu_s.append(time.process_time())

    def until_cut_short(self, blocks: Iterator[Requests]) -> Iterator[Requests]:
        return takewhile(lambda _: not self.board.is_cut_short(), blocks)


_Role = Callable[[_Part], Awaitable[list[Writes] | Reads | Scores]]


class Load:
    """The load's processes, each of which is ready to start."""

    def __init__(
        self, scenario: Scenario, board: Board, duty: Duty, pipes: list[Connection]
    ) -> None:
        self.board = board
        self._scenario = scenario
        self._writers = _every_writer(duty)
        self._pipes = pipes  # writers, readers, and last the prober

    def start(self) -> None:
        self.board.start_in(_LEAD_S)
        for pipe in self._pipes:
            pipe.send("start")

    def outcomes(self) -> list[tuple[Any, float, int]]:
        """Once the last write and read has ended: each process's records, CPU time and memory."""
        return list(map(receive, self._pipes))

    def finish(self) -> Recording:
        """The `outcomes`, put together."""
        outcomes, cpu_seconds, peak_bytes = zip(*self.outcomes(), strict=True)
        writes = [each for outcome in outcomes if isinstance(outcome, list) for each in outcome]
        reads = [outcome for outcome in outcomes if isinstance(outcome, Reads)]
        samples: dict[int, list[Rows]] = {}
        for each in reads:
            for moment, rows in each.samples.items():
                samples.setdefault(moment, []).extend(rows)
        scores = next((each for each in outcomes if isinstance(each, Scores)), None)
        return Recording(
            writes=np.concatenate([each.table for each in writes]),
            ticks={nth: each.ticks for nth, each in zip(self._writers, writes, strict=True)},
            reads=np.concatenate([each.table for each in reads[:-1]]),
            probes=reads[-1].table,
            samples={moment: join_rows(rows) for moment, rows in samples.items()},
            generator_cores=max(cpu_seconds) / self._scenario.total_seconds,
            load_cores=sum(cpu_seconds) / self._scenario.total_seconds,
            load_bytes=sum(peak_bytes),
            scoring=scores.figures if scores else None,
            assumed=scores.samples if scores else (),
        )


@contextmanager
def prepared_load(scenario: Scenario, duty: Duty) -> Iterator[Load]:
    """Start the processes. None outlives the block."""
    board = Board(_every_writer(duty), duty.readers)
    roles: dict[_Role, range] = {
        _write: duty.writers[:: duty.writers_per_client * duty.clients_per_process],
        _write_for_giants: range(min(1, duty.giant_writers)),
        _read: duty.readers,
        _score: range(scenario.assumed_per_second > 0),
        _probe: range(min(1, len(duty.probed))),
    }
    with ExitStack() as children:
        pipes = [
            children.enter_context(child(_play, role, (scenario, board, duty, nth)))
            for role, players in roles.items()
            for nth in players
        ]
        for pipe in pipes:
            receive(pipe)
        yield Load(scenario, board, duty, pipes)


def _every_writer(duty: Duty) -> range:
    return range(duty.writers.start, duty.writers.stop + duty.giant_writers)


def _play(pipe: Connection, role: _Role, particulars: tuple[Scenario, Board, Duty, int]) -> None:
    part = _Part(pipe, *particulars, AsyncExitStack(), [])

    async def play() -> list[Writes] | Reads | Scores:
        async with part.clients:
            return await role(part)

    keep_freed_memory()  # or each block of traffic would fault its pages in again
    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    outcome = uvloop.run(play())
    peak_bytes = peak_resident_bytes(os.getpid())
    pipe.send((outcome, time.process_time() - part.began_cpu_s[0], peak_bytes))


async def _write(part: _Part) -> list[Writes]:
    duty = part.duty
    own = range(part.nth, duty.writers.stop)[: duty.writers_per_client * duty.clients_per_process]
    clients = [await part.connect() for _ in own[:: duty.writers_per_client]]
    writers = [  # in a thread, since a purge takes seconds to prepare
        await asyncio.to_thread(
            Writer, clients[place // duty.writers_per_client], part.scenario, nth, part.board
        )
        for place, nth in enumerate(own)
    ]
    await part.await_start()
    return await write_all(writers, part.scenario, part.board, duty.writer_nap_s)


async def _write_for_giants(part: _Part) -> list[Writes]:
    own = _every_writer(part.duty)[len(part.duty.writers) :]
    writers = [GiantWriter(await part.connect(), part.scenario, nth, part.board) for nth in own]
    await part.await_start()
    return await asyncio.gather(*(writer.run() for writer in writers))


async def _read(part: _Part) -> Reads:
    client = await part.connect()
    board, readers = part.board, part.duty.readers_in_all
    reader = Reader(client, part.scenario, board.read_counter(part.nth))
    requests = shopper_requests(part.scenario, part.nth, readers, board.recent_parties)
    if not part.duty.lingers:
        client.stop_lingering()
    await part.await_start()
    blocks, nap_s = part.until_cut_short(requests), part.duty.reader_nap_s
    if not part.duty.merges_reads:
        return await reader.run(blocks, board.clock(), nap_s)
    reads = await reader.run((merged := MergedRequests(nap_s)).calls(blocks), board.clock())
    return reads._replace(table=merged.apart(reads.table))


async def _score(part: _Part) -> Scores:
    scorer = Scorer(await part.connect(), part.scenario)
    await part.await_start()
    return await scorer.run(part.board.clock())


async def _probe(part: _Part) -> Reads:
    client = await part.connect()
    reader = Reader(client, part.scenario, lambda _, position: part.board.note_visible(position))
    requests = probe_requests(part.scenario, part.duty.probed, part.duty.probe_every_s)
    await part.await_start()
    return await reader.run(part.until_cut_short(requests), part.board.clock())
