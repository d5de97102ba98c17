import asyncio
import time

import numpy as np
import pytest

from graphtide import Unavailable
from graphtide.client.read.link import MAX_UNANSWERED
from graphtide.protocol.reads import MAX_IDS
from tests.client.fakes import WIDTH, fake_cluster, ids_of, on_loop, until
from tests.keys import PARTITIONER

on_both_routes = pytest.mark.parametrize("relays", [0, 4], ids=["direct", "relayed"])


@on_both_routes
@on_loop
async def test_rows_come_in_order_with_their_own_partitions_position_and_mark(relays):
    rng = np.random.default_rng(0)
    known = rng.integers(0, 2**63, 3000)
    async with fake_cluster(3, relays=relays) as cluster:
        for partition in range(3):
            cluster[0, partition].publish(10 + partition)
        cluster[0, 1].stale = True
        sizes = [0, 1, MAX_IDS, MAX_IDS + 1, 50_000, *rng.integers(1, 500, 100)]
        requests = [rng.choice(known, size) for size in sizes]
        results = await asyncio.gather(*map(cluster.read, requests))
        for ids, result in zip(requests, results, strict=True):
            assert result.embeddings.shape == (len(ids), WIDTH)
            np.testing.assert_array_equal(result.positions, 10 + PARTITIONER.owners(ids, 3))
            np.testing.assert_array_equal(result.stale, PARTITIONER.owners(ids, 3) == 1)


@on_loop
async def test_concurrent_reads_of_a_hot_vertex_cost_its_owner_one_row():
    async with fake_cluster(1) as cluster:
        await asyncio.gather(*(cluster.read(np.array([7, 7, 7])) for _ in range(500)))
        assert [ids.tolist() for ids in cluster[0, 0].calls] == [[7]]


@on_both_routes
@on_loop
async def test_at_least_waits_for_the_position_and_holds_up_no_other_read(relays):
    async with fake_cluster(2, relays=relays) as cluster:
        ids = np.arange(50)
        waiting = asyncio.create_task(cluster.read(ids, at_least=5))
        cluster[0, 0].publish(5)
        cluster[0, 1].publish(4)
        assert set((await cluster.read(ids)).positions) == {4, 5}
        assert not waiting.done()
        cluster[0, 1].publish(6)
        assert set((await waiting).positions) == {5, 6}


@on_loop
async def test_each_read_of_a_bundle_times_out_by_itself_and_says_why():
    async with fake_cluster(1) as cluster:
        patient = asyncio.create_task(cluster.read(np.array([1]), at_least=5))
        hasty = asyncio.create_task(cluster.read(np.array([1]), at_least=5, timeout=0.05))
        with pytest.raises(Unavailable, match=r"partition 0 .* at position 0, and 5 is needed"):
            await hasty
        cluster[0, 0].publish(5)
        assert (await patient).positions == [5]


@pytest.mark.parametrize("fault", ["kill", "pause"])
@on_both_routes
@on_loop
async def test_a_failed_partition_holds_up_only_reads_of_its_own_vertices(fault, relays):
    async with fake_cluster(3, relays=relays) as cluster:
        cluster[0, 1].kill() if fault == "kill" else cluster[0, 1].flowing.clear()
        reads = [asyncio.create_task(cluster.read(ids_of(each, 3, 9))) for each in range(3)]
        await asyncio.gather(reads[0], reads[2])
        assert not reads[1].done()
        cluster[0, 1].kill()
        await cluster.start_worker((0, 1))
        cluster.announce()
        await reads[1]


@on_both_routes
@on_loop
async def test_a_worker_that_returns_behind_is_not_believed_until_it_catches_up(relays):
    async with fake_cluster(2, relays=relays) as cluster:
        cluster[0, 0].publish(9)
        await cluster.read(np.arange(50))
        for position in (3, None):
            cluster[0, 0].published = position
            with pytest.raises(Unavailable):
                await cluster.read(ids_of(0, 2, 1), timeout=0.3)
            assert (await cluster.read(ids_of(1, 2, 1))).positions == [0]
        cluster[0, 0].publish(9)
        assert (await cluster.read(ids_of(0, 2, 1))).positions == [9]


@on_both_routes
@on_loop
async def test_a_cancelled_read_does_not_disturb_its_bundle(relays):
    async with fake_cluster(1, relays=relays) as cluster:
        reads = [asyncio.create_task(cluster.read(np.array([1]), at_least=1)) for _ in range(2)]
        await asyncio.sleep(0.02)
        reads[0].cancel()
        cluster[0, 0].publish(1)
        assert (await reads[1]).positions == [1]


