"""The format of a snapshot: a stream of *pieces*, each with a checksum of its own.

    piece  | "GTsnap" | format: 16 | XXH3 of the rest: 64 | kind: 32 | words: 32 |  the words

Pieces call a vertex by a number, which one piece of `NAMES` ties to its id. The graph is what all
`EDGES` and `FEATURES` hold, in any order, after the changes, in the order of the stream. Each edge
is there once, whichever of its ends the partition owns. `graphtide.graph.snapshot.packing` has the
columns and the chunks.

    NAMES                       a count, the first number, a column of the gaps, and the ids
    TEXT                        a count, the ids of such a piece, and the words of any that are text
    FEATURES, CHANGED_FEATURES  the same, with how many float32 follow and those, in place of ids
    EDGES, CHANGED_EDGES        chunks
    SUMMARY                     see `Summary`. It is the last, and says that the stream is whole

Whatever makes a piece reads it back as a restore would, so that no snapshot that cannot be read
comes to replace one that can. The functions here raise `UnknownFormat` if that fails.
"""

import struct
from collections.abc import Iterable, Iterator
from enum import IntEnum
from typing import Any, NamedTuple, Self

import numpy as np
import xxhash
from numpy.typing import NDArray

from graphtide.graph.adjacency.arcs import Arcs
from graphtide.graph.snapshot.packing import (
    EDGES_IN_A_CHUNK,
    MALFORMED,
    PackingSpace,
    pack_arcs,
    pack_numbers,
    unpack_arcs,
    unpack_numbers,
    words_for_edges,
)
from graphtide.graph.widths import Widths
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.formats import UnknownFormat
from graphtide.protocol.schema import MAX_VERTEX_TYPES
from graphtide.protocol.text_ids import NamedIds

MAGIC = b"GTsnap"
SNAPSHOT_FORMAT = 8  # covers the bits of a tag too
OLDEST_FORMAT_OF_PIECES = 6  # which is the same, but has no times. 7 has no `TEXT`
HEADER = struct.Struct("<6sHQII")
HEADER_WORDS = HEADER.size // 8
FEATURES_IN_A_PIECE = 1 << 20  # at most, and one vertex more. A vertex counts for one at least

_CHECKED_FROM = 16  # bytes into a piece
_MOST_NUMBERS = 1 << 31
_CHUNKS_UNPACKED_AT_ONCE = 192


class PieceKind(IntEnum):
    NAMES = 0
    FEATURES = 1
    EDGES = 2
    CHANGED_FEATURES = 3
    CHANGED_EDGES = 4
    SUMMARY = 5
    TEXT = 6


class Summary(NamedTuple):
    """What is known of a snapshot only at its end."""

    position: int
    numbers: int  # all that it uses are below this
    widths: Widths  # without those of each kind
    list_version: int  # of the split list, which itself may name a vertex that has been removed
    partial: Int64s  # as `SplitList.partial`
    clock: int = 0  # at the position. It is stored only if edges have times: first, and negative

    def piece(self) -> memoryview:
        widths = self.widths
        counts = (self.position, self.numbers, self.list_version, widths.unit, widths.attributes)
        words = np.array([*counts, len(widths.of_types), *widths.of_types], np.int64)
        clock = np.array([~self.clock] * widths.has_times, np.int64)
        piece = seal(PieceKind.SUMMARY, clock, words, self.partial)
        self.of(sealed := words_of(piece))
        _require_equal([sealed], [np.concatenate([clock, words, self.partial])])
        return piece

    @classmethod
    def of(cls, words: Int64s) -> Self:
        has_times = bool((words[:1] < 0).any())
        clock, words = ~int(words[0]) if has_times else 0, words[has_times:]
        require_sound(len(words) >= 6 and words.min() >= 0)
        position, numbers, version, unit, attributes, types = words[:6].tolist()
        require_sound(numbers <= _MOST_NUMBERS and types <= min(MAX_VERTEX_TYPES, len(words) - 6))
        widths = Widths(unit, tuple(words[6 : 6 + types].tolist()), attributes, (), has_times)
        return cls(position, numbers, widths, version, words[6 + types :].copy(), clock)


def require_sound(is_sound: bool | np.bool_) -> None:
    """For bytes that have passed their checksum."""
    if not is_sound:
        raise UnknownFormat("the snapshot is not the image of any such partition")


def seal(kind: PieceKind, *parts: Int64s) -> memoryview:
    """A piece that has copies of these arrays, one after another."""
    return seal_in_place(kind, np.concatenate([np.zeros(HEADER_WORDS, np.int64), *parts]))


def seal_in_place(kind: PieceKind, room: Int64s) -> memoryview:
    """Make a piece of these words, of which the first `HEADER_WORDS` are unused."""
    piece, words = room.view(np.uint8).data, len(room) - HEADER_WORDS
    HEADER.pack_into(piece, 0, MAGIC, SNAPSHOT_FORMAT, 0, kind, words)
    HEADER.pack_into(piece, 0, MAGIC, SNAPSHOT_FORMAT, _checksum(piece), kind, words)
    return piece


def is_sealed(piece: memoryview) -> bool:
    """Whether it is as `seal` left it."""
    magic, version, checksum, *_ = HEADER.unpack_from(piece)
    is_known = OLDEST_FORMAT_OF_PIECES <= version <= SNAPSHOT_FORMAT
    return bool(is_known and (magic, checksum) == (MAGIC, _checksum(piece)))


