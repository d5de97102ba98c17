"""The layout of one list in a pool of int64, and the kernels that change it.

A list is a multiset of keys. Its *head* packs where its block starts, the block's order (it has
2^order cells) and how many entries it holds. An *entry* packs a key and how many copies there are:

    head   | start: 31 | order: 5 | length: 27 |
    entry  | number: 31 | tag: 10 | copies: 22 |       key = number and tag

A short list fills its block from the front and is searched. A block of more than `short_order` is
a hash table with linear probing and zeros for holes, so a change costs the same at any length.
A key's copies may be spread over several entries.
"""

from typing import NamedTuple

import numpy as np

from graphtide.model.compiling import inline, kernel
from graphtide.model.lanes import prefetch
from graphtide.protocol.arrays import Bools, Int64s

TAG_BITS = 10
COPY_BITS = 22
MAX_COPIES = (1 << COPY_BITS) - 1
NUMBER_SHIFT = TAG_BITS + COPY_BITS
ORDER_SHIFT = 27
START_SHIFT = 32
MAX_LENGTH = (1 << ORDER_SHIFT) - 1
TOP = 31  # `free[TOP]` is where the unused part of the pool begins

_AHEAD = 16


class Blocks(NamedTuple):
    """A family of lists, as kernels see it."""

    heads: Int64s  # [lists], zero for an empty list
    pool: Int64s
    free: Int64s  # [32], the first free block of each order, which links to the next
    short_order: int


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
def first_cell(head: int, key: int) -> int:
    """Where probing for `key` begins, counted from the start of a hashed block."""
    bits = np.uint64(key) * np.uint64(0x9E3779B97F4A7C15)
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
def _is_same_block(head: int, other: int) -> bool:
    return head >> ORDER_SHIFT == other >> ORDER_SHIFT


@inline
def _order_for(blocks: Blocks, length: int) -> int:
    """The order of the smallest block that holds `length` entries."""
    cells = length if length <= 1 << blocks.short_order else length + length // 3 + 1
    order = 0
    while 1 << order < cells:
        order += 1
    return order


@inline
def _is_sparse(blocks: Blocks, head: int) -> bool:
    """Whether the list should halve its block. A hash table waits longer, as it is dear to move."""
    sixteenths = 3 if is_hashed(blocks, head) else 6
    return 16 * length_of(head) < sixteenths << order_of(head)


@inline
def _allocate(blocks: Blocks, order: int) -> int:
    """The head of a new, empty list. The caller has made sure that the pool has room."""
    start: int = blocks.free[order]
    if start:
        following = blocks.free[order] = blocks.pool[start]
        for cell in range(following, following + min(1 << order, 64), 8):
            prefetch(blocks.pool, cell)
    else:
        start = blocks.free[TOP]
        blocks.free[TOP] += 1 << order
    if order > blocks.short_order:
        for cell in range(start, start + (1 << order)):
            blocks.pool[cell] = 0
    return start << START_SHIFT | order << ORDER_SHIFT


@inline
def _release(blocks: Blocks, head: int) -> None:
    blocks.pool[start_of(head)] = blocks.free[order_of(head)]
    blocks.free[order_of(head)] = start_of(head)


@inline
def _append(blocks: Blocks, head: int, entry: int) -> int:
    start, cell = start_of(head), length_of(head)
    if is_hashed(blocks, head):
        cell = first_cell(head, entry >> COPY_BITS)
        while blocks.pool[start + cell]:
            cell = (cell + 1) & ((1 << order_of(head)) - 1)
    blocks.pool[start + cell] = entry
    return head + 1


