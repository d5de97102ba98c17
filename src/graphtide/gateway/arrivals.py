"""When a request reached this machine, which is long before a paused gateway reads it.

Its caller may have repeated it elsewhere since, and been refused. So the time that is given may be
too early, by `DOUBT_S` unless the gateway or the connection was held up, but never too late.
"""

import asyncio
import fcntl
import math
import socket
import struct
import sys
import termios
from collections import deque

DOUBT_S = 0.1

_TICKS = 4  # since bytes may take a few turns of the loop to get from their socket to a request
_TICK_S = DOUBT_S / (_TICKS + 1)
# In Linux's `tcp_info`: milliseconds since data was last sent, or else since the handshake, and
# since data was last received.
_LAST_DATA = struct.Struct("44xI4xI")
_KERNEL_TICK_S = 0.01
_TLS_RECORD_BYTES = 16 << 10  # the start of one is in no buffer that can be measured


class Arrivals:
    """Knows when the event loop last ran, and so emptied the sockets that it watches."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._ticks_s = deque([self._loop.time()], maxlen=_TICKS)

    @property
    def earliest_s(self) -> float:
        """When the bytes that the loop is delivering can have arrived."""
        return self._ticks_s[0]

    def of_unwatched(self, connection: socket.socket) -> float:
        """When a new connection was made. Nothing may have been sent on it yet."""
        now_s = self._loop.time()
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA.size)
        return now_s - int(max(_LAST_DATA.unpack(info))) / 1000 - _KERNEL_TICK_S

    async def run(self) -> None:
        """Never returns."""
        while True:
            await asyncio.sleep(_TICK_S)
            self._ticks_s.append(self._loop.time())


class UnreadBytes:
    """Dates what one connection has yet to deliver, though the loop does not always watch it."""

    def __init__(self, transport: asyncio.Transport, arrivals: Arrivals, since_s: float) -> None:
        self._transport, self._arrivals = transport, arrivals
        self._since_s = since_s  # infinite once all that came while it was unwatched is delivered
        self._counted_s, self._counted_bytes = since_s, 0  # what follows these came after that

    @property
    def earliest_s(self) -> float:
        """When the next byte can have arrived."""
        return min(self._since_s, self._arrivals.earliest_s)

    def note_pause(self) -> None:
        """The loop no longer watches the connection."""
        if self._since_s == math.inf:
            self._since_s = self._counted_s = self._arrivals.earliest_s
            self._counted_bytes = 0

    def note_watched(self, delivered_bytes: int = 0) -> None:
        """The loop watches it, and has delivered so many bytes more."""
        self._counted_bytes -= delivered_bytes
        if self._since_s == math.inf or self._transport.is_closing():
            return
        now_s = asyncio.get_running_loop().time()
        if not (waiting_bytes := self.waiting_bytes()):
            self._since_s = math.inf
        elif self._counted_bytes <= 0:  # or a caller who always keeps ahead would seem ever older
            self._since_s, self._counted_s = self._counted_s, now_s
            self._counted_bytes = waiting_bytes + _TLS_RECORD_BYTES

    def waiting_bytes(self) -> int:
        connection = self._transport.get_extra_info("socket")
        in_kernel = fcntl.ioctl(connection.fileno(), termios.FIONREAD, bytes(4))
        undecrypted: int = getattr(self._transport, "get_read_buffer_size", int)()
        return int.from_bytes(in_kernel, sys.byteorder) + undecrypted
