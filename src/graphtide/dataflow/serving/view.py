"""The last layer at one position, and the kernel that reads embeddings from it.

The embeddings of hubs and cached vertices are ready. Any other is *folded* from its neighbours'
published rows, and then remembered in a memo, so that it is folded once in each window at most.

A view never changes, so a remembered row is the very row that a fold would give. Each is stamped
with its view's edition, so publishing forgets them all at no cost. The first vertex to take a slot
keeps it for the edition. So a row with a current stamp never changes, and threads need no lock.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators.cache import CachedRows
from graphtide.dataflow.operators.cache_candidates import nominate
from graphtide.dataflow.operators.hub_outputs import HubRows, prefetch_version, published_row
from graphtide.dataflow.operators.scan import LayerInputs, Scratch, compute_group
from graphtide.graph.buckets import IdTable, look_up
from graphtide.kernels.atomics import compare_and_swap, fence
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import aligned_zeros, copy_row, prefetch, prefetch_row
from graphtide.kernels.threads import Work, claims
from graphtide.model.update import GROUP, type_of
from graphtide.protocol.arrays import Float32s, Int32s, Int64s

MEMO_BYTES = 8 << 20  # for each core
LAST_EDITION = 2**31 - 1

_EDITION_SHIFT = 32
_RECALLED_AT_ONCE = 4 * GROUP  # so many fit in any inbox


class View(NamedTuple):
    """The index and the slots go on changing, in ways that `_recall` and `fold` see through."""

    edition: int  # counts views from 1: a repair publishes the same position again
    table: IdTable
    inputs: LayerInputs
    slots: Int32s  # by vertex
    hubs: HubRows
    cached: CachedRows
    blanks: Float32s  # by type: the embedding of an id that is not known


class Memo(NamedTuple):
    """Embeddings that were folded, each in the slot that its vertex's number gives."""

    stamps: Int64s  # the edition and the vertex, or the edition alone while the row is written
    rows: Float32s


def empty_memo(width: int, size_bytes: int) -> Memo:
    """A memo for rows of `width`, which is a whole number of lanes."""
    slots = 1 << max(0, (size_bytes // (4 * width)).bit_length() - 1)
    return Memo(np.zeros(slots, np.int64), aligned_zeros((slots, width), np.float32))


@inline
def _stamp(view: View, vertex: int) -> int:
    return view.edition << _EDITION_SHIFT | vertex + 1


@inline
def _recall_cached(
    cached: CachedRows, vertices: Int64s, some: range, space: Int64s, embeddings: Float32s
) -> None:
    """Set the embeddings of those vertices that are cached, and replace their numbers by -1."""
    if len(cached.outputs.versions) == 0:
        return
    found, debts = space[: len(some)], cached.debts
    look_up(cached.table, vertices[some.start : some.stop], found)
    for slot in found:
        prefetch_version(cached.outputs, slot)
        prefetch(debts, slot)
    for i, slot in enumerate(found):
        found[i] = published_row(cached.outputs, slot, vertices[some.start + i])
        prefetch_row(cached.outputs.rows, found[i])
        if slot < len(debts) and debts[slot]:
            debts[slot] = 0
    for i, row in enumerate(found):
        copy_row(cached.outputs.rows, row, embeddings, some.start + i)
        vertices[some.start + i] |= -np.int64(row != 0)


@inline
def _prefetch_ready(view: View, memo: Memo, vertices: Int64s) -> None:
    """What `_recall` reads. Each fetch needs the one before, so each has a pass over all."""
    for vertex in vertices:
        prefetch(view.slots, max(0, vertex))
        prefetch(memo.stamps, vertex & len(memo.stamps) - 1)
    for vertex in vertices:
        prefetch_version(view.hubs, view.slots[np.uint64(max(0, vertex))])
    for vertex in vertices:
        row = published_row(view.hubs, view.slots[np.uint64(max(0, vertex))], vertex)
        prefetch_row(view.hubs.rows, row)
        prefetch_row(memo.rows, 0 if row else vertex & len(memo.stamps) - 1)
        prefetch(view.inputs.lists.heads, 0 if row else max(0, vertex))


@inline
def _recall(view: View, memo: Memo, vertex: int, embeddings: Float32s, i: int) -> bool:
    """Set `embeddings[i]` if the vertex's is ready, and say whether it was."""
    row = published_row(view.hubs, view.slots[vertex], vertex)
    if row:
        copy_row(view.hubs.rows, row, embeddings, i)
        return True
    place = vertex & len(memo.stamps) - 1
    if memo.stamps[place] != _stamp(view, vertex):
        return False
    fence()
    copy_row(memo.rows, place, embeddings, i)
    return True


@inline
def _remember(view: View, memo: Memo, vertex: int, rows: Float32s, row: int) -> None:
    place, taken = vertex & len(memo.stamps) - 1, view.edition << _EDITION_SHIFT
    stamp = memo.stamps[place]
    if stamp < taken and compare_and_swap(memo.stamps, place, stamp, taken):
        copy_row(rows, row, memo.rows, place)
        fence()
        memo.stamps[place] = _stamp(view, vertex)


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
        look_up(view.table, ids[some.start : some.stop], vertices[some.start : some.stop])
        for i in some:
            if vertices[i] >= len(view.inputs.lists.heads):  # numbered since it was published
                vertices[i] = 0
        for first in range(some.start, some.stop, _RECALLED_AT_ONCE):
            part = range(first, min(first + _RECALLED_AT_ONCE, some.stop))
            _recall_cached(view.cached, vertices, part, scratch.inbox.entries, embeddings)
        _prefetch_ready(view, memo, vertices[some.start : some.stop])
        i = some.start
        while i < some.stop:
            first, count = i, 0
            while i < some.stop and count < GROUP:
                vertex_type = type_of(view.inputs.weights.update, ids[i])
                if vertices[i] == 0:
                    copy_row(view.blanks, vertex_type, embeddings, i)
                if vertices[i] <= 0 or _recall(view, memo, vertices[i], embeddings, i):
                    vertices[i] = -1
                else:
                    scratch.vertices[count], scratch.group.types[count] = vertices[i], vertex_type
                    count += 1
                i += 1
            compute_group(view.inputs, count, scratch, True)
            member = 0
            for at in range(first, i):
                if vertices[at] >= 0:
                    copy_row(scratch.outputs, member, embeddings, at)
                    _remember(view, memo, vertices[at], scratch.outputs, member)
                    member += 1
            nominate(
                view.cached.nominees, view.inputs.lists, scratch.vertices[:count], view.edition
            )
