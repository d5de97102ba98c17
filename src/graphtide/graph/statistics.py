"""What a worker reports of its partition: the largest hubs, and how near each hard limit is."""

import numpy as np

from graphtide.graph.adjacency.cells import length_of
from graphtide.graph.index import MAX_VERTICES
from graphtide.graph.limits import MAX_DEGREE, MAX_NEIGHBOURS
from graphtide.graph.partition import Partition
from graphtide.graph.views import OWNED
from graphtide.kernels.compiling import kernel
from graphtide.kernels.threads import Work, claims
from graphtide.protocol.arrays import Bytes, Int64s
from graphtide.protocol.text_ids import own_ids

_HUBS_AT_ONCE = 1 << 16


def largest_hubs(graph: Partition, count: int, least_degree: int = 0) -> dict[int, int]:
    """The degrees of owned hubs, by id or key, the highest first."""
    ids, degrees = _largest_hubs(graph, count, least_degree)
    found: dict[int, int] = {}
    for key, degree in zip(graph.names.keys_of(ids).tolist(), degrees.tolist(), strict=True):
        found.setdefault(key, degree)
    return found


def hub_texts(graph: Partition, count: int) -> dict[int, str]:
    """Of those among the largest hubs whose ids are text, by key."""
    named = graph.names.named(_largest_hubs(graph, count, 0)[0][::-1].copy())
    pairs = zip(named.ids.tolist(), own_ids(named, graph.schema), strict=True)
    return {key: text for key, text in pairs if isinstance(text, str)}


def count_long_lists(graph: Partition, length: int) -> int:
    """About how many short lists have more cells than this. Any thread may ask."""
    blocks, block_bytes, _ = graph.lists.usage()
    return int(blocks[block_bytes > length * graph.lists.cell_bytes].sum())


def count_ends_at_hubs(graph: Partition) -> int:
    """The degrees of the owned hubs, added up."""
    return int(graph.stored_degrees(graph.hubs.owned).sum())


def fullness(graph: Partition) -> dict[str, float]:
    """The fraction that is used of each limit that no amount of memory would lift."""
    hubs = graph.hub_slots
    of_hubs = hubs.vertices, graph.stored_degrees(slice(None)), graph.lists.heads, graph.flags
    found = graph.pool.share(len(hubs.vertices), _HUBS_AT_ONCE, _find_largest, *of_hubs)
    of_parts = int(graph.lengths(hubs.vertices[graph.hubs.parts]).max(initial=0)), 0
    longest, degree = map(max, zip(of_parts, *found, strict=True))
    return {
        "vertices": len(graph.index) / MAX_VERTICES,
        "arcs": max(graph.lists.fullness, graph.hubs.links.fullness),
        "neighbours": longest / MAX_NEIGHBOURS,
        "degree": degree / MAX_DEGREE,
    }


def _largest_hubs(graph: Partition, count: int, least_degree: int) -> tuple[Int64s, Int64s]:
    degrees, vertices = graph.stored_degrees(slice(None)), graph.hubs.vertices.array
    slots = np.flatnonzero(degrees >= least_degree)
    slots = slots[(vertices[slots] != 0) & (graph.flags[vertices[slots]] & OWNED != 0)]
    if len(slots) > count:
        slots = slots[np.argpartition(-degrees[slots], count)[:count]]
    slots = slots[np.argsort(-degrees[slots])]
    return graph.ids[vertices[slots]], degrees[slots]


@kernel
def _find_largest(
    work: Work, hubs: Int64s, degrees: Int64s, heads: Int64s, flags: Bytes
) -> tuple[int, int]:
    """The longest list and the highest degree of the owned. No list is longer than its degree."""
    longest = degree = 0
    for slots in claims(work):
        for slot in slots:
            if degrees[slot] > longest and flags[hubs[slot]] & OWNED:
                longest = max(longest, length_of(heads[hubs[slot]]))
                degree = max(degree, degrees[slot])
    return longest, degree