@inline
def _delete(blocks: Blocks, head: int, at: int) -> int:
    pool, start = blocks.pool, start_of(head)
    if not is_hashed(blocks, head):
        pool[at] = pool[start + length_of(head) - 1]
        return head - 1
    # Close the gap, so that no probe meets a hole before its entry.
    mask = (1 << order_of(head)) - 1
    gap = at - start
    cell = (gap + 1) & mask
    while pool[start + cell]:
        displacement = (cell - first_cell(head, pool[start + cell] >> COPY_BITS)) & mask
        if displacement >= (cell - gap) & mask:
            pool[start + gap], gap = pool[start + cell], cell
        cell = (cell + 1) & mask
    pool[start + gap] = 0
    return head - 1


@inline
def _find(blocks: Blocks, head: int, key: int, room: int) -> int:
    """The pool's cell with an entry for `key` that can count `room` more copies, or 0."""
    pool, start = blocks.pool, start_of(head)
    lowest, limit = key << COPY_BITS | 1, np.uint64(MAX_COPIES - room)
    if not is_hashed(blocks, head):
        found = 0
        for at in range(start, start + length_of(head)):  # no early exit, so it is vectorised
            found = max(found, at if np.uint64(pool[np.uint64(at)] - lowest) < limit else 0)
        return found
    cell = first_cell(head, key)
    while pool[start + cell]:
        if np.uint64(pool[start + cell] - lowest) < limit:
            return start + cell
        cell = (cell + 1) & ((1 << order_of(head)) - 1)
    return 0


@kernel
def _move(blocks: Blocks, head: int, order: int, keep_old: bool) -> int:
    """Copy a list to a new block of the given order, and return its head there."""
    moved, pool = _allocate(blocks, order), blocks.pool
    if is_hashed(blocks, head) or is_hashed(blocks, moved):
        for at in range(start_of(head), stop_of(blocks, head)):
            if pool[at]:
                moved = _append(blocks, moved, pool[at])
    else:
        source, target = np.uint64(start_of(head)), np.uint64(start_of(moved))
        for cell in range(np.uint64(length_of(head))):
            pool[target + np.uint64(cell)] = pool[source + np.uint64(cell)]
        moved += length_of(head)
    if head and not keep_old:
        _release(blocks, head)
    return moved


@inline
def _put(blocks: Blocks, head: int, key: int, copies: int) -> int:
    """The list's head after adding copies of a key, to a block that has room."""
    # A short list is not searched: appending reads nothing, and changes nothing that a reader sees.
    at = _find(blocks, head, key, copies) if is_hashed(blocks, head) else 0
    if at:
        blocks.pool[at] += copies
        return head
    return _append(blocks, head, key << COPY_BITS | copies)


