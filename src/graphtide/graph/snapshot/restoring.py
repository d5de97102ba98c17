"""From the pieces of snapshots to the final lists and rows of a partition, on all threads.

A whole graph takes one pass over the pieces. Any other partition first numbers its vertices, in
passes of their own. All is checked before any list is filled. Little is in memory but the graph, a
number for each of the snapshot's, and the edges that changed while it was being saved.

A partition of a new size is restored from *patches*: what it owns of each of some others. They are
at different positions, so its lists are not symmetric. See `graphtide.dataflow.repartition`.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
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
from graphtide.graph.snapshot.snapshot import PiecePlace, Snapshot, checked_words, in_groups
from graphtide.graph.unsplit import edges_of, follow_list, keep_gathered
from graphtide.graph.vertex_cut import LONGEST_LIST, SplitList
from graphtide.graph.views import OWNED
from graphtide.kernels.compiling import kernel
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import Pool
from graphtide.protocol.arrays import Bools, Bytes, Float32s, Int32s, Int64s
from graphtide.protocol.formats import UnknownFormat
from graphtide.protocol.schema import TYPE_SHIFT
from graphtide.protocol.text_ids import NamedIds, word_counts

_CHANGED_BYTES_AT_ONCE = 1 << 19  # of pieces, for each core. They take many times that as arcs
_ARCS_AT_ONCE = 1 << 17
_IDS_AT_ONCE = 1 << 15  # for each core
_AHEAD = 48
_BYTES_AT_ONCE = 8 << 20  # of pieces, for each core
_FINISHING = 0.25  # of a pass, to make the lists

T = TypeVar("T")
_PieceReader = Callable[[Int64s], Callable[[], object] | None]


class Patch(NamedTuple):
    """An image, and which of the ids that it names are to be restored from it, if not all."""

    image: Snapshot
    selects: Callable[[Int64s], Bools] | None = None


class _Numbering(NamedTuple):
    """By an image's numbers."""

    number_of: Int32s  # in the graph, or 0
    is_selected: Bools | None  # of a patch
    types: Bytes
    same: Int64s  # [1]: the numbers below this are the graph's too

    @staticmethod
    def empty(patch: Patch) -> "_Numbering":
        count = patch.image.summary.numbers
        is_selected = np.zeros(count, np.bool_) if patch.selects else None
        return _Numbering(
            np.zeros(count, np.int32), is_selected, np.zeros(count, np.uint8), np.ones(1, np.int64)
        )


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
    for _, group in image.read({PieceKind.TEXT: partial(_text_in, names)}, pool):
        yield from group


