"""Searching a partition for a change that is older than the recent ones. No I/O.

Where a database's places have no order, nothing else tells a repeat from a shard that lags. No
change is published before it is made, so the search goes back only to the change's own time.
"""

from array import array
from bisect import bisect_left
from enum import IntEnum
from typing import NamedTuple

from graphtide.connectors.kafka import recent_changes
from graphtide.connectors.kafka.envelopes import Change
from graphtide.connectors.kafka.recent_changes import Reread, changes_among

_MOST_BLOCKS = 1000  # each of `LEAST_RECORDS`, at 8 bytes for a record
_CLOCKS_APART_MS = 60_000  # the database's and Debezium's


class Finding(IntEnum):
    ABSENT = 0
    UNLIKELY = 1  # records have been lost, but it is no older than those that follow them
    UNKNOWN = 2  # it is older than what is left, or than can be searched
    PRESENT = 3


class _Block(NamedTuple):
    """The changes in a range of offsets."""

    end: int
    digests: "array[int]"  # in order
    times_ms: range
    first: Change | None  # that follows all its lost records
    is_whole: bool
    ahead_ms: int  # the least by which the database's clock is shown to be ahead of Debezium's

    def has(self, change: Change) -> bool:
        if change.time_ms not in self.times_ms:
            return False
        at = bisect_left(self.digests, change.digest)
        return at < len(self.digests) and self.digests[at] == change.digest


class OlderChanges:
    def __init__(self, reread: Reread) -> None:
        self._reread = reread
        self._blocks: dict[int, _Block] = {}  # by their first offsets

    def find(self, change: Change, end: int, latest_ms: int) -> Finding:
        """Among the records before `end`, of which none is later than `latest_ms`."""
        size, finding, kept_ms = recent_changes.LEAST_RECORDS, Finding.ABSENT, latest_ms
        firsts, ahead_ms = range(0, end, size)[::-1][:_MOST_BLOCKS], 0
        for first in firsts:
            block = self._block(first, min(end, first + size), firsts[-1])
            if block.has(change):
                return Finding.PRESENT
            ahead_ms = max(ahead_ms, block.ahead_ms)
            is_full = first + size <= end  # or it may show too little of the clocks
            if is_full and block.first and _precedes(block.first, change, ahead_ms):
                break
            kept_ms = block.first.time_ms if block.first else kept_ms
            if not block.is_whole or first == firsts[-1] > 0:
                doubt = Finding.UNKNOWN if change.time_ms < kept_ms else Finding.UNLIKELY
                finding = max(finding, doubt)
        return finding

    def _block(self, first: int, end: int, oldest: int) -> _Block:
        """Those before `oldest` will not be asked for again."""
        if first not in self._blocks or self._blocks[first].end != end:
            self._blocks = {at: each for at, each in self._blocks.items() if at >= oldest}
            self._blocks[first] = self._read(first, end)
        return self._blocks[first]

    def _read(self, first: int, end: int) -> _Block:
        def is_whole_from(found: tuple[int, Change]) -> bool:
            return self._reread(found[0], end)[1]

        records, is_whole = self._reread(first, end)
        changes = list(changes_among(records))
        times_ms = [change.time_ms for _, change in changes]
        intact = changes if is_whole else changes[bisect_left(changes, True, key=is_whole_from) :]
        return _Block(
            end,
            array("Q", sorted(change.digest for _, change in changes)),
            range(min(times_ms, default=0), max(times_ms, default=-1) + 1),
            intact[0][1] if intact else None,
            is_whole,
            max([0, *(each.time_ms - _published_ms(each) for _, each in changes)]),
        )


def _precedes(published: Change, made: Change, ahead_ms: int) -> bool:
    """Whether one was in the topic before the other was made. Its own time may be a repeat's."""
    published_ms = _published_ms(published) + ahead_ms
    return bool(published.published_ns) and published_ms + _CLOCKS_APART_MS < made.time_ms


def _published_ms(change: Change) -> int:
    return change.published_ns // 10**6 or change.time_ms
