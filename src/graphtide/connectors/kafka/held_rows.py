"""Whether the graph already has the rows that one of Debezium's snapshots brings. No I/O.

A bookmark has no room for that, so the partition is read again when a snapshot needs it. An
ordinary snapshot must be the first that is heard of its table. An incremental one is taken among
the table's changes, and goes back after a crash, so each of its rows is looked up.

Once it has brought a row that the graph lacked, its table is being *filled*. Debezium leaves out a
row that changes while its chunk is read. So if the graph began without the table, a change whose
old row it lacks is an insert, and the rows that such changes passed over before are *owed* to it.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from enum import Enum, auto

from graphtide.connectors.kafka.envelopes import Change, digest_of, read_change
from graphtide.connectors.kafka.formats import read_envelope
from graphtide.connectors.kafka.recent_changes import Reread, changes_among
from graphtide.connectors.mapping import Edges, Entry
from graphtide.connectors.rows import Row
from graphtide.protocol.errors import InvalidInput

_BUCKET_BITS = 16


class Held(Enum):
    """How much of a row the graph has."""

    NO_EDGE = auto()
    ALL = auto()
    UNKNOWN = auto()


class HeldRows:
    """For one partition.

    `reread` says whether the graph can have no rows but those of the records that it gives.
    `is_insert` says whether the update at an offset added its row even if it changed nothing.
    `may_have_moved` says whether the row at an offset may have been in another partition.
    `may_fill` says whether a table may be filled at an offset.
    """

    def __init__(
        self,
        entries: list[Entry],
        reread: Reread,
        is_insert: Callable[[int], bool],
        may_have_moved: Callable[[int, Change], bool],
        may_fill: Callable[[int], bool] = lambda _: False,
    ) -> None:
        self._entries, self._reread, self._is_insert = entries, reread, is_insert
        self.may_have_moved, self._may_fill = may_have_moved, may_fill
        self._filled: set[int] = set()  # tables
        self._owed = defaultdict[int, dict[int, tuple[int, int]]](dict)  # offset, edge by row
        self._ever = _DigestSet()  # the rows that were ever added, with and without their keys
        self._robbed: set[int] = set()  # tables in which a change may have taken another's edge
        self._firsts: dict[int, tuple[int, Change]] = {}  # by table
        self._firsts_end = 0
        self._rows: _DigestSet | None = None  # of each row, once for each entry
        self.has_every_table = self._has_every_row = True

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
        rows = self._read_earlier(offset) if self._rows is None else self._rows
        digests = self._digests(row, _rows_in(value)[1])
        held = [entry for entry, each in zip(self._entries, digests, strict=False) if each in rows]
        if not self._has_every_row:
            return Held.UNKNOWN
        if not any(isinstance(entry, Edges) for entry in held):
            return Held.UNKNOWN if self.may_have_moved(offset, row) else Held.NO_EDGE
        return Held.ALL if row.key and held == self._entries else Held.UNKNOWN

    def lacks_old_row(self, offset: int, change: Change, value: bytes | None) -> bool:
        """Whether its table is being filled, and the change has come before its row."""
        if change.op not in ("u", "d") or not change.key or not self._may_fill(offset):
            return False
        rows = self._read_earlier(offset) if self._rows is None else self._rows
        if change.table not in self._filled:
            return False
        old = self._digests(change, _rows_in(value)[0])
        is_lacking = bool(old) and not any(each in rows for each in old)
        return is_lacking and not self.may_have_moved(offset, change)

    def matters(self, change: Change, value: bytes | None) -> bool:
        """Whether the graph depends on taking that change for an insert, by this partition."""
        rows = _rows_in(value)
        old, new = (set(self._digests(change, row)) for row in rows)
        return bool(old & new) or self._robs(change, rows)

    def is_robbed(self, table: int) -> bool:
        """Whether a change before its filling began may have removed another row's edge."""
        return table in self._robbed and table not in self._filled

    def count_owed(self, table: int) -> int:
        return len(self._owed.get(table, ()))

    def owed(self, table: int) -> Iterator[tuple[Entry, Row]]:
        """What the row that begins its filling must bring with it. Ask before that is noted."""
        owed = self._owed.get(table, {})
        offsets = {offset for offset, _ in owed.values()}
        for offset, key, value in self._reread(min(offsets), max(offsets) + 1)[0] if owed else ():
            if offset in offsets and (change := read_change(key, value)):
                row = _rows_in(value)[1]
                for entry, digest in zip(self._entries, self._digests(change, row), strict=True):
                    if row and digest in owed and owed[digest][0] == offset:
                        yield entry, row

    def note(self, offset: int, change: Change, value: bytes | None) -> None:
        """For each change that is applied."""
        if self._rows is None:
            return
        rows = _rows_in(value)
        old, new = (self._digests(change, row) for row in rows)
        if change.is_incremental and self._may_fill(offset) and new and new[0] not in self._rows:
            self._filled.add(change.table)
            for digest, (_, edge) in self._owed.pop(change.table, {}).items():
                self._add(self._rows, digest, edge)
        is_filled = change.table in self._filled and bool(change.key)
        if change.key and self._robs(change, rows) and not (is_filled or self._is_insert(offset)):
            self._robbed.add(change.table)
        owed, edges = self._owed[change.table], self._digests(change, rows[1], with_key=False)
        for digest in set(old) - set(new):
            self._rows.discard(digest)
            owed.pop(digest, None)
        for digest, edge in zip(new, edges, strict=True):
            if digest in self._rows:
                continue
            if is_filled or digest not in old or self._is_insert(offset):
                self._add(self._rows, digest, edge)
                owed.pop(digest, None)
            elif change.key:
                owed[digest] = offset, edge

    def _add(self, rows: "_DigestSet", digest: int, edge: int) -> None:
        rows.add(digest)
        for each in digest, edge:
            if each not in self._ever:
                self._ever.add(each)

    def _robs(self, change: Change, rows: tuple[Row | None, Row | None]) -> bool:
        """Whether it removes an edge that only another row has added. So a repeat does not."""
        old, new = (self._digests(change, row, with_key=False) for row in rows)
        own = self._digests(change, rows[0])
        return any(
            edge not in new and edge in self._ever and digest not in self._ever
            for entry, edge, digest in zip(self._entries, old, own, strict=False)
            if isinstance(entry, Edges)
        )

    def _read_earlier(self, end: int) -> "_DigestSet":
        self._rows = _DigestSet()
        records, self._has_every_row = self._reread(0, end)
        for offset, key, value in records if self._has_every_row else ():
            if change := read_change(key, value):
                self.note(offset, change, value)
        return self._rows

    def _digests(self, change: Change, row: Row | None, with_key: bool = True) -> list[int]:
        """As text, since an id may come as a number or as a string."""
        if row is None:
            return []
        whose = (change.table, change.key) if with_key else ()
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


def _rows_in(value: bytes | None) -> tuple[Row | None, Row | None]:
    """The old and the new one. Its format will judge whether it is valid."""
    try:
        envelope = read_envelope(value)
    except InvalidInput:
        return None, None
    return envelope.before, envelope.after
