"""A worker's read server: the part that runs on the event loop of its process.

It accepts callers, shakes hands and checks their greetings. So only clients reach the read threads,
which answer all their requests. It also sets the pause that clients are asked for, and has watches
answered: at every publication and every beat, but the longer the pause, the more rarely.
Connections for questions stay on the loop.
"""

import asyncio
import contextlib
import logging
import math
import socket
from collections.abc import Callable
from dataclasses import replace

from graphtide.metadata.worker_totals import ReadCounters
from graphtide.node.exchange.secure_socket import receive_exactly
from graphtide.node.listener import Caller, Listener
from graphtide.node.reads import openssl
from graphtide.node.reads.connections import BEAT_S, is_remote, log_refusal
from graphtide.node.reads.pausing import next_pause_s, pause_to_ask_ms, worker_costs
from graphtide.node.reads.query_connections import (
    Handler,
    QuestionConnection,
    QuestionDesk,
    StreamWire,
)
from graphtide.node.reads.threads import MAX_DESCRIPTOR, Ending, OwnedIds, ReadThreads
from graphtide.protocol import reads
from graphtide.protocol.partition import Partitioner
from graphtide.protocol.queries import ASKS, QueryOutcome, QueryReply, QueryRequest, Topic
from graphtide.protocol.reads import GREETING, MAX_IDS, MAX_SILENCE_S
from graphtide.system.tls import is_encrypted

TURN_INTERVAL_S = 0.003
LONGEST_TURN_INTERVAL_S = 0.01
TURNS_IN_A_PAUSE = 4.5
PAUSES_BETWEEN_STATUSES = 4

_UNREAD_BYTES = 1 << 18
_LOADING = QueryReply.failure(QueryOutcome.LATER, "it is still loading")._replace(mark=reads.STALE)
_REASONS = {
    Ending.TOO_MANY_IDS: f"a read has more ids than the limit of {MAX_IDS}",
    Ending.FOREIGN_ID: "an id is negative, or belongs to another partition",
}

logger = logging.getLogger(__name__)


class _Connection:
    """A caller's socket, and its TLS session if the cluster has TLS."""

    def __init__(self, caller: Caller, tls_context: int) -> None:
        caller.socket.setblocking(False)
        self.caller, self.descriptor = caller, caller.socket.fileno()
        self.is_remote = is_remote(caller.socket.getsockname(), (caller.host,))
        self.session = openssl.Session(caller.socket, tls_context) if tls_context else None
        self.stream = self.session or caller.socket
        self.reads = 0  # up to the last beat

    def refuse(self, reason: str) -> None:
        """Say why, if the caller is there to hear it."""
        with contextlib.suppress(OSError):
            self.stream.sendmsg([memoryview(reads.encode_refusal(reason))])
            # Closing with bytes unread would reset the connection, and might lose the reason.
            self.caller.socket.recv(_UNREAD_BYTES, socket.MSG_DONTWAIT)

    def close(self) -> None:
        if self.session is not None:
            self.session.free()
        self.caller.socket.close()
        self.caller.release()


