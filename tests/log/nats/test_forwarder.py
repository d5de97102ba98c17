"""A real log whose servers, like those of a fleet, are reached only through their forwarders."""

import asyncio
import contextlib
import socket
from collections.abc import Iterator

import psutil
import pytest

from graphtide.cluster.settings import ROUTE_OFFSET, SERVER_OFFSET
from graphtide.log.connection import USERS, address_of, connect, endpoint_of
from graphtide.log.nats.link import Link
from graphtide.log.registry import Registry
from graphtide.node.listener import raise_descriptor_limit
from graphtide.protocol.certificates import new_admin_token
from graphtide.protocol.errors import Unauthorized
from graphtide.protocol.tokens import Role, narrow, password
from tests.log.rig import NODES, LogCluster
from tests.protocol.test_addresses import newest_loopback

DESCRIPTORS = 256  # of the first server's parent: room for 16 strangers at a port, and 64 admins


@pytest.fixture(scope="module", params=[False, True], ids=["plain", "TLS"])
def cluster(request, tmp_path_factory: pytest.TempPathFactory) -> Iterator[LogCluster]:
    folder, token = tmp_path_factory.mktemp("log"), new_admin_token(request.param)
    host = newest_loopback() if request.param else "127.0.0.2"
    raise_descriptor_limit()
    with LogCluster(folder, sequencers=False, token=token, host=host) as cluster:
        parent_of(cluster).rlimit(psutil.RLIMIT_NOFILE, (DESCRIPTORS, DESCRIPTORS))
        yield cluster


def parent_of(cluster: LogCluster) -> psutil.Process:
    return psutil.Process(cluster.processes[NODES[0], "logserver"].pid)


@pytest.mark.parametrize("offset", [SERVER_OFFSET, ROUTE_OFFSET], ids=["server", "route"])
@pytest.mark.parametrize("words", [b"", b"\x16"], ids=["silent", "one byte"])
def test_strangers_neither_reach_the_server_nor_displace_an_admin(cluster, offset, words):
    (host, port), [server] = address_of(cluster.urls[0]), parent_of(cluster).children()

    def call() -> socket.socket:
        stranger = socket.create_connection((host, port + offset), 60)
        stranger.sendall(words)
        return stranger

    async def flood() -> None:
        admin = await connect(cluster.urls[:1], cluster.token)
        await Registry(admin).put("key", b"before")
        own, before = admin.socket.getsockname(), server.num_fds()
        with contextlib.ExitStack() as strangers:
            for _ in range(300):
                strangers.enter_context(call())
                await asyncio.sleep(0)
            await Registry(admin).put("key", b"during")
            assert server.num_fds() < before + 50
        assert admin.socket.getsockname() == own
        await admin.close()

    asyncio.run(flood())


@pytest.mark.parametrize("role", [Role.READ, Role.ADMIN], ids=["readers", "admins"])
def test_a_crowd_gets_in_though_it_is_larger_than_any_bound_of_the_forwarders(cluster, role):
    async def crowd() -> None:
        token = narrow(cluster.token, role)
        logs = await asyncio.gather(*(connect(cluster.urls[:1], token) for _ in range(100)))
        logs.append(admin := await connect(cluster.urls[:1], cluster.token))
        await Registry(admin).put(key := f"relays.{role.label}", b"value")
        values = await asyncio.gather(*(Registry(log).constant(key) for log in logs))
        assert set(values) == {b"value"}
        await asyncio.gather(*(log.close() for log in logs))

    asyncio.run(crowd())
    assert all(process.poll() is None for process in cluster.processes.values())


def test_a_weaker_token_is_told_that_it_is_refused(cluster):
    async def log_in() -> None:
        proxy = endpoint_of(cluster.urls[0], cluster.token)
        link = Link(USERS[Role.ADMIN], password(narrow(cluster.token, Role.WRITE)))
        await link.open(proxy._replace(port=proxy.port + SERVER_OFFSET), 60)

    with pytest.raises(Unauthorized):
        asyncio.run(log_in())


@pytest.mark.xfail(
    strict=False,
    raises=TimeoutError,
    reason="journal/bugs/admins_overflow_exhausts_the_proxy.md",
)
def test_nearly_as_many_admins_get_in_as_a_process_has_descriptors(cluster):
    """Last, since it lowers the proxy's limit for good."""
    proxy = psutil.Process(cluster.processes[NODES[0], "proxy"].pid)
    proxy.rlimit(psutil.RLIMIT_NOFILE, (DESCRIPTORS, DESCRIPTORS))

    async def gather() -> None:
        async with contextlib.AsyncExitStack() as admins:
            for _ in range(DESCRIPTORS * 4 // 5):
                admin = await asyncio.wait_for(connect(cluster.urls[:1], cluster.token), 5)
                admins.push_async_callback(admin.close)

    asyncio.run(gather())
