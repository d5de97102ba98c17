"""Rows in doubt, when the log's clock may have stood still together with the worker's."""

import asyncio
import time
from unittest.mock import AsyncMock

import numpy as np
import pytest

from graphtide.client.read import direct, recent_positions, unproven
from graphtide.client.read.reader import ReplicaSetReader
from graphtide.client.read.recent_positions import RecentPositions
from tests.client.fakes import fake_cluster, ids_of, on_loop, until
from tests.client.test_frozen_clocks import ONE, let_time_pass_without_the_workers

JUST_WRITTEN = [7] * 3 + [0] * 17  # by the log's clock
each_route = pytest.mark.parametrize("relays", [0, 1], ids=["direct", "relayed"])


@pytest.fixture(autouse=True)
def connecting_does_not_wait(monkeypatch):
    monkeypatch.setattr(direct, "PROMISE_S", 0)
    monkeypatch.setattr(ReplicaSetReader, "_await_position_by_reading", AsyncMock())


@each_route
@on_loop
async def test_a_new_client_waits_for_the_newest_position_or_else_marks_the_row(relays):
    async with fake_cluster(2, relays=relays) as cluster:
        ids = np.concatenate([ids_of(0, 2, 1), ids_of(1, 2, 1)])
        cluster.recent_positions = JUST_WRITTEN
        cluster[0, 1].publish(7)
        reader = await cluster.add_reader()
        assert (await cluster.read(ids, timeout=0.5, reader=reader)).stale.tolist() == [True, False]
        asyncio.get_running_loop().call_later(0.1, cluster[0, 0].publish, 7)
        result = await cluster.read(ids, reader=reader)
        assert (result.positions.tolist(), result.stale.tolist()) == ([7, 7], [False, False])


@each_route
@pytest.mark.parametrize("was_frozen", [False, True])
@on_loop
async def test_a_silent_client_believes_the_logs_dates_only_if_its_clock_ran(
    relays, was_frozen, monkeypatch
):
    monkeypatch.setattr(unproven, "PROMISE_S", 0.1)
    async with fake_cluster(1, relays=relays) as cluster:
        let_time_pass_without_the_workers(monkeypatch, 10)
        if not relays:  # as if it were one of many, which are linked to when first needed
            cluster.readers[0].set_servers({}, [])
            cluster.announce()
        cluster.recent_positions, cluster.log_lost_s = JUST_WRITTEN, 10 * was_frozen
        result = await cluster.read(ONE)
        assert (result.positions.tolist(), result.stale.tolist()) == ([0], [was_frozen])


@on_loop
async def test_a_read_that_waits_for_proof_begins_again_at_a_handover():
    async with fake_cluster(1) as cluster:
        cluster.recent_positions = JUST_WRITTEN
        reader = await cluster.add_reader()
        reading = asyncio.create_task(cluster.read(ONE, reader=reader))
        await until(lambda: cluster[0, 0].calls and reader._unproven._settling)
        reader.close(LookupError)
        with pytest.raises(LookupError):
            await reading


@pytest.mark.parametrize("lost_s", [0, 0.5, 1.5, 2.5, 9])
@on_loop
async def test_what_counts_as_fresh_has_all_that_is_really_2_s_old(lost_s, monkeypatch):
    """A batch comes every 0.1 s of the log's clock, which stood still just before the read."""
    now_s, clock_ms = 100.0, 0

    async def ask(_is_awaited):
        return [clock_ms // 100 - step for step in range(20)], clock_ms, 0.0

    monkeypatch.setattr(time, "monotonic", lambda: now_s)
    recent = RecentPositions(ask)
    await recent.learn(now_s, now_s + 60)
    now_s, clock_ms = 110.0, int(1000 * (10 - lost_s))
    bounds = await recent.learn(now_s, now_s + 60)
    recent.close()
    really = min(80, clock_ms // 100)
    assert really <= bounds.fresh_from <= really + 3


@pytest.mark.parametrize("has_read", [False, True])
@on_loop
async def test_an_idle_client_goes_on_asking_the_log(has_read, monkeypatch):
    monkeypatch.setattr(recent_positions, "_RENEWAL_S" if has_read else "_FIRST_RENEWAL_S", 0.01)
    async with fake_cluster(1) as cluster:
        if has_read:
            await cluster.read(ONE)
        await until(lambda: len(cluster.readers[0]._recent._answers) > 2)


@on_loop
async def test_a_client_that_was_paused_as_it_asked_the_log_marks_nothing(monkeypatch):
    monkeypatch.setattr(recent_positions, "_FIRST_RENEWAL_S", 0.01)
    async with fake_cluster(1, relays=1) as cluster:
        cluster.log_is_up.clear()
        await until(lambda: not cluster.readers[0]._recent._asking.done())
        let_time_pass_without_the_workers(monkeypatch, 5)
        asyncio.get_running_loop().call_later(0.1, cluster.log_is_up.set)
        assert not (await cluster.read(ONE)).stale.any()
