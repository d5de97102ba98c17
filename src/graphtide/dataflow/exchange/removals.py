"""Removals of vertices, which every worker must see, since any may hold the vertex's edges.

They travel apart from the other records, as one table for all. That loses their places within
their batch, so each batch is first reduced to one with the same effect: its removals, and then
those of its other updates that no later removal in it undoes. No reader sees part of a batch.
"""

import numpy as np

from graphtide.graph.index import Index
from graphtide.graph.records import OP_SHIFT, POSITION_SHIFT
from graphtide.graph.widths import Widths
from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.updates import Batch, Op, are_edges

NO_RECORDS = np.zeros((0, 3), np.int64)

_UPDATE_BITS = 32


def has_removals(updates: Batch) -> bool:
    """Whether any of the updates removes a vertex."""
    return bool((updates.op == np.uint8(Op.REMOVE_VERTEX)).any())


def take_removals(
    updates: Batch, positions: Int64s, widths: Widths
) -> tuple[Int64s, Batch, Int64s]:
    """The removals' records, the updates that outlast them, and those updates' positions.

    `positions` has one for each update, and does not fall. The records have only three columns.
    """
    removals = np.flatnonzero(updates.op == Op.REMOVE_VERTEX)
    details = positions[removals] << POSITION_SHIFT | int(Op.REMOVE_VERTEX) << OP_SHIFT
    records = np.stack([updates.src[removals], np.zeros_like(details), details], axis=1)
    lasts = ~_are_undone(updates, positions, removals)
    op, src, dst, kind, features, attributes, time, _ = updates
    rows = widths.select(src[op == Op.SET_FEATURES], features, lasts[op == Op.SET_FEATURES])
    if widths.attributes:
        attributes = attributes[lasts.repeat(widths.count_attributes(op, kind))]
    time = time[lasts] if len(time) else time
    lasting = Batch(op[lasts], src[lasts], dst[lasts], kind[lasts], rows, attributes, time)
    return records, lasting, positions[lasts]


def _are_undone(updates: Batch, positions: Int64s, removals: Int64s) -> Bools:
    """Which updates remove a vertex, or name one that their batch goes on to remove."""
    undone: Bools = updates.op == Op.REMOVE_VERTEX
    removed = Index()
    keys = np.sort(removed.add(updates.src[removals]) << _UPDATE_BITS | removals)
    for ids, matter in ((updates.src, ~undone), (updates.dst, are_edges(updates.op))):
        numbers = removed.find(ids.copy()) * matter
        named = np.flatnonzero(numbers)
        vertices = numbers[named] << _UPDATE_BITS
        batch_ends = positions.searchsorted(positions[named], side="right")
        next_removals = keys.searchsorted(vertices | named)
        undone[named] |= next_removals < keys.searchsorted(vertices | batch_ends)
    return undone
