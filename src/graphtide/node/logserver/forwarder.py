"""What answers at one of a log node's ports, in place of its server.

Until a caller has logged in it is one of a listener's strangers, whatever it has sent. From then on
only its two ends hang up. The login is inside any TLS, so a forwarder decrypts, and encrypts again
for the server. Only the login is read in Python: all later bytes go through a `Splicer`.
"""

import asyncio
import contextlib
import logging
import socket

from graphtide.log.server import ForwardedPort
from graphtide.node.exchange.secure_socket import (
    Connection,
    SecureSocket,
    receive_some,
    secured,
    send_short,
)
from graphtide.node.listener import Caller
from graphtide.node.logserver.splicing import Splicer
from graphtide.node.reads import openssl
from graphtide.system.connecting import open_socket

_PIECE_BYTES = 4096  # of a login
_CONNECTING_S = 32.0  # the server may be accepting thousands of others

logger = logging.getLogger(__name__)


class Forwarder:
    """To be made and used on one event loop."""

    def __init__(self, port: ForwardedPort) -> None:
        self._port, self._places = port, port.max_joined
        self._accepting = self._dialling = 0
        if port.identity:
            self._accepting = openssl.server_context(port.authority, port.identity)
            self._dialling = openssl.client_context(port.authority, port.identity)
        self._splicer = Splicer(has_tls=bool(port.identity))

    async def attend(self, caller: Caller) -> None:
        """Serve one connection to its end. Nothing that a caller sends is logged."""
        caller.socket.setblocking(False)
        connection = secured(caller.socket, self._accepting, is_client=False)
        try:
            received = await self._receive_login(connection)
            if refusal := self._port.refusal(received):
                await send_short(connection, refusal)
                return
            caller.release()
            if self._places:  # or else an admin stays with the proxy
                await self._join(connection, received)
        except OSError as error:
            logger.debug("a connection has ended: %s", type(error).__name__)
        finally:
            caller.release()
            connection.close()

    async def _receive_login(self, connection: Connection) -> bytes:
        if isinstance(connection, SecureSocket):
            connection.session.set_trusted(False)
        received = b""
        while not self._port.has_login(received):
            received += await receive_some(connection, _PIECE_BYTES)
        if isinstance(connection, SecureSocket):
            connection.session.set_trusted(True)
        return received

    async def _join(self, connection: Connection, received: bytes) -> None:
        self._places -= 1
        try:
            async with asyncio.timeout(_CONNECTING_S):
                plain = await open_socket(self._port.server)
            with contextlib.closing(secured(plain, self._dialling, is_client=True)) as server:
                server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                await self._splicer.splice(connection, server, received)
        finally:
            self._places += 1
