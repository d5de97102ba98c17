"""From a partition to its image and back, on all threads.

An image has only the lists of owned vertices. Restoring gives every list its final size before its
first entry, so none is ever moved. The mirrors' lists are the reverse of the owned ones.
"""

from itertools import pairwise

import numpy as np

from graphtide.graph.blocks import (
    COPY_BITS,
    MAX_COPIES,
    MAX_LENGTH,
    NUMBER_SHIFT,
    TAG_BITS,
    Blocks,
    put,
)
from graphtide.graph.changes import Changes
from graphtide.graph.hubs import OWNED, SPREAD
from graphtide.graph.image import Image
from graphtide.graph.index import FREE
from graphtide.graph.lists import Arcs
from graphtide.graph.partition import Partition
from graphtide.graph.records import TAG_MASK
from graphtide.graph.spread import LONGEST_LIST
from graphtide.model.compiling import kernel
from graphtide.model.lanes import prefetch
from graphtide.model.threads import Pool, Work, claims, fetch_add
from graphtide.protocol.arrays import Bools, Bytes, Int64s
from graphtide.protocol.formats import UnknownFormat

_ENTRIES_AT_ONCE = 1 << 18  # for each thread
_ROWS_AT_ONCE = 1 << 14
_LISTS_AT_ONCE = 256
_AHEAD = 32


def take_image(graph: Partition, position: int) -> Image:
    """A copy of all that cannot be derived."""
    plain, spread = graph.owned(), graph.spread_owned
    plain = plain[graph.flags.take(plain) & SPREAD == 0]
    vertices = np.append(plain[graph.are_live(plain)], spread)
    lengths, entries = graph.lists.gather(vertices)
    # Of the spread vertices' arcs, which come last, those from outranked vertices can be derived.
    unspread, priorities = len(vertices) - len(spread), graph.vertices.priorities
    which = np.arange(len(spread)).repeat(lengths[unspread:])
    first = len(entries) - len(which)
    kept = np.flatnonzero(priorities[spread[which]] <= priorities[entries[first:] >> NUMBER_SHIFT])
    lengths[unspread:] = np.bincount(which[kept], minlength=len(spread))
    entries[first : first + len(kept)] = entries[first + kept]
    features = np.empty((len(vertices), graph.width), np.float32)

    def copy_features(some: slice) -> None:
        features[some] = graph.features.array.take(vertices[some], axis=0)[:, : graph.width]

    graph.pool.map(len(vertices), _ROWS_AT_ONCE, copy_features)
    arcs = (lengths, graph.ids.copy(), entries[: first + len(kept)])
    return Image(position, graph.ids.take(vertices), features, *arcs, graph.seniority.ids)


def restore(graph: Partition, image: Image) -> None:
    """Fill an empty partition. Raises `UnknownFormat` if the image is not one of that partition."""
    _require(_is_sound(image, graph.pool) and image.features.shape[1] == graph.width)
    vertices = _number(graph, image.vertex_ids)
    _require(graph.owned_count == len(vertices))
    number_of = _number(graph, image.neighbour_ids)

    def copy_features(some: slice) -> bool:
        graph.features.array[vertices[some], : graph.width] = image.features[some]
        return bool(np.isfinite(image.features[some]).all())

    _require(all(graph.pool.map(len(vertices), _ROWS_AT_ONCE, copy_features)))
    _fill_lists(graph, image, vertices, number_of)
    graph.spread(image.spread_ids, Changes())


def _require(is_sound: bool) -> None:
    if not is_sound:
        raise UnknownFormat("the snapshot is not the image of any such partition")


def _is_sound(image: Image, pool: Pool) -> bool:
    """Whether every length, index and id is one that kernels may see."""
    lengths, entries, spread_ids = image.lengths, image.entries, np.sort(image.spread_ids)
    is_named = image.neighbour_ids != FREE
    return bool(
        min(image.vertex_ids.min(initial=0), spread_ids.min(initial=0)) >= 0
        and len(spread_ids) <= LONGEST_LIST
        and np.diff(spread_ids).all()
        and image.neighbour_ids.min(initial=0) >= FREE
        and 0 <= lengths.min(initial=0) <= lengths.max(initial=0) <= MAX_LENGTH
        and lengths.sum() == len(entries)
        and all(pool.share(len(entries), _ENTRIES_AT_ONCE, _are_arcs, entries, is_named))
    )


