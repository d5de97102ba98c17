"""Every port, and what crosses the wire.

It needs root, to listen to its own network. Only its greetings are the system's own code.
"""

import contextlib
import json
import os
import pickle
import random
import socket
import ssl
import struct
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import psutil

import graphtide
from graphtide import Client
from graphtide.protocol.formats import PEER_FORMAT
from graphtide.protocol.reads import ANSWER, Answer, encode_greeting, encode_read
from graphtide.snapshots.stores.blobs import Blob
from graphtide_lab.checkers.trials import site
from graphtide_lab.checkers.trials.site import (
    DIR,
    TOP,
    cli,
    http,
    ok,
    raises,
    secret,
    soon,
    status,
    trial,
)
from graphtide_lab.faults import sandbox
from graphtide_lab.runners.chaos.clients import hostile
from graphtide_lab.runners.chaos.clients.hostile import Address

Flow = tuple[int, ...]  # a protocol, and two ports

_ROW = np.array([[1.25, -2.5, 3.75, 5] * 4], np.float32)
_PICKLE = b"\x80\x04\x95", b"\x80\x05\x95"


def ports(program: str = "", folder: Path = DIR) -> set[Address]:
    nodes = json.loads(cli("status", "--json", dir=folder).stdout)["nodes"]
    pids = [pid for node in nodes for pid in node["pids"]]
    return hostile.listening([p for p in pids if program in " ".join(psutil.Process(p).cmdline())])


def say(address: Address, words: bytes, patience: float = 0.3) -> bytes:
    heard = b""
    with socket.create_connection(address, 5) as server, contextlib.suppress(OSError):
        server.sendall(words)
        server.settimeout(patience)
        while len(heard) < 1 << 20 and (piece := server.recv(1 << 16)):
            heard += piece
    return heard


def to_store(token: str, verb: str, blob: Blob) -> bytes:
    return framed({"token": token, "verb": verb, "blob": blob})


def framed(message: object) -> bytes:
    body = msgspec.msgpack.encode(message)
    return struct.pack("<HH", len(body), PEER_FORMAT) + body


def newest_snapshot() -> Blob:
    files = max(DIR.glob("nodes/log-0/**/snapshots/p0-*"), key=os.path.getmtime)
    blob = Blob.parse(files.name)
    assert blob
    return blob


@contextlib.contextmanager
def overheard() -> Iterator[dict[Flow, bytearray]]:
    """The payload of each flow on loopback, by its protocol and ports."""
    flows, is_over = defaultdict[Flow, bytearray](bytearray), threading.Event()
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800))
    wire.setsockopt(socket.SOL_SOCKET, 33, 1 << 28)  # SO_RCVBUFFORCE
    wire.settimeout(0.2)

    def listen() -> None:
        while not is_over.is_set():
            with contextlib.suppress(TimeoutError):
                packet = wire.recv(1 << 17)
                start = 20 + (4 * (packet[32] >> 4) if packet[9] == 6 else 8)
                flows[packet[9], *struct.unpack("!HH", packet[20:24])] += packet[start:]

    with wire:
        (thread := threading.Thread(target=listen)).start()
        try:
            yield flows
        finally:
            is_over.set()
            thread.join()


def traffic(folder: Path, *options: object) -> dict[Flow, bytes]:
    """All that is said from a cluster's start, through writes, reads, a dump and a backup."""
    with overheard() as flows:
        ok("up", *options, dir=folder)
        with graphtide.connect(folder, token=secret("write", folder)) as client:
            for n in range(50):
                client.add_edges([n], [n + 1])
                client.read(np.arange(60), at_least=client.set_features([n], _ROW))
                time.sleep(0.05)
        for verb in ("dump", "backup"):
            ok(verb, TOP / f"{folder.name}-{verb}", dir=folder)
    return {flow: bytes(said) for flow, said in flows.items() if said}


def has_pickle(said: bytes) -> bool:
    """One that begins with a frame whose length leads to its last opcode."""
    for start in _PICKLE:
        for rest in said.split(start)[1:]:
            length = int.from_bytes(rest[:8], "little")
            if rest[7 + length : 8 + length] == b".":
                return True
    return False


