"""Running checksums of what a partition stores, which tell it if its memory has failed.

Each arc and each vertex's features have a *term*. A change adds the terms of what it is about to
store, and subtracts those of what it finds there. So a value that changes by itself leaves a
difference for ever, even if it is overwritten later.

Each run of numbers has a sum of its own, so a graph can be checked a slice at a time while it goes
on changing. Each thread adds to its own row of sums, modulo 2^64.
"""

import copy
from typing import Self

import numpy as np
from numpy.typing import NDArray

from graphtide.graph.arcs import Entries
from graphtide.graph.cells import (
    Adjacency,
    arc_at,
    block_at,
    count_blocks,
    entry_at,
    identity_bits,
    length_of,
    prefetch_list,
)
from graphtide.graph.entries import COPY_BITS, MAX_COPIES, Arc
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import address_of, prefetch
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Float32s, Int64s

NUMBERS_IN_A_RUN = 1 << 12

_AHEAD = 16
_LISTS_AT_ONCE = 256
_ROWS_AT_ONCE = 1 << 12

Sums = NDArray[np.uint64]  # [threads, runs]


class Spoiled(Exception):
    """A partition holds something that no update put there."""


class Checksums:
    """Those of one container. A `sign` is 1 for what comes, and -1 for what goes."""

    def __init__(self, pool: Pool) -> None:
        self.sums: Sums = np.zeros((pool.cores, 16), np.uint64)
        self._pool = pool

    def extend_to(self, count: int) -> None:
        """Make room for so many numbers."""
        if (runs := -(-count // NUMBERS_IN_A_RUN)) > self.sums.shape[1]:
            self.sums = np.pad(self.sums, ((0, 0), (0, runs)))

    def copy(self) -> Self:
        """To take what is stored away from, which must leave nothing."""
        other = copy.copy(self)
        other.sums = self.sums.copy()
        return other

    def are_zero(self, numbers: slice) -> bool:
        """Whether nothing is left for these numbers, which are whole runs but for the last."""
        runs = slice(numbers.start // NUMBERS_IN_A_RUN, -(-numbers.stop // NUMBERS_IN_A_RUN))
        return not self.sums[:, runs].sum(axis=0).any()

    def note_rows(self, numbers: Int64s, rows: Float32s, places: Int64s, sign: int) -> None:
        """The features of each vertex are `rows[place]`. Zeros have no term."""
        bits = np.ascontiguousarray(rows).view(np.uint32)
        arguments = (self.sums, numbers, bits, places.astype(np.int64, copy=False), sign)
        self._pool.share(len(numbers), _ROWS_AT_ONCE, _note_rows, *arguments)

    def note_lists(self, lists: Adjacency, numbers: Int64s, sign: int) -> None:
        """All arcs in these lists."""
        arguments = (self.sums, lists, numbers, sign)
        self._pool.share(len(numbers), _LISTS_AT_ONCE, _note_lists, *arguments)

    def note_copies(self, lists: Adjacency, numbers: Int64s, copies: Entries, sign: int) -> None:
        """The same, from copies of these lists."""
        arguments = (
            self.sums,
            lists,
            numbers,
            np.append(0, copies.lengths.cumsum()),
            *copies[1:],
            sign,
        )
        self._pool.share(len(numbers), _LISTS_AT_ONCE, _note_copies, *arguments)


@inline
def _mix(bits: np.uint64) -> np.uint64:
    """One to one, and zero stays zero."""
    bits *= np.uint64(0xD6E8FEB86659FD93)
    return bits ^ (bits >> np.uint64(32))


@inline
def _add(sums: Sums, thread: int, number: int, term: np.uint64, times: int) -> None:
    of_number = _mix(np.uint64(number)) | np.uint64(1)
    run = np.uint64(number) // np.uint64(NUMBERS_IN_A_RUN)
    sums[np.uint64(thread), run] += term * of_number * np.uint64(times)


@inline
def _term_of(lists: Adjacency, arc: Arc) -> np.uint64:
    """Odd, so that no number of copies comes to nothing."""
    return _mix(_mix(identity_bits(lists, arc))) | np.uint64(1)


@inline
def note_arc(sums: Sums, thread: int, lists: Adjacency, number: int, arc: Arc, copies: int) -> None:
    """So many copies have come to a list, or if negative have gone."""
    _add(sums, thread, number, _term_of(lists, arc), copies)


@kernel
def _note_lists(work: Work, sums: Sums, lists: Adjacency, numbers: Int64s, sign: int) -> None:
    for some in claims(work):
        for i in some:
            prefetch_list(lists, lists.heads[numbers[min(i + _AHEAD, some.stop - 1)]], 64)
            head, total = lists.heads[numbers[i]], np.uint64(0)
            for index in range(count_blocks(lists, head)):
                block = block_at(lists, head, index)
                for cell in range(length_of(block)):
                    copies = np.uint64(entry_at(lists, block, cell) & MAX_COPIES)
                    total += _term_of(lists, arc_at(lists, block, cell)) * copies
            _add(sums, work.thread, numbers[i], total, sign)


@kernel
def _note_copies(
    work: Work,
    sums: Sums,
    lists: Adjacency,
    numbers: Int64s,
    starts: Int64s,
    entries: Int64s,
    attributes: Float32s,
    sign: int,
) -> None:
    for some in claims(work):
        for i in some:
            total = np.uint64(0)
            for at in range(starts[i], starts[i + 1]):
                arc = Arc(entries[at] >> COPY_BITS, address_of(attributes, at))
                total += _term_of(lists, arc) * np.uint64(entries[at] & MAX_COPIES)
            _add(sums, work.thread, numbers[i], total, sign)


@kernel
def _note_rows(
    work: Work, sums: Sums, numbers: Int64s, bits: NDArray[np.uint32], places: Int64s, sign: int
) -> None:
    for some in claims(work):
        for i in some:
            prefetch(bits, places[min(i + _AHEAD, some.stop - 1)] * bits.shape[1])
            row, total = np.uint64(places[i]), np.uint64(0)
            for column in range(bits.shape[1]):
                value = np.uint64(bits[row, np.uint64(column)])
                value *= np.uint64(value != 1 << 31)  # negative zero, which equals zero
                total += _mix(value) * np.uint64(2 * column + 1)
            _add(sums, work.thread, numbers[i], total, sign)
