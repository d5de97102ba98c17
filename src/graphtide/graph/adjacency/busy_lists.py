"""Dividing changes among threads, when a few lists get too many of them for one thread.

Usually each thread changes the lists of its own shard. A *busy* hashed list is *spread* instead:
each thread takes some of its segments, changes their leaves, and counts how the length changes.
Only then are leaves split or merged. All changes to one arc are in one segment, so they stay in
order. A busy short list stays on one thread, though not on that of another busy list.
"""

from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.arcs import EITHER_SIDE, Arcs, arc_of
from graphtide.graph.adjacency.blocks import MOST_REPEATS
from graphtide.graph.adjacency.cells import (
    Adjacency,
    count_segments,
    is_hashed,
    length_of,
    segment_of,
)
from graphtide.kernels.compiling import inline, kernel, uncompiled
from graphtide.kernels.queues import Queues, scatter, scatter_by, send
from graphtide.kernels.threads import Pool, Work, claims, shard_of
from graphtide.protocol.arrays import Int64s

ARCS_FOR_THREADS = 1 << 11

_MOST_BUSY = 8  # so that each thread's counts are one cache line
_SAMPLES = 256
_LEAST_IN_SAMPLE = 8


class BusyLists(NamedTuple):
    """The busy lists of one call."""

    numbers: Int64s
    heads: Int64s  # as they were before it
    growth: Int64s  # [shards, lists]: cells that their heads do not count yet


def divide(pool: Pool, lists: Adjacency, arcs: Arcs, longest: int) -> tuple[Queues, BusyLists]:
    """The indexes of the arcs for each shard. No list is busy if it might pass `longest`."""
    count, growth = len(arcs.copies), np.zeros((pool.shards, 2 * _MOST_BUSY), np.int64)
    if pool.cores > 1 and count > pool.grain(ARCS_FOR_THREADS):
        numbers = _commonest(arcs.vertices)
        lengths = uncompiled(length_of)(lists.heads[numbers])
        if (numbers := numbers[lengths + MOST_REPEATS * count <= longest]).size:
            busy = BusyLists(numbers, lists.heads[numbers], growth)
            queues, results = scatter_by(pool, count, ARCS_FOR_THREADS, _spread, lists, arcs, busy)
            if all(results):
                return queues, busy
    none = np.zeros(0, np.int64)
    return scatter(pool, arcs.vertices, ARCS_FOR_THREADS), BusyLists(none, none, growth)


def _commonest(vertices: Int64s) -> Int64s:
    """Going by a sample, whose step is odd because the two arcs of an edge come together."""
    sample = vertices[:: len(vertices) // _SAMPLES | 1]
    numbers, counts = np.unique(sample[sample != 0], return_counts=True)
    order = np.argsort(-counts, kind="stable")[:_MOST_BUSY]
    return numbers[order[counts[order] >= _LEAST_IN_SAMPLE]]


@inline
def _place_of(busy: BusyLists, number: int) -> int:
    found = -1
    for place in range(len(busy.numbers)):
        found = place if busy.numbers[place] == number else found
    return found


@inline
def is_busy(busy: BusyLists, number: int) -> bool:
    return _place_of(busy, number) >= 0


@inline
def place_if_spread(busy: BusyLists, number: int) -> int:
    """Among the busy lists, or else -1."""
    place = _place_of(busy, number)
    return place if place >= 0 and is_hashed(busy.heads[place]) else -1


@kernel
def _spread(work: Work, lists: Adjacency, arcs: Arcs, busy: BusyLists, queues: Queues) -> bool:
    """False if a removal may take either of two arcs, which different threads would have."""
    box, addressees, flags = queues.boxes[work.thread], queues.addressees[work.thread], 0
    for some in claims(work):
        for at, i in enumerate(some):
            place = _place_of(busy, arcs.vertices[i])
            box[at], addressees[at] = i, shard_of(arcs.vertices[i], queues.owners)
            if arcs.vertices[i] == 0:
                addressees[at] = queues.owners
            elif place >= 0:
                head, flags = busy.heads[place], flags | arcs.keys[i]
                # Neighbouring leaves share cache lines of the directory, so they stay together.
                shift = 4 * (count_segments(head) >= 64 * queues.owners)
                stripe = segment_of(lists, head, arc_of(arcs, i)) >> shift
                first = place * queues.owners // len(busy.numbers)
                addressees[at] = np.uint32(first + stripe) % np.uint32(queues.owners)
        send(queues, work.thread, some.start // work.grain, some)
    return flags & EITHER_SIDE == 0
