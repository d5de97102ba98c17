"""From the pieces of snapshots to the final lists and rows of a partition, on all threads.

It reads the pieces twice: to number the vertices, and to take the features and the edges. All is
checked before any list is filled. Little is in memory but the graph, a number for each of the
snapshot's, and the edges that changed while it was being saved.

A partition of a new size is restored from *patches*: what it owns of each of some others. They are
at different positions, so its lists are not symmetric. See `graphtide.dataflow.repartition`.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import lru_cache, partial
from typing import NamedTuple, TypeVar

import numpy as np

from graphtide.graph.adjacency.arcs import EVERY_ENTRY, NO_ARCS, Arcs, Filter
from graphtide.graph.adjacency.building import ListBuilder
from graphtide.graph.adjacency.entries import TAG_BITS
from graphtide.graph.changes import Changes
from graphtide.graph.columns import distinct
from graphtide.graph.names import NameTable
from graphtide.graph.partition import Partition
from graphtide.graph.records import TAG_MASK
from graphtide.graph.snapshot.ids_by_owner import IdsByOwner
from graphtide.graph.snapshot.pieces import (
    PieceKind,
    edges_in,
    features_in,
    names_in,
    require_sound,
    text_in,
)
from graphtide.graph.snapshot.snapshot import Snapshot, in_groups
from graphtide.graph.unsplit import edges_of, follow_list, keep_gathered
from graphtide.graph.vertex_cut import LONGEST_LIST, SplitList
from graphtide.graph.views import OWNED
from graphtide.kernels.compiling import kernel
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import Pool
from graphtide.protocol.arrays import Bools, Bytes, Float32s, Int32s, Int64s
from graphtide.protocol.schema import TYPE_SHIFT
from graphtide.protocol.text_ids import NamedIds, word_counts

_CHANGED_BYTES_AT_ONCE = 1 << 19  # of pieces, for each core. They take many times that as arcs
_ARCS_AT_ONCE = 1 << 17
_IDS_AT_ONCE = 1 << 15  # for each core
_AHEAD = 48
_PASSES = {PieceKind.NAMES: 2}  # over pieces of each kind, at most, if more than one
_PASSES_OVER_A_PATCH = {PieceKind.NAMES: 5, PieceKind.EDGES: 2, PieceKind.CHANGED_EDGES: 2}

T = TypeVar("T")


class Patch(NamedTuple):
    """An image, and which of the ids that it names are to be restored from it, if not all."""

    image: Snapshot
    selects: Callable[[Int64s], Bools] | None = None


class _Numbering(NamedTuple):
    """By an image's numbers."""

    number_of: Int32s  # in the graph, or 0
    is_selected: Bools | None  # of a patch
    types: Bytes

    @staticmethod
    def empty(patch: Patch) -> "_Numbering":
        count = patch.image.summary.numbers
        is_selected = np.zeros(count, np.bool_) if patch.selects else None
        return _Numbering(np.zeros(count, np.int32), is_selected, np.zeros(count, np.uint8))


def restore(
    graph: Partition, image: Snapshot, progress: Callable[[float], None] = lambda _: None
) -> None:
    """Fill an empty partition. Raises `UnknownFormat` if the image is not one of that partition."""
    restore_patches(graph, [Patch(image)], image.listed, progress)


def restore_patches(
    graph: Partition, patches: Sequence[Patch], listed: SplitList, progress: Callable[[float], None]
) -> None:
    """Likewise, under a split list that suits them all. Raises `Outdated` if it does not."""
    is_gathered = min(patch.image.under(listed).listed.is_gathered for patch in patches)
    widths = replace(graph.widths, of_kinds=())
    require_sound(all(patch.image.summary.widths == widths for patch in patches))
    require_sound(len(distinct(listed.ids)) == len(listed.ids) <= LONGEST_LIST)
    require_sound(np.array_equal(listed.with_leaving(listed.leaving).leaving, listed.leaving))
    require_sound(widths.are_known(listed.ids))
    graph.clock = min(patch.image.summary.clock for patch in patches)
    _Restoring(graph, patches, progress).run()
    is_symmetric = not any(patch.selects for patch in patches)
    adopt_list(graph, listed._replace(is_gathered=is_gathered), is_symmetric=is_symmetric)


def texts_in(image: Snapshot, names: NameTable, pool: Pool) -> Iterator[NamedIds]:
    """Those of its ids, as far as they can be checked for such a table."""
    for _, group in image.read({PieceKind.TEXT: text_in}, pool):
        for ids, words in group:
            require_sound(ids.min() >= 0 and word_counts(ids, names.schema).sum() == len(words))
            yield NamedIds(ids, words)


def adopt_list(graph: Partition, listed: SplitList, *, is_symmetric: bool = True) -> None:
    """For a graph that has all the edges of an image, and no split list yet."""
    leaving = listed.leaving[graph.flags[graph.index.find(listed.leaving)] & OWNED != 0]
    edges = edges_of(graph, leaving)
    follow_list(graph, listed, Changes(), is_symmetric=is_symmetric)
    if listed.is_gathered and len(listed.leaving):
        keep_gathered(graph, edges)


