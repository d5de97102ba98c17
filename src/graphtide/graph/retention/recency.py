"""Finding the latest arcs of ranked lists, and how they differ from those that counted before.

Each block is in order, so a short list is read from its end, and a hashed one by merging its leaves
with a heap. The old arcs and the new are then compared in one pass. So choosing takes time in
proportion to k and to the number of leaves, and not to the length of the list.

The latest arcs of a short list are nearly always its *tail*. A target that shares the source's
pages then *borrows* that tail, so that those arcs are neither copied nor stored twice.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.arcs import NO_ARCS, Arcs, arc_of
from graphtide.graph.adjacency.cells import (
    WIDE,
    Adjacency,
    arc_at,
    count_blocks,
    count_segments,
    directory_of,
    entry_at,
    entry_in,
    is_borrowed,
    is_hashed,
    length_of,
    prefetch_block,
    start_of,
    stride_of,
    tail_of,
)
from graphtide.graph.adjacency.entries import COPY_BITS, MAX_COPIES, TAG_BITS, Arc, copy_attributes
from graphtide.graph.adjacency.lists import Bookkeeping, Lists, borrow, lasting_head, may_borrow
from graphtide.graph.adjacency.ranking import TIME_WORDS, Ranking, compare_arcs, time_of_arc
from graphtide.graph.adjacency.walks import EVERY_LIST
from graphtide.graph.number_sets import Members, include
from graphtide.graph.records import TAG_MASK
from graphtide.graph.retention.bars import END_OF_TIME, NO_BAR, bar_of
from graphtide.graph.retention.times import time_at
from graphtide.kernels.atomics import fetch_add
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import load_word, prefetch
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.model.latest import UNUSED
from graphtide.protocol.arrays import Float32s, Int64s

CHANGES_IN_A_SLICE = 1 << 19  # at most, for each core, unless one list has more

_LISTS_AT_ONCE = 256
_MEASURED_AT_ONCE = 1 << 12
_CELLS_FOR_A_THREAD = 1 << 14
_WRITTEN_AT_ONCE = 256  # changes, so that threads seldom meet at the counter
_AHEAD = 6
_CELLS_PREFETCHED = 24
_SPARE = 16  # rows, so that no two threads write to one cache line
_EARLIEST = -(1 << 63)
# The columns of a row, which is a cell, a change, or in a heap what is left of a block.
_KEY, _ATTRIBUTES, _COPIES, _REPORTED, _APPLIED = range(5)
_TIME, _BLOCK = _COPIES, _REPORTED
_COLUMNS = 5

_Row = tuple[int, int, int, int]


class Selection(NamedTuple):
    """Each target is to have just the latest arcs of its source."""

    sources: tuple[Lists, Int64s]
    targets: tuple[Lists, Int64s]
    most: Int64s  # [lists, groups], or one row for all
    # It gets an arc for each list and group: the oldest of those latest, if they are the most.
    cutoffs: Arcs = NO_ARCS
    bars: Int64s = np.zeros(0, np.int64)  # by target, to be set
    changed: Members = EVERY_LIST  # with `bars`: it gets the targets whose arcs change


class _SomeLists(NamedTuple):
    family: Adjacency
    numbers: Int64s


class _Task(NamedTuple):
    ranking: Ranking
    sources: _SomeLists
    targets: _SomeLists
    most: Int64s
    books: Bookkeeping  # of the targets
    is_applied: bool
    sources_lend: bool
    cutoffs: Arcs
    bars: Int64s
    changed: Members
    changes: Arcs  # with vertex 0 where one is only to be applied
    unapplied: Int64s  # the same vertices, with 0 where it needs no applying
    filled: Int64s  # [1]: how many of the changes


class _Space(NamedTuple):
    """Each thread has a row of `pending`, and two of the others: for a source and a target."""

    rows: Int64s
    heap: Int64s
    room: Int64s
    pending: Int64s  # changes


class _Side(NamedTuple):
    """For reading a source or a target, the latest arc first."""

    ranking: Ranking
    lists: Adjacency
    room: Int64s  # by group less `UNUSED`: how many more copies to take
    heap: Int64s  # of leaves
    rows: Int64s  # the arcs that the other side lacks


class _Difference(NamedTuple):
    gains: int  # rows
    losses: int
    tail: int  # how many of the source's last cells its latest are, or -1 if they are not those
    bar: int


def count_latest(
    groups: Int64s, senders: Int64s, tags: Int64s, payloads: Float32s, copies: Int64s, most: Int64s
) -> Int64s:
    """How many copies of each arc are among the latest `most[group]` of its group.

    Here a group is any set of arcs that compete. Senders are ids, and payloads end in times.
    """
    places, counted = np.arange(len(groups)), np.zeros(len(groups), np.int64)
    groups, senders, copies, most = (np.array(x, np.int64) for x in (groups, senders, copies, most))
    arcs = Arcs(groups, places << TAG_BITS | tags, copies, np.array(payloads, order="C"))
    ranking = Ranking(np.zeros(0, np.int32), senders, payloads.shape[1] - TIME_WORDS)
    _count_latest(ranking, arcs, most, np.empty((len(groups), _COLUMNS), np.int64), counted)
    return counted


def changes_to_latest(pool: Pool, selection: Selection, *, is_applied: bool) -> Iterator[Arcs]:
    """What the targets gain and lose, in slices. Each is made before it is yielded, or never."""
    (sources, of_sources), (targets, of_targets), most = selection[:3]
    if (count := len(of_sources)) == 0:
        return
    cores, payload, room = pool.cores, sources.attribute_width, np.empty(count, np.int64)
    lists = _SomeLists(sources.adjacency, of_sources), _SomeLists(targets.adjacency, of_targets)
    sizes = pool.share(count, _MEASURED_AT_ONCE, _measure, *lists, most.sum(axis=1), room)
    (longest, leaves, cells), room = np.max(sizes, axis=0).tolist(), room.cumsum(out=room)
    rows, heap = (np.empty((2 * cores, n + _SPARE, _COLUMNS), np.int64) for n in (longest, leaves))
    pending = np.empty((cores, 3 * longest + _WRITTEN_AT_ONCE + _SPARE, _COLUMNS), np.int64)
    space = _Space(rows, heap, np.zeros((2 * cores, most.shape[1] + _SPARE), np.int64), pending)
    space.room[1::2] = 1
    selection.cutoffs.copies[:] = 0
    cells = int(room[-1]) + cells * len(sizes)
    grain = min(max(1, _CELLS_FOR_A_THREAD * count // (cells + 1)), _LISTS_AT_ONCE)
    size, first = CHANGES_IN_A_SLICE * cores // sources.arc_size, 0
    while first < count:
        before = int(room[first - 1]) if first else 0
        stop = max(first + 1, int(room.searchsorted(before + size)))
        changes = Arcs.empty(int(room[stop - 1]) - before, payload)
        unapplied, filled = np.empty_like(changes.vertices), np.zeros(1, np.int64)
        ways = targets.bookkeeping, is_applied, is_applied and targets.lender is sources
        outputs = selection.cutoffs, selection.bars, selection.changed, changes, unapplied, filled
        task = _Task._make((sources.ranking(), *lists, most, *ways, *outputs))
        pool.share(stop - first, grain, _find_changes, first, task, space)
        changes, unapplied, first = changes.first(int(filled[0])), unapplied[: filled[0]], stop
        if is_applied and unapplied.any():
            targets.change(changes._replace(vertices=unapplied))
        yield changes if changes.vertices.all() else changes.select(changes.vertices != 0)


@kernel
def _measure(
    work: Work, sources: _SomeLists, targets: _SomeLists, most: Int64s, room: Int64s
) -> tuple[int, int, int]:
    """Bound each list's changes. Returns the most rows and leaves of any, and the leaves of all."""
    longest = most_leaves = all_leaves = 0
    for some in claims(work):
        for i in some:
            source, target = (
                sources.family.heads[sources.numbers[i]],
                targets.family.heads[targets.numbers[i]],
            )
            old, new = length_of(target), min(length_of(source), most[min(i, len(most) - 1)])
            leaves = 2 * max(count_segments(source), count_segments(target))
            room[i], longest = old + 2 * new, max(longest, old, new)
            most_leaves, all_leaves = max(most_leaves, leaves), all_leaves + leaves
    return longest, most_leaves, all_leaves


