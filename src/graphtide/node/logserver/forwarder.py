"""The two ports at which others reach a log server, which itself listens only on loopback.

The server accepts without any bound, and fails once it cannot open a file. So a `Listener` takes
its callers, and only those who have spoken are joined to it. Their bytes are copied unread, since
the login may be inside TLS. The server soon hangs up on whoever does not log in, so a connection
is *unproven* until it has outlasted that. The unproven are bounded as a listener's strangers are.
"""

import asyncio
import time
from collections import Counter
from collections.abc import Callable
from typing import cast

from graphtide.node.listener import Caller, descriptor_limit, most_strangers, oldest_of_busiest
from graphtide.protocol.access import Address

PROVEN_AFTER_S = 15.0  # the server allows 5 s for a handshake, and then 6 s for a login

_LAST_WORDS_S = 1.0  # for one end to take what the other sent before it hung up


class Forwarder:
    """Joins callers to the server at one address."""

    def __init__(self, server: Address, now: Callable[[], float] = time.monotonic) -> None:
        self._server, self._now = server, now
        self._joined = 0
        self._unproven: dict[Caller, tuple[float, _End]] = {}  # oldest first, and since when
        self._unproven_by_host: Counter[str] = Counter()

    async def attend(self, caller: Caller) -> None:
        """Copy both ways, until either end hangs up."""
        caller.release()
        if self._joined >= descriptor_limit() // 5:  # each takes two, and there are two ports
            caller.socket.close()
            return
        outer, inner = _End(), _End()
        outer.other, inner.other = inner, outer
        self._joined += 1
        self._note_unproven(caller, outer)
        try:
            await caller.attach(outer, None)
            await asyncio.get_running_loop().create_connection(lambda: inner, *self._server)
            if outer.transport:
                await outer.ended.wait()
        except OSError:
            return  # the server is down, as the caller learns when it is hung up on
        finally:
            self._joined -= 1
            self._forget(caller)
            outer.hang_up()
            inner.hang_up()

    def _note_unproven(self, caller: Caller, end: "_End") -> None:
        unproven, now_s = self._unproven, self._now()
        unproven[caller] = now_s, end
        self._unproven_by_host[caller.host] += 1
        while now_s - unproven[oldest := next(iter(unproven))][0] >= PROVEN_AFTER_S:
            self._forget(oldest)
        if len(unproven) > most_strangers():
            dropped = oldest_of_busiest(unproven, self._unproven_by_host)
            unproven[dropped][1].ended.set()
            self._forget(dropped)

    def _forget(self, caller: Caller) -> None:
        if self._unproven.pop(caller, None):
            self._unproven_by_host -= Counter([caller.host])


class _End(asyncio.Protocol):
    """One of two joined connections. It reads only while the other can write."""

    other: "_End"

    def __init__(self) -> None:
        self.transport: asyncio.Transport | None = None
        self.ended = asyncio.Event()
        self._early = b""  # what the other read before this one was connected

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.resume_writing()
        self.transport.write(self._early)
        self._early = b""

    def data_received(self, data: bytes) -> None:
        if not (onward := self.other.transport):
            self.other._early += data
            self.other.pause_writing()
        elif not onward.is_closing():
            onward.write(data)

    def pause_writing(self) -> None:
        if (source := self.other.transport) and not source.is_closing():
            source.pause_reading()

    def resume_writing(self) -> None:
        if (source := self.other.transport) and not source.is_closing():
            source.resume_reading()

    def connection_lost(self, exc: Exception | None) -> None:
        self.ended.set()
        self.other.ended.set()

    def hang_up(self) -> None:
        """Closing alone would wait for ever for a peer that does not read."""
        if self.transport:
            self.transport.close()
            asyncio.get_running_loop().call_later(_LAST_WORDS_S, self.transport.abort)
