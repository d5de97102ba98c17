"""The mapped tables: finding them and reading their rows."""

import re
from array import array
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import cached_property

import msgspec
import xxhash
from psycopg import sql
from psycopg.pq.abc import PGresult

from graphtide.connectors.mapping import MappingEntry
from graphtide.connectors.postgres.connection import Database
from graphtide.connectors.postgres.sums import LANES
from graphtide.connectors.rows import Row, RowMapper, numbers_in
from graphtide.connectors.streams import SourceError
from graphtide.protocol.errors import InvalidInput

_TABLE = """
    SELECT c.oid, n.nspname, c.relname, c.relkind = 'p',
        ARRAY(SELECT attname::text FROM pg_attribute
              WHERE attrelid = c.oid AND attnum > 0 AND attgenerated = '' AND NOT attisdropped),
        ARRAY(SELECT attname::text FROM pg_attribute
              WHERE attrelid = c.oid AND attgenerated <> '' AND NOT attisdropped),
        (SELECT coalesce(json_object_agg(attname, 8 * attlen - 1), '{}')
         FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
         WHERE attrelid = c.oid AND typoutput::text IN ('int2out', 'int4out', 'int8out')),
        ARRAY(SELECT attname::text FROM pg_attribute JOIN pg_constraint ON conrelid = attrelid
              WHERE attrelid = c.oid AND contype = 'p' AND NOT condeferrable
                AND attnum = ANY(conkey) ORDER BY attnum),
        ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0
              AND NOT has_column_privilege(attrelid, attnum, 'SELECT'))
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    WHERE c.oid = to_regclass(%s) AND c.relkind IN ('r', 'p')
"""
# Filters and lists of columns came with PostgreSQL 15, so they are looked up by name.
_PUBLISHED_WHOLE = """
    SELECT to_regclass(format('%%I.%%I', schemaname, tablename))::oid, to_jsonb(t) -> 'attnames'
    FROM pg_publication_tables t JOIN pg_publication p USING (pubname)
    WHERE pubname = %s AND pubinsert AND pubupdate AND pubdelete AND pubtruncate
        AND to_jsonb(t) ->> 'rowfilter' IS NULL
"""
YIELD_TO_MIGRATIONS = "SET LOCAL lock_timeout = '500ms'"  # so that a deadlock ends only this
_ONLY = re.compile(r"\A\s*only\s+", re.IGNORECASE)
_NUMBER = re.compile(rb"\d+(\.\d+)?(e[-+]?\d+)?")


@dataclass(frozen=True)
class MappedTable:
    name: str  # as the mapping has it
    oid: int
    rows: sql.Composed  # to select from or publish: with its partitions, but not what inherits it
    mapper: RowMapper
    unmapped: frozenset[str]  # its other columns
    generated: frozenset[str]  # but for these, which only some publications send
    bits: dict[str, int]  # for each column of integers, the most that one has
    lane: int = 0  # of the sums, for its rows
    is_partitioned: bool = False
    primary_key: tuple[str, ...] = ()
    unreadable: frozenset[str] = frozenset()  # columns that the role may not select

    @cached_property
    def readable(self) -> list[str]:
        """The columns that are sent, and that the role may select."""
        return sorted(self.unmapped.union(self.mapper.columns) - self.unreadable)

    def checksum(self, row: Row | None) -> int:
        """Of the mapped columns. No row has 0.

        Numbers count as the graph holds them, so that their columns' types may be widened.
        """
        if row is None:
            return 0
        keys, numbers = self._sorted_columns
        cells = [row.get(name) for name in keys]
        try:
            cells.append(array("f", numbers_in(row, numbers)).tobytes())
        except (InvalidInput, KeyError):  # a bad record, or a row that is no edge
            cells += (_rounded(row.get(name)) for name in numbers)
        return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(cells), self.oid)

    def as_record(self, old: Row | None, new: Row | None, key: Collection[str] = ()) -> bytes:
        """For the dead-letter file. A column that has since been renamed may be a mapped one."""
        hidden = (self.unmapped | self.generated).difference(key)

        def shown(row: Row) -> Row:
            cells = ((name, cell) for name, cell in row.items() if name not in hidden)
            return {name: cell and cell.decode(errors="replace") for name, cell in cells}

        return msgspec.json.encode({"before": old and shown(old), "after": new and shown(new)})

    @cached_property
    def _sorted_columns(self) -> tuple[list[str], list[str]]:
        """Those of keys, and those of numbers."""
        entries = self.mapper.entries
        keys = {name for entry in entries for name in entry.key_columns}
        return sorted(keys), sorted({name for entry in entries for name in entry.number_columns})


def bare_name(name: str) -> str:
    """Without the ONLY by which a mapping leaves out the tables that inherit from that one."""
    return _ONLY.sub("", name)


