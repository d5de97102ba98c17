"""Sending changed rows to the workers that mirror them, through the grid.

Rows are sent as values, never as differences: the receiver derives the delta from its own mirror.
A row that arrived twice would therefore change nothing.

A row goes once to each group that needs it, with its *audience*: a bit for each member to hand it
to. A carrier holds what it is given until the next round, so many rows go in several trips.

A row that most of a group needs is *common*: it is packed once, and all of the group get it.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from graphtide.dataflow.grid import Grid
from graphtide.dataflow.packing import Cargo, largest_bytes, pack, unpack
from graphtide.dataflow.ports import Round
from graphtide.graph.partition import Partition
from graphtide.model.compiling import kernel
from graphtide.protocol.arrays import Bools, Bytes, Floats, Int32s, Int64s

CARRIED_BYTES = 32 << 20  # about what a carrier holds in one trip
COMMON_FRACTION = 0.75  # of a group; below it, the rows sent in vain cost more than packing saves

_CHUNK_BYTES = 1 << 18
_ANOTHER_TRIP = np.zeros(1, np.uint8)  # a chunk that says so; one with rows is longer


class _Order(NamedTuple):
    """Which rows of a cargo one group needs."""

    numbers: Int64s
    audiences: Int32s

    def select(self, wanted: Bools) -> "_Order":
        places = np.flatnonzero(wanted)
        return _Order(self.numbers[places], self.audiences[places])

    def split(self, members: int) -> tuple["_Order", "_Order"]:
        """The common rows, and the others. A few are not worth chunks of their own."""
        sizes = np.bitwise_count(self.audiences.view(np.uint32))
        is_common = sizes >= max(2, COMMON_FRACTION * members)  # so no introduction is
        if 2 * np.count_nonzero(is_common) <= len(is_common):
            return _Order(self.numbers[:0], self.audiences[:0]), self
        return self.select(is_common), self.select(~is_common)

    def without(self, place: int) -> "_Order":
        audiences = self.audiences & ~(np.int32(1) << np.int32(place))
        return _Order(self.numbers, audiences).select(audiences != 0)


def send_rows(
    grid: Grid,
    graph: Partition,
    rows: Floats,
    homes: Int64s,
    absorb: Callable[[Int64s, Floats], None],
    introductions: Sequence[Int64s] = (),
    *,
    to_self: bool = True,
) -> Generator[Round, None, int]:
    """Send `rows[home]` where it is mirrored. Returns how many rows this worker sent or carried.

    `homes` go to all their subscribers, and `introductions[worker]`, if any, to one. No worker may
    be due a home twice. What arrives is handed to `absorb`, with its mirror numbers: 0 for a vertex
    that is no longer needed. Without `to_self`, the rows of `mirrored_here` are left out.
    """

    def deliver(cargo: Cargo) -> None:
        absorb(graph.mirrors.find_in_order(cargo.ids), cargo.rows.view(rows.dtype))

    own = Cargo(graph.homes.ids, rows.view(np.float32))  # a float64 travels as its two halves
    orders = {
        carrier: _order(graph, homes, introductions, to) for carrier, to in grid.carriers.items()
    }
    if not to_self:
        orders[grid.index] = orders[grid.index].without(grid.index - grid.members.start)
    if not grid.has_carriers:
        yield (direct := _ToMembers(grid, own, orders[grid.index], deliver))
        return direct.rows_sent
    per_trip = max(1, CARRIED_BYTES // (len(orders) * largest_bytes(1, own.rows.shape[1])))
    rows_sent, goes_on = 0, True
    while goes_on:
        yield (first := _ToCarriers(grid, own, orders, per_trip))
        yield (second := _ToMembers(grid, *first.carried(), deliver, goes_on=first.goes_on))
        orders, goes_on = first.left, second.goes_on
        rows_sent += first.rows_sent + second.rows_sent
    return rows_sent


def mirrored_here(
    grid: Grid, graph: Partition, homes: Int64s, introductions: Sequence[Int64s]
) -> Int64s:
    """The homes whose rows `send_rows` would send this worker itself."""
    return _order(graph, homes, introductions, range(grid.index, grid.index + 1)).numbers


def _order(
    graph: Partition, homes: Int64s, introductions: Sequence[Int64s], group: range
) -> _Order:
    order = _Order(*graph.subscribers.audiences(homes, group))
    if not introductions:
        return order
    extras = introductions[group.start : group.stop]
    bits = (np.int32(1) << np.arange(len(group), dtype=np.int32)).repeat(list(map(len, extras)))
    return _Order(np.concatenate([order.numbers, *extras]), np.concatenate([order.audiences, bits]))


class _Hop(ABC):
    """A round of rows. It also spreads the word if any worker needs another trip."""

    has_audiences = False

    def __init__(self, peers: Sequence[int], cargo: Cargo, goes_on: bool) -> None:
        self.peers = peers
        self.goes_on = goes_on
        self.rows_sent = 0
        self._cargo = cargo
        self._width = cargo.rows.shape[1]

    def receive(self, peer: int, chunk: Bytes) -> None:
        if len(chunk) == len(_ANOTHER_TRIP):
            self.goes_on = True
        else:
            self._take(*unpack(chunk, self._width, has_audiences=self.has_audiences))

    @abstractmethod
    def _take(self, cargo: Cargo, audiences: Int32s) -> None:
        """Rows have arrived. All but `cargo.rows` may be overwritten afterwards."""

    def _chunks(self, numbers: Int64s, audiences: Int32s | None) -> Iterator[Bytes]:
        if self.goes_on:
            yield _ANOTHER_TRIP
        self.rows_sent += len(numbers)
        yield from self._packed(numbers, audiences)

    def _packed(self, numbers: Int64s, audiences: Int32s | None) -> Iterator[Bytes]:
        """Each is packed only when it is asked for, and overwrites the one before."""
        at_once = max(1, _CHUNK_BYTES // (4 * self._width))
        space = np.empty(largest_bytes(min(len(numbers), at_once), self._width), np.uint8)
        for first in range(0, len(numbers), at_once):
            some = slice(first, first + at_once)
            its_audiences = None if audiences is None else audiences[some]
            yield pack(self._cargo, numbers[some], its_audiences, space)


class _ToCarriers(_Hop):
    """Sends each carrier up to `limit` rows of its order."""

    has_audiences = True

    def __init__(self, grid: Grid, cargo: Cargo, orders: Mapping[int, _Order], limit: int) -> None:
        self.left = {
            carrier: _Order(numbers[limit:], audiences[limit:])
            for carrier, (numbers, audiences) in orders.items()
        }
        goes_on = any(len(order.numbers) for order in self.left.values())
        super().__init__(grid.carrier_peers, cargo, goes_on)
        self._orders, self._limit = orders, limit
        self._held = [(cargo.ids[:0], cargo.rows[:0], np.zeros(0, np.int32))]

    def outgoing(self, peer: int) -> Iterator[Bytes]:
        if order := self._orders.get(peer):
            yield from self._chunks(order.numbers[: self._limit], order.audiences[: self._limit])

    def carried(self) -> tuple[Cargo, _Order]:
        """What this worker was given for its group."""
        ids, rows, audiences = map(np.concatenate, zip(*self._held, strict=True))
        self._held.clear()
        return Cargo(ids, rows), _Order(np.arange(len(ids)), audiences)

    def _take(self, cargo: Cargo, audiences: Int32s) -> None:
        self._held.append((cargo.ids.copy(), cargo.rows, audiences.copy()))


class _ToMembers(_Hop):
    """Sends each member of the group the common rows, and those whose audience it is in."""

    def __init__(
        self,
        grid: Grid,
        cargo: Cargo,
        order: _Order,
        deliver: Callable[[Cargo], None],
        goes_on: bool = False,
    ) -> None:
        super().__init__(grid.members, cargo, goes_on)
        self._deliver = deliver
        self._first = grid.members.start
        common, self._order = order.split(len(grid.members))
        self._common_rows = len(common.numbers)
        self._common_audience = int(np.bitwise_or.reduce(common.audiences))
        self._common_chunks = [chunk.copy() for chunk in self._packed(common.numbers, None)]

    def outgoing(self, peer: int) -> Iterator[Bytes]:
        place, numbers = peer - self._first, np.empty_like(self._order.numbers)
        if self._common_audience >> place & 1:
            self.rows_sent += self._common_rows
            yield from self._common_chunks
        yield from self._chunks(numbers[: _select(*self._order, place, numbers)], None)

    def _take(self, cargo: Cargo, audiences: Int32s) -> None:
        self._deliver(cargo)


@kernel
def _select(numbers: Int64s, audiences: Int32s, place: int, selected: Int64s) -> int:
    found = 0
    for i in range(len(numbers)):
        selected[np.uint64(found)] = numbers[i]
        found += audiences[i] >> place & 1
    return found
