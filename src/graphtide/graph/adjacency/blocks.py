"""Changing one block: a short list, or a leaf of a hashed one.

A *shared* block is being read by other threads, up to the length that it had when it was published.
So it may be appended to, and is copied before anything else. Whoever published it frees it.

Where cells are small, adding never searches, and copies of one arc are merged only when they crowd
a leaf. A large payload costs more to store again than to find, so there they are merged at once.
"""

import numpy as np

from graphtide.graph.adjacency.cells import (
    NARROW_TAG_BITS,
    NARROW_TAG_MASK,
    WIDE,
    Adjacency,
    arc_at,
    block_at,
    count_blocks,
    entry_at,
    hash_of,
    length_of,
    start_of,
    stride_of,
)
from graphtide.graph.adjacency.entries import COPY_BITS, MAX_COPIES, TAG_BITS, Arc
from graphtide.graph.adjacency.pages import (
    PARTIAL,
    Heap,
    allocate,
    class_for,
    class_of,
    release,
    words_in,
)
from graphtide.graph.adjacency.ranking import compare_arcs, is_ranked
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import move_items, number_at

MOST_REPEATS = 4  # copies that are added at once as narrow cells. More widen their block

_NARROW_KEYS = (1 << 32 - NARROW_TAG_BITS) - 1 << TAG_BITS | NARROW_TAG_MASK  # the bits they use
_LARGE_PAYLOAD = 4  # words. Widening such a cell adds a fifth to it at most
_SLACK_CLASSES = 2  # a block shrinks once it is so many too large, so none moves back and forth


@inline
def is_narrow(key: int) -> bool:
    return key & ~_NARROW_KEYS == 0


@inline
def most_repeats(lists: Adjacency) -> int:
    """`MOST_REPEATS`, or 1 where copies are merged at once."""
    return MOST_REPEATS if lists.payload < _LARGE_PAYLOAD else 1


@inline
def narrow_cell(key: int) -> int:
    return key >> TAG_BITS << NARROW_TAG_BITS | key & NARROW_TAG_MASK


@inline
def _has_payload_of(lists: Adjacency, block: int, cell: int, arc: Arc) -> bool:
    stop, are_equal = start_of(block) + (cell + 1) * stride_of(lists, block), True
    for word in range(lists.payload):
        stored = lists.words[stop - lists.payload + word]
        are_equal &= stored == number_at(arc.attributes, word, np.uint32(0))
    return are_equal


@inline
def find(lists: Adjacency, block: int, arc: Arc, room: int) -> int:
    """A cell of the arc's that could count `room` more copies if it were wide, or -1."""
    if stride_of(lists, block) == 1:
        wanted, start, found = np.uint32(narrow_cell(arc.key)), start_of(block), np.int32(0)
        for cell in range(length_of(block) * is_narrow(arc.key)):  # no early exit: it vectorises
            is_match = lists.words[np.uint64(start + cell)] == wanted
            found = np.int32(max(found, np.int32(cell + 1) if is_match else np.int32(0)))
        return np.int64(found) - 1  # type: ignore[return-value]
    lowest, limit = arc.key << COPY_BITS | 1, np.uint64(MAX_COPIES - room)
    for cell in range(length_of(block)):
        is_match = np.uint64(entry_at(lists, block, cell) - lowest) < limit
        if is_match and _has_payload_of(lists, block, cell, arc):
            return cell
    return -1


@inline
def put_cell(lists: Adjacency, word: int, block: int, arc: Arc, copies: int) -> None:
    """Write a cell like the block's from this word on. It is wide unless the copy fits."""
    at, stride = np.uint64(word), stride_of(lists, block)
    if block & WIDE:
        entry = arc.key << COPY_BITS | copies
        lists.words[at], lists.words[at + np.uint64(1)] = entry, entry >> 32
    else:
        lists.words[at] = narrow_cell(arc.key)
    for column in range(lists.payload):
        place = at + np.uint64(stride - lists.payload + column)
        lists.words[place] = number_at(arc.attributes, column, np.uint32(0))


@inline
def is_full(lists: Adjacency, block: int) -> bool:
    """Whether it has no room for another cell."""
    return (length_of(block) + 1) * stride_of(lists, block) > words_in(class_of(block))


@inline
def append(lists: Adjacency, block: int, arc: Arc, copies: int) -> int:
    """The head of a block that is not full, with one more cell."""
    put_cell(
        lists, start_of(block) + length_of(block) * stride_of(lists, block), block, arc, copies
    )
    return block + 1


@inline
def _is_late(heap: Heap, block: int, arc: Arc) -> bool:
    """Whether it belongs before the last cell."""
    if not is_ranked(heap.ranking) or length_of(block) == 0:
        return False
    return compare_arcs(heap.ranking, arc_at(heap.lists, block, length_of(block) - 1), arc) > 0


@inline
def _insert(heap: Heap, block: int, arc: Arc, copies: int) -> int:
    """As `append`, but in a ranked family at the arc's place."""
    if _is_late(heap, block, arc):
        return _insert_late(heap, block, arc, copies)
    return append(heap.lists, block, arc, copies)


@kernel
def _insert_late(heap: Heap, block: int, arc: Arc, copies: int) -> int:
    lists, cell, among = heap.lists, 0, length_of(block)
    while among > 1:
        half = among >> 1
        cell += half * (compare_arcs(heap.ranking, arc_at(lists, block, cell + half - 1), arc) <= 0)
        among -= half
    stride = stride_of(lists, block)
    word = start_of(block) + cell * stride
    move_items(lists.words, word, word + stride, (length_of(block) - cell) * stride)
    put_cell(lists, word, block, arc, copies)
    return block + 1


