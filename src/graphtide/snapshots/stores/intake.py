"""Writing one upload to its file, on a disk that the log shares.

Each part is fsynced before the next is written. So after any crash or power cut the file begins
with sound parts, and has no others, and a binary search finds where to resume.
"""

import bisect
import os
import threading
import time
from typing import BinaryIO

from msgspec.structs import replace

from graphtide.snapshots.stores.blobs import Blob, StorageError, slices
from graphtide.snapshots.stores.parts import PART_BYTES, Checker, is_last, is_sound, new_buffer

_SYNC_BYTES = 4 << 20  # at most this much for each upload can stand in front of the log's fsync
_MAX_REST_S = 0.25  # work that took longer was probably interrupted by a pause


class IncomingBlob:
    """An upload in progress. Uploads take turns at the disk, under `turn`."""

    def __init__(self, blob: Blob, file: BinaryIO, turn: threading.Lock, urgent: bool) -> None:
        self.blob = blob
        self.file = file
        self.parts = _count_sound_parts(blob, file) if blob.seed else 0  # that are fsynced
        self.whole: Blob | None = None  # with its size, once the last part has been added
        self._checker = Checker(blob, self.parts)
        self._turn = turn
        self._urgent = urgent

    def add(self, part: memoryview) -> None:
        """Return once the part would survive a power cut.

        Unless it is urgent, the disk is left to the log for as long as the part has used it.
        """
        if not self._checker.accepts(part):
            raise StorageError(f"the bytes received are not those of {self.blob.name}")
        offset = self.parts * PART_BYTES
        for chunk in slices([part], _SYNC_BYTES):
            write_at(self.file, offset, chunk)
            with self._turn:
                started_s = time.monotonic()
                os.fdatasync(self.file.fileno())
                if not self._urgent:
                    rest(time.monotonic() - started_s)
            drop_from_cache(self.file, range(offset, offset := offset + len(chunk)))
        self.parts += 1
        if is_last(part):
            self.file.truncate(offset)
            os.fsync(self.file.fileno())
            self.whole = replace(self.blob, size_bytes=offset)


def read_sound_part(blob: Blob, file: BinaryIO, index: int, size_bytes: int) -> memoryview | None:
    """None if the file has anything else in that part's place."""
    part, offset = new_buffer(size_bytes), index * PART_BYTES
    is_all_there = os.preadv(file.fileno(), [part], offset) == size_bytes
    drop_from_cache(file, range(offset, offset + size_bytes))
    return part if is_all_there and is_sound(blob, index, part) else None


def write_at(file: BinaryIO, offset: int, data: memoryview) -> None:
    while data:
        written = os.pwrite(file.fileno(), data, offset)
        offset, data = offset + written, data[written:]


def rest(seconds: float, at_least_s: float = 0.0) -> None:
    """Leave the disk to the log."""
    time.sleep(max(min(seconds, _MAX_REST_S), at_least_s))


def drop_from_cache(file: BinaryIO, span: range) -> None:
    """Leave the page cache to others, and make the next scrub read the disk itself."""
    os.posix_fadvise(file.fileno(), span.start, len(span), os.POSIX_FADV_DONTNEED)


def _count_sound_parts(blob: Blob, file: BinaryIO) -> int:
    os.fdatasync(file.fileno())  # a process that crashed may have left a part in the page cache

    def is_lacking(index: int) -> bool:
        return read_sound_part(blob, file, index, PART_BYTES) is None

    places = range(os.fstat(file.fileno()).st_size // PART_BYTES)
    return bisect.bisect_left(places, True, key=is_lacking)
