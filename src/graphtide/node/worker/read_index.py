"""Getting read indexes, so that the sequencer hears from 16 workers of a replica, however large.

Those are the *roots*. Each other worker asks a parent. A parent answers only with the result of a
question of its own that it asked after the child's had arrived. So every answer comes from a cut
that was committed after the worker asked, and nobody's clock matters but that worker's.

An answer says when to ask again, which is just before the parent will. A worker whose parent is
silent asks the sequencer itself. Progress goes up with the questions, summed over each subtree.

The log's clock comes down with the answers. It never runs faster than a worker's, unless that has
stood still, as a hypervisor's pause can make it. The worker's read indexes are then older than it
thinks.
"""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple, NoReturn

import msgspec

from graphtide.log.clock import LogClock
from graphtide.log.connection import NoAnswer
from graphtide.log.messages import Progress, least_room
from graphtide.log.sequencer.admission import REPORT_LIFE_S
from graphtide.node.worker.freshness import boot_time_s
from graphtide.protocol.access import Address
from graphtide.protocol.datagrams import SignedDatagrams

ROOTS = 16
FAN_OUT = 8  # one level for 144 workers, and two for 1,168
LEAD_S = 0.02  # by which a child asks before its parent
PARENT_PATIENCE_S = 0.3

_LEVELS = 2  # that have time to ask between a root's answer and its next question
_ROUNDING_MS = 5

logger = logging.getLogger(__name__)


def parent_of(partition: int, workers: int) -> int | None:
    """None for a root. Roots are the last workers, since the first ones read the log."""
    rank = workers - 1 - partition
    return None if rank < ROOTS else workers - 1 - (rank - ROOTS) // FAN_OUT


class _Question(msgspec.Struct, frozen=True, array_like=True, tag=0):
    nonce: int
    progress: Progress | None


class _ReadIndex(msgspec.Struct, frozen=True, array_like=True, tag=1):
    nonce: int
    position: int
    ask_again_s: float
    clock_ms: int = 0  # the log's


class _Child(NamedTuple):
    question: _Question  # its last
    heard_s: float


class Duties(NamedTuple):
    """How a `ReadIndexNode` reaches the rest of its worker."""

    probe: Callable[[Progress | None], Awaitable[tuple[int, int]]]  # as `dated_probe`
    parent: Callable[[], Address | None]
    progress: Callable[[], Progress | None]
    record: Callable[[float, int], float]  # a read index, as asked at a time; returns the interval
    expire: Callable[[], None] = lambda: None  # all read indexes that have been recorded


class ReadIndexNode:
    """One worker's place in the tree. Call `listen`, and then keep `run` running."""

    def __init__(self, token: str) -> None:
        decoder = msgspec.msgpack.Decoder(_Question | _ReadIndex)
        self._socket = SignedDatagrams(f"read indexes {token}", decoder, self._on_message)
        self._children: dict[Any, _Child] = {}  # by address
        self._unanswered: dict[Any, _Question] = {}
        self._awaited: dict[int, asyncio.Future[_ReadIndex]] = {}  # by nonce
        self._resolved: dict[Address, Any] = {}
        self._parent_answered_s = 0.0
        self._log_clock = LogClock()

    async def listen(self, host: str, port: int) -> int:
        """Bind a UDP port, and return its number."""
        return await self._socket.bind(host, port)

    async def run(self, duties: Duties) -> NoReturn:
        """Get one read index after another, and pass each on."""
        with contextlib.closing(self._socket.transport):
            while True:
                questions, self._unanswered = self._unanswered, {}
                try:
                    position, pause_s = await self._prove(duties, list(questions.values()))
                except NoAnswer as error:
                    logger.debug("a probe went unanswered: %s", error)
                    continue
                clock_ms = self._log_clock.heard_ms
                for child, question in questions.items():
                    answer = _ReadIndex(question.nonce, position, pause_s - LEAD_S, clock_ms)
                    self._socket.send(answer, child)
                await asyncio.sleep(max(0.0, pause_s))

    async def _prove(self, duties: Duties, questions: list[_Question]) -> tuple[int, float]:
        """The newest position, and how long to wait before asking again. Raises `NoAnswer`."""
        asked_s, progress = boot_time_s(), self._summed(duties.progress(), questions)
        if parent := duties.parent():
            if read_index := await self._ask(parent, progress):
                self._parent_answered_s = asked_s
                self._compare_clocks(duties, read_index.clock_ms, asked_s)
                duties.record(asked_s, read_index.position)
                return read_index.position, read_index.ask_again_s
            if asked_s - self._parent_answered_s < REPORT_LIFE_S:
                progress = None  # the parent still counts it
            asked_s = boot_time_s()
        position, clock_ms = await duties.probe(progress)
        self._compare_clocks(duties, clock_ms, asked_s)
        pause_s = asked_s + duties.record(asked_s, position) - boot_time_s()
        if parent:  # it has lost time already, and is out of step with its parent
            return position, 0.0
        return position, max(pause_s, _LEVELS * LEAD_S) if self._children else pause_s

    def _compare_clocks(self, duties: Duties, clock_ms: int, asked_s: float) -> None:
        if clock_ms > self._log_clock.latest_ms(boot_time_s()) + _ROUNDING_MS:
            logger.warning("this machine's clock has stood still, so its rows are marked")
            duties.expire()
        self._log_clock.note(clock_ms, asked_s, boot_time_s())

    def _summed(self, own: Progress | None, questions: list[_Question]) -> Progress | None:
        """A child that is late for one question is still counted, though not its old position."""
        oldest_s = boot_time_s() - REPORT_LIFE_S
        self._children = {
            at: each for at, each in self._children.items() if each.heard_s > oldest_s
        }
        if own is None:
            return None
        reports = [own, *filter(None, (each.question.progress for each in self._children.values()))]
        positions = (each.progress.position for each in questions if each.progress)
        return msgspec.structs.replace(
            own,
            position=min([own.position, *positions]),
            workers=sum(report.workers for report in reports),
            room=least_room(reports),
        )

    async def _ask(self, parent: Address, progress: Progress | None) -> _ReadIndex | None:
        nonce = secrets.randbits(63)
        self._awaited[nonce] = asyncio.get_running_loop().create_future()
        try:
            async with asyncio.timeout(PARENT_PATIENCE_S):
                if parent not in self._resolved:
                    self._resolved = {parent: await self._socket.resolve(*parent)}
                self._socket.send(_Question(nonce, progress), self._resolved[parent])
                return await self._awaited[nonce]
        except OSError as error:  # which timeouts are, too
            logger.debug("no read index from %s: %r", parent, error)
            return None
        finally:
            del self._awaited[nonce]

    def _on_message(self, message: _Question | _ReadIndex, sender: Any) -> None:
        if isinstance(message, _Question):
            self._unanswered[sender] = message
            self._children[sender] = _Child(message, boot_time_s())
        elif (answer := self._awaited.get(message.nonce)) and not answer.done():
            answer.set_result(message)
