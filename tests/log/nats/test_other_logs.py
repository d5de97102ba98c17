"""A disk from before a restore holds another cluster's log, with the same addresses and token."""

import asyncio
import shutil
import signal

import pytest

from graphtide.log.nats.connection import address_of, connect, happens_within
from graphtide.log.nats.disk import LogDisk
from graphtide.log.nats.quorum import META_GROUP
from tests.log import rig
from tests.log.failures import run
from tests.log.nats.test_holes import until_all_verified
from tests.log.nats.test_wrong_disks import LAGGING, WRONG, until_status_says
from tests.log.rig import NODES, LogCluster


@pytest.fixture(scope="module")
def other_disk(tmp_path_factory):
    """Of a log that has seen more elections, so that its node would be elected."""
    folder = tmp_path_factory.mktemp("other")
    for node in NODES:
        LogDisk(folder / node).raise_terms({META_GROUP: 1000})
    with LogCluster(folder, sequencers=False) as other:
        asyncio.run(asyncio.wait_for(until_all_verified(other), 60))
    return folder / WRONG


def put_in(cluster, disk):
    shutil.rmtree(cluster.folder / WRONG)
    shutil.copytree(disk, cluster.folder / WRONG)


def test_it_is_set_aside_if_both_other_nodes_hold_one_log(tmp_path, other_disk):
    async def scenario(cluster, _history):
        await until_all_verified(cluster)
        cluster.kill(*NODES)
        put_in(cluster, other_disk)
        cluster.start(*NODES)
        await until_all_verified(cluster)

    run(tmp_path, scenario)
    assert list((tmp_path / WRONG).glob("another-log-*/*/streams/order"))


def test_its_node_waits_for_an_operator_if_it_is_one_against_one(tmp_path, other_disk):
    async def scenario(cluster, _history):
        await until_all_verified(cluster)
        cluster.kill(*NODES)
        put_in(cluster, other_disk)
        shutil.rmtree(tmp_path / LAGGING)
        cluster.start(*NODES)
        await until_status_says(cluster, "hold the logs of different clusters")
        cluster.kill(WRONG)
        shutil.rmtree(tmp_path / WRONG)
        cluster.start(WRONG)

    run(tmp_path, scenario)


@pytest.mark.xfail(reason="journal/bug-old_log_node_returns.md")
def test_a_server_that_outlived_its_cluster_gets_no_route_to_the_next(tmp_path, monkeypatch):
    async def is_heard() -> bool:
        heard = asyncio.Event()
        survivor, restored = await connect(old.urls[2:], old.token), await connect(kept, old.token)
        with restored.subscription("greeting", lambda _: heard.set()):
            for _ in range(50):
                survivor.publish("greeting", b"")
                if await happens_within(heard, 0.2):
                    break
        await asyncio.gather(survivor.close(), restored.close())
        return heard.is_set()

    with LogCluster(tmp_path / "old", sequencers=False) as old:
        old.signal(signal.SIGSTOP, NODES[2])
        old.kill(*NODES[:2])
        kept = old.urls[:2]
        ports = [*(address_of(url)[1] for url in kept), *rig.free_ports(1)]
        monkeypatch.setattr(rig, "free_ports", lambda _: ports)
        with LogCluster(tmp_path / "new", sequencers=False):
            old.signal(signal.SIGCONT, NODES[2])
            assert not asyncio.run(asyncio.wait_for(is_heard(), 60))
