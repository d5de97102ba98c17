"""One store's blobs, as files in a folder on the same disk as the log.

A file that has a blob's name was complete, checked and fsynced before it got that name. Anything
else is an upload in progress, and is deleted when that fails or the folder is next opened.
Deleting a file does not disturb a reader that has it open. Methods block; any thread may call them.
"""

import errno
import fcntl
import math
import os
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, NamedTuple, Self

import xxhash

from graphtide.protocol.files import sync
from graphtide.snapshots.stores.blobs import Blob, StorageError
from graphtide.snapshots.stores.wire import CHUNK_BYTES

_PARTIAL = ".partial"
_SYNC_BYTES = 4 << 20  # at most this much for each upload can stand in front of the log's fsync
_FREE_BYTES = 16 << 20  # at a time, of a deleted copy
_REST_PER_FREEING = 3.0  # times as long as it took
_MAX_REST_S = 0.25  # a sync that took longer was probably interrupted by a pause
_RESUME_WITHIN_S = 30.0

Fill = Callable[[memoryview], None]
"""Fills a buffer with the next bytes of a blob."""


class _Stamp(NamedTuple):
    """What changes when a file is written to or replaced."""

    inode: int
    size_bytes: int
    modified_ns: int

    @classmethod
    def of(cls, found: os.stat_result) -> Self:
        return cls(found.st_ino, found.st_size, found.st_mtime_ns)


