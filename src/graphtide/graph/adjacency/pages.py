"""Where blocks and directories get their memory.

Blocks come in *size classes* that fit their contents: steps of 16 bytes, and from 256 bytes steps
of an eighth at most. Each *page* holds blocks of one class, and is *spare* again once they are all
free. So lists that grow or shrink together do not leave a trail of blocks that no list can use.

Each shard of the lists has an *allocator* of its own, a row of int64, so threads need no lock.
A thread that frees a block of another allocator *returns* it, to a stack that that one empties.
A kernel cannot make an array longer. So before each change `has_room` makes sure of enough spare
pages for any change, and a kernel that finds none returns to Python.
"""

from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.cells import (
    CLASS_SHIFT,
    GRAIN,
    LEAST_DIRECTORY_ORDER,
    MOST_CELLS_IN_A_BLOCK,
    START_SHIFT,
    Adjacency,
    start_of,
)
from graphtide.graph.adjacency.ranking import Ranking
from graphtide.graph.columns import MACHINE_BYTES, Reservation
from graphtide.kernels.atomics import compare_and_swap, fetch_add, swap
from graphtide.kernels.compiling import inline, uncompiled
from graphtide.kernels.lanes import prefetch
from graphtide.protocol.arrays import Int32s, Int64s

CLASSES = 1 << START_SHIFT - CLASS_SHIFT
SPARE_PAGES = 8  # no change makes more blocks than this
# Wide payloads make larger pages. Most of those are barely begun, unless the graph is very large,
# so they take memory only as far as they have been written.
MOST_DENSE_PAGE_BYTES = 1 << 18

# An allocator's cells. Lists of pages and of directories are linked, and end at 0.
PARTIAL = 0  # by class: the first page that has room
USED = PARTIAL + CLASSES  # by class: how many blocks
HELD = USED + CLASSES  # by class: how many pages
_DIRECTORIES = HELD + CLASSES  # by order: the first that is free
_SPARE = _DIRECTORIES + 32
SPARES = _SPARE + 1  # how many
WANTED = _SPARE + 2  # cells of a directory for which there was no room
_RETURNED = _SPARE + 12  # the first such block, in a cache line of its own
ALLOCATOR_CELLS = _SPARE + 24

# A page's cells: one more than the first free block's word, the first word that was never given
# out, how many blocks are in use, its neighbours in its list, and its allocator.
_FREE, _FRESH, _BLOCKS, _NEXT, _PREVIOUS, _OWNER = range(6)
PAGE_CELLS = 16  # a cache line, since the next page is another thread's

FIRST_PAGE, FIRST_DIRECTORY = 1, 1 << LEAST_DIRECTORY_ORDER  # since 0 means "none"

_EXACT_CLASSES = 16


class Heap(NamedTuple):
    """The lists, with what one thread needs to change its share of them."""

    lists: Adjacency
    pages: Int32s  # [pages, PAGE_CELLS]
    page_order: int  # a page has 2^this words
    page_top: Int64s  # [1]: how many have been given to any allocator
    directory_top: Int64s  # likewise, in cells
    ranking: Ranking
    allocator: Int64s
    allocators: Int64s
    owner: int  # which of them that is


