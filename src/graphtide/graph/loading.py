"""Filling an empty partition from updates that name vertices by id.

Threads of its own read the chunks, since they may have to wait for a disk or a peer. Only a few
chunks for each thread are in memory at a time.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, pairwise
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from graphtide.graph.adjacency.arcs import Arcs
from graphtide.graph.adjacency.building import ListBuilder
from graphtide.graph.adjacency.entries import TAG_BITS
from graphtide.graph.buckets import IdTable, look_up
from graphtide.graph.columns import Column
from graphtide.graph.partition import Partition
from graphtide.graph.records import LOOP_SHIFT
from graphtide.graph.retention.times import put_times
from graphtide.graph.snapshot.snapshot import in_groups
from graphtide.kernels.compiling import kernel
from graphtide.protocol.arrays import Bytes, Float32s, Int64s
from graphtide.protocol.partition import Partitioner
from graphtide.protocol.updates import (
    Batch,
    concatenated,
    slices_of,
    stamped,
    take,
)
from graphtide.system.in_order import map_in_order

Chunk = Callable[[], Iterable[Batch]]
"""Gives the same checked updates whenever any thread calls it: some megabytes of them."""

_ARCS_AT_ONCE = 1 << 18  # without attributes. With fewer, threads wait for the interpreter
_VERTEX_BYTES_AT_ONCE = 8 << 20  # for each core
_MOST_WAITING = 1 << 21  # edges, for their ends to be numbered
_SAMPLED = 64  # one chunk of edges in so many is searched for hubs
_TIERS = (63, 16, 4, 2)  # how often a vertex is seen there. Each tier is numbered before the next
_SIDE_BITS = 2
_ANY_KEY = Partitioner.seeded(0)  # by which the ids of one partition are spread evenly too
_FINISHING = 0.15  # of the work

T = TypeVar("T")


class GraphSource(NamedTuple):
    """A partition's part of a graph."""

    vertices: Sequence[Chunk]  # set features of owned vertices. Where one repeats, the last wins
    edges: Sequence[Chunk]  # add the edges that are to be kept here, each once, with any times
    # Is called once all vertices have numbers, and before any list is filled.
    on_numbered: Callable[[], object] = bool


class _Vertices(NamedTuple):
    ids: Int64s
    features: Float32s
    scrambled: list[NDArray[np.uint64]]  # the ids, in a range for each core


def load(
    graph: Partition,
    source: GraphSource,
    progress: Callable[[float], None] = lambda _: None,
    readers: int | None = None,
) -> None:
    """`readers` is how many threads read chunks: by default, as many as the pool has.

    Raises what they raise, and as `ListBuilder` does.
    """
    threads = ThreadPoolExecutor(readers := readers or graph.pool.cores, "loading")
    try:
        _Loading(graph, source, progress, threads, 2 * readers).run()
    finally:
        threads.shutdown(cancel_futures=True)


