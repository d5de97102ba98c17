"""Too many reads: the excess is refused at once, the rest is answered, and none is done in vain."""

import asyncio
import contextlib
import math
import time
from collections import deque

import numpy as np
import pytest

from graphtide import Unavailable
from graphtide.client.read import overload
from graphtide.client.read.lookup import LookupCounters, ReplicaSet
from graphtide.client.read.overload import BUSY_FOR_S, MAX_WAIT_S, ConnectionBacklog, ReadAdmission
from graphtide.node.relay import server
from graphtide.protocol.reads import BUSY_AFTER_S, MAX_IDS
from tests.client.fakes import TOKEN, fake_cluster, ids_of, on_loop, until
from tests.client.test_reader import on_both_routes
from tests.keys import PARTITIONER

IDS_PER_S = 100_000
SIZE = 100


class Model:
    """One client, and a server that answers `IDS_PER_S` in order, on a made-up clock."""

    def __init__(self):
        self.now_s, self.busy_s, self.idle_s = 1000.0, 0.0, 0.0
        self.backlog, self.queue, self.waits_s = ConnectionBacklog(), deque(), []
        replica_set = ReplicaSet((0,), 1, "a model", 1, PARTITIONER)
        self.admission = ReadAdmission(
            replica_set,
            self,
            LookupCounters(),
            lambda now_s: np.array([self.backlog.wait_s(now_s)]),
        )

    def monotonic(self):
        return self.now_s

    def run(self, seconds, reads_per_answer, timeout_s):
        """Returns how many reads were refused."""
        refused = 0
        for _ in range(round(seconds * IDS_PER_S / SIZE)):
            for _ in range(reads_per_answer):
                try:
                    self.admission.check(np.arange(SIZE), self.now_s + timeout_s)
                except Unavailable:
                    refused += 1
                else:
                    self.queue.append(self.now_s)
                    self.backlog.ids += SIZE
            self.now_s += SIZE / IDS_PER_S
            self._answer()
        return refused

    def _answer(self):
        if self.queue:
            self.waits_s.append(self.now_s - self.queue.popleft())
            self.backlog.note_answer(SIZE, self.now_s)
        self.idle_s = self.idle_s if self.queue else self.now_s
        is_busy = self.now_s - self.idle_s > BUSY_AFTER_S
        self.busy_s = self.now_s if is_busy else self.busy_s
        self.backlog.busy_until_s = self.now_s + BUSY_FOR_S if is_busy else 0.0


@pytest.mark.parametrize("timeout_s", [0.1, 30])
@pytest.mark.parametrize("times", [2, 5])
def test_the_server_never_idles_and_the_queue_stays_short(times, timeout_s, monkeypatch):
    monkeypatch.setattr(overload, "time", model := Model())
    assert model.run(1, 1, timeout_s) == 0
    model.run(1, times, timeout_s)
    model.waits_s.clear()
    model.run(3, times, timeout_s)
    assert len(model.waits_s) == 3 * IDS_PER_S / SIZE
    assert max(model.waits_s) < min(MAX_WAIT_S, timeout_s / 2) + 0.02
    model.run(1.1 * MAX_WAIT_S, 0, timeout_s)
    assert not model.queue
    assert model.run(1, 1, timeout_s) == 0


async def flood(cluster, ids, is_enough=lambda: True):
    """Begin reads at least until one is refused. Returns its error, and those that were not."""
    tasks = []
    async with asyncio.timeout(20):
        while not (cluster.counters.refused_reads and is_enough()):
            tasks.append(asyncio.create_task(cluster.read(ids, timeout=600)))
            await asyncio.sleep(0.005)
    refused = [task for task in tasks if task.done() and task.exception()]
    return refused[0].exception(), [task for task in tasks if task not in refused]


