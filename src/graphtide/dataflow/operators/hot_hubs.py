"""Adding up the pushes to the largest hubs where they are found, so that they are never queued.

Each thread has sums of its own for the hubs in the lowest slots. They fit its cache, where an owner
would have to fetch each sender's rows from another core. It is for layers whose messages are one
line. A delta that passes a gate, or is so large that many might overflow, is queued as any other.
Gates only rise during an update, so a delta that is below them now would be so then.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators.aggregators import sums
from graphtide.graph.number_sets import Members, include
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    CACHE_LINE_BYTES,
    LANES,
    any_lane,
    biased_fixed_point,
    convert,
    load,
    load_at,
    maximum,
    prefetch_at,
    prefetch_columns,
    splat,
    store,
)
from graphtide.kernels.threads import Work, claims
from graphtide.protocol.arrays import Int64s

_LARGEST = 1 << 29  # of a difference. A hub has up to 2^32 arcs


class HotHubs(NamedTuple):
    """Those of one pass."""

    sums: Int64s  # [threads * slots, LANES]: zeros between updates
    slots: int  # those below this are hot
    pairs: int  # their address
    gates: int  # likewise
    scale: float
    plain_tags: int


@inline
def prefetch_hot(hot: HotHubs, thread: int, slot: int) -> None:
    prefetch_columns(hot.sums, thread * hot.slots + slot, LANES)
    prefetch_at(hot.gates + slot * CACHE_LINE_BYTES)


@inline
def absorbs(hot: HotHubs, thread: int, slot: int, pair: int) -> bool:
    """Take one copy of a push, or else say that it must be queued."""
    old, new = (
        load_at(hot.pairs, 2 * pair * LANES, np.float32(0)),
        load_at(hot.pairs, (2 * pair + 1) * LANES, np.float32(0)),
    )
    passes = (maximum(old, new) >= load_at(hot.gates, slot * LANES, np.float32(0))) & (old != new)
    before = biased_fixed_point(convert(old, np.float64), hot.scale)
    difference = biased_fixed_point(convert(new, np.float64), hot.scale) - before
    if any_lane(passes) | any_lane(
        (difference + splat(_LARGEST)) & splat(-2 * _LARGEST) != splat(0)
    ):
        return False
    row = thread * hot.slots + slot
    store(hot.sums, row, 0, load(hot.sums, row, 0) + difference)
    return True


@kernel
def hand_in(work: Work, hot: HotHubs, low: Int64s, carries: Int64s, due: Members) -> None:
    """Add every thread's sums to the hubs' own."""
    for slots in claims(work):
        for first in range(0, len(hot.sums), hot.slots):
            for slot in slots:
                total = load(hot.sums, first + slot, 0)
                if any_lane(total != splat(0)):
                    sums.add_copies(sums.Sums(low, carries), slot, 0, total, 1)
                    store(hot.sums, first + slot, 0, splat(0))
                    include(due, slot)
