"""Whether a stored arc counts under `Keep(latest=k)`, mostly without reading its receiver's list.

Each vertex has a *bar*, which is a time: all its later arcs count. A bar is *sharp* if no earlier
arc counts, as where the vertex has one group. Other arcs must be sought in the counted list.
"""

from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.cells import Adjacency
from graphtide.graph.adjacency.entries import Arc
from graphtide.graph.records import TAG_MASK
from graphtide.graph.retention.times import time_in_payload
from graphtide.kernels.compiling import inline, uncompiled
from graphtide.model.latest import UNLIMITED
from graphtide.protocol.arrays import Int32s, Int64s

END_OF_TIME = 1 << 60
NO_COPY, EVERY_COPY, MUST_SEEK = range(3)


class Counted(NamedTuple):
    """Right from `Partition.classify` until the next change."""

    lists: Adjacency
    bars: Int64s  # by vertex
    group_of: Int32s  # by tag


@inline
def bar_of(time: int, is_sharp: bool) -> int:
    return time << 1 | is_sharp


NO_BAR, FULL_BAR = (uncompiled(bar_of)(time, True) for time in (-END_OF_TIME, END_OF_TIME))


@inline
def copies_that_count(counted: Counted, receiver: int, arc: Arc) -> int:
    """Of an arc that the receiver stores: `NO_COPY`, `EVERY_COPY` or `MUST_SEEK`."""
    group, bar = counted.group_of[np.uint64(arc.key & TAG_MASK)], counted.bars[np.uint64(receiver)]
    if group < 0:
        return int(group == UNLIMITED)
    time = time_in_payload(arc.attributes, counted.lists.payload)
    return (
        MUST_SEEK
        if time == bar >> 1 or (time < bar >> 1 and bar & 1 == 0)
        else int(time > bar >> 1)
    )
