"""The connections on which a worker or a relay takes questions. They are served on its event loop.

Connections take turns, one question at a time, and together get at most half of the loop's time.
Memory is bounded too, for each connection and for all together. A connection's open questions
hold about as much as is still free, at most, so that none takes the room of all others.
"""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Protocol

from graphtide.node.exchange.secure_socket import Receiving
from graphtide.protocol.queries import (
    HEADER,
    MAX_QUESTION_BYTES,
    QueryOutcome,
    QueryReply,
    QueryRequest,
)
from graphtide.protocol.reads import Answer, encode_answer_header, read_checksum

BEAT_S = 0.2
MAX_HELD_BYTES = 64 << 20  # each: of open questions, large ones that are arriving, unsent replies
SHARE_OF_TIME = 0.5

_BUFFER_BYTES = 1 << 16
_BYTES_FOR_A_QUESTION = 1 << 12  # besides its body
_TURN_S = 0.001
_BURST_S = 0.05

Handler = Callable[
    [QueryRequest, Callable[[QueryReply], None]], None
]  # it replies once, now or later


class Wire(Protocol):
    """What is used of an `asyncio.Transport`."""

    def write(self, data: bytes, /) -> None: ...
    def get_write_buffer_size(self) -> int: ...
    def pause_reading(self) -> None: ...
    def resume_reading(self) -> None: ...
    def is_closing(self) -> bool: ...
    def abort(self) -> None: ...


class Waiter(Protocol):
    """A connection, or a handler with questions that it has put off."""

    def take_question(self) -> bool:
        """Says whether another may be there."""


class QuestionDesk:
    """Make it on the loop that is to run it."""

    def __init__(self) -> None:
        self.connections: set[QuestionConnection] = set()
        self.open_bytes = self.arriving_bytes = 0
        self._loop = asyncio.get_running_loop()
        self._ready: dict[Waiter, None] = {}  # in the order of their turns
        self._paid_s = 0.0  # when the time that it has taken will have been made up for

    def close(self) -> None:
        for connection in list(self.connections):
            connection.hang_up()

    def queue(self, waiter: Waiter) -> None:
        """It may have a question that can be taken."""
        if not self._ready:
            self._plan_turn()
        self._ready[waiter] = None

    def limit_unsent_replies(self) -> None:
        """A question that was put off gets its reply whether or not its caller is reading."""
        unsent = {each: each.buffered_bytes for each in self.connections}
        if sum(unsent.values()) > MAX_HELD_BYTES:
            max(unsent, key=unsent.__getitem__).hang_up()

    def _plan_turn(self) -> None:
        if (wait_s := self._paid_s - _BURST_S - time.monotonic()) > 0:
            self._loop.call_later(wait_s, self._take_turns)
        else:
            self._loop.call_soon(self._take_turns)

    def _take_turns(self) -> None:
        began_s, cpu_s = time.monotonic(), time.thread_time()
        while self._ready and time.monotonic() - began_s < _TURN_S:
            waiter = next(iter(self._ready))
            has_more = waiter.take_question()
            del self._ready[waiter]
            if has_more:
                self._ready[waiter] = None
        self._paid_s = max(self._paid_s, began_s) + (time.thread_time() - cpu_s) / SHARE_OF_TIME
        if self._ready:
            self._plan_turn()