@on_both_routes
@on_loop
async def test_the_excess_is_refused_and_every_other_read_is_answered(relays, monkeypatch):
    """The relays share this loop. If it stalled, they would rightly be busy, or be gone round."""
    monkeypatch.setattr(server.RelayServer, "is_busy", False)  # so only a worker can make them so
    monkeypatch.setattr("graphtide.client.read.relayed.RelayedRoute._patience_s", 600)
    async with fake_cluster(2, relays=relays) as cluster:
        slow, ids = cluster[0, 1], ids_of(1, 2, MAX_IDS)
        slow.seconds_per_id = 0.05 / MAX_IDS
        error, admitted = await flood(cluster, ids)
        assert isinstance(error, Unavailable)
        assert "partition 1 is overloaded" in str(error)
        await cluster.read(ids_of(0, 2, 5))
        slow.seconds_per_id = 0
        await asyncio.gather(*admitted)
        assert slow.server.counters.busy_ids > 0
        await cluster.read(ids)


@on_loop
async def test_a_client_that_waits_for_few_ids_is_not_refused_for_those_it_gave_up(monkeypatch):
    monkeypatch.setattr(server.RelayServer, "is_busy", True)
    monkeypatch.setattr(server, "HOLD_S", 600)
    async with fake_cluster(2, relays=4) as cluster:
        ids = ids_of(1, 2, 300)
        await cluster.read(ids, timeout=600)
        for relay in cluster.relays:
            relay.flowing.clear()
        for _ in range(8):
            with pytest.raises(Unavailable):
                await cluster.read(ids, timeout=0.02)
        assert cluster.counters.refused_reads == 0


@contextlib.asynccontextmanager
async def behind_an_overloaded_relay(monkeypatch):
    """It answers nothing, and the client's estimate of its queue never falls."""
    monkeypatch.setattr(ConnectionBacklog, "wait_s", lambda *_: 600.0)
    monkeypatch.setattr(overload, "BUSY_FOR_S", math.inf)
    monkeypatch.setattr(overload, "ESTIMATE_LASTS_S", -1.0)
    monkeypatch.setattr("graphtide.client.read.channel.MAX_SILENT_CHECKS", 10**9)
    async with fake_cluster(1, relays=1) as cluster:
        await cluster.read(np.arange(1), timeout=600)
        cluster.relays[0].flowing.clear()
        yield cluster


@on_loop
async def test_nor_is_one_that_cancels_a_read_and_at_once_repeats_it(monkeypatch):
    async with behind_an_overloaded_relay(monkeypatch) as cluster:
        for _ in range(3):
            with pytest.raises(TimeoutError):
                async with asyncio.timeout(0.05):
                    await cluster.read(np.arange(overload.FEW_IDS), timeout=600)
        with pytest.raises(Unavailable, match="overloaded"):
            await cluster.read(np.arange(overload.FEW_IDS + 1), timeout=1)


@on_loop
async def test_nor_is_one_that_gave_up_a_read_which_left_with_another(monkeypatch):
    async with behind_an_overloaded_relay(monkeypatch) as cluster:
        ids = np.arange(overload.FEW_IDS)
        patient = cluster.readers[0].read(ids[:1], 0, time.monotonic() + 600)
        for _ in range(3):
            with pytest.raises(Unavailable, match="timed out"):
                await cluster.read(ids[1:], timeout=0.05)
        with pytest.raises(Unavailable, match="overloaded"):
            await cluster.read(ids, timeout=1)
        patient.cancel()


@on_loop
async def test_a_large_read_is_not_few_ids_nor_is_a_burst_that_has_not_left():
    async with fake_cluster(2) as cluster:
        reader, deadline = cluster.readers[0], time.monotonic() + 600
        assert reader._awaits_few(overload.FEW_IDS)
        assert not reader._awaits_few(overload.FEW_IDS + 1)
        burst = [reader.read(ids_of(1, 2, 300), 0, deadline) for _ in range(4)]
        assert not reader._awaits_few(1)
        await asyncio.gather(*burst)


