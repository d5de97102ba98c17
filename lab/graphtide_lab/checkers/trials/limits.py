"""Bounds and secrets."""

import asyncio
import base64
import contextlib
import json
import os
import pickle
import re
import socket
import subprocess
import sys
import time
from collections import Counter, defaultdict
from urllib.parse import urlparse

import numpy as np
import psutil

import graphtide
from graphtide import AsyncClient, Client
from graphtide_lab.checkers.trials import site
from graphtide_lab.checkers.trials.site import (
    DIR,
    TOP,
    cli,
    gateway_url,
    http,
    ok,
    pids,
    secret,
    status,
    trial,
)
from graphtide_lab.faults.cluster import paused
from graphtide_lab.runners.chaos.clients import hostile
from graphtide_lab.runners.chaos.clients.hostile import Address


def address_of(url: str) -> Address:
    return str(urlparse(url).hostname), urlparse(url).port or 0


def proxy() -> Address:
    return address_of(status()["urls"][0])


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


@trial
def an_admin_is_a_breach(c: Client) -> None:
    """The planted error of `guests_get_nothing`: its harmless part, with a token that may."""
    host, port = proxy()
    heard = hostile.overhear((host, port + 3), "admin", secret("admin"))
    assert list(hostile.breaches(heard, is_let_in=True)), heard
    heard = hostile.overhear(proxy(), "write", secret("write"))
    assert b"PONG" in heard and not list(hostile.breaches(heard, is_let_in=True)), heard


@trial
def strangers_are_bounded(c: Client) -> None:
    """A log server's inner ports have NATS's limits. A plain socket is the planted error."""
    with socket.create_server(("127.0.0.1", 0), backlog=2000) as plain:  # noqa: SIM117
        with hostile.strangers(plain.getsockname(), 1100) as strangers:
            assert still_open(strangers) > 1024
    ours = [pid for pid in pids() if "nats-server" not in psutil.Process(pid).name()]
    for address in hostile.listening(ours):
        with hostile.strangers(address) as strangers:
            began = time.monotonic()
            c.read([1, 2, 3, 4], at_least=c.add_edges([1], [2], timeout=3), timeout=3)
            time.sleep(1)
            kept = still_open(strangers)
            with graphtide.connect(DIR, token=secret("write"), timeout=5) as new:
                new.read(np.arange(20), at_least=new.add_edges([1], [2], timeout=3), timeout=3)
            assert http("/v1/vertices/1")[0] == 200
            time.sleep(max(0, began + 7 - time.monotonic()))
            assert kept <= 1024 and not still_open(strangers), (address, kept)


@trial
def callers_are_bounded(c: Client) -> None:
    """Each asks for a position that never comes, since a gateway closes idle connections."""
    address = address_of(gateway_url())
    words = f"GET /v1/vertices/1?at_least={2**40}&timeout=90 HTTP/1.1\r\nHost: a\r\n"
    request, callers = f"{words}Authorization: Bearer {secret('read')}\r\n\r\n".encode(), []
    with contextlib.ExitStack() as stack:
        for _ in range(42):
            some = stack.enter_context(hostile.strangers(address, 100))
            for caller in some:
                caller.sendall(request)
            callers += some
            time.sleep(0.3)
        time.sleep(3)
        found = Counter(map(first_bytes, callers))
    print("   ", found)
    assert 4000 < found[None] <= 4096 and set(found) == {None, b"HTTP/1.1 503"}
    time.sleep(3)
    assert http("/v1/vertices/1")[0] == 200


@trial
def writes_in_flight_are_bounded(c: Client) -> None:
    rows = np.arange(400_000)  # 7.2 MB, so that 37 fit

    async def flood() -> list[BaseException | None]:
        async with graphtide.connect_async(DIR, token=secret("write")) as a:
            with paused(pids("log")):
                calls = [asyncio.ensure_future(a.remove_edges(rows, rows)) for _ in range(45)]
                await asyncio.sleep(1)
                refused = [call.exception() for call in calls if call.done()]
            await asyncio.gather(*calls, return_exceptions=True)
            return refused

    refused = asyncio.run(flood())
    assert len(refused) == 8 and {type(each) for each in refused} == {graphtide.Overloaded}, refused