@trial
def stores_take_only_an_admin(c: Client) -> None:
    """The admin's token is the planted error."""
    blob = newest_snapshot()
    for address in ports("node.store"):
        sizes = {
            role: len(say(address, to_store(token, "get", blob)))
            for role, token in (("none", ""), *((r, secret(r)) for r in ("read", "write")))
        }
        assert max(sizes.values()) < 64, sizes
        for role in ("read", "write", "admin"):
            is_refused = b"token is wrong" in say(address, to_store(secret(role), "room", blob))
            assert is_refused == (role != "admin")


@trial
def no_port_answers_a_stranger(c: Client) -> None:
    """Each is asked in every protocol. The read token is the planted error."""
    blob, key = newest_snapshot(), c._client.partitioner

    def answers(token: str, address: Address) -> bool:
        asked = f"GET /v1/log HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n"
        heard = [
            say(address, encode_greeting(token, 0, part, key), 1) for part in (0, 1, 2**32 - 1)
        ]
        return (
            any(each and not len(each) % ANSWER.size and each[0] == Answer.STATUS for each in heard)
            or b"PONG" in hostile.overhear(address, "read", token)
            or b" 200 " in say(address, asked.encode(), 1)
            or b"refusal\xc0" in say(address, to_store(token, "room", blob), 1)
        )

    for token, expected in ((secret("read"), 7), ("read-" + os.urandom(24).hex(), 0)):
        with ThreadPoolExecutor(20) as pool:
            found = list(pool.map(partial(answers, token), ports()))
        print(f"    {sum(found)} of {len(found)} ports answer")
        assert sum(found) == expected