class _Restoring:
    def __init__(
        self, graph: Partition, patches: Sequence[Patch], progress: Callable[[float], None]
    ) -> None:
        self._graph, self._patches, self._progress = graph, patches, progress
        edges = (place for image, _ in patches for place in image.find(PieceKind.EDGES))
        self._of_edges = sum(place.size_bytes for place in edges)
        self._done, self._work = 0, 1 + self._of_edges  # in bytes read, and as much to make lists
        for image, selects in patches:
            passes = _PASSES_OVER_A_PATCH if selects else _PASSES
            self._work += sum(each.size_bytes * passes.get(each.kind, 1) for each in image.places)

    def run(self) -> None:
        graph, patches, numbering_for = self._graph, self._patches, self._add_vertices()
        for image, _ in patches:
            for named in texts_in(image, graph.names, graph.pool):
                require_sound(graph.numbers_of(named.ids).all())
                graph.restore_names(named)
        require_sound(graph.names.are_complete())
        reverse = Filter(graph.flags, OWNED, 0) if patches[0].selects else EVERY_ENTRY
        builder = ListBuilder(graph.lists, graph.pool, reverse)
        changes = [
            self._take(each.image, numbering_for(at), builder) for at, each in enumerate(patches)
        ]
        builder.finish(
            lambda done: self._progress((self._done + done * self._of_edges) / self._work)
        )
        for at, pieces in enumerate(changes):
            if pieces:
                self._change_lists(numbering_for(at), pieces)

    def _add_vertices(self) -> Callable[[int], _Numbering]:
        """Returns what gives each patch's numbering. Only one of those is kept at a time."""
        patches = self._patches
        if self._graph.workers > 1:
            self._add_by_owner()
        elif len(patches) == 1 and not patches[0].selects:
            numbering = self._add_in_order(patches[0].image)
            return lambda _: numbering
        else:
            for patch in patches:
                self._add_in_order(patch.image)
        return lru_cache(1)(lambda at: self._look_up(patches[at]))

    def _add_by_owner(self) -> None:
        """So a peer's rows are together, in the order in which it sends them."""
        graph, ordered = self._graph, IdsByOwner(self._graph.partitioner, self._graph.workers)
        for patch in self._patches:
            ordered.add(self._needed_ids(patch))
        graph.reserve(len(ordered))
        for ids in ordered.slices(graph.worker, _IDS_AT_ONCE * graph.pool.cores):
            graph.add_vertices(ids, are_distinct=True)

    def _add_in_order(self, image: Snapshot) -> _Numbering:
        """That of the image, in which the loader has put hubs together."""
        graph, numbering = self._graph, _Numbering.empty(Patch(image))
        if not graph.vertex_count:
            graph.reserve(sum(place.size_bytes for place in image.find(PieceKind.NAMES)) // 8)
        for named, ids in self._names(image):
            new = np.flatnonzero((numbers := graph.numbers_of(ids)) == 0)
            numbers[new] = graph.add_vertices(ids.take(new), are_distinct=True)
            require_sound(np.array_equal(graph.numbers_of(ids), numbers))
            numbering.number_of[named] = numbers
            if graph.widths.of_types:
                numbering.types[named] = graph.widths.types_of(ids)
        return numbering

    def _needed_ids(self, patch: Patch) -> Int64s:
        """Those that it selects, and their mirrors."""
        image, selects = patch
        is_needed = np.zeros(image.summary.numbers, np.bool_)
        if selects:
            is_selected = self._look_up(patch).is_selected

            def mark(words: Int64s) -> None:
                for arcs in self._arcs_in(words, is_selected):
                    is_needed[arcs.neighbours] = True

            for _ in self._read(image, {PieceKind.EDGES: mark, PieceKind.CHANGED_EDGES: mark}):
                pass
        named = self._names(image)
        needed = [ids[selects(ids) | is_needed[some]] if selects else ids for some, ids in named]
        return np.concatenate([np.zeros(0, np.int64), *needed])

    def _look_up(self, patch: Patch) -> _Numbering:
        numbering = _Numbering.empty(patch)
        for numbers, ids in self._names(patch.image):
            numbering.number_of[numbers] = self._graph.numbers_of(ids)
            numbering.types[numbers] = self._graph.widths.types_of(ids)
            if patch.selects and numbering.is_selected is not None:
                numbering.is_selected[numbers] = patch.selects(ids)
        return numbering

    def _names(self, image: Snapshot) -> Iterator[tuple[Int64s, Int64s]]:
        for group in self._read(image, {PieceKind.NAMES: names_in}):
            numbers, ids = map(np.concatenate, zip(*group, strict=True))
            require_sound(numbers.max() < image.summary.numbers)
            require_sound(self._graph.widths.are_known(ids))
            yield numbers, ids

    def _take(self, image: Snapshot, numbering: _Numbering, builder: ListBuilder) -> list[Int64s]:
        """Set the features, and add the edges. Returns the pieces of changed edges, checked."""
        stored, changed_edges = self._graph.raw_features, list[Int64s]()
        features_of = partial(self._features_in, numbering)

        # Each runs on any thread, and returns what is left to do on this one, in order.
        def of_features(words: Int64s) -> Callable[[], None]:
            return partial(stored.restore, *features_of(words))

        def of_changed_features(words: Int64s) -> Callable[[], None]:
            return partial(stored.write, *features_of(words))

        def of_changed_edges(words: Int64s) -> Callable[[], None]:
            list(self._numbered(numbering, words, may_remove=True))
            return partial(changed_edges.append, words.copy())

        readers: dict[PieceKind, Callable[[Int64s], Callable[[], None] | None]] = {
            PieceKind.FEATURES: of_features,
            PieceKind.EDGES: partial(self._give, numbering, builder.add),
            PieceKind.CHANGED_FEATURES: of_changed_features,
            PieceKind.CHANGED_EDGES: of_changed_edges,
        }
        for group in self._read(image, readers):
            for rest in filter(None, group):
                rest()
            if builder.is_due:
                builder.sort()
        return changed_edges

    def _features_in(self, numbering: _Numbering, words: Int64s) -> tuple[Int64s, Float32s]:
        graph, (number_of, is_selected, types) = self._graph, numbering
        named, features = features_in(words, graph.widths.unit)
        require_sound(named[-1] < len(number_of))
        # Widths go by ids, and only by their types.
        ids = types[named].astype(np.int64) << TYPE_SHIFT if graph.widths.of_types else named
        require_sound(len(features) == graph.widths.rows_for(ids) and np.isfinite(features).all())
        if is_selected is not None:
            features = graph.widths.select(ids, features, is_selected[named])
            named = named[is_selected[named]]
        numbers = number_of.take(named).astype(np.int64)
        require_sound((graph.flags.take(numbers) & OWNED).all())
        return numbers, features

    def _give(self, numbering: _Numbering, use: Callable[[Arcs], None], words: Int64s) -> None:
        for arcs in self._numbered(numbering, words, may_remove=False):
            use(arcs)

    def _numbered(self, numbering: _Numbering, words: Int64s, may_remove: bool) -> Iterator[Arcs]:
        for arcs in self._arcs_in(words, numbering.is_selected):
            require_sound(_renumber(arcs, numbering.number_of, may_remove))
            if arcs.attributes.size:
                require_sound(np.isfinite(arcs.attributes).all())
                require_sound(not np.signbit(arcs.attributes[arcs.attributes == 0]).any())
            yield arcs

    def _arcs_in(self, words: Int64s, is_selected: Bools | None) -> Iterator[Arcs]:
        """One of each edge or, from a patch, all that come into its vertices."""
        for arcs in edges_in(words, self._graph.widths.payload):
            if is_selected is None:
                yield arcs
            else:
                forth = arcs.select(is_selected.take(arcs.vertices, mode="clip"))
                back = arcs.select(is_selected.take(arcs.neighbours, mode="clip"))
                yield Arcs.join(forth, back.reversed())

    def _change_lists(self, numbering: _Numbering, pieces: list[Int64s]) -> None:
        graph = self._graph

        def with_reverses(words: Int64s, _: int) -> Arcs:
            arcs = back = Arcs.join(NO_ARCS, *self._numbered(numbering, words, may_remove=True))
            if numbering.is_selected is not None:
                back = arcs.select(graph.flags[arcs.neighbours] & OWNED == 0)
            return Arcs.join(arcs, back.reversed())

        size_bytes = _CHANGED_BYTES_AT_ONCE * graph.pool.cores
        for some in in_groups(pieces, lambda words: words.nbytes, size_bytes):
            parts = graph.pool.run(partial(with_reverses, words) for words in some)
            for joined in in_groups(parts, lambda arcs: len(arcs.copies), _ARCS_AT_ONCE):
                graph.lists.change(Arcs.join(*joined))

    def _read(
        self, image: Snapshot, readers: Mapping[PieceKind, Callable[[Int64s], T]]
    ) -> Iterator[list[T]]:
        for places, results in image.read(readers, self._graph.pool):
            yield results
            self._done += sum(place.size_bytes for place in places)
            self._progress(self._done / self._work)


@kernel
def _renumber(arcs: Arcs, number_of: Int32s, may_remove: bool) -> bool:
    """Says whether all their ends have numbers, and all have copies."""
    last, is_sound = len(arcs.copies) - 1, True
    for i in range(last + 1):
        prefetch(number_of, arcs.keys[np.uint64(min(i + _AHEAD, last))] >> TAG_BITS)
        at = np.uint64(i)
        vertex, neighbour = arcs.vertices[at], arcs.keys[at] >> TAG_BITS
        if max(vertex, neighbour) >= len(number_of):
            return False
        vertex, neighbour = number_of[np.uint64(vertex)], number_of[np.uint64(neighbour)]
        arcs.vertices[at], arcs.keys[at] = vertex, neighbour << TAG_BITS | arcs.keys[at] & TAG_MASK
        has_copies = (arcs.copies[at] > 0) | (may_remove & (arcs.copies[at] < 0))
        is_sound &= (vertex != 0) & (neighbour != 0) & has_copies
    return is_sound