class ReadServer:
    """Serves one assignment: a partition of a replica of so many workers. Make it on its loop.

    `published` gives the position that reads see, if any. Their rows come from whatever source
    `threads` is given.
    """

    def __init__(
        self,
        published: Callable[[], int | None],
        token: str,
        assignment: tuple[int, int],
        workers: int,
        partitioner: Partitioner,
        width: int,
        cores: int = 1,
    ) -> None:
        self.pause_ms = 0
        self._published = published
        self._digest = reads.token_digest(token, partitioner)
        self._tls_context = openssl.server_context(token) if is_encrypted(token) else 0
        self._replica, self._partition = assignment
        self._costs = worker_costs(cores)
        self._loop = asyncio.get_running_loop()
        self._listener: Listener | None = None
        self._next_beat: asyncio.TimerHandle | None = None
        self._is_closed = False
        self._clients: dict[int, _Connection] = {}  # by descriptor
        self._pause_s = self._announced_s = 0.0
        self._refusals = self._assumed_ids = self._stale_assumed_ids = 0
        self._row_bytes = 4 * width
        self.desk = QuestionDesk()
        self.on_question: Handler = lambda _, reply: reply(_LOADING)
        self.on_publication: Callable[[], None] = lambda: None
        self.is_lagging: Callable[[], bool] = lambda: False  # for want of the core that reads take
        self.threads = ReadThreads(
            OwnedIds(partitioner.multipliers, workers, self._partition),
            width,
            cores,
            openssl.functions() if self._tls_context else openssl.OpenSslFunctions(),
            on_end=lambda *ended: self._loop.call_soon_threadsafe(self._end, *ended),
            on_failure=lambda error: self._loop.call_soon_threadsafe(_crash, error),
        )

    @property
    def counters(self) -> ReadCounters:
        counters = replace(self.threads.counters, refusals=self._refusals)
        counters.ids += self._assumed_ids
        counters.stale_ids += self._stale_assumed_ids
        return counters

    async def start(self, host: str, port: int = 0) -> int:
        """Listen, and return the port."""
        self._listener = Listener.at("reads", host, port)
        self._listener.start(self._attend)
        self._beat()
        return int(self._listener.address[1])

    def close(self) -> None:
        """Stop listening, and hang up on everyone."""
        if self._is_closed:
            return
        self._is_closed = True
        if self._listener is not None:
            self._listener.close()
        if self._next_beat is not None:
            self._next_beat.cancel()
        self.threads.close()
        self.desk.close()
        while self._clients:
            self._clients.popitem()[1].close()

    def notify_published(self) -> None:
        """Say, from any thread, that a new position has been published."""
        self._loop.call_soon_threadsafe(self._announce_publication)

    async def _attend(self, caller: Caller) -> None:
        connection, asks = _Connection(caller, self._tls_context), False
        try:
            greeting = await receive_exactly(connection.stream, GREETING.size)
            if objection := self._objection(greeting, connection):
                self._refuse(connection, objection)
            elif asks := GREETING.unpack(greeting)[2] >= ASKS:
                asker = QuestionConnection(
                    self.desk, self._take_question, connection.close, greeting
                )
                asker.begin(StreamWire(connection.stream, asker))
            else:
                session = connection.session.address if connection.session else 0
                self.threads.add(connection.descriptor, session, greeting)
                self._clients[connection.descriptor] = connection
        except OSError as error:
            logger.debug("no greeting from %s: %r", caller.host, error)
        finally:
            if not asks and connection.descriptor not in self._clients:
                connection.close()

    def _take_question(self, question: QueryRequest, reply: Callable[[QueryReply], None]) -> None:
        def count_and_reply(answer: QueryReply) -> None:
            if answer.outcome == QueryOutcome.DONE:
                self._assumed_ids += (ids := len(answer.body) // self._row_bytes)
                self._stale_assumed_ids += ids if answer.mark else 0
            reply(answer)

        self.on_question(question, count_and_reply if question.topic == Topic.ASSUMING else reply)

    def _objection(self, greeting: bytes, connection: _Connection) -> str | None:
        if objection := reads.objection_to(greeting, self._digest):
            return objection
        _, _, replica, partition = GREETING.unpack(greeting)
        if (replica & ~ASKS, partition) != (self._replica, self._partition):
            return f"this is partition {self._partition} of replica {self._replica}"
        has_room = connection.descriptor < MAX_DESCRIPTOR and not self._is_closed
        return None if has_room and connection.caller.admit() else "it has too many clients"

    def _end(self, descriptor: int, ending: Ending) -> None:
        if connection := self._clients.pop(descriptor, None):
            is_between_answers = self.threads.remove(descriptor)
            if ending in _REASONS and is_between_answers:
                self._refuse(connection, _REASONS[ending])
            connection.close()

    def _refuse(self, connection: _Connection, reason: str) -> None:
        self._refusals += 1
        log_refusal(self._refusals, reason)
        connection.refuse(reason)

    def _beat(self) -> None:
        self._next_beat = self._loop.call_later(BEAT_S, self._beat)
        rates = []
        for descriptor, client in self._clients.items():
            before, client.reads = client.reads, self.threads.count_reads(descriptor)
            rates.append((client.is_remote, (client.reads - before) / BEAT_S))
        self._pause_s = next_pause_s(self._pause_s, rates, self._costs)
        self.pause_ms = pause_to_ask_ms(self._pause_s, is_lagging=self.is_lagging())
        paused_s = min(self.pause_ms / 1000 / TURNS_IN_A_PAUSE, LONGEST_TURN_INTERVAL_S)
        self.threads.set_pace(self.pause_ms, max(TURN_INTERVAL_S, paused_s))
        self._announce(math.inf)

    def _announce_publication(self) -> None:
        if (position := self._published()) is not None:
            self._announce(position)
            self.on_publication()

    def _announce(self, position: float) -> None:
        """Answer the watches for up to this position, unless others were answered too lately."""
        gap_s = min(PAUSES_BETWEEN_STATUSES * self.pause_ms / 1000, MAX_SILENCE_S - BEAT_S)
        if self._loop.time() - self._announced_s < gap_s:
            return
        descriptors = list(self._clients)
        if due := self.threads.watchers(descriptors, position):
            self._announced_s = self._loop.time()
            for descriptor in self.threads.watchers(descriptors, math.inf) if gap_s else due:
                self.threads.send_status(descriptor)


def _crash(error: Exception) -> None:
    """On the loop, where a failed callback ends the process at once."""
    raise error
