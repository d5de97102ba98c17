"""Backwards from the vertices that are read: which rows have to be computed, and from what.

A *node* is one suspect row at one moment. Its *terms* are the arcs that it aggregates, each with
its sender's published row, or with that of another node. A short list gives a term for every arc. A
hub starts from its kept totals, and has terms only for what differs: *retractions*, and their
replacements. So an edge to a giant costs no more than any other.

A hub is scanned only where the dataflow would scan it too: if most of its neighbours' rows may have
changed, if attention has a new query, or if a maximum has been lost.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.operators.aggregators.messages import tag_of
from graphtide.dataflow.overlays.numbering import (
    ABSENT,
    Numbering,
    empty_numbering,
    find,
    insert,
)
from graphtide.dataflow.overlays.overlay import (
    ADDED,
    FEATURES,
    LISTED,
    REMOVED,
    Overlay,
    head_of,
    id_of,
    newest_patch,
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
from graphtide.graph.adjacency.entries import COPY_BITS, MAX_COPIES, NUMBER_SHIFT
from graphtide.graph.adjacency.ranking import TIME_WORDS, Rank, compare
from graphtide.graph.number_sets import is_member
from graphtide.graph.retention.times import time_in_payload
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import number_at
from graphtide.model.latest import LatestLimits
from graphtide.protocol.arrays import Bools, Int32s, Int64s
from graphtide.protocol.schema import TYPE_SHIFT

PUBLISHED = -1  # in place of a computed row
NEEDS_ROOM, NEEDS_QUIET = -2, -3  # why a read has no row

_NODE = np.dtype(
    [
        ("vertex", np.int64),
        ("moment", np.int64),
        ("level", np.int32),
        ("type", np.int32),
        ("row", np.int32),  # among the computed ones of its level
        ("own", np.int32),  # its row in the level below
        ("slot", np.int32),  # of the totals that it starts from, or 0
        ("first", np.int32),  # of its terms
        ("stop", np.int32),
        ("is_lost", np.bool_),  # evaluation has found that it needs a scan
    ],
    align=True,
)
_TERM = np.dtype(
    [("entry", np.int64), ("attributes", np.int64), ("row", np.int32), ("retracts", np.bool_)],
    align=True,
)
_TALLY = np.dtype([(name, np.int64) for name in ("nodes", "terms", "cells_left", "trouble")])
_CELLS_FOR_A_TERM = 4  # that may be read in search of terms


class OverlayPlan(NamedTuple):
    """One thread's."""

    known: Numbering  # the nodes of the present moment, which are the last of `nodes`
    nodes: NDArray[Any]
    terms: NDArray[Any]
    heap: Int32s  # of terms
    excess: Int64s  # copies beyond the latest, by group
    rows: Int64s  # how many each level has
    tally: NDArray[Any]  # [1]
    attends: Bools  # by layer
    types: int


class Reads(NamedTuple):
    """Vertices, each at a moment. Those of one moment are together."""

    vertices: Int64s
    moments: Int64s
    rows: Int64s  # of the last level, or why there is none
    scanned: Int64s = np.zeros(0, np.int64)  # the hubs whose totals must not be used, in order


def empty_plan(attends: Bools, types: int, groups: int, nodes: int, terms: int) -> OverlayPlan:
    """With room for so many."""
    return OverlayPlan(
        empty_numbering(nodes),
        sparse_zeros(nodes, _NODE),
        sparse_zeros(terms, _TERM),
        sparse_zeros(terms, np.int32),
        np.zeros(groups, np.int64),
        np.zeros(len(attends) + 1, np.int64),
        np.zeros(1, _TALLY),
        attends,
        types,
    )


class _Task(NamedTuple):
    """Planning one node, whose inputs are of this level."""

    vertex: int
    level: int
    moment: int


