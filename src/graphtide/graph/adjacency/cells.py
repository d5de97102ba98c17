"""How lists lie in memory, and the view through which kernels read them.

A list is a multiset of arcs. A *short* one is a single *block* of cells. A *hashed*
one is a *directory* of such blocks, its *leaves*, among which a keyed hash spreads its arcs. A
list's *head* says where it is, and is 0 if the list is empty. A directory holds its leaves' heads.

    short list, leaf  | 0 | start: 40 | size class: 8 | wide: 1 | length: 14 |
    hashed list       | 1 | directory: 29 | level: 5 | length: 29 |

A block's cells are all narrow or all wide. A narrow cell is one copy of an arc, of one of the first
four kinds, from one of the first 2^29 vertices. A wide cell is a whole entry. So a block widens by
itself when it gets any other arc, or many copies of one, and no other block pays for that.

    narrow cell  | number: 29 | tag: 3 |  payload
    wide cell    | entry: 64           |  payload

The *payload* is a fixed number of 32-bit words, which are part of the arc's identity, and move with
its cell. They are its edge's attributes, and then its time: see `graphtide.graph.retention.times`.

Cells are in no order, unless the family is *ranked*: see `graphtide.graph.adjacency.ranking`. A
short list of size class 0 is *borrowed*: it is the last cells of a block of another family.

Directories grow by linear hashing. With n leaves, 2^level <= n < 2^(level + 1), leaf i has the arcs
whose hash ends in the bits of i. Leaves i and i + 2^level are *segment* i. An arc stays in its
segment until the level changes, so operators may keep something for each segment.

To read a list, take each `block_at` below `count_blocks`, and its cells below its `length_of`.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.graph.adjacency.entries import COPY_BITS, NUMBER_SHIFT, Arc
from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import address_of, number_at, prefetch
from graphtide.protocol.arrays import Int64s

GRAIN = 4  # words. A block begins at a multiple of this, and is a multiple long
WIDE = 1 << 14
CLASS_SHIFT = 15
START_SHIFT = 23
MOST_CELLS_IN_A_BLOCK = 4096  # in any family of lists

HASHED = -1 << 63
LEVEL_SHIFT = 29
DIRECTORY_SHIFT = 34
LEAST_DIRECTORY_ORDER = 3  # each has 2^order cells, and begins at a multiple of the smallest
MAX_DIRECTORY_CELLS = 1 << 63 - DIRECTORY_SHIFT + LEAST_DIRECTORY_ORDER
MAX_LENGTH = (1 << LEVEL_SHIFT) - 1
ORDER_SHIFT = 32  # a directory's first cell has its order, and below that how many leaves follow

NARROW_TAG_BITS = 3
NARROW_TAG_MASK = (1 << NARROW_TAG_BITS) - 1

_WORDS_IN_A_LINE = 16
_LEAVES_AHEAD = 2


class Adjacency(NamedTuple):
    """A family of lists, as kernels see it."""

    heads: Int64s  # [lists]
    words: NDArray[np.uint32]  # all blocks
    directories: Int64s
    payload: int  # words, in each cell
    short_order: int  # a short list has at most 2^this cells
    leaf_order: int  # leaves are split once they have 2^this cells on average
    multiplier: int  # of the hash: odd, and secret, since outsiders choose a hub's neighbours


@inline
def is_hashed(head: int) -> bool:
    """Whether the list is a directory of leaves."""
    return head < 0


@inline
def length_of(head: int) -> int:
    """How many cells a list or a block has."""
    return head & (WIDE - 1 | head >> 63 & MAX_LENGTH)


@inline
def start_of(block: int) -> int:
    """Its first word."""
    return block >> START_SHIFT


@inline
def stride_of(lists: Adjacency, block: int) -> int:
    """The words in each of its cells."""
    return 1 + (block & WIDE != 0) + lists.payload


@inline
def is_borrowed(head: int) -> bool:
    return (head > 0) & (head & (1 << START_SHIFT) - (1 << CLASS_SHIFT) == 0)


@inline
def tail_of(lists: Adjacency, block: int, cells: int) -> int:
    """Up to so many of its last cells, as a borrowed block."""
    cells = min(cells, length_of(block))
    start = start_of(block) + (length_of(block) - cells) * stride_of(lists, block)
    return start << START_SHIFT | block & WIDE | cells


@inline
def entry_at(lists: Adjacency, block: int, cell: int) -> int:
    """A cell of a block, as an entry."""
    return entry_in(lists, block, start_of(block) + cell * stride_of(lists, block))


@inline
def entry_in(lists: Adjacency, block: int, first_word: int) -> int:
    """Likewise."""
    at = np.uint64(first_word)
    word = np.int64(lists.words[at])
    if block & WIDE:
        return np.int64(lists.words[at + np.uint64(1)]) << 32 | word  # type: ignore[return-value]
    return word >> NARROW_TAG_BITS << NUMBER_SHIFT | (word & NARROW_TAG_MASK) << COPY_BITS | 1  # type: ignore[return-value]


@inline
def attributes_at(lists: Adjacency, block: int, cell: int) -> int:
    """The address of a cell's attributes, until the next change."""
    stride = stride_of(lists, block)
    return address_of(lists.words, start_of(block) + (cell + 1) * stride - lists.payload)


