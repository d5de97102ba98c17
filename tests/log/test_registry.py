import asyncio
import random
import signal

import pytest

from graphtide import Unauthorized
from graphtide.log.connection import connect
from graphtide.log.nats.client.streams import REGISTRY
from graphtide.log.registry import Registry, _poll_s
from graphtide.metadata import description as described
from graphtide.metadata import membership as members
from graphtide.metadata.description import Description
from graphtide.metadata.membership import Member
from graphtide.metadata.storage import Stores
from graphtide.metadata.topology import Design, Topology, change_topology, read_model, store_model
from graphtide.protocol.errors import AnotherCluster
from graphtide.protocol.formats import UnknownFormat
from graphtide.protocol.partition import UNKEYED, Partitioner
from graphtide.protocol.schema import Schema
from tests.log.rig import LogCluster

FIRST_FORMAT = b'{"schema":[16,10000.0],"storage":{"type":"stores"},"format":1}'


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LogCluster(tmp_path_factory.mktemp("log"), sequencers=False) as running:
        yield running


def run(cluster, scenario):
    async def main():
        async with asyncio.timeout(60), cluster.connected() as log:
            await scenario(Registry(log))

    asyncio.run(main())


def test_a_wrong_token_is_refused(cluster):
    with pytest.raises(Unauthorized):
        asyncio.run(connect(cluster.urls, "wrong"))


def test_reads_see_the_last_write(cluster):
    async def scenario(registry):
        assert await registry.get("colours.sky") is None
        for value in range(50):
            revision = await registry.put("colours.sky", b"%d" % value)
            assert await registry.get("colours.sky") == (b"%d" % value, revision)
        await registry.put("colours.sea", b"")
        assert (await registry.entries("colours.")).keys() == {"colours.sky", "colours.sea"}

    run(cluster, scenario)


def test_thousands_of_keys_are_read_and_watched(cluster):
    async def scenario(registry):
        assert await registry.entries("many.") == {}
        expected = {}
        for first in range(0, 1200, 100):
            keys = [f"many.{number}" for number in range(first, first + 100)]
            revisions = await asyncio.gather(*(registry.put(key, b"old") for key in keys))
            expected |= {key: (b"old", at) for key, at in zip(keys, revisions, strict=True)}
        assert await registry.entries("many.") == expected
        watcher = registry.watch("many.")
        for key in ("many.7", "many.new"):
            expected[key] = b"new", await registry.put(key, b"new")
            while await anext(watcher) != expected:
                continue

    run(cluster, scenario)


def test_one_of_many_racing_for_a_key_wins(cluster):
    async def scenario(registry):
        revision = 0
        for kinds in (8, 8, 2, 1, 1):  # equal values must not pass for one's own
            values = [b"%d from %d" % (revision, racer % kinds) for racer in range(8)]
            results = await asyncio.gather(
                *(registry.compare_and_set("prize", value, revision) for value in values)
            )
            [(value, revision)] = [pair for pair in zip(values, results, strict=True) if pair[1]]
            assert await registry.get("prize") == (value, revision)

    run(cluster, scenario)


def test_a_log_of_a_later_format_is_refused_and_one_of_the_first_has_no_key(cluster):
    async def scenario(registry):
        await registry.put("description", b'{"format": 99, "schema": "of another kind"}')
        for read in described.read_description, described.check_format, described.upgrade_format:
            with pytest.raises(UnknownFormat, match="has format 99"):
                await read(registry)
        with pytest.raises(UnknownFormat, match="has format 99"):
            await described.describe(registry, Description(schema=Schema(16), storage=Stores()))

        await registry.put("description", FIRST_FORMAT)
        await described.check_format(registry)
        await described.upgrade_format(registry)
        assert (await described.read_description(registry)).partitioner == UNKEYED
        await described.describe(registry, Description(schema=Schema(16), storage=Stores()))

    run(cluster, scenario)


