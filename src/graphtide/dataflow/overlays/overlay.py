"""What some updates do to each vertex, and whose rows they may change.

A vertex that they concern is a *member*, and has a chain of *patches*. Each patch holds from one
moment up to another. An id that the base lacks gets a number beyond the base's own.

Rows have *levels*: level 0 is the first layer's input, and the last level is the embedding. A
member has, for each level below the last, the moment from which its row is *suspect*. Suspicion
spreads by one hop for each level, but never over a giant's list. Instead the whole level is then
*flooded*: every row in it is suspect, and planning computes those that a read needs.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.overlays.numbering import (
    ABSENT,
    Numbering,
    empty_numbering,
    find,
    insert,
    room_in,
)
from graphtide.dataflow.overlays.publication import BaseGraph
from graphtide.dataflow.overlays.space import sparse_zeros
from graphtide.graph.adjacency.cells import (
    Adjacency,
    attributes_at,
    block_at,
    count_blocks,
    entry_at,
    is_hashed,
    length_of,
)
from graphtide.graph.adjacency.entries import COPY_BITS, NUMBER_SHIFT
from graphtide.graph.buckets import look_up
from graphtide.graph.records import LOOP_SHIFT
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import address_of
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.updates import Op

NEVER = 2**62  # a moment, or a time
LONGEST_SPREAD = 1 << 14  # cells of one list
OTHER_SIDE = 1 << COPY_BITS  # in an entry

# What a patch is. A `LISTED` one changes nothing: it tells a hub of a stored arc from a member.
ADDED, REMOVED, LISTED, FEATURES = range(4)

EVENT = np.dtype(
    [
        ("op", np.int64),
        ("kind", np.int64),
        ("first", np.int64),  # the first moment that sees it
        ("stop", np.int64),  # the first at which its edge has expired
        ("row", np.int64),  # of level 0, for the features that it sets
    ]
)
_PATCH = np.dtype(
    [
        ("role", np.int32),
        ("older", np.int32),  # the member's next patch, or `ABSENT`
        ("entry", np.int64),  # as in a list; or the row of the features
        ("attributes", np.int64),  # their address
        ("first", np.int64),
        ("stop", np.int64),
        ("taken", np.int64),  # the copies that removals have taken, for `removals`
    ]
)
_MEMBER = np.dtype(
    [
        ("newest", np.int32),  # of its patches
        ("is_uncovered", np.bool_),  # a removal takes one of its latest, so an older may count
        ("is_read", np.bool_),
        ("is_unlisted", np.bool_),  # no hub has been told of its arcs
    ],
    align=True,
)
_TALLY = np.dtype(
    [
        ("patches", np.int64),
        ("cells_left", np.int64),  # that may still be read
        ("unlisted", np.int64),  # members
        ("reads_a_hub", np.bool_),
        ("are_all_linked", np.bool_),  # every unlisted member is a hub, and so is in the links
    ],
    align=True,
)


class Overlay(NamedTuple):
    """One thread fills it, and then any number may read it."""

    ids: Numbering
    numbers: Int64s  # of each of `ids`
    vertices: Numbering  # the members
    members: NDArray[Any]
    suspect_from: Int64s  # [members, levels]
    flooded_from: Int64s  # [levels]
    unlisted_from: Int64s  # [levels]: when the first unlisted member becomes suspect
    patches: NDArray[Any]
    tally: NDArray[Any]  # [1]
    most_cells: int


def empty_overlay(depth: int, ids: int, spare: int) -> Overlay:
    """For events and reads that name so many ids, and `spare` members and patches more."""
    room = ids + spare
    return Overlay(
        empty_numbering(ids),
        np.zeros(ids, np.int64),
        empty_numbering(room),
        sparse_zeros(room, _MEMBER),
        sparse_zeros((room, depth + 1), np.int64),
        np.zeros(depth + 1, np.int64),
        np.zeros(depth + 1, np.int64),
        sparse_zeros(room, _PATCH),
        np.zeros(1, _TALLY),
        8 * spare,
    )


@inline
def head_of(lists: Adjacency, vertex: int) -> int:
    """That of its list, which is empty if the base lacks the vertex."""
    return lists.heads[np.uint64(vertex)] if vertex < len(lists.heads) else 0


@inline
def id_of(base: BaseGraph, overlay: Overlay, vertex: int) -> int:
    """Whether or not the base has the vertex."""
    beyond = vertex - len(base.stored.heads)
    return int(overlay.ids.keys[beyond] if beyond >= 0 else base.table.ids[vertex])


@inline
def reverse_of(entry: int, receiver: int) -> int:
    """The same edge's entry in the list of its other end."""
    return receiver << NUMBER_SHIFT | entry & (1 << NUMBER_SHIFT) - 1 ^ OTHER_SIDE


