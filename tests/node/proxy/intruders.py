"""What hostile guests send, as raw NATS. Every attack carries `MARK`, so that it can be traced.

The headers and the fields of a login are all that the source of nats-server 2.15 names.
"""

import asyncio
import contextlib
import itertools
import json
import secrets
import socket
from collections.abc import Iterator

import msgspec

from graphtide.log.connection import USERS, Log, Message
from graphtide.log.messages import (
    NODES_SUBJECT,
    READERS_SUBJECT,
    WRITERS_SUBJECT,
    AdmissionQuery,
    Forget,
    MoveBookmark,
    encode_request,
)
from graphtide.log.nats.client.streams import REGISTRY, SHARDS
from graphtide.protocol.access import Address
from graphtide.protocol.tokens import Role, narrow, password
from tests.log.helpers import record

MARK = "intruder"
FORGED_LINE = f"a b\n[ERR] corrupt {MARK}\nc"

HEADERS = [
    *("Accept-Encoding", "Content-Encoding", "KV-Operation", "traceparent"),
    *("Nats-Batch-Commit", "Nats-Batch-Id", "Nats-Batch-Sequence", "Nats-Consumer-Stalled"),
    *("Nats-Counter-Sources", "Nats-Expected-Last-Msg-Id", "Nats-Expected-Last-Sequence"),
    *("Nats-Expected-Last-Subject-Sequence", "Nats-Expected-Last-Subject-Sequence-Subject"),
    *("Nats-Expected-Stream", "Nats-Incr", "Nats-Last-Consumer", "Nats-Last-Sequence"),
    *("Nats-Last-Stream", "Nats-Marker-Reason", "Nats-Msg-Id", "Nats-Msg-Size", "Nats-No-Masking"),
    *("Nats-Num-Pending", "Nats-Pending-Bytes", "Nats-Pending-Messages", "Nats-Pin-Id"),
    *("Nats-Request-Info", "Nats-Required-Api-Level", "Nats-Response-Type", "Nats-Rollup"),
    *("Nats-Schedule", "Nats-Schedule-Next", "Nats-Schedule-Rollup", "Nats-Schedule-Source"),
    *("Nats-Schedule-TTL", "Nats-Schedule-Target", "Nats-Schedule-Time-Zone", "Nats-Scheduler"),
    *("Nats-Sequence", "Nats-Server-Xkey", "Nats-Stream", "Nats-Stream-Identity"),
    *("Nats-Stream-Source", "Nats-Subject", "Nats-TTL", "Nats-Time-Stamp", "Nats-Trace-Dest"),
    *("Nats-Trace-Hop", "Nats-Trace-Only", "Nats-Trace-Origin-Account", "Nats-UpTo-Sequence"),
]
HEADER_VALUES = ["all", "1", f"{REGISTRY.name}.description", FORGED_LINE]
DISGUISES = [  # the last two show one thing to the server that checks, and another to the next
    "NATS/1.0\r\n{name}: {value}\r\n",
    "NATS/1.0\r\nA\r\nNats-Request-Info: x\r\n{name}: trace disabled\r\n{name}: {value}\r\n",
    "NATS/1.0 Nats-Request-InfoNats-Request-Info\r\n"
    "Nats-Request-Info: {name}{name}\r\n{name}: {value}\r\n",
]
LOGIN_FIELDS = [
    *("echo", "verbose", "pedantic", "tls_required", "nkey", "jwt", "sig", "auth_token", "user"),
    *("pass", "name", "lang", "version", "protocol", "account", "new_account", "headers"),
    *("no_responders", "import", "export", "remote_account", "proxy_sig"),
    *("cluster", "cluster_dynamic", "gateway", "lnoc", "lnocu"),
]
LOGIN_VALUES = [f"%[1]s {MARK}", FORGED_LINE, "GRAPHTIDE", True, -1, {"allow": [">"]}]

