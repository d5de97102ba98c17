"""Following a source that has offsets of its own: a partition of a topic, or a replication slot.

A connector reads and decodes in its own thread, while an event loop in another sends the last
batch. A batch's bookmark holds the range of offsets that it covers. A successor asks whether that
batch was applied, and only if it was not does it read the range again, which may be long gone.

A batch that has lost its room, or has grown too large, is abandoned, and the bookmark goes back to
its start.

A record is applied or is a dead letter, and never both, since its verdict depends on it alone. Up
to 0.9.0 that on its time depended on the clock, so a bookmark may hold a `TimeLimit` to uphold.
"""

import asyncio
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple, NoReturn, TypeVar

import msgspec
import xxhash

from graphtide.connectors.dead_letters import DeadLetters
from graphtide.connectors.exactly_once import (
    SMALL_BATCH_ROWS,
    BookmarkedWriter,
    Overtaken,
    Sender,
    TooLarge,
    share_of,
)
from graphtide.connectors.rows import BatchBuilder, Length
from graphtide.log.messages import MAX_WRITER_LENGTH, checksum
from graphtide.log.named_writers import read_bookmark
from graphtide.protocol.errors import Error, InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import MAX_BATCH_BYTES, decode, encoded_size, most_padded_updates

T = TypeVar("T")

Offset = tuple[int, int]  # the source's own number, and a count of the records that share it
BEGINNING: Offset = (0, 0)

# A place where a batch could end. There is one for each record, and a named tuple is too slow.
_Mark = tuple[Offset, Length, object]

EMPTY_BATCH_S = 1.0  # how often a bookmark moves past offsets that had no updates


class SourceError(Error):
    """A source cannot be followed. The message says what to do."""


class OtherSource(SourceError):
    """A bookmark was made for another source of this name."""


class Abandoned(Overtaken):
    """This process has moved the bookmark back, so that a batch can be cut again."""


class BadRecord(InvalidInput):
    """A record was refused, and there is no dead-letter file."""


class TimeLimit(NamedTuple):
    """Whoever reads the records up to an offset's first `number` refuses any time after this."""

    number: int
    time: int


class OffsetBookmark(msgspec.Struct, frozen=True, array_like=True):
    """The last batch that may have been sent: the records from `first` and before `end`.

    If there are none, it only says where the stream goes on, and its sequence is never applied.
    """

    format: Literal[1]
    origin: int  # a checksum of whatever gives the offsets their meaning
    sequence: int
    first: Offset
    end: Offset
    memo: Any = None  # the stream's, at `end`
    first_memo: Any = None  # and at `first`
    time_limit: TimeLimit | None = None  # of a release up to 0.9.0. It may reach beyond `end`.

    @property
    def has_begun(self) -> bool:
        """Whether the stream may ever have sent a batch."""
        return self.first != self.end or self.sequence > 0


@dataclass
class Destination:
    """Where one process's records go: to the cluster, or else to the dead-letter file."""

    loop: asyncio.AbstractEventLoop
    sender: Sender
    schema: Schema
    dead_letters: DeadLetters | None
    is_loaded: bool = False  # whether the cluster began with a graph, or may have
    identity: str = ""  # tells the cluster from any other
    check_model: Callable[[], None] = lambda: None  # before each batch. It raises `Overtaken`.
    updates: int = 0
    bad_records: int = 0
    chores: list[Future[Any]] = field(default_factory=list)  # cancelled when it is closed

    def submit(self, work: Coroutine[Any, Any, T]) -> Future[T]:
        return asyncio.run_coroutine_threadsafe(work, self.loop)

    def reject(self, source: str, offset: str, reason: str, record: bytes) -> None:
        """Raises `BadRecord` if there is no file for it."""
        if self.dead_letters is None:
            raise BadRecord(f"{source}, {offset}: {reason}. To go past it, give --dead-letter FILE")
        self.dead_letters.add(source, offset, reason, record)
        self.bad_records += 1

    def sync_dead_letters(self) -> None:
        """Call this before anything records that they have been dealt with."""
        if self.dead_letters and self.bad_records:
            self.dead_letters.sync()