def find_tables(database: Database, sources: dict[str, list[MappingEntry]]) -> list[MappedTable]:
    """Each once, however many ways the mapping names it. Raises `SourceError`."""
    tables: dict[int, MappedTable] = {}
    for name, entries in sources.items():
        if not (found := database.execute(_TABLE, [bare_name(name)]).fetchone()):
            raise SourceError(f"there is no table {name}")
        oid, schema, own_name, is_partitioned, columns, generated, bits, key, unreadable = found
        mapper = RowMapper((tables[oid].mapper.entries if oid in tables else []) + entries)
        if missing := [column for column in mapper.columns if column not in columns]:
            raise SourceError(
                f"{name} has no column {missing[0]}, or it is generated, and so cannot be mapped"
            )
        rows = sql.SQL("{}" if is_partitioned else "ONLY {}")
        unmapped = frozenset(columns) - set(mapper.columns)
        tables[oid] = MappedTable(
            name,
            oid,
            rows.format(sql.Identifier(schema, own_name)),
            mapper,
            unmapped,
            frozenset(generated),
            bits,
            is_partitioned=is_partitioned,
            primary_key=tuple(key),
            unreadable=frozenset(unreadable),
        )
    lanes = {oid: rank % LANES for rank, oid in enumerate(sorted(tables))}
    return [replace(table, lane=lanes[oid]) for oid, table in tables.items()]


def unpublished_columns(
    database: Database, publication: str, tables: list[MappedTable]
) -> list[frozenset[str]]:
    """Each table's unmapped ones. Raises `SourceError` if any changes are left out."""
    published = dict[int, list[str] | None](
        database.execute(_PUBLISHED_WHOLE, [publication]).fetchall()
    )
    if missing := [table.name for table in tables if table.oid not in published]:
        raise SourceError(
            f"the publication {publication} lacks some changes of {missing[0]}. It must publish "
            "every kind of change, of every row, with publish_via_partition_root"
        )
    return [each.unmapped.difference(published[each.oid] or each.unmapped) for each in tables]


@contextmanager
def reading(
    database: Database, tables: list[MappedTable], snapshot: str | None = None
) -> Iterator[None]:
    """A transaction that sees one moment, and in which no table can be rewritten.

    A table that was rewritten after that moment, and before this had its lock, would look empty.
    """
    with database.transaction():
        database.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        if snapshot:
            database.execute(sql.SQL("SET TRANSACTION SNAPSHOT {}").format(snapshot))
        database.execute(YIELD_TO_MIGRATIONS)
        for table in tables:  # `LOCK` would need more than the right to read the mapped columns
            database.execute(sql.SQL("SELECT FROM {} LIMIT 0").format(table.rows))
        database.execute("SET LOCAL lock_timeout TO DEFAULT")
        yield


def read_rows(
    database: Database, table: MappedTable, count: int, more_columns: Collection[str] = ()
) -> Iterator[list[Row]]:
    """So many at a time, within `reading`. There is at least one list."""
    names = [*table.mapper.columns, *more_columns]
    declare = sql.SQL("DECLARE copied NO SCROLL CURSOR FOR {}").format(_select(table, names))
    database.execute(declare)
    found = count
    while found == count:
        rows = _rows(
            names, database.execute(sql.SQL("FETCH {} FROM copied").format(count)).pgresult
        )
        found = len(rows)
        yield rows
    database.execute("CLOSE copied")


def find_rows(database: Database, table: MappedTable, column: str, ids: list[bytes]) -> list[Row]:
    """Those that have one of these ids. Another table's may be too large for the column."""
    bits = table.bits.get(column, 63)
    digits = (each for each in ids if each.isdigit() and len(each) < 20)
    listed = b",".join(each for each in digits if not int(each) >> bits).decode()
    if not listed:
        return []
    names = table.mapper.columns
    query = sql.SQL(YIELD_TO_MIGRATIONS + "; {} WHERE {} = ANY({})")
    select = _select(table, names)
    cursor = database.execute(query.format(select, sql.Identifier(column), f"{{{listed}}}"))
    cursor.nextset()
    return _rows(names, cursor.pgresult)


def _rounded(cell: bytes | None) -> bytes | None:
    """With each number in its text as a 32-bit float, whatever else it holds."""
    return cell and _NUMBER.sub(lambda found: array("f", [float(found[0])]).tobytes(), cell)


def _select(table: MappedTable, names: list[str]) -> sql.Composed:
    listed = sql.SQL(", ").join(map(sql.Identifier, names))
    return sql.SQL("SELECT {} FROM {}").format(listed, table.rows)


def _rows(names: list[str], result: PGresult | None) -> list[Row]:
    """As the same text that the replication stream has, so that both give the same updates."""
    assert result is not None
    cell = result.get_value
    return [{name: cell(row, at) for at, name in enumerate(names)} for row in range(result.ntuples)]
