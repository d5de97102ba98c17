"""One client's writes: a batch every tick, whatever became of the ones before.

Every write is followed to its outcome, as the oracle must know which batches were applied. A
refused batch is sent again at a later tick, in place of a new one, because the stream counts on it.
"""

import asyncio
import struct
from collections import deque
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import accumulate, count, pairwise, starmap, takewhile
from typing import NamedTuple

import numpy as np

from graphtide import AsyncClient, OutcomeUnknown, Overloaded, Unavailable, Updates
from graphtide_lab.runners.bench.board import Board, Clock
from graphtide_lab.runners.bench.reasons import Reasons
from graphtide_lab.runners.bench.records import MOVED_CLOCK, NOT_SAVED, WRITE, Table
from graphtide_lab.workloads import giants
from graphtide_lab.workloads.changes import Changes, concatenate
from graphtide_lab.workloads.marketplace import START
from graphtide_lab.workloads.scenario import TICK_MS, TICKS_PER_SECOND, Scenario
from graphtide_lab.workloads.uuids import as_uuids
from graphtide_lab.workloads.writers import open_stream

TICKS_AHEAD = 10
MAX_IN_FLIGHT = 15 * TICKS_PER_SECOND  # a tick that finds so many is counted as refused
WRITE_TIMEOUT_S = 30.0
REPEATS = 3  # of a write whose outcome is unknown

_write_row = struct.Struct("=iiidddq").pack_into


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
        self._rows = self._table.view(np.uint8).data

    def _make(self, ticks: Sequence[int]) -> list[_Batch]:
        """Several at a time, since each step costs nearly as much for one."""
        made, market = list(map(self._stream.batch, ticks)), self._scenario.market
        sizes, numbers = [len(each.op) for each in made], count(len(self._ticks))
        self._ticks += ticks
        times_ms = np.array(ticks, int).repeat(sizes) * TICK_MS if market.has_times else 0
        whole = vars(concatenate(made).as_updates(market, times_ms))
        if market.has_text_ids:
            whole |= {name: as_uuids(whole[name]) for name in ("src", "dst")}
        rows = starmap(slice, pairwise(accumulate(sizes, initial=0)))
        columns = {name: column for name, column in whole.items() if column is not None}
        updates = (Updates(**{name: each[own] for name, each in columns.items()}) for own in rows)
        return list(map(_Batch, numbers, ticks, made, updates))

    async def _write(self, batch: _Batch, attempt: int, due: float, clock: Clock) -> None:
        began, size = clock.now(), len(batch.changes.op)
        try:
            position = await self._settle(batch.updates)
        except Overloaded as error:
            self._refusals.note(error)
            position = NOT_SAVED
            self._refused.append(batch)
        row = self._index, batch.number, size, due, began, clock.now(), position
        _write_row(self._rows, attempt * WRITE.itemsize, *row)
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
        self._made = [batch for tick in ticks for batch in self._make([tick])]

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
                tasks.create_task(self._write(batch, batch.number, due, clock))
        self._refusals.report("of a giant's writes were refused")
        return Writes(self._table, self._ticks)


class Writer(_Sender):
    """Makes its batches ahead of time, in a thread, since a purge's search takes milliseconds.

    In a lean scenario many writers share a process, whose threads would fight for the GIL.
    """

    def __init__(self, client: AsyncClient, scenario: Scenario, index: int, board: Board) -> None:
        super().__init__(client, scenario, index, board, scenario.ticks)
        self._moves: list[tuple[float, ...]] = []  # of the clock
        self._phase, self._sent_ticks = index / scenario.writers, 0
        self._maker = ThreadPoolExecutor(1)
        self._made = deque(self._make_from(0, index % TICKS_AHEAD))  # so that writers take turns
        self._coming = self._begin_making(len(self._made))
        self._coming.result()

    def due_at(self, tick: int) -> float:
        return (tick + self._phase) / TICKS_PER_SECOND

    async def send(self, tick: int, clock: Clock, tasks: asyncio.TaskGroup) -> None:
        """Begin that tick's write. Call it for each tick in turn."""
        due, self._sent_ticks = self.due_at(tick), tick + 1
        if self._scenario.moves_clock(self._index, tick):
            tasks.create_task(self._move_clock(tick, due))
        if self._in_flight < MAX_IN_FLIGHT:
            self._in_flight += 1
            tasks.create_task(self._write(await self._next_batch(tick), tick, due, clock))
        else:
            size = self._scenario.batch_size(tick)
            self._table[tick] = (self._index, -1, size, due, due, due, NOT_SAVED)

    def finish(self) -> Writes:
        """Once all its writes have ended."""
        self._maker.shutdown()
        self._refusals.report("writes were refused")
        table = np.append(self._table[: self._sent_ticks], np.array(self._moves, WRITE))
        return Writes(table, self._ticks)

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

    def _make_from(self, tick: int, ticks: int = TICKS_AHEAD) -> list[_Batch]:
        return self._make(range(tick, min(tick + ticks, self._scenario.ticks)))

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


async def write_all(
    writers: list[Writer], scenario: Scenario, board: Board, nap_s: float = 0.0
) -> list[Writes]:
    """One process's, in the order of their numbers. `nap_s` is as for a `Reader`."""
    clock = board.clock()
    async with asyncio.TaskGroup() as tasks:
        for tick in takewhile(lambda _: not board.is_cut_short(), range(scenario.ticks)):
            for writer in writers:
                if (due := writer.due_at(tick)) > clock.now() or writer is writers[0]:
                    await clock.reach(due, nap_s)
                await writer.send(tick, clock, tasks)
    return [writer.finish() for writer in writers]
