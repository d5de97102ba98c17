"""From a partition to its image and back, on all threads.

An image is copied a slice at a time while the graph goes on changing. A vertex that is about to
change is copied first, out of turn, so all of the image is of the position at which it was begun.
Then the graph and the image are each compared with the checksums, since a fault in either would
spread with the image. An image names only the neighbours that it has arcs from, so it does not have
the id of a removed vertex, though that may keep its number for a while.

An image has only the lists of owned vertices. The mirrors' lists are the reverse of those.
"""

from collections.abc import Generator, Iterator
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from graphtide.graph.arcs import Arcs, Entries, Filter, empty_attributes, select_attributes
from graphtide.graph.cells import MAX_LENGTH
from graphtide.graph.changes import Changes
from graphtide.graph.checksums import NUMBERS_IN_A_RUN, Spoiled
from graphtide.graph.columns import distinct, places_in
from graphtide.graph.entries import COPY_BITS, MAX_COPIES, NUMBER_SHIFT, TAG_BITS, copy_attributes
from graphtide.graph.image import Image
from graphtide.graph.index import FREE
from graphtide.graph.partition import Partition
from graphtide.graph.records import TAG_MASK
from graphtide.graph.unsplit import edges_of, follow_list, keep_gathered
from graphtide.graph.vertex_cut import LONGEST_LIST, SplitList, are_among
from graphtide.graph.views import OWNED, SPLIT
from graphtide.kernels.compiling import kernel
from graphtide.kernels.lanes import address_of, prefetch
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Bools, Bytes, Float32s, Int64s
from graphtide.protocol.formats import UnknownFormat

_ENTRIES_AT_ONCE = 1 << 18  # for each thread
_CELLS_IN_A_SLICE = 1 << 20  # of 8 bytes, for each thread: a few milliseconds
_WORDS_FOR_A_VERTEX = 8  # two in an image, and the rest while it is copied
_CELLS_FOR_A_LOOK_UP = 32  # of an id: so many take about as long to copy
_CELLS_FOR_A_NAME = 4  # likewise, of the id that an entry's number stands for
_STRIPS_FOR_A_THREAD = 16  # of those entries, when they are restored
_AHEAD = 32