@kernel
def plan_reads(
    base: BaseGraph, limits: LatestLimits | None, overlay: Overlay, plan: OverlayPlan, reads: Reads
) -> int:
    """Plan the first reads, as many as there is room for, and say how many: at least one."""
    tally = plan.tally[0]
    tally.nodes, tally.terms, tally.cells_left = 0, 0, _CELLS_FOR_A_TERM * len(plan.terms)
    for level in range(len(plan.rows)):
        plan.rows[level] = 0
    for i in range(len(reads.vertices)):
        if i == 0 or tally.trouble or reads.moments[i] != reads.moments[i - 1]:
            plan.known.size[0] = tally.trouble = 0
        nodes, terms, planned = tally.nodes, tally.terms, tally.nodes
        task = _Task(reads.vertices[i], len(plan.attends), reads.moments[i])
        reads.rows[i] = _node_for(base, overlay, plan, task)
        while planned < tally.nodes and not tally.trouble:
            _plan_node(base, limits, overlay, plan, planned, reads.scanned)
            planned += 1
        if tally.trouble:
            for node in plan.nodes[nodes : tally.nodes]:
                plan.rows[node.level] -= 1
            tally.nodes, tally.terms, reads.rows[i] = nodes, terms, tally.trouble
            if tally.trouble == NEEDS_ROOM:
                return max(1, i)
    return len(reads.vertices)


@inline
def _type_of(base: BaseGraph, overlay: Overlay, plan: OverlayPlan, vertex: int) -> int:
    if plan.types == 1:
        return 0
    return min(id_of(base, overlay, vertex) >> TYPE_SHIFT, plan.types - 1)


@kernel
def _node_for(base: BaseGraph, overlay: Overlay, plan: OverlayPlan, task: _Task) -> int:
    """The row that will be computed."""
    tally = plan.tally[0]
    if tally.nodes == len(plan.nodes):
        tally.trouble = NEEDS_ROOM
        return PUBLISHED
    first = tally.nodes - plan.known.size[0]
    number, is_new = insert(plan.known, task.level << NUMBER_SHIFT | task.vertex)
    node = plan.nodes[first + number]
    if is_new:
        node.vertex, node.level, node.moment = task
        node.type, node.row = _type_of(base, overlay, plan, task.vertex), plan.rows[task.level]
        plan.rows[task.level] += 1
        tally.nodes += 1
    return node.row + 0  # type: ignore[no-any-return]


@inline
def _is_suspect(overlay: Overlay, member: int, task: _Task) -> bool:
    return member != ABSENT and overlay.suspect_from[member, task.level] <= task.moment


@inline
def _holds(patch: Any, role: int, moment: int) -> bool:
    return (patch.role == role) & (patch.first <= moment) & (moment < patch.stop)  # type: ignore[no-any-return]


@inline
def _newest_of(overlay: Overlay, vertex: int, role: int, moment: int) -> int:
    at = newest_patch(overlay, vertex)
    while at != ABSENT and not _holds(overlay.patches[at], role, moment):
        at = overlay.patches[at].older
    return at


@inline
def _row_of(base: BaseGraph, overlay: Overlay, plan: OverlayPlan, vertex: int, task: _Task) -> int:
    """Where the task finds this vertex's row. The first rows of level 0 are the types' blanks."""
    is_suspect = _is_suspect(overlay, find(overlay.vertices, vertex), task)
    is_new = vertex >= len(base.stored.heads)
    if not (is_suspect or is_new or overlay.flooded_from[task.level] <= task.moment):
        return PUBLISHED
    if task.level:
        return _node_for(base, overlay, plan, _Task(vertex, task.level, task.moment))
    if is_suspect:
        return overlay.patches[_newest_of(overlay, vertex, FEATURES, task.moment)].entry  # type: ignore[no-any-return]
    return _type_of(base, overlay, plan, vertex)


@inline
def _plan_node(
    base: BaseGraph,
    limits: LatestLimits | None,
    overlay: Overlay,
    plan: OverlayPlan,
    at: int,
    scanned: Int64s,
) -> None:
    node, tally = plan.nodes[at], plan.tally[0]
    task = _Task(node.vertex, node.level - 1, node.moment)
    node.own, node.first = _row_of(base, overlay, plan, task.vertex, task), tally.terms
    is_scanned = _is_uncovered(limits, overlay, task.vertex)
    node.slot, node.is_lost, lists = 0, False, base.stored if is_scanned else base.lists
    if is_hashed(head_of(lists, task.vertex)):
        place = int(np.searchsorted(scanned, task.vertex))
        is_scanned |= place < len(scanned) and scanned[place] == task.vertex
        is_scanned |= overlay.flooded_from[task.level] <= task.moment
        if not (is_scanned or (plan.attends[task.level] and node.own != PUBLISHED)):
            node.slot = base.slots[task.vertex]
            if not 0 < node.slot < len(base.hubs) or base.hubs[node.slot] != task.vertex:
                tally.trouble = NEEDS_QUIET
                return
    if node.slot:
        _retract_suspects(base, limits, overlay, plan, task)
    else:
        _append_list(base, plan, lists, task.vertex)
    _apply_patches(base, limits, overlay, plan, node, task.moment)
    _keep_latest(base, limits, overlay, plan, node.first + 0)
    node.stop = tally.terms
    for term in plan.terms[node.first : node.stop]:
        if term.entry & MAX_COPIES and not term.retracts:
            term.row = _row_of(base, overlay, plan, term.entry >> NUMBER_SHIFT, task)