@kernel
def in_order(heap: Heap, block: int) -> int:
    """A block that was appended to in any order, as its family wants it. It may move."""
    if block == 0 or not is_ranked(heap.ranking):
        return block
    lists, new = heap.lists, allocate(heap, class_of(block)) | block & WIDE
    for cell in range(length_of(block)):
        new = _insert(
            heap, new, arc_at(lists, block, cell), entry_at(lists, block, cell) & MAX_COPIES
        )
    release(heap, block)
    return new


@inline
def _count_more(lists: Adjacency, block: int, cell: int, copies: int) -> None:
    """In a wide cell, whose first word ends in its copies."""
    lists.words[start_of(block) + cell * stride_of(lists, block)] += copies


@inline
def _copy_words(lists: Adjacency, source: int, target: int, count: int) -> None:
    for word in range(count):
        lists.words[np.uint64(target + word)] = lists.words[np.uint64(source + word)]


@inline
def _copied(heap: Heap, block: int, cells: int) -> int:
    """The same cells, in a new block that has room for so many."""
    stride = stride_of(heap.lists, block)
    copy = allocate(heap, class_for(cells * stride)) | block & 2 * WIDE - 1
    _copy_words(heap.lists, start_of(block), start_of(copy), length_of(block) * stride)
    return copy


@inline
def _nth_block(lists: Adjacency, heads: tuple[int, int], index: int) -> int:
    """Of a list's blocks, and then one more."""
    return block_at(lists, heads[0], index) if index < count_blocks(lists, heads[0]) else heads[1]


@kernel
def rebuilt(
    heap: Heap, heads: tuple[int, int], mask: int, bits: int, widens: bool, merges: bool
) -> int:
    """A new block, with those cells of a list and a block whose hash has `bits` under the `mask`.

    It is narrow if it can be, unless it `widens`: then it is wide, with room for another cell, and
    may merge the copies of each arc, in quadratic time.
    """
    lists, count, width = heap.lists, int(widens), WIDE * widens
    for index in range(count_blocks(lists, heads[0]) + 1):
        block = _nth_block(lists, heads, index)
        for cell in range(length_of(block)):
            entry = entry_at(lists, block, cell)
            is_taken = hash_of(lists, arc_at(lists, block, cell)) & mask == bits
            fits = (entry & MAX_COPIES == 1) & is_narrow(entry >> COPY_BITS)
            count, width = count + is_taken, width | WIDE * (is_taken and not fits)
    if count == 0:
        return 0
    new = allocate(heap, class_for(count * stride_of(lists, width))) | width
    for index in range(count_blocks(lists, heads[0]) + 1):
        block = _nth_block(lists, heads, index)
        for cell in range(length_of(block)):
            arc, copies = arc_at(lists, block, cell), entry_at(lists, block, cell) & MAX_COPIES
            if hash_of(lists, arc) & mask == bits:
                same = find(lists, new, arc, copies) if merges else -1
                if same < 0:
                    new = _insert(heap, new, arc, copies)
                else:
                    _count_more(lists, new, same, copies)
    if merges:
        unmerged_size, new = new, _copied(heap, new, length_of(new) + 1)
        release(heap, unmerged_size)
    return new


@inline
def with_copies(heap: Heap, block: int, arc: Arc, copies: int, is_shared: bool) -> int:
    """The block's head after adding copies of an arc."""
    lists, length, old = heap.lists, length_of(block), block
    same = find(lists, block, arc, copies) if most_repeats(lists) == 1 else -1
    fits = same < 0 and copies <= most_repeats(lists) and is_narrow(arc.key)
    widens = block & WIDE == 0 and not fits
    cells = length + (same < 0) * (1 if block & WIDE else copies)
    is_outgrown = cells * stride_of(lists, block) > words_in(class_of(block))
    if widens or is_outgrown or (is_shared and (same >= 0 or _is_late(heap, block, arc))):
        is_crowded = same < 0 and length >= 1 << lists.short_order
        if widens or is_crowded:
            block = rebuilt(heap, (block, 0), 0, 0, True, is_crowded)
        else:
            block = _copied(heap, block, cells)
        release(heap, 0 if is_shared else old)
    if same >= 0:
        _count_more(lists, block, same, copies)
        return block
    for _ in range(1 if block & WIDE else copies):
        block = _insert(heap, block, arc, copies)
    return block


@inline
def without_copies(
    heap: Heap, block: int, arc: Arc, copies: int, is_shared: bool
) -> tuple[int, int]:
    """The block's head after removing up to so many copies of an arc, and how many there were."""
    lists, stride, removed = heap.lists, stride_of(heap.lists, block), 0
    while removed < copies:
        cell = find(lists, block, arc, 0)
        if cell < 0:
            break
        if is_shared:
            block, is_shared = _copied(heap, block, length_of(block)), False
        held = entry_at(lists, block, cell) & MAX_COPIES
        taken = min(copies - removed, held)
        removed += taken
        if taken < held:
            _count_more(lists, block, cell, -taken)
        else:
            block, word = block - 1, start_of(block) + cell * stride
            following = (length_of(block) - cell) * stride
            if is_ranked(heap.ranking):
                move_items(lists.words, word + stride, word, following)
            else:
                _copy_words(lists, word + following, word, stride)
    if removed and (length_of(block) == 0 or _should_shrink(heap, block)):
        old, block = block, _copied(heap, block, length_of(block)) if length_of(block) else 0
        release(heap, old)
    return block, removed


@inline
def _should_shrink(heap: Heap, block: int) -> bool:
    """Only into a page that is in use already, so that removals take no more memory."""
    fitting = class_for(length_of(block) * stride_of(heap.lists, block))
    return fitting + _SLACK_CLASSES <= class_of(block) and heap.allocator[PARTIAL + fitting] != 0
