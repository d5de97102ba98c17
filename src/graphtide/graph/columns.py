"""Arrays that grow.

A small column grows by doubling. A large one reserves address space once and grows in place, since
copying hundreds of megabytes to fresh pages would hold up a window for a second. Either way,
whoever holds the array as it was may go on reading it.

Where the system refuses a reservation, as under `ulimit -v`, a large column doubles too. A worker
then keeps `unreserved_bytes` of its memory free for those copies.
"""

import contextlib
import mmap
import os
import weakref
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray

from graphtide.kernels.compiling import kernel
from graphtide.kernels.lanes import aligned_zeros
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Bools, Int64s

MACHINE_BYTES = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")

_SMALL_BYTES = 1 << 21
_MAP_NORESERVE = 0x4000
_FLAGS_IN_A_BLOCK = 1 << 14
_BLOCKS_AT_ONCE = 32
_BLOCKS_FOR_A_THREAD = 256  # counting fewer takes no longer than waking one


class Reservation(NamedTuple):
    """The address space of a large column: the smaller of two sizes that it cannot outgrow."""

    size_bytes: int = 2 * MACHINE_BYTES
    rows: int = 1 << 32
    is_dense: bool = True  # it is used from its start on, so it may have the system's huge pages


_USUAL = Reservation()
_unreserved: dict[int, int] = {}  # the bytes of each large array that has no reservation


def distinct(values: Int64s) -> Int64s:
    """In order. `np.unique` would use a hash table, which chosen values can make quadratic."""
    values = np.sort(values)
    return values.take(np.flatnonzero(np.diff(values, prepend=values[:1] - 1)))


def last_places(values: Int64s) -> Int64s:
    """Where each distinct value is for the last time. This form of `np.unique` sorts."""
    return len(values) - 1 - np.unique(values[::-1], return_index=True)[1]


def places_in(ordered: Int64s, values: Int64s) -> tuple[Int64s, Bools]:
    """Where each value is among some that are in order, and whether it is there at all."""
    places = ordered.searchsorted(values)
    return places, ordered.searchsorted(values, "right") > places


def room_for(length: int, like: NDArray[Any], reserved: Reservation = _USUAL) -> NDArray[Any]:
    """Zeros with rows like those of `like`, and at least twice `length` of them."""
    row_bytes = int(np.prod(like.shape[1:])) * like.itemsize
    if length * row_bytes <= _SMALL_BYTES:
        return aligned_zeros((2 * length, *like.shape[1:]), like.dtype)
    rows = max(2 * length, min(reserved.rows, reserved.size_bytes // row_bytes))
    try:
        space = mmap.mmap(-1, rows * row_bytes, mmap.MAP_PRIVATE | _MAP_NORESERVE)
    except OSError:
        zeros = aligned_zeros((2 * length, *like.shape[1:]), like.dtype)
        _unreserved[id(zeros.base)] = zeros.nbytes
        weakref.finalize(zeros.base, _unreserved.pop, id(zeros.base))
        return zeros
    with contextlib.suppress(OSError):  # the system has no huge pages
        space.madvise(mmap.MADV_HUGEPAGE if reserved.is_dense else mmap.MADV_NOHUGEPAGE)
    return np.frombuffer(space, like.dtype).reshape(-1, *like.shape[1:])


def unreserved_bytes() -> int:
    """Of this process's large columns that must be copied to grow. Any thread may ask."""
    return sum(_unreserved.copy().values())


class Column:
    """One value, or one row of `width` values, for each number. New ones start as `blank`."""

    def __init__(
        self,
        dtype: DTypeLike,
        width: int | None = None,
        blank: Any = None,
        reserved: Reservation = _USUAL,
    ) -> None:
        self._blank, self._reserved = blank, reserved
        self._space = aligned_zeros((0,) if width is None else (0, width), dtype)
        self.array = self._space

    def extend_to(self, length: int) -> None:
        """Make `array` at least this long."""
        used = len(self.array)
        if length <= used:
            return
        if length > len(self._space):
            self._space = room_for(length, self.array, self._reserved)
            self._space[:used] = self.array
        self.array = self._space[:length]
        if self._blank is not None:
            self.array[used:] = self._blank


class Flags(Column):
    """A set of numbers, which any thread adds to by setting `array[number]`."""

    def __init__(self) -> None:
        super().__init__(np.bool_)

    def extend_to(self, length: int) -> None:
        """The array is a whole number of 64-bit words."""
        super().extend_to(length + -length % 8)

    def numbers(self, pool: Pool, *, clear: bool = False) -> Int64s:
        """Those that are in the set, in order."""
        words, blocks = self.array.view(np.int64), -(-len(self.array) // _FLAGS_IN_A_BLOCK)
        starts = np.zeros(blocks + 1, np.int64)
        share = partial(pool.share, blocks, _BLOCKS_AT_ONCE)
        share(_count_flags, words, starts[1:], per_thread=_BLOCKS_FOR_A_THREAD)
        numbers = np.empty(starts.cumsum(out=starts)[-1], np.int64)
        if len(numbers):
            per_thread = _BLOCKS_AT_ONCE if len(numbers) > _FLAGS_IN_A_BLOCK else blocks
            share(_list_flags, self.array, starts, numbers, clear, per_thread=per_thread)
        return numbers


@kernel
def _count_flags(work: Work, words: Int64s, counts: Int64s) -> None:
    for blocks in claims(work):
        for block in blocks:
            count, first = 0, block * _FLAGS_IN_A_BLOCK // 8
            for at in range(first, min(first + _FLAGS_IN_A_BLOCK // 8, len(words))):
                count += words[np.uint64(at)] * 0x0101010101010101 >> 56  # the sum of its bytes
            counts[block] = count


@kernel
def _list_flags(work: Work, flags: Bools, starts: Int64s, numbers: Int64s, clear: bool) -> None:
    words = flags.view(np.int64)
    for blocks in claims(work):
        for block in blocks:
            at, number, stop = starts[block], block * _FLAGS_IN_A_BLOCK, starts[block + 1]
            while at < stop:
                if words[np.uint64(number >> 3)]:
                    for each in range(number, number + 8):
                        if at < stop:
                            numbers[np.uint64(at)] = each
                        at += flags[np.uint64(each)]
                    if clear:
                        words[np.uint64(number >> 3)] = 0
                number += 8
