"""Whether a vertex had a row left after some transaction, when the tables alone cannot tell.

They show the present. A row in one may have been there all along, or have been inserted since,
and a commit that waits for a standby does not show at all. So the rows are read at one moment, and
wound to that transaction by the changes in the slot. The slot must be idle for that.

The same is done for rows of edges, if their foreign keys may have been missing at the time.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from itertools import groupby
from typing import NamedTuple

from graphtide.connectors.postgres.catalogue import ShapeChanged, TableCatalogue
from graphtide.connectors.postgres.foreign_keys import EdgeEnd
from graphtide.connectors.postgres.pgoutput import Change
from graphtide.connectors.postgres.slot import Slot
from graphtide.connectors.postgres.snapshots import (
    TransactionSnapshot,
    await_flush,
    current_snapshot,
)
from graphtide.connectors.postgres.tables import find_rows, reading
from graphtide.connectors.postgres.vertex_tables import VertexTable
from graphtide.connectors.rows import Row
from graphtide.protocol.errors import Error

MOST_VERTICES = 100_000  # beyond those that are needed at once

FoundRow = tuple[VertexTable, Row]

_Cells = tuple[VertexTable, tuple[tuple[str, bytes | None], ...]]
_Step = tuple[int, _Cells, int]  # a transaction, a row, and 1 if that came or -1 if it went


class SurveyedVertex(NamedTuple):
    type: int
    id: bytes


class Survey(NamedTuple):
    end_lsn: int  # it covers the transactions from the bookmark that were committed before this
    rows_left: dict[
        tuple[int, SurveyedVertex], FoundRow
    ]  # by transaction, for vertices that it changed
    outlived: Collection[tuple[int, SurveyedVertex]] = ()  # those that rows of edges still named


class SurveyNeeded(Error):
    def __init__(self, commit_lsn: int) -> None:
        super().__init__("only the slot can tell which rows a deleted vertex left")
        self.commit_lsn = commit_lsn


def take_survey(
    catalogue: TableCatalogue,
    sources: Collection[VertexTable],
    ends: list[EdgeEnd],
    slot: Slot,
    first_lsn: int,
    needed_lsn: int,
) -> Survey:
    """Of the commits from `first_lsn` to at least `needed_lsn`. Raises `ShapeChanged`."""
    end_lsn, vertices = _losers(catalogue, sources, slot, first_lsn, needed_lsn)
    snapshot, rows, edges = _present_rows(catalogue, sources, ends, vertices)
    await_flush(catalogue.database, snapshot.lsn)
    histories: dict[SurveyedVertex, list[_Step]] = defaultdict(list)
    gained = Counter[SurveyedVertex]()  # rows of edges, since the first of the slot's changes
    gained_until: dict[tuple[int, SurveyedVertex], int] = {}  # the end of a transaction
    for xid, changes in groupby(slot.peek(catalogue.tables, snapshot.lsn), _xid_of):
        losers = set[SurveyedVertex]()
        for change in changes:
            for vertex, found, step in _steps(change, sources):
                if vertex in vertices:
                    histories[vertex].append((xid, _cells(*found), step))
                    losers.add(vertex)
            for vertex, step in _edge_steps(change, ends):
                if vertex in vertices:
                    gained[vertex] += step
                    edges[vertex] -= step * snapshot.sees(xid)
        gained_until |= {(xid, vertex): gained[vertex] for vertex in losers}
    outlived = {key for key, count in gained_until.items() if edges[key[1]] + count > 0}
    rows_left = {
        (xid, vertex): row
        for vertex, history in histories.items()
        for xid, row in _rows_left(rows[vertex], history, snapshot).items()
    }
    return Survey(end_lsn, rows_left, outlived)


def _xid_of(change: Change) -> int:
    return change.transaction.xid


def _edge_steps(change: Change, ends: list[EdgeEnd]) -> Iterator[tuple[SurveyedVertex, int]]:
    """An update without its old row is taken to have kept its ends."""
    for end in ends:
        if end.table is change.table and not change.lacks_old_row:
            for row, step in (change.old, -1), (change.new, 1):
                if row and row.get(end.column):
                    yield SurveyedVertex(end.targets[0].type, row[end.column]), step


def _losers_in(change: Change, sources: Collection[VertexTable]) -> set[SurveyedVertex]:
    """The vertices that lose a row."""
    steps = {(vertex, found[0], step) for vertex, found, step in _steps(change, sources)}
    return {vertex for vertex, at, _ in steps if (vertex, at, 1) not in steps}


def _losers(
    catalogue: TableCatalogue,
    sources: Collection[VertexTable],
    slot: Slot,
    first_lsn: int,
    needed_lsn: int,
) -> tuple[int, set[SurveyedVertex]]:
    """The vertices that lose a row before some LSN, and that LSN."""
    end_lsn, vertices = needed_lsn + 1, set[SurveyedVertex]()
    for change in slot.peek(catalogue.tables, current_snapshot(catalogue.database).lsn):
        lsn = change.transaction.commit_lsn
        if lsn >= first_lsn and (lsn < end_lsn or len(vertices) < MOST_VERTICES):
            end_lsn = max(end_lsn, lsn + 1)
            vertices |= _losers_in(change, sources)
    return end_lsn, vertices


def _present_rows(
    catalogue: TableCatalogue,
    sources: Collection[VertexTable],
    ends: list[EdgeEnd],
    vertices: set[SurveyedVertex],
) -> tuple[TransactionSnapshot, dict[SurveyedVertex, Counter[_Cells]], Counter[SurveyedVertex]]:
    """A moment, each vertex's own rows then, and how often the `ends` named it."""
    edges = Counter[SurveyedVertex]()
    database, rows = catalogue.database, defaultdict[SurveyedVertex, Counter[_Cells]](Counter)
    with reading(database, catalogue.tables):
        snapshot, shape = current_snapshot(database), catalogue.shape()
        for source in sources:
            ids = [each.id for each in vertices if each.type == source.type]
            for row in source.find(database, ids):
                rows[SurveyedVertex(source.type, row[source.entry.id])][_cells(source, row)] += 1
        for table, column, (target, *_) in ends:
            ids = [each.id for each in vertices if each.type == target.type]
            found = find_rows(database, table, column, ids)
            edges.update(SurveyedVertex(target.type, row[column]) for row in found)
    if difference := shape.difference(catalogue.shape()):  # they may not have been of one moment
        raise ShapeChanged(difference)
    return snapshot, rows, edges


def _rows_left(
    rows: Counter[_Cells], history: list[_Step], snapshot: TransactionSnapshot
) -> dict[int, FoundRow]:
    """By transaction, the newest that one vertex had after it. `rows` are those of the snapshot."""
    for xid, cells, step in history:
        rows[cells] -= step * snapshot.sees(xid)
    left: dict[int, FoundRow] = {}
    for xid, cells, step in history:
        if count := rows.pop(cells, 0) + step:
            rows[cells] = count
        left.pop(xid, None)
        if rows.total() > 0:
            source, newest = [*+rows][-1]
            left[xid] = source, dict(newest)
    return left


def _steps(
    change: Change, sources: Collection[VertexTable]
) -> Iterator[tuple[SurveyedVertex, FoundRow, int]]:
    """An update whose old row lacks the id is taken to have kept it."""
    for source in sources:
        column = source.entry.id
        if source.table is change.table and (change.old is None or column in change.old):
            for row, step in zip(source.rows_of(change), (-1, 1), strict=True):
                if row and row.get(column):
                    yield SurveyedVertex(source.type, row[column]), (source, row), step


def _cells(source: VertexTable, row: Row) -> _Cells:
    return source, tuple((name, row.get(name)) for name in source.mapper.columns)
