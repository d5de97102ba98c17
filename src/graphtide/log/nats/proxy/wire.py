"""The server's side of the NATS client protocol, as far as guests need it. No I/O.

Whatever does not match one of these patterns ends the connection.
"""

import re
from typing import NamedTuple

import msgspec

from graphtide.log.nats.client.link import MAX_PAYLOAD_BYTES, Message

END = b"\r\n"
PING, PONG = b"PING\r\n", b"PONG\r\n"
MAX_LINE_BYTES = 4096

_WORD = r"([!-~]{1,512})"
_REPLY = r"(?: +([!-~]{1,128}))?"
_SIZE = r" +(\d{1,9})"
_PUB = re.compile(rf"PUB +{_WORD}{_REPLY}(){_SIZE}")
_HPUB = re.compile(rf"HPUB +{_WORD}{_REPLY}{_SIZE}{_SIZE}")
_SUB = re.compile(rf"SUB +{_WORD} +(\w{{1,18}})")
_UNSUB = re.compile(r"UNSUB +(\w{1,18})(?: +\d{1,9})?")


class Violation(Exception):
    """The caller has broken the protocol. It is told this, and then hung up on."""


class Login(msgspec.Struct, frozen=True):
    """All that is read of a `CONNECT`."""

    user: str = ""
    password: str = msgspec.field(default="", name="pass")


class Publish(NamedTuple):
    """The line before a message's bytes."""

    subject: str
    reply: str
    header_bytes: int
    size_bytes: int  # with the headers


class Subscribe(NamedTuple):
    pattern: str
    id: str


class Unsubscribe(NamedTuple):
    id: str


def parse_login(line: bytes) -> Login:
    """Raises `Violation`."""
    try:
        return msgspec.json.decode(line.removeprefix(b"CONNECT "), type=Login)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Violation("Authorization Violation") from error


def parse_command(line: bytes) -> Publish | Subscribe | Unsubscribe:
    """Raises `Violation`."""
    text = line.removesuffix(END).decode("ascii", errors="replace")
    if found := _PUB.fullmatch(text) or _HPUB.fullmatch(text):
        publish = Publish(found[1], found[2] or "", int(found[3] or 0), int(found[4]))
        if not publish.header_bytes <= publish.size_bytes <= MAX_PAYLOAD_BYTES:
            raise Violation("Maximum Payload Violation")
        return publish
    if found := _SUB.fullmatch(text):
        return Subscribe(found[1], found[2])
    if found := _UNSUB.fullmatch(text):
        return Unsubscribe(found[1])
    raise Violation("Unknown Protocol Operation")


def matches(pattern: str, subject: str) -> bool:
    """Whether a subscription takes a subject. Only its last word may be a wildcard."""
    if pattern.endswith(".>"):
        return subject.startswith(pattern[:-1])
    return pattern in (subject, f"{subject.rpartition('.')[0]}.*")


class Greeter(msgspec.Struct, frozen=True):
    """What a proxy says of itself to callers who have not logged in."""

    server_id: str  # random, and new with each start
    token_fingerprint: str


def info(name: str, proxy_port: int, server_port: int, greeter: Greeter) -> bytes:
    """The first line that a caller gets."""
    fields = {"server_name": name, "proxy_port": proxy_port, "server_port": server_port}
    fields |= {"max_payload": MAX_PAYLOAD_BYTES, "headers": True, "auth_required": True}
    return b"INFO " + msgspec.json.encode(fields | msgspec.structs.asdict(greeter)) + END


def parse_info(line: bytes) -> Greeter:
    """Raises `msgspec.DecodeError` unless `info` has made the line."""
    return msgspec.json.decode(line.removeprefix(b"INFO "), type=Greeter)


def error(reason: str) -> bytes:
    return f"-ERR '{reason}'".encode() + END


def delivery(subscription: str, message: Message) -> list[bytes]:
    """The parts to send, in order."""
    subject, _, headers, body = message
    sizes = f"{len(headers)} {len(headers) + len(body)}" if headers else len(body)
    start = f"{'HMSG' if headers else 'MSG'} {subject} {subscription} {sizes}\r\n"
    return [start.encode() + headers, body, END]
