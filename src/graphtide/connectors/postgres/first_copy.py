"""The consistent copy that following begins with.

A slot's snapshot lasts only as long as a connection, and a copy that is half applied could not be
finished from another. So the whole copy is first *staged*: one transaction reads the snapshot, and
saves it as encoded batches in a table of the same database. Any process can then go on from there.

That table is made before the slot, and its comment holds a *claim*: a random number that is in the
bookmark too. So it also shows whose the slot is, until the bookmark holds the digest of the copy.

Until the bookmark names the copy, it may be made again, and a bad row may be mended by then. So
dead letters are staged too, in rows without an LSN, and written only after that.

The bookmark that names the copy also reserves a sequence for each staged batch. So several are sent
at once, in no order, and a successor repeats those since the last bookmark.
"""

import logging
import secrets
from collections import deque
from collections.abc import Callable, Collection, Generator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from functools import partial
from hashlib import sha256
from typing import Any

import msgspec
import numpy as np

from graphtide.connectors.exactly_once import SMALL_BATCH_ROWS
from graphtide.connectors.mapping import has_edges
from graphtide.connectors.postgres.catalogue import ShapeChanged, TableCatalogue
from graphtide.connectors.postgres.columns import TextColumns, read_columns
from graphtide.connectors.postgres.connection import Database
from graphtide.connectors.postgres.held_table import HeldTable
from graphtide.connectors.postgres.memo import ALL_HELD, memo_of, remember
from graphtide.connectors.postgres.own_table import OwnTable
from graphtide.connectors.postgres.slot import Slot
from graphtide.connectors.postgres.soft_deletes import (
    check_published,
    markers_among,
    require_readable_markers,
)
from graphtide.connectors.postgres.sums import NO_ROWS, added
from graphtide.connectors.postgres.tables import (
    MappedTable,
    reading,
)
from graphtide.connectors.progress import ProgressReporter
from graphtide.connectors.rows import BatchBuilder, Row
from graphtide.connectors.sources import NotAdmitted, admit, list_sources, require_beside
from graphtide.connectors.streams import (
    BEGINNING,
    BadRecord,
    Destination,
    SourceError,
    Stream,
)
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.updates import Batch, decode, encode, most_updates

_Index = list[tuple[Any, ...]]  # of each staged row: its number, LSN and digest
_Letter = tuple[str, str, bytes]  # a table's name, the reason and the record
_Staged = tuple[bytes, list[_Letter], int, int]  # a batch, and a lane with its rows' checksums

# Staged batches can be joined but never split, and the room shrinks as the copy is applied.
_STAGED_IN_THE_ROOM = 32
_LEAST_STAGED_ROWS = 100  # in a batch, since the room may be small for just a moment
_IN_FLIGHT = 8  # batches, since each waits for three disks twice
_BATCHES_A_BOOKMARK = 32  # with those in flight, fewer than the log remembers of an idle writer
_RESERVED = 2**31  # added to a bookmark's count of batches. Up to 0.9.0, none had a sequence yet.
_WHERE = "the first copy"
_CLAIMED = "The first copy of a Graphtide connector, claim "
_REWRITTEN = """
    SELECT oid::regclass::text FROM pg_class WHERE oid = ANY(%s::oid[])
        AND relkind = 'r' AND relfilenode IS DISTINCT FROM pg_relation_filenode(oid)
"""

logger = logging.getLogger(__name__)


