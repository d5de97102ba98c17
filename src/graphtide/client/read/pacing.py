"""When gathered reads leave, in a client or in a relay.

A message costs a server far more than an id does. So while reads overlap they gather for
`LINGER_S`, or longer if each departure is cut into many slices. Departures are also as far apart as
the longest pause that a server has lately asked for.
A read that has the path to itself leaves at once. So do those that come long after the last
departure: few others would join them, unless in the same turn of the loop, and a timer costs a
wake-up.
"""

import asyncio
import math
import time
from collections.abc import Callable

LINGER_S = 0.003
LINGER_S_PER_SLICE = 0.00075  # a message costs its sender about 0.1 ms
QUIET_LINGERS = 2.5  # after a departure, by when lingering ends
PAUSE_MEMORY_S = 0.5


class ReadPacer:
    """Calls `depart`, once for any number of calls of `expect`."""

    def __init__(self, depart: Callable[[], None], slices: int = 1) -> None:
        """`slices` counts those of one partition."""
        self.pause_ms = 0
        self.busy_s = -math.inf  # when a server last said that reads queue for it
        self.linger_s = max(LINGER_S, LINGER_S_PER_SLICE * slices)
        self._depart = depart
        self._loop = asyncio.get_running_loop()
        self._departure: asyncio.Handle | None = None
        self._departed_s = 0.0
        self._heard_s = 0.0

    def hear(self, pause_ms: int) -> None:
        """Note the pause that a server asks for."""
        now_s = time.monotonic()
        if pause_ms >= self.pause_ms or now_s - self._heard_s > PAUSE_MEMORY_S:
            self.pause_ms, self._heard_s = pause_ms, now_s

    def expect(self, overlapping: bool) -> None:
        """Arrange a departure for a read that has just come, unless one is arranged already."""
        if self._departure is None:
            quiet_s = time.monotonic() - self._departed_s
            linger_s = min(self.linger_s, QUIET_LINGERS * self.linger_s - quiet_s) * overlapping
            wait_s = max(self.pause_ms / 1000 - quiet_s, linger_s)
            if wait_s > 0:
                self._departure = self._loop.call_later(wait_s, self._go)
            else:
                self._departure = self._loop.call_soon(self._go)

    def _go(self) -> None:
        self._departure = None
        self._departed_s = time.monotonic()
        self._depart()