@on_both_routes
@on_loop
async def test_nothing_is_kept_of_reads_that_were_cancelled_as_they_waited(relays):
    async with fake_cluster(1, relays=relays) as cluster:
        reader = cluster.readers[0]
        cluster[0, 0].flowing.clear()
        reads = [reader.read(np.array([1]), 1, time.monotonic() + 3600) for _ in range(2)]
        await until(lambda: reader._bundles)
        for read in reads:
            assert reader._bundles
            read.cancel()
            await asyncio.sleep(0)
        assert not reader._bundles


@on_loop
async def test_reads_that_timed_out_do_not_pile_up_for_a_paused_worker():
    async with fake_cluster(1) as cluster:
        worker = cluster[0, 0]
        worker.flowing.clear()
        reads = [cluster.read(np.arange(MAX_IDS), timeout=0.1) for _ in range(2 * MAX_UNANSWERED)]
        errors = await asyncio.gather(*reads, return_exceptions=True)
        assert {type(error) for error in errors} == {Unavailable}
        worker.flowing.set()
        await cluster.read(np.array([1]))
        assert len(worker.calls) <= MAX_UNANSWERED + 1


@on_loop
async def test_a_refusal_is_explained():
    async with fake_cluster(1, token="another cluster's") as cluster:
        with pytest.raises(Unavailable, match="the token is wrong"):
            await cluster.read(np.array([1]), timeout=0.05)


@on_both_routes
@on_loop
async def test_closing_fails_the_reads_in_flight_and_later_ones(relays):
    async with fake_cluster(1, relays=relays) as cluster:
        waiting = asyncio.create_task(cluster.read(np.array([1]), at_least=1))
        await asyncio.sleep(0.02)
    for read in (waiting, cluster.read(np.array([1]))):
        with pytest.raises(Unavailable, match="closed"):
            await read


@pytest.mark.parametrize("fault", ["kill", "pause", "stale"])
@pytest.mark.parametrize("victim", [0, 1])
@on_both_routes
@on_loop
async def test_the_other_replica_hides_a_fault(victim, fault, relays):
    async with fake_cluster(1, replicas=2, relays=relays) as cluster:
        cluster[victim, 0].publish(5)
        assert (await cluster.read(np.array([1]), at_least=5)).positions == [5]
        cluster[1 - victim, 0].publish(8)
        if fault == "kill":
            cluster[victim, 0].kill()
        elif fault == "pause":
            cluster[victim, 0].flowing.clear()
        else:  # a stale answer is not held for news of a replica that is thought to be loading
            await until(lambda: cluster.heard_positions(1 - victim, 0) == {8})
            cluster[victim, 0].stale = True
        result = await cluster.read(np.array([1]), timeout=1.5)  # before silence ends the link
        assert (result.positions, result.stale) == ([8], [False])


@on_loop
async def test_a_slow_fresh_replica_is_awaited_rather_than_a_stale_one_used():
    async with fake_cluster(1, replicas=2) as cluster:
        cluster[0, 0].stale = True
        cluster[1, 0].flowing.clear()
        read = asyncio.create_task(cluster.read(np.array([1])))
        await asyncio.sleep(0.2)
        cluster[1, 0].flowing.set()
        assert (await read).stale == [False]


@pytest.mark.slow
@on_both_routes
@on_loop
async def test_a_stale_replica_is_used_once_the_fresh_one_has_fallen_silent(relays):
    async with fake_cluster(1, replicas=2, relays=relays) as cluster:
        cluster[0, 0].stale = True
        cluster[1, 0].flowing.clear()
        assert (await cluster.read(np.array([1]))).stale == [True]


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
@on_both_routes
@on_loop
async def test_positions_never_fall_while_workers_fail_and_come_back_behind(seed, relays):
    rng = np.random.default_rng(seed)
    seen = np.zeros(40, np.int64)

    async def read_and_check():
        for _ in range(150):
            ids = rng.integers(0, len(seen), rng.integers(1, 8))
            before = seen[ids]
            result = await cluster.read(ids)
            assert (result.positions >= before).all()
            np.maximum.at(seen, ids, result.positions)

    async with fake_cluster(3, replicas=2, relays=relays) as cluster:
        readers = asyncio.gather(*(read_and_check() for _ in range(8)))
        newest = 0
        while not readers.done():
            newest += 1
            assignment = (int(rng.integers(2)), int(rng.integers(3)))
            cluster[assignment].flowing.set()
            cluster[assignment].stale = rng.random() < 0.2
            cluster[assignment].publish(newest)
            if rng.random() < 0.1:
                cluster[assignment].flowing.clear()
            elif rng.random() < 0.1:
                cluster[assignment].kill()
                await cluster.start_worker(assignment)
                cluster[assignment].published = newest // 2
                cluster.announce()
            await asyncio.sleep(0.003)
        await readers
        assert seen.min() > 0
