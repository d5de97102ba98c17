"""What only the route through relays has to get right. `test_reader` runs on it too."""

import asyncio
import time

import numpy as np
import pytest

from graphtide import Unavailable
from graphtide.node.relay import server
from graphtide.protocol import reads
from graphtide.protocol.reads import ANY_PARTITION, MAX_IDS, Answer
from tests.client.fakes import TOKEN, WIDTH, RawClient, fake_cluster, ids_of, on_loop, until
from tests.keys import PARTITIONER

EVERYWHERE = np.arange(100)  # some of every partition
NOWHERE = "127.0.0.1", 1


def relayed_ids(cluster):
    return [relay.server.counters.ids for relay in cluster.relays]


async def raw_client(relay):
    client = RawClient(await asyncio.open_connection("127.0.0.1", relay.port))
    client.writer.write(reads.encode_greeting(TOKEN, 0, ANY_PARTITION, PARTITIONER))
    assert (await client.answer())[0] == Answer.STATUS
    return client


@on_loop
async def test_a_vertex_that_many_clients_want_at_once_costs_its_owner_one_row(monkeypatch):
    monkeypatch.setattr(server, "HOLD_S", 600)
    async with fake_cluster(1, relays=1) as cluster:
        clients = [await raw_client(cluster.relays[0]) for _ in range(20)]
        for ticket, client in enumerate(clients):
            client.writer.write(reads.encode_read(np.array([7, 100 + ticket]), ticket))
        for ticket, client in enumerate(clients):
            assert (await client.relayed())[:2] == (Answer.LAST_ROWS, ticket)
            client.writer.close()
        assert [sorted(ids) for ids in cluster[0, 0].calls] == [[7, *range(100, 120)]]


@pytest.mark.parametrize("fault", ["kill", "pause", "cut off from the workers"])
@on_loop
async def test_reads_go_round_failed_relays_and_not_to_the_workers(fault):
    async with fake_cluster(4, relays=4) as cluster:
        await cluster.read(EVERYWHERE)
        by_use = np.argsort(relayed_ids(cluster)).tolist()
        victim = cluster.relays[by_use[-1]]
        counterpart = cluster.relays[(by_use[-1] + 2) % 4]
        victim.flowing.clear()
        in_flight = asyncio.create_task(cluster.read(EVERYWHERE))
        await asyncio.sleep(0.01)
        if fault == "kill":
            victim.kill()
        elif fault != "pause":
            victim.server.set_workers([cluster.replica_set], {})
            victim.flowing.set()
        await in_flight
        await cluster.read(EVERYWHERE)
        assert counterpart.server.counters.ids > 0
        asked_of_workers = sum(worker.server.counters.ids for worker in cluster.values())
        assert asked_of_workers <= sum(relayed_ids(cluster))


@pytest.mark.parametrize("fault", ["kill", "pause"])
@on_loop
async def test_with_no_relay_left_reads_go_to_the_workers_and_not_backwards(fault):
    async with fake_cluster(2, relays=2) as cluster:
        for worker in cluster.values():
            worker.publish(9)
        await cluster.read(EVERYWHERE)
        for relay in cluster.relays:
            relay.kill() if fault == "kill" else relay.flowing.clear()
        cluster[0, 0].published = 3
        assert set((await cluster.read(ids_of(1, 2, 5))).positions) == {9}
        with pytest.raises(Unavailable):
            await cluster.read(ids_of(0, 2, 5), timeout=0.3)
        cluster[0, 0].publish(9)
        assert set((await cluster.read(EVERYWHERE)).positions) == {9}


@pytest.mark.parametrize("lost", [[0, 1, 2, 3], [2]], ids=["all workers", "one worker"])
@on_loop
async def test_reads_go_round_relays_that_are_all_cut_off_for_as_long_as_they_are(lost):
    async with fake_cluster(4, relays=2) as cluster:
        await cluster.read(EVERYWHERE)
        addresses = cluster.addresses | {(0, partition): NOWHERE for partition in lost}
        for relay in cluster.relays:
            relay.server.set_workers([cluster.replica_set], addresses)
        await cluster.read(EVERYWHERE)
        route = cluster.readers[0]._route
        assert set(lost) <= route.direct._partitions.keys()
        assert sum(relay.server.count_unreached() for relay in cluster.relays) >= len(lost)
        cluster.announce()
        while route._silences.has_long_one:
            await cluster.read(EVERYWHERE)
        assert not any(relay.server.count_unreached() for relay in cluster.relays)


