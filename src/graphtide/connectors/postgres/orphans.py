"""Finding *orphans*: rows of edges that are still there when a vertex of theirs is removed.

The removal takes their edges, so they are listed as held, and their own deletes remove nothing.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress

from psycopg.errors import UndefinedColumn

from graphtide.connectors.mapping import Edges, Vertices
from graphtide.connectors.postgres.catalogue import ShapeChanged, TableCatalogue
from graphtide.connectors.postgres.held_rows import HeldEdge, orphan_listings, parts_of
from graphtide.connectors.postgres.lookahead import AreUnchanged
from graphtide.connectors.postgres.pgoutput import Transaction
from graphtide.connectors.postgres.slot import Slot
from graphtide.connectors.postgres.snapshots import await_flush, await_visibility, current_snapshot
from graphtide.connectors.postgres.survey import Survey, SurveyedVertex, SurveyNeeded
from graphtide.connectors.postgres.tables import MappedTable, find_rows, reading
from graphtide.connectors.rows import Row
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.json_updates import Kind
from graphtide.protocol.schema import Schema
from graphtide.protocol.type_names import edge_type_number, vertex_type_number

_Step = tuple[int, HeldEdge, int]  # the LSN of a commit or else 0, a row, and how many came


def may_have_orphans(tables: list[MappedTable]) -> bool:
    return bool(_removed_types(tables)) and any(table.mapper.has_edges for table in tables)


class Orphans:
    """For one connection."""

    def __init__(self, catalogue: TableCatalogue, schema: Schema) -> None:
        self._catalogue, self._schema = catalogue, schema
        self._parts = [each for each in parts_of(catalogue.tables) if each.mapper.has_edges]
        self._types = {vertex_type_number(x, schema) for x in _removed_types(catalogue.tables)}
        self._end_lsn = 0  # of the survey
        self._histories = defaultdict[SurveyedVertex, list[_Step]](list)

    def survey(self, slot: Slot, survey: Survey) -> None:
        """Learn the rows that its vertices had after each of its transactions."""
        vertices = {each for each in survey.vertices if each.type in self._types}
        database, self._end_lsn = self._catalogue.database, survey.end_lsn
        if not (vertices and self._parts):
            return
        with reading(database, self._parts):
            snapshot = current_snapshot(database)
            for part, present in self._present_rows(vertices):
                self._count(vertices, part, present, 0, 1)
        await_flush(database, snapshot.lsn)
        for change in slot.peek(self._catalogue.tables, snapshot.lsn):
            for part in self._parts:
                for row, step in (change.old, -1), (change.new, 1):
                    if row and part.oid == change.table.oid and not change.lacks_old_row:
                        self._count(vertices, part, row, change.transaction.commit_lsn, step)
                        if snapshot.sees(change.transaction.xid):
                            self._count(vertices, part, row, 0, -step)

    def look_up(
        self, transaction: Transaction, vertices: set[SurveyedVertex], are_unchanged: AreUnchanged
    ) -> None:
        """Before it removes them. Raises `SurveyNeeded`."""
        if transaction.commit_lsn < self._end_lsn or not (vertices and self._parts):
            return
        self._histories.clear()
        if await_visibility(self._catalogue.database, transaction.xid):
            for part, row in self._present_rows(vertices):
                self._count(vertices, part, row, 0, 1)
            ends = [(x.oid, end) for x in self._parts for end in (_entry(x).src, _entry(x).dst)]
            if are_unchanged(ends, {each.id for each in vertices}):
                return
        raise SurveyNeeded(transaction.commit_lsn, "rows of edges may outlive their vertex")

    def of(self, transaction: Transaction, vertex: SurveyedVertex) -> Counter[HeldEdge]:
        rows = Counter[HeldEdge]()
        for lsn, row, step in self._histories.get(vertex, ()):
            rows[row] += step * (lsn <= transaction.commit_lsn)
        return rows

    def _count(
        self, vertices: set[SurveyedVertex], part: MappedTable, row: Row, lsn: int, step: int
    ) -> None:
        for vertex in vertices.intersection(self._ends(part, row)):
            self._histories[vertex] += ((lsn, each, step) for each in orphan_listings(part, row))

    def _present_rows(self, vertices: set[SurveyedVertex]) -> Iterator[tuple[MappedTable, Row]]:
        """Each once, even if both of its ends are among them."""
        for part in self._parts:
            entry = _entry(part)
            types = (None, None) if entry.kind_column else self._end_types(entry.kind)
            for end, column in enumerate([entry.src, entry.dst]):
                ids = [each.id for each in vertices if types[end] in (None, each.type)]
                try:
                    rows = find_rows(self._catalogue.database, part, column, ids, part.readable)
                except UndefinedColumn as error:
                    raise ShapeChanged(f"a column of {part.name} was renamed or dropped") from error
                for row in rows:
                    are_among = [each in vertices for each in self._ends(part, row)]
                    if True in are_among and are_among.index(True) == end:
                        yield part, row

    def _ends(self, part: MappedTable, row: Row) -> list[SurveyedVertex]:
        """Empty if it is no edge."""
        entry = _entry(part)
        ids = [row.get(entry.src, b""), row.get(entry.dst, b"")]
        kind = entry.kind
        if entry.kind_column:
            kind = (row.get(entry.kind_column) or b"").decode(errors="replace")
        with suppress(InvalidInput):  # a bad record
            if all(ids):
                return list(map(SurveyedVertex, self._end_types(kind), ids))
        return []

    def _end_types(self, kind: Kind | None) -> tuple[int, int]:
        if not (schema := self._schema).is_typed:
            return 0, 0
        edge = schema.edge_types[edge_type_number(kind, schema)]
        return vertex_type_number(edge.src, schema), vertex_type_number(edge.dst, schema)


def _removed_types(tables: list[MappedTable]) -> list[str | None]:
    entries = (each for table in tables for each in table.mapper.entries)
    return [x.type for x in entries if isinstance(x, Vertices) and x.on_delete == "remove_vertex"]


def _entry(part: MappedTable) -> Edges:
    [entry] = part.mapper.entries
    assert isinstance(entry, Edges)
    return entry
