"""What crosses the wire, in a network that has nothing but the test's own cluster."""

import contextlib
import pickle
import socket
import ssl
import struct
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import graphtide
from graphtide.system import tls
from graphtide_lab.runners.chaos.clients import hostile
from graphtide_lab.runners.chaos.clients.hostile import Address
from tests.black_box.clusters import Cluster, sandboxed

Flow = tuple[int, ...]  # a protocol, and two ports


ROW = np.array([[1.25, -2.5, 3.75, 5] * 4], np.float32)
PICKLE = b"\x80\x04\x95", b"\x80\x05\x95"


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


def traffic(cluster: Cluster, *options: object) -> dict[Flow, bytes]:
    """All that is said from a cluster's start, through writes, reads, a dump and a backup."""
    with overheard() as flows:
        cluster.succeed("up", "--cores", 1, "--relays", 1, *options)
        with graphtide.connect(cluster.folder, token=cluster.token("write")) as client:
            for n in range(50):
                client.add_edges([n], [n + 1])
                client.read(np.arange(60), at_least=client.set_features([n], ROW))
                time.sleep(0.05)
        for verb in ("dump", "backup"):
            cluster.succeed(verb, cluster.folder.with_name(verb))
    return {flow: bytes(said) for flow, said in flows.items() if said}


def has_pickle(said: bytes) -> bool:
    """One that begins with a frame whose length leads to its last opcode."""
    for start in PICKLE:
        for rest in said.split(start)[1:]:
            length = int.from_bytes(rest[:8], "little")
            if rest[7 + length : 8 + length] == b".":
                return True
    return False


@sandboxed
def test_the_plain_wire_has_no_pickle(tmp_path: Path) -> None:
    """It is also the control of the test of TLS: tokens and features are there to see."""
    with Cluster(tmp_path / "cluster") as cluster:
        said = b"".join(traffic(cluster).values())
    assert cluster.token("write").encode() in said and ROW.tobytes() in said
    assert not has_pickle(said) and has_pickle(said + pickle.dumps({"a": 1}))


def shakes_hands(address: Address, version: ssl.TLSVersion) -> bool:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.maximum_version = version
    with contextlib.suppress(OSError), socket.create_connection(address, 2) as plain:
        context.wrap_socket(plain).close()
        return True
    return False


def is_fooled(token: str, cluster: Cluster) -> bool:
    """Whether a client sends a byte to a server that has whatever key follows from `token`."""
    key, forged = cluster.folder.with_name("key"), cluster.folder.with_name("forged")
    key.write_bytes(tls.private_key("admin-" + token.partition("-")[2]))
    certificate = cluster.folder / "tokens" / "authority.pem"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    try:
        context.load_cert_chain(certificate, key)
    except ssl.SSLError:  # the key is not the authority's, so it needs a certificate of its own
        name = subprocess.check_output(
            ["openssl", "x509", "-in", certificate, "-noout", "-subject"]
        )
        subject = "/CN=" + name.decode().rpartition("=")[2].strip()
        words = ["openssl", "req", "-x509", "-key", key, "-subj", subject]
        forged.write_bytes(subprocess.check_output(words))
        context.load_cert_chain(forged, key)
    heard: list[bytes] = []

    def pose() -> None:
        with contextlib.suppress(OSError), context.wrap_socket(server.accept()[0], True) as caller:
            caller.sendall(b'INFO {"headers":true,"max_payload":8388608}\r\n')
            heard.append(caller.recv(4096))

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=pose, daemon=True).start()
        url, token = f"nats://127.0.0.1:{server.getsockname()[1]}", cluster.token("read")
        with pytest.raises(graphtide.Error):
            graphtide.connect(url, token=token, timeout=3)
    return any(heard)


@sandboxed
def test_with_tls_every_connection_is_tls_1_3(tmp_path: Path) -> None:
    """The admin, who can pose as a node, is the planted error."""
    with Cluster(tmp_path / "cluster") as cluster:
        flows, ours = traffic(cluster, "--tls"), hostile.listening(cluster.pids())
        numbers = {port for _, port in ours}
        streams = {f: said for f, said in flows.items() if f[0] == 6 and numbers & set(f[1:])}
        assert streams
        assert not [(f, s[:60]) for f, s in streams.items() if not s.startswith(b"\x16\x03")]
        said, tokens = (
            b"".join(flows.values()),
            list(map(cluster.token, ("read", "write", "admin"))),
        )
        secrets = [token.partition(".")[0].encode() for token in tokens]
        assert not any(each in said for each in (ROW.tobytes(), *secrets))
        assert not [a for a in ours if shakes_hands(a, ssl.TLSVersion.TLSv1_2)]
        assert not [a for a in ours if not shakes_hands(a, ssl.TLSVersion.TLSv1_3)]
        assert [is_fooled(token, cluster) for token in tokens] == [False, False, True]
