"""A snapshot's bytes as they are saved and as they are read, in bounded memory."""

import os
import threading
import weakref
from collections import OrderedDict
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from functools import partial
from pathlib import Path
from typing import Protocol

import numpy as np

from graphtide.graph.snapshot.snapshot import Snapshot
from graphtide.snapshots.stores.blobs import Blob, StorageError
from graphtide.snapshots.stores.parts import CHECK_BYTES, CONTENT_BYTES, PART_BYTES, count_parts
from graphtide.snapshots.stores.retries import in_thread

_PARTS_AHEAD = 12
_PARTS_KEPT = 24  # those ahead included
FETCHED_AT_ONCE_BYTES = _PARTS_AHEAD * PART_BYTES - 1  # a blob up to this size is read only once


class SnapshotSource(Protocol):
    """A snapshot that is being made."""

    @property
    def began(self) -> int: ...

    @property
    def position(self) -> int:
        """At least `began`. It is known once all the pieces have been taken."""

    @property
    def expected_bytes(self) -> int: ...

    def __iter__(self) -> Iterator[memoryview]:
        """The pieces. They are taken once, in a thread, so this may block. It may raise too."""


class Stored:
    """An image as a `SnapshotSource`."""

    def __init__(self, image: Snapshot) -> None:
        self.began = self.position = image.position
        self.expected_bytes, self._image = image.content.size_bytes, image

    def __iter__(self) -> Iterator[memoryview]:
        return self._image.pieces()


class InFile:
    """A `Content` that outlives its file's name. Unlike a mapping, it keeps nothing resident."""

    def __init__(self, path: Path) -> None:
        self.size_bytes, self._descriptor = path.stat().st_size, os.open(path, os.O_RDONLY)
        weakref.finalize(self, os.close, self._descriptor)

    def read(self, offset: int, count: int) -> memoryview:
        buffer, filled = np.empty(count, np.uint8).data, 0
        while more := os.preadv(self._descriptor, [buffer[filled:]], offset + filled):
            filled += more
        return buffer[:filled]

    def drop_cache(self) -> None:
        """It has none."""


class InParts:
    """A `Content` that fetches parts ahead of its readers, and keeps the latest few."""

    def __init__(
        self, blob: Blob, fetch: Callable[[int], memoryview], on_drop: Callable[[], None]
    ) -> None:
        self._count = count_parts(blob)
        self.size_bytes = blob.size_bytes - self._count * CHECK_BYTES
        self._fetch = fetch
        self._most_kept_whole = _PARTS_AHEAD  # parts. So small a blob may no longer be in storage
        self._lock = threading.Lock()
        self._parts = OrderedDict[int, Future[memoryview]]()  # the most recently used last
        self._release = weakref.finalize(self, on_drop)
        self._release.atexit = False

    def keep_between_passes(self) -> None:
        """If one pass would hold all the parts anyway, fetch them only once."""
        self._most_kept_whole = _PARTS_KEPT

    def await_first_parts(self) -> None:
        """Raises `StorageError` if they cannot be had. If they are all, nothing more is needed."""
        for index in range(min(self._count, _PARTS_AHEAD)):
            self._part(index)
        if self._count <= _PARTS_AHEAD:
            self._release()

    def read(self, offset: int, count: int) -> memoryview:
        end, views = min(offset + count, self.size_bytes), []
        while offset < end:
            index, within = divmod(offset, CONTENT_BYTES)
            views.append(self._part(index)[within : min(within + end - offset, CONTENT_BYTES)])
            offset += len(views[-1])
        if len(views) == 1:
            return views[0]
        return np.concatenate([np.empty(0, np.uint8), *map(np.asarray, views)]).data

    def drop_cache(self) -> None:
        if self._count > self._most_kept_whole:
            with self._lock:
                self._parts.clear()

    def _part(self, index: int) -> memoryview:
        with self._lock:
            for wanted in range(index, min(index + _PARTS_AHEAD, self._count)):
                if wanted not in self._parts:
                    self._parts[wanted] = in_thread(partial(self._fetch, wanted))
                self._parts.move_to_end(wanted)
            while len(self._parts) > _PARTS_KEPT:
                self._parts.popitem(last=False)
            part = self._parts[index]
        try:
            return part.result()
        except StorageError:
            self._release()  # the error refers to this content, so it may not be dropped for long
            raise
