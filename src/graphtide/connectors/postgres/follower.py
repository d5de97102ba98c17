"""Adding a slot's changes to a stream, for as long as the tables keep their shape."""

import logging
import math
from collections import defaultdict
from collections.abc import Collection, Iterator
from contextlib import suppress
from itertools import chain

from msgspec import convert
from msgspec.structs import replace

from graphtide.connectors.postgres.bounds import is_within
from graphtide.connectors.postgres.catalogue import (
    ShapeChanged,
    ShapeChecksums,
    TableCatalogue,
    TableShape,
)
from graphtide.connectors.postgres.held_rows import HeldRows, Steps
from graphtide.connectors.postgres.held_table import HeldTable
from graphtide.connectors.postgres.lookahead import Lookahead
from graphtide.connectors.postgres.memo import Compared, SlotMemo, memo_of
from graphtide.connectors.postgres.net_rows import NetRows, other_rows
from graphtide.connectors.postgres.pgoutput import (
    Change,
    Decoder,
    Transaction,
    TransactionCommit,
    lsn_text,
)
from graphtide.connectors.postgres.slot import Slot
from graphtide.connectors.postgres.snapshots import (
    TransactionSnapshot,
    await_visibility,
    current_snapshot,
    is_older,
)
from graphtide.connectors.postgres.soft_deletes import refuse_soft_delete
from graphtide.connectors.postgres.sums import added
from graphtide.connectors.postgres.survey import Survey, SurveyedVertex, SurveyNeeded
from graphtide.connectors.postgres.tables import MappedTable
from graphtide.connectors.postgres.vertex_tables import VertexTable, vertex_tables
from graphtide.connectors.rows import Row, RowMapper
from graphtide.connectors.streams import BadRecord, Offset, SourceError, Stream
from graphtide.protocol.errors import Error, InvalidInput

_REDONE = 2**31  # added to the numbers of a redone transaction's net rows, so that none is skipped

logger = logging.getLogger(__name__)


class PartitionUnknown(Error):
    """The tables' sums may tell, or else a connection that begins with that transaction."""

    def __init__(self, commit_lsn: int) -> None:
        super().__init__("an old row may be a whole one, or else another partition's key")
        self.commit_lsn = commit_lsn


