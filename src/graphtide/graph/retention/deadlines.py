"""A time for each of many numbered items, kept so that those which are due are found cheaply.

Items are in *buckets*, and buckets in *regions*. Each of those has the earliest time of all in it,
so a search reads only the buckets that have something due. The size depends on the number of items
alone. Any time may be too early, which costs a needless look. A new item's is 0, and so is due.
"""

from typing import NamedTuple

import numpy as np

from graphtide.graph.columns import Column
from graphtide.kernels.atomics import compare_and_swap, peek
from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import prefetch
from graphtide.protocol.arrays import Int64s

NEVER = 1 << 62
ITEMS_IN_A_REGION = 1 << 11

_ITEMS_IN_A_BUCKET = 16
_BUCKETS_IN_A_REGION = ITEMS_IN_A_REGION // _ITEMS_IN_A_BUCKET


class Dues(NamedTuple):
    """`Deadlines`, as kernels see them."""

    items: Int64s
    buckets: Int64s
    regions: Int64s


class Deadlines:
    """It has whole regions, so there may be more items than were asked for."""

    def __init__(self) -> None:
        self._levels = [Column(np.int64) for _ in Dues._fields]

    @property
    def dues(self) -> Dues:
        return Dues._make(level.array for level in self._levels)

    def extend_to(self, count: int) -> None:
        sizes = ITEMS_IN_A_REGION, _BUCKETS_IN_A_REGION, 1
        for level, size in zip(self._levels, sizes, strict=True):
            level.extend_to(size * -(-count // ITEMS_IN_A_REGION))

    def regions_due(self, clock: int) -> Int64s:
        return np.flatnonzero(self._levels[-1].array <= clock)


@inline
def _lower(times: Int64s, at: int, time: int) -> bool:
    """Says whether that changed it."""
    old = peek(times, at)
    while old > time and not compare_and_swap(times, at, old, time):
        old = peek(times, at)
    return bool(old > time)


@inline
def hasten(dues: Dues, item: int, time: int) -> None:
    """Make an item due by then. Any thread may, but not during a search."""
    if _lower(dues.items, item, time) and _lower(dues.buckets, item // _ITEMS_IN_A_BUCKET, time):
        _lower(dues.regions, item // ITEMS_IN_A_REGION, time)


@inline
def find_due(dues: Dues, region: int, clock: int, found: Int64s) -> int:
    """List a region's items that are due, and count them. Give them new times, then `refresh`."""
    count, first = 0, region * _BUCKETS_IN_A_REGION
    for bucket in range(first, first + _BUCKETS_IN_A_REGION):
        start = bucket * _ITEMS_IN_A_BUCKET * (dues.buckets[np.uint64(bucket)] <= clock)
        prefetch(dues.items, start)
        prefetch(dues.items, start + _ITEMS_IN_A_BUCKET - 1)
    for bucket in range(first, first + _BUCKETS_IN_A_REGION):
        if dues.buckets[np.uint64(bucket)] <= clock:
            for item in range(bucket * _ITEMS_IN_A_BUCKET, (bucket + 1) * _ITEMS_IN_A_BUCKET):
                found[np.uint64(count)] = item
                count += dues.items[np.uint64(item)] <= clock
    return count


@inline
def _earliest(times: Int64s, group: int, size: int) -> int:
    earliest = NEVER
    for at in range(size):
        earliest = min(earliest, times[np.uint64(group * size + at)])
    return earliest


@inline
def refresh(dues: Dues, region: int, clock: int) -> None:
    """After the items that `find_due` listed have changed."""
    for bucket in range(region * _BUCKETS_IN_A_REGION, (region + 1) * _BUCKETS_IN_A_REGION):
        if dues.buckets[np.uint64(bucket)] <= clock:
            dues.buckets[bucket] = _earliest(dues.items, bucket, _ITEMS_IN_A_BUCKET)
    dues.regions[region] = _earliest(dues.buckets, region, _BUCKETS_IN_A_REGION)
