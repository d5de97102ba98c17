"""Exchanges of tables: each row goes to one worker, through the grid.

Every worker hears, at first or second hand, from every other, so each exchange is also a barrier.
"""

from collections.abc import Generator, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.grid import Grid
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


def scatter(grid: Grid, *tables: Table) -> Generator[Round, None, list[NDArray[Any]]]:
    """For each table, the rows that all workers had for this one.

    One sender's rows stay together and in order, and senders come in one order in all the tables.
    """
    if grid.has_carriers:
        carried = yield from _hop(grid.carrier_peers, grid.carriers, tables, len(grid.members))
        tables = tuple(Table.sort(*each, len(grid.members)) for each in carried)
    members = {member: range(place, place + 1) for place, member in enumerate(grid.members)}
    return [rows for rows, _ in (yield from _hop(grid.members, members, tables, 1))]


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
    peers: Sequence[int], carriers: Mapping[int, range], tables: Sequence[Table], places: int
) -> Generator[Round, None, list[tuple[NDArray[Any], Int64s]]]:
    """Give each carrier the rows for its range of workers, and take in those for our `places`.

    Returns each table's rows, and the place that each is for. A message is int64 counts
    [tables, places], followed by the rows of each table in turn.
    """
    counts = np.stack([table.counts for table in tables])
    starts = [[0, *ends] for ends in counts.cumsum(axis=1).tolist()]
    messages = {}
    for peer, workers in carriers.items():
        parts = [
            table.rows[at[workers.start] : at[workers.stop]]
            for table, at in zip(tables, starts, strict=True)
        ]
        if any(map(len, parts)):
            messages[peer] = [counts[:, workers.start : workers.stop], *parts]
    exchange = _Messages(peers, messages)
    yield exchange
    return _join(exchange.received(), [table.rows[:0] for table in tables], places)


def _join(
    messages: Sequence[Bytes], empties: Sequence[NDArray[Any]], places: int
) -> list[tuple[NDArray[Any], Int64s]]:
    row_bytes = [empty.shape[1] * empty.itemsize for empty in empties]
    counts = np.zeros((len(messages), len(empties), places), np.int64)
    parts = [[empty] for empty in empties]
    for message, own_counts in zip(messages, counts, strict=True):
        at = own_counts.nbytes
        if len(message) >= at:
            own_counts.reshape(-1)[:] = message[:at].view(np.int64)
        sizes = [
            sum(each) * size for each, size in zip(own_counts.tolist(), row_bytes, strict=True)
        ]
        if own_counts.min() < 0 or at + sum(sizes) != len(message):
            raise Garbled("a message's size does not match its counts")
        for rows, size in zip(parts, sizes, strict=True):
            rows.append(message[at : at + size].view(rows[0].dtype).reshape(-1, rows[0].shape[1]))
            at += size
    place_of = np.tile(np.arange(places), len(messages))
    return [
        (np.concatenate(rows), place_of.repeat(counts[:, table].reshape(-1)))
        for table, rows in enumerate(parts)
    ]


class _Messages:
    """A round in which a worker sends some of its peers one message each, given in parts."""

    def __init__(self, peers: Sequence[int], parts: Mapping[int, Sequence[NDArray[Any]]]) -> None:
        self.peers = peers
        self._parts = parts
        self._chunks: dict[int, list[Bytes]] = {peer: [] for peer in peers}

    def outgoing(self, peer: int) -> Iterator[Bytes]:
        if parts := self._parts.get(peer):
            message = np.concatenate([part.ravel().view(np.uint8) for part in parts])
            for first in range(0, len(message), MAX_CHUNK_BYTES):
                yield message[first : first + MAX_CHUNK_BYTES]

    def receive(self, peer: int, chunk: Bytes) -> None:
        self._chunks[peer].append(chunk.copy())

    def received(self) -> list[Bytes]:
        """The messages that were not empty, in the order of their senders."""
        return [np.concatenate(chunks) for chunks in self._chunks.values() if chunks]
