"""Reads that are spread over several replicas, and what happens to them when one goes bad."""

import asyncio
import time
from collections import Counter
from itertools import combinations

import numpy as np
import pytest

from graphtide import Unavailable
from graphtide.client.read import probation
from graphtide.client.read.min_positions import MinPositions
from graphtide.client.read.slices import Slices
from graphtide.node.worker import driver
from graphtide.protocol.reads import MAX_IDS
from tests.client.fakes import fake_cluster, on_loop, until
from tests.client.test_reader import on_both_routes
from tests.keys import PARTITIONER

IDS = np.arange(2400)


@pytest.fixture
def no_hedges(monkeypatch):
    monkeypatch.setattr("graphtide.client.read.link.LATE_AFTER_S", 60)


def homes(cluster, ids=IDS):
    return cluster.replica_set.slices.of(ids, PARTITIONER)


async def publish(cluster, positions):
    """Each replica gets a position of its own, which then tells who gave a row."""
    for reader in cluster.readers:  # a relay links to workers only when it is first asked
        await cluster.read(IDS, reader=reader)
    for (replica, partition), worker in cluster.items():
        worker.publish(positions[replica])
        await until(lambda: min(cluster.heard_positions(replica, partition)) >= 0)  # noqa: B023


@pytest.mark.parametrize("copies", range(2, 17))
def test_the_slices_of_lost_copies_are_spread_over_the_rest(copies):
    slices = Slices(1, copies)
    np.testing.assert_array_equal(slices.of(IDS, PARTITIONER), PARTITIONER.owners(IDS, copies))
    ranges = slices.starts.searchsorted(PARTITIONER.scramble(IDS), "right") - 1
    np.testing.assert_array_equal(ranges, PARTITIONER.owners(IDS, slices.ranges))
    orders = slices.orders()
    for count in range(min(3, copies)):
        for lost in combinations(range(copies), count):
            loads = Counter(next(each for each in order if each not in lost) for order in orders)
            assert max(loads.values()) <= slices.ranges / (copies - count) + 2 * (count == 2)


@pytest.mark.parametrize(("workers", "replicas", "relays"), [(1, 4, 0), (1, 4, 4), (3, 2, 0)])
@on_loop
async def test_each_replica_answers_for_its_slice_however_far_ahead_the_others_are(
    workers, replicas, relays, no_hedges
):
    ids = np.arange(5 * MAX_IDS)
    async with fake_cluster(workers, replicas, relays=relays) as cluster:
        adopter = await cluster.add_reader()
        await publish(cluster, range(replicas))
        for _ in range(2):
            np.testing.assert_array_equal((await cluster.read(ids)).positions, homes(cluster, ids))
        adopter.min_positions.adopt(cluster.readers[0].min_positions.encode())
        result = await cluster.read(ids, reader=adopter)
        np.testing.assert_array_equal(result.positions, homes(cluster, ids))


@on_both_routes
@on_loop
async def test_a_token_from_before_there_were_slices_holds_for_all_of_them(relays):
    async with fake_cluster(1, 4, relays=relays) as cluster:
        await publish(cluster, [3, 9, 5, 7])
        (old := MinPositions(1)).lift(0, 7)
        cluster.readers[0].min_positions.adopt(old.encode())
        assert (await cluster.read(IDS)).positions.min() >= 7


@pytest.mark.parametrize("victims", [[0], [0, 1]])
@pytest.mark.parametrize("fault", ["kill", "stale", "wipe"])
@on_loop
async def test_only_a_bad_copys_slice_moves_and_all_others_share_it(fault, victims, no_hedges):
    async with fake_cluster(1, 4) as cluster:
        await publish(cluster, range(4))
        await cluster.read(IDS)
        for worker in (cluster[victim, 0] for victim in victims):
            if fault == "kill":
                worker.kill()
            worker.stale, worker.published = True, None if fault == "wipe" else worker.published
        result, has_moved = await cluster.read(IDS), np.isin(homes(cluster), victims)
        assert not result.stale.any()
        np.testing.assert_array_equal(result.positions[~has_moved], homes(cluster)[~has_moved])
        shares = np.bincount(result.positions[has_moved])[len(victims) :] / has_moved.sum()
        np.testing.assert_allclose(shares, 1 / (4 - len(victims)), atol=0.07)


