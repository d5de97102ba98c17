"""The messages of PostgreSQL's `pgoutput` plugin, in version 1 of its protocol. No I/O.

Only committed transactions are sent, whole and in order of commit. A change's offset is the LSN of
its transaction's commit and its number in the transaction, which are the same each time it is sent.

A partition's changes are sent as its table's. It is only *announced*, before the first of them. If
it lacks REPLICA IDENTITY FULL, its old rows are still marked as whole, with nulls beyond its key.
So a row of nulls is taken for a key only if such a partition has been announced. The fewer have
been, the surer that is, and a new connection begins with none.
"""

import struct
from copy import deepcopy
from typing import NamedTuple

import msgspec

from graphtide.connectors.postgres.tables import MappedTable
from graphtide.connectors.rows import Row
from graphtide.connectors.streams import Offset

_BEGIN, _COMMIT, _RELATION, _INSERT, _UPDATE, _DELETE, _TRUNCATE = b"BCRIUDT"
_WHOLE_OLD_ROW, _NEW_ROW, _TEXT, _NULL, _FULL = b"ONtnf"

_uint32 = struct.Struct(">I").unpack_from
_uint64 = struct.Struct(">Q").unpack_from
_transaction = struct.Struct(">QQI").unpack_from


class Transaction(msgspec.Struct, frozen=True, gc=False):
    commit_lsn: int
    commit_us: int
    xid: int


class Change(msgspec.Struct, gc=False):
    """An insert, update, delete or truncation of a mapped table."""

    transaction: Transaction
    offset: Offset
    table: MappedTable
    old: Row | None = None
    new: Row | None = None
    lacks_old_row: bool = False  # then `old` has at most a key
    is_doubtful: bool = False  # that is so only if it is from an earlier transaction's partition
    key_of: tuple[int, ...] = ()  # if `old` came as a whole row: the partitions whose key it may be
    row_of: tuple[int, ...] = ()  # and then those whose whole row it may be
    partition: int | None = None  # if it was announced with this change
    truncated: tuple[MappedTable, ...] = ()  # if it is a truncation: `table`, and any others

    def checksums(self) -> tuple[int, int]:
        """Of its old and its new row. An update with no old row at all leaves the edges alone.

        So it counts as nothing, and the sums stay right unless it has changed a mapped column.
        """
        if self.lacks_old_row and not self.old:
            return 0, 0
        return self.table.checksum(self.old), self.table.checksum(self.new)

    def checksum(self) -> int:
        """What it adds to the sum of the checksums of its table's rows."""
        old, new = self.checksums()
        return new - old


class TransactionCommit(msgspec.Struct, gc=False):
    transaction: Transaction
    changes: int
    end_lsn: int


class _Relation(NamedTuple):
    oid: int
    columns: list[str]
    key: frozenset[str] | None  # None if its old rows are whole


class _Key(NamedTuple):
    columns: frozenset[str]
    transaction: Transaction  # in which it was announced


