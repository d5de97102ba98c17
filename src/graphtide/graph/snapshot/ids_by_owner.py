"""Distinct ids in the order of their scrambled values, which keeps each owner's together.

Scrambling can be undone, so only those values are kept and sorted, in place. Sorting the ids by
them takes ten times as long, and several times the memory.
"""

from bisect import bisect_left
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from graphtide.protocol.arrays import Int64s
from graphtide.protocol.partition import HALF, Partitioner, owners_of_scrambled

_SCRAMBLED_AT_ONCE = 1 << 15


class IdsByOwner:
    """A set of ids."""

    def __init__(self, partitioner: Partitioner, workers: int) -> None:
        self._partitioner, self._workers = partitioner, workers
        self._scrambled = np.zeros(0, np.uint64)

    def __len__(self) -> int:
        return len(self._scrambled)

    def add(self, ids: Int64s) -> None:
        """It takes over their memory."""
        bits = ids.view(np.uint64)
        for first in range(0, len(ids), _SCRAMBLED_AT_ONCE):
            some = slice(first, first + _SCRAMBLED_AT_ONCE)
            bits[some] = self._partitioner.scramble(ids[some])
        bits = np.append(self._scrambled, bits) if len(self) else bits
        bits.sort()
        repeats = np.flatnonzero(bits[1:] == bits[:-1])
        self._scrambled = np.delete(bits, repeats) if len(repeats) else bits

    def slices(self, worker: int, size: int) -> Iterator[Int64s]:
        """That worker's ids, and then all the others."""
        start, stop = (
            bisect_left(range(len(self)), at, key=self._owner) for at in (worker, worker + 1)
        )
        for bits in self._scrambled[start:stop], self._scrambled[:start], self._scrambled[stop:]:
            for first in range(0, len(bits), size):
                yield self._unscramble(bits[first : first + size])

    def _owner(self, place: int) -> int:
        return int(owners_of_scrambled(self._scrambled[place : place + 1], self._workers)[0])

    def _unscramble(self, bits: NDArray[np.uint64]) -> Int64s:
        inverses = (pow(int(each), -1, 2**64) for each in self._partitioner.multipliers)
        first, second, third = map(np.uint64, inverses)
        bits = bits * third
        bits = (bits ^ (bits >> HALF)) * second
        return ((bits ^ (bits >> HALF)) * first).view(np.int64)