@on_loop
async def test_after_a_failover_only_the_lost_slice_waits_for_what_was_seen_of_it(no_hedges):
    async with fake_cluster(1, 3) as cluster:
        await publish(cluster, [9, 4, 5])
        await cluster.read(IDS)
        cluster[0, 0].kill()
        with pytest.raises(Unavailable, match="9 is needed"):
            await cluster.read(IDS[homes(cluster) == 0], timeout=0.1)
        assert set((await cluster.read(IDS[homes(cluster) > 0])).positions) == {4, 5}
        cluster[2, 0].publish(9)
        assert set((await cluster.read(IDS)).positions) == {4, 9}


@on_loop
async def test_a_paused_copy_is_gone_round_but_its_answer_counts_if_it_comes_first():
    async with fake_cluster(1, 3) as cluster:
        ids = IDS[homes(cluster) == 0]
        links = cluster.readers[0]._route.direct._partitions[0].links
        for worker in cluster.values():
            worker.flowing.clear()
        reading = asyncio.create_task(cluster.read(ids, timeout=1.5))
        await until(lambda: links[1].unanswered() and links[2].unanswered())
        cluster[0, 0].flowing.set()
        await reading
        cluster[0, 0].flowing.clear()
        cluster[1, 0].flowing.set()
        await cluster.read(IDS, timeout=1.5)  # before silence ends any link


@on_loop
async def test_stale_copies_share_the_reads_except_for_one_that_is_far_behind(no_hedges):
    async with fake_cluster(1, 3) as cluster:
        await publish(cluster, [1, 50, 50])
        for worker in cluster.values():
            worker.stale = True
        await cluster.read(IDS)
        for worker in cluster.values():
            worker.calls.clear()
        assert set((await cluster.read(IDS)).positions) == {50}
        assert [bool(worker.calls) for worker in cluster.values()] == [False, True, True]


@on_loop
async def test_a_copy_that_comes_back_gets_its_slice_a_little_at_a_time(no_hedges):
    async with fake_cluster(1, 2) as cluster:
        cluster[0, 0].kill()
        await asyncio.sleep(0.5)
        await cluster.start_worker((0, 0))
        cluster.announce()
        sizes, calls = [0], cluster[0, 0].calls
        async with asyncio.timeout(20):
            while sizes[-1] < (homes(cluster) == 0).sum():
                await cluster.read(IDS)
                sizes.append(sum(map(len, calls)))
                calls.clear()
        assert sizes == sorted(sizes)
        assert len(set(sizes)) > 2


@on_loop
async def test_a_copy_on_probation_is_not_spared_while_the_others_are_overloaded(no_hedges):
    async with fake_cluster(1, 2) as cluster:
        replicas = cluster.readers[0]._route.direct._partitions[0]
        replicas._probations[0].share = lambda _: 0.0
        await cluster.read(IDS)
        assert not cluster[0, 0].calls
        replicas.links[1].backlog.busy_until_s = float("inf")
        assert replicas._best(0, 0) is replicas.links[0]


@pytest.mark.parametrize("is_stale", [False, True])
@on_loop
async def test_no_read_waits_for_a_replacement_that_does_not_answer_its_greeting(is_stale):
    async with fake_cluster(1, 2) as cluster:
        cluster[1, 0].stale = is_stale
        cluster[0, 0].kill()
        await cluster.start_worker((0, 0))
        cluster[0, 0].flowing.clear()
        cluster.announce()
        assert set((await cluster.read(IDS, timeout=1.5)).stale) == {is_stale}


