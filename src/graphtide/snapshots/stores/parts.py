"""The parts that a blob is stored and moved in. No I/O.

Each part ends with a check of its other bytes, which is seeded with the blob's seed and the part's
index. So a part is known to be sound, and in its place, without reading any other. That lets a
transfer resume at any part, and a reader take each part from wherever there is a sound one.
Every part but the last has `PART_BYTES`. The last has fewer, which is how a blob's end is known.
"""

from collections.abc import Iterable, Iterator

import numpy as np
import xxhash

from graphtide.snapshots.stores.blobs import Blob

PART_BYTES = 8 << 20
CHECK_BYTES = 8
CONTENT_BYTES = PART_BYTES - CHECK_BYTES


def as_parts(blob: Blob, pieces: Iterable[memoryview]) -> Iterator[memoryview]:
    """The parts that hold these bytes. A piece is copied and hashed before the next is taken.

    It is the piece that is hashed, so that a fault in the copy's memory fails the check.
    """
    index, filled, part, check = 0, 0, np.empty(PART_BYTES, np.uint8), new_check(blob, 0)
    for piece in pieces:
        left = piece
        while left:
            taken, left = left[: CONTENT_BYTES - filled], left[CONTENT_BYTES - filled :]
            check.update(taken)
            np.copyto(part[filled : filled + len(taken)], np.asarray(taken))  # without the GIL
            filled += len(taken)
            if filled == CONTENT_BYTES:
                part.data[filled:] = check.digest()
                yield part.data
                index, filled, part = index + 1, 0, np.empty(PART_BYTES, np.uint8)
                check = new_check(blob, index)
    part.data[filled : filled + CHECK_BYTES] = check.digest()
    yield part.data[: filled + CHECK_BYTES]


def is_sound(blob: Blob, index: int, part: memoryview) -> bool:
    check = new_check(blob, index)
    check.update(part[:-CHECK_BYTES])
    return check.digest() == part[-CHECK_BYTES:]


def is_last(part: memoryview) -> bool:
    return len(part) < PART_BYTES


def count_parts(blob: Blob) -> int:
    return blob.size_bytes // PART_BYTES + 1


def span_of(blob: Blob, index: int) -> range:
    """Where a part is among the blob's bytes."""
    return range(index * PART_BYTES, min((index + 1) * PART_BYTES, blob.size_bytes))


def stored_bytes(content_bytes: int) -> int:
    """The size of the blob that holds so many bytes."""
    return content_bytes + CHECK_BYTES * (content_bytes // CONTENT_BYTES + 1)


def new_buffer(size_bytes: int) -> memoryview:
    """Aligned to 8. Unlike a `bytearray`, it is not zeroed while the GIL is held."""
    return np.empty(size_bytes, np.uint8).data


class Checker:
    """Takes a blob's parts in order. One with no seed has to be taken from its first part on."""

    def __init__(self, blob: Blob, first: int = 0) -> None:
        self.count = first  # of the parts before the next
        self._blob = blob
        self._whole = xxhash.xxh3_64()

    def accepts(self, part: memoryview) -> bool:
        blob, index = self._blob, self.count
        self.count += 1
        if blob.size_bytes and len(part) != len(span_of(blob, index)):
            return False
        if blob.seed:
            return is_sound(blob, index, part)
        self._whole.update(part)
        return not is_last(part) or self._whole.intdigest() == blob.checksum


def new_check(blob: Blob, index: int) -> xxhash.xxh3_64:
    return xxhash.xxh3_64(f"{blob.seed}{index:016x}".encode())