@inline
def entry_in_dst(src: int, dst: int, kind: int) -> int:
    """For one copy of an edge."""
    return src << NUMBER_SHIFT | ((src == dst) << LOOP_SHIFT | kind << 1) << COPY_BITS | 1


@inline
def newest_patch(overlay: Overlay, vertex: int) -> int:
    """The start of its chain, or `ABSENT`."""
    member = find(overlay.vertices, vertex)
    return ABSENT if member == ABSENT else overlay.members[member].newest + 0


@inline
def may_read(overlay: Overlay, cells: int) -> bool:
    """Whether there is room for a member and a patch for each. If so, they count as read."""
    tally = overlay.tally[0]
    room = min(room_in(overlay.vertices), len(overlay.patches) - tally.patches, tally.cells_left)
    tally.cells_left -= cells * (cells <= room)
    return cells <= room


@kernel
def _enrol(overlay: Overlay, vertex: int) -> int:
    member, is_new = insert(overlay.vertices, vertex)
    if is_new:
        new = overlay.members[member]
        new.newest, new.is_read, new.is_unlisted = ABSENT, False, False
        new.is_uncovered = False
        for level in range(len(overlay.flooded_from)):
            overlay.suspect_from[member, level] = NEVER
    return member


@inline
def _lower(moments: Int64s, first_level: int, moment: int) -> None:
    for level in range(first_level, len(moments)):
        moments[level] = min(moments[level], moment)


@kernel
def add_patch(
    overlay: Overlay, vertex: int, role: int, entry: int, attributes: int, first: int, stop: int
) -> None:
    """There must be room."""
    member, tally = _enrol(overlay, vertex), overlay.tally[0]
    patch = overlay.patches[tally.patches]
    patch.role, patch.entry, patch.attributes, patch.taken = role, entry, attributes, 0
    patch.first, patch.stop, patch.older = first, stop, overlay.members[member].newest
    overlay.members[member].newest = tally.patches
    tally.patches += 1
    if role != LISTED and first < stop:
        _lower(overlay.suspect_from[member], 0 if role == FEATURES else 1, first)


@kernel
def _number(base: BaseGraph, overlay: Overlay, ids: Int64s) -> None:
    """Each id is looked up only once, since a window may be giving it a number meanwhile."""
    overlay.ids.size[0], beyond = 0, len(base.stored.heads)
    for i in range(len(ids)):
        ids[i] = insert(overlay.ids, ids[i])[0]
    count = overlay.ids.size[0]
    look_up(base.table, overlay.ids.keys[:count], overlay.numbers[:count])
    for i in range(len(ids)):
        number = overlay.numbers[ids[i]]
        ids[i] = number if 0 < number < beyond else beyond + ids[i]


