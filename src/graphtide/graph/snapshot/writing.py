"""From a partition to the pieces of its snapshot, on all threads, while it goes on changing.

A save goes through the vertices' numbers a *step* at a time, and writes each vertex as it is then.
An edge is written with the end that has the higher number. Whatever changes later, among the
vertices that have been passed, is written as it happens. So the pieces are at all times exactly
those vertices and the edges among them, and a snapshot is of the position at which it *ends*.

Only vertices that have edges or features are named, so one that was removed before the save began
is not, though it may keep its number for a while. A number that has been named is not released.

Each piece, of changes too, is sealed and read back. What all of them add up to is compared with the
graph's running checksums, for the last time just before the summary. So a fault in the graph, or in
a piece before its own checksum was taken, is found before the snapshot can count.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.arcs import Arcs, arc_of
from graphtide.graph.adjacency.cells import (
    Adjacency,
    length_of,
)
from graphtide.graph.adjacency.entries import copy_attributes
from graphtide.graph.checksums import NUMBERS_IN_A_RUN, Spoiled, sum_of_rows, term_of, weight_of
from graphtide.graph.columns import Column, distinct
from graphtide.graph.index import FREE
from graphtide.graph.partition import Partition
from graphtide.graph.snapshot.edge_pieces import (
    STRETCHES_FOR_A_THREAD,
    pack_lists,
    stands_for_its_edge,
    sum_of_edges,
)
from graphtide.graph.snapshot.packing import PackingSpace
from graphtide.graph.snapshot.pieces import (
    FEATURES_IN_A_PIECE,
    PieceKind,
    Summary,
    edges_piece,
    features_in,
    names_piece,
    room_for_features,
    seal_in_place,
    text_in,
    text_piece,
    words_of,
)
from graphtide.graph.snapshot.snapshot import Snapshot
from graphtide.graph.unsplit import as_arcs, gathered_from_others
from graphtide.graph.views import OWNED, SPLIT, Vertices
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import address_of, prefetch
from graphtide.kernels.threads import Work, claims
from graphtide.protocol.arrays import Bools, Float32s, Int64s
from graphtide.protocol.formats import UnknownFormat
from graphtide.protocol.text_ids import NamedIds

_CELLS_IN_A_STEP = 1 << 19  # for each thread
_CELLS_FOR_A_VERTEX = 4  # besides one for each feature: so many take about as long
_VERTICES_FOR_A_THREAD = _CHANGES_FOR_A_THREAD = 1 << 13
_QUEUED_BYTES = 32 << 20  # for each core
_LEAST_QUEUED_BYTES = 8 << 20
_WORKING_BYTES = 12 << 20  # for each core, to make a piece
_BITS_FOR_A_TAG = 3  # in most graphs
_AHEAD = 64
_HAS_CHANGED = "the graph has changed by itself: this machine's memory may have failed"
_IS_UNREADABLE = (
    "a snapshot does not read back as it was made: this machine's memory may have failed"
)


@contextmanager
def _reading_back() -> Iterator[None]:
    try:
        yield
    except (UnknownFormat, IndexError) as error:
        raise Spoiled(_IS_UNREADABLE) from error


class _Made(NamedTuple):
    pieces: list[memoryview]
    of_features: int = 0  # what they add to that checksum


class Save:
    """Call `advance` between changes until it gives the summary, or else `close`.

    `emit` is given each piece in turn, by whoever advances the save or changes the graph. Either
    may raise `Spoiled`.
    """

    def __init__(
        self, graph: Partition, emit: Callable[[memoryview], None], cells: int = _CELLS_IN_A_STEP
    ) -> None:
        self._graph, self._emit = graph, emit
        self._cells = max(1, cells // (1 + graph.widths.payload))
        # Checksums are of runs of numbers, and one run's lists may be too many for a step. So
        # names and features go ahead to the end of the run, and the check of its lists waits.
        self._listed_to = self._named_to = 0
        self._of_lists = self._of_features = 0  # the checksums of all that the pieces hold so far
        self._is_named = Column(np.bool_)
        self._held = 0
        graph.recorders.append(self)

    @_reading_back()
    def advance(self, position: int) -> Summary | None:
        """Take one step, of a few milliseconds. The graph is at `position`. Raises `Spoiled`."""
        graph, first = self._graph, self._listed_to
        stop, cells = self._plan()
        named_to = stop + -stop % NUMBERS_IN_A_RUN
        self._is_named.extend_to(named_to)
        if unnamed := range(self._named_to, min(named_to, len(graph.ids))):
            self._vertices(unnamed)
        _require_intact(self._of_features % 2**64 == graph.raw_features.checksums.total(named_to))
        stretch = 1 + self._cells // STRETCHES_FOR_A_THREAD
        pieces, total = pack_lists(graph.adjacency, range(first, stop), cells, stretch, graph.pool)
        self._listed_to, self._named_to = stop, named_to
        self._of_lists += total
        if stop in (named_to, len(graph.ids)):
            _require_intact(self._of_lists % 2**64 == graph.lists.checksums.total(named_to))
        for piece in pieces:
            self._emit(piece)
        return self._end(position) if stop == len(graph.ids) else None

    def close(self) -> None:
        self._graph.recorders.remove(self)
        self._graph.sweep.note(self._held)

    @_reading_back()
    def arcs_changed(self, arcs: Arcs) -> None:
        """These arcs have come or gone."""
        graph, count = self._graph, len(arcs.copies)
        size = graph.pool.grain(_CHANGES_FOR_A_THREAD)
        kept, unnamed = Arcs.empty(count, arcs.attributes.shape[1]), np.empty(count, np.int64)
        counts = np.empty((-(-count // size), 2), np.int64)
        passed = (self._listed_to, self._is_named.array)
        sifting = (graph.adjacency, arcs, *passed, kept, unnamed, counts)
        self._of_lists += sum(graph.pool.share(count, size, _sift, *sifting))
        edges, names = _close_gaps(kept, unnamed, counts, size)
        if names:
            self._name(unnamed[:names])
        if edges:
            piece = edges_piece(PieceKind.CHANGED_EDGES, kept.first(edges))
            chunk = PackingSpace.empty(graph.widths.payload)
            self._of_lists += int(sum_of_edges(graph.adjacency, words_of(piece), chunk))
            self._emit(piece)

    def features_will_change(self, numbers: Int64s) -> None:
        """What the pieces hold for these vertices is about to be replaced."""
        graph, numbers = self._graph, distinct(numbers[self.holds(numbers)])
        for some in map(numbers.__getitem__, self._by_piece(len(numbers))):
            graph.raw_features.read(some, old := graph.widths.zeros(self._rows_for(some)))
            self._of_features -= self._sum_of_features(some, old)

    @_reading_back()
    def features_changed(self, numbers: Int64s) -> None:
        """These vertices' features have been set or cleared."""
        graph, numbers = self._graph, distinct(numbers[numbers < self._named_to])
        unnamed = numbers[~self.holds(numbers)]
        self._name(unnamed[graph.raw_features.are_set(unnamed)])
        numbers = numbers[self.holds(numbers)] if len(unnamed) else numbers
        for some in self._by_piece(len(numbers)):
            self._write(self._make_features(PieceKind.CHANGED_FEATURES, numbers[some]))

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

    def _plan(self) -> tuple[int, int]:
        """The number at which the next step stops, and at least how many cells it reads."""
        graph, first = self._graph, self._listed_to
        heads = graph.adjacency.heads[first : len(graph.ids)]
        of_vertex = (_CELLS_FOR_A_VERTEX + graph.width) // (1 + graph.widths.payload) + 1
        count, cells = _lists_within(heads, of_vertex, self._cells * graph.pool.cores)
        stop = first + count
        if stop < len(graph.ids) and stop - stop % NUMBERS_IN_A_RUN > first:
            stop -= stop % NUMBERS_IN_A_RUN
        return stop, cells

    def _by_piece(self, vertices: int) -> Iterator[slice]:
        size = 1 + FEATURES_IN_A_PIECE // max(1, self._graph.width)
        return (slice(first, first + size) for first in range(0, vertices, size))

    def _vertices(self, numbers: range) -> None:
        """Write their names and features.

        Ids and flags need no checksum, since there is something else to compare them with.
        """
        graph, first, some = self._graph, numbers.start, slice(numbers.start, numbers.stop)
        ids, is_named = graph.ids[some], self._is_named.array[some]
        is_owned = np.ones(len(ids), np.bool_)
        if graph.workers > 1:
            is_owned = graph.partitioner.owners(ids, graph.workers) == graph.worker
        is_featured = graph.raw_features.are_set(np.arange(first, numbers.stop))
        found = (first, ids, graph.numbers_of(ids), is_owned, graph.vertices)
        marks = (graph.adjacency.heads[some], is_featured, is_named)
        agreed = graph.pool.share(len(ids), _VERTICES_FOR_A_THREAD, _survey, *found, *marks)
        _require_intact(all(agreed))
        named, their_ids, featured = lists = np.empty((3, len(ids)), np.int64)
        names, features = _list_marked(first, ids, is_named, is_featured, lists)
        makers = [
            partial(self._make_names, named[:names][some], their_ids[:names][some])
            for some in self._by_piece(names)
        ] + [
            partial(self._make_features, PieceKind.FEATURES, featured[:features][some])
            for some in self._by_piece(features)
        ]
        # Much of a piece's making cannot be shared, so each has a thread.
        for made in graph.pool.map(len(makers), 1, lambda one: makers[one.start]()):
            self._write(made)

    def _write(self, made: _Made) -> None:
        self._of_features += made.of_features
        for piece in made.pieces:
            self._emit(piece)

    def _make_features(self, kind: PieceKind, numbers: Int64s) -> _Made:
        rows, unit = self._rows_for(numbers), self._graph.widths.unit
        room, features = room_for_features(numbers, rows, unit)
        self._graph.raw_features.read(numbers, features)
        piece = seal_in_place(kind, room)
        sealed, features = features_in(words_of(piece), unit)
        _require_intact(np.array_equal(sealed, numbers) and len(features) == rows)
        return _Made([piece], self._sum_of_features(numbers, features))

    def _sum_of_features(self, numbers: Int64s, features: Float32s) -> int:
        widths, pool = self._graph.widths, self._graph.pool
        if not widths.of_types:
            return sum_of_rows(numbers, features, pool)
        starts = widths.starts(ids := self._graph.ids.take(numbers))
        return sum(
            sum_of_rows(numbers[some], widths.by_start(features, vertex_type)[starts[some]], pool)
            for vertex_type, some in widths.group(ids)
        )

    def _rows_for(self, numbers: Int64s) -> int:
        widths = self._graph.widths
        return widths.rows_for(self._graph.ids.take(numbers)) if widths.of_types else len(numbers)

    def _name(self, numbers: Int64s) -> None:
        if len(numbers := distinct(numbers)):
            self._is_named.array[numbers] = True
            self._write(self._make_names(numbers, self._graph.ids.take(numbers)))

    def _make_names(self, numbers: Int64s, ids: Int64s) -> _Made:
        pieces = [names_piece(numbers, ids)]
        if self._graph.schema.text_types:
            piece = text_piece(NamedIds(ids, self._graph.names.words_of(numbers, ids)))
            _require_intact(self._graph.names.are_intact(text_in(words_of(piece))))
            pieces.append(piece)
        return _Made(pieces)

    def _end(self, position: int) -> Summary:
        graph, listed = self._graph, self._graph.split_list
        numbers = len(graph.ids) + self._add_gathered()
        is_owned = graph.partitioner.owners(listed.ids, graph.workers) == graph.worker
        widths = replace(graph.widths, of_kinds=())
        in_part = listed.partial(is_owned)
        summary = Summary(position, numbers, widths, listed.version, in_part, graph.clock)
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
        self._emit(edges_piece(PieceKind.EDGES, as_arcs(edges, numbers, graph.widths.payload)))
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


