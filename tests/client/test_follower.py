import asyncio
from contextlib import AsyncExitStack

import numpy as np
import pytest

from graphtide import Unavailable
from graphtide.client.read.follower import ReplicaSetFollower
from graphtide.client.read.lookup import ReplicaSet
from graphtide.client.read.recent_positions import RecentPositions
from graphtide.client.read.teams import RelayPlacement
from graphtide.protocol.reads import MAX_IDS
from tests.client.fakes import TOKEN, WIDTH, FakeWorker, fake_cluster, ids_of, on_loop, until
from tests.keys import PARTITIONER


class ScriptedDirectory:
    def __init__(self, cluster):
        self.serving, self.named, self.joining, self.lapsed = cluster.replica_set, {}, "", ()
        self.workers = cluster.addresses
        self.relays = [relay.address for relay in cluster.relays]
        self.placement = RelayPlacement()
        self.recent = RecentPositions(cluster.ask_log)
        self.news = asyncio.Queue()
        self.news.put_nowait(None)
        self.changed = self.news.get

    def close(self):
        self.news = None


@pytest.mark.parametrize("relays", [0, 1])
@on_loop
async def test_a_handover_mixes_no_models_and_goes_nowhere_backwards(relays):
    async with fake_cluster(2, relays=relays) as old, AsyncExitStack() as stack:
        directory = ScriptedDirectory(old)
        follower = await ReplicaSetFollower.start(directory, TOKEN)
        stack.callback(follower.close)
        old[0, 0].publish(9)
        old[0, 1].flowing.clear()
        ids = np.concatenate([ids_of(0, 2, MAX_IDS), ids_of(1, 2, 5)])
        half_done = asyncio.create_task(follower.read(ids, 0, 60))
        await until(lambda: follower.reader.min_positions[0] == 9)

        new = [await FakeWorker(partition, 3, replica=1).start() for partition in range(3)]
        for partition, worker in enumerate(new):
            stack.callback(worker.kill)
            worker.published = 8
            directory.workers[1, partition] = worker.address
        directory.serving = ReplicaSet((1,), 3, "new", WIDTH, PARTITIONER)
        for relay in old.relays:
            relay.server.set_workers([directory.serving, old.replica_set], directory.workers)
        directory.news.put_nowait(None)
        await until(lambda: follower.reader.replica_set.model == "new")

        assert set((await follower.read(ids_of(2, 3, 5), 0, 60)).positions) == {8}
        with pytest.raises(Unavailable):
            await follower.read(ids_of(1, 3, 5), 0, 0.3)
        for worker in new:
            worker.publish(11)
        result = await half_done
        assert result.model == "new"
        assert set(result.positions[:MAX_IDS]) == {11}


@on_loop
async def test_a_failure_to_follow_is_reported_and_reads_go_on(caplog):
    async with fake_cluster(1) as cluster:
        directory = ScriptedDirectory(cluster)
        follower = await ReplicaSetFollower.start(directory, TOKEN)
        directory.serving = None
        directory.news.put_nowait(None)
        await until(lambda: "servers last heard of" in caplog.text)
        assert len((await follower.read(ids_of(0, 1, 5), 0, 60)).positions) == 5
        follower.close()


@pytest.mark.parametrize("relays", [0, 1])
@on_loop
async def test_a_forked_child_waits_for_no_proof_that_its_parent_has(relays):
    async with fake_cluster(1, relays=relays) as cluster:
        parent = await ReplicaSetFollower.start(ScriptedDirectory(cluster), TOKEN)
        cluster.recent_positions = [7] * 3 + [0] * 17  # just written, and not yet published
        child = parent.forked(ScriptedDirectory(cluster))
        result = await child.read(ids_of(0, 1, 5), 0, 1.0)
        parent.close()
        child.close()
        assert not result.stale.any()
