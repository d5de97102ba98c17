"""Strangers and junk at every port of a cluster that the test started."""

import contextlib
import os
import random
import socket
import struct
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import psutil
import pytest

from graphtide.protocol.formats import PEER_FORMAT
from graphtide.protocol.reads import ANSWER, Answer, encode_greeting, encode_read
from graphtide.snapshots.stores.blobs import Blob
from graphtide_lab.runners.chaos.clients import hostile
from graphtide_lab.runners.chaos.clients.hostile import Address
from tests.black_box.clusters import Cluster, running
from tests.cluster.waiting import eventually


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("ports") / "cluster"
    with running(folder, "--workers", 2, "--relays", 1) as cluster:
        yield cluster


def ports(cluster: Cluster, program: str = "") -> set[Address]:
    pids = [pid for pid in cluster.pids() if program in " ".join(psutil.Process(pid).cmdline())]
    return hostile.listening(pids)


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


def newest_snapshot(cluster: Cluster) -> Blob:
    files = max(cluster.folder.glob("nodes/log-0/**/snapshots/p0-*"), key=os.path.getmtime)
    blob = Blob.parse(files.name)
    assert blob
    return blob


def test_stores_take_only_an_admin(cluster: Cluster) -> None:
    """The admin's token is the planted error."""
    blob, stores = newest_snapshot(cluster), ports(cluster, "node.store")
    assert stores
    for address in stores:
        for token in "", cluster.token("read"), cluster.token("write"):
            for verb in "get", "room":
                heard = say(address, to_store(token, verb, blob), 30)
                assert b"token is wrong" in heard and len(heard) < 64, heard
        assert b"refusal\xc0" in say(address, to_store(cluster.token("admin"), "room", blob), 30)


@pytest.mark.alone
def test_no_port_answers_a_stranger(cluster: Cluster) -> None:
    """Each is asked in every protocol. The read token is the planted error."""
    blob, key = newest_snapshot(cluster), cluster.client._client.partitioner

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

    for token, expected in ((cluster.token("read"), 7), ("read-" + os.urandom(24).hex(), 0)):
        with ThreadPoolExecutor(20) as pool:
            found = list(pool.map(partial(answers, token), ports(cluster)))
        assert sum(found) == expected


def test_junk_harms_no_port(cluster: Cluster) -> None:
    """Real openings with tokens, with bytes changed, cut and added, at every port of ours."""
    before, addresses = (
        [n["pids"] for n in cluster.status()["nodes"]],
        sorted(ports(cluster, "graphtide.")),
    )
    ids, blob = np.arange(300), newest_snapshot(cluster)
    right = cluster.client.read(ids, at_least=cluster.client.add_edges(ids, ids // 3)).embeddings
    openings = [
        (
            encode_greeting(cluster.token("read"), 0, p, cluster.client._client.partitioner),
            encode_read(0 * ids),
        )
        for p in (0, 1, 2**32 - 1)
    ]
    openings += [(b"", to_store(cluster.token("admin"), "get", blob)), (b"", bytes(12_000))]
    choices = random.Random(0)
    for _ in range(20_000):
        kept, sound = choices.choice(openings)
        words = bytearray(sound)
        for _ in range(choices.randrange(1, 5)):
            at = choices.randrange(choices.choice([24, len(words)]))
            words[at : at + choices.choice([1, 1, 4, 8])] = choices.choice(
                [choices.randbytes(1), b"\xff" * 4]
            )
        say(choices.choice(addresses), kept + words[: choices.choice([None, at])], 0.001)
    assert (
        cluster.client.read(ids, at_least=cluster.client.add_edges([], [])).embeddings == right
    ).all()
    assert before == [n["pids"] for n in cluster.status()["nodes"]]
    logs = [path.read_text() for path in cluster.folder.glob("cluster.run/*/output.log")]
    assert not [line for log in logs for line in log.splitlines() if "Traceback" in line]


@pytest.mark.alone
def test_an_upload_that_stalls_is_deleted(cluster: Cluster) -> None:
    def uploads() -> list[Path]:
        return list(cluster.folder.rglob("*.partial"))

    blob = msgspec.structs.replace(newest_snapshot(cluster), upload_id=10**6, size_bytes=1 << 20)
    with socket.create_connection(min(ports(cluster, "node.store"))) as store:
        part = framed({"size_bytes": blob.size_bytes}) + bytes(1000)
        store.sendall(to_store(cluster.token("admin"), "put", blob) + part)
        eventually(uploads, 5)
        eventually(lambda: not uploads(), 13)
