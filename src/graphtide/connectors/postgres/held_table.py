"""The table that lets the counts of held rows outlive a process. A bookmark has no room for them.

It has each change's steps, under that change's offset, and gets them before a bookmark passes that.
So the table fits a bookmark whether or not its batch was applied. The memo has their total, which
shows if the table has been lost.
"""

from psycopg.errors import DuplicateTable, InsufficientPrivilege, InvalidSchemaName

from graphtide.connectors.postgres.connection import Database, committing_locally
from graphtide.connectors.postgres.held_rows import HeldEdge, Listings, Steps
from graphtide.connectors.postgres.memo import MOST_HELD, memo_of
from graphtide.connectors.postgres.own_table import OwnTable
from graphtide.connectors.streams import BEGINNING, Offset, SourceError, Stream

_UNLISTED: Offset = (0, -1)  # of the steps for rows that were listed only at an upgrade
_PURPOSE = "The rows that a Graphtide connector has set aside"
_COLUMNS = """lsn bigint, number bigint, relation bigint, digest bytea, is_doubtful boolean,
    step bigint, PRIMARY KEY (lsn, number, relation, digest, is_doubtful)"""
_INSERT = """
    INSERT INTO {} SELECT * FROM
        unnest(%s::int8[], %s::int8[], %s::int8[], %s::bytea[], %s::bool[], %s::int8[])
"""
_DELETE = "DELETE FROM {} WHERE (lsn, number) = (%s, %s)"
_LATER = "SELECT * FROM {} WHERE (lsn, number) >= (%s, %s)"
_COUNTS = """
    SELECT relation, digest, is_doubtful, sum(step)::int8 FROM {} WHERE (lsn, number) < (%s, %s)
    GROUP BY 1, 2, 3 HAVING sum(step) <> 0
"""
_FORGET_SETTLED = """
    DELETE FROM {0} WHERE (lsn, number) < (%s, %s) AND (relation, digest, is_doubtful) IN (
        SELECT relation, digest, is_doubtful FROM {0} WHERE (lsn, number) < (%s, %s)
        GROUP BY 1, 2, 3 HAVING sum(step) = 0)
"""


class HeldTable:
    """For one connection, which has the slot's lock. Any call may raise `SourceError`."""

    def __init__(self, database: Database, slot: str) -> None:
        self.listings = Listings()
        self._database = database
        self._table = OwnTable(database, f"{slot}_held", _PURPOSE)
        self._total = 0
        self._bookmarked = BEGINNING
        self._later: dict[Offset, Steps] = {}  # that are saved, of changes that will be read again
        self._unsaved: list[tuple[object, ...]] = []

    @property
    def total(self) -> int:
        """As the memo has it."""
        return min(self._total, MOST_HELD)

    @property
    def total_at_bookmark(self) -> int:
        """Before any change has been added."""
        repeated = (
            sum(steps.values()) for at, steps in self._later.items() if at < self._bookmarked
        )
        return min(self._total + sum(repeated), MOST_HELD)

    def drop(self) -> None:
        """For a new slot, which lists nothing."""
        self._table.drop()

    def load(self, stream: Stream) -> None:
        """As of where the stream goes on."""
        table, self._bookmarked = self._table, stream.bookmarked
        if table.find():
            if not memo_of(stream).held_state:  # so no bookmark has counted an earlier try
                with committing_locally(self._database):
                    table.execute(_DELETE, *_UNLISTED)
            found = table.execute(_COUNTS, *stream.applied)
            self._count({HeldEdge(*edge): count for *edge, count in found})
            for lsn, number, *edge, step in table.execute(_LATER, *stream.applied):
                self._later.setdefault((lsn, number), {})[HeldEdge(*edge)] = step
            with committing_locally(self._database):
                table.execute(_FORGET_SETTLED, *stream.applied, *stream.applied)
        if self.total_at_bookmark != memo_of(stream).held:
            raise SourceError(
                f"the table {table.name} no longer lists the rows that were set aside, or is "
                "another role's, so deleting one of them could remove another row's edge. Put it "
                "back, or follow a new slot into an empty cluster"
            )

    def add(self, offset: Offset, steps: Steps) -> None:
        """For every change, once any dead letter of it is written."""
        steps = {edge: step for edge, step in steps.items() if step}
        saved = self._later.pop(offset, {})
        if offset < self._bookmarked:
            steps = saved
        elif steps != saved:
            if saved:  # an earlier connection took a row of nulls for a key
                with committing_locally(self._database):
                    self._table.execute(_DELETE, *offset)
            self._unsaved += ((*offset, *edge, step) for edge, step in steps.items())
        self._count(steps)

    def is_bookmarked(self, offset: Offset) -> bool:
        """Whether a change that is read again has steps which a bookmark has counted."""
        return offset < self._bookmarked and offset in self._later

    def save(self) -> None:
        if self._unsaved:
            with committing_locally(self._database):
                if not self._table.find():
                    self._create()
                self._table.execute(_INSERT, *map(list, zip(*self._unsaved, strict=True)))
            self._unsaved.clear()

    def _count(self, steps: Steps) -> None:
        self._total += sum(steps.values())
        self.listings.add(steps)

    def _create(self) -> None:
        try:
            self._table.create(_COLUMNS)
        except DuplicateTable as error:
            raise SourceError(
                f"the table {self._table.name} is in the way: rows that are set aside are listed "
                "under that name. If the connector made it under another role, make this role its "
                "owner. Otherwise rename it, or put another schema first in the role's search path"
            ) from error
        except (InsufficientPrivilege, InvalidSchemaName) as error:
            raise SourceError(
                f"a row that is set aside must be listed in the table {self._table.name}, which "
                f"cannot be made: {error.diag.message_primary}. Grant the role CREATE on a schema "
                "of its search path, until it has made that table"
            ) from error
