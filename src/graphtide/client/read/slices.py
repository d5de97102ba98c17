"""Which replica is asked for which ids.

Each partition's stretch of the scrambled ids is cut into one *slice* for each replica, which is the
slice's *home*. All clients cut alike, so a worker is asked for the same few vertices and keeps them
warm. A slice is cut again into *ranges*, each with its own order of stand-ins. So a bad replica's
slice is spread over the rest, and no other id moves. See `journal/reads-in-slices.md`.
"""

import random
from functools import cache

import numpy as np

from graphtide.protocol.arrays import Int64s
from graphtide.protocol.partition import Partitioner

MAX_SLICES = 32  # in all partitions together. Each costs a client a message for every bundle
FEWEST_RANGES = 6  # in a slice, so that a replica can be given it back a little at a time


class Slices:
    """For `replicas` of so many `workers` each. Ranges are numbered through all partitions.

    Beyond `MAX_SLICES`, a partition is one slice of one range, and each client draws a home for it.
    """

    def __init__(self, workers: int, replicas: int, may_cut: bool = True) -> None:
        self._replicas, others = replicas, replicas - 1
        is_cut = may_cut and others > 0 and workers * replicas <= MAX_SLICES
        self.in_partition = replicas if is_cut else 1
        self.ranges_in_slice = others * -(-FEWEST_RANGES // others) if is_cut else 1
        self.ranges_in_partition = self.in_partition * self.ranges_in_slice
        self.ranges = workers * self.ranges_in_partition
        starts = [-(-(each << 32) // self.ranges) << 32 for each in range(self.ranges)]
        self.starts = np.array(starts, np.uint64)  # each range's least scrambled id

    def of(self, ids: Int64s, partitioner: Partitioner) -> Int64s:
        """The slice of each of the ids, int64 [n], which is its home's place among the replicas."""
        return partitioner.owners(ids, self.ranges) // self.ranges_in_slice % self.in_partition

    def orders(self, first: int | None = None) -> list[list[int]]:
        """For each range of a partition, the places of the replicas to ask, with its home first.

        `first` is the home of a partition that is one slice, if that is not to be drawn.
        """
        count = self._replicas
        if self.in_partition == 1:
            return [sorted(random.sample(range(count), count), key=lambda place: place != first)]
        orders = []
        for home, index in np.ndindex(count, self.ranges_in_slice):
            # Every other round of the stand-ins goes backwards, which evens out the loss of two.
            step = -1 if index // (count - 1) % 2 else 1
            offsets = [1 + (index + step * turn) % (count - 1) for turn in range(count - 1)]
            orders.append([(home + offset) % count for offset in (0, *offsets)])
        return orders


slices_for = cache(Slices)