class Stream:
    """For each record, call `reach` with its offset, and if that agrees add its updates to `out`.

    Any call may wait for the cluster, and may raise `Overtaken`. Then make a new stream.

    A source may keep a few numbers in `memo`, which it replaces and never alters. A bookmark holds
    the one that was there when its end was reached, and a new stream begins with that, as a list.
    """

    def __init__(
        self, destination: Destination, writer: str, source: str, origin: bytes, terms: bytes = b""
    ) -> None:
        """`origin` must never change, and `terms` not once the source's own number is past 0."""
        self.source = source
        self.has_dead_letters = destination.dead_letters is not None
        self.out = BatchBuilder(destination.schema, self._accepts_time)
        self.applied = BEGINNING  # all records before this are; at first, where to read from
        self.bookmarked = BEGINNING  # where the bookmark was found to end
        self.memo: object = None
        self.first_memo: object = None  # as it was where the next batch begins
        self.saved: OffsetBookmark | None = None  # the last whose batch is known to be applied
        self.check_source: Callable[[], None] = lambda: None  # raises to keep the bookmark back
        self.finish_memo: Callable[[object], object] = lambda memo: memo  # as it is bookmarked
        self._most_updates = most_padded_updates(destination.schema)
        self._destination = destination
        self._has_times = destination.schema.has_times
        self._last_updates = 0
        self._removals = 0  # that `out` is known to begin with
        self._shortest = [0, 0]  # updates before the batch's first mark with any, and boundary
        self._has_room_for = self._known_room()  # of the updates in `out`
        self.writer = shortened(writer)
        self._writer = BookmarkedWriter(destination.sender, self.writer, source)
        self._origins = checksum(origin), checksum(origin + terms)
        self._sequence = 0
        self._time_limit: TimeLimit | None = None
        self._end_to_repeat: Offset | None = None
        self._sending: Future[None] | None = None
        self._sent_s = 0.0
        destination.submit(self._resume()).result()
        self.start_at(self.applied)

    def start_at(self, offset: Offset) -> None:
        """Only a new stream may choose."""
        self.applied = self._first = offset
        self._latest: _Mark = offset, (0, 0), self.memo
        self._boundary = self._latest

    def begin(self, offset: Offset, sequence: int) -> None:
        """Bookmark where a stream that holds no updates goes on, with the next sequence."""
        bookmark = self._at(offset, sequence, self.memo)
        self._destination.submit(self._writer.move(msgspec.msgpack.encode(bookmark))).result()
        self.saved, self.first_memo, self._sequence = bookmark, self.memo, sequence + 1
        self.start_at(offset)

    def is_applied(self, sequence: int) -> bool:
        return self._destination.submit(self._writer.is_applied(sequence)).result()

    def send_reserved(self, sequence: int, record: bytes) -> Future[None]:
        """A batch whose sequence `begin` has passed. Several may be in flight, and any repeated.

        The caller must give that sequence the same batch in every process.
        """
        destination, updates = self._destination, len(decode(record, self.out.schema).op)

        async def write() -> None:
            if updates:
                await destination.sender.pace(updates)
                await self._writer.repeat(sequence, record)
                destination.updates += updates

        destination.check_model()
        return destination.submit(write())

    def abandon_repeat(self) -> NoReturn:
        """Give up the batch that a predecessor bookmarked. If it is applied, the next sees so."""
        start = msgspec.msgpack.encode(self._at(self._first, self._sequence, self.first_memo))
        self._destination.submit(self._writer.replace(start, self._sequence)).result()
        raise Abandoned(f"a batch of {self.source} is too large to repeat")

    def shares_origin(self, other: OffsetBookmark) -> bool:
        return other.origin == self._origin_at(other.end)

    def forgotten_sequence(self) -> int:
        """Of a stream without a bookmark, as `BookmarkedWriter.forgotten_sequence`."""
        return self._destination.submit(self._writer.forgotten_sequence()).result()

    def reach(self, offset: Offset, is_boundary: bool = True) -> bool:
        """All records before `offset` have been added. Returns false if that one has been too.

        Batches end at boundaries, unless what lies between two of them does not fit in one.
        """
        if offset <= self._latest[0]:
            return offset == self._latest[0]
        if self._end_to_repeat is not None:
            if self._is_oversize(self.out.length()):
                self.abandon_repeat()  # its records give more updates than at first
            if offset < self._end_to_repeat:
                self._mark(offset, self.out.length(), is_boundary)
                return True
            self._send(self._end_to_repeat, self.out.length(), self.memo)
        while not self._fits(length := self.out.length()):
            self._send(*(self._boundary if self._boundary[0] > self._first else self._latest))
        self._mark(offset, length, is_boundary)
        if is_boundary:
            self._boundary = self._latest
            sender = self._destination.sender
            if length[0] >= sender.batch_rows or encoded_size(*length) >= sender.batch_bytes:
                self._send(*self._latest)
        return True

    def reject(self, offset: str, reason: str, record: bytes, source: str | None = None) -> None:
        """Put a record in the dead-letter file, or else apply what precedes it and raise."""
        if self._destination.dead_letters is None:
            self.flush()
            self.wait()
        self._destination.reject(source or self.source, offset, reason, record)

    def flush(self, even_if_empty: bool = False) -> None:
        """Send what precedes the last boundary. Call this often, also when nothing arrives."""
        if self._sending and self._sending.done():
            self.wait()
        is_due = even_if_empty or time.monotonic() >= self._sent_s + EMPTY_BATCH_S
        end, length, memo = self._boundary
        if end > self._first and (length[0] or is_due):
            self._send(end, length, memo)

    def wait(self) -> None:
        """Until all that has been sent is applied."""
        if self._sending:
            self._sending.result()
            self._sending = None

    def close(self) -> None:
        """Give up the batch in flight, as a crash would."""
        if self._sending:
            self._sending.cancel()

    async def _resume(self) -> None:
        if not (encoded := await self._writer.read_bookmark()):
            return
        bookmark = msgspec.msgpack.decode(encoded, type=OffsetBookmark)
        if not self.shares_origin(bookmark):
            raise another_source(self.source)
        self.bookmarked, self.memo = bookmark.end, bookmark.memo
        self._time_limit = bookmark.time_limit
        if bookmark.first == bookmark.end or await self._writer.is_applied(bookmark.sequence):
            self.applied, self._sequence = bookmark.end, bookmark.sequence + 1
            self.saved, self.first_memo = bookmark, bookmark.memo
        else:
            self.applied, self._sequence = bookmark.first, bookmark.sequence
            self._end_to_repeat, self.first_memo = bookmark.end, bookmark.first_memo

    def _accepts_time(self, time: int) -> bool:
        """For the record that was last reached."""
        limit = self._time_limit
        return not limit or self._latest[0][0] > limit.number or time <= limit.time

    def _pending_limit(self) -> TimeLimit | None:
        """None once the records that it judges have been applied."""
        limit = self._time_limit
        return limit if limit and limit.number >= self.applied[0] else None

    def _mark(self, offset: Offset, length: Length, is_boundary: bool) -> None:
        self._latest = offset, length, self.memo
        self._shortest[is_boundary] = self._shortest[is_boundary] or length[0]

    def _can_shrink(self, updates: int) -> bool:
        """Whether `_fits` would cut the batch. If not, it keeps its place and waits."""
        return 0 < self._shortest[True] < updates or (
            0 < self._shortest[False] < updates > SMALL_BATCH_ROWS
        )

    def _origin_at(self, offset: Offset) -> int:
        return self._origins[offset[0] > 0]

    def _at(self, offset: Offset, sequence: int, memo: object) -> OffsetBookmark:
        """A bookmark without records."""
        origin, limit = self._origin_at(offset), self._pending_limit()
        return OffsetBookmark(1, origin, sequence, offset, offset, memo, time_limit=limit)

    def _is_oversize(self, length: Length) -> bool:
        size_bytes = encoded_size(*length, has_times=self._has_times)
        return length[0] > self._most_updates or size_bytes > MAX_BATCH_BYTES

    def _fits(self, length: Length) -> bool:
        """A batch that the workers have no room for would be abandoned, and read again."""
        if self._is_oversize(length):
            return False
        if length[0] <= self._has_room_for or not self._latest[1][0]:  # or it is all one record
            return True
        if length[0] <= SMALL_BATCH_ROWS and self._boundary[0] <= self._first:
            return True  # a small transaction would rather wait for room than be split
        if not (additions := self.out.additions(self._removals)):
            self._removals, self._has_room_for = length[0], length[0] + self._known_room()
            return True
        self.wait()
        room = self._destination.submit(self._destination.sender.room()).result()
        self._has_room_for = length[0] + (room - additions) // 2
        return additions <= share_of(room)

    def _known_room(self) -> int:
        """How many updates a batch may have without asking."""
        room = self._destination.sender.last_room - self._last_updates  # which may be in flight
        return min(SMALL_BATCH_ROWS, share_of(room))

    def _send(self, end: Offset, length: Length, memo: object) -> None:
        if end <= self._first:
            raise RuntimeError("one record has more updates than a batch may have")
        record = self.out.take(length)
        self._destination.sync_dead_letters()
        self._destination.check_model()
        self.check_source()
        self.wait()
        memo, limit = self.finish_memo(memo), self._pending_limit()
        bookmark = OffsetBookmark(
            1, self._origin_at(end), self._sequence, self._first, end, memo, self.first_memo, limit
        )
        is_repeat = self._end_to_repeat is not None
        start = self._at(self._first, self._sequence, self.first_memo)
        fallback = start if self._can_shrink(length[0]) else None
        self._sending = self._destination.submit(
            self._write(bookmark, record, length[0], is_repeat, fallback)
        )
        self._shortest, self._removals = [0, 0], 0
        self._first, self._end_to_repeat, self._sent_s = end, None, time.monotonic()
        self.first_memo = memo
        self._sequence += 1
        self._last_updates = length[0]
        self._has_room_for = self._known_room()
        self._latest = _after(self._latest, end, length)
        self._boundary = _after(self._boundary, end, length)

    async def _write(
        self,
        bookmark: OffsetBookmark,
        record: bytes,
        updates: int,
        is_repeat: bool,
        fallback: OffsetBookmark | None,
    ) -> None:
        """If there is no room for it, the bookmark may go back to `fallback`."""
        await self._destination.sender.pace(updates)
        if not is_repeat:
            await self._writer.move(msgspec.msgpack.encode(bookmark))
        try:
            await self._writer.repeat(bookmark.sequence, record, can_shrink=fallback is not None)
        except TooLarge as error:
            if await self._writer.replace(msgspec.msgpack.encode(fallback), bookmark.sequence):
                raise Abandoned(f"a batch of {self.source} is too large now: {error}") from error
            await self._writer.repeat(bookmark.sequence, record)  # another process has applied it
        self.applied, self.saved = bookmark.end, bookmark
        self._destination.updates += updates


def another_source(name: str) -> OtherSource:
    return OtherSource(
        f"{name} is not what the cluster has followed under that name, so its offsets do not "
        "apply; see 'When it stops' in docs/connectors.md or docs/kafka.md"
    )


def bookmark_of(destination: Destination, writer: str) -> OffsetBookmark | None:
    """Another stream's."""
    encoded = destination.submit(read_bookmark(destination.sender.log, shortened(writer))).result()
    return msgspec.msgpack.decode(encoded, type=OffsetBookmark) if encoded else None


def _after(mark: _Mark, end: Offset, taken: Length) -> _Mark:
    """Where `mark` is, once the updates before `end` have been taken away."""
    offset, (updates, numbers), memo = mark
    if offset <= end:
        return end, (0, 0), memo
    return offset, (updates - taken[0], numbers - taken[1]), memo


def shortened(name: str, most: int = MAX_WRITER_LENGTH) -> str:
    if len(name) <= most:
        return name
    digest = xxhash.xxh3_128_hexdigest(name.encode())
    return name[: most - len(digest)] + digest