@inline
def _is_uncovered(limits: LatestLimits | None, overlay: Overlay, vertex: int) -> bool:
    """If so, its latest must be chosen from all its stored arcs."""
    if limits is None:
        return False
    member = find(overlay.vertices, vertex)
    return member != ABSENT and overlay.members[member].is_uncovered


@inline
def is_limited(limits: LatestLimits | None, entry: int) -> bool:
    """Whether such an arc counts only while it is among the latest."""
    if limits is None:
        return False
    return limits.group_of[tag_of(entry)] >= 0  # type: ignore[no-any-return]


@inline
def is_same_arc(lists: Adjacency, entry: int, payload: int, other: int, others: int) -> bool:
    """Given two entries, and the addresses of their payloads."""
    is_same = entry >> COPY_BITS == other >> COPY_BITS
    for word in range(lists.payload * is_same):
        is_same &= number_at(payload, word, np.uint32(0)) == number_at(others, word, np.uint32(0))
    return is_same


@inline
def _append(plan: OverlayPlan, entry: int, attributes: int, retracts: bool) -> None:
    tally = plan.tally[0]
    if tally.terms == len(plan.terms):
        tally.trouble = NEEDS_ROOM
        return
    term = plan.terms[np.uint64(tally.terms)]
    term.entry, term.attributes, term.row, term.retracts = entry, attributes, PUBLISHED, retracts
    tally.terms += 1


@inline
def _blocks_to_read(base: BaseGraph, plan: OverlayPlan, lists: Adjacency, head: int) -> int:
    """All of the list's, or none if that is trouble."""
    tally = plan.tally[0]
    tally.cells_left -= length_of(head)
    if is_hashed(head) and not base.is_quiet:
        tally.trouble = NEEDS_QUIET
    elif tally.cells_left < 0:
        tally.trouble = NEEDS_ROOM
    return 0 if tally.trouble else count_blocks(lists, head)


@kernel
def _append_list(base: BaseGraph, plan: OverlayPlan, lists: Adjacency, vertex: int) -> None:
    head = head_of(lists, vertex)
    for index in range(_blocks_to_read(base, plan, lists, head)):
        block = block_at(lists, head, index)
        for cell in range(length_of(block)):
            _append(plan, entry_at(lists, block, cell), attributes_at(lists, block, cell), False)


@inline
def _retract_suspects(
    base: BaseGraph, limits: LatestLimits | None, overlay: Overlay, plan: OverlayPlan, task: _Task
) -> None:
    """Take out of a hub's totals, and put back as terms, the arcs that may differ or drop out."""
    first, at = plan.tally[0].terms, newest_patch(overlay, task.vertex)
    if limits is not None:
        _append_list(base, plan, base.chosen, task.vertex)
    while at != ABSENT:
        patch, at = overlay.patches[at], overlay.patches[at].older
        is_due = _holds(patch, LISTED, task.moment) and not is_limited(limits, patch.entry)
        if is_due and _is_suspect(
            overlay, find(overlay.vertices, patch.entry >> NUMBER_SHIFT), task
        ):
            _append(plan, patch.entry, patch.attributes, False)
    if overlay.unlisted_from[task.level] <= task.moment:
        own = find(overlay.vertices, task.vertex)
        others = overlay.tally[0].unlisted - (own != ABSENT and overlay.members[own].is_unlisted)
        if others or is_member(base.looped, task.vertex):
            _search_for_unlisted(base, limits, overlay, plan, task)
    for term in plan.terms[first : plan.tally[0].terms]:
        _append(plan, term.entry, term.attributes, True)


