"""How log nodes hear from each other while their servers are down: signed datagrams.

They use the UDP port with the same number as the servers' route port. The same socket carries the
pings that measure each link, and the inquiries of `status` while no server runs.

A node that has been replaced, as in a restore, may still send under its successor's name. So only a
process that returns this node's pings, which go to its own peers alone, is listened to. The
replaced node still has its pings returned, and is told in the echo that it has a successor.
"""

import asyncio
import contextlib
import logging
import socket
from collections import defaultdict
from typing import Any

import msgspec

from graphtide.log.config import ServerConfig
from graphtide.log.nats.server.pings import BURST_PINGS, Echo, LinkMeter, LinkTrouble, Ping
from graphtide.log.nats.server.quorum import Presence
from graphtide.protocol.access import Address
from graphtide.protocol.datagrams import SignedDatagrams

SILENCE_S = 0.4
RESOLVING_INTERVAL_S = 1.0

_INQUIRY_PATIENCE_S = 0.5
_ONE_RUN_HEARTBEATS = 1 << 32

logger = logging.getLogger(__name__)


class Inquiry(msgspec.Struct, frozen=True, tag=True):
    """The receiver answers with its presence."""


async def inquire(address: Address, token: str) -> Presence | None:
    """Ask the log node whose route port that is. None if it does not answer."""
    loop = asyncio.get_running_loop()
    answers = asyncio.Queue[Presence]()
    decoder: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(Presence)
    port = SignedDatagrams(token, decoder, lambda presence, _: answers.put_nowait(presence))
    with contextlib.suppress(OSError):  # which timeouts are, too
        async with asyncio.timeout(_INQUIRY_PATIENCE_S):
            [(family, *_, found), *_] = await loop.getaddrinfo(*address, type=socket.SOCK_DGRAM)
            await port.bind("::" if family == socket.AF_INET6 else "0.0.0.0", 0)
            with contextlib.closing(port.transport):
                port.send(Inquiry(), found)
                return await answers.get()
    return None


