"""What a snapshot holds, by id, a slice at a time, and brought up to date with later records.

Only the edges and features that changed, while it was saved or afterwards, go through a partition.
All others are passed on as they are read. So the memory follows the changes, and not the graph, but
for ten bytes for each vertex.
"""

from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.arcs import Arcs
from graphtide.graph.adjacency.entries import TAG_BITS
from graphtide.graph.changes import Changes
from graphtide.graph.columns import distinct, places_in
from graphtide.graph.index import FREE, Index
from graphtide.graph.naming import Naming
from graphtide.graph.partition import Partition
from graphtide.graph.records import NEIGHBOUR, TAG_MASK, VERTEX, ops_of
from graphtide.graph.snapshot.pieces import (
    PieceKind,
    Summary,
    edges_in,
    edges_piece,
    features_in,
    features_piece,
    names_in,
    names_piece,
    text_piece,
)
from graphtide.graph.snapshot.restoring import adopt_list, texts_in
from graphtide.graph.snapshot.snapshot import Snapshot
from graphtide.graph.snapshot.writing import take_image
from graphtide.graph.widths import Widths
from graphtide.protocol.arrays import Bools, Float32s, Int64s
from graphtide.protocol.partition import Partitioner
from graphtide.protocol.text_ids import NamedIds, keys_with_types
from graphtide.protocol.updates import Op, are_edges

_CELLS_FOR_A_CHANGE = 64  # in the filter, so about one edge in so many is taken for changed
_CELLS_FOR_AN_EDGE_BYTE = 1 / 16  # at least, so that those are few in a large graph too
_SET, _REMOVED = 1, 2  # what later happens to a vertex


class SnapshotFeatures(NamedTuple):
    """Those of some distinct, owned vertices. They may be zeros."""

    ids: Int64s
    features: Float32s  # of each in turn, as in `graphtide.graph.widths`

    def select(self, which: Bools, widths: Widths) -> "SnapshotFeatures":
        return SnapshotFeatures(self.ids[which], widths.select(self.ids, self.features, which))


class SnapshotEdges(NamedTuple):
    """Some edges, each as either of its arcs, but with ids in place of numbers."""

    vertices: Int64s
    neighbours: Int64s
    tags: Int64s
    copies: Int64s
    attributes: Float32s

    def select(self, which: Bools) -> "SnapshotEdges":
        chosen = np.flatnonzero(which)
        return SnapshotEdges._make(
            each.take(chosen, axis=0) if len(each) else each for each in self
        )

    def as_arcs(self, number: Callable[[Int64s], Int64s]) -> Arcs:
        keys = number(self.neighbours) << TAG_BITS | self.tags
        return Arcs(number(self.vertices), keys, self.copies, self.attributes)


def contents_of(
    image: Snapshot,
    graph: Partition,
    later: tuple[Int64s, Float32s] | None = None,
    progress: Callable[[float], None] = lambda _: None,
    naming: Naming | None = None,
) -> Iterator[SnapshotFeatures | SnapshotEdges]:
    """After the `later` records and their features. `graph` is an empty one of its partition.

    No vertex comes twice. Edges that the split list assigns elsewhere may come too.
    For an image's text, `naming` gives the ids, as it has for the records. The graph has no text.
    """
    reader = _Reader(image, graph)
    if naming:
        reader.rename(naming)
    records = later[0] if later else np.zeros((0, 3), np.int64)
    if not (len(records) or image.find(PieceKind.CHANGED_EDGES, PieceKind.CHANGED_FEATURES)):
        yield from reader.read(PieceKind.FEATURES, PieceKind.EDGES, progress=progress)
        return
    changed = _Changed(reader, records)
    for part in reader.read(PieceKind.FEATURES, PieceKind.EDGES, changed, progress):
        yield part
        while changed.found:
            _add(graph, changed.found.pop())
    for part in reader.read(PieceKind.CHANGED_FEATURES, PieceKind.CHANGED_EDGES):
        _add(graph, part)
    del reader, changed
    adopt_list(graph, image.listed)
    if later:
        graph.apply(*later)
    yield from contents_of(take_image(graph, 0), graph)


def pieces_of(
    contents: Iterable[SnapshotFeatures | SnapshotEdges],
    summary: Summary,
    naming: Naming | None = None,
) -> Iterator[memoryview]:
    """A snapshot that holds these. It counts the summary's `numbers` itself."""
    index, widths = Index(), summary.widths
    for part in contents:
        known = len(index.ids)
        if isinstance(part, SnapshotEdges):
            yield edges_piece(PieceKind.EDGES, part.as_arcs(index.add))
        elif len(part.ids):
            order = (numbers := index.add(part.ids)).argsort()
            yield features_piece(PieceKind.FEATURES, numbers[order], widths.take(*part, order))
        if len(index.ids) > known:
            yield names_piece(np.arange(known, len(index.ids)), ids := index.ids[known:])
            if naming and naming.table.schema.text_types:
                yield text_piece(NamedIds(ids, naming.table.named(ids).words))
    yield summary._replace(numbers=len(index.ids)).piece()