@pytest.mark.parametrize("is_reached", [True, False], ids=["by the client", "by nobody"])
@on_loop
async def test_a_relays_stale_row_is_taken_only_if_no_fresh_one_can_be_had(is_reached, monkeypatch):
    monkeypatch.setattr("graphtide.client.read.relayed.SECOND_OPINION_S", 600 * is_reached)
    async with fake_cluster(1, replicas=2, relays=1) as cluster:
        cluster[0, 0].stale = True
        [relay] = cluster.relays
        relay.server.set_workers([cluster.replica_set], cluster.addresses | {(1, 0): NOWHERE})
        if not is_reached:
            cluster.readers[0].set_servers({}, [relay.address])
        assert (await cluster.read(EVERYWHERE)).stale.tolist() == [not is_reached] * 100


@on_loop
async def test_a_relay_whose_replica_is_left_behind_holds_up_no_read():
    async with fake_cluster(1, replicas=2, relays=1) as cluster:
        cluster[0, 0].stale = True
        cluster[1, 0].publish(5)
        [relay] = cluster.relays
        relay.server.set_workers([cluster.replica_set], cluster.addresses | {(1, 0): NOWHERE})
        assert set((await cluster.read(EVERYWHERE, at_least=5)).positions) == {5}


@on_loop
async def test_a_relay_does_not_take_a_silent_replica_for_a_stale_one(monkeypatch):
    monkeypatch.setattr("graphtide.client.read.relayed.SECOND_OPINION_S", 600)
    monkeypatch.setattr("graphtide.client.read.channel.MAX_SILENT_CHECKS", 10**9)
    async with fake_cluster(1, replicas=2, relays=1) as cluster:
        [relay], cut_off, fresh = cluster.relays, cluster[0, 0], cluster[1, 0]
        await cluster.read(EVERYWHERE)
        await until(lambda: cluster.heard_positions(1, 0) == {0})
        fresh.flowing.clear()  # which only the relay will notice
        unproxied = cluster.addresses | {(1, 0): ("127.0.0.1", fresh.port)}
        cluster.readers[0].set_servers(unproxied, [relay.address])
        cut_off.publish(1)
        await cluster.read(EVERYWHERE, at_least=1)
        cut_off.stale = True
        fresh.publish(2)
        assert not (await cluster.read(EVERYWHERE)).stale.any()


@on_loop
async def test_rows_that_are_stale_in_every_replica_send_no_client_to_the_workers():
    async with fake_cluster(1, replicas=2, relays=1) as cluster:
        cluster[0, 0].stale = cluster[1, 0].stale = True
        client = await raw_client(cluster.relays[0])
        client.writer.write(reads.encode_read(EVERYWHERE))
        body = b""
        while not body:
            _, _, body = await client.relayed()
            client.writer.write(reads.encode_read(EVERYWHERE))
        assert set(np.frombuffer(body, reads.relayed_row(WIDTH))["stale"]) == {reads.STALE}


@on_loop
async def test_one_relay_is_enough_to_spare_the_workers():
    async with fake_cluster(4, relays=4) as cluster:
        for relay in cluster.relays[1:]:
            relay.kill()
        await cluster.read(EVERYWHERE)
        assert relayed_ids(cluster)[0] >= len(EVERYWHERE)


@on_loop
async def test_a_new_relay_that_has_seen_less_does_not_take_a_client_backwards():
    async with fake_cluster(2, relays=1) as cluster:
        cluster[0, 0].publish(9)
        await cluster.read(EVERYWHERE)
        cluster[0, 0].published = 3
        cluster.relays[0].kill()
        cluster.relays[0] = await cluster.start_relay()
        cluster.announce()
        waiting = asyncio.create_task(cluster.read(ids_of(0, 2, 5)))
        stranger = await cluster.add_reader()
        assert set((await cluster.read(EVERYWHERE, reader=stranger)).positions) == {0, 3}
        await until(lambda: cluster.counters.retries > 2)
        assert not waiting.done()
        cluster[0, 0].publish(10)
        assert set((await waiting).positions) == {10}


