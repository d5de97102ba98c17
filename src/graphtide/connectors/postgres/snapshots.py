"""Which transactions a query sees. A slot may send a commit before or after it can be seen."""

import time
from typing import NamedTuple

from graphtide.connectors.postgres.connection import Database
from graphtide.connectors.postgres.pgoutput import lsn_number, lsn_text

_XIDS = 2**32
_POLL_S = 0.01
_CURRENT = """
    SELECT txid_snapshot_xmax(s), ARRAY(SELECT txid_snapshot_xip(s)),
        pg_current_wal_insert_lsn()::text
    FROM txid_current_snapshot() s
"""


class Snapshot(NamedTuple):
    next_xid: int
    running: frozenset[int]
    lsn: int  # all that it sees was committed before this

    def sees(self, xid: int) -> bool:
        """Of a transaction that commits."""
        return is_older(xid, self.next_xid) and xid not in self.running


def is_older(xid: int, other: int) -> bool:
    """Ids of transactions go round in a circle."""
    return (xid - other) % _XIDS >= _XIDS // 2


def current_snapshot(database: Database) -> Snapshot:
    [(next_xid, running, lsn)] = database.execute(_CURRENT)
    return Snapshot(next_xid, frozenset(xid % _XIDS for xid in running), lsn_number(lsn))


def await_visibility(database: Database, xid: int) -> None:
    """A commit is sent once it is on disk, but is seen only once the standbys have it too."""
    while not current_snapshot(database).sees(xid):
        time.sleep(_POLL_S)


def await_flush(database: Database, lsn: int) -> None:
    """An asynchronous commit is seen before it is on disk."""
    database.execute("SELECT txid_current()")  # whose own commit has the log written out
    query = "SELECT pg_current_wal_flush_lsn() >= %s::pg_lsn"
    while database.execute(query, [lsn_text(lsn)]).fetchone() != (True,):
        time.sleep(_POLL_S)