@inline
def _row(rows: Int64s, i: int) -> _Row:
    at = np.uint64(i)
    return rows[at, 0], rows[at, 1], rows[at, 2], rows[at, 3]


@inline
def _put(rows: Int64s, i: int, row: _Row) -> None:
    at = np.uint64(i)
    rows[at, 0], rows[at, 1], rows[at, 2], rows[at, 3] = row


@inline
def _arc_in(row: _Row) -> Arc:
    return Arc(row[_KEY], row[_ATTRIBUTES])


@inline
def _is_later(ranking: Ranking, one: _Row, other: _Row) -> bool:
    if one[_TIME] != other[_TIME] or one[_TIME] == _EARLIEST:
        return one[_TIME] > other[_TIME]
    return compare_arcs(ranking, _arc_in(one), _arc_in(other)) > 0


@inline
def _sift_down(ranking: Ranking, heap: Int64s, size: int, at: int, moving: _Row) -> None:
    """The latest is on top."""
    child = 2 * at + 1
    while child < size:
        if child + 1 < size:
            child += _is_later(ranking, _row(heap, child + 1), _row(heap, child))
        if not _is_later(ranking, _row(heap, child), moving):
            break
        _put(heap, at, _row(heap, child))
        at, child = child, 2 * child + 1
    _put(heap, at, moving)


