"""Patches for the edges that events remove, and for those that expire.

Each removal is matched with its copies in the order of the events, by the rules of
`graphtide.graph.resolve_removals`. That gives only a window's net effect, and here every moment
counts. A stored copy gets a `REMOVED` patch at each end. One that an event added just stops sooner.

Some removals cannot be described cheaply. The overlay then holds only up to their moment.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.overlays.numbering import ABSENT, find
from graphtide.dataflow.overlays.overlay import (
    ADDED,
    NEVER,
    OTHER_SIDE,
    REMOVED,
    Overlay,
    add_patch,
    entry_in_dst,
    head_of,
    may_read,
    newest_patch,
    reverse_of,
)
from graphtide.dataflow.overlays.planning import is_limited, is_same_arc
from graphtide.dataflow.overlays.publication import BaseGraph
from graphtide.graph.adjacency.arcs import Arcs
from graphtide.graph.adjacency.cells import (
    Adjacency,
    attributes_at,
    block_at,
    count_blocks,
    entry_at,
    length_of,
)
from graphtide.graph.adjacency.entries import COPY_BITS, MAX_COPIES, NUMBER_SHIFT
from graphtide.graph.retention.times import time_in_payload
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import address_of, number_at
from graphtide.model.latest import LatestLimits
from graphtide.protocol.arrays import Bools, Float32s, Int64s
from graphtide.protocol.updates import Op

LONGEST_RANKED = 1 << 13  # cells of a list, whose latest each read may have to find again


class Removals(NamedTuple):
    """The events that `add_events` has taken, and what else it takes to match their removals."""

    events: NDArray[Any]
    payloads: Float32s
    ends: Int64s  # as `add_events` has left its ids
    times: Int64s  # [events, 2]: the earliest and the latest that a copy may have
    undirected: Bools  # by kind
    attributes: int  # their width


class _Sought(NamedTuple):
    """A removal's copies, as one of their ends lists them."""

    vertex: int
    entry: int
    event: int
    takes_all: bool
    takes_either_side: bool


class _Copy(NamedTuple):
    """One that matches. Of several, that of the lowest rank goes."""

    rank: int
    entry: int
    attributes: int
    patch: int  # that added it, or `ABSENT`


@kernel
def add_removals(
    base: BaseGraph, limits: LatestLimits | None, overlay: Overlay, given: Removals
) -> int:
    """Returns the first moment that the overlay cannot describe."""
    count, earlier = len(given.events), 0
    for i in range(count):
        event, src, dst = given.events[i], given.ends[i], given.ends[count + i]
        if event.op in (Op.ADD_EDGE.value, Op.SET_FEATURES.value):
            earlier += 1 + (event.op == Op.ADD_EDGE)
            continue
        # A pair is always sought in the same list, so a cell's address tells what it has lost.
        lengths = length_of(head_of(base.stored, src)), length_of(head_of(base.stored, dst))
        vertex, entry = dst, entry_in_dst(src, dst, event.kind)
        if (lengths[0], src) < (lengths[1], dst):
            vertex, entry = src, reverse_of(entry, dst)
        either = given.undirected[event.kind] and src != dst
        sought = _Sought(vertex, entry, i, event.op == Op.CLEAR_EDGES, either)
        overlay.tally[0].cells_left -= min(lengths)
        is_cheap = event.op != Op.REMOVE_VERTEX and overlay.tally[0].cells_left >= 0
        if not (is_cheap and _remove(base, limits, overlay, given, sought, earlier)):
            return event.first  # type: ignore[no-any-return]
    return NEVER


@inline
def _rank(lists: Adjacency, given: Removals, sought: _Sought, entry: int, payload: int) -> int:
    """`NEVER` unless the copy matches. The oldest comes first, and then the removal's own side."""
    difference = (entry ^ sought.entry) & ~MAX_COPIES
    if difference not in (0, OTHER_SIDE * sought.takes_either_side):
        return NEVER
    time = time_in_payload(payload, lists.payload) if lists.payload > given.attributes else 0
    matches = given.times[sought.event, 0] <= time <= given.times[sought.event, 1]
    for column in range(0 if sought.takes_all else given.attributes):
        matches &= number_at(payload, column, np.float32(0)) == given.payloads[sought.event, column]
    return 2 * time + (difference != 0) if matches else NEVER