@pytest.mark.slow
@on_loop
async def test_reads_that_pile_up_behind_a_dead_partition_are_not_all_asked_again_and_again(
    monkeypatch,
):
    monkeypatch.setattr(server, "STARVED_TICK_S", 600)  # a relay without a core is rightly busy
    count = 100
    async with fake_cluster(2, relays=2) as cluster:
        cluster[0, 0].kill()
        waiting = []
        for number in range(count):  # each in a bundle of its own
            waiting.append(asyncio.create_task(cluster.read(EVERYWHERE, timeout=120)))
            await until(lambda number=number: cluster.counters.reads > number)
        await until(lambda: cluster.counters.retries >= count)
        began_s, before = time.monotonic(), cluster.counters.retries
        await asyncio.sleep(2)
        assert cluster.counters.retries - before <= count + 21 * (time.monotonic() - began_s)
        await cluster.start_worker((0, 0))
        cluster.announce()
        await asyncio.gather(*waiting)


@on_loop
async def test_a_slow_worker_is_asked_for_each_row_once(monkeypatch):
    # however slow this machine is
    monkeypatch.setattr("graphtide.client.read.relay_link.SHUN_S", 0)
    monkeypatch.setattr("graphtide.client.read.channel.MAX_SILENT_CHECKS", 10**6)
    monkeypatch.setattr(server, "LONGEST_HOLD_S", 600)
    async with fake_cluster(8, relays=1) as cluster:
        await cluster.read(EVERYWHERE)
        slow, own = cluster[0, 0], ids_of(0, 8, 5)
        slow.flowing.clear()
        slow.calls.clear()
        waiting = asyncio.create_task(cluster.read(np.append(own, ids_of(1, 8, 5))))
        for _ in range(20):  # for far longer than a relay holds a read that no worker has
            await cluster.read(ids_of(1, 8, 5))
            await asyncio.sleep(0.05)
        slow.flowing.set()
        await waiting
        await cluster.read(own[:1])  # behind any repeats
        assert sum(map(len, slow.calls)) == len(own) + 1


@on_loop
async def test_a_relay_holds_only_so_many_ids_and_then_takes_more(monkeypatch):
    monkeypatch.setattr(server, "MAX_OPEN_IDS", 2 * MAX_IDS)
    monkeypatch.setattr(server, "HOLD_S", 600)
    async with fake_cluster(1, relays=1) as cluster:
        cluster[0, 0].flowing.clear()
        client = await raw_client(cluster.relays[0])
        for ticket in range(10):
            client.writer.write(reads.encode_read(np.arange(MAX_IDS), ticket))
        await until(lambda: relayed_ids(cluster) == [2 * MAX_IDS])
        await asyncio.sleep(0.2)
        assert relayed_ids(cluster) == [2 * MAX_IDS]
        cluster[0, 0].flowing.set()
        assert {(await client.relayed())[1] for _ in range(10)} == set(range(10))
        client.writer.close()


@on_loop
async def test_a_client_leaves_only_so_many_reads_open_at_a_relay(monkeypatch):
    monkeypatch.setattr("graphtide.client.read.relay_link.MAX_OPEN", 2)
    async with fake_cluster(1, relays=1) as cluster:
        with monkeypatch.context() as patient:  # a read that is late is rightly sent again
            patient.setattr("graphtide.client.read.relayed.RelayedRoute._patience_s", 60)
            await cluster.read(np.array([1]))
        before = cluster.counters.messages
        cluster.relays[0].flowing.clear()
        waiting = asyncio.gather(*(cluster.read(np.arange(MAX_IDS)) for _ in range(6)))
        await asyncio.sleep(0)
        assert cluster.counters.messages - before == 2
        cluster.relays[0].flowing.set()
        await waiting


@on_loop
async def test_a_negative_id_ends_its_own_connection_and_reaches_no_worker():
    async with fake_cluster(1, relays=1) as cluster:
        client = await raw_client(cluster.relays[0])
        client.writer.write(reads.encode_read(np.array([2**63 - 1, -(2**63)])))
        assert (await client.answer())[0] == Answer.REFUSED
        client.writer.close()
        await cluster.read(np.array([2**63 - 1]))
        assert cluster[0, 0].server.counters.refusals == 0


@on_loop
async def test_a_client_leaves_the_pause_that_a_worker_asks_for(monkeypatch):
    monkeypatch.setattr("graphtide.node.reads.server.pause_to_ask_ms", lambda *_, **__: 50)
    async with fake_cluster(1) as cluster:
        began_s = time.monotonic()
        for _ in range(5):
            await cluster.read(EVERYWHERE)
        assert time.monotonic() - began_s > 4 * 0.045


