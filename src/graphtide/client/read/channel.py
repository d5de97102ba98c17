"""A client's connection to one server of reads: greeting, framing, silence and reconnecting.

A channel reconnects until it is closed. What the frames mean is up to its subclasses.
"""

import asyncio
import logging
import math
import ssl
import threading
import time
from abc import ABC, abstractmethod
from typing import NamedTuple, Self, cast

from graphtide.client.read.frozen_clocks import FrozenClockDetector
from graphtide.client.read.overload import BUSY_FOR_S, ConnectionBacklog
from graphtide.client.read.pacing import ReadPacer
from graphtide.protocol.access import Address, host_and_port
from graphtide.protocol.partition import Partitioner
from graphtide.protocol.reads import (
    ANSWER,
    BUSY,
    CHECKED_HEADER_BYTES,
    MAX_REFUSAL_BYTES,
    MAX_SILENCE_S,
    REFUSAL,
    STALE,
    WARMING,
    Answer,
    encode_greeting,
    read_checksum,
)
from graphtide.protocol.times import NO_TIME
from graphtide.system.connecting import open_tcp
from graphtide.system.forks import hide_from_children
from graphtide.system.tls import client_context

CHECK_INTERVAL_S = 0.01
# Silence is counted in checks, not seconds, so that a pause of the client is not blamed on servers.
MAX_SILENT_CHECKS = round(2 * MAX_SILENCE_S / CHECK_INTERVAL_S)
CONNECT_TIMEOUT_S = 2.0
RECEIVED_AT_ONCE_BYTES = 1 << 19
CONNECTING = "connecting"  # for the first time
GIBBERISH = "it does not speak the read protocol"
DAMAGED = "a request or its answer was damaged on its way"

logger = logging.getLogger(__name__)


class Greeting(NamedTuple):
    """How to open a connection to the server of one assignment."""

    message: bytes
    tls: ssl.SSLContext | None

    @classmethod
    def to(cls, token: str, replica: int, partition: int, partitioner: Partitioner) -> Self:
        return cls(encode_greeting(token, replica, partition, partitioner), client_context(token))


class _Inbox(threading.local):
    """All of a thread's connections receive into this, so most answers are copied only once."""

    def __init__(self) -> None:
        self.view = memoryview(bytearray(RECEIVED_AT_ONCE_BYTES))


_inbox = _Inbox()


class _Attempt(asyncio.BufferedProtocol):
    """One connection of a channel. Once that has given up on it, it has no effect.

    So the channel need not wait to hear of its end, which uvloop does not report if connecting was
    cancelled at the last moment.
    """

    def __init__(self, channel: "ServerChannel") -> None:
        self.channel: ServerChannel | None = channel

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        if self.channel:
            self.channel.connection_made(transport)
        else:
            transport.close()

    def connection_lost(self, exc: Exception | None) -> None:
        if self.channel:
            self.channel.connection_lost(exc)

    def get_buffer(self, sizehint: int) -> memoryview:
        return _inbox.view

    def buffer_updated(self, nbytes: int) -> None:
        if self.channel:
            self.channel.data_received(_inbox.view[:nbytes])


