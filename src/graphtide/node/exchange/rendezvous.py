"""How the workers of one epoch find each other: the exchange port and its handshake.

Each worker dials the peers with a lower index. Both ends send a random number, and then prove,
without sending the token, that they hold it and that they mean this epoch, these two workers and
this very connection. So a greeting can be neither replayed nor passed on. A connection that says
anything else, or nothing, is closed and has no other effect.

Before the proof, the caller sends padding and gets it back. So two workers whose link loses large
packets never meet, and both know whom they lack, instead of breaking one epoch after another.

A peer of the same user in the same network namespace is reached by a Unix socket named after its
address, which moves bytes for half the CPU time of TCP. Any other peer is reached by TCP, and by
TLS if the token says so.

Meeting never gives up: an absent peer is waited for until the caller cancels, which it does when
the epoch changes. So a dead or cut-off peer causes no further epochs.
"""

import asyncio
import hmac
import logging
import secrets
import socket
import struct
from collections.abc import Collection, Mapping
from contextlib import closing
from dataclasses import dataclass, field

from graphtide.node.exchange.secure_socket import (
    Connection,
    channel_binding,
    is_own_user,
    receive_exactly,
    secured,
    send_short,
)
from graphtide.node.listener import BACKLOG, Caller, Listener
from graphtide.node.reads import openssl
from graphtide.protocol.access import Address
from graphtide.protocol.formats import PEER_FORMAT
from graphtide.system.connecting import open_socket
from graphtide.system.tls import is_encrypted

logger = logging.getLogger(__name__)

GREETING_BYTES = 32
PADDING_BYTES = 9 << 10  # more than a jumbo frame, and less than a new connection may send at once
HANDSHAKE_TIMEOUT_S = 2.0
REDIAL_S = 0.05
EARLY_CALL_S = 1.2  # for which a caller is kept, in case its meeting is about to begin here


@dataclass
class _Meeting:
    """The connections gathered so far for one epoch."""

    epoch: int
    index: int
    peers: Collection[int]
    connections: dict[int, Connection] = field(default_factory=dict)
    complete: asyncio.Event = field(default_factory=asyncio.Event)

    def admit(self, peer: int, connection: Connection) -> None:
        if abandoned := self.connections.get(peer):  # the peer gave up on it and dialled again
            abandoned.close()
        self.connections[peer] = connection
        if len(self.connections) == len(self.peers):
            self.complete.set()


