"""One client's writes: a batch every tick, whatever became of the ones before.

Every write is followed to its outcome, as the oracle must know which batches were applied. A
refused batch is sent again at a later tick, in place of a new one, because the stream counts on it.
"""

import asyncio
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from graphtide import AsyncClient, OutcomeUnknown, Overloaded, Unavailable, Updates
from graphtide_lab.runners.bench.board import Board
from graphtide_lab.runners.bench.reasons import Reasons
from graphtide_lab.runners.bench.records import MOVED_CLOCK, NOT_SAVED, WRITE, Table
from graphtide_lab.workloads import giants
from graphtide_lab.workloads.changes import Changes
from graphtide_lab.workloads.marketplace import START
from graphtide_lab.workloads.scenario import TICK_MS, TICKS_PER_SECOND, Scenario
from graphtide_lab.workloads.uuids import as_uuids
from graphtide_lab.workloads.writers import open_stream

TICKS_AHEAD = 10
MAX_IN_FLIGHT = 15 * TICKS_PER_SECOND  # a tick that finds so many is counted as refused
WRITE_TIMEOUT_S = 30.0
REPEATS = 3  # of a write whose outcome is unknown


class Writes(NamedTuple):
    table: Table
    ticks: list[int]  # for which each batch was made


class _Batch(NamedTuple):
    number: int
    tick: int
    changes: Changes
    updates: Updates


class _Sender:
    """Makes batches, follows each to its outcome, and writes that down."""

    def __init__(
        self, client: AsyncClient, scenario: Scenario, index: int, board: Board, attempts: int
    ) -> None:
        self._client = client
        self._scenario = scenario
        self._index = index
        self._board = board
        self._stream = open_stream(scenario, index)
        self._ticks: list[int] = []
        self._refused: deque[_Batch] = deque()
        self._refusals = Reasons()
        self._in_flight = 0
        self._table = np.zeros(attempts, WRITE)

    def _make(self, tick: int) -> _Batch:
        changes = self._stream.batch(tick)
        self._ticks.append(tick)
        updates = changes.as_updates(self._scenario.market, tick * TICK_MS)
        if self._scenario.market.has_text_ids:
            src, dst = (as_uuids(np.asarray(each)) for each in (updates.src, updates.dst))
            updates = replace(updates, src=src, dst=dst)
        return _Batch(len(self._ticks) - 1, tick, changes, updates)

    async def _write(self, batch: _Batch, attempt: int, due: float) -> None:
        clock, size = self._board.clock(), len(batch.changes.op)
        began = clock.now()
        try:
            position = await self._settle(batch.updates)
        except Overloaded as error:
            self._refusals.note(error)
            position = NOT_SAVED
            self._refused.append(batch)
        self._table[attempt] = (self._index, batch.number, size, due, began, clock.now(), position)
        self._in_flight -= 1
        if position != NOT_SAVED:
            self._board.note_saved(self._index, position, due, size)
            self._board.note_parties(self._index, attempt, batch.changes.src, batch.changes.dst)

    async def _settle(self, updates: Updates) -> int:
        writer, sequence = None, None
        for _ in range(1 + REPEATS):
            try:
                return await self._client.write(
                    updates, writer=writer, sequence=sequence, timeout=WRITE_TIMEOUT_S
                )
            except OutcomeUnknown as unknown:
                writer, sequence = unknown.writer, unknown.sequence
        raise Unavailable("a write's outcome stays unknown, so the run cannot be judged")


class GiantWriter(_Sender):
    """Sends one giant's new features when they are due. A refused batch is given up."""

    def __init__(self, client: AsyncClient, scenario: Scenario, index: int, board: Board) -> None:
        ticks = giants.writers(scenario)[index].ticks
        super().__init__(client, scenario, index, board, len(ticks))
        self._made = list(map(self._make, ticks))

    async def run(self) -> Writes:
        clock = self._board.clock()
        async with asyncio.TaskGroup() as tasks:
            for batch in self._made:
                due = batch.tick / TICKS_PER_SECOND
                while clock.now() < due and not self._board.is_cut_short():
                    await clock.reach(min(due, clock.now() + 1))
                if self._board.is_cut_short():
                    self._table = self._table[: batch.number]
                    break
                tasks.create_task(self._write(batch, batch.number, due))
        self._refusals.report("of a giant's writes were refused")
        return Writes(self._table, self._ticks)


class Writer(_Sender):
    """Makes its batches ahead of time, in a thread, since a purge's search takes milliseconds.

    In a lean scenario many writers share a process, whose threads would fight for the GIL.
    """

    def __init__(self, client: AsyncClient, scenario: Scenario, index: int, board: Board) -> None:
        super().__init__(client, scenario, index, board, scenario.ticks)
        self._moves: list[tuple[float, ...]] = []  # of the clock
        self._maker = ThreadPoolExecutor(1)
        self._made = deque(self._make_from(0, index % TICKS_AHEAD))  # so that writers take turns
        self._coming = self._begin_making(len(self._made))
        self._coming.result()

    async def run(self) -> Writes:
        clock = self._board.clock()
        async with asyncio.TaskGroup() as tasks:
            for tick in range(self._scenario.ticks):
                due = (tick + self._index / self._scenario.writers) / TICKS_PER_SECOND
                await clock.reach(due)
                if self._board.is_cut_short():
                    self._table = self._table[:tick]
                    break
                if self._scenario.moves_clock(self._index, tick):
                    tasks.create_task(self._move_clock(tick, due))
                if self._in_flight < MAX_IN_FLIGHT:
                    self._in_flight += 1
                    tasks.create_task(self._write(await self._next_batch(tick), tick, due))
                else:
                    size = self._scenario.batch_size(tick)
                    self._table[tick] = (self._index, -1, size, due, due, due, NOT_SAVED)
        self._maker.shutdown()
        self._refusals.report("writes were refused")
        return Writes(np.append(self._table, np.array(self._moves, WRITE)), self._ticks)

    async def _move_clock(self, tick: int, due: float) -> None:
        clock, timeout_s = self._board.clock(), (1 + REPEATS) * WRITE_TIMEOUT_S
        began = clock.now()
        position = await self._client.advance_clock(START + tick * TICK_MS, timeout=timeout_s)
        self._moves.append((self._index, MOVED_CLOCK, 0, due, began, clock.now(), position))

    def _begin_making(self, tick: int) -> Future[list[_Batch]]:
        if not self._scenario.is_lean:
            return self._maker.submit(self._make_from, tick)
        made: Future[list[_Batch]] = Future()
        made.set_result(self._make_from(tick))
        return made

    def _make_from(self, tick: int, count: int = TICKS_AHEAD) -> list[_Batch]:
        """Several at a time, since code that runs briefly after a sleep finds cold caches."""
        return [self._make(each) for each in range(tick, min(tick + count, self._scenario.ticks))]

    async def _next_batch(self, tick: int) -> _Batch:
        """Once an overload is over, its refused batches are given up."""
        while self._refused:
            batch = self._refused.popleft()
            if self._scenario.is_recovery(batch.tick) == self._scenario.is_recovery(tick):
                return batch
        if not self._made:
            self._made.extend(await asyncio.wrap_future(self._coming))
            self._coming = self._begin_making(tick + TICKS_AHEAD)
        return self._made.popleft()
