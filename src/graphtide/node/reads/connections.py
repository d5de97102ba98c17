"""The read protocol on an event loop, as a relay serves it: connections, greetings and the pause.

The listener bounds the number of connections. Memory is bounded for each: a connection is not
read from while it has requests waiting, nor served while its answers are piling up unsent.
Whatever a client gets wrong ends its own connection and nothing else.
"""

import asyncio
import logging
import time
from abc import ABC, abstractmethod
from typing import Any, NamedTuple, cast

from graphtide.metadata.worker_totals import Port
from graphtide.node.listener import Caller, Listener
from graphtide.node.reads.pausing import Costs, next_pause_s, pause_to_ask_ms
from graphtide.node.reads.query_connections import Handler, QuestionConnection, QuestionDesk
from graphtide.protocol import reads
from graphtide.protocol.queries import ASKS
from graphtide.protocol.reads import GREETING, ID_BYTES, MAX_IDS, REQUEST, Answer
from graphtide.system.tls import server_context

BEAT_S = 0.2
MAX_UNSERVED_BYTES = 2 * MAX_IDS * ID_BYTES
MAX_UNSENT_BYTES = 256 * 1024

logger = logging.getLogger(__name__)


class PendingRead(NamedTuple):
    """A read, or with no ids, a watch."""

    ids: bytearray
    number: int  # the ticket, or the position watched for
    eager: bool
    deadline: float  # by `time.monotonic`
    checksum: int


def is_remote(here: Any, there: Any) -> bool:
    """Whether a connection between these addresses, as sockets give them, is between machines."""
    return not (here and there and here[0] == there[0])


def log_refusal(number: int, reason: str) -> None:
    """Ever more rarely, to spare the disk."""
    if number.bit_count() == 1:
        logger.warning("refused connection number %d: %s", number, reason)


