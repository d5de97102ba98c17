"""When a request reached this machine, which is long before a paused gateway reads it.

Its caller may have repeated it elsewhere since, and been refused. So the time that is given may be
too early, by `DOUBT_S` unless the gateway was held up, but it is never too late.
"""

import asyncio
import socket
import struct
from collections import deque

DOUBT_S = 0.1

_TICKS = 4  # since bytes may take a few turns of the loop to get from their socket to a request
_TICK_S = DOUBT_S / (_TICKS + 1)
_LAST_DATA_RECV = struct.Struct("52xI")  # in Linux's `tcp_info`: milliseconds since
_KERNEL_TICK_S = 0.01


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
        """When the bytes of a new connection arrived. None of them may have been read yet."""
        now_s = self._loop.time()
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_RECV.size)
        return now_s - int(_LAST_DATA_RECV.unpack(info)[0]) / 1000 - _KERNEL_TICK_S

    async def run(self) -> None:
        """Never returns."""
        while True:
            await asyncio.sleep(_TICK_S)
            self._ticks_s.append(self._loop.time())
