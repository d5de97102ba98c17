"""Exchanges of tables: each row goes to one worker, or to all, through the grid.

A carrier waits for all that it is to hand on, so that each member gets one message from it.

    message | counts: int64 [tables, places] | the rows of each table in turn

A *place* is one of the workers that the message is for. A broadcast counts as being for the first.
Among 1,000 workers a window has 360 messages, most of them tiny. So each is cut and joined as plain
bytes, and NumPy is called only for all of them together.
"""

from collections import defaultdict
from collections.abc import Callable, Generator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.exchange.rounds import Addressed, Job, Round
from graphtide.dataflow.ports import MAX_CHUNK_BYTES, Garbled
from graphtide.protocol.arrays import Bools, Bytes, Int64s

_COPIED_BYTES = 128 << 10  # the parts of a larger message are not copied together for each peer


class Table(NamedTuple):
    """Rows, [n, width], in order of the worker that each is for, and how many each worker gets."""

    rows: NDArray[Any]
    counts: Int64s

    @staticmethod
    def sort(rows: NDArray[Any], workers: Int64s, count: int) -> "Table":
        """A table for `count` workers, from rows and the worker of each. It keeps their order."""
        order = np.argsort(workers.astype(np.uint16), kind="stable")
        return Table(rows.take(order, axis=0), np.bincount(workers, minlength=count))

    def only_for(self, workers: Bools) -> "Table":
        """Without the rows of the workers that are not flagged."""
        if workers.all():
            return self
        return Table(self.rows[workers.repeat(self.counts)], self.counts * workers)

    def split(self) -> list[NDArray[Any]]:
        """Each worker's rows."""
        return np.split(self.rows, self.counts.cumsum()[:-1])


class Broadcast(NamedTuple):
    """Rows, [n, width], that every worker gets. They cross to each group once."""

    rows: NDArray[Any]


class TableChannel:
    """The tables that `make` returns. If `waits`, a job calls it after earlier channels' jobs."""

    def __init__(
        self, grid: Grid, make: Callable[[], Sequence[Table | Broadcast]], *, waits: bool = False
    ) -> None:
        self._grid, self._make, self._waits = grid, make, waits
        self._are_broadcast: list[bool] = []
        # This worker's own message is never written out: with few workers it is most of the rows.
        self._own_counts = np.zeros((0, 1), np.int64)
        self._own_rows: list[NDArray[Any]] = []
        self._carried: dict[int, list[Bytes]] = defaultdict(list)
        self._taken: dict[int, list[Bytes]] = defaultdict(list)

    def send(self) -> list[Job]:
        return [Job(self._send, is_small=not self._waits, waits=self._waits)]

    def carry(self, sender: int, data: Bytes) -> list[Job]:
        self._carried[sender].append(data)
        return []

    def carry_rest(self) -> list[Job]:
        return [Job(self._hand_on, is_small=True)]

    def take(self, sender: int, data: Bytes) -> list[Job]:
        self._taken[sender].append(data)
        return []

    def take_rest(self) -> list[Job]:
        return []

    def arrived(self) -> list[NDArray[Any]]:
        """After the round: for each table, the rows that all workers had for this one.

        One sender's rows stay together and in order, and senders come in one order in all tables.
        """
        return self._together(self._taken)[1]

    def _send(self, _: int) -> Addressed:
        grid, tables = self._grid, self._make()
        self._are_broadcast = [isinstance(table, Broadcast) for table in tables]
        return self._address(tables, grid.carriers if grid.has_carriers else _places(grid))

    def _hand_on(self, _: int) -> Addressed:
        counts, by_table = self._together(self._carried)
        members = len(self._grid.members)
        places = np.arange(len(counts) * members) % members
        tables = [
            Broadcast(rows)
            if self._are_broadcast[number]
            else Table.sort(rows, places.repeat(counts[:, number].ravel()), members)
            for number, rows in enumerate(by_table)
        ]
        return self._address(tables, _places(self._grid))

    def _address(self, tables: Sequence[Table | Broadcast], to: Mapping[int, range]) -> Addressed:
        """A message for each of those peers that has any rows for its range of workers."""
        firsts = [workers.start for workers in to.values()]
        counts = np.zeros((len(tables), max(workers.stop for workers in to.values())), np.int64)
        bounds = np.zeros((len(to), len(tables), 2), np.int64)  # of the rows that each peer gets
        for number, table in enumerate(tables):
            if isinstance(table, Broadcast):
                counts[number, firsts] = bounds[:, number, 1] = len(table.rows)
            elif len(table.rows):
                counts[number] = table.counts
                bounds[:, number, 1] = np.add.reduceat(table.counts, firsts).cumsum()
                bounds[1:, number, 0] = bounds[:-1, number, 1]
        filled = [(n, *_as_bytes(each.rows)) for n, each in enumerate(tables) if len(each.rows)]
        chunks: list[tuple[int, Bytes]] = []
        for (peer, workers), at in zip(to.items(), bounds.tolist(), strict=True):
            if peer == self._grid.index:
                self._own_counts = counts[:, workers.start : workers.stop]
                self._own_rows = [each.rows[slice(*at[n])] for n, each in enumerate(tables)]
                continue
            parts = [data[at[n][0] * size : at[n][1] * size] for n, data, size in filled]
            if any(parts):
                header = counts[:, workers.start : workers.stop].tobytes()
                chunks += [(peer, chunk) for chunk in _chunks_of([header, *parts])]
        return chunks

    def _together(self, received: dict[int, list[Bytes]]) -> tuple[Int64s, list[NDArray[Any]]]:
        """Of its own message and those: counts [messages, tables, places], and rows by table."""
        own = self._own_counts[np.newaxis]
        messages = [_joined(received.pop(sender)) for sender in sorted(received)]
        if not messages:
            return own, self._own_rows
        counts, bounds = _parse(messages, self._own_rows, own.shape[2])
        by_table = []
        for rows, starts, stops in zip(self._own_rows, bounds, bounds[1:], strict=False):
            if starts == stops:
                by_table.append(rows)
                continue
            parts = [each[a:b] for each, a, b in zip(messages, starts, stops, strict=True)]
            joined = bytearray().join([_as_bytes(rows)[0], *parts])
            by_table.append(np.frombuffer(joined, rows.dtype).reshape(-1, rows.shape[1]))
        return np.concatenate([own, counts]), by_table


