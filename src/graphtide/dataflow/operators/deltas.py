"""Following a change along its arcs: to hubs as deltas, and to other vertices as a dirty flag.

In a window, a hub's aggregates go from the old arcs and old rows to the new ones in two steps. Arcs
that came or went are applied with the old rows. Then each changed row is *pushed*, as new minus
old, along the arcs that exist now. A delta costs the same whatever the hub's degree.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators import hub_state
from graphtide.dataflow.operators.aggregators import relation_of
from graphtide.dataflow.operators.aggregators.messages import bytes_read, message_from
from graphtide.dataflow.operators.hub_aggregates import apply_delta, finish_delta, prefetch_state
from graphtide.dataflow.operators.scan import Inputs
from graphtide.graph.arcs import Arcs, Filter, arc_of, is_wanted
from graphtide.graph.cells import (
    Adjacency,
    attributes_at,
    block_at,
    count_blocks,
    entry_at,
    length_of,
    prefetch_list,
)
from graphtide.graph.entries import (
    COPY_BITS,
    MAX_COPIES,
    NUMBER_SHIFT,
    TAG_BITS,
    Arc,
    copy_attributes,
)
from graphtide.graph.number_sets import Members, include, is_member
from graphtide.graph.records import TAG_MASK
from graphtide.graph.rows import published_address
from graphtide.graph.views import HUB, OWNED, Neighbours
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    CACHE_LINE_BYTES,
    address_of,
    prefetch,
    prefetch_at,
    prefetch_row,
)
from graphtide.kernels.threads import PICKED_AT_ONCE, Shard, Work, claims, fetch_add, pick
from graphtide.model.aggregation import Aggregation
from graphtide.protocol.arrays import Bools, Int64s

_AHEAD = 12
_OTHER_SIDE = 1 << COPY_BITS  # turns an entry's tag into that of the reverse arc


class HubState(NamedTuple):
    """One layer's state. By slot."""

    kept: hub_state.HubState
    takes_deltas: Bools  # in this window
    lost: Bools


@inline
def _hub_candidates(view: Neighbours, vertex: int) -> tuple[Adjacency, int]:
    """Lists, and the head of one that includes all of the vertex's neighbours that are hubs."""
    if view.flags[vertex] & HUB:
        return view.links, view.links.heads[view.slots[vertex]]
    return view.lists, view.lists.heads[vertex]


@inline
def _prefetch_lists(lists: Adjacency, vertices: Int64s, i: int, stop: int) -> None:
    prefetch(lists.heads, vertices[min(i + 2 * _AHEAD, stop - 1)])
    prefetch_list(lists, lists.heads[vertices[min(i + _AHEAD, stop - 1)]], 64)


@inline
def _keep_sources(view: Neighbours, changed: Int64s, some: range, kept: Int64s) -> range:
    """Copy to the same part of `kept` those that may have a hub for a neighbour."""
    stop = some.start
    for i in some:
        prefetch(view.sources, changed[min(i + 4 * _AHEAD, some.stop - 1)])
        kept[np.uint64(stop)] = changed[i]
        stop += view.sources[np.uint64(changed[i])]
    return range(some.start, stop)


@inline
def _list_pushes(
    lists: Adjacency, block: int, sender: int, targets: Filter, pushes: Arcs, room: range
) -> int:
    """Reverse a block's arcs from targets, into these places. Returns the first that is left."""
    at = room.start
    for cell in range(length_of(block)):
        if at == room.stop:
            break
        entry = entry_at(lists, block, cell)
        pushes.vertices[at], pushes.copies[at] = entry >> NUMBER_SHIFT, entry & MAX_COPIES
        pushes.keys[at] = sender << TAG_BITS | (entry ^ _OTHER_SIDE) >> COPY_BITS & TAG_MASK
        copy_attributes(attributes_at(lists, block, cell), pushes.attributes, at)
        at += is_wanted(targets, entry)
    return at


@kernel
def find_pushes(
    work: Work,
    view: Neighbours,
    changed: Int64s,
    kept: Int64s,
    targets: Filter,
    pushes: Arcs,
    count: Int64s,
) -> None:
    """List the arcs from changed vertices to target hubs, by slot, for as long as they fit.

    `kept` is working space, as long as `changed`.
    """
    for claimed in claims(work):
        some, found = _keep_sources(view, changed, claimed, kept), 0
        for i in some:
            _prefetch_lists(view.lists, kept, i, some.stop)
            prefetch(view.flags, kept[min(i + _AHEAD, some.stop - 1)])
            lists, head = _hub_candidates(view, kept[i])
            for index in range(count_blocks(lists, head)):
                block = block_at(lists, head, index)
                for cell in range(length_of(block)):
                    found += is_wanted(targets, entry_at(lists, block, cell))
        at = fetch_add(count, 0, found)
        stop = at + found
        if stop > len(pushes.copies):
            return
        for i in some:
            lists, head = _hub_candidates(view, kept[i])
            for index in range(count_blocks(lists, head)):
                block = block_at(lists, head, index)
                at = _list_pushes(lists, block, kept[i], targets, pushes, range(at, stop))
        for at in range(stop - found, stop):
            pushes.vertices[at] = view.slots[pushes.vertices[at]]


