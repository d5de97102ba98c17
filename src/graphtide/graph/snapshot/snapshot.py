"""A partition of the graph at one position, as a snapshot that can be read a piece at a time."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple, Protocol, Self, TypeVar

from graphtide.graph.checksums import Spoiled
from graphtide.graph.snapshot.pieces import (
    HEADER,
    PieceKind,
    Summary,
    is_sealed,
    last_summary,
    require_sound,
    words_of,
)
from graphtide.graph.vertex_cut import LONGEST_LIST, Outdated, SplitList, are_among
from graphtide.kernels.threads import Pool
from graphtide.protocol.arrays import Int64s

_MOST_SUMMARY_BYTES = 16 * LONGEST_LIST

T = TypeVar("T")


class Content(Protocol):
    """A saved snapshot's bytes, wherever they are. They stay readable until this is dropped."""

    @property
    def size_bytes(self) -> int: ...

    def read(self, offset: int, count: int) -> memoryview:
        """Checked bytes, which must not be changed. Fewer only at the end.

        Blocks, in any thread, and may raise `StorageError`. It is fast in roughly rising order.
        """

    def drop_cache(self) -> None:
        """A pass has ended. A resize may have hundreds of snapshots open."""


class InMemory:
    """A `Content` that is all there."""

    def __init__(self, whole: memoryview) -> None:
        self.size_bytes = len(whole)
        self._whole = whole

    def read(self, offset: int, count: int) -> memoryview:
        return self._whole[offset : offset + count]

    def drop_cache(self) -> None:
        """It has none."""


class PiecePlace(NamedTuple):
    """Where a piece is."""

    kind: PieceKind
    offset: int
    size_bytes: int


class Snapshot(NamedTuple):
    """Only what cannot be derived. Its bytes lack the split list, which `under` adds."""

    content: Content
    found: list[PiecePlace]  # the first of its pieces, or all
    summary: Summary
    listed: SplitList = SplitList()  # under which it is to be restored

    @classmethod
    def open(
        cls, content: Content, progress: Callable[[float], None] | None = lambda _: None
    ) -> Self:
        """Raises `UnknownFormat`. With no `progress` it reads only its end, and may raise later."""
        size_bytes, found = content.size_bytes, list[PiecePlace]()
        require_sound(size_bytes % 8 == 0)
        if progress:
            for place in _find_places(content, found):
                progress(min(1, (place.offset + place.size_bytes) / size_bytes))
            content.drop_cache()
        tail = content.read(max(0, size_bytes - _MOST_SUMMARY_BYTES), _MOST_SUMMARY_BYTES)
        return cls(content, found, Summary.of(checked_words(last_summary(tail))))

    @classmethod
    def of(cls, pieces: Iterable[memoryview]) -> Self:
        """In memory."""
        return cls.open(InMemory(memoryview(bytearray().join(pieces))))

    @property
    def position(self) -> int:
        return self.summary.position

    @property
    def places(self) -> list[PiecePlace]:
        return list(_find_places(self.content, self.found))

    def groups(
        self, size_bytes: int, places: Iterable[PiecePlace] | None = None
    ) -> Iterator[list[tuple[PiecePlace, memoryview]]]:
        """These pieces or all, unchecked, in one pass. A group is read while the last is used."""
        every = _find_places(self.content, self.found) if places is None else places
        pieces = ((each, self.content.read(each.offset, each.size_bytes)) for each in every)
        groups = in_groups(pieces, lambda piece: piece[0].size_bytes, size_bytes)
        with ThreadPoolExecutor(1, "snapshot") as reading:
            coming = reading.submit(next, groups, None)
            while group := coming.result():
                coming = reading.submit(next, groups, None)
                yield group
        self.content.drop_cache()

    def pieces(self) -> Iterator[memoryview]:
        return (self.content.read(each.offset, each.size_bytes) for each in self.places)

    def find(self, *kinds: PieceKind) -> list[PiecePlace]:
        """The pieces of these kinds, in order."""
        return [place for place in self.places if place.kind in kinds]

    def read(
        self,
        readers: Mapping[PieceKind, Callable[[Int64s], T]],
        pool: Pool,
        bytes_for_a_core: int = 8 << 20,
    ) -> Iterator[tuple[list[PiecePlace], list[T]]]:
        """What they make of the words of their kinds of pieces, on all threads, a group at a time.

        Raises `Spoiled`.
        """

        def read(place: PiecePlace, _: int) -> T:
            return readers[place.kind](
                checked_words(self.content.read(place.offset, place.size_bytes))
            )

        size_bytes = bytes_for_a_core * pool.cores
        for some in in_groups(self.find(*readers), lambda place: place.size_bytes, size_bytes):
            yield some, pool.run(partial(read, place) for place in some)
        self.content.drop_cache()

    def lacks_edges_for(self, listed: SplitList) -> bool:
        """Whether another split list assigns edges here that the image may not have."""
        is_earlier = listed.version < self.summary.list_version
        return is_earlier or not are_among(self.summary.partial, listed.serials).all()

    def may_be_saved(self, listed: SplitList) -> bool:
        return has_all_for(self.summary, listed)

    def under(self, listed: SplitList) -> Self:
        """The same image, to be restored under its split list or a later one. Raises `Outdated`."""
        if self.lacks_edges_for(listed):
            raise Outdated(f"the snapshot at {self.position} does not fit the split list")
        return self._replace(listed=listed._replace(is_gathered=self.may_be_saved(listed)))


def has_all_for(summary: Summary, listed: SplitList) -> bool:
    """Whether a snapshot has all that the current list assigns to it, whoever leaves or stays."""
    return bool(are_among(summary.partial, listed.without_leaving().serials).all())


def in_groups(items: Iterable[T], size_of: Callable[[T], int], size: int) -> Iterator[list[T]]:
    """Each ends with the item that brings it to `size`."""
    group, total = [], 0
    for item in items:
        group.append(item)
        if (total := total + size_of(item)) >= size:
            yield group
            group, total = [], 0
    if group:
        yield group


def _find_places(content: Content, found: list[PiecePlace]) -> Iterator[PiecePlace]:
    """Adds them to `found`. Threads that do so at once note the same places."""
    yield from (known := found[:])
    size_bytes, count = content.size_bytes, len(known)
    offset = known[-1].offset + known[-1].size_bytes if known else 0
    while offset < size_bytes:
        require_sound(offset + HEADER.size <= size_bytes)
        *_, kind, words = HEADER.unpack(content.read(offset, HEADER.size))
        end = offset + HEADER.size + 8 * words
        require_sound(kind < len(PieceKind) and end <= size_bytes)
        require_sound(end < size_bytes or kind == PieceKind.SUMMARY)
        place = PiecePlace(PieceKind(kind), offset, end - offset)
        found[count : count + 1], offset, count = [place], end, count + 1
        yield place


def checked_words(piece: memoryview) -> Int64s:
    """Raises `Spoiled`."""
    if not is_sealed(piece):
        raise Spoiled("a snapshot has changed since it was fetched: a disk or memory has failed")
    return words_of(piece)