@kernel
def _heapify(ranking: Ranking, heap: Int64s, size: int) -> None:
    for parent in range(size // 2 - 1, -1, -1):
        _sift_down(ranking, heap, size, parent, _row(heap, parent))


@kernel
def _count_latest(
    ranking: Ranking, arcs: Arcs, room: Int64s, heap: Int64s, counted: Int64s
) -> None:
    for i in range(len(heap)):
        arc = arc_of(arcs, i)
        _put(heap, i, (arc.key, arc.attributes, time_of_arc(ranking, arc), i))
    _heapify(ranking, heap, len(heap))
    for size in range(len(heap) - 1, -1, -1):
        i = heap[0, _BLOCK]
        counted[i] = min(arcs.copies[i], room[arcs.vertices[i]])
        room[arcs.vertices[i]] -= counted[i]
        _sift_down(ranking, heap, size, 0, _row(heap, size))


@inline
def _place_in_room(ranking: Ranking, key: int) -> np.uint64:
    return np.uint64(ranking.group_of[np.uint64(key & TAG_MASK)] - UNUSED)


@inline
def _rest_of(ranking: Ranking, lists: Adjacency, block: int, room: Int64s) -> _Row:
    """A leaf as a row of a heap, without those last cells whose groups are full."""
    while length_of(block):
        arc = arc_at(lists, block, length_of(block) - 1)
        if room[_place_in_room(ranking, arc.key)]:
            return arc.key, arc.attributes, time_of_arc(ranking, arc), block
        block -= 1
    return 0, 0, _EARLIEST, 0


@kernel
def _heap_of_leaves(
    ranking: Ranking, lists: Adjacency, head: int, room: Int64s, heap: Int64s
) -> int:
    """Returns its size."""
    leaves, size = lists.directories[directory_of(head) + 1 :][: count_blocks(lists, head)], 0
    for index in range(-2 * _AHEAD, len(leaves)):
        prefetch_block(
            lists, tail_of(lists, leaves[min(index + 2 * _AHEAD, len(leaves) - 1)], 1), 1
        )
        if index >= 0:
            _put(heap, size, _rest_of(ranking, lists, leaves[index], room))
            size += heap[size, _BLOCK] != 0
    _heapify(ranking, heap, size)
    return size


@kernel
def _next_leaf(
    ranking: Ranking, lists: Adjacency, top: int, room: Int64s, heap: Int64s, size: int
) -> int:
    """Given what is left of the top one. Once a group is full, all leaves skip it in one pass."""
    _sift_down(ranking, heap, size, 0, _rest_of(ranking, lists, top, room))
    if heap[0, _BLOCK] and room[_place_in_room(ranking, heap[0, _KEY])] == 0:
        for at in range(size):
            prefetch_block(lists, heap[min(at + _AHEAD, size - 1), _BLOCK], WIDE)
            _put(heap, at, _rest_of(ranking, lists, heap[at, _BLOCK], room))
        _heapify(ranking, heap, size)
    return heap[0, _BLOCK]  # type: ignore[no-any-return]


@inline
def _begin(side: _Side, head: int) -> tuple[int, int]:
    """The block that ends in a list's latest arc, and the size of its heap if it needs one."""
    if not is_hashed(head):
        return head, 0
    leaves = _heap_of_leaves(side.ranking, side.lists, head, side.room, side.heap)
    return side.heap[0, _BLOCK] * (leaves > 0), leaves


@inline
def _pop(side: _Side, block: int, leaves: int) -> tuple[Arc, int, int]:
    """The block's last arc, its copies, and the block that ends in the list's next."""
    ranking, lists, room, heap, _ = side
    cell = length_of(block) - 1
    rest = _next_leaf(ranking, lists, block - 1, room, heap, leaves) if leaves else block - 1
    return arc_at(lists, block, cell), entry_at(lists, block, cell) & MAX_COPIES, rest


@inline
def _pass_common(source: _Side, block: int, target: _Side, other: int) -> tuple[int, int]:
    """Take the last cells of two blocks while they are equal, and leave room in their groups.

    Returns how many, and their copies. Most cells go no further than this.
    """
    words, others, stride = source.lists.words, target.lists.words, stride_of(source.lists, block)
    at, to = (
        start_of(block) + length_of(block) * stride,
        start_of(other) + length_of(other) * stride,
    )
    most, cells, total = (
        min(length_of(block), length_of(other)) * ((block ^ other) & WIDE == 0),
        0,
        0,
    )
    while cells < most:
        at, to = at - stride, to - stride
        differs = load_word(words, at) ^ load_word(others, to)
        differs |= load_word(words, at + stride - 2) ^ load_word(others, to + stride - 2)
        word = 2
        while word < stride - 2:
            differs, word = (
                differs | load_word(words, at + word) ^ load_word(others, to + word),
                word + 2,
            )
        entry = entry_in(source.lists, block, at)
        group, copies = _place_in_room(source.ranking, entry >> COPY_BITS), entry & MAX_COPIES
        if differs or source.room[group] <= copies:
            break
        source.room[group] -= copies
        cells, total = cells + 1, total + copies
    return cells, total


@inline
def _bar_at(source: _Side, arc: Arc, rest: int, is_sharp: bool) -> int:
    """For the arc that fills a group. Unless it ties with the next, it need not be searched for."""
    time, following = time_of_arc(source.ranking, arc), length_of(rest) - 1
    if is_sharp and following >= 0 and time_at(source.lists, rest, following) < time:
        time -= 1
    return bar_of(time, is_sharp)


@inline
def _differ(source: _Side, head: int, target: _Side, old_head: int, left: int) -> _Difference:
    """Between the target's arcs and the source's latest, `left` of which there is room for."""
    (block, leaves), (other, old_leaves) = _begin(source, head), _begin(target, old_head)
    new = old = Arc(0, 0)
    wanted = had = gains = losses = 0  # the first two are copies of those
    kept, is_tail, bar = block, leaves == 0, NO_BAR
    while True:
        if wanted | had | leaves | old_leaves == 0 and kept == block:
            cells, copies = _pass_common(source, block, target, other)
            block, other, left, kept = block - cells, other - cells, left - copies, block - cells
        while wanted == 0 and left and length_of(block):
            new, copies, rest = _pop(source, block, leaves)
            group = _place_in_room(source.ranking, new.key)
            wanted = min(copies, source.room[group])
            if wanted:
                source.room[group], left = source.room[group] - wanted, left - wanted
                is_tail, kept = is_tail and wanted == copies and kept == block, rest
                if source.room[group] == 0 and bar == NO_BAR:
                    bar = _bar_at(source, new, rest * (wanted == copies), left == 0)
            block = rest
        if had == 0 and length_of(other):
            old, had, other = _pop(target, other, old_leaves)
        if wanted | had == 0:
            return _Difference(gains, losses, head - kept if is_tail else -1, bar)
        order = compare_arcs(source.ranking, new, old) if wanted and had else wanted - had
        if order > 0:
            _put(source.rows, gains, (new.key, new.attributes, wanted, 0))
            gains, wanted = gains + 1, 0
        elif order < 0:
            _put(target.rows, losses, (old.key, old.attributes, -had, 0))
            losses, had = losses + 1, 0
        else:
            wanted, had = max(0, wanted - had), max(0, had - wanted)


@inline
def _note(pending: Int64s, count: int, rows: Int64s, reported: int, applied: int) -> int:
    """As changes, the oldest first. Returns the new count."""
    for i in range(len(rows)):
        key, attributes, copies, _ = _row(rows, len(rows) - 1 - i)
        _put(pending, count + i, (key, attributes, copies, reported))
        pending[np.uint64(count + i), _APPLIED] = applied
    return count + len(rows)


@inline
def _write(arcs: Arcs, at: int, number: int, row: _Row) -> None:
    arcs.vertices[at], arcs.keys[at], arcs.copies[at] = number, row[_KEY], row[_COPIES]
    copy_attributes(row[_ATTRIBUTES], arcs.attributes, at)


@inline
def _write_cutoffs(task: _Task, i: int, rows: Int64s, room: Int64s) -> None:
    for at in range(len(rows)):
        place = np.int64(_place_in_room(task.ranking, rows[at, _KEY]))
        if room[place] == 0:
            _write(task.cutoffs, i * task.most.shape[1] + place + UNUSED, 0, _row(rows, at))


@inline
def _compare_lists(task: _Task, i: int, source: _Side, target: _Side, old_head: int) -> _Difference:
    most, left, is_shut = task.most[np.uint64(min(i, len(task.most) - 1))], 0, False
    for group in range(len(most)):
        source.room[np.uint64(group - UNUSED)] = most[np.uint64(group)]
        left, is_shut = left + most[np.uint64(group)], is_shut or most[np.uint64(group)] == 0
    found = _differ(source, source.lists.heads[task.sources.numbers[i]], target, old_head, left)
    gains, losses, tail, bar = found
    return _Difference(gains, losses, tail, bar_of(END_OF_TIME, left == 0) if is_shut else bar)


@kernel
def _note_all(
    task: _Task, i: int, source: _Side, target: _Side, pending: Int64s, count: int
) -> int:
    """For a list that can borrow no longer, and so is made anew."""
    gains = _compare_lists(task, i, source, target, 0).gains
    return _note(pending, count, source.rows[:gains], 0, task.targets.numbers[i])


@inline
def _choose(task: _Task, i: int, source: _Side, target: _Side, pending: Int64s, count: int) -> int:
    """For one list. Removals come first, so that it never grows beyond what it ends as."""
    targets, books, number = target.lists, task.books, task.targets.numbers[i]
    old_head = lasting_head(targets, books, number)
    gains, losses, tail, bar = _compare_lists(task, i, source, target, old_head)
    borrows = task.sources_lend and tail >= 0 and may_borrow(targets, books, number)
    is_made_anew = task.is_applied and not borrows and is_borrowed(targets.heads[number])
    unapplied = 0 if borrows or is_made_anew else number
    count = _note(pending, count, target.rows[:losses], number, unapplied)
    count = _note(pending, count, source.rows[:gains], number, unapplied)
    if len(task.cutoffs.copies):
        _write_cutoffs(task, i, source.rows[:gains], source.room)
    if len(task.bars):
        task.bars[number] = bar
        if gains + losses and books.is_published:
            include(task.changed, number)
    if borrows or is_made_anew:
        head = source.lists.heads[task.sources.numbers[i]]
        borrow(targets, books, number, tail_of(source.lists, head, tail) if borrows and tail else 0)
    return _note_all(task, i, source, target, pending, count) if is_made_anew else count


@inline
def _prefetch_for(task: _Task, i: int, last: int) -> None:
    far, near = np.uint64(min(i + 3 * _AHEAD, last)), np.uint64(min(i + _AHEAD, last))
    for lists, numbers in (task.sources, task.targets):
        prefetch(lists.heads, numbers[far])
        head = max(0, lists.heads[np.uint64(numbers[near])])
        prefetch_block(lists, tail_of(lists, head, _CELLS_PREFETCHED), _CELLS_PREFETCHED)
    prefetch(task.books.published, task.targets.numbers[np.uint64(min(i + 2 * _AHEAD, last))])
    prefetch(task.bars, task.targets.numbers[near])


@inline
def _side_of(task: _Task, lists: Adjacency, space: _Space, place: int) -> _Side:
    return _Side(task.ranking, lists, space.room[place], space.heap[place], space.rows[place])


@kernel
def _find_changes(work: Work, first: int, task: _Task, space: _Space) -> None:
    source = _side_of(task, task.sources.family, space, 2 * work.thread)
    target = _side_of(task, task.targets.family, space, 2 * work.thread + 1)
    pending, count = space.pending[work.thread], 0
    for some in claims(work):
        for i in range(first + some.start, first + some.stop):
            _prefetch_for(task, i, first + work.count - 1)
            count = _choose(task, i, source, target, pending, count)
            if count >= _WRITTEN_AT_ONCE or i + 1 == first + some.stop:
                at = fetch_add(task.filled, 0, count)
                for row in range(count):
                    _write(task.changes, at + row, pending[row, _REPORTED], _row(pending, row))
                    task.unapplied[at + row] = pending[row, _APPLIED]
                count = 0