class Decoder:
    """For the messages of one connection, in order."""

    def __init__(self, tables: list[MappedTable]) -> None:
        self.transaction: Transaction | None = None  # that is being received
        self._changes = 0  # in it so far
        self._tables = {table.oid: table for table in tables}
        self._columns: dict[int, list[str]] = {}  # by table, as last announced
        self._announced: _Relation | None = None  # last, and since the last change
        # By table, the keys of those of its partitions that send no more than that.
        self._keys: dict[int, dict[int, _Key]] = {oid: {} for oid in self._tables}
        self._partitions: dict[int, set[int]] = {oid: set() for oid in self._tables}  # announced

    def fork(self) -> "Decoder":
        """One that goes on from here by itself."""
        return deepcopy(self, {id(self._tables): self._tables})

    def take(self, message: bytes) -> Change | TransactionCommit | None:
        kind = message[0]
        if kind in (_INSERT, _UPDATE, _DELETE, _TRUNCATE):
            change = self._change(message)
            self._changes, self._announced = self._changes + 1, None
            return change
        if kind == _COMMIT:
            assert self.transaction
            commit = TransactionCommit(self.transaction, self._changes, _uint64(message, 10)[0])
            self.transaction = None
            return commit
        if kind == _BEGIN:
            self.transaction, self._changes = Transaction(*_transaction(message, 1)), 0
        elif kind == _RELATION:
            self._announced = _relation(message)
            self._columns[self._announced.oid] = self._announced.columns
        return None

    def _change(self, message: bytes) -> Change | None:
        assert self.transaction
        if not (tables := self._mapped_tables(message)):
            return None
        table = tables[0]
        change = Change(self.transaction, (self.transaction.commit_lsn, self._changes), table)
        if message[0] == _TRUNCATE:
            change.truncated = tables
            return change
        if self._announced and self._announced.oid != table.oid:
            change.partition = self._announced.oid
            self._partitions[table.oid].add(change.partition)
            self._keys[table.oid].pop(change.partition, None)
            if self._announced.key is not None:
                self._keys[table.oid][change.partition] = _Key(
                    self._announced.key, self.transaction
                )
        self._read_rows(message, change)
        return change

    def _mapped_tables(self, message: bytes) -> tuple[MappedTable, ...]:
        """Only a truncation may have several."""
        if message[0] != _TRUNCATE:
            table = self._tables.get(_uint32(message, 1)[0])
            return (table,) if table else ()
        oids = struct.unpack_from(f">{_uint32(message, 1)[0]}I", message, 6)
        return tuple(self._tables[oid] for oid in oids if oid in self._tables)

    def _read_rows(self, message: bytes, change: Change) -> None:
        columns = self._columns[change.table.oid]
        row, end = _row(message, 6, columns)
        if message[0] == _INSERT:
            change.new = row
            return
        if message[5] == _NEW_ROW:
            change.old, change.new, change.lacks_old_row = {}, row, True
            return
        is_whole = message[5] == _WHOLE_OLD_ROW
        keys = self._keys_like(change, row) if self._keys[change.table.oid] else {}
        if keys or not is_whole:
            row = {name: cell for name, cell in row.items() if cell is not None}
            change.lacks_old_row = not row.keys() >= set(change.table.mapper.columns)
            is_sure = not is_whole or any(
                key.transaction is self.transaction for key in keys.values()
            )
            change.is_doubtful = change.lacks_old_row and not is_sure
            if is_whole:
                others = self._partitions[change.table.oid] - self._keys[change.table.oid].keys()
                change.key_of, change.row_of = tuple(keys), () if change.partition else (*others,)
        change.old = row
        if message[0] == _UPDATE:
            change.new = row | _row(message, end + 1, columns)[0]

    def _keys_like(self, change: Change, old: Row) -> dict[int, _Key]:
        """Those that the old row may be, by partition."""
        filled = {name for name, cell in old.items() if cell is not None}
        return {
            partition: key
            for partition, key in self._keys[change.table.oid].items()
            if change.partition in (None, partition) and filled == key.columns & old.keys()
        }


def lsn_text(lsn: int) -> str:
    return f"{lsn >> 32:X}/{lsn & 0xFFFFFFFF:X}"


def lsn_number(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def _relation(message: bytes) -> _Relation:
    identity_at = message.index(0, message.index(0, 5) + 1) + 1  # past two names
    at = identity_at + 3  # past the count of columns
    is_key = {}
    while at < len(message):
        end = message.index(0, at + 1)
        is_key[message[at + 1 : end].decode()] = message[at]
        at = end + 9  # past the column's type
    key = None if message[identity_at] == _FULL else frozenset(filter(is_key.get, is_key))
    return _Relation(_uint32(message, 1)[0], list(is_key), key)


def _row(message: bytes, at: int, columns: list[str]) -> tuple[Row, int]:
    """And where it ends. A large value that an update did not change is left out."""
    row: Row = {}
    at += 2
    for name in columns:
        if message[at] == _TEXT:
            start = at + 5
            at = start + _uint32(message, at + 1)[0]
            row[name] = message[start:at]
        else:
            if message[at] == _NULL:
                row[name] = None
            at += 1
    return row, at