@trial
def junk_harms_no_port(c: Client) -> None:
    """Real openings with tokens, with bytes changed, cut and added, at every port of ours."""
    before, addresses = [n["pids"] for n in status()["nodes"]], list(ports("graphtide."))
    ids, blob = np.arange(300), newest_snapshot()
    right = c.read(ids, at_least=c.add_edges(ids, ids // 3)).embeddings
    openings = [
        (encode_greeting(secret("read"), 0, p, c._client.partitioner), encode_read(0 * ids))
        for p in (0, 1, 2**32 - 1)
    ]
    openings += [(b"", to_store(secret("admin"), "get", blob)), (b"", bytes(12_000))]
    for _ in range(20_000):
        kept, sound = random.choice(openings)
        words = bytearray(sound)
        for _ in range(random.randrange(1, 5)):
            at = random.randrange(random.choice([24, len(words)]))
            words[at : at + random.choice([1, 1, 4, 8])] = random.choice(
                [os.urandom(1), b"\xff" * 4]
            )
        say(random.choice(addresses), kept + words[: random.choice([None, at])], 0.001)
    assert (c.read(ids, at_least=c.add_edges([], [])).embeddings == right).all()
    assert before == [n["pids"] for n in status()["nodes"]]
    logs = [path.read_text() for path in DIR.glob("cluster.run/*/output.log")]
    assert not [line for log in logs for line in log.splitlines() if "Traceback" in line]


@trial
def broken_uploads_go(c: Client) -> None:
    def uploads() -> list[Path]:
        return list(DIR.rglob("*.partial"))

    blob = msgspec.structs.replace(newest_snapshot(), upload_id=10**6, size_bytes=1 << 20)
    with socket.create_connection(min(ports("node.store"))) as store:
        part = framed({"size_bytes": blob.size_bytes}) + bytes(1000)
        store.sendall(to_store(secret("admin"), "put", blob) + part)
        soon(uploads, 5)
        soon(lambda: not uploads(), 13)


@trial
def gateway_holds_8_large_bodies(c: Client) -> None:
    """Eight that never end keep a ninth waiting until its timeout, and no small one."""
    head = f"POST /v1/write HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {secret('write')}\r\n"
    head += "Content-Type: application/json\r\nContent-Length: 10000000\r\n\r\n"
    small = json.dumps({"updates": [{"src": 40, "dst": 1}]}).encode()
    [address], found = ports("gateway.server"), []
    for count in (7, 8):
        with hostile.strangers(address, count) as callers:
            for caller in callers:
                caller.sendall(head.encode() + b" " * 1_000_000)
            time.sleep(0.3)
            found.append([http("/v1/write?timeout=1", b)[0] for b in (small.ljust(10**5), small)])
        time.sleep(1)
    assert found == [[200, 200], [503, 200]], found


@trial
def plain_wire_has_no_pickle(c: Client) -> None:
    """It is also the planted error of the next trial: tokens and features are there to see."""
    try:
        flows = traffic(folder := TOP / "plain", "--cores", 1, "--relays", 1)
    finally:
        cli("down", dir=TOP / "plain")
    said = b"".join(flows.values())
    print(f"    {len(flows)} flows, {len(said):,} bytes")
    assert secret("write", folder).encode() in said and _ROW.tobytes() in said
    assert not has_pickle(said) and has_pickle(said + pickle.dumps({"a": 1}))


def shakes_hands(address: Address, version: ssl.TLSVersion) -> bool:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.maximum_version = version
    with contextlib.suppress(OSError), socket.create_connection(address, 2) as plain:
        context.wrap_socket(plain).close()
        return True
    return False


def is_fooled(token: str, folder: Path) -> bool:
    """Whether a client sends a byte to a server that has whatever key follows from `token`."""
    program = "import sys; from graphtide.system import tls; t = sys.argv[1];"
    program += "sys.stdout.buffer.write(tls.private_key('admin-' + t.partition('-')[2]))"
    (TOP / "key").write_bytes(subprocess.check_output([sys.executable, "-c", program, token]))
    certificate = folder / "tokens" / "authority.pem"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    try:
        context.load_cert_chain(certificate, TOP / "key")
    except ssl.SSLError:  # the key is not the authority's, so it needs a certificate of its own
        name = subprocess.check_output(
            ["openssl", "x509", "-in", certificate, "-noout", "-subject"]
        )
        subject = "/CN=" + name.decode().rpartition("=")[2].strip()
        words = ["openssl", "req", "-x509", "-key", f"{TOP}/key", "-subj", subject]
        (TOP / "forged").write_bytes(subprocess.check_output(words))
        context.load_cert_chain(TOP / "forged", TOP / "key")
    heard: list[bytes] = []

    def pose() -> None:
        with contextlib.suppress(OSError), context.wrap_socket(server.accept()[0], True) as caller:
            caller.sendall(b'INFO {"headers":true,"max_payload":8388608}\r\n')
            heard.append(caller.recv(4096))

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=pose, daemon=True).start()
        url, token = f"nats://127.0.0.1:{server.getsockname()[1]}", secret("read", folder)
        raises(graphtide.Error, graphtide.connect, url, token=token, timeout=3)
    return any(heard)


@trial
def all_is_tls_1_3(c: Client) -> None:
    """The admin, who can pose as a node, is the planted error."""
    known = {port for _, port in ports()}
    try:
        flows = traffic(folder := TOP / "tls", "--cores", 1, "--relays", 1, "--tls")
        ours = ports(folder=folder)
        numbers = {port for _, port in ours} - known
        streams = {f: said for f, said in flows.items() if f[0] == 6 and numbers & set(f[1:])}
        print(f"    {len(streams)} flows of TCP at {len(ours)} ports")
        assert not [(f, s[:60]) for f, s in streams.items() if not s.startswith(b"\x16\x03")]
        said = b"".join(flows.values())
        tokens = [secret(role, folder).partition(".")[0] for role in ("read", "write", "admin")]
        assert not any(each in said for each in (_ROW.tobytes(), *map(str.encode, tokens)))
        assert not [a for a in ours if shakes_hands(a, ssl.TLSVersion.TLSv1_2)]
        assert not [a for a in ours if not shakes_hands(a, ssl.TLSVersion.TLSv1_3)]
        fooled = [is_fooled(secret(role, folder), folder) for role in ("read", "write", "admin")]
        assert fooled == [False, False, True], fooled
    finally:
        cli("down", dir=TOP / "tls")


if __name__ == "__main__":
    sandbox.enter()
    site.main("--relays", 1)