@on_loop
async def test_reads_are_refused_only_once_most_copies_are_overloaded():
    async with fake_cluster(1, 3) as cluster:
        replicas, waits_s = cluster.readers[0]._route.direct._partitions[0], []
        for link in replicas.links.values():
            link.backlog.wait_s = lambda _: 5.0
            waits_s.append(replicas.wait_s(0.0))
        assert waits_s == [0, 5, 5]


def test_probation_grows_with_repeated_trouble_and_hiccups_earn_none():
    def share_after(stalls_s, rest_s):
        worker, now_s = probation.Probation(), 0.0
        for stall_s in stalls_s:
            worker.note(True, now_s := now_s + 1)
            worker.note(False, now_s := now_s + stall_s)
        return worker.share(now_s + rest_s)

    assert share_after([0.04] * 100, 0) == 1
    assert [share_after([3], rest_s) for rest_s in (3, 4.5, 6)] == [0, 0.5, 1]
    assert (share_after([0.2], 1), share_after([0.2] * 10, 1)) == (1, 0)
    assert share_after([600], 2 * probation.LONGEST_S) == 1


@on_loop
async def test_a_backlog_is_not_looked_at_again_for_each_piece_of_news():
    async with fake_cluster(1, 3) as cluster:
        replicas, reads = cluster.readers[0]._route.direct._partitions[0], []
        while len(replicas._held_up) < 200:
            reads.append(asyncio.create_task(cluster.read(IDS, at_least=len(reads) + 1)))
            await asyncio.sleep(0.001)
        submit, looks = replicas.submit, []
        replicas.submit = looks.append
        for _ in range(100):
            replicas.changed(replicas.links[0])
        replicas.submit = submit
        assert len(looks) < 10 * len(replicas._held_up)
        cluster[0, 0].publish(len(reads))
        await asyncio.gather(*reads)


@pytest.mark.parametrize(("troubled", "is_on_probation"), [(1, True), (3, False)])
@on_loop
async def test_trouble_that_most_copies_share_earns_no_probation(
    troubled, is_on_probation, no_hedges
):
    async with fake_cluster(1, 4) as cluster:
        for is_stale in True, False:
            for replica in range(troubled):
                cluster[replica, 0].stale = is_stale
            await cluster.read(IDS)
            await asyncio.sleep(0.3 * is_stale)
        own = cluster.readers[0]._route.direct._partitions[0]._probations[0]
        await until(lambda: not own.is_in_trouble)
        assert (own.ends_s > own._recovered_s) == is_on_probation


@pytest.mark.parametrize("are_stale", [False, True])
@on_loop
async def test_few_reads_are_repeated_when_all_copies_are_slow(are_stale):
    async with fake_cluster(1, 4) as cluster:
        for worker in cluster.values():
            worker.stale = are_stale
        await cluster.read(IDS)
        links = cluster.readers[0]._route.direct._partitions[0].links.values()
        for worker in cluster.values():
            worker.flowing.clear()
        reads = [asyncio.create_task(cluster.read(IDS)) for _ in range(40)]
        await until(lambda: all(link.slow for link in links))
        await asyncio.sleep(0.2)
        asked = sum(link.backlog.ids for link in links)
        for worker in cluster.values():
            worker.flowing.set()
        await asyncio.gather(*reads)
        assert 1 <= asked / (len(reads) * len(IDS)) < 1.1


@pytest.mark.parametrize("stale", [1, 3])
@on_loop
async def test_rows_are_marked_rather_than_swamp_the_fresh_copies(stale, no_hedges):
    async with fake_cluster(1, 4) as cluster:
        for replica in range(stale):
            cluster[replica, 0].stale = True
        ids = IDS[homes(cluster) < stale]
        assert not (await cluster.read(ids)).stale.any()
        fresh = list(cluster.readers[0]._route.direct._partitions[0].links.values())[stale:]
        for link in fresh:
            link.delay_s = lambda _: 61.0
        assert set((await cluster.read(ids)).stale) == {stale == 3}
        for link in fresh:
            link.backlog.wait_s = lambda _: 5.0
        assert (await cluster.read(ids)).stale.all()


