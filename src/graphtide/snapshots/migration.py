"""Snapshots of formats 3 to 5, which are turned into today's as they are read.

They are a header, and then the arrays of a `FlatImage` as those lie in memory.
"""

import struct
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from graphtide.graph.adjacency.arcs import NO_ATTRIBUTES, Arcs
from graphtide.graph.adjacency.entries import COPY_BITS, MAX_COPIES, NUMBER_SHIFT, TAG_BITS
from graphtide.graph.index import FREE
from graphtide.graph.records import TAG_MASK
from graphtide.graph.snapshot.pieces import (
    PieceKind,
    Summary,
    edges_piece,
    features_piece,
    names_piece,
    require_sound,
)
from graphtide.graph.snapshot.snapshot import Snapshot
from graphtide.graph.vertex_cut import Outdated, Ranks, SplitList, are_among
from graphtide.graph.widths import Widths
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.formats import UnknownFormat
from graphtide.protocol.schema import MAX_VERTEX_TYPES

_PLAIN_FORMAT = 4  # up to which there is no `_EXTENSION`
# Magic, version, position, and how many vertices, features in a row, neighbours, entries and split
# ids there are.
_HEADER = struct.Struct("<6sHqqqqqq")
_EXTENSION = struct.Struct("<qqq")  # how many rows of features, attributes in a row, and types
_NUMBERS_IN_A_PIECE = 1 << 18


class FlatImage(NamedTuple):
    """The lists of the owned vertices. A split one's lacks those that it outranks, as a rule."""

    position: int
    vertex_ids: Int64s  # [vertices], those that the partition owns
    features: Float32s  # of each in turn, as in `graphtide.graph.widths`
    lengths: Int64s  # [vertices], how many of `entries` belong to each
    neighbour_ids: Int64s  # [neighbours], which `entries` refer to by index
    entries: Int64s  # [sum of lengths], packed as in `graphtide.graph.adjacency.entries`
    split_ids: Int64s = np.zeros(0, np.int64)  # the split list as it was known, packed
    attributes: Float32s = NO_ATTRIBUTES  # [entries, width]
    type_widths: tuple[int, ...] = ()  # of features

    @property
    def widths(self) -> Widths:
        return Widths(self.features.shape[1], self.type_widths, self.attributes.shape[1])


def upgrade(flat: FlatImage, listed: SplitList | None = None) -> Snapshot:
    """Under its own split list, or a later one. Raises `Outdated` or `UnknownFormat`."""
    own = SplitList.unpack(flat.split_ids)
    listed = listed or own
    if listed.version < own.version or are_among(flat.vertex_ids, own.lacking(listed)).any():
        raise Outdated(f"the snapshot at {flat.position} does not fit the split list")
    split = flat.vertex_ids[are_among(flat.vertex_ids, own.ids)]
    partial = split[~(are_among(split, own.leaving) & own.is_gathered)]
    # Sorted, so `FREE` gets number 0.
    ids, numbers = np.unique(
        np.concatenate([[FREE], flat.vertex_ids, flat.neighbour_ids]), return_inverse=True
    )
    require_sound(ids[0] == FREE and flat.widths.are_known(ids) and _has_sound_sizes(flat))
    vertices, neighbours = np.split(numbers[1:], [len(flat.vertex_ids)])
    serials = listed.serials[are_among(listed.ids, partial)]
    summary = Summary(flat.position, len(ids), flat.widths, listed.version, serials)
    ranks = np.append(0, Ranks(own.ids).ranks(ids[1:]))
    pieces = [*_vertices(flat, ids, vertices), *_edges(flat, ranks, vertices, neighbours)]
    return Snapshot.of([*pieces, summary.piece()]).under(listed)


def _has_sound_sizes(flat: FlatImage) -> bool:
    lengths, entries = flat.lengths, len(flat.entries)
    return bool(
        len(flat.features) == flat.widths.rows_for(flat.vertex_ids)
        and flat.attributes.size == entries * flat.widths.attributes
        and 0 <= lengths.min(initial=0) <= lengths.max(initial=0) <= entries == lengths.sum()
    )