@kernel
def count_deltas(shard: Shard, arcs: Arcs, deltas: Int64s) -> None:
    """Add to the count of each arc's slot."""
    for first in range(0, len(arcs.vertices), PICKED_AT_ONCE):
        for i in shard.picked[: pick(shard, arcs.vertices, first)]:
            deltas[arcs.vertices[i]] += 1


@inline
def _prefetch_delta(inputs: Inputs, state: HubState, slot: int, arc: Arc) -> None:
    aggregation = inputs.weights.aggregation
    sender = published_address(inputs.versions, arc.key >> TAG_BITS)
    old = message_from(aggregation, sender, 0, arc.key & TAG_MASK)
    for line in range(0, bytes_read(aggregation), CACHE_LINE_BYTES):
        prefetch_at(old.row + line)
    prefetch_state(aggregation, state.kept, slot)


@inline
def _apply(inputs: Inputs, state: HubState, arcs: Arcs, i: int, is_push: bool) -> None:
    aggregation, lists, versions = inputs.weights.aggregation, inputs.lists, inputs.versions
    slot, copies = arcs.vertices[i], arcs.copies[i]
    sender, arc = arcs.keys[i] >> TAG_BITS, arc_of(arcs, i)
    old, new = published_address(versions, sender), address_of(versions.rows, sender)
    if not is_push:
        old, new, copies = (0, old, copies) if copies > 0 else (old, 0, -copies)
    own, kept = address_of(versions.rows, state.kept.vertices[slot]), state.kept
    if apply_delta(aggregation, lists, kept, slot, own, arc, old, new, copies):
        state.lost[slot] |= finish_delta(aggregation, lists, kept, slot, own, arc, old, new, copies)


@kernel
def apply_deltas(
    shard: Shard, inputs: Inputs, state: HubState, arcs: Arcs, are_pushes: bool
) -> int:
    """Apply arcs that came or went, or pushes, in order for each slot. Returns how many it did."""
    applied, own = 0, shard.picked
    for first in range(0, len(arcs.vertices), PICKED_AT_ONCE):
        count = 0
        for i in own[: pick(shard, arcs.vertices, first)]:
            own[count] = i
            count += state.takes_deltas[arcs.vertices[i]]
        for at in range(count):
            far, near = own[min(at + 2 * _AHEAD, count - 1)], own[min(at + _AHEAD, count - 1)]
            prefetch(arcs.keys, own[min(at + 3 * _AHEAD, count - 1)])
            prefetch(arcs.copies, far)
            prefetch(inputs.versions.slots, arcs.keys[far] >> TAG_BITS)
            prefetch_row(inputs.versions.rows, arcs.keys[far] >> TAG_BITS)
            _prefetch_delta(inputs, state, arcs.vertices[near], arc_of(arcs, near))
            _apply(inputs, state, arcs, own[at], are_pushes)
        applied += count
    return applied


@kernel
def mark_dirty(
    work: Work,
    aggregation: Aggregation,
    view: Neighbours,
    changed: Int64s,
    dirty: Members,
) -> None:
    """Flag the owned vertices, other than hubs and touched ones, that a changed row reaches."""
    lists, flags, touched = view.lists, view.flags, view.touched
    for some in claims(work):
        for i in some:
            _prefetch_lists(lists, changed, i, some.stop)
            vertex, head = changed[i], lists.heads[changed[i]]
            if flags[vertex] == OWNED and not is_member(touched, vertex):
                include(dirty, vertex)
            for index in range(count_blocks(lists, head) if aggregation.row_width else 0):
                block = block_at(lists, head, index)
                for cell in range(length_of(block)):
                    entry = entry_at(lists, block, cell)
                    target = entry >> NUMBER_SHIFT
                    is_reached = relation_of(aggregation, entry ^ _OTHER_SIDE) >= 0
                    if is_reached & (flags[target] == OWNED) and not is_member(touched, target):
                        include(dirty, target)