@on_loop
async def test_one_copy_of_three_stands_in_for_the_two_that_go_first_even_if_it_is_late(no_hedges):
    async with fake_cluster(1, 3) as cluster:
        cluster[0, 0].stale = cluster[1, 0].stale = True
        ids = IDS[homes(cluster) < 2]
        await cluster.read(ids)
        cluster.readers[0]._route.direct._partitions[0].links[2].delay_s = lambda _: 61.0
        assert not (await cluster.read(ids)).stale.any()


@pytest.mark.parametrize("fault", ["kill", "pause"])
@on_loop
async def test_a_copy_does_not_rest_while_reads_wait_for_it_to_reach_a_lost_one(fault):
    async with fake_cluster(1, 2) as cluster:
        is_hurried = cluster[1, 0].server.threads.take_hurry
        with pytest.raises(Unavailable):
            await cluster.read(IDS, at_least=9, timeout=0.1)
        assert not is_hurried()
        await publish(cluster, [9, 7])
        await cluster.read(IDS[homes(cluster) == 0], at_least=9)
        cluster[0, 0].kill() if fault == "kill" else cluster[0, 0].flowing.clear()
        reading = asyncio.create_task(cluster.read(IDS, timeout=5))
        await asyncio.to_thread(driver.rest, time.monotonic() + 6, is_hurried)
        cluster[1, 0].publish(9)
        await reading


@pytest.mark.xfail(
    reason="journal/bugs/known_k36_losing_one_copy_fails_reads.md", raises=Unavailable, strict=True
)
@on_loop
async def test_no_read_fails_when_the_copy_that_was_ahead_is_lost():
    """The other is in a window that lasts for longer than the read's timeout."""
    async with fake_cluster(1, 2) as cluster:
        await publish(cluster, [9, 7])
        await cluster.read(IDS[homes(cluster) == 0], at_least=9)
        cluster[0, 0].kill()
        await cluster.read(IDS, timeout=0.2)


@on_loop
async def test_an_idle_client_learns_that_a_stale_copy_has_recovered(monkeypatch):
    monkeypatch.setattr("graphtide.client.read.replicas.IDLE_AFTER_S", 0)
    async with fake_cluster(1, 2) as cluster:
        cluster[0, 0].stale = True
        reader = await cluster.add_reader()
        link = reader._route.direct._partitions[0].links[0]
        await until(lambda: link.trouble is None)
        cluster[0, 0].stale = False
        await until(lambda: not link.stale)
        cluster[1, 0].stale = True
        assert not (await cluster.read(IDS, reader=reader)).stale.any()


@on_both_routes
@on_loop
async def test_a_warming_copy_is_shown_its_slice_but_gives_no_row_while_another_can(
    relays, no_hedges
):
    async with fake_cluster(1, 2, relays=relays) as cluster:
        cluster[0, 0].server.threads.set_warming(True)
        await publish(cluster, [9, 8])
        await until(lambda: cluster.heard_positions(0, 0) == {9})
        cluster[0, 0].calls.clear()
        async with asyncio.timeout(20):
            while not cluster[0, 0].calls:
                assert set((await cluster.read(IDS)).positions.tolist()) == {8}
        assert set(homes(cluster, cluster[0, 0].calls[0]).tolist()) == {0}
        cluster[1, 0].kill()
        result = await cluster.read(IDS)
        assert set(result.positions.tolist()) == {9} and not result.stale.any()


@on_loop
async def test_a_copy_gets_its_slice_once_it_is_warm(no_hedges):
    async with fake_cluster(1, 2) as cluster:
        cluster[0, 0].server.threads.set_warming(True)
        await publish(cluster, [9, 8])
        await until(lambda: cluster.heard_positions(0, 0) == {9})
        assert 9 not in (await cluster.read(IDS)).positions
        cluster[0, 0].server.threads.set_warming(False)
        async with asyncio.timeout(20):
            while 9 not in (positions := (await cluster.read(IDS)).positions):
                pass
        assert (positions == 9 - homes(cluster)).all()