@inline
def _search_for_unlisted(
    base: BaseGraph, limits: LatestLimits | None, overlay: Overlay, plan: OverlayPlan, task: _Task
) -> None:
    if not base.is_quiet:
        plan.tally[0].trouble = NEEDS_QUIET
        return
    lists, head = base.lists, base.lists.heads[task.vertex]
    if limits is None and overlay.tally[0].are_all_linked:
        lists, head = base.links, base.links.heads[base.slots[task.vertex]]
    for index in range(_blocks_to_read(base, plan, lists, head)):
        block = block_at(lists, head, index)
        for cell in range(length_of(block)):
            entry = entry_at(lists, block, cell)
            member = find(overlay.vertices, entry >> NUMBER_SHIFT)
            is_due = _is_suspect(overlay, member, task) and overlay.members[member].is_unlisted
            if is_due and not is_limited(limits, entry):
                _append(plan, entry, attributes_at(lists, block, cell), False)


@inline
def _apply_patches(
    base: BaseGraph,
    limits: LatestLimits | None,
    overlay: Overlay,
    plan: OverlayPlan,
    node: Any,
    moment: int,
) -> None:
    stored, at = plan.terms[node.first : plan.tally[0].terms], newest_patch(overlay, node.vertex)
    while at != ABSENT:
        patch, at = overlay.patches[at], overlay.patches[at].older
        if _holds(patch, ADDED, moment):
            _append(plan, patch.entry, patch.attributes, False)
        elif _holds(patch, REMOVED, moment):
            left = patch.entry
            for term in stored:
                if is_same_arc(base.stored, left, patch.attributes, term.entry, term.attributes):
                    copies = min(left & MAX_COPIES, term.entry & MAX_COPIES) * (not term.retracts)
                    left, term.entry = left - copies, term.entry - copies
            if node.slot and left & MAX_COPIES and not is_limited(limits, left):
                _append(plan, left, patch.attributes, True)


@inline
def _keep_latest(
    base: BaseGraph, limits: LatestLimits | None, overlay: Overlay, plan: OverlayPlan, first: int
) -> None:
    """Take copies from the oldest terms of each group that has too many."""
    if limits is None:
        return
    size = excess = 0
    for group in range(len(limits.most)):
        plan.excess[group] = -limits.most[group]
    for i in range(first, plan.tally[0].terms):
        entry = plan.terms[i].entry
        if is_limited(limits, entry) and not plan.terms[i].retracts:
            plan.excess[limits.group_of[tag_of(entry)]] += entry & MAX_COPIES
            plan.heap[size], size = i, size + 1
    for copies in plan.excess:
        excess += max(0, copies)
    for place in range(size // 2 if excess else 0, 0, -1):
        _sift_down(base, overlay, plan, place - 1, size)
    while excess:
        oldest, size = plan.terms[plan.heap[0]], size - 1
        group = limits.group_of[tag_of(oldest.entry)]
        copies = max(0, min(plan.excess[group], oldest.entry & MAX_COPIES))
        oldest.entry -= copies
        plan.excess[group] -= copies
        plan.heap[0], excess = plan.heap[size], excess - copies
        _sift_down(base, overlay, plan, 0, size)


@inline
def _is_older(base: BaseGraph, overlay: Overlay, one: Any, other: Any) -> bool:
    """Only a tie in time costs the cache misses of the ids."""
    words = base.stored.payload
    time, others = time_in_payload(one.attributes, words), time_in_payload(other.attributes, words)
    if time != others:
        return time < others
    first, second = _rank(base, overlay, one), _rank(base, overlay, other)
    return compare(words - TIME_WORDS, base.ties, first, second) < 0


@inline
def _rank(base: BaseGraph, overlay: Overlay, term: Any) -> Rank:
    sender = id_of(base, overlay, term.entry >> NUMBER_SHIFT)
    return Rank(0, sender, np.int64(tag_of(term.entry)), term.attributes)  # type: ignore[arg-type]


@kernel
def _sift_down(base: BaseGraph, overlay: Overlay, plan: OverlayPlan, place: int, size: int) -> None:
    heap = plan.heap
    while True:
        oldest = place
        for child in range(2 * place + 1, min(2 * place + 3, size)):
            if _is_older(base, overlay, plan.terms[heap[child]], plan.terms[heap[oldest]]):
                oldest = child
        if oldest == place:
            return
        heap[place], heap[oldest], place = heap[oldest], heap[place], oldest
