"""A gateway of several processes is one gateway: in its positions, bounds, metrics and life."""

import asyncio
import copy
import json
import multiprocessing
import os
import select
import signal
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from http.client import HTTPConnection

import numpy as np
import psutil
import pytest

from graphtide.client.read.min_positions import MinPositions
from graphtide.client.target import resolve
from graphtide.cluster.local import commands as local
from graphtide.gateway.messages import JSON
from graphtide.gateway.positions import SharedPositions
from graphtide.gateway.requests import LARGE_BODIES, SMALL_BODY_BYTES
from graphtide.protocol.errors import Unavailable
from tests.cluster.waiting import eventually
from tests.e2e.rig import IDS, PATIENCE_S, Rig, open_rig, send
from tests.gateway.test_api import as_json, as_result
from tests.gateway.test_many_reads import open_backend
from tests.gateway.test_overview import series

CORES = 3
NEVER = f"/v1/read?at_least={2**62}&timeout=300"


class Gateway:
    def __init__(self, rig: Rig, port: int, supervisor: subprocess.Popen) -> None:
        self.token, self.port, self.supervisor = resolve(rig.folder, None).token, port, supervisor

    @property
    def processes(self) -> list[psutil.Process]:
        """The first, and then its forks."""
        return psutil.Process(self.supervisor.pid).children(recursive=True)

    def connect(self) -> HTTPConnection:
        return HTTPConnection("127.0.0.1", self.port, timeout=PATIENCE_S)

    def send(self, caller: HTTPConnection, path: str, body: object = None) -> HTTPConnection:
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": JSON}
        given = json.dumps(body) if isinstance(body, dict) else body
        caller.request("POST" if body else "GET", path, given, headers)
        return caller

    def call(self, path: str, body: object = None, over: HTTPConnection | None = None) -> bytes:
        with closing(self.connect()) as fresh:
            return self.send(over or fresh, path, body).getresponse().read()

    def metric(self, *key: str) -> float:
        return series(self.call("/metrics")).get(key, 0)

    def is_ready(self) -> bool:
        with suppress(ConnectionError):
            return self.call("/healthz") == self.call("/readyz") == b"up\n"
        return False

    @contextmanager
    def a_caller_each(self) -> Iterator[list[HTTPConnection]]:
        """A connection goes to the process that has the fewest."""
        eventually(lambda: self.metric("clients", "http") == 1)
        eventually(lambda: not any(map(self.connections_of, self.processes)))
        with ExitStack() as stack:
            callers = [stack.enter_context(closing(self.connect())) for _ in range(CORES)]
            for caller in callers:
                self.call("/v1/log", over=caller)
            assert list(map(self.connections_of, self.processes[1:])) == [1] * (CORES - 1)
            yield callers

    def connections_of(self, process: psutil.Process) -> int:
        return sum(c.laddr.port == self.port for c in process.net_connections("tcp") if c.raddr)


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with open_rig(tmp_path_factory.mktemp("processes"), workers=1, replicas=2) as rig:
        yield rig


@pytest.fixture(scope="module")
def gateway(rig: Rig) -> Iterator[Gateway]:
    with socket.create_server(("127.0.0.1", 0)) as free:
        port, access = free.getsockname()[1], resolve(rig.folder, None)
    command = [sys.executable, "-m", "graphtide", "node", "--role=gateway", f"--cores={CORES}"]
    command += [f"--log={','.join(access.urls)}", f"--port={port}", f"--dir={rig.folder}-gateway"]
    with subprocess.Popen(command, env=os.environ | {"GRAPHTIDE_TOKEN": access.token}) as node:
        try:
            eventually((gateway := Gateway(rig, port, node)).is_ready)
            yield gateway
        finally:
            node.terminate()


def test_each_process_writes_and_reads_exactly_and_all_are_counted(
    rig: Rig, gateway: Gateway
) -> None:
    names = "gateway_write_seconds_count", "gateway_read_seconds_count"
    before, results = np.array([gateway.metric(name) for name in names]), []
    with gateway.a_caller_each() as callers:
        for caller in callers:
            written = gateway.call("/v1/write", as_json(updates := rig.batch()), caller)
            rig.note(int(json.loads(written)["position"]), updates)
            for reader in callers:
                rows = gateway.call("/v1/read", {"ids": IDS.tolist()}, reader)
                results.append(as_result(json.loads(rows)))
        found = series(gateway.call("/metrics", over=callers[-1]))
    rig.check(results)
    assert list([found[name,] for name in names] - before) == [CORES, CORES**2]
    assert found["gateway_read_seconds_bucket", "+Inf"] == found["gateway_read_seconds_count",]
    eventually(lambda: gateway.metric("freshness_seconds_bucket", "2.0", "1") > 0)


