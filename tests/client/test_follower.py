import asyncio
from contextlib import AsyncExitStack, asynccontextmanager

import numpy as np
import pytest

from graphtide import InvalidInput, Unavailable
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
        self.cluster, self.workers = cluster, cluster.addresses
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


@asynccontextmanager
async def with_a_candidate():
    """Its one worker is at 5, and the other model's at 9."""
    async with fake_cluster(1) as cluster, AsyncExitStack() as stack:
        directory, worker = ScriptedDirectory(cluster), await FakeWorker(0, 1, replica=1).start()
        stack.callback(worker.kill)
        cluster[0, 0].publish(9)
        worker.published, directory.workers[1, 0] = 5, worker.address
        directory.named = {"b": ReplicaSet((1,), 1, "new", WIDTH, PARTITIONER)}
        follower = await ReplicaSetFollower.start(directory, TOKEN)
        stack.callback(follower.close)
        yield directory, follower, worker


async def position_of(follower, model, timeout_s=60):
    return (await follower.read(ids_of(0, 1, 5), 0, timeout_s, model=model)).positions[0]


@on_loop
async def test_neither_model_waits_for_the_other_until_a_promotion():
    async with with_a_candidate() as (directory, follower, worker):
        assert [await position_of(follower, name) for name in (None, "b")] == [9, 5]
        child = follower.forked(ScriptedDirectory(directory.cluster))
        assert [child.reader_of(name).min_positions[0] for name in (None, "b")] == [9, 5]
        child.close()
        directory.serving = directory.named["b"]
        directory.news.put_nowait(None)
        await until(lambda: follower.reader.replica_set.model == "new")
        with pytest.raises(Unavailable):
            await position_of(follower, None, 0.2)
        worker.publish(10)
        assert [await position_of(follower, name) for name in (None, "b")] == [10, 10]


@on_loop
async def test_a_read_waits_for_the_news_of_a_candidate_and_fails_once_it_is_retired():
    async with with_a_candidate() as (directory, follower, worker):
        await position_of(follower, "b")
        seen, directory.joining = follower.seen().replace("b~", "c~", 1), "c"
        follower.adopt(seen)
        early = asyncio.create_task(position_of(follower, "c"))
        worker.flowing.clear()
        late = asyncio.create_task(position_of(follower, "b"))
        await asyncio.sleep(0.05)
        directory.named = {"c": directory.named["b"]._replace(replicas=(2,))}
        successor = await FakeWorker(0, 1, replica=2).start()
        successor.published, directory.workers[2, 0] = 4, successor.address
        directory.news.put_nowait(None)
        with pytest.raises(InvalidInput, match=r"no model named 'b'\. The names are 'c'"):
            await late
        assert not (await asyncio.wait([early], timeout=0.2))[0]
        successor.publish(5)
        assert await early == 5
        successor.kill()
