"""Small messages between nodes that may be lost or late, but neither forged nor repeated.

Each carries its sender's session and a serial number, and a *ticket* that the receiver has lately
given out. The receiver takes a serial number once, and remembers it for as long as the ticket
lasts. So a recording is of no use: not later, not after a restart, and not against its sender.

A datagram without a valid ticket is dropped, and answered with one. Its sender then repeats it, if
it has sent nothing since. Tickets are renewed long before they run out.
"""

import asyncio
import hmac
import itertools
import logging
import secrets
import socket
import struct
import time
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum
from typing import Any, Generic, NamedTuple, TypeVar, cast

import msgspec

from graphtide.protocol.formats import PEER_FORMAT

T = TypeVar("T")

TICKET_LIFE_S = 60.0

_RENEWAL_S = 10.0
_SIGNATURE_BYTES = 32
_HEADER = struct.Struct("<BQQQQd")
_REORDERING = 1024  # how many of a channel's datagrams may overtake another

logger = logging.getLogger(__name__)


class _Kind(IntEnum):
    MESSAGE = 0
    RENEWAL = 1  # a new ticket, for a message that was taken
    REFUSAL = 2  # likewise, for one that was dropped


class _Header(NamedTuple):
    """A ticket comes back under the header of the message that it answers."""

    kind: int
    session: int  # of the sender of the message
    channel: int  # which stands for the address that it was sent to
    serial: int  # within the channel
    issuer: int  # the ticket: the receiver's session, and the time on its clock
    issued_s: float


@dataclass
class _Channel:
    """The sender's side."""

    number: int
    address: Any
    serial: int = 0
    body: bytes = b""  # of the last message
    sent_s: float = 0.0
    ticket: tuple[int, float] = (0, 0.0)
    ticket_serial: int = 0  # of the message that the ticket answered


@dataclass
class _Serials:
    """The receiver's side."""

    highest: int = 0
    taken: int = 0  # bit n is for the serial number `highest - n`
    taken_s: float = 0.0

    def take(self, serial: int, now_s: float) -> bool:
        """False if it has been taken before, or may have been."""
        if serial > self.highest:
            shift, self.highest = min(serial - self.highest, _REORDERING), serial
            self.taken = (self.taken << shift) % (1 << _REORDERING)
        age = self.highest - serial
        if age >= _REORDERING or self.taken >> age & 1:
            return False
        self.taken, self.taken_s = self.taken | 1 << age, now_s
        return True


class SignedDatagrams(asyncio.DatagramProtocol, Generic[T]):
    """Calls `on_message` with what a holder of `key` has sent, and the sender's address."""

    def __init__(
        self, key: str, decoder: "msgspec.msgpack.Decoder[T]", on_message: Callable[[T, Any], None]
    ) -> None:
        self.transport: asyncio.DatagramTransport
        self._key = f"{PEER_FORMAT} {key}".encode()  # so another format is as if forged
        self._decoder = decoder
        self._on_message = on_message
        self._session = 1 + secrets.randbits(63)
        self._channel_numbers = itertools.count()
        self._channels: dict[Any, _Channel] = {}  # by address
        self._serials: dict[tuple[int, int], _Serials] = {}  # by session and channel
        self._swept_s = time.monotonic()

    async def bind(self, host: str, port: int) -> int:
        """Start receiving, and return the port."""
        loop = asyncio.get_running_loop()
        self.transport, _ = await loop.create_datagram_endpoint(lambda: self, (host, port))
        return cast(int, self.transport.get_extra_info("sockname")[1])

    async def resolve(self, host: str, port: int) -> Any:
        """The address to `send` to. Raises `OSError`."""
        family = self.transport.get_extra_info("socket").family
        loop = asyncio.get_running_loop()
        return (await loop.getaddrinfo(host, port, family=family, type=socket.SOCK_DGRAM))[0][-1]

    def send(self, message: T, address: Any) -> None:
        if address not in self._channels:
            self._channels[address] = _Channel(next(self._channel_numbers), address)
        channel = self._channels[address]
        channel.body, channel.sent_s = msgspec.msgpack.encode(message), time.monotonic()
        channel.serial += 1
        self._send_last(channel)

    def datagram_received(self, data: bytes, addr: Any) -> None:
        signature, signed = data[:_SIGNATURE_BYTES], data[_SIGNATURE_BYTES:]
        if not hmac.compare_digest(signature, self._sign(signed)):
            return
        header = _Header(*_HEADER.unpack_from(signed))
        if header.kind != _Kind.MESSAGE:
            self._take_ticket(header)
        elif header.session != self._session and self._admit(header, addr):
            self._on_message(self._decoder.decode(signed[_HEADER.size :]), addr)

    def error_received(self, exc: Exception) -> None:
        logger.debug("a peer cannot be reached: %r", exc)

    def _admit(self, header: _Header, sender: Any) -> bool:
        now_s = time.monotonic()
        self._sweep(now_s)
        age_s = now_s - header.issued_s
        is_valid = header.issuer == self._session and age_s < TICKET_LIFE_S
        if is_valid:
            serials = self._serials.setdefault((header.session, header.channel), _Serials())
            if not serials.take(header.serial, now_s):
                return False
        if not is_valid or age_s > _RENEWAL_S:
            kind = _Kind.RENEWAL if is_valid else _Kind.REFUSAL
            self._send(header._replace(kind=kind, issuer=self._session, issued_s=now_s), sender)
        return is_valid

    def _take_ticket(self, header: _Header) -> None:
        """The channel is found by its number, since an answer may come from another address."""
        found = (each for each in self._channels.values() if each.number == header.channel)
        channel = next(found, None)
        if header.session != self._session or not channel or header.serial <= channel.ticket_serial:
            return
        channel.ticket, channel.ticket_serial = (header.issuer, header.issued_s), header.serial
        if header.kind == _Kind.REFUSAL and header.serial == channel.serial:
            self._send_last(channel)

    def _sweep(self, now_s: float) -> None:
        """Forget what no ticket is valid for any more."""
        if now_s - self._swept_s > TICKET_LIFE_S:
            self._swept_s, oldest_s = now_s, now_s - TICKET_LIFE_S
            self._serials = {
                k: each for k, each in self._serials.items() if each.taken_s > oldest_s
            }
            self._channels = {
                k: each for k, each in self._channels.items() if each.sent_s > oldest_s
            }

    def _send_last(self, channel: _Channel) -> None:
        header = _Header(
            _Kind.MESSAGE, self._session, channel.number, channel.serial, *channel.ticket
        )
        self._send(header, channel.address, channel.body)

    def _send(self, header: _Header, address: Any, body: bytes = b"") -> None:
        signed = _HEADER.pack(*header) + body
        self.transport.sendto(self._sign(signed) + signed, address)

    def _sign(self, signed: bytes) -> bytes:
        return hmac.digest(self._key, signed, "sha256")
