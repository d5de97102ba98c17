"""One store's blobs, as files in a folder on the same disk as the log.

A file that has a blob's name was complete, checked and fsynced before it got that name. An upload
that broke off is kept under another name, even across a restart, so that it can be resumed. It goes
when it is garbage, when it has been idle for long, or when another upload needs its room.
Deleting a file does not disturb a reader that has it open. Methods block; any thread may call them.

A copy that is found damaged no longer counts, but stays until a sound one replaces it or it is
garbage. Its other parts may be the last sound ones, and readers check each part that they get.

The log keeps room for the successor of each copy, and refuses writes if it cannot. That is not so
for an *overflow* copy, which a log node holds only for want of workers. So losing a worker stops
no writes.

Writes that were on their way may take more room than was allowed for. Only a snapshot lets the log
give that back. So on a disk that is nearly full, a file *holds* the room of the next successor, and
gives it up to an upload. A small successor may also borrow from the log's reserve.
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

from graphtide.log.health import HELD_ROOM, LEFT_FOR_LOG_BYTES, OVERFLOW_SUFFIX, held_bytes
from graphtide.snapshots.stores.blobs import Blob, StorageError, slices
from graphtide.snapshots.stores.intake import IncomingBlob, drop_from_cache, rest
from graphtide.snapshots.stores.parts import Checker, count_parts, new_buffer, span_of
from graphtide.snapshots.stores.wire import CHUNK_BYTES, BlobBusy
from graphtide.system.files import sync

_PARTIAL = ".partial"
_DELETED = ".deleted"  # while its room is freed, so that the log can count on getting that back
_FREE_BYTES = 16 << 20  # at a time, of a deleted copy
_NEARLY_FULL_BYTES = 8 << 30  # free beside the successors: more than is written between two looks
_GROWTH_SHARE, _LEAST_GROWTH_BYTES = 0.125, 1 << 20  # by which a successor may be larger
_REST_PER_FREEING = 3.0  # times as long as it took
_RESUME_WITHIN_S = 30.0  # for a download
_LONGEST_IDLE_S = 900.0  # of an upload: long enough for its save to end, and a repair to resume it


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
        self.is_overflow: Callable[[Blob, int], bool] = lambda blob, size_bytes: False
        self._path = path
        self._reserve_bytes = reserve_bytes
        self._verified: dict[Blob, _Stamp] = {}  # written, or read in full, since it was opened
        self._damaged: dict[Blob, _Stamp] = {}
        self._loans: dict[tuple[Blob, object], float] = {}  # one for each download, and its end
        self._unbroken: set[Blob] = set()  # uploads all of whose parts it has checked itself
        self._allocating = threading.Lock()
        self._turn_at_disk = threading.Lock()
        path.mkdir(parents=True, exist_ok=True)
        sync(path.parent)
        for file in path.glob("*.*"):
            is_resumable = (blob := Blob.parse(file.stem)) and blob.seed and blob == blob.begun
            is_stray = file.suffix == OVERFLOW_SUFFIX and not file.with_suffix("").exists()
            if (
                is_stray
                or file.suffix == _DELETED
                or (file.suffix == _PARTIAL and not is_resumable)
            ):
                file.unlink()

    @property
    def free_bytes(self) -> int:
        """On the folder's disk, with the room that it holds."""
        return shutil.disk_usage(self._path).free + held_bytes(self._path)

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

    def unfinished(self) -> set[Blob]:
        """The uploads that are in progress, or may be resumed."""
        named = (Blob.parse(path.stem) for path in self._path.glob(f"*{_PARTIAL}"))
        return {blob for blob in named if blob is not None}

    def open(self, blob: Blob) -> BinaryIO:
        """Raises `OSError` or `StorageError` unless there is a copy with no known damage."""
        if blob in self.damaged():
            raise StorageError(f"the copy of {blob.name} is damaged")
        return self.open_up_to(blob, blob.size_bytes)

    def open_up_to(self, blob: Blob, end: int) -> BinaryIO:
        """Even a damaged copy, if it reaches so far. Or raise `OSError` or `StorageError`."""
        file = open_copy(self._path, blob)
        if os.fstat(file.fileno()).st_size < end:
            file.close()
            raise StorageError(f"the copy of {blob.name} has been cut short")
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
        return self._unchanged(self._verified)

    def damaged(self) -> frozenset[Blob]:
        """The copies in which `find_damage` has found some, until they are replaced."""
        return self._unchanged(self._damaged)

    def delete(self, blob: Blob) -> None:
        """Its copy, and an upload of it. One that is in progress then fails."""
        self._verified.pop(blob, None)
        self._damaged.pop(blob, None)
        self._unbroken.discard(blob.begun)
        _delete(self._path / blob.name)
        self._overflow_mark(blob).unlink(missing_ok=True)
        _delete(self._partial(blob))

    def delete_idle_uploads(self, idle_s: float = _LONGEST_IDLE_S) -> None:
        for blob in self.unfinished():
            with suppress(FileNotFoundError), self._partial(blob).open("rb") as file:
                is_old = abs(time.time() - os.fstat(file.fileno()).st_mtime) >= idle_s
                if is_old and _lock(file, fcntl.LOCK_EX):
                    self._unbroken.discard(blob)
                    doomed = self._partial(blob).rename(self._path / (blob.name + _DELETED))
                    file.close()
                    _delete(doomed)

    @contextmanager
    def receiving(self, blob: Blob, room_bytes: int, *, urgent: bool) -> Iterator[IncomingBlob]:
        """Begin an upload, or resume it. Raises at once if the disk is too full for it.

        If the block has added the last part, the blob would survive a power cut when it ends.
        """
        path = self._partial(blob)
        with os.fdopen(os.open(path, os.O_RDWR | os.O_CREAT, 0o666), "r+b", buffering=0) as file:
            if not (_lock(file, fcntl.LOCK_EX) and _is_named(file, path)):
                raise BlobBusy(f"{blob.name} is being sent already")
            intake = IncomingBlob(blob, file, self._turn_at_disk, urgent)
            if intake.parts == 0:
                self._unbroken.add(blob.begun)
            try:
                self.extend(intake, room_bytes)
                yield intake
            except BaseException:
                if not (blob.seed and intake.parts):
                    self._unbroken.discard(blob.begun)
                    path.unlink(missing_ok=True)
                raise
            if whole := intake.whole:
                self.mark_if_overflow(whole, max(room_bytes, whole.size_bytes))
                if whole in self.damaged():  # or the renaming would free its room all at once
                    _delete(self._path / whole.name)
                path.rename(self._path / whole.name)
                self._damaged.pop(whole, None)
                sync(self._path)
                if blob.begun in self._unbroken:  # or else it counts once it has been scrubbed
                    self._verified[whole] = _Stamp.of(os.fstat(file.fileno()))
                self._unbroken.discard(blob.begun)

    def extend(self, intake: IncomingBlob, size_bytes: int) -> None:
        """See that an upload is still wanted, and has so much room. Or raise `StorageError`."""
        if not _is_named(intake.file, self._partial(intake.blob)):
            raise StorageError(f"{intake.blob.name} has been overtaken, or given up")
        if (more_bytes := size_bytes - os.fstat(intake.file.fileno()).st_size) > 0:
            with self._allocating:
                self.make_room(more_bytes, self.borrowed_bytes(intake.blob, size_bytes))
                self._give_up_room(more_bytes)
                os.posix_fallocate(intake.file.fileno(), size_bytes - more_bytes, more_bytes)

    def hold_room(self) -> None:
        """Call this often. It takes no room that a log node on the same disk needs for writes."""
        copies = (each for each in self.blobs() if not self._overflow_mark(each).exists())
        size_bytes = max((each.size_bytes for each in copies), default=0)
        wanted_bytes = size_bytes + max(int(_GROWTH_SHARE * size_bytes), _LEAST_GROWTH_BYTES)
        with self._allocating:
            spare_bytes = self.free_bytes - 2 * wanted_bytes - 2 * LEFT_FOR_LOG_BYTES
            if not size_bytes or spare_bytes > wanted_bytes + _NEARLY_FULL_BYTES:
                wanted_bytes = 0
            if (lacking_bytes := wanted_bytes - held_bytes(self._path)) <= 0:
                self._give_up_room(-lacking_bytes)
            elif spare_bytes >= wanted_bytes and not self.upload_bytes:
                # If the disk refuses, so it will the upload, which reports that.
                with suppress(OSError), (self._path / HELD_ROOM).open("ab") as file:
                    os.posix_fallocate(file.fileno(), 0, wanted_bytes)

    def find_damage(self, blob: Blob, bytes_per_s: Callable[[], float]) -> str | None:
        """Read the copy slowly, and say what is wrong with it, if it is there and is not sound."""
        stamp = self._stamp(blob)
        try:
            with open_copy(self._path, blob) as file:
                damage = _damage_in(blob, file, bytes_per_s)
        except FileNotFoundError:
            return None
        except OSError as error:
            if error.errno != errno.EIO:  # running out of descriptors says nothing of the copy
                raise
            damage = str(error)
        if stamp is None or self._stamp(blob) != stamp:  # what was read is no longer the copy
            return None
        if damage:
            self._verified.pop(blob, None)
        (self._damaged if damage else self._verified)[blob] = stamp
        return damage

    def mark_if_overflow(self, blob: Blob, size_bytes: int) -> None:
        """Tell the log whether to keep room for the copy's successor."""
        mark = self._overflow_mark(blob)
        with suppress(OSError):  # the log then keeps that room, as it should on a full disk
            if not self.is_overflow(blob, size_bytes):
                mark.unlink(missing_ok=True)
            elif not mark.exists():
                mark.touch()

    def borrowed_bytes(self, blob: Blob, size_bytes: int) -> int:
        """Of the reserve. A copy that replaces one here need leave only as much as it takes.

        If its room is held, it takes nothing, and so need leave nothing.
        """
        is_successor = any(
            (each.cluster, each.layout, each.partition)
            == (blob.cluster, blob.layout, blob.partition)
            for each in self.blobs()
        )
        if is_successor and size_bytes <= held_bytes(self._path) + self._taken_bytes(blob):
            return self._reserve_bytes
        return is_successor * min(self._reserve_bytes, max(0, LEFT_FOR_LOG_BYTES - size_bytes))

    def make_room(self, size_bytes: int, borrowed_bytes: int = 0) -> None:
        """Raises `StorageError` if the disk is too full, even without the idle uploads."""
        left_bytes = self._reserve_bytes - borrowed_bytes
        if self.free_bytes - size_bytes < left_bytes:
            self.delete_idle_uploads(idle_s=0.0)
        _require_room(size_bytes, self.free_bytes, left_bytes)

    def expect_room(self, size_bytes: int, borrowed_bytes: int = 0) -> None:
        """Raises what `make_room` would, but at once: freeing gigabytes takes many seconds."""
        left_bytes = self._reserve_bytes - borrowed_bytes
        if (free_bytes := self.free_bytes) - size_bytes >= left_bytes:
            return
        for path in (*self._path.glob(f"*{_DELETED}"), *self._path.glob(f"*{_PARTIAL}")):
            with suppress(FileNotFoundError), path.open("rb") as file:
                if path.suffix == _DELETED or _lock(file, fcntl.LOCK_SH):
                    free_bytes += os.fstat(file.fileno()).st_size
        _require_room(size_bytes, free_bytes, left_bytes)

    def _give_up_room(self, size_bytes: int) -> None:
        if (left_bytes := held_bytes(self._path) - size_bytes) <= 0:
            (self._path / HELD_ROOM).unlink(missing_ok=True)
        elif size_bytes:
            os.truncate(self._path / HELD_ROOM, left_bytes)

    def _taken_bytes(self, blob: Blob) -> int:
        """By its upload so far."""
        try:
            return self._partial(blob).stat().st_size
        except FileNotFoundError:
            return 0

    def _unchanged(self, stamps: dict[Blob, _Stamp]) -> frozenset[Blob]:
        return frozenset(each for each, was in stamps.copy().items() if self._stamp(each) == was)

    def _stamp(self, blob: Blob) -> _Stamp | None:
        try:
            return _Stamp.of((self._path / blob.name).stat())
        except OSError:
            return None

    def _overflow_mark(self, blob: Blob) -> Path:
        return self._path / (blob.name + OVERFLOW_SUFFIX)

    def _partial(self, blob: Blob) -> Path:
        return self._path / (blob.begun.name + _PARTIAL)