@inline
def _remove(
    base: BaseGraph,
    limits: LatestLimits | None,
    overlay: Overlay,
    given: Removals,
    sought: _Sought,
    earlier: int,
) -> bool:
    """So many patches are those of `earlier` events. Says whether it could be described."""
    lists, best, is_whole = base.stored, _Copy(NEVER, 0, 0, ABSENT), True
    head, moment = head_of(lists, sought.vertex), given.events[sought.event].first
    for index in range(count_blocks(lists, head)):
        block = block_at(lists, head, index)
        for cell in range(length_of(block)):
            entry, payload = entry_at(lists, block, cell), attributes_at(lists, block, cell)
            rank = _rank(lists, given, sought, entry, payload)
            if rank < best.rank:
                entry -= _copies_gone(overlay, sought.vertex, entry, payload)
                best = _Copy(rank, entry, payload, ABSENT) if entry & MAX_COPIES else best
            if sought.takes_all and best.rank < NEVER:
                is_whole &= _take(base, limits, overlay, sought, best, moment)
                best = _Copy(NEVER, 0, 0, ABSENT)
    at = newest_patch(overlay, sought.vertex)
    while at != ABSENT:
        patch = overlay.patches[at]
        if patch.role == ADDED and at < earlier and not patch.taken:
            rank = _rank(lists, given, sought, patch.entry, patch.attributes)
            best = _Copy(rank, patch.entry, patch.attributes, at) if rank < best.rank else best
        if sought.takes_all and best.rank < NEVER:
            is_whole &= _take(base, limits, overlay, sought, best, moment)
            best = _Copy(NEVER, 0, 0, ABSENT)
        at = patch.older
    return is_whole and (best.rank == NEVER or _take(base, limits, overlay, sought, best, moment))


@inline
def _copies_gone(overlay: Overlay, vertex: int, entry: int, cell_payload: int) -> int:
    at, gone = newest_patch(overlay, vertex), 0
    while at != ABSENT:
        patch, at = overlay.patches[at], overlay.patches[at].older
        if patch.attributes == cell_payload and (patch.entry ^ entry) & ~MAX_COPIES == 0:
            gone += patch.taken * (patch.role == REMOVED)
    return gone


@kernel
def _take(
    base: BaseGraph,
    limits: LatestLimits | None,
    overlay: Overlay,
    sought: _Sought,
    copy: _Copy,
    at: int,
) -> bool:
    """From a moment on. Says whether that could be described."""
    if copy.patch != ABSENT:
        first = copy.patch - (copy.entry & OTHER_SIDE != 0)
        for patch in overlay.patches[first : first + 2]:
            patch.stop, patch.taken = min(patch.stop, at), 1
        return True
    vertex, entry = sought.vertex, copy.entry if sought.takes_all else copy.entry & ~MAX_COPIES | 1
    for _ in range(2):
        uncovers = _is_among_latest(base, limits, vertex, entry, copy.attributes)
        is_long = length_of(head_of(base.stored, vertex)) > LONGEST_RANKED
        if (uncovers and is_long) or not may_read(overlay, 1):
            return False
        add_patch(overlay, vertex, REMOVED, entry, copy.attributes, at, NEVER)
        overlay.patches[overlay.tally[0].patches - 1].taken = entry & MAX_COPIES
        overlay.members[find(overlay.vertices, vertex)].is_uncovered |= uncovers
        vertex, entry = entry >> NUMBER_SHIFT, reverse_of(entry, vertex)
    return True


@inline
def _is_among_latest(
    base: BaseGraph, limits: LatestLimits | None, vertex: int, entry: int, payload: int
) -> bool:
    """Expiry need not ask: when such an arc expires, all older ones have too."""
    if not is_limited(limits, entry):
        return False
    lists, head = base.chosen, head_of(base.chosen, vertex)
    for index in range(count_blocks(lists, head)):
        block = block_at(lists, head, index)
        for cell in range(length_of(block)):
            other = entry_at(lists, block, cell), attributes_at(lists, block, cell)
            if is_same_arc(lists, entry, payload, *other):
                return True
    return False


@kernel
def add_expiries(base: BaseGraph, overlay: Overlay, arcs: Arcs, moments: Int64s) -> int:
    """After `add_removals`, and returning the same. The arcs are in the order of their moments."""
    for i in range(len(moments)):
        entry, payload = arcs.keys[i] << COPY_BITS, address_of(arcs.attributes, i)
        at = newest_patch(overlay, arcs.vertices[i])
        while at != ABSENT:
            patch, at = overlay.patches[at], overlay.patches[at].older
            is_gone = patch.role == REMOVED
            if is_gone and is_same_arc(base.stored, entry, payload, patch.entry, patch.attributes):
                copies = min(patch.taken, arcs.copies[i])
                patch.taken, arcs.copies[i] = patch.taken - copies, arcs.copies[i] - copies
    for i in range(len(moments)):
        if not may_read(overlay, 1):
            return moments[i]  # type: ignore[no-any-return]
        entry, payload = arcs.keys[i] << COPY_BITS | arcs.copies[i], address_of(arcs.attributes, i)
        add_patch(overlay, arcs.vertices[i], REMOVED, entry, payload, moments[i], NEVER)
    return NEVER
