"""Whether the graph already has the rows that one of Debezium's snapshots brings. No I/O.

A bookmark has no room for that, so the partition is read again when a snapshot needs it. An
ordinary snapshot must be the first that is heard of its table. An incremental one is taken among
the table's changes, and goes back after a crash, so each of its rows is looked up.
"""

from collections.abc import Callable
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
    """

    def __init__(
        self,
        entries: list[Entry],
        reread: Reread,
        is_insert: Callable[[int], bool],
        may_have_moved: Callable[[int, Change], bool],
    ) -> None:
        self._entries, self._reread, self._is_insert = entries, reread, is_insert
        self._may_have_moved = may_have_moved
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
            return Held.UNKNOWN if self._may_have_moved(offset, row) else Held.NO_EDGE
        return Held.ALL if row.key and held == self._entries else Held.UNKNOWN

    def note(self, offset: int, change: Change, value: bytes | None) -> None:
        """For each change that is applied."""
        if self._rows is None:
            return
        old, new = (self._digests(change, row) for row in _rows_in(value))
        for digest in set(old) - set(new):
            self._rows.discard(digest)
        for digest in new:
            if digest not in self._rows and (digest not in old or self._is_insert(offset)):
                self._rows.add(digest)

    def _read_earlier(self, end: int) -> "_DigestSet":
        self._rows = _DigestSet()
        records, self._has_every_row = self._reread(0, end)
        for offset, key, value in records if self._has_every_row else ():
            if change := read_change(key, value):
                self.note(offset, change, value)
        return self._rows

    def _digests(self, change: Change, row: Row | None) -> list[int]:
        """As text, since an id may come as a number or as a string."""
        if row is None:
            return []
        return [
            digest_of(change.table, change.key, number, [str(row.get(name)) for name in columns])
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
