"""Changing one list, which becomes a directory of leaves while it is long.

A change rewrites a few blocks at most, however long the list is: each splits one leaf or merges
two, if the average leaf has become too long or too short. Only the directory is ever copied whole,
at one cell for about 64 arcs. Leaves are changed in place, since readers never look at them.
"""

from graphtide.graph.adjacency.blocks import (
    MOST_REPEATS,
    find,
    rebuilt,
    with_copies,
    without_copies,
)
from graphtide.graph.adjacency.cells import (
    DIRECTORY_SHIFT,
    HASHED,
    LEAST_DIRECTORY_ORDER,
    LEVEL_SHIFT,
    ORDER_SHIFT,
    Adjacency,
    count_blocks,
    count_segments,
    directory_of,
    hash_of,
    is_hashed,
    length_of,
)
from graphtide.graph.adjacency.entries import Arc
from graphtide.graph.adjacency.pages import (
    Heap,
    allocate_directory,
    most_cells,
    release,
    release_directory,
)
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import prefetch

FIRST_LEVEL = 2  # so the longest short list makes four leaves. Further additions split those

_SPARSE_EIGHTHS = 3  # of its longest: a list becomes short again, and the average leaf is too short


@inline
def leaf_cell(lists: Adjacency, head: int, arc: Arc) -> int:
    """The cell of the directories that has the leaf for an arc of a hashed list."""
    index = hash_of(lists, arc) & 2 * count_segments(head) - 1
    index -= count_segments(head) * (index >= count_blocks(lists, head))
    return directory_of(head) + 1 + index


@inline
def prefetch_directory(lists: Adjacency, head: int, arc: Arc) -> None:
    """Start fetching what `block_for` reads."""
    if is_hashed(head):
        first = directory_of(head) + 1 + (hash_of(lists, arc) & count_segments(head) - 1)
        prefetch(lists.directories, directory_of(head))
        prefetch(lists.directories, first)
        prefetch(lists.directories, first + count_segments(head))


@inline
def block_for(lists: Adjacency, head: int, arc: Arc) -> int:
    """The one block of a list in which an arc can be."""
    return lists.directories[leaf_cell(lists, head, arc)] if is_hashed(head) else head


@inline
def has_arc(lists: Adjacency, head: int, arc: Arc) -> bool:
    """Whether the list has a copy of it."""
    return find(lists, block_for(lists, head, arc), arc, 0) >= 0


@inline
def _outgrows(lists: Adjacency, head: int, copies: int) -> bool:
    """Whether adding them to a short list could make it too long."""
    return length_of(head) + min(copies, MOST_REPEATS) > 1 << lists.short_order


@inline
def _order_of(lists: Adjacency, head: int) -> int:
    return lists.directories[directory_of(head)] >> ORDER_SHIFT  # type: ignore[no-any-return]


@inline
def directory_needed(lists: Adjacency, head: int, copies: int) -> int:
    """The order of the directory that adding or removing so many copies may take, or 0."""
    if copies < 0:
        return 0
    if not is_hashed(head):
        return LEAST_DIRECTORY_ORDER * _outgrows(lists, head, copies)
    leaves, order = count_blocks(lists, head), _order_of(lists, head)
    may_split = length_of(head) + MOST_REPEATS > leaves << lists.leaf_order
    return (order + 1) * (may_split and leaves + 1 == 1 << order)


@inline
def head_of(directory: int, level: int, length: int) -> int:
    place = directory >> LEAST_DIRECTORY_ORDER << DIRECTORY_SHIFT
    return HASHED | place | level << LEVEL_SHIFT | length


@kernel
def _hashed(heap: Heap, block: int) -> int:
    """The head of a short list's arcs as a hashed list."""
    directories, leaves = heap.lists.directories, 1 << FIRST_LEVEL
    start = allocate_directory(heap, LEAST_DIRECTORY_ORDER)
    directories[start] = LEAST_DIRECTORY_ORDER << ORDER_SHIFT | leaves
    for leaf in range(leaves):
        of_leaf = rebuilt(heap, (block, 0), leaves - 1, leaf, False, False)
        directories[start + 1 + leaf] = of_leaf
    return head_of(start, FIRST_LEVEL, length_of(block))


