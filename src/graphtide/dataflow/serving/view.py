"""The last layer at one position, and the kernel that reads embeddings from it.

Hubs and cached vertices have a *kept* row: their embedding, or the aggregates that it is computed
from. Any other vertex is *folded* from its neighbours' published rows. What a read has computed is
remembered in a memo, so that it is computed once in each window at most.

A view never changes, so a remembered row is the very row that a fold would give. Each is stamped
with its view's edition, so publishing forgets them all at no cost. The first vertex to take a slot
keeps it for the edition. So a row with a current stamp never changes, and threads need no lock.
An embedding whose kept row has not been written since is stamped anew, and not computed again.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators.aggregators.messages import prefetch_wide, touch_row
from graphtide.dataflow.operators.cache import CachedRows
from graphtide.dataflow.operators.cache_candidates import nominate
from graphtide.dataflow.operators.hub_outputs import (
    HubRows,
    prefetch_version,
    published_row,
    published_version,
)
from graphtide.dataflow.operators.scan import LayerInputs, Scratch, compute_group, stage_own
from graphtide.graph.buckets import IdTable, look_up
from graphtide.graph.rows import Versions, has_undo, published_address
from graphtide.kernels.atomics import compare_and_swap, fence
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    LANES,
    address_of,
    aligned_zeros,
    convert,
    copy_row,
    load,
    load_at,
    prefetch,
    prefetch_row,
    store,
)
from graphtide.kernels.threads import Work, claims
from graphtide.model.cost import updates_on_reading
from graphtide.model.update import GROUP, run_update, type_of
from graphtide.model.weights import Weights
from graphtide.protocol.arrays import Float32s, Int32s, Int64s

MEMO_BYTES = 8 << 20  # for each core
LAST_EDITION = 2**31 - 1

_EDITION_SHIFT = 32
_VERTEX_MASK = (1 << _EDITION_SHIFT) - 1
_READ_AT_ONCE = 4 * GROUP  # so many fit in any inbox
_ROWS_AHEAD = 4


class View(NamedTuple):
    """The index and the slots go on changing, in ways that `fold` sees through."""

    edition: int  # counts views from 1: a repair publishes the same position again
    table: IdTable
    inputs: LayerInputs
    slots: Int32s  # by vertex
    hubs: HubRows
    cached: CachedRows
    blanks: Float32s  # by type: the embedding of an id that is not known


class Memo(NamedTuple):
    """Embeddings that reads computed, each in the slot that its vertex's number gives."""

    stamps: Int64s  # the edition and the vertex, or the edition alone while the row is written
    rows: Float32s
    versions: Int64s  # of the aggregates that each row was computed from, or 0; if any are kept


class _Part(NamedTuple):
    """Some ids of a read. A vertex becomes -1 once its embedding is set."""

    ids: Int64s
    vertices: Int64s
    embeddings: Float32s


