"""The layout of one list in a pool of int64, and how one list is changed.

A list is a multiset of keys. Its *head* packs where its block starts, the block's order (it has
2^order cells) and how many entries it holds. An *entry* packs a key and how many copies there are:

    head   | start: 31 | order: 5 | length: 27 |
    entry  | number: 31 | tag: 10 | copies: 22 |       key = number and tag

A short list fills its block from the front and is searched. A block of more than `short_order` is
a hash table with linear probing and zeros for holes, so a change costs the same at any length.
A key's copies may be spread over several entries.

Where edges have *attributes*, each cell has a row of them in a second pool, which moves with it.
Only copies with equal attributes share an entry, and a table hashes those with the key, so that any
number of copies of one edge spread out. Attributes are finite, and no zero among them is negative.

Each shard of the lists has an allocator of its own, so threads change lists without locks.
"""

from typing import NamedTuple

import numpy as np

from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import prefetch
from graphtide.protocol.arrays import Float32s, Int64s

TAG_BITS = 10
COPY_BITS = 22
MAX_COPIES = (1 << COPY_BITS) - 1
NUMBER_SHIFT = TAG_BITS + COPY_BITS
ORDER_SHIFT = 27
START_SHIFT = 32
MAX_LENGTH = (1 << ORDER_SHIFT) - 1

# An allocator is a row of int64. For each order it has the first free block, which links to the
# next. Then come the bounds of its arena: a part of the pool that has never been used. Last, for
# each order, are how many blocks are in use and how many are free.
ORDERS = 32
ARENA_START, ARENA_STOP = ORDERS, ORDERS + 1
USED_BLOCKS = ORDERS + 8
FREE_BLOCKS = USED_BLOCKS + ORDERS
ALLOCATOR_CELLS = FREE_BLOCKS + ORDERS


class Blocks(NamedTuple):
    """A family of lists, as kernels see it."""

    heads: Int64s  # [lists], zero for an empty list
    pool: Int64s
    short_order: int
    multiplier: int  # of the hash: odd, and secret, since outsiders choose a hub's neighbours
    attributes: Float32s  # [cells, width]. Without attributes the width is 0, and so are the rows


class Arc(NamedTuple):
    """What an entry counts copies of: a key, with the attributes `attributes[row]`."""

    key: int
    attributes: Float32s
    row: int


@inline
def start_of(head: int) -> int:
    """Where the list's block begins in the pool."""
    return head >> START_SHIFT


@inline
def order_of(head: int) -> int:
    """The list's block has 2^order cells."""
    return (head >> ORDER_SHIFT) & 31


@inline
def length_of(head: int) -> int:
    """How many entries the list has."""
    return head & MAX_LENGTH


@inline
def is_hashed(blocks: Blocks, head: int) -> bool:
    """Whether the list's block is a hash table."""
    return order_of(head) > blocks.short_order


@inline
def stop_of(blocks: Blocks, head: int) -> int:
    """All of the list's entries lie before this cell of the pool."""
    return start_of(head) + (1 << order_of(head) if is_hashed(blocks, head) else length_of(head))


@inline
def arc_at(blocks: Blocks, at: int) -> Arc:
    """That of the entry in a cell of the pool."""
    return Arc(blocks.pool[at] >> COPY_BITS, blocks.attributes, at)


@inline
def copy_attributes(source: Float32s, source_row: int, target: Float32s, target_row: int) -> None:
    """`target[target_row] = source[source_row]`, which does nothing without attributes."""
    for column in range(target.shape[1]):
        target[target_row, column] = source[source_row, column]


@inline
def probe_key(blocks: Blocks, arc: Arc) -> int:
    """What a hashed list hashes for the arc. Without attributes it is the key."""
    bits = np.uint64(arc.key)
    for column in range(blocks.attributes.shape[1]):
        bits *= np.uint64(blocks.multiplier)
        bits = (bits ^ (bits >> np.uint64(32))) * np.uint64(blocks.multiplier)
        bits += np.float32(arc.attributes[arc.row, column]).view(np.uint32)
    return np.int64(bits)  # type: ignore[return-value]


@inline
def first_cell(blocks: Blocks, head: int, key: int) -> int:
    """Where probing for a `probe_key` begins, counted from the start of a hashed block."""
    bits = np.uint64(key) * np.uint64(blocks.multiplier)
    bits = (bits ^ (bits >> np.uint64(32))) * np.uint64(0xD6E8FEB86659FD93)
    # The low bits, so that entries listed in one table's order do not pile up in a smaller one.
    return np.int64(bits >> np.uint64(32)) & ((1 << order_of(head)) - 1)  # type: ignore[return-value]


