"""What a window has changed around each vertex of a group, and where patches keep their state.

Nothing is queued or sorted by receiver. A vertex reads its own list, and picks out the senders
whose rows have changed. Each of those has an *image*: what its change adds to any receiver's state.
"""

from typing import Any, NamedTuple

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from graphtide.dataflow.operators.aggregators import Totals, relation_of
from graphtide.dataflow.operators.aggregators.messages import (
    Inbox,
    prefetch_bytes,
    prefetch_wide,
    tag_of,
    touch,
    touch_row,
)
from graphtide.dataflow.operators.scan import LayerInputs, Scratch
from graphtide.graph.adjacency.arcs import Arcs
from graphtide.graph.adjacency.cells import (
    NARROW_TAG_MASK,
    WIDE,
    Adjacency,
    entry_at,
    length_of,
    start_of,
    stride_of,
)
from graphtide.graph.adjacency.entries import MAX_COPIES, NUMBER_SHIFT, TAG_BITS
from graphtide.graph.number_sets import Members, is_member
from graphtide.graph.records import TAG_MASK
from graphtide.graph.rows import published_address
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    CACHE_LINE_BYTES,
    Lanes,
    address_of,
    convert,
    load_at,
    prefetch_near,
    rounded,
    splat,
)
from graphtide.model.aggregation import Aggregation
from graphtide.model.update import Group, UpdateProgram
from graphtide.protocol.arrays import Float32s, Float64s, Floats, Int32s, Int64s

SIZE, ERROR = 0, 1  # columns of `Kept.bounds`
IMAGES_AHEAD = 16
LARGEST_SUM = 1 << 60  # that is kept in a word, and all that one patch adds to it

_PLACE_MASK = (1 << NUMBER_SHIFT) - 1
_CELLS_AT_ONCE, _CELLS_PREFETCHED = 63, 256
_LISTS_AHEAD = 4


class Kept(NamedTuple):
    """One layer's state, by vertex."""

    values: Float64s  # pre-activations, or the bits of integer sums
    bounds: Float32s  # no input is larger, or 0 if nothing is kept; and the values' error
    rest: UpdateProgram  # what is left of the update


class WindowDiff(NamedTuple):
    """All that one window has changed."""

    senders: Members  # whose rows
    images: Float64s  # by slot of the undo log
    image_of: Int32s  # [tags]: a column of those
    sizes: Float64s  # of what each image was made of
    largest_size: float  # or infinity, if a rough bound on their sum will not do
    arcs: Arcs
    order: Int64s  # of the arcs: a vertex, and below it a place


class Space(NamedTuple):
    """One thread's, besides a `Scratch`."""

    images: Group
    rest: Group
    finished: Int64s  # the vertices in `rest`
    outputs: Floats  # of those
    arcs: Int64s  # [GROUP, 2]: where each member's begin and end in the window's order
    sizes: Float64s  # [GROUP * relations]: at least those of the images, each times its copies
    reached: Int64s  # the members that any change reaches
    products: Int64s  # [GROUP]: each member's row of the scratch's outputs, or -1
    figures: Float64s  # [GROUP, 4]: of those
    totals: Totals  # one row, with one limb
    one_limb: Aggregation


@inline
def lanes_at(aggregation: Aggregation, row: int, column: int) -> Lanes:
    """Of the row at an address, as float64."""
    return convert(load_at(row, column, aggregation.identity), np.float64)


@inline
def units_at(aggregation: Aggregation, row: int, column: int) -> Lanes:
    """The whole numbers that a sum takes for those, in all its limbs together."""
    return rounded(lanes_at(aggregation, row, column) * splat(aggregation.scales[0]))


@inline
def image_at(inbox: Inbox, i: int, column: int, example: Any) -> Lanes:
    """Some columns of one of the images. It starts fetching those of a later one."""
    later = inbox.rows[np.uint64(i + IMAGES_AHEAD)] + 8 * column
    prefetch_near(later)
    prefetch_near(later + CACHE_LINE_BYTES)
    return load_at(inbox.rows[np.uint64(i)], column, example)


@inline
def changed_arc(inputs: LayerInputs, window: WindowDiff, at: int) -> tuple[int, int, int]:
    """Its relation or -1, its copies, and where its old message is. Images do the rest."""
    place, aggregation = window.order[at] & _PLACE_MASK, inputs.weights.aggregation
    key, copies = window.arcs.keys[place], window.arcs.copies[place]
    row = published_address(inputs.versions, key >> TAG_BITS if copies else 0)
    relation = aggregation.relation_of[key & TAG_MASK] if copies else -1
    return relation, copies, row + aggregation.offset_of[key & TAG_MASK]


@inline
def has_own_changes(window: WindowDiff, space: Space, member: int, vertex: int) -> bool:
    """After `list_changes`: whether its arcs or its own row have changed."""
    return space.arcs[member, 1] > space.arcs[member, 0] or is_member(window.senders, vertex)


