"""Adding a slot's changes to a stream, for as long as the tables keep their shape."""

import logging
from contextlib import suppress

from msgspec.structs import replace

from graphtide.connectors.mapping import Vertices
from graphtide.connectors.postgres.catalogue import Catalogue, Shape, ShapeChanged
from graphtide.connectors.postgres.memo import SUMS, memo_of
from graphtide.connectors.postgres.net_rows import NetRows
from graphtide.connectors.postgres.pgoutput import Change, Commit, Decoder, lsn_text
from graphtide.connectors.postgres.snapshots import is_older
from graphtide.connectors.postgres.tables import Table
from graphtide.connectors.rows import Row, RowMapper
from graphtide.connectors.streams import Offset, Stream
from graphtide.protocol.errors import InvalidInput

logger = logging.getLogger(__name__)


class Follower:
    """For one connection. Any call may raise `ShapeChanged`, before the bookmark passes that."""

    def __init__(self, catalogue: Catalogue, stream: Stream, shape: Shape, since_lsn: int) -> None:
        """The tables were last compared at `since_lsn`."""
        self._catalogue = catalogue
        self._stream = stream
        self._shape = shape
        self._since_lsn = since_lsn
        self._memo = memo_of(stream)
        self._decoder = Decoder(catalogue.tables)
        self._mappers: dict[tuple[int, ...], RowMapper] = {}  # by table, and the entries kept
        self._keyed_since = {(key.table, key.column): key.since_xid for key in shape.keys}
        self._net_rows: dict[tuple[int, int], NetRows] = {}  # by table and entry
        self._warning = ""
        stream.check_source = self.check_shape

    def take(self, message: bytes) -> None:
        event = self._decoder.take(message)
        if isinstance(event, Change):
            self._take_change(event)
        elif event:
            self._take_commit(event)

    def note_sent(self, lsn: int) -> None:
        """The server has sent all that was committed before `lsn`."""
        if self._decoder.transaction is None:
            self._stream.reach((lsn, 0))

    def check_shape(self) -> None:
        shape = self._catalogue.require_unchanged(self._shape)
        if shape is not self._shape:
            self._shape = shape
            self._stream.memo = self._memo = replace(self._memo, shape=shape.checksums())
        if (warning := shape.lack_of_old_rows()) and warning != self._warning:
            logger.warning("%s", warning)
        self._warning = warning

    def _take_change(self, change: Change) -> None:
        self._check_partition(change)
        mapper = self._set_vertices_aside(change)
        if not self._stream.reach(change.offset, is_boundary=False):
            return
        if change.offset >= self._stream.bookmarked:
            self._stream.memo = self._memo = replace(
                self._memo,
                rows=(self._memo.rows + change.checksum()) % SUMS,
                commit_lsn=change.transaction.commit_lsn,
                commit_us=change.transaction.commit_us,
            )
        table, old, new = change.table, change.old, change.new
        if change.is_truncation:
            self.check_shape()  # or it would be set aside again after the comparison
            reason = "a truncation names no rows, so use DELETE"
            self._reject(change.offset, table, reason, b"TRUNCATE")
        elif change.lacks_old_row:
            with suppress(InvalidInput):  # it is set aside either way
                mapper.change(old, new, self._stream.out)
            reason = "it lacks the old row: give the table and its partitions REPLICA IDENTITY FULL"
            self._reject(change.offset, table, reason, table.as_record(old, new, key=old or ()))
        else:
            self._map(change.offset, table, mapper, old, new)

    def _take_commit(self, commit: Commit) -> None:
        number = commit.changes
        for net in self._net_rows.values():
            for old, new in net.changes(self._catalogue.database, commit.transaction.xid):
                offset = commit.transaction.commit_lsn, number
                if self._stream.reach(offset, is_boundary=False):
                    self._map(offset, net.table, net.mapper, old, new)
                number += 1
        self._net_rows.clear()
        self._stream.reach((commit.end_lsn, 0))

    def _check_partition(self, change: Change) -> None:
        """One that has come and gone between two looks at the catalogue leaves no trace there."""
        if change.partition is None or change.partition in self._shape.parts:
            return
        if change.offset[0] >= self._since_lsn:
            self.check_shape()
            raise ShapeChanged(f"a partition of {change.table.name} was detached or dropped")

    def _set_vertices_aside(self, change: Change) -> RowMapper:
        """Count the rows that must be netted, and return a mapper for the other entries.

        Without its old row, an edge cannot be replaced. A vertex's features can.
        """
        table, kept = change.table, []
        for number, entry in enumerate(table.mapper.entries):
            if isinstance(entry, Vertices) and self._must_net(change, entry):
                if (table.oid, number) not in self._net_rows:
                    self._net_rows[table.oid, number] = NetRows(table, entry)
                self._net_rows[table.oid, number].count(change)
            elif isinstance(entry, Vertices) or not change.lacks_old_row:
                kept.append(number)
        if (key := (table.oid, *kept)) not in self._mappers:
            self._mappers[key] = RowMapper([table.mapper.entries[number] for number in kept])
        return self._mappers[key]

    def _must_net(self, change: Change, entry: Vertices) -> bool:
        since_xid = self._keyed_since.get((change.table.oid, entry.id))
        if since_xid is not None and is_older(since_xid, change.transaction.xid):
            return False
        # A row that lacks a column is a bad record as it stands.
        if change.new is None:
            return entry.id in (change.old or ())
        return all(name in change.new for name in entry.columns)

    def _map(
        self, offset: Offset, table: Table, mapper: RowMapper, old: Row | None, new: Row | None
    ) -> None:
        try:
            mapper.change(old, new, self._stream.out)
        except InvalidInput as error:
            self._reject(offset, table, str(error), table.as_record(old, new))

    def _reject(self, offset: Offset, table: Table, reason: str, record: bytes) -> None:
        where = f"change {offset[1] + 1} of the commit at {lsn_text(offset[0])}"
        self._stream.reject(where, reason, record, table.name)
