"""A disk from before a restore holds another cluster's log, with the same addresses and token."""

import asyncio
import contextlib
import itertools
import shutil
import signal
import threading
from pathlib import Path

import psutil
import pytest

from graphtide.gateway.backend import Backend
from graphtide.log import connection
from graphtide.log.connection import Log, address_of, connect, connected
from graphtide.log.nats.server.disk import TRUST_FILE, LogDisk
from graphtide.log.nats.server.quorum import META_GROUP
from graphtide.log.nats.server.route_login import RouteLogin, agreed_login
from graphtide.log.registry import Registry
from graphtide.log.rpc import scatter_gather
from graphtide.log.stream_replicas import create_streams
from graphtide.metadata.description import (
    Description,
    bind,
    change_identity,
    describe,
    join_cluster,
    new_identity,
)
from graphtide.metadata.storage import Stores
from graphtide.metadata.stores import StoreDirectory
from graphtide.metadata.topology import Design, change_topology
from graphtide.protocol.access import Access
from graphtide.protocol.errors import AnotherCluster, Unauthorized
from graphtide.protocol.schema import Schema
from graphtide.protocol.tokens import Role, narrow
from graphtide.snapshots.copies import HOLDINGS_SUBJECT
from graphtide.system.events import happens_within
from graphtide_lab.faults import disks
from tests.log import rig
from tests.log.failures import run
from tests.log.nats.test_full_disks import MIB, small_disk
from tests.log.nats.test_holes import until_all_verified
from tests.log.nats.test_wrong_disks import LAGGING, WRONG, server_of, until_status_says
from tests.log.rig import NODES, LogCluster
from tests.snapshots.stores.servers import StoreCluster, eventually


@pytest.fixture(scope="module")
def other_disk(tmp_path_factory):
    """Of a log that has seen more elections, so that its node would be elected."""

    async def lengthen_metadata(other):
        async with asyncio.timeout(60), other.connected() as log:
            for _ in range(5):
                await create_streams(log)

    folder = tmp_path_factory.mktemp("other")
    for node in NODES:
        LogDisk(folder / node).raise_terms({META_GROUP: 1000})
    with LogCluster(folder, sequencers=False) as other:
        asyncio.run(lengthen_metadata(other))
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


def test_it_is_not_deleted_to_make_room_on_a_full_disk(tmp_path, other_disk):
    async def scenario(cluster, _history):
        await until_all_verified(cluster)
        cluster.kill(WRONG)
        shutil.rmtree(tmp_path / WRONG)
        (tmp_path / WRONG).symlink_to(disk)
        shutil.copytree(other_disk, disk, ignore=lambda *_: ["reserve"], dirs_exist_ok=True)
        disks.fill(disk / "jetstream" / "records")
        cluster.start(WRONG)
        await asyncio.to_thread(eventually, lambda: not (disk / "jetstream" / "records").exists())
        assert list(disk.glob("another-log-*/*/streams/order"))
        shutil.rmtree(*disk.glob("another-log-*"))
        await until_all_verified(cluster)

    (tmp_path / "disk").mkdir()
    with small_disk(tmp_path / "disk", 128 * MIB) as disk:
        run(tmp_path, scenario)


def test_one_without_streams_does_not_have_the_others_delete_theirs(tmp_path, other_disk):
    async def scenario(cluster, _history):
        await until_all_verified(cluster)
        cluster.kill(*NODES)
        put_in(cluster, other_disk)
        for pattern in ("jetstream/*/streams", "jetstream/*/_js_/S-*"):
            for folder in list((tmp_path / WRONG).glob(pattern)):
                shutil.rmtree(folder)
        cluster.start(*NODES)
        await until_all_verified(cluster)

    run(tmp_path, scenario)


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


@contextlib.contextmanager
def restored_while_the_last_hangs(folder, monkeypatch, kept=2):
    """The old log, and a new one that has the addresses of so many of its first nodes."""
    with LogCluster(folder / "old", sequencers=False) as old:
        old.signal(signal.SIGSTOP, *NODES[kept:])
        old.kill(*NODES[:kept])
        ports = [address_of(url)[1] for url in old.urls[:kept]] + rig.free_ports(len(NODES) - kept)
        monkeypatch.setattr(rig, "free_ports", lambda _: ports)
        with LogCluster(folder / "new", sequencers=False) as new:
            yield old, new


def test_a_server_that_outlived_its_cluster_gets_no_route_to_the_next(tmp_path, monkeypatch):
    async def is_heard() -> bool:
        heard = asyncio.Event()
        survivor = await connect(old.urls[2:], old.token)
        restored = await connect(new.urls[:2], old.token)
        with restored.subscription("greeting", lambda _: heard.set()):
            for _ in range(50):
                survivor.publish("greeting", b"")
                if await happens_within(heard, 0.2):
                    break
        await asyncio.gather(survivor.close(), restored.close())
        return heard.is_set()

    with restored_while_the_last_hangs(tmp_path, monkeypatch) as (old, new):
        # The process that would stop the server stays hung, so another must take its output.
        server = server_of(old, NODES[2])
        output = Path(f"/proc/{server.pid}/fd/2")
        threading.Thread(target=output.read_bytes, daemon=True).start()
        server.resume()
        old.processes[NODES[2], "proxy"].send_signal(signal.SIGCONT)
        assert not asyncio.run(asyncio.wait_for(is_heard(), 60))


