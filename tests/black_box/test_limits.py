"""Bounds on connections and on calls in flight, and what stays secret."""

import asyncio
import base64
import contextlib
import json
import pickle
import re
import socket
import time
from collections import Counter
from pathlib import Path
from urllib.parse import urlparse

import numpy as np
import psutil
import pytest

import graphtide
from graphtide_lab.faults.cluster import paused
from graphtide_lab.runners.chaos.clients import hostile
from graphtide_lab.runners.chaos.clients.hostile import Address
from tests.black_box.clusters import (
    Cluster,
)


def address_of(url: str) -> Address:
    return str(urlparse(url).hostname), urlparse(url).port or 0


def proxy(cluster: Cluster) -> Address:
    return address_of(cluster.status()["urls"][0])


def first_bytes(connection: socket.socket) -> bytes | None:
    connection.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        return connection.recv(12)
    return None


def still_open(connections: list[socket.socket]) -> int:
    def is_open(connection: socket.socket) -> bool:
        connection.setblocking(False)
        try:
            while connection.recv(1 << 16):
                pass
        except OSError as error:
            return isinstance(error, BlockingIOError)
        return False

    return sum(map(is_open, connections))


def test_the_check_for_hostile_guests_notices_an_admin(cluster: Cluster) -> None:
    """The planted error of `guests_get_nothing`: its harmless part, with a token that may."""
    host, port = proxy(cluster)

    def overheard(address: Address, role: str) -> bytes:
        """It listens only for a moment, in which a busy machine may not answer."""
        tries = (hostile.overhear(address, role, cluster.token(role)) for _ in range(100))
        return next(heard for heard in tries if b"PONG" in heard)

    heard = overheard((host, port + 3), "admin")
    assert list(hostile.breaches(heard, is_let_in=True)), heard
    heard = overheard(proxy(cluster), "write")
    assert not list(hostile.breaches(heard, is_let_in=True)), heard


def test_the_partitioning_key_is_in_no_output(cluster: Cluster, tmp_path: Path) -> None:
    """Any token can read it from the registry, which is also the planted error."""
    login = json.dumps({"user": "graphtide-read", "pass": cluster.token("read"), "headers": True})
    query = '{"multi_last":["registry.description"]}'
    words = f"CONNECT {login}\r\nSUB _INBOX.a 1\r\nPUB $JS.API.DIRECT.GET.registry _INBOX.a"
    with socket.create_connection(proxy(cluster), 5) as server:
        server.sendall(f"{words} {len(query)}\r\n{query}\r\n".encode())
        time.sleep(1)
        described = server.recv(1 << 20)
    key = base64.b64decode(re.findall(rb'"key":"([^"]+)"', described)[0])
    forms = [key, key.hex().encode(), base64.b64encode(key), repr(key)[2:-1].encode()]
    cluster.succeed("dump", tmp_path / "dump.parquet")
    cluster.succeed("backup", tmp_path / "keyless")
    files = [
        tmp_path / "dump.parquet",
        *(tmp_path / "keyless").rglob("*"),
        *cluster.folder.rglob("output.log"),
    ]
    pages = ("/", "/v1/status", "/metrics", "/metrics/workers", "/v1/log", "/v1/vertices/1")
    texts = {str(path): path.read_bytes() for path in files if path.is_file()}
    texts |= {page: cluster.http(page)[1] for page in pages}
    texts |= {
        "status": (cluster.succeed("status") + cluster.succeed("status", "--json")).encode(),
        "planted": described,
    }
    assert [name for name, text in texts.items() if any(f in text for f in forms)] == ["planted"]


def test_no_file_is_a_pickle(cluster: Cluster) -> None:
    def is_pickle(content: bytes) -> bool:
        return bool(re.match(rb"\x80[\2-\5].*\.$", content, re.DOTALL))

    assert is_pickle(pickle.dumps({"a": 1}))
    for path in cluster.folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError):  # the cluster deletes files as it runs
            assert not (path.is_file() and is_pickle(path.read_bytes())), path


