"""What a client learns from a real registry."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, closing

import pytest

from graphtide.client.read.directory import ReadDirectory
from graphtide.client.read.teams import RelayPlacement
from graphtide.log.registry import Registry
from graphtide.metadata.membership import Member, set_member
from graphtide.metadata.relays import RELAYS_PREFIX, set_relay
from graphtide.metadata.topology import Design, change_topology
from tests.client.fakes import until
from tests.keys import PARTITIONER
from tests.log.helpers import SCHEMA, found_cluster
from tests.log.rig import LogCluster


@pytest.fixture
def cluster(tmp_path):
    with LogCluster(tmp_path, sequencers=False) as cluster:
        yield cluster


@asynccontextmanager
async def open_directory(cluster):
    """Of two workers and two relays. It comes with its registry."""
    async with asyncio.timeout(60), cluster.connected() as log:
        await found_cluster(log, SCHEMA)
        registry = Registry(log)
        await change_topology(registry, lambda old: old.with_successors(Design(1, 2, "m", 4)))
        for partition, cores in enumerate((8, 4)):
            member = Member("node", "incarnation", ("h", 1), ("h", 2), cores=cores)
            await set_member(registry, 0, partition, member, 0)
        for name, host in (("far/0", "192.0.2.1"), ("near/0", "127.0.0.1")):
            await set_relay(registry, name, (host, 1))
        with closing(ReadDirectory(registry, PARTITIONER)) as directory:
            yield directory, registry


def test_a_client_learns_which_relays_are_on_its_machine_and_how_large_the_workers_are(cluster):
    async def scenario():
        async with open_directory(cluster) as (directory, _):
            while directory.placement != RelayPlacement("127.0.0.1", 4):
                await directory.changed()

    asyncio.run(scenario())


async def hear_of_a_new_relay(directory, registry):
    await set_relay(registry, "new/0", ("new", 1))
    await directory.changed()
    while ("new", 1) not in directory.relays:
        await directory.changed()


def test_it_is_followed_when_python_runs_no_more_jobs_on_threads(cluster):
    """As once the main thread has returned, while others go on reading."""

    async def scenario():
        async with open_directory(cluster) as (directory, registry):
            executor = ThreadPoolExecutor()
            executor.shutdown()
            asyncio.get_running_loop().set_default_executor(executor)
            await hear_of_a_new_relay(directory, registry)

    asyncio.run(scenario())


def test_a_garbled_record_is_read_again(cluster, caplog):
    async def scenario():
        async with open_directory(cluster) as (directory, registry):
            await directory.changed()
            await registry.put(f"{RELAYS_PREFIX}new/0", b'["new", 1}')
            await until(lambda: "reading the registry again" in caplog.text)
            await hear_of_a_new_relay(directory, registry)

    asyncio.run(scenario())
