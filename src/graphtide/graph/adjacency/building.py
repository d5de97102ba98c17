"""Filling empty lists in bulk, from arcs that can be read twice.

The first reading counts each list's cells. The second puts them, list after list, in a *staging*
array. Then each block and leaf is made once, at its final size, and the staging array is given back
to the system as that goes on. So beside the lists, building takes 13 bytes for each vertex.

A staged list's cells are all narrow or all wide, as in a block. The checksums are taken from the
arcs as they are given, so they cover the building too.
"""

import threading
from collections.abc import Callable
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.arcs import EVERY_ENTRY, Arcs, Filter, arc_of, is_wanted
from graphtide.graph.adjacency.blocks import (
    MOST_REPEATS,
    append,
    in_order,
    is_full,
    is_narrow,
    most_repeats,
    put_cell,
    with_copies,
)
from graphtide.graph.adjacency.cells import (
    LEAST_DIRECTORY_ORDER,
    ORDER_SHIFT,
    START_SHIFT,
    WIDE,
    Adjacency,
    arc_at,
    entry_at,
    length_of,
    start_of,
    stride_of,
)
from graphtide.graph.adjacency.directories import FIRST_LEVEL, head_of, leaf_cell
from graphtide.graph.adjacency.entries import COPY_BITS, MAX_COPIES, TAG_BITS, Arc
from graphtide.graph.adjacency.lists import Bookkeeping, Lists, heap_for
from graphtide.graph.adjacency.pages import (
    Heap,
    allocate,
    allocate_directory,
    class_for,
    has_room,
    most_cells,
)
from graphtide.graph.checksums import Sums, note_arc
from graphtide.graph.columns import Column, Reservation, give_back, room_for
from graphtide.graph.limits import MAX_NEIGHBOURS
from graphtide.graph.number_sets import include
from graphtide.graph.records import TAG_MASK
from graphtide.kernels.atomics import fetch_add
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import Pool, Work, claims, shard_of
from graphtide.protocol.arrays import Bools, Int32s, Int64s

NO_REVERSES = Filter(EVERY_ENTRY.flags, 0, 1)

_AHEAD = 32
_AT_ONCE = 512  # arcs, whose places are all taken before any is written
_RUN = 64  # consecutive lists, which have one allocator
_LISTS_IN_A_STRETCH = 1 << 10
_SLICES = 64  # of the staging array, of which about one is in memory twice
_LEAST_SLICE_WORDS = 1 << 22


class Unsound(ValueError):
    """An arc names no vertex or has no copies, or the arcs placed are not those counted."""


class _Plan(NamedTuple):
    """By list."""

    cursors: Int64s  # its cells so far. Later twice its next word of staging, plus 1 if it is wide
    are_wide: Bools
    lengths: Int32s


