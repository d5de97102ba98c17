"""Edges and vertex numbers in as few bits as they need, for snapshots.

A *column* is some numbers below 2^32, less the least of them, all at the width of the largest.
Edges come in *chunks* that are small enough for the first cache, and for one odd edge to widen few
others. A chunk has *runs* of edges that one vertex lists.

    column  | least: 56 | bits: 8 |  the numbers, from the lowest bit of the next word on
    chunk   | runs: 32 | edges: 32 |  columns of the runs' vertices and lengths, and of the edges'
            neighbours, tags, copies and signs. Then the edges' attributes, padded to a word

A column of equal numbers takes one word. So an edge usually costs its neighbour and its kind.
"""

from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.arcs import Arcs
from graphtide.graph.adjacency.entries import COPY_BITS, MAX_COPIES, NUMBER_SHIFT, copy_attributes
from graphtide.graph.records import TAG_MASK
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import address_of
from graphtide.protocol.arrays import Float32s, Int64s

EDGES_IN_A_CHUNK = 1 << 11
MALFORMED = -1  # in place of a word's index

_NUMBER_MASK = (1 << 31) - 1
_SIGN_SHIFT = 63
# The shift and the mask of each column that is a field of the entries.
_FIELDS = ((NUMBER_SHIFT, _NUMBER_MASK), (COPY_BITS, TAG_MASK), (0, MAX_COPIES), (_SIGN_SHIFT, 1))
_WORDS_FOR_A_CHUNK = 16  # besides two for each edge


class PackingSpace(NamedTuple):
    """Working space for one. An entry's highest bit says that its copies are removed."""

    vertices: Int64s  # by run
    lengths: Int64s
    entries: Int64s  # by edge
    attributes: Float32s

    @staticmethod
    def empty(attribute_width: int) -> "PackingSpace":
        vertices, lengths, entries = np.empty((3, EDGES_IN_A_CHUNK), np.int64)
        attributes = np.empty((EDGES_IN_A_CHUNK, attribute_width), np.float32)
        return PackingSpace(vertices, lengths, entries, attributes)


def words_for_edges(count: int, attribute_width: int) -> int:
    """Enough for so many, in chunks of which only the last is not full."""
    chunks = 1 + count // EDGES_IN_A_CHUNK
    return count * (4 + attribute_width) // 2 + chunks * _WORDS_FOR_A_CHUNK


@kernel
def pack_column(values: Int64s, shift: int, mask: int, words: Int64s, at: int) -> int:
    """Write a field of each value from `words[at]` on, and return where that ends.

    It may overwrite one word more.
    """
    least, most = mask, 0
    for i in range(len(values)):
        value = values[np.uint64(i)] >> shift & mask
        least, most = min(least, value), max(most, value)
    bits = 0
    while most - least >> bits > 0:
        bits += 1
    words[at], at = least << 8 | bits, at + 1
    if bits == 0:
        return at
    word = filled = 0
    for i in range(len(values)):
        value = (values[np.uint64(i)] >> shift & mask) - least
        word |= value << filled
        filled += bits
        if filled >= 64:
            words[np.uint64(at)], at, filled = word, at + 1, filled - 64
            word = value >> bits - filled
    words[at] = word
    return at + (filled > 0)


@kernel
def unpack_column(words: Int64s, at: int, values: Int64s, shift: int, mask: int) -> int:
    """Set a field of each value, which is zero so far. Returns where it ends, or `MALFORMED`."""
    if not 0 <= at < len(words):
        return MALFORMED
    least, bits, first = words[at] >> 8, words[at] & 255, np.uint64(at + 1)
    stop = at + 1 + (len(values) * bits + 63 >> 6)
    if bits > 32 or stop > len(words):
        return MALFORMED
    if bits == 0:
        for i in range(len(values)):
            values[np.uint64(i)] |= (least & mask) << shift
        return stop  # type: ignore[no-any-return]
    for i in range(len(values)):
        bit = i * bits
        low = np.int64(np.uint64(words[first + np.uint64(bit >> 6)]) >> np.uint64(bit & 63))
        high = words[first + np.uint64(bit + bits - 1 >> 6)] << 1 << 63 - (bit & 63)
        values[np.uint64(i)] |= (least + ((low | high) & (1 << bits) - 1) & mask) << shift
    return stop  # type: ignore[no-any-return]


@kernel
def pack_numbers(numbers: Int64s, gaps: Int64s, words: Int64s, at: int) -> int:
    """Their count, the first, and a column of the gaps. Returns where that ends."""
    words[at], words[at + 1] = len(numbers), numbers[0]
    for i in range(len(numbers) - 1):
        gaps[np.uint64(i)] = numbers[np.uint64(i + 1)] - numbers[np.uint64(i)]
    return pack_column(gaps[: len(numbers) - 1], 0, _NUMBER_MASK, words, at + 2)


