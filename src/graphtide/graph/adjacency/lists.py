"""Adjacency lists: a multiset of arcs for each number, in memory that they all share.

`graphtide.graph.adjacency.cells` has the layout. Freed blocks are reused, so the memory follows the
graph's size and not its history. Number 0 is nobody's: arcs into it are ignored.

Readers have the heads as they were last published. The short lists that those point to are copied
on write, and freed after the next publication. Hashed lists change in place, and are never read.

A family may share the pages of a *lender*, and `borrow` the tails of its short lists. Those last as
long as the lender's blocks do, so the two are published together, and before that each list whose
lender's has changed must borrow again. `change` must not be given a list that is borrowed.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency import pages
from graphtide.graph.adjacency.arcs import (
    EITHER_SIDE,
    EVERY_ENTRY,
    Arcs,
    Entries,
    Filter,
    arc_of,
    empty_attributes,
    is_wanted,
)
from graphtide.graph.adjacency.blocks import MOST_REPEATS, is_full, most_repeats
from graphtide.graph.adjacency.busy_lists import (
    ARCS_FOR_THREADS,
    BusyLists,
    divide,
    is_busy,
    place_if_spread,
)
from graphtide.graph.adjacency.cells import (
    CLASS_SHIFT,
    LEVEL_SHIFT,
    MAX_DIRECTORY_CELLS,
    MAX_LENGTH,
    MOST_CELLS_IN_A_BLOCK,
    WIDE,
    Adjacency,
    attributes_at,
    block_at,
    count_blocks,
    count_segments,
    entry_at,
    is_borrowed,
    is_hashed,
    length_of,
    prefetch_block,
    prefetch_list,
    start_of,
    stride_of,
)
from graphtide.graph.adjacency.directories import (
    FIRST_LEVEL,
    balanced,
    block_for,
    changed,
    directory_needed,
    has_arc,
    prefetch_directory,
)
from graphtide.graph.adjacency.entries import COPY_BITS, MAX_COPIES, copy_attributes
from graphtide.graph.adjacency.pages import (
    Heap,
    has_room,
    most_cells,
    prefetch_release,
    release,
)
from graphtide.graph.adjacency.ranking import UNRANKED, Ranking
from graphtide.graph.checksums import Checksums, Sums, note_arc, prefetch_sum
from graphtide.graph.columns import Column
from graphtide.graph.number_sets import (
    Members,
    NumberSet,
    clear_around,
    include,
    include_in_shard,
    prefetch_member,
)
from graphtide.kernels.compiling import inline, kernel, uncompiled
from graphtide.kernels.lanes import (
    address_of,
    number_at,
    prefetch,
    prefetch_near,
    put_at,
    stack_space,
)
from graphtide.kernels.queues import Queues, receive, scatter
from graphtide.kernels.threads import Pool, Work, claims, shard_of
from graphtide.protocol.arrays import Bools, Float32s, Int32s, Int64s

ARCS_IN_A_SLICE = 1 << 17  # for each core

_AHEAD = 12
_TOUCHED_AT_ONCE, _BLOCKS_AHEAD = 64, 4  # together at most `STACK_NUMBERS`
_HEADS_AT_ONCE = 1 << 20
_LISTS_AT_ONCE = 256
_MOST_LEAF_ORDER = 6
_TOO_LONG = -1
_WORD_BYTES = 4


class BlockUsage(NamedTuple):
    """What the blocks of some lists take, by size class."""

    blocks: Int64s
    block_bytes: Int64s  # of one
    spare_bytes: int  # that every allocator has for copies: whole pages, and blocks of their class


class Bookkeeping(NamedTuple):
    """All that a kernel needs beside the lists, to change them."""

    pages: Int32s
    page_order: int
    page_top: Int64s
    directory_top: Int64s
    ranking: Ranking
    allocators: Int64s  # [shards, ALLOCATOR_CELLS]
    published: Int64s  # heads
    is_published: bool
    touched: Members
    rehashed: Members
    sums: Sums


class _Task(NamedTuple):
    arcs: Arcs
    busy: BusyLists
    done: Int64s  # by shard: the arc to go on with
    longest: int  # of a list


class Lists:
    """Multisets of arcs. Those of up to 2^`short_order` cells are short, the others hashed."""

    def __init__(
        self, short_order: int, threads: Pool, hash_key: int, attribute_width: int = 0
    ) -> None:
        assert FIRST_LEVEL <= short_order < MOST_CELLS_IN_A_BLOCK.bit_length() - 1
        self.short_order, self.attribute_width = short_order, attribute_width
        self.leaf_order = min(short_order - FIRST_LEVEL, _MOST_LEAF_ORDER)
        self.ranking: Callable[[], Ranking] = lambda: UNRANKED  # set it while the lists are empty
        self.lender: Lists | None = None
        self.copies = 0  # of all arcs, in all lists. A family that borrows does not know
        self.emptied = 0  # how often a list has lost its last arc
        self.checksums = Checksums(threads)
        self.touched = NumberSet()  # the lists that have changed since a `publish`, if any
        self._is_published = False
        # Those that became hashed or short, or whose segments changed. Its user clears it.
        self.rehashed = NumberSet()
        self._threads, self._hash_key = threads, hash_key
        self._multiplier = hash_key * 0x9E3779B97F4A7C15 % 2**63 | 1
        self._heads, self._published, self._directories = (Column(np.int64) for _ in range(3))
        self._page_order = pages.page_order_for(attribute_width, short_order)
        self._reserved = pages.reservation_for(self.page_bytes, threads.shards)
        self._words = Column(np.uint32, reserved=self._reserved)
        self._pages = Column(np.int32, pages.PAGE_CELLS)
        self._allocators = np.zeros((threads.shards, pages.ALLOCATOR_CELLS), np.int64)
        self._page_top = np.array([pages.FIRST_PAGE])
        self._directory_top = np.array([pages.FIRST_DIRECTORY])

    @property
    def heads(self) -> Int64s:
        """The head of each list: zero if it is empty."""
        return self._heads.array

    @property
    def published_heads(self) -> Int64s:
        """Those that readers have."""
        return self._published.array

    @property
    def adjacency(self) -> Adjacency:
        """The lists as kernels see them, until the next change."""
        arrays = self.heads, self._words.array, self._directories.array
        return Adjacency(
            *arrays, self.attribute_width, self.short_order, self.leaf_order, self._multiplier
        )

    @property
    def size_bytes(self) -> int:
        """Of all pages and directories that have ever been given out, except a lender's."""
        page_count = 0 if self.lender else self._page_top[0]
        return int(page_count * self.page_bytes + self._directory_top[0] * self.heads.itemsize)

    @property
    def page_bytes(self) -> int:
        return _WORD_BYTES << self._page_order

    @property
    def cell_bytes(self) -> int:
        """Of a narrow cell, with its attributes. A wide one has four more."""
        return _WORD_BYTES * (1 + self.attribute_width)

    @property
    def entry_bytes(self) -> int:
        """Of one of `Entries`, with its attributes."""
        return 8 + 4 * self.attribute_width

    @property
    def arc_size(self) -> int:
        """About how many times the memory of an arc without attributes one of `Arcs` takes."""
        return 1 + self.attribute_width // 6

    @property
    def fullness(self) -> float:
        """Of the one limit that all the lists have together, if every directory were to double."""
        return 3 * int(self._directory_top[0]) / MAX_DIRECTORY_CELLS

    def empty_like(self, short_order: int = 0) -> "Lists":
        """Another family, with no lists yet, for the same kind of arcs. It is not ranked."""
        order = short_order or self.short_order
        return Lists(order, self._threads, self._hash_key, self.attribute_width)

    def borrow_from(self, lender: "Lists") -> None:
        """While this family has no lists: share the pages of one like it."""
        self.lender, self._page_top = lender, lender._page_top
        self._words, self._pages = lender._words, lender._pages

    def usage(self) -> BlockUsage:
        """Any thread may ask."""
        allocators, words = self._allocators.copy(), pages.class_words(self._page_order)
        # Those that may never have been filled, and so have yet to take their memory.
        unfilled = pages.SPARE_PAGES + (0 if self._reserved.is_dense else len(words))
        spares = max(0, int(allocators[:, pages.SPARES].min()) - unfilled)
        used, held = (allocators[:, at : at + len(words)] for at in (pages.USED, pages.HELD))
        free = (held - 1) * ((1 << self._page_order) // np.maximum(1, words)) - used
        blocks, block_bytes = used.sum(axis=0), _WORD_BYTES * words
        copies = np.minimum(len(allocators) * free.min(axis=0).clip(0), blocks)
        spare_bytes = len(allocators) * spares * self.page_bytes + int(copies @ block_bytes)
        return BlockUsage(blocks, block_bytes, spare_bytes)

    def count_segments(self, lists: Int64s) -> Int64s:
        """How many each of these lists has."""
        return uncompiled(count_segments)(self.heads.take(lists))  # type: ignore[no-any-return]

    def room_in_segments(self, lists: Int64s) -> Int64s:
        """How many more cells each of these hashed lists can get before it has twice as many."""
        longest = (2 * self.count_segments(lists) - 1) << self.leaf_order
        return np.maximum(0, longest - self.lengths(lists))

    def extend_to(self, count: int) -> None:
        """Make sure that there are `count` lists."""
        for column in (self._heads, self._published, self.touched, self.rehashed, self.checksums):
            column.extend_to(count)

    def change(self, arcs: Arcs) -> None:
        """Add or remove each arc, in order for each list. Leaves in `arcs` what changed."""
        queues, busy = divide(self._threads, self.adjacency, arcs, MAX_LENGTH)
        done, count = np.zeros(queues.owners, np.int64), len(arcs.copies)
        assert arcs.attributes.size == count * self.attribute_width
        if len(busy.numbers) and self._is_published:
            self.touched.add(busy.numbers)
        while True:
            arguments = (
                queues,
                self.adjacency,
                self.bookkeeping,
                _Task(arcs, busy, done, MAX_LENGTH),
            )
            for added, emptied in self._threads.share(queues.owners, 1, _change, *arguments):
                self.copies, self.emptied = self.copies + added, self.emptied + emptied
            if (done == _TOO_LONG).any():
                raise MemoryError(
                    f"a vertex has too many edges: its list has room for {MAX_LENGTH:,}"
                )
            is_done = bool((done == count).all())
            self._balance(busy, merges=is_done)
            if is_done:
                return
            is_out_of_pages = self._page_top[0] >= len(self._pages.array)
            if is_out_of_pages or self._allocators[:, pages.WANTED].any():
                self.make_room()

    def lengths(self, lists: Int64s) -> Int64s:
        """How many entries each of these lists has."""
        return uncompiled(length_of)(self.heads.take(lists))  # type: ignore[no-any-return]

    def are_hashed(self, lists: Int64s) -> Bools:
        """Which of these lists are not short."""
        return uncompiled(is_hashed)(self.heads.take(lists))  # type: ignore[no-any-return]

    def gather(
        self, lists: Int64s, wanted: Filter = EVERY_ENTRY, into: Entries | None = None
    ) -> Entries:
        """The wanted entries of these lists."""
        lengths, view, share = self.lengths(lists), self.adjacency, self._threads.share
        if wanted.mask:
            share(len(lists), _LISTS_AT_ONCE, _count_wanted, view, lists, wanted, lengths)
        starts = np.append(0, lengths.cumsum())
        found = into or Entries(
            lengths,
            np.empty(starts[-1], np.int64),
            empty_attributes(starts[-1], self.attribute_width),
        )
        share(len(lists), _LISTS_AT_ONCE, _gather, view, lists, wanted, starts, *found[1:])
        return found

    def arcs(self, lists: Int64s, wanted: Filter = EVERY_ENTRY) -> Arcs:
        """What `gather` finds, as arcs."""
        lengths, entries, attributes = self.gather(lists, wanted)
        return Arcs(lists.repeat(lengths), entries >> COPY_BITS, entries & MAX_COPIES, attributes)

    def arcs_in_slices(
        self, lists: Int64s, wanted: Filter = EVERY_ENTRY, for_a_core: int | None = None
    ) -> Iterator[Arcs]:
        """As `arcs`, for lists that may hold much of the graph. They may be changed meanwhile.

        Work on arcs takes many times the memory of their entries. A list is read whole when its
        turn comes, so one that is longer than a slice costs one copy of its entries.
        """
        size = max(1, (for_a_core or ARCS_IN_A_SLICE) * self._threads.cores // self.arc_size)
        slices_before = self.lengths(lists).cumsum() // size
        for some in np.split(lists, np.flatnonzero(np.diff(slices_before)) + 1):
            lengths, entries, attributes = self.gather(some, wanted)
            ends = lengths.cumsum()
            for first in range(0, len(entries), size):
                counts = np.diff(ends.clip(first, first + size), prepend=first)
                part, rows = entries[first : first + size], attributes[first : first + size].copy()
                yield Arcs(some.repeat(counts), part >> COPY_BITS, part & MAX_COPIES, rows)
                del part
            del entries, attributes  # or two giants' would be held at once

    def publish(self) -> Adjacency:
        """The lists as they are now, for readers. No read may be running. `settle` must follow."""
        published = self.adjacency
        self._heads, self._published = self._published, self._heads
        return published

    def settle(self, touched: Int64s) -> None:
        """Given all of `touched`: bring `heads` up to date, and free what readers have left."""
        queues = scatter(self._threads, touched, ARCS_FOR_THREADS)
        arguments = (queues, self.adjacency, self.bookkeeping, touched)
        self._threads.share(queues.owners, 1, _settle, *arguments)
        if not self._is_published:
            self._is_published, heads, new = True, self.heads, self.published_heads
            self._threads.map(len(heads), _HEADS_AT_ONCE, lambda at: np.copyto(heads[at], new[at]))

    def withdraw(self) -> None:
        """Free what only readers had, and be as before the first `publish`."""
        self.publish()
        self.settle(self.touched.numbers(self._threads))
        self.publish()  # so that `heads` is the same array as before
        self._is_published, old = False, self.published_heads
        self._threads.map(len(old), _HEADS_AT_ONCE, lambda some: old[some].fill(0))

    @property
    def bookkeeping(self) -> Bookkeeping:
        tops = self._page_top, self._directory_top
        of_memory = (self._pages.array, self._page_order, *tops, self.ranking(), self._allocators)
        of_changes = (self.touched.members, self.rehashed.members, self.checksums.sums)
        return Bookkeeping(*of_memory, self._published.array, self._is_published, *of_changes)

    def _balance(self, busy: BusyLists, *, merges: bool) -> None:
        """Merging would bring the arcs of different threads together, so it comes last."""
        while len(busy.numbers):
            arguments = (self.adjacency, self.bookkeeping, busy, merges)
            if all(self._threads.share(len(busy.numbers), 1, _balance, *arguments)):
                self.emptied += merges * int(np.count_nonzero(self.heads[busy.numbers] == 0))
                return
            self.make_room()

    def make_room(self, words: int = 0, directory_cells: int = 0) -> None:
        """For some more changes, and at least so much. It takes no memory until it is used."""
        page_count, cells = int(self._page_top[0]), int(self._directory_top[0])
        wanted = self._allocators[:, pages.WANTED]
        if cells + wanted.sum() > MAX_DIRECTORY_CELLS:
            raise MemoryError("a partition has more hubs' edges than it can address")
        more = (words >> self._page_order) + min(words, pages.CLASSES * len(wanted))
        page_count += (more or page_count // 4) + pages.SPARE_PAGES * len(wanted)
        cells += directory_cells
        self._pages.extend_to(page_count)
        self._words.extend_to(len(self._pages.array) << self._page_order)
        self._directories.extend_to(min(cells + cells // 4 + wanted.sum(), MAX_DIRECTORY_CELLS))
        wanted[:] = 0


@inline
def heap_for(lists: Adjacency, books: Bookkeeping, number: int) -> Heap:
    return _heap_of(lists, books, shard_of(number, len(books.allocators)))


@inline
def _heap_of(lists: Adjacency, books: Bookkeeping, owner: int) -> Heap:
    (table, order, page_top, directory_top, ranking), every = books[:5], books.allocators
    return Heap(lists, table, order, page_top, directory_top, ranking, every[owner], every, owner)


@inline
def lasting_head(lists: Adjacency, books: Bookkeeping, number: int) -> int:
    """A list's head, or 0 if it is borrowed and unpublished: the lender may have freed that."""
    head: int = lists.heads[number]
    return 0 if is_borrowed(head) and head != books.published[number] else head


@inline
def may_borrow(lists: Adjacency, books: Bookkeeping, number: int) -> bool:
    """Whether the list has no memory of its own but what `settle` would free."""
    head: int = lists.heads[number]
    return is_borrowed(head) or head == 0 or (head > 0 and head == books.published[number])


@inline
def borrow(lists: Adjacency, books: Bookkeeping, number: int, tail: int) -> None:
    """Make a list that `may_borrow` this tail of the lender's, or empty. Any thread may."""
    if books.is_published and lists.heads[number] != tail:
        include(books.touched, number)
    lists.heads[number] = tail


@inline
def _is_same_block(head: int, other: int) -> bool:
    """Whether a short list's head and any other differ at most in their lengths."""
    return head >> CLASS_SHIFT == other >> CLASS_SHIFT


@inline
def _is_too_long(lists: Adjacency, head: int, arc_in: Arcs, i: int, longest: int) -> bool:
    """Whether an addition could overflow the length in the list's head, or a page."""
    if not is_hashed(head):
        return False
    leaf = length_of(block_for(lists, head, arc_of(arc_in, i)))
    return length_of(head) + MOST_REPEATS > longest or leaf + MOST_REPEATS > most_cells(
        lists.short_order
    )


@inline
def _change_one(heap: Heap, books: Bookkeeping, arcs: Arcs, i: int, balances: bool) -> int:
    """Returns the list's new head."""
    number, copies = arcs.vertices[i], arcs.copies[i]
    before = heap.lists.heads[number]
    if arcs.keys[i] & EITHER_SIDE:
        arcs.keys[i] ^= EITHER_SIDE
        arcs.keys[i] ^= not has_arc(heap.lists, before, arc_of(arcs, i))
    is_shared = before > 0 and _is_same_block(before, books.published[number])
    head, done = changed(heap, before, arc_of(arcs, i), copies, is_shared, balances)
    if done != copies:  # seldom, so threads do not fight over this array's cache lines
        arcs.copies[i] = done
    return head


@inline
def _set_head(lists: Adjacency, books: Bookkeeping, number: int, head: int) -> None:
    before, lists.heads[number] = lists.heads[number], head
    if is_hashed(head | before) & (head >> LEVEL_SHIFT != before >> LEVEL_SHIFT):
        include(books.rehashed, number)


@inline
def _touch_for(
    thread: int, heap: Heap, books: Bookkeeping, arcs: Arcs, own: Int64s, blocks: int
) -> None:
    """Start fetching what these arcs need, and note at an address the blocks that they will read.

    Only fetches that are close together share their misses of the TLB, so each step is a short
    loop: see journal/finding-pages-together.md.
    """
    lists, ends = heap.lists, stack_space()
    for i in own:
        prefetch(arcs.vertices, i)
        prefetch(arcs.keys, i)
        prefetch(arcs.copies, i)
    for i in own:
        prefetch_near(address_of(lists.heads, arcs.vertices[np.uint64(i)]))
    for i in own:
        prefetch_near(address_of(books.published, arcs.vertices[np.uint64(i)]))
    for i in own:
        prefetch_member(books.touched, arcs.vertices[np.uint64(i)])
        prefetch_sum(books.sums, thread, arcs.vertices[np.uint64(i)])
    for i in own:
        prefetch_directory(lists, lists.heads[np.uint64(arcs.vertices[i])], arc_of(arcs, i))
    for at, i in enumerate(own):
        block = block_for(lists, lists.heads[np.uint64(arcs.vertices[i])], arc_of(arcs, i))
        is_appended = (arcs.copies[i] > 0) & (most_repeats(lists) > 1) & (not is_full(lists, block))
        put_at(blocks, at, block * (not is_appended))
        end = start_of(block) + length_of(block) * stride_of(lists, block)
        put_at(ends, at, address_of(lists.words, end))
    for at in range(len(own)):
        prefetch_near(number_at(ends, at, np.int64(0)))
    for at in range(len(own)):
        prefetch_release(heap, number_at(blocks, at, np.int64(0)))
    for at in range(_BLOCKS_AHEAD):
        put_at(blocks, len(own) + at, 0)
        prefetch_block(lists, number_at(blocks, at, np.int64(0)), WIDE)


@inline
def _change_own(
    thread: int, shard: int, lists: Adjacency, books: Bookkeeping, task: _Task, own: Int64s
) -> tuple[int, int, int]:
    """Returns the arc at which it had to stop or the count of all, and then as `_change`."""
    arcs, added, emptied, blocks = task.arcs, 0, 0, stack_space()
    for at in range(len(own)):
        place = at & _TOUCHED_AT_ONCE - 1
        if place == 0:
            some = own[at : at + _TOUCHED_AT_ONCE]
            _touch_for(thread, _heap_of(lists, books, 0), books, arcs, some, blocks)
        prefetch_block(lists, number_at(blocks, place + _BLOCKS_AHEAD, np.int64(0)), WIDE)
        i, number = own[at], arcs.vertices[own[at]]
        owner = shard if len(task.done) > 1 else shard_of(number, len(books.allocators))
        heap, head = _heap_of(lists, books, owner), lists.heads[number]
        if arcs.copies[i] == 0:
            continue
        spread = place_if_spread(task.busy, number)
        if spread >= 0 and i > task.done[shard] and _is_crowded(lists, head, arcs, i):
            return i, added, emptied
        if arcs.copies[i] > 0 and _is_too_long(lists, head, arcs, i, task.longest):
            return _TOO_LONG, added, emptied
        if not has_room(heap, directory_needed(lists, head, arcs.copies[i]) * (spread < 0)):
            return i, added, emptied
        new = _change_one(heap, books, arcs, i, spread < 0)
        if spread < 0:
            _set_head(lists, books, number, new)
        else:
            task.busy.growth[shard, spread] += new - head
        if books.is_published and not is_busy(task.busy, number):
            include_in_shard(books.touched, number)
        note_arc(books.sums, thread, lists, number, arc_of(arcs, i), arcs.copies[i])
        added, emptied = added + arcs.copies[i], emptied + ((new == 0) & (head != 0))
    return len(arcs.copies), added, emptied


@inline
def _is_crowded(lists: Adjacency, head: int, arcs: Arcs, i: int) -> bool:
    """Whether an addition had better wait for leaves to be split."""
    leaf = length_of(block_for(lists, head, arc_of(arcs, i)))
    return (leaf >= 1 << lists.short_order) & (arcs.copies[i] > 0)  # type: ignore[no-any-return]


@kernel
def _change(
    work: Work, queues: Queues, lists: Adjacency, books: Bookkeeping, task: _Task
) -> tuple[int, int]:
    """A shard stops early if it needs more room, or if a spread list needs more leaves.

    Returns how many copies it added, less those that it removed, and how many lists it emptied.
    """
    arcs, added, emptied = task.arcs, 0, 0
    for shards in claims(work):
        shard, run, stop = shards.start, 0, len(arcs.copies)
        while run < len(queues.starts) and stop == len(arcs.copies):
            own, run = receive(queues, work.thread, shard, run)
            own = own[np.searchsorted(own, task.done[shard]) :]
            stop, more, empty = _change_own(work.thread, shard, lists, books, task, own)
            added, emptied = added + more, emptied + empty
        task.done[shard] = stop
    return added, emptied


@kernel
def _balance(
    work: Work, lists: Adjacency, books: Bookkeeping, busy: BusyLists, merges: bool
) -> bool:
    """Give spread lists their lengths, and leaves to match. False if that needs more room."""
    heap, had_room = _heap_of(lists, books, work.thread), True
    for some in claims(work):
        number = busy.numbers[some.start]
        for growth in busy.growth:
            lists.heads[number] += growth[some.start]
            growth[some.start] = 0
        for sign in range(1, -2 * merges, -2):
            head, leaves = lists.heads[number], 0
            while had_room and is_hashed(head) and count_blocks(lists, head) != leaves:
                leaves = count_blocks(lists, head)
                had_room = has_room(heap, directory_needed(lists, head, sign))
                head = balanced(heap, head, sign * had_room)
                _set_head(lists, books, number, head)
    return had_room


@kernel
def _settle(
    work: Work, queues: Queues, lists: Adjacency, books: Bookkeeping, touched: Int64s
) -> None:
    for shards in claims(work):
        run = 0
        while run < len(queues.starts):
            own, run = receive(queues, work.thread, shards.start, run)
            for at in range(len(own)):
                own[at] = touched[own[at]]
            for first in range(0, len(own), _TOUCHED_AT_ONCE):
                _settle_own(lists, books, own[first : first + _TOUCHED_AT_ONCE])


@inline
def _settle_own(lists: Adjacency, books: Bookkeeping, numbers: Int64s) -> None:
    for number in numbers:
        prefetch(lists.heads, number)
    for number in numbers:
        prefetch(books.published, number)
        prefetch_member(books.touched, number)
    for number in numbers:
        prefetch_release(_heap_of(lists, books, 0), _left_behind(lists, books, number))
    for number in numbers:
        release(heap_for(lists, books, number), _left_behind(lists, books, number))
        lists.heads[number] = books.published[number]
        clear_around(books.touched, number)


@inline
def _left_behind(lists: Adjacency, books: Bookkeeping, number: int) -> int:
    """While settling: the block that only the readers had, or 0."""
    old: int = lists.heads[number]
    return old * ((old > 0) & (not _is_same_block(old, books.published[number])))


@kernel
def _count_wanted(
    work: Work, lists: Adjacency, numbers: Int64s, wanted: Filter, lengths: Int64s
) -> None:
    for some in claims(work):
        for i in some:
            prefetch_list(lists, lists.heads[numbers[min(i + _AHEAD, some.stop - 1)]], 64)
            head, count = lists.heads[numbers[i]], 0
            for index in range(count_blocks(lists, head)):
                block = block_at(lists, head, index)
                for cell in range(length_of(block)):
                    count += is_wanted(wanted, entry_at(lists, block, cell))
            lengths[i] = count


@kernel
def _gather(
    work: Work,
    lists: Adjacency,
    numbers: Int64s,
    wanted: Filter,
    starts: Int64s,
    entries: Int64s,
    attributes: Float32s,
) -> None:
    for some in claims(work):
        for i in some:
            prefetch_list(lists, lists.heads[numbers[min(i + _AHEAD, some.stop - 1)]], 64)
            head, filled, stop = lists.heads[numbers[i]], starts[i], starts[i + 1]
            for index in range(count_blocks(lists, head)):
                block = block_at(lists, head, index)
                for cell in range(length_of(block)):
                    if filled == stop:
                        break
                    entry = entries[np.uint64(filled)] = entry_at(lists, block, cell)
                    copy_attributes(attributes_at(lists, block, cell), attributes, filled)
                    filled += is_wanted(wanted, entry)
