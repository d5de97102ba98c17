"""A partition's image, made from its records by sorting, without the lists that a worker needs.

The records come in *slices*, which are consecutive ranges of the scrambled ids, and threads take
one slice at a time. So only a few slices are in memory as records, at 24 bytes an arc, and the rest
take 10, plus any attributes. Vertices and neighbours are put in the order of their scrambled ids,
which makes the image the same however the threads are scheduled.
"""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.cluster.loading.spill import joined
from graphtide.dataflow.exchange.routing import Routed
from graphtide.graph.arcs import NO_ATTRIBUTES, Entries
from graphtide.graph.columns import last_places
from graphtide.graph.entries import COPY_BITS, MAX_COPIES, TAG_BITS
from graphtide.graph.index import FREE, Index
from graphtide.graph.limits import require_room
from graphtide.graph.records import ATTRIBUTES, TAG_MASK, attributes_of, ops_of
from graphtide.graph.widths import Widths
from graphtide.protocol.arrays import Float32s, Int32s, Int64s
from graphtide.protocol.partition import Partitioner
from graphtide.protocol.updates import Op
from graphtide.snapshots.migration import FlatImage

_RANGES = 16

FetchSlice = Callable[[], list[Routed]]
"""Returns records that only add edges or set features, of which the last wins."""


class _Arcs(NamedTuple):
    """Equal-length columns, with vertices and neighbours numbered in the order of their arrival."""

    vertices: Int32s
    neighbours: Int32s
    tags: NDArray[np.int16]
    attributes: Float32s


class _Slice(NamedTuple):
    vertex_ids: Int64s  # in scrambled order
    features: Float32s  # likewise
    vertex_ranks: Int64s  # for each vertex's number, its place in that order
    arcs: list[_Arcs]


class _Neighbours:
    """Numbers ids for many threads at once, with an index for each range of the scrambled ids.

    Among many workers most arcs bring a new neighbour, so all threads would queue for one index.
    """

    def __init__(self, partitioner: Partitioner) -> None:
        self._partitioner = partitioner
        self._ranges = [(Index(), threading.Lock()) for _ in range(_RANGES)]

    def number(self, ids: Int64s) -> Int64s:
        ranges = self._partitioner.owners(ids, _RANGES).astype(np.uint8)
        ends = np.cumsum(np.bincount(ranges, minlength=_RANGES))
        by_range, numbers = np.split(np.argsort(ranges, kind="stable"), ends[:-1]), ids.copy()
        for each in np.random.default_rng().permutation(_RANGES):  # or threads would queue again
            (index, lock), own = self._ranges[each], ids[by_range[each]]
            with lock:
                own = index.add(own)
            numbers[by_range[each]] = own * _RANGES + each
        return numbers

    def in_scrambled_order(self, pool: ThreadPoolExecutor) -> tuple[Int64s, Int64s]:
        """The ids in that order, and for each number the place of its id. Empties the indexes.

        As in a worker's own images, the first place is nobody's.
        """
        indexes = [index for index, _ in self._ranges]
        self._ranges.clear()
        starts = np.cumsum([1, *map(len, indexes)])
        ids = np.full(starts[-1], FREE)
        places = np.zeros((max(len(index.ids) for index in indexes), _RANGES), np.int64)

        def place(each: int) -> None:
            own_ids, ranks = _in_scrambled_order(indexes[each], self._partitioner)
            ids[starts[each] : starts[each + 1]] = own_ids
            places[: len(ranks), each] = starts[each] + ranks

        list(pool.map(place, range(_RANGES)))
        return ids, places.ravel()


def assemble(
    slices: Sequence[FetchSlice],
    widths: Widths,
    split_ids: Int64s,
    partitioner: Partitioner,
    threads: int = 1,
) -> FlatImage:
    """The graph at position 0. There must be at least one slice, though it may have no records."""
    neighbours = _Neighbours(partitioner)
    with ThreadPoolExecutor(threads) as pool:
        numbered = list(
            pool.map(lambda fetch: _number(fetch(), widths, neighbours.number, partitioner), slices)
        )
        neighbour_ids, ranks = neighbours.in_scrambled_order(pool)
        lists = pool.map(lambda each: _sort(each, ranks, widths.attributes), numbered)
        lengths, entries, attributes = map(list, zip(*lists, strict=True))
    vertex_ids = [each.vertex_ids for each in numbered]
    features = [each.features for each in numbered]
    numbered.clear()
    image = FlatImage(
        0,
        _join(vertex_ids),
        _join(features),
        _join(lengths),
        neighbour_ids,
        _join(entries),
        split_ids,
        _join(attributes),
        widths.of_types,
    )
    require_room(image.lengths, image.entries)
    return image


