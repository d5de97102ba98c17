"""The digests of a partition's latest changes. No I/O.

A bookmark has room only for where they begin. So a process that takes over reads the earlier ones
from the topic again, if it ever needs them.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

from graphtide.connectors.kafka.envelopes import Change, Order, Place, digest_of, read_change

LEAST_RECORDS = 10_000  # that are remembered. It is up to twice as many.
_LONG_TRANSACTION = 25  # it is remembered whole, up to so many times that
_SHORT_OFFSETS = 2**32
_LONG_SEARCH = 100  # times that, for the last change from some log

Record = tuple[int, bytes | None, bytes | None]  # its offset, key and value
# Given a range of offsets: the records that are still there, and whether that is all.
Reread = Callable[[int, int], tuple[Iterable[Record], bool]]


class Horizon(NamedTuple):
    offset: int
    time_ms: int  # no change before that offset had a later one


class LogEnd(NamedTuple):
    """The furthest that the changes from one database's log have got."""

    place: Place
    time_ms: int
    digests: set[int]  # of the changes at that place

    @staticmethod
    def at(change: Change) -> "LogEnd":
        """Where places have no order, times stand in for them."""
        place = (0, change.time_ms) if change.order is Order.NONE else change.place
        return LogEnd(place, change.time_ms, {change.digest})


class RecentChanges:
    def __init__(self, horizon: Horizon | None, now: Horizon, reread: Reread) -> None:
        """`horizon` is what `short_horizon` gave when the partition had last got to `now`."""
        self.horizon = now
        if horizon:
            back = (now.offset - horizon.offset) % _SHORT_OFFSETS
            self.horizon = Horizon(now.offset - back, horizon.time_ms)
        self._next_horizon = now._replace(
            offset=max(self.horizon.offset, now.offset - LEAST_RECORDS)
        )
        self._unread_until = now
        self._reread = reread
        self._offsets: dict[int, int] = {}  # by digest
        self._ends: dict[int, LogEnd] = {}  # by log
        self.has_every_log: bool | None = None  # once searched: whether to the topic's start

    def short_horizon(self) -> Horizon:
        """With only as much of its offset as a bookmark has room for."""
        return Horizon(self.horizon.offset % _SHORT_OFFSETS, self.horizon.time_ms)

    def add(self, change: Change, offset: int) -> None:
        self._offsets[change.digest] = offset
        if change.global_id:
            self._add_at(change.global_id, change.place[0], offset)
        if change.op == "r":
            self._add_at(change.table, change.place, offset)
        else:
            self._offsets[change.table] = offset
            self._note_end(change.log, LogEnd.at(change))
            if change.order is Order.SEQUENCE:
                self._offsets[_outline(change)] = offset

    def has(self, change: Change) -> bool:
        """A transaction is in one file of a log. So one in another file is from another server."""
        self._read_earlier()
        end = self._ends.get(change.log)
        if change.digest in self._offsets or (end and change.digest in end.digests):
            return True
        return bool(change.global_id) and self._has_elsewhere(change.global_id, change.place[0])

    def has_like(self, change: Change) -> bool:
        """For one from PostgreSQL. After a restart, its rows may be written in another way."""
        self._read_earlier()
        return _outline(change) in self._offsets

    def has_table_before(self, snapshot: Change) -> bool:
        """Whether that row's table has had changes, or another snapshot."""
        self._read_earlier()
        return self._has_elsewhere(snapshot.table, snapshot.place)

    def end_of(self, log: int) -> LogEnd | None:
        """None if the topic has no change from it, or none for a very long way back."""
        self._read_earlier()
        if self.has_every_log is None:  # its recent changes may all be repeats
            first = max(0, self.horizon.offset - LEAST_RECORDS * _LONG_SEARCH)
            records, is_whole = self._reread(first, self.horizon.offset)
            with self._going_back():
                for _, change in changes_among(records):
                    if change.op != "r":
                        self._note_end(change.log, LogEnd.at(change))
            self.has_every_log = not (first and is_whole)
        return self._ends.get(log)

    def forget_old(self, offset: int, latest_ms: int, is_boundary: bool) -> None:
        """`is_boundary` says that a new place in the log begins."""
        most = LEAST_RECORDS if is_boundary else LEAST_RECORDS * _LONG_TRANSACTION
        if offset - self._next_horizon.offset >= most:
            first, time_ms = self._next_horizon
            self.horizon = Horizon(first, max(time_ms, self.horizon.time_ms))
            self._next_horizon = Horizon(offset, latest_ms)
            self._offsets = {each: at for each, at in self._offsets.items() if at >= first}

    def _note_end(self, log: int, new: LogEnd) -> None:
        old = self._ends.setdefault(log, new)
        if new.place == old.place and len(old.digests) < LEAST_RECORDS * _LONG_TRANSACTION:
            old.digests.update(new.digests)
        elif new.time_ms > old.time_ms or new.place > old.place:
            self._ends[log] = LogEnd(new.place, max(new.time_ms, old.time_ms), new.digests)

    @contextmanager
    def _going_back(self) -> Iterator[None]:
        """What is added meanwhile comes before all that is known."""
        offsets, ends, self._offsets, self._ends = self._offsets, self._ends, {}, {}
        yield
        self._offsets |= offsets
        for log, end in ends.items():
            self._note_end(log, end)

    def _add_at(self, digest: int, place: object, offset: int) -> None:
        self._offsets[digest] = self._offsets[digest_of(digest, place)] = offset

    def _has_elsewhere(self, digest: int, place: object) -> bool:
        return digest in self._offsets and digest_of(digest, place) not in self._offsets

    def _read_earlier(self) -> None:
        end, time_ms = self._unread_until
        if self.horizon.offset >= end:
            return
        records, is_whole = self._reread(self.horizon.offset, end)
        with self._going_back():
            for offset, change in changes_among(records):
                self.add(change, offset)
        self._unread_until = self.horizon
        if not is_whole:
            self.horizon = self.horizon._replace(time_ms=max(time_ms, self.horizon.time_ms))


def changes_among(records: Iterable[Record]) -> Iterator[tuple[int, Change]]:
    """With their offsets."""
    return ((at, change) for at, key, value in records if (change := read_change(key, value)))


def _outline(change: Change) -> int:
    """Not with the commit before it, which Debezium may not know after a restart."""
    return hash((change.table, change.key, change.place[1], change.time_ms))