@inline
def prefetch_list(blocks: Blocks, head: int, cells: int) -> None:
    """Start fetching up to `cells` of the list's first cells."""
    start = start_of(head)
    for cell in range(start, start + min(length_of(head), cells) + 7, 8):
        prefetch(blocks.pool, cell)


@inline
def is_same_block(head: int, other: int) -> bool:
    """Whether two heads differ at most in their lengths."""
    return head >> ORDER_SHIFT == other >> ORDER_SHIFT


@inline
def order_for(blocks: Blocks, length: int) -> int:
    """The order of the smallest block that holds `length` entries."""
    cells = length if length <= 1 << blocks.short_order else length + length // 3 + 1
    order = 0
    while 1 << order < cells:
        order += 1
    return order


@inline
def capacity_of(blocks: Blocks, order: int) -> int:
    """How many entries a list can have before it doubles a block of this order."""
    cells = 1 << order
    return cells - cells // 4 * (order > blocks.short_order)


@inline
def _is_sparse(blocks: Blocks, head: int) -> bool:
    """Whether the list should halve its block. A hash table waits longer, as it is dear to move."""
    sixteenths = 3 if is_hashed(blocks, head) else 6
    return 16 * length_of(head) < sixteenths << order_of(head)


@inline
def fresh_cells_for(blocks: Blocks, allocator: Int64s, head: int, copies: int) -> int:
    """The most cells of its arena that adding so many copies takes, or if negative removing them.

    A hash table may be a large part of the pool, so it asks only for what it is sure to need.
    """
    order, length = order_of(head), length_of(head)
    if not is_hashed(blocks, head):
        return 2 << order
    if copies > 0 and length >= capacity_of(blocks, order):
        order += 1
    elif copies < 0 and _is_sparse(blocks, head - min(-copies, length)):
        order -= 1
    else:
        return 0
    return 0 if _smallest_free(allocator, order) < ORDERS else 1 << order


@inline
def _smallest_free(allocator: Int64s, order: int) -> int:
    """The lowest order from this one on of which a block is free, or `ORDERS`."""
    while order < ORDERS and not allocator[order]:
        order += 1
    return order


@inline
def _free(blocks: Blocks, allocator: Int64s, start: int, order: int) -> None:
    blocks.pool[start], allocator[order] = allocator[order], start
    allocator[FREE_BLOCKS + order] += 1


@inline
def _allocate(blocks: Blocks, allocator: Int64s, order: int) -> int:
    """The head of a new, empty list. The caller has made sure that the arena has room.

    A larger free block is split if need be, or lists that shrink together would double the pool.
    """
    found = _smallest_free(allocator, order)
    if found < ORDERS:
        start: int = allocator[found]
        following = allocator[found] = blocks.pool[start]
        allocator[FREE_BLOCKS + found] -= 1
        for cell in range(following, following + min(1 << order, 64), 8):
            prefetch(blocks.pool, cell)
        for spare in range(order, found):
            _free(blocks, allocator, start + (1 << spare), spare)
    else:
        start = allocator[ARENA_START]
        allocator[ARENA_START] += 1 << order
    allocator[USED_BLOCKS + order] += 1
    if order > blocks.short_order:
        for cell in range(start, start + (1 << order)):
            blocks.pool[cell] = 0
    return start << START_SHIFT | order << ORDER_SHIFT


@inline
def release(blocks: Blocks, allocator: Int64s, head: int) -> None:
    """Free the list's block."""
    _free(blocks, allocator, start_of(head), order_of(head))
    allocator[USED_BLOCKS + order_of(head)] -= 1


@inline
def _append(blocks: Blocks, head: int, arc: Arc, copies: int) -> int:
    start, cell = start_of(head), length_of(head)
    if is_hashed(blocks, head):
        cell = first_cell(blocks, head, probe_key(blocks, arc))
        while blocks.pool[start + cell]:
            cell = (cell + 1) & ((1 << order_of(head)) - 1)
    blocks.pool[start + cell] = arc.key << COPY_BITS | copies
    copy_attributes(arc.attributes, arc.row, blocks.attributes, start + cell)
    return head + 1


@inline
def _copy_cell(blocks: Blocks, source: int, target: int) -> None:
    blocks.pool[target] = blocks.pool[source]
    copy_attributes(blocks.attributes, source, blocks.attributes, target)


@inline
def _delete(blocks: Blocks, head: int, at: int) -> int:
    pool, start = blocks.pool, start_of(head)
    if not is_hashed(blocks, head):
        _copy_cell(blocks, start + length_of(head) - 1, at)
        return head - 1
    # Close the gap, so that no probe meets a hole before its entry.
    mask = (1 << order_of(head)) - 1
    gap = at - start
    cell = (gap + 1) & mask
    while pool[start + cell]:
        first = first_cell(blocks, head, probe_key(blocks, arc_at(blocks, start + cell)))
        if (cell - first) & mask >= (cell - gap) & mask:
            _copy_cell(blocks, start + cell, start + gap)
            gap = cell
        cell = (cell + 1) & mask
    pool[start + gap] = 0
    return head - 1


