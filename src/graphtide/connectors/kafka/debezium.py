"""Recognising the changes that Debezium publishes again, after it has been restarted. No I/O.

A change is new if it is later than all before it, by its time or by its place in the same log. It
is a repeat if that very change is among the partition's recent ones. A database that was restored,
or has failed over, goes back in its log too, but not to the same changes.

Only a change that is older than those which are remembered is judged by its place alone. Repeats
run on up to the last change that was new, so a wrong judgement shows, and is then reported. Where
places have no order, the topic is searched for such a change.

PostgreSQL's sequence never falls unless its times rise, or two of Debezium's connectors have one
name. But the rows of one COPY share a sequence and may be equal, so those are counted.
"""

from collections.abc import Callable
from enum import IntEnum
from typing import NamedTuple

from graphtide.connectors.kafka import recent_changes
from graphtide.connectors.kafka.envelopes import (
    Change,
    Order,
    Place,
    digest_of,
    read_change,
    read_unplaced,
)
from graphtide.connectors.kafka.held_rows import Held, HeldRows
from graphtide.connectors.kafka.older_changes import Finding, OlderChanges
from graphtide.connectors.kafka.recent_changes import (
    Horizon,
    LogEnd,
    RecentChanges,
    Reread,
    changes_among,
)


class Run(IntEnum):
    """What was made of the last changes."""

    NEW = 0
    REPEATS = 1
    SEEMED_NEW = 2  # so a repeat must not follow
    SEEMED_REPEATS = 3  # so they must lead to the last that was new


class Progress(NamedTuple):
    """How far the changes have got in one partition. It is kept in the bookmark."""

    table: int = 0  # of the last that was new
    snapshot: int = 0  # the place in the log at which its rows were read, if they were
    place: Place = (0, 0)  # of the last that was new
    time_ms: int = 0  # the latest
    # A short hash of that change. For PostgreSQL, of the first at its place. Until there has been
    # a change, of the snapshot's first row.
    mark: int = 0
    changes: int = 0  # how many had that place. For other databases, at most 1.
    due_again: int = 0  # how many of those have yet to be repeated
    log: int = 0  # that `place` is in. Older bookmarks have only a table.
    run: Run = Run.NEW
    horizon_offset: int | None = None  # of the recent changes
    horizon_ms: int = 0


class Verdict(NamedTuple):
    is_new: bool
    complaint: str = ""  # why the graph may differ from the table


_RESTART_NS = 10**9  # Debezium takes longer to start again. This only tells when to complain.

_NEW, _REPEAT = Verdict(True), Verdict(False)
_SECOND_SNAPSHOT = Verdict(
    False, "it is from a second snapshot, whose rows the graph may have already"
)
_MAY_BE_HELD = Verdict(
    False,
    "it may be from a second snapshot, and the topic cannot show whether the graph has its rows. "
    "If it has not, give apply_again",
)
_EQUAL_ROW = Verdict(
    False, "it is a repeat, or else an equal row of one transaction: give the table a primary key"
)
_TOO_OLD = Verdict(
    False, "it may be a repeat of one too far back: give each database its own topic"
)
_LOST = Verdict(
    False, "it may be a repeat of one that the topic no longer has, or that is too far back"
)
_WERE_NEW = Verdict(True, "the changes before it were passed over as repeats, but may be new")
_WERE_REPEATS = Verdict(False, "it is a repeat, so those before it may have been applied twice")
_BY_HELD = {Held.NO_EDGE: _NEW, Held.ALL: _REPEAT, Held.UNKNOWN: _MAY_BE_HELD}