class OtherLogNodes:
    """The other log nodes. Made by `listen`."""

    def __init__(self, config: ServerConfig) -> None:
        self._now = asyncio.get_running_loop().time
        self._heard: dict[str, tuple[Presence, float]] = {}
        self._started_s = self._now()
        # To the newest ping that was returned. By node, and also by peer: two may use one name.
        self._echoes: dict[str | int, Echo] = {}
        self._has_successor: dict[int, bool] = {}  # by peer, the last that it has said of this node
        self._told: Presence | None = None
        self._meters = defaultdict[str, LinkMeter](LinkMeter)
        decoder = msgspec.msgpack.Decoder(Presence | Ping | Echo | Inquiry)
        self._socket = SignedDatagrams(config.token, decoder, self._hear)
        self._peers = config.peers
        self._addresses: dict[Address, Any] = {}

    @classmethod
    async def listen(cls, config: ServerConfig) -> "OtherLogNodes":
        """Bind the port. Nothing is sent unless `keep_resolving` runs."""
        neighbours = cls(config)
        await neighbours._socket.bind(config.host, config.route_port)
        return neighbours

    async def keep_resolving(self) -> None:
        """Look up where the peers are, and again while any is silent: its name may have moved."""
        while True:
            if len(self._addresses) < len(self._peers) or len(self.present()) < len(self._peers):
                await asyncio.gather(*map(self._resolve, self._peers))
            await asyncio.sleep(RESOLVING_INTERVAL_S)

    async def _resolve(self, peer: Address) -> None:
        try:
            self._addresses[peer] = await self._socket.resolve(*peer)
        except OSError as error:
            logger.warning("cannot look up the log node %s: %s", peer[0], error)

    def present(self) -> list[Presence]:
        """The last word of each peer that has not fallen silent."""
        now_s = self._now()
        return [presence for presence, at_s in self._heard.values() if now_s - at_s < SILENCE_S]

    def present_by_place(self) -> dict[int, Presence]:
        """Likewise, by the place in this node's list at which each was the last to answer."""
        return {
            place: presence
            for presence in self.present()
            for place in range(len(self._peers))
            if (echo := self._echoes.get(place)) and _is_one_run(presence.heartbeat, echo.heartbeat)
        }

    @property
    def is_left_out(self) -> bool:
        """Whether a peer has gone on with another node under this one's name."""
        return any(self._has_successor.values())

    def last_words(self) -> list[Presence]:
        """Of each peer, also if it has fallen silent."""
        return [presence for presence, _ in self._heard.values()]

    def heartbeats(self) -> frozenset[int]:
        """The last that was heard of each peer. What is found out from now on is newer."""
        return frozenset(presence.heartbeat for presence in self.last_words())

    def bad_links(self) -> dict[str, LinkTrouble]:
        """By the peer at the other end."""
        found = {node: meter.trouble(self._now()) for node, meter in self._meters.items()}
        return {node: trouble for node, trouble in found.items() if trouble}

    def longest_round_trip_s(self) -> float:
        return max((meter.round_trip_s for meter in self._meters.values()), default=0.0)

    def tell(self, presence: Presence) -> None:
        """Ping all peers, and send it last: at first contact only the last datagram arrives.

        A node that is left out only pings, since it would speak under another's name.
        """
        self._told, now_s = presence, self._now()
        said = [] if self.is_left_out else [presence]
        for peer, address in self._addresses.items():
            uptime_s, place = now_s - self._started_s, self._peers.index(peer)
            ping = Ping(self._now(), presence.node, presence.heartbeat, uptime_s, place)
            for message in [*[ping] * BURST_PINGS, *said]:
                self._socket.send(message, address)

    def _is_of_a_peer(self, message: Presence | Ping) -> bool:
        echoes = (each for each in self._echoes.values() if each.node == message.node)
        return any(_is_one_run(message.heartbeat, each.heartbeat) for each in echoes)

    def _finds_successor(self, ping: Ping, own: Presence) -> bool | None:
        """A process that was last heard before the sender began may be only its earlier run."""
        if ping.node == own.node:  # a newcomer may have taken this name by mistake
            return True if own.is_started else None
        if self._is_of_a_peer(ping):
            return False
        if (echo := self._echoes.get(ping.node)) is None:
            return None
        return True if self._now() - echo.sent_s < ping.uptime_s else None

    def _is_overtaken(self, presence: Presence) -> bool:
        """A peer that has restarted counts from somewhere else altogether."""
        last, _ = self._heard.get(presence.node, (presence, 0.0))
        return 0 < last.heartbeat - presence.heartbeat < _ONE_RUN_HEARTBEATS

    def _hear(self, message: Presence | Ping | Echo | Inquiry, sender: Any) -> None:
        if isinstance(message, Ping):
            if own := self._told:
                verdict = self._finds_successor(message, own)
                echo = Echo(message.sent_s, own.node, own.heartbeat, message.peer, verdict)
                self._socket.send(echo, sender)
        elif isinstance(message, Echo):
            self._note_echo(message)
        elif isinstance(message, Inquiry):
            if self._told:
                self._socket.send(self._told, sender)
        elif self._is_of_a_peer(message) and not self._is_overtaken(message):
            self._heard[message.node] = message, self._now()

    def _note_echo(self, echo: Echo) -> None:
        """A replaced node that wakes returns the pings from before its name was moved."""
        self._meters[echo.node].note(echo, self._now())
        for key in echo.node, echo.peer:
            if self._echoes.get(key, echo).sent_s <= echo.sent_s <= self._now():
                self._echoes[key] = echo
        if echo.has_successor is not None:
            self._has_successor[echo.peer] = echo.has_successor


def _is_one_run(heartbeat: int, other: int) -> bool:
    return abs(heartbeat - other) < _ONE_RUN_HEARTBEATS
