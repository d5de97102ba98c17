"""The mesh and its handshake, on real sockets, with one thread for each worker."""

import asyncio
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
import uvloop

from graphtide.dataflow.exchange import rounds
from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.exchange.rounds import Addressed, Job, Round
from graphtide.dataflow.ports import MAX_CHUNK_BYTES, Garbled
from graphtide.kernels.threads import Pool
from graphtide.metadata.worker_totals import Traffic
from graphtide.node.exchange.link import GATHER_BYTES, HEADER, LinkBroken
from graphtide.node.exchange.mesh import REACH_CHECK_S, Mesh
from graphtide.node.exchange.rendezvous import Rendezvous
from graphtide.node.reads import openssl
from graphtide.protocol.arrays import Bytes
from graphtide.system.certificates import new_admin_token

HOST = "127.0.0.1"
# Under another name for its host, a worker is not recognised as local.
FAMILIES = {HOST: socket.AF_UNIX, "localhost": socket.AF_INET, "LOCALHOST": socket.AF_INET}
TOKENS = {HOST: "token", "localhost": "token", "LOCALHOST": new_admin_token(True)}
SIZES = [1, 7, 8, GATHER_BYTES - 8, GATHER_BYTES, 70_001, MAX_CHUNK_BYTES]
PATIENCE_S = 60


def chunks_of(number: int, sender: int, receiver: int) -> list[Bytes]:
    """Up to five chunks, unaligned."""
    random = np.random.default_rng([number, sender, receiver])
    sizes = random.choice(SIZES, random.integers(6))
    return [np.frombuffer(random.bytes(size + 1), np.uint8)[1:] for size in sizes]


class Recorded:
    """A channel without carriers, that keeps what it is sent."""

    def __init__(self, number: int, index: int, workers: int) -> None:
        self.number, self.index = number, index
        self.received: dict[int, list[bytes]] = {p: [] for p in range(workers) if p != index}

    def send(self) -> list[Job]:
        return [Job(partial(self._chunks_for, peer)) for peer in self.received]

    def _chunks_for(self, peer: int, _: int) -> Addressed:
        return [(peer, chunk) for chunk in chunks_of(self.number, self.index, peer)]

    def take_rest(self) -> list[Job]:
        return []

    def take(self, sender: int, data: Bytes) -> list[Job]:
        assert data.ctypes.data % 8 == 0
        self.received[sender].append(data.tobytes())
        return []

    def check(self) -> None:
        for peer, received in self.received.items():
            sent = [chunk.tobytes() for chunk in chunks_of(self.number, peer, self.index)]
            assert received == sent