class Folder:
    """The blobs under `path`, which leave `reserve_bytes` of its disk free."""

    def __init__(self, path: Path, reserve_bytes: int) -> None:
        self._path = path
        self._reserve_bytes = reserve_bytes
        self._verified: dict[Blob, _Stamp] = {}  # written, or read in full, since it was opened
        self._loans: dict[tuple[Blob, object], float] = {}  # one for each download, and its end
        self._allocating = threading.Lock()
        self._turn_at_disk = threading.Lock()
        path.mkdir(parents=True, exist_ok=True)
        sync(path.parent)
        for partial in path.glob(f"*{_PARTIAL}"):
            partial.unlink()

    @property
    def free_bytes(self) -> int:
        """On the folder's disk."""
        return shutil.disk_usage(self._path).free

    @property
    def upload_bytes(self) -> int:
        """The room that uploads in progress have taken."""
        size_bytes = 0
        for partial in self._path.glob(f"*{_PARTIAL}"):
            with suppress(FileNotFoundError):  # it has just ended
                size_bytes += partial.stat().st_size
        return size_bytes

    def blobs(self) -> set[Blob]:
        named = (Blob.parse(path.name) for path in self._path.iterdir())
        return {blob for blob in named if blob is not None}

    def open(self, blob: Blob) -> BinaryIO:
        """Raises `OSError` or `StorageError` unless there is a copy of the right size."""
        with ExitStack() as on_failure:
            file = on_failure.enter_context((self._path / blob.name).open("rb", buffering=0))
            if not _lock(file, fcntl.LOCK_SH):
                raise FileNotFoundError(errno.ENOENT, "it is being deleted", file.name)
            if os.fstat(file.fileno()).st_size != blob.size_bytes:
                raise StorageError(f"the copy of {blob.name} has the wrong size")
            on_failure.pop_all()
        return file

    @contextmanager
    def lending(self, blob: Blob) -> Iterator[None]:
        """Mark the copy as being downloaded, and for a while longer if that breaks off."""
        loan, until_s = (blob, object()), 0.0
        self._loans[loan] = math.inf
        try:
            yield
        except OSError:
            until_s = time.monotonic() + _RESUME_WITHIN_S
            raise
        finally:
            self._loans[loan] = until_s

    def lent(self) -> set[Blob]:
        """The copies that a reader may come back for. Only one thread may ask."""
        for loan, until_s in self._loans.copy().items():
            if until_s < time.monotonic():
                del self._loans[loan]
        return {blob for blob, _ in self._loans.copy()}

    def verified(self) -> frozenset[Blob]:
        """The copies that have matched their checksums since the folder was opened.

        Not those whose files have since been deleted or changed, by anyone.
        """
        stamps = self._verified.copy().items()
        return frozenset(blob for blob, stamp in stamps if self._stamp(blob) == stamp)

    def delete(self, blob: Blob) -> None:
        """The name goes at once, and the room in steps, unless a reader or a link needs it."""
        self._verified.pop(blob, None)
        path = self._path / blob.name
        try:
            file = path.open("r+b", buffering=0)
        except (FileNotFoundError, PermissionError):
            path.unlink(missing_ok=True)
            return
        with file:
            path.unlink(missing_ok=True)
            if os.fstat(file.fileno()).st_nlink == 0 and _lock(file, fcntl.LOCK_EX):
                _free_in_steps(file)

    @contextmanager
    def room_for(self, blob: Blob) -> Iterator[BinaryIO]:
        """A file to `write` the blob to. Raises at once if the disk is too full for it."""
        partial = self._partial(blob)
        with partial.open("xb") as file:
            try:
                with self._allocating:
                    self.check_room(blob.size_bytes)
                    os.posix_fallocate(file.fileno(), 0, blob.size_bytes)
                yield file
            except BaseException:
                partial.unlink(missing_ok=True)
                raise

    def write(self, blob: Blob, file: BinaryIO, fill: Fill, *, urgent: bool) -> None:
        """Receive the blob into its room, and return once it would survive a power cut."""
        digest = xxhash.xxh3_64()
        buffer = memoryview(bytearray(CHUNK_BYTES))
        for start in range(0, blob.size_bytes, CHUNK_BYTES):
            chunk = buffer[: blob.size_bytes - start]
            fill(chunk)
            digest.update(chunk)
            file.write(chunk)
            if (start + CHUNK_BYTES) % _SYNC_BYTES == 0:
                self._sync(file, urgent)
        if digest.intdigest() != blob.checksum:
            raise StorageError(f"the bytes received are not those of {blob.name}")
        self._sync(file, urgent)
        self._partial(blob).rename(self._path / blob.name)
        sync(self._path)
        self._verified[blob] = _Stamp.of(os.fstat(file.fileno()))

    def find_damage(self, blob: Blob, bytes_per_s: int) -> str | None:
        """Read the copy slowly, and say what is wrong with it, if it is there and is not sound."""
        digest = xxhash.xxh3_64()
        try:
            with self.open(blob) as file:
                stamp = _Stamp.of(os.fstat(file.fileno()))
                for chunk in read_while_kept(file):
                    digest.update(chunk)
                    time.sleep(len(chunk) / bytes_per_s)
                _drop_from_cache(file)
        except FileNotFoundError:
            return None
        except StorageError as error:
            return str(error)
        except OSError as error:
            if error.errno != errno.EIO:  # running out of descriptors says nothing of the copy
                raise
            return str(error)
        if digest.intdigest() != blob.checksum:
            return "its checksum is wrong"
        self._verified[blob] = stamp
        return None

    def check_room(self, size_bytes: int) -> None:
        """Raises `StorageError` if the disk is too full."""
        free_bytes = self.free_bytes
        if free_bytes - size_bytes < self._reserve_bytes:
            raise StorageError(
                f"the disk has no room for {size_bytes:,} bytes: {free_bytes:,} are free, "
                f"and snapshots leave {self._reserve_bytes:,} for the log"
            )

    def _stamp(self, blob: Blob) -> _Stamp | None:
        try:
            return _Stamp.of((self._path / blob.name).stat())
        except OSError:
            return None

    def _partial(self, blob: Blob) -> Path:
        return self._path / (blob.name + _PARTIAL)

    def _sync(self, file: BinaryIO, urgent: bool) -> None:
        """Uploads take turns, and leave the disk to the log for as long as they have used it."""
        file.flush()
        with self._turn_at_disk:
            started = time.monotonic()
            os.fdatasync(file.fileno())
            if not urgent:
                time.sleep(min(time.monotonic() - started, _MAX_REST_S))
        _drop_from_cache(file)


def read_while_kept(file: BinaryIO) -> Iterator[bytes]:
    """A copy in chunks. Raises `FileNotFoundError` once it is deleted, so as to free its room."""
    while chunk := file.read(CHUNK_BYTES):
        if os.fstat(file.fileno()).st_nlink == 0:
            raise FileNotFoundError(errno.ENOENT, "it has been deleted", file.name)
        yield chunk


def _lock(file: BinaryIO, kind: int) -> bool:
    """Whether the lock was free. It is held until the file is closed."""
    try:
        fcntl.flock(file, kind | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def _free_in_steps(file: BinaryIO) -> None:
    """A disk that is told of a gigabyte of free blocks at once keeps the log's fsync waiting."""
    for size_bytes in reversed(range(0, os.fstat(file.fileno()).st_size, _FREE_BYTES)):
        started = time.monotonic()
        file.truncate(size_bytes)
        time.sleep(min(_REST_PER_FREEING * (time.monotonic() - started), _MAX_REST_S))


def _drop_from_cache(file: BinaryIO) -> None:
    """Leave the page cache to the log, and make the next scrub read the disk itself."""
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
