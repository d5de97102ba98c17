"""Turning a range of a graph's lists into pieces of its snapshot, on all threads.

The lists are cut into *stretches* of equal work, so that many threads share a giant's. Each stretch
is packed into a row of working space, and the rows are then joined into pieces. It is all a few
shared kernels, since tasks that threads run in Python spend more time on its lock than on this.
"""

from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.cells import (
    Adjacency,
    attributes_at,
    block_at,
    count_blocks,
    directory_of,
    entry_at,
    is_hashed,
    length_of,
    prefetch_list,
)
from graphtide.graph.adjacency.entries import COPY_BITS, MAX_COPIES, TAG_BITS, Arc, copy_attributes
from graphtide.graph.checksums import term_of, weight_of
from graphtide.graph.snapshot.packing import (
    EDGES_IN_A_CHUNK,
    PackingSpace,
    end_run,
    key_in,
    pack_chunk,
    signed_copies_in,
    unpack_chunk,
    words_for_edges,
)
from graphtide.graph.snapshot.pieces import HEADER_WORDS, PieceKind, seal_in_place
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import address_of
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Float32s, Int64s

STRETCHES_FOR_A_THREAD = 16  # with fewer, threads wait long for the last

_WORDS_IN_A_PIECE = 1 << 18
_AHEAD = 16


class _Chunks(NamedTuple):
    """One for each thread."""

    integers: Int64s  # [threads, 3, edges]
    attributes: Float32s  # [threads, edges, width]


