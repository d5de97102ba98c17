"""One client's reads: each is sent when it is due, whatever became of the ones before."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from time import monotonic
from typing import Any, NamedTuple, cast

import numba
import numpy as np

from graphtide import AsyncClient, ReadResult, Unavailable
from graphtide.protocol.arrays import Bools, Int32s, Int64s
from graphtide.protocol.schema import MAX_TYPED_ID, TYPE_SHIFT
from graphtide_lab.compiled import compiled
from graphtide_lab.runners.bench.board import Clock
from graphtide_lab.runners.bench.reasons import Reasons
from graphtide_lab.runners.bench.records import NO_ROW, READ, Rows, Table
from graphtide_lab.workloads.marketplace import START
from graphtide_lab.workloads.requests import Request
from graphtide_lab.workloads.scenario import Scenario
from graphtide_lab.workloads.uuids import as_uuids

READ_TIMEOUT_S = 3.0
SAMPLE_SECONDS = 0.05  # answers to requests that are due within so long make one sample
MOST_REMEMBERED = 1 << 22  # vertices

_VERTEX, _POSITION = range(2)
_Row = tuple[float, ...]  # of `READ`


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
        # One version for any layout, compiled now. It keeps the GIL, which takes longer to regain.
        columns = (numba.types.Array(each, 1, "A", True) for each in (numba.int64, numba.bool_))
        self._judge = numba.njit([(numba.int64, *columns)], cache=True)(_judge_together)

    def of(self, numbers: Int32s) -> int:
        return self._highest

    def judge(
        self, numbers: Int32s, min_position: int, positions: Int64s, stale: Bools
    ) -> tuple[int, int, int, int]:
        if not len(numbers) == len(positions) == len(stale):
            raise ValueError("an answer does not have a row for each id")
        found, highest = self._judge(min_position, positions, stale)
        self._highest = max(self._highest, highest)
        return cast(tuple[int, int, int, int], found)


def _judge_together(
    min_position: int, positions: Int64s, stale: Bools
) -> tuple[tuple[int, int, int, int], int]:
    marked, backwards, lowest, lowest_unmarked, highest = 0, 0, NO_ROW, NO_ROW, 0
    for row, position in enumerate(positions):
        marked += stale[row]
        backwards += position < min_position
        lowest, highest = min(lowest, position), max(highest, position)
        lowest_unmarked = min(lowest_unmarked, NO_ROW if stale[row] else position)
    return (marked, backwards, lowest, lowest_unmarked), highest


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
        self._send: Callable[[Int64s], Awaitable[ReadResult]] = partial(
            read_vertices, client, timeout_s=READ_TIMEOUT_S
        )
        self._on_answer = on_answer
        self._keeps_clocks = scenario.expires
        self._sample_period = scenario.total_seconds / scenario.samples
        is_lone = (scenario.is_large or scenario.flood) and client.slices.ranges == 1
        self._seen: Any = _SeenOfAll() if is_lone else _Seen(scenario.numbers)
        self._samples: dict[int, list[Rows]] = {}
        self._failures = Reasons()

    async def run(self, blocks: Iterator[list[Request]], clock: Clock, nap_s: float = 0.0) -> Reads:
        """Send them all. The next block is made in a thread while this one goes out.

        Waking costs more than a request does, so it sleeps at least `nap_s` at a time. The delay
        counts in the latencies.
        """
        tables, now, start = [], clock.now(), asyncio.get_running_loop().create_task
        sent: deque[list[asyncio.Task[_Row]]] = deque()  # by block, until all of one have ended
        block = next(blocks, None)
        while block is not None:
            coming = start(asyncio.to_thread(next, blocks, None))
            sent.append(reads := [])
            for request in block:
                if request.due > now and request.due > (now := clock.now()):
                    await clock.reach(max(request.due, now + nap_s))
                reads.append(start(self._read(request, clock.start)))
            block = await coming
            while sent and (block is None or all(map(asyncio.Task.done, sent[0]))):
                tables.append(np.array([await each for each in sent.popleft()], READ))
        self._failures.report("reads failed")
        return Reads(np.concatenate(tables), self._samples)

    async def _read(self, request: Request, start_s: float) -> _Row:
        min_positions, count = self._seen.of(request.numbers), len(request.ids)
        began = monotonic() - start_s
        try:
            result = await self._send(request.ids)
        except Unavailable as error:
            self._failures.note(error)
            return request.due, began, monotonic() - start_s, count, True, 0, 0, NO_ROW, NO_ROW
        ended = monotonic() - start_s
        marked, backwards, lowest, unmarked = self._seen.judge(
            request.numbers, min_positions, result.positions, result.stale
        )
        # The period's middle, so that no sample is of the loaded graph or of a quiet cluster.
        moment, into = divmod(request.due - self._sample_period / 2, self._sample_period)
        if into < SAMPLE_SECONDS:
            self._sample(int(moment), request, result)
        self._on_answer(count, lowest)
        return request.due, began, ended, count, False, marked, backwards, lowest, unmarked

    def _sample(self, moment: int, request: Request, result: ReadResult) -> None:
        rows = Rows(request.numbers, result.positions.copy(), result.embeddings.copy())
        if self._keeps_clocks:
            rows = rows._replace(clocks=(result.clocks - START).view(np.int64))
        self._samples.setdefault(moment, []).append(rows)