@kernel
def unpack_numbers(words: Int64s, numbers: Int64s) -> int:
    """Returns where they end, or `MALFORMED` unless they rise."""
    numbers[:] = 0
    at = unpack_column(words, 2, numbers[1:], 0, _NUMBER_MASK)
    number = numbers[0] = words[1]
    rises = 0 <= number <= _NUMBER_MASK
    for i in range(1, len(numbers)):
        rises &= numbers[np.uint64(i)] > 0
        number = numbers[np.uint64(i)] = number + numbers[np.uint64(i)]
    return at if rises else MALFORMED


@kernel
def pack_chunk(chunk: PackingSpace, runs: int, edges: int, words: Int64s, at: int) -> int:
    """Returns where it ends. Without edges it writes nothing."""
    if edges == 0:
        return at
    words[at] = runs << 32 | edges
    at = pack_column(chunk.vertices[:runs], 0, _NUMBER_MASK, words, at + 1)
    at = pack_column(chunk.lengths[:runs], 0, _NUMBER_MASK, words, at)
    for shift, mask in _FIELDS:
        at = pack_column(chunk.entries[:edges], shift, mask, words, at)
    width, numbers = chunk.attributes.shape[1], words.view(np.float32)
    words[at + edges * width // 2] = 0
    for edge in range(edges * (width > 0)):
        for column in range(width):
            numbers[2 * at + edge * width + column] = chunk.attributes[edge, column]
    return at + (edges * width + 1) // 2  # type: ignore[no-any-return]


@kernel
def unpack_chunk(words: Int64s, at: int, chunk: PackingSpace) -> tuple[int, int]:
    """Returns where it ends, or `MALFORMED`, and how many runs it has."""
    runs, edges = words[at] >> 32, words[at] & 0xFFFFFFFF
    if not 0 < runs <= edges <= EDGES_IN_A_CHUNK:
        return MALFORMED, 0
    chunk.vertices[:runs], chunk.lengths[:runs], chunk.entries[:edges] = 0, 0, 0
    at = unpack_column(words, at + 1, chunk.vertices[:runs], 0, _NUMBER_MASK)
    at = unpack_column(words, at, chunk.lengths[:runs], 0, _NUMBER_MASK)
    for shift, mask in _FIELDS:
        at = unpack_column(words, at, chunk.entries[:edges], shift, mask)
    width, numbers = chunk.attributes.shape[1], words.view(np.float32)
    stop = at + (edges * width + 1) // 2
    if at == MALFORMED or stop > len(words) or chunk.lengths[:runs].sum() != edges:
        return MALFORMED, 0
    for edge in range(edges * (width > 0)):
        for column in range(width):
            chunk.attributes[edge, column] = numbers[2 * at + edge * width + column]
    return stop, runs


@inline
def key_in(entry: int) -> int:
    """Of one of a chunk's entries."""
    return (entry & ~(-1 << _SIGN_SHIFT)) >> COPY_BITS


@inline
def signed_copies_in(entry: int) -> int:
    return (entry & MAX_COPIES) * (entry >> _SIGN_SHIFT | 1)


@inline
def end_run(chunk: PackingSpace, runs: int, vertex: int, length: int) -> int:
    """Returns how many runs there are then. One without edges is left out."""
    chunk.vertices[np.uint64(runs)], chunk.lengths[np.uint64(runs)] = vertex, length
    return runs + (length > 0)


@kernel
def pack_arcs(arcs: Arcs, chunk: PackingSpace, words: Int64s) -> int:
    """Each stands for an edge, and none is without copies. Returns how many words they took."""
    at = 0
    for first in range(0, len(arcs.copies), EDGES_IN_A_CHUNK):
        stop = min(first + EDGES_IN_A_CHUNK, len(arcs.copies))
        runs, start = 0, first
        for i in range(first, stop):
            sign = np.int64(arcs.copies[i] < 0) << _SIGN_SHIFT
            chunk.entries[i - first] = sign | arcs.keys[i] << COPY_BITS | abs(arcs.copies[i])
            copy_attributes(address_of(arcs.attributes, i), chunk.attributes, i - first)
            if i + 1 == stop or arcs.vertices[i + 1] != arcs.vertices[i]:
                runs, start = end_run(chunk, runs, arcs.vertices[i], i + 1 - start), i + 1
        at = pack_chunk(chunk, runs, stop - first, words, at)
    return at


@kernel
def unpack_arcs(words: Int64s, at: int, chunk: PackingSpace, arcs: Arcs) -> tuple[int, int]:
    """Fill `arcs` with whole chunks. Returns where those end, or `MALFORMED`, and their edges."""
    count = 0
    while 0 <= at < len(words) and count + EDGES_IN_A_CHUNK <= len(arcs.copies):
        at, runs = unpack_chunk(words, at, chunk)
        first = count
        for run in range(runs):
            for _ in range(chunk.lengths[run]):
                arcs.vertices[np.uint64(count)] = chunk.vertices[run]
                count += 1
        for edge in range(count - first):
            entry, i = chunk.entries[np.uint64(edge)], np.uint64(first + edge)
            arcs.keys[i] = key_in(entry)
            arcs.copies[i] = signed_copies_in(entry)
            copy_attributes(address_of(chunk.attributes, edge), arcs.attributes, first + edge)
    return at, count