def pack_lists(
    lists: Adjacency, numbers: range, cells: int, stretch: int, pool: Pool
) -> tuple[list[memoryview], int]:
    """The edges that these lists stand for, given at least how many `cells` they have.

    Returns the checksum of all their arcs too, in which those edges are as they were sealed.
    """
    cuts = np.empty((cells // stretch + 2, 3), np.int64)
    cuts = cuts[: _cut(lists, numbers.start, numbers.stop, stretch, cuts)]
    integers = np.empty((pool.cores, 3, EDGES_IN_A_CHUNK), np.int64)
    chunks = _Chunks(integers, np.empty((pool.cores, EDGES_IN_A_CHUNK, lists.payload), np.float32))
    pieces, total, at_once = list[memoryview](), 0, STRETCHES_FOR_A_THREAD * pool.cores
    for first in range(0, len(cuts) - 1, at_once):
        some = cuts[first : first + at_once + 1]
        count, room = len(some) - 1, words_for_edges(np.diff(some[:, 2]).max(), lists.payload)
        rows, sizes = np.empty((count, room), np.int64), np.empty(count, np.int64)
        total += sum(pool.share(count, 1, _pack_stretches, lists, some, chunks, rows, sizes))
        which = (sizes.cumsum() - sizes) // _WORDS_IN_A_PIECE
        begins_a_piece = np.diff(which, prepend=-1) > 0
        starts = (sizes + HEADER_WORDS * begins_a_piece).cumsum() - sizes
        joined = np.empty(starts[-1] + sizes[-1], np.int64)
        pool.share(count, 1, _join_rows, rows, sizes, starts, joined)
        rooms = np.split(joined, starts[begins_a_piece][1:] - HEADER_WORDS)
        pieces += [
            seal_in_place(PieceKind.EDGES, each) for each in rooms if len(each) > HEADER_WORDS
        ]
        total += sum(pool.share(count, 1, _sum_of_stretches, lists, joined, sizes, starts, chunks))
    return pieces, total


@inline
def stands_for_its_edge(vertex: int, key: int) -> bool:
    """Of a self loop's two arcs, that is the one with side 1."""
    return key >> TAG_BITS < vertex + (key & 1)


@kernel
def _cut(lists: Adjacency, first: int, stop: int, size: int, cuts: Int64s) -> int:
    """Cut some lists every `size` cells or so, and return how many cuts that makes, with both ends.

    A cut is a vertex, one of its blocks, and how many cells come before that.
    """
    cuts[0, 0], cuts[0, 1], cuts[0, 2] = first, 0, 0
    count, cells, due = 1, 0, size
    for vertex in range(first, stop):
        head = lists.heads[np.uint64(vertex)]
        is_divided = is_hashed(head) and cells + length_of(head) > due
        for block in range(count_blocks(lists, head) if is_divided else 1):
            if cells >= due and count + 1 < len(cuts):
                cuts[count, 0], cuts[count, 1], cuts[count, 2] = vertex, block, cells
                count, due = count + 1, cells + size
            # Not `block_at`, which would fetch the leaves.
            cells += length_of(
                lists.directories[directory_of(head) + 1 + block] if is_divided else head
            )
    cuts[count, 0], cuts[count, 1], cuts[count, 2] = stop, 0, cells
    return count + 1


@kernel
def _pack_stretch(
    lists: Adjacency,
    first: int,
    first_block: int,
    last: int,
    stop_block: int,
    chunk: PackingSpace,
    words: Int64s,
) -> tuple[int, np.uint64]:
    """Pack the arcs between two cuts that stand for their edges.

    Returns how many words they took, and the checksum of the other arcs.
    """
    at = runs = edges = 0
    total, stop = np.uint64(0), last + (stop_block > 0)
    for vertex in range(first, stop):
        prefetch_list(lists, lists.heads[np.uint64(min(vertex + _AHEAD, stop - 1))], 64)
        head, start, of_list = lists.heads[np.uint64(vertex)], edges, np.uint64(0)
        blocks = stop_block if vertex == last else count_blocks(lists, head)
        for index in range(first_block * (vertex == first), blocks):
            block, done = block_at(lists, head, index), 0
            while done < length_of(block):
                until = min(length_of(block), done + EDGES_IN_A_CHUNK - edges)
                for cell in range(done, until):
                    entry = chunk.entries[np.uint64(edges)] = entry_at(lists, block, cell)
                    arc = Arc(entry >> COPY_BITS, attributes_at(lists, block, cell))
                    copy_attributes(arc.attributes, chunk.attributes, edges)
                    is_kept = stands_for_its_edge(vertex, arc.key)
                    of_list += term_of(lists, arc) * np.uint64(entry & MAX_COPIES & is_kept - 1)
                    edges += is_kept
                done = until
                if edges == EDGES_IN_A_CHUNK:
                    runs = end_run(chunk, runs, vertex, edges - start)
                    at = pack_chunk(chunk, runs, edges, words, at)
                    runs = edges = start = 0
        runs = end_run(chunk, runs, vertex, edges - start)
        total += of_list * weight_of(vertex)
    return pack_chunk(chunk, runs, edges, words, at), total


@kernel
def sum_of_edges(lists: Adjacency, words: Int64s, chunk: PackingSpace) -> np.uint64:
    """What the arcs in these chunks add to a checksum. Those that are removed subtract."""
    at, total = 0, np.uint64(0)
    while 0 <= at < len(words):
        at, runs = unpack_chunk(words, at, chunk)
        first = 0
        for run in range(runs):
            of_list = np.uint64(0)
            for edge in range(first, first + chunk.lengths[run]):
                entry = chunk.entries[np.uint64(edge)]
                arc = Arc(key_in(entry), address_of(chunk.attributes, edge))
                of_list += term_of(lists, arc) * np.uint64(signed_copies_in(entry))
            first += chunk.lengths[run]
            total += of_list * weight_of(chunk.vertices[run])
    return total


@inline
def _chunk_of(chunks: _Chunks, thread: int) -> PackingSpace:
    own = chunks.integers[thread]
    return PackingSpace(own[0], own[1], own[2], chunks.attributes[thread])


@kernel
def _pack_stretches(
    work: Work, lists: Adjacency, cuts: Int64s, chunks: _Chunks, rows: Int64s, sizes: Int64s
) -> int:
    total, chunk = np.uint64(0), _chunk_of(chunks, work.thread)
    for some in claims(work):
        for i in some:
            sizes[i], of_others = _pack_stretch(
                lists, cuts[i, 0], cuts[i, 1], cuts[i + 1, 0], cuts[i + 1, 1], chunk, rows[i]
            )
            total += of_others
    return np.int64(total)  # type: ignore[return-value]


@kernel
def _join_rows(work: Work, rows: Int64s, sizes: Int64s, starts: Int64s, joined: Int64s) -> None:
    for some in claims(work):
        for i in some:
            source, target = rows[i], joined[starts[i] :]
            for word in range(sizes[i]):
                target[np.uint64(word)] = source[np.uint64(word)]


@kernel
def _sum_of_stretches(
    work: Work, lists: Adjacency, joined: Int64s, sizes: Int64s, starts: Int64s, chunks: _Chunks
) -> int:
    total, chunk = np.uint64(0), _chunk_of(chunks, work.thread)
    for some in claims(work):
        for i in some:
            total += sum_of_edges(lists, joined[starts[i] : starts[i] + sizes[i]], chunk)
    return np.int64(total)  # type: ignore[return-value]