@inline
def _has_attributes_of(blocks: Blocks, at: int, arc: Arc) -> bool:
    are_equal = True
    for column in range(blocks.attributes.shape[1]):
        are_equal &= blocks.attributes[at, column] == arc.attributes[arc.row, column]
    return are_equal


@inline
def _find(blocks: Blocks, head: int, arc: Arc, room: int) -> int:
    """The pool's cell with an entry for the arc that can count `room` more copies, or 0."""
    pool, start = blocks.pool, start_of(head)
    lowest, limit = arc.key << COPY_BITS | 1, np.uint64(MAX_COPIES - room)
    if not is_hashed(blocks, head) and blocks.attributes.shape[1]:
        for at in range(start, start + length_of(head)):
            if np.uint64(pool[at] - lowest) < limit and _has_attributes_of(blocks, at, arc):
                return at
        return 0
    if not is_hashed(blocks, head):
        found = 0
        for at in range(start, start + length_of(head)):  # no early exit, so it is vectorised
            found = max(found, at if np.uint64(pool[np.uint64(at)] - lowest) < limit else 0)
        return found
    cell = first_cell(blocks, head, probe_key(blocks, arc))
    while pool[start + cell]:
        at = start + cell
        if np.uint64(pool[at] - lowest) < limit and _has_attributes_of(blocks, at, arc):
            return at
        cell = (cell + 1) & ((1 << order_of(head)) - 1)
    return 0


@inline
def has_arc(blocks: Blocks, head: int, arc: Arc) -> bool:
    """Whether the list has a copy of it."""
    return _find(blocks, head, arc, 0) != 0


@kernel
def _move(blocks: Blocks, allocator: Int64s, head: int, order: int, keep_old: bool) -> int:
    """Copy a list to a new block of the given order, and return its head there."""
    moved, pool = _allocate(blocks, allocator, order), blocks.pool
    if is_hashed(blocks, head) or is_hashed(blocks, moved):
        for at in range(start_of(head), stop_of(blocks, head)):
            if pool[at]:
                moved = _append(blocks, moved, arc_at(blocks, at), pool[at] & MAX_COPIES)
    else:
        source, target = np.uint64(start_of(head)), np.uint64(start_of(moved))
        for cell in range(np.uint64(length_of(head))):
            pool[target + np.uint64(cell)] = pool[source + np.uint64(cell)]
        for cell in range(length_of(head) if blocks.attributes.shape[1] else 0):
            rows = blocks.attributes
            copy_attributes(rows, start_of(head) + cell, rows, start_of(moved) + cell)
        moved += length_of(head)
    if head and not keep_old:
        release(blocks, allocator, head)
    return moved


@inline
def put(blocks: Blocks, head: int, arc: Arc, copies: int) -> int:
    """The list's head after adding copies of an arc, to a block that has room."""
    # A short list is not searched: appending reads nothing, and changes nothing that a reader sees.
    at = _find(blocks, head, arc, copies) if is_hashed(blocks, head) else 0
    if at:
        blocks.pool[at] += copies
        return head
    return _append(blocks, head, arc, copies)


@inline
def add(blocks: Blocks, allocator: Int64s, head: int, arc: Arc, copies: int, shared: bool) -> int:
    """The list's head after adding copies of an arc. A `shared` block is being read."""
    is_full = length_of(head) >= capacity_of(blocks, order_of(head))
    if head == 0 or is_full:
        head = _move(blocks, allocator, head, order_of(head) + is_full, shared)
    return put(blocks, head, arc, copies)


@inline
def remove(
    blocks: Blocks, allocator: Int64s, head: int, arc: Arc, copies: int, shared: bool
) -> tuple[int, int]:
    """The list's head after removing up to `copies` of an arc, and how many there were."""
    removed = 0
    while removed < copies:
        at = _find(blocks, head, arc, 0)
        if at == 0:
            break
        if shared:  # it has to be copied anyway, so fitting its block to it costs nothing
            moved = _move(blocks, allocator, head, order_for(blocks, length_of(head)), True)
            head, at, shared = moved, at - start_of(head) + start_of(moved), False
        taken = min(copies - removed, blocks.pool[at] & MAX_COPIES)
        blocks.pool[at] -= taken
        removed += taken
        if blocks.pool[at] & MAX_COPIES == 0:
            head = _delete(blocks, head, at)
    if removed and length_of(head) == 0:
        release(blocks, allocator, head)
        head = 0
    elif removed and _is_sparse(blocks, head):
        head = _move(blocks, allocator, head, order_of(head) - 1, False)
    return head, removed