class ImageCopy:
    """All of a partition that cannot be derived. Call `advance` until it gives the image."""

    def __init__(self, graph: Partition, position: int) -> None:
        self._graph, self._vertices, self._numbers = graph, graph.owned(), len(graph.ids)
        self._is_left = np.ones(len(self._vertices), np.bool_)
        self._is_left[self._vertices.searchsorted(graph.split_owned)] = False
        self._ends = (graph.lists.lengths(self._vertices) * self._is_left).cumsum()
        split, of_split, more_ids = _split_lists(graph)
        entries = self._ends[-1:].sum() + len(of_split.entries)
        # Vertices are written in the order in which they are copied, so pages are touched in turn.
        self._written = self._rows_written = self._entries_written = 0
        self._image = Image(
            position,
            np.empty(len(self._vertices), np.int64),
            np.empty((graph.feature_rows, graph.widths.unit), np.float32),
            np.empty(len(self._vertices), np.int64),
            np.full(self._numbers + len(more_ids), FREE),
            np.empty(entries, np.int64),
            graph.split_list.pack(),
            empty_attributes(entries, graph.widths.attributes),
            graph.widths.of_types,
        )
        self._more_ids, self._order = more_ids.copy(), np.empty(len(self._vertices), np.int64)
        # Of all that the image should hold. The running sums of lists include the mirrors', so the
        # lists are added as they are copied, and the check of the graph vouches for them.
        self._checksums = graph.raw_features.checksums.copy()
        self._note_entries(split, of_split, 1)
        place = self._write(split, of_split.lengths)
        place.entries[:], place.attributes[:] = of_split.entries, of_split.attributes
        self._slices = self._copy_in_slices()
        graph.watchers.append(self._copy_before_change)

    @property
    def arrays(self) -> list[NDArray[Any]]:
        """The large ones, which live for as long as this or its image does."""
        image = self._image
        of_vertices = image.vertex_ids, image.features, image.lengths
        return [*of_vertices, image.neighbour_ids, image.entries, image.attributes]

    def advance(self) -> Image | None:
        """Copy one more slice, or check one. Raises `Spoiled`."""
        if image := next(self._slices):
            self._slices.close()  # it refers back to this, and would keep the image in memory
        return image

    def _copy_in_slices(self) -> Generator[Image | None, None, None]:
        graph, image, at = self._graph, self._image, 0
        cells = _CELLS_IN_A_SLICE * graph.pool.cores
        vertices, entries = (
            1 + cells // max(1, graph.width),
            -(-8 * cells // graph.lists.entry_bytes),
        )
        while at < len(self._vertices):
            stop = min(at + vertices, self._ends.searchsorted(self._ends[at] + entries))
            self._copy(at + np.flatnonzero(self._is_left[at:stop]))
            at = stop
            yield None
        image = image._replace(
            vertex_ids=image.vertex_ids[: self._written],
            features=image.features[: self._rows_written],
            lengths=image.lengths[: self._written],
        )
        for at in range(0, len(image.entries), entries // _CELLS_FOR_A_NAME):
            some = image.entries[at : at + entries // _CELLS_FOR_A_NAME]
            naming = (some, graph.ids[: self._numbers], self._more_ids, image.neighbour_ids)
            graph.pool.share(len(some), _ENTRIES_AT_ONCE, _name_neighbours, *naming)
            yield None
        for each in filter(None, (graph, graph.gathered)):
            yield from _check_in_slices(each, cells)
        yield from self._check_image(image, vertices, entries)
        graph.watchers.remove(self._copy_before_change)
        yield image

    def _check_image(self, image: Image, vertices: int, entries: int) -> Iterator[None]:
        """In slices of about so many vertices or entries. No number has been released meanwhile."""
        graph, starts, at, row = self._graph, np.append(0, image.lengths.cumsum()), 0, 0
        _require_intact(starts[-1] == len(image.entries) and image.lengths.min(initial=0) >= 0)
        while at < self._written:
            stop = min(at + vertices, starts.searchsorted(starts[at] + entries), self._written)
            numbers, ids = self._order[at:stop], image.vertex_ids[at:stop]
            _require_intact(np.array_equal(graph.ids.take(numbers), ids))
            cells = slice(starts[at], starts[stop])
            lists = Entries(image.lengths[at:stop], image.entries[cells], image.attributes[cells])
            self._note_entries(numbers, lists, -1)
            first_rows = row + graph.widths.starts(ids)
            for vertex_type, some in graph.widths.group(ids):
                rows = graph.widths.by_start(image.features, vertex_type)[first_rows[some]]
                self._checksums.note_rows(numbers[some], rows, np.arange(len(some)), -1)
            at, row = stop, row + graph.widths.rows_for(ids)
            yield None
        _require_intact(self._checksums.are_zero(slice(0, self._numbers)))
        own, more = np.split(image.neighbour_ids, [self._numbers])
        for names, ids in ((own, graph.ids[: len(own)]), (more, self._more_ids)):
            for at in range(0, len(names), entries):
                named = names[at : at + entries]
                _require_intact(((named == ids[at : at + entries]) | (named == FREE)).all())
                yield None

    def _note_entries(self, vertices: Int64s, lists: Entries, sign: int) -> None:
        self._checksums.note_copies(self._graph.lists.adjacency, vertices, lists, sign)

    def _copy_before_change(self, vertices: Int64s) -> None:
        places, are_owned = places_in(self._vertices, distinct(vertices))
        places = places[are_owned]
        self._copy(places[self._is_left[places]])

    def _copy(self, places: Int64s) -> None:
        graph, vertices = self._graph, self._vertices[places]
        # Not `are_live`, which goes by the degree of a vertex that may have been split just now.
        is_live = graph.lists.lengths(vertices) > 0
        is_live[~is_live] = graph.raw_features.are_set(vertices[~is_live])
        vertices = vertices[is_live]
        self._checksums.note_lists(graph.lists.adjacency, vertices, 1)
        graph.lists.gather(vertices, into=self._write(vertices, graph.lists.lengths(vertices)))
        self._is_left[places] = False

    def _write(self, vertices: Int64s, lengths: Int64s) -> Entries:
        """All but their entries. Returns the place for those."""
        graph, image, first = self._graph, self._image, self._entries_written
        rows = slice(self._written, self._written + len(vertices))
        image.vertex_ids[rows], image.lengths[rows] = graph.ids.take(vertices), lengths
        self._order[rows], first_row = vertices, self._rows_written
        self._rows_written += graph.widths.rows_for(image.vertex_ids[rows])
        graph.raw_features.read(vertices, image.features[first_row : self._rows_written])
        self._written, self._entries_written = rows.stop, first + lengths.sum()
        cells = slice(first, self._entries_written)
        return Entries(lengths, image.entries[cells], image.attributes[cells])


def _check_in_slices(graph: Partition, cells: int) -> Iterator[None]:
    """Mirrors' lists too, since they say which arcs the removal of a vertex takes."""
    count = len(graph.ids)
    of_each = _CELLS_FOR_A_LOOK_UP + graph.width + graph.lists.size_bytes // 4 // count
    size = NUMBERS_IN_A_RUN * (1 + cells // of_each // NUMBERS_IN_A_RUN)
    for first in range(0, count, size):
        _require_intact(graph.is_intact(slice(first, min(first + size, len(graph.ids)))))
        yield None


def _require_intact(is_intact: bool | np.bool_) -> None:
    if not is_intact:
        raise Spoiled("the graph has changed by itself: this machine's memory may have failed")


def image_bytes(graph: Partition) -> int:
    """About how much memory an `ImageCopy` takes. Any thread may ask."""
    of_owned = (
        4 * graph.widths.unit * graph.feature_rows + 8 * _WORDS_FOR_A_VERTEX * graph.owned_count
    )
    cells = graph.lists.size_bytes // graph.lists.cell_bytes
    entries = min(graph.lists.copies, cells)  # one entry may count many copies
    # An owned vertex's arc has its reverse in a mirror's list, unless its other end is owned too.
    entries = entries * graph.workers // (2 * graph.workers - 1)
    return of_owned + 8 * len(graph.ids) + graph.lists.entry_bytes * entries


def take_image(graph: Partition, position: int) -> Image:
    """An `ImageCopy`, all at once."""
    copy = ImageCopy(graph, position)
    while (image := copy.advance()) is None:
        pass
    return image


def _split_lists(graph: Partition) -> tuple[Int64s, Entries, Int64s]:
    """Owned split vertices, their entries, and ids for numbers beyond the graph's."""
    split, whole = graph.split_owned, graph.gathered
    if whole is None:
        return split, _kept_entries(graph, split), split[:0]
    is_leaving = are_among(graph.ids[split], graph.leaving)
    staying, leaving = split[~is_leaving], split[is_leaving]
    more = whole.lists.gather(whole.index.find(graph.ids[leaving]))
    more.entries[:] += len(graph.ids) << NUMBER_SHIFT
    pairs: Any = zip(_kept_entries(graph, staying), more, strict=True)
    both = Entries._make(map(np.concatenate, pairs))
    return np.append(staying, leaving), both, whole.ids


def _kept_entries(graph: Partition, split: Int64s) -> Entries:
    """Of split vertices' arcs, those from outranked vertices can be derived."""
    lengths, entries, attributes = graph.lists.gather(split, Filter(graph.flags, SPLIT, SPLIT))
    which, priorities = np.arange(len(split)).repeat(lengths), graph.vertices.priorities
    is_kept = priorities[split[which]] <= priorities[entries >> NUMBER_SHIFT]
    lengths = np.bincount(which[is_kept], minlength=len(split))
    return Entries(lengths, entries[is_kept], select_attributes(attributes, is_kept))


@kernel
def _name_neighbours(
    work: Work, entries: Int64s, ids: Int64s, more_ids: Int64s, names: Int64s
) -> None:
    """A number that is out of range is a fault, which the checksums find."""
    for some in claims(work):
        for i in some:
            prefetch(names, entries[min(i + _AHEAD, some.stop - 1)] >> NUMBER_SHIFT)
            number = entries[i] >> NUMBER_SHIFT
            if 0 <= number < len(names) and names[number] == FREE:
                names[number] = ids[number] if number < len(ids) else more_ids[number - len(ids)]


def restore(graph: Partition, image: Image) -> None:
    """Fill an empty partition. Raises `UnknownFormat` if the image is not one of that partition."""
    _require(image.widths == replace(graph.widths, of_kinds=()) and _is_sound(image, graph.pool))
    vertices = _number(graph, image.vertex_ids)
    _require(graph.owned_count == len(vertices))
    number_of = _number(graph, image.neighbour_ids)
    _require(graph.raw_features.restore(vertices, image.features))
    _fill_lists(graph, image, vertices, number_of)
    listed = SplitList.unpack(image.split_ids)
    leaving = listed.leaving[graph.flags[graph.index.find(listed.leaving)] & OWNED != 0]
    edges = edges_of(graph, leaving)
    follow_list(graph, listed, Changes(), is_symmetric=False)
    if listed.is_gathered and len(listed.leaving):
        keep_gathered(graph, edges)


def _require(is_sound: bool) -> None:
    if not is_sound:
        raise UnknownFormat("the snapshot is not the image of any such partition")


def _is_sound(image: Image, pool: Pool) -> bool:
    """Whether every length, index and id is one that kernels may see."""
    lengths, entries, listed = image.lengths, image.entries, SplitList.unpack(image.split_ids)
    is_named = image.neighbour_ids != FREE

    def are_attributes(some: slice) -> bool:
        rows = image.attributes[some]
        return bool(np.isfinite(rows).all() and not np.signbit(rows[rows == 0]).any())

    return bool(
        image.vertex_ids.min(initial=0) >= 0
        and len(distinct(listed.ids)) == len(listed.ids) <= LONGEST_LIST
        and np.array_equal(listed.with_leaving(listed.leaving).leaving, listed.leaving)
        and image.neighbour_ids.min(initial=0) >= FREE
        and all(map(image.widths.are_known, (image.vertex_ids, image.neighbour_ids, listed.ids)))
        and len(image.features) == image.widths.rows_for(image.vertex_ids)
        and image.attributes.size == len(entries) * image.widths.attributes
        and all(pool.map(len(image.attributes), _ENTRIES_AT_ONCE, are_attributes))
        and 0 <= lengths.min(initial=0) <= lengths.max(initial=0) <= MAX_LENGTH
        and lengths.sum() == len(entries)
        and all(pool.share(len(entries), _ENTRIES_AT_ONCE, _are_arcs, entries, is_named))
    )


def _number(graph: Partition, ids: Int64s) -> Int64s:
    """In scrambled order, so that a peer's rows are together, in the order it sends them."""
    numbers = graph.index.find(ids)
    missing = np.flatnonzero((numbers == 0) & (ids != FREE))
    missing = missing[np.argsort(graph.partitioner.scramble(ids[missing]), kind="stable")]
    numbers[missing] = graph.add_vertices(ids[missing])
    return numbers


def _fill_lists(graph: Partition, image: Image, vertices: Int64s, number_of: Int64s) -> None:
    """Each slice consists of *strips* from all over the image. A list is filled by one thread, so
    with a slice in one piece, a giant's entries would leave the other threads idle."""
    pool, total = graph.pool, len(image.entries)
    strip = max(1, _ENTRIES_AT_ONCE // _STRIPS_FOR_A_THREAD // graph.lists.arc_size)
    stride = strip * -(-total // (strip * _STRIPS_FOR_A_THREAD * pool.cores))
    starts = np.append(0, image.lengths.cumsum())
    source = (vertices, starts, image.entries, image.attributes, number_of, graph.flags)
    for first in range(0, min(stride, total), strip):
        strips = np.arange(first, total, stride)
        arcs = Arcs.empty(np.minimum(strip, total - strips).sum(), graph.widths.attributes)
        for into_mirrors in (False, True)[: 1 + (graph.workers > 1)]:
            pool.share(len(strips), 1, _as_arcs, *source, strips, strip, into_mirrors, arcs)
            graph.lists.change(arcs)


@kernel
def _are_arcs(work: Work, entries: Int64s, is_named: Bools) -> bool:
    for some in claims(work):
        for i in some:
            number = entries[i] >> NUMBER_SHIFT
            if not (0 <= number < len(is_named) and is_named[number] and entries[i] & MAX_COPIES):
                return False
    return True


@kernel
def _as_arcs(
    work: Work,
    vertices: Int64s,
    starts: Int64s,
    entries: Int64s,
    attributes: Float32s,
    number_of: Int64s,
    flags: Bytes,
    strips: Int64s,
    length: int,
    into_mirrors: bool,
    arcs: Arcs,
) -> None:
    """Up to `length` entries from the start of each strip on: as they are, or reversed for the
    neighbours that are mirrors."""
    for some in claims(work):
        for strip in some:
            first, stop = strips[strip], min(strips[strip] + length, len(entries))
            owner = np.searchsorted(starts, first, side="right") - 1
            for at in range(first, stop):
                while starts[owner + 1] <= at:
                    owner += 1
                prefetch(number_of, entries[min(at + _AHEAD, stop - 1)] >> NUMBER_SHIFT)
                entry, i = entries[at], strip * length + at - first
                vertex, neighbour = vertices[owner], number_of[entry >> NUMBER_SHIFT]
                tag = entry >> COPY_BITS & TAG_MASK
                if into_mirrors:
                    mirror = neighbour * (flags[neighbour] & OWNED == 0)
                    vertex, neighbour, tag = mirror, vertex, tag ^ 1
                arcs.vertices[i], arcs.keys[i] = vertex, neighbour << TAG_BITS | tag
                arcs.copies[i] = entry & MAX_COPIES
                copy_attributes(address_of(attributes, at), arcs.attributes, i)