def open_copy(folder: Path, blob: Blob) -> BinaryIO:
    """The blob's file, whatever it holds. Any process may open it."""
    with ExitStack() as on_failure:
        file = on_failure.enter_context((folder / blob.name).open("rb", buffering=0))
        if not _lock(file, fcntl.LOCK_SH):
            raise FileNotFoundError(errno.ENOENT, "it is being deleted", file.name)
        on_failure.pop_all()
    return file


def read_parts(
    blob: Blob, file: BinaryIO, bytes_per_s: Callable[[], float], first: int = 0
) -> Iterator[memoryview]:
    """A copy, at most at that rate, and with the disk left to the log for half of the time.

    Raises `FileNotFoundError` once the copy is deleted, so as to free its room.
    """
    file.seek(span_of(blob, first).start)
    for index in range(first, count_parts(blob)):
        span = span_of(blob, index)
        part, rate = new_buffer(len(span)), bytes_per_s()
        for chunk in slices([part], CHUNK_BYTES):
            if os.fstat(file.fileno()).st_nlink == 0:
                raise FileNotFoundError(errno.ENOENT, "it has been deleted", file.name)
            started_s = time.monotonic()
            if os.readv(file.fileno(), [chunk]) < len(chunk):
                raise StorageError(f"the copy of {blob.name} has been cut short")
            took_s = time.monotonic() - started_s
            rest(took_s, at_least_s=len(chunk) / rate - took_s)
        drop_from_cache(file, span)
        yield part