@inline
def _find_arcs(window: WindowDiff, first: int, vertex: int) -> int:
    """The first of the vertex's, or of a later one's, from the `first` on."""
    order, key, step = window.order, vertex << NUMBER_SHIFT, 1
    while first + step <= len(order) and order[np.uint64(first + step - 1)] < key:
        first, step = first + step, 2 * step
    while step > 1:
        step >>= 1
        first += step * (first + step <= len(order) and order[np.uint64(first + step - 1)] < key)
    return first


@inline
def _pick_narrow(lists: Adjacency, block: int, senders: Members, found: Int64s, at: int) -> int:
    """The inner loop has no store and no branch. Nor can LLVM give it gathers, which are slower."""
    block, length = block & ~WIDE, length_of(block)
    for first in range(0, length, _CELLS_AT_ONCE):
        hits = 0
        for cell in range(min(first + _CELLS_AT_ONCE, length) - 1, first - 1, -1):
            hits += hits + is_member(senders, entry_at(lists, block, cell) >> NUMBER_SHIFT)
        while hits:
            found[np.uint64(at)] = entry_at(lists, block, first + trailing_zeros(hits))
            hits, at = hits & hits - 1, at + 1
    return at


@inline
def _first_cells(lists: Adjacency, vertex: int) -> tuple[int, int]:
    """Their address, and how many bytes they take."""
    block = max(0, lists.heads[vertex])
    cells = min(length_of(block), _CELLS_PREFETCHED)
    return address_of(lists.words, start_of(block)), 4 * cells * stride_of(lists, block)


@inline
def _locate_images(
    inputs: LayerInputs, window: WindowDiff, space: Space, scratch: Scratch, spans: int
) -> None:
    """Of the entries in the inbox. Each fetch needs the one before, so each has a pass over all."""
    inbox, slots = scratch.inbox, inputs.versions.slots
    for i in range(scratch.ends[spans]):
        inbox.rows[i] = slots[np.uint64(inbox.entries[i] >> NUMBER_SHIFT)] - 1
    for span in range(spans):
        size = scratch.copies[span] * window.largest_size
        if not size < LARGEST_SUM / 2:
            size = 0.0
            for i in range(scratch.ends[span], scratch.ends[span + 1]):
                copies = inbox.entries[np.uint64(i)] & MAX_COPIES
                size += copies * window.sizes[np.uint64(inbox.rows[np.uint64(i)])]
        space.sizes[span] = size
    for i in range(scratch.ends[spans]):
        image = address_of(window.images, inbox.rows[i])
        inbox.rows[i] = image + 8 * window.image_of[tag_of(inbox.entries[i])]
        prefetch_near(inbox.rows[i])


@kernel
def list_changes(
    inputs: LayerInputs, window: WindowDiff, space: Space, scratch: Scratch, count: int
) -> int:
    """As `scan.collect_lists`, for members in order. But the inbox gets only the images.

    Returns how many of them are reached.
    """
    ((aggregation, _, _), lists, versions), inbox, at = inputs, scratch.inbox, 0
    vertices, relations, reached = scratch.vertices[:count], aggregation.relations, 0
    for vertex in vertices:
        prefetch_wide(lists.heads, vertex)
    for member, vertex in enumerate(vertices):
        space.arcs[member, 0] = first = _find_arcs(window, at, vertex)
        space.arcs[member, 1] = at = _find_arcs(window, first, vertex + 1)
    changed = window.order[space.arcs[0, 0] : at]
    for each in changed:
        prefetch_wide(window.arcs.keys, each & _PLACE_MASK)
        prefetch_wide(window.arcs.copies, each & _PLACE_MASK)
    for vertex in vertices:
        touch(*_first_cells(lists, vertex))
    for each in changed:
        sender = window.arcs.keys[each & _PLACE_MASK] >> TAG_BITS
        prefetch_wide(versions.slots, sender)
        touch_row(versions.rows, sender)
    for member, vertex in enumerate(vertices):
        prefetch_bytes(*_first_cells(lists, vertices[min(member + _LISTS_AHEAD, count - 1)]))
        for i in range(space.arcs[member, 0], space.arcs[member, 1]):
            prefetch_wide(
                versions.rows, window.arcs.keys[window.order[i] & _PLACE_MASK] >> TAG_BITS
            )
        block = max(0, lists.heads[vertex])
        for span in range(member * relations, (member + 1) * relations):
            found, copies = scratch.ends[span], length_of(block)
            if aggregation.plain_tags > NARROW_TAG_MASK and not block & WIDE:
                found = _pick_narrow(lists, block, window.senders, inbox.entries, found)
            else:
                copies = 0
                for cell in range(length_of(block)):
                    entry = entry_at(lists, block, cell)
                    if relation_of(aggregation, entry) == span - member * relations:
                        copies += entry & MAX_COPIES
                        if is_member(window.senders, entry >> NUMBER_SHIFT):
                            inbox.entries[np.uint64(found)], found = entry, found + 1
            scratch.ends[span + 1], scratch.copies[span] = found, copies
        has_images = scratch.ends[(member + 1) * relations] > scratch.ends[member * relations]
        space.reached[reached] = member
        reached += has_images or has_own_changes(window, space, member, vertex)
    _locate_images(inputs, window, space, scratch, count * relations)
    return reached