class Rendezvous:
    """Owns the exchange port for the life of the process."""

    def __init__(self, host: str, port: int, token: str) -> None:
        self._token = token.encode()
        self._as_client = openssl.client_context(token) if is_encrypted(token) else 0
        self._as_server = openssl.server_context(token) if is_encrypted(token) else 0
        self._meeting: _Meeting | None = None
        self._next_meeting = asyncio.Event()
        remote = Listener.at("exchange", host, port)
        self.port: int = remote.address[1]
        self._listeners = remote, *_listen_locally((host, self.port))

    @property
    def missing(self) -> list[int]:
        """The peers that the meeting under way still lacks."""
        meeting = self._meeting
        return sorted({*meeting.peers} - meeting.connections.keys()) if meeting else []

    async def listen(self) -> None:
        """Answer callers until cancelled."""
        try:
            for listener in self._listeners:
                listener.start(self._answer)
            await asyncio.Event().wait()
        finally:
            for listener in self._listeners:
                listener.close()

    async def meet(
        self, epoch: int, index: int, addresses: Mapping[int, Address]
    ) -> dict[int, Connection]:
        """A connection from worker `index` to each peer. Each must be asking for one in return."""
        meeting = self._meeting = _Meeting(epoch, index, addresses.keys())
        self._next_meeting.set()
        self._next_meeting = asyncio.Event()
        try:
            async with asyncio.TaskGroup() as calls:
                for peer, address in addresses.items():
                    if peer < index:
                        calls.create_task(self._dial(meeting, peer, address))
            if addresses:
                await meeting.complete.wait()
        except BaseException:
            for connection in meeting.connections.values():
                connection.close()
            raise
        finally:
            self._meeting = None
        return meeting.connections

    async def _dial(self, meeting: _Meeting, peer: int, address: Address) -> None:
        while True:
            try:
                meeting.admit(peer, await self._call(meeting, peer, address))
                return
            except OSError as error:
                logger.debug("worker %d is not there yet: %r", peer, error)
                await asyncio.sleep(REDIAL_S)

    async def _call(self, meeting: _Meeting, peer: int, address: Address) -> Connection:
        if (plain := _connect_locally(address)) is None:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                plain = await open_socket(address)
        connection: Connection = plain
        try:
            connection = secured(plain, self._as_client, is_client=True)
            nonce = secrets.token_bytes(GREETING_BYTES)
            challenge = nonce + await _ask(connection, nonce)
            await _ask(connection, bytes(PADDING_BYTES))
            challenge += channel_binding(connection, is_client=True)
            answer = await _ask(connection, self._greeting(meeting, meeting.index, peer, challenge))
            expected = self._greeting(meeting, peer, meeting.index, challenge)
            if not hmac.compare_digest(answer, expected):
                raise ConnectionError("something else listens at its address")
        except BaseException:
            connection.close()
            raise
        return connection

    async def _answer(self, caller: Caller) -> None:
        """A peer is released, not admitted: the meeting keeps one connection for each."""
        plain = caller.socket
        connection: Connection = plain
        try:
            plain.setblocking(False)
            if plain.family == socket.AF_UNIX and not is_own_user(plain):
                raise ConnectionError("another user")
            connection = secured(plain, self._as_server, is_client=False)
            nonce = secrets.token_bytes(GREETING_BYTES)
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                challenge = await receive_exactly(connection, GREETING_BYTES) + nonce
            challenge += channel_binding(connection, is_client=False)
            await _ask(connection, nonce, PADDING_BYTES)
            greeting = await _ask(connection, bytes(PADDING_BYTES), GREETING_BYTES)
            # Sixty peers that dialled again at once would take the core of a worker that restores.
            async with asyncio.timeout(EARLY_CALL_S):
                while not self._welcome(greeting, challenge, connection):
                    await self._next_meeting.wait()
        except OSError as error:
            logger.debug("turned a caller away: %r", error)
            connection.close()
        finally:
            caller.release()

    def _welcome(self, greeting: bytes, challenge: bytes, connection: Connection) -> bool:
        """Admit the caller, if it is a peer in the meeting under way."""
        if meeting := self._meeting:
            for peer in (peer for peer in meeting.peers if peer > meeting.index):
                expected = self._greeting(meeting, peer, meeting.index, challenge)
                if hmac.compare_digest(greeting, expected):
                    answer = self._greeting(meeting, meeting.index, peer, challenge)
                    connection.sendmsg([memoryview(answer)])
                    meeting.admit(peer, connection)
                    return True
        return False

    def _greeting(self, meeting: _Meeting, sender: int, receiver: int, challenge: bytes) -> bytes:
        # An epoch is a revision of the registry, so no two replicas ever share one.
        claim = struct.pack("<IQII", PEER_FORMAT, meeting.epoch, sender, receiver)
        return hmac.digest(self._token, claim + challenge, "sha256")


async def loses_large_packets(plain: socket.socket, token: str, timeout_s: float) -> bool:
    """Take over a connection to an exchange port, and begin a handshake.

    A process that does not answer even the short message is busy, which says nothing of the link.
    """
    context = openssl.client_context(token) if is_encrypted(token) else 0
    has_answered = False
    with closing(secured(plain, context, is_client=True)) as connection:
        try:
            await _ask(connection, bytes(GREETING_BYTES), timeout_s=timeout_s)
            has_answered = True
            await _ask(connection, bytes(PADDING_BYTES), timeout_s=timeout_s)
        except OSError as error:
            logger.debug("no echo: %r", error)
            return has_answered and isinstance(error, TimeoutError)
    return False


async def _ask(
    connection: Connection,
    message: bytes,
    answer_bytes: int | None = None,
    timeout_s: float = HANDSHAKE_TIMEOUT_S,
) -> bytes:
    """The answer is as long as the message, unless `answer_bytes` says otherwise."""
    async with asyncio.timeout(timeout_s):
        await send_short(connection, message)
        return await receive_exactly(connection, answer_bytes or len(message))


def _local_name(address: Address) -> str:
    """A name in Linux's abstract namespace, which needs no file and ends with the process."""
    return f"\0graphtide-exchange-{address[0][:64]}:{address[1]}"


def _listen_locally(address: Address) -> list[Listener]:
    """None if the name is taken, which any user can do. Peers then come by TCP."""
    listening = socket.socket(socket.AF_UNIX)
    try:
        listening.bind(_local_name(address))
    except OSError as error:
        logger.warning("peers on this machine will use TCP: %s", error)
        listening.close()
        return []
    listening.listen(BACKLOG)
    return [Listener("exchange", listening)]


def _connect_locally(address: Address) -> socket.socket | None:
    """A Unix socket connects at once or not at all. Any user may be listening under the name."""
    connection = socket.socket(socket.AF_UNIX)
    connection.setblocking(False)
    connection.bind("")  # the kernel chooses a name, to which the greetings are bound
    if connection.connect_ex(_local_name(address)) == 0 and is_own_user(connection):
        return connection
    connection.close()
    return None
