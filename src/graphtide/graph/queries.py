"""Questions about a partition whose answers take its lists."""

import numpy as np

from graphtide.graph.entries import MAX_COPIES
from graphtide.graph.partition import Partition
from graphtide.graph.views import HUB
from graphtide.protocol.arrays import Int64s


def degrees_of(graph: Partition, vertices: Int64s) -> Int64s:
    """Of owned vertices, with every copy of an edge. A hub's is as it was last noted."""
    is_hub = graph.flags[vertices] & HUB != 0
    lengths, entries, _ = graph.lists.gather(vertices * ~is_hub)
    totals = np.append(0, (entries & MAX_COPIES).cumsum())[np.append(0, lengths.cumsum())]
    of_hubs = graph.hubs.degrees.array[graph.hubs.slots.array[vertices]]
    degrees: Int64s = np.where(is_hub, of_hubs, np.diff(totals))
    return degrees


def mirrored_by(graph: Partition, peer: int) -> Int64s:
    """The vertices that have a neighbour whose edges here that worker keeps too."""
    is_needed = np.zeros(len(graph.ids), np.bool_)
    for arcs in graph.lists.arcs_in_slices(np.flatnonzero(graph.vertices.masters == peer)):
        is_needed[arcs.neighbours] = True
    return np.flatnonzero(is_needed)
