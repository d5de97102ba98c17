"""What a layer keeps for its hubs, as kernels see it.

A hub's list consists of *regions* of a few segments, with 512 to 1,024 arcs at width 16. In a
*large* hub, of 16 regions or more, each has a *bound* in each lane: none of its messages exceeds
both that and the hub's gate. A delta that passes the gate raises the bound, and reading the region
makes it exact. So a lost maximum is found in the few regions whose bounds lead.

A scan sets a large hub's gates so that about one message in 1,500 passes in each lane, and they
stay there. Any other hub has no bounds, and its gates are its floors.
"""

from typing import NamedTuple

from graphtide.dataflow.operators.aggregators import Totals
from graphtide.dataflow.operators.aggregators.runners_up import Rankings
from graphtide.graph.adjacency.cells import Adjacency, count_segments, first_segment
from graphtide.kernels.compiling import inline
from graphtide.protocol.arrays import Bools, Floats, Int64s


class HubState(NamedTuple):
    """All but `bounds` are by slot."""

    totals: Totals
    rankings: Rankings
    gates: Floats
    bounds: Floats
    is_large: Bools  # when it was last scanned; or none, where all lists are short
    vertices: Int64s


@inline
def region_order(lists: Adjacency) -> int:
    """A region has 2^this segments. Where rows are wide, short lists and regions are shorter."""
    return max(0, lists.leaf_order - 3)


@inline
def piece_order(lists: Adjacency) -> int:
    """One thread scans up to 2^this segments of a hub."""
    return lists.leaf_order


@inline
def has_bounds(lists: Adjacency, head: int) -> bool:
    """Whether the list is that of a large hub."""
    return count_segments(head) > 1 << piece_order(lists)


@inline
def bound_of(lists: Adjacency, head: int, segment: int) -> int:
    """The row of the bounds for a segment of a large hub."""
    return (first_segment(head) >> region_order(lists)) + (segment >> region_order(lists))
