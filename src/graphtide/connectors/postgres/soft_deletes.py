"""Rows that a table keeps, and marks as deleted. Each would be served as if it existed.

Only columns whose names suggest a marker or a status count, since the first copy must read them.
Such a row always stops the connector. Were it set aside, its later deletion would remove an edge
that it never had.
"""

from collections.abc import Iterable
from functools import cache

from graphtide.connectors.change_markers import refuse_marked, rule_for, words_of
from graphtide.connectors.postgres.connection import Database
from graphtide.connectors.postgres.tables import MappedTable, unpublished_columns
from graphtide.connectors.rows import Row
from graphtide.connectors.streams import BadRecord, SourceError
from graphtide.protocol.errors import InvalidInput

_STATUS = {"status", "state"}


def markers_among(columns: Iterable[str], table: MappedTable) -> list[str]:
    """Those that the mapping neither uses nor ignores."""
    marking, entries = list(filter(_is_marker, columns)), table.mapper.entries
    if not marking:
        return []
    known = {name for entry in entries for name in (*entry.columns, *(entry.ignore or ()))}
    return sorted(set(marking) - known)


def require_sent_markers(table: MappedTable, unpublished: Iterable[str] = ()) -> None:
    """Raises `SourceError` if a change could mark a row without showing it."""
    if names := markers_among(table.generated, table):
        raise SourceError(_complaint(names[0], table, "it is generated, and so not sent"))
    if names := markers_among(unpublished, table):
        raise SourceError(_complaint(names[0], table, "the publication leaves that column out"))


def require_readable_markers(tables: list[MappedTable]) -> None:
    """For the first copy. Changes show every column, whatever the role may read."""
    for table in tables:
        if names := markers_among(table.unreadable, table):
            raise SourceError(_complaint(names[0], table, "the role may not read that column"))


def check_published(database: Database, publication: str, tables: list[MappedTable]) -> None:
    """Raises `SourceError` unless it has every change, with every column that matters."""
    for table, left_out in zip(
        tables, unpublished_columns(database, publication, tables), strict=True
    ):
        require_sent_markers(table, left_out)


def refuse_soft_delete(row: Row, table: MappedTable) -> None:
    """Raises `BadRecord`, which no dead-letter file takes."""
    for name in markers_among(row, table):
        try:
            refuse_marked({name: row[name]}, is_edge=table.mapper.has_edges)
        except InvalidInput:
            raise BadRecord(_complaint(name, table, "the row would be applied")) from None


def _complaint(name: str, table: MappedTable, however: str) -> str:
    return (
        f"{name} may mark a row of {table.name} as deleted, but {however}. "
        f'If such rows belong in the graph too, put ignore = ["{name}"] in the entry. '
        'Otherwise say which rows exist, as in where = "deleted_at is null"'
    )


@cache
def _is_marker(name: str) -> bool:
    rule = rule_for(name)
    return rule is not None and (not rule.is_for_words or bool(_STATUS & set(words_of(name))))
