"""How fast a gateway answers each kind of request. Every answer is checked.

    python -m graphtide_lab.micro.gateway [--cores 4] [KIND:SIZE:IN_FLIGHT]...

The kinds are the methods of `gateway_calls.Calls`. Each caller keeps its connection, and asks again
as soon as it has checked an answer. Times include its decoding. Other writes go on meanwhile, and
no answer may be older than one that its process had before it asked, on whichever connection.
"""

import argparse
import asyncio
import itertools
import multiprocessing
import os
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from pathlib import Path
from threading import Barrier
from typing import NamedTuple

import httptools
import numpy as np
import psutil
import uvloop

import graphtide
from graphtide import Op, Updates
from graphtide.client.target import resolve
from graphtide.cluster.local import commands as local
from graphtide.cluster.settings import LOOPBACK
from graphtide.model.files import stand_in
from graphtide.node.tuning import exempt_from_collection, keep_freed_memory
from graphtide.protocol.tokens import narrow
from graphtide_lab.checkers.oracle import Oracle
from graphtide_lab.micro.gateway_calls import LOADED_BELOW, Call, Calls, Graph, skewed

WIDTH, VERTICES, EDGES = 64, 25_000, 300_000
CASES = (
    "json:1:1 json:100:1 json:1000:1 json:10000:1 json:1:32 json:100:16 "
    "arrow:100:1 arrow:10000:1 arrow:100:16 arrow:1000:16 arrow:10000:16 "
    "assuming:1:1 assuming:1000:1 edges:10:1 edges:10000:1 features:1:1 features:1000:1 "
    "write:1:1 write:1:32 write:1000:4"
)
WARM_UP_S, WRITE_INTERVAL_S = 0.5, 0.02


class Case(NamedTuple):
    kind: str
    size: int
    in_flight: int


class _Connection(asyncio.Protocol):
    def __init__(self) -> None:
        self.answer: asyncio.Future[tuple[int, bytes]]
        self._parser, self._pieces = httptools.HttpResponseParser(self), list[bytes]()

    def data_received(self, data: bytes) -> None:
        self._parser.feed_data(data)

    def on_body(self, piece: bytes) -> None:
        self._pieces.append(piece)

    def on_message_complete(self) -> None:
        self.answer.set_result((self._parser.get_status_code(), b"".join(self._pieces)))
        self._pieces.clear()

    def connection_lost(self, exc: Exception | None) -> None:
        if not self.answer.done():
            self.answer.set_exception(exc or ConnectionResetError())