@pytest.mark.alone
def test_writes_in_flight_are_bounded(cluster: Cluster) -> None:
    rows = np.arange(400_000)  # 7.2 MB, so that 37 fit

    async def flood() -> list[BaseException | None]:
        async with graphtide.connect_async(cluster.folder, token=cluster.token("write")) as a:
            with paused(cluster.pids("log")):
                calls = [asyncio.ensure_future(a.remove_edges(rows, rows)) for _ in range(45)]
                await asyncio.sleep(1)
                refused = [call.exception() for call in calls if call.done()]
            await asyncio.gather(*calls, return_exceptions=True)
            return refused

    refused = asyncio.run(flood())
    assert len(refused) == 8 and {type(each) for each in refused} == {graphtide.Overloaded}, refused


@pytest.mark.alone
def test_strangers_are_bounded(cluster: Cluster) -> None:
    """A log server's own two ports have NATS's limits. A plain socket is the planted error."""
    with socket.create_server(("127.0.0.1", 0), backlog=2000) as plain:  # noqa: SIM117
        with hostile.strangers(plain.getsockname(), 1100) as strangers:
            assert still_open(strangers) > 1024
    ours = [pid for pid in cluster.pids() if "nats-server" not in psutil.Process(pid).name()]
    for address in hostile.listening(ours):
        with hostile.strangers(address) as strangers:
            began = time.monotonic()
            cluster.client.read(
                [1, 2, 3, 4], at_least=cluster.client.add_edges([1], [2], timeout=3), timeout=3
            )
            time.sleep(1)
            kept = still_open(strangers)
            with graphtide.connect(cluster.folder, token=cluster.token("write"), timeout=5) as new:
                new.read(np.arange(20), at_least=new.add_edges([1], [2], timeout=3), timeout=3)
            assert cluster.http("/v1/vertices/1")[0] == 200
            time.sleep(max(0, began + 7 - time.monotonic()))
            assert kept <= 1024 and not still_open(strangers), (address, kept)


@pytest.mark.alone
def test_callers_of_the_gateway_are_bounded(cluster: Cluster) -> None:
    """Each asks for a position that never comes, since a gateway closes idle connections."""
    address = address_of(cluster.gateway_url)
    words = f"GET /v1/vertices/1?at_least={2**40}&timeout=90 HTTP/1.1\r\nHost: a\r\n"
    request, callers = f"{words}Authorization: Bearer {cluster.token('read')}\r\n\r\n".encode(), []
    with contextlib.ExitStack() as stack:
        for _ in range(42):
            some = stack.enter_context(hostile.strangers(address, 100))
            for caller in some:
                caller.sendall(request)
            callers += some
            time.sleep(0.3)
        time.sleep(3)
        found = Counter(map(first_bytes, callers))
    assert 4000 < found[None] <= 4096 and set(found) == {None, b"HTTP/1.1 503"}
    time.sleep(3)
    assert cluster.http("/v1/vertices/1")[0] == 200


@pytest.mark.alone
def test_the_gateway_holds_8_large_bodies(cluster: Cluster) -> None:
    """Eight that never end keep a ninth waiting until its timeout, and no small one."""
    head = (
        f"POST /v1/write HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {cluster.token('write')}\r\n"
    )
    head += "Content-Type: application/json\r\nContent-Length: 10000000\r\n\r\n"
    small = json.dumps({"updates": [{"src": 40, "dst": 1}]}).encode()
    address, found = address_of(cluster.gateway_url), []
    for count in (7, 8):
        with hostile.strangers(address, count) as callers:
            for caller in callers:
                caller.sendall(head.encode() + b" " * 1_000_000)
            time.sleep(0.3)
            found.append(
                [cluster.http("/v1/write?timeout=1", b)[0] for b in (small.ljust(10**5), small)]
            )
        time.sleep(1)
    assert found == [[200, 200], [503, 200]], found
