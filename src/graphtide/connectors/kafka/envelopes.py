"""Where in its database's log a change of Debezium's is from, as its `source` says. No I/O.

| database | its place | what else tells changes apart |
|---|---|---|
| PostgreSQL | `sequence`: the commit before its transaction, and its own LSN | only the row |
| MySQL, MariaDB | `file` and `pos`, which all of a compressed transaction shares | `row` |
| SQL Server, Db2, Informix | `commit_lsn` | `change_lsn`, `event_serial_no` |
| Oracle | `commit_scn`, for each thread of its log | `txId`, `txSeq`, `scn`, `row_id` |
| any other | none that has an order | all of `source` |
"""

import re
from enum import Enum, auto
from functools import lru_cache
from typing import Any

import msgspec
import xxhash

Place = tuple[int, int]

NO_TABLE = 0

_SEQUENCE = re.compile(r'\[(?:null|"(\d{1,19})"), ?"(\d{1,19})"\]')
_FILE = re.compile(r".*\.(\d{1,18})")
_NUMBER = re.compile(r"[0-9a-fA-F]{1,32}")
_COMMON_FIELDS = {
    *("version", "connector", "name", "db", "schema", "table", "snapshot", "sequence"),
    *("ts_ms", "ts_us", "ts_ns"),
}


class Order(Enum):
    """What a place says."""

    SEQUENCE = auto()  # it rises, and only the rows of one COPY share it
    BINLOG = auto()  # it rises, and equal statements of one transaction may look alike
    COMMIT = auto()  # it rises, and no two changes look alike
    NONE = auto()  # only whether two changes may be of one transaction


class Change(msgspec.Struct, gc=False):
    op: str
    is_incremental: bool  # a row of a snapshot that is taken while changes go on
    is_first: bool  # of its table's rows in a snapshot. Only Debezium 2 and later say so.
    table: int  # a hash of its name
    log: int  # and of its log's. Places in different logs have no order.
    order: Order
    place: Place
    time_ms: int  # by the database's clock, and not always in the order of the log
    published_ns: int  # by Debezium's clock, or 0 if it does not say
    key: int  # a hash of its record's, or 0 for none. Its columns need not be in the rows.
    rows: int  # a short hash of the old and the new row
    digest: int  # of all that is the same when it is published again from the same log
    global_id: int  # as `digest`, but the same in a replica's log. 0 if there is none.


class _Source(msgspec.Struct, gc=False):
    connector: Any = None
    name: str | None = ""
    db: str | None = ""
    schema: str | None = ""
    table: str | None = ""
    ts_ms: int = 0
    snapshot: Any = None
    sequence: Any = None
    server_id: int | str | None = None
    gtid: Any = None
    file: Any = None
    pos: Any = None
    row: Any = None
    commit_lsn: Any = None
    change_lsn: Any = None
    event_serial_no: Any = None
    commit_scn: Any = None
    redo_thread: int | str | None = None
    scn: Any = None
    row_id: Any = None
    transaction: Any = msgspec.field(default=None, name="txId")
    number: Any = msgspec.field(default=None, name="txSeq")


class _Envelope(msgspec.Struct, gc=False):
    op: str = ""
    before: msgspec.Raw = msgspec.Raw()
    after: msgspec.Raw = msgspec.Raw()
    source: msgspec.Raw = msgspec.Raw(b"{}")
    ts_ms: Any = None
    ts_ns: Any = None
    payload: "_Envelope | None" = None


_ENVELOPE = msgspec.json.Decoder(_Envelope)
_SOURCE = msgspec.json.Decoder(_Source)
_NULL = msgspec.Raw(b"null")
_long_hash = xxhash.xxh3_64_intdigest


def read_change(key: bytes | None, value: bytes | None) -> Change | None:
    """None if it does not say where it is from. Its format will judge whether it is valid."""
    try:
        envelope = _ENVELOPE.decode(value or b"{}")
        return _change(envelope.payload or envelope, 0 if key is None else _long_hash(key))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None


