"""One TCP connection to one NATS server, speaking the client protocol.

A link never reconnects and never blocks. What it cannot send within `MAX_UNSENT_BYTES` ends it,
so a paused server cannot exhaust a client's memory. Handlers run on the event loop, in order.
`journal/nats-client.md` says why this is not `nats-py`.
"""

import asyncio
import itertools
import math
import re
import secrets
import socket
import ssl
from collections import deque
from collections.abc import Callable
from typing import NamedTuple, cast

import msgspec

from graphtide.protocol.errors import Unauthorized
from graphtide.system.connecting import open_tcp
from graphtide.system.forks import hide_from_children

MAX_PAYLOAD_BYTES = 8 << 20  # of a message, as servers and proxies are told
MAX_UNSENT_BYTES = 64 << 20
HANDSHAKE_S = 2.0
LONGEST_HANDSHAKE_S = 32.0  # behind thousands of other callers, of whom a proxy takes 400 a second
CLUSTER_NAME = "graphtide"  # that the servers of all log nodes have

_END = b"\r\n"
_HEADER_START = b"NATS/1.0"
# Sizes have at most eight digits, so whatever answers at a server's address cannot fill the memory.
_DELIVERY = re.compile(rb"(H)?MSG ([^ ]+) (\d{1,18}) +(?:([^ ]+) +)?(?(1)(\d{1,8}) )(\d{1,8})")
_MAX_LINE_BYTES = 1 << 16
_SERVER_NAME = re.compile(rb'"server_name":"([^"]+)"')
_CLUSTER = re.compile(rb'"cluster":"([^"]+)"')
_MAX_PAYLOAD = re.compile(rb'"max_payload": ?(\d{1,18})')
_PROXY_PORTS = re.compile(rb'"proxy_port":(\d{1,5}),"server_port":(\d{1,5})')
_STATUS = re.compile(rb"NATS/1\.0 (\d{3})")


class Message(NamedTuple):
    """What a server delivers."""

    subject: str
    reply: str  # empty if no answer is wanted
    headers: bytes  # unparsed: most are never looked at
    body: bytes

    @property
    def status(self) -> int:
        """The code of a notice from the server itself, such as 404. Zero for all else."""
        found = _STATUS.match(self.headers)
        return int(found[1]) if found else 0

    def header(self, name: str) -> str:
        """The last value of a header, which is the server's if it set one. Empty if absent."""
        _, found, rest = self.headers.rpartition(f"\r\n{name}: ".encode())
        return rest.partition(_END)[0].decode(errors="replace") if found else ""


Handler = Callable[[Message], None]


class Endpoint(NamedTuple):
    """Where a server or a proxy listens."""

    host: str
    port: int
    context: ssl.SSLContext | None


