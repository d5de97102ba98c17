"""A guest who has the read token, the write token or none, and speaks NATS for itself.

It asks only the run's own cluster, inside a sandbox.
"""

import contextlib
import json
import os
import random
import re
import resource
import socket
import time
from collections.abc import Iterator
from urllib.parse import urlparse

import psutil

from graphtide_lab.runners.chaos.stage import Stage

Address = tuple[str, int]
USERS = {"read": "graphtide-read", "write": "graphtide-write", "admin": "graphtide"}
STREAMS = ("order", "shard0", "shard1", "registry", "checkpoints")
LOOKING = [f"$JS.API.{verb}.{s}" for verb in ("STREAM.INFO", "STREAM.MSG.GET") for s in STREAMS]
FORBIDDEN = [
    *LOOKING,
    *(f"$JS.API.STREAM.{verb}.{s}" for verb in ("PURGE", "DELETE", "UPDATE") for s in STREAMS),
    *(f"$JS.API.DIRECT.GET.{stream}" for stream in STREAMS[:3]),
    *("$JS.API.STREAM.LEADER.STEPDOWN.order", "$SYS.REQ.SERVER.PING", "$SYS.REQ.USER.INFO"),
    *("order.cut", "order.horizon", "registry.description", "registry.topology"),
    *("sequencer.7.nodes", "log.health", "log.rollback", "log.advice", "stores.holdings"),
]
FOR_WRITERS = ["shard0.parcel", "shard1.parcel", "shard2.parcel", "sequencer.7.writers"]
HEADERS = [
    b"",
    b"NATS/1.0\r\nNats-Rollup: all\r\n\r\n",
    b"NATS/1.0\r\nNats-Trace-Dest: registry.description\r\n\r\n",
    b"NATS/1.0\r\nNats-Schedule: @every 1s\r\nNats-Schedule-Target: order.cut\r\n\r\n",
    b"NATS/1.0 Nats-Request-InfoNats-Request-Info\r\n"
    b"Nats-Request-Info: Nats-TTLNats-TTL\r\nNats-TTL: bad\r\n\r\n",
]
_PATTERNS = (">", "_INBOX.>", "order.>", "shard0.>", "stored.>", "sequencer.>", "$SYS.>")
_MAY_HEAR = re.compile(rb"stored\.registry\.|log\.advice|_INBOX\.lawful")


def hostile_guest(stage: Stage) -> None:
    while not stage.says("stop"):
        role, url = random.choice(["", "read", "write"]), urlparse(random.choice(stage.urls))
        secret = (stage.dir / "tokens" / role).read_text().strip() if role else ""
        offset = random.choice([0, 0, 0, 0, 1, 2, 3])  # the proxy, the route, the store, the server
        with contextlib.suppress(OSError):
            heard = attack((str(url.hostname), (url.port or 0) + offset), role, secret)
            stage.note("attack", f"{role} {offset}")
            for breach in breaches(heard, is_let_in=bool(role) and offset == 0):
                stage.note("breach", f"with the token {role!r}, at port +{offset}: {breach}")
        time.sleep(0.05)


def overhear(address: Address, role: str, secret: str, more: bytes = b"") -> bytes:
    """All that comes back. Only answers at `_INBOX.lawful` were asked for with any right."""
    login = {"user": USERS.get(role, ""), "pass": secret, "headers": True, "verbose": False}
    words = [f"CONNECT {json.dumps(login)}\r\n".encode()]
    words += [f"SUB {pattern} {number}\r\n".encode() for number, pattern in enumerate(_PATTERNS)]
    words += [f"PUB {subject} _INBOX.loot 0\r\n\r\n".encode() for subject in LOOKING]
    heard = b""
    with socket.create_connection(address, 1) as server, contextlib.suppress(OSError):
        server.sendall(b"".join(words) + more + b"PING\r\n")
        server.settimeout(0.15)
        while len(heard) < 1 << 20 and (piece := server.recv(1 << 16)):
            heard += piece
    return heard


def attack(address: Address, role: str, secret: str) -> bytes:
    bodies = [b"", b'{"seq":1}']
    words = [_message(s, "_INBOX.loot", random.choice(bodies)) for s in random.sample(FORBIDDEN, 5)]
    lawful = ["$JS.API.DIRECT.GET.registry", *(FOR_WRITERS if role == "write" else [])]
    for subject in ["$JS.API.DIRECT.GET.registry", *FOR_WRITERS]:
        replies = ["_INBOX.lawful", "registry.description", "order.cut"]
        reply = random.choice(replies) if subject in lawful else "_INBOX.loot"
        body = random.choice([b"\x90", b"\x91\xc4\x08", b'{"seq":1}', b""])
        words.append(_message(subject, reply, body + os.urandom(random.choice([0, 8, 3000]))))
    return overhear(address, role, secret, b"".join(words))


def breaches(heard: bytes, *, is_let_in: bool) -> Iterator[str]:
    if b"PONG\r\n" in heard and not is_let_in:
        yield "it was let in"
    for subject in re.findall(rb"\r\nH?MSG (\S+) ", heard):
        if not _MAY_HEAR.match(subject):
            yield f"it heard {subject!r}"


def listening(pids: list[int]) -> set[Address]:
    found = (each for pid in pids for each in psutil.Process(pid).net_connections("tcp"))
    return {(each.laddr.ip, each.laddr.port) for each in found if each.status == psutil.CONN_LISTEN}


@contextlib.contextmanager
def strangers(address: Address, count: int = 1500) -> Iterator[list[socket.socket]]:
    """Connections that say nothing."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(socket.create_connection(address, 20)) for _ in range(count)]


def _message(subject: str, reply: str, body: bytes) -> bytes:
    headers = random.choice(HEADERS)
    verb, sizes = (
        ("HPUB", f"{len(headers)} {len(headers + body)}") if headers else ("PUB", len(body))
    )
    return f"{verb} {subject} {reply} {sizes}\r\n".encode() + headers + body + b"\r\n"