def empty_memo(last: Weights, size_bytes: int) -> Memo:
    """A memo for the outputs of this layer."""
    slots = 1 << max(0, (size_bytes // (4 * last.output_width)).bit_length() - 1)
    rows = aligned_zeros((slots, last.output_width), np.float32)
    versions = np.zeros(slots * updates_on_reading(last), np.int64)
    return Memo(np.zeros(slots, np.int64), rows, versions)


@inline
def _stamp(view: View, vertex: int) -> int:
    return view.edition << _EDITION_SHIFT | vertex + 1


@inline
def _place(memo: Memo, vertex: int) -> int:
    return vertex & len(memo.stamps) - 1


@inline
def _is_remembered(view: View, memo: Memo, vertex: int, version: int) -> bool:
    """If so, it stays in its place. `version` is that of its kept row, or 0."""
    place, wanted = _place(memo, vertex), _stamp(view, vertex)
    stamp = memo.stamps[place]
    fence()
    if stamp == wanted or version == 0:
        return stamp == wanted  # type: ignore[no-any-return]
    is_the_same = stamp & _VERTEX_MASK == vertex + 1 and memo.versions[place] == version
    return is_the_same and compare_and_swap(memo.stamps, place, stamp, wanted)  # type: ignore[no-any-return]


@inline
def _remember(view: View, memo: Memo, vertex: int, version: int, rows: Float32s, row: int) -> None:
    place, taken = _place(memo, vertex), view.edition << _EDITION_SHIFT
    stamp = memo.stamps[place]
    if stamp < taken and compare_and_swap(memo.stamps, place, stamp, taken):
        copy_row(rows, row, memo.rows, place)
        if len(memo.versions):
            memo.versions[place] = version
        fence()
        memo.stamps[place] = _stamp(view, vertex)


@inline
def _find_cached(cached: CachedRows, vertices: Int64s, rows: Int64s) -> None:
    """Set the kept row of each vertex, or 0. It counts as a use."""
    look_up(cached.table, vertices, rows)
    for slot in rows:
        prefetch_version(cached.outputs, slot)
        prefetch(cached.debts, slot)
    for i, slot in enumerate(rows):
        rows[i] = published_row(cached.outputs, slot, vertices[i])
        prefetch(cached.outputs.rows, rows[i] * cached.outputs.rows.shape[1])
        if slot < len(cached.debts) and cached.debts[slot]:
            cached.debts[slot] = 0


@inline
def _find_hubs(view: View, memo: Memo, vertices: Int64s, rows: Int64s) -> None:
    """Likewise. Each fetch needs the one before, so each has a pass over all."""
    for vertex in vertices:
        prefetch(view.slots, max(0, vertex))
        prefetch(memo.stamps, _place(memo, vertex))
    for vertex in vertices:
        prefetch_version(view.hubs, view.slots[np.uint64(max(0, vertex))])
    for i, vertex in enumerate(vertices):
        rows[i] = published_row(view.hubs, view.slots[np.uint64(max(0, vertex))], vertex)
        prefetch(view.hubs.rows, rows[i] * view.hubs.rows.shape[1])
        prefetch(view.inputs.lists.heads, 0 if rows[i] else max(0, vertex))


@inline
def _copy_kept(kept: HubRows, rows: Int64s, part: _Part, due: Int64s) -> None:
    """Answer those that have a row, which is their embedding."""
    count = 0
    for i, row in enumerate(rows):
        due[np.uint64(count)] = i
        count += row != 0
    for i in due[: count * (kept.rows.shape[1] > LANES)]:
        prefetch_row(kept.rows, rows[i])
    for i in due[:count]:
        for column in range(0, kept.rows.shape[1], LANES):
            lanes = convert(load(kept.rows, rows[i], column), np.float32)
            store(part.embeddings, i, column, lanes)
        part.vertices[i] = -1


@inline
def _stage_kept(
    inputs: LayerInputs, aggregates: int, vertex: int, scratch: Scratch, member: int
) -> None:
    """From the address of its aggregates, and its own row as it was published."""
    (aggregation, update, _), staged = inputs.weights, scratch.group.staged
    for column in range(0, update.own_column, LANES):
        store(staged, member, column, load_at(aggregates, column, 0.0))
    read, own = 0, _own_address(inputs.versions, vertex)
    while own != read:
        fence()
        stage_own(aggregation, update, own, staged, member)
        fence()
        read, own = own, _own_address(inputs.versions, vertex)


@inline
def _own_address(versions: Versions, vertex: int) -> int:
    if has_undo(versions):
        return published_address(versions, vertex)
    return address_of(versions.rows, vertex)


@inline
def _update_kept(
    view: View, memo: Memo, kept: HubRows, rows: Int64s, part: _Part, scratch: Scratch
) -> None:
    """Answer those that have a row, which is their aggregates, unless the memo can."""
    (ids, vertices, embeddings), inputs = part, view.inputs
    due, count = scratch.inbox.rows, 0
    for i, row in enumerate(rows):
        prefetch(memo.stamps, _place(memo, vertices[i]))
        prefetch(memo.versions, _place(memo, vertices[i]) * (row != 0))
    for i, row in enumerate(rows):
        if row and not _is_remembered(view, memo, vertices[i], published_version(kept, row)):
            prefetch(inputs.versions.slots, vertices[i])
            due[count], count = i, count + 1
    for first in range(0, count, GROUP):
        group = due[first : min(first + GROUP, count)]
        for i in group:
            touch_row(kept.rows, rows[i])
            touch_row(inputs.versions.rows, vertices[i])
        for member in range(-_ROWS_AHEAD, len(group)):
            if member + _ROWS_AHEAD < len(group):
                prefetch_wide(kept.rows, rows[group[member + _ROWS_AHEAD]])
                prefetch_wide(inputs.versions.rows, vertices[group[member + _ROWS_AHEAD]])
            if member >= 0:
                i = group[member]
                scratch.group.types[member] = type_of(inputs.weights.update, ids[i])
                _stage_kept(inputs, address_of(kept.rows, rows[i]), vertices[i], scratch, member)
        run_update(inputs.weights.update, scratch.group, len(group), scratch.outputs)
        for i in group:
            touch_row(memo.rows, _place(memo, vertices[i]))
        for member, i in enumerate(group):
            prefetch_wide(memo.rows, _place(memo, vertices[group[min(member + 2, len(group) - 1)]]))
            version = published_version(kept, rows[i])
            _remember(view, memo, vertices[i], version, scratch.outputs, member)
            copy_row(scratch.outputs, member, embeddings, i)
            vertices[i] = -1


@inline
def _fold_others(view: View, memo: Memo, part: _Part, scratch: Scratch) -> None:
    """Answer the rest, from the memo or from their lists."""
    (ids, vertices, embeddings), i = part, 0
    for vertex in vertices:
        is_there = memo.stamps[_place(memo, vertex)] == _stamp(view, vertex)
        prefetch_row(memo.rows, _place(memo, vertex) * is_there)
    while i < len(ids):
        first, count = i, 0
        while i < len(ids) and count < GROUP:
            vertex, vertex_type = vertices[i], type_of(view.inputs.weights.update, ids[i])
            if vertex == 0:
                copy_row(view.blanks, vertex_type, embeddings, i)
                vertices[i] = -1
            elif vertex > 0 and _is_remembered(view, memo, vertex, 0):
                copy_row(memo.rows, _place(memo, vertex), embeddings, i)
                vertices[i] = -1
            elif vertex > 0:
                scratch.vertices[count], scratch.group.types[count] = vertex, vertex_type
                prefetch(memo.rows, _place(memo, vertex) * memo.rows.shape[1])
                count += 1
            i += 1
        compute_group(view.inputs, count, scratch, True)
        member = 0
        for at in range(first, i):
            if vertices[at] >= 0:
                copy_row(scratch.outputs, member, embeddings, at)
                _remember(view, memo, vertices[at], 0, scratch.outputs, member)
                member += 1
        nominate(view.cached.nominees, view.inputs.lists, scratch.vertices[:count], view.edition)


@kernel
def _answer_kept(
    view: View, memo: Memo, kept: HubRows, rows: Int64s, part: _Part, scratch: Scratch
) -> None:
    if kept.are_aggregates:
        _update_kept(view, memo, kept, rows, part, scratch)
    else:
        _copy_kept(kept, rows, part, scratch.inbox.rows)


@kernel
def fold(
    work: Work,
    view: View,
    memo: Memo,
    ids: Int64s,
    vertices: Int64s,
    scratch: Scratch,
    embeddings: Float32s,
) -> None:
    """Set the embedding of each id. `vertices` is working space, as long as `ids`."""
    for some in claims(work):
        for first in range(some.start, some.stop, _READ_AT_ONCE):
            stop = min(first + _READ_AT_ONCE, some.stop)
            part = _Part(ids[first:stop], vertices[first:stop], embeddings[first:stop])
            look_up(view.table, part.ids, part.vertices)
            for i in range(first, stop):
                if vertices[i] >= len(view.inputs.lists.heads):  # numbered since it was published
                    vertices[i] = 0
            rows = scratch.inbox.entries[: stop - first]
            if len(view.cached.outputs.versions):
                _find_cached(view.cached, part.vertices, rows)
                _answer_kept(view, memo, view.cached.outputs, rows, part, scratch)
            _find_hubs(view, memo, part.vertices, rows)
            _answer_kept(view, memo, view.hubs, rows, part, scratch)
            _fold_others(view, memo, part, scratch)
