"""The claims on a slot's tables, which keep a second slot from copying the same edges."""

from collections.abc import Iterator
from dataclasses import replace

from graphtide.connectors.claims import APPLY_AGAIN, Claims, claim_names
from graphtide.connectors.mapping import Edges
from graphtide.connectors.postgres.catalogue import Catalogue
from graphtide.connectors.postgres.connection import Database
from graphtide.connectors.postgres.tables import Table
from graphtide.connectors.streams import Destination, SourceError, Stream, bookmark_of
from graphtide.log.named_writers import move_bookmark, receipt_of
from graphtide.protocol.schema import Schema

# A table, and then all that it is a partition of, and all its partitions. It takes no locks.
_SHARING_ROWS = """
    WITH RECURSIVE link AS (
        SELECT inhparent, inhrelid FROM pg_inherits JOIN pg_class ON oid = inhrelid
        WHERE relispartition
    ), above(oid) AS (
        SELECT %(oid)s::oid UNION SELECT inhparent FROM above JOIN link ON inhrelid = oid
    ), below(oid) AS (
        SELECT %(oid)s::oid UNION SELECT inhrelid FROM below JOIN link ON inhparent = oid
    )
    SELECT c.oid, nspname, relname,
        (SELECT json_object_agg(attname, attnum::text) FROM pg_attribute WHERE attrelid = c.oid)
    FROM (TABLE above UNION TABLE below) related JOIN pg_class c USING (oid)
        JOIN pg_namespace n ON n.oid = relnamespace
    ORDER BY c.oid <> %(oid)s::oid
"""


class TableClaims:
    """A table is known by its oid, which outlasts a new name, and by its name and its database's,
    which outlast a new server. So a shard that has the same names must be excused. Its columns are
    known by their names and by their numbers.
    """

    def __init__(
        self,
        destination: Destination,
        stream: Stream,
        database: tuple[str, str],
        catalogue: Catalogue,
        is_excused: bool,
    ) -> None:
        """`database` is its server's identifier, and its name."""
        has_begun = stream.bookmarked[0] > 0  # its copy
        names, aliases = dict[str, str](), dict[str, list[str]]()
        for table in catalogue.tables:
            found = _claims(catalogue.database, database, table, destination.schema)
            own = next(found, {})  # or it has just been dropped, which the catalogue will show
            names |= dict.fromkeys(own, table.name)
            aliases |= own
            for related in () if is_excused or has_begun else found:
                for claim, (name, others) in zip(own, related.items(), strict=True):
                    aliases[claim] += [name, *others]
        self._destination, self._writer, self._has_begun = destination, stream.writer, has_begun
        self._claims = Claims(destination, stream.writer, names, aliases)
        self._is_excused = is_excused or has_begun
        self._advice = (
            "Follow a new slot into an empty cluster. If these are other rows, as of another "
            f'shard, put {APPLY_AGAIN} = "{stream.writer.partition("/")[2]}" in [postgres]'
        )

    def check(self) -> None:
        """Before the copy has begun. Raises `SourceError`."""
        if not self._is_excused and self._claims.are_restored(_is_slot):
            raise SourceError(
                "this cluster was restored from a backup that holds what another slot had sent, "
                f"and a new copy could double that. {self._advice}"
            )
        self._claims.check(lambda _: self._is_excused, self._advice)
        if not self._is_excused:
            self._claims.check_earlier(self._has_sent_nothing, self._advice)
        self._claims.leave_receipt()

    def take(self) -> None:
        """Raises `SourceError`."""
        self._claims.take(lambda _: self._is_excused, self._advice)
        self._claims.leave_receipt()

    def covers_children(self) -> bool:
        """Whether its tables' names stand for what inherits from them too, as in a query.

        For a slot that an earlier release began they do not, so a new one leaves a mark.
        """
        mark, writer = receipt_of(f"{self._writer}/children"), self._writer.encode()
        move = move_bookmark(
            self._destination.sender.log, mark, b"", b"" if self._has_begun else writer
        )
        return bool(self._destination.submit(move).result())

    def _has_sent_nothing(self, other: str) -> bool:
        theirs = bookmark_of(self._destination, other)
        return theirs is not None and theirs.end[0] == 0


def _claims(
    connection: Database, database: tuple[str, str], table: Table, schema: Schema
) -> Iterator[dict[str, list[str]]]:
    """As `claim_names`. For the table, and then for each that shares rows with it."""
    entries = [entry for entry in table.mapper.entries if isinstance(entry, Edges)]
    for oid, *full_name, numbers in connection.execute(_SHARING_ROWS, {"oid": table.oid}):
        numbered = [
            replace(
                entry,
                src=numbers.get(entry.src),
                dst=numbers.get(entry.dst),
                kind_column=numbers.get(entry.kind_column),
            )
            for entry in entries
        ]
        yield (
            claim_names("postgres", [database, oid], entries, schema)
            | claim_names("postgres", [database[1], full_name], entries, schema)
            | claim_names("postgres", [database, oid, "numbered"], numbered, schema)
        )


def _is_slot(source: str) -> bool:
    return source.startswith("postgres/")