class SlotFollower:
    """For one connection. Any call may raise `ShapeChanged`, before the bookmark passes that."""

    def __init__(
        self,
        catalogue: TableCatalogue,
        stream: Stream,
        held: HeldTable,
        shape: TableShape,
        compared: TransactionSnapshot | None,
        slot: Slot,
    ) -> None:
        """If the tables have just been compared, `compared` is that moment."""
        self._compared, compared_lsn = compared, compared.lsn if compared else 0
        self.vertex_tables = vertex_tables(catalogue.tables, stream.out.schema)
        self.survey = Survey(0, {})  # for a connection that follows a `SurveyNeeded`
        self.asked_lsn = 0  # of the last `PartitionUnknown`. Up to there, none is raised again.
        self.summed_lsn = compared_lsn  # until which the changes are known to add up to the tables
        self.unequal_lanes: Collection[int] = ()  # but for these, whose sums were found to differ
        self._catalogue = catalogue
        self._stream = stream
        self._shape = shape
        self._compared_lsn = compared_lsn  # until the stream has got there
        self._known_since = dict.fromkeys(shape.parts, 0)  # an LSN for each partition
        self._renewal_lsn = 0  # from which the memo may have this shape, until the stream is there
        self._redone: set[int] = set()  # the LSNs of transactions whose vertices are all set again
        self._memo = memo_of(stream)
        self._unseen = {self._memo.xid: 0}  # transactions that were followed, and their LSNs
        self._decoder = Decoder(catalogue.tables)
        self._mappers: dict[tuple[int, ...], RowMapper] = {}  # by table, and the entries kept
        self._keyed_since = {(key.table, key.column): key.since_xid for key in shape.keys}
        now = current_snapshot(catalogue.database)
        self._keyed_lsn = now.lsn  # by which they all were made
        self._oldest_xid = slot.oldest_xid()
        has_new_key = any(now.began_since(xid, self._oldest_xid) for xid in shape.foreign_keys)
        # Those whose foreign keys may have been missing at some time before the comparison.
        self.doubted_ends = catalogue.removable_ends if compared and has_new_key else []
        self._lookahead = Lookahead(catalogue.database, slot, self._decoder)
        self._by_type = defaultdict[int, list[VertexTable]](list)
        for source in self.vertex_tables.values():
            self._by_type[source.type].append(source)
        self._net_rows: dict[VertexTable, NetRows] = {}
        self._warning = ""
        self._held, self._held_rows = held, HeldRows(catalogue.tables, held.listings)
        stream.check_source = self._prepare_bookmark
        stream.finish_memo = self._name_waiting_commit

    def redo_if_keys_differ(self, splits: list[tuple[int, ShapeChecksums | None]]) -> None:
        """Keys decide what is set aside, so under others it is not known what has been applied.

        Until those transactions end, the memo fits no keys, and so a successor redoes them too.
        """
        now = self._shape.checksums()
        self._redone = {lsn for lsn, then in splits if not then or then.columns != now.columns}
        if self._redone:
            self._stream.memo = self._memo = replace(self._memo, shape=now._replace(columns=0))
            self._renewal_lsn = max(self._redone) + 1

    def take(self, message: bytes) -> None:
        event = self._decoder.take(message)
        if self._decoder.transaction:
            self._arrive_at(self._decoder.transaction.commit_lsn)
        if isinstance(event, Change):
            self._take_change(event)
        elif event:
            self._take_commit(event)

    def note_sent(self, lsn: int) -> None:
        """The server has sent all that was committed before `lsn`."""
        if self._decoder.transaction is None:
            self._arrive_at(lsn)
            self._stream.reach((lsn, 0))

    def check_shape(self) -> None:
        if self._compared_lsn:
            return
        shape = self._catalogue.require_unchanged(self._shape)
        if shape is not self._shape:
            now_lsn = current_snapshot(self._catalogue.database).lsn
            self._known_since = dict.fromkeys(shape.parts, now_lsn) | self._known_since
            self._shape, self._renewal_lsn = shape, now_lsn
        if (warning := shape.lack_of_old_rows()) and warning != self._warning:
            logger.warning("%s", self._catalogue.advice_on_old_rows(shape))
        self._warning = warning

    def _prepare_bookmark(self) -> None:
        self.check_shape()
        self._held.save()

    def _take_change(self, change: Change) -> None:
        self._check_partition(change)
        is_whole = self._is_whole(change) if change.lacks_old_row and change.key_of else None
        if is_whole:
            change.old = dict.fromkeys(change.table.mapper.columns) | (change.old or {})
            change.lacks_old_row = False
        if change.lacks_old_row and is_whole is None:
            self._check_lack(change)
        mapper = self._set_vertices_aside(change)
        if not self._stream.reach(change.offset, is_boundary=False):
            return
        if change.offset >= self._stream.bookmarked:
            if change.new and change.table.mapper.admits(change.new):
                try:
                    refuse_soft_delete(change.new, change.table)
                except BadRecord:
                    self._stream.wait()  # a `where` cannot be added while a batch is half applied
                    raise
            self._stream.memo = self._memo = replace(
                self._memo,
                rows=added(self._memo.rows, change.table.lane, change.checksum()),
                commit_lsn=change.transaction.commit_lsn,
                commit_us=change.transaction.commit_us,
                xid=change.transaction.xid,
            )
            self._unseen[change.transaction.xid] = change.transaction.commit_lsn
        table, old, new = change.table, change.old, change.new
        if change.truncated:
            self.check_shape()  # or it would be set aside again after the comparison
            reason = "a truncation names no rows, so use DELETE"
            for each in change.truncated:
                self._reject(change.offset, each, reason, b"TRUNCATE")
            self._hold(change.offset, self._held_rows.truncation(change.truncated))
        elif change.lacks_old_row:
            if new and table.mapper.has_edges and self._stream.has_dead_letters:
                self._require_comparison(change)
            self.unequal_lanes = {*self.unequal_lanes, table.lane}
            with suppress(InvalidInput):  # it is set aside either way
                mapper.change(old, new, self._stream.out)
            reason = "it lacks the old row: give the table and its partitions REPLICA IDENTITY FULL"
            self._reject(change.offset, table, reason, table.as_record(old, new, key=old or ()))
        else:
            self._hold(change.offset, self._map(change.offset, table, mapper, old, new))

    def _take_commit(self, commit: TransactionCommit) -> None:
        if self._net_rows:
            try:
                self._take_net_rows(commit)
            except SurveyNeeded:  # the next may be needed as soon as this one has been used
                self._keep_progress()
                raise
        self._stream.reach((commit.end_lsn, 0))

    def _take_net_rows(self, commit: TransactionCommit) -> None:
        """They are numbered on from the changes. Gains come last, as a row may change tables."""
        nets, self._net_rows = list(self._net_rows.values()), {}
        transaction = commit.transaction
        changes = chain(
            (change for net in nets for change in self._losses(net, nets, transaction)),
            ((net.source, None, row) for net in nets for row in net.gains()),
        )
        first = commit.changes + (_REDONE if transaction.commit_lsn in self._redone else 0)
        for number, (source, old, new) in enumerate(changes, first):
            if self._stream.reach(offset := (transaction.commit_lsn, number), is_boundary=False):
                if old and self._has_other_rule(transaction, offset, source, old):
                    self._take_loss_by_other_rule(offset, source, old)
                else:
                    self._hold(offset, self._map(offset, source.table, source.mapper, old, new))

    def _has_other_rule(
        self, transaction: Transaction, offset: Offset, source: VertexTable, row: Row
    ) -> bool:
        """Whether a vertex that is deleted must do the opposite of its entry's `on_delete`."""
        removes = source.entry.on_delete == "remove_vertex"
        if self._held.is_bookmarked(offset):  # an earlier release has listed its rows as edgeless
            return not removes
        vertex = SurveyedVertex(source.type, row[source.entry.id])
        if not (removes and (transaction.xid, vertex) in self.survey.outlived):
            return False
        logger.warning(
            "rows of edges outlived the vertex %s of %s while a foreign key was missing, so it "
            "loses only its features, and its edges go with their rows",
            vertex.id.decode(errors="replace"),
            source.table.name,
        )
        return True

    def _take_loss_by_other_rule(self, offset: Offset, source: VertexTable, row: Row) -> None:
        entry, out = source.entry, self._stream.out
        with suppress(InvalidInput):  # a row with a bad id was never a vertex
            if entry.on_delete == "remove_vertex":
                out.set_features(row[entry.id], None, entry.type)
            else:
                out.remove_vertex(row[entry.id], entry.type)
        self._hold(offset, {})

    def _losses(
        self, net: NetRows, nets: list[NetRows], transaction: Transaction
    ) -> Iterator[tuple[VertexTable, Row | None, Row | None]]:
        """One change for each, so that their numbers do not depend on what the tables hold now."""
        loser, lost = net.source, net.losses()
        takers = [each for each in nets if each is not net and each.source.type == loser.type]
        moved = {vertex for each in takers for vertex in lost if each.has_gained(vertex)}
        ids, others = [vertex for vertex in lost if vertex not in moved], {}
        may_be_outlived = ids and self._compared_lsn and self.doubted_ends
        if may_be_outlived and transaction.commit_lsn >= self.survey.end_lsn:
            raise SurveyNeeded(transaction.commit_lsn)
        if ids and not self._has_no_other_row(loser, transaction):
            database, sources = self._catalogue.database, self._by_type[loser.type]
            others = other_rows(
                database, transaction, self.survey, sources, loser, ids, self._lookahead
            )
        if ids and self._shape.foreign_keys:  # or the next look would miss that it dropped one
            await_visibility(self._catalogue.database, transaction.xid)
        for vertex, row in lost.items():
            if vertex in others:
                yield others[vertex][0], None, others[vertex][1]
            else:
                yield loser, None if vertex in moved else row, None

    def _arrive_at(self, lsn: int) -> None:
        """All that was committed before it has been taken."""
        if 0 < self._compared_lsn <= lsn:  # or migrations in a row could undo all progress
            self._keep_progress()
            self._compared_lsn = 0
            self._stream.memo = self._memo = replace(self._memo, compared=Compared.PASSED)
        if 0 < self._renewal_lsn <= lsn:  # only now is a new partition known to have had no row
            self._stream.memo = self._memo = replace(self._memo, shape=self._shape.checksums())
            self._renewal_lsn = 0

    def _name_waiting_commit(self, saved: object) -> SlotMemo:
        """A standby lets commits end in order, so the last that waits stands for them all."""
        memo = convert(saved, SlotMemo)
        if self._unseen:
            sees = current_snapshot(self._catalogue.database).sees
            self._unseen = {xid: lsn for xid, lsn in self._unseen.items() if not sees(xid)}
        waiting = [xid for xid, lsn in self._unseen.items() if lsn <= memo.commit_lsn]
        return replace(memo, xid=waiting[-1]) if waiting else memo

    def _keep_progress(self) -> None:
        """Going back to the bookmark will not undo the transactions so far."""
        self._stream.flush()
        self._stream.wait()

    def _check_partition(self, change: Change) -> None:
        """A partition, or its rows, may have come and gone between two looks at the catalogue."""
        if change.partition is None or self._compared_lsn:
            return
        if change.offset[0] < self._known_since.get(change.partition, math.inf):
            self.check_shape()
            name = change.table.name
            raise ShapeChanged(f"a new partition of {name} was truncated, detached or dropped")

    def _is_whole(self, change: Change) -> bool | None:
        """Whether the nulls of an old row are its own, though it looks like a partition's key.

        None if nothing tells. The sums take it for whole, so other values would make them differ.
        """
        if change.offset[0] < self.summed_lsn and self._has_true_sum(change.table):
            return True
        database, old = self._catalogue.database, change.old or {}
        verdicts = {is_within(database, each, old) for each in change.key_of}
        if True in verdicts or None not in verdicts:
            return True not in verdicts
        return any(is_within(database, each, old) for each in change.row_of) or None

    def _has_true_sum(self, table: MappedTable) -> bool:
        return table.lane not in self.unequal_lanes and self._memo.compared is not Compared.ACCEPTED

    def _check_lack(self, change: Change) -> None:
        commit_lsn = change.transaction.commit_lsn
        if commit_lsn == self.asked_lsn:  # so it was a key, and a backlog may have many more
            self.asked_lsn = current_snapshot(self._catalogue.database).lsn
        is_unsent = change.offset >= self._stream.bookmarked
        can_be_summed = change.key_of and self._has_true_sum(change.table)
        if (can_be_summed or (change.is_doubtful and is_unsent)) and commit_lsn > self.asked_lsn:
            self._stream.flush(even_if_empty=True)
            self._stream.wait()
            raise PartitionUnknown(commit_lsn)

    def _require_comparison(self, change: Change) -> None:
        """For an update without its old row. Only the tables show whether it changed an edge.

        If it did and were set aside, the row's next change would remove another row's edge.
        """
        xid, compared = change.transaction.xid, self._compared if self._compared_lsn else None
        if change.offset < self._stream.bookmarked or (compared and compared.sees(xid)):
            return
        self._keep_progress()
        cause = f"an update of {change.table.name} lacked its old row"
        if await_visibility(self._catalogue.database, xid):
            raise ShapeChanged(cause)
        raise SourceError(
            f"{cause}, and the tables cannot show what it changed while its commit waits for this "
            "connector. Take the connector out of synchronous_standby_names, and start it again"
        )

    def _set_vertices_aside(self, change: Change) -> RowMapper:
        """Count the rows that must be netted, and return a mapper for the other entries.

        Without its old row, an edge cannot be replaced. A vertex's features can.
        """
        table, kept = change.table, []
        is_redone = change.transaction.commit_lsn in self._redone
        for number in range(len(table.mapper.entries)):
            source = self.vertex_tables.get((table.oid, number))
            if source and self._must_net(change, source, is_redone):
                if source not in self._net_rows:
                    takes_last = is_redone or self._is_keyed(source, change.transaction)
                    self._net_rows[source] = NetRows(source, takes_last)
                self._net_rows[source].count(change)
            elif source or not change.lacks_old_row:
                kept.append(number)
        if (key := (table.oid, *kept)) not in self._mappers:
            self._mappers[key] = RowMapper([table.mapper.entries[number] for number in kept])
        return self._mappers[key]

    def _must_net(self, change: Change, source: VertexTable, is_redone: bool) -> bool:
        entry = source.entry
        old, new = source.rows_of(change)
        # No change may overtake one of its type that has been set aside.
        is_first = all(other.type != source.type for other in self._net_rows)
        if is_first and not is_redone and self._is_keyed(source, change.transaction):
            old_id = (old or {}).get(entry.id)
            if old_id is None or old_id == (new or {}).get(entry.id):
                return False
            is_undone_by_insert = entry.on_delete != "remove_vertex"
            if is_undone_by_insert and self._has_no_other_row(source, change.transaction):
                return False
        # A row that lacks a column is a bad record as it stands.
        if new is None:
            return entry.id in (old or ())
        return all(name in new for name in entry.columns)

    def _is_keyed(self, source: VertexTable, transaction: Transaction) -> bool:
        """Whether the index's transaction began first. It may yet have committed later."""
        since_xid = self._keyed_since.get((source.table.oid, source.entry.id))
        return since_xid is not None and is_older(since_xid, transaction.xid)

    def _has_no_other_row(self, source: VertexTable, transaction: Transaction) -> bool:
        """Whether it is certain that a vertex which loses its row here has none elsewhere."""
        if len(self._by_type[source.type]) > 1 or not self._is_keyed(source, transaction):
            return False
        if self._compared_lsn:
            return False  # its other row may have been in a partition that was detached then
        if (transaction.commit_lsn, 0) < self._stream.bookmarked:
            return False  # an earlier connection may have been unsure, and set some of it aside
        since_xid = self._keyed_since[source.table.oid, source.entry.id]
        is_settled = self._oldest_xid is not None and is_older(since_xid, self._oldest_xid)
        return is_settled or transaction.commit_lsn >= self._keyed_lsn

    def _map(
        self,
        offset: Offset,
        table: MappedTable,
        mapper: RowMapper,
        old: Row | None,
        new: Row | None,
    ) -> Steps:
        steps, problem = self._held_rows.change(mapper, old, new, self._stream.out)
        if problem:
            self._reject(offset, table, problem, table.as_record(old, new))
        return steps

    def _hold(self, offset: Offset, steps: Steps) -> None:
        self._held.add(offset, steps)
        if self._held.total != self._memo.held and offset >= self._stream.bookmarked:
            self._stream.memo = self._memo = replace(self._memo, held=self._held.total)

    def _reject(self, offset: Offset, table: MappedTable, reason: str, record: bytes) -> None:
        where = f"change {offset[1] % _REDONE + 1} of the commit at {lsn_text(offset[0])}"
        self._stream.reject(where, reason, record, table.name)
