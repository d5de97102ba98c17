"""Strangers against every kind of server, in this process. The gateway's turn is in its tests."""

import asyncio
import resource
import socket
import struct
import threading
from contextlib import ExitStack, asynccontextmanager
from itertools import product

import pytest

from graphtide.cluster.loading import shuffle
from graphtide.metadata.topology import Layout
from graphtide.node import listener
from graphtide.node.exchange.rendezvous import Rendezvous
from graphtide.node.listener import CONNECTIONS, Listener
from graphtide.node.store.server import StoreServer
from graphtide.protocol import reads
from graphtide.snapshots.stores import wire
from graphtide.snapshots.stores.blobs import Blob
from graphtide.snapshots.stores.folder import Folder
from graphtide.system.certificates import new_admin_token
from graphtide.system.polling import readable
from graphtide.system.tls import client_context
from tests.client.fakes import FakeWorker, RawClient, on_loop, until
from tests.keys import PARTITIONER

HOST, OTHER_HOST = "127.0.0.1", "127.0.0.2"
STRANGERS = 8
BLOB = Blob(0, 0, 0, size_bytes=1, checksum=0)
TOKENS = {"plain": "a token", "tls": new_admin_token(is_encrypted=True)}


@pytest.fixture(autouse=True)
def _few_patient_strangers(monkeypatch):
    monkeypatch.setattr(listener, "MAX_STRANGERS", STRANGERS)
    monkeypatch.setattr(listener, "AUTHENTICATE_WITHIN_S", 600)
    monkeypatch.setattr("graphtide.node.exchange.rendezvous.HANDSHAKE_TIMEOUT_S", 600)
    CONNECTIONS.clear()


@pytest.fixture
def connect():
    def connect(port, host=HOST, said=b""):
        connection = socket.create_connection((HOST, port), source_address=(host, 0))
        sockets.enter_context(connection).sendall(said)
        return connection

    with ExitStack() as sockets:
        yield connect


def is_dropped(connection):
    return bool(readable([connection], 0))  # nobody has anything else to tell it


async def greet(connection, token):
    context = client_context(token)
    streams = asyncio.open_connection(sock=connection, ssl=context, server_hostname=context and "")
    client = RawClient(await streams)
    client.writer.write(reads.encode_greeting(token, 0, 0, PARTITIONER))
    return client, await client.answer()


# Each of these yields its port, and a call that succeeds if a holder of the token is served.


@asynccontextmanager
async def read_port(token, _):
    async def use():
        client, (kind, *_) = await greet(socket.create_connection((HOST, worker.port)), token)
        client.writer.transport.abort()
        assert kind == reads.Answer.STATUS

    worker = await FakeWorker(token=token).start()
    yield worker.port, use
    worker.kill()


@asynccontextmanager
async def exchange_port(token, _):
    async def use():
        addresses = [(OTHER_HOST, each.port) for each in ports]  # a name with no Unix socket
        meetings = (ports[i].meet(1, i, {1 - i: addresses[1 - i]}) for i in range(2))
        for connections in await asyncio.gather(*meetings):
            connections.popitem()[1].close()

    ports = [Rendezvous("0.0.0.0", 0, token) for _ in range(2)]
    listening = asyncio.gather(*(each.listen() for each in ports), return_exceptions=True)
    yield ports[0].port, use
    listening.cancel()
    await asyncio.wait([listening])
    listening.exception()


@asynccontextmanager
async def store_port(token, folder):
    port, server = Listener.at("store", HOST, 0), StoreServer(Folder(folder, 0), token)
    (thread := threading.Thread(target=server.serve, args=[port], daemon=True)).start()
    request = wire.StoreRequest(token, "room", BLOB)
    yield port.address[1], lambda: asyncio.to_thread(ask, port.address, request)
    port.close()
    thread.join()


@asynccontextmanager
async def loader_port(token, _):
    class Empty:
        def read(self, *_):
            return []

    listening = socket.create_server((HOST, 0))
    address, request = listening.getsockname(), shuffle.ShuffleRequest(token, 0, 0, 1, (0, 1))
    with shuffle.ShuffleSource(token, Layout(0, 1), Empty(), None).serving(listening):
        yield address[1], lambda: asyncio.to_thread(ask, address, request)


def ask(address, request):
    wire.ask(address, request, 20).close()


SERVERS = {
    "reads": read_port,
    "exchange": exchange_port,
    "store": store_port,
    "loader": loader_port,
}


