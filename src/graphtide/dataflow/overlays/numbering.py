"""A small hash table for kernels, which numbers its keys in the order in which they come.

A cell counts only if the key that it points to points back. So emptying the table costs nothing.
"""

import secrets
from typing import NamedTuple

import numpy as np

from graphtide.dataflow.overlays.space import sparse_zeros
from graphtide.kernels.compiling import inline
from graphtide.protocol.arrays import Int32s, Int64s

ABSENT = -1


class Numbering(NamedTuple):
    """Set `size[0]` to 0 to empty it."""

    keys: Int64s  # by number
    homes: Int32s  # by number: the cell
    cells: Int32s
    size: Int64s  # [1]
    multiplier: int  # secret, since outsiders choose ids


def empty_numbering(room: int) -> Numbering:
    """For up to so many keys."""
    by_number = sparse_zeros(room, np.int64), sparse_zeros(room, np.int32)
    cells = sparse_zeros(2 << (room - 1).bit_length(), np.int32)
    return Numbering(*by_number, cells, np.zeros(1, np.int64), secrets.randbits(63) | 1)


@inline
def _probe(table: Numbering, key: int) -> tuple[int, int]:
    """The key's cell and number, or a free cell and `ABSENT`."""
    bits = key * table.multiplier
    cell = (bits ^ bits >> 32) * table.multiplier >> 32 & len(table.cells) - 1
    while True:
        number = table.cells[np.uint64(cell)] + 0
        if number >= table.size[0] or table.homes[np.uint64(number)] != cell:
            return cell, ABSENT
        if table.keys[np.uint64(number)] == key:
            return cell, number
        cell = cell + 1 & len(table.cells) - 1


@inline
def find(table: Numbering, key: int) -> int:
    """Its number, or `ABSENT`."""
    return _probe(table, key)[1]


@inline
def insert(table: Numbering, key: int) -> tuple[int, bool]:
    """Its number, and whether it is new. There must be room."""
    cell, number = _probe(table, key)
    if number != ABSENT:
        return number, False
    number = table.size[0]
    table.keys[number], table.homes[number], table.cells[cell] = key, cell, number
    table.size[0] += 1
    return number, True


@inline
def room_in(table: Numbering) -> int:
    """For how many more keys."""
    return len(table.keys) - table.size[0]  # type: ignore[no-any-return]