def _damage_in(blob: Blob, file: BinaryIO, bytes_per_s: Callable[[], float]) -> str | None:
    if os.fstat(file.fileno()).st_size != blob.size_bytes:
        return "it has the wrong size"
    try:
        is_sound = all(map(Checker(blob).accepts, read_parts(blob, file, bytes_per_s)))
    except StorageError as error:
        return str(error)
    return None if is_sound else "its checksum is wrong"


def _require_room(size_bytes: int, free_bytes: int, left_bytes: int) -> None:
    if free_bytes - size_bytes < left_bytes:
        raise StorageError(
            f"the disk has no room for {size_bytes:,} bytes: {free_bytes:,} are free, "
            f"and snapshots leave {left_bytes:,} for the log"
        )


def _is_named(file: BinaryIO, path: Path) -> bool:
    try:
        return os.path.samestat(os.fstat(file.fileno()), path.stat())
    except FileNotFoundError:
        return False


def _delete(path: Path) -> None:
    """The name goes at once, and the room in steps, unless a reader or a link needs it."""
    try:
        file = path.open("r+b", buffering=0)
    except (FileNotFoundError, PermissionError):
        path.unlink(missing_ok=True)
        return
    with file:
        if os.fstat(file.fileno()).st_nlink == 1 and _lock(file, fcntl.LOCK_EX):
            with suppress(OSError):  # a disk may be too full to rename anything
                path = path.rename(path.with_suffix(_DELETED))
                _free_in_steps(file)
        path.unlink(missing_ok=True)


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
        rest(_REST_PER_FREEING * (time.monotonic() - started))
