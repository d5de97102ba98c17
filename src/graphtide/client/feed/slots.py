"""Finding the slot in which a consumer of the feed keeps an id's row.

The caller has a column with each slot's id, and -1 in the free ones.
"""

from itertools import repeat
from typing import Any

import numpy as np
from numpy.typing import NDArray

from graphtide.protocol.arrays import Int64s
from graphtide.protocol.partition import Partitioner

_FIRST_ORDER = 4


class TextSlots:
    def __init__(self) -> None:
        self._slots: dict[str, int] = {}

    def find(self, ids: NDArray[Any], column: NDArray[Any]) -> Int64s:
        """Their slots, or -1."""
        return np.fromiter(map(self._slots.get, ids.tolist(), repeat(-1)), np.int64, len(ids))

    def add(self, slots: Int64s, column: NDArray[Any]) -> None:
        """Once the column has their ids, which are distinct and new."""
        self._slots.update(zip(column.take(slots).tolist(), slots.tolist(), strict=True))

    def remove(self, ids: NDArray[Any]) -> None:
        for each in ids.tolist():
            del self._slots[each]


class IntegerSlots:
    """The same with linear probing, since a dict's cache misses would cost more than all else.

    An entry counts only if the column agrees. So removed ones stay until the table is rebuilt.
    """

    def __init__(self) -> None:
        self._scramble = Partitioner.random().scramble
        self._order, self._used = _FIRST_ORDER, 0
        self._table = np.full(1 << self._order, -1)

    def find(self, ids: Int64s, column: Int64s) -> Int64s:
        slots, left, at = np.full(len(ids), -1), np.arange(len(ids)), self._homes(ids)
        while len(left) and len(column):
            entries = self._table.take(at, mode="wrap")
            is_other = column.take(entries) != ids.take(left)
            slots[left] = np.where(is_other, -1, entries)
            going_on = np.flatnonzero(is_other & (entries >= 0))
            left, at = left.take(going_on), at.take(going_on) + 1
        return slots

    def add(self, slots: Int64s, column: Int64s) -> None:
        if 2 * (self._used + len(slots)) > len(self._table):
            slots = np.flatnonzero(column >= 0)
            self._order, self._used = max(_FIRST_ORDER, (5 * len(slots) // 2).bit_length()), 0
            self._table = np.full(1 << self._order, -1)
        self._used += len(slots)
        at = self._homes(column.take(slots))
        while len(slots):
            is_free = self._table.take(at) < 0
            self._table[at.compress(is_free)] = slots.compress(is_free)
            lost = np.flatnonzero(self._table.take(at) != slots)
            slots, at = slots.take(lost), (at.take(lost) + 1) % len(self._table)

    def remove(self, ids: Int64s) -> None:
        """The column says so."""

    def _homes(self, ids: Int64s) -> Int64s:
        return (self._scramble(ids) >> np.uint64(64 - self._order)).view(np.int64)