@inline
def most_cells(short_order: int) -> int:
    """In any block. A leaf may outgrow a short list before the copies of its arcs are merged."""
    return max(MOST_CELLS_IN_A_BLOCK // 2, 2 << short_order)


def page_order_for(payload: int, short_order: int = 0) -> int:
    """That of a page which holds the longest block."""
    return int(uncompiled(most_cells)(short_order) * (2 + payload) - 1).bit_length()


def reservation_for(page_bytes: int, allocators: int) -> Reservation:
    """Address space for all the pages that this machine could hold, so that they are never copied.

    It has twice the memory, since room is made ahead, and the pages that are spare or only begun.
    """
    size_bytes = 2 * (MACHINE_BYTES + allocators * (SPARE_PAGES + CLASSES) * page_bytes)
    return Reservation(size_bytes, size_bytes // 4, page_bytes <= MOST_DENSE_PAGE_BYTES)


@inline
def class_of(block: int) -> int:
    return block >> CLASS_SHIFT & CLASSES - 1


@inline
def words_in(size_class: int) -> int:
    if size_class <= _EXACT_CLASSES:
        return GRAIN * size_class
    step = size_class - _EXACT_CLASSES - 1
    return GRAIN * (9 + (step & 7)) << 1 + (step >> 3)


@inline
def class_for(words: int) -> int:
    """The smallest that has so many words, of which there is at least one."""
    last, size_class = (words - 1) // GRAIN, 1
    while last >= _EXACT_CLASSES:
        last, size_class = last >> 1, size_class + 8
    return size_class + last


def class_words(page_order: int) -> Int64s:
    """The size of each class that fits a page."""
    classes = range(uncompiled(class_for)(1 << page_order) + 1)
    return np.array([uncompiled(words_in)(each) for each in classes])


@inline
def _is_full(heap: Heap, page: int, words: int) -> bool:
    has_fresh = heap.pages[page, _FRESH] + words <= 1 << heap.page_order
    return heap.pages[page, _FREE] == 0 and not has_fresh


@inline
def _link(heap: Heap, page: int, size_class: int) -> None:
    following = heap.allocator[PARTIAL + size_class]
    heap.pages[page, _NEXT], heap.pages[page, _PREVIOUS] = following, 0
    if following:
        heap.pages[following, _PREVIOUS] = page
    heap.allocator[PARTIAL + size_class] = page


@inline
def _unlink(heap: Heap, page: int, size_class: int) -> None:
    following, previous = heap.pages[page, _NEXT], heap.pages[page, _PREVIOUS]
    if following:
        heap.pages[following, _PREVIOUS] = previous
    if previous:
        heap.pages[previous, _NEXT] = following
    else:
        heap.allocator[PARTIAL + size_class] = following


@inline
def _add_spare(heap: Heap, page: int) -> None:
    heap.pages[page, _FREE] = heap.pages[page, _FRESH] = 0
    heap.pages[page, _NEXT], heap.allocator[_SPARE] = heap.allocator[_SPARE], page
    heap.allocator[SPARES] += 1


@inline
def allocate(heap: Heap, size_class: int) -> int:
    """The head of a new block, which is narrow and empty."""
    pages, allocator, words = heap.pages, heap.allocator, words_in(size_class)
    if not allocator[PARTIAL + size_class]:
        spare = allocator[_SPARE]
        allocator[_SPARE], allocator[SPARES] = pages[spare, _NEXT], allocator[SPARES] - 1
        allocator[HELD + size_class] += 1
        _link(heap, spare, size_class)
    page: int = allocator[PARTIAL + size_class]
    start: int = page << heap.page_order
    if pages[page, _FREE]:
        start += pages[page, _FREE] - 1
        pages[page, _FREE] = heap.lists.words[start]
    else:
        start += pages[page, _FRESH]
        pages[page, _FRESH] += words
    pages[page, _BLOCKS] += 1
    allocator[USED + size_class] += 1
    if _is_full(heap, page, words):
        _unlink(heap, page, size_class)
    _prefetch_next(heap, size_class, words)
    return start << START_SHIFT | size_class << CLASS_SHIFT  # type: ignore[no-any-return]


@inline
def _prefetch_next(heap: Heap, size_class: int, words: int) -> None:
    """The block that this class will give out next is anywhere in memory."""
    page = heap.allocator[PARTIAL + size_class]
    offset = heap.pages[page, _FREE] - 1 if heap.pages[page, _FREE] else heap.pages[page, _FRESH]
    for word in range(0, min(words, 64) + 15, 16):
        prefetch(heap.lists.words, (page << heap.page_order) + offset + word)
    prefetch(heap.pages, heap.pages[page, _NEXT] * PAGE_CELLS)


@inline
def prefetch_release(heap: Heap, block: int) -> None:
    """Start fetching what `release` writes."""
    prefetch(heap.pages, (start_of(block) >> heap.page_order) * PAGE_CELLS)
    prefetch(heap.lists.words, start_of(block))


@inline
def release(heap: Heap, block: int) -> None:
    """Free a block, unless it is 0 or borrowed."""
    if class_of(block) == 0:
        return
    start, size_class = start_of(block), class_of(block)
    page = start >> heap.page_order
    if heap.pages[page, _OWNER] != heap.owner:
        _return(heap, block, heap.pages[page, _OWNER])
        return
    if _is_full(heap, page, words_in(size_class)):
        _link(heap, page, size_class)
    heap.lists.words[start] = heap.pages[page, _FREE]
    heap.pages[page, _FREE] = start - (page << heap.page_order) + 1
    heap.pages[page, _BLOCKS] -= 1
    heap.allocator[USED + size_class] -= 1
    if heap.pages[page, _BLOCKS] == 0:
        heap.allocator[HELD + size_class] -= 1
        _unlink(heap, page, size_class)
        _add_spare(heap, page)


@inline
def _return(heap: Heap, block: int, owner: int) -> None:
    words, start = heap.lists.words, start_of(block)
    while True:
        following = heap.allocators[owner, _RETURNED]
        words[start], words[start + 1] = following, following >> 32
        if compare_and_swap(heap.allocators, owner * ALLOCATOR_CELLS + _RETURNED, following, block):
            return


@inline
def _free_returned(heap: Heap) -> None:
    words, block = heap.lists.words, swap(heap.allocator, _RETURNED, 0)
    while block:
        following = np.int64(words[start_of(block) + 1]) << 32 | np.int64(words[start_of(block)])
        release(heap, block)
        block = following


@inline
def allocate_directory(heap: Heap, order: int) -> int:
    """Its first cell. `has_room` must have been told of it."""
    start: int = heap.allocator[_DIRECTORIES + order]
    heap.allocator[_DIRECTORIES + order] = heap.lists.directories[start]
    return start


@inline
def release_directory(heap: Heap, start: int, order: int) -> None:
    heap.lists.directories[start] = heap.allocator[_DIRECTORIES + order]
    heap.allocator[_DIRECTORIES + order] = start


@inline
def _take(given: Int64s, amount: int, limit: int) -> int:
    """The start of so much that no allocator has had, or 0 if that would pass the limit."""
    while True:
        top: int = fetch_add(given, 0, 0)
        if top + amount > limit:
            return 0
        if compare_and_swap(given, 0, top, top + amount):
            return top


@inline
def has_room(heap: Heap, directory_order: int) -> bool:
    """Get ready for one change, which needs a directory of this order unless that is 0."""
    if heap.allocator[_RETURNED]:
        _free_returned(heap)
    while heap.allocator[SPARES] < SPARE_PAGES:
        page = _take(heap.page_top, 1, len(heap.lists.words) >> heap.page_order)
        if page == 0:
            return False
        heap.pages[page, _OWNER] = heap.owner
        _add_spare(heap, page)
    if directory_order and not heap.allocator[_DIRECTORIES + directory_order]:
        cells = 1 << directory_order
        start = _take(heap.directory_top, cells, len(heap.lists.directories))
        if start == 0:
            heap.allocator[WANTED] = cells
            return False
        release_directory(heap, start, directory_order)
    return True
