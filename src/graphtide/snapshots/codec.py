"""An image of a partition as bytes: a header, then its arrays as they lie in memory.

Nothing is copied in either direction. The checksum is in the name of the blob that holds the bytes.
A graph with neither types nor attributes is written in the format from before there were any.
"""

import struct
from typing import Any

import numpy as np

from graphtide.graph.arcs import NO_ATTRIBUTES
from graphtide.graph.image import Image
from graphtide.protocol.formats import UnknownFormat, require_format
from graphtide.protocol.schema import MAX_VERTEX_TYPES

_MAGIC = b"GTsnap"
SNAPSHOT_FORMAT = 5  # covers the packing of `Image.entries` and `Image.split_ids` too
_PLAIN_FORMAT = 4  # without `_EXTENSION`
_OLDEST_FORMAT = 3  # the same layout, but some of its readers know of no vertex that is leaving
# Magic, version, position, and how many vertices, features in a row, neighbours, entries and split
# ids there are.
_HEADER = struct.Struct("<6sHqqqqqq")
_EXTENSION = struct.Struct("<qqq")  # how many rows of features, attributes in a row, and types


def encode(image: Image) -> list[memoryview]:
    """Views of the image that, joined, are its snapshot."""
    rows, unit = image.features.shape
    others = (image.neighbour_ids, image.entries, image.split_ids)
    is_plain = not (image.type_widths or image.widths.attributes)
    version = _PLAIN_FORMAT if is_plain else SNAPSHOT_FORMAT
    counts = (len(image.vertex_ids), unit, *map(len, others))
    header = _HEADER.pack(_MAGIC, version, image.position, *counts)
    integers = [image.vertex_ids, image.lengths, *others]
    numbers = [image.features]
    if not is_plain:
        header += _EXTENSION.pack(rows, image.widths.attributes, len(image.type_widths))
        integers.append(np.array(image.type_widths, np.int64))
        numbers.append(image.attributes)
    arrays = [
        *(np.ascontiguousarray(array, "<i8") for array in integers),
        *(np.ascontiguousarray(array, "<f4").reshape(-1) for array in numbers),
    ]
    return [memoryview(header), *(array.view(np.uint8).data for array in arrays)]


def decode(content: memoryview) -> Image:
    """The image, as views of `content`, whose checksum has been verified."""
    magic, version, position, vertices, unit, *others = _unpack(_HEADER, content)
    if magic != _MAGIC:
        raise UnknownFormat(f"the snapshot begins with {magic!r}, not {_MAGIC!r}")
    require_format("the snapshot", version, SNAPSHOT_FORMAT, _OLDEST_FORMAT)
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
    return Image(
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
