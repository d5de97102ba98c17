"""A partition of the graph at one position, as a snapshot that can be read a piece at a time."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from typing import NamedTuple, Protocol, Self, TypeVar

from graphtide.graph.checksums import Spoiled
from graphtide.graph.snapshot.pieces import (
    HEADER,
    PieceKind,
    Summary,
    is_sealed,
    require_sound,
    words_of,
)
from graphtide.graph.vertex_cut import Outdated, SplitList, are_among
from graphtide.kernels.threads import Pool
from graphtide.protocol.arrays import Int64s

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
    places: list[PiecePlace]
    summary: Summary
    listed: SplitList = SplitList()  # under which it is to be restored

    @classmethod
    def open(cls, content: Content, progress: Callable[[float], None] = lambda _: None) -> Self:
        """Find its pieces. Raises `UnknownFormat`."""
        places, offset = [], 0
        while offset + HEADER.size <= content.size_bytes:
            *_, kind, words = HEADER.unpack(content.read(offset, HEADER.size))
            require_sound(kind < len(PieceKind))
            places.append(PiecePlace(PieceKind(kind), offset, HEADER.size + 8 * words))
            offset += places[-1].size_bytes
            progress(min(1, offset / content.size_bytes))
        require_sound(0 < offset == content.size_bytes and places[-1].kind is PieceKind.SUMMARY)
        summary = Summary.of(_words_at(content, places[-1]))
        content.drop_cache()
        return cls(content, places, summary)

    @classmethod
    def of(cls, pieces: Iterable[memoryview]) -> Self:
        """In memory."""
        return cls.open(InMemory(memoryview(bytearray().join(pieces))))

    @property
    def position(self) -> int:
        return self.summary.position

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
            return readers[place.kind](_words_at(self.content, place))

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


def _words_at(content: Content, place: PiecePlace) -> Int64s:
    piece = content.read(place.offset, place.size_bytes)
    if not is_sealed(piece):
        raise Spoiled("a snapshot has changed since it was fetched: a disk or memory has failed")
    return words_of(piece)
