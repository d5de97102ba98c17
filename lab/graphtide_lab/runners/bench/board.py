"""The little that the load's processes share while they run. Nothing is judged from it."""

import asyncio
import time
from collections.abc import Callable
from functools import cached_property
from multiprocessing.sharedctypes import RawArray
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.protocol.arrays import Int32s

_RECENT_BATCHES = 16  # of each writer
_PARTIES = 64  # of each batch
_POSITIONS = 1 << 14


class Progress(NamedTuple):
    """Totals so far, for someone watching."""

    seconds: float
    updates: int
    ids_read: int
    position: int
    lag_s: float  # the age of the oldest saved batch that reads do not show yet


class Board:
    """Memory shared by these writers and readers. Each cell has one process that writes it."""

    def __init__(self, writers: range, readers: range) -> None:
        self._writers, self._readers = writers, readers
        self._layout = np.dtype(
            [
                ("start", np.float64),
                ("is_cut_short", np.int64),
                ("visible", np.int64),
                ("updates", np.int64, (len(writers),)),
                ("ids_read", np.int64, (len(readers),)),
                ("positions", np.int64, (_POSITIONS,)),
                ("due", np.float64, (_POSITIONS,)),
                ("parties", np.int32, (len(writers), _RECENT_BATCHES, _PARTIES)),
            ]
        )
        self._memory = RawArray("B", self._layout.itemsize)

    def start_in(self, seconds: float) -> None:
        self._field("start")[...] = time.monotonic() + seconds

    def cut_short(self) -> None:
        """Have the clients send no more. They still follow what they have sent to its outcome."""
        self._field("is_cut_short")[...] = True

    def is_cut_short(self) -> bool:
        return bool(self._field("is_cut_short"))

    def clock(self) -> "Clock":
        """The run's clock, once its start has been set."""
        return Clock(float(self._field("start")))

    def note_saved(self, writer: int, position: int, due: float, updates: int) -> None:
        self._field("updates")[self._writers.index(writer)] += updates
        self._field("due")[position % _POSITIONS] = due
        self._field("positions")[position % _POSITIONS] = position

    def note_parties(self, writer: int, batch: int, src: Int32s, dst: Int32s) -> None:
        """Offer the ends of a few of a batch's updates to the fraud checks."""
        parties = self._field("parties")[self._writers.index(writer), batch % _RECENT_BATCHES]
        count = min(len(src), _PARTIES // 2)
        parties[0 : 2 * count : 2], parties[1 : 2 * count : 2] = src[:count], dst[:count]

    def recent_parties(self) -> Int32s:
        """Or number 0, until there are any. Cells that were never written hold 0 too."""
        parties = self._field("parties").ravel()
        return np.asarray(parties[parties > 0] if parties.any() else parties[:1])

    def read_counter(self, reader: int) -> Callable[[int, int], None]:
        """For that reader to call with the size of each answer, and its position."""
        counts, own = self._field("ids_read").data.cast("B").cast("q"), self._readers.index(reader)

        def count(ids: int, _: int) -> None:
            counts[own] += ids

        return count

    def note_visible(self, position: int) -> None:
        self._field("visible")[...] = position

    def progress(self) -> Progress:
        now, visible = self.clock().now(), int(self._field("visible"))
        unseen = self._field("due")[self._field("positions") > visible]
        updates, ids_read = int(self._field("updates").sum()), int(self._field("ids_read").sum())
        return Progress(now, updates, ids_read, visible, now - float(unseen.min(initial=now)))

    def _field(self, name: str) -> NDArray[Any]:
        return self._cells[name]

    @cached_property
    def _cells(self) -> dict[str, NDArray[Any]]:
        """Made on first use, which must come after the board has been handed to other processes."""
        cells = np.frombuffer(self._memory, self._layout).reshape(())
        return {name: cells[name] for name in self._layout.names or ()}


class Clock(NamedTuple):
    """Seconds since the start of the load."""

    start: float

    def now(self) -> float:
        return time.monotonic() - self.start

    async def reach(self, moment: float) -> None:
        """Return at `moment`, and never before. If that is past, other tasks still get a turn."""
        await asyncio.sleep(max(0.0, moment - self.now()))
        while (left := moment - self.now()) > 0:  # noqa: ASYNC110  (the loop rounds to 1 ms)
            await asyncio.sleep(max(left, 0.001))