class ListBuilder:
    """`count` all arcs, `lay_out`, `place` the same arcs in any order, and `finish`.

    Any threads may call `count` at once, or `place`. Vertices may be added while none is counting,
    and `extend` must follow. Each arc whose neighbour passes `reverse` is added in both directions.
    """

    def __init__(self, lists: Lists, pool: Pool) -> None:
        assert lists.copies == 0
        self._lists, self._pool, self._lock = lists, pool, threading.Lock()
        self._columns = Column(np.int64), Column(np.bool_), Column(np.int32)
        self._staging, self._starts = lists.adjacency, np.zeros(1, np.int64)
        self._sums: dict[int, Sums] = {}  # by thread
        self.extend()

    def extend(self) -> None:
        """Follow the number of lists."""
        for column in self._columns:
            column.extend_to(len(self._lists.heads))
        self._plan = _Plan._make(column.array for column in self._columns)

    def count(self, arcs: Arcs, reverse: Filter = EVERY_ENTRY) -> None:
        """Raises `Unsound`."""
        self._require_sound(arcs)
        _count(self._staging, self._plan, arcs, reverse)

    def lay_out(self) -> None:
        """Raises `MemoryError` if a list would be too long."""
        plan, lists = self._plan, self._lists.adjacency
        starts = np.zeros(-(-len(plan.cursors) // _LISTS_IN_A_STRETCH) + 1, np.int64)
        longest = self._pool.share(len(starts) - 1, 16, _measure, lists, plan, starts[1:])
        if max(longest) > MAX_NEIGHBOURS:
            raise MemoryError(
                f"a vertex has over {MAX_NEIGHBOURS:,} edges on one worker: use more workers"
            )
        self._starts = starts.cumsum()
        self._pool.share(len(starts) - 1, 16, _set_cursors, lists, plan, self._starts)
        total = int(self._starts[-1])
        words = room_for(total, lists.words, Reservation(size_bytes=0))[:total]
        self._staging = lists._replace(words=words)

    def place(self, arcs: Arcs, reverse: Filter = EVERY_ENTRY) -> None:
        """Raises `Unsound`."""
        self._require_sound(arcs)
        if (sums := self._sums.get(threading.get_ident())) is None:
            sums = self._sums[threading.get_ident()] = np.zeros_like(self._lists.checksums.sums[:1])
        places = np.empty((2, _AT_ONCE), np.int64)
        copies = _place(self._staging, self._plan.cursors, sums, arcs, reverse, places)
        _require(copies >= 0)
        with self._lock:
            self._lists.copies += copies

    def finish(self, progress: Callable[[float], None] = lambda _: None) -> None:
        """Raises `Unsound`, or `MemoryError`."""
        lists, starts, words = self._lists, self._starts, self._staging.words
        size = max(_LEAST_SLICE_WORDS, len(words) // _SLICES)
        cuts = np.flatnonzero(np.diff(starts[:-1] // size)) + 1
        for first, stop in pairwise([0, *cuts.tolist(), len(starts) - 1]):
            staged = words[starts[first] : starts[stop]]
            cells = len(staged) // (1 + lists.attribute_width)
            # Blocks are rounded up, may be widened, and may fill little over half of their pages.
            lists.make_room(5 * len(staged), 3 * cells >> lists.leaf_order)
            staging = (self._staging, self._plan, starts[: stop + 1], first)
            making = (lists.adjacency, lists.bookkeeping, *staging)
            _require(all(self._pool.share(len(making[1].allocators), 1, _make_lists, *making)))
            give_back(words[: starts[stop]])
            progress(int(starts[stop]) / len(words) if len(words) else 1.0)
        for sums in self._sums.values():
            lists.checksums.sums[:1] += sums

    def _require_sound(self, arcs: Arcs) -> None:
        count = len(arcs.vertices)
        assert len(arcs.keys) == len(arcs.copies) == count
        assert arcs.attributes.size == count * self._lists.attribute_width
        _require(_are_sound(arcs, len(self._plan.cursors)))


def _require(is_sound: bool) -> None:
    if not is_sound:
        raise Unsound("the edges are not those of any graph, or changed while they were read")


@kernel
def _are_sound(arcs: Arcs, lists: int) -> bool:
    signs = 0
    for i in range(len(arcs.vertices)):
        vertex, neighbour, copies = arcs.vertices[i], arcs.keys[i] >> TAG_BITS, arcs.copies[i]
        signs |= vertex - 1 | lists - 1 - vertex | neighbour - 1 | lists - 1 - neighbour
        signs |= copies - 1 | MAX_COPIES - copies
    return signs >= 0


@inline
def _side_of(arcs: Arcs, i: int, side: int, reverse: Filter) -> tuple[int, int]:
    """The list and the key of an arc, or on side 1 of its reverse. List 0 if that is not wanted."""
    vertex, key = arcs.vertices[np.uint64(i)], arcs.keys[np.uint64(i)]
    if side == 0:
        return vertex, key
    is_added = is_wanted(reverse, key << COPY_BITS) if reverse.mask else reverse.value == 0
    return (key >> TAG_BITS) * is_added, vertex << TAG_BITS | key & TAG_MASK ^ 1


@inline
def _cells_for(lists: Adjacency, copies: int) -> int:
    return copies if copies <= most_repeats(lists) else 1


@inline
def _staged_words(lists: Adjacency, plan: _Plan, number: int) -> int:
    return np.int64(plan.lengths[number]) * stride_of(lists, WIDE * plan.are_wide[number])  # type: ignore[return-value]


@kernel
def _count(lists: Adjacency, plan: _Plan, arcs: Arcs, reverse: Filter) -> None:
    """A run of arcs into one list is counted at once, or threads would fight over a hub's count."""
    last = len(arcs.vertices) - 1
    for side in range(2):
        cells = 0
        for i in range(last + 1):
            prefetch(plan.cursors, _side_of(arcs, min(i + _AHEAD, last), side, reverse)[0])
            number, key = _side_of(arcs, i, side, reverse)
            if number == 0:
                continue
            cells += _cells_for(lists, arcs.copies[i])
            is_wide = arcs.copies[i] > most_repeats(lists) or not is_narrow(key)
            if is_wide and not plan.are_wide[number]:
                plan.are_wide[number] = True
            if i == last or _side_of(arcs, i + 1, side, reverse)[0] != number:
                fetch_add(plan.cursors, number, cells)
                cells = 0


@inline
def _lists_of(plan: _Plan, stretch: int) -> range:
    first = stretch * _LISTS_IN_A_STRETCH
    return range(first, min(first + _LISTS_IN_A_STRETCH, len(plan.cursors)))


@kernel
def _measure(work: Work, lists: Adjacency, plan: _Plan, words: Int64s) -> int:
    """The words of each stretch. Returns the greatest length."""
    longest = 0
    for stretches in claims(work):
        for stretch in stretches:
            total = 0
            for number in _lists_of(plan, stretch):
                longest = max(longest, plan.cursors[number])
                plan.lengths[number] = plan.cursors[number]
                total += _staged_words(lists, plan, number)
            words[stretch] = total
    return longest


@kernel
def _set_cursors(work: Work, lists: Adjacency, plan: _Plan, starts: Int64s) -> None:
    for stretches in claims(work):
        for stretch in stretches:
            start = starts[stretch]
            for number in _lists_of(plan, stretch):
                plan.cursors[number] = 2 * start + plan.are_wide[number]
                start += _staged_words(lists, plan, number)


@kernel
def _place(
    staging: Adjacency, cursors: Int64s, sums: Sums, arcs: Arcs, reverse: Filter, places: Int64s
) -> int:
    """Returns how many copies it placed, or -1 if there is no room for one.

    An atomic addition waits for all earlier writes, and those of cells miss the cache. So the two
    are done in separate loops.
    """
    placed, count = 0, len(arcs.vertices)
    for first in range(0, count, _AT_ONCE):
        stop = min(first + _AT_ONCE, count)
        for side in range(2):
            run, cells = first, 0
            for i in range(first, stop):
                prefetch(cursors, _side_of(arcs, min(i + _AHEAD, count - 1), side, reverse)[0])
                number, _ = _side_of(arcs, i, side, reverse)
                places[side, i - first], cells = -1, cells + _cells_for(staging, arcs.copies[i])
                if i + 1 == stop or _side_of(arcs, i + 1, side, reverse)[0] != number:
                    if number:
                        words = cells * stride_of(staging, WIDE * (cursors[number] & 1))
                        places[side, run - first] = fetch_add(cursors, number, 2 * words)
                        prefetch(staging.words, places[side, run - first] >> 1)
                    run, cells = i + 1, 0
        for side in range(2):
            cursor = 0
            for i in range(first, stop):
                number, key = _side_of(arcs, i, side, reverse)
                if number == 0:
                    continue
                cursor = cursor if places[side, i - first] < 0 else places[side, i - first]
                arc, copies, width = (
                    Arc(key, arc_of(arcs, i).attributes),
                    arcs.copies[i],
                    cursor & 1,
                )
                repeats = _cells_for(staging, copies)
                for _ in range(repeats):
                    at, cursor = cursor >> 1, cursor + 2 * stride_of(staging, WIDE * width)
                    if cursor >> 1 > len(staging.words):
                        return -1
                    put_cell(staging, at, WIDE * width, arc, copies if repeats == 1 else 1)
                note_arc(sums, 0, staging, number, arc, copies)
                placed += copies
    return placed


@kernel
def _make_lists(
    work: Work,
    lists: Adjacency,
    books: Bookkeeping,
    staging: Adjacency,
    plan: _Plan,
    starts: Int64s,
    first: int,
) -> bool:
    """For the allocators that it claims, from stretch `first` on. Says whether all was sound."""
    for shards in claims(work):
        for stretch in range(first, len(starts) - 1):
            numbers = _lists_of(plan, stretch)
            for run in range(numbers.start, numbers.stop, _RUN):
                if not shards.start <= shard_of(run, len(books.allocators)) < shards.stop:
                    continue
                heap = heap_for(lists, books, run)
                for number in range(max(1, run), min(run + _RUN, numbers.stop)):
                    start, stop = plan.cursors[number - 1] >> 1, plan.cursors[number] >> 1
                    if stop - start != _staged_words(lists, plan, number) or stop > starts[-1]:
                        return False
                    staged = start << START_SHIFT | WIDE * plan.are_wide[number]
                    length = plan.lengths[number]
                    if length > 1 << lists.short_order:
                        lists.heads[number] = _hashed_list(heap, staging, staged, length)
                        include(books.rehashed, number)
                    elif length and has_room(heap, 0):
                        block = allocate(heap, class_for(stop - start))
                        for word in range(stop - start):
                            cell = staging.words[np.uint64(start + word)]
                            lists.words[np.uint64(start_of(block) + word)] = cell
                        lists.heads[number] = in_order(heap, block | staged & WIDE | length)
                    if length and lists.heads[number] == 0:
                        return False
    return True


@kernel
def _hashed_list(heap: Heap, staging: Adjacency, staged: int, length: int) -> int:
    """Its head, or 0 if it does not fit. The directory first counts the cells of each leaf."""
    lists, crowded = heap.lists, 1 << heap.lists.short_order
    leaves, level = (length - 1 >> lists.leaf_order) + 1, FIRST_LEVEL
    while 2 << level <= leaves:
        level += 1
    order = max(LEAST_DIRECTORY_ORDER, level + 1)
    if not has_room(heap, order):
        return 0
    start = allocate_directory(heap, order)
    head, directory = head_of(start, level, 0), lists.directories[start + 1 : start + 1 + leaves]
    lists.directories[start], directory[:] = order << ORDER_SHIFT | leaves, 0
    for cell in range(length):
        arc, copies = arc_at(staging, staged, cell), entry_at(staging, staged, cell) & MAX_COPIES
        at = np.uint64(leaf_cell(lists, head, arc))
        counted = lists.directories[at] | WIDE * (copies > 1 or not is_narrow(arc.key))
        lists.directories[at] = counted + (length_of(counted) < crowded)
    for leaf, counted in enumerate(directory):
        if not has_room(heap, 0):
            return 0
        if counted:
            words = length_of(counted) * stride_of(lists, counted)
            directory[leaf] = allocate(heap, class_for(words)) | counted & WIDE
    for cell in range(length):
        if leaves > _RUN:
            later = arc_at(staging, staged, min(cell + _AHEAD, length - 1))
            block = lists.directories[np.uint64(leaf_cell(lists, head, later))]
            prefetch(lists.words, start_of(block) + length_of(block) * stride_of(lists, block))
        arc, copies = arc_at(staging, staged, cell), entry_at(staging, staged, cell) & MAX_COPIES
        at = np.uint64(leaf_cell(lists, head, arc))
        block = lists.directories[at]
        if not is_full(lists, block):
            lists.directories[at] = append(lists, block, arc, copies)
        elif length_of(block) < most_cells(lists.short_order) - MOST_REPEATS and has_room(heap, 0):
            lists.directories[at] = _with_more_copies(heap, block, arc, copies)
        else:
            return 0
    for leaf, block in enumerate(directory):
        if not has_room(heap, 0):
            return 0
        directory[leaf] = in_order(heap, block)
        head += length_of(block)
    return head


@kernel
def _with_more_copies(heap: Heap, block: int, arc: Arc, copies: int) -> int:
    """For a leaf that copies of one arc crowd. That is rare, so it is not inlined."""
    return with_copies(heap, block, arc, copies, False)
