"""Writing the rows of files and pipes in order, each exactly once.

A batch's sequence is its first row, plus one for each batch that was abandoned. Whoever finds an
input's bookmark sees to the batch that it names, once it has checked that its input is the same up
to there. A batch that turns out too large is replaced by its first rows. Nothing that was applied
is ever undone.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import xxhash

from graphtide.connectors.exactly_once import (
    SMALL_BATCH_ROWS,
    BookmarkedWriter,
    Overtaken,
    Sender,
    TooLarge,
    share_of,
)
from graphtide.connectors.files import InputBuffer
from graphtide.connectors.prefixes import Prefix
from graphtide.log.connection import Log
from graphtide.log.named_writers import move_bookmark, read_bookmark
from graphtide.log.registry import Registry
from graphtide.log.sequencer.sources import FILE_PREFIX
from graphtide.metadata.topology import read_topology
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.table_names import NO_TABLES, KnownTables, tables_name
from graphtide.protocol.text_ids import own_ids
from graphtide.protocol.times import NO_TIME, too_far_ahead
from graphtide.protocol.updates import (
    NO_ATTRIBUTES,
    Batch,
    Op,
    are_edges,
    encode,
    encoded_size,
    ends_of,
    most_updates,
    take,
)


class Differs(InvalidInput):
    """An input does not begin with the rows that were sent under its name."""


class Bookmark(msgspec.Struct, frozen=True, omit_defaults=True):
    """The last batch that may have been sent."""

    # 2 once a batch is abandoned, and 3 if it has `mends_bytes`. Older releases would miss that.
    format: Literal[1, 2, 3]
    first_row: int
    rows: int  # 0 if no batch has been sent
    checksum: int  # of all updates up to the batch's end
    run: str = ""  # of the process that has taken it over, until its first batch
    abandoned: int = 0  # batches so far, and rows that were sent again since they had grown
    unended_bytes: int = 0  # the size of the file, if its last line had no end
    # Only releases up to 0.9.0 set these five. Their batch could first undo half of its row.
    mends_bytes: int = 0  # if it does, the size of the file that ended in that half
    unended_time: int = NO_TIME
    mends_time: int = NO_TIME
    finds: bool | None = None
    puts_back: bool = False
    trail: bytes = b""  # of all updates up to the batch's end, as in `Prefix`. Empty before 0.8.0

    @property
    def sequence(self) -> int:
        return self.first_row + self.abandoned

    def encoded(self) -> bytes:
        """Without the fields' names, which would leave no room for the trail."""
        return msgspec.msgpack.encode(msgspec.structs.astuple(self))


_NOTHING_SENT = Bookmark(1, 0, 0, 0)


class _Reading:
    """Takes an input's rows, and keeps a checksum that is the same however they were batched."""

    def __init__(self, source: InputBuffer, schema: Schema) -> None:
        self.source = source
        self.schema = schema
        self.taken = Prefix.empty(schema)

    async def gather(self, least: int, most: int) -> int:
        """How many rows to take next. Fewer than `least` only at the end of the input."""
        while True:
            held = await asyncio.to_thread(self.source.fill, most)
            if held >= least or self.source.is_ended:
                return min(held, most)

    async def has_just(self, rows: int) -> bool:
        """Whether the input ends after so many more rows."""
        return await self.gather(rows + 1, rows + 1) == rows

    async def peek(self, rows: int) -> Batch:
        return await asyncio.to_thread(self.source.peek, rows, self.schema)

    def drop(self, rows: int, batch: Batch) -> None:
        """Go past the rows that this batch was peeked from."""
        self.source.drop(rows)
        self.taken = self.taken_with(batch)

    async def take(self, rows: int) -> None:
        self.drop(rows, await self.peek(rows))

    def taken_with(self, peeked: Batch) -> Prefix:
        return self.taken.extended(peeked, self.schema)


class _Part(NamedTuple):
    """The next rows of an input, and the bookmark that names them."""

    bookmark: Bookmark
    batch: Batch

    @staticmethod
    async def of(reading: _Reading, first_row: int, rows: int, abandoned: int) -> "_Part":
        batch = await reading.peek(rows)
        prefix = reading.taken_with(batch)
        fields = first_row, rows, prefix.checksum, "", abandoned, reading.source.unended_bytes
        return _Part(Bookmark(2 if abandoned else 1, *fields, trail=prefix.trail), batch)


@dataclass
class Tally:
    """Of all the inputs so far."""

    rows: int = 0  # sent by this process, not counting a repeat
    earlier_rows: int = 0
    position: int = 0


