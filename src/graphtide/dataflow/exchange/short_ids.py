"""Naming a row's vertex in four bytes, with nothing to keep in step between sender and receiver.

A replica's workers all give their indexes the same key. A *short id* is the 32 bits of an id's hash
that say where the search for it begins, so the receiver can search without knowing the id. It takes
the mirror that has this short id, is owned by the sender, and is *needed*: it has an arc here, or
is split. Every such vertex is in the sender's index, which notes the ids that share their hash.
Those have the short id `SHARED`, and are sent in full.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.exchange.routing import owner_of
from graphtide.graph.buckets import IdTable, first_match, hash_of, id_in, match_from, number_in
from graphtide.graph.index import SHARED
from graphtide.graph.partition import Partition
from graphtide.graph.views import SPLIT, Vertices
from graphtide.kernels.compiling import inline
from graphtide.protocol.arrays import Int32s, Int64s

UNKNOWN = -1  # as an id


class Directory(NamedTuple):
    """What kernels need of a partition to find a mirror by its short id."""

    table: IdTable
    short_ids: Int32s
    heads: Int64s
    vertices: Vertices
    multipliers: tuple[np.uint64, ...]  # the partitioner's
    workers: int

    @staticmethod
    def of(graph: Partition) -> "Directory":
        """It holds until a vertex is added."""
        arrays = (*graph.lookup, graph.adjacency.heads, graph.vertices)
        return Directory(*arrays, graph.partitioner.multipliers, graph.workers)


@inline
def search(directory: Directory, sender: int, short_id: int, full_id: int) -> int:
    """The number of the needed mirror that a row is for, or 0. `full_id` may be `UNKNOWN`."""
    table = directory.table
    short_id = short_id if full_id == UNKNOWN else hash_of(table, full_id)
    cell = first_match(table, short_id)
    while cell:
        number, found = number_in(table, cell), id_in(table, cell)
        if (
            hash_of(table, found) == short_id
            and full_id in (UNKNOWN, found)
            and owner_of(found, directory.multipliers, directory.workers) == sender
            and (directory.heads[number] or directory.vertices.flags[number] & SPLIT)
        ):
            return number
        cell = match_from(table, short_id, cell + 1)
    return 0


@inline
def confirm(directory: Directory, sender: int, short_id: int, candidate: int) -> int:
    """As `search`, given the number of some vertex with this short id, or 0 if there is none."""
    at, vertices = np.uint64(candidate), directory.vertices
    if (vertices.masters[at] == sender) & (directory.heads[at] != 0):
        return candidate
    if candidate and (directory.short_ids[at] == SHARED or vertices.flags[at] & SPLIT):
        return search(directory, sender, short_id, UNKNOWN)
    return 0