@kernel
def add_events(
    base: BaseGraph, overlay: Overlay, events: NDArray[Any], payloads: Float32s, ids: Int64s
) -> None:
    """Begin anew, with the events' edges and features. `removals` adds what they take away.

    `ids` are the events' sources, their destinations, and those that are read. They become numbers.
    """
    tally, count = overlay.tally[0], len(events)
    tally.patches = tally.unlisted = overlay.vertices.size[0] = 0
    tally.cells_left, tally.reads_a_hub, tally.are_all_linked = overlay.most_cells, False, True
    _number(base, overlay, ids)
    for vertex in ids[2 * count :]:
        if is_hashed(head_of(base.lists, vertex)):
            overlay.members[_enrol(overlay, vertex)].is_read = tally.reads_a_hub = True
    for i in range(count):
        event, src, dst = events[i], ids[i], ids[count + i]
        if event.op == Op.ADD_EDGE:
            entry, payload = entry_in_dst(src, dst, event.kind), address_of(payloads, i)
            add_patch(overlay, dst, ADDED, entry, payload, event.first, event.stop)
            add_patch(overlay, src, ADDED, reverse_of(entry, dst), payload, event.first, event.stop)
        elif event.op == Op.SET_FEATURES:
            add_patch(overlay, src, FEATURES, event.row, 0, event.first, NEVER)


@kernel
def spread(base: BaseGraph, overlay: Overlay) -> None:
    """Once all patches are in: find the suspect rows, and tell hubs of their arcs from those."""
    depth = len(overlay.flooded_from) - 1
    for level in range(depth + 1):
        overlay.flooded_from[level] = overlay.unlisted_from[level] = NEVER
    for level in range(1, depth):
        for member in range(overlay.vertices.size[0]):
            moment = overlay.suspect_from[member, level - 1]
            if moment < overlay.flooded_from[level]:
                _suspect_neighbours(base, overlay, overlay.vertices.keys[member], level, moment)
    for member in range(overlay.vertices.size[0]):
        if overlay.suspect_from[member, depth - 1] < NEVER:
            _tell_hubs(base, overlay, member)


@inline
def _suspect_neighbours(
    base: BaseGraph, overlay: Overlay, vertex: int, level: int, moment: int
) -> None:
    head = head_of(base.stored, vertex)
    is_in_reach = (base.is_quiet or not is_hashed(head)) and length_of(head) <= LONGEST_SPREAD
    if not (is_in_reach and may_read(overlay, length_of(head))):
        _lower(overlay.flooded_from, level, moment)
        return
    for index in range(count_blocks(base.stored, head)):
        block = block_at(base.stored, head, index)
        for cell in range(length_of(block)):
            member = _enrol(overlay, entry_at(base.stored, block, cell) >> NUMBER_SHIFT)
            _lower(overlay.suspect_from[member], level, moment)


@inline
def _tell_hubs(base: BaseGraph, overlay: Overlay, member: int) -> None:
    """If only its last hidden row is suspect, it matters only to the hubs that are read."""
    vertex, moments = overlay.vertices.keys[member], overlay.suspect_from[member]
    head, tally = head_of(base.stored, vertex), overlay.tally[0]
    concerns_all = len(moments) > 2 and moments[len(moments) - 3] < NEVER
    if not (concerns_all or tally.reads_a_hub):
        return
    if is_hashed(head) or not may_read(overlay, length_of(head)):
        overlay.members[member].is_unlisted = True
        tally.unlisted += 1
        tally.are_all_linked &= is_hashed(head)
        for level in range(len(moments)):
            _lower(overlay.unlisted_from, level, moments[level])
        return
    for cell in range(length_of(head)):
        entry = entry_at(base.stored, head, cell)
        hub = entry >> NUMBER_SHIFT
        if concerns_all:
            is_due = is_hashed(head_of(base.lists, hub))
        else:
            other = find(overlay.vertices, hub)
            is_due = other != ABSENT and overlay.members[other].is_read
        if is_due:
            payload = attributes_at(base.stored, head, cell)
            add_patch(overlay, hub, LISTED, reverse_of(entry, vertex), payload, moments[-1], NEVER)
