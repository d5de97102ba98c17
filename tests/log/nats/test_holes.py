"""Real servers whose disks have silently lost records."""

import asyncio
import contextlib
import os
import random
import socket
from urllib.parse import urlsplit

import psutil

from graphtide.cluster.settings import SERVER_OFFSET
from graphtide.log.connection import SYSTEM_USER, NoAnswer, connect
from graphtide.log.inner_hosts import inner_host
from graphtide.log.nats.client.streams import REGISTRY, SHARDS
from graphtide.log.nats.server.inspection import HOLE_CHECK_S
from graphtide.log.nats.server.raft import holdings
from graphtide.log.nats.server.verification import verified_nodes
from graphtide.log.registry import Registry
from graphtide.log.rpc import if_answered
from tests.log.failures import rebuild_the_others_from, run
from tests.log.rig import NODES


async def records_missing(cluster, node):
    """How many fewer records of the shards the node holds than the fullest one."""
    system = await connect(cluster.urls, cluster.token, SYSTEM_USER)
    try:
        held = {each: await holdings(system, each) for each in NODES}
    finally:
        await system.close()
    counts = {
        each: sum(streams[shard.name].messages for shard in SHARDS if shard.name in streams)
        for each, streams in held.items()
    }
    return max(counts.values()) - counts[node]


async def until_whole(cluster, node):
    while True:
        await asyncio.sleep(0.3)
        with contextlib.suppress(NoAnswer):
            if await records_missing(cluster, node) == 0:
                return


async def stop_cleanly(cluster, node):
    """A server that stops cleanly drops its Raft log, from which it could mend the blocks."""
    parent = psutil.Process(cluster.processes[node, "logserver"].pid)
    [server] = parent.children()
    output = os.open(f"/proc/{server.pid}/fd/2", os.O_RDONLY | os.O_NONBLOCK)
    parent.suspend()
    server.terminate()
    while server.status() != psutil.STATUS_ZOMBIE:
        with contextlib.suppress(BlockingIOError):
            os.read(output, 1 << 16)  # in place of its parent, for whom it would wait
        await asyncio.sleep(0.05)
    os.close(output)
    cluster.kill(node)


async def stop_and_halve(cluster, node, blocks):
    await stop_cleanly(cluster, node)
    for block in (cluster.folder / node).rglob(blocks):
        os.truncate(block, block.stat().st_size // 2)


async def until_all_verified(cluster):
    system = await connect(cluster.urls, cluster.token, SYSTEM_USER)
    try:
        while await verified_nodes(system, list(NODES)) != set(NODES):  # noqa: ASYNC110
            await asyncio.sleep(0.05)
    finally:
        await system.close()


def test_each_disk_is_damaged_as_soon_as_the_last_is_verified_and_nothing_is_lost(tmp_path):
    keys = {f"keys.{number}": bytes([number]) * 100 for number in range(20)}

    async def scenario(cluster, history):
        registry = Registry(history.log)
        for key, value in keys.items():
            await registry.put(key, value)
        await history.fill(30)
        await until_all_verified(cluster)
        for node in NODES:
            await stop_and_halve(cluster, node, "streams/*/msgs/1.blk")
            cluster.start(node)
            await until_all_verified(cluster)
            assert await records_missing(cluster, node) == 0
        entries = await registry.entries("keys.")
        assert {key: entry.value for key, entry in entries.items()} == keys

    run(tmp_path, scenario)


def test_a_disk_with_silent_holes_and_then_with_garbage_is_made_whole(tmp_path):
    node = NODES[0]

    async def scenario(cluster, history):
        await Registry(history.log).put("kept", b"safe")
        await history.fill(60)  # several blocks in each shard
        await until_whole(cluster, node)
        await stop_and_halve(cluster, node, "streams/shard*/msgs/1.blk")
        cluster.start(node)
        await until_whole(cluster, node)

        cluster.kill(node)
        for path in (tmp_path / node).rglob("*"):
            if path.is_file():
                path.write_bytes(random.Random(1).randbytes(path.stat().st_size))
        cluster.start(node)
        await until_whole(cluster, node)
        await rebuild_the_others_from(cluster, history, node)

    run(tmp_path, scenario)


def test_a_leader_that_has_lost_keys_is_not_believed_that_they_were_never_set(tmp_path):
    keys = {f"keys.{number}": bytes([number]) * 100 for number in range(20)}

    async def scenario(cluster, history):
        registry = Registry(history.log)
        for key, value in keys.items():
            await registry.put(key, value)
        for _ in range(5):  # so that those are in an older block, and in no Raft log
            await registry.put("large", bytes(4 << 20))
        leader = (await REGISTRY.health(history.log)).leader
        through_leader = await connect([cluster.urls[NODES.index(leader)]], cluster.token)
        cluster.kill(*set(NODES) - {leader})
        await if_answered(REGISTRY.append(through_leader, "last", b""))  # so only it can be elected
        await through_leader.close()
        await stop_cleanly(cluster, leader)
        [block] = (tmp_path / leader).rglob("streams/registry/msgs/1.blk")
        block.write_bytes(block.read_bytes().replace(keys["keys.5"], keys["keys.6"]))
        cluster.start(*NODES)
        entry, revision, entries = await asyncio.gather(
            registry.get("keys.5"),
            registry.compare_and_set("keys.5", b"anew", 0),
            registry.entries("keys."),
        )
        assert (entry.value, revision) == (keys["keys.5"], None)
        assert {key: each.value for key, each in entries.items()} == keys

    run(tmp_path, scenario)


def test_deleted_keys_are_not_taken_for_holes_and_do_not_come_back(tmp_path):
    async def scenario(cluster, history):
        registry = Registry(history.log)
        await asyncio.gather(*(registry.put(f"keys.{n % 2}.{n}", b"old") for n in range(40)))
        await until_all_verified(cluster)
        await registry.delete(["keys.0."], (await registry.keys())[1])
        cluster.kill(NODES[0])  # it has seen one deletion, and misses the other
        await registry.delete(["keys.1."], (await registry.keys())[1])
        for _ in range(5):  # so that the others compact their Raft logs meanwhile
            await registry.put("large", bytes(4 << 20))
        cluster.start(NODES[0])
        await until_all_verified(cluster)
        await asyncio.sleep(2 * HOLE_CHECK_S)
        system = await connect(cluster.urls, cluster.token, SYSTEM_USER)
        held = [(await holdings(system, node))[REGISTRY.name].num_subjects for node in NODES]
        await system.close()
        assert max(held) < 20

    run(tmp_path, scenario)
    assert not any("lacks records" in path.read_text() for path in tmp_path.glob("*.log"))


def test_a_stranger_cannot_talk_a_node_into_discarding_its_disk(tmp_path):
    """The server's output tells of damage, and also quotes whatever name a caller gives."""
    output = tmp_path / f"{NODES[0]}-logserver.log"

    async def scenario(cluster, history):
        address = urlsplit(cluster.urls[0])
        server = inner_host(address.hostname), address.port + SERVER_OFFSET
        with socket.create_connection(server) as stranger:
            stranger.sendall(b'CONNECT {"user": "[ERR] corrupt"}\r\n')
            while "corrupt" not in output.read_text():  # noqa: ASYNC110
                await asyncio.sleep(0.05)

    run(tmp_path, scenario)
    assert "damaged" not in output.read_text()
