"""Dense numbers for sparse vertex ids, so that all other state is plain arrays.

Number 0 stands for every id that is not in the index, and is never given out. Another thread may
look ids up while some are added: it finds a new id's number, or 0.

`graphtide.graph.buckets` has the table. To grow, it is copied to a larger region, a slice whenever
ids are added. Both regions are in the order of the hashes, so the larger takes its memory from the
start on, while the smaller gives its own back.
"""

import secrets
from collections.abc import Sequence

import numpy as np

from graphtide.graph import buckets
from graphtide.graph.adjacency.entries import NUMBER_SHIFT
from graphtide.graph.buckets import (
    AHEAD,
    CELLS,
    COPIED,
    HEADER,
    LARGER,
    MULTIPLIERS,
    REGION,
    SIZE_MASK,
    START_SHIFT,
    WORDS,
    IdTable,
    edit_header,
    hash_of,
    look_up,
    number_in,
)
from graphtide.graph.columns import Column, give_back, room_for
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import LANES, prefetch
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Int32s, Int64s

FREE = -1
SHARED = 0  # in place of a hash that more than one id may have
MAX_VERTICES = 1 << (63 - NUMBER_SHIFT)  # mirrors included

# How full a table is when it is built. A small one is not worth copying as often.
_LOOSE_LOAD, _TIGHT_LOAD = 0.3, 0.64
_MOST_LOAD = 0.8
_MOST_WITH_LOOSE_LOAD = 1 << 18
_LEAST_CELLS_COPIED = 1 << 15
_CELLS_FOR_AN_ID = 16  # so a table fills by at most a sixteenth while it is copied
_IDS_AT_ONCE = 1 << 12
_BUCKETS_AT_ONCE = 1 << 9
_BUCKETS_AHEAD = 4


