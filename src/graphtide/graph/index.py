"""Dense numbers for sparse vertex ids, so that all other state is plain arrays.

Number 0 stands for every id that is not in the index, and is never given out. Another thread may
look ids up while some are added: it finds a new id's number, or 0.

To grow, a larger table is built beside the one in use, a slice whenever ids are added. It holds
exactly the ids whose search begins among the cells copied so far. Both tables keep ids in the order
of their hashes, so a slice reads and writes memory in order, and touches few fresh pages.

Ids come from outsiders, who could choose them to collide. So the hash is keyed: its multipliers
are random, and are kept in the table's last row. Only the workers of a replica share theirs.
"""

import secrets
from collections.abc import Sequence

import numpy as np

from graphtide.graph.columns import Column, room_for
from graphtide.kernels.compiling import inline, kernel, uncompiled
from graphtide.kernels.lanes import LANES, first_lane, load, prefetch, splat
from graphtide.protocol.arrays import Bools, Int32s, Int64s

FREE = -1
SHARED = 0  # in place of a hash that more than one id may have

_AHEAD = 48
_STEPS = 6  # of `LANES` numbers, from the last id that was found, in which the next is looked for
_STRIDE = 16  # ids between two chances to find the trail again
# How full a table is when it is built, and when it is built again. A large one saves memory.
_LOOSE_LOADS, _TIGHT_LOADS = (0.4, 0.6), (0.6, 0.8)
_MOST_WITH_LOOSE_LOADS = 1 << 22
_LEAST_CELLS_COPIED = 1 << 18
_CELLS_FOR_AN_ID = 16  # so a table fills by at most a sixteenth while it is copied
KEY, NUMBER = range(2)  # the key is the id's complement, so that zero means an empty cell


