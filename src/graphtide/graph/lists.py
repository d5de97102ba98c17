"""Adjacency lists: a multiset for each number, all in one pool of memory.

`graphtide.graph.blocks` has the layout. Freed blocks are reused, so the pool follows the graph's
size and not its history. Number 0 is nobody's: arcs into it are ignored.

Readers have the heads as they were last published. The short blocks that those point to are copied
on write, and freed after the next publication. Hashed blocks change in place, and are never read.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from graphtide.graph.blocks import (
    ALLOCATOR_CELLS,
    ARENA_START,
    ARENA_STOP,
    COPY_BITS,
    FREE_BLOCKS,
    MAX_COPIES,
    MAX_LENGTH,
    NUMBER_SHIFT,
    ORDER_SHIFT,
    ORDERS,
    START_SHIFT,
    TAG_BITS,
    USED_BLOCKS,
    Arc,
    Blocks,
    add,
    copy_attributes,
    first_cell,
    fresh_cells_for,
    has_arc,
    is_hashed,
    is_same_block,
    length_of,
    order_for,
    order_of,
    prefetch_list,
    probe_key,
    release,
    remove,
    start_of,
    stop_of,
)
from graphtide.graph.checksums import Checksums, Sums, note_arc
from graphtide.graph.columns import Column, Flags
from graphtide.graph.records import TAG_MASK
from graphtide.kernels.compiling import inline, kernel, uncompiled
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import (
    PICKED_AT_ONCE,
    Pool,
    Shard,
    Work,
    claims,
    fetch_add,
    pick,
    shard_of,
)
from graphtide.protocol.arrays import Bools, Bytes, Float32s, Int64s

MAX_POOL_CELLS = 1 << (63 - START_SHIFT)
ARENA_CELLS = 1 << 16  # the most that a thread takes from the pool before it needs them
# A flag in the key of a removal: if there is no such arc, take one with the other side in its tag.
EITHER_SIDE = 1 << TAG_BITS + 31
ARCS_IN_A_SLICE = 1 << 17  # for each core

_AHEAD = 16
_SPARE_CELLS = 1 << 12
_ARCS_FOR_THREADS = 1 << 12
_LISTS_AT_ONCE = 256
_TOO_LONG = -1

NO_ATTRIBUTES = np.zeros((0, 0), np.float32)  # for any number of arcs, where edges have none


def empty_attributes(count: int, width: int) -> Float32s:
    """Room for those of so many arcs."""
    return np.empty((count, width), np.float32) if width else NO_ATTRIBUTES


def select_attributes(attributes: Float32s, which: Bools | Int64s) -> Float32s:
    """Those of some of the arcs."""
    return attributes[which] if attributes.shape[1] else attributes


class Arcs(NamedTuple):
    """Copies of arcs into vertices, negative where they are removed.

    A key packs the number of the vertex that the arc comes from, and a tag.
    """

    vertices: Int64s
    keys: Int64s
    copies: Int64s
    attributes: Float32s = NO_ATTRIBUTES  # [arcs, width]

    @staticmethod
    def empty(count: int, attribute_width: int) -> "Arcs":
        """Room for so many."""
        vertices, keys, copies = np.empty((3, count), np.int64)
        return Arcs(vertices, keys, copies, empty_attributes(count, attribute_width))

    @property
    def neighbours(self) -> Int64s:
        """Where each arc comes from."""
        return self.keys >> TAG_BITS

    def select(self, which: Bools) -> "Arcs":
        """Only the arcs flagged in `which`."""
        chosen = np.flatnonzero(which)
        return Arcs._make(each.take(chosen, axis=0) if len(each) else each for each in self)

    def first(self, count: int) -> "Arcs":
        """A view of so many."""
        return Arcs._make(column[:count] for column in self)

    def reversed(self) -> "Arcs":
        """The same edges, as their other ends list them. The lowest bit of a tag is the side."""
        keys = self.vertices << TAG_BITS | (self.keys & TAG_MASK ^ 1)
        return Arcs(self.neighbours, keys, self.copies.copy(), self.attributes)

    def negated(self) -> "Arcs":
        """The removal of these arcs."""
        return self._replace(copies=-self.copies)

    @staticmethod
    def join(*some: "Arcs") -> "Arcs":
        """One after another. The result may be one of them."""
        full = [arcs for arcs in some if len(arcs.copies)] or some[:1]
        return Arcs._make(map(np.concatenate, zip(*full, strict=True))) if full[1:] else full[0]


NO_ARCS = Arcs.empty(0, 0)


@inline
def arc_of(arcs: Arcs, i: int) -> Arc:
    """One of them, as lists know it."""
    return Arc(arcs.keys[i], arcs.attributes, i)


class Entries(NamedTuple):
    """Copies of the cells of some lists, list after list."""

    lengths: Int64s  # by list
    entries: Int64s
    attributes: Float32s  # [entries, width]


class Filter(NamedTuple):
    """Passes the entries for which `flags[number] & mask == value`, and all if `mask` is 0."""

    flags: Bytes
    mask: int
    value: int


EVERY_ENTRY = Filter(np.zeros(0, np.uint8), 0, 0)


class _Bookkeeping(NamedTuple):
    allocators: Int64s  # [cores, ALLOCATOR_CELLS]
    top: Int64s  # [1]: where the part of the pool begins that is in no arena
    published: Int64s  # heads
    touched: Bools
    rehashed: Bools
    sums: Sums


class Lists:
    """Multisets of keys. Those of up to 2^`short_order` entries are short, the others hashed."""

    def __init__(
        self, short_order: int, threads: Pool, hash_key: int, attribute_width: int = 0
    ) -> None:
        self.attribute_width = attribute_width
        self.copies = 0  # of all keys, in all lists
        self.checksums = Checksums(threads)
        self.touched = Flags()  # the lists that have changed since `publish`
        self.rehashed = (
            Flags()
        )  # those that got, changed or lost a hashed block; its user clears it
        self._short_order, self._threads = short_order, threads
        self._multiplier = hash_key * 0x9E3779B97F4A7C15 % 2**63 | 1
        self._heads, self._published, self._pool = (Column(np.int64) for _ in range(3))
        self._attributes = Column(np.float32, attribute_width)
        self._allocators = np.zeros((threads.cores, ALLOCATOR_CELLS), np.int64)
        self._top = np.array([8])  # no block starts at 0, which means "none"

    @property
    def heads(self) -> Int64s:
        """The head of each list: zero if it is empty."""
        return self._heads.array

    @property
    def published_heads(self) -> Int64s:
        """Those that readers have."""
        return self._published.array

    @property
    def blocks(self) -> Blocks:
        """The lists as kernels see them, until the next change."""
        pool, attributes = self._pool.array, self._attributes.array
        return Blocks(self.heads, pool, self._short_order, self._multiplier, attributes)

    @property
    def cells(self) -> int:
        """How much of the pool has ever been given out, of `MAX_POOL_CELLS`."""
        return int(self._top[0])

    @property
    def cell_bytes(self) -> int:
        """Of one cell of the pool, with its attributes."""
        return 8 + 4 * self.attribute_width

    @property
    def arc_size(self) -> int:
        """About how many times the memory of an arc without attributes one of `Arcs` takes."""
        return 1 + self.attribute_width // 6

    def count_blocks(self) -> tuple[Int64s, Int64s]:
        """How many are in use, and how many are free, each [allocators, orders]."""
        counts = self._allocators.copy()
        return counts[:, USED_BLOCKS:][:, :ORDERS], counts[:, FREE_BLOCKS:][:, :ORDERS]

    def extend_to(self, count: int) -> None:
        """Make sure that there are `count` lists."""
        for column in (self._heads, self._published, self.touched, self.rehashed, self.checksums):
            column.extend_to(count)

    def reserve(self, lengths: Int64s) -> None:
        """Size the lists, empty where `lengths` is not 0, for entries about to be added."""
        self._top[0] = _reserve(self.blocks, self._bookkeeping, lengths)
        self._make_room()

    def change(self, arcs: Arcs) -> None:
        """Add or remove each arc, in order for each list. Leaves in `arcs` what changed."""
        done, count = np.zeros(self._threads.cores, np.int64), len(arcs.copies)
        assert arcs.attributes.size == count * self.attribute_width
        while True:
            arguments = (self.blocks, self._bookkeeping, arcs, done, MAX_LENGTH)
            added = self._threads.shard(count, _ARCS_FOR_THREADS, _change, *arguments)
            self.copies += sum(added)
            if (done == _TOO_LONG).any():
                raise MemoryError(f"a vertex has too many distinct edges: about {MAX_LENGTH:,}")
            if (done[: len(added)] == count).all():
                return
            self._make_room()

    def are_intact(self, numbers: slice) -> bool:
        """Whether these lists hold what was put in them. See `Checksums.are_zero`."""
        left = self.checksums.copy()
        left.note_lists(self.blocks, np.arange(numbers.start, numbers.stop), -1)
        return left.are_zero(numbers)

    def lengths(self, lists: Int64s) -> Int64s:
        """How many entries each of these lists has."""
        return self.heads.take(lists) & MAX_LENGTH

    def are_hashed(self, lists: Int64s) -> Bools:
        """Which of these lists are hash tables."""
        hashed: Bools = uncompiled(order_of)(self.heads.take(lists)) > self._short_order
        return hashed

    def gather(
        self, lists: Int64s, wanted: Filter = EVERY_ENTRY, into: Entries | None = None
    ) -> Entries:
        """The wanted entries of these lists."""
        lengths, blocks, share = self.lengths(lists), self.blocks, self._threads.share
        if wanted.mask:
            share(len(lists), _LISTS_AT_ONCE, _count_wanted, blocks, lists, wanted, lengths)
        starts = np.append(0, lengths.cumsum())
        found = into or Entries(
            lengths,
            np.empty(starts[-1], np.int64),
            empty_attributes(starts[-1], self.attribute_width),
        )
        share(len(lists), _LISTS_AT_ONCE, _gather, blocks, lists, wanted, starts, *found[1:])
        return found

    def arcs(self, lists: Int64s, wanted: Filter = EVERY_ENTRY) -> Arcs:
        """What `gather` finds, as arcs."""
        lengths, entries, attributes = self.gather(lists, wanted)
        return Arcs(lists.repeat(lengths), entries >> COPY_BITS, entries & MAX_COPIES, attributes)

    def arcs_in_slices(self, lists: Int64s, wanted: Filter = EVERY_ENTRY) -> Iterator[Arcs]:
        """As `arcs`, for lists that may hold much of the graph. They may be changed meanwhile.

        Work on arcs takes many times the memory of their entries. A list is read whole when its
        turn comes, so one that is longer than a slice costs one copy of its entries.
        """
        size = max(1, ARCS_IN_A_SLICE * self._threads.cores // self.arc_size)
        slices_before = self.lengths(lists).cumsum() // size
        for some in np.split(lists, np.flatnonzero(np.diff(slices_before)) + 1):
            lengths, entries, attributes = self.gather(some, wanted)
            ends = lengths.cumsum()
            for first in range(0, len(entries), size):
                counts = np.diff(ends.clip(first, first + size), prepend=first)
                part, rows = entries[first : first + size], attributes[first : first + size]
                yield Arcs(some.repeat(counts), part >> COPY_BITS, part & MAX_COPIES, rows)

    def publish(self) -> Blocks:
        """The lists as they are now, for readers. No read may be running. `settle` must follow."""
        published = self.blocks
        self._heads, self._published = self._published, self._heads
        return published

    def settle(self, touched: Int64s) -> None:
        """Given all of `touched`: bring `heads` up to date, and free what readers have left."""
        arguments = (self.blocks, self._bookkeeping, touched)
        self._threads.shard(len(touched), _ARCS_FOR_THREADS, _settle, *arguments)

    @property
    def _bookkeeping(self) -> _Bookkeeping:
        of_changes = (self.touched.array, self.rehashed.array, self.checksums.sums)
        return _Bookkeeping(self._allocators, self._top, self._published.array, *of_changes)

    def _make_room(self) -> None:
        if self.cells >= MAX_POOL_CELLS:
            raise MemoryError("a partition's lists have outgrown their pool; use more workers")
        self._pool.extend_to(min(self.cells + self.cells // 16 + _SPARE_CELLS, MAX_POOL_CELLS - 1))
        self._attributes.extend_to(len(self._pool.array) if self.attribute_width else 0)


@kernel
def _reserve(blocks: Blocks, books: _Bookkeeping, lengths: Int64s) -> int:
    top: int = books.top[0]
    for number in range(len(lengths)):
        if lengths[number]:
            order = order_for(blocks, lengths[number])
            blocks.heads[number] = top << START_SHIFT | order << ORDER_SHIFT
            books.touched[number], books.rehashed[number] = True, order > blocks.short_order
            books.allocators[shard_of(number, len(books.allocators)), USED_BLOCKS + order] += 1
            top += 1 << order
    return top


@inline
def _has_room(blocks: Blocks, books: _Bookkeeping, allocator: Int64s, cells: int) -> bool:
    """Give the allocator a new arena if it needs one, and say whether the pool reaches its end."""
    if allocator[ARENA_STOP] - allocator[ARENA_START] < cells:
        size = max(cells, min(max(2 * cells, books.top[0] >> 9), ARENA_CELLS))
        allocator[ARENA_START] = fetch_add(books.top, 0, size)
        allocator[ARENA_STOP] = allocator[ARENA_START] + size
    return allocator[ARENA_STOP] <= len(blocks.pool)  # type: ignore[no-any-return]


@inline
def _prefetch_for(blocks: Blocks, arcs: Arcs, i: int) -> None:
    head = blocks.heads[arcs.vertices[i]]
    if is_hashed(blocks, head):
        at = start_of(head) + first_cell(blocks, head, probe_key(blocks, arc_of(arcs, i)))
    elif arcs.copies[i] > 0:
        at = start_of(head) + length_of(head)
    else:
        at = start_of(head)
        prefetch_list(blocks, head, 256)
    prefetch(blocks.pool, at)
    if blocks.attributes.shape[1]:
        prefetch(blocks.attributes, at * blocks.attributes.shape[1])


@inline
def _change_one(blocks: Blocks, books: _Bookkeeping, allocator: Int64s, arcs: Arcs, i: int) -> None:
    number, copies, takes_either = arcs.vertices[i], arcs.copies[i], arcs.keys[i] & EITHER_SIDE
    if takes_either:
        arcs.keys[i] ^= EITHER_SIDE
        arcs.keys[i] ^= not has_arc(blocks, blocks.heads[number], arc_of(arcs, i))
    arc = arc_of(arcs, i)
    before = blocks.heads[number]
    shared = is_same_block(books.published[number], before)
    shared = shared and before != 0 and not is_hashed(blocks, before)
    if copies > 0:
        head = add(blocks, allocator, before, arc, copies, shared)
    else:
        head, removed = remove(blocks, allocator, before, arc, -copies, shared)
        if removed != -copies:  # seldom, so threads do not fight over this array's cache lines
            arcs.copies[i] = -removed
    blocks.heads[number], books.touched[number] = head, True
    if max(order_of(head), order_of(before)) > blocks.short_order:
        books.rehashed[number] |= not is_same_block(head, before)


@kernel
def _change(
    shard: Shard, blocks: Blocks, books: _Bookkeeping, arcs: Arcs, done: Int64s, longest: int
) -> int:
    """Go on from `done[shard]`, and leave there where it stopped: early, if the pool must grow.

    Returns how many copies it added, less those that it removed.
    """
    added = 0
    for first in range(done[shard.number], len(arcs.vertices), PICKED_AT_ONCE):
        own = shard.picked[: pick(shard, arcs.vertices, first)]
        for at in range(len(own)):
            far = own[min(at + 2 * _AHEAD, len(own) - 1)]
            prefetch(blocks.heads, arcs.vertices[far])
            prefetch(books.published, arcs.vertices[far])
            prefetch(books.touched, arcs.vertices[far])
            prefetch(arcs.keys, far)
            prefetch(arcs.copies, far)
            _prefetch_for(blocks, arcs, own[min(at + _AHEAD, len(own) - 1)])
            i, number = own[at], arcs.vertices[own[at]]
            if arcs.copies[i] == 0:
                continue
            allocator = books.allocators[shard_of(number, len(books.allocators))]
            if arcs.copies[i] > 0 and length_of(blocks.heads[number]) >= longest:
                done[shard.number] = _TOO_LONG  # the length would spill into the head's order
                return added
            cells = fresh_cells_for(blocks, allocator, blocks.heads[number], arcs.copies[i])
            if not _has_room(blocks, books, allocator, cells):
                done[shard.number] = i
                return added
            _change_one(blocks, books, allocator, arcs, i)
            note_arc(books.sums, shard.thread, blocks, number, arc_of(arcs, i), arcs.copies[i])
            added += arcs.copies[i]
    done[shard.number] = len(arcs.vertices)
    return added


@kernel
def _settle(shard: Shard, blocks: Blocks, books: _Bookkeeping, touched: Int64s) -> None:
    for first in range(0, len(touched), PICKED_AT_ONCE):
        own = shard.picked[: pick(shard, touched, first)]
        for at in range(len(own)):
            far = touched[own[min(at + 2 * _AHEAD, len(own) - 1)]]
            prefetch(blocks.heads, far)
            prefetch(books.published, far)
            prefetch(
                blocks.pool, start_of(blocks.heads[touched[own[min(at + _AHEAD, len(own) - 1)]]])
            )
            number = touched[own[at]]
            old, new = blocks.heads[number], books.published[number]
            if old and not is_hashed(blocks, old) and not is_same_block(old, new):
                release(blocks, books.allocators[shard_of(number, len(books.allocators))], old)
            blocks.heads[number], books.touched[number] = new, False


@inline
def is_wanted(wanted: Filter, entry: int) -> bool:
    """Whether a cell of a list holds an entry that passes the filter."""
    if wanted.mask == 0:
        return entry != 0
    flags = wanted.flags[np.uint64(entry >> NUMBER_SHIFT)]
    return (entry != 0) & (flags & wanted.mask == wanted.value)  # type: ignore[no-any-return]


@kernel
def _count_wanted(
    work: Work, blocks: Blocks, lists: Int64s, wanted: Filter, lengths: Int64s
) -> None:
    for some in claims(work):
        for i in some:
            prefetch_list(blocks, blocks.heads[lists[min(i + _AHEAD, some.stop - 1)]], 64)
            head, count = blocks.heads[lists[i]], 0
            for at in range(start_of(head), stop_of(blocks, head)):
                count += is_wanted(wanted, blocks.pool[np.uint64(at)])
            lengths[i] = count


@kernel
def _gather(
    work: Work,
    blocks: Blocks,
    lists: Int64s,
    wanted: Filter,
    starts: Int64s,
    entries: Int64s,
    attributes: Float32s,
) -> None:
    for some in claims(work):
        for i in some:
            prefetch_list(blocks, blocks.heads[lists[min(i + _AHEAD, some.stop - 1)]], 64)
            at, filled, stop = start_of(blocks.heads[lists[i]]), starts[i], starts[i + 1]
            while filled < stop:
                entry = entries[np.uint64(filled)] = blocks.pool[np.uint64(at)]
                copy_attributes(blocks.attributes, at, attributes, filled)
                filled += is_wanted(wanted, entry)
                at += 1