class Link(asyncio.Protocol):
    """`ready` tells whether the server accepted us, and `closed` when the link has ended."""

    def __init__(
        self, user: str, password: str, on_error: Callable[["Link", str], None] = lambda *_: None
    ) -> None:
        """`on_error` is given the server's words for each thing that it refuses."""
        self._on_error = on_error
        self._loop = asyncio.get_running_loop()
        self.ready: asyncio.Future[bool] = self._loop.create_future()
        self.closed = asyncio.Event()
        self.unauthorized = False
        self.server_name = b""
        self.is_foreign = False  # the server is no log node's
        self.proxy_port = 0  # if a proxy has answered, the port that it listens on
        self.server_port = 0  # and that of the server behind it
        self.error = ""  # why the server is hanging up, if it has said
        self.round_trip_s = 0.0  # of the last ping that was answered
        self._max_payload_bytes = math.inf
        self._login = {"user": user, "pass": password}
        self._transport: asyncio.Transport | None = None
        self._handlers: dict[int, Handler] = {}
        self._subscription_ids = itertools.count(1)
        self._pong_callbacks: deque[tuple[Callable[[], None], float]] = deque()
        self._unsent: list[bytes] = []
        self._chunks: list[bytes] = []
        self._missing_bytes = 0  # of the message that `_chunks` begins

    async def open(self, endpoint: Endpoint, patience_s: float = HANDSHAKE_S) -> None:
        """Connect and log in. Raises `Unauthorized`, or `OSError`, which timeouts are too.

        Only a machine that has taken the connection is given `patience_s`, so that one which was
        cut off is found soon after it returns.
        """
        host, port, context = endpoint
        async with asyncio.timeout(HANDSHAKE_S):
            plain = await open_tcp(
                asyncio.Protocol if context else lambda: self, (host, port), None
            )
        try:
            if context:
                hide_from_children(plain)
                async with asyncio.timeout(patience_s):
                    secure = await self._loop.start_tls(plain, self, context, server_hostname=host)
                if secure is None or plain.is_closing():
                    raise ConnectionError(self.error)
                self.connection_made(secure)
            async with asyncio.timeout(patience_s):
                if not await self.ready:
                    raise (Unauthorized if self.unauthorized else ConnectionError)(self.error)
        except BaseException:
            plain.abort()
            raise

    def publish(
        self, subject: str, body: bytes, reply: str = "", headers: dict[str, str] | None = None
    ) -> None:
        """Send a message, if the link is still open.

        One that is too large is refused here. The server would hang up on every other request
        too, and its reason is often lost in the reset.
        """
        lines = (
            "".join(f"{name}: {value}\r\n" for name, value in headers.items()) if headers else ""
        )
        block = _HEADER_START + _END + lines.encode() + _END if lines else b""
        if (size := len(block) + len(body)) > self._max_payload_bytes:
            limit = f"{size:,} bytes, and its max_payload is {self._max_payload_bytes:,}"
            self._on_error(self, f'Maximum Payload Violation for Publish to "{subject}": {limit}')
        elif block:
            start = f"HPUB {subject} {reply} {len(block)} {size}\r\n"
            self._send(start.encode() + block, body, _END)
        else:
            self._send(f"PUB {subject} {reply} {len(body)}\r\n".encode(), body, _END)

    def subscribe(self, subject: str, handler: Handler, is_apart: bool = False) -> int:
        """Call `handler` for each message on `subject`. Returns what `unsubscribe` takes.

        A server counts a subject's subscribers, and may count one twice as it leaves. It then tells
        the other servers that nobody is left. One that `is_apart` has a queue group, and so a
        count, of its own.
        """
        subscription = next(self._subscription_ids)
        self._handlers[subscription] = handler
        group = f" {secrets.token_hex(6)}" if is_apart else ""
        self._send(f"SUB {subject}{group} {subscription}\r\n".encode())
        return subscription

    def unsubscribe(self, subscription: int) -> None:
        """End a subscription at once."""
        del self._handlers[subscription]
        self._send(f"UNSUB {subscription}\r\n".encode())

    def ping(self, on_pong: Callable[[], None]) -> None:
        """Call `on_pong` once the server has dealt with all that was sent before."""
        self._pong_callbacks.append((on_pong, self._loop.time()))
        self._send(b"PING\r\n")

    @property
    def socket(self) -> socket.socket | None:
        """While the link is open, for reading its options."""
        transport = self._open_transport()
        return transport.get_extra_info("socket") if transport else None

    @property
    def unsent_bytes(self) -> int:
        transport = self._open_transport()
        return transport.get_write_buffer_size() if transport else 0

    def abort(self) -> None:
        """End the link, and drop what is unsent."""
        if self._transport:
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        hide_from_children(transport)
        options = {**self._login, "verbose": False, "headers": True, "no_responders": True}
        self._send(b"CONNECT ", msgspec.json.encode(options), _END)
        self.ping(lambda: self._settle(accepted=True))
        self._flush()  # now: if connecting is cancelled, uvloop closes the transport unannounced

    def connection_lost(self, exc: Exception | None) -> None:
        self._settle(accepted=False)
        self.closed.set()

    def data_received(self, data: bytes) -> None:
        self._chunks.append(data)
        self._missing_bytes -= len(data)
        if self._missing_bytes <= 0:  # so that a large message is joined once, not at each chunk
            buffer = b"".join(self._chunks)
            rest = buffer[self._parse(buffer) :]
            self._chunks = [rest] if rest else []
            if self._missing_bytes <= 0 and len(rest) > _MAX_LINE_BYTES:
                self.abort()

    def _parse(self, buffer: bytes) -> int:
        """Act on each whole command in `buffer`, and return where the first partial one starts."""
        start = 0
        while (line_end := buffer.find(_END, start)) >= 0:
            line = buffer[start:line_end]
            end = line_end + len(_END)
            if delivery := _DELIVERY.fullmatch(line):
                _, subject, subscription, reply, header_size, size = delivery.groups(b"")
                body_start, body_end = end + int(header_size or 0), end + int(size)
                self._missing_bytes = body_end + len(_END) - len(buffer)
                if self._missing_bytes > 0:
                    break
                if handler := self._handlers.get(int(subscription)):
                    names = subject.decode(errors="replace"), reply.decode(errors="replace")
                    handler(Message(*names, buffer[end:body_start], buffer[body_start:body_end]))
                end = body_end + len(_END)
            else:
                self._obey(line)
            start = end
        return start

    def _obey(self, line: bytes) -> None:
        if line == b"PING":
            self._send(b"PONG\r\n")
        elif line == b"PONG" and self._pong_callbacks:
            on_pong, sent_s = self._pong_callbacks.popleft()
            self.round_trip_s = self._loop.time() - sent_s
            on_pong()
        elif line.startswith(b"-ERR "):  # after a fatal one the server hangs up by itself
            reason = line.removeprefix(b"-ERR ").strip(b"'").decode(errors="replace")
            self.unauthorized |= reason.startswith("Authorization")
            self.error = "" if reason.startswith("Permissions") else reason
            self._on_error(self, reason)
        elif line.startswith(b"INFO "):
            if named := _SERVER_NAME.search(line):
                self.server_name = named[1]
            if cluster := _CLUSTER.search(line):
                self.is_foreign = cluster[1] != CLUSTER_NAME.encode()
            if limit := _MAX_PAYLOAD.search(line):
                self._max_payload_bytes = int(limit[1])
            if ports := _PROXY_PORTS.search(line):
                self.proxy_port, self.server_port = int(ports[1]), int(ports[2])
        else:
            self.abort()

    def _settle(self, accepted: bool) -> None:
        if not self.ready.done():
            self.ready.set_result(accepted)

    def _send(self, *parts: bytes) -> None:
        if not self._unsent:
            self._loop.call_soon(self._flush)
        self._unsent += parts

    def _flush(self) -> None:
        """One system call for all that one turn of the loop has sent."""
        parts, self._unsent = self._unsent, []
        if parts and (transport := self._open_transport()):
            transport.writelines(parts)
            if self.unsent_bytes > MAX_UNSENT_BYTES:
                self.abort()

    def _open_transport(self) -> asyncio.Transport | None:
        return self._transport if self._transport and not self._transport.is_closing() else None
