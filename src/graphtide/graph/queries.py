"""Questions about a partition whose answers take its lists."""

import numpy as np

from graphtide.graph.adjacency.cells import Adjacency, entry_at, length_of
from graphtide.graph.adjacency.directories import has_arc
from graphtide.graph.adjacency.entries import MAX_COPIES, Arc
from graphtide.graph.columns import gather
from graphtide.graph.partition import Partition
from graphtide.graph.views import HUB
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import Work, claims
from graphtide.protocol.arrays import Int64s

_LISTS_AT_ONCE = 256


def degrees_of(graph: Partition, vertices: Int64s) -> Int64s:
    """Of owned vertices, with every copy that counts. A hub's is as it was last noted."""
    degrees = np.empty_like(vertices)
    graph.pool.share(len(vertices), _LISTS_AT_ONCE, _add_up, graph.inbound, vertices, degrees)
    hubs = np.flatnonzero(gather(graph.pool, graph.flags, vertices) & HUB)
    degrees[hubs] = graph.hubs.degrees.array[graph.hubs.slots.array[vertices[hubs]]]
    return degrees


@kernel
def _add_up(work: Work, lists: Adjacency, vertices: Int64s, degrees: Int64s) -> None:
    """The copies in short lists."""
    for some in claims(work):
        for i in some:
            prefetch(lists.heads, vertices[i])
        for i in some:
            block, degree = max(0, lists.heads[vertices[i]]), 0
            for cell in range(length_of(block)):
                degree += entry_at(lists, block, cell) & MAX_COPIES
            degrees[i] = degree


@inline
def is_listed(lists: Adjacency, vertex: int, arc: Arc) -> bool:
    """Whether a vertex's list has a copy of an arc."""
    return has_arc(lists, lists.heads[vertex], arc)


def mirrored_by(graph: Partition, peer: int) -> Int64s:
    """The vertices that have a neighbour whose edges here that worker keeps too."""
    is_needed = np.zeros(len(graph.ids), np.bool_)
    for arcs in graph.lists.arcs_in_slices(np.flatnonzero(graph.vertices.masters == peer)):
        is_needed[arcs.neighbours] = True
    return np.flatnonzero(is_needed)