class _Reader:
    def __init__(self, image: Snapshot, graph: Partition) -> None:
        self.image, self.widths, self.pool = image, graph.widths, graph.pool
        self.ids = np.full(image.summary.numbers, FREE)
        for _, group in image.read({PieceKind.NAMES: names_in}, self.pool):
            for numbers, ids in group:
                self.ids[numbers] = ids

    def rename(self, naming: Naming) -> None:
        """The ids differ only where keys collide."""
        changes = [np.zeros((0, 2), np.int64)]
        for named in texts_in(self.image, naming.table, self.pool):
            ids = naming.ids_of(named._replace(ids=keys_with_types(named, naming.table.schema)))
            changes.append(np.column_stack([named.ids, ids])[named.ids != ids])
        if len(pairs := np.unique(np.vstack(changes), axis=0)):
            places, are_changed = places_in(pairs[:, 0], self.ids)
            self.ids[are_changed] = pairs[places[are_changed], 1]

    def read(
        self,
        of_features: PieceKind,
        of_edges: PieceKind,
        held_back: "_Changed | None" = None,
        progress: Callable[[float], None] = lambda _: None,
    ) -> Iterator[SnapshotFeatures | SnapshotEdges]:
        def features(words: Int64s) -> list[SnapshotFeatures | SnapshotEdges]:
            numbers, rows = features_in(words, self.widths.unit)
            part = SnapshotFeatures(self.ids.take(numbers), rows)
            return [held_back.other_features(part, numbers) if held_back else part]

        def edges(words: Int64s) -> list[SnapshotFeatures | SnapshotEdges]:
            parts: list[SnapshotFeatures | SnapshotEdges] = []
            for arcs in edges_in(words, self.widths.payload):
                ends = self.ids.take(arcs.vertices), self.ids.take(arcs.neighbours)
                part = SnapshotEdges(
                    *ends, arcs.keys & TAG_MASK, arcs.copies.copy(), arcs.attributes
                )
                parts.append(held_back.other_edges(part, arcs) if held_back else part)
            return parts

        readers = {of_features: features, of_edges: edges}
        for places, group in self.image.read(readers, self.pool, bytes_for_a_core=1 << 20):
            yield from (part for parts in group for part in parts)
            progress(places[-1].offset / self.image.content.size_bytes)


class _Changed:
    """Takes out of what is read all that a change may concern, and leaves that in `found`."""

    def __init__(self, reader: _Reader, records: Int64s) -> None:
        self.found: list[SnapshotFeatures | SnapshotEdges] = []
        image, ops, self._widths = reader.image, ops_of(records), reader.widths
        changes, edges = (
            sum(place.size_bytes for place in image.find(kind))
            for kind in (PieceKind.CHANGED_EDGES, PieceKind.EDGES)
        )
        cells = (
            _CELLS_FOR_A_CHANGE * (len(records) + changes // 4) + _CELLS_FOR_AN_EDGE_BYTE * edges
        )
        self._hash, self._order = Partitioner.random(), max(3, int(cells).bit_length())
        self._filter = np.zeros(1 << self._order - 3, np.uint8)  # a bit for each cell
        self._note(*(records[are_edges(ops), end] for end in (VERTEX, NEIGHBOUR)))
        featured = [records[ops == Op.SET_FEATURES, VERTEX]]
        for part in reader.read(PieceKind.CHANGED_FEATURES, PieceKind.CHANGED_EDGES):
            if isinstance(part, SnapshotEdges):
                self._note(part.vertices, part.neighbours)
            else:
                featured.append(part.ids)
        removed = distinct(records[ops == Op.REMOVE_VERTEX, VERTEX])
        fated = {_SET: distinct(np.concatenate(featured)), _REMOVED: removed}
        self._fates, self._has_removals = np.zeros(len(reader.ids), np.uint8), len(removed) > 0

        def mark(some: slice) -> None:
            for fate, ids in fated.items():
                self._fates[some][places_in(ids, reader.ids[some])[1]] |= fate

        reader.pool.map(len(reader.ids), 1 << 18, mark)

    def other_features(self, part: SnapshotFeatures, numbers: Int64s) -> SnapshotFeatures:
        if not (is_changed := self._fates.take(numbers) != 0).any():
            return part
        self.found.append(part.select(is_changed, self._widths))
        return part.select(~is_changed, self._widths)

    def other_edges(self, part: SnapshotEdges, arcs: Arcs) -> SnapshotEdges:
        cells = self._cells(part.vertices, part.neighbours)
        is_changed = self._filter.take(cells >> 3) >> (cells & 7) & 1 != 0
        if self._has_removals:
            fates = self._fates.take(arcs.vertices) | self._fates.take(arcs.neighbours)
            is_changed |= fates & _REMOVED != 0
        if not is_changed.any():
            return part
        self.found.append(part.select(is_changed))
        return part.select(~is_changed)

    def _note(self, ids: Int64s, others: Int64s) -> None:
        cells = self._cells(ids, others)
        np.bitwise_or.at(self._filter, cells >> 3, (1 << (cells & 7)).astype(np.uint8))

    def _cells(self, ids: Int64s, others: Int64s) -> Int64s:
        """The same for both orders of a pair."""
        bits = self._hash.scramble(ids) + self._hash.scramble(others)
        return (bits >> np.uint64(64 - self._order)).view(np.int64)


def _add(graph: Partition, part: SnapshotFeatures | SnapshotEdges) -> None:
    def number(ids: Int64s) -> Int64s:
        graph.add_vertices(ids[graph.numbers_of(ids) == 0])
        return graph.numbers_of(ids)

    if isinstance(part, SnapshotEdges):
        arcs = part.as_arcs(number)
        graph.change_arcs(Arcs.join(arcs, arcs.reversed()), Changes())
    else:
        graph.set_features(number(part.ids), part.features)
