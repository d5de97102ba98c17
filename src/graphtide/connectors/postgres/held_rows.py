"""Valid rows whose edges were held back, so that their next changes take no other row's. No I/O.

Any other bad row is as bad when it is deleted, and needs no record. But a time that is too far
ahead becomes allowed, and the new row of an update that lacks its old one was always valid.

Rows with equal edges need not be told apart: whichever changes first stands for the held one.
But one row may lack its old row many times, so such rows go by their primary key, if they have one.
"""

from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

import msgspec
import xxhash

from graphtide.connectors.mapping import Edges
from graphtide.connectors.postgres.tables import MappedTable
from graphtide.connectors.rows import BatchBuilder, Row, RowMapper, TooFarAhead, is_unchanged
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema

_UNKNOWN = (
    "an earlier update of such a row lacked its old row, so the graph may not have this edge for "
    "it. None was removed"
)


class HeldEdge(NamedTuple):
    table: int  # its oid
    digest: bytes  # of the entry, and of the row's values for it or its key
    is_doubtful: bool  # the graph has it if that update left it unchanged, which is not known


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
            if self._counts and old and isinstance(entry, Edges):
                if (held := _edge_of(part, old, is_doubtful=False)) in self._counts:
                    steps[held], removed = steps[held] - 1, None
                elif (held := _edge_of(part, old, is_doubtful=True)) in self._counts:
                    steps[held] -= 1
                    if new and is_unchanged(entry, old, new):
                        steps[_edge_of(part, new, is_doubtful=True)] += 1
                    else:
                        removed, problem = None, InvalidInput(_UNKNOWN)
            elif self._counts and new and isinstance(entry, Edges) and _key_of(part, new):
                held = _edge_of(part, new, is_doubtful=True)  # whichever row had that key is gone
                steps[held] = -self._counts[held]
            try:
                part.mapper.change(removed, new, out)
            except InvalidInput as error:
                problem = error
                if new and isinstance(error, TooFarAhead):
                    steps[_edge_of(part, new, is_doubtful=False)] += 1
        return steps, problem

    def without_old_row(self, table: MappedTable, new: Row | None, schema: Schema) -> Steps:
        """For a change whose edges are left as they were."""
        steps = Counter[HeldEdge]()
        for entry in table.mapper.entries:
            part, out = self._parts[id(entry)], BatchBuilder(schema)
            if new and isinstance(entry, Edges):
                with suppress(InvalidInput):  # its delete will be as bad
                    part.mapper.change(None, new, out)
                held = _edge_of(part, new, is_doubtful=True)
                steps.setdefault(held, -self._counts[held] if _key_of(part, new) else 0)
                steps[held] += out.additions()
        return steps

    def truncation(self, tables: tuple[MappedTable, ...]) -> Steps:
        oids = {table.oid for table in tables}
        return {edge: -count for edge, count in self._counts.items() if edge.table in oids}


def may_hold_rows(table: MappedTable) -> bool:
    """Whether that takes no more than a late time, or a new partition."""
    edges = (each for each in table.mapper.entries if isinstance(each, Edges))
    return any(each.time or table.is_partitioned for each in edges)


def _key_of(part: MappedTable, row: Row) -> list[bytes]:
    """Empty if it has none, or that was not sent."""
    return [row[name] for name in part.primary_key] if row.keys() >= {*part.primary_key} else []


def _edge_of(part: MappedTable, row: Row, is_doubtful: bool) -> HeldEdge:
    """It is stored, so it must not change."""
    [entry] = part.mapper.entries
    assert isinstance(entry, Edges)
    values = (is_doubtful and _key_of(part, row)) or part.checksum(row)
    meaning = msgspec.json.encode([entry.columns, entry.kind, entry.time_unit, values])
    return HeldEdge(part.oid, xxhash.xxh3_64_digest(meaning), is_doubtful)
