"""Whether the graph already has the rows that one of Debezium's snapshots brings. No I/O.

A bookmark has no room for that, so the partition is read again when a snapshot needs it. An
ordinary snapshot must be the first that is heard of its table. An incremental one is taken among
the table's changes, and goes back after a crash, so each of its rows is looked up.

From a *turn* on, its table is being *filled*. Debezium leaves out a row that changes while its
chunk is read. So if the graph began without the table, a change whose old row it lacks is an
insert, and the rows that such changes passed over before are *owed* to it.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from enum import Enum, auto
from typing import NamedTuple

from graphtide.connectors.kafka.envelopes import (
    NO_TABLE,
    Change,
    digest_of,
    read_change,
    read_unplaced,
)
from graphtide.connectors.kafka.formats import read_envelope
from graphtide.connectors.kafka.recent_changes import Record, Reread, changes_among
from graphtide.connectors.mapping import Edges, Entry
from graphtide.connectors.rows import Row
from graphtide.protocol.errors import InvalidInput

_BUCKET_BITS = 16


class Held(Enum):
    """How much of a row the graph has."""

    NO_EDGE = auto()
    ALL = auto()
    UNKNOWN = auto()


class Turn(NamedTuple):
    """Before the record at an offset, a table begins to be filled. Or with None, all cease to."""

    offset: int
    table: int | None


class HeldRows:
    """For one partition.

    `reread` says whether the graph can have no rows but those of the records that it gives.
    `is_insert` says whether the update at an offset added its row even if it changed nothing.
    `may_have_moved` says whether the row at an offset may have been in another partition.
    """

    def __init__(
        self,
        entries: list[Entry],
        reread: Reread,
        is_insert: Callable[[int], bool],
        may_have_moved: Callable[[int, Change], bool],
    ) -> None:
        self._entries, self._reread, self._is_insert = entries, reread, is_insert
        self.may_have_moved = may_have_moved
        self.filling: set[int] = set()  # tables, as their turns name them
        self._turns = deque[Turn]()  # that `_rows` does not reflect yet
        self._first_table = NO_TABLE
        self._filled: set[int] = set()  # tables, as `_table` gives them. So are the keys below.
        self._owed = defaultdict[int, dict[int, tuple[int, int]]](dict)  # offset, edge by row
        self._taken = defaultdict[int, dict[int, tuple[int, int]]](dict)  # offset, time by edge
        self._ever = _DigestSet()  # the rows that were ever added, with and without their keys
        self._robbed: set[int] = set()  # tables in which a change may have taken another's edge
        self._firsts: dict[int, tuple[int, Change]] = {}  # by table
        self._firsts_end = 0
        self._rows: _DigestSet | None = None  # of each row, once for each entry
        self.has_every_table = self._has_every_row = True
        self.has_changes = False

    @property
    def is_in_use(self) -> bool:
        return self._rows is not None or bool(self.filling)

    def first_of_table(self, offset: int, row: Change) -> tuple[int, Change]:
        """With its offset. If records have been lost, this also clears `has_every_table`."""
        if row.table not in self._firsts:
            records, is_whole = self._reread(self._firsts_end, offset)
            for at, change in changes_among(records):
                self._firsts.setdefault(change.table, (at, change))
            self.has_every_table &= is_whole
            self._firsts_end = offset
        return self._firsts.setdefault(row.table, (offset, row))

    def find(self, offset: int, row: Change, value: bytes | None) -> Held:
        """For a row of an incremental snapshot."""
        rows = self._rows_before(offset)
        digests = self._digests(row, _rows_in(value)[1])
        held = [entry for entry, each in zip(self._entries, digests, strict=False) if each in rows]
        if not self._has_every_row:
            return Held.UNKNOWN
        if not any(isinstance(entry, Edges) for entry in held):
            return Held.UNKNOWN if self.may_have_moved(offset, row) else Held.NO_EDGE
        return Held.ALL if row.key and held == self._entries else Held.UNKNOWN

    def lacks_old_row(self, offset: int, change: Change, value: bytes | None) -> bool:
        """Whether its table is being filled, and the change has come before its row."""
        if change.op not in ("u", "d") or not change.key or not self.filling:
            return False
        rows = self._rows_before(offset)
        if not self._has_every_row or self._table(change.table) not in self._filled:
            return False
        old = self._digests(change, _rows_in(value)[0])
        known = rows if change.digest else self._ever  # without a place, its key may be another's
        is_lacking = bool(old) and not any(each in known for each in old)
        return is_lacking and not (self._is_insert(offset) or self.may_have_moved(offset, change))

    def matters(self, change: Change, value: bytes | None) -> bool:
        """Whether the graph depends on taking that change for an insert, by this partition."""
        rows = _rows_in(value)
        old, new = (set(self._digests(change, row)) for row in rows)
        return bool(old & new) or any(each in self._ever for each in self._takes(change, rows))

    def count_owed(self, offset: int, table: int) -> int:
        """To a turn at that offset. Ask this before the next three."""
        self._rows_before(offset)
        return len(self._owed[self._table(table)])

    def is_robbed(self, table: int) -> bool:
        """Whether a change to it may have removed the edge of another row of this partition."""
        return self._table(table) in self._robbed

    def has_robbed(
        self, table: int, others: Iterable[Record], history_end: int, doubtful: int
    ) -> bool:
        """The same, of the rows that other partitions have applied.

        A row that was made after the change is taken to have been applied after it, unless the
        change was waiting when the connector began. The snapshot's rows were applied after all
        changes before the offset `doubtful`.
        """
        taken = self._taken[self._table(table)]
        for _, key, value in others if taken else ():
            if not (change := _read(key, value)):
                continue
            old, new = (set(self._edges(change, row)) for row in _rows_in(value))
            is_of_snapshot = change.is_incremental and change.table == table
            for edge in new & taken.keys():
                offset, time_ms = taken[edge]
                may_precede = offset < history_end or change.time_ms <= time_ms
                if offset >= doubtful or (may_precede and not is_of_snapshot and edge not in old):
                    return True
        return False

    def owed(self, table: int) -> Iterator[tuple[Entry, Row]]:
        """What its turn must add. Ask before that is taken."""
        owed = self._owed[self._table(table)]
        offsets = {offset for offset, _ in owed.values()}
        for offset, key, value in self._reread(min(offsets), max(offsets) + 1)[0] if owed else ():
            if offset in offsets and (change := _read(key, value)):
                row = _rows_in(value)[1]
                for entry, digest in zip(self._entries, self._digests(change, row), strict=True):
                    if row and digest in owed and owed[digest][0] == offset:
                        yield entry, row

    def take(self, turn: Turn) -> None:
        self.filling = set() if turn.table is None else self.filling | {turn.table}
        self._turns.append(turn)
        if self._rows is not None:
            self._reflect_turns(self._rows, turn.offset)

    def note(self, offset: int, change: Change, value: bytes | None) -> None:
        """For each change that is applied."""
        if self._rows is None:
            return
        rows, table = _rows_in(value), self._table(change.table)
        old, new = (self._digests(change, row) for row in rows)
        self.has_changes |= change.op != "r"
        is_insert = (table in self._filled and bool(change.key)) or self._is_insert(offset)
        is_lacking = not is_insert and any(each not in self._rows for each in old)
        is_lacking = is_lacking and bool(change.key) and not self.may_have_moved(offset, change)
        for edge in self._takes(change, rows) if is_lacking else ():
            self._taken[table][edge] = offset, change.time_ms
            if edge in self._ever:
                self._robbed.add(table)
        owed, edges = self._owed[table], self._digests(change, rows[1], with_key=False)
        for digest in set(old) - set(new):
            self._rows.discard(digest)
            owed.pop(digest, None)
        for digest, edge in zip(new, edges, strict=True):
            if digest in self._rows:
                continue
            if is_insert or digest not in old:
                self._add(self._rows, digest, edge)
                owed.pop(digest, None)
            elif is_lacking:
                owed[digest] = offset, edge

    def _add(self, rows: "_DigestSet", digest: int, edge: int) -> None:
        rows.add(digest)
        for each in digest, edge:
            if each not in self._ever:
                self._ever.add(each)

    def _takes(self, change: Change, rows: tuple[Row | None, Row | None]) -> list[int]:
        """The edges that it removes, though its own row never added them. So a repeat has none."""
        old, new = (self._edges(change, row) for row in rows)
        own = self._digests(change, rows[0])
        return [edge for edge, at in old.items() if edge not in new and own[at] not in self._ever]

    def _edges(self, change: Change, row: Row | None) -> dict[int, int]:
        """The number of the entry that gives each."""
        digests = self._digests(change, row, with_key=False)
        return {
            digests[number]: number
            for number, entry in enumerate(self._entries)
            if row and isinstance(entry, Edges) and None not in map(row.get, (entry.src, entry.dst))
        }

    def _rows_before(self, end: int) -> "_DigestSet":
        if self._rows is None:
            self._rows = _DigestSet()
            records, self._has_every_row = self._reread(0, end)
            for offset, key, value in records if self._has_every_row else ():
                self._reflect_turns(self._rows, offset)
                if change := _read(key, value):
                    self.note(offset, change, value)
            self._reflect_turns(self._rows, end)
        return self._rows

    def _reflect_turns(self, rows: "_DigestSet", offset: int) -> None:
        while self._turns and self._turns[0].offset <= offset:
            if (table := self._turns.popleft().table) is None:
                self._filled.clear()
                continue
            self._filled.add(table := self._table(table))
            self._taken.pop(table, None)
            for digest, (_, edge) in self._owed.pop(table, {}).items():
                self._add(rows, digest, edge)

    def _table(self, table: int) -> int:
        """A change that names none is taken to be of the first that is named."""
        self._first_table = self._first_table or table
        return NO_TABLE if table == self._first_table else table

    def _digests(self, change: Change, row: Row | None, with_key: bool = True) -> list[int]:
        """As text, since an id may come as a number or as a string."""
        if row is None:
            return []
        whose = (self._table(change.table), change.key) if with_key else ()
        return [
            digest_of(whose, number, [str(row.get(name)) for name in columns])
            for number, columns in enumerate(entry.columns for entry in self._entries)
        ]


class _DigestSet:
    """It takes about 10 bytes for each, where a `set` takes 70."""

    def __init__(self) -> None:
        self._buckets: dict[int, bytearray] = {}

    def __contains__(self, digest: int) -> bool:
        return digest.to_bytes(8) in self._bucket(digest)

    def add(self, digest: int) -> None:
        """One that it does not have."""
        self._bucket(digest).extend(digest.to_bytes(8))

    def discard(self, digest: int) -> None:
        bucket = self._bucket(digest)
        if (at := bucket.find(digest.to_bytes(8))) >= 0:
            del bucket[at : at + 8]

    def _bucket(self, digest: int) -> bytearray:
        return self._buckets.setdefault(digest % 2**_BUCKET_BITS, bytearray())


def _read(key: bytes | None, value: bytes | None) -> Change | None:
    return read_change(key, value) or read_unplaced(key, value)


def _rows_in(value: bytes | None) -> tuple[Row | None, Row | None]:
    """The old and the new one. Its format will judge whether it is valid."""
    try:
        envelope = read_envelope(value)
    except InvalidInput:
        return None, None
    return envelope.before, envelope.after