@pytest.mark.parametrize(("is_busy", "late_s"), [(False, 0.07), (True, 0.45)])
@on_loop
async def test_a_late_relay_is_not_gone_round_at_once_least_of_all_a_busy_one(
    is_busy, late_s, monkeypatch
):
    """Or its load would spread to the relays of other partitions. Only the test moves the clock."""
    monkeypatch.setattr(server.RelayServer, "is_busy", is_busy)
    monkeypatch.setattr(server, "HOLD_S", 600)
    monkeypatch.setattr("graphtide.client.read.channel.MAX_SILENT_CHECKS", 10**9)
    async with fake_cluster(2, relays=4) as cluster:
        now_s, route, ids = time.monotonic(), cluster.readers[0]._route, ids_of(1, 2, 5)
        monkeypatch.setattr(time, "monotonic", lambda: now_s)
        await cluster.read(ids, timeout=600)
        for relay in cluster.relays:
            relay.flowing.clear()
        before = cluster.counters.messages
        reading = asyncio.create_task(cluster.read(ids, timeout=600))
        await until(lambda: cluster.counters.messages > before)
        now_s += late_s
        route._check()
        assert cluster.counters.messages == before + 1
        now_s += BUSY_FOR_S
        route._check()
        assert cluster.counters.messages == before + 2
        for relay in cluster.relays:
            relay.flowing.set()
        await reading


@on_loop
async def test_a_read_that_queues_at_an_overloaded_worker_is_not_sent_to_the_other(monkeypatch):
    def are_both_overloaded():
        return all(link.late and link.backlog.busy_until_s for link in links)

    def copies():
        return sum(len(part.ids) == 1 for link in links for part in link.unanswered())

    monkeypatch.setattr("graphtide.client.read.channel.BUSY_FOR_S", 600)
    async with fake_cluster(1, replicas=2) as cluster:
        for worker in cluster.values():
            worker.seconds_per_id = 0.05 / MAX_IDS
        links = cluster.readers[0]._route.direct._partitions[0].links.values()
        _, admitted = await flood(cluster, np.arange(MAX_IDS), are_both_overloaded)
        for worker in cluster.values():
            worker.flowing.clear()
        monkeypatch.setattr(overload, "MAX_WAIT_S", 600)
        admitted.append(asyncio.create_task(cluster.read(np.array([7]), timeout=600)))
        await until(copies)
        await asyncio.sleep(0.1)
        for link in links:  # whichever was chosen, the other now looks better
            link.backlog.ids += 10**9 * any(len(part.ids) == 1 for part in link.unanswered())
            link._listener.changed(link)
        assert copies() == 1
        for worker in cluster.values():
            worker.seconds_per_id = 0
            worker.flowing.set()
        await asyncio.gather(*admitted)


@on_both_routes
@on_loop
async def test_reads_wait_for_a_paused_worker_since_it_is_not_overloaded(relays, monkeypatch):
    monkeypatch.setattr(server, "STARVED_TICK_S", 600)  # a relay without a core is rightly busy
    async with fake_cluster(1, relays=relays) as cluster:
        cluster[0, 0].flowing.clear()
        reads = []
        for _ in range(20):
            reads.append(asyncio.create_task(cluster.read(np.arange(2000))))
            await asyncio.sleep(MAX_WAIT_S / 10)
        cluster[0, 0].flowing.set()
        await asyncio.gather(*reads)


@pytest.mark.parametrize("skew_s", [-50, 1e6])
@pytest.mark.parametrize("frozen", ["worker", "worker behind a relay", "relay"])
@on_loop
async def test_no_work_is_done_for_a_read_that_has_timed_out(frozen, skew_s, monkeypatch):
    """The workers read their clock in C, so theirs is not skewed."""
    monkeypatch.setattr(time, "monotonic", lambda real=time.monotonic: real() + skew_s)
    async with fake_cluster(1, relays=int(frozen != "worker")) as cluster:
        await cluster.read(np.array([1]))
        victim = cluster.relays[0] if frozen == "relay" else cluster[0, 0]
        victim.flowing.clear()
        with pytest.raises(Unavailable, match="timed out"):
            await cluster.read(np.array([2]), timeout=0.05)
        await asyncio.sleep(0.01)
        victim.flowing.set()
        await cluster.read(np.array([3]))
        assert set(np.concatenate(cluster[0, 0].calls)) == {1, 3}


@on_loop
async def test_a_client_whose_clock_stood_still_is_answered_all_the_same(monkeypatch):
    async with fake_cluster(1) as cluster:
        await until(lambda: cluster.heard_positions(0, 0) == {0})  # and so the worker's clock
        monkeypatch.setattr(time, "monotonic", lambda real=time.monotonic: real() - 100)
        await cluster.read(np.array([1]))
        assert cluster[0, 0].server.counters.expired_ids == 1


