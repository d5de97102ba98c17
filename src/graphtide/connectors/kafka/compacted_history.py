"""Debezium's changes that compaction had thinned out before a connector first began. No I/O.

What is left of a row may be only an update, or a delete. Its old row was then never added, and
must not be removed: that could take another row's copy of the same edge. And its new row must be
added, even if the update changed no mapped column. So once a record is missing, each key's last
row is remembered until the history ends.

A successor reads those from the topic again. The bookmark has a sum of the rows that were applied,
which shows whether compaction has taken one since.
"""

from collections.abc import Callable, Iterable

import msgspec

from graphtide.connectors.kafka.envelopes import digest_of
from graphtide.connectors.kafka.formats import read_envelope
from graphtide.connectors.kafka.recent_changes import Record
from graphtide.connectors.rows import Row
from graphtide.protocol.errors import Error, InvalidInput

MOST_ROWS = 2_000_000  # of a partition, at about 100 bytes each

_SUMS = 2**16


class RowUnknown(Error):
    """It cannot be told which row the graph has for a key."""


class CompactedHistory:
    """For a partition with edges. `earlier` gives the keys and values before an offset."""

    def __init__(
        self,
        columns: list[str],
        total: int,
        is_whole: Callable[[int], bool],
        earlier: Callable[[int], Iterable[tuple[bytes, bytes | None]]],
    ) -> None:
        self.total = total
        self._columns = columns
        self._is_whole, self._earlier = is_whole, earlier
        self._rows: dict[int, int] | None = None  # digests, by those of their keys
        self._is_full = False

    def take(self, offset: int, key: bytes, value: bytes | None) -> bytes | None:
        """The value to apply in its place. Raises `RowUnknown`."""
        if not (digests := self._digests(value)):
            return value
        old, new = digests
        if old and not self._is_whole(offset) and not self._has_row(offset, key, old):
            old, value = 0, as_insert(value)
        self._note(key, new)
        self.total = (self.total + new - old) % _SUMS
        return value

    def old_rows(self, records: Iterable[Record]) -> dict[bytes | None, tuple[int, int]]:
        """For each key whose first record has an old row: that offset, and the row's digest."""
        firsts: dict[bytes | None, tuple[int, int]] = {}
        for offset, key, value in records:
            if key is not None and key not in firsts:
                firsts[key] = offset, (self._digests(value) or (0, 0))[0]
        return {key: first for key, first in firsts.items() if first[1]}

    def adds_up(self, end: int, more: Iterable[int]) -> bool:
        """Whether the rows that were applied are those that the topic now has, and some more."""
        rows = self._read_rows(end)
        return not self._is_full and (sum(rows.values()) + sum(more)) % _SUMS == self.total

    def _read_rows(self, end: int) -> dict[int, int]:
        self._rows, self._is_full = {}, False
        for key, value in self._earlier(end):
            if digests := self._digests(value):
                self._note(key, digests[1])
        return self._rows

    def _has_row(self, offset: int, key: bytes, old: int) -> bool:
        if self._rows is None and not self.adds_up(offset, ()) and not self._is_full:
            raise RowUnknown
        assert self._rows is not None
        known = self._rows.get(digest_of(key))
        if known not in (None, 0, old) or (known is None and self._is_full):
            raise RowUnknown
        return known == old

    def _note(self, key: bytes, row: int) -> None:
        if self._rows is None:
            return
        if (digest := digest_of(key)) in self._rows or len(self._rows) < MOST_ROWS:
            self._rows[digest] = row
        else:
            self._is_full = True

    def _digests(self, value: bytes | None) -> tuple[int, int] | None:
        """Of the old row and the new one, and 0 for none. None if it is no change."""
        try:
            envelope = read_envelope(value)
        except InvalidInput:
            return None
        return self._digest(envelope.before), self._digest(envelope.after)

    def _digest(self, row: Row | None) -> int:
        return 0 if row is None else digest_of(*map(row.get, self._columns)) + 1


def as_insert(value: bytes | None) -> bytes | None:
    """A change as if there had been no old row. Raises `InvalidInput`."""
    new = read_envelope(value).after if value else None
    return None if new is None else msgspec.json.encode({"op": "c", "after": new})
