"""One client's reads: each is sent when it is due, whatever became of the ones before."""

import asyncio
import struct
from collections.abc import Awaitable, Callable, Iterator
from time import monotonic
from typing import Any, NamedTuple

import numpy as np

from graphtide import AsyncClient, ReadResult, Unavailable
from graphtide.protocol.arrays import Bools, Int32s, Int64s
from graphtide.protocol.schema import MAX_TYPED_ID, TYPE_SHIFT
from graphtide_lab.compiled import compiled
from graphtide_lab.runners.bench.board import Clock
from graphtide_lab.runners.bench.reasons import Reasons
from graphtide_lab.runners.bench.records import NO_ROW, READ, Rows, Table
from graphtide_lab.workloads.marketplace import START
from graphtide_lab.workloads.requests import Requests
from graphtide_lab.workloads.scenario import Scenario
from graphtide_lab.workloads.uuids import as_uuids

READ_TIMEOUT_S = 3.0
SAMPLE_SECONDS = 0.05  # answers to requests that are due within so long make one sample
MOST_REMEMBERED = 1 << 22  # vertices

_BEGUN_AT_ONCE = 64  # reads, while it is late. Thousands would outgrow the cache, and keep it late
_MOST_IDLE = 1024  # callers
_VERTEX, _POSITION = range(2)
_write_row, _ROW_BYTES = struct.Struct("=dddi?iiqq").pack_into, READ.itemsize
_NOTHING_FOUND = 0, 0, NO_ROW, NO_ROW
# A block, one of its requests, the block's records, and as `Reader._sampled`.
_Job = tuple[Requests, int, memoryview, dict[int, int]]


class Reads(NamedTuple):
    table: Table
    samples: dict[int, list[Rows]]  # by the index of the moment


def read_vertices(
    client: AsyncClient, ids: Int64s, timeout_s: float, at_least: int | None = None
) -> Awaitable[ReadResult]:
    """By the engine's ids. Each type takes a read of its own, and narrow rows are padded."""
    if client.schema.is_typed:
        return _read_by_type(client, ids, timeout_s, at_least)
    given = as_uuids(ids) if client.schema.text_types else ids
    return client.read(given, at_least=at_least, timeout=timeout_s)


async def _read_by_type(
    client: AsyncClient, ids: Int64s, timeout_s: float, at_least: int | None
) -> ReadResult:
    types, own_ids = ids >> TYPE_SHIFT, ids & MAX_TYPED_ID
    rows = {each.name: types == number for number, each in enumerate(client.schema.vertex_types)}
    rows = {name: chosen for name, chosen in rows.items() if chosen.any()}
    parts = await asyncio.gather(
        *(
            client.read(own_ids[chosen], type=name, at_least=at_least, timeout=timeout_s)
            for name, chosen in rows.items()
        )
    )
    embeddings = np.zeros((len(ids), client.embedding_width), np.float32)
    positions, stale = np.empty(len(ids), np.int64), np.empty(len(ids), np.bool_)
    clocks = np.empty(len(ids), parts[0].clocks.dtype)
    for chosen, part in zip(rows.values(), parts, strict=True):
        embeddings[chosen, : part.embeddings.shape[1]] = part.embeddings
        positions[chosen], stale[chosen], clocks[chosen] = part.positions, part.stale, part.clocks
    return ReadResult(embeddings, positions, stale, parts[0].model, clocks)


class _Seen:
    """The highest position seen of each vertex. In a large graph, vertices displace each other.

    The loops are compiled, since a dozen NumPy calls would cost more than the read itself.
    """

    def __init__(self, numbers: int) -> None:
        self._cells = np.full((min(numbers, MOST_REMEMBERED), 2), -1)  # faults its pages in now
        nobody, nothing = np.zeros(0, np.int32), np.zeros(0, np.int64)
        self.judge(nobody, self.of(nobody), nothing, nothing > 0)  # compiles before the run

    def of(self, numbers: Int32s) -> Int64s:
        min_positions = np.empty(len(numbers), np.int64)
        _recall(self._cells, numbers, min_positions)
        return min_positions

    def judge(
        self, numbers: Int32s, min_positions: Int64s, positions: Int64s, stale: Bools
    ) -> tuple[int, int, int, int]:
        """Note an answer, and return the last four fields of `READ`."""
        # Copies, since an array that is read-only or strided would be compiled for anew.
        return _judge(self._cells, numbers, min_positions, positions.copy(), stale.copy())


class _SeenOfAll:
    """The highest position seen of any vertex, which is a stricter test and a much cheaper one.

    It suits a lone worker, whose rows all have the one position that it has published.
    """

    def __init__(self) -> None:
        self._highest = 0

    def of(self, numbers: Int32s) -> int:
        return self._highest

    def judge(
        self, numbers: Int32s, min_position: int, positions: Int64s, stale: Bools
    ) -> tuple[int, int, int, int]:
        rows, marks = positions.tobytes(), stale.tobytes()
        if not len(rows) == 8 * len(marks) == 8 * len(numbers):
            raise ValueError("an answer does not have a row for each id")
        marked = marks.count(1)
        if rows == rows[:8] * len(marks) and marked in (0, len(marks)):  # as nearly all are
            lowest = highest = positions.item(0)
            unmarked, backwards = NO_ROW if marked else lowest, len(marks) * (lowest < min_position)
        else:
            lowest, highest = int(positions.min()), int(positions.max())
            unmarked = int(positions.min(where=~stale, initial=NO_ROW))
            backwards = int(np.count_nonzero(positions < min_position))
        if highest > self._highest:
            self._highest = highest
        return marked, backwards, lowest, unmarked


