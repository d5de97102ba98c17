"""The record batches that shards have stored, and that no cut has named yet. No I/O."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from graphtide.log.messages import Location

STORED_LIFE_S = 15.0  # after which an uncommitted record batch may be trimmed


@dataclass(slots=True)
class UncommittedRecord:
    """A record batch, and what the sequencer has noted of its batches."""

    location: Location
    stored_s: float
    additions: Sequence[int]  # by slot
    giants: Mapping[int, bytes]  # by the slot of each giant batch, its `AnnouncedBatch.early_rows`
    latest_times: Mapping[int, int]  # of the edges that are added, by each slot that has times


class ShardBacklog:
    """The record batches of one shard that may yet be committed."""

    def __init__(self, trim_offset: int) -> None:
        self.announced_s = -math.inf  # when it last did, in this term
        self._next_offset = trim_offset
        self._record_batches: dict[int, UncommittedRecord] = {}  # by offset, in rising order

    def add(self, stored: UncommittedRecord) -> None:
        if (offset := stored.location.offset) >= self._next_offset:
            self._record_batches[offset] = stored
            self._next_offset, self.announced_s = offset + 1, stored.stored_s

    def expect_none_before(self, offset: int) -> None:
        self._next_offset = max(self._next_offset, offset)

    def may_yet_come(self, location: Location) -> bool:
        return location.offset >= self._next_offset

    def find(self, location: Location) -> UncommittedRecord | None:
        known = self._record_batches.get(location.offset)
        return known if known and known.location == location else None

    def take(self, location: Location) -> None:
        del self._record_batches[location.offset]

    def trim_offset(self, now_s: float) -> int:
        """Give up on old record batches, and return the lowest offset that `find` may know."""
        while self._record_batches:
            offset, oldest = next(iter(self._record_batches.items()))
            if now_s - oldest.stored_s < STORED_LIFE_S:
                return offset
            del self._record_batches[offset]
        return self._next_offset