class Flood:
    """Each worker sends every worker so many chunks, and each stage has a job for each of them."""

    def __init__(self, grid: Grid, count: int) -> None:
        self.grid, self.count, self.taken = grid, count, []

    def send(self) -> list[Job]:
        data = np.full(MAX_CHUNK_BYTES // 4, self.grid.index, np.uint8)
        return [Job(lambda _: [(carrier, data) for carrier in self.grid.carriers])] * self.count

    def carry(self, sender: int, data: Bytes) -> list[Job]:
        return [Job(lambda _: [(member, data) for member in self.grid.members])]

    def carry_rest(self) -> list[Job]:
        return []

    def take_rest(self) -> list[Job]:
        return []

    def take(self, sender: int, data: Bytes) -> list[Job]:
        return [Job(lambda _: self.taken.append(int(data[-1])) or [])]


def first_round() -> Round:
    return Round(Grid(0, 2), [Recorded(0, 0, 2)])


async def meet_all(
    epochs: list[int], tokens: list[str], host: str, junk: bytes | None = None
) -> list[dict[int, socket.socket]]:
    ports = [Rendezvous(HOST, 0, token) for token in tokens]
    addresses = [(host, port.port) for port in ports]
    listening = [asyncio.create_task(port.listen()) for port in ports]
    strangers = [socket.create_connection(address) for address in addresses if junk is not None]
    for stranger in strangers:
        stranger.sendall(junk or b"")
    try:
        meetings = (
            port.meet(epochs[i], i, {j: each for j, each in enumerate(addresses) if j != i})
            for i, port in enumerate(ports)
        )
        return await asyncio.gather(*meetings)
    finally:
        for task in listening:
            task.cancel()
        for stranger in strangers:
            stranger.close()


def connect(workers: int, host: str, junk: bytes | None = None) -> list[dict[int, socket.socket]]:
    connections = uvloop.run(meet_all([5] * workers, [TOKENS[host]] * workers, host, junk))
    assert all(each.family == FAMILIES[host] for own in connections for each in own.values())
    return connections


@pytest.fixture(params=FAMILIES, ids=["unix", "tcp", "tls"])
def host(request: pytest.FixtureRequest) -> str:
    return request.param


def run_rounds(connections: list[dict[int, socket.socket]], count: int) -> list[Traffic]:
    def work(index: int) -> Traffic:
        traffic, grid, pool = Traffic(), Grid(index, len(connections)), Pool(1 + 3 * (index % 2))
        mesh = Mesh(index, connections[index], traffic)
        try:
            for number in range(count):
                channels = [Recorded(2 * number + each, index, grid.workers) for each in range(2)]
                mesh.run(Round(grid, channels, pool))
                for channel in channels:
                    channel.check()
        finally:
            mesh.close()
        return traffic

    with ThreadPoolExecutor(len(connections)) as pool:
        return list(pool.map(work, range(len(connections))))


@pytest.mark.slow
@pytest.mark.parametrize("workers", [1, 2, 5])
def test_each_chunk_arrives_once_in_order_and_in_its_own_round(workers: int, host: str) -> None:
    traffic = run_rounds(connect(workers, host), count=12)
    assert [each.rounds for each in traffic] == [12] * workers
    assert sum(each.sent_bytes for each in traffic) == sum(each.received_bytes for each in traffic)


@pytest.mark.slow
@pytest.mark.parametrize("cores", [1, 4])
def test_both_hops_run_at_once_behind_buffers_of_one_chunk(monkeypatch, cores, host) -> None:
    """Far more is sent than the sockets hold, so links are held back in both hops."""
    monkeypatch.setattr(rounds, "HELD_BYTES", 1)
    connections = connect(5, host)

    def work(index: int) -> list[int]:
        grid = Grid(index, len(connections), most_direct=1)
        mesh = Mesh(index, {peer: connections[index][peer] for peer in grid.peers}, Traffic())
        mesh.run(Round(grid, [flood := Flood(grid, 40)], Pool(cores)))
        return sorted(flood.taken)

    with ThreadPoolExecutor(len(connections)) as threads:
        taken = list(threads.map(work, range(len(connections))))
    for own in connections:
        for connection in own.values():
            connection.close()
    assert taken == [np.arange(5).repeat(40).tolist()] * 5


def test_sockets_are_served_while_every_helper_computes() -> None:
    ours, theirs = (Mesh(index, own, Traffic()) for index, own in enumerate(connect(2, HOST)))
    has_arrived, channel = threading.Event(), Recorded(0, 0, 2)
    channel.send = lambda: [Job(lambda _: [] if has_arrived.wait(PATIENCE_S) else None)] * 8
    channel.take = lambda *_: has_arrived.set() or []
    answer = Recorded(0, 1, 2)
    answer.send = lambda: [Job(lambda _: [(0, np.zeros(MAX_CHUNK_BYTES, np.uint8))])]
    with ThreadPoolExecutor(1) as thread:
        thread.submit(theirs.run, Round(Grid(1, 2), [answer]))
        try:
            ours.run(Round(Grid(0, 2), [channel], Pool(4)))
        finally:
            ours.close()
    theirs.close()


def test_a_chunk_for_a_channel_that_the_round_lacks_is_refused() -> None:
    ours, theirs = connect(2, HOST)
    mesh = Mesh(0, ours, Traffic())
    theirs[0].sendall(HEADER.pack(8, 1, 1) + bytes(8) + HEADER.pack(0, 1, 0))
    with pytest.raises(Garbled, match="channel"):
        mesh.run(first_round())
    mesh.close()
    theirs[0].close()


@pytest.mark.parametrize("junk", [b"", b"x", bytes(range(256)) * 40])
def test_strangers_on_the_port_harm_nothing(junk: bytes, host: str) -> None:
    run_rounds(connect(3, host, junk), count=2)


@pytest.mark.parametrize(("epochs", "tokens"), [([5, 6], ["a", "a"]), ([5, 5], ["a", "b"])])
def test_another_epoch_or_token_is_not_met(epochs: list[int], tokens: list[str]) -> None:
    with pytest.raises(TimeoutError):
        uvloop.run(asyncio.wait_for(meet_all(epochs, tokens, HOST), 0.3))


@pytest.mark.parametrize("aborter", [0, 1])
def test_an_abort_on_either_side_ends_a_waiting_round(aborter: int, host: str) -> None:
    meshes = [Mesh(index, own, Traffic()) for index, own in enumerate(connect(2, host))]
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(meshes[0].run, first_round())
        meshes[aborter].abort()
        assert isinstance(waiting.exception(timeout=30), LinkBroken)
    for mesh in meshes:
        mesh.close()


@pytest.mark.parametrize(("length", "number"), [(MAX_CHUNK_BYTES + 1, 1), (8, 2)])
def test_a_frame_too_long_or_of_another_round_breaks_the_link(length: int, number: int) -> None:
    ours, theirs = connect(2, HOST)
    mesh = Mesh(0, ours, Traffic())
    theirs[0].sendall(HEADER.pack(length, number, 0))
    with pytest.raises(LinkBroken, match="for round"):
        mesh.run(first_round())
    mesh.close()
    theirs[0].close()


def test_with_tls_a_peer_that_knows_the_password_but_has_another_certificate_is_not_met() -> None:
    ours, other = TOKENS["LOCALHOST"], new_admin_token(True)

    async def meet(impostor: bool) -> None:
        ports = [Rendezvous(HOST, 0, ours) for _ in range(2)]
        ports[0]._as_server = openssl.server_context(other if impostor else ours)
        listening = asyncio.create_task(ports[0].listen())
        meetings = [
            port.meet(1, i, {1 - i: ("LOCALHOST", ports[0].port)}) for i, port in enumerate(ports)
        ]
        try:
            await asyncio.wait_for(asyncio.gather(*meetings), 0.5 if impostor else PATIENCE_S)
        finally:
            listening.cancel()

    uvloop.run(meet(impostor=False))
    with pytest.raises(TimeoutError):
        uvloop.run(meet(impostor=True))


def test_a_pause_in_the_middle_of_a_wait_is_not_put_down_to_the_peers():
    def paused_pass(*_):
        pump.slept_s += 60
        return False

    traffic, pump = Traffic(), SimpleNamespace(slept_s=0.0, run_pass=paused_pass)
    mesh = Mesh(0, {}, traffic)
    mesh._pump = pump
    mesh._run_pass(SimpleNamespace(is_computing=False), gathers=False, waits=True)
    assert traffic.waited_s == REACH_CHECK_S