@inline
def arc_at(lists: Adjacency, block: int, cell: int) -> Arc:
    """What a cell has copies of."""
    return Arc(entry_at(lists, block, cell) >> COPY_BITS, attributes_at(lists, block, cell))


@inline
def prefetch_block(lists: Adjacency, block: int, cells: int) -> None:
    """Start fetching up to so many of its first cells."""
    start, words = start_of(block), min(length_of(block), cells) * stride_of(lists, block)
    for word in range(start & -_WORDS_IN_A_LINE, start + words, _WORDS_IN_A_LINE):
        prefetch(lists.words, word)


@inline
def prefetch_list(lists: Adjacency, head: int, cells: int) -> None:
    """As `prefetch_block`. Of a hashed list it fetches the start of the directory."""
    if is_hashed(head):
        prefetch(lists.directories, directory_of(head))
    else:
        prefetch_block(lists, head, cells)


@inline
def directory_of(head: int) -> int:
    """The first cell of a hashed list's directory."""
    return (head & ~HASHED) >> DIRECTORY_SHIFT << LEAST_DIRECTORY_ORDER


@inline
def count_blocks(lists: Adjacency, head: int) -> int:
    """How many a list consists of. Any may be empty."""
    if not is_hashed(head):
        return 1
    return lists.directories[directory_of(head)] & (1 << ORDER_SHIFT) - 1  # type: ignore[no-any-return]


@inline
def block_at(lists: Adjacency, head: int, index: int) -> int:
    """One of a list's blocks, for a loop over all: it starts fetching a later one."""
    if not is_hashed(head):
        return head
    leaves = directory_of(head) + 1
    later = min(index + _LEAVES_AHEAD, count_blocks(lists, head) - 1)
    prefetch_block(lists, lists.directories[leaves + later], WIDE)
    return lists.directories[leaves + index]  # type: ignore[no-any-return]


@inline
def count_segments(head: int) -> int:
    """A short list is one."""
    return 1 << (head >> LEVEL_SHIFT & 31 & head >> 63)


@inline
def half_of(lists: Adjacency, head: int, segment: int, half: int) -> int:
    """The first or the second of a segment's blocks. The second is often empty."""
    index = segment + half * count_segments(head)
    if index >= count_blocks(lists, head):
        return 0
    return lists.directories[directory_of(head) + 1 + index] if is_hashed(head) else head


@inline
def first_segment(head: int) -> int:
    """All hashed lists' segments are numbered, up to half of the length of `directories`.

    A list's are consecutive, and keep their numbers until it is `rehashed`.
    """
    return directory_of(head) >> 1


@inline
def identity_bits(lists: Adjacency, arc: Arc) -> np.uint64:
    """The arc's key, with its payload mixed in."""
    bits = np.uint64(arc.key)
    for word in range(lists.payload):
        bits *= np.uint64(lists.multiplier)
        bits = (bits ^ (bits >> np.uint64(32))) * np.uint64(lists.multiplier)
        bits += np.uint64(number_at(arc.attributes, word, np.uint32(0)))
    return bits


@inline
def hash_of(lists: Adjacency, arc: Arc) -> int:
    """32 bits. The payload counts, so that any number of different copies of one edge spread."""
    bits = identity_bits(lists, arc) * np.uint64(lists.multiplier)
    bits = (bits ^ (bits >> np.uint64(32))) * np.uint64(0xD6E8FEB86659FD93)
    return np.int64(bits >> np.uint64(32))  # type: ignore[return-value]


@inline
def segment_of(lists: Adjacency, head: int, arc: Arc) -> int:
    """The one that an arc belongs in, counted from the list's first."""
    return hash_of(lists, arc) & count_segments(head) - 1
