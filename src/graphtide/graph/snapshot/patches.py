"""Shielding some of a partition's vertices from the removal of others, after a resize."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext

import numpy as np

from graphtide.graph.adjacency.arcs import Arcs
from graphtide.graph.changes import Changes
from graphtide.graph.columns import distinct, places_in
from graphtide.graph.partition import Partition
from graphtide.graph.views import OWNED
from graphtide.protocol.arrays import Bools, Int64s


@contextmanager
def sparing(
    graph: Partition, is_spared: Callable[[Int64s], Bools], removed_ids: Int64s, changes: Changes
) -> Iterator[None]:
    """Put back afterwards what the removal of these ids takes from the spared, owned vertices.

    Nothing else may change those meanwhile.
    """
    spared = graph.owned(lambda numbers: is_spared(graph.ids.take(numbers)))
    removed = distinct(graph.numbers_of(removed_ids))
    places, are_spared = places_in(spared, removed)
    cleared, others = removed[are_spared], np.delete(spared, places[are_spared])
    arcs = Arcs.join(graph.lists.arcs(cleared), graph.search_for_arcs_from(removed, others))
    # An arc from an outranked vertex is only the reverse of one that belongs to that vertex.
    flags, _, priorities = graph.vertices
    arcs = arcs.select(priorities[arcs.vertices] <= priorities[arcs.neighbours])
    is_outranked = priorities[arcs.vertices] < priorities[arcs.neighbours]
    reverses = arcs.select(is_outranked | (flags[arcs.neighbours] & OWNED == 0)).reversed()
    features = graph.widths.zeros(graph.widths.rows_for(graph.ids.take(cleared)))
    graph.raw_features.read(cleared, features)
    whole = graph.gathered
    with sparing(whole, is_spared, removed_ids, Changes()) if whole else nullcontext():
        yield
    graph.change_arcs(Arcs.join(arcs, reverses), changes)
    graph.set_features(cleared, features)