def read_unplaced(key: bytes | None, value: bytes | None) -> Change | None:
    """What can be said of one that `read_change` cannot place, if it has a key. Its digest is 0.

    A snapshot that does not say what kind it is may be incremental.
    """
    if key is None or value is None:
        return None
    try:
        envelope = _ENVELOPE.decode(value)
        envelope = envelope.payload or envelope
        source = _Source() if envelope.source == _NULL else _SOURCE.decode(envelope.source)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None
    op, table = envelope.op, _table_of(source) if source.table else NO_TABLE
    is_incremental = op == "r" and source.snapshot in (None, "incremental")
    return Change(
        op, is_incremental, False, table, 0, Order.NONE, (0, 0), 0, 0, _long_hash(key), 0, 0, 0
    )


def digest_of(*parts: object) -> int:
    return _long_hash(msgspec.json.encode(parts))


@lru_cache(1024)
def _short_hash(*names: object) -> int:
    return xxhash.xxh32_intdigest(repr(names).encode())


def _change(envelope: _Envelope, key: int) -> Change | None:
    source, op = _SOURCE.decode(envelope.source), envelope.op
    if not (found := _place(source, op) or _unordered(source, envelope.source, op)):
        return None
    order, log, place = found
    table = _table_of(source)
    rows = b"%b %b" % (envelope.before, envelope.after)
    # A snapshot's rows, and all of Db2's changes, have the time at which they were read.
    time_ms = 0 if op == "r" or source.connector == "db2" else source.ts_ms % 2**63
    same = table, op, key, _long_hash(rows), time_ms, source.row
    within = source.change_lsn, source.event_serial_no, source.scn, source.row_id, source.number
    return Change(
        op,
        source.snapshot == "incremental",
        source.snapshot in ("first", "first_in_data_collection"),
        table,
        _short_hash(source.name, log),
        order,
        place,
        time_ms,
        _published_ns(envelope),
        key,
        xxhash.xxh32_intdigest(rows),
        digest_of(same, place, within, source.transaction),
        digest_of(same, source.gtid) if source.gtid and order is Order.BINLOG else 0,
    )


def _table_of(source: _Source) -> int:
    return _short_hash(source.name, source.db, source.schema, source.table)


def _published_ns(envelope: _Envelope) -> int:
    if type(envelope.ts_ns) is int:
        return envelope.ts_ns
    return envelope.ts_ms * 10**6 if type(envelope.ts_ms) is int else 0


def _place(source: _Source, op: str) -> tuple[Order, object, Place] | None:
    """And what tells its log from the others that one connector of Debezium's may read."""
    if source.sequence and (found := _SEQUENCE.fullmatch(str(source.sequence))):
        return Order.SEQUENCE, source.db, (int(found[1] or 0), int(found[2]))
    if type(source.pos) is int and (found := _FILE.fullmatch(str(source.file))):
        return Order.BINLOG, source.server_id, (int(found[1]), source.pos % 2**64)
    commit = source.commit_lsn or source.commit_scn or (source.scn if op == "r" else None)
    # Decimal numbers keep their order when they are read as hexadecimal ones.
    if commit and (found := _NUMBER.fullmatch(str(commit).replace(":", ""))):
        return Order.COMMIT, (source.db, source.redo_thread), divmod(int(found[0], 16), 2**64)
    return None


def _unordered(source: _Source, whole: msgspec.Raw, op: str) -> tuple[Order, object, Place] | None:
    """Without a field of its database's own, two changes could be alike by chance."""
    if not source.connector or msgspec.json.decode(whole).keys() <= _COMMON_FIELDS:
        return None
    # The rows of one snapshot must share a place, and each has its own time.
    return Order.NONE, source.db, (0, 0 if op == "r" else _long_hash(bytes(whole)))