def test_one_process_reads_nothing_older_than_another_has_given(rig: Rig) -> None:
    async def main() -> None:
        other = copy.copy(first := SharedPositions(2))
        other.own = 1
        async with open_backend(rig, first) as ahead, open_backend(rig, other) as behind:
            position = rig.write()
            await ahead.read(IDS, position, None, PATIENCE_S)
            other.adopt(published := MinPositions(1))
            assert published[0] >= position
            published.lift(0, 2**62)  # as if no copy that is left had come so far
            first.publish(published)
            with pytest.raises(Unavailable):
                await behind.read(IDS, 0, None, 0.3)

    asyncio.run(main())


def test_positions_are_never_taken_half_written_whatever_their_number() -> None:
    shared, last = SharedPositions(2), 20_000

    def publish() -> None:
        shared.own = 1
        for position in range(1, last + 1):
            (mine := MinPositions(1 + position % 3 * 500)).column[:] = position
            shared.publish(mine)

    (publisher := multiprocessing.get_context("fork").Process(target=publish)).start()
    adopted = MinPositions(4)
    while adopted[0] < last:
        shared.adopt(adopted)
        assert len(set(adopted.column)) == 1
    publisher.join()


def test_large_bodies_are_bounded_for_all_processes_together(gateway: Gateway) -> None:
    large = b'{"ids": [1]}'.ljust(SMALL_BODY_BYTES + 1)
    head = (
        f"POST /v1/read HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {gateway.token}\r\n"
        f"Content-Type: {JSON}\r\nContent-Length: {len(large)}\r\nExpect: 100-continue\r\n\r\n"
    )
    with ExitStack() as slow_callers:
        for _ in range(LARGE_BODIES):
            caller = socket.create_connection(("127.0.0.1", gateway.port), PATIENCE_S)
            slow_callers.enter_context(caller).sendall(head.encode())
            assert b"100 Continue" in caller.recv(100)  # so it has its room
        assert b"is busy" in gateway.call("/v1/read?timeout=0.2", large)
        caller.close()
        assert b"embeddings" in gateway.call("/v1/read", large)


def test_waiting_reads_are_counted_in_all_and_end_as_callers_hang_up(gateway: Gateway) -> None:
    with gateway.a_caller_each() as callers:
        for caller in callers:
            gateway.send(caller, NEVER, {"ids": [1] * 2000})
        eventually(lambda: gateway.metric("gateway_reads") == CORES)
        eventually(lambda: gateway.metric("clients", "http") == CORES + 1)
    eventually(lambda: gateway.metric("gateway_reads") == 0)


def test_a_process_that_hangs_is_passed_over_and_fails_the_probe(gateway: Gateway) -> None:
    def is_answered(path: str) -> bool:
        caller = callers.enter_context(closing(gateway.connect()))
        return bool(select.select([gateway.send(caller, path).sock], [], [], 2)[0])

    count, hung = gateway.metric("gateway_read_seconds_count"), gateway.processes[-1]
    with ExitStack() as callers:
        hung.suspend()
        callers.callback(hung.resume)
        assert [is_answered("/v1/log") for _ in range(3 * CORES)].count(False) == 1
        assert gateway.metric("gateway_read_seconds_count") == count
        assert not is_answered("/healthz")
    assert gateway.is_ready()


@pytest.mark.parametrize("victim", [0, -1])
def test_if_one_process_is_killed_all_start_again(gateway: Gateway, victim: int) -> None:
    old = gateway.processes
    old[victim].kill()
    eventually(lambda: len(set(gateway.processes) - set(old)) == CORES and gateway.is_ready())
    assert not [each for each in old if each.is_running() and each.status() != "zombie"]


def test_the_first_process_says_how_a_fork_has_ended() -> None:
    program = """
import asyncio, os, socket
from graphtide.gateway.channel import FrontChannel
near, far = socket.socketpair()
if not os.fork():
    os.kill(os.getpid(), 9)
far.close()
async def main():
    await (await FrontChannel.over(near)).serve({})
asyncio.run(main())
"""
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, check=False)
    assert done.returncode == os.EX_SOFTWARE and b"exited with status -9;" in done.stderr


def test_requests_under_way_are_answered_before_it_stops(gateway: Gateway) -> None:
    """The signal goes to every process, as from a terminal."""
    with gateway.a_caller_each() as callers:
        for caller in callers:
            gateway.send(caller, f"/v1/vertices/1?at_least={2**62}&timeout=1")
        assert gateway.call("/healthz") == b"up\n"  # so each has had a turn
        send([each.pid for each in gateway.processes], signal.SIGINT)
        assert [caller.getresponse().status for caller in callers] == [503] * CORES
    eventually(gateway.is_ready)


def test_up_has_one_process_until_it_is_given_cores_and_then_restarts_only_that(rig: Rig) -> None:
    workers = rig.node("worker-0").pids
    assert len(rig.node("gateway").pids) == 2  # with the supervisor
    local.up(rig.folder, local.ClusterOptions(gateway_cores=2))
    local.up(rig.folder)
    assert len(rig.node("gateway").pids) == 3 and rig.node("worker-0").pids == workers
