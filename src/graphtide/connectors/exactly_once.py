"""Writing a source's batches in order, each exactly once, however often the process is killed.

Each ordered source, such as a file or a partition of a topic, has a named writer, whose batches go
one at a time. Where a batch ends depends on timing, so that is recorded in the log, as a
*bookmark*, before the batch is sent. Whoever finds a bookmark knows that everything before it is
applied, and sees to the batch that it names before going on. A bookmark moves only by
compare-and-set, so two processes can never send different parts of a source under one sequence.
"""

import asyncio
import logging
import time

from graphtide.log.messages import Enquiry, Identity, Verdict
from graphtide.log.named_writers import move_bookmark, read_bookmark
from graphtide.log.nats.connection import Log
from graphtide.log.sequencer_client import ask_until_answered
from graphtide.log.writer import LogWriter
from graphtide.protocol.errors import Error, InvalidInput, OutcomeUnknown, Overloaded

ATTEMPT_S = 10.0
RETRY_PAUSE_S = 0.2
PACED_BATCH_S = 0.1
SMALL_BATCH_ROWS = 10_000  # a larger batch is cut to the room that the workers have

_ROOM_PAUSE_S = 1.0

logger = logging.getLogger(__name__)


class Overtaken(Error):
    """Another process has moved the bookmark. Nothing was applied twice."""


class Sender:
    """Shared by a process's sources. Waits for a busy or unreachable cluster without limit."""

    def __init__(self, log: Log, batch_rows: int, rows_per_s: float | None) -> None:
        self.log = log
        self.position = 0  # the highest that was acknowledged
        paced_rows = int(rows_per_s * PACED_BATCH_S) + 1 if rows_per_s else batch_rows
        self.batch_rows = min(batch_rows, paced_rows)
        self._writer = LogWriter(log)
        self._rows_per_s = rows_per_s
        self._due_s = 0.0

    async def pace(self, rows: int) -> None:
        """Wait until the rate allows another batch, which has so many rows."""
        if self._rows_per_s:
            turn_s = max(self._due_s, time.monotonic())
            self._due_s = turn_s + rows / self._rows_per_s
            await asyncio.sleep(turn_s - time.monotonic())

    async def room(self) -> int:
        """How many edges or rows of features one batch may add. Waits until there is any room."""
        while True:
            answer = await ask_until_answered(self.log, Enquiry())
            if answer.room and answer.outcomes[0].verdict is Verdict.DONE:
                return answer.room
            logger.warning("waiting for room: %s", answer.reason)
            await asyncio.sleep(_ROOM_PAUSE_S)

    async def withdraw(self, identity: Identity) -> Verdict:
        return await self._writer.withdraw(identity)

    async def write(
        self, record: bytes, writer: str | None = None, sequence: int | None = None
    ) -> None:
        while True:
            try:
                position = await self._writer.write(record, writer, sequence, ATTEMPT_S)
            except (Overloaded, OutcomeUnknown) as error:
                logger.warning("repeating a batch: %s", error)
                if isinstance(error, OutcomeUnknown):
                    writer, sequence = error.writer, error.sequence
                await asyncio.sleep(RETRY_PAUSE_S)
            else:
                self.position = max(position, self.position)
                return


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

    async def repeat(self, sequence: int, record: bytes) -> None:
        """Write the batch that the bookmark names."""
        try:
            await self._sender.write(record, self._name, sequence)
        except InvalidInput as error:
            # A process that was paused for long finds its sequence too old to be remembered.
            if await read_bookmark(self._sender.log, self._name) != self._bookmark:
                raise Overtaken(self._overtaken) from error
            raise

    async def send(self, bookmark: bytes, sequence: int, record: bytes) -> None:
        """Write the next batch, which `bookmark` names. Raises `Overtaken`."""
        await self.move(bookmark)
        await self.repeat(sequence, record)

    async def move(self, bookmark: bytes) -> None:
        """Raises `Overtaken`."""
        if await move_bookmark(self._sender.log, self._name, self._bookmark, bookmark) != bookmark:
            raise Overtaken(self._overtaken)
        self._bookmark = bookmark

    async def _withdraw(self, sequence: int) -> Verdict:
        return await self._sender.withdraw(Identity(self._name, sequence))