@inline
def _add(blocks: Blocks, head: int, key: int, copies: int, shared: bool) -> int:
    """The list's head after adding copies of a key."""
    cells = 1 << order_of(head)
    is_full = length_of(head) >= (cells - cells // 4 if is_hashed(blocks, head) else cells)
    if head == 0 or is_full:
        head = _move(blocks, head, order_of(head) + is_full, shared)
    return _put(blocks, head, key, copies)


@inline
def _remove(blocks: Blocks, head: int, key: int, copies: int, shared: bool) -> tuple[int, int]:
    """The list's head after removing up to `copies` of a key, and how many there were."""
    removed = 0
    while removed < copies:
        at = _find(blocks, head, key, 0)
        if at == 0:
            break
        if shared:  # it has to be copied anyway, so fitting its block to it costs nothing
            moved, shared = _move(blocks, head, _order_for(blocks, length_of(head)), True), False
            head, at = moved, at - start_of(head) + start_of(moved)
        taken = min(copies - removed, blocks.pool[at] & MAX_COPIES)
        blocks.pool[at] -= taken
        removed += taken
        if blocks.pool[at] & MAX_COPIES == 0:
            head = _delete(blocks, head, at)
    if removed and length_of(head) == 0:
        _release(blocks, head)
        head = 0
    elif removed and _is_sparse(blocks, head):
        head = _move(blocks, head, order_of(head) - 1, False)
    return head, removed


@kernel
def change(
    blocks: Blocks,
    published: Int64s,
    lists: Int64s,
    keys: Int64s,
    copies: Int64s,
    moved: Bools,
    first: int,
) -> int:
    """Add `copies[i]` of `keys[i]` to `lists[i]`, or remove them if negative, from i = `first` on.

    Leaves in `copies` what really changed, and flags in `moved` the lists whose hashed block was
    replaced. A short block that `published` heads point to is being read, so a removal copies it
    first. Returns where it stopped, which is early if the pool might run out.
    """
    for i in range(first, len(lists)):
        if i + 2 * _AHEAD < len(lists):
            prefetch(blocks.heads, lists[i + 2 * _AHEAD])
            prefetch(published, lists[i + 2 * _AHEAD] if len(published) else 0)
            ahead = blocks.heads[lists[i + _AHEAD]]
            if is_hashed(blocks, ahead):
                prefetch(blocks.pool, start_of(ahead) + first_cell(ahead, keys[i + _AHEAD]))
            elif copies[i + _AHEAD] > 0:
                prefetch(blocks.pool, start_of(ahead) + length_of(ahead))
            else:
                prefetch_list(blocks, ahead, 256)
        number = lists[i]
        before = blocks.heads[number]
        if blocks.free[TOP] + (2 << order_of(before)) > len(blocks.pool):
            return i
        shared = number < len(published) and _is_same_block(published[number], before)
        shared = shared and before != 0 and not is_hashed(blocks, before)
        if copies[i] > 0:
            head = _add(blocks, before, keys[i], copies[i], shared)
        else:
            head, removed = _remove(blocks, before, keys[i], -copies[i], shared)
            copies[i] = -removed
        blocks.heads[number] = head
        if max(order_of(head), order_of(before)) > blocks.short_order:
            moved[number] |= not _is_same_block(head, before)
    return len(lists)


@kernel
def reserve(blocks: Blocks, lengths: Int64s) -> None:
    """Give each list, all empty so far, a block for `lengths[list]` entries."""
    for number in range(len(lengths)):
        if lengths[number]:
            blocks.heads[number] = _allocate(blocks, _order_for(blocks, lengths[number]))


@kernel
def fill(blocks: Blocks, lists: Int64s, keys: Int64s, copies: Int64s) -> None:
    """Add `copies[i]` of `keys[i]` to `lists[i]`, whose block `reserve` has made large enough."""
    for i in range(len(lists)):
        if i + 3 * _AHEAD < len(lists):
            prefetch(blocks.heads, lists[i + 3 * _AHEAD])
            ahead, key = blocks.heads[lists[i + _AHEAD]], keys[i + _AHEAD]
            cell = first_cell(ahead, key) if is_hashed(blocks, ahead) else length_of(ahead)
            prefetch(blocks.pool, start_of(ahead) + cell)
        blocks.heads[lists[i]] = _put(blocks, blocks.heads[lists[i]], keys[i], copies[i])


@kernel
def release_short(blocks: Blocks, heads: Int64s) -> None:
    """Free the short blocks among those that `heads` point to."""
    for i in range(len(heads)):
        prefetch(blocks.pool, start_of(heads[min(i + _AHEAD, len(heads) - 1)]))
        if heads[i] and not is_hashed(blocks, heads[i]):
            _release(blocks, heads[i])


@inline
def _compact(pool: Int64s, start: int, stop: int, entries: Int64s, count: int) -> int:
    """Append the entries in a span of the pool to `entries[:count]`, which has a cell to spare."""
    for at in range(start, stop):
        entry = pool[np.uint64(at)]
        entries[np.uint64(count)] = entry
        count += entry != 0
    return count


@kernel
def gather(blocks: Blocks, heads: Int64s, entries: Int64s) -> None:
    """Copy the entries of the lists with these heads, one list after another."""
    count = 0
    for i in range(len(heads)):
        prefetch_list(blocks, heads[min(i + _AHEAD, len(heads) - 1)], 64)
        count = _compact(blocks.pool, start_of(heads[i]), stop_of(blocks, heads[i]), entries, count)
