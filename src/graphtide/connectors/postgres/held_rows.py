"""Valid rows whose edges were held back, so that their next changes take no other row's. No I/O.

Any other bad row is as bad when it is deleted, and needs no record. But a time that is too far
ahead becomes allowed, and an *orphan*, whose edge went with a vertex, was always valid.

Rows with equal edges need not be told apart: whichever changes first stands for the held one.
But an orphan's edge must stay removed, so it is listed by its whole row, and again by any primary
key. Either listing identifies it: a migration of the columns or of the key leaves the other.
"""

from collections import Counter
from dataclasses import replace
from typing import NamedTuple

import msgspec
import xxhash

from graphtide.connectors.mapping import Edges
from graphtide.connectors.postgres.tables import MappedTable
from graphtide.connectors.rows import BatchBuilder, Row, RowMapper, TooFarAhead, is_unchanged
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
        self._parts = {id(part.mapper.entries[0]): part for part in parts_of(tables)}

    def change(
        self, mapper: RowMapper, old: Row | None, new: Row | None, out: BatchBuilder
    ) -> tuple[Steps, InvalidInput | None]:
        """As `RowMapper.change`, but it returns what that would raise."""
        steps = Counter[HeldEdge]()
        problem = None
        for entry in mapper.entries:
            part, removed = self._parts[id(entry)], old
            if self._counts and old and isinstance(entry, Edges):
                if listed := [x for x in orphan_listings(part, old) if x in self._counts]:
                    steps.subtract(listed)
                    if new and is_unchanged(entry, old, new):
                        steps.update(orphan_listings(part, new))
                        continue
                    removed = None
                if (held := _edge_of(part, old)) in self._counts:
                    steps[held], removed = steps[held] - 1, None
            try:
                part.mapper.change(removed, new, out)
            except InvalidInput as error:
                problem = error
                if new and isinstance(error, TooFarAhead):
                    steps[_edge_of(part, new)] += 1
        return dict(steps), problem

    def removal(self, orphans: Counter[HeldEdge]) -> Steps:
        """Of a vertex, given all the rows that it leaves. Some may be listed already."""
        return {edge: max(0, count - self._counts[edge]) for edge, count in orphans.items()}

    def truncation(self, tables: tuple[MappedTable, ...]) -> Steps:
        oids = {table.oid for table in tables}
        return {edge: -count for edge, count in self._counts.items() if edge.table in oids}


def parts_of(tables: list[MappedTable]) -> list[MappedTable]:
    """Each table as each of its entries reads it."""
    return [replace(x, mapper=RowMapper([entry])) for x in tables for entry in x.mapper.entries]


def orphan_listings(part: MappedTable, row: Row) -> list[HeldEdge]:
    """Nulls are left out, so that a new column without a default changes nothing."""
    cells = {name: row[name] for name in part.readable if row.get(name) is not None}
    listings = [_edge_of(part, row, cells)]
    if part.primary_key and all(name in cells for name in part.primary_key):
        listings.append(_edge_of(part, row, [cells[name] for name in part.primary_key]))
    return listings


def may_hold_rows(table: MappedTable) -> bool:
    return any(isinstance(each, Edges) and each.time for each in table.mapper.entries)


def _edge_of(part: MappedTable, row: Row, *more: object) -> HeldEdge:
    """It is stored, so it must not change."""
    [entry] = part.mapper.entries
    assert isinstance(entry, Edges)
    meaning = [entry.columns, entry.kind, entry.time_unit, part.checksum(row), *more]
    return HeldEdge(part.oid, xxhash.xxh3_64_digest(msgspec.json.encode(meaning)))