@kernel
def _shortened(heap: Heap, head: int) -> int:
    """The reverse of `_hashed`. It frees the hashed list."""
    start = directory_of(head)
    block = rebuilt(heap, (head, 0), 0, 0, False, False)
    for leaf in range(count_blocks(heap.lists, head)):
        release(heap, heap.lists.directories[start + 1 + leaf])
    release_directory(heap, start, _order_of(heap.lists, head))
    return block


@kernel
def _with_one_more_leaf(heap: Heap, head: int) -> int:
    directories, start, segments = heap.lists.directories, directory_of(head), count_segments(head)
    leaves, order = count_blocks(heap.lists, head), _order_of(heap.lists, head)
    if leaves + 1 == 1 << order:
        old, start = start, allocate_directory(heap, order + 1)
        for cell in range(1, 1 + leaves):
            directories[start + cell] = directories[old + cell]
        release_directory(heap, old, order)
        order += 1
    split = directories[start + 1 + leaves - segments]
    for leaf in (leaves - segments, leaves):
        of_leaf = rebuilt(heap, (split, 0), 2 * segments - 1, leaf, False, False)
        directories[start + 1 + leaf] = of_leaf
    release(heap, split)
    directories[start] = order << ORDER_SHIFT | leaves + 1
    level = (head >> LEVEL_SHIFT & 31) + (leaves + 1 == 2 * segments)
    return head_of(start, level, length_of(head))


@kernel
def _with_one_leaf_fewer(heap: Heap, head: int) -> int:
    directories, start = heap.lists.directories, directory_of(head)
    last = count_blocks(heap.lists, head) - 1
    lower = head - ((last < count_segments(head)) << LEVEL_SHIFT)
    cell = start + 1 + last - count_segments(lower)
    first, second = directories[cell], directories[start + 1 + last]
    cells = length_of(first) + length_of(second)
    if cells >= most_cells(heap.lists.short_order):
        return head
    is_crowded = cells > 1 << heap.lists.short_order  # unmerged, it might have no room to grow
    directories[cell] = rebuilt(heap, (first, second), 0, 0, is_crowded, is_crowded)
    release(heap, first)
    release(heap, second)
    directories[start] -= 1
    return lower + length_of(directories[cell]) - cells


@inline
def changed(
    heap: Heap, head: int, arc: Arc, copies: int, is_shared: bool, balances: bool
) -> tuple[int, int]:
    """The list's head after adding copies of an arc, or if negative removing up to so many, and
    how many came or went. `is_shared` is as in `graphtide.graph.adjacency.blocks`, and needs a
    short list. Unless it `balances`, a hashed list keeps its leaves, and its head changes only in
    length."""
    lists = heap.lists
    if copies > 0 and not is_hashed(head) and _outgrows(lists, head, copies):
        short, head = head, _hashed(heap, head)
        release(heap, 0 if is_shared else short)
        is_shared = False
    cell = leaf_cell(lists, head, arc) if is_hashed(head) else 0
    old = lists.directories[cell] if cell else head
    if copies > 0:
        new, done = with_copies(heap, old, arc, copies, is_shared), copies
    else:
        new, removed = without_copies(heap, old, arc, -copies, is_shared)
        done = -removed
    if not is_hashed(head):
        return new, done
    lists.directories[cell] = new
    return balanced(heap, head + length_of(new) - length_of(old), done * balances), done


@inline
def balanced(heap: Heap, head: int, copies: int) -> int:
    """The head after one step of splitting if copies came, or of merging if they went."""
    length, leaves = length_of(head), count_blocks(heap.lists, head)
    longest = leaves << heap.lists.leaf_order
    if copies > 0 and length > longest:
        return _with_one_more_leaf(heap, head)
    if copies < 0 and 8 * length < _SPARSE_EIGHTHS << heap.lists.short_order:
        return _shortened(heap, head)
    if copies < 0 and 8 * length < _SPARSE_EIGHTHS * longest:
        return _with_one_leaf_fewer(heap, head)
    return head
