"""How well a worker's TCP connections do, by the kernel's own counts.

The kernel at the far end acknowledges whatever its process is doing, so a peer that is busy or
paused does not look like a bad link. Watching connections that exist costs no traffic.
"""

import asyncio
import logging
import socket
import struct
from collections import deque
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple, Protocol

from graphtide.metadata.worker_faults import LinkTrouble
from graphtide.node.exchange.rendezvous import loses_large_packets
from graphtide.node.worker.stragglers.diagnosis import are_most
from graphtide.protocol.access import Address
from graphtide.system.connecting import open_socket

SLOW_ROUND_TRIP_S = 0.15  # an acknowledgement may be held back for 0.04
LOSSY_FRACTION = 0.02
LOSSY_SEGMENTS = 2
CUT_TIMEOUTS = 3  # in a row, which takes 1.4 s
LOSS_SPAN_S = 6.0
PROBE_TIMEOUT_S = 1.5  # a lost SYN is sent again after 1 s
ECHO_TIMEOUT_S = 0.7  # on a link that connected promptly, and for each of two messages

_TCP_INFO = struct.Struct(
    "=2xBB64xI28xI52xI56xI"
)  # the fields of `LinkCounts`, in `struct tcp_info`
_GRAVEST_FIRST: tuple[LinkTrouble, ...] = ("cut off", "delayed", "lossy")

logger = logging.getLogger(__name__)


class Socket(Protocol):
    def getsockopt(self, level: int, option: int, size: int, /) -> bytes: ...


class LinkCounts(NamedTuple):
    """Of one connection."""

    timeouts: int  # in a row
    unanswered_probes: int
    round_trip_us: int
    resent_segments: int
    sent_segments: int
    needless_segments: int = 0  # resent, though the first had arrived

    @classmethod
    def of(cls, connection: Socket) -> "LinkCounts":
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        return cls._make(_TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0")))

    @property
    def is_slow(self) -> bool:
        return self.round_trip_us >= SLOW_ROUND_TRIP_S * 1e6


def trouble_between(
    before: LinkCounts, after: LinkCounts, *, is_to_log: bool = False
) -> LinkTrouble | None:
    """A busy machine acknowledges late, so a needless repeat between workers is no loss.

    A link to the log may carry only a few pings, and the server does not report what it repeats.
    """
    if max(after.timeouts, after.unanswered_probes) >= CUT_TIMEOUTS:
        return "cut off"
    sent = after.sent_segments - before.sent_segments
    if sent and after.is_slow:
        return "delayed"
    resent = after.resent_segments - before.resent_segments
    needless = after.needless_segments - before.needless_segments
    lost, least = (resent, 1) if is_to_log else (resent - needless, LOSSY_SEGMENTS)
    return "lossy" if lost >= max(least, LOSSY_FRACTION * sent) else None


def gravest(troubles: Iterable[LinkTrouble | None]) -> LinkTrouble | None:
    found = set(troubles)
    return next((each for each in _GRAVEST_FIRST if each in found), None)


class LinkWatch:
    """Compares the counts of connections with what they were a few seconds ago."""

    def __init__(self, *, is_to_log: bool = False) -> None:
        self._is_to_log = is_to_log
        self._history: dict[Socket, deque[tuple[float, LinkCounts]]] = {}

    def troubles(self, hosts: Mapping[Socket, str], now_s: float) -> dict[str, LinkTrouble | None]:
        """By host, given each open connection's."""
        self._history = {each: self._history.get(each, deque()) for each in hosts}
        found: dict[str, LinkTrouble | None] = {}
        for connection, history in self._history.items():
            history.append((now_s, LinkCounts.of(connection)))
            while now_s - history[0][0] > LOSS_SPAN_S:
                history.popleft()
            trouble = trouble_between(history[0][1], history[-1][1], is_to_log=self._is_to_log)
            host = hosts[connection]
            found[host] = gravest([trouble, found.get(host)])
        return found


class LogLinkWatch:
    """The links to the log's servers count as one. If just one is bad, that server may be."""

    def __init__(self) -> None:
        self._links = LinkWatch(is_to_log=True)

    def trouble(self, connections: Sequence[Socket], now_s: float) -> LinkTrouble | None:
        """That of the first, which is in use, if most have any."""
        names = {each: str(place) for place, each in enumerate(connections)}
        found = self._links.troubles(names, now_s)
        return found["0"] if are_most(found.values()) else None


async def probe(
    addresses: Iterable[Address], times: int, token: str
) -> dict[str, LinkTrouble | None]:
    """By host: what comes of connecting to each exchange port so many times.

    Connecting takes only small packets. If it goes well, data is sent there and back too.
    """

    async def trouble_at(address: Address) -> tuple[str, LinkTrouble | None]:
        found = await asyncio.gather(*(_connect(address) for _ in range(times)))
        reached = [each for each in found if each != "cut off"]
        is_lossy = 0 < len(reached) < times
        return address[0], "lossy" if is_lossy else gravest(found) or await _connect(address, token)

    return dict(await asyncio.gather(*map(trouble_at, addresses)))


async def is_out_of_reach(address: Address) -> bool:
    """Whether an exchange port takes no connection. That of a busy or paused worker does."""
    return await _connect(address) == "cut off"


async def _connect(address: Address, token: str | None = None) -> LinkTrouble | None:
    """With a token, it also tries data."""
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_S):
            connection = await open_socket(address)
    except OSError as error:  # which timeouts are, too
        logger.debug("%s is out of reach: %r", address, error)
        return "cut off"
    with connection:
        counts = LinkCounts.of(connection)
        if token is not None and await loses_large_packets(connection, token, ECHO_TIMEOUT_S):
            return "cut off"
    if counts.resent_segments:
        return "lossy"
    return "delayed" if counts.is_slow else None