def _number(
    segments: list[Routed],
    widths: Widths,
    number_neighbours: Callable[[Int64s], Int64s],
    partitioner: Partitioner,
) -> _Slice:
    """Replace the ids of a slice's records by numbers. Empties `segments`."""
    index, arcs, feature_changes = Index(), [], []
    segments.reverse()
    for records, rows in joined(segments.pop() for _ in range(len(segments))):
        vertices, neighbours, details = np.ascontiguousarray(records[:, :ATTRIBUTES].T)
        numbers, is_edge = index.add(vertices).astype(np.int32), ops_of(records) == Op.ADD_EDGE
        attributes = attributes_of(records, widths.attributes)[is_edge]
        if not is_edge.all():
            feature_changes.append((numbers[~is_edge].astype(np.int64), rows))
            numbers, neighbours, details = numbers[is_edge], neighbours[is_edge], details[is_edge]
        tags = (details & TAG_MASK).astype(np.int16)
        arcs.append(
            _Arcs(numbers, number_neighbours(neighbours).astype(np.int32), tags, attributes)
        )
    ids, ranks = _in_scrambled_order(index, partitioner)
    features = widths.zeros(widths.rows_for(ids))
    targets = widths.starts(ids)
    for numbers, rows in feature_changes:
        last, featured = last_places(numbers), index.ids[numbers]
        for vertex_type, some in widths.group(featured[last]):
            given = widths.by_start(rows, vertex_type)[widths.starts(featured)[last[some]]]
            given += np.float32(0)  # which leaves no negative zero
            widths.by_start(features, vertex_type)[targets[ranks[numbers[last[some]]]]] = given
    return _Slice(ids, features, ranks, arcs)


def _in_scrambled_order(index: Index, partitioner: Partitioner) -> tuple[Int64s, Int64s]:
    """The index's ids in that order, and for each of its numbers the place of the id."""
    numbers = np.flatnonzero(index.ids != FREE)
    numbers = numbers[np.argsort(partitioner.scramble(index.ids[numbers]))]
    ranks = np.zeros(len(index.ids), np.int64)
    ranks[numbers] = np.arange(len(numbers))
    return index.ids[numbers], ranks


def _sort(numbered: _Slice, neighbour_ranks: Int64s, attribute_width: int) -> Entries:
    """The slice's lists. Empties its `arcs`.

    Sorting values is ten times as fast as finding their order, so each arc becomes one integer.
    Only attributes need the order.
    """
    key_bits = len(neighbour_ranks).bit_length() + TAG_BITS
    if len(numbered.vertex_ranks).bit_length() + key_bits > 63:
        raise MemoryError("a partition is too large to load: use more workers")
    arcs, end = np.empty(sum(len(each.tags) for each in numbered.arcs), np.int64), 0
    attributes = np.empty((len(arcs), attribute_width), np.float32)
    while numbered.arcs:
        vertices, neighbours, tags, rows = numbered.arcs.pop()
        attributes[end : end + len(tags)] = rows
        keys = neighbour_ranks.take(neighbours) << TAG_BITS | tags
        arcs[end : end + len(tags)] = numbered.vertex_ranks.take(vertices) << key_bits | keys
        end += len(tags)
    begins_entry = np.ones(len(arcs), np.bool_)
    if attribute_width:
        order = np.argsort(arcs, kind="stable")
        arcs, attributes = arcs[order], attributes[order]
        begins_entry[1:] = (arcs[1:] != arcs[:-1]) | (attributes[1:] != attributes[:-1]).any(axis=1)
    else:
        arcs.sort()
        np.not_equal(arcs[1:], arcs[:-1], out=begins_entry[1:])
    begins_entry[::MAX_COPIES] = True  # so that no entry has more copies than it can count
    starts = np.flatnonzero(begins_entry)
    distinct, copies = arcs[starts], np.diff(starts, append=len(arcs))
    lengths = np.bincount(distinct >> key_bits, minlength=len(numbered.vertex_ids))
    entries = (distinct & (1 << key_bits) - 1) << COPY_BITS | copies
    return Entries(lengths, entries, attributes[starts] if attribute_width else NO_ATTRIBUTES)


def _join(parts: list[NDArray[Any]]) -> NDArray[Any]:
    """Concatenate, and empty `parts`, so that their memory can be used again."""
    joined = np.concatenate(parts)
    parts.clear()
    return joined