class _Loading:
    def __init__(
        self,
        graph: Partition,
        source: GraphSource,
        progress: Callable[[float], None],
        threads: ThreadPoolExecutor,
        ahead: int,
    ) -> None:
        self._graph, self._source, self._progress = graph, source, progress
        self._threads, self._ahead = threads, ahead
        self._builder = ListBuilder(graph.lists, graph.pool)
        self._sample = source.edges[_SAMPLED // 2 :: _SAMPLED] if graph.workers == 1 else []
        self._readings = len(self._sample) + len(source.vertices) + len(source.edges)
        self._read = 0

    def run(self) -> None:
        self._number_hubs()
        vertices = chain.from_iterable(self._each(self._vertices_in, self._source.vertices))
        at_once = _VERTEX_BYTES_AT_ONCE * self._graph.pool.cores
        for some in in_groups(
            vertices, lambda each: each.ids.nbytes + each.features.nbytes, at_once
        ):
            self._set_features(some)
        self._add_edges()
        self._source.on_numbered()
        self._builder.finish(lambda done: self._progress(1 - _FINISHING * (1 - done)))

    def _each(self, function: Callable[[Chunk], T], chunks: Iterable[Chunk]) -> Iterator[T]:
        for result in map_in_order(self._threads, function, chunks, self._ahead):
            self._read += 1
            self._progress((1 - _FINISHING) * self._read / self._readings)
            yield result

    def _number_hubs(self) -> None:
        """A third of all arcs may lead to a hundredth of the vertices. If those have the lowest
        numbers, what is kept by number stays in the cache for them.

        A sample cannot tell short lists apart. But where the edges have few vertices at one side,
        as with buyers and listings, those have the longer lists.
        """

        def ends_of(chunk: Chunk) -> list[Int64s]:
            return [ids for batch in chunk() for ids in (batch.src << 1, batch.dst << 1 | 1)]

        seen = Column(np.int64)
        for ids in (ids for ends in self._each(ends_of, self._sample) for ids in ends):
            seen.extend_to((first := len(seen.array)) + len(ids))
            seen.array[first:] = ids
        seen.array.sort()
        marks = np.empty(len(seen.array), np.uint8)
        marks = marks[: _count_ends(seen.array, marks)]
        ids, counts = seen.array[: len(marks)], marks >> _SIDE_BITS
        for beyond, least in pairwise((_TIERS[0] + 1, *_TIERS[:-1])):
            tier = ids[(least <= counts) & (counts < beyond)]
            # Threads own runs of numbers, so the largest must not be adjacent, as their ids may be.
            order = np.argsort(self._graph.partitioner.scramble(tier))
            self._graph.add_vertices(tier[order], are_distinct=True)
        fewer, more = sorted((marks & 1 != 0, marks & 2 != 0), key=np.count_nonzero)
        is_lopsided = 2 * np.count_nonzero(fewer) < np.count_nonzero(more)
        are_next = fewer if is_lopsided else counts >= _TIERS[-1]
        self._graph.add_vertices(ids.compress(are_next & (counts < _TIERS[-2])), are_distinct=True)

    def _set_features(self, batches: list[_Vertices]) -> None:
        """Of many batches at once, so that all threads have a part in each step."""
        graph, ids = self._graph, np.concatenate([each.ids for each in batches])
        numbers, are_distinct = graph.numbers_of(ids), self._are_distinct(batches)
        new, stored = np.flatnonzero(numbers == 0), graph.raw_features
        is_first = are_distinct and not stored.are_set(numbers[numbers != 0]).any()
        numbers[new] = graph.add_vertices(ids.take(new), are_distinct=are_distinct)
        ends = np.cumsum([len(each.ids) for each in batches])
        for own, batch in zip(np.split(numbers, ends[:-1]), batches, strict=True):
            (stored.restore if is_first else stored.write)(own, batch.features)

    def _are_distinct(self, batches: list[_Vertices]) -> bool:
        def within(part: slice) -> bool:
            keys = np.concatenate([each.scrambled[part.start] for each in batches])
            keys.sort()
            return not (keys[1:] == keys[:-1]).any()

        return all(self._graph.pool.map(self._graph.pool.cores, 1, within))

    def _vertices_in(self, chunk: Chunk) -> list[_Vertices]:
        graph, found = self._graph, []
        bounds = np.arange(1, graph.pool.cores, dtype=np.uint64) * ((2**64 - 1) // graph.pool.cores)
        for batch in chunk():
            features = batch.features.reshape(-1, graph.widths.unit) + np.float32(0)
            (keys := _ANY_KEY.scramble(batch.src)).sort()
            found.append(_Vertices(batch.src, features, np.split(keys, keys.searchsorted(bounds))))
        return found

    def _add_edges(self) -> None:
        """No vertex may be added while threads add arcs. So edges with a new end wait a while."""
        left, waiting, builder = deque(self._source.edges), list[Batch](), self._builder

        def until_a_pause() -> Iterator[Chunk]:
            while left and sum(len(each.op) for each in waiting) < _MOST_WAITING:
                yield left.popleft()
                if builder.is_due:
                    return

        while left:
            for batches in self._each(lambda chunk: self._add(chunk()), until_a_pause()):
                waiting += batches
            for batch in waiting:
                ids = np.concatenate([batch.src, batch.dst])
                self._graph.add_vertices(ids[self._graph.numbers_of(ids) == 0])
            deque(self._threads.map(self._add, ([each] for each in waiting)), maxlen=0)
            waiting.clear()
            if builder.is_due:
                builder.sort()

    def _add(self, batches: Iterable[Batch]) -> list[Batch]:
        """Returns the edges that have an end with no number, which are not added."""
        graph, size, left = self._graph, _ARCS_AT_ONCE // self._graph.lists.arc_size, []
        for whole in batches:
            for batch in slices_of(whole, graph.schema, size) if len(whole.op) > size else [whole]:
                arcs, are_all_known = self._as_arcs(batch)
                if not are_all_known:
                    is_known = (arcs.vertices != 0) & (arcs.neighbours != 0)
                    left.append(take(batch, np.flatnonzero(~is_known), graph.schema))
                    arcs = arcs.select(is_known)
                self._builder.add(arcs)
        return [concatenated(left)] if left else []

    def _as_arcs(self, batch: Batch) -> tuple[Arcs, bool]:
        """The arcs into the edges' sources, and whether all ends have numbers."""
        graph = self._graph
        src, dst = (np.require(ids, None, ["C", "W", "A"]) for ids in (batch.src, batch.dst))
        kinds = np.require(batch.kind, None, ["C", "W"])
        arcs = Arcs.empty(len(src), width := graph.widths.payload)
        arcs.attributes.fill(0)
        if graph.widths.has_times:
            put_times(arcs.attributes, batch.time)
        if graph.widths.attributes:
            counts = graph.widths.count_attributes(batch.op, kinds)
            arcs.attributes[np.arange(width) < counts[:, np.newaxis]] = batch.attributes
        return arcs, _find_arcs(graph.index.table, src, dst, kinds, arcs)


@kernel
def _find_arcs(table: IdTable, src: Int64s, dst: Int64s, kinds: Bytes, arcs: Arcs) -> bool:
    """Says whether no number is 0."""
    look_up(table, src, arcs.vertices)
    look_up(table, dst, arcs.keys)
    are_all_known, arcs.copies[:] = True, 1
    for i in range(len(kinds)):
        vertex, neighbour = arcs.vertices[i], arcs.keys[i]
        arcs.keys[i] = (
            neighbour << TAG_BITS | (vertex == neighbour) << LOOP_SHIFT | kinds[i] << 1 | 1
        )
        are_all_known &= (vertex != 0) & (neighbour != 0)
    return are_all_known


@kernel
def _count_ends(ordered: Int64s, marks: Bytes) -> int:
    """Given ids with a bit for their side: move the distinct ids to the front, and count them.

    `marks` gets how often each occurs, up to the first tier's number, and a bit for each side.
    """
    kept, seen, sides, last = 0, 0, 0, -1
    for value in ordered:
        vertex_id = value >> 1 & 2**63 - 1
        is_same, last = vertex_id == last, vertex_id
        kept += not is_same
        seen, sides = seen * is_same + 1, sides * is_same | 1 << (value & 1)
        ordered[kept - 1], marks[kept - 1] = vertex_id, min(seen, _TIERS[0]) << _SIDE_BITS | sides
    return kept


def without_expired(edges: Batch, graph: Partition) -> tuple[Batch, int]:
    """And how many it dropped. One that two partitions get counts at its source's."""
    edges = stamped(edges, graph.clock)
    lasts = edges.time + graph.lifetimes.take(edges.kind) > graph.clock
    if lasts.all():
        return edges, 0
    src, dst = edges.src[~lasts], edges.dst[~lasts]
    is_counted = graph.partitioner.owners(src, graph.workers) == graph.worker
    count = np.count_nonzero(is_counted | graph.split_ranks.outranks(src, dst))
    return take(edges, np.flatnonzero(lasts), graph.schema), int(count)
