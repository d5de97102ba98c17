"""The claims on a slot's tables, which keep a second slot from copying the same edges."""

from graphtide.connectors.claims import APPLY_AGAIN, Claims, claim_names
from graphtide.connectors.postgres.tables import Table
from graphtide.connectors.streams import Destination, SourceError, Stream, bookmark_of


class TableClaims:
    """A table is known by its oid, which outlasts a new name, and by its name and its database's,
    which outlast a new server. So a shard that has the same names must be excused.
    """

    def __init__(
        self,
        destination: Destination,
        stream: Stream,
        database: tuple[str, str],
        tables: list[Table],
        is_excused: bool,
    ) -> None:
        """`database` is its server's identifier, and its name."""
        names = {
            name: table.name
            for table in tables
            for source in ([database, table.oid], [database[1], table.full_name])
            for name in claim_names("postgres", source, table.mapper.entries)
        }
        self._destination = destination
        self._claims = Claims(destination, stream.writer, names)
        self._is_excused = is_excused or stream.bookmarked[0] > 0  # its copy has begun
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

    def _has_sent_nothing(self, other: str) -> bool:
        theirs = bookmark_of(self._destination, other)
        return theirs is not None and theirs.end[0] == 0


def _is_slot(source: str) -> bool:
    return source.startswith("postgres/")