def _number(graph: Partition, ids: Int64s) -> Int64s:
    """In scrambled order, so that a peer's rows are together, in the order it sends them."""
    numbers = graph.index.find(ids)
    missing = np.flatnonzero((numbers == 0) & (ids != FREE))
    missing = missing[np.argsort(graph.partitioner.scramble(ids[missing]), kind="stable")]
    numbers[missing] = graph.add_vertices(ids[missing])
    return numbers


def _fill_lists(graph: Partition, image: Image, vertices: Int64s, number_of: Int64s) -> None:
    lists, pool, starts = graph.lists, graph.pool, np.append(0, image.lengths.cumsum())
    lengths = np.zeros(len(graph.ids), np.int64)
    lengths[vertices] = image.lengths
    lists.reserve(lengths)
    filling = (vertices, starts, image.entries, number_of, lists.blocks)
    lists.copies = sum(pool.share(len(vertices), _LISTS_AT_ONCE, _fill, *filling))
    if graph.workers == 1:
        return
    lengths[:], source = 0, (image.entries, number_of, graph.flags)
    pool.share(len(image.entries), _ENTRIES_AT_ONCE, _count_reversed, *source, lengths)
    lists.reserve(lengths)
    marks = np.arange(0, len(image.entries), _ENTRIES_AT_ONCE * pool.cores)
    for first, stop in pairwise([*np.unique(starts.searchsorted(marks)), len(vertices)]):
        arcs = Arcs._make(np.empty((3, starts[stop] - starts[first]), np.int64))
        some = (vertices[first:stop], starts[first : stop + 1])
        pool.share(int(stop - first), _LISTS_AT_ONCE, _reverse, *some, *source, arcs)
        lists.change(arcs)


@kernel
def _are_arcs(work: Work, entries: Int64s, is_named: Bools) -> bool:
    for some in claims(work):
        for i in some:
            number = entries[i] >> NUMBER_SHIFT
            if not (0 <= number < len(is_named) and is_named[number] and entries[i] & MAX_COPIES):
                return False
    return True


@kernel
def _fill(
    work: Work,
    vertices: Int64s,
    starts: Int64s,
    entries: Int64s,
    number_of: Int64s,
    blocks: Blocks,
) -> int:
    copies = 0
    for some in claims(work):
        for i in some:
            head = blocks.heads[vertices[i]]
            for at in range(starts[i], starts[i + 1]):
                prefetch(number_of, entries[min(at + _AHEAD, len(entries) - 1)] >> NUMBER_SHIFT)
                entry = entries[np.uint64(at)]
                key = number_of[entry >> NUMBER_SHIFT] << TAG_BITS | entry >> COPY_BITS & TAG_MASK
                head = put(blocks, head, key, entry & MAX_COPIES)
                copies += entry & MAX_COPIES
            blocks.heads[vertices[i]] = head
    return copies


@kernel
def _count_reversed(
    work: Work, entries: Int64s, number_of: Int64s, flags: Bytes, lengths: Int64s
) -> None:
    for some in claims(work):
        for at in some:
            prefetch(number_of, entries[min(at + 2 * _AHEAD, some.stop - 1)] >> NUMBER_SHIFT)
            ahead = number_of[entries[min(at + _AHEAD, some.stop - 1)] >> NUMBER_SHIFT]
            prefetch(lengths, ahead)
            prefetch(flags, ahead)
            neighbour = number_of[entries[at] >> NUMBER_SHIFT]
            if not flags[neighbour] & OWNED:
                fetch_add(lengths, neighbour, 1)


@kernel
def _reverse(
    work: Work,
    vertices: Int64s,
    starts: Int64s,
    entries: Int64s,
    number_of: Int64s,
    flags: Bytes,
    arcs: Arcs,
) -> None:
    for some in claims(work):
        for i in some:
            for at in range(starts[i], starts[i + 1]):
                prefetch(number_of, entries[min(at + _AHEAD, len(entries) - 1)] >> NUMBER_SHIFT)
                entry, place = entries[at], at - starts[0]
                neighbour = number_of[entry >> NUMBER_SHIFT]
                is_mirror = flags[neighbour] & OWNED == 0
                arcs.vertices[place] = neighbour * is_mirror
                arcs.keys[place] = vertices[i] << TAG_BITS | (entry >> COPY_BITS & TAG_MASK) ^ 1
                arcs.copies[place] = (entry & MAX_COPIES) * is_mirror
