"""A worker's part in a dump: holding its embeddings at one position until they have been fetched.

A request to begin carries a dump id, which the worker passes to its peers as they agree on a
window. After that window each of them copies its embeddings, so all the copies under a dump id are
of one position, unless the replica was interrupted. A worker holds one copy at a time, and not for
ever.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, NamedTuple

import msgspec

from graphtide.dataflow.ports import ALL_TYPES, NO_DUMP
from graphtide.log.connection import Log, Message
from graphtide.metadata.membership import Assignment
from graphtide.node.worker.dump_file import DumpFile
from graphtide.protocol.schema import MAX_VERTEX_TYPES

PIECE_BYTES = 512 << 10  # a probe may have to wait for one, on the same connection
HELD_FOR_S = 3600.0  # after it was made, or last fetched from

DumpId = Annotated[int, msgspec.Meta(gt=0, le=2**63 - 1)]

logger = logging.getLogger(__name__)


class Begin(msgspec.Struct, frozen=True, tag=True):
    """Have the whole replica make copies. Sent to one of its workers, which says if it agrees."""

    dump_id: DumpId
    at_least: int  # a position
    max_lag_s: float  # copying slows a window down, so it needs some freshness to spare
    vertex_type: Annotated[int, msgspec.Meta(ge=ALL_TYPES, lt=MAX_VERTEX_TYPES)] = ALL_TYPES


class Fetch(msgspec.Struct, frozen=True, tag=True):
    """Answered with a `Piece`. Or else with the share of the copy that has been made, with why it
    was given up, or with False if the dump id is unknown."""

    dump_id: DumpId
    first_row: Annotated[int, msgspec.Meta(ge=0)]


class Release(msgspec.Struct, frozen=True, tag=True):
    """The copy is no longer needed."""

    dump_id: DumpId


class Piece(msgspec.Struct, frozen=True):
    position: int
    total_rows: int  # of the copy
    ids: bytes  # int64 [n]
    embeddings: bytes  # float32 [n, width]
    words: bytes = b""  # of the ids that are text


Answer = Piece | float | str | bool


class Copy(NamedTuple):
    dump_id: int
    position: int
    file: DumpFile

    def piece(self, first_row: int) -> Piece:
        return Piece(self.position, len(self.file), *self.file.read(first_row, PIECE_BYTES))


def subject(assignment: Assignment) -> str:
    return f"workers.dump.v1.{assignment.replica}.{assignment.partition}"


class Dumps:
    """Belongs to the event loop. The dataflow thread calls those from `take_due` to `discard`."""

    def __init__(
        self,
        log: Log,
        assignment: Assignment,
        lag_s: Callable[[], float],
        folder: str | None = None,
    ) -> None:
        self.folder = folder  # for copies; by default, the temporary one
        self._log = log
        self._lag_s = lag_s
        self._assignment = assignment
        self._loop = asyncio.get_running_loop()
        self._begun: deque[Begin] = deque(maxlen=1)
        self._copy: Copy | None = None
        self._unfinished: tuple[int, float | str] = 0, 0.0
        self._expiry: asyncio.TimerHandle | None = None
        self._files = ThreadPoolExecutor(1, "dump")  # reads and closes them, in order
        self._is_withheld = False

    async def run(self) -> None:
        """Answer requests until cancelled."""
        requests: asyncio.Queue[Message] = asyncio.Queue()
        try:
            with self._log.subscription(subject(self._assignment), requests.put_nowait):
                while True:
                    await self._answer(await requests.get())
        finally:
            self._keep(None)

    def withhold(self, is_withheld: bool) -> None:
        """Whether its rows may be wrong, and must not be fetched."""
        self._is_withheld = is_withheld

    def take_due(self, position: int) -> tuple[int, int]:
        """The id and the type of vertex of a dump that may begin at `position`, or `NO_DUMP`."""
        if not self._begun or self._begun[0].at_least > position:
            return NO_DUMP
        request = self._begun.pop()
        return request.dump_id, request.vertex_type

    def note(self, dump_id: int, state: float | str) -> None:
        """How far a new copy has got, or why it was given up. Any older one goes."""
        self._unfinished = dump_id, state
        self._loop.call_soon_threadsafe(self._keep, None)

    def hold(self, copy: Copy) -> None:
        self._loop.call_soon_threadsafe(self._keep, copy)

    def discard(self, copy: Copy) -> None:
        """One that will never be held. Freeing its file may take seconds."""
        self._files.submit(copy.file.close)

    def _keep(self, copy: Copy | None) -> None:
        if self._expiry:
            self._expiry.cancel()
        if self._copy and self._copy is not copy:
            self.discard(self._copy)
        self._copy = copy
        self._expiry = self._loop.call_later(HELD_FOR_S, self._keep, None) if copy else None

    async def _answer(self, message: Message) -> None:
        try:
            request = msgspec.msgpack.decode(message.body, type=Begin | Fetch | Release)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            logger.warning("ignoring a malformed request for a dump: %s", error)
            return
        answer = await self._act(request)
        if message.reply:
            self._log.publish(message.reply, msgspec.msgpack.encode(answer))

    async def _act(self, request: Begin | Fetch | Release) -> Answer:
        if isinstance(request, Begin):
            if agrees := self._lag_s() <= request.max_lag_s and not self._is_withheld:
                self._begun.append(request)
            return agrees
        copy, (unfinished, state) = self._copy, self._unfinished
        if copy is None or copy.dump_id != request.dump_id:
            return unfinished == request.dump_id and state
        if isinstance(request, Release):
            self._keep(None)
            return True
        self._keep(copy)
        try:
            piece = await self._loop.run_in_executor(self._files, copy.piece, request.first_row)
        except OSError as error:
            return str(error)
        return not self._is_withheld and piece
