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
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray

from graphtide.kernels.compiling import kernel
from graphtide.kernels.lanes import aligned_zeros, prefetch_row
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Bools, Int32s, Int64s

MACHINE_BYTES = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")

_SMALL_BYTES = 1 << 21
_HUGE_PAGE_BYTES = 1 << 21
_MAP_NORESERVE = 0x4000
_ROWS_AT_ONCE, _AHEAD = 1 << 12, 16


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


def give_back(part: NDArray[Any]) -> None:
    """Let the system have the memory of a part of what `room_for` made. It may become zeros."""
    space = getattr(getattr(part.base, "base", None), "obj", None)
    first = part.ctypes.data + -part.ctypes.data % _HUGE_PAGE_BYTES
    size = (part.ctypes.data + part.nbytes - first) // _HUGE_PAGE_BYTES * _HUGE_PAGE_BYTES
    if isinstance(space, mmap.mmap) and size > 0:
        space.madvise(mmap.MADV_DONTNEED, first - np.frombuffer(space, np.uint8).ctypes.data, size)


def gather(pool: Pool, values: NDArray[Any], places: Int64s) -> NDArray[Any]:
    """`values.take(places)`, for places that are all over a large column."""
    found = np.empty(len(places), values.dtype)
    pool.share(len(places), _ROWS_AT_ONCE, _gather, values, np.ascontiguousarray(places), found)
    return found


@kernel
def _gather(work: Work, values: NDArray[Any], places: Int64s, found: NDArray[Any]) -> None:
    for some in claims(work):
        for i in range(np.uint64(some.start), np.uint64(some.stop)):
            found[i] = values[np.uint64(places[i])]


def copy_rows(
    pool: Pool, source: NDArray[Any], old: Int64s, target: NDArray[Any], new: Int64s
) -> None:
    """`target[new] = source[old]`. It skips equal rows, so pages of zeros still take no memory."""
    if source.size:
        words = source.view(np.int32), old, target.view(np.int32), new
        pool.share(len(old), _ROWS_AT_ONCE, _copy_words, *words)


@kernel
def _copy_words(work: Work, source: Int32s, old: Int64s, target: Int32s, new: Int64s) -> None:
    for some in claims(work):
        for i in some:
            prefetch_row(source, old[min(i + _AHEAD, some.stop - 1)])
            prefetch_row(target, new[min(i + _AHEAD, some.stop - 1)])
            row, into, differences = source[np.uint64(old[i])], target[np.uint64(new[i])], 0
            for column in range(len(row)):
                differences |= row[column] ^ into[column]
            for column in range(len(row) if differences else 0):
                into[column] = row[column]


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

    def with_room(self, length: int) -> NDArray[Any]:
        """`array` as it would be at this length, for a kernel that may or may not fill it."""
        if length > len(self._space):
            self._space = room_for(length, self.array, self._reserved)
            self._space[: len(self.array)] = self.array
            self.array = self._space[: len(self.array)]
        return self._space[:length]

    def extend_to(self, length: int) -> None:
        """Make `array` at least this long."""
        used = len(self.array)
        if length <= used:
            return
        self.array = self.with_room(length)
        if self._blank is not None:
            self.array[used:] = self._blank

    def shorten_to(self, length: int) -> None:
        """Give back the memory of the rest. Whoever reads that, now or once the column has been
        extended again, finds what was there, or zeros."""
        self.array = self.array[:length]
        give_back(self._space[len(self.array) :])