def scatter(grid: Grid, *tables: Table | Broadcast) -> Generator[Round, None, list[NDArray[Any]]]:
    """A round for these tables alone. Returns what has `arrived`."""
    channel = TableChannel(grid, lambda: tables)
    yield Round(grid, [channel])
    return channel.arrived()


def tell_all(grid: Grid, *numbers: int) -> Generator[Round, None, list[list[int]]]:
    """For each of the numbers, what every worker has in its place."""
    (told,) = yield from scatter(grid, announcement(grid, *numbers))
    return by_worker(told)


def announcement(grid: Grid, *numbers: int) -> Broadcast:
    """What tells every worker these numbers."""
    return Broadcast(np.array([[grid.index, *numbers]], np.int64))


def by_worker(announced: Int64s) -> list[list[int]]:
    """From everyone's announcements: for each of the numbers, what every worker has there."""
    numbers: list[list[int]] = announced[announced[:, 0].argsort(), 1:].T.tolist()
    return numbers


def _places(grid: Grid) -> dict[int, range]:
    return {member: range(place, place + 1) for place, member in enumerate(grid.members)}


def _as_bytes(rows: NDArray[Any]) -> tuple[memoryview, int]:
    """And how many of them a row takes."""
    return rows.ravel().view(np.uint8).data, rows.shape[1] * rows.itemsize


def _chunks_of(parts: list[bytes | memoryview]) -> list[Bytes]:
    if sum(map(len, parts)) <= min(_COPIED_BYTES, MAX_CHUNK_BYTES):
        return [np.frombuffer(bytearray().join(parts), np.uint8)]
    return [
        np.frombuffer(part[first : first + MAX_CHUNK_BYTES], np.uint8)
        for part in parts
        for first in range(0, len(part), MAX_CHUNK_BYTES)
    ]


def _joined(chunks: list[Bytes]) -> memoryview:
    return (chunks[0] if len(chunks) == 1 else np.concatenate(chunks)).data


def _parse(
    messages: Sequence[memoryview], examples: Sequence[NDArray[Any]], places: int
) -> tuple[Int64s, list[list[int]]]:
    """Their counts, and where in each of them each table's rows begin, and the last one's end."""
    lengths, header_bytes = list(map(len, messages)), 8 * len(examples) * places
    if min(lengths) < header_bytes:
        raise Garbled("a message is too short for its counts")
    counts = np.frombuffer(b"".join([each[:header_bytes] for each in messages]), np.int64)
    counts = counts.reshape(len(messages), len(examples), places)
    sizes = np.full((len(messages), 1 + len(examples)), header_bytes)
    sizes[:, 1:] = counts.sum(axis=2) * [each.shape[1] * each.itemsize for each in examples]
    bounds = sizes.cumsum(axis=1).T.tolist()
    if counts.view(np.uint64).max() > max(lengths) or bounds[-1] != lengths:
        raise Garbled("a message's size does not match its counts")
    return counts, bounds
