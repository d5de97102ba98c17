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
        return bool(self._views["is_cut_short"][0])

    def clock(self) -> "Clock":
        """The run's clock, once its start has been set."""
        return Clock(float(self._field("start")))

    def note_saved(self, writer: int, position: int, due: float, updates: int) -> None:
        cells, place = self._views, position % _POSITIONS
        cells["updates"][writer - self._writers.start] += updates
        cells["due"][place], cells["positions"][place] = due, position

    def note_parties(self, writer: int, batch: int, src: Int32s, dst: Int32s) -> None:
        """Offer the ends of a few of a batch's updates to the fraud checks."""
        ends = src[: _PARTIES // 2].tobytes() + dst[: _PARTIES // 2].tobytes()
        row = (writer - self._writers.start) * _RECENT_BATCHES + batch % _RECENT_BATCHES
        self._views["parties"][4 * _PARTIES * row : 4 * _PARTIES * row + len(ends)] = ends

    def recent_parties(self) -> Int32s:
        """Or number 0, until there are any. Cells that were never written hold 0 too."""
        parties = self._field("parties").ravel()
        return np.asarray(parties[parties > 0] if parties.any() else parties[:1])

    def read_counter(self, reader: int) -> Callable[[int, int], None]:
        """For that reader to call with the size of each answer, and its position."""
        counts, own = self._views["ids_read"], self._readers.index(reader)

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

    @cached_property
    def _views(self) -> "dict[str, memoryview[Any]]":
        """The same cells, for one at a time."""
        views = {name: cells.reshape(-1).data for name, cells in self._cells.items()}
        return views | {"parties": views["parties"].cast("B")}


class Clock(NamedTuple):
    """Seconds since the start of the load."""

    start: float

    def now(self) -> float:
        return time.monotonic() - self.start

    async def reach(self, moment: float, least_s: float = 0.0) -> None:
        """Return at `moment`, and never before. If that is past, other tasks still get a turn.

        Otherwise it sleeps for at least `least_s`. The loop's clock has steps of 1 ms.
        """
        left_s = moment - self.now()
        await asyncio.sleep(max(left_s, least_s, 0.001) if left_s > 0 else 0)
        while (left_s := moment - self.now()) > 0:  # noqa: ASYNC110
            await asyncio.sleep(max(left_s, 0.001))
