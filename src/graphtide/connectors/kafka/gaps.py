"""Whether the offsets that a consumer passes over have lost anything that matters.

Records only ever vanish. So what a second look finds holds for all that the consumer had fetched
before that look, and for nothing that it fetches afterwards.

Of Debezium's records, only the tombstone of a row that has been read matters. Kafka keeps it for
a time after it has displaced that row. So a row is safe for that long after it was seen, as long as
the setting is watched. Rows that were read before the partition was opened must be seen again.

A row cannot be seen again if retention has taken it, nor without a state if it was replaced. Then
the watch must reach back to when the partition last had nothing unread, which the bookmark holds.
"""

import math
from bisect import bisect_left
from collections.abc import Callable
from enum import Enum, auto

from graphtide.connectors.kafka.group import ConsumerGroup
from graphtide.connectors.kafka.tombstones import CLOSE_LAPSE_S, LOOK_S
from graphtide.connectors.kafka.topics import Key


class Missing(Enum):
    DELETED = auto()  # a row that was read has gone with its tombstone
    UNKNOWN = auto()  # one may have


# Looks for the rows that have been read. If all are there, it gives the offsets, in order, of their
# tombstones, which may be purged at any moment.
FindRows = Callable[[], list[int] | Missing]


class Gap(Enum):
    CHECKED = auto()  # it has only transactions' markers and aborted records, or was judged before
    REPLACED = auto()  # records are gone, but no delete of a row that has been read
    UNWATCHED = auto()  # it can be judged once the partition has been opened again
    LOST = auto()


class GapJudge:
    """Make one before the partition is fetched. Without `find_rows`, every record matters."""

    def __init__(
        self,
        group: ConsumerGroup,
        key: Key,
        start: int,
        find_rows: FindRows | None,
        caught_up_s: int | None,
    ) -> None:
        self._group, self._key, self._start = group, key, start
        self._find_rows = find_rows
        self._checked_until = 0
        self._has_caught_up = False
        self._tombstones: list[int] | None = None if start else []  # as `find_rows` last gave
        self._relies_on_watch = False
        self._caught_up_s = caught_up_s
        self._goal: tuple[float, int] | None = None  # a time, and where the partition ended then
        if find_rows:
            self._watch = group.topics.tombstones(key[0])
            self._opened_s = self._watch.now_s()
            self._caught_up_s = caught_up_s if start else math.ceil(self._opened_s)

    def judge(self, first: int, end: int) -> Gap:
        if first >= end:
            return Gap.CHECKED
        tombstones = self._tombstones or []
        if bisect_left(tombstones, first) < bisect_left(tombstones, end):
            self._tombstones, self._checked_until = None, 0
        if (unchecked := max(first, self._checked_until)) >= end:
            return Gap.CHECKED
        fetched_until = max(end, self._group.fetched_until(self._key))
        while (whole_until := self._group.gaps.whole_until(self._key, unchecked)) > unchecked:
            if (unchecked := whole_until) >= end:
                self._checked_until = min(whole_until, fetched_until)
                return Gap.CHECKED
        return self._judge_compacted(first, fetched_until)

    def note_end(self) -> None:
        """From now on, only a pause or an outage can let compaction overtake the consumer."""
        self._has_caught_up = True

    def caught_up_s(self, end: int) -> int | None:
        """A time before which no tombstone from `end` on had displaced a row that was read."""
        now_s = self._watch.now_s()
        if self._goal is None and now_s >= (self._caught_up_s or 0) + LOOK_S:
            self._goal = now_s, self._group.topics.end(self._key)
        if self._goal and end >= self._goal[1]:
            self._caught_up_s, self._goal = int(self._goal[0]), None
        return self._caught_up_s

    def _has_watched_all_unread(self) -> bool:
        since_s = self._caught_up_s
        if since_s is None or since_s > math.ceil(self._watch.now_s()):  # by another's clock
            return False
        return self._watch.keeps_all_since(since_s, CLOSE_LAPSE_S)

    def _judge_compacted(self, first: int, fetched_until: int) -> Gap:
        if self._find_rows is None:
            return Gap.LOST
        if self._relies_on_watch and self._has_watched_all_unread():
            self._checked_until = fetched_until
            return Gap.REPLACED
        is_watched = not self._has_caught_up and self._watch.keeps_all_since(self._opened_s)
        if not is_watched and first > self._start:
            can_watch = self._watch.look() and self._watch.keeps_all_since(self._watch.now_s())
            return Gap.UNWATCHED if can_watch else Gap.LOST
        if self._tombstones is None:
            if isinstance(found := self._find_rows(), Missing):
                self._relies_on_watch = found is Missing.UNKNOWN and self._has_watched_all_unread()
                return Gap.REPLACED if self._relies_on_watch else Gap.LOST
            self._tombstones = found
        self._checked_until = fetched_until if is_watched else 0
        return Gap.REPLACED