class QuestionConnection(asyncio.Protocol):
    """That of a client who has greeted. `on_end` is called once it is lost."""

    def __init__(
        self, desk: QuestionDesk, handle: Handler, on_end: Callable[[], None], greeting: bytes = b""
    ) -> None:
        self._greeting_checksum = read_checksum(greeting)
        self._desk, self._handle, self._on_end = desk, handle, on_end
        self._wire: Wire | None = None
        self._received, self._unsent = bytearray(), list[bytes]()
        self._loop = asyncio.get_running_loop()
        self._open_bytes = self._arriving_bytes = 0
        self._is_reading = True

    @property
    def buffered_bytes(self) -> int:
        """Of replies that its socket has not taken yet."""
        return self._wire.get_write_buffer_size() if self._wire else 0

    def begin(self, wire: Wire) -> None:
        self._wire = wire
        self._desk.connections.add(self)
        self._send(Answer.STATUS, self._greeting_checksum)
        self._beat()

    def hang_up(self) -> None:
        wire, self._wire = self._wire, None
        if wire:
            wire.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self._wire = None
        self._expect(0)
        self._desk.connections.remove(self)
        self._on_end()

    def data_received(self, data: bytes) -> None:
        self._received += data
        self._regulate()
        self._desk.queue(self)

    def resume_writing(self) -> None:
        self._desk.queue(self)

    def take_question(self) -> bool:
        """See `Waiter`."""
        received, desk = self._received, self._desk
        if not self._wire or len(received) < HEADER.size:
            return False
        size, ticket, *fields, id_range, origin, size_again = HEADER.unpack_from(received)
        self._expect(size * (size > _BUFFER_BYTES))
        has_no_room = self._arriving_bytes and desk.arriving_bytes > MAX_HELD_BYTES
        if size != size_again or size > MAX_QUESTION_BYTES or has_no_room:
            self.hang_up()
            return False
        if len(received) < HEADER.size + size or self._unsent_bytes() > _BUFFER_BYTES:
            return False
        frame = bytes(received[: HEADER.size + size])
        body, seed = frame[HEADER.size :], read_checksum(frame, self._greeting_checksum)
        question = QueryRequest._make([*fields, body, id_range, origin, id(self)])
        del received[: HEADER.size + size]
        self._expect(0)
        held_bytes = size + _BYTES_FOR_A_QUESTION
        self._open_bytes += held_bytes
        is_too_much = self._open_bytes > MAX_HELD_BYTES - desk.open_bytes
        desk.open_bytes += held_bytes
        reply = partial(self._reply, ticket, seed, held_bytes)
        if is_too_much:
            reply(QueryReply.failure(QueryOutcome.LATER, "it has too many questions"))
        else:
            self._handle(question, reply)
        return bool(received)

    def _unsent_bytes(self) -> int:
        return self.buffered_bytes + sum(map(len, self._unsent))

    def _expect(self, size_bytes: int) -> None:
        """A question of this size is arriving, which takes more than the usual buffer."""
        self._desk.arriving_bytes += size_bytes - self._arriving_bytes
        self._arriving_bytes = size_bytes
        self._regulate()

    def _regulate(self) -> None:
        has_room = len(self._received) < 2 * _BUFFER_BYTES + self._arriving_bytes
        if self._wire and has_room != self._is_reading:
            self._is_reading = has_room
            (self._wire.resume_reading if has_room else self._wire.pause_reading)()

    def _reply(self, ticket: int, seed: int, held_bytes: int, reply: QueryReply) -> None:
        self._open_bytes -= held_bytes
        self._desk.open_bytes -= held_bytes
        self._send(Answer.REPLY, seed, ticket, reply.encode())

    def _beat(self) -> None:
        if self._wire:
            self._loop.call_later(BEAT_S, self._beat)
            if (self._open_bytes or self._received) and not self.buffered_bytes:
                self._send(Answer.STATUS, self._greeting_checksum)

    def _send(self, kind: Answer, seed: int, ticket: int = 0, body: bytes = b"") -> None:
        if not self._unsent:
            self._loop.call_soon(self._flush)
        now_s = time.clock_gettime(time.CLOCK_BOOTTIME)
        self._unsent += encode_answer_header(kind, 0, 0, ticket, now_s, body, seed), body

    def _flush(self) -> None:
        """One system call for all the replies of a turn."""
        frames, self._unsent = self._unsent, []
        if self.buffered_bytes > _BUFFER_BYTES:
            self._desk.limit_unsent_replies()
        if self._wire and not self._wire.is_closing():
            self._wire.write(b"".join(frames))
            if self._received:
                self._desk.queue(self)


class NonblockingSocket(Receiving, Protocol):
    """A socket that never blocks, or a TLS session on one."""

    def sendmsg(self, buffers: list[memoryview], /) -> int: ...


class StreamWire:
    """A worker's TLS sessions are OpenSSL's own, which asyncio's transports cannot take over."""

    def __init__(self, stream: NonblockingSocket, protocol: asyncio.Protocol) -> None:
        self._stream, self._protocol, self._descriptor = stream, protocol, stream.fileno()
        self._loop = asyncio.get_running_loop()
        self._unsent, self._unsent_bytes = deque[memoryview](), 0
        self._buffer = memoryview(bytearray(_BUFFER_BYTES))
        self._is_open, self._is_reading = True, False
        self.resume_reading()

    def write(self, data: bytes) -> None:
        was_idle = not self._unsent
        self._unsent.append(memoryview(data))
        self._unsent_bytes += len(data)
        if was_idle and self._is_open and not self._flush():
            self._loop.add_writer(self._descriptor, self._resume_writing)

    def get_write_buffer_size(self) -> int:
        return self._unsent_bytes

    def pause_reading(self) -> None:
        if self._is_reading:
            self._is_reading = False
            self._loop.remove_reader(self._descriptor)

    def resume_reading(self) -> None:
        if self._is_open:
            self._is_reading = True
            self._loop.add_reader(self._descriptor, self._read)
            self._loop.call_soon(self._read)  # OpenSSL may hold bytes that epoll does not see

    def is_closing(self) -> bool:
        return not self._is_open

    def abort(self) -> None:
        if self._is_open:
            self.pause_reading()
            self._is_open = False
            self._loop.remove_writer(self._descriptor)
            self._loop.call_soon(self._protocol.connection_lost, None)

    def _read(self) -> None:
        try:
            while self._is_reading:
                if not (count := self._stream.recv_into(self._buffer)):
                    raise ConnectionError
                self._protocol.data_received(bytes(self._buffer[:count]))
        except BlockingIOError:
            pass
        except OSError:
            self.abort()

    def _flush(self) -> bool:
        """Says whether nothing is left to send."""
        try:
            with contextlib.suppress(BlockingIOError):
                while self._unsent:
                    self._unsent_bytes -= (sent := self._stream.sendmsg([self._unsent[0]]))
                    if left := self._unsent.popleft()[sent:]:
                        self._unsent.appendleft(left)
        except OSError:
            self.abort()
        return not (self._unsent and self._is_open)

    def _resume_writing(self) -> None:
        if self._flush() and self._is_open:
            self._loop.remove_writer(self._descriptor)
            self._protocol.resume_writing()
