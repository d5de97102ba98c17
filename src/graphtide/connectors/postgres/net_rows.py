"""What a transaction leaves of the rows of vertices.

A vertex can lose a row and yet not be deleted: the row moves to another partition, or another row
has taken its id. So unless a unique index rules that out, the rows of each vertex are netted, and
it is deleted only if it has none left.
"""

from collections.abc import Iterator

from graphtide.connectors.mapping import Vertices
from graphtide.connectors.postgres.connection import Database
from graphtide.connectors.postgres.pgoutput import Change, Transaction
from graphtide.connectors.postgres.snapshots import await_visibility
from graphtide.connectors.postgres.survey import Survey, SurveyNeeded, Vertex
from graphtide.connectors.postgres.tables import Table, find_rows
from graphtide.connectors.rows import Row, RowMapper

_Cells = tuple[bytes | None, ...]


class NetRows:
    """For one transaction, and one entry of the mapping."""

    def __init__(self, table: Table, entry: Vertices) -> None:
        self.table = table
        self.mapper = RowMapper([entry])
        self.entry = entry
        self._counts: dict[bytes | None, dict[_Cells, int]] = {}  # by id, and newest last

    def count(self, change: Change) -> None:
        if change.lacks_old_row:  # so it is taken to replace whatever row the vertex had
            self._counts.pop((change.old or change.new or {}).get(self.entry.id), None)
        for row, step in (change.old, -1), (change.new, 1):
            if row and self.entry.id in row:
                cells = tuple(row.get(name) for name in self.mapper.columns)
                counts = self._counts.setdefault(row[self.entry.id], {})
                if count := counts.pop(cells, 0) + step:
                    counts[cells] = count

    def losses(
        self, database: Database, transaction: Transaction, survey: Survey
    ) -> Iterator[tuple[Row | None, Row | None]]:
        """For each vertex that has only lost rows, a delete, or an insert of one that is left.

        Raises `SurveyNeeded`.
        """
        lost = {
            vertex: next(iter(counts))
            for vertex, counts in self._counts.items()
            if vertex and counts and max(counts.values()) < 0
        }
        others = self._other_rows(database, transaction, survey, list(lost)) if lost else {}
        for vertex, cells in lost.items():
            yield (None, others[vertex]) if vertex in others else (self._row(cells), None)

    def gains(self) -> Iterator[tuple[Row | None, Row | None]]:
        """For each other vertex whose rows differ, an insert of the newest."""
        for counts in self._counts.values():
            if gained := [cells for cells, count in counts.items() if count > 0]:
                yield None, self._row(gained[-1])

    def _other_rows(
        self, database: Database, transaction: Transaction, survey: Survey, ids: list[bytes]
    ) -> dict[bytes | None, Row]:
        """An earlier transaction may have inserted a vertex's new row.

        The table may also give a later row. Its features are then merely set early, but edges that
        were due to be removed would stay.
        """
        column, xid = self.entry.id, transaction.xid
        if transaction.commit_lsn < survey.end_lsn:
            keys = {each: (xid, Vertex(self.table.oid, column, each)) for each in ids}
            left = survey.rows_left
            return {vertex: left[key] for vertex, key in keys.items() if key in left}
        if await_visibility(database, xid):
            rows = find_rows(database, self.table, column, ids)
            if not rows or self.entry.on_delete != "remove_vertex":
                return {row[column]: row for row in rows}
        raise SurveyNeeded(transaction.commit_lsn)

    def _row(self, cells: _Cells) -> Row:
        return dict(zip(self.mapper.columns, cells, strict=True))
