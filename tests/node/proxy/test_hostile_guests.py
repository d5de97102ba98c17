"""A sweep of hostile guests over a real log: nothing may be lost, changed or stopped."""

import asyncio
import contextlib
import json
import socket
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import psutil
import pytest

from graphtide.cluster.settings import ROUTE_OFFSET, SERVER_OFFSET
from graphtide.log.connection import ADVICE_SUBJECT, SYSTEM_USER, Log, Message, address_of, connect
from graphtide.log.inner_hosts import inner_host
from graphtide.log.nats.proxy.parties import ANSWER_BYTES_PER_S
from graphtide.log.nats.server.raft import inspect_server
from graphtide.log.registry import Registry
from graphtide.log.rpc import if_answered
from graphtide.log.writer import LogWriter
from graphtide.protocol.access import Address
from graphtide.protocol.tokens import Role, narrow
from tests.log.helpers import SCHEMA, found_cluster, read_labels, record
from tests.log.rig import NODES, LogCluster
from tests.node.proxy import intruders
from tests.node.proxy.intruders import MARK, overhear

ROLES = pytest.mark.parametrize(
    "role", [None, Role.READ, Role.WRITE], ids=["none", "read", "write"]
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LogCluster]:
    async def found() -> None:
        async with cluster.connected() as admin:
            await found_cluster(admin, SCHEMA)

    with LogCluster(tmp_path_factory.mktemp("log")) as cluster:
        asyncio.run(found())
        yield cluster


def addresses(cluster: LogCluster, offset: int = 0) -> list[Address]:
    return [(host, port + offset) for host, port in map(address_of, cluster.urls)]


def output(cluster: LogCluster) -> str:
    return "".join(path.read_text() for path in cluster.folder.glob("*.log"))


@contextlib.asynccontextmanager
async def unharmed(cluster: LogCluster) -> AsyncIterator[None]:
    """Check that nothing in the block reaches the streams' account, or disturbs the log."""
    heard: list[Message] = []
    async with cluster.connected() as admin, contextlib.AsyncExitStack() as stack:
        guest = await connect(cluster.urls, narrow(cluster.token, Role.WRITE))
        stack.push_async_callback(guest.close)
        stack.enter_context(admin.subscription(">", heard.append))
        first = await LogWriter(guest).write(record(1), None, None, 60)
        description = await Registry(admin).get("description")
        await overhear(admin, heard)
        yield
        await overhear(admin, heard)
        assert [each for each in heard if MARK in repr(each)][:1] == []
        assert await Registry(admin).get("description") == description
        last = await LogWriter(guest).write(record(2), None, None, 60)
        assert await read_labels(admin, first - 1, last) == {first: 1, last: 2}
    assert "restarting the server" not in output(cluster)
    assert all(process.poll() is None for process in cluster.processes.values())


async def sweep(cluster: LogCluster, role: Role | None, targets: list[Address]) -> list[bytes]:
    """What came back for each attack. They go to the targets by turns."""
    async with unharmed(cluster):
        sending = (
            asyncio.to_thread(intruders.send, targets[number % len(targets)], attack)
            for number, attack in enumerate(intruders.attacks(cluster.token, role))
        )
        return await asyncio.gather(*sending)


@ROLES
def test_no_byte_of_an_attack_reaches_a_server(cluster: LogCluster, role: Role | None) -> None:
    before = output(cluster).count(MARK)
    answers = asyncio.run(sweep(cluster, role, addresses(cluster)))
    assert output(cluster).count(MARK) == before
    let_in = sum(b"PONG" in each for each in answers)
    assert let_in == 0 if role is None else let_in > len(answers) / 2


@ROLES
@pytest.mark.parametrize("offset", [SERVER_OFFSET, ROUTE_OFFSET], ids=["server", "route"])
def test_a_servers_own_ports_let_no_guest_in(
    cluster: LogCluster, role: Role | None, offset: int
) -> None:
    outer = addresses(cluster, offset)
    for targets in outer, [(inner_host(host), port) for host, port in outer]:
        answers = asyncio.run(sweep(cluster, role, targets))
        assert not any(b"PONG" in each for each in answers)