@on_loop
async def test_a_relay_passes_on_part_of_the_pause_that_its_workers_ask_for(monkeypatch):
    monkeypatch.setattr("graphtide.node.reads.server.pause_to_ask_ms", lambda *_, **__: 20)
    async with fake_cluster(1, relays=1) as cluster:
        await cluster.read(EVERYWHERE)
        await until(lambda: cluster.relays[0].server.pause_ms == 6)


@on_loop
async def test_a_relay_that_is_silent_holds_up_no_read_of_another_stretch(monkeypatch):
    monkeypatch.setattr("graphtide.client.read.relay_link.SHUN_S", 0)  # so nothing goes round it
    monkeypatch.setattr("graphtide.client.read.channel.MAX_SILENT_CHECKS", 10**6)
    async with fake_cluster(2, relays=4) as cluster:
        await cluster.read(EVERYWHERE)
        silent = next(relay for relay in cluster.relays[::2] if relay.server.counters.ids)
        silent.flowing.clear()
        held, free = (asyncio.create_task(cluster.read(ids_of(each, 2, 5))) for each in range(2))
        await free
        assert not held.done()
        silent.flowing.set()
        await held


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["kill", "cut off from the workers"])
@on_loop
async def test_a_crowd_goes_round_its_relays_no_faster_than_its_budget(fault, monkeypatch):
    monkeypatch.setattr("graphtide.client.read.relayed.CROWD", 1)
    monkeypatch.setattr("graphtide.client.read.link_budget.PARTITIONS_PER_S", 1)
    async with fake_cluster(4, relays=2) as cluster:
        await cluster.read(EVERYWHERE)
        for relay in cluster.relays:
            relay.kill() if fault == "kill" else relay.server.set_workers([cluster.replica_set], {})
        with pytest.raises(Unavailable, match="no relay has brought its rows"):
            await cluster.read(EVERYWHERE, timeout=1.2)
        if fault != "kill":
            waiting = asyncio.create_task(cluster.read(EVERYWHERE))
            await asyncio.sleep(0.1)
            cluster.announce()
            assert len((await waiting).positions) == len(EVERYWHERE)


@on_loop
async def test_a_lone_client_of_a_large_cluster_goes_round_its_dead_relays(monkeypatch):
    monkeypatch.setattr("graphtide.client.read.relayed.CROWD", 1)
    async with fake_cluster(4, relays=2) as cluster:
        for relay in cluster.relays:
            relay.kill()
        assert len((await cluster.read(EVERYWHERE, timeout=3)).positions) == len(EVERYWHERE)


@pytest.mark.parametrize("home", [0, 1, 2])
@on_loop
async def test_a_relay_asks_only_its_home_replica_while_that_is_well(home, monkeypatch):
    monkeypatch.setattr("graphtide.client.read.link.LATE_AFTER_S", 600)

    def asked():
        return {key for key, worker in cluster.items() if worker.calls}

    async with fake_cluster(4, replicas=3, relays=1) as cluster:
        relay = cluster.relays[0].server
        relay.set_workers([cluster.replica_set], cluster.addresses, lambda _: home)
        await relay._desks[0].route.meet_workers()
        for (replica, _), worker in cluster.items():
            worker.publish(5 if replica == home else 9)  # however far ahead the others are
        for _ in range(2):
            assert ((await cluster.read(EVERYWHERE)).positions == 5).all()
        assert asked() == {(home, partition) for partition in range(4)}
        assert {len(cluster[key].calls) for key in asked()} == {2}
        cluster[home, 2].kill()
        assert not (await cluster.read(EVERYWHERE)).stale.any()
        assert [partition for replica, partition in asked() if replica != home] == [2]


@on_loop
async def test_reads_that_would_queue_at_a_busy_relay_go_to_its_counterpart(monkeypatch):
    async with fake_cluster(1, relays=2) as cluster:
        await cluster.read(EVERYWHERE)
        [reader] = cluster.readers
        link = next(iter(reader._route._links.values()))
        monkeypatch.setattr(link.backlog, "wait_s", lambda _: 5.0)
        monkeypatch.setattr("graphtide.client.read.overload.BUSY_FOR_S", 600)
        reader._pacer.busy_s, before = time.monotonic(), relayed_ids(cluster)
        await cluster.read(np.arange(2000))
        own = [relay.address for relay in cluster.relays].index(link.address)
        assert relayed_ids(cluster)[own] == before[own]


