"""Giving a split vertex's edges back to its owner. `graphtide.graph.vertex_cut` has the protocol.

Edges travel here as int64 rows of (vertex id, neighbour id, tag, copies): the arcs into the vertex.
Their attributes follow, as in a record.
"""

from functools import partial

import numpy as np

from graphtide.graph.adjacency.arcs import Arcs
from graphtide.graph.adjacency.entries import TAG_BITS
from graphtide.graph.changes import Changes
from graphtide.graph.partition import Partition
from graphtide.graph.records import TAG_MASK, attributes_of, with_attributes
from graphtide.graph.vertex_cut import LONGEST_LIST, Outdated, Ranks, SplitList, are_among
from graphtide.graph.views import OWNED, SPLIT
from graphtide.protocol.arrays import Int64s


def edges_of(graph: Partition, ids: Int64s) -> Int64s:
    """As many of these vertices' edges as are kept here. Each is kept by exactly one worker."""
    arcs = graph.lists.arcs(graph.index.find(ids))
    ends = graph.ids[arcs.vertices], graph.ids[arcs.neighbours]
    edges = np.column_stack([*ends, arcs.keys & TAG_MASK, arcs.copies])
    return with_attributes(edges, graph.widths.payload, arcs.attributes)


def as_arcs(edges: Int64s, numbers: Int64s, attribute_width: int) -> Arcs:
    """Given the numbers of all their vertices, and then of all their neighbours."""
    vertices, neighbours = numbers.reshape(2, -1)
    arcs = Arcs(vertices, neighbours << TAG_BITS | edges[:, 2], edges[:, 3].copy())
    if attribute_width:
        return arcs._replace(attributes=attributes_of(edges, attribute_width) + np.float32(0))
    return arcs


def gathered_from_others(graph: Partition, ids: Int64s, ranks: Ranks) -> Int64s:
    """The edges of these leaving vertices that have been gathered here, and are kept elsewhere."""
    assert graph.gathered is not None
    owners = partial(graph.partitioner.owners, workers=graph.workers)
    edges = edges_of(graph.gathered, ids[owners(ids) == graph.worker])
    vertices, neighbours = edges[:, 0].copy(), edges[:, 1].copy()
    return edges.compress(
        ranks.outranks(vertices, neighbours) & (owners(neighbours) != graph.worker), 0
    )


def keep_gathered(graph: Partition, edges: Int64s) -> None:
    """Keep all edges of the owned vertices that are leaving, in a small partition of their own."""
    schema = graph.schema._replace(width=1, vertex_types=(), edge_types=())  # it has no features
    shape = graph.workers, graph.worker, graph.partitioner
    graph.gathered = Partition(schema, *shape, pool=graph.pool)
    _add_edges(graph.gathered, edges, Changes())


def follow_list(
    graph: Partition, later: SplitList, changes: Changes, *, is_symmetric: bool
) -> None:
    """Keep what a later split list assigns here. Raises `Outdated`, and then changes nothing."""
    known = graph.split_list
    if later.edits != known.edits:
        # Patches at different positions do not agree on a vertex's edges with its owned neighbours.
        usable = known._replace(is_gathered=known.is_gathered and is_symmetric)
        if (graph.flags[graph.index.find(usable.lacking(later))] & OWNED).any():
            raise Outdated("a vertex has left the split list before its edges were gathered here")
        _unsplit(graph, known.departed(later), changes)
        if len(later.leaving) == 0 or not are_among(later.leaving, known.leaving).all():
            graph.gathered = None
        graph.leaving, graph.edits = later.leaving, later.edits
    if len(later.ids) > len(graph.split_ranks):
        graph.split(later.ids[len(graph.split_ranks) :], changes, is_symmetric=is_symmetric)
    graph.serials = later.first_serials


def _unsplit(graph: Partition, ids: Int64s, changes: Changes) -> None:
    before, numbers, (flags, masters, priorities) = (
        graph.split_ranks,
        graph.index.find(ids),
        graph.vertices,
    )
    staying = before.ids[~are_among(before.ids, ids)]
    graph.split_ranks = Ranks(staying)
    priorities[graph.index.find(staying)] = LONGEST_LIST - np.arange(len(staying))
    priorities[numbers], masters[numbers] = 0, graph.partitioner.owners(ids, graph.workers)
    flags[numbers] ^= SPLIT
    graph.lists.rehashed.add(numbers)
    graph.lists.touched.add(numbers)
    graph.split_owned = graph.split_owned[flags[graph.split_owned] & SPLIT != 0]
    _hand_over(graph, numbers[flags[numbers] & OWNED == 0], changes)
    if graph.gathered:
        _add_edges(graph, gathered_from_others(graph, ids, before), changes)


def _hand_over(graph: Partition, mirrors: Int64s, changes: Changes) -> None:
    """Their owners need their neighbours' rows now, and keep their edges with listed vertices."""
    arcs = graph.lists.arcs(mirrors)
    changes.introduce(arcs.neighbours, graph.vertices.masters[arcs.vertices].astype(np.int64))
    graph.lists.touched.add(arcs.neighbours)  # as is every vertex that is introduced
    dropped = arcs.select(graph.flags[arcs.neighbours] & SPLIT != 0).negated()
    graph.change_arcs(Arcs.join(dropped, dropped.reversed()), changes)


def _add_edges(graph: Partition, edges: Int64s, changes: Changes) -> None:
    ids = edges[:, :2].T.flatten()
    graph.add_vertices(ids[graph.index.find(ids) == 0])
    arcs = as_arcs(edges, graph.index.find(ids), graph.widths.payload)
    at_mirrors = arcs.select(graph.flags[arcs.neighbours] & OWNED == 0).reversed()
    graph.change_arcs(Arcs.join(arcs, at_mirrors), changes)
