"""Losing a proxy, and getting past one."""

import asyncio
import signal
import time
from collections.abc import Iterator

import pytest

from graphtide.cluster.settings import SERVER_OFFSET
from graphtide.log.connection import Log, address_of, connect
from graphtide.log.registry import Registry
from graphtide.log.writer import LogWriter
from graphtide.protocol.tokens import Role, narrow
from tests.log.helpers import SCHEMA, all_copies_current, found_cluster, read_labels, record
from tests.log.rig import NODES, LogCluster

MAX_STALL_S = 4.0


@pytest.fixture
def cluster(tmp_path) -> Iterator[LogCluster]:
    with LogCluster(tmp_path) as cluster:
        yield cluster


def port_in_use(log: Log) -> int:
    return log.socket.getpeername()[1]


@pytest.mark.alone
@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["crash", "pause"])
def test_a_guest_writes_on_when_the_node_of_its_proxy_is_lost(cluster, fault):
    async def write() -> None:
        async with cluster.connected() as admin:
            await found_cluster(admin, SCHEMA)
            await all_copies_current(admin)
            guest = await connect(cluster.urls, narrow(cluster.token, Role.WRITE))
            writer, labels, stalls_s = LogWriter(guest), {}, []
            nodes = {address_of(url)[1]: n for url, n in zip(cluster.urls, NODES, strict=True)}
            for label in range(60):  # each is large, so that several grants are needed
                if label == 20:
                    stalls_s.clear()
                    cluster.signal(fault, nodes[port_in_use(guest)])
                began_s = time.monotonic()
                labels[await writer.write(record(label, 20_000), None, None, 30)] = label
                stalls_s.append(time.monotonic() - began_s)
            await guest.close()
            assert max(stalls_s) < MAX_STALL_S
            assert await read_labels(admin, 0, max(labels)) == labels

    asyncio.run(write())


def test_an_admin_goes_past_a_proxy_unless_it_has_come_through_a_tunnel(cluster):
    host, port = address_of(cluster.urls[0])

    async def copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while piece := await reader.read(1 << 16):
            writer.write(piece)
        writer.close()

    async def tunnel(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        from_proxy, to_proxy = await asyncio.open_connection(host, port)
        await asyncio.gather(copy(reader, to_proxy), copy(from_proxy, writer))

    async def reach() -> None:
        async with await asyncio.start_server(tunnel, host, 0) as server:
            entrance = server.sockets[0].getsockname()[1]
            for dialled, used in [(port, port + SERVER_OFFSET), (entrance, entrance)]:
                log = await connect([f"{host}:{dialled}"], cluster.token)
                revision = await Registry(log).put("key", b"value")
                assert await Registry(log).get("key") == (b"value", revision)
                assert port_in_use(log) == used
                await log.close()

    asyncio.run(reach())
