"""Reading the stream ahead of the transaction that is being applied.

A query shows the present. The changes up to that moment tell how its rows differ from those of the
transaction. Where there are too many, or they do not arrive, the caller needs a survey.
"""

from collections.abc import Collection, Iterator
from itertools import islice

from graphtide.connectors.postgres.connection import Database
from graphtide.connectors.postgres.pgoutput import Change, Decoder
from graphtide.connectors.postgres.slot import DATA, DATA_HEADER_BYTES, KEEPALIVE, Slot
from graphtide.connectors.postgres.snapshots import current_snapshot

# Beyond either limit, a survey is cheaper, since one covers the whole backlog.
_MOST_MESSAGES = 2000
_MOST_WAIT_S = 0.5

Columns = Collection[tuple[int, str]]  # each after its table's oid


class Lookahead:
    """From the decoder's last commit on."""

    def __init__(self, database: Database, slot: Slot, decoder: Decoder) -> None:
        self._database, self._slot, self._decoder = database, slot, decoder

    def _changes_before(self, end_lsn: int) -> list[Change] | None:
        """All that were committed before it, or else None."""
        changes = list[Change]()
        for lsn, change in self._read():
            if lsn >= end_lsn:
                return changes
            if change:
                changes.append(change)
        return None

    def are_unchanged(self, columns: Columns, ids: set[bytes]) -> bool:
        """Whether it is certain of the rows with such an id in such a column, until now."""
        changes = self._changes_before(current_snapshot(self._database).lsn)
        return changes is not None and not any(_touches(each, columns, ids) for each in changes)

    def _read(self) -> Iterator[tuple[int, Change | None]]:
        """Each after an LSN before which all commits have been given."""
        ahead = self._decoder.fork()
        for message in islice(self._slot.preview(_MOST_WAIT_S), _MOST_MESSAGES):
            if message[0] == KEEPALIVE:
                yield int.from_bytes(message[1:9]), None
            elif message[0] == DATA:
                event = ahead.take(message[DATA_HEADER_BYTES:])
                if ahead.transaction:
                    yield ahead.transaction.commit_lsn, event if isinstance(event, Change) else None


def _touches(change: Change, columns: Columns, ids: set[bytes]) -> bool:
    names = [name for oid, name in columns if oid == change.table.oid]
    return any(row.get(name) in ids for row in (change.old, change.new) if row for name in names)