def test_describing_a_cluster_again_keeps_its_partitioning_key(tmp_path):
    first, second = (
        Description(schema=Schema(width), storage=Stores(), partitioner=Partitioner.random())
        for width in (16, 8)
    )

    async def scenario(registry):
        assert await described.describe(registry, first) == first
        kept = await described.describe(registry, second)
        assert (kept.schema, kept.partitioner) == (second.schema, first.partitioner)
        assert (await described.read_description(registry)).partitioner == first.partitioner

    with LogCluster(tmp_path, sequencers=False) as cluster:
        run(cluster, scenario)


def test_the_description_that_is_read_is_that_of_the_load_that_counts(tmp_path):
    drafts = [Description(schema=Schema(4 + n), storage=Stores(), load=n) for n in range(3)]

    async def scenario(registry):
        await described.describe(registry, drafts[0])
        reading = asyncio.create_task(described.read_description(registry))
        for _ in drafts:
            await change_topology(registry, Topology.with_load_begun)
        await described.describe(registry, drafts[2])
        await change_topology(registry, lambda old: old.with_first_replicas(Design(1, 1, "", 4), 2))
        assert await described.describe(registry, drafts[1]) == drafts[2]  # it had been paused
        assert await reading == drafts[2]

    with LogCluster(tmp_path, sequencers=False) as cluster:
        run(cluster, scenario)


def test_a_connection_ends_when_another_cluster_is_founded_on_servers_that_kept_running(tmp_path):
    async def scenario(registry):
        await described.describe(registry, Description(schema=Schema(4), storage=Stores()))
        async with cluster.connected() as other:
            await Registry(other).put("description", b'{"identity": "another"}')
        await registry.log.is_replaced.wait()
        with pytest.raises(AnotherCluster):
            await registry.put("a", b"b")

    with LogCluster(tmp_path, sequencers=False) as cluster:
        run(cluster, scenario)


def test_the_description_and_a_large_model_come_back(cluster):
    description = Description(schema=Schema(16), storage=Stores())
    model = random.Random(0).randbytes(20_000_000)  # more than one record can hold

    async def scenario(registry):
        waiting = asyncio.create_task(described.read_description(registry))
        await described.describe(registry, description)
        assert await waiting == description
        assert await read_model(registry, await store_model(registry, model)) == model

    run(cluster, scenario)


def test_a_watcher_follows_the_membership_while_the_leader_is_paused(cluster):
    member = Member("worker-0", "first", ("h", 1), ("h", 2))

    async def scenario(registry):
        watcher = members.watch_membership(registry)
        assert (await anext(watcher)).members == {}
        leader = (await REGISTRY.health(registry.log)).leader
        cluster.signal(signal.SIGSTOP, leader)
        try:
            revision = await members.set_member(registry, 1, 0, member, 0)
            membership = await anext(watcher)
        finally:
            cluster.signal(signal.SIGCONT, leader)
        assert membership.members == {(1, 0): member}
        assert (membership.epoch(0), membership.epoch(1)) == (0, revision)

    run(cluster, scenario)


def test_a_client_that_has_heard_of_many_writers_looks_seldom(cluster, monkeypatch):
    async def scenario(registry):
        registry.log.writers, counted = 200, asyncio.Queue()
        monkeypatch.setattr(
            "graphtide.log.registry._poll_s", lambda _, n, __: counted.put_nowait(n) or 60
        )
        await anext(watcher := registry.watch("unused."))
        news = asyncio.ensure_future(anext(watcher))
        assert await counted.get() == 600
        news.cancel()

    run(cluster, scenario)


def test_a_watcher_among_many_looks_seldom_and_still_hears_of_a_change(cluster):
    async def scenario(registry):
        await registry.put("crowded.key", b"old")
        registry.watchers, looks, changes = 100_000, [], registry._changes
        registry._changes = lambda *arguments: looks.append(arguments) or changes(*arguments)
        while not await anext(watcher := registry.watch("crowded.")):  # it asked a lagging copy
            looks.clear()
        news = asyncio.ensure_future(anext(watcher))
        await asyncio.sleep(0.2)
        assert [revision for _, revision in looks].count(0) == 1
        revision = await registry.put("crowded.key", b"new")
        assert await news == {"crowded.key": (b"new", revision)}

    run(cluster, scenario)
    assert _poll_s(1, 800, subscribed_s=60) == 8 * _poll_s(1, 1, subscribed_s=60)
