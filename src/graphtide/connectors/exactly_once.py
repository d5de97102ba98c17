"""Writing a source's batches in order, each exactly once, however often the process is killed.

Each ordered source, such as a file or a partition of a topic, has a named writer, whose batches go
one at a time. Where a batch ends depends on timing, so that is recorded in the log, as a
*bookmark*, before the batch is sent. Whoever finds a bookmark knows that everything before it is
applied, and sees to the batch that it names before going on. A bookmark moves only by
compare-and-set, so two processes can never send different parts of a source under one sequence.
A batch that has not been applied can be *replaced*: the sequencer moves the bookmark, and in the
same step refuses that batch's sequence for good.
"""

import asyncio
import logging
import time

from graphtide.log.connection import Log
from graphtide.log.messages import ANY_ROOM, AdmissionQuery, Identity, SequencerAnswer, Verdict
from graphtide.log.named_writers import move_bookmark, read_bookmark
from graphtide.log.sequencer_client import ask_until_answered
from graphtide.log.writer import LogWriter
from graphtide.protocol.errors import Error, InvalidInput, OutcomeUnknown, Overloaded
from graphtide.protocol.schema import NO_TIME
from graphtide.protocol.table_names import KnownTables
from graphtide.protocol.updates import count_additions

ATTEMPT_S = 10.0
RETRY_PAUSE_S = 0.2
PACED_BATCH_S = 0.1
SMALL_BATCH_ROWS = 10_000  # a larger batch is cut to the room that the workers have

_ROOM_PAUSE_S = 0.1  # workers report their room four times a second
_PAUSES_PER_WARNING = 10

logger = logging.getLogger(__name__)


