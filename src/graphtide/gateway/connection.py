"""One caller's connection: Uvicorn's protocol for llhttp, with the bounds that it lacks.

By itself it keeps headers of any size and any number of pipelined requests, which strangers can
send. So the parser is fed a little at a time, and no more while a request waits for its turn.
"""

import asyncio
import math
from collections import deque
from typing import Any

import httptools
import msgspec
import uvicorn
from uvicorn.protocols.http.flow_control import FlowControl
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol, RequestResponseCycle

from graphtide.gateway.arrivals import Arrivals, UnreadBytes
from graphtide.gateway.messages import JSON, Failure

MAX_HEAD_BYTES = 64 << 10  # and as many of trailers
MAX_HEADERS = 1000

_PIECE_BYTES = 2 << 10
_INTERIM = b"HTTP/1.1 100 "  # for which a caller waits before it sends its body
_BAD_REQUEST = (
    b"HTTP/1.1 400 Bad Request\r\n"
    b"content-type: %b\r\ncontent-length: %d\r\nconnection: close\r\n\r\n%b"
)


class _Flow(FlowControl):
    """Takes nothing more from the socket while some bytes have yet to be parsed."""

    unparsed = memoryview(b"")

    def __init__(self, transport: asyncio.Transport, unread: UnreadBytes) -> None:
        super().__init__(transport)
        self.unread = unread

    def pause_reading(self) -> None:
        self.unread.note_pause()
        super().pause_reading()

    def resume_reading(self) -> None:
        if self.read_paused and not self.unparsed:
            super().resume_reading()
            self.unread.note_watched()


class _Output:
    """An answer's transport. It sends head and body in one call, which wakes the caller once."""

    def __init__(self, transport: asyncio.Transport) -> None:
        self.is_closing = transport.is_closing
        self._transport = transport
        self._pieces: list[bytes] = []

    def write(self, piece: bytes) -> None:
        self._pieces.append(piece)
        if piece[: len(_INTERIM)] == _INTERIM:
            self.flush()

    def flush(self) -> None:
        pieces, self._pieces = self._pieces, []
        if pieces and not self.is_closing():
            self._transport.writelines(pieces)

    def close(self) -> None:
        self.flush()
        self._transport.close()


class HttpConnection(HttpToolsProtocol):
    """Each request's state is `state`, and `arrived_s`, before which it had not arrived.

    Its scope gets `has_arrived` once all of its body is here.
    """

    flow: _Flow

    def __init__(self, server: uvicorn.Server, arrivals: Arrivals, state: dict[str, Any]) -> None:
        super().__init__(server.config, server.server_state, state)
        self.unread_since_s = math.inf  # of the bytes that came before the loop watched it
        self.is_lost = asyncio.Event()
        self._arrivals = arrivals
        self._head_bytes = 0  # parsed since the last head ended, or the last piece of a body
        self._unanswered: deque[RequestResponseCycle] = deque()
        self._is_garbled = False
        self._plain_head = b""  # of a request for an upgrade, to be parsed in its place

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        unread = UnreadBytes(transport, self._arrivals, self.unread_since_s)
        self.flow, self._output = _Flow(transport, unread), _Output(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)  # which tells only the newest request
        for cycle in self._unanswered:
            cycle.disconnected = True
            cycle.message_event.set()
        self.is_lost.set()

    def data_received(self, data: bytes | memoryview) -> None:
        if self.flow.unparsed:  # TLS may have decrypted more before it was paused
            data = bytes(self.flow.unparsed) + data
        else:
            self.app_state["arrived_s"] = self.flow.unread.earliest_s
        if not self.flow.read_paused:
            self.flow.unread.note_watched(len(data))
        self.flow.unparsed = memoryview(data)
        self._parse()

    def on_headers_complete(self) -> None:
        self._head_bytes = 0
        if not self.parser.should_upgrade():
            super().on_headers_complete()
            self.cycle.transport = self._output  # type: ignore[assignment]
            self._unanswered.append(self.cycle)
            self.headers = []  # or trailers would be taken for headers
            return
        # Java's client offers HTTP/2 with every request, and the parser skips the body of an offer.
        method, version = self.parser.get_method(), self.parser.get_http_version().encode()
        if method == b"CONNECT":
            raise httptools.HttpParserError("a gateway makes no tunnels")
        headers = b"".join(b"%b: %b\r\n" % each for each in self.headers if each[0] != b"upgrade")
        self._plain_head = b"%b %b HTTP/%b\r\n%b\r\n" % (method, self.url, version, headers)

    def on_body(self, body: bytes) -> None:
        self._head_bytes = 0
        super().on_body(body)

    def on_message_complete(self) -> None:
        if not self._plain_head:
            self.scope["has_arrived"] = True  # type: ignore[typeddict-unknown-key]
            super().on_message_complete()

    def on_response_complete(self) -> None:
        self._output.flush()
        self._unanswered.popleft()
        super().on_response_complete()
        if self.flow.unparsed and not self.pipeline:
            self._parse()
            if not self.transport.is_closing():
                self.flow.resume_reading()

    def timeout_keep_alive_handler(self) -> None:
        """After a pause, timers run before the requests that came meanwhile are read."""
        if not self.transport.is_closing() and self.flow.unread.waiting_bytes():
            self.timeout_keep_alive_task = self.loop.call_later(
                self.timeout_keep_alive, self.timeout_keep_alive_handler
            )
        else:
            super().timeout_keep_alive_handler()

    def send_400_response(self, msg: str) -> None:
        body = msgspec.json.encode(Failure("InvalidInput", msg))
        self.transport.write(_BAD_REQUEST % (JSON.encode(), len(body), body))
        self.transport.close()

    def _parse(self) -> None:
        self._unset_keepalive_if_required()
        flow = self.flow
        while flow.unparsed and not (self._is_garbled or self.transport.is_closing()):
            if self.pipeline:
                flow.pause_reading()
                return
            piece = flow.unparsed[:_PIECE_BYTES]
            self._head_bytes += len(piece)
            try:
                flow.unparsed = flow.unparsed[self._feed(piece) :]
            except httptools.HttpParserError:
                self._refuse("Invalid HTTP request received.")
            else:
                if self._head_bytes > MAX_HEAD_BYTES or len(self.headers or ()) > MAX_HEADERS:
                    self._refuse("The request's headers are too large.")
        flow.unparsed = _Flow.unparsed  # even an empty view would keep all that was received

    def _refuse(self, reason: str) -> None:
        """A write that came whole before must not seem to have got the 400."""
        self._is_garbled = True
        if whole := [cycle for cycle in self._unanswered if not cycle.more_body]:
            whole[-1].keep_alive = False
        else:
            self.send_400_response(reason)

    def _feed(self, piece: memoryview) -> int:
        """Returns how many of its bytes were taken."""
        try:
            self.parser.feed_data(piece)
        except httptools.HttpParserUpgrade as upgrade:
            head, self._plain_head = self._plain_head, b""
            self.parser = httptools.HttpRequestParser(self)
            self.parser.feed_data(head)
            return int(upgrade.args[0])
        return len(piece)
