"""Rows that a table keeps, and marks as deleted. Each would be served as an edge.

Only columns that are plainly named as markers count, since a table's other text is its own affair.
Such a row always stops the connector. Were it set aside, its later deletion would remove an edge
that it never had.
"""

from collections.abc import Iterable
from functools import cache

from graphtide.connectors.mapping import EdgeMapping
from graphtide.connectors.postgres.tables import MappedTable
from graphtide.connectors.rows import Row
from graphtide.connectors.streams import BadRecord
from graphtide.protocol.change_markers import refuse_marked, rule_for
from graphtide.protocol.errors import InvalidInput


def markers_among(columns: Iterable[str], table: MappedTable) -> list[str]:
    """Those that the mapping neither uses nor ignores, if the table holds edges."""
    marking, entries = list(filter(_is_marker, columns)), table.mapper.entries
    if not marking or not any(isinstance(entry, EdgeMapping) for entry in entries):
        return []
    known = {name for entry in entries for name in (*entry.columns, *(entry.ignore or ()))}
    return sorted(set(marking) - known)


def refuse_soft_delete(row: Row, table: MappedTable) -> None:
    """Raises `BadRecord`, which no dead-letter file takes."""
    for name in markers_among(row, table):
        try:
            refuse_marked({name: row[name]}, is_edge=True)
        except InvalidInput:
            raise BadRecord(
                f"{name} may mark a row of {table.name} as deleted, but every row is an edge. "
                f'If such rows are to be edges too, put ignore = ["{name}"] in the entry. '
                "Otherwise follow a table from which they are deleted"
            ) from None


@cache
def _is_marker(name: str) -> bool:
    rule = rule_for(name)
    return rule is not None and not rule.is_for_text