class Index:
    """Numbers ids from 1 up, in the order in which they come, and reuses released numbers."""

    def __init__(self, pool: Pool | None = None, *, has_hashes: bool = False) -> None:
        self._pool, self._has_hashes = pool or Pool(), has_hashes
        self._ids, self._hashes = Column(np.int64), Column(np.int32)
        self._ids.extend_to(1)
        self._hashes.extend_to(LANES)
        self.ids[0] = FREE
        self._free, self._free_count = Column(np.int64), 0  # a stack
        self._buckets = _empty_buckets(1, np.frombuffer(secrets.token_bytes(16), np.int64) | 1)

    @property
    def ids(self) -> Int64s:
        """The id that has each number, or `FREE`."""
        return self._ids.array

    @property
    def table(self) -> IdTable:
        return IdTable(self._buckets, self.ids)

    @property
    def hashes(self) -> Int32s:
        """If it `has_hashes`: for each number, its id's if no other has the same, or `SHARED`."""
        return self._hashes.array

    @property
    def multipliers(self) -> list[int]:
        """The key of the hash."""
        return self._buckets[HEADER, MULTIPLIERS].tolist()  # type: ignore[no-any-return]

    @property
    def is_growing(self) -> bool:
        return bool(self._buckets[HEADER, COPIED])

    def __len__(self) -> int:
        return len(self.ids) - self._free_count - 1

    def next_growth(self) -> tuple[int, int]:
        """How many more ids fit in the table, and by how many bytes it grows then."""
        more = _size_for(self._capacity + 1) - self._size
        return max(0, self._capacity - len(self)), more * self._buckets[0].nbytes

    def reserve(self, count: int) -> None:
        """Grow now, if so many ids in all would not fit."""
        if count > self._capacity:
            self._grow(count, MAX_VERTICES * _CELLS_FOR_AN_ID)

    def find(self, ids: Int64s, pool: Pool | None = None) -> Int64s:
        """The number of each id, int64 [n]. Without a pool, any thread may call it."""
        numbers = np.empty(len(ids), np.int64)
        if pool:
            pool.share(len(ids), _IDS_AT_ONCE, _find, self.table, ids, numbers)
        else:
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
        reused = self._free.array[: self._free_count][::-1][:count]
        numbers = np.arange(len(self.ids) - len(reused), len(self.ids) + count - len(reused))
        numbers[: len(reused)] = reused
        return numbers

    def add_missing(self, ids: Int64s, *, are_distinct: bool = False) -> Int64s:
        """As `add`, for ids that have no number. Distinct ones are added on all threads."""
        numbers = given = self.next_numbers(len(ids))
        most = len(self.ids) + max(0, len(ids) - self._free_count)
        if most > MAX_VERTICES:
            raise MemoryError(f"a worker can hold {MAX_VERTICES:,} vertices: use more workers")
        self._grow(len(self) + len(ids), max(_LEAST_CELLS_COPIED, _CELLS_FOR_AN_ID * len(ids)))
        table = IdTable(self._buckets, self._ids.with_room(most))
        if are_distinct:
            self._pool.share(len(ids), _IDS_AT_ONCE, _insert_distinct, table, ids, numbers)
        else:
            numbers = np.empty(len(ids), np.int64)
            given = given[: _insert(table, ids, given, numbers)]
        self._ids.extend_to(len(self.ids) + len(given) - self._free_count)
        self._free_count = max(0, self._free_count - len(given))
        self._note_hashes(given)
        return numbers

    def release(self, numbers: Int64s) -> None:
        """Forget the ids that have these numbers. No other thread may be looking ids up."""
        _delete(self.table, self.ids[numbers])
        self.ids[numbers] = FREE
        if self._has_hashes:
            self.hashes[numbers] = SHARED
        first, self._free_count = self._free_count, self._free_count + len(numbers)
        self._free.extend_to(self._free_count)
        self._free.array[first : self._free_count] = numbers[::-1]

    def compact(self) -> tuple[Int64s, Int64s]:
        """Leave no free number below one that is in use. Returns the old and the new of the ids
        that have had to move. Another thread that looks one up meanwhile may miss it."""
        old = len(self) + 1 + np.flatnonzero(self.ids[len(self) + 1 :] != FREE)
        ids = self.ids[old]
        self.release(old)
        self._free.array[: self._free_count] = np.sort(self._free.array[: self._free_count])[::-1]
        return old, self.add_missing(ids, are_distinct=True)

    def shorten(self) -> None:
        """After `compact`: forget the free numbers."""
        self._ids.shorten_to(len(self) + 1)
        self._free_count = 0

    def rekey(self, multipliers: Sequence[int]) -> None:
        """Take another index's `multipliers`. If they differ, the table is built again at once."""
        if list(multipliers) != self.multipliers:
            size = max(self._size, _size_for(len(self)))
            self._buckets = _empty_buckets(size, np.array(multipliers, np.int64))
            numbers = np.flatnonzero(self.ids != FREE)
            inserting = self.table, self.ids[numbers], numbers
            self._pool.share(len(numbers), _IDS_AT_ONCE, _insert_distinct, *inserting)
            self._note_hashes(numbers)

    @property
    def _size(self) -> int:
        return int(self._buckets[HEADER, REGION]) & SIZE_MASK

    @property
    def _capacity(self) -> int:
        return int(_MOST_LOAD * CELLS * self._size)

    def _note_hashes(self, numbers: Int64s) -> None:
        if self._has_hashes:
            self._hashes.extend_to(len(self.ids))
            noting = self.table, numbers, self.hashes
            self._pool.share(len(numbers), _IDS_AT_ONCE, _note_hashes, *noting)

    def _grow(self, count: int, cells: int) -> None:
        """If the table is too small for `count` ids, copy so many of its cells."""
        while self.is_growing or count > self._capacity:
            if not self.is_growing:
                self._lay_out_larger(_size_for(count))
            region, larger, first = self._buckets[HEADER, [REGION, LARGER, COPIED]].tolist()
            stop = min(self._size, first - -cells // CELLS)
            self._pool.share(stop - first, _BUCKETS_AT_ONCE, _copy, self.table)
            edit_header(self._buckets, COPIED, stop)
            _drop_copied(self.table)
            give_back(self._buckets[HEADER + 1 : (region >> START_SHIFT) + stop])
            if stop < self._size:
                return
            edit_header(self._buckets, REGION, larger)
            edit_header(self._buckets, COPIED, 0)

    def _lay_out_larger(self, size: int) -> None:
        start = (int(self._buckets[HEADER, REGION]) >> START_SHIFT) + 2 * self._size
        if start + 2 * size > len(self._buckets):
            moved = room_for(start + 2 * size, self._buckets)
            moved[:start] = self._buckets[:start]
            self._buckets = moved
        edit_header(self._buckets, LARGER, start << START_SHIFT | size)


def _size_for(count: int) -> int:
    """The buckets of a region that is laid out for so many ids."""
    return 1 + int(count / CELLS / (_TIGHT_LOAD if count > _MOST_WITH_LOOSE_LOAD else _LOOSE_LOAD))


def _empty_buckets(size: int, multipliers: Int64s) -> Int64s:
    empty = room_for(HEADER + 1 + 2 * size, np.zeros((0, WORDS), np.int64))
    empty[HEADER, MULTIPLIERS] = multipliers
    empty[HEADER, REGION] = HEADER + 1 << START_SHIFT | size
    return empty


@inline
def _prefetch_ahead(table: IdTable, ids: Int64s, i: int) -> None:
    """Many at a time, so that they share their misses of the TLB."""
    for later in range(i + AHEAD, min(i + 2 * AHEAD, len(ids)) * (i % AHEAD == 0)):
        buckets.prefetch_bucket(table, hash_of(table, ids[later]))


@inline
def _give(table: IdTable, vertex_id: int, number: int) -> None:
    table.ids[number], bits = vertex_id, hash_of(table, vertex_id)
    buckets.put(table, buckets.first_bucket(table, bits), bits, number)


@kernel
def _find(work: Work, table: IdTable, ids: Int64s, numbers: Int64s) -> None:
    for some in claims(work):
        look_up(table, ids[some.start : some.stop], numbers[some.start : some.stop])


@kernel
def _insert(table: IdTable, ids: Int64s, unused: Int64s, numbers: Int64s) -> int:
    """Give each id that is new the next of the `unused` numbers. Returns how many it gave."""
    given = 0
    for i in range(len(ids)):
        _prefetch_ahead(table, ids, i)
        numbers[i] = number_in(table, buckets.cell_of(table, ids[i]))
        if numbers[i] == 0:
            numbers[i], given = unused[given], given + 1
            _give(table, ids[i], numbers[i])
    return given


@kernel
def _insert_distinct(work: Work, table: IdTable, ids: Int64s, numbers: Int64s) -> None:
    for some in claims(work):
        for i in some:
            _prefetch_ahead(table, ids, i)
            _give(table, ids[i], numbers[i])


@kernel
def _note_hashes(work: Work, table: IdTable, numbers: Int64s, hashes: Int32s) -> None:
    """Of new numbers. Any other that has the same hash loses it."""
    for some in claims(work):
        for i in some:
            ahead = table.ids[numbers[min(i + AHEAD, some.stop - 1)]]
            buckets.prefetch_bucket(table, hash_of(table, ahead))
            bits = noted = hash_of(table, table.ids[numbers[i]])
            cell = buckets.first_match(table, bits)
            while cell:
                other = number_in(table, cell)
                if other != numbers[i] and hash_of(table, table.ids[other]) == bits:
                    hashes[other] = noted = SHARED
                cell = buckets.match_from(table, bits, cell + 1)
            hashes[numbers[i]] = noted


@kernel
def _copy(work: Work, table: IdTable) -> None:
    """Copy the ids whose search begins at the next buckets, wherever they have been put."""
    header = table.buckets[HEADER]
    region, larger = header[REGION], header[LARGER]
    for some in claims(work):
        bucket = first = (region >> START_SHIFT) + header[COPIED] + some.start
        while bucket < first + len(some) or buckets.is_passed(table, bucket - 1):
            for place in range(CELLS):
                ahead = buckets.cell_at(min(bucket + _BUCKETS_AHEAD, first + len(some)), place)
                prefetch(table.ids, number_in(table, ahead))
                number = number_in(table, buckets.cell_at(bucket, place))
                bits = hash_of(table, table.ids[number])
                if number and first <= buckets.bucket_in(region, bits) < first + len(some):
                    buckets.put(table, buckets.bucket_in(larger, bits), bits, number)
            bucket += 1


@kernel
def _drop_copied(table: IdTable) -> None:
    """Free the cells that copied ids have in buckets which are still in use."""
    region = table.buckets[HEADER, REGION]
    bucket = first = (region >> START_SHIFT) + table.buckets[HEADER, COPIED]
    while buckets.is_passed(table, bucket - 1):
        for cell in range(buckets.cell_at(bucket, 0), buckets.cell_at(bucket, CELLS)):
            if buckets.bucket_in(region, hash_of(table, buckets.id_in(table, cell))) < first:
                buckets.free_cell(table, cell)
        bucket += 1


@kernel
def _delete(table: IdTable, ids: Int64s) -> None:
    for i in range(len(ids)):
        _prefetch_ahead(table, ids, i)
        buckets.take_out(table, ids[i])