def _text_in(names: NameTable, words: Int64s) -> NamedIds:
    ids, words = text_in(words)
    require_sound(ids.min() >= 0 and word_counts(ids, names.schema).sum() == len(words))
    return NamedIds(ids, words)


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
        self._is_whole = graph.workers == len(patches) == 1 and not patches[0].selects
        passes = 1 if self._is_whole else 2 + bool(patches[0].selects)  # about
        size_bytes = sum(image.content.size_bytes for image, _ in patches)
        self._done, self._work = 0, (passes + _FINISHING) * size_bytes

    def run(self) -> None:
        graph, patches, numbering_for = self._graph, self._patches, self._add_vertices()
        reverse = Filter(graph.flags, OWNED, 0) if patches[0].selects else EVERY_ENTRY
        builder = ListBuilder(graph.lists, graph.pool, reverse)
        changes = [
            self._take(each.image, numbering_for(at), builder) for at, each in enumerate(patches)
        ]
        require_sound(graph.names.are_complete())
        read = min(1.0, self._done / self._work)
        builder.finish(lambda done: self._progress(read + done * (1 - read)))
        for at, pieces in enumerate(changes):
            if pieces:
                self._change_lists(numbering_for(at), pieces)

    def _add_vertices(self) -> Callable[[int], _Numbering]:
        """Returns what gives each patch's numbering. Only one of those is kept at a time."""
        patches, (first, _) = self._patches, self._patches[0]
        if self._is_whole:  # they are added as they come
            self._graph.reserve(min(first.summary.numbers, first.content.size_bytes // 8))
            numbering = _Numbering.empty(patches[0])
            return lambda _: numbering
        if self._graph.workers > 1:
            self._add_by_owner()
        else:
            for patch in patches:
                for _named, ids in self._names(patch.image):
                    self._add_in_order(ids)
        return lru_cache(1)(lambda at: self._look_up(patches[at]))

    def _add_by_owner(self) -> None:
        """So a peer's rows are together, in the order in which it sends them."""
        graph, ordered = self._graph, IdsByOwner(self._graph.partitioner, self._graph.workers)
        for patch in self._patches:
            ordered.add(self._needed_ids(patch))
        graph.reserve(len(ordered))
        for ids in ordered.slices(graph.worker, _IDS_AT_ONCE * graph.pool.cores):
            graph.add_vertices(ids, are_distinct=True)

    def _add_in_order(self, ids: Int64s) -> Int64s:
        """That of an image, in which the loader has put hubs together. Returns their numbers."""
        graph = self._graph
        new = np.flatnonzero((numbers := graph.numbers_of(ids)) == 0)
        if len(new) == len(ids):
            numbers = graph.add_vertices(ids, are_distinct=True)
        else:
            numbers[new] = graph.add_vertices(ids.take(new), are_distinct=True)
        require_sound(np.array_equal(graph.numbers_of(ids), numbers))
        return numbers

    def _name(self, numbering: _Numbering, named: Int64s, ids: Int64s) -> None:
        numbers, same = self._add_in_order(ids), int(numbering.same[0])
        numbering.number_of[named] = numbers
        differs = (named != numbers) | (named != np.arange(same, same + len(named)))
        numbering.same[0] += differs.argmax() if differs.any() else len(named)
        if self._graph.widths.of_types:
            numbering.types[named] = self._graph.widths.types_of(ids)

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
            yield self._joined_names(image, group)

    def _joined_names(
        self, image: Snapshot, pieces: list[tuple[Int64s, Int64s]]
    ) -> tuple[Int64s, Int64s]:
        numbers, ids = map(np.concatenate, zip(*pieces, strict=True))
        require_sound(numbers.max() < image.summary.numbers and self._graph.widths.are_known(ids))
        return numbers, ids

    def _take(self, image: Snapshot, numbering: _Numbering, builder: ListBuilder) -> list[Int64s]:
        """Take the features, text and edges. Returns the pieces of changed edges, checked.

        A piece that comes before the names that it needs is read again at the end.
        """
        graph, changed_edges = self._graph, list[Int64s]()
        stored, features_of = graph.raw_features, partial(self._features_in, numbering)

        # Each runs on any thread, and returns what is left to do on this one, in order.
        def of_text(words: Int64s) -> Callable[[], object]:
            named = _text_in(graph.names, words)
            require_sound(graph.index.find(np.require(named.ids, None, "W")).all())
            return partial(graph.restore_names, named)

        def of_edges(words: Int64s) -> None:
            for arcs in list(self._numbered(numbering, words, may_remove=False)):
                builder.add(arcs)

        def of_changed_edges(words: Int64s) -> Callable[[], object]:
            list(self._numbered(numbering, words, may_remove=True))
            return partial(changed_edges.append, words.copy())

        readers: dict[PieceKind, _PieceReader] = {
            PieceKind.TEXT: of_text,
            PieceKind.FEATURES: lambda words: partial(stored.restore, *features_of(words)),
            PieceKind.CHANGED_FEATURES: lambda words: partial(stored.write, *features_of(words)),
            PieceKind.EDGES: of_edges,
            PieceKind.CHANGED_EDGES: of_changed_edges,
        }
        size_bytes, waiting = _BYTES_AT_ONCE * graph.pool.cores, list[PiecePlace]()
        for group in image.groups(size_bytes):
            names = [piece for place, piece in group if place.kind is PieceKind.NAMES]
            if names and self._is_whole:
                found = graph.pool.map(len(names), 1, partial(_names_at, names))
                self._name(numbering, *self._joined_names(image, found))
            self._use(group, readers, waiting if self._is_whole else None)
            if builder.is_due:
                builder.sort()
            self._note_read(place for place, _ in group)
        for group in image.groups(size_bytes, waiting):
            self._use(group, readers, None)
            if builder.is_due:
                builder.sort()
        return changed_edges

    def _use(
        self,
        group: list[tuple[PiecePlace, memoryview]],
        readers: Mapping[PieceKind, _PieceReader],
        waiting: list[PiecePlace] | None,
    ) -> None:
        """Those that fail are added to any `waiting`, and so are all that must follow them."""

        def read(place: PiecePlace, piece: memoryview, _: int) -> Callable[[], object] | None:
            try:
                return readers[place.kind](checked_words(piece))
            except UnknownFormat:
                if waiting is None:
                    raise
                return partial(waiting.append, place)

        group = [each for each in group if each[0].kind in readers]
        rests = self._graph.pool.run(partial(read, *each) for each in group)
        for (place, _), rest in zip(group, rests, strict=True):
            if rest and waiting:
                waiting.append(place)
            elif rest:
                rest()

    def _features_in(self, numbering: _Numbering, words: Int64s) -> tuple[Int64s, Float32s]:
        graph, (number_of, is_selected, types, _) = self._graph, numbering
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

    def _numbered(self, numbering: _Numbering, words: Int64s, may_remove: bool) -> Iterator[Arcs]:
        for arcs in self._arcs_in(words, numbering.is_selected):
            require_sound(_renumber(arcs, numbering.number_of, numbering.same[0], may_remove))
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
            self._note_read(places)

    def _note_read(self, places: Iterable[PiecePlace]) -> None:
        self._done += sum(place.size_bytes for place in places)
        self._progress(min(1.0, self._done / self._work))


def _names_at(pieces: list[memoryview], one: slice) -> tuple[Int64s, Int64s]:
    return names_in(checked_words(pieces[one.start]))


@kernel
def _renumber(arcs: Arcs, number_of: Int32s, same: int, may_remove: bool) -> bool:
    """Says whether all their ends have numbers, and all have copies."""
    last, least, most, is_sound = len(arcs.copies) - 1, same, 0, True
    for i in range(last + 1):
        vertex, neighbour = arcs.vertices[i], arcs.keys[i] >> TAG_BITS
        least, most = min(least, vertex, neighbour), max(most, vertex, neighbour)
        is_sound &= (arcs.copies[i] > 0) | (may_remove & (arcs.copies[i] < 0))
    if most >= len(number_of) or (least > 0 and most < same):
        return is_sound and (most < len(number_of) or last < 0)
    for i in range(last + 1):
        prefetch(number_of, arcs.keys[np.uint64(min(i + _AHEAD, last))] >> TAG_BITS)
        at = np.uint64(i)
        vertex = number_of[np.uint64(arcs.vertices[at])]
        neighbour = number_of[np.uint64(arcs.keys[at] >> TAG_BITS)]
        arcs.vertices[at], arcs.keys[at] = vertex, neighbour << TAG_BITS | arcs.keys[at] & TAG_MASK
        is_sound &= (vertex != 0) & (neighbour != 0)
    return is_sound
