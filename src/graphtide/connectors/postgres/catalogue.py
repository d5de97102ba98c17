"""The *shape* of the mapped tables: all in the catalogue that can alter them and send no change.

Rows come and go with a partition, or when one is truncated. Values change when a column is
rewritten. Changes go missing while a publication is altered. Each fact here includes the id of the
transaction that made it so, and therefore differs even if it has been changed and changed back.
The query takes no lock on the tables, so it neither waits for a migration nor holds one up.
"""

from typing import NamedTuple

import msgspec
from psycopg import sql

from graphtide.connectors.postgres.connection import Database
from graphtide.connectors.postgres.foreign_keys import removable_ends, require_foreign_keys
from graphtide.connectors.postgres.publication import SlotPublication
from graphtide.connectors.postgres.tables import MappedTable, bare_name
from graphtide.connectors.streams import SourceError
from graphtide.log.messages import checksum
from graphtide.protocol.errors import Error
from graphtide.protocol.schema import Schema

_SHAPE = """
    WITH RECURSIVE tree(oid) AS (
        SELECT unnest({oids}::oid[])
        UNION SELECT c.oid FROM tree JOIN pg_inherits i ON i.inhparent = tree.oid
            JOIN pg_class c ON c.oid = i.inhrelid AND c.relispartition
    ), mapped AS (
        SELECT xmin::text, attrelid, attnum, attname, atttypid FROM pg_attribute
        WHERE attrelid = ANY({oids}::oid[]) AND attname = ANY({columns}::name[])
    )
    SELECT json_build_array(
        ARRAY(SELECT to_regclass(name)::oid::int8 FROM unnest({names}::text[]) name),
        (SELECT coalesce(json_object_agg(c.oid, json_build_array(
            c.oid::regclass,
            concat_ws(' ', c.relfilenode,
                (SELECT xmin FROM pg_inherits WHERE inhrelid = c.oid AND c.relispartition),
                (SELECT xmin FROM pg_type WHERE oid = c.reltype AND c.oid = ANY({oids}::oid[]))),
            c.relpersistence = 'p' AND c.relkind <> 'f' OR c.relkind = 'p',
            c.relreplident = 'f' OR c.relkind = 'p' AND c.oid <> ALL({oids}::oid[])
        )), '{{}}') FROM tree JOIN pg_class c USING (oid)),
        ARRAY(SELECT concat_ws(' ', attrelid, attnum, xmin,
            ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = atttypid ORDER BY oid))
            FROM mapped ORDER BY 1),
        ARRAY(SELECT json_build_array(attrelid::int8, attname, i.xmin::text::int8)
            FROM mapped JOIN pg_index i ON indrelid = attrelid AND indkey[0] = attnum
            WHERE indisunique AND indimmediate AND indisvalid AND indnkeyatts = 1
                AND indpred IS NULL ORDER BY indexrelid),
        ARRAY(SELECT concat_ws(' ', p.oid, p.xmin, ARRAY(SELECT objid FROM pg_depend
            WHERE refclassid = 'pg_publication'::regclass AND refobjid = p.oid ORDER BY 1))
            FROM pg_publication p WHERE pubname = {publication}),
        ARRAY(SELECT json_build_array(inhparent::regclass, inhrelid::regclass)
            FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid
            WHERE inhparent = ANY({parents}::oid[]) AND inhrelid <> ALL({oids}::oid[])
                AND NOT relispartition AND relpersistence <> 't' ORDER BY inhparent, inhrelid)
    )::text
"""
_NEVER_HAD_A_ROW = """
    SELECT count(*) FROM pg_class
    WHERE oid = ANY(%s::oid[]) AND relfilenode IN (0, oid) AND pg_relation_size(oid) = 0
"""


class ShapeChanged(Error):
    """The graph may no longer be in step with the tables, so they must be compared."""


class TablePart(NamedTuple):
    """A mapped table, or one of its partitions."""

    name: str
    version: str
    is_logged: bool
    has_old_rows: bool


class Key(NamedTuple):
    """A column whose values differ at every moment, even within a transaction."""

    table: int
    column: str
    since_xid: int


class ShapeChecksums(NamedTuple):
    """What a bookmark has room for."""

    parts: int
    columns: int
    publication: int

    def differences(self, other: "ShapeChecksums") -> list[str]:
        causes = (
            "a table or partition was truncated, rewritten, attached, detached or dropped",
            "a mapped column or its key was altered",
            "the publication was altered",
        )
        return [cause for cause, a, b in zip(causes, self, other, strict=True) if a != b]