def take_image(graph: Partition, position: int) -> Snapshot:
    """A whole snapshot at once, in memory."""
    return Snapshot.of(Streamed(graph, position))._replace(listed=graph.split_list)


def snapshot_bytes(graph: Partition) -> int:
    """About how large one would be. Any thread may ask."""
    edges = graph.cell_count // 2
    edge_bits = len(graph.ids).bit_length() + _BITS_FOR_A_TAG + 32 * graph.widths.payload
    of_vertices = 10 * graph.vertex_count + 4 * graph.widths.unit * graph.feature_rows
    if graph.schema.text_types:
        of_vertices += 8 * graph.vertex_count + graph.names.size_bytes
    return of_vertices + edges * edge_bits // 8


def queue_bytes(graph: Partition) -> int:
    """How much of a snapshot may wait to be stored."""
    return max(_LEAST_QUEUED_BYTES, min(snapshot_bytes(graph), most_queued_bytes(graph)))


def most_queued_bytes(graph: Partition) -> int:
    """Of changes, even for a moment. One update may remove any number of edges."""
    return _QUEUED_BYTES * graph.pool.cores


def saving_bytes(graph: Partition) -> int:
    """The memory that a save may take, but for the longest list. Any thread may ask."""
    bounded = (_QUEUED_BYTES * 3 // 2 + _WORKING_BYTES) * graph.pool.cores
    return len(graph.ids) + min(2 * snapshot_bytes(graph), bounded)


def _require_intact(is_intact: bool | np.bool_) -> None:
    if not is_intact:
        raise Spoiled(_HAS_CHANGED)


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
def _survey(
    work: Work,
    first: int,
    ids: Int64s,
    found: Int64s,
    is_owned: Bools,
    vertices: Vertices,
    heads: Int64s,
    is_featured: Bools,
    is_named: Bools,
) -> bool:
    """Whether the ids from number `first` on are `found` there, and have the flags they should.

    It leaves `is_featured` only for those that are owned, and sets `is_named`.
    """
    agrees = True
    for some in claims(work):
        for i in some:
            flags = OWNED * is_owned[i] + SPLIT * (vertices.priorities[first + i] != 0)
            is_right = (found[i] == first + i) & (
                vertices.flags[first + i] & OWNED + SPLIT == flags
            )
            agrees &= is_right | (ids[i] == FREE)
            is_featured[i] &= is_owned[i] & (ids[i] != FREE)
            is_named[i] = is_featured[i] | (heads[i] != 0)
    return agrees


@kernel
def _list_marked(
    first: int, ids: Int64s, is_named: Bools, is_featured: Bools, lists: Int64s
) -> tuple[int, int]:
    """The numbers of the named, their ids, and the numbers of the featured. Returns both counts."""
    names = features = 0
    for i in range(len(ids)):
        lists[0, np.uint64(names)] = lists[2, np.uint64(features)] = first + i
        lists[1, np.uint64(names)] = ids[np.uint64(i)]
        names, features = names + is_named[np.uint64(i)], features + is_featured[np.uint64(i)]
    return names, features


@kernel
def _sift(
    work: Work,
    lists: Adjacency,
    arcs: Arcs,
    listed_to: int,
    is_named: Bools,
    kept: Arcs,
    unnamed: Int64s,
    counts: Int64s,
) -> int:
    """Find the changes to record and the vertices to name, and leave them where their range begins.

    `counts` gets how many each range has of both. Returns the checksum of the other changes to the
    lists that have been passed.
    """
    total = np.uint64(0)
    for some in claims(work):
        edges = names = some.start
        for i in some:
            prefetch(is_named, min(arcs.vertices[min(i + _AHEAD, some.stop - 1)], len(is_named)))
            vertex, copies = arcs.vertices[i], arcs.copies[i]
            if copies == 0 or not 0 < vertex < len(is_named):
                continue
            unnamed[names] = vertex
            names += not is_named[vertex]
            is_kept = stands_for_its_edge(vertex, arcs.keys[i])
            if vertex < listed_to and not is_kept:
                total += term_of(lists, arc_of(arcs, i)) * weight_of(vertex) * np.uint64(copies)
            _move(arcs, i, kept, edges)
            edges += (vertex < listed_to) & is_kept
        row = counts[some.start // work.grain]
        row[0], row[1] = edges - some.start, names - some.start
    return np.int64(total)  # type: ignore[return-value]


@kernel
def _close_gaps(kept: Arcs, unnamed: Int64s, counts: Int64s, size: int) -> tuple[int, int]:
    """Between what `_sift` left in ranges of `size`. Returns how many there are of both."""
    edges = names = 0
    for row in range(len(counts)):
        for i in range(counts[row, 0]):
            _move(kept, row * size + i, kept, edges + i)
        for i in range(counts[row, 1]):
            unnamed[names + i] = unnamed[row * size + i]
        edges, names = edges + counts[row, 0], names + counts[row, 1]
    return edges, names


@inline
def _move(source: Arcs, i: int, target: Arcs, to: int) -> None:
    target.vertices[to], target.keys[to] = source.vertices[i], source.keys[i]
    target.copies[to] = source.copies[i]
    copy_attributes(address_of(source.attributes, i), target.attributes, to)
