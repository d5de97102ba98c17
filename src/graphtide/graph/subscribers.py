"""Which workers mirror each vertex: those that own one of its neighbours.

One byte for each vertex and worker counts the edges between them. A count that reaches `MANY`
stays there, so a worker may be sent rows that it no longer needs, but never misses one.

Among very many workers nearly all counts are 0 or 1. There two homes share each byte, and their
counts stay at 15.
"""

import numpy as np

from graphtide.graph.columns import Column
from graphtide.model.compiling import inline, kernel
from graphtide.model.lanes import prefetch
from graphtide.protocol.arrays import Bools, Bytes, Int32s, Int64s

MANY = 255

_AHEAD = 32
_MOST_WITH_WHOLE_BYTES = 128  # workers


class Subscribers:
    """Edge counts, [homes, workers]."""

    def __init__(self, workers: int) -> None:
        self._counts = Column(np.uint8, workers)
        self._halved = int(workers > _MOST_WITH_WHOLE_BYTES)

    def extend_to(self, homes: int) -> None:
        """Make room for this many homes."""
        self._counts.extend_to((homes + self._halved) >> self._halved)

    def change(self, homes: Int64s, workers: Int64s, copies: Int64s) -> Bools:
        """Count edges that came or went. Returns those whose worker may lack the home's rows."""
        may_lack = np.empty(len(homes), np.bool_)
        _count(self._counts.array, self._halved, homes, workers, copies, may_lack)
        return may_lack

    def add_all(self, homes: Int64s) -> None:
        """Every worker mirrors these homes from now on."""
        _set_all(self._counts.array, self._halved, homes, MANY)

    def forget(self, homes: Int64s) -> None:
        """These homes are about to be given to other vertices."""
        _set_all(self._counts.array, self._halved, homes, 0)

    def audiences(self, homes: Int64s, workers: range) -> tuple[Int64s, Int32s]:
        """The homes that any of up to 32 workers mirror, each with a bit for each that does."""
        selected, audiences = np.empty(len(homes), np.int64), np.empty(len(homes), np.int32)
        found = _select(
            self._counts.array,
            self._halved,
            homes,
            workers.start,
            workers.stop,
            selected,
            audiences,
        )
        return selected[:found], audiences[:found]


@inline
def _place(halved: int, home: int) -> tuple[int, int, int]:
    """A home's row of counts, its first bit in each of their bytes, and the count that stays."""
    return home >> halved, 4 * (home & halved), MANY >> 4 * halved


@kernel
def _count(
    counts: Bytes, halved: int, homes: Int64s, workers: Int64s, copies: Int64s, may_lack: Bools
) -> None:
    for i in range(len(homes)):
        ahead = min(i + _AHEAD, len(homes) - 1)
        prefetch(counts, (homes[ahead] >> halved) * counts.shape[1] + workers[ahead])
        row, shift, full = _place(halved, homes[i])
        count = counts[row, workers[i]] >> shift & full
        may_lack[i] = (copies[i] > 0) & ((count == 0) | (count == full))
        counts[row, workers[i]] += (0 if count == full else min(copies[i], full - count)) << shift


@kernel
def _set_all(counts: Bytes, halved: int, homes: Int64s, count: int) -> None:
    for home in homes:
        row, shift, full = _place(halved, home)
        for worker in range(counts.shape[1]):
            counts[row, worker] = counts[row, worker] & ~(full << shift) | (count & full) << shift


@kernel
def _select(
    counts: Bytes,
    halved: int,
    homes: Int64s,
    first: int,
    stop: int,
    selected: Int64s,
    audiences: Int32s,
) -> int:
    found = 0
    for i in range(len(homes)):
        ahead = homes[min(i + _AHEAD, len(homes) - 1)]
        prefetch(counts, (ahead >> halved) * counts.shape[1] + first)
        row, shift, full = _place(halved, homes[i])
        audience, bits = 0, full << shift
        for worker in range(first, stop):
            audience |= (counts[np.uint64(row), np.uint64(worker)] & bits != 0) << (worker - first)
        selected[np.uint64(found)], audiences[np.uint64(found)] = homes[i], audience
        found += audience != 0
    return found
