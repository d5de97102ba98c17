"""A worker's embeddings at one position, in a file without a name, which no crash leaves behind."""

import bisect
import errno
import os
import shutil
import tempfile
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np

from graphtide.graph.names import NameTable
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.schema import Schema
from graphtide.protocol.text_ids import MOST_WORDS, NO_WORDS, word_counts

_WRITERS = 3
_SLICES_IN_FLIGHT = 8  # beyond which the next one waits
_ID_BYTES = 8


class DumpFile:
    """A dump's sink. It holds each slice as its ids, its rows and any words of text ids.

    All may raise `OSError`.
    """

    def __init__(self, folder: str | None, width: int, names: NameTable | None = None) -> None:
        self._names = names or NameTable(Schema(0))
        self._row_bytes = 4 * width
        self._folder = Path(folder or tempfile.gettempdir())
        self._folder.mkdir(parents=True, exist_ok=True)
        self._file = tempfile.TemporaryFile(buffering=0, dir=self._folder)  # noqa: SIM115 - `close`
        self._starts = [0]  # the first row of each slice
        self._offsets = [0]  # and its first byte
        self._writers = ThreadPoolExecutor(_WRITERS, "dump")
        self._writes: deque[Future[None]] = deque()
        self._failure: OSError | None = None

    def __len__(self) -> int:
        return self._starts[-1]

    def __call__(self, ids: Int64s, rows: Float32s) -> None:
        """This may be in the middle of a window, so only `finish` raises."""
        ids, words = self._names.named(ids) if self._names.schema.text_types else (ids, NO_WORDS)
        self._writes.append(self._writers.submit(self._write, self._offsets[-1], ids, rows, words))
        self._offsets.append(self._offsets[-1] + ids.nbytes + rows.nbytes + words.nbytes)
        self._starts.append(len(self) + len(ids))
        if len(self._writes) > _SLICES_IN_FLIGHT:
            self._writes.popleft().result()

    def require_room(self, rows: int) -> None:
        needed, free = rows * (_ID_BYTES + self._row_bytes), shutil.disk_usage(self._folder).free
        needed += self._names.size_bytes
        if 2 * needed > free:  # the log may share the disk
            sizes = f"{needed >> 20:,} MiB, which is over half of the {free >> 20:,} MiB free"
            raise OSError(errno.ENOSPC, f"its copy takes {sizes} in {self._folder}")

    def is_ready_within(self, timeout_s: float, *, to_finish: bool) -> bool:
        """Wait for the disk, but only so long. Says whether the next slice, or `finish`, won't."""
        writes = list(self._writes)[: None if to_finish else -_SLICES_IN_FLIGHT // 2]
        return not wait(writes, max(0.0, timeout_s)).not_done

    def finish(self) -> None:
        """Wait until all is written."""
        for write in self._writes:
            write.result()
        self._writers.shutdown()
        if self._failure:
            raise self._failure

    def read(self, first_row: int, most_bytes: int) -> tuple[bytes, bytes, bytes]:
        """Some ids from that row on, unless there are none, their rows, and their words."""
        if first_row >= len(self):
            return b"", b"", b""
        both_bytes, after = _ID_BYTES + self._row_bytes, bisect.bisect(self._starts, first_row)
        start, stop = self._starts[after - 1 : after + 1]
        most = most_bytes // (both_bytes + 8 * MOST_WORDS * bool(self._names.schema.text_types))
        count, skipped = min(stop - first_row, most), first_row - start
        ids_at, descriptor, words = self._offsets[after - 1], self._file.fileno(), b""
        if self._names.schema.text_types:
            so_far = np.frombuffer(
                os.pread(descriptor, (skipped + count) * _ID_BYTES, ids_at), "i8"
            )
            counts = word_counts(so_far, self._names.schema)
            before, own = int(counts[:skipped].sum()), int(counts[skipped:].sum())
            words = os.pread(descriptor, 8 * own, ids_at + (stop - start) * both_bytes + 8 * before)
        rows_at = ids_at + (stop - start) * _ID_BYTES + skipped * self._row_bytes
        ids = os.pread(descriptor, count * _ID_BYTES, ids_at + skipped * _ID_BYTES)
        return ids, os.pread(descriptor, count * self._row_bytes, rows_at), words

    def close(self) -> None:
        """Freeing a large file takes seconds."""
        self._writers.shutdown(cancel_futures=True)
        self._file.close()

    def _write(self, at: int, *arrays: Int64s | Float32s) -> None:
        try:
            for array in filter(np.size, arrays):
                left = np.ascontiguousarray(array).data.cast("B")
                while left:
                    written = os.pwrite(self._file.fileno(), left, at)
                    left, at = left[written:], at + written
        except OSError as error:
            self._failure = error