class Server(ABC):
    """Make it on the loop that is to run it."""

    def __init__(self, token: str, costs: Costs, port: Port) -> None:
        self.pause_ms = 0
        self._port = port
        self._digest = reads.token_digest(token)  # that a greeting must hold
        self._tls = server_context(token)
        self._costs = costs
        self._loop = asyncio.get_running_loop()
        self._listener: Listener | None = None
        self._next_beat: asyncio.TimerHandle | None = None
        self._desk = QuestionDesk()
        self._pause_s = 0.0
        self._refusals = 0
        self._clients: set[ReadConnection] = set()
        self._strangers: set[ReadConnection] = set()  # they have yet to greet
        self._recent_reads: dict[ReadConnection, int] = {}  # since the last beat
        self._unsent: dict[ReadConnection, list[bytes]] = {}

    async def start(self, host: str, port: int = 0) -> int:
        """Listen, and return the port."""
        self._listener = Listener.at(self._port, host, port)
        self._listener.start(lambda caller: caller.attach(ReadConnection(self, caller), self._tls))
        self._beat()
        return int(self._listener.address[1])

    def close(self) -> None:
        """Stop listening, and hang up on everyone."""
        if self._listener is not None:
            self._listener.close()
        if self._next_beat is not None:
            self._next_beat.cancel()
        for connection in [*self._strangers, *self._clients]:
            self._hang_up(connection)
        self._desk.close()

    @abstractmethod
    def _objection(self, replica: int, partition: int) -> str | None:
        """Why a greeting that names this assignment is to be refused, if it is."""

    @abstractmethod
    def _welcome(self, connection: "ReadConnection", replica: int) -> None:
        """Send a new client a status."""

    @abstractmethod
    def _serve(self, connection: "ReadConnection") -> None:
        """A client may have a request that can be taken."""

    @abstractmethod
    def _handler(self, replica: int) -> Handler:
        """For the questions of a new client."""

    def _beat(self) -> None:
        self._next_beat = self._loop.call_later(BEAT_S, self._beat)
        rates = [(each.is_remote, count / BEAT_S) for each, count in self._recent_reads.items()]
        self._recent_reads.clear()
        self._pause_s = next_pause_s(self._pause_s, rates, self._costs)
        self.pause_ms = pause_to_ask_ms(self._pause_s)

    def _next_request(self, connection: "ReadConnection") -> PendingRead | None:
        """Take the connection's next whole request, unless its answers are piling up."""
        if connection.congested or len(connection.unserved) < REQUEST.size:
            return None
        count, eager, number, deadline = REQUEST.unpack_from(connection.unserved)
        if count > MAX_IDS:
            self._refuse(connection, f"a read has {count} ids, and the limit is {MAX_IDS}")
            return None
        size = REQUEST.size + count * ID_BYTES
        if len(connection.unserved) < size:
            return None
        if count:
            self._recent_reads[connection] = self._recent_reads.get(connection, 0) + 1
        frame = connection.take(size)
        checksum = reads.read_checksum(frame, connection.greeting_checksum)
        return PendingRead(frame[REQUEST.size :], number, eager, deadline, checksum)

    def _answer(
        self,
        connection: "ReadConnection",
        kind: Answer,
        number: int,
        flags: int,
        body: bytes,
        seed: int,
    ) -> None:
        now_s = time.monotonic()
        header = reads.encode_answer_header(kind, flags, self.pause_ms, number, now_s, body, seed)
        if not self._unsent:
            self._loop.call_soon(self._flush)
        self._unsent.setdefault(connection, []).extend((header, body))

    def _flush(self) -> None:
        """One system call for each client, however many answers this turn of the loop has."""
        unsent, self._unsent = self._unsent, {}
        for connection, parts in unsent.items():
            connection.send(b"".join(parts))

    def _opened(self, connection: "ReadConnection") -> None:
        self._strangers.add(connection)

    def _forget(self, connection: "ReadConnection") -> None:
        self._clients.discard(connection)
        self._strangers.discard(connection)

    def _hang_up(self, connection: "ReadConnection") -> None:
        self._forget(connection)
        connection.transport.abort()

    def _refuse(self, connection: "ReadConnection", reason: str) -> None:
        self._refusals += 1
        log_refusal(self._refusals, reason)
        connection.send(b"".join([*self._unsent.pop(connection, ()), reads.encode_refusal(reason)]))
        self._forget(connection)
        connection.finish()

    def _attend(self, connection: "ReadConnection") -> None:
        """Look at a connection again, since it has sent more or can take more."""
        if connection in self._strangers and len(connection.unserved) >= GREETING.size:
            self._greet(connection)
        if connection in self._clients and connection.unserved:
            self._serve(connection)

    def _greet(self, connection: "ReadConnection") -> None:
        greeting = bytes(connection.take(GREETING.size))
        connection.greeting_checksum = reads.read_checksum(greeting)
        _, _, replica, partition = GREETING.unpack(greeting)
        asks, replica = replica & ASKS, replica & ~ASKS
        objection = reads.objection_to(greeting, self._digest)
        if objection := objection or self._objection(replica, partition):
            self._refuse(connection, objection)
        elif not connection.caller.admit():
            self._refuse(connection, "it has too many clients")
        elif asks:
            self._strangers.remove(connection)
            asker = QuestionConnection(
                self._desk, self._handler(replica), connection.caller.release, greeting
            )
            connection.transport.set_protocol(asker)
            asker.begin(connection.transport)
        else:
            self._strangers.remove(connection)
            self._clients.add(connection)
            self._welcome(connection, replica)


class ReadConnection(asyncio.Protocol):
    """One socket, and its flow control in both directions."""

    transport: asyncio.Transport

    def __init__(self, server: Server, caller: Caller) -> None:
        self.caller = caller
        self.unserved = bytearray()
        self.greeting_checksum = 0
        self.congested = False
        self.is_remote = False
        self._server = server
        self._reading = True

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.set_write_buffer_limits(MAX_UNSENT_BYTES)
        self.is_remote = is_remote(*map(transport.get_extra_info, ("sockname", "peername")))
        self._server._opened(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self.caller.release()
        self._server._forget(self)

    def data_received(self, data: bytes) -> None:
        self.unserved += data
        if len(self.unserved) > MAX_UNSERVED_BYTES:
            self._reading = False
            self.transport.pause_reading()
        self._server._attend(self)

    def pause_writing(self) -> None:
        self.congested = True

    def resume_writing(self) -> None:
        self.congested = False
        self._server._attend(self)

    def take(self, size: int) -> bytearray:
        """Remove and return the first `size` bytes received."""
        taken = self.unserved[:size]
        del self.unserved[:size]
        if not self._reading and len(self.unserved) <= MAX_UNSERVED_BYTES:
            self._reading = True
            self.transport.resume_reading()
        return taken

    def send(self, frame: bytes) -> None:
        """Send a frame, unless the client is gone."""
        if not self.transport.is_closing():
            self.transport.write(frame)

    def finish(self) -> None:
        """Close after what was sent, but do not wait for a client that is not reading."""
        if self.transport.get_write_buffer_size():
            self.transport.abort()
        else:
            self.transport.close()
