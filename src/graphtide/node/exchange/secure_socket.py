"""TLS on a socket that never blocks, made to behave like the plain ones of the exchange."""

import asyncio
import contextlib
import os
import socket
import struct
import weakref
from collections.abc import Callable
from functools import partial
from typing import Protocol, TypeVar

from graphtide.node.reads.openssl import Session

T = TypeVar("T")

_CREDENTIALS = struct.Struct("iII")
_UNMAPPED_USER = 65534  # nobody, which is also how every user of another user namespace appears


class SecureSocket:
    """Its methods are for the handshake. After that a kernel uses `session`.

    What has arrived may stay behind in OpenSSL, where `poll` cannot see it.
    """

    def __init__(self, connection: socket.socket, session: Session) -> None:
        self._connection, self.session = connection, session
        self._free = weakref.finalize(self, session.free)  # which runs only once
        self._free.atexit = False  # a kernel may still be using it then
        self.family = connection.family
        self.fileno = connection.fileno
        self.shutdown = connection.shutdown
        self.getsockopt = connection.getsockopt
        self.setsockopt = connection.setsockopt
        self.setblocking = connection.setblocking
        self.sendmsg = session.sendmsg
        self.recv_into = session.recv_into

    def close(self) -> None:
        self._free()
        self._connection.close()


Connection = socket.socket | SecureSocket


class Receiving(Protocol):
    """Anything that is read like a socket that never blocks."""

    def fileno(self) -> int: ...
    def recv_into(self, buffer: memoryview, /) -> int: ...


def secured(connection: socket.socket, context: int, *, is_client: bool) -> Connection:
    """Take over a connection, whose first use shakes hands. A Unix socket needs no TLS.

    `context` is one of `graphtide.node.reads.openssl`'s, or 0 in a cluster without TLS.
    """
    if not context or connection.family == socket.AF_UNIX:
        return connection
    return SecureSocket(connection, Session(connection, context, is_client=is_client))


def session_of(connection: Connection) -> int:
    """Its address, for a kernel, or 0 without TLS."""
    return connection.session.address if isinstance(connection, SecureSocket) else 0


def channel_binding(connection: Connection, *, is_client: bool) -> bytes:
    """What both ends of a connection agree on, and the ends of two joined by a third do not.

    Plain TCP has nothing of the kind, since its addresses may be translated on the way.
    """
    if isinstance(connection, SecureSocket):
        return connection.session.channel_binding()
    if connection.family == socket.AF_UNIX:
        return os.fsencode(connection.getsockname() if is_client else connection.getpeername())
    return b""


def is_own_user(connection: socket.socket) -> bool:
    """Whether the other end of a Unix socket runs as this process's user, by the kernel's word."""
    credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    _pid, user, _group = _CREDENTIALS.unpack(credentials)
    return bool(user == os.geteuid() != _UNMAPPED_USER)


async def send_short(connection: Connection, message: bytes) -> None:
    """Send a message that is sure to fit the socket's buffer."""
    await _when_heard(connection, partial(connection.sendmsg, [memoryview(message)]))


async def receive_exactly(connection: Receiving, size_bytes: int) -> bytes:
    message = b""
    while len(message) < size_bytes:
        message += await receive_some(connection, size_bytes - len(message))
    return message


async def receive_some(connection: Receiving, most_bytes: int) -> bytes:
    room = memoryview(bytearray(most_bytes))
    if not (count := await _when_heard(connection, partial(connection.recv_into, room))):
        raise ConnectionError("closed during the handshake")
    return bytes(room[:count])


async def _when_heard(connection: Receiving, attempt: Callable[[], T]) -> T:
    """Try again whenever the peer has sent something, which is all that a handshake waits for."""
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection.fileno(), readable.set)
    try:
        while True:
            readable.clear()
            with contextlib.suppress(BlockingIOError):
                return attempt()
            await readable.wait()
    finally:
        loop.remove_reader(connection.fileno())
