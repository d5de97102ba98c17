"""Valid rows whose edges earlier releases held back. Their changes take no other row's. No I/O.

Those set a row aside if its time was over a day ahead, and let an *orphan* outlive the vertex that
its edge went with. No new row is held now, but under a limit on times that an old bookmark has.

Rows with equal edges need not be told apart: whichever changes first stands for the held one.
But an orphan's edge must stay removed, and no migration may hide an orphan. So orphans are counted
by their edge alone, and it is their *twins* that are listed: later rows with an equal edge.
A twin that is no longer recognised counts as an orphan, so its edge stays while such a row does.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import replace
from typing import NamedTuple

import msgspec
import xxhash

from graphtide.connectors.mapping import EdgeMapping
from graphtide.connectors.postgres.tables import MappedTable
from graphtide.connectors.rows import (
    BatchBuilder,
    Row,
    RowMapper,
    TooFarAhead,
    is_unchanged,
    reason_for,
)
from graphtide.protocol.errors import InvalidInput

_DIGEST_BYTES = 8


class HeldEdge(NamedTuple):
    table: int  # its oid
    digest: bytes  # of the entry, and of the row's values for it. Orphans and twins add to that.
    is_doubtful: bool = False  # 0.7.0 listed updates without old rows so. They match no row now.

    def orphans(self) -> "HeldEdge":
        return HeldEdge(self.table, self.digest + b"o")


Steps = dict[HeldEdge, int]  # how many more of each are held after a change


class Listings:
    """How many there are of each."""

    def __init__(self) -> None:
        self.counts = Counter[HeldEdge]()
        self.twins = defaultdict[HeldEdge, set[HeldEdge]](set)  # by their edge
        self.plain = 0  # those with a bare digest, among which are any orphans that 0.8.0 listed

    def add(self, steps: Steps) -> None:
        for listing, step in steps.items():
            if count := self.counts.pop(listing, 0) + step:
                self.counts[listing] = count
            if len(listing.digest) == _DIGEST_BYTES:
                self.plain += step
            elif len(listing.digest) == 2 * _DIGEST_BYTES:
                edge = HeldEdge(listing.table, listing.digest[:_DIGEST_BYTES])
                (self.twins[edge].add if count else self.twins[edge].discard)(listing)
                if not self.twins[edge]:
                    del self.twins[edge]


class HeldRows:
    """It only reads `listings`. The caller adds each change's steps to them."""

    def __init__(self, tables: list[MappedTable], listings: Listings) -> None:
        self._listings, self._counts = listings, listings.counts
        self._parts = {id(part.mapper.entries[0]): part for part in parts_of(tables)}

    def change(
        self, mapper: RowMapper, before: Row | None, after: Row | None, out: BatchBuilder
    ) -> tuple[Steps, str | None]:
        """As `RowMapper.change`, but in place of raising it returns a dead letter's reason."""
        steps = Counter[HeldEdge]()
        problems = list[InvalidInput]()
        for entry in mapper.entries:
            old, new = entry.admitted(before), entry.admitted(after)
            part, removed = self._parts[id(entry)], old
            if self._counts and isinstance(entry, EdgeMapping):
                taken = self._unlist(part, old, steps) if old else []
                if taken and old and new and is_unchanged(entry, old, new):
                    by_edge, *by_row = self._orphan_listings(part, new, also_by_row=True)
                    steps.update([by_edge] if by_edge in taken else by_row)
                    continue
                if old and (self._release(part, old, taken, steps) or taken):
                    removed = None
                equals = self._orphan_listings(part, new) if new else []
                if new and any(self._counts[each] + steps[each] for each in equals):
                    steps.update(_twin_listings(part, new))
            try:
                part.mapper.change(removed, new, out)
            except InvalidInput as error:
                problems.append(error)
                if new and isinstance(error, TooFarAhead):
                    steps[edge_of(part, new)] += 1
        return dict(steps), reason_for(problems[::-1])

    def truncation(self, tables: tuple[MappedTable, ...]) -> Steps:
        oids = {table.oid for table in tables}
        return {edge: -count for edge, count in self._counts.items() if edge.table in oids}

    def _unlist(self, part: MappedTable, old: Row, steps: Counter[HeldEdge]) -> list[HeldEdge]:
        """Returns the listings that it had if it was an orphan."""
        may_be_twin = self._listings.twins and edge_of(part, old) in self._listings.twins
        twins = self._listed(_twin_listings(part, old)) if may_be_twin else []
        taken = [] if twins else self._listed(self._orphan_listings(part, old))
        steps.subtract(twins + taken)
        return taken

    def _release(
        self, part: MappedTable, old: Row, taken: list[HeldEdge], steps: Counter[HeldEdge]
    ) -> bool:
        """Whether it stands for a row that was too far ahead."""
        if not self._listings.plain or (edge := edge_of(part, old)).orphans() in taken:
            return False
        steps.subtract(held := self._listed([edge]))
        return bool(held)

    def _orphan_listings(
        self, part: MappedTable, row: Row, also_by_row: bool = False
    ) -> list[HeldEdge]:
        """By its edge, and then as 0.8.0 made them: by its whole row, and by any primary key."""
        listings = [edge_of(part, row).orphans()]
        if also_by_row or self._listings.plain:
            cells = {name: row[name] for name in part.readable if row.get(name) is not None}
            listings.append(edge_of(part, row, cells))
            if part.primary_key and all(name in cells for name in part.primary_key):
                listings.append(edge_of(part, row, [cells[name] for name in part.primary_key]))
        return listings

    def _listed(self, listings: Iterable[HeldEdge]) -> list[HeldEdge]:
        return [each for each in listings if each in self._counts]


def parts_of(tables: list[MappedTable]) -> list[MappedTable]:
    """Each table as each of its entries reads it."""
    return [replace(x, mapper=RowMapper([entry])) for x in tables for entry in x.mapper.entries]


def may_hold_rows(table: MappedTable) -> bool:
    return any(isinstance(each, EdgeMapping) and each.time for each in table.mapper.entries)


def edge_of(part: MappedTable, row: Row, *more: object) -> HeldEdge:
    """It is stored, so it must not change."""
    [entry] = part.mapper.entries
    assert isinstance(entry, EdgeMapping)
    columns = [*entry.key_columns, *entry.number_columns]
    meaning = [columns, entry.kind, entry.time_unit, part.checksum(row), *more]
    return HeldEdge(part.oid, xxhash.xxh3_64_digest(msgspec.json.encode(meaning)))


def _twin_listings(part: MappedTable, row: Row) -> list[HeldEdge]:
    """By its whole row and by any primary key, so that either may be migrated.

    Nulls are left out, so that a new column without a default changes nothing.
    """
    cells = {
        name: row[name] for name in sorted(row.keys() - part.generated) if row[name] is not None
    }
    identities: list[object] = [cells]
    if part.primary_key and all(name in cells for name in part.primary_key):
        identities.append([(name, cells[name]) for name in part.primary_key])
    edge = edge_of(part, row)
    digests = (xxhash.xxh3_64_digest(msgspec.json.encode(each)) for each in identities)
    return [HeldEdge(edge.table, edge.digest + each) for each in digests]