class TableShape(NamedTuple):
    oids: list[int | None]  # that the mapping's names stand for
    parts: dict[int, TablePart]
    columns: list[str]
    keys: list[Key]
    publication: list[str]
    left_out: list[tuple[str, str]]  # a mapped table, and an unmapped one that inherits from it
    foreign_keys: tuple[int, ...] = ()  # the transactions since which `remove_vertex` has its keys

    def checksums(self) -> ShapeChecksums:
        columns = self.columns, self.keys, *self.foreign_keys
        facts = sorted(self._versions().items()), columns, self.publication
        return ShapeChecksums(*(checksum(msgspec.json.encode(each)) for each in facts))

    def difference(self, newer: "TableShape") -> str:
        """In words. Empty if there is none that matters."""
        parts = self.parts | newer.parts
        changed = self._versions().items() ^ newer._versions().items()
        names = ", ".join(sorted({parts[oid].name for oid, _ in changed}))
        causes = self.checksums().differences(newer.checksums())
        if names:
            causes[0] += f" ({names:.200})"
        return "; ".join(causes)

    def lack_of_old_rows(self) -> str:
        """What is wrong and how to cure it, if some deletes would not say what they remove."""
        lacking = [part.name for part in self.parts.values() if not part.has_old_rows]
        cure = " ".join(f"ALTER TABLE {name} REPLICA IDENTITY FULL;" for name in lacking)
        return cure and f"the changes of {lacking[0]} would lack their old rows. Run: {cure}"

    def _versions(self) -> dict[int, str]:
        return {oid: part.version for oid, part in self.parts.items()}


class TableCatalogue:
    def __init__(
        self, database: Database, publication: str, tables: list[MappedTable], schema: Schema
    ) -> None:
        self.publication = SlotPublication(database, publication)
        self.removable_ends = removable_ends(tables, schema)
        self.database = database
        self.tables = tables
        named = {entry.table or "": table.oid for table in tables for entry in table.mapper.entries}
        self._oids = {bare_name(name): oid for name, oid in named.items()}
        self._query = sql.SQL(_SHAPE).format(
            oids=[table.oid for table in tables],
            names=list(self._oids),
            parents=[oid for name, oid in named.items() if name == bare_name(name)],
            columns=[name for table in tables for name in table.mapper.columns],
            publication=publication,
        )

    def shape(self) -> TableShape:
        """Raises `SourceError` if some changes would never be sent, or cannot be applied."""
        [(text,)] = self.database.execute(self._query, prepare=True)
        shape = msgspec.json.decode(text, type=TableShape)
        for (name, oid), found in zip(self._oids.items(), shape.oids, strict=True):
            if found != oid:
                raise SourceError(
                    f"the table {name} was dropped, renamed or made again. Put the old one back, "
                    "or follow a new slot into an empty cluster"
                )
        if unlogged := [part.name for part in shape.parts.values() if not part.is_logged]:
            raise SourceError(
                f"{unlogged[0]} is unlogged or foreign, so its changes are not sent. Detach it, "
                f"or run: ALTER TABLE {unlogged[0]} SET LOGGED"
            )
        if shape.left_out:
            parent, child = shape.left_out[0]
            raise SourceError(
                f"{child} inherits from {parent}, and its rows would be left out. Before the first "
                f"copy, map it too. Or give table = 'ONLY {parent}', and if you need those rows, "
                "follow them by another slot"
            )
        foreign_keys = require_foreign_keys(self.database, self.removable_ends)
        return shape._replace(foreign_keys=tuple(foreign_keys))

    def require_old_rows(self, shape: TableShape) -> None:
        """Raises `SourceError`, whose advice leaves the application's statements working."""
        if advice := self.advice_on_old_rows(shape):
            raise SourceError(advice)

    def advice_on_old_rows(self, shape: TableShape) -> str:
        """Raises `SourceError` if the usual advice would make the application's statements fail."""
        if lacking := [oid for oid, part in shape.parts.items() if not part.has_old_rows]:
            self.publication.require_room_for_old_rows(lacking)
        return shape.lack_of_old_rows()

    def require_unchanged(self, old: TableShape) -> TableShape:
        """The shape now. Raises `ShapeChanged`, unless it has only gained empty partitions."""
        if (new := self.shape()) == old:
            return old
        added = list(new.parts.keys() - old.parts.keys())
        kept = {oid: part for oid, part in new.parts.items() if oid in old.parts}
        if old.difference(new._replace(parts=kept)) or not self._never_had_a_row(added):
            raise ShapeChanged(old.difference(new))
        return new

    def _never_had_a_row(self, oids: list[int]) -> bool:
        return self.database.execute(_NEVER_HAD_A_ROW, [oids]).fetchone() == (len(oids),)