class FirstCopy:
    def __init__(
        self,
        catalogue: TableCatalogue,
        slot: Slot,
        stream: Stream,
        destination: Destination,
        beside: Collection[str],
        progress: ProgressReporter,
        connect: Callable[[], Database],
    ) -> None:
        self._connect = connect  # a connection can do nothing else during a COPY
        self._catalogue, self._database = catalogue, catalogue.database
        self._slot = slot
        self._stream = stream
        self._destination = destination
        self._beside, self._progress = beside, progress
        self._has_edges = any(has_edges(table.mapper.entries) for table in catalogue.tables)
        self._table = OwnTable(self._database, f"{slot.name}_copy", _CLAIMED, may_lack_comment=True)

    def complete(self) -> None:
        """Do whatever is left of it. Until a row has been sent, each try starts afresh."""
        if self._stream.bookmarked[0] == 0:
            self._require_beside()
            self._admit(has_edges=False)  # or a copy that fails would count as a source of edges
            self._claim()
            self._apply(self._make())
            return
        self._admit(self._has_edges)  # for a slot that an earlier release began
        self._progress.begin([self._stream.writer])
        if self._table.find() and (index := self._index()):
            lsn = index[0][1]
            if self._stream.applied >= (lsn, 0):
                self._table.drop()
            elif self._stream.bookmarked[0] >= lsn - 1:  # or it was staged for a later slot
                self._apply(index)

    def _require_beside(self) -> None:
        """If the cluster knows the slot and has no bookmark, an admin has forgotten its writer."""
        name, others = self._stream.writer, set(list_sources(self._destination))
        if self._stream.bookmarked > BEGINNING:
            others.discard(name)
        if self._has_edges:
            require_beside(self._destination, name, others, self._beside)

    def _admit(self, has_edges: bool) -> None:
        admit(self._destination, {self._stream.writer: has_edges}, self._beside)

    def _claim(self) -> None:
        """Move the bookmark, which stops any process that still holds an earlier copy."""
        claim = memo_of(self._stream).copy or secrets.randbits(63)
        found = self._table.namesakes()
        comments = {comment if is_own else "" for _, comment, is_own in found}
        if self._slot.confirmed_lsn() is not None and comments != {f"{_CLAIMED}{claim}"}:
            raise SourceError(
                f"the slot {self._slot.name} exists, but was not made for this cluster. Give "
                "another name, or if nothing needs it: "
                f"SELECT pg_drop_replication_slot('{self._slot.name}')"
            )
        # Another cluster's copy is of no use without its slot.
        if not all(comment.startswith(_CLAIMED) for comment in comments):
            raise SourceError(
                f"the table {self._table.name} is in the way: drop it, or name another slot"
            )
        self._progress.begin([self._stream.writer])
        remember(self._stream, copy=claim)
        self._stream.reach((0, self._stream.bookmarked[1] + 1))
        self._stream.flush(even_if_empty=True)
        self._stream.wait()

    def _make(self) -> _Index:
        """The slot, with its copy staged."""
        room = self._destination.submit(self._destination.sender.room()).result()
        most = min(SMALL_BATCH_ROWS, max(_LEAST_STAGED_ROWS, room // _STAGED_IN_THE_ROOM))
        self._slot.drop()
        self._table.drop()
        HeldTable(self._database, self._slot.name).drop()
        self._catalogue.publication.create(self._catalogue.tables)
        check_published(self._database, self._slot.name, self._catalogue.tables)
        require_readable_markers(self._catalogue.tables)
        with self._database.transaction():
            self._table.execute("SET LOCAL synchronous_commit = on")
            columns = "number bigint PRIMARY KEY, lsn bigint, batch bytea"
            self._table.create(columns, memo_of(self._stream).copy)
            self._table.execute("ALTER TABLE {} ALTER batch SET STORAGE EXTERNAL")  # uncompressed
        logger.info("copying the tables")
        try:
            index = self._stage(most, *self._slot.create())
            self._admit(self._has_edges)
        except (BadRecord, NotAdmitted):  # no reason to keep the server's log meanwhile
            self._slot.drop()
            self._table.drop()
            raise
        return index

    def _stage(self, most: int, lsn: int, snapshot: str) -> _Index:
        """All or nothing, in batches of up to `most` updates."""
        with reading(self._database, tables := self._catalogue.tables, snapshot):
            self._table.execute("SET LOCAL synchronous_commit = on")
            shape = self._catalogue.shape()
            if found := self._database.execute(_REWRITTEN, [list(shape.parts)]).fetchone():
                raise ShapeChanged(f"{found[0]} was rewritten as the copy began")
            index: _Index = []
            with (
                closing(self._connect()) as reader,
                reading(reader, tables, snapshot),
                closing(self._batches(reader, most)) as batches,
                ThreadPoolExecutor(1) as inserter,
            ):
                rows, inserting = NO_ROWS, inserter.submit(lambda: None)
                for batch, letters, lane, checksums in batches:
                    inserting.result()
                    inserting = inserter.submit(self._insert, index, lsn, batch, letters)
                    rows = added(rows, lane, checksums)
                inserting.result()
            if not index:  # even a copy of nothing has a batch, for its LSN
                self._insert(index, lsn, BatchBuilder(self._destination.schema).take((0, 0)), [])
        remember(self._stream, copy=_digest(index), shape=shape.checksums(), rows=rows)
        remember(self._stream, held_state=ALL_HELD)
        return index

    def _insert(self, index: _Index, lsn: int, batch: bytes, letters: list[_Letter]) -> None:
        contents = [(lsn, batch), (None, msgspec.msgpack.encode(letters))]
        for mark, content in contents[: 1 + bool(letters)]:
            self._table.execute("INSERT INTO {} VALUES (%s, %s, %b)", len(index), mark, content)
            index.append((len(index), mark, sha256(content).digest()))

    def _batches(self, reader: Database, most: int) -> Generator[_Staged, None, None]:
        schema = self._destination.schema
        most = min(most, most_updates(schema), self._destination.sender.batch_rows)
        for table in self._catalogue.tables:
            count, markers = most // len(table.mapper.entries), markers_among(table.unmapped, table)
            convert = partial(self._batch_of, table)
            yield from read_columns(reader, table, max(1, count), markers, convert)

    def _batch_of(self, table: MappedTable, block: TextColumns) -> _Staged:
        out, batches, letters, total = BatchBuilder(self._destination.schema), [], [], 0
        for part in block.divided(partial(converted, out)):
            if isinstance(part, dict):
                letters += self._add_row(out, table, part)
                total += table.checksum(part)
            else:
                batches += part[0]
                total += part[1]
        batches.append(decode(out.take(out.length()), out.schema))
        joined = Batch._make(map(np.concatenate, zip(*batches, strict=True)))
        return encode(joined), letters, table.lane, total

    def _add_row(self, out: BatchBuilder, table: MappedTable, row: Row) -> list[_Letter]:
        try:
            table.mapper.change(None, row, out)
        except InvalidInput as error:
            record = table.as_record(None, row)
            reason = f"{error}, in {record.decode():.200}"
            if self._destination.dead_letters is None:
                self._destination.reject(table.name, _WHERE, reason, record)
            return [(table.name, reason, record)]
        return []

    def _apply(self, index: _Index) -> None:
        """Those batches that are not yet applied, and then drop them all."""
        stream = self._stream
        if stream.bookmarked > stream.applied:  # an earlier release's batch
            stream.abandon_repeat()
        self._require_intact(memo_of(stream).copy in (0, _digest(index)))
        assert stream.saved
        lsn, (at, count), last = index[0][1], stream.applied, stream.saved.sequence
        first, is_resumed = count % _RESERVED if at else 0, count >= _RESERVED
        last += 0 if is_resumed else len(index)
        sending = deque[tuple[int, Future[None]]]()
        try:
            for number, is_batch, digest in index[first:]:
                if (number - first) % _BATCHES_A_BOOKMARK == 0:
                    self._destination.sync_dead_letters()
                    done = sending[0][0] if sending else number
                    stream.begin((lsn - 1, _RESERVED + done), last)  # just before the first change
                sequence = last - len(index) + 1 + number
                may_be_applied = is_resumed and number - first < _BATCHES_A_BOOKMARK + _IN_FLIGHT
                if is_batch and may_be_applied and stream.is_applied(sequence):
                    continue
                found = self._table.execute("SELECT batch FROM {} WHERE number = %s", number)
                self._require_intact([sha256(batch).digest() for (batch,) in found] == [digest])
                if not is_batch:
                    for table, reason, record in msgspec.msgpack.decode(
                        found[0][0], type=list[_Letter]
                    ):
                        self._destination.reject(table, _WHERE, reason, record)
                    continue
                while sending and sending[0][0] <= number - _IN_FLIGHT:
                    sending.popleft()[1].result()
                sending.append((number, stream.send_reserved(sequence, found[0][0])))
            while sending:
                sending.popleft()[1].result()
        finally:
            for _, write in sending:
                write.cancel()
        self._destination.sync_dead_letters()
        stream.begin((lsn, 0), last)
        self._table.drop()

    def _require_intact(self, is_intact: bool) -> None:
        if not is_intact:
            raise SourceError(
                f"the table {self._table.name} no longer holds the copy that was staged in it. "
                "Follow a new slot into an empty cluster"
            )

    def _index(self) -> _Index:
        return self._table.execute("SELECT number, lsn, sha256(batch) FROM {} ORDER BY number")


def converted(out: BatchBuilder, block: TextColumns) -> tuple[list[Batch], int]:
    """Batches that `out` would take, and the sum of the checksums."""
    groups = block.by_entries()
    batches = [rows.batch(entry, out.schema) for entries, rows in groups for entry in entries]
    out.require_time(max((int(each.time.max(initial=0)) for each in batches), default=0))
    return batches, sum(sum(rows.checksums(entries)) for entries, rows in groups)


def _digest(index: _Index) -> int:
    return int.from_bytes(sha256(repr(index).encode()).digest()[:8])
