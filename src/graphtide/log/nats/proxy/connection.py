"""A caller's connection to a proxy, as lines and bodies."""

import asyncio
import contextlib
import logging
import ssl
from collections.abc import Awaitable, Callable
from typing import Protocol, Self

from graphtide.log.nats.client.link import Endpoint
from graphtide.log.nats.proxy import wire
from graphtide.protocol.errors import Unauthorized

_LAST_WORDS_S = 0.1
_PIECE_BYTES = 1 << 20

logger = logging.getLogger(__name__)


class AcceptedConnection(Protocol):
    """A connection that a listener has accepted, and counts until it is released."""

    host: str

    def release(self) -> None: ...
    async def attach(self, protocol: asyncio.Protocol, tls: ssl.SSLContext | None) -> None: ...


class _CountingReader(asyncio.StreamReader):
    arrived_bytes = 0

    def feed_data(self, data: bytes) -> None:  # type: ignore[override]
        self.arrived_bytes += len(data)
        super().feed_data(data)

    def discard(self) -> None:
        """Or what is unread would stay until the next collection of cycles."""
        self._buffer = bytearray()


class ProxyConnection:
    """Reading raises `Violation`, `EOFError` or `OSError`."""

    def __init__(self, reader: _CountingReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self._read_bytes = self._finished_bytes = 0

    @classmethod
    async def accept(cls, caller: AcceptedConnection, tls: ssl.SSLContext | None) -> Self | None:
        """None if the handshake fails."""
        reader, writers = _CountingReader(), list[asyncio.StreamWriter]()
        protocol = asyncio.StreamReaderProtocol(reader, lambda _, writer: writers.append(writer))
        await caller.attach(protocol, tls)
        return cls(reader, writers[0]) if writers else None

    @property
    def held_bytes(self) -> int:
        """All that has arrived since the present command began, and all that is yet to leave."""
        transport = self._writer.transport
        unsent_bytes = 0 if transport.is_closing() else transport.get_write_buffer_size()
        return self._reader.arrived_bytes - self._finished_bytes + unsent_bytes

    async def read_line(self) -> bytes:
        """The next command's, with its end."""
        self._finished_bytes = self._read_bytes
        with contextlib.suppress(asyncio.LimitOverrunError):
            if len(line := await self._reader.readuntil(wire.END)) <= wire.MAX_LINE_BYTES:
                self._read_bytes += len(line)
                return line
        raise wire.Violation("Maximum Control Line Exceeded")

    async def read_body(self, command: wire.Publish) -> bytes:
        """Without its headers."""
        content = await self._reader.readexactly(command.size_bytes)
        if await self._reader.readexactly(len(wire.END)) != wire.END:
            raise wire.Violation("Unknown Protocol Operation")
        self._read_bytes += command.size_bytes + len(wire.END)
        return content[command.header_bytes :]

    def send(self, *parts: bytes) -> None:
        """Unless the caller has gone."""
        _send(self._writer, *parts)

    async def splice(self, first: bytes, server: Endpoint, patience_s: float) -> None:
        """Connect to a server, send it `first`, and then copy both ways until either ends."""
        host, port, context = server
        async with asyncio.timeout(patience_s):
            reader, writer = await asyncio.open_connection(host, port, ssl=context)
        try:
            _send(writer, first)
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(_copy(self._reader, writer))
                tasks.create_task(_copy(reader, self._writer))
        finally:
            _hang_up(writer)

    def close(self) -> None:
        self._reader.discard()
        _hang_up(self._writer)


async def attend(
    caller: AcceptedConnection,
    tls: ssl.SSLContext | None,
    converse: Callable[[AcceptedConnection, ProxyConnection], Awaitable[None]],
) -> None:
    """Serve one connection to its end. Nothing that a caller sends is logged."""
    if (connection := await ProxyConnection.accept(caller, tls)) is None:
        return
    try:
        await converse(caller, connection)
    except* wire.Violation as violations:
        connection.send(wire.error(str(violations.exceptions[0])))
    except* (EOFError, OSError, Unauthorized) as errors:
        logger.debug("a connection has ended: %s", type(errors.exceptions[0]).__name__)
    finally:
        caller.release()
        connection.close()


def _send(writer: asyncio.StreamWriter, *parts: bytes) -> None:
    if not writer.is_closing():
        writer.writelines(parts)


async def _copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    while piece := await reader.read(_PIECE_BYTES):
        _send(writer, piece)
        await writer.drain()
    raise EOFError


def _hang_up(writer: asyncio.StreamWriter) -> None:
    """Closing alone would wait for ever for a peer that does not read."""
    writer.close()
    asyncio.get_running_loop().call_later(_LAST_WORDS_S, writer.transport.abort)