class Ingester:
    """Waits for a busy or unreachable cluster for as long as it takes.

    If it `sets`, each edge takes the place of all its copies. If it `accepts_grown_line`, it goes
    on with the whole of a line whose first part has been applied. Rows of embedding tables are
    of the `tables` with this name, unless their file records its own.
    """

    def __init__(
        self,
        log: Log,
        schema: Schema,
        batch_rows: int,
        rows_per_s: float | None,
        sets: bool = False,
        accepts_grown_line: bool = False,
        first_tables: str = NO_TABLES,
        tables: str | None = None,
    ) -> None:
        self._first_tables, self._tables = first_tables, tables
        self.log = log
        self.sets = sets
        self._accepts_grown_line = accepts_grown_line
        self.schema = schema
        self.tally = Tally()
        most_rows = max(1, most_updates(schema) // 2) if sets else most_updates(schema)
        self._sender = Sender(
            log, KnownTables(schema, first_tables, tables), min(batch_rows, most_rows), rows_per_s
        )
        self._batch_rows = self._sender.batch_rows
        self._fitting_rows = self._batch_rows  # fewer, once a batch has been refused

    async def ingest(
        self,
        source: InputBuffer,
        name: str | None,
        on_progress: Callable[[], None],
        objection_to: Callable[[Batch], str] = lambda _: "",
    ) -> None:
        """Apply those of the rows that have not yet been applied under this name.

        An input with no name cannot be resumed, so it takes no writer's name and no bookmark.
        It stops before a batch to which there is an objection.
        """
        given = source.tables(self.schema) or self._tables
        self._sender.tables = KnownTables(self.schema, self._first_tables, given)
        reading = _Reading(source, self.schema)
        writer = BookmarkedWriter(self._sender, writer_name(name), source.name) if name else None
        last = await self._resume(reading, writer, on_progress) if writer else _NOTHING_SENT
        while rows := await reading.gather(1, self._batch_rows):
            part = await self._within_room(reading, last, rows)
            if objection := objection_to(part.batch):
                raise _objected(reading, objection)
            await self._require_near_times(source, part)
            await self._sender.pace(part.bookmark.rows)
            if writer:
                await writer.move(part.bookmark.encoded())
            last = await self._apply(reading, writer, part)
            self.tally.rows += last.rows
            on_progress()
        self.tally.position = self._sender.position

    async def has_begun(self, writer: str) -> bool:
        return bool(_decoded(await read_bookmark(self.log, writer)).rows)

    async def take_name(self, writer: str) -> None:
        await move_bookmark(self.log, writer, b"", _NOTHING_SENT.encoded())

    async def rows_in_common(self, source: InputBuffer, writers: set[str]) -> int:
        """How many rows one of those has sent, if they are the first of this input. Or else 0."""
        bookmarks = [_decoded(await read_bookmark(self.log, writer)) for writer in writers]
        ends = sorted((each.first_row + each.rows, each.checksum) for each in bookmarks)
        if rows := await self._first_match(_Reading(source, self.schema), ends):
            return rows
        for each in bookmarks:  # its last line may have grown
            end = each.first_row + each.rows, each.checksum
            with contextlib.suppress(InvalidInput):
                before = self._as_it_was(source, each.unended_bytes)
                if rows := await self._first_match(before, [end]):
                    return rows
        return 0

    async def may_begin_any(self, source: InputBuffer, writers: set[str]) -> bool:
        """Whether one of those has sent more rows than this input has, with the same trail."""
        alike = [_decoded(await read_bookmark(self.log, writer)) for writer in writers]
        reading = _Reading(source, self.schema)
        doubtful = int(source.unended_bytes > 0)  # a copy may have been made within its last line
        while alike:
            held = await reading.gather(1 + doubtful, self._batch_rows + doubtful)
            least = reading.taken.updates + min(held, doubtful)  # a blank line does not count
            alike = [each for each in alike if each.first_row + each.rows > least]
            if held <= doubtful or not alike:
                break
            await reading.take(held - doubtful)
            trail = reading.taken.trail
            alike = [each for each in alike if trail.startswith(each.trail[: len(trail)])]
        return bool(alike)

    async def _first_match(self, reading: _Reading, ends: list[tuple[int, int]]) -> int:
        """The first of these numbers of rows at which it has the checksum beside it. Or else 0.

        They are counted with its blank lines and without, since the original may have had none.
        """
        taken, checksums = 0, set(ends)
        with contextlib.suppress(InvalidInput):  # those rows were all valid
            while steps := [
                end - at for end, _ in ends for at in (taken, reading.taken.updates) if end > at
            ]:
                if not (rows := await self._skip(reading, min(steps), lambda _: None)):
                    break
                taken += rows
                for count in taken, reading.taken.updates:
                    if (count, reading.taken.checksum) in checksums:
                        return count
        return 0

    async def _within_room(self, reading: _Reading, last: Bookmark, rows: int) -> _Part:
        """The batch after `last`. One that the workers have no room for would first be held."""
        first_row = last.first_row + last.rows
        part = await _Part.of(reading, first_row, rows, last.abandoned)
        numbers = part.batch.features.size + len(part.batch.attributes) + 2 * len(part.batch.names)
        size_bytes = encoded_size(rows, numbers)
        if (fewer := await self._sender.rows_in_time(rows, size_bytes)) < rows:
            part = await _Part.of(reading, first_row, fewer, last.abandoned)
        additions = np.count_nonzero(np.isin(part.batch.op, (Op.ADD_EDGE, Op.SET_FEATURES)))
        if additions > min(SMALL_BATCH_ROWS, self._fitting_rows):
            self._fitting_rows = max(
                self._fitting_rows, most := share_of(await self._sender.room())
            )
            if additions > most:
                return await _Part.of(reading, first_row, most, last.abandoned)
        return part

    async def _cut(
        self, reading: _Reading, writer: BookmarkedWriter | None, part: _Part, rows: int
    ) -> _Part:
        """Put the first rows of a batch in its place, unless it turns out to have been applied."""
        old = part.bookmark
        smaller = await _Part.of(reading, old.first_row, rows, old.abandoned + 1)
        if writer and not await writer.replace(smaller.bookmark.encoded(), old.sequence):
            return part
        return smaller

    async def _require_near_times(self, source: InputBuffer, part: _Part) -> None:
        """Once a batch is bookmarked, its rows can no longer be corrected."""
        if self.schema.has_times:
            times = part.batch.time
            if not await self._sender.accepts_time(int(times.max(initial=NO_TIME))):
                bad = too_far_ahead(times)
                raise source.complaint(bad.row, bad.reason)

    async def _apply(
        self, reading: _Reading, writer: BookmarkedWriter | None, part: _Part
    ) -> Bookmark:
        """Apply a bookmarked batch, or as many of its first rows as fit, and go past those."""
        while True:
            try:
                if writer:
                    await writer.repeat(part.bookmark.sequence, self._record(part), True)
                else:
                    await self._sender.write(self._record(part), None, None, True)
            except TooLarge as refusal:
                self._fitting_rows = share_of(refusal.room)
                part = await self._cut(reading, writer, part, self._fitting_rows)
            else:
                reading.drop(part.bookmark.rows, part.batch)
                return part.bookmark

    def _record(self, part: _Part) -> bytes:
        return encode(_clearing_first(part.batch, self.schema) if self.sets else part.batch)

    async def _resume(
        self, reading: _Reading, writer: BookmarkedWriter, on_progress: Callable[[], None]
    ) -> Bookmark:
        """Finish an earlier process's batch, and return the bookmark of what was applied."""

        def on_rows(rows: int) -> None:
            self.tally.earlier_rows += rows
            on_progress()

        bookmark = await _take_over(writer)
        if not bookmark.rows:
            return bookmark
        batch = await self._read_up_to(reading, bookmark, on_rows)
        if bookmark.mends_bytes and not await writer.is_applied(bookmark.sequence):
            await self._require_accepted(reading.source, bookmark.mends_bytes, bookmark.first_row)
        if batch is None:
            return await self._resume_grown(reading, writer, bookmark)
        part = _Part(bookmark, batch)
        if bookmark.rows > self._batch_rows:
            part = await self._cut(reading, writer, part, self._batch_rows)
        applied = await self._apply(reading, writer, part)
        if applied == bookmark:
            self.tally.earlier_rows += applied.rows
        else:
            self.tally.rows += applied.rows
        return applied

    async def _resume_grown(
        self, reading: _Reading, writer: BookmarkedWriter, bookmark: Bookmark
    ) -> Bookmark:
        """As `_resume`, if the input differs only in that its last line has grown."""
        source, rows = reading.source, bookmark.rows
        before = self._as_it_was(source, bookmark.unended_bytes)
        batch = await self._read_up_to(before, bookmark, lambda _: None)
        is_last = batch is not None and await before.has_just(rows)
        if batch is None or not is_last or await reading.gather(rows, rows) < rows:
            raise _differs(source)
        grown = await _Part.of(reading, bookmark.first_row, rows, bookmark.abandoned)
        await self._require_near_times(source, grown)
        sent = _Part(bookmark, batch)
        if (part := await self._cut(reading, writer, sent, rows)) is not sent:
            applied = await self._apply(reading, writer, part)
            self.tally.rows += applied.rows
            return applied
        await writer.repeat(bookmark.sequence, self._record(sent))
        row = bookmark.first_row + rows - 1
        await self._require_accepted(source, bookmark.unended_bytes, row)
        if rows > 1:
            await reading.take(rows - 1)
        self.tally.earlier_rows += rows - 1
        return Bookmark(2, row, 0, 0, abandoned=bookmark.abandoned + 1)

    async def _require_accepted(self, source: InputBuffer, size_bytes: int, row: int) -> None:
        """Given the row that was applied when it was the last, and the input's size then."""
        if self._accepts_grown_line:
            return
        before = self._as_it_was(source, size_bytes)
        await self._skip(before, row, lambda _: None)
        if not await before.has_just(1):
            raise _differs(source)
        raise InvalidInput(
            f"{source.name}: row {row} had no line end when it was applied, as "
            f"{_in_words(await before.peek(1), self.schema)}, and has grown since. Nothing is "
            "undone, so correct the graph for that update. Then give --accept-grown-line, to "
            "apply the whole line and those after it"
        )

    def _as_it_was(self, source: InputBuffer, size_bytes: int) -> _Reading:
        with contextlib.suppress(InvalidInput):
            if size_bytes:
                return _Reading(source.cut_at(size_bytes), self.schema)
        raise _differs(source)

    async def _read_up_to(
        self, reading: _Reading, bookmark: Bookmark, on_rows: Callable[[int], None]
    ) -> Batch | None:
        """The bookmark's batch, peeked, or None if the input is not the same up to its end."""
        if await self._skip(reading, bookmark.first_row, on_rows) < bookmark.first_row:
            return None
        batch = await reading.peek(await reading.gather(bookmark.rows, bookmark.rows))
        return batch if reading.taken_with(batch).checksum == bookmark.checksum else None

    async def _skip(self, reading: _Reading, most: int, on_rows: Callable[[int], None]) -> int:
        """How many rows it went past. Fewer than `most` only at the end of the input."""
        left = most
        while left and (rows := await reading.gather(1, min(left, self._batch_rows))):
            await reading.take(rows)
            left -= rows
            on_rows(rows)
        return most - left


async def with_served_tables(log: Log, schema: Schema, tables: str | None = None) -> Schema:
    """The cluster's schema, as the model that serves has it, or a candidate with these tables."""
    read = [x.layout.schema_of(schema) for x in (await read_topology(Registry(log))).readable]
    return next((each for each in read if tables_name(each) == tables), read[0])


def _clearing_first(batch: Batch, schema: Schema) -> Batch:
    """With op 4 just before each op 0. It has no features or attributes, so those stay as is."""
    places = np.arange(len(batch.op)).repeat(1 + (batch.op == Op.ADD_EDGE))
    clearings = np.flatnonzero(places[:-1] == places[1:])
    both = take(batch._replace(features=NO_ATTRIBUTES, attributes=NO_ATTRIBUTES), places, schema)
    both.op[clearings] = Op.CLEAR_EDGES
    if len(both.time):
        both.time[clearings] = NO_TIME
    return both._replace(features=batch.features, attributes=batch.attributes)


def _in_words(update: Batch, schema: Schema) -> str:
    src, dst = own_ids(ends_of(update), schema)[:2].tolist()
    ids = f"src {src!r}" + f" and dst {dst!r}" * bool(are_edges(update.op)[0])
    return f"{Op(update.op[0]).name.lower()} with {ids}"


def _objected(reading: _Reading, objection: str) -> InvalidInput:
    if not reading.taken.updates:
        return InvalidInput(f"nothing of {reading.source.name} was applied: {objection}")
    return reading.source.complaint(0, f"only the rows before this one were applied: {objection}")


def _differs(source: InputBuffer) -> Differs:
    return Differs(
        f"{source.name} differs from what was ingested under its name before; "
        "to apply it as a new input, give a new --writer"
    )


async def _take_over(writer: BookmarkedWriter) -> Bookmark:
    """Put a mark of this run on the bookmark, so that no late request of a dead one can move it."""
    while True:
        bookmark = _decoded(await writer.read_bookmark())
        marked = msgspec.structs.replace(bookmark, run=secrets.token_hex(8))
        with contextlib.suppress(Overtaken):
            await writer.move(marked.encoded())
            return bookmark


def _decoded(encoded: bytes) -> Bookmark:
    if not encoded:
        return _NOTHING_SENT
    if encoded.startswith(b"{"):  # as up to 0.7.0
        return msgspec.json.decode(encoded, type=Bookmark)
    return Bookmark(*msgspec.msgpack.decode(encoded))


def writer_name(input_name: str) -> str:
    return FILE_PREFIX + xxhash.xxh3_128_hexdigest(input_name.encode(errors="backslashreplace"))
