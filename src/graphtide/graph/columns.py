"""Arrays that grow, and arrays that can be read while their next version is being written.

A small column grows by doubling. A large one reserves address space once and grows in place, since
copying hundreds of megabytes to fresh pages would hold up a window for a second. Either way,
whoever holds the array as it was may go on reading it.
"""

import contextlib
import mmap
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from graphtide.model.compiling import kernel
from graphtide.model.lanes import aligned_zeros, copy_row, prefetch_row
from graphtide.protocol.arrays import Bools, Floats, Int64s

_SMALL_BYTES = 1 << 21
_RESERVED_BYTES = 1 << 36
_MAP_NORESERVE = 0x4000


def _room_for(length: int, like: NDArray[Any]) -> NDArray[Any]:
    """Zeros with rows like those of `like`, and at least twice `length` of them."""
    row_bytes = int(np.prod(like.shape[1:])) * like.itemsize
    if length * row_bytes > _SMALL_BYTES:
        size = max(2 * length, _RESERVED_BYTES // row_bytes) * row_bytes
        with contextlib.suppress(OSError):  # where address space is limited, doubling still works
            space = mmap.mmap(-1, size, mmap.MAP_PRIVATE | _MAP_NORESERVE)
            space.madvise(mmap.MADV_HUGEPAGE)
            return np.frombuffer(space, like.dtype).reshape(-1, *like.shape[1:])
    return aligned_zeros((2 * length, *like.shape[1:]), like.dtype)


class Column:
    """One value, or one row of `width` values, for each number. New ones start as `blank`."""

    def __init__(self, dtype: DTypeLike, width: int | None = None, blank: Any = None) -> None:
        self._blank = blank
        self._space = aligned_zeros((0,) if width is None else (0, width), dtype)
        self.array = self._space

    def extend_to(self, length: int) -> None:
        """Make `array` at least this long."""
        used = len(self.array)
        if length <= used:
            return
        if length > len(self._space):
            self._space = _room_for(length, self.array)
            self._space[:used] = self.array
        self.array = self._space[:length]
        if self._blank is not None:
            self.array[used:] = self._blank


class Rows:
    """Rows, [length, width], that start as `blank`, and note which of them were written."""

    def __init__(self, blank: Floats) -> None:
        self._working = Column(blank.dtype, len(blank), blank)
        self._written = Column(np.bool_)

    @property
    def array(self) -> Floats:
        """The rows as the dataflow has them now."""
        return self._working.array

    def differ_from(self, numbers: Int64s, rows: Floats) -> Bools:
        """Between windows: which of the numbered rows are not `rows`, in any copy that is kept."""
        differs: Bools = (self.array.take(numbers, axis=0) != rows).any(axis=1)
        return differs

    @property
    def written(self) -> Bools:
        """Whoever changes a row sets its flag here."""
        return self._written.array

    def extend_to(self, length: int) -> None:
        """Make `array` at least this long."""
        self._working.extend_to(length)
        self._written.extend_to(length)

    def settle(self) -> None:
        """End the window: `array` has been published, and no row counts as written any more."""
        self.written[:] = False


class ReadableRows(Rows):
    """Rows kept twice: readers have one copy while the dataflow writes the other."""

    def __init__(self, blank: Floats) -> None:
        super().__init__(blank)
        self._published = Column(blank.dtype, len(blank), blank)

    def differ_from(self, numbers: Int64s, rows: Floats) -> Bools:
        """Between windows: which of the numbered rows are not `rows`, in either copy."""
        published = self._published.array.take(numbers, axis=0)
        differs: Bools = (published != rows).any(axis=1)
        return differs | super().differ_from(numbers, rows)

    def settle(self) -> None:
        """Leave `array` to the readers, who must have let go of the other copy, and take that."""
        self._working, self._published = self._published, self._working
        self._working.extend_to(len(self._published.array))
        _copy_rows(self._published.array, self.array, np.flatnonzero(self.written))
        super().settle()


@kernel
def _copy_rows(source: Floats, target: Floats, rows: Int64s) -> None:
    for i in range(len(rows)):
        ahead = rows[min(i + 24, len(rows) - 1)]
        prefetch_row(source, ahead)
        prefetch_row(target, ahead)
        copy_row(source, rows[i], target, rows[i])