async def subscriptions_on_server(system: Log) -> list[list[str]]:
    """The subjects of each connection to the first."""
    while True:
        asking = inspect_server(system, NODES[0], "CONNZ", subscriptions=True)
        if answer := await if_answered(asking):
            connections = json.loads(answer)["data"]["connections"]
            return [each.get("subscriptions_list", []) for each in connections]


def test_a_guest_can_neither_add_nor_end_a_subscription_to_advice(cluster: LogCluster) -> None:
    """A server may count one out twice, and then tell the others that none of its nodes listens."""

    async def scenario() -> None:
        system = await connect(cluster.urls[:1], cluster.token, SYSTEM_USER)
        reader, writer = await asyncio.open_connection(*addresses(cluster)[0])
        landmark = "stored.registry.relays.landmark"
        writer.write(intruders.login(cluster.token, Role.READ) + f"SUB {landmark} 0\r\n".encode())
        for commands in "SUB log.advice 1\r\nSUB log.advice 2\r\n", "UNSUB 1\r\nUNSUB 2\r\n":
            writer.write(f"{commands}PING\r\n".encode())
            await reader.readuntil(b"PONG")
            [own] = [each for each in await subscriptions_on_server(system) if landmark in each]
            assert own.count(ADVICE_SUBJECT) == 1
        writer.close()
        await system.close()

    asyncio.run(scenario())


def test_a_guest_neither_hears_nor_answers_another(cluster: LogCluster) -> None:
    async def spy() -> None:
        token, url = narrow(cluster.token, Role.WRITE), cluster.urls[:1]
        async with contextlib.AsyncExitStack() as stack:
            honest, hostile = await connect(url, token), await connect(url, token)
            by_honest, by_hostile = list[Message](), list[Message]()
            for log, heard in [(honest, by_honest), (hostile, by_hostile)]:
                stack.push_async_callback(log.close)
                stack.enter_context(log.subscription("_INBOX.>", heard.append))
                await Registry(log).constant("description")  # by when it has subscribed
            by_honest.clear()
            by_hostile.clear()
            for subject, body in intruders.LAWFUL.items():
                hostile.publish(subject, body, "_INBOX.forged")
                honest.publish(subject, body, "_INBOX.private")
            for log in (honest, hostile):
                await LogWriter(log).write(record(3), None, None, 60)
            assert "_INBOX.private" in {each.subject for each in by_honest}
            assert "_INBOX.forged" not in {each.subject for each in by_honest}
            assert "_INBOX.private" not in {each.subject for each in by_hostile}

    asyncio.run(spy())


def test_a_reader_cannot_have_large_records_sent_without_a_rest(cluster: LogCluster) -> None:
    size_bytes, reads = 4 << 20, 9

    async def read() -> float:
        async with cluster.connected() as admin:
            await Registry(admin).put("relays.large", bytes(size_bytes))
        guest = await connect(cluster.urls[:1], narrow(cluster.token, Role.READ))
        began_s = time.monotonic()
        for _ in range(reads):
            await Registry(guest).constant("relays.large")
        await guest.close()
        return time.monotonic() - began_s

    assert asyncio.run(read()) > 0.9 * (reads - 1) * size_bytes / ANSWER_BYTES_PER_S


FROM_ITS_OWN_MACHINE = pytest.param(
    inner_host("127.0.0.1"),
    marks=pytest.mark.xfail(
        strict=True, reason="journal/bugs/strangers_exhaust_the_log_servers.md"
    ),
)


@pytest.mark.timeout(60)
@pytest.mark.parametrize("host", ["127.0.0.1", FROM_ITS_OWN_MACHINE], ids=["outer", "inner"])
def test_strangers_cannot_take_all_of_a_servers_descriptors(tmp_path: Path, host: str) -> None:
    with LogCluster(tmp_path, sequencers=False) as cluster, contextlib.ExitStack() as strangers:
        [server] = psutil.Process(cluster.processes[NODES[0], "logserver"].pid).children()
        limit, (_, port) = server.num_fds() + 100, addresses(cluster, SERVER_OFFSET)[0]
        server.rlimit(psutil.RLIMIT_NOFILE, (limit, limit))
        for _ in range(200):
            strangers.enter_context(socket.create_connection((host, port), 60))
        for _ in range(100):
            time.sleep(0.05)
            assert server.num_fds() < limit
