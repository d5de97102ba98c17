"""Valid rows whose edges were held back, so that their next changes take no other row's. No I/O.

Any other bad row is as bad when it is deleted, and needs no record. But a time that is too far
ahead becomes allowed.

Rows with equal edges need not be told apart: whichever changes first stands for the held one.
"""

from collections import Counter, defaultdict
from dataclasses import replace
from typing import NamedTuple

import msgspec
import xxhash

from graphtide.connectors.mapping import Edges
from graphtide.connectors.postgres.tables import MappedTable
from graphtide.connectors.rows import BatchBuilder, Row, RowMapper, TooFarAhead
from graphtide.protocol.errors import InvalidInput


class HeldEdge(NamedTuple):
    table: int  # its oid
    digest: bytes  # of the entry, and of the row's values for it
    is_doubtful: bool = False  # 0.7.0 listed updates without old rows so. They match no row now.


Steps = dict[HeldEdge, int]  # how many more of each are held after a change


class HeldRows:
    """It only reads `counts`. The caller adds each change's steps to them."""

    def __init__(self, tables: list[MappedTable], counts: Counter[HeldEdge]) -> None:
        self._counts = counts
        self._parts = {  # each table as one entry reads it
            id(entry): replace(table, mapper=RowMapper([entry]))
            for table in tables
            for entry in table.mapper.entries
        }

    def change(
        self, mapper: RowMapper, old: Row | None, new: Row | None, out: BatchBuilder
    ) -> tuple[Steps, InvalidInput | None]:
        """As `RowMapper.change`, but it returns what that would raise."""
        steps: Steps = defaultdict(int)
        problem = None
        for entry in mapper.entries:
            part, removed = self._parts[id(entry)], old
            is_listable = self._counts and isinstance(entry, Edges)
            if is_listable and old and (held := _edge_of(part, old)) in self._counts:
                steps[held], removed = steps[held] - 1, None
            try:
                part.mapper.change(removed, new, out)
            except InvalidInput as error:
                problem = error
                if new and isinstance(error, TooFarAhead):
                    steps[_edge_of(part, new)] += 1
        return steps, problem

    def truncation(self, tables: tuple[MappedTable, ...]) -> Steps:
        oids = {table.oid for table in tables}
        return {edge: -count for edge, count in self._counts.items() if edge.table in oids}


def may_hold_rows(table: MappedTable) -> bool:
    return any(isinstance(each, Edges) and each.time for each in table.mapper.entries)


def _edge_of(part: MappedTable, row: Row) -> HeldEdge:
    """It is stored, so it must not change."""
    [entry] = part.mapper.entries
    assert isinstance(entry, Edges)
    meaning = msgspec.json.encode([entry.columns, entry.kind, entry.time_unit, part.checksum(row)])
    return HeldEdge(part.oid, xxhash.xxh3_64_digest(meaning))