def test_a_node_that_outlived_its_cluster_stops_its_server_for_good(tmp_path, monkeypatch):
    output = tmp_path / "old" / f"{NODES[2]}-logserver.log"
    with restored_while_the_last_hangs(tmp_path, monkeypatch) as (old, new):
        node = psutil.Process(old.processes[NODES[2], "logserver"].pid)
        old.signal(signal.SIGCONT, NODES[2])
        eventually(lambda: not node.children())
        new.kill(*NODES)  # their silence is no reason to start it again
        eventually(lambda: f"an operator to switch this {NODES[2]} off" in output.read_text())
        assert not node.children()


def test_two_nodes_that_outlived_their_cluster_do_not_keep_it_going(tmp_path, monkeypatch):
    with restored_while_the_last_hangs(tmp_path, monkeypatch, kept=1) as (old, _):
        old.signal(signal.SIGCONT, *NODES[1:])
        for node in NODES[1:]:
            output = tmp_path / "old" / f"{node}-logserver.log"
            eventually(lambda output=output: "waiting for an operator to" in output.read_text(), 30)
            eventually(lambda node=node: not runs_a_server(old, node))


def runs_a_server(cluster, node):
    return bool(psutil.Process(cluster.processes[node, "logserver"].pid).children())


def test_a_store_takes_its_name_from_another_only_beside_a_running_server(tmp_path):
    async def registered():
        async with cluster.connected() as log:
            return await StoreDirectory(Registry(log)).find(["store-0"])

    async def count_answers():
        answers = []
        async with cluster.connected() as log:
            await scatter_gather(log, [HOLDINGS_SUBJECT], answers.append, 1.0)
        return len(answers)

    def is_at(address):
        return [store.address for store in asyncio.run(registered())] == [address]

    with LogCluster(tmp_path) as cluster, StoreCluster(tmp_path, cluster) as stores:
        first, nowhere = stores.addresses[0], f"127.0.0.1:{rig.free_ports(1)[0]}"
        stores.addresses[0] = second = ("127.0.0.1", *rig.free_ports(1))
        stores.start(0, server_url=nowhere)
        eventually(lambda: "leaving the name" in (tmp_path / "store-0.log").read_text())
        assert is_at(first)
        assert asyncio.run(count_answers()) <= 2  # or it would be taken to speak for the other
        stores.start(0, server_url=cluster.urls[0])
        eventually(lambda: is_at(second))


def test_a_login_in_use_beats_any_proposal_and_two_servers_beat_one():
    low, high = RouteLogin(1, is_used=True), RouteLogin(2, is_used=True)
    assert agreed_login([RouteLogin(1), RouteLogin(2), RouteLogin(0)]) == high
    assert agreed_login([RouteLogin(3), RouteLogin(4), low]) == low
    assert agreed_login([high, low, low]) == low
    assert agreed_login([low, high]) == agreed_login([high, low])


def test_a_server_that_hung_while_both_others_were_restarted_gets_its_routes_back(tmp_path):
    async def scenario(cluster, history):
        await until_all_verified(cluster)
        cluster.signal(signal.SIGSTOP, NODES[2])
        cluster.kill(*NODES[:2])
        for node in NODES[:2]:
            (tmp_path / node / TRUST_FILE).touch()
            cluster.start(node)
        await history.write(10)
        cluster.signal(signal.SIGCONT, NODES[2])
        await until_all_verified(cluster)

    run(tmp_path, scenario)


async def found(cluster, identity):
    async with cluster.connected() as log:
        description = Description(schema=Schema(4), storage=Stores(), identity=identity)
        await describe(Registry(log), description)


@pytest.fixture
def old_and_new(tmp_path, monkeypatch, request):
    """Two logs whose nodes cannot reach each other. By default, one token was used for both."""
    token = getattr(request, "param", rig.TOKEN)

    async def found_both():
        await asyncio.gather(found(old, "old"), found(new, "new"))
        await asyncio.gather(until_all_verified(old), until_all_verified(new))

    monkeypatch.setattr(connection, "_SLOWEST_ADDRESS_S", 30.0)  # none hangs, but any may be slow
    with (
        LogCluster(tmp_path / "old", sequencers=False) as old,
        LogCluster(tmp_path / "new", sequencers=False, token=token) as new,
    ):
        asyncio.run(asyncio.wait_for(found_both(), 60))
        yield old, new


