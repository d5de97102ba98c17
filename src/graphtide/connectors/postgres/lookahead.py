"""Whether the rows that a query has just found are those of the transaction that is being applied.

A query shows the present. So the stream is read ahead, up to that moment, for changes of the same
ids. Where that does not show that there are none, the caller needs a survey.
"""

from collections.abc import Callable, Collection
from itertools import islice

from graphtide.connectors.postgres.connection import Database
from graphtide.connectors.postgres.pgoutput import Change, Decoder
from graphtide.connectors.postgres.slot import DATA, DATA_HEADER_BYTES, KEEPALIVE, Slot
from graphtide.connectors.postgres.snapshots import current_snapshot

# Beyond either limit, a survey is cheaper, since one covers the whole backlog.
_MOST_MESSAGES = 2000
_MOST_WAIT_S = 0.5

Columns = Collection[tuple[int, str]]  # each after its table's oid
AreUnchanged = Callable[[Columns, set[bytes]], bool]


def are_unchanged(
    database: Database, slot: Slot, decoder: Decoder, columns: Columns, ids: set[bytes]
) -> bool:
    """Of the rows with such an id in such a column, from the decoder's last commit until now."""
    now_lsn, ahead = current_snapshot(database).lsn, decoder.fork()
    for message in islice(slot.preview(_MOST_WAIT_S), _MOST_MESSAGES):
        if message[0] == KEEPALIVE and int.from_bytes(message[1:9]) >= now_lsn:
            return True
        if message[0] == DATA:
            event = ahead.take(message[DATA_HEADER_BYTES:])
            if ahead.transaction and ahead.transaction.commit_lsn >= now_lsn:
                return True
            if isinstance(event, Change) and _touches(event, columns, ids):
                return False
    return False


def _touches(change: Change, columns: Columns, ids: set[bytes]) -> bool:
    names = [name for oid, name in columns if oid == change.table.oid]
    return any(row.get(name) in ids for row in (change.old, change.new) if row for name in names)
