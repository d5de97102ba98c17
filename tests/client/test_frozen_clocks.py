"""A worker whose machine is frozen along with its clock takes its old rows for fresh ones."""

import asyncio
import math
import random
import time

import numpy as np
import pytest

from graphtide.client.read.frozen_clocks import FrozenClockDetector
from graphtide.client.read.recent_positions import RecentPositions
from graphtide.protocol.reads import STALE, UNPROVEN
from tests.client.fakes import fake_cluster, ids_of, on_loop, until

ONE = np.array([1])


def let_time_pass_without_the_workers(monkeypatch, seconds):
    """They read their clock in C, so only those of clients and relays move on."""
    monkeypatch.setattr(time, "monotonic", lambda real=time.monotonic: real() + seconds)


@pytest.mark.parametrize("relays", [0, 1], ids=["direct", "relayed"])
@on_loop
async def test_rows_are_marked_after_their_workers_clock_stood_still(relays, monkeypatch):
    async with fake_cluster(1, relays=relays) as cluster:
        assert not (await cluster.read(np.array([1]))).stale.any()
        let_time_pass_without_the_workers(monkeypatch, 60)
        assert (await cluster.read(np.array([1]))).stale.all()


@pytest.mark.parametrize("relays", [0, 1], ids=["direct", "relayed"])
@on_loop
async def test_a_client_that_connects_only_afterwards_marks_the_rows_that_are_old(relays):
    async with fake_cluster(2, relays=relays) as cluster:
        ids = np.concatenate([ids_of(0, 2, 1), ids_of(1, 2, 1)])
        cluster.recent_positions = [7] * 20
        cluster[0, 1].publish(7)
        reader = await cluster.add_reader()
        assert (await cluster.read(ids, reader=reader)).stale.tolist() == [True, False]
        cluster[0, 0].publish(7)
        assert not (await cluster.read(ids, reader=reader)).stale.any()


@pytest.mark.parametrize("relays", [0, 1], ids=["direct", "relayed"])
@on_loop
async def test_it_marks_none_of_a_worker_that_lags_by_less_than_2_s(relays):
    async with fake_cluster(1, relays=relays) as cluster:
        cluster.recent_positions = [7] * 3 + [0] * 17
        asyncio.get_running_loop().call_later(0.7, cluster[0, 0].publish, 7)
        assert not (await cluster.read(ONE, reader=await cluster.add_reader())).stale.any()


@pytest.mark.slow
@pytest.mark.parametrize("relays", [0, 1], ids=["direct", "relayed"])
@on_loop
async def test_its_reads_are_answered_and_marked_while_the_log_is_away(relays):
    async with fake_cluster(1, relays=relays) as cluster:
        cluster.log_is_up.clear()
        reader = await cluster.add_reader()
        assert (await cluster.read(ONE, timeout=1.0, reader=reader)).stale.all()
        cluster.log_is_up.set()
        await until(lambda: reader._recent._answers)
        assert not (await cluster.read(ONE, reader=reader)).stale.any()


@pytest.mark.parametrize("relays", [0, 1], ids=["many workers", "relayed"])
@on_loop
async def test_connecting_waits_for_workers_that_it_does_not_link_to(relays, monkeypatch):
    monkeypatch.setattr("graphtide.client.read.reader.MAX_WORKERS_TO_MEET", 1)
    monkeypatch.setattr("graphtide.client.read.reader.MEETING_S", 20)
    monkeypatch.setattr("graphtide.client.read.reader.PROMISE_S", 40)
    monkeypatch.setattr("graphtide.client.read.unproven.PROMISE_S", 0.1)
    async with fake_cluster(2, relays=relays) as cluster:
        cluster.recent_positions = [7] * 3 + [0] * 17
        connecting = asyncio.create_task(cluster.add_reader())
        await asyncio.sleep(0.3)
        assert not connecting.done()
        for worker in cluster.values():
            worker.publish(7)
        assert len((await connecting)._route.direct._partitions) < 2