@pytest.mark.parametrize("kept", [2, 1])
def test_a_newcomer_whose_addresses_lead_to_two_clusters_joins_neither(old_and_new, kept):
    async def main():
        for token in [old.token, narrow(old.token, Role.WRITE)] * 10:
            async with connected(Access([*new.urls[:kept], *old.urls[kept:]], token)) as log:
                with pytest.raises(AnotherCluster):
                    await join_cluster(Registry(log))

    old, new = old_and_new
    old.kill(NODES[0])
    asyncio.run(asyncio.wait_for(main(), 60))


def test_whoever_was_with_two_old_nodes_stops_on_reaching_a_new_one(old_and_new):
    async def main():
        async with connected(Access(urls, old.token)) as log:
            await join_cluster(Registry(log))
            await Registry(log).put("before", b"")
            new.start(NODES[0])
            await log.is_replaced.wait()
            with pytest.raises(AnotherCluster):
                await Registry(log).put("after", b"")

    old, new = old_and_new
    urls = [new.urls[0], *old.urls[1:]]
    new.kill(NODES[0])
    asyncio.run(asyncio.wait_for(main(), 60))


def test_whoever_was_with_the_new_log_writes_nothing_to_the_old_when_that_answers(old_and_new):
    async def main():
        async with connected(Access([new.urls[0], *old.urls[1:]], old.token)) as log:
            await join_cluster(Registry(log))
            new.kill(NODES[0])
            old.start(*NODES[1:])
            with pytest.raises(AnotherCluster):
                await Registry(log).put("after", b"")
        await until_all_verified(old)
        async with old.connected() as log:
            assert await Registry(log).get("after") is None

    old, new = old_and_new
    old.kill(*NODES[1:])
    asyncio.run(asyncio.wait_for(main(), 60))


async def give_replicas(cluster):
    design = Design(1, 1, "no-model", 4)
    async with cluster.connected() as log:
        await change_topology(
            Registry(log), lambda empty: empty.with_load_begun().with_first_replicas(design, 0)
        )


def test_a_gateway_whose_client_joined_the_old_log_ends_on_reaching_the_new(old_and_new):
    async def main():
        await give_replicas(old)
        backend = Backend(Access([new.urls[0], *old.urls[1:]], old.token))
        running = asyncio.create_task(backend.run())
        assert (await backend.client(60)).cluster_identity == "old"
        new.start(NODES[0])
        with pytest.raises(AnotherCluster):
            await running

    old, new = old_and_new
    new.kill(NODES[0])
    asyncio.run(asyncio.wait_for(main(), 60))


def test_a_forked_client_of_the_old_log_writes_nothing_while_it_reaches_the_new(old_and_new):
    async def main():
        for attempt in range(10):
            if attempt == 9:  # this time, the old nodes are sure to answer first
                new.signal(signal.SIGSTOP, NODES[0])
                asyncio.get_running_loop().call_later(0.2, new.signal, signal.SIGCONT, NODES[0])
            log = Log([new.urls[0], *old.urls[1:]], old.token)
            bind(log, "old")
            with pytest.raises(AnotherCluster):
                await Registry(log).put("forked", b"")
            await log.close()
        async with old.connected() as log:
            assert await Registry(log).get("forked") is None

    old, new = old_and_new
    asyncio.run(asyncio.wait_for(main(), 60))


@pytest.mark.parametrize("old_and_new", ["the restored cluster's token"], indirect=True)
def test_old_nodes_acknowledge_nothing_to_a_client_of_the_restored_cluster(old_and_new):
    """For every set of nodes that it can reach. The two clusters never hear of each other."""

    async def write(urls, key):
        with contextlib.suppress(Unauthorized):
            async with connected(Access(list(urls), new.token)) as log:
                await join_cluster(Registry(log))
                await Registry(log).put(key, b"")
                return True
        return False

    async def main():
        nodes = [*old.urls, *new.urls]
        reached = [each for size in range(1, 7) for each in itertools.combinations(nodes, size)]
        async with old.connected() as old_log, new.connected() as new_log:
            for number, urls in enumerate(reached):
                is_acknowledged = await write(urls, key := f"write-{number}")
                assert is_acknowledged or set(urls) & set(old.urls)
                assert bool(await Registry(new_log).get(key)) == is_acknowledged
                assert await Registry(old_log).get(key) is None

    old, new = old_and_new
    asyncio.run(asyncio.wait_for(main(), 60))


def test_the_sequencer_and_the_store_of_a_log_node_end_with_their_cluster(tmp_path):
    async def main(processes):
        await found(cluster, "old")
        async with cluster.connected() as log:
            while any(each.poll() is None for each in processes):  # a slow one joins a later one
                await change_identity(Registry(log), new_identity())
                await asyncio.sleep(0.5)

    with LogCluster(tmp_path) as cluster, StoreCluster(tmp_path, cluster) as stores:
        processes = cluster.processes[NODES[0], "sequencer"], stores.processes[0]
        asyncio.run(asyncio.wait_for(main(processes), 60))
    for name in f"{NODES[0]}-sequencer.log", "store-0.log":
        assert "AnotherCluster" in (tmp_path / name).read_text()