@pytest.mark.parametrize("crowd", [1, 4096])
@on_loop
async def test_no_client_goes_round_its_relays_to_a_worker_that_is_only_slow(crowd, monkeypatch):
    monkeypatch.setattr("graphtide.client.read.relayed.CROWD", crowd)
    monkeypatch.setattr("graphtide.client.read.channel.MAX_SILENT_CHECKS", 10**6)
    monkeypatch.setattr("graphtide.client.read.channel.MAX_SILENCE_S", 600)  # on any machine
    monkeypatch.setattr(server, "STARVED_TICK_S", 600)
    async with fake_cluster(2, relays=2) as cluster:
        await cluster.read(EVERYWHERE)
        route = cluster.readers[0]._route
        cluster[0, 0].flowing.clear()
        waiting = asyncio.create_task(cluster.read(ids_of(0, 2, 5)))
        await until(lambda: route._silences.has_long_one)
        later = asyncio.create_task(cluster.read(EVERYWHERE))
        await asyncio.sleep(0.1)
        cluster[0, 0].flowing.set()
        await asyncio.gather(waiting, later)
        assert not route.direct._partitions


@on_loop
async def test_clients_go_round_a_relay_whose_link_to_a_worker_has_fallen_silent(monkeypatch):
    monkeypatch.setattr("graphtide.client.read.channel.MAX_SILENT_CHECKS", 10**6)
    async with fake_cluster(2, relays=1) as cluster:
        await cluster.read(EVERYWHERE)
        unproxied = {key: ("127.0.0.1", worker.port) for key, worker in cluster.items()}
        cluster.readers[0].set_servers(unproxied, [cluster.relays[0].address])
        cluster[0, 0].flowing.clear()  # which only the relay will notice
        await cluster.read(EVERYWHERE)
        assert 0 in cluster.readers[0]._route.direct._partitions


OUTSIDE_A_CROWD = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/clients_go_round_to_a_slow_worker.md"
)


@pytest.mark.parametrize(
    ("is_reached", "crowd"),
    [(True, 0), (False, 0), pytest.param(True, 4096, marks=OUTSIDE_A_CROWD)],
    ids=["behind", "unreached", "no crowd"],
)
@on_loop
async def test_a_crowd_goes_round_for_a_stale_row_only_if_the_relay_cannot_reach_a_replica(
    is_reached, crowd, monkeypatch
):
    monkeypatch.setattr("graphtide.client.read.relayed.CROWD", crowd)
    monkeypatch.setattr("graphtide.client.read.relayed.SECOND_OPINION_S", 600)
    monkeypatch.setattr("graphtide.client.read.channel.MAX_SILENCE_S", 600)  # on any machine
    async with fake_cluster(1, replicas=2, relays=1) as cluster:
        [relay], route = cluster.relays, cluster.readers[0]._route
        cluster[0, 0].publish(1)
        await cluster.read(EVERYWHERE, at_least=1)
        cluster[0, 0].stale = True  # and the other has yet to say so
        if not is_reached:
            cluster[1, 0].publish(2)
            relay.server.set_workers([cluster.replica_set], cluster.addresses | {(1, 0): NOWHERE})
            await until(lambda: route._links[relay.address].is_cut_off_from(np.array([0])))
        assert (await cluster.read(EVERYWHERE)).stale.tolist() == [is_reached] * 100
        assert bool(route.direct._partitions) != is_reached


@on_loop
async def test_a_relay_does_not_pause_for_a_worker_that_it_only_watches(monkeypatch):
    """Of the hundreds that it watches in a large cluster, one is always lagging."""
    monkeypatch.setattr("graphtide.client.read.link.LATE_AFTER_S", 600)
    monkeypatch.setattr(
        "graphtide.node.reads.server.pause_to_ask_ms", lambda _, is_lagging: 36 * is_lagging
    )
    async with fake_cluster(2, replicas=2, relays=1) as cluster:
        relay = cluster.relays[0].server
        relay.set_workers([cluster.replica_set], cluster.addresses, lambda _: 0)
        await relay._desks[0].route.meet_workers()
        cluster[1, 0].server.is_lagging = lambda: True
        await until(lambda: cluster[1, 0].server.pause_ms)
        cluster[1, 0].publish(1)
        await cluster.read(EVERYWHERE)
        await until(lambda: cluster.heard_positions(1, 0) == {1})
        assert relay._desks[0].pacer.pause_ms == 0
