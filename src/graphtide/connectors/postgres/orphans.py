"""Finding *orphans*: rows of edges that are still there when a vertex of theirs is removed.

The removal takes their edges, so they are listed as held, and their own deletes remove nothing.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress

from psycopg.errors import UndefinedColumn

from graphtide.connectors.mapping import Edges, Vertices
from graphtide.connectors.postgres.catalogue import ShapeChanged, TableCatalogue
from graphtide.connectors.postgres.held_rows import HeldEdge, edge_of, parts_of
from graphtide.connectors.postgres.lookahead import Lookahead
from graphtide.connectors.postgres.pgoutput import Change, Transaction
from graphtide.connectors.postgres.slot import Slot
from graphtide.connectors.postgres.snapshots import (
    TransactionSnapshot,
    await_flush,
    await_visibility,
    current_snapshot,
)
from graphtide.connectors.postgres.survey import Survey, SurveyedVertex, SurveyNeeded, losers_in
from graphtide.connectors.postgres.tables import MappedTable, find_rows, reading
from graphtide.connectors.postgres.vertex_tables import vertex_tables
from graphtide.connectors.rows import Row
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.json_updates import Kind
from graphtide.protocol.schema import Schema
from graphtide.protocol.type_names import edge_type_number, vertex_type_number

_Step = tuple[int, HeldEdge, int]  # the LSN of a commit or else 0, a row's edge, and how many came


def may_have_orphans(tables: list[MappedTable]) -> bool:
    return bool(_removed_types(tables)) and any(table.mapper.has_edges for table in tables)


class Orphans:
    """For one connection."""

    def __init__(self, catalogue: TableCatalogue, schema: Schema) -> None:
        self._catalogue, self._schema = catalogue, schema
        self._parts = [each for each in parts_of(catalogue.tables) if each.mapper.has_edges]
        self._types = {vertex_type_number(x, schema) for x in _removed_types(catalogue.tables)}
        self._sources = list(vertex_tables(catalogue.tables, schema).values())
        self._end_lsn = 0  # before which the histories are complete
        self._histories: dict[SurveyedVertex, list[_Step]] = {}

    def survey(self, slot: Slot, survey: Survey) -> None:
        """Learn the rows that its vertices had after each of its transactions."""
        if snapshot := self._read_present(survey.vertices):
            await_flush(self._catalogue.database, snapshot.lsn)
            self._wind(snapshot, slot.peek(self._catalogue.tables, snapshot.lsn))

    def look_up(
        self, transaction: Transaction, vertices: set[SurveyedVertex], lookahead: Lookahead
    ) -> None:
        """Before it removes them. Raises `SurveyNeeded`.

        Without an index, a lookup scans the table. So it covers the next transactions too.
        """
        is_known = transaction.commit_lsn < self._end_lsn and vertices <= self._histories.keys()
        if is_known or not (vertices and self._parts):
            return None
        if await_visibility(self._catalogue.database, transaction.xid):
            later = (losers_in(change, self._sources) for change in lookahead.arrived())
            snapshot = self._read_present(vertices.union(*later))
            if snapshot and (changes := lookahead.changes_before(snapshot.lsn)) is not None:
                return self._wind(snapshot, changes)
        raise SurveyNeeded(transaction.commit_lsn, "rows of edges may outlive their vertex")

    def of(self, transaction: Transaction, vertex: SurveyedVertex) -> Counter[HeldEdge]:
        rows = Counter[HeldEdge]()
        for lsn, row, step in self._histories.get(vertex, ()):
            rows[row] += step * (lsn <= transaction.commit_lsn)
        return rows

    def _read_present(self, vertices: Iterable[SurveyedVertex]) -> TransactionSnapshot | None:
        """Begin their histories afresh. None if they can have no orphans."""
        self._histories = {each: [] for each in vertices if each.type in self._types}
        if not (self._histories and self._parts):
            return None
        with reading(self._catalogue.database, self._parts):
            snapshot = current_snapshot(self._catalogue.database)
            for part, row in self._present_rows(self._histories):
                self._count(part, row, 0, 1)
        return snapshot

    def _wind(self, snapshot: TransactionSnapshot, changes: Iterable[Change]) -> None:
        """Complete the histories, by the changes from some commit up to the snapshot."""
        for change in changes:
            for part in self._parts:
                for row, step in (change.old, -1), (change.new, 1):
                    if row and part.oid == change.table.oid and not change.lacks_old_row:
                        self._count(part, row, change.transaction.commit_lsn, step)
                        if snapshot.sees(change.transaction.xid):
                            self._count(part, row, 0, -step)
        self._end_lsn = snapshot.lsn

    def _count(self, part: MappedTable, row: Row, lsn: int, step: int) -> None:
        for vertex in self._histories.keys() & self._ends(part, row):
            self._histories[vertex].append((lsn, edge_of(part, row), step))

    def _present_rows(
        self, vertices: Collection[SurveyedVertex]
    ) -> Iterator[tuple[MappedTable, Row]]:
        """Each once, even if both of its ends are among them."""
        for part in self._parts:
            entry = _entry(part)
            types = (None, None) if entry.kind_column else self._end_types(entry.kind)
            for end, column in enumerate([entry.src, entry.dst]):
                ids = [each.id for each in vertices if types[end] in (None, each.type)]
                try:
                    rows = find_rows(self._catalogue.database, part, column, ids)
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
