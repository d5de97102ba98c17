"""What a worker has of a snapshot on its own machine, so that it restarts without the network.

If the node's store has a copy, the worker reads that file. If no store on its machine has, a worker
that holds the whole graph keeps a cache: one file, which it fills as parts pass through. Each part
is checked whenever it is read, and fetched if it is not sound. So a file that is old, torn,
unfinished or another cluster's costs only time, and nothing has to record what the cache holds.
The cache never counts as one of the snapshot's copies.
"""

import logging
import os
import shutil
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, NamedTuple

from graphtide.snapshots.stores.blobs import Blob
from graphtide.snapshots.stores.folder import open_copy
from graphtide.snapshots.stores.intake import drop_from_cache, read_sound_part, write_at
from graphtide.snapshots.stores.parts import PART_BYTES, span_of

_RESTORING = "restoring"  # an empty file
_LEFT_FREE_BYTES = 1 << 30  # besides the room for a copy that counts

logger = logging.getLogger(__name__)


class LocalCopy:
    """A file that may have some of a blob's parts, or no file. A disk's failure never raises."""

    def __init__(self, blob: Blob, file: BinaryIO | None = None, cache: Path | None = None) -> None:
        self._cache = cache  # the file's path, for as long as parts are kept there
        self._blob = blob
        self._file = file

    def __del__(self) -> None:
        """Only now can no thread be using its descriptor."""
        if self._file:
            self._file.close()

    @property
    def is_cache(self) -> bool:
        return self._cache is not None

    def read(self, fetch: Callable[[int], memoryview], index: int) -> memoryview:
        """A sound part, from the file or else from `fetch`."""
        if self._file:
            size_bytes = len(span_of(self._blob, index))
            try:
                if part := read_sound_part(self._blob, self._file, index, size_bytes):
                    return part
            except OSError as error:
                logger.warning("cannot read %s from this disk: %s", self._blob.name, error)
        return self._keep(index, fetch(index))

    def keeping(self, parts: Iterable[memoryview]) -> Iterator[memoryview]:
        """The same parts, each once it is in the cache."""
        return (self._keep(index, part) for index, part in enumerate(parts))

    def _keep(self, index: int, part: memoryview) -> memoryview:
        if self._file and (path := self._cache):
            offset = index * PART_BYTES
            try:
                write_at(self._file, offset, part)
                os.fdatasync(self._file.fileno())  # or dirty pages would pile up in its cgroup
                drop_from_cache(self._file, range(offset, offset + len(part)))
            except OSError as error:
                self._cache = None
                _give_up(path, error)
        return part


class OwnDisk(NamedTuple):
    """Where a worker runs. By default, somewhere with no disk to use. Methods block."""

    node: str = ""
    host: str = ""
    store: Path | None = None  # the folder of the node's store
    cache: Path | None = None

    def find(self, blob: Blob, may_cache: bool) -> LocalCopy:
        """The store's copy, or else the cache."""
        if self.store:
            with suppress(OSError):
                return LocalCopy(blob, open_copy(self.store, blob))
        return self.open_cache(blob, blob.size_bytes) if may_cache else LocalCopy(blob)

    def open_cache(self, blob: Blob, size_bytes: int) -> LocalCopy:
        """One is begun only if it leaves room for a copy that counts, and for the log."""
        if self.cache is None:
            return LocalCopy(blob)
        path = self.cache / blob.begun.name
        try:
            self.cache.mkdir(mode=0o700, parents=True, exist_ok=True)
            free_bytes = shutil.disk_usage(self.cache).free
            if path.exists() or free_bytes >= 2 * size_bytes + _LEFT_FREE_BYTES:
                descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
                local = LocalCopy(blob, os.fdopen(descriptor, "r+b", buffering=0), path)
                # So that other workers on this disk see how much room is left.
                os.posix_fallocate(descriptor, 0, max(1, size_bytes))
                return local
        except OSError as error:
            _give_up(path, error)
        return LocalCopy(blob)

    def has_cache_of(self, blob: Blob) -> bool:
        """Whether one was begun, and has been neither given up nor deleted."""
        with suppress(OSError):
            return self.cache is not None and (self.cache / blob.begun.name).exists()
        return False

    def begin_restoring(self) -> bool:
        """Whether this could be noted, and the last restore that was noted has ended."""
        if self.cache is None:
            return False
        try:
            self.cache.mkdir(mode=0o700, parents=True, exist_ok=True)
            (self.cache / _RESTORING).touch(0o600, exist_ok=False)
        except OSError:
            return False
        return True

    def end_restoring(self) -> None:
        if self.cache:
            with suppress(OSError):  # the next restore then only takes longer
                (self.cache / _RESTORING).unlink()

    def keep_only(self, is_wanted: Callable[[Blob], bool]) -> None:
        """Delete the rest of the cache. It may hold what has since been removed from the graph."""
        for path in self.cache.glob("p*") if self.cache else ():
            try:
                if (blob := Blob.parse(path.name)) and not is_wanted(blob):
                    path.unlink(missing_ok=True)
            except OSError as error:
                logger.warning("cannot delete %s: %s", path, error)


NO_DISK = OwnDisk()


def _give_up(cache: Path, error: OSError) -> None:
    """Without its file, it is begun again later."""
    logger.warning("cannot keep %s on this disk: %s", cache.name, error)
    with suppress(OSError):
        cache.unlink()