class RepeatFilter:
    """For the records of one partition, in order, from `offset` on."""

    def __init__(
        self,
        progress: Progress,
        offset: int,
        reread: Reread,
        held: HeldRows | None,
        history_end: int = 0,
        prepare: Callable[[int, Change, bytes | None], None] = lambda *_: None,
    ) -> None:
        """`held` is given if there are edges.

        Before `history_end`, records may have been lost that the graph never had.
        `prepare` is given each new change while `held` is as it was before that.
        """
        self._progress = progress
        self._first_offset, self._history_end = offset, history_end
        self._older = OlderChanges(reread)
        self._reread, self._held, self._prepare = reread, held, prepare
        self._saw_place_begin = False
        self._last_new: Change | None = None  # if nothing has been passed over since
        now = Horizon(offset, progress.time_ms if progress.table else -1)
        first = progress.horizon_offset
        saved = None if first is None else Horizon(first, progress.horizon_ms)
        self._recent = RecentChanges(saved, now, reread)
        self._horizon = self._recent.horizon  # that `_progress` has

    @property
    def progress(self) -> Progress:
        if self._horizon is not self._recent.horizon or self._progress.horizon_offset is None:
            self._horizon = self._recent.horizon
            offset, time_ms = self._recent.short_horizon()
            self._progress = self._progress._replace(horizon_offset=offset, horizon_ms=time_ms)
        return self._progress

    def judge(self, offset: int, key: bytes | None, value: bytes | None) -> Verdict:
        if not (change := read_change(key, value)):
            return self._judge_unplaced(offset, key, value)
        if offset and change.op != "r" and not self._progress.table:
            self._learn_earlier(offset, change)
        verdict = self._judge(offset, change)
        if not self._held or not verdict.is_new:
            return verdict
        if change.op == "r" and change.is_incremental:
            verdict = _BY_HELD[self._held.find(offset, change, value)]
        if verdict.is_new:
            self._prepare(offset, change, value)
            self._held.note(offset, change, value)
        return verdict

    def _judge_unplaced(self, offset: int, key: bytes | None, value: bytes | None) -> Verdict:
        """Its repeats cannot be told, but it may be part of a backfill.

        An ordinary snapshot comes before all changes, and its equal rows may share a key.
        """
        held = self._held
        if not held or not (held.is_in_use or b'"r"' in (value or b"")):
            return _NEW
        if not (change := read_unplaced(key, value)):
            return _NEW
        found = held.find(offset, change, value) if change.is_incremental else Held.NO_EDGE
        if found is Held.ALL and held.has_changes:
            return _REPEAT
        if found is Held.NO_EDGE:
            self._prepare(offset, change, value)
        held.note(offset, change, value)
        return _NEW

    def _learn_earlier(self, offset: int, first_change: Change) -> None:
        """A graph that begins in the middle of a topic has the changes before that."""
        first = max(0, offset - recent_changes.LEAST_RECORDS)
        records, is_whole = self._reread(first, offset)
        earlier = [(at, each) for at, each in changes_among(records) if each.op != "r"]
        oldest = earlier[0][1] if earlier else first_change
        horizon = Horizon(first, -1 if is_whole and not first else oldest.time_ms)
        if not earlier and first_change.order is Order.NONE:  # there is nothing to search
            horizon = Horizon(offset, -1)
        self._first_offset = horizon.offset
        self._recent = RecentChanges(None, horizon, self._reread)
        for at, each in earlier:
            self._judge(at, each)

    def _judge(self, offset: int, change: Change) -> Verdict:
        has_key = bool(change.key)
        is_boundary = change.op == "r" or self._is_later(change) or self._is_ahead(change)
        self._recent.forget_old(offset, self._progress.time_ms, is_boundary)
        before = self._progress
        if change.op == "r":
            verdict = self._judge_read(offset, change, has_key)
        elif change.order is Order.SEQUENCE:
            verdict = self._judge_counted(change, has_key)
        else:
            verdict = self._judge_change(offset, change, has_key)
        if verdict is _REPEAT and self._is_equal_row(change):
            self._progress, verdict = before, _EQUAL_ROW
        if verdict is not _SECOND_SNAPSHOT and verdict is not _MAY_BE_HELD:
            self._recent.add(change, offset)
        self._last_new = change if verdict.is_new or verdict is _EQUAL_ROW else None
        return verdict

    def _is_equal_row(self, change: Change) -> bool:
        """For one that looks like a repeat. What a producer sends again keeps its first time."""
        last = self._last_new
        is_within_copy = last and change.order is Order.SEQUENCE and change.digest != last.digest
        return self._follows_closely(change, least_ns=0 if is_within_copy else 1)

    def _follows_closely(self, change: Change, least_ns: int) -> bool:
        """Whether it has the last new one's place, and came too soon after that for a restart."""
        last = self._last_new
        if (
            not last
            or not last.published_ns
            or (last.log, last.place) != (change.log, change.place)
        ):
            return False
        return least_ns <= change.published_ns - last.published_ns < _RESTART_NS

    def _judge_read(self, offset: int, row: Change, has_key: bool) -> Verdict:
        """Reading a vertex's row again does no harm."""
        if not self._held:
            return _NEW
        before = self._progress
        if row.is_incremental:
            return _SECOND_SNAPSHOT if row.table == before.table and before.snapshot else _NEW
        place = _snapshot_of(row)
        is_another = before.snapshot != place or (row.order is Order.NONE and before.changes)
        if is_another and self._is_second_snapshot(row):
            return _SECOND_SNAPSHOT
        if row.table != before.table and (refusal := self._refuse_table(self._held, offset, row)):
            return refusal
        if self._held.may_have_moved(offset, row):
            return _MAY_BE_HELD
        if not self._is_same_log(row):
            before = Progress(time_ms=before.time_ms)
        self._progress = before._replace(table=row.table, log=row.log, snapshot=place)
        verdict = self._judge_keyed_row(row) if has_key else self._judge_keyless_row(row, before)
        if before.snapshot != place and not before.changes:
            self._progress = self._progress._replace(mark=_first_mark(row))
        return verdict

    def _refuse_table(self, held: HeldRows, offset: int, row: Change) -> Verdict | None:
        """Unless that row's snapshot is the first that was heard of its table."""
        (at, first), place = held.first_of_table(offset, row), _snapshot_of(row)
        if first.op != "r" or first.is_incremental or _snapshot_of(first) != place:
            return _SECOND_SNAPSHOT
        was_accepted = at < self._history_end or self._progress.snapshot == place
        return None if held.has_every_table or was_accepted else _MAY_BE_HELD

    def _judge_keyed_row(self, row: Change) -> Verdict:
        """A database that was idle gives a second snapshot the same place, and first row."""
        if self._progress.mark in (_first_mark(row), row.digest >> 32):
            return self._pass_over(Run.REPEATS)
        is_known = self._recent.has(row)
        if self._progress.run is not Run.REPEATS or self._progress.changes:
            return _EQUAL_ROW if is_known else _NEW
        if is_known or not self._would_be_remembered(row):
            return _REPEAT if is_known else _SECOND_SNAPSHOT
        self._progress = self._progress._replace(run=Run.NEW)
        return _NEW

    def _judge_keyless_row(self, row: Change, before: Progress) -> Verdict:
        """Equal rows cannot be matched, so no row of a snapshot that begins again is applied."""
        is_like_first = before.mark in (_first_mark(row), row.digest >> 32)
        is_again = row.is_first and (is_like_first or row.table == before.table)
        if before.due_again and not before.changes:  # the one before was like the first
            self._progress = self._progress._replace(due_again=0)
            is_again |= self._recent.has(row) or not self._would_be_remembered(row)
        if is_again or (before.run is Run.REPEATS and not before.changes):
            self._progress = self._progress._replace(run=Run.REPEATS)
            return _SECOND_SNAPSHOT
        if not is_like_first or self._follows_closely(row, least_ns=0):
            return _NEW
        self._progress = self._progress._replace(due_again=1)
        return _EQUAL_ROW

    def _is_second_snapshot(self, row: Change) -> bool:
        """Another table's first may come later, but not straight after a snapshot."""
        before = self._progress
        has_begun_again = self._is_same_log(row) and before.snapshot and not before.changes
        return row.table == before.table or has_begun_again or self._recent.has_table_before(row)

    def _judge_counted(self, change: Change, has_key: bool) -> Verdict:
        before, is_same_log = self._progress, self._is_same_log(change)
        mark = (change.rows ^ change.key) % 2**32
        if self._is_later(change) or (self._is_ahead(change) and not self._is_overtaken(change)):
            return self._advance(change, mark)
        if is_same_log and change.place < before.place:
            return self._judge_behind(change)
        if has_key and self._is_known(change):
            if self._is_at_place(change) and change.op == "c":
                return self._judge_known_row(mark)
            return self._expect_again(max(0, before.due_again - is_same_log))
        if not is_same_log:
            is_unclear = self._recent.has(change)
            return _EQUAL_ROW if is_unclear else self._judge_other_log(change, mark)
        if before.run is Run.SEEMED_REPEATS:
            self._progress = before._replace(changes=before.changes + 1, due_again=0, run=Run.NEW)
            return _WERE_NEW
        if before.due_again:
            return self._expect_again(before.due_again - 1)
        if before.mark == (mark if before.log else change.rows):  # older bookmarks had no keys
            is_unclear = change.op == "c" and not has_key
            return _EQUAL_ROW if is_unclear else self._expect_again(before.changes - 1)
        self._progress = before._replace(changes=before.changes + 1, run=Run.NEW)
        return _NEW

    def _judge_known_row(self, mark: int) -> Verdict:
        """For an insert at the last place. Its key may be an equal row's too.

        So the repeats of a COPY that begin with its first row must have them all.
        """
        before = self._progress
        due = max(0, (before.changes if mark == before.mark else before.due_again) - 1)
        is_unproven = before.run in (Run.NEW, Run.SEEMED_REPEATS) and due
        return self._expect_again(due, Run.SEEMED_REPEATS if is_unproven else Run.REPEATS)

    def _is_overtaken(self, change: Change) -> bool:
        """Whether it is a repeat, and only ahead of a namesake whose log is shorter."""
        is_old = change.time_ms < self._progress.time_ms
        return is_old and bool(change.key) and self._recent.has(change)

    def _judge_behind(self, change: Change) -> Verdict:
        """Without a key, the first time may have been in another partition."""
        if not change.key or self._recent.has_like(change) or not self._would_be_remembered(change):
            return self._expect_again(self._progress.changes)
        self._progress = self._progress._replace(run=Run.SEEMED_NEW)
        return _NEW

    def _expect_again(self, changes: int, run: Run = Run.REPEATS) -> Verdict:
        self._progress = self._progress._replace(due_again=changes)
        return self._pass_over(run)

    def _judge_change(self, offset: int, change: Change, has_key: bool) -> Verdict:
        before, mark, is_ahead = self._progress, change.digest >> 32, self._is_ahead(change)
        # Only a global id can give away a repeat that is ahead, as it is from another server.
        if self._is_later(change) or (is_ahead and not change.global_id):
            return self._advance(change, mark)
        is_last = self._is_at_place(change) and mark == before.mark
        if is_last or self._is_known(change):
            return self._judge_repeat(change, has_key, is_last)
        if change.order is Order.NONE and not self._would_be_remembered(change):
            return self._search(offset, change, mark)
        if not self._is_same_log(change):
            return self._judge_other_log(change, mark)
        if is_ahead or self._would_be_remembered(change):
            return self._advance(change, mark)
        return self._guess(change)

    def _search(self, offset: int, change: Change, mark: int) -> Verdict:
        end = max(self._first_offset, self._recent.horizon.offset)  # the rest are in memory
        finding = self._older.find(change, end, self._progress.time_ms)
        if finding is Finding.PRESENT:
            return self._judge_repeat(change, bool(change.key), is_last=False)
        if finding is Finding.ABSENT:
            return self._advance(change, mark)
        is_lost = finding is Finding.UNKNOWN and offset >= self._history_end
        return _LOST if is_lost else self._guess(change)

    def _guess(self, change: Change) -> Verdict:
        """For one that is older than all that are remembered."""
        before = self._progress
        if self._is_ordered(change) and change.place < before.place:
            return self._pass_over(Run.SEEMED_REPEATS)
        self._progress = before._replace(run=Run.SEEMED_NEW)
        return _WERE_NEW if before.run is Run.SEEMED_REPEATS else _NEW

    def _judge_other_log(self, change: Change, mark: int) -> Verdict:
        """For one that is not among the recent ones. A bookmark has the place of only one log."""
        if self._would_be_remembered(change):
            return self._advance(change, mark)
        if not (end := self._recent.end_of(change.log)):
            return self._advance(change, mark) if self._recent.has_every_log else _TOO_OLD
        if change.digest in end.digests:
            return _REPEAT
        if LogEnd.at(change).place >= end.place or change.time_ms > end.time_ms:
            return self._advance(change, mark)
        return _REPEAT if change.order is Order.SEQUENCE else _TOO_OLD

    def _judge_repeat(self, change: Change, has_key: bool, is_last: bool) -> Verdict:
        """The transaction that is under way may merely do the same thing again."""
        may_be_new = self._is_at_place(change) and change.order is not Order.COMMIT
        if may_be_new and not has_key and self._progress.run is Run.NEW:
            return _EQUAL_ROW
        if is_last:
            return self._pass_over(Run.NEW)
        return self._pass_over(Run.SEEMED_REPEATS if self._is_at_place(change) else Run.REPEATS)

    def _pass_over(self, run: Run) -> Verdict:
        before, self._progress = self._progress, self._progress._replace(run=run)
        return _WERE_REPEATS if before.run is Run.SEEMED_NEW else _REPEAT

    def _advance(self, change: Change, mark: int) -> Verdict:
        before = self._progress
        self._saw_place_begin = (
            self._is_later(change)
            or self._is_ahead(change)
            or (self._saw_place_begin and self._is_at_place(change))
        )
        snapshot = before.snapshot if change.table == before.table else 0
        time_ms = max(change.time_ms, before.time_ms)
        self._progress = Progress(
            change.table,
            snapshot,
            change.place,
            time_ms,
            mark,
            1,
            0,
            change.log,
            Run.NEW,
            *before[-2:],
        )
        return _WERE_NEW if before.run is Run.SEEMED_REPEATS else _NEW

    def _is_known(self, change: Change) -> bool:
        """The first changes at the last place may be further back than the recent ones."""
        if self._recent.has(change):
            return True
        if self._saw_place_begin or self._would_be_remembered(change):
            return False
        end = self._recent.end_of(change.log) if self._is_at_place(change) else None
        return bool(end and change.digest in end.digests)

    def _would_be_remembered(self, change: Change) -> bool:
        return change.time_ms > self._recent.horizon.time_ms

    def _is_same_log(self, change: Change) -> bool:
        progress = self._progress
        return change.log == progress.log if progress.log else change.table == progress.table

    def _is_ordered(self, change: Change) -> bool:
        return change.order is not Order.NONE and self._is_same_log(change)

    def _is_at_place(self, change: Change) -> bool:
        return change.place == self._progress.place and self._is_same_log(change)

    def _is_ahead(self, change: Change) -> bool:
        return change.place > self._progress.place and self._is_ordered(change)

    def _is_later(self, change: Change) -> bool:
        return change.time_ms > self._progress.time_ms or not self._progress.table


def _first_mark(row: Change) -> int:
    """An equal row that does not say that it is first has another."""
    return (row.digest >> 32) ^ row.is_first


def _snapshot_of(row: Change) -> int:
    """The place in the log at which it was read."""
    return row.place[1] if row.order is Order.SEQUENCE else digest_of(row.place)