@pytest.mark.parametrize("said", [b"", b"\x16"], ids=["silent", "stalled"])
@pytest.mark.parametrize("security", TOKENS)
@pytest.mark.parametrize("name", SERVERS)
@on_loop
async def test_strangers_are_bounded_and_keep_nobody_out(name, security, said, connect, tmp_path):
    async with SERVERS[name](TOKENS[security], tmp_path) as (port, use), asyncio.timeout(20):
        strangers = [connect(port, HOST, said) for _ in range(4 * STRANGERS)]
        await until(lambda: all(map(is_dropped, strangers[:-STRANGERS])))
        assert not any(map(is_dropped, strangers[-STRANGERS:]))
        assert CONNECTIONS[name].strangers == STRANGERS
        assert CONNECTIONS[name].dropped_strangers == 3 * STRANGERS
        await use()
    await until(lambda: CONNECTIONS[name].strangers == CONNECTIONS[name].clients == 0)


@pytest.mark.parametrize("security", TOKENS)
@pytest.mark.parametrize("name", SERVERS)
@on_loop
async def test_a_stranger_who_leaves_at_any_moment_fails_no_callback(
    name, security, connect, tmp_path
):
    """One that failed would crash a worker. `on_loop` looks for them."""
    async with SERVERS[name](TOKENS[security], tmp_path) as (port, use), asyncio.timeout(20):
        for said, turns, resets in product([b"", b"\x16", b"junk" * 30], range(6), range(2)):
            stranger = connect(port, HOST, said)
            stranger.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", resets, 0))
            for _ in range(turns):
                await asyncio.sleep(0)
            stranger.close()
        await use()
        await until(lambda: CONNECTIONS[name].strangers == 0)


@pytest.mark.slow
@pytest.mark.parametrize("name", SERVERS)
@on_loop
async def test_a_stranger_has_a_deadline(name, connect, tmp_path, monkeypatch):
    monkeypatch.setattr(listener, "AUTHENTICATE_WITHIN_S", 0.1)
    async with SERVERS[name](TOKENS["plain"], tmp_path) as (port, _):
        stranger = connect(port, HOST, b"G")
        await until(lambda: is_dropped(stranger))


@pytest.mark.parametrize("security", TOKENS)
@on_loop
async def test_a_flood_drops_no_client_and_no_slow_caller_from_another_host(security, connect):
    token = TOKENS[security]
    async with read_port(token, None) as (port, _):
        client, _ = await greet(connect(port).dup(), token)
        slow = connect(port, OTHER_HOST)
        flood = [connect(port) for _ in range(4 * STRANGERS)]
        await until(lambda: all(map(is_dropped, flood[:-STRANGERS])))
        client.writer.write(reads.encode_watch(0))
        assert (await client.answer())[0] == reads.Answer.STATUS
        late, (kind, *_) = await greet(slow.dup(), token)
        assert kind == reads.Answer.STATUS
        for each in (client, late):
            each.writer.transport.abort()


@on_loop
async def test_in_a_flood_a_quiet_host_is_attended_to_first(connect):
    async def attend(caller):
        hosts.append(caller.host)
        caller.socket.close()
        caller.release()

    hosts, port = [], Listener.at("reads", HOST, 0)
    for host in [HOST] * 4 * STRANGERS + [OTHER_HOST]:
        connect(port.address[1], host, b"?")
    port.start(attend)
    await until(lambda: len(hosts) == STRANGERS)
    port.close()
    assert hosts[0] == OTHER_HOST


@on_loop
async def test_clients_are_bounded_and_one_that_leaves_makes_room(monkeypatch):
    monkeypatch.setattr(listener, "MAX_CLIENTS", 1)
    token = TOKENS["plain"]
    async with read_port(token, None) as (port, use):
        first, _ = await greet(socket.create_connection((HOST, port)), token)
        second, (_, _, reason) = await greet(socket.create_connection((HOST, port)), token)
        assert (reason, CONNECTIONS["reads"].refused_clients) == (b"it has too many clients", 1)
        for each in (first, second):
            each.writer.close()
        await until(lambda: not CONNECTIONS["reads"].clients)
        await use()


def test_listening_raises_a_low_limit_on_descriptors():
    limits = _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    try:
        resource.setrlimit(resource.RLIMIT_NOFILE, (512, hard))
        with socket.create_server((HOST, 0)) as listening:
            Listener("store", listening)
        assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] == min(hard, 65_536)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