class ServerChannel(ABC):
    """Hears from each of its successive connections, as their protocol would."""

    def __init__(
        self, address: Address, greeting: Greeting, pacer: ReadPacer, retry_s: float
    ) -> None:
        """`retry_s` is the wait between losing a connection and trying for the next."""
        self.address = address
        self.trouble: str | None = CONNECTING  # why there is no working connection
        self.tried = asyncio.Event()  # the first attempt to connect has ended, either way
        self.backlog = ConnectionBacklog()
        self.is_warming = False  # by its last answer
        self.log_clock = NO_TIME  # at the position of its last answer
        self._clock_s = -math.inf  # the server's, in its last answer
        self.heard_s = -math.inf  # when anything last came
        self._clock_offset_s = math.inf  # the server's clock less ours, or a little below that
        self._frozen_clock = FrozenClockDetector()
        self._connected_s = 0.0
        self._greeting = greeting
        self._greeting_checksum = read_checksum(greeting.message)
        self._pacer = pacer
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._attempt = _Attempt(self)
        self._greeted = asyncio.Event()
        self._ended = asyncio.Event()
        self._received = bytearray()  # the beginning of an answer
        self._awaited_bytes = 0  # of that answer, or of its header
        self._silent_checks = 0
        self._task = self._loop.create_task(self._stay_connected(retry_s))

    @property
    def is_up(self) -> bool:
        """Whether it is connected, or has yet to fail for the first time."""
        return self.trouble in (None, CONNECTING)

    @property
    def is_reached(self) -> bool:
        """Whether it is up, and has not been silent for longer than a healthy server may be."""
        return self.is_up and self._silent_checks <= MAX_SILENCE_S / CHECK_INTERVAL_S

    def close(self) -> None:
        """Hang up for good."""
        self._task.cancel()
        self._hang_up("closed")

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._connected_s = time.monotonic()
        hide_from_children(transport)
        self._send(self._greeting.message)

    def connection_lost(self, exc: Exception | None) -> None:
        self._go_down(self.trouble or str(exc or "it hung up"))

    def data_received(self, data: memoryview) -> None:
        """`data` is overwritten after the call."""
        self._silent_checks = 0
        self.heard_s = now_s = time.monotonic()
        if self._received:
            self._received += data
            if len(self._received) < self._awaited_bytes:
                return
            data, self._received = memoryview(self._received), bytearray()
        while data and self._transport:
            end = ANSWER.size
            if len(data) >= end:
                header = ANSWER.unpack_from(data)
                kind, flags, pause_ms, size, number, log_clock, clock_s, of_body, of_header = header
                is_refusal = kind == Answer.REFUSED and size <= MAX_REFUSAL_BYTES
                if not is_refusal and of_header != read_checksum(data[:CHECKED_HEADER_BYTES]):
                    self._reject_damage()
                    return
                end = size + (REFUSAL.size if is_refusal else ANSWER.size)
            if len(data) < end:
                self._received, self._awaited_bytes = bytearray(data), end
                return
            body, data = data[end - size : end], data[end:]
            if is_refusal:
                self._hang_up(f"it refused: {str(body, errors='replace').rstrip()}")
                return
            seed = self._greeting_checksum if kind == Answer.STATUS else self._seed(kind, number)
            if seed is None:
                self._hang_up(GIBBERISH)
                return
            if of_body != read_checksum(body, seed):
                self._reject_damage()
                return
            if kind != Answer.STATUS or self.trouble:  # one that is only watched needs no pause
                self._pacer.hear(pause_ms)
            self.log_clock = log_clock
            stale, self.is_warming = bool(flags & STALE), bool(flags & WARMING)
            self._clock_s, self._clock_offset_s = clock_s, clock_s - now_s
            self.backlog.busy_until_s = now_s + BUSY_FOR_S if flags & BUSY else 0.0
            if flags & BUSY:
                self._pacer.busy_s = now_s
            if kind == Answer.STATUS:
                self.trouble = None
                self._greeted.set()
                self._take_status(number, stale, body)
            else:
                self._take_rows(kind, number, stale, body)

    @abstractmethod
    def _seed(self, kind: int, number: int) -> int | None:
        """The checksum of the request that such an answer is for. None if there is none."""

    @abstractmethod
    def _take_status(self, position: int, stale: bool, body: memoryview) -> None:
        """The answer to the greeting, or to a watch. Only a relay's has a body."""

    @abstractmethod
    def _take_rows(self, kind: int, number: int, stale: bool, body: memoryview) -> None:
        """Any other answer. `number` is its position or its ticket. `body` must not be kept."""

    @abstractmethod
    def _forget_connection(self) -> None:
        """Nothing that was sent will be answered."""

    def _checksum(self, request: bytes) -> int:
        return read_checksum(request, self._greeting_checksum)

    def _reject_damage(self) -> None:
        logger.warning("asking %s again, since %s", host_and_port(*self.address), DAMAGED)
        self._hang_up(DAMAGED)

    def _judge_clock(self, asked_s: float) -> int:
        """The mark that the server's clock earns its last answer. Call it for every answer."""
        return self._frozen_clock.judge(self._clock_s, asked_s, time.monotonic())

    def _count_silence(self, checks: int = 1) -> None:
        """To be called every `checks` times `CHECK_INTERVAL_S` while an answer is due."""
        self._silent_checks += checks
        if self._silent_checks > MAX_SILENT_CHECKS:
            self._hang_up("it stopped answering")

    def _send(self, frame: bytes) -> None:
        if self._transport is not None and not self._transport.is_closing():
            self._transport.write(frame)

    def _hang_up(self, reason: str) -> None:
        if self._transport is not None:
            self._transport.abort()
        self._go_down(reason)

    def _go_down(self, reason: str) -> None:
        self.trouble = reason
        self._attempt.channel = self._transport = None
        self._silent_checks = 0
        self._received.clear()
        self.backlog, self._clock_offset_s = ConnectionBacklog(), math.inf
        self._greeted.set()
        self._ended.set()
        self._forget_connection()

    async def _stay_connected(self, retry_s: float) -> None:
        while True:
            self._attempt = _Attempt(self)
            self._greeted.clear()
            self._ended.clear()
            try:
                async with asyncio.timeout(CONNECT_TIMEOUT_S):
                    await open_tcp(lambda: self._attempt, self.address, self._greeting.tls)
                    await self._greeted.wait()
            except OSError as error:
                self._hang_up(str(error) or "it did not answer a greeting")
            self.tried.set()
            await self._ended.wait()
            await asyncio.sleep(retry_s)
