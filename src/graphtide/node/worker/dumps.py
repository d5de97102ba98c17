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
from typing import Annotated, NamedTuple

import msgspec

from graphtide.log.connection import Log, Message
from graphtide.node.worker.config import Assignment
from graphtide.protocol.arrays import Float32s, Int64s

PIECE_BYTES = 512 << 10  # a probe may have to wait for one, on the same connection
HELD_FOR_S = 3600.0

DumpId = Annotated[int, msgspec.Meta(gt=0, le=2**63 - 1)]

logger = logging.getLogger(__name__)


class Begin(msgspec.Struct, frozen=True, tag=True):
    """Have the whole replica make copies. Sent to one of its workers, which says if it agrees."""

    dump_id: DumpId
    at_least: int  # a position
    max_lag_s: float  # copying slows a window down, so it needs some freshness to spare


class Fetch(msgspec.Struct, frozen=True, tag=True):
    """Answered with a `Piece`, or with False if there is no copy under the dump id."""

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


class Copy(NamedTuple):
    dump_id: int
    position: int
    ids: Int64s  # [n]
    embeddings: Float32s  # [n, width]

    def piece(self, first_row: int) -> Piece:
        row_bytes = self.ids.itemsize + self.embeddings.itemsize * self.embeddings.shape[1]
        rows = slice(first_row, first_row + PIECE_BYTES // row_bytes)
        ids, embeddings = self.ids[rows].tobytes(), self.embeddings[rows].tobytes()
        return Piece(self.position, len(self.ids), ids, embeddings)


def subject(assignment: Assignment) -> str:
    return f"workers.dump.v1.{assignment.replica}.{assignment.partition}"


class Dumps:
    """Belongs to the event loop. The dataflow thread calls `take_dump_id`, `drop` and `hold`."""

    def __init__(self, log: Log, assignment: Assignment, lag_s: Callable[[], float]) -> None:
        self._log = log
        self._lag_s = lag_s
        self._assignment = assignment
        self._loop = asyncio.get_running_loop()
        self._begun: deque[Begin] = deque(maxlen=1)
        self._copy: Copy | None = None
        self._is_withheld = False

    async def run(self) -> None:
        """Answer requests until cancelled."""
        with self._log.subscription(subject(self._assignment), self._answer):
            await self._loop.create_future()

    def withhold(self, is_withheld: bool) -> None:
        """Whether its rows may be wrong, and must not be fetched."""
        self._is_withheld = is_withheld

    def take_dump_id(self, position: int) -> int:
        """The dump id of a dump that may begin at `position`, or 0."""
        is_due = self._begun and self._begun[0].at_least <= position
        return self._begun.pop().dump_id if is_due else 0

    @property
    def held_bytes(self) -> int:
        copy = self._copy
        return copy.ids.nbytes + copy.embeddings.nbytes if copy else 0

    def drop(self) -> None:
        """Before another copy is made, so that there are never two."""
        self._copy = None

    def hold(self, copy: Copy) -> None:
        self._loop.call_soon_threadsafe(self._keep, copy)

    def _keep(self, copy: Copy) -> None:
        self._copy = copy
        self._loop.call_later(HELD_FOR_S, self._act, Release(copy.dump_id))

    def _answer(self, message: Message) -> None:
        try:
            request = msgspec.msgpack.decode(message.body, type=Begin | Fetch | Release)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            logger.warning("ignoring a malformed request for a dump: %s", error)
            return
        answer = self._act(request)
        if message.reply:
            self._log.publish(message.reply, msgspec.msgpack.encode(answer))

    def _act(self, request: Begin | Fetch | Release) -> Piece | bool:
        if isinstance(request, Begin):
            if agrees := self._lag_s() <= request.max_lag_s and not self._is_withheld:
                self._begun.append(request)
            return agrees
        copy = self._copy
        if copy is None or copy.dump_id != request.dump_id:
            return False
        if isinstance(request, Fetch):
            return not self._is_withheld and copy.piece(request.first_row)
        self._copy = None
        return True