def last_summary(tail: memoryview) -> memoryview:
    """The piece with which these words end, if it is a summary."""
    words = np.frombuffer(tail, np.int64)
    ends = words[HEADER_WORDS - 1 :]  # of headers
    is_due = ends == PieceKind.SUMMARY | np.arange(len(ends))[::-1] << 32
    starts = [8 * at for at in np.flatnonzero(is_due) if tail[8 * at :][: len(MAGIC)] == MAGIC]
    require_sound(bool(starts))
    return tail[starts[-1] :]


def kind_of(piece: memoryview) -> PieceKind:
    return PieceKind(HEADER.unpack_from(piece)[3])


def words_of(piece: memoryview) -> Int64s:
    """All but its header, fit for kernels."""
    return np.require(np.frombuffer(piece[HEADER.size :], np.int64), requirements=["A", "W"])


def _require_equal(read: Iterable[NDArray[Any]], written: Iterable[NDArray[Any]]) -> None:
    require_sound(all(map(np.array_equal, read, written)))


def names_piece(numbers: Int64s, ids: Int64s) -> memoryview:
    """For some numbers, in order."""
    room, at = _room_after(numbers, len(ids))
    room[at:] = ids
    piece = seal_in_place(PieceKind.NAMES, room)
    _require_equal(names_in(words_of(piece)), (numbers, ids))
    return piece


def names_in(words: Int64s) -> tuple[Int64s, Int64s]:
    """The numbers and their ids."""
    numbers, ids = _unpack_numbers(words)
    require_sound(len(ids) == len(numbers) and ids.min() >= 0)
    return numbers, ids


def text_piece(named: NamedIds) -> memoryview:
    piece = seal(PieceKind.TEXT, np.array([len(named.ids)]), *named)
    _require_equal(text_in(words_of(piece)), named)
    return piece


def text_in(words: Int64s) -> NamedIds:
    require_sound(len(words) > 1 and 0 < words[0] < len(words))
    return NamedIds(words[1 : 1 + words[0]], words[1 + words[0] :])


def features_piece(kind: PieceKind, numbers: Int64s, features: Float32s) -> memoryview:
    """For some numbers, in order. Their features are laid out as in `graphtide.graph.widths`."""
    room, within = room_for_features(numbers, *features.shape)
    within[:] = features
    piece = seal_in_place(kind, room)
    _require_equal(features_in(words_of(piece), features.shape[1]), (numbers, features))
    return piece


def room_for_features(numbers: Int64s, rows: int, unit: int) -> tuple[Int64s, Float32s]:
    """For `seal_in_place`, and the part of it that is to be filled first."""
    room, at = _room_after(numbers, 1 + (rows * unit + 1) // 2)
    room[-1], room[at] = 0, rows * unit
    return room, room[at + 1 :].view(np.float32)[: rows * unit].reshape(rows, unit)


def features_in(words: Int64s, unit: int) -> tuple[Int64s, Float32s]:
    """The numbers and their features."""
    numbers, rest = _unpack_numbers(words)
    require_sound(len(rest) > 0 and 0 <= rest[0] <= 2 * len(rest[1:]) and rest[0] % unit == 0)
    return numbers, rest[1:].view(np.float32)[: rest[0]].reshape(-1, unit)


def edges_piece(kind: PieceKind, arcs: Arcs) -> memoryview:
    """Either arc of an edge may stand for it."""
    width = arcs.attributes.shape[1]
    words = np.empty(words_for_edges(len(arcs.copies), width), np.int64)
    piece, first = seal(kind, words[: pack_arcs(arcs, PackingSpace.empty(width), words)]), 0
    for read in edges_in(words_of(piece), width):
        _require_equal(read, (column[first : first + len(read.copies)] for column in arcs))
        first += len(read.copies)
    require_sound(first == len(arcs.copies))
    return piece


def edges_in(words: Int64s, attribute_width: int) -> Iterator[Arcs]:
    """One arc of each edge, in slices."""
    chunk, at = PackingSpace.empty(attribute_width), 0
    chunks = 1 + min(_CHUNKS_UNPACKED_AT_ONCE // (1 + attribute_width), len(words) // 256)
    while at < len(words):
        arcs = Arcs.empty(chunks * EDGES_IN_A_CHUNK, attribute_width)
        at, count = unpack_arcs(words, at, chunk, arcs)
        require_sound(at != MALFORMED)
        yield arcs.first(count)


def _checksum(piece: memoryview) -> int:
    return xxhash.xxh3_64_intdigest(piece[_CHECKED_FROM:])


def _room_after(numbers: Int64s, words: int) -> tuple[Int64s, int]:
    """For a piece of these numbers and so many more words, and where those begin."""
    room = np.empty(HEADER_WORDS + len(numbers) // 2 + 5 + words, np.int64)
    numbers = np.require(numbers, np.int64, ["C", "W"])
    at = pack_numbers(numbers, np.empty_like(numbers), room, HEADER_WORDS)
    return room[: at + words], at


def _unpack_numbers(words: Int64s) -> tuple[Int64s, Int64s]:
    """Returns the words that follow them too. Vertices without features may take no bits at all."""
    require_sound(len(words) > 2 and 0 < words[0] <= max(2 * len(words), FEATURES_IN_A_PIECE + 1))
    at = unpack_numbers(words, numbers := np.empty(words[0], np.int64))
    require_sound(at != MALFORMED)
    return numbers, words[at:]
