"""Filling an empty partition from updates that name vertices by id, and can be read again.

Threads of its own read the chunks, since they may have to wait for a disk or a peer. Only a few
chunks for each thread are in memory at a time.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from typing import NamedTuple, TypeVar

import numpy as np

from graphtide.graph.adjacency.arcs import NO_ATTRIBUTES, Arcs
from graphtide.graph.adjacency.building import ListBuilder
from graphtide.graph.adjacency.entries import TAG_BITS
from graphtide.graph.columns import Column, distinct
from graphtide.graph.partition import Partition
from graphtide.graph.records import LOOP_SHIFT
from graphtide.graph.retention.times import put_times
from graphtide.kernels.compiling import kernel
from graphtide.protocol.arrays import Bytes, Int64s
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

_ARCS_AT_ONCE = 1 << 16  # without attributes
_MOST_WAITING = 1 << 21  # edges, for their ends to be numbered
_SAMPLED = 64  # one chunk of edges in so many is searched for hubs
_TIERS = (64, 16, 4, 2)  # how often a vertex is seen there. Each tier is numbered before the next
_FINISHING = 0.1  # of the work

T = TypeVar("T")


class GraphSource(NamedTuple):
    """A partition's part of a graph."""

    vertices: Sequence[Chunk]  # set features of owned vertices. Where one repeats, the last wins
    edges: Sequence[Chunk]  # add the edges that are to be kept here, each once, with any times
    # Is called once all vertices have numbers, and before any arc is stored.
    on_numbered: Callable[[], object] = bool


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
        self._readings = len(self._sample) + len(source.vertices) + 2 * len(source.edges)
        self._read = 0

    def run(self) -> None:
        self._number_hubs()
        for batches in self._each(lambda chunk: list(chunk()), self._source.vertices):
            for batch in batches:
                self._set_features(batch)
        self._count_edges()
        self._source.on_numbered()
        self._builder.lay_out()
        deque(self._each(self._place, self._source.edges), maxlen=0)
        self._builder.finish(lambda done: self._progress(1 - _FINISHING * (1 - done)))

    def _each(self, function: Callable[[Chunk], T], chunks: Iterable[Chunk]) -> Iterator[T]:
        for result in map_in_order(self._threads, function, chunks, self._ahead):
            self._read += 1
            self._progress((1 - _FINISHING) * self._read / self._readings)
            yield result

    def _number_hubs(self) -> None:
        """A third of all arcs may lead to a hundredth of the vertices. If those have the lowest
        numbers, what is kept by number stays in the cache for them."""

        def ends_of(chunk: Chunk) -> list[Int64s]:
            return [ids for batch in chunk() for ids in (batch.src, batch.dst)]

        seen = Column(np.int64)
        for ids in (ids for ends in self._each(ends_of, self._sample) for ids in ends):
            seen.extend_to((first := len(seen.array)) + len(ids))
            seen.array[first:] = ids
        seen.array.sort()
        counts = np.empty(len(seen.array) // _TIERS[-1] + 1, np.uint8)
        frequent = seen.array[: _keep_frequent(seen.array, counts)]
        counts = counts[: len(frequent)]
        for beyond, least in pairwise((_TIERS[0] + 1, *_TIERS)):
            tier = frequent[(least <= counts) & (counts < beyond)]
            # Threads own runs of numbers, so the largest must not be adjacent, as their ids may be.
            order = np.argsort(self._graph.partitioner.scramble(tier))
            self._graph.add_vertices(tier[order], are_distinct=True)

    def _set_features(self, batch: Batch) -> None:
        graph, ids = self._graph, batch.src.copy()
        features = batch.features.reshape(-1, graph.widths.unit) + np.float32(0)
        numbers, are_distinct = graph.numbers_of(ids), len(distinct(ids)) == len(ids)
        is_new = numbers == 0
        is_first = are_distinct and not graph.raw_features.are_set(numbers[~is_new]).any()
        numbers[is_new] = graph.add_vertices(ids[is_new], are_distinct=are_distinct)
        (graph.raw_features.restore if is_first else graph.raw_features.write)(numbers, features)

    def _count_edges(self) -> None:
        """No vertex may be added while threads count. So edges with a new end wait, for a while."""
        left, waiting = deque(self._source.edges), list[Batch]()

        def until_many_wait() -> Iterator[Chunk]:
            while left and sum(len(each.op) for each in waiting) < _MOST_WAITING:
                yield left.popleft()

        while left:
            self._builder.extend()
            for batches in self._each(lambda chunk: self._count(chunk()), until_many_wait()):
                waiting += batches
            for batch in waiting:
                ids = np.concatenate([batch.src, batch.dst])
                self._graph.add_vertices(ids[self._graph.numbers_of(ids) == 0])
            self._builder.extend()
            deque(self._threads.map(self._count, ([each] for each in waiting)), maxlen=0)
            waiting.clear()
        self._builder.extend()

    def _count(self, batches: Iterable[Batch]) -> list[Batch]:
        """Returns the edges that have an end with no number, which are not counted."""
        uncounted = []
        for batch, arcs, are_all_known in self._as_arcs(batches):
            if are_all_known:
                self._builder.count(arcs)
                continue
            is_known = (arcs.vertices != 0) & (arcs.neighbours != 0)
            self._builder.count(arcs.select(is_known))
            uncounted.append(take(batch, np.flatnonzero(~is_known), self._graph.schema))
        return [concatenated(uncounted)] if uncounted else []

    def _place(self, chunk: Chunk) -> None:
        for _, arcs, _ in self._as_arcs(chunk()):
            self._builder.place(arcs)

    def _as_arcs(self, batches: Iterable[Batch]) -> Iterator[tuple[Batch, Arcs, bool]]:
        """A few edges at a time, the arcs into their sources, and whether all ends have numbers."""
        graph, size = self._graph, _ARCS_AT_ONCE // self._graph.lists.arc_size
        for batch in (some for each in batches for some in slices_of(each, graph.schema, size)):
            src, dst = (np.require(ids, None, ["C", "W", "A"]) for ids in (batch.src, batch.dst))
            kinds, width = batch.kind.copy(), graph.widths.payload
            attributes = np.zeros((len(src), width), np.float32) if width else NO_ATTRIBUTES
            if graph.widths.has_times:
                put_times(attributes, batch.time)
            if graph.widths.attributes:
                counts = graph.widths.count_attributes(batch.op, kinds)
                attributes[np.arange(width) < counts[:, np.newaxis]] = batch.attributes
            arcs = Arcs(graph.index.find(src), graph.index.find(dst), np.ones_like(src), attributes)
            yield batch, arcs, _add_tags(arcs, kinds)


@kernel
def _add_tags(arcs: Arcs, kinds: Bytes) -> bool:
    """Make keys of the neighbours' numbers. Says whether no number is 0."""
    are_all_known = True
    for i in range(len(kinds)):
        vertex, neighbour = arcs.vertices[i], arcs.keys[i]
        arcs.keys[i] = (
            neighbour << TAG_BITS | (vertex == neighbour) << LOOP_SHIFT | kinds[i] << 1 | 1
        )
        are_all_known &= (vertex != 0) & (neighbour != 0)
    return are_all_known


@kernel
def _keep_frequent(ordered: Int64s, counts: Bytes) -> int:
    """Move to the front the values that are in any tier, and return how many they are.

    `counts` gets how often each occurs, up to the first tier's number.
    """
    kept, seen, last = 0, 0, -1
    for value in ordered:
        seen, last = seen * (value == last) + 1, value
        ordered[kept] = value
        kept += seen == _TIERS[-1]
        counts[kept - (seen >= _TIERS[-1])] = min(seen, _TIERS[0])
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