class Index:
    """Numbers ids from 1 up, in the order in which they come, and reuses released numbers."""

    def __init__(self) -> None:
        self._ids = Column(np.int64, blank=FREE)
        self._ids.extend_to(1)
        self._hashes = Column(np.int32)
        self._hashes.extend_to(LANES)
        self._free: Int64s = np.zeros(0, np.int64)
        self._multipliers = np.frombuffer(secrets.token_bytes(16), np.int64) | 1
        self.table, self._capacity = self._empty_table(0)
        self._larger: tuple[Int64s, int] | None = None  # the next table, and its capacity
        self._cells_copied = 0

    @property
    def ids(self) -> Int64s:
        """The id that has each number, or `FREE`."""
        return self._ids.array

    @property
    def hashes(self) -> Int32s:
        """For each number, the hash of its id if no other has the same, or else `SHARED`."""
        return self._hashes.array

    @property
    def multipliers(self) -> list[int]:
        """The key of the hash."""
        return self._multipliers.tolist()  # type: ignore[no-any-return]

    def __len__(self) -> int:
        return len(self.ids) - len(self._free) - 1

    def next_growth(self) -> tuple[int, int]:
        """How many more ids fit in the table, and the bytes of the one that is built then."""
        cells, _ = _size(self._capacity + 1)
        return max(0, self._capacity - len(self)), cells * self.table[0].nbytes

    def find(self, ids: Int64s) -> Int64s:
        """The number of each id, int64 [n]."""
        numbers = np.empty(len(ids), np.int64)
        look_up(self.table, ids, numbers)
        return numbers

    def add(self, ids: Int64s) -> Int64s:
        """The number of each id, int64 [n], after giving one to those that had none."""
        numbers = self.find(ids)
        if (missing := np.flatnonzero(numbers == 0)).size:
            numbers[missing] = self.add_missing(ids[missing])
        return numbers

    def next_numbers(self, count: int) -> Int64s:
        """Those that the next so many ids will get."""
        reused = self._free[:count]
        return np.append(reused, len(self.ids) + np.arange(count - len(reused)))

    def add_missing(self, ids: Int64s) -> Int64s:
        """As `add`, for ids that are known to have no number. They may repeat."""
        self._grow(len(ids))
        reused, unused = self._free[: len(ids)], self.next_numbers(len(ids))
        numbers = np.empty(len(ids), np.int64)
        self._hashes.extend_to(len(self.ids) + len(ids))
        given = _insert(self.table, ids, unused, numbers, self.hashes)
        self._free = self._free[given:]
        self._ids.extend_to(len(self.ids) + given - len(reused))
        self.ids[numbers] = ids
        if self._larger:
            copied = unused[:given][self._are_copied(unused[:given])]
            _insert(self._larger[0], self.ids[copied], copied, np.empty_like(copied), self.hashes)
        return numbers

    def release(self, numbers: Int64s) -> None:
        """Forget the ids that have these numbers. No other thread may be looking ids up."""
        _delete(self.table, self.ids[numbers])
        if self._larger:
            _delete(self._larger[0], self.ids[numbers[self._are_copied(numbers)]])
        self.ids[numbers], self.hashes[numbers] = FREE, SHARED
        self._free = np.concatenate([self._free, numbers])

    def rekey(self, multipliers: Sequence[int]) -> None:
        """Take another index's `multipliers`. If they differ, the table is built again at once."""
        if list(multipliers) != self.multipliers:
            self._multipliers = np.array(multipliers, np.int64)
            table, self._capacity = self._empty_table(len(self))
            numbers = np.flatnonzero(self.ids != FREE)
            _insert(table, self.ids[numbers], numbers, np.empty_like(numbers), self.hashes)
            self.table, self._larger, self._cells_copied = table, None, 0

    def _grow(self, adding: int) -> None:
        """If the table is too full, copy enough of it to make up for so many more ids."""
        while self._larger or len(self) + adding > self._capacity:
            self._larger = self._larger or self._empty_table(len(self) + adding)
            first, cells = self._cells_copied, len(self.table) - 1
            stop = min(cells, first + max(_LEAST_CELLS_COPIED, _CELLS_FOR_AN_ID * adding))
            _copy_cells(self.table, self._larger[0], first, stop)
            self._cells_copied = stop % cells
            if stop < cells:
                return
            (self.table, self._capacity), self._larger = self._larger, None

    def _empty_table(self, count: int) -> tuple[Int64s, int]:
        """A table for `count` ids and some more, and how many it may hold."""
        cells, capacity = _size(count)
        table = room_for(cells // 2 + 1, np.zeros((0, 2), np.int64))[: cells + 1]
        table[-1] = self._multipliers
        return table, capacity

    def _are_copied(self, numbers: Int64s) -> Bools:
        hashes = uncompiled(hash_of)(self.table, self.ids[numbers])
        copied: Bools = uncompiled(cell_of_hash)(self.table, hashes) < self._cells_copied
        return copied


def _size(count: int) -> tuple[int, int]:
    """The cells of a table that is built for `count` ids, and how many ids it may hold."""
    least, most = _TIGHT_LOADS if count > _MOST_WITH_LOOSE_LOADS else _LOOSE_LOADS
    cells = 16 + int(count / least)
    return cells, int(most * cells)


@inline
def hash_of(table: Int64s, vertex_id: int) -> int:
    """An int32, which is the same for all tables that have the same multipliers."""
    cells, half = np.uint64(len(table) - 1), np.uint64(32)
    bits = np.uint64(vertex_id) * np.uint64(table[cells, 0])
    bits = (bits ^ (bits >> half)) * np.uint64(table[cells, 1])
    # Without a third round, one key in 25 piles up ids that differ only in their top bits.
    bits = (bits ^ (bits >> half)) * np.uint64(0xD6E8FEB86659FD93)
    return np.int64(bits) >> 32  # type: ignore[return-value]


@inline
def cell_of_hash(table: Int64s, bits: int) -> int:
    """Where in a table the search for an id with this hash begins."""
    cells, half = np.uint64(len(table) - 1), np.uint64(32)
    return np.int64(np.uint64(bits & 0xFFFFFFFF) * cells >> half)  # type: ignore[return-value]


@inline
def first_cell(table: Int64s, vertex_id: int) -> int:
    """Where in a table the search for an id begins."""
    return cell_of_hash(table, hash_of(table, vertex_id))


@inline
def next_cell(table: Int64s, cell: int) -> int:
    """Where a search goes on. It ends at an empty cell."""
    return cell + 1 if cell + 2 < len(table) else 0


@inline
def _prefetch_search(table: Int64s, cell: int) -> None:
    prefetch(table, 2 * cell)
    prefetch(table, 2 * cell + 4)  # two cells on, which may be in the next line


@inline
def _probe(table: Int64s, vertex_id: int) -> int:
    """The cell that holds an id, or the empty one where it would go."""
    cell, key = first_cell(table, vertex_id), ~vertex_id
    while table[cell, KEY] != key and table[cell, KEY] != 0:
        cell = next_cell(table, cell)
    return cell


@inline
def _cell(table: Int64s, ids: Int64s, i: int) -> int:
    """As `_probe`, for one of many ids that are taken in order."""
    if i + _AHEAD < len(ids):
        _prefetch_search(table, first_cell(table, ids[i + _AHEAD]))
    return _probe(table, ids[i])


@kernel
def look_up(table: Int64s, ids: Int64s, numbers: Int64s) -> None:
    """Set `numbers[i]` to the number of `ids[i]` in an index's table. They may be one array."""
    for i in range(min(_AHEAD, len(ids))):
        prefetch(table, 2 * first_cell(table, ids[i]))
    for i in range(len(ids)):
        cell = _cell(table, ids, i)
        # The key is read again: the cell that was empty may have gone to another id since.
        numbers[i] = table[cell, NUMBER] if table[cell, KEY] == ~ids[i] else 0


@inline
def _number_with(table: Int64s, bits: int) -> int:
    cell = cell_of_hash(table, bits)
    while (table[cell, KEY] != 0) & (hash_of(table, ~table[cell, KEY]) != bits):
        cell = next_cell(table, cell)
    return table[cell, NUMBER]  # type: ignore[no-any-return]


@inline
def _step(known: Int32s, hashes: Int32s, numbers: Int64s, i: int, number: int) -> int:
    """Look for `hashes[i]` soon after `number`. Returns where to look for the next."""
    last, wanted = known.shape[1] - LANES, splat(hashes[np.uint64(i)])
    prefetch(known, number + 16 * LANES)
    for ahead in range(_STEPS):
        first = min(number + ahead * LANES, last)
        step = first_lane(load(known, 0, first) == wanted)
        if step < LANES:
            numbers[np.uint64(i)] = first + step
            return min(first + step, last)  # type: ignore[no-any-return]
    return number


@inline
def _resume(table: Int64s, known: Int32s, bits: int, numbers: Int64s, i: int, number: int) -> int:
    """Where to look for the hash at `i`: at `number`, unless the two before it were not there."""
    if numbers[i - 1] or numbers[i - 2]:
        return number
    return min(_number_with(table, bits), known.shape[1] - LANES)


@kernel
def follow_hashes(
    table: Int64s, known: Int32s, hashes: Int32s, numbers: Int64s, missed: Int64s
) -> None:
    """For each hash other than `SHARED`, find the number of some id that has it, or 0.

    `known` is `Index.hashes` as one row, and `missed` is working space, one longer than `hashes`.
    It looks for each hash just after the one before, and then looks up those that were not there.
    Each step waits for the one before, so the two halves of the hashes take turns.
    """
    numbers[:] = 0
    half = len(hashes) // 2
    early = late = losses = 0
    for i in range(2, half):
        if i % _STRIDE == 2:
            losses += numbers[i - 1] | numbers[i - 2] == 0
            if losses > 4 + i // (4 * _STRIDE):
                break
            early = _resume(table, known, hashes[i], numbers, i, early)
            late = _resume(table, known, hashes[half + i], numbers, half + i, late)
        early = _step(known, hashes, numbers, i, early)
        late = _step(known, hashes, numbers, half + i, late)
    count = 0
    for i in range(len(hashes)):
        missed[np.uint64(count)] = i
        count += numbers[i] == 0
    for i in range(-_AHEAD, count):
        if i + _AHEAD < count:
            _prefetch_search(table, cell_of_hash(table, hashes[missed[i + _AHEAD]]))
        if i >= 0:
            numbers[missed[i]] = _number_with(table, hashes[missed[i]])


@kernel
def _insert(table: Int64s, ids: Int64s, unused: Int64s, numbers: Int64s, hashes: Int32s) -> int:
    """Give each id that is new the next of the `unused` numbers. Returns how many it gave."""
    given = 0
    for i in range(len(ids)):
        cell = _cell(table, ids, i)
        if table[cell, KEY] == 0:
            bits = hashes[unused[given]] = hash_of(table, ids[i])
            passed = cell_of_hash(table, bits)
            while passed != cell:
                if hash_of(table, ~table[passed, KEY]) == bits:
                    hashes[unused[given]] = hashes[table[passed, NUMBER]] = SHARED
                passed = next_cell(table, passed)
            table[cell, KEY], table[cell, NUMBER] = ~ids[i], unused[given]
            given += 1
        numbers[i] = table[cell, NUMBER]
    return given


@kernel
def _copy_cells(table: Int64s, larger: Int64s, first: int, stop: int) -> None:
    """Copy the ids whose search begins at these cells, wherever probing has put them."""
    cell, left = first, stop - first
    while left > 0 or table[cell, KEY]:
        key = table[cell, KEY]
        if key and first <= first_cell(table, ~key) < stop:
            place = _probe(larger, ~key)
            larger[place, KEY], larger[place, NUMBER] = key, table[cell, NUMBER]
        cell, left = next_cell(table, cell), left - 1


@kernel
def _delete(table: Int64s, ids: Int64s) -> None:
    """Close each gap, so that no search meets an empty cell before its id."""
    cells = len(table) - 1
    for i in range(len(ids)):
        gap = _cell(table, ids, i)
        cell = (gap + 1) % cells
        while table[cell, KEY]:
            displacement = (cell - first_cell(table, ~table[cell, KEY])) % cells
            if displacement >= (cell - gap) % cells:
                table[gap, KEY], table[gap, NUMBER] = table[cell, KEY], table[cell, NUMBER]
                gap = cell
            cell = (cell + 1) % cells
        table[gap, KEY] = table[gap, NUMBER] = 0
