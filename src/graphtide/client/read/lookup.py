"""What a route is given to fetch: distinct ids, grouped by range, and room for their rows."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from graphtide.client.read.slices import Slices, slices_for
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.conventions import Conventions
from graphtide.protocol.partition import Partitioner
from graphtide.protocol.properties import cached_property
from graphtide.protocol.schema import KeepRule

MISSING = -1  # the position of a row that has not come


class ReplicaSet(NamedTuple):
    """Replicas of one size and model, any of which may give any row of a response."""

    replicas: tuple[int, ...]
    workers: int  # in each
    model: str
    width: int
    partitioner: Partitioner
    type_widths: tuple[int, ...] = ()  # as in `Replica`
    keep: tuple[KeepRule, ...] = ()  # likewise
    conventions: Conventions = ()  # all that their layout has, its digests included
    is_sliced: bool = True  # or else a partition's ids go to one replica, in one message

    @property
    def slices(self) -> Slices:
        return slices_for(self.workers, len(self.replicas), self.is_sliced)


class RowLookup:
    """A route fills in the rows, and calls `on_progress` whenever they are worth a look."""

    def __init__(
        self,
        wanted: Int64s,
        at_least: int,
        deadline: float,
        replica_set: ReplicaSet,
        on_progress: Callable[[], None],
    ) -> None:
        """`wanted` is int64 [1 or more], or rows of ids that are text. It may have repeats."""
        # `bounds` has where each range begins in `ids`, and then their end.
        # `rows` says where each of `wanted` is in `ids`.
        self.ids, self.bounds, self.rows = _distinct(wanted, replica_set)
        self._slices = replica_set.slices
        self.at_least = at_least
        self.deadline = deadline  # by `time.monotonic`: after it nobody wants the rows
        self.eager = False  # for the rows of whichever replica is ahead
        self.on_progress = on_progress
        self.embeddings = np.empty((len(self.ids), replica_set.width), np.float32)
        self.positions = np.full(len(self.ids), MISSING, np.int64)
        self.clocks = np.empty(len(self.ids), np.int64)  # the log's, in ms
        self.marks = np.zeros(len(self.ids), np.uint8)  # `STALE`, `UNPROVEN`, both or neither

    @cached_property
    def ranges(self) -> Int64s:
        """That of each of `ids`. They rise."""
        return np.arange(self._slices.ranges).repeat(np.diff(self.bounds))

    @cached_property
    def owners(self) -> Int64s:
        """The partition of each of `ids`."""
        return self.ranges // self._slices.ranges_in_partition

    def close(self) -> None:
        """Tell of no more progress. This breaks a cycle, so the rows are freed at once."""
        self.on_progress = lambda: None


@dataclass(slots=True)
class LookupCounters:
    """What a client or a relay was asked for, and what it asked of others."""

    reads: int = 0
    ids: int = 0
    distinct_ids: int = 0  # once reads that left together were merged
    messages: int = 0  # reads sent to workers or to relays
    retries: int = 0  # times that relays were asked again for rows that had not come
    refused_reads: int = 0  # by a client, since a server was overloaded

    def add(self, reads: int, lookup: RowLookup) -> None:
        """Count so many reads, which were merged into the lookup."""
        self.reads += reads
        self.ids += len(lookup.rows)
        self.distinct_ids += len(lookup.ids)


def _distinct(ids: Int64s, replica_set: ReplicaSet) -> tuple[Int64s, list[int], Int64s]:
    """Each id once, in order of range; the ranges' bounds; and where each of `ids` has gone.

    Sorting is far quicker than `argsort`, so an id's place rides in the low half of its key. Where
    two ids share the high half, a repeat may be left in, which only costs a row.
    """
    keys = replica_set.partitioner.scramble(ids)
    keys.view(np.uint32)[::2] = np.arange(len(ids), dtype=np.uint32)
    keys.sort()
    order = keys.view(np.uint32)[::2].astype(np.int64)
    ordered = ids.take(order, axis=0)
    is_first = np.empty(len(ids) + 1, np.bool_)  # the last stands for the end
    is_first[0] = is_first[-1] = True
    if ids.ndim == 1:
        np.not_equal(ordered[1:], ordered[:-1], out=is_first[1:-1])
    else:
        is_first[1:-1] = False
        is_first[1 + np.flatnonzero(ordered[1:] != ordered[:-1]) // ids.shape[1]] = True
    places = is_first.astype(np.int64)  # NumPy adds up booleans far more slowly
    places[0] = 0
    np.add.accumulate(places, out=places)
    rows = np.empty(len(ids), np.int64)
    rows[order] = places[:-1]
    distinct = ordered.compress(is_first[:-1], axis=0)
    starts = places.take(keys.searchsorted(replica_set.slices.starts)).tolist()
    return distinct, [*starts, len(distinct)], rows
