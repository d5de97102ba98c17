"""From a partition to the pieces of its snapshot, on all threads, while it goes on changing.

A save goes through the vertices' numbers a *step* at a time, and writes each vertex as it is then.
An edge is written with the end that has the higher number. Whatever changes later, among the
vertices that have been passed, is written as it happens. So the pieces are at all times exactly
those vertices and the edges among them, and a snapshot is of the position at which it *ends*.

Only vertices that have edges or features are named, so one that was removed before the save began
is not, though it may keep its number for a while. A number that has been named is not released.

Each piece is sealed and read back, and only then compared with the graph's running checksums. So a
fault in the graph, or in a piece before its own checksum was taken, is found before the last piece.
"""

from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from graphtide.graph.arcs import Arcs, arc_of
from graphtide.graph.cells import (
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
from graphtide.graph.checksums import NUMBERS_IN_A_RUN, Spoiled, sum_of_rows, term_of, weight_of
from graphtide.graph.columns import Column, distinct
from graphtide.graph.entries import COPY_BITS, MAX_COPIES, TAG_BITS, Arc, copy_attributes
from graphtide.graph.image import Image
from graphtide.graph.index import FREE
from graphtide.graph.packing import (
    EDGES_IN_A_CHUNK,
    Chunk,
    end_run,
    pack_chunk,
    room_for_edges,
    unpack_chunk,
)
from graphtide.graph.partition import Partition
from graphtide.graph.pieces import (
    Kind,
    Summary,
    edges_piece,
    features_in,
    features_piece,
    names_in,
    names_piece,
    seal,
    words_of,
)
from graphtide.graph.unsplit import as_arcs, gathered_from_others
from graphtide.graph.views import OWNED, SPLIT
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import address_of, prefetch
from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.formats import UnknownFormat

_CELLS_IN_A_PIECE = 1 << 19  # that are read for it. Each thread makes about one in a step
_CELLS_FOR_A_VERTEX = 4  # besides one for each feature: so many take about as long
_CHANGES_IN_A_PIECE = 1 << 16
_QUEUED_BYTES = 32 << 20  # for each core
_LEAST_QUEUED_BYTES = 8 << 20
_WORKING_BYTES = 12 << 20  # for each core, to make a piece
_BITS_FOR_A_TAG = 3  # in most graphs
_AHEAD = 16
_HAS_CHANGED = "the graph has changed by itself: this machine's memory may have failed"


class _Made(NamedTuple):
    """Some pieces, and the checksums of what was read for them."""

    pieces: list[memoryview]
    of_lists: int = 0
    of_features: int = 0


class Save:
    """Call `advance` between changes until it gives the summary, or else `close`.

    `emit` is given each piece in turn, by whoever advances the save or changes the graph.
    """

    def __init__(
        self, graph: Partition, emit: Callable[[memoryview], None], cells: int = _CELLS_IN_A_PIECE
    ) -> None:
        self._graph, self._emit, self._cells = graph, emit, cells
        # Checksums are of runs of numbers, and one run's lists may be too many for a step. So
        # names and features go ahead to the end of the run, and the check of its lists waits.
        self._checked_to = self._listed_to = self._named_to = 0
        self._of_unchecked = 0
        self._is_named = Column(np.bool_)
        self._held = 0
        graph.recorders.append(self)

    def advance(self, position: int) -> Summary | None:
        """Take one step, of a few milliseconds. The graph is at `position`. Raises `Spoiled`."""
        graph = self._graph
        cells = max(1, self._cells // (1 + graph.widths.attributes))
        stop, cuts = self._plan(cells)
        named_to = stop + -stop % NUMBERS_IN_A_RUN
        self._is_named.extend_to(named_to)
        size = 1 + self._cells // (_CELLS_FOR_A_VERTEX + graph.width)
        unnamed = range(self._named_to, min(named_to, len(graph.ids)))
        vertices = (unnamed[at : at + size] for at in range(0, len(unnamed), size))
        tasks: list[Callable[[int], _Made]] = [partial(self._vertices, some) for some in vertices]
        tasks += [partial(self._edges, *each) for each in pairwise(cuts)]
        try:
            made = graph.pool.run(tasks)
        except (UnknownFormat, IndexError) as error:  # in reading a piece back
            raise Spoiled(_HAS_CHANGED) from error
        of_features = graph.raw_features.checksums.total(self._named_to, named_to)
        _require_intact(sum(each.of_features for each in made) % 2**64 == of_features)
        self._listed_to, self._named_to = stop, named_to
        self._of_unchecked += sum(each.of_lists for each in made)
        if stop in (named_to, len(graph.ids)):
            of_lists = graph.lists.checksums.total(self._checked_to, named_to)
            _require_intact(self._of_unchecked % 2**64 == of_lists)
            self._checked_to, self._of_unchecked = stop, 0
        self._emit_all(made)
        return self._end(position) if stop == len(graph.ids) else None

    def close(self) -> None:
        self._graph.recorders.remove(self)
        self._graph.sweep_for(self._held)

    def arcs_changed(self, arcs: Arcs) -> None:
        """These arcs have come or gone."""

        def record(some: slice) -> tuple[_Made, Int64s]:
            room = some.stop - some.start
            kept, unnamed = Arcs.empty(room, arcs.attributes.shape[1]), np.empty(room, np.int64)
            passed = (self._checked_to, self._listed_to, self._is_named.array)
            edges, names, total = _sift(
                self._graph.adjacency, arcs, some.start, *passed, kept, unnamed
            )
            pieces = [edges_piece(Kind.CHANGED_EDGES, kept.first(edges))] if edges else []
            return _Made(pieces, int(total)), unnamed[:names]

        if recorded := self._graph.pool.map(len(arcs.copies), _CHANGES_IN_A_PIECE, record):
            self._of_unchecked += sum(made.of_lists for made, _ in recorded)
            self._name(np.concatenate([unnamed for _, unnamed in recorded]))
            self._emit_all([made for made, _ in recorded])

    def features_changed(self, numbers: Int64s) -> None:
        """These vertices' features have been set or cleared."""
        graph, numbers = self._graph, distinct(numbers[numbers < self._named_to])
        unnamed = numbers[~self.holds(numbers)]
        self._name(unnamed[graph.raw_features.are_set(unnamed)])
        numbers = numbers[self.holds(numbers)] if len(unnamed) else numbers

        def record(some: slice) -> _Made:
            return _Made([self._features(Kind.CHANGED_FEATURES, numbers[some])])

        size = 1 + 4 * _CHANGES_IN_A_PIECE // max(1, graph.width)
        self._emit_all(graph.pool.map(len(numbers), size, record))

    def holds(self, numbers: Int64s) -> Bools:
        """Which of these have been named."""
        is_held: Bools = numbers < self._named_to
        is_held[is_held] = self._is_named.array[numbers[is_held]]
        return is_held

    def releasable(self, idle: Int64s) -> Int64s:
        """Those of these that may go now. A sweep for the others follows the save."""
        is_held = self.holds(idle)
        self._held += int(is_held.sum())
        return idle[~is_held]

    def _plan(self, cells: int) -> tuple[int, list[list[int]]]:
        """The number at which the next step stops, and the cuts that `_cut` makes in its lists."""
        graph, first = self._graph, self._listed_to
        heads, of_vertex = graph.adjacency.heads[first : len(graph.ids)], graph.width
        of_vertex = (_CELLS_FOR_A_VERTEX + of_vertex) // (1 + graph.widths.attributes) + 1
        count, total = _lists_within(heads, of_vertex, cells * graph.pool.cores)
        stop = first + count
        if stop < len(graph.ids) and stop - stop % NUMBERS_IN_A_RUN > first:
            stop -= stop % NUMBERS_IN_A_RUN
        cuts = np.empty((total // cells + 2, 3), np.int64)
        return stop, cuts[: _cut(graph.adjacency, first, stop, cells, cuts)].tolist()

    def _vertices(self, some: range, _: int) -> _Made:
        """Ids and flags need no checksum, since there is something else to compare them with."""
        graph = self._graph
        used = some.start + np.flatnonzero(graph.ids[some.start : some.stop] != FREE)
        ids, flags = graph.ids.take(used), graph.flags.take(used)
        is_owned = (
            graph.workers == 1 or graph.partitioner.owners(ids, graph.workers) == graph.worker
        )
        expected = OWNED * is_owned + SPLIT * (graph.vertices.priorities.take(used) != 0)
        _require_intact((flags & (OWNED | SPLIT) == expected).all())
        _require_intact(np.array_equal(graph.index.find(ids), used))
        owned = used[flags & OWNED != 0]
        featured = owned[graph.raw_features.are_set(owned)]
        is_named = self._is_named.array[some.start : some.stop]
        np.not_equal(graph.adjacency.heads[some.start : some.stop], 0, out=is_named)
        self._is_named.array[featured] = True
        if not len(named := some.start + np.flatnonzero(is_named)):
            return _Made([])
        names = names_piece(named, graph.ids.take(named))
        numbers, ids = names_in(words_of(names))
        _require_intact(np.array_equal(graph.ids.take(numbers), ids))
        if not len(featured):
            return _Made([names])
        piece = self._features(Kind.FEATURES, featured)
        return _Made([names, piece], of_features=self._sum_of_features(piece))

    def _features(self, kind: Kind, numbers: Int64s) -> memoryview:
        graph = self._graph
        rows = graph.widths.rows_for(graph.ids.take(numbers))
        graph.raw_features.read(numbers, features := np.empty((rows, graph.widths.unit), "f4"))
        return features_piece(kind, numbers, features)

    def _sum_of_features(self, piece: memoryview) -> int:
        widths = self._graph.widths
        numbers, features = features_in(words_of(piece), widths.unit)
        ids = self._graph.ids.take(numbers)
        _require_intact(len(features) == widths.rows_for(ids))
        if not widths.of_types:
            return sum_of_rows(numbers, features)
        starts = widths.starts(ids)
        return sum(
            sum_of_rows(numbers[some], widths.by_start(features, vertex_type)[starts[some]])
            for vertex_type, some in widths.group(ids)
        )

    def _edges(self, start: list[int], stop: list[int], _: int) -> _Made:
        lists, width = self._graph.adjacency, self._graph.widths.attributes
        chunk, words = Chunk.empty(width), room_for_edges(stop[2] - start[2], width)
        size, of_others = _pack_lists(lists, start[0], start[1], stop[0], stop[1], chunk, words)
        piece = seal(Kind.EDGES, words[:size])
        total = int(of_others) + int(_sum_of_edges(lists, words_of(piece), chunk))
        return _Made([piece] if size else [], total)

    def _name(self, numbers: Int64s) -> None:
        if len(numbers := distinct(numbers)):
            self._is_named.array[numbers] = True
            self._emit(names_piece(numbers, self._graph.ids.take(numbers)))

    def _emit_all(self, made: list[_Made]) -> None:
        for piece in (piece for each in made for piece in each.pieces):
            self._emit(piece)

    def _end(self, position: int) -> Summary:
        graph, listed = self._graph, self._graph.split_list
        numbers = len(graph.ids) + self._add_gathered()
        is_owned = graph.partitioner.owners(listed.ids, graph.workers) == graph.worker
        widths = replace(graph.widths, of_kinds=())
        summary = Summary(position, numbers, widths, listed.version, listed.partial(is_owned))
        self._emit(summary.piece())
        self.close()
        return summary

    def _add_gathered(self) -> int:
        """The edges of leaving vertices that others keep. Returns how many numbers it made up."""
        graph = self._graph
        if graph.gathered is None:
            return 0
        take_image(graph.gathered, 0)  # which checks it
        edges = gathered_from_others(graph, graph.leaving, graph.split_ranks)
        ids = edges[:, :2].T.flatten()
        numbers = graph.index.find(ids)
        self._name(numbers[(numbers != 0) & ~self.holds(numbers)])
        if len(strangers := distinct(ids[numbers == 0])):
            numbers[numbers == 0] = len(graph.ids) + strangers.searchsorted(ids[numbers == 0])
            self._emit(names_piece(len(graph.ids) + np.arange(len(strangers)), strangers))
        self._emit(edges_piece(Kind.EDGES, as_arcs(edges, numbers, graph.widths.attributes)))
        return len(strangers)


class Streamed:
    """The pieces of a graph that nothing changes meanwhile, each made when it is asked for."""

    def __init__(self, graph: Partition, position: int) -> None:
        self.began = self.position = position
        self.expected_bytes, self._graph = snapshot_bytes(graph), graph

    def __iter__(self) -> Iterator[memoryview]:
        pieces: list[memoryview] = []
        save, summary = Save(self._graph, pieces.append), None
        try:
            while summary is None:
                summary = save.advance(self.position)
                yield from pieces
                pieces.clear()
        finally:
            if summary is None:
                save.close()


def take_image(graph: Partition, position: int) -> Image:
    """A whole snapshot at once, in memory."""
    return Image.of(Streamed(graph, position))._replace(listed=graph.split_list)


def snapshot_bytes(graph: Partition) -> int:
    """About how large one would be. Any thread may ask."""
    # One cell may count many copies.
    edges = min(graph.arc_count, graph.lists.size_bytes // graph.lists.cell_bytes) // 2
    edge_bits = len(graph.ids).bit_length() + _BITS_FOR_A_TAG + 32 * graph.widths.attributes
    of_vertices = 10 * graph.vertex_count + 4 * graph.widths.unit * graph.feature_rows
    return of_vertices + edges * edge_bits // 8


def queue_bytes(graph: Partition) -> int:
    """How much of a snapshot may wait to be stored."""
    return max(_LEAST_QUEUED_BYTES, min(snapshot_bytes(graph), _QUEUED_BYTES * graph.pool.cores))


def saving_bytes(graph: Partition) -> int:
    """The memory that a save may take, but for the longest list. Any thread may ask."""
    bounded = (_QUEUED_BYTES * 3 // 2 + _WORKING_BYTES) * graph.pool.cores
    return len(graph.ids) + min(2 * snapshot_bytes(graph), bounded)


def _require_intact(is_intact: bool | np.bool_) -> None:
    if not is_intact:
        raise Spoiled(_HAS_CHANGED)


@inline
def _stands_for_its_edge(vertex: int, key: int) -> bool:
    """Of a self loop's two arcs, that is the one with side 1."""
    return key >> TAG_BITS < vertex + (key & 1)


@kernel
def _lists_within(heads: Int64s, of_vertex: int, budget: int) -> tuple[int, int]:
    """How many of the first lists it takes to use up the budget, and their cells."""
    cells = 0
    for i in range(len(heads)):
        cells += length_of(heads[np.uint64(i)])
        if cells + (i + 1) * of_vertex >= budget:
            return i + 1, cells
    return len(heads), cells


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
def _pack_lists(
    lists: Adjacency,
    first: int,
    first_block: int,
    last: int,
    stop_block: int,
    chunk: Chunk,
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
                    is_kept = _stands_for_its_edge(vertex, arc.key)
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
def _sum_of_edges(lists: Adjacency, words: Int64s, chunk: Chunk) -> np.uint64:
    at, total = 0, np.uint64(0)
    while 0 <= at < len(words):
        at, runs = unpack_chunk(words, at, chunk)
        first = 0
        for run in range(runs):
            of_list = np.uint64(0)
            for edge in range(first, first + chunk.lengths[run]):
                entry = chunk.entries[np.uint64(edge)]
                arc = Arc(entry >> COPY_BITS, address_of(chunk.attributes, edge))
                of_list += term_of(lists, arc) * np.uint64(entry & MAX_COPIES)
            first += chunk.lengths[run]
            total += of_list * weight_of(chunk.vertices[run])
    return total


@kernel
def _sift(
    lists: Adjacency,
    arcs: Arcs,
    first: int,
    checked_to: int,
    listed_to: int,
    is_named: Bools,
    kept: Arcs,
    unnamed: Int64s,
) -> tuple[int, int, np.uint64]:
    """Among some changes from `first` on, find those to record, and the vertices to name.

    Returns how many there are of each, and the checksum of the changes to unchecked lists.
    """
    edges = names = 0
    total, stop = np.uint64(0), first + len(unnamed)
    for i in range(first, stop):
        prefetch(is_named, min(arcs.vertices[min(i + 4 * _AHEAD, stop - 1)], len(is_named)))
        vertex, copies = arcs.vertices[i], arcs.copies[i]
        if copies == 0 or not 0 < vertex < len(is_named):
            continue
        unnamed[names] = vertex
        names += not is_named[vertex]
        if checked_to <= vertex < listed_to:
            total += term_of(lists, arc_of(arcs, i)) * weight_of(vertex) * np.uint64(copies)
        kept.vertices[edges], kept.keys[edges], kept.copies[edges] = vertex, arcs.keys[i], copies
        copy_attributes(address_of(arcs.attributes, i), kept.attributes, edges)
        edges += (vertex < listed_to) & _stands_for_its_edge(vertex, arcs.keys[i])
    return edges, names, total
