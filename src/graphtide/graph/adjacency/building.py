"""Filling empty lists in bulk, from arcs that are read once, in any order.

They are first sorted into runs: see `graphtide.graph.adjacency.staging`. Then each block and leaf
is made once, at its final size, and the runs are given back to the system as that goes on.
"""

from collections.abc import Callable
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.arcs import EVERY_ENTRY, Filter
from graphtide.graph.adjacency.blocks import (
    MOST_REPEATS,
    append,
    in_order,
    is_full,
    is_narrow,
    with_copies,
)
from graphtide.graph.adjacency.cells import (
    LEAST_DIRECTORY_ORDER,
    NARROW_TAG_BITS,
    NARROW_TAG_MASK,
    ORDER_SHIFT,
    WIDE,
    Adjacency,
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
from graphtide.graph.adjacency.staging import MANY, Buckets, Staging, Unsound, list_at, word_at
from graphtide.graph.columns import give_back
from graphtide.graph.limits import MAX_NEIGHBOURS
from graphtide.graph.number_sets import include
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import number_at, prefetch
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Int64s

NO_REVERSES = Filter(EVERY_ENTRY.flags, 0, 1)

_AHEAD = 32
_LEAVES_IN_THE_CACHE = 1 << 10
_STEPS = 32  # of making lists. The runs of about one are in memory twice
_LEAST_STEP_WORDS = 1 << 22
_NO_ROOM = -1

# A run that is being read: its address, its places, and `WIDE` or 0. Then where the cells of the
# present list begin, and how many they are.
_ADDRESS, _PLACES, _WIDTH, _FIRST, _CELLS, _RUN_FIELDS = range(6)


class _Waves(NamedTuple):
    addresses: Int64s  # [waves, as `Wave.starts`]
    places: Int64s
    runs: Int64s  # [threads, runs, fields], to work in


class ListBuilder(Staging):
    """`add` all arcs, `sort` whenever that `is_due`, and `finish`. Lists may be added between."""

    def __init__(self, lists: Lists, pool: Pool, reverse: Filter = EVERY_ENTRY) -> None:
        assert lists.copies == 0
        super().__init__(lists, pool, reverse)

    def finish(self, progress: Callable[[float], None] = lambda _: None) -> None:
        """Raises `Unsound`, or `MemoryError`."""
        self.sort(is_last=True)
        if not self.waves:
            return progress(1.0)
        lists, allocators = self._lists, len(self._lists.bookkeeping.allocators)
        waves = _Waves(
            np.array([each.words.ctypes.data + 4 * each.starts for each in self.waves]),
            np.array([each.places for each in self.waves]),
            np.empty((self._pool.cores, 2 * len(self.waves) + 2, _RUN_FIELDS), np.int64),
        )
        # A turn is one bucket of each allocator.
        by_turn = np.sum([each.starts[:: 2 * allocators] for each in self.waves], axis=0)
        size = max(_LEAST_STEP_WORDS, by_turn[-1] // _STEPS)
        cuts = np.flatnonzero(np.diff(by_turn[:-1] // size)) + 1
        for first, stop in pairwise([0, *cuts.tolist(), len(by_turn) - 1]):
            words = int(by_turn[stop] - by_turn[first])
            # Blocks are rounded up, may be widened, and may fill little over half of their pages.
            lists.make_room(5 * words, 3 * words // (1 + lists.attribute_width) >> lists.leaf_order)
            making = lists.adjacency, lists.bookkeeping, self.buckets, waves, (first, stop)
            longest = self._pool.share(allocators, 1, _make_lists, *making, MAX_NEIGHBOURS)
            if max(longest) > MAX_NEIGHBOURS:
                raise MemoryError(
                    f"a vertex has over {MAX_NEIGHBOURS:,} edges on one worker: use more workers"
                )
            if _NO_ROOM in longest:
                raise Unsound("the edges of a vertex do not fit its list")
            for each in self.waves:
                give_back(each.words[: each.starts[2 * allocators * stop]])
            progress(float(by_turn[stop] / max(1, by_turn[-1])))
        return self.waves.clear()


@inline
def _open_runs(waves: _Waves, bucket: int, room: Int64s) -> int:
    """Those of the bucket's that are not empty. Returns how many they are."""
    count = 0
    for wave in range(len(waves.places)):
        for own in range(2 * bucket, 2 * bucket + 2):
            run, address, places = room[count], waves.addresses[wave, own], waves.places[wave]
            run[_ADDRESS], run[_PLACES], run[_WIDTH] = address, places, WIDE * (own & 1)
            run[_FIRST], run[_CELLS] = address + places, 0
            count += address < waves.addresses[wave, own + 1]
    return count


@inline
def _move_on(lists: Adjacency, runs: Int64s, place: int) -> tuple[int, int]:
    """To the list at the next place. Returns its length, and `WIDE` if any of its cells is."""
    length = width = 0
    for index in range(len(runs)):
        run = runs[index]
        first = run[_FIRST] + 4 * run[_CELLS] * stride_of(lists, run[_WIDTH])
        cells: int = number_at(run[_ADDRESS], place, np.uint8(0)) if place < run[_PLACES] else 0
        if cells == MANY:
            cells, first = word_at(first, 0), first + 4
        run[_FIRST], run[_CELLS] = first, cells
        length, width = length + cells, width | run[_WIDTH] * (cells > 0)
    return length, width


@inline
def _arc_in(lists: Adjacency, run: Int64s, cell: int) -> tuple[Arc, int]:
    """And its copies."""
    at = run[_FIRST] + 4 * cell * stride_of(lists, run[_WIDTH])
    word = word_at(at, 0)
    if run[_WIDTH]:
        return Arc((word_at(at, 1) << 32 | word) >> COPY_BITS, at + 8), word & MAX_COPIES
    return Arc(word >> NARROW_TAG_BITS << TAG_BITS | word & NARROW_TAG_MASK, at + 4), 1


@inline
def _short_list(heap: Heap, runs: Int64s, length: int, width: int) -> int:
    """Its head, or 0 if it does not fit."""
    if not has_room(heap, 0):
        return 0
    lists, stride = heap.lists, stride_of(heap.lists, width)
    block = allocate(heap, class_for(length * stride)) | width
    for index in range(len(runs)):
        run = runs[index]
        if run[_WIDTH] == width:
            source, at = run[_FIRST], start_of(block) + length_of(block) * stride
            for word in range(run[_CELLS] * stride):
                lists.words[np.uint64(at + word)] = word_at(source, word)
            block += run[_CELLS]
        else:
            for cell in range(run[_CELLS]):
                arc, copies = _arc_in(lists, run, cell)
                block = append(lists, block, arc, copies)
    return in_order(heap, block)


@kernel
def _make_lists(
    work: Work,
    lists: Adjacency,
    books: Bookkeeping,
    buckets: Buckets,
    waves: _Waves,
    turns: tuple[int, int],
    most: int,
) -> int:
    """Of the allocators that it claims. Returns the greatest length, or `_NO_ROOM`."""
    longest = 0
    for owners in claims(work):
        for bucket in range(
            turns[0] * work.count + owners.start, turns[1] * work.count, work.count
        ):
            count = _open_runs(waves, bucket, waves.runs[work.thread])
            runs = waves.runs[work.thread, :count]
            heap = heap_for(lists, books, list_at(buckets, bucket, 0))
            for place in range(waves.places[-1] if len(runs) else 0):
                length, width = _move_on(lists, runs, place)
                if length == 0:
                    continue
                longest = max(longest, length)
                if longest > most:
                    return longest
                number = list_at(buckets, bucket, place)
                if length > 1 << lists.short_order:
                    lists.heads[number] = _hashed_list(heap, runs, length)
                    include(books.rehashed, number)
                else:
                    lists.heads[number] = _short_list(heap, runs, length, width)
                if lists.heads[number] == 0:
                    return _NO_ROOM
    return longest


@kernel
def _hashed_list(heap: Heap, runs: Int64s, length: int) -> int:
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
    for index in range(len(runs)):
        run = runs[index]
        for cell in range(run[_CELLS]):
            arc, copies = _arc_in(lists, run, cell)
            at = np.uint64(leaf_cell(lists, head, arc))
            counted = lists.directories[at] | WIDE * (copies > 1 or not is_narrow(arc.key))
            lists.directories[at] = counted + (length_of(counted) < crowded)
    for leaf, counted in enumerate(directory):
        if not has_room(heap, 0):
            return 0
        if counted:
            words = length_of(counted) * stride_of(lists, counted)
            directory[leaf] = allocate(heap, class_for(words)) | counted & WIDE
    for index in range(len(runs)):
        run = runs[index]
        for cell in range(run[_CELLS]):
            if leaves > _LEAVES_IN_THE_CACHE:
                later = _arc_in(lists, run, min(cell + _AHEAD, run[_CELLS] - 1))[0]
                block = lists.directories[np.uint64(leaf_cell(lists, head, later))]
                prefetch(lists.words, start_of(block) + length_of(block) * stride_of(lists, block))
            arc, copies = _arc_in(lists, run, cell)
            at = np.uint64(leaf_cell(lists, head, arc))
            block = lists.directories[at]
            has_space = length_of(block) < most_cells(lists.short_order) - MOST_REPEATS
            if not is_full(lists, block):
                lists.directories[at] = append(lists, block, arc, copies)
            elif has_space and has_room(heap, 0):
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
