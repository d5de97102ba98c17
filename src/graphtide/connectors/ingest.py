"""Writing the rows of files and pipes in order, each exactly once.

A batch's sequence is its first row. Whoever finds an input's bookmark repeats exactly the batch
that it names, once it has checked that its input is the same up to there.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

import msgspec
import numpy as np
import xxhash

from graphtide.connectors.exactly_once import SMALL_BATCH_ROWS, BookmarkedWriter, Overtaken, Sender
from graphtide.connectors.files import Input
from graphtide.log.messages import checksum
from graphtide.log.named_writers import read_bookmark
from graphtide.log.nats.connection import Log
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Batch, Op, encode, most_updates


class Bookmark(msgspec.Struct, frozen=True, omit_defaults=True):
    """The last batch that may have been sent."""

    format: Literal[1]
    first_row: int
    rows: int  # 0 if no batch has been sent
    checksum: int  # of all updates up to the batch's end
    run: str = ""  # of the process that has taken it over, until its first batch


class _Reading:
    """Takes an input's rows, and keeps a checksum that is the same however they were batched."""

    def __init__(self, source: Input, schema: Schema) -> None:
        self.source = source
        self._schema = schema
        # Bookmarks from before there were attributes have no digest of them.
        columns = len(Batch._fields) - (not schema.attribute_width)
        self._digests = [xxhash.xxh3_64() for _ in range(columns)]

    async def gather(self, least: int, most: int) -> int:
        """How many rows to take next. Fewer than `least` only at the end of the input."""
        while True:
            held = await asyncio.to_thread(self.source.fill, most)
            if held >= least or self.source.is_ended:
                return min(held, most)

    async def peek(self, rows: int) -> Batch:
        return await asyncio.to_thread(self.source.peek, rows, self._schema)

    async def take(self, rows: int, peeked: Batch | None = None) -> Batch:
        batch = peeked or await self.peek(rows)
        self.source.drop(rows)
        for digest, column in zip(self._digests, batch, strict=False):
            digest.update(np.asarray(column).tobytes())
        return batch

    def checksum(self) -> int:
        return checksum(b"".join(digest.digest() for digest in self._digests))


@dataclass
class Tally:
    """Of all the inputs so far."""

    rows: int = 0  # sent by this process, not counting a repeat
    earlier_rows: int = 0
    position: int = 0


class Ingester:
    """Waits for a busy or unreachable cluster for as long as it takes."""

    def __init__(self, log: Log, schema: Schema, batch_rows: int, rows_per_s: float | None) -> None:
        self.log = log
        self.tally = Tally()
        self._sender = Sender(log, min(batch_rows, most_updates(schema)), rows_per_s)
        self._schema = schema
        self._batch_rows = self._sender.batch_rows

    async def ingest(
        self, source: Input, name: str | None, on_progress: Callable[[], None]
    ) -> None:
        """Apply those of the rows that have not yet been applied under this name.

        An input with no name cannot be resumed, so it takes no writer's name and no bookmark.
        """
        reading = _Reading(source, self._schema)
        writer = BookmarkedWriter(self._sender, writer_name(name), source.name) if name else None
        row = await self._resume(reading, writer, on_progress) if writer else 0
        while rows := await reading.gather(1, self._batch_rows):
            rows, batch = await self._within_room(reading, rows)
            record = encode(await reading.take(rows, batch))
            await self._sender.pace(rows)
            if writer:
                bookmark = Bookmark(1, row, rows, reading.checksum())
                await writer.send(msgspec.json.encode(bookmark), row, record)
            else:
                await self._sender.write(record)
            row += rows
            self.tally.rows += rows
            on_progress()
        self.tally.position = self._sender.position

    async def has_begun(self, writer: str) -> bool:
        return bool(_decoded(await read_bookmark(self.log, writer)).rows)

    async def rows_in_common(self, source: Input, writer: str) -> int:
        """How many rows that writer has sent, if they are the first of this input. Or else 0."""
        bookmark = _decoded(await read_bookmark(self.log, writer))
        try:
            batch = await self._read_up_to(_Reading(source, self._schema), bookmark, lambda _: None)
        except InvalidInput:  # those rows were all valid
            return 0
        return 0 if batch is None else bookmark.first_row + bookmark.rows

    async def _within_room(self, reading: _Reading, rows: int) -> tuple[int, Batch]:
        """A bookmark fixes its batch, so one that the workers have no room for would never go."""
        batch = await reading.peek(rows)
        additions = np.count_nonzero(np.isin(batch.op, (Op.ADD_EDGE, Op.SET_FEATURES)))
        if additions > SMALL_BATCH_ROWS:
            most = max(1, await self._sender.room() * 3 // 4)  # other writers need some too
            if additions > most:
                return most, await reading.peek(most)
        return rows, batch

    async def _resume(
        self, reading: _Reading, writer: BookmarkedWriter, on_progress: Callable[[], None]
    ) -> int:
        """Finish an earlier process's batch, and return the next row."""

        def on_rows(rows: int) -> None:
            self.tally.earlier_rows += rows
            on_progress()

        bookmark = await _take_over(writer)
        if not bookmark.rows:
            return 0
        if (batch := await self._read_up_to(reading, bookmark, on_rows)) is None:
            raise InvalidInput(
                f"{reading.source.name} differs from what was ingested under its name before; "
                "to apply it as a new input, give a new --writer"
            )
        await writer.repeat(bookmark.first_row, encode(batch))
        self.tally.earlier_rows += bookmark.rows
        return bookmark.first_row + bookmark.rows

    async def _read_up_to(
        self, reading: _Reading, bookmark: Bookmark, on_rows: Callable[[int], None]
    ) -> Batch | None:
        """The bookmark's batch, or None if the input is not the same up to its end."""
        to_skip = bookmark.first_row
        while to_skip and (rows := await reading.gather(1, min(to_skip, self._batch_rows))):
            await reading.take(rows)
            to_skip -= rows
            on_rows(rows)
        batch = await reading.take(await reading.gather(bookmark.rows, bookmark.rows))
        return None if to_skip or reading.checksum() != bookmark.checksum else batch


async def _take_over(writer: BookmarkedWriter) -> Bookmark:
    """Put a mark of this run on the bookmark, so that no late request of a dead one can move it."""
    while True:
        bookmark = _decoded(await writer.read_bookmark())
        marked = msgspec.structs.replace(bookmark, run=secrets.token_hex(8))
        with contextlib.suppress(Overtaken):
            await writer.move(msgspec.json.encode(marked))
            return bookmark


def _decoded(encoded: bytes) -> Bookmark:
    return msgspec.json.decode(encoded, type=Bookmark) if encoded else Bookmark(1, 0, 0, 0)


def writer_name(input_name: str) -> str:
    return f"ingest.{xxhash.xxh3_128_hexdigest(input_name.encode(errors='backslashreplace'))}"
