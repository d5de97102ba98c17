"""A partition's image, made from its records by sorting, without the lists that a worker needs.

Vertices and neighbours are numbered in the order of their scrambled ids, as a worker numbers them.
"""

from collections.abc import Iterable

import numpy as np

from graphtide.dataflow.routing import Routed
from graphtide.graph.blocks import COPY_BITS, MAX_COPIES, TAG_BITS
from graphtide.graph.image import Image
from graphtide.graph.index import Index
from graphtide.graph.records import NEIGHBOUR, TAG_MASK, VERTEX, ops_of
from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.updates import Op

_NONE = np.zeros(0, np.int64)


def assemble(segments: list[Routed], width: int, spread_ids: Int64s) -> Image:
    """The graph at position 0. The records only add edges or set features, of which the last wins.

    Empties `segments`, so that their memory can be used again.
    """
    homes = _index(each.records[:, VERTEX] for each in segments)
    mirrors = _index(each.records[_is_edge(each.records), NEIGHBOUR] for each in segments)
    key_bits = len(mirrors.ids).bit_length() + TAG_BITS
    if len(homes.ids).bit_length() + key_bits > 63:
        raise MemoryError("a partition is too large to load: use more workers")

    features, arcs = np.zeros((len(homes.ids), width), np.float32), [_NONE]
    segments.reverse()
    while segments:
        records, rows = segments.pop()
        vertices, neighbours, details = np.ascontiguousarray(records.T)
        numbers, is_edge = homes.find(vertices), _is_edge(records)
        featured, from_end = np.unique(numbers[~is_edge][::-1], return_index=True)
        features[featured] = rows[::-1][from_end] + np.float32(0)  # no negative zeros
        keys = mirrors.find(neighbours) << TAG_BITS | details & TAG_MASK
        arcs.append((numbers << key_bits | keys)[is_edge])

    distinct, copies = _counted(arcs)
    lengths = np.bincount(distinct >> key_bits, minlength=len(homes.ids))
    entries = (distinct & (1 << key_bits) - 1) << COPY_BITS | copies
    # Number 0 is nobody's.
    return Image(0, homes.ids[1:], features[1:], lengths[1:], mirrors.ids, entries, spread_ids)


def _is_edge(records: Int64s) -> Bools:
    is_edge: Bools = ops_of(records) == Op.ADD_EDGE
    return is_edge


def _index(columns: Iterable[Int64s]) -> Index:
    """Sorting values is ten times as fast as finding their order, so repeats go first."""
    ids = np.concatenate([_NONE, *columns])
    ids.sort()
    index = Index()
    index.add(ids[_differs_from_last(ids)])
    return index


def _counted(pieces: list[Int64s]) -> tuple[Int64s, Int64s]:
    """The values in order, and how often each comes. Empties `pieces`."""
    values = np.concatenate(pieces)
    pieces.clear()
    values.sort()
    begins_entry = _differs_from_last(values)
    begins_entry[::MAX_COPIES] = True  # so that no entry has more copies than it can count
    starts = np.flatnonzero(begins_entry)
    return values[starts], np.diff(starts, append=len(values))


def _differs_from_last(values: Int64s) -> Bools:
    differs = np.ones(len(values), np.bool_)
    np.not_equal(values[1:], values[:-1], out=differs[1:])
    return differs
