"""Which transactions a query sees. A slot may send a commit before or after it can be seen."""

import time
from typing import NamedTuple

from graphtide.connectors.postgres.connection import Database
from graphtide.connectors.postgres.pgoutput import lsn_number, lsn_text

_XIDS = 2**32
_POLL_S = 0.01
_STANDBY_S = 1.0
_MAY_BE_STANDBY = """
    SELECT FROM lower(current_setting('synchronous_standby_names')) names
    WHERE strpos(names, '*') > 0 OR strpos(names, lower(current_setting('application_name'))) > 0
"""
_CURRENT = """
    SELECT txid_snapshot_xmax(s), ARRAY(SELECT txid_snapshot_xip(s)),
        pg_current_wal_insert_lsn()::text
    FROM txid_current_snapshot() s
"""


class TransactionSnapshot(NamedTuple):
    next_xid: int
    running: frozenset[int]
    lsn: int  # all that it sees was committed before this

    def sees(self, xid: int) -> bool:
        """Of a transaction that commits."""
        return is_older(xid, self.next_xid) and xid not in self.running

    def began_since(self, xid: int, oldest: int | None) -> bool:
        """Unlike `is_older`, this is right for an id from long ago too."""
        return oldest is None or (xid - oldest) % _XIDS <= (self.next_xid - oldest) % _XIDS


def is_older(xid: int, other: int) -> bool:
    """Ids of transactions go round in a circle."""
    return (xid - other) % _XIDS >= _XIDS // 2


def current_snapshot(database: Database) -> TransactionSnapshot:
    [(next_xid, running, lsn)] = database.execute(_CURRENT)
    return TransactionSnapshot(next_xid, frozenset(xid % _XIDS for xid in running), lsn_number(lsn))


def await_visibility(database: Database, xid: int) -> bool:
    """A commit is sent once it is on disk, but is seen only once the standbys have it too.

    Returns false if it takes long, and the standby that it waits for may be this very connector.
    """
    deadline_s = time.monotonic() + _STANDBY_S
    while not current_snapshot(database).sees(xid):
        if time.monotonic() > deadline_s and database.execute(_MAY_BE_STANDBY).rowcount:
            return False
        time.sleep(_POLL_S)
    return True


def is_running(database: Database, xid: int) -> bool:
    """Or waits for a standby. Unlike a snapshot, this is right however old the id is."""
    query = "SELECT FROM pg_locks WHERE transactionid = %s::xid"
    return bool(database.execute(query, [str(xid)]).rowcount)


def await_flush(database: Database, lsn: int) -> None:
    """An asynchronous commit is seen before it is on disk."""
    database.execute("SELECT txid_current()")  # whose own commit has the log written out
    query = "SELECT pg_current_wal_flush_lsn() >= %s::pg_lsn"
    while database.execute(query, [lsn_text(lsn)]).fetchone() != (True,):
        time.sleep(_POLL_S)