@on_loop
async def test_connecting_waits_for_a_worker_that_was_frozen_together_with_the_log():
    async with fake_cluster(1) as cluster:
        cluster.recent_positions = [7] + [0] * 19
        asyncio.get_running_loop().call_later(0.1, cluster[0, 0].publish, 7)
        assert (await cluster.read(ONE, reader=await cluster.add_reader())).positions == [7]


@pytest.mark.parametrize("frozen", ["worker", "relay and worker"])
@on_loop
async def test_a_relay_vouches_only_for_clocks_that_were_seen_to_run(frozen, monkeypatch):
    async with fake_cluster(1, relays=1) as cluster:
        cluster.recent_positions = [7] * 20
        reader = await cluster.add_reader()
        await cluster.read(ONE, reader=reader)
        [to_relay] = reader._route._links.values()
        [to_worker] = cluster.relays[0].server._desks[0].route._partitions[0].links.values()
        trusted, other = (to_relay, to_worker) if frozen == "worker" else (to_worker, to_relay)
        monkeypatch.setattr(trusted._frozen_clock, "judge", lambda *_: 0)
        assert (await cluster.read(ONE, reader=reader)).stale.all()
        monkeypatch.setattr(other._frozen_clock, "judge", lambda *_: 0)
        assert not (await cluster.read(ONE, reader=reader)).stale.any()


@on_loop
async def test_one_answer_of_the_log_covers_the_reads_of_two_seconds(monkeypatch):
    async def ask(_is_awaited):
        return list(range(100, 80, -1)), 0, 0.0

    recent, asked_s = RecentPositions(ask), time.monotonic()
    monkeypatch.setattr(time, "monotonic", lambda: asked_s)
    assert await recent.learn(asked_s - 5, asked_s + 60) == (81, 100)
    recent.close()
    bounds = [recent.bounds(asked_s + later_s) for later_s in (0, 0.5, 1.0, 1.95, 2.0)]
    assert [each.stale_below for each in bounds] == [81, 86, 91, 100, math.inf]
    assert [each.fresh_from for each in bounds] == [100, 100, 100, 100, math.inf]


def test_a_clock_is_unproven_for_2_s_after_its_first_answer_and_after_a_silence():
    lost, times_s = FrozenClockDetector(), [0, 1, 1.9, 2.1, 4, 7, 8.9, 9.1]
    marks = [lost.judge(500 + each, each, each) for each in times_s]
    assert marks == [UNPROVEN, UNPROVEN, UNPROVEN, 0, 0, UNPROVEN, UNPROVEN, 0]


def test_the_doubt_lasts_until_the_read_indexes_from_before_have_run_out():
    lost = FrozenClockDetector()
    assert lost.judge(500.0, asked_s=10.0, heard_s=10.001) == UNPROVEN
    assert lost.judge(500.01, asked_s=10.01, heard_s=15.0) == UNPROVEN  # asked before the pause
    assert lost.judge(500.02, asked_s=15.0, heard_s=15.01) == STALE
    assert lost.judge(502.01, asked_s=16.99, heard_s=17.0) == STALE
    assert lost.judge(502.03, asked_s=17.01, heard_s=17.02) == 0


@pytest.mark.parametrize("rate", [0.99 / 1.01, 1, 1.01 / 0.99])
def test_no_delay_or_allowed_drift_is_taken_for_a_pause(rate):
    chance, lost, made_s, heard_s = random.Random(0), FrozenClockDetector(), 0.0, 0.0
    for _ in range(10_000):
        idle_s, there_s, back_s = (10 ** chance.uniform(-5, 2) for _ in range(3))
        made_s += idle_s
        heard_s = max(heard_s, made_s + back_s)
        assert lost.judge(777 + rate * made_s, made_s - there_s, heard_s) != STALE