def share_of(room: int) -> int:
    """How much of the room one batch may take, since other writers need some too."""
    return max(1, room * 3 // 4)


class Overtaken(Error):
    """Another process has moved the bookmark. Nothing was applied twice."""


class TooLarge(Error):
    """A batch was refused, and adds more than the workers have room for."""

    def __init__(self, room: int) -> None:
        super().__init__(f"there is room for only {room:,} additions")
        self.room = room


class Sender:
    """Shared by a process's sources. Waits for a busy or unreachable cluster without limit."""

    def __init__(
        self, log: Log, tables: KnownTables, batch_rows: int, rows_per_s: float | None
    ) -> None:
        self.log = log
        self.position = 0  # the highest that was acknowledged
        self.latest_time = NO_TIME  # that the cluster is known to accept for an edge
        paced_rows = int(rows_per_s * PACED_BATCH_S) + 1 if rows_per_s else batch_rows
        self.batch_rows = min(batch_rows, paced_rows)
        self.batch_bytes = ANY_ROOM  # as in `SequencerAnswer`, once that has been heard
        self._writer = LogWriter(log, keeps_bookmarks=True)
        self.tables = tables
        self._rows_per_s = rows_per_s
        self._due_s = 0.0

    @property
    def last_room(self) -> int:
        """What the sequencer last said to a write, or 0 before the first."""
        return self._writer.last_room if self.position else 0

    async def pace(self, rows: int) -> None:
        """Wait until the rate allows another batch, which has so many rows."""
        if self._rows_per_s:
            turn_s = max(self._due_s, time.monotonic())
            self._due_s = turn_s + rows / self._rows_per_s
            await asyncio.sleep(turn_s - time.monotonic())

    async def rows_in_time(self, rows: int, size_bytes: int) -> int:
        """How many of a batch's rows the workers can apply at once, and still answer fresh."""
        if not self.position:
            await self._ask()
        return max(1, min(rows, rows * self.batch_bytes // size_bytes))

    async def room(self) -> int:
        """How many edges or rows of features one batch may add. Waits until there is any room."""
        pauses = 0
        while True:
            answer = await self._ask()
            if answer.room and answer.outcomes[0].verdict is Verdict.DONE:
                return answer.room
            if (pauses := pauses + 1) % _PAUSES_PER_WARNING == 0:
                logger.warning("waiting for room: %s", answer.reason)
            await asyncio.sleep(_ROOM_PAUSE_S)

    async def accepts_time(self, time: int) -> bool:
        """Ask before a batch is bookmarked. The clock never goes back, so a yes holds for good."""
        while time > self.latest_time:
            answer = await self._ask()
            if answer.latest_time_ms != NO_TIME:
                self.latest_time = max(self.latest_time, answer.latest_time_ms)
                break
            await asyncio.sleep(_ROOM_PAUSE_S)
        return time <= self.latest_time

    async def withdraw(self, identity: Identity) -> Verdict:
        return await self._writer.withdraw(identity)

    async def write(
        self,
        record: bytes,
        writer: str | None = None,
        sequence: int | None = None,
        can_shrink: bool = False,
    ) -> None:
        """Raises `TooLarge` only if the caller `can_shrink` the batch."""
        while True:
            try:
                position = await self._writer.write(
                    record, writer, sequence, ATTEMPT_S, None, self.tables
                )
            except (Overloaded, OutcomeUnknown) as error:
                logger.warning("repeating a batch: %s", error)
                if isinstance(error, OutcomeUnknown):
                    writer, sequence = error.writer, error.sequence
                elif can_shrink and (room := await self._room_below(count_additions(record))):
                    raise TooLarge(room) from error
                await asyncio.sleep(RETRY_PAUSE_S)
            else:
                self.position = max(position, self.position)
                self.batch_bytes = self._writer.last_batch_bytes
                return

    async def _ask(self) -> SequencerAnswer:
        answer = await ask_until_answered(self.log, AdmissionQuery())
        self.batch_bytes = answer.batch_bytes
        return answer

    async def _room_below(self, additions: int) -> int | None:
        """The room, if it is too little. Removals need none, so they must not wait for any."""
        return room if additions and (room := await self.room()) < additions else None


class BookmarkedWriter:
    """The writer of one source. Begin with `read_bookmark`, and make one call at a time."""

    def __init__(self, sender: Sender, name: str, source: str) -> None:
        self._sender = sender
        self._name = name
        self._overtaken = f"another process is ingesting {source} too"
        self._bookmark = b""

    async def read_bookmark(self) -> bytes:
        """Empty if nothing has been sent under this name."""
        self._bookmark = await read_bookmark(self._sender.log, self._name)
        return self._bookmark

    async def is_applied(self, sequence: int) -> bool:
        """If it is not, the process that moved the bookmark may yet apply it. So `repeat` it."""
        return await self._withdraw(sequence) is Verdict.DONE

    async def forgotten_sequence(self) -> int:
        """The highest that the name had used when an admin forgot it, or -1 if none has."""
        known, free = -1, 0
        while await self._withdraw(free) is Verdict.FORGOTTEN:
            known, free = free, 2 * free + 1
        while known + 1 < free:
            middle = (known + free) // 2
            is_forgotten = await self._withdraw(middle) is Verdict.FORGOTTEN
            known, free = (middle, free) if is_forgotten else (known, middle)
        return known

    async def repeat(self, sequence: int, record: bytes, can_shrink: bool = False) -> None:
        """Write the batch that the bookmark names, as `Sender.write` does."""
        try:
            await self._sender.write(record, self._name, sequence, can_shrink)
        except InvalidInput as error:
            # A process that was paused for long finds its sequence too old, or abandoned.
            if await read_bookmark(self._sender.log, self._name) != self._bookmark:
                raise Overtaken(self._overtaken) from error
            raise

    async def move(self, bookmark: bytes) -> None:
        """Raises `Overtaken`."""
        if await move_bookmark(self._sender.log, self._name, self._bookmark, bookmark) != bookmark:
            raise Overtaken(self._overtaken)
        self._bookmark = bookmark

    async def replace(self, bookmark: bytes, sequence: int) -> bool:
        """Abandon the batch that has this sequence, and name another, which needs a higher one.

        False if it is too late, since that batch may have been applied. Raises `Overtaken`.
        """
        log, old = self._sender.log, self._bookmark
        found = await move_bookmark(log, self._name, old, bookmark, sequence)
        if found not in (old, bookmark):
            raise Overtaken(self._overtaken)
        self._bookmark = found
        return found == bookmark

    async def _withdraw(self, sequence: int) -> Verdict:
        return await self._sender.withdraw(Identity(self._name, sequence))