def _vertices(flat: FlatImage, ids: Int64s, vertices: Int64s) -> Iterator[memoryview]:
    widths, row = flat.widths, 0
    for first in range(1, len(ids), _NUMBERS_IN_A_PIECE):
        some = ids[first : first + _NUMBERS_IN_A_PIECE]
        yield names_piece(first + np.arange(len(some)), some)
    size = 1 + _NUMBERS_IN_A_PIECE // max(1, widths.widest)
    for first in range(0, len(vertices), size):
        numbers = vertices[first : first + size]
        order, rows = numbers.argsort(), widths.rows_for(ids[numbers])
        features = widths.take(ids[numbers], flat.features[row : row + rows], order)
        row, numbers = row + rows, numbers[order]
        if rows:
            has_any = widths.spans[widths.types_of(ids[numbers])] > 0
            yield features_piece(PieceKind.FEATURES, numbers[has_any], features)


def _edges(
    flat: FlatImage, ranks: Int64s, vertices: Int64s, neighbours: Int64s
) -> Iterator[memoryview]:
    """An edge between two owned vertices is taken from its outranked end, or else its source."""
    is_owned, ends = np.zeros(len(ranks), np.bool_), flat.lengths.cumsum()
    is_owned[vertices] = True
    size = 1 + _NUMBERS_IN_A_PIECE // (1 + flat.widths.attributes)
    for first in range(0, len(flat.entries), size):
        entries = flat.entries[first : first + size]
        require_sound(entries.min() >= 0 and entries.max() >> NUMBER_SHIFT < len(neighbours))
        here = vertices[ends.searchsorted(first + np.arange(len(entries)), "right")]
        there, tags = neighbours[entries >> NUMBER_SHIFT], entries >> COPY_BITS & TAG_MASK
        is_taken = ~is_owned[there] | (ranks[there] < ranks[here] + (tags & 1))
        attributes = flat.attributes[first : first + size]
        arcs = Arcs(here, there << TAG_BITS | tags, entries & MAX_COPIES, attributes)
        yield edges_piece(PieceKind.EDGES, arcs.select(is_taken))


def decode_flat(content: memoryview) -> FlatImage:
    """The image, as views of `content`, whose checksum has been verified."""
    _, version, position, vertices, unit, *others = _unpack(_HEADER, content)
    content, rows, attribute_width, types = content[_HEADER.size :], vertices, 0, 0
    if version > _PLAIN_FORMAT:
        rows, attribute_width, types = _unpack(_EXTENSION, content)
        content = content[_EXTENSION.size :]
    counts, entry_count = [vertices, vertices, *others, types], others[1]
    size_bytes = 8 * sum(counts) + 4 * (rows * unit + entry_count * attribute_width)
    if min(position, rows, unit, attribute_width, *counts) < 0 or size_bytes != len(content):
        raise UnknownFormat("the snapshot's size does not match its header")
    integers = np.frombuffer(content, np.int64, sum(counts))
    vertex_ids, lengths, neighbour_ids, entries, split_ids, type_widths = np.split(
        integers, np.cumsum(counts[:-1])
    )
    if types > MAX_VERTEX_TYPES or type_widths.min(initial=0) < 0:
        raise UnknownFormat("the snapshot's types are not those of any graph")
    numbers = np.frombuffer(content[integers.nbytes :], np.float32)
    features, attributes = np.split(numbers, [rows * unit])
    return FlatImage(
        position,
        vertex_ids,
        features.reshape(rows, unit),
        lengths,
        neighbour_ids,
        entries,
        split_ids,
        attributes.reshape(entry_count, attribute_width) if attribute_width else NO_ATTRIBUTES,
        tuple(type_widths.tolist()),
    )


def _unpack(header: struct.Struct, content: memoryview) -> tuple[Any, ...]:
    if len(content) < header.size:
        raise UnknownFormat("the snapshot is shorter than a header")
    return header.unpack_from(content)
