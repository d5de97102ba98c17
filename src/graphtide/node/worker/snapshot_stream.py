"""A snapshot on its way from the dataflow's thread, which makes it, to the one that stores it.

If storage is slow, the save takes no further step. But changes to what has been saved cannot be put
off, so if those pile up, the save is given up. The dataflow waits here only if they would otherwise
take more memory than is reserved for them, and then for no longer than `PATIENCE_S`.
"""

import math
import threading
import time
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

from graphtide.graph.checksums import Spoiled
from graphtide.graph.snapshot.pieces import PieceKind, Summary, is_sealed, kind_of, words_of
from graphtide.snapshots.stores.blobs import StorageError

PATIENCE_S = 2.0  # for which a piece may wait in a full queue, since one window may fill that

_LONGEST_BURST_S = 1.0  # of its rate, which a save may make up for at once


class _Queued(NamedTuple):
    piece: memoryview
    changed_bytes: int
    since_s: float


class Outflow:
    """A `Source` of a graph that is at `began` or later. It is paced, but for its changes."""

    def __init__(
        self,
        began: int,
        expected_bytes: int,
        queue_bytes: int,
        bytes_per_s: float = math.inf,
        most_changed_bytes: float = math.inf,
    ) -> None:
        self.began, self.expected_bytes = began, expected_bytes
        self.summary: Summary | None = None  # once all pieces have been put
        self.queued_bytes = self._changed_bytes = 0
        self.cost_s = 0.0  # the time that its steps have taken from the dataflow
        self.bytes_per_s = bytes_per_s  # any thread may change it
        self._queue_bytes = queue_bytes
        self._most_changed_bytes = most_changed_bytes
        self._queue: deque[_Queued] = deque()
        self._has_news = threading.Condition()
        self._ended_because = ""
        self._due_s = time.monotonic()

    @property
    def position(self) -> int:
        assert self.summary is not None
        return self.summary.position

    @property
    def is_closed(self) -> bool:
        return bool(self._ended_because)

    @property
    def wants_a_step(self) -> bool:
        has_room = 2 * self.queued_bytes < self._queue_bytes
        return has_room and not self.is_closed and time.monotonic() >= self._due_s

    def put(self, piece: memoryview) -> None:
        kind, now_s = kind_of(piece), time.monotonic()
        changed_bytes = len(piece) * (kind in (PieceKind.CHANGED_EDGES, PieceKind.CHANGED_FEATURES))
        paced_s = (len(piece) - changed_bytes) / self.bytes_per_s
        self._due_s = max(self._due_s, now_s - _LONGEST_BURST_S) + paced_s
        with self._has_news:
            has_room = self._has_news.wait_for(
                lambda: self._changed_bytes <= self._most_changed_bytes, PATIENCE_S
            )
            if not has_room or (
                self._changed_bytes > self._queue_bytes
                and self._queue[0].since_s < now_s - PATIENCE_S
            ):
                self.close("storage takes it more slowly than the graph changes")
            if self.is_closed:
                return
            if kind is PieceKind.SUMMARY:
                self.summary = Summary.of(words_of(piece))
            self._queue.append(_Queued(piece, changed_bytes, now_s))
            self.queued_bytes += len(piece)
            self._changed_bytes += changed_bytes
            self._has_news.notify()

    def close(self, reason: str = "the save has been given up") -> None:
        """Any thread may call it. Whoever takes the pieces then gets a `StorageError`."""
        with self._has_news:
            self._ended_because = self._ended_because or reason
            self._queue.clear()
            self.queued_bytes = self._changed_bytes = 0
            self._has_news.notify_all()

    def __iter__(self) -> Iterator[memoryview]:
        """Raises `Spoiled` if a piece had changed by the time that the next is asked for."""
        while True:
            yield (piece := self._take())
            if not is_sealed(piece):
                raise Spoiled("a snapshot has changed by itself: this machine's memory has failed")
            if kind_of(piece) is PieceKind.SUMMARY:
                return

    def _take(self) -> memoryview:
        with self._has_news:
            self._has_news.wait_for(lambda: self._queue or self.is_closed)
            if self.is_closed:
                raise StorageError(self._ended_because)
            piece, changed_bytes, _ = self._queue.popleft()
            self.queued_bytes -= len(piece)
            self._changed_bytes -= changed_bytes
            self._has_news.notify()
            return piece
