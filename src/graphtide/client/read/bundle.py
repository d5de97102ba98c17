"""Concurrent reads taken together: merged into one lookup, and put back in order.

A bundle asks for each vertex once, however many of its reads want it. Each read ends as soon as
its own rows have come, so a partition that is held up does not delay those that do not need it.
"""

import asyncio
import time
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.client.read.lookup import MISSING, ReplicaSet, RowLookup
from graphtide.client.read.relayed import RelayedRoute
from graphtide.protocol.arrays import Bools, Float32s, Int64s
from graphtide.protocol.errors import Unavailable
from graphtide.protocol.reads import STALE, UNPROVEN
from graphtide.protocol.text_ids import joined_rows

TIME = np.dtype("datetime64[ms]")


class ReadResult(NamedTuple):
    """What a read returns: one row for each of its n ids, in the same order.

    embeddings   float32 [n, width]
    positions    int64 [n]: each row is exact for the batches up to its position
    stale        bool [n]: the row may lack a batch acknowledged over 2 s before the read began
    model        the name of the one model that all the rows came from
    clocks       datetime64[ms] [n]: the clock at each row's position; NaT without `keep`
    source_lag   seconds: the log has all that the followed sources had so long ago; 0 without any
    """

    embeddings: Float32s
    positions: Int64s
    stale: Bools
    model: str
    clocks: NDArray[np.datetime64] = np.zeros(0, TIME)
    source_lag: float = 0.0


def result_at(
    embeddings: Float32s, position: int, clock: int, model: str, *, is_stale: bool = False
) -> ReadResult:
    """For rows that are all at one position."""
    count = len(embeddings)
    positions, clocks = np.array([[position], [clock]]).repeat(count, axis=1)
    return ReadResult(embeddings, positions, np.full(count, is_stale), model, clocks.view(TIME))


def put_rows(result: ReadResult, rows: slice | Bools, new: ReadResult) -> None:
    """Overwrite some of a result's rows."""
    result.embeddings[rows], result.positions[rows] = new.embeddings, new.positions
    result.stale[rows], result.clocks[rows] = new.stale, new.clocks


class Read(asyncio.Future[ReadResult]):
    """One caller's request, and its result. Make it with `begin_read`."""

    __slots__ = ("began_s", "bundle", "deadline", "ids", "start")

    ids: Int64s  # [1 or more]
    began_s: float  # by `time.monotonic`
    deadline: float  # likewise
    bundle: "Bundle | None"  # while it waits in one
    start: int  # of its ids, among those of that bundle's reads

    def cancel(self, msg: object = None) -> bool:
        """Or it would take room until its deadline. A callback would cost every read a turn."""
        if self.bundle and not self.done():
            self.get_loop().call_soon(self.bundle.forget, self)  # before its caller wakes
        return super().cancel(msg)


def begin_read(ids: Int64s, began_s: float, deadline: float) -> Read:
    read = Read()
    read.ids, read.began_s, read.deadline, read.bundle = ids, began_s, deadline, None
    return read


class Bundle:
    """Reads with the same `at_least`. Its maker begins its lookup on the route, and it ends it."""

    def __init__(
        self,
        reads: list[Read],
        at_least: int,
        replica_set: ReplicaSet,
        route: RelayedRoute,
        on_unproven: Callable[[Read, ReadResult, Bools], None],
        on_end: Callable[["Bundle"], None],
    ) -> None:
        start = 0
        for read in reads:
            read.bundle, read.start = self, start
            start += len(read.ids)
        self.awaited_ids = start  # of the reads that have not ended
        self._reads = dict.fromkeys(reads)  # those
        deadlines, wanted = [read.deadline for read in reads], [read.ids for read in reads]
        asked = joined_rows(wanted), at_least, max(deadlines)
        self.lookup = RowLookup(*asked, replica_set, self._progress)
        self._model = replica_set.model
        self._route = route
        self._on_unproven = on_unproven
        self._on_end = on_end
        self._timer = self._expire_at(min(deadlines))

    def fail(self, error: Callable[[], Exception]) -> None:
        """End every read that remains with such an error."""
        for read in self._take_out(list(self._reads)):
            fail(read, error())
        self._end()

    def forget(self, read: Read) -> None:
        """Its caller was cancelled."""
        if read in self._reads and self._take_out([read]) and not self._reads:
            self._end()

    def _take_out(self, reads: list[Read]) -> list[Read]:
        if len(reads) == len(self._reads):
            self._reads, self.awaited_ids = {}, 0
            return reads
        for read in reads:
            del self._reads[read]
            self.awaited_ids -= len(read.ids)
        return reads

    def _progress(self) -> None:
        self._end_answered_reads()
        if not self._reads:
            self._end()

    def _end_answered_reads(self) -> None:
        lookup, model = self.lookup, self._model
        rows, take_rows = lookup.rows, lookup.embeddings.take
        positions = lookup.positions.take(rows)
        is_whole = positions.item(positions.argmin()) != MISSING
        if not (answered := list(self._reads) if is_whole else self._answered_reads(positions)):
            return
        # The reads get views of these narrow columns, and embeddings of their own.
        marks, clocks = lookup.marks.take(rows), lookup.clocks.take(rows).view(TIME)
        stale, may_be_unproven = (marks & STALE).view(np.bool_), marks[marks.argmax()] >= UNPROVEN
        for read in self._take_out(answered):
            own, read.bundle = slice(read.start, read.start + len(read.ids)), None
            if not read.done():  # or else its caller was cancelled
                columns = (
                    take_rows(rows[own], 0),
                    positions[own],
                    stale[own],
                    model,
                    clocks[own],
                    0.0,
                )
                result = tuple.__new__(ReadResult, columns)
                if may_be_unproven and (is_unproven := marks[own] == UNPROVEN).any():
                    self._on_unproven(read, result, is_unproven)
                else:
                    read.set_result(result)

    def _answered_reads(self, positions: Int64s) -> list[Read]:
        if len(gaps := np.flatnonzero(positions == MISSING)) == len(positions):
            return []
        spans = [(read.start, read.start + len(read.ids)) for read in self._reads]
        found = zip(self._reads, gaps.searchsorted(spans).tolist(), strict=True)
        return [read for read, (gaps_before, gaps_by_end) in found if gaps_before == gaps_by_end]

    def _expire_at(self, deadline: float) -> asyncio.TimerHandle:
        return asyncio.get_running_loop().call_later(
            deadline - time.monotonic(), self._expire, deadline
        )

    def _expire(self, deadline: float) -> None:
        self._end_answered_reads()
        for read in self._take_out([read for read in self._reads if read.deadline <= deadline]):
            rows = self.lookup.rows[read.start : read.start + len(read.ids)]
            why = self._route.explain(self.lookup, rows[self.lookup.positions[rows].argmin()])
            fail(read, Unavailable(f"the read timed out waiting for {why}"))
        if self._reads:
            self._timer = self._expire_at(min([read.deadline for read in self._reads]))
        else:
            self._end()

    def _end(self) -> None:
        self._timer.cancel()
        self._route.end(self.lookup)
        self.lookup.close()
        self._on_end(self)


def fail(read: Read, error: Exception) -> None:
    """End a read with an error, unless its caller was cancelled."""
    read.bundle = None
    if not read.done():
        read.set_exception(error)
