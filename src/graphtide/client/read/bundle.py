"""Concurrent reads taken together: merged into one lookup, and put back in order.

A bundle asks for each vertex once, however many of its reads want it. Each read ends as soon as
its own rows have come, so a partition that is held up does not delay those that do not need it.
"""

import asyncio
import time
from collections.abc import Callable
from itertools import accumulate
from typing import NamedTuple

import msgspec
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


class Read(msgspec.Struct, eq=False):
    """One caller's request."""

    ids: Int64s  # [1 or more]
    began_s: float  # by `time.monotonic`
    deadline: float  # likewise
    result: asyncio.Future[ReadResult]
    bundle: "Bundle | None" = None  # once it has left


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
        wanted = joined_rows([read.ids for read in reads])
        deadline = max([read.deadline for read in reads])
        self.lookup = RowLookup(wanted, at_least, deadline, replica_set, self._progress)
        self._model = replica_set.model
        self._route = route
        self._on_unproven = on_unproven
        self._on_end = on_end
        starts = accumulate([len(read.ids) for read in reads], initial=0)
        # Those that have not ended, with where their ids begin in `wanted`.
        self._reads = dict(zip(reads, starts, strict=False))
        self._timer = self._next_expiry()
        for read in reads:
            read.bundle = self

    def fail(self, error: Callable[[], Exception]) -> None:
        """End every read that remains with such an error."""
        for read in self._reads:
            fail(read, error())
        self._reads.clear()
        self._end()

    def forget(self, read: Read) -> None:
        """Or a read that was cancelled as it waited would take room until its deadline."""
        if self._reads.pop(read, None) is not None and not self._reads:
            self._end()

    def _progress(self) -> None:
        self._end_answered_reads()
        if not self._reads:
            self._end()

    def _end_answered_reads(self) -> None:
        lookup = self.lookup
        rows, take_rows, model = lookup.rows, lookup.embeddings.take, self._model
        # The reads get views of these narrow columns, and embeddings of their own.
        positions, marks = lookup.positions.take(rows), lookup.marks.take(rows)
        stale, may_be_unproven = (marks & STALE).view(np.bool_), marks.max() >= UNPROVEN
        clocks = lookup.clocks.take(rows).view(TIME)
        is_whole = positions.min() != MISSING
        for read in list(self._reads) if is_whole else self._answered_reads(positions):
            own = slice(start := self._reads.pop(read), start + len(read.ids))
            if not read.result.done():  # or else its caller was cancelled
                columns = take_rows(rows[own], 0), positions[own], stale[own], model, clocks[own]
                result = tuple.__new__(ReadResult, (*columns, 0.0))
                if may_be_unproven and (is_unproven := marks[own] == UNPROVEN).any():
                    self._on_unproven(read, result, is_unproven)
                else:
                    read.result.set_result(result)

    def _answered_reads(self, positions: Int64s) -> list[Read]:
        gaps = np.flatnonzero(positions == MISSING)
        spans = [(start, start + len(read.ids)) for read, start in self._reads.items()]
        found = zip(self._reads, gaps.searchsorted(spans).tolist(), strict=True)
        return [read for read, (gaps_before, gaps_by_end) in found if gaps_before == gaps_by_end]

    def _rows(self, read: Read) -> Int64s:
        start = self._reads[read]
        return self.lookup.rows[start : start + len(read.ids)]

    def _next_expiry(self) -> asyncio.TimerHandle:
        deadline = min([read.deadline for read in self._reads])
        return asyncio.get_running_loop().call_later(
            deadline - time.monotonic(), self._expire, deadline
        )

    def _expire(self, deadline: float) -> None:
        self._end_answered_reads()
        for read in list(self._reads):
            if read.deadline <= deadline:
                rows = self._rows(read)
                why = self._route.explain(self.lookup, rows[self.lookup.positions[rows].argmin()])
                fail(read, Unavailable(f"the read timed out waiting for {why}"))
                del self._reads[read]
        if self._reads:
            self._timer = self._next_expiry()
        else:
            self._end()

    def _end(self) -> None:
        self._timer.cancel()
        self._route.end(self.lookup)
        self.lookup.close()
        self._on_end(self)


def fail(read: Read, error: Exception) -> None:
    """End a read with an error, unless its caller was cancelled."""
    if not read.result.done():
        read.result.set_exception(error)
