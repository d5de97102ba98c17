"""Where the rows of vertices are. A vertex may have one in any table that is mapped to its type."""

from dataclasses import dataclass

from graphtide.connectors.mapping import VertexMapping
from graphtide.connectors.postgres.connection import Database
from graphtide.connectors.postgres.pgoutput import Change
from graphtide.connectors.postgres.tables import MappedTable, find_rows
from graphtide.connectors.rows import Row, RowMapper
from graphtide.protocol.schema import Schema
from graphtide.protocol.type_names import vertex_type_number


@dataclass(frozen=True, eq=False)
class VertexTable:
    """A table, as one entry of the mapping reads it."""

    table: MappedTable
    entry: VertexMapping
    type: int
    mapper: RowMapper  # of that entry alone

    def rows_of(self, change: Change) -> tuple[Row | None, Row | None]:
        """The old and the new, as far as they pass the filter."""
        return self.entry.admitted(change.old), self.entry.admitted(change.new)

    def find(self, database: Database, ids: list[bytes]) -> list[Row]:
        """The rows that these vertices have here now."""
        found = find_rows(database, self.table, self.entry.id, ids)
        return list(filter(self.entry.admitted, found))


def vertex_tables(tables: list[MappedTable], schema: Schema) -> dict[tuple[int, int], VertexTable]:
    """By the table's oid, and the entry's place among that table's."""
    return {
        (table.oid, number): VertexTable(
            table, entry, vertex_type_number(entry.type, schema), RowMapper([entry])
        )
        for table in tables
        for number, entry in enumerate(table.mapper.entries)
        if isinstance(entry, VertexMapping)
    }
