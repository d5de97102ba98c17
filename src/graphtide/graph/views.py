"""A partition as operators see it. They use these, and none of the containers behind them.

A *view* is a tuple of arrays, so a kernel pays nothing for taking one. It is for reading, and holds
until the partition next changes. Lists have a view of their own,
`graphtide.graph.adjacency.cells.Adjacency`, and so have rows, `graphtide.graph.rows.Versions`.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.graph.adjacency.cells import Adjacency
from graphtide.graph.buckets import IdTable
from graphtide.graph.number_sets import Members
from graphtide.protocol.arrays import Bytes, Int32s, Int64s

OWNED, HUB, SPLIT = 1, 2, 4  # a vertex's flags


class Vertices(NamedTuple):
    """What kernels need to know of each vertex besides its list."""

    flags: Bytes
    masters: NDArray[np.uint16]  # the other worker that keeps its edges here, or this one
    priorities: NDArray[np.uint16]  # higher for one that outranks; 0 unless it is split


class Lookup(NamedTuple):
    """From ids to numbers, with the functions of `graphtide.graph.buckets`."""

    table: IdTable
    hashes: Int32s  # by number. A lone worker has none


class HubSlots(NamedTuple):
    """Which vertices are hubs. Operators keep each one's state in its *slot*. Slot 0 is unused."""

    vertices: Int64s  # by slot; 0 if it is free
    slots: Int32s  # by vertex
    degrees: Int64s  # by slot. The operator that adds up the hubs' aggregates writes these


class HubSet(NamedTuple):
    """Some of the hubs: those that are owned, or the *parts* of split vertices that are not."""

    members: Members  # by vertex
    vertices: Int64s  # as in `HubSlots`
    slots: Int32s


class Neighbours(NamedTuple):
    """Whom a change to a vertex reaches."""

    lists: Adjacency
    links: Adjacency  # by slot: those of a hub's neighbours that are hubs
    flags: Bytes
    slots: Int32s
    sources: Members  # it lacks only vertices that have no hub for a neighbour
    touched: Members  # whose lists have changed since the last publication
    # With `latest`, a change reaches only those neighbours that have its arc among these. `links`
    # are then by vertex, and every vertex has there all its arcs that count at hubs.
    counted: Adjacency | None


class PublishedGraph(NamedTuple):
    """What other threads may read while the partition changes, until the next is published.

    The table may have later ids, whose numbers are beyond the lists or have empty ones. Slots may
    be later too. Only the lists of vertices that are not hubs may be read.
    """

    table: IdTable
    lists: Adjacency  # the arcs that count
    slots: Int32s  # by vertex
    stored: Adjacency  # all arcs. Without `latest`, all three are the same
    chosen: Adjacency  # those that count, of the types that have a `latest`
