"""Finding the vertices that have nothing left in a partition, whose numbers can be released."""

import numpy as np

from graphtide.graph.columns import distinct, places_in
from graphtide.graph.index import FREE
from graphtide.graph.partition import Partition
from graphtide.graph.views import SPLIT
from graphtide.protocol.arrays import Int64s

_SWEEP_SLACK = 64
_SWEPT_AT_ONCE = 1 << 15  # numbers, and at least so many after each window


def idle_vertices(graph: Partition) -> Int64s:
    """After a window: some vertices that have nothing left here, or none if they are few.

    Each call looks at the next slice of the numbers, and at more if many came or may have gone.
    """
    if graph.watchers:
        return np.zeros(0, np.int64)
    found = [_idle_in_next_slice(graph)]
    while graph.sweep.is_due:
        found.append(_idle_in_next_slice(graph))
    idle = distinct(np.concatenate(found))
    for recorder in graph.recorders:
        idle = recorder.releasable(idle)
    return idle


def unseen_among(graph: Partition, idle: Int64s, *, is_symmetric: bool) -> Int64s:
    """Between publications: those that no reader, undo log or list refers to."""
    is_seen = (graph.lists.published_heads[idle] != 0) | (graph.hubs.slots.array[idle] != 0)
    for rows in graph.all_rows:
        is_seen |= rows.have_changed(idle)
    if len(idle) and not is_symmetric:
        listing = graph.search_for_arcs_from(idle, np.flatnonzero(graph.lists.heads))
        is_seen |= places_in(distinct(listing.neighbours), idle)[1]
    return idle.compress(~is_seen)


def _idle_in_next_slice(graph: Partition) -> Int64s:
    some = graph.sweep.next_slice(_SWEPT_AT_ONCE)
    first = some.start
    idle: Int64s = first + np.flatnonzero(graph.lists.heads[some] == 0)
    idle = idle[(graph.ids[idle] != FREE) & (graph.flags[idle] & SPLIT == 0)]
    least = (some.stop - first) // 16 + _SWEEP_SLACK
    if len(idle) > least:
        owned = np.flatnonzero(graph.flags[idle])
        idle = np.delete(idle, owned[graph.are_live(idle[owned])])
    return idle if len(idle) > least else idle[:0]