@on_loop
async def test_a_read_that_is_cancelled_before_it_leaves_is_not_sent():
    async with fake_cluster(1) as cluster:
        cluster.readers[0]._gather(np.array([1]), 0, time.monotonic() + 20).cancel()
        await cluster.read(np.array([2]))
        assert [ids.tolist() for ids in cluster[0, 0].calls] == [[2]]


@on_loop
async def test_a_relay_is_busy_while_its_loop_keeps_running_late_and_not_after_one_stall():
    def is_busy_after(*lateness_s, share_of_core=1.0):
        for late_s in lateness_s:
            relay._next_tick.cancel()
            ran_s = share_of_core * (server.TICK_S + late_s)
            relay._tick(time.monotonic() - late_s, time.thread_time() - ran_s)
        return bool(relay._flags(None))

    with contextlib.closing(server.RelayServer(TOKEN)) as relay:
        await relay.start("127.0.0.1")
        on_time = [-0.001] * 20
        assert not is_busy_after(*on_time, 5.0)
        assert is_busy_after(*[0.02] * 3)
        assert not is_busy_after(*on_time)
        assert not is_busy_after(*[0.03] * 20, share_of_core=0.4)  # it only waited for a core
        assert is_busy_after(*[0.2] * 3, share_of_core=0.4)
        assert not is_busy_after(-0.001, share_of_core=0.1)  # and then found little to do


@pytest.mark.parametrize("quiet_s", [0, 1, 60])
def test_a_client_that_is_new_or_was_idle_does_not_take_its_server_for_slow(quiet_s):
    """The server answers all that there is every 0.1 s, and says that it is busy."""
    backlog, now_s, waits_s = ConnectionBacklog(), 1000.0, []
    backlog.busy_until_s = math.inf
    for burst in range(3):
        for _ in range(5):
            for _ in range(5):
                waits_s.append(backlog.wait_s(now_s))
                backlog.note_read(600, now_s)
                now_s += 0.02
            backlog.note_answer(backlog.ids, now_s)
            waits_s *= bool(burst)  # no server has said that it is busy before its first answer
        now_s += quiet_s
    assert 0 < max(waits_s) < 0.1


@pytest.mark.xfail(
    reason="journal/bugs/busy_worker_gets_its_relays_stretch_refused.md",
    raises=Unavailable,
    strict=True,
)
@on_loop
async def test_a_busy_worker_gets_no_read_of_another_behind_its_relay_refused(monkeypatch):
    monkeypatch.setattr(server.RelayServer, "is_busy", False)  # so only a worker can make it so
    monkeypatch.setattr("graphtide.client.read.relayed.RelayedRoute._patience_s", 600)
    async with fake_cluster(2, relays=1) as cluster:
        cluster[0, 1].seconds_per_id = 0.05 / MAX_IDS
        admitted = []
        try:
            for _ in range(20):  # in one, the queue may have shrunk in between
                cluster.counters.refused_reads = 0
                admitted += (await flood(cluster, ids_of(1, 2, MAX_IDS)))[1]
                await cluster.read(ids_of(0, 2, 5))
        finally:
            cluster[0, 1].seconds_per_id = 0
            await asyncio.gather(*admitted)


@on_loop
async def test_a_worker_that_is_busy_with_others_reads_or_starved_makes_no_relay_busy(monkeypatch):
    """Or in a large cluster some worker would always have every relay's slow reads refused."""
    monkeypatch.setattr(server.RelayServer, "is_busy", False)
    async with fake_cluster(1, relays=1) as cluster:
        cluster[0, 0].seconds_per_id = 0.05 / MAX_IDS
        direct, desk = await cluster.add_reader(), cluster.relays[0].server._desks[0]
        direct.set_servers(cluster.addresses, [])
        ids, deadline = np.arange(MAX_IDS), time.monotonic() + 600
        queued = [direct._gather(ids, 0, deadline) for _ in range(200)]
        async with asyncio.timeout(20):
            while desk.pacer.busy_s == -math.inf:
                await asyncio.gather(*(cluster.read(ids[:1]) for _ in range(2)))
        await cluster.read(ids[:1])
        cluster[0, 0].seconds_per_id = 0
        await asyncio.gather(*queued)
        assert cluster.readers[0]._pacer.busy_s == -math.inf
