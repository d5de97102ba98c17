"""One layer's copies of its neighbours' rows: by far the largest thing that a worker holds.

Reads fold the last layer's while a window overwrites them. There is no room for a second copy, so
a published row is first set aside in an *undo* area, and readers are told of it before it changes.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from graphtide.graph.columns import Column
from graphtide.model.compiling import inline, kernel
from graphtide.model.lanes import (
    LANES,
    any_lane,
    fence,
    load,
    maximum,
    prefetch,
    prefetch_row,
    splat_like,
    store,
    stream,
)
from graphtide.model.weights import Aggregation
from graphtide.protocol.arrays import Bytes, Floats, Int32s, Int64s

_AHEAD = 48
_LAST_FIRST_SLOT = 1 << 30
_USUAL_UNDO_ROWS = 1 << 20


class Undo(NamedTuple):
    """The published rows that have been overwritten since. See `slot_in`."""

    flags: Bytes  # a bit for each mirror that is set aside; unlike `slots`, they stay in the cache
    slots: Int32s  # [mirrors], counted on from window to window, so that none need be cleared
    first_slot: int  # that of `rows[0]`
    rows: Floats  # [n, width]


def empty_undo(aggregation: Aggregation) -> Undo:
    """The undo while no row has been overwritten."""
    rows = np.zeros((0, 0), aggregation.row_type)
    return Undo(np.zeros(0, np.uint8), np.zeros(0, np.int32), 0, rows)


@inline
def is_set_aside(undo: Undo, mirror: int) -> bool:
    """Whether a mirror has a row in the undo, or is about to."""
    return undo.flags[np.uint64(mirror >> 3)] >> (mirror & 7) & 1 != 0  # type: ignore[no-any-return]


@inline
def slot_in(undo: Undo, mirror: int) -> int:
    """Which of the undo's rows a mirror was published as, or -1 if it is still as it was."""
    slot = undo.slots[mirror] - undo.first_slot if is_set_aside(undo, mirror) else -1
    return slot if 0 <= slot < len(undo.rows) else -1


class Mirrors:
    """Rows by mirror number.

    If they are read, `warn_readers` must return only once every read goes by the undo it is given.
    """

    def __init__(
        self, aggregation: Aggregation, warn_readers: Callable[[Undo], None] | None
    ) -> None:
        row_type, width = aggregation.row_type, aggregation.width
        self._rows = Column(row_type, width)
        self._magnitudes = np.zeros((1, LANES), row_type)
        self._warn_readers = warn_readers
        self._slots = Column(np.int32)  # as long as the rows were when they were last published
        self._flags, self._saved_rows = Column(np.uint8), Column(row_type, width)
        self._first_slot, self._saved_count = 1, 0

    @property
    def array(self) -> Floats:
        """The rows as the dataflow has them now."""
        return self._rows.array

    @property
    def largest(self) -> float:
        """No number in any row has a larger magnitude."""
        return float(self._magnitudes.max())

    @property
    def is_being_read(self) -> bool:
        """Whether rows must be sifted before they are overwritten."""
        return len(self._slots.array) > 0

    def extend_to(self, length: int) -> None:
        """Make `array` at least this long."""
        self._rows.extend_to(length)

    def claim_memory(self) -> None:
        """While all rows are zeros: write them, and as much of the undo as a busy window uses."""
        self.array[:] = 0
        if self._warn_readers:
            self._saved_rows.extend_to(min(len(self.array), _USUAL_UNDO_ROWS))
            self._saved_rows.array[:] = 0

    def sift(self, mirrors: Int64s, rows: Floats) -> None:
        """Redirect rows that their mirrors already hold to mirror 0, and make way for the rest."""
        before = self._saved_count
        if self.is_being_read:
            self._saved_rows.extend_to(before + len(mirrors))
        undo = Undo(self._flags.array, self._slots.array, self._first_slot, self._saved_rows.array)
        self._saved_count = _sift(self.array, mirrors, rows, undo, before)
        if self._warn_readers and self._saved_count > before:
            self._warn_readers(undo._replace(rows=undo.rows[: self._saved_count]))

    def overwrite(self, mirrors: Int64s, rows: Floats) -> None:
        """Store rows in their mirrors."""
        _overwrite(self.array, mirrors, rows, self._magnitudes)

    def forget_magnitudes(self) -> None:
        """Every row is about to be sent again."""
        self._magnitudes[:] = 0

    def settle(self) -> None:
        """`array` has been published, and no reader goes by the undo any more."""
        if self._warn_readers:
            self._first_slot, self._saved_count = self._first_slot + self._saved_count, 0
            if self._first_slot > _LAST_FIRST_SLOT:
                self._first_slot, self._slots.array[:] = 1, 0
            self._slots.extend_to(len(self.array))
            self._flags.extend_to(len(self.array) // 8 + 1)
            self._flags.array[:] = 0


@kernel
def _sift(mirrored: Floats, mirrors: Int64s, rows: Floats, undo: Undo, count: int) -> int:
    for i in range(len(mirrors)):
        ahead, mirror = mirrors[min(i + _AHEAD, len(mirrors) - 1)], mirrors[i]
        prefetch_row(mirrored, ahead)
        prefetch(undo.slots, min(ahead, len(undo.slots)))
        prefetch(undo.flags, min(ahead, len(undo.slots)) >> 3)
        differs = False
        for column in range(0, rows.shape[1], LANES):
            differs |= any_lane(load(rows, i, column) != load(mirrored, mirror, column))
        mirrors[i] *= differs
        if differs and mirror < len(undo.slots) and not is_set_aside(undo, mirror):
            for column in range(0, rows.shape[1], LANES):
                stream(undo.rows, count, column, load(mirrored, mirror, column))
            undo.flags[mirror >> 3] |= 1 << (mirror & 7)
            undo.slots[mirror] = undo.first_slot + count
            count += 1
    fence()
    return count


@kernel
def _overwrite(mirrored: Floats, mirrors: Int64s, rows: Floats, magnitudes: Floats) -> None:
    largest, zero = load(magnitudes, 0, 0), splat_like(load(magnitudes, 0, 0), 0.0)
    for i in range(len(mirrors)):
        prefetch_row(mirrored, mirrors[min(i + _AHEAD, len(mirrors) - 1)])
        for column in range(0, rows.shape[1], LANES):
            row = load(rows, i, column)
            store(mirrored, mirrors[i], column, row)
            largest = maximum(maximum(row, zero - row), largest)
    store(magnitudes, 0, 0, largest)
