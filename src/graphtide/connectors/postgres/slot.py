"""A replication slot: making it, looking into it, and receiving from it."""

import logging
import struct
import time
from collections import deque
from collections.abc import Iterator

import psycopg
from psycopg import pq
from psycopg.errors import error_from_result

from graphtide.connectors.postgres.connection import Database
from graphtide.connectors.postgres.pgoutput import Change, Decoder, lsn_number, lsn_text
from graphtide.connectors.postgres.tables import MappedTable
from graphtide.connectors.streams import SourceError
from graphtide.log.messages import checksum
from graphtide.system.polling import readable

DATA, KEEPALIVE = b"wk"
DATA_HEADER_BYTES = 25

_STATUS = struct.Struct(">cQQQQ?")  # received, saved and applied LSNs, time, whether to answer
_POSTGRES_EPOCH_S = 946_684_800
_PAGE_BYTES = 8192  # of the log
_HAS_FAILOVER = 170_000  # the first version whose standbys can keep a copy of a slot

logger = logging.getLogger(__name__)


class Slot:
    """Its publication has the same name."""

    def __init__(self, name: str, database: Database, replication: Database) -> None:
        self.name = name
        self._database = database
        self._replication = replication
        self._lock = checksum(name.encode())
        self._previewed = deque[bytes]()
        self._can_fail_over = database.info.server_version >= _HAS_FAILOVER

    def take_turn(self) -> bool:
        """False while another process prepares to receive, under this lock, or receives."""
        query = """SELECT pg_try_advisory_lock(%s)
            AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = %s AND active)"""
        return self._database.execute(query, [self._lock, self.name]).fetchone() == (True,)

    def confirmed_lsn(self) -> int | None:
        """None if there is no such slot."""
        query = "SELECT confirmed_flush_lsn::text FROM pg_replication_slots WHERE slot_name = %s"
        found = self._database.execute(query, [self.name]).fetchone()
        return lsn_number(found[0] or "0/0") if found else None

    def end_of_log(self, applied_lsn: int) -> int:
        """All that is on disk. That may end within a record, which no slot can send as it is."""
        [(text,)] = self._database.execute("SELECT pg_current_wal_flush_lsn()::text")
        if applied_lsn < (lsn := lsn_number(text)) and lsn % _PAGE_BYTES == 0:
            self._database.execute("SELECT txid_current()")  # whose commit has the rest written
        return lsn

    def oldest_xid(self) -> int | None:
        """Older transactions ended before any that it will send. None if the slot is lost."""
        query = (
            "SELECT max(catalog_xmin::text::int8) FROM pg_replication_slots WHERE slot_name = %s"
        )
        [(xid,)] = self._database.execute(query, [self.name])
        return None if xid is None else int(xid)

    def require_changes_from(self, lsn: int) -> int:
        """Returns where it has them from. Raises `SourceError`."""
        confirmed_lsn = self.confirmed_lsn()
        if confirmed_lsn is None or confirmed_lsn > lsn:
            raise SourceError(
                f"the slot {self.name} no longer has the changes after {lsn_text(lsn)}, since it "
                "was dropped, or read by something else, or read on after the backup that this "
                "cluster was restored from. Follow a new slot into an empty cluster"
            )
        return confirmed_lsn

    def create(self) -> tuple[int, str]:
        """Returns its first LSN, and the name of a snapshot of all that was committed before."""
        options = "(SNAPSHOT 'export', FAILOVER)" if self._can_fail_over else "EXPORT_SNAPSHOT"
        create = f'CREATE_REPLICATION_SLOT "{self.name}" LOGICAL pgoutput {options}'
        [(_, start, snapshot, _)] = self._replication.execute(create)
        return lsn_number(start), snapshot

    def enable_failover(self) -> None:
        """For one that an earlier release made, or an earlier version of PostgreSQL."""
        query = "SELECT FROM pg_replication_slots WHERE slot_name = %s AND NOT failover"
        if self._can_fail_over and self._database.execute(query, [self.name]).rowcount:
            self._replication.execute(f'ALTER_REPLICATION_SLOT "{self.name}" (FAILOVER)')

    def drop(self) -> None:
        """One of that name in another database is not ours."""
        drop = """SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
            WHERE slot_name = %s AND database = current_database()"""
        self._database.execute(drop, [self.name])

    def peek(self, tables: list[MappedTable], end_lsn: int) -> Iterator[Change]:
        """The changes that it holds and that were committed before `end_lsn`. It keeps them."""
        query = """SELECT data FROM pg_logical_slot_peek_binary_changes(%s, %s::pg_lsn, NULL,
            'proto_version', '1', 'publication_names', %s)"""
        decoder, values = Decoder(tables), [self.name, lsn_text(end_lsn), self.name]
        for (message,) in self._database.cursor(binary=True).stream(query, values):
            if isinstance(change := decoder.take(message), Change):
                yield change

    def start(self, lsn: int) -> None:
        options = f"proto_version '1', publication_names '{self.name}'"
        command = f'START_REPLICATION SLOT "{self.name}" LOGICAL {lsn_text(lsn)} ({options})'
        result = self._replication.pgconn.exec_(command.encode())
        if result.status != pq.ExecStatus.COPY_BOTH:
            raise error_from_result(result)
        # Only now can nothing else move the slot. The server would begin later without a word.
        self.require_changes_from(lsn)
        self._database.execute("SELECT pg_advisory_unlock(%s)", [self._lock])
        logger.info("streaming changes from %s", lsn_text(lsn))

    def receive(self, most: int, timeout_s: float) -> Iterator[bytes]:
        """The messages that have arrived. It waits only for the first."""
        connection = self._replication.pgconn
        previewed = self._previewed
        readable([connection.socket], 0 if previewed else timeout_s)
        for _ in range(most):
            if not (message := previewed.popleft() if previewed else _next_message(connection)):
                return
            yield message

    def preview(self, timeout_s: float) -> Iterator[bytes]:
        """The messages that `receive` will give next, as far as they arrive in that time."""
        connection, deadline_s = self._replication.pgconn, time.monotonic() + timeout_s
        yield from self._previewed
        while True:
            if message := _next_message(connection):
                self._previewed.append(message)
                yield message
            elif (left_s := deadline_s - time.monotonic()) > 0:
                readable([connection.socket], left_s)
            else:
                return

    def confirm(self, lsn: int) -> None:
        now_us = int((time.time() - _POSTGRES_EPOCH_S) * 1e6)
        self._replication.pgconn.put_copy_data(_STATUS.pack(b"r", lsn, lsn, lsn, now_us, False))
        self._replication.pgconn.flush()


def _next_message(connection: pq.abc.PGconn) -> bytes:
    """Empty if none has arrived."""
    size, message = connection.get_copy_data(1)
    if size == 0:
        connection.consume_input()
        size, message = connection.get_copy_data(1)
    if size < 0:
        result = connection.get_result()
        if result and result.status == pq.ExecStatus.FATAL_ERROR:
            raise error_from_result(result)
        raise psycopg.OperationalError("the server has ended the replication")
    return bytes(message)