@trial
def overload_keeps_the_pace(c: Client) -> None:
    """1,200 writes in flight get 70% as much saved as 16 do, and none is held over 8 s."""
    rows = np.arange(20_000)

    async def offer(clients: int, tasks: int) -> dict[str, float]:
        found, until = defaultdict[str, float](float), time.monotonic() + 25

        async def keep_writing(a: AsyncClient) -> None:
            while (began := time.monotonic()) < until:
                try:
                    await a.remove_edges(rows, rows)
                    found["saved"] += until - 15 < time.monotonic() < until
                except graphtide.Overloaded as error:
                    found["refused"] += 1
                    found[str(error)[:25]] += 1
                    found["held"] = max(found["held"], time.monotonic() - began)
                    await asyncio.sleep(0.5)

        async def client() -> None:
            async with graphtide.connect_async(DIR, token=secret("write")) as a:
                await asyncio.gather(*(keep_writing(a) for _ in range(tasks)))

        used = time.process_time()
        await asyncio.gather(*(client() for _ in range(clients)))
        found["the control: this process's CPU, s"] = time.process_time() - used
        return found

    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cpus)})
    usual, flooded = asyncio.run(offer(4, 4)), asyncio.run(offer(40, 30))
    os.sched_setaffinity(0, cpus)
    print("   ", usual, flooded)
    assert flooded["refused"] and flooded["saved"] > 0.7 * usual["saved"] and flooded["held"] < 8


@trial
def key_is_secret(c: Client) -> None:
    """Any token can read it from the registry, which is also the planted error."""
    login = json.dumps({"user": "graphtide-read", "pass": secret("read"), "headers": True})
    query = '{"multi_last":["registry.description"]}'
    words = f"CONNECT {login}\r\nSUB _INBOX.a 1\r\nPUB $JS.API.DIRECT.GET.registry _INBOX.a"
    with socket.create_connection(proxy(), 5) as server:
        server.sendall(f"{words} {len(query)}\r\n{query}\r\n".encode())
        time.sleep(1)
        described = server.recv(1 << 20)
    key = base64.b64decode(re.findall(rb'"key":"([^"]+)"', described)[0])
    forms = [key, key.hex().encode(), base64.b64encode(key), repr(key)[2:-1].encode()]
    ok("dump", TOP / "dump.parquet"), ok("backup", TOP / "keyless")
    files = [TOP / "dump.parquet", *(TOP / "keyless").rglob("*"), *DIR.rglob("output.log")]
    pages = ("/", "/v1/status", "/metrics", "/metrics/workers", "/v1/log", "/v1/vertices/1")
    texts = {str(path): path.read_bytes() for path in files if path.is_file()}
    texts |= {page: http(page)[1] for page in pages}
    texts |= {"status": (ok("status") + ok("status", "--json")).encode(), "planted": described}
    assert [name for name, text in texts.items() if any(f in text for f in forms)] == ["planted"]


@trial
def no_file_is_a_pickle(c: Client) -> None:
    (DIR / "planted").write_bytes(pickle.dumps({"a": 1}))
    files = {path.name: path.read_bytes() for path in DIR.rglob("*") if path.is_file()}
    pickles = [n for n, text in files.items() if re.match(rb"\x80[\2-\5].*\.$", text, re.DOTALL)]
    assert pickles == ["planted"], pickles
    (cache := TOP / "cache" / "graphtide").mkdir(0o700, parents=True)
    os.chown(cache, 12345, 12345)
    words = [sys.executable, "-c", "import graphtide.node.worker.process"]
    variables = os.environ | {"XDG_CACHE_HOME": str(cache.parent)}
    done = subprocess.run(words, env=variables, capture_output=True, text=True)
    assert done.returncode and "another user" in done.stderr, done.stderr


@trial
def killed_resize_is_undone(c: Client) -> None:
    before = c.read(np.arange(50), at_least=c.add_edges(np.arange(49), np.arange(1, 50)))
    words = [sys.executable, "-m", "graphtide", "resize", "--dir", str(DIR), "--workers", "3"]
    for mend in (["resize"], ["down", "up"]):
        with subprocess.Popen(words) as resize:
            while resize.poll() is None and not any("joining" in w for w in status()["warnings"]):
                pass
            resize.kill()
        for verb in mend:
            ok(verb)
        assert not status()["warnings"], status()["warnings"]
        assert (c.read(np.arange(50)).embeddings == before.embeddings).all()
    assert cli("resize", "--workers", 1).returncode == 0
    assert (c.read(np.arange(50)).embeddings == before.embeddings).all()


if __name__ == "__main__":
    *servers, client = sorted(os.sched_getaffinity(0))  # so that a flood takes no server's core
    site.main("--cpus", ",".join(map(str, servers)))
