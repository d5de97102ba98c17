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

from graphtide.connectors.mapping import EdgeMapping, MappingEntry, VertexMapping
from graphtide.connectors.postgres.connection import Database
from graphtide.connectors.postgres.sums import LANES
from graphtide.connectors.row_filter import RowFilter
from graphtide.connectors.rows import Row, RowMapper, numbers_in
from graphtide.connectors.streams import SourceError
from graphtide.protocol.columns import TEXT_ADVICE
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.type_names import edge_type_number, vertex_type_number
from graphtide.protocol.updates import type_tables

_TABLE = """
    SELECT c.oid, n.nspname, c.relname, c.relkind = 'p',
        ARRAY(SELECT attname::text FROM pg_attribute
              WHERE attrelid = c.oid AND attnum > 0 AND attgenerated = '' AND NOT attisdropped),
        ARRAY(SELECT attname::text FROM pg_attribute
              WHERE attrelid = c.oid AND attgenerated <> '' AND NOT attisdropped),
        ARRAY(SELECT attname::text FROM pg_attribute JOIN pg_constraint ON conrelid = attrelid
              WHERE attrelid = c.oid AND contype = 'p' AND NOT condeferrable
                AND attnum = ANY(conkey) ORDER BY attnum),
        ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0
              AND NOT has_column_privilege(attrelid, attnum, 'SELECT')),
        (SELECT json_object_agg(attname, typoutput::text)
         FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = c.oid)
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
_BITS = {"int2out": 15, "int4out": 31}
_TEXT_OUTPUTS = ("uuid_out", "textout", "varcharout", "bpcharout", "citextout")
_UUID = re.compile(rb"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
_SPECIAL = re.compile(rb'["\\]')  # within an array's element
_NUMBER = re.compile(rb"\d+(\.\d+)?(e[-+]?\d+)?")


@dataclass(frozen=True)
class MappedTable:
    name: str  # as the mapping has it
    oid: int
    rows: sql.Composed  # to select from or publish: with its partitions, but not what inherits it
    mapper: RowMapper
    unmapped: frozenset[str]  # its other columns
    generated: frozenset[str]  # but for these, which only some publications send
    outputs: dict[str, str]  # by column, the function that gives its values as text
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

        Numbers count as the graph holds them, so that their columns' types may be widened. A filter
        counts only by what it leaves out, so that it may be changed if no verdict does.
        """
        if row is None:
            return 0
        left_out = []
        if self.filters:
            whole = dict.fromkeys(self.mapper.columns) | row
            if not (entries := [x for x in self.mapper.entries if x.admitted(whole)]):
                return 0
            left_out = self.left_out(entries)
        keys, numbers = self.sorted_columns
        cells: list[object] = [row.get(name) for name in keys]
        try:
            cells.append(array("f", numbers_in(row, numbers)).tobytes())
        except (InvalidInput, KeyError):  # a bad record, or a row that is no edge
            cells += (_rounded(row.get(name)) for name in numbers)
        cells += left_out
        return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(cells), self.oid)

    @cached_property
    def filters(self) -> list[RowFilter]:
        return list({each.row_filter: 0 for each in self.mapper.entries if each.where})

    def terms(self, entry: MappingEntry) -> list[str]:
        """All that decides which edges and features a row has, if it passes. They are stored."""
        return [
            f"{self.oid} {name}={value}"
            for name, value in vars(entry).items()
            if value is not None and name not in ("table", "on_delete", "ignore", "where")
        ]

    def left_out(self, admitting: list[MappingEntry]) -> list[list[str]]:
        """What ends the cells of a checksum, for a row that only these entries admit."""
        return sorted(self.terms(each) for each in self.mapper.entries if each not in admitting)

    def as_record(self, old: Row | None, new: Row | None, key: Collection[str] = ()) -> bytes:
        """For the dead-letter file. A column that has since been renamed may be a mapped one."""
        hidden = (self.unmapped | self.generated).difference(key)

        def shown(row: Row) -> Row:
            cells = ((name, cell) for name, cell in row.items() if name not in hidden)
            return {name: cell and cell.decode(errors="replace") for name, cell in cells}

        return msgspec.json.encode({"before": old and shown(old), "after": new and shown(new)})

    @cached_property
    def sorted_columns(self) -> tuple[list[str], list[str]]:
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
        oid, schema, own_name, is_partitioned, columns, generated, key, unreadable, outputs = found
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
            outputs,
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


def find_rows(database: Database, table: MappedTable, column: str, ids: list[bytes]) -> list[Row]:
    """Those that have one of these ids. Another table's may not fit the column."""
    fitting = [each for each in ids if _fits(each, table.outputs.get(column, ""))]
    if not (listed := b",".join(b'"%s"' % _SPECIAL.sub(rb"\\\g<0>", x) for x in fitting).decode()):
        return []
    names = table.mapper.columns
    query = sql.SQL(YIELD_TO_MIGRATIONS + "; {} WHERE {} = ANY({})")
    parts = select(table, names), sql.Identifier(column), f"{{{listed}}}"
    cursor = database.execute(query.format(*parts))
    cursor.nextset()
    rows, wanted = _rows(names, cursor.pgresult), set(fitting)
    if table.outputs.get(column) in _TEXT_OUTPUTS:  # whose equality may ignore case or spaces
        return [row for row in rows if row[column] in wanted]
    return rows


def require_ids_of_their_types(tables: list[MappedTable], schema: Schema) -> None:
    """Raises `SourceError`. The stream has all values as text, so only this can tell."""
    of_edges = type_tables(schema)
    for table, entry in ((each, entry) for each in tables for entry in each.mapper.entries):
        types: dict[str, Collection[int]] = {}
        if isinstance(entry, VertexMapping):
            types[entry.id] = [vertex_type_number(entry.type, schema)]
        elif isinstance(entry, EdgeMapping):
            is_one = schema.is_typed and not entry.kind_column
            kinds = [edge_type_number(entry.kind, schema)] if is_one else slice(None)
            types = {entry.src: of_edges.src_types[kinds], entry.dst: of_edges.dst_types[kinds]}
        for column, numbers in types.items():
            if {*numbers} <= {*schema.text_types} and table.outputs[column] not in _TEXT_OUTPUTS:
                raise SourceError(
                    f"the graph's ids are text, so the column {column} of {table.name} must be "
                    "of type uuid, text or varchar"
                )
            if {*numbers}.isdisjoint(schema.text_types) and table.outputs[column] == "uuid_out":
                raise SourceError(f"the column {column} of {table.name} has UUIDs{TEXT_ADVICE}")


def _fits(id: bytes, output: str) -> bool:
    """Whether a column's type can have this value."""
    if output in _TEXT_OUTPUTS:
        return output != "uuid_out" or bool(_UUID.fullmatch(id))
    return id.isdigit() and len(id) < 20 and not int(id) >> _BITS.get(output, 63)


def _rounded(cell: bytes | None) -> bytes | None:
    """With each number in its text as a 32-bit float, whatever else it holds."""
    return cell and _NUMBER.sub(lambda found: array("f", [float(found[0])]).tobytes(), cell)


def select(table: MappedTable, names: list[str]) -> sql.Composed:
    listed = sql.SQL(", ").join(map(sql.Identifier, names))
    return sql.SQL("SELECT {} FROM {}").format(listed, table.rows)


def _rows(names: list[str], result: PGresult | None) -> list[Row]:
    """As the same text that the replication stream has, so that both give the same updates."""
    assert result is not None
    cell = result.get_value
    return [{name: cell(row, at) for at, name in enumerate(names)} for row in range(result.ntuples)]