@compiled
def _recall(cells: Int64s, numbers: Int32s, min_positions: Int64s) -> None:
    for row, number in enumerate(numbers):
        cell = number if number < len(cells) else number % len(cells)
        min_positions[row] = cells[cell, _POSITION] * (cells[cell, _VERTEX] == number)


@compiled
def _judge(
    cells: Int64s, numbers: Int32s, min_positions: Int64s, positions: Int64s, stale: Bools
) -> tuple[int, int, int, int]:
    if len(positions) != len(numbers) or len(stale) != len(numbers):
        raise ValueError("an answer does not have a row for each id")
    marked, backwards, lowest, lowest_unmarked = 0, 0, NO_ROW, NO_ROW
    for row, number in enumerate(numbers):
        position = positions[row]
        marked += stale[row]
        backwards += position < min_positions[row]
        lowest = min(lowest, position)
        lowest_unmarked = min(lowest_unmarked, NO_ROW if stale[row] else position)
        cell = number if number < len(cells) else number % len(cells)
        if cells[cell, _VERTEX] != number or cells[cell, _POSITION] < position:
            cells[cell, _VERTEX], cells[cell, _POSITION] = number, position
    return marked, backwards, lowest, lowest_unmarked


class Reader:
    """Sends requests, and records each. `on_answer` gets its size and its lowest position."""

    def __init__(
        self,
        client: AsyncClient,
        scenario: Scenario,
        on_answer: Callable[[int, int], None],
    ) -> None:
        self._send: Callable[..., Awaitable[ReadResult]] = client.read
        if client.schema.is_typed or client.schema.text_types:
            self._send = lambda ids, timeout: read_vertices(client, ids, timeout)
        self._on_answer = on_answer
        self._keeps_clocks = scenario.expires
        self._sample_period = scenario.total_seconds / scenario.samples
        is_lone = (scenario.is_large or scenario.flood) and client.slices.ranges == 1
        self._seen: Any = _SeenOfAll() if is_lone else _Seen(scenario.numbers)
        self._samples: dict[int, list[Rows]] = {}
        self._failures = Reasons()
        self._has_ended = False

    async def run(self, blocks: Iterator[Requests], clock: Clock, nap_s: float = 0.0) -> Reads:
        """Send them all. The next block is made in a thread while this one goes out.

        Waking costs more than a request does, so it sleeps at least `nap_s` at a time. The delay
        counts in the latencies.
        """
        tables, now, begun, idle = [], clock.now(), 0, list[asyncio.Future[_Job]]()
        block = next(blocks, None)
        async with asyncio.TaskGroup() as tasks:
            while block is not None:
                coming = tasks.create_task(asyncio.to_thread(next, blocks, None))
                tables.append(table := np.zeros(len(block.due), READ))
                rows, sampled = table.view(np.uint8).data, self._sampled(block)
                for row, due in enumerate(block.due):
                    if due > now and due > (now := clock.now()):
                        await clock.reach(due, nap_s)
                        begun = 0
                    elif (begun := begun + 1) % _BEGUN_AT_ONCE == 0:
                        await asyncio.sleep(0)
                    if idle:
                        idle.pop().set_result((block, row, rows, sampled))
                    else:
                        tasks.create_task(self._call((block, row, rows, sampled), idle, clock))
                block = await coming
            self._has_ended = True
            for each in idle:
                each.cancel()
        self._failures.report("reads failed")
        return Reads(np.concatenate(tables), self._samples)

    def _sampled(self, block: Requests) -> dict[int, int]:
        """The moment of each request whose answer is kept.

        Each is a period's middle, so that none is of the loaded graph or of a quiet cluster.
        """
        moments, into = np.divmod(
            np.array(block.due) - self._sample_period / 2, self._sample_period
        )
        return {row: int(moments[row]) for row in np.flatnonzero(into < SAMPLE_SECONDS).tolist()}

    async def _call(self, job: _Job, idle: list[asyncio.Future[_Job]], clock: Clock) -> None:
        """One read at a time. A task for each would cost half as much as the read."""
        seen, start_s, wait = self._seen, clock.start, asyncio.get_running_loop().create_future
        while True:
            block, row, rows, sampled = job
            first, end = block.firsts[row], block.ends[row]
            numbers, count, has_failed = block.numbers[first:end], end - first, False
            min_positions, began = seen.of(numbers), monotonic() - start_s
            try:
                result = await self._send(block.ids[first:end], timeout=READ_TIMEOUT_S)
            except Unavailable as error:
                self._failures.note(error)
                ended, found, has_failed = monotonic() - start_s, _NOTHING_FOUND, True
            else:
                ended = monotonic() - start_s
                found = seen.judge(numbers, min_positions, result.positions, result.stale)
                self._on_answer(count, found[2])
                if row in sampled:
                    self._sample(sampled[row], numbers, result)
                del result
            _write_row(
                rows, row * _ROW_BYTES, block.due[row], began, ended, count, has_failed, *found
            )
            if self._has_ended or len(idle) >= _MOST_IDLE:
                return
            del block, numbers, job  # or it would keep their arrays
            idle.append(wait())
            job = await idle[-1]

    def _sample(self, moment: int, numbers: Int32s, result: ReadResult) -> None:
        rows = Rows(numbers.copy(), result.positions.copy(), result.embeddings.copy())
        if self._keeps_clocks:
            rows = rows._replace(clocks=(result.clocks - START).view(np.int64))
        self._samples.setdefault(moment, []).append(rows)