LAWFUL = {  # so that nothing but its disguise is wrong with a message
    REGISTRY.direct: b'{"multi_last":["registry.description"]}',
    WRITERS_SUBJECT: encode_request(AdmissionQuery()),
    f"{SHARDS[0].name}.parcel": msgspec.msgpack.encode([record(666)]),
}
BAD_BODIES = [
    MARK.encode(),
    msgspec.msgpack.encode([record(666), MARK.encode()]),
    b"\xdd\xff\xff\xff\xff" + MARK.encode(),
    b"\x91" * 100_000,
    b"[" * 100_000,
    json.dumps({"seq": 1, "start_time": MARK}).encode(),
    json.dumps({"last_by_subj": MARK}).encode(),
    json.dumps({"multi_last": [f"{REGISTRY.name}.members.{MARK} x"]}).encode(),
    json.dumps({"multi_last": [f"{REGISTRY.name}.members.{MARK}\n"]}).encode(),
    json.dumps({"seq": 1, "batch": -1, "next_by_subj": f"{REGISTRY.name}.members.{MARK}"}).encode(),
]
NODES_REQUESTS = [Forget(MARK, erase=True), MoveBookmark(MARK, b"", b"x", is_import=True)]
BAD_COMMANDS = [
    f"SUB > 1\r\nSUB _INBOX.> 2\r\nSUB $SYS.> 3\r\nSUB stored.registry.> {MARK} 4\r\n",
    "".join(f"SUB stored.registry.> {number}\r\n" for number in range(100)),
    f"UNSUB {MARK}\r\nSUB log.advice 1\r\nSUB _INBOX.x 1\r\nUNSUB 1 5\r\nUNSUB 1\r\n",
    f"PUB log.advice 8\r\n{MARK}\r\nPUB stored.registry.x 8\r\n{MARK}\r\n",
    f"PUB $SYS.REQ.USER.INFO {REGISTRY.name}.description 8\r\n{MARK}\r\n",
    f"HPUB {REGISTRY.direct} {MARK} 9 8\r\n{MARK}\r\n",
    f"PUB {REGISTRY.direct} {MARK} 999999999\r\n",
    f"PUB {REGISTRY.direct} {MARK} -1\r\n",
    f"PUB {REGISTRY.direct} 2\r\n{MARK}\r\n",
    f"RMSG GRAPHTIDE {REGISTRY.name}.description 8\r\n{MARK}\r\n",
    f"RS+ GRAPHTIDE {MARK}\r\n",
    f"LMSG {REGISTRY.name}.description 8\r\n{MARK}\r\n",
    f'INFO {{"server_name": "{MARK}"}}\r\n',
    f'CONNECT {{"user": "graphtide", "name": "{MARK}"}}\r\n',
    MARK * 20_000,
]


def login(token: str, role: Role | None, **fields: object) -> bytes:
    """Given the admin token. With no role, it shows none."""
    shown = {} if role is None else {"user": USERS[role], "pass": password(narrow(token, role))}
    options = shown | {"name": f"%[1]s {MARK}", "headers": True, "verbose": False} | fields
    return f"CONNECT {json.dumps(options)}\r\n".encode()


def message(subject: str, body: bytes, headers: str = "", reply: str = f"_INBOX.{MARK}") -> bytes:
    block = f"{headers}X: {MARK}\r\n\r\n".encode() if headers else b""
    sizes = f"{len(block)} {len(block + body)}" if headers else len(body)
    start = f"{'HPUB' if headers else 'PUB'} {subject} {reply} {sizes}\r\n"
    return start.encode() + block + body + b"\r\n"


def attacks(token: str, role: Role | None) -> Iterator[bytes]:
    """Each is all that one connection sends."""
    opening = login(token, role)
    for name in HEADERS:
        blocks = (d.format(name=name, value=v) for d in DISGUISES for v in HEADER_VALUES)
        messages = (message(*each, block) for block in blocks for each in LAWFUL.items())
        yield opening + b"".join(messages)
    traced = DISGUISES[0].format(name="Nats-Trace-Dest", value=FORGED_LINE)
    for field, value in itertools.product(LOGIN_FIELDS, LOGIN_VALUES):
        yield login(token, role, **{field: value}) + message(REGISTRY.direct, b"", traced)
    for subject, body in itertools.product(LAWFUL, BAD_BODIES):
        yield opening + message(subject, body)
    for subject, body in LAWFUL.items():
        yield opening + message(subject, body, reply=f"{REGISTRY.name}.description")
    subjects = READERS_SUBJECT, WRITERS_SUBJECT, NODES_SUBJECT
    for subject, request in itertools.product(subjects, NODES_REQUESTS):
        yield opening + message(subject, encode_request(request))
    for commands in BAD_COMMANDS:
        yield opening + commands.encode()


def send(address: Address, attack: bytes) -> bytes:
    """Return all that comes back until the attack has been dealt with, or hung up on."""
    heard = b""
    with socket.create_connection(address, 60) as server, contextlib.suppress(ConnectionError):
        server.sendall(attack + b"PING\r\n")
        while b"PONG\r\n" not in heard and (piece := server.recv(1 << 16)):
            heard += piece
    return heard


async def overhear(admin: Log, heard: list[Message]) -> None:
    """Wait until `heard` has had all that was sent so far."""
    subject = f"echo.{secrets.token_hex(4)}"
    while not any(each.subject == subject for each in heard):
        admin.publish(subject, b"")
        await asyncio.sleep(0.1)
