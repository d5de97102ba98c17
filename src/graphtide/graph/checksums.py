"""Running checksums of what a partition stores, which tell it if its memory has failed.

Each arc and each vertex's features have a *term*. A change adds the terms of what it is about to
store, and subtracts those of what it finds there. So a value that changes by itself leaves a
difference for ever, even if it is overwritten later.

Each run of numbers has a sum of its own, so a graph can be checked a slice at a time while it goes
on changing. Each thread adds to its own row of sums, modulo 2^64.
"""

import numpy as np
from numpy.typing import NDArray

from graphtide.graph.adjacency.cells import (
    Adjacency,
    identity_bits,
)
from graphtide.graph.adjacency.entries import Arc
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Float32s, Int64s

NUMBERS_IN_A_RUN = 1 << 12

_AHEAD = 16
_ROWS_AT_ONCE = 1 << 11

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

    def total(self, stop: int) -> int:
        """The sum for the numbers below this, which are whole runs."""
        return int(self.sums[:, : stop // NUMBERS_IN_A_RUN].sum())

    def note_rows(self, numbers: Int64s, rows: Float32s, places: Int64s, sign: int) -> None:
        """The features of each vertex are `rows[place]`. Zeros have no term."""
        bits = np.ascontiguousarray(rows).view(np.uint32)
        arguments = (self.sums, numbers, bits, places.astype(np.int64, copy=False), sign)
        self._pool.share(len(numbers), _ROWS_AT_ONCE, _note_rows, *arguments)


def sum_of_rows(numbers: Int64s, rows: Float32s, pool: Pool) -> int:
    """What the features of these vertices, in turn, add to a `total`."""
    bits = np.ascontiguousarray(rows).view(np.uint32)
    return sum(pool.share(len(numbers), _ROWS_AT_ONCE, _sum_of_rows, numbers, bits))


@inline
def _mix(bits: np.uint64) -> np.uint64:
    """One to one, and zero stays zero."""
    bits *= np.uint64(0xD6E8FEB86659FD93)
    return bits ^ (bits >> np.uint64(32))


@inline
def weight_of(number: int) -> np.uint64:
    """What the terms of a vertex are multiplied by."""
    return _mix(np.uint64(number)) | np.uint64(1)


@inline
def _add(sums: Sums, thread: int, number: int, term: np.uint64, times: int) -> None:
    run = np.uint64(number) // np.uint64(NUMBERS_IN_A_RUN)
    sums[np.uint64(thread), run] += term * weight_of(number) * np.uint64(times)


@inline
def prefetch_sum(sums: Sums, thread: int, number: int) -> None:
    prefetch(sums[np.uint64(thread)], number // NUMBERS_IN_A_RUN)


@inline
def term_of(lists: Adjacency, arc: Arc) -> np.uint64:
    """Odd, so that no number of copies comes to nothing."""
    return _mix(_mix(identity_bits(lists, arc))) | np.uint64(1)


@inline
def note_arc(sums: Sums, thread: int, lists: Adjacency, number: int, arc: Arc, copies: int) -> None:
    """So many copies have come to a list, or if negative have gone."""
    _add(sums, thread, number, term_of(lists, arc), copies)


@inline
def _term_of_row(bits: NDArray[np.uint32], row: int) -> np.uint64:
    total = np.uint64(0)
    for column in range(bits.shape[1]):
        value = np.uint64(bits[np.uint64(row), np.uint64(column)])
        value *= np.uint64(value != 1 << 31)  # negative zero, which equals zero
        total += _mix(value) * np.uint64(2 * column + 1)
    return total


@inline
def note_row(
    sums: Sums, thread: int, number: int, bits: NDArray[np.uint32], row: int, sign: int
) -> None:
    """A vertex's features are `bits[row]`."""
    _add(sums, thread, number, _term_of_row(bits, row), sign)


@kernel
def _note_rows(
    work: Work, sums: Sums, numbers: Int64s, bits: NDArray[np.uint32], places: Int64s, sign: int
) -> None:
    for some in claims(work):
        for i in some:
            prefetch(bits, places[min(i + _AHEAD, some.stop - 1)] * bits.shape[1])
            note_row(sums, work.thread, numbers[i], bits, places[i], sign)


@kernel
def _sum_of_rows(work: Work, numbers: Int64s, bits: NDArray[np.uint32]) -> int:
    total = np.uint64(0)
    for some in claims(work):
        for row in some:
            total += _term_of_row(bits, row) * weight_of(numbers[row])
    return np.int64(total)  # type: ignore[return-value]