def keep_calling(root: Path, port: int, case: Case, seconds: float, ready: Barrier) -> list[float]:
    """One process of callers. Returns how long each call took that ended in the measured time."""
    token, took_s, newest = resolve(root / "cluster", None).token, list[float](), 0

    def request(call: Call) -> bytes:
        head = f"{'POST' if call.body else 'GET'} {call.path} HTTP/1.1\r\nHost: {LOOPBACK}\r\n"
        head += f"Authorization: Bearer {narrow(token, call.role)}\r\n"
        head += f"Content-Type: {call.media_type}\r\n"
        return f"{head}Content-Length: {len(call.body)}\r\n\r\n".encode() + call.body

    async def caller(from_s: float) -> None:
        nonlocal newest
        loop = asyncio.get_running_loop()
        transport, connection = await loop.create_connection(_Connection, LOOPBACK, port)
        while (began_s := time.monotonic()) < from_s + seconds:
            (call, sent), least, connection.answer = next(turns), newest, loop.create_future()
            transport.write(sent)
            status, body = await connection.answer
            assert status == 200, body
            answer = call.decode(body)
            if from_s <= (ended_s := time.monotonic()) < from_s + seconds:
                took_s.append(ended_s - began_s)
            position = call.check(answer)
            assert position >= least, "a position went backwards"
            newest = max(newest, position)
        transport.close()

    async def callers(from_s: float) -> None:
        await asyncio.gather(*(caller(from_s) for _ in range(case.in_flight)))

    keep_freed_memory()
    with graphtide.connect(root / "cluster") as client:
        calls = Calls(Graph(**np.load(root / "graph.npz")), client)
        drawn = [getattr(calls, case.kind)(case.size) for _ in range(20 + 500 // case.size)]
        turns = itertools.cycle([(call, request(call)) for call in drawn])
        exempt_from_collection()
        ready.wait(120)
        uvloop.run(callers(time.monotonic() + WARM_UP_S))
        calls.check_writes()
    return took_s


def load_graph(client: graphtide.Client) -> Graph:
    random, oracle = np.random.default_rng(), Oracle(stand_in(WIDTH))
    ids = random.integers(LOADED_BELOW, size=VERTICES)
    features = random.normal(size=(VERTICES, WIDTH)).astype(np.float32)
    ends = random.choice(ids, EDGES), ids[skewed(random, VERTICES, EDGES)]
    ends[1][:10_000] = ids[0]  # as many as one request may list
    for updates in (
        Updates(np.full(VERTICES, Op.SET_FEATURES), ids, features=features),
        Updates(np.full(EDGES, Op.ADD_EDGE), *ends),
    ):
        position = client.write(updates, timeout=120)
        oracle.apply(updates)
    embeddings = client.read(ids, at_least=position, timeout=120).embeddings
    assert not oracle.reference(ids).wrong(embeddings).any()
    return Graph(ids, features, embeddings)


@contextmanager
def gateway(root: Path, cores: int, source: str | None) -> Iterator[tuple[int, psutil.Process]]:
    """Its port, and its supervisor."""
    with socket.create_server((LOOPBACK, 0)) as free:
        port = free.getsockname()[1]
    access = resolve(root / "cluster", None)
    command = [sys.executable, "-m", "graphtide", "node", "--role=gateway", f"--cores={cores}"]
    command += [f"--log={','.join(access.urls)}", f"--port={port}", f"--dir={root / str(port)}"]
    given = {"GRAPHTIDE_TOKEN": access.token} | ({"PYTHONPATH": source} if source else {})
    with subprocess.Popen(command, env=os.environ | given, stderr=subprocess.DEVNULL) as node:
        try:
            while not _is_listening(port):
                assert node.poll() is None, "the gateway has ended"
                time.sleep(0.1)
            yield port, psutil.Process(node.pid)
        finally:
            node.terminate()


def _is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return not probe.connect_ex((LOOPBACK, port))


def _cpu_s(node: psutil.Process) -> float:
    return float(sum(sum(each.cpu_times()[:2]) for each in node.children(recursive=True)))


def measure(root: Path, client: graphtide.Client, options: argparse.Namespace) -> None:
    spawning, seconds = multiprocessing.get_context("spawn"), options.seconds
    with (
        gateway(root, options.cores, options.source) as (port, node),
        spawning.Manager() as manager,
        ProcessPoolExecutor(options.callers, spawning) as pool,
    ):
        print(f"{'':16} requests/s  ids or edges/s   p50 ms   p99 ms  cores  CPU us/request")
        for name in options.cases:
            kind, size, in_flight = name.split(":")
            shares = np.bincount(np.arange(int(in_flight)) % options.callers).tolist()
            ready = manager.Barrier(len(shares))
            cases, cpu_s = [Case(kind, int(size), share) for share in shares], _cpu_s(node)
            running = [pool.submit(keep_calling, root, port, c, seconds, ready) for c in cases]
            while wait(running, WRITE_INTERVAL_S).not_done:
                client.set_features([LOADED_BELOW], np.random.default_rng().random((1, WIDTH)))
            took_s = np.concatenate([each.result() for each in running])
            rate, cores = len(took_s) / seconds, (_cpu_s(node) - cpu_s) / (seconds + WARM_UP_S)
            p50, p99 = np.percentile(took_s, [50, 99]) * 1e3
            print(
                f"{name:16} {rate:10,.0f} {rate * int(size):15,.0f} {p50:8.2f} {p99:8.2f} "
                f"{cores:6.2f} {cores / rate * 1e6:15,.0f}",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=CASES.split())
    parser.add_argument("--cores", type=int, default=4, help="of the gateway")
    parser.add_argument("--callers", type=int, default=2, help="how many processes call")
    parser.add_argument("--seconds", type=float, default=3, help="for each case")
    parser.add_argument("--source", help="the src/ of another commit, for the gateway to run")
    parser.add_argument("--keep", type=Path, help="leave the cluster up in KEEP/cluster, for reuse")
    options = parser.parse_args()
    with ExitStack() as stack:
        root = options.keep or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        root.mkdir(exist_ok=True)
        (model := root / "model.safetensors").write_bytes(stand_in(WIDTH))
        shape = root / "cluster", local.ClusterOptions(model=model, workers=1, cores=4)
        local.up(*shape) if options.keep else stack.enter_context(local.running(*shape))
        client = stack.enter_context(graphtide.connect(root / "cluster"))
        if not (root / "graph.npz").exists():
            np.savez(root / "graph.npz", **load_graph(client)._asdict())
        measure(root, client, options)


if __name__ == "__main__":
    main()
