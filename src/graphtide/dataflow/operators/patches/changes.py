"""What a window has changed around each vertex of a group, and where patches keep their state.

Nothing is queued or sorted by receiver. A vertex reads its own list, and picks out the senders
whose rows have changed. Each of those has an *image*: what its change adds to any receiver's state.
"""

from typing import NamedTuple

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from graphtide.dataflow.operators.aggregators import Totals, relation_of
from graphtide.dataflow.operators.aggregators.messages import prefetch_wide, tag_of
from graphtide.dataflow.operators.scan import LayerInputs, Scratch
from graphtide.graph.adjacency.arcs import Arcs
from graphtide.graph.adjacency.cells import (
    NARROW_TAG_MASK,
    WIDE,
    Adjacency,
    attributes_at,
    entry_at,
    length_of,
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

_PLACE_MASK = (1 << NUMBER_SHIFT) - 1
_CELLS_AT_ONCE, _CELLS_PREFETCHED = 63, 256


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
    arcs: Arcs
    order: Int64s  # of the arcs: a vertex, and below it a place


class Space(NamedTuple):
    """One thread's, besides a `Scratch`."""

    images: Group
    rest: Group
    finished: Int64s  # the vertices in `rest`
    outputs: Floats  # of those
    arcs: Int64s  # [GROUP, 2]: where each member's begin and end in the window's order
    sizes: Float64s  # [GROUP * relations]: of the images, each times its copies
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
    for vertex in vertices:
        block = max(0, lists.heads[vertex])
        end = attributes_at(lists, block, min(length_of(block), _CELLS_PREFETCHED) - 1)
        for line in range(
            attributes_at(lists, block, -1) & -CACHE_LINE_BYTES, end, CACHE_LINE_BYTES
        ):
            prefetch_near(line)
    for member, vertex in enumerate(vertices):
        space.arcs[member, 0] = first = _find_arcs(window, at, vertex)
        space.arcs[member, 1] = at = _find_arcs(window, first, vertex + 1)
        for i in range(first, at):
            sender = window.arcs.keys[window.order[i] & _PLACE_MASK] >> TAG_BITS
            prefetch_wide(versions.slots, sender)
            prefetch_wide(versions.rows, sender)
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
            for i in range(scratch.ends[span], found):
                prefetch_wide(versions.slots, inbox.entries[np.uint64(i)] >> NUMBER_SHIFT)
            scratch.ends[span + 1], scratch.copies[span] = found, copies
        has_images = scratch.ends[(member + 1) * relations] > scratch.ends[member * relations]
        space.reached[reached] = member
        reached += has_images or has_own_changes(window, space, member, vertex)
    for span in range(count * relations):
        size = 0.0
        for i in range(scratch.ends[span], scratch.ends[span + 1]):
            entry = inbox.entries[np.uint64(i)]
            slot = versions.slots[np.uint64(entry >> NUMBER_SHIFT)] - 1
            image = address_of(window.images, slot) + 8 * window.image_of[tag_of(entry)]
            inbox.rows[np.uint64(i)] = image
            size += (entry & MAX_COPIES) * window.sizes[np.uint64(slot)]
        space.sizes[span] = size
    return reached
