"""Exchanges of tables: each row goes to one worker, or to all, through the grid.

Every worker hears, at first or second hand, from every other, so each exchange is also a barrier.
"""

from collections.abc import Generator, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.ports import MAX_CHUNK_BYTES, Garbled, Round
from graphtide.protocol.arrays import Bools, Bytes, Int64s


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


def scatter(grid: Grid, *tables: Table | Broadcast) -> Generator[Round, None, list[NDArray[Any]]]:
    """For each table, the rows that all workers had for this one.

    One sender's rows stay together and in order, and senders come in one order in all the tables.
    """
    numbers, places = range(len(tables)), len(grid.members)
    if grid.has_carriers:
        got = yield from _hop(grid, grid.carrier_peers, grid.carriers, tables, places)
        tables = tuple(
            Table.sort(_rows_of(got, n), _places_of(got, n), places)
            if isinstance(table, Table)
            else Broadcast(_rows_of(got, n))
            for n, table in enumerate(tables)
        )
    members = {member: range(place, place + 1) for place, member in enumerate(grid.members)}
    got = yield from _hop(grid, grid.members, members, tables, 1)
    return [_rows_of(got, number) for number in numbers]


def tell_all(grid: Grid, *numbers: int) -> Generator[Round, None, list[list[int]]]:
    """For each of the numbers, what every worker has in its place."""
    (told,) = yield from scatter(grid, announcement(grid, *numbers))
    return by_worker(told)


def announcement(grid: Grid, *numbers: int) -> Table:
    """A table that tells every worker these numbers."""
    rows = np.tile(np.array([grid.index, *numbers], np.int64), (grid.workers, 1))
    return Table(rows, np.ones(grid.workers, np.int64))


def by_worker(announced: Int64s) -> list[list[int]]:
    """From everyone's announcements: for each of the numbers, what every worker has there."""
    numbers: list[list[int]] = announced[announced[:, 0].argsort(), 1:].T.tolist()
    return numbers


def _hop(
    grid: Grid,
    peers: Sequence[int],
    carriers: Mapping[int, range],
    tables: Sequence[Table | Broadcast],
    places: int,
) -> Generator[Round, None, list["_Parts"]]:
    """Give each carrier the rows for its range of workers, and take in those for our `places`.

    A message is int64 counts [tables, places], followed by the rows of each table in turn. A
    broadcast counts as being for the first place. This worker's own message is never written out,
    since with few workers that is most of the rows.
    """
    counts = np.zeros((len(tables), max(to.stop for to in carriers.values())), np.int64)
    for row, table in zip(counts, tables, strict=True):
        if isinstance(table, Table):
            row[:] = table.counts
        elif len(table.rows):
            row[[to.start for to in carriers.values()]] = len(table.rows)
    starts = [[0, *ends] for ends in counts.cumsum(axis=1).tolist()]
    messages = {}
    for peer, workers in carriers.items():
        rows = [
            table.rows[at[workers.start] : at[workers.stop]]
            if isinstance(table, Table)
            else table.rows
            for table, at in zip(tables, starts, strict=True)
        ]
        if peer == grid.index or any(map(len, rows)):
            messages[peer] = _Parts(counts[:, workers.start : workers.stop], rows)
    own = messages.pop(grid.index)
    yield (exchange := _Messages(peers, messages))
    return [own, *(_parse(message, own.rows, places) for message in exchange.received())]


class _Parts(NamedTuple):
    """One message: how many rows it has for each table and place, and each table's rows."""

    counts: Int64s
    rows: list[NDArray[Any]]


def _parse(message: Bytes, examples: Sequence[NDArray[Any]], places: int) -> _Parts:
    counts = np.zeros((len(examples), places), np.int64)
    if len(message) >= (at := counts.nbytes):
        counts.reshape(-1)[:] = message[:at].view(np.int64)
    sizes = [
        sum(each) * example.shape[1] * example.itemsize
        for each, example in zip(counts.tolist(), examples, strict=True)
    ]
    if counts.min() < 0 or at + sum(sizes) != len(message):
        raise Garbled("a message's size does not match its counts")
    rows = []
    for example, size in zip(examples, sizes, strict=True):
        rows.append(message[at : at + size].view(example.dtype).reshape(-1, example.shape[1]))
        at += size
    return _Parts(counts, rows)


def _rows_of(messages: Sequence[_Parts], table: int) -> NDArray[Any]:
    rows = [message.rows[table] for message in messages]
    return rows[0] if len(rows) == 1 else np.concatenate(rows)


def _places_of(messages: Sequence[_Parts], table: int) -> Int64s:
    counts = np.array([message.counts[table] for message in messages])
    return np.tile(np.arange(counts.shape[1]), len(counts)).repeat(counts.reshape(-1))


class _Messages:
    """A round in which a worker sends some of its peers one message each."""

    def __init__(self, peers: Sequence[int], messages: Mapping[int, _Parts]) -> None:
        self.peers = peers
        self._messages = messages
        self._chunks: dict[int, list[Bytes]] = {peer: [] for peer in peers}

    def outgoing(self, peer: int) -> Iterator[Bytes]:
        if parts := self._messages.get(peer):
            arrays = [array.ravel().view(np.uint8) for array in (parts.counts, *parts.rows)]
            if sum(map(len, arrays)) <= MAX_CHUNK_BYTES:  # a larger one is not copied for each peer
                arrays = [np.concatenate(arrays)]
            for array in arrays:
                for first in range(0, len(array), MAX_CHUNK_BYTES):
                    yield array[first : first + MAX_CHUNK_BYTES]

    def receive(self, peer: int, chunk: Bytes) -> None:
        self._chunks[peer].append(chunk.copy())

    def received(self) -> list[Bytes]:
        """The messages that were not empty, in the order of their senders."""
        return [np.concatenate(chunks) for chunks in self._chunks.values() if chunks]
