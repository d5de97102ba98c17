"""A real log whose servers, like those of a fleet, are reached only through their forwarders."""

import asyncio
import contextlib
import resource
import socket
import subprocess
from collections.abc import Iterator
from functools import partial

import psutil
import pytest

from graphtide.cluster.settings import ROUTE_OFFSET, SERVER_OFFSET
from graphtide.log.connection import USERS, address_of, connect, endpoint_of
from graphtide.log.nats.client.link import Link
from graphtide.log.registry import Registry
from graphtide.node.listener import raise_descriptor_limit
from graphtide.protocol.errors import Unauthorized
from graphtide.protocol.tokens import Role, narrow, password
from graphtide.system.certificates import new_admin_token, with_authority
from graphtide.system.tls import client_context
from tests.log.rig import NODES, LogCluster
from tests.protocol.test_addresses import newest_loopback

DESCRIPTORS = 256  # of the first server's parent: room for 16 strangers at a port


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


def test_routes_have_the_checksums_of_tls_even_in_a_cluster_without_it(cluster):
    """The servers have made their streams, and so get through to each other this way."""
    (host, port), context = (
        address_of(cluster.urls[0]),
        client_context(with_authority(cluster.token)),
    )
    with socket.create_connection((host, port + ROUTE_OFFSET), 20) as plain:
        context.wrap_socket(plain).close()


def test_a_weaker_token_is_told_that_it_is_refused(cluster):
    async def log_in() -> None:
        proxy = endpoint_of(cluster.urls[0], cluster.token)
        link = Link(USERS[Role.ADMIN], password(narrow(cluster.token, Role.WRITE)))
        await link.open(proxy._replace(port=proxy.port + SERVER_OFFSET), 60)

    with pytest.raises(Unauthorized):
        asyncio.run(log_in())


def test_more_admins_than_a_node_has_descriptors_for_shut_out_no_reader_or_writer(
    cluster, monkeypatch
):
    """Last, since the node starts again under the limit, by which it then sets all its bounds."""
    limit = partial(resource.setrlimit, resource.RLIMIT_NOFILE, (DESCRIPTORS, DESCRIPTORS))
    monkeypatch.setattr(subprocess, "Popen", partial(subprocess.Popen, preexec_fn=limit))
    cluster.stop(NODES[0])
    cluster.start(NODES[0])
    proxy = endpoint_of(cluster.urls[0], cluster.token)

    async def crowd(stack: contextlib.AsyncExitStack) -> None:
        async def log_in(role: Role) -> Link:
            link = Link(USERS[role], password(narrow(cluster.token, role)))
            stack.callback(link.abort)
            await link.open(proxy, 20)
            return link

        for _ in range(DESCRIPTORS // 2):  # more than the forwarder takes
            stack.push_async_callback((await connect(cluster.urls[:1], cluster.token)).close)
        writer = await log_in(Role.WRITE)
        for _ in range(DESCRIPTORS // 2):
            with contextlib.suppress(ConnectionError):  # it may be the admin that is dropped
                await log_in(Role.ADMIN)
            await asyncio.sleep(0.005)
        for role in Role.READ, Role.WRITE:
            await (await connect(cluster.urls[:1], narrow(cluster.token, role))).close()
        assert not writer.closed.is_set()

    async def run() -> None:
        async with asyncio.timeout(120), contextlib.AsyncExitStack() as stack:
            await crowd(stack)

    asyncio.run(run())
