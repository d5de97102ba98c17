"""What a transaction leaves of the rows of vertices.

A vertex can lose a row and yet not be deleted: the row moves to another partition or table, or
another row takes its id. So the rows of each vertex are netted, and it is deleted only if it has
none left.
"""

from collections.abc import Collection, Iterator

from graphtide.connectors.postgres.connection import Database
from graphtide.connectors.postgres.lookahead import Lookahead
from graphtide.connectors.postgres.pgoutput import Change, Transaction
from graphtide.connectors.postgres.snapshots import await_visibility
from graphtide.connectors.postgres.survey import FoundRow, Survey, SurveyedVertex, SurveyNeeded
from graphtide.connectors.postgres.vertex_tables import VertexTable
from graphtide.connectors.rows import Row, is_unchanged

_Cells = tuple[bytes | None, ...]


class NetRows:
    """For one transaction, and one entry of the mapping.

    If it `takes_last`, only a vertex's last change counts, so some may have been applied already.
    """

    def __init__(self, source: VertexTable, takes_last: bool) -> None:
        self.source = source
        self._takes_last = takes_last
        self._counts: dict[bytes | None, dict[_Cells, int]] = {}  # by id, and newest last

    def count(self, change: Change) -> None:
        entry, (old, new) = self.source.entry, self.source.rows_of(change)
        if self._takes_last and old and new and is_unchanged(entry, old, new):
            return
        if change.lacks_old_row:  # so it is taken to replace whatever row the vertex had
            self._counts.pop((old or new or {}).get(entry.id), None)
        for row, step in (old, -1), (new, 1):
            if row and entry.id in row:
                cells = tuple(row.get(name) for name in self.source.mapper.columns)
                counts = self._counts.setdefault(row[entry.id], {})
                if self._takes_last:
                    counts.clear()
                if count := counts.pop(cells, 0) + step:
                    counts[cells] = count

    def losses(self) -> dict[bytes, Row]:
        """For each vertex that has only lost rows, one of those."""
        return {
            vertex: self._row(next(iter(counts)))
            for vertex, counts in self._counts.items()
            if vertex and counts and max(counts.values()) < 0
        }

    def gains(self) -> Iterator[Row]:
        """For each other vertex whose rows differ, the newest."""
        for counts in self._counts.values():
            if gained := [cells for cells, count in counts.items() if count > 0]:
                yield self._row(gained[-1])

    def has_gained(self, vertex: bytes) -> bool:
        return any(count > 0 for count in self._counts.get(vertex, {}).values())

    def _row(self, cells: _Cells) -> Row:
        return dict(zip(self.source.mapper.columns, cells, strict=True))


def other_rows(
    database: Database,
    transaction: Transaction,
    survey: Survey,
    sources: Collection[VertexTable],
    loser: VertexTable,
    ids: list[bytes],
    lookahead: Lookahead,
) -> dict[bytes, FoundRow]:
    """Those that were inserted earlier, in any of the `sources`, for ids that `loser` has lost.

    Raises `SurveyNeeded`.
    """
    if transaction.commit_lsn < survey.end_lsn:
        keys = {each: (transaction.xid, SurveyedVertex(loser.type, each)) for each in ids}
        left = survey.rows_left
        return {vertex: left[key] for vertex, key in keys.items() if key in left}
    if await_visibility(database, transaction.xid):
        rows = {
            row[each.entry.id]: (each, row) for each in sources for row in each.find(database, ids)
        }
        if lookahead.are_unchanged([(x.table.oid, x.entry.id) for x in sources], set(ids)):
            return rows
    raise SurveyNeeded(transaction.commit_lsn)
