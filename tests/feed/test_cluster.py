"""`changes` on a real cluster, through faults, a resize and a rollout."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import graphtide
from graphtide import Unauthorized, Unavailable
from graphtide.client.feed import paging
from graphtide.client.target import resolve
from graphtide.cluster.local import commands as local
from graphtide.model.files import stand_in
from graphtide.protocol.tokens import Role, narrow
from tests.client.fakes import on_loop
from tests.cluster.waiting import eventually
from tests.e2e.rig import IDS, PATIENCE_S, WIDTH, open_rig
from tests.e2e.test_expiry import run
from tests.feed.consumer import Consumer, dumped, sent_in


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with open_rig(tmp_path_factory.mktemp("feed"), workers=1, replicas=2) as rig:
        yield rig


@pytest.fixture
def small_pages(monkeypatch):
    monkeypatch.setattr(paging, "MAX_PAGE_BYTES", 1500)


def follow_for(consumer, count):
    for _ in range(count):
        consumer.take(next(consumer.feed))


def test_it_begins_with_all_that_was_acknowledged_and_no_read_goes_behind_it(rig):
    position, consumer = rig.write(), Consumer(rig.client.changes(moved_by=0))
    assert consumer.take(next(consumer.feed)).through >= position
    consumer.check(dumped(rig.folder))
    with rig.streaming():
        for _ in range(10):
            change = consumer.take(next(consumer.feed))
            assert (rig.read(change.ids).positions >= change.positions).all()
    consumer.reach(rig.position)
    consumer.check(dumped(rig.folder))
    consumer.check_history(rig)


@on_loop
async def test_no_change_is_lost_with_a_wait_that_is_cancelled(rig, small_pages):
    async with graphtide.connect_async(rig.folder) as client:
        consumer, feed, cancelled = Consumer(), client.changes(moved_by=0.1), 0
        with rig.streaming():
            while len(consumer.changes) < 30:
                try:
                    consumer.take(await asyncio.wait_for(anext(feed), 0.001))
                except TimeoutError:
                    cancelled += 1
        async for change in feed:
            if consumer.take(change).through >= rig.position:
                break
    assert cancelled
    consumer.check(await asyncio.to_thread(dumped, rig.folder), 0.1)
    with pytest.raises(Unavailable, match="closed"):
        await anext(feed)


def test_closing_the_client_ends_the_feeds_of_other_threads(rig):
    with ThreadPoolExecutor(4) as pool, graphtide.connect(rig.folder) as client:
        consumers = [Consumer(client.changes()) for _ in range(4)]
        following = [pool.submit(follow_for, each, 10**9) for each in consumers]
        eventually(lambda: all(each.changes for each in consumers))
    assert {type(each.exception()) for each in following} == {Unavailable}


def test_it_needs_the_admin_token(rig, monkeypatch):
    access = resolve(rig.folder, None)
    writing = graphtide.connect(access.urls, token=narrow(access.token, Role.WRITE))
    with writing as client, pytest.raises(Unauthorized):
        client.changes()
    monkeypatch.setattr("graphtide.client.asynchronous.admin_proof", lambda _: bytes(32))
    with pytest.raises(Unauthorized, match="admin token"):  # which the worker checks
        next(rig.client.changes())


def test_the_age_of_through_is_in_the_workers_status(rig):
    consumer = Consumer(rig.client.changes())
    consumer.reach(0)
    time.sleep(1)
    rig.write()
    follow_for(consumer, 3)
    ages = [node.worker.feed_age_s for node in local.status(rig.folder).nodes if node.worker]
    assert 0 < max(ages) < PATIENCE_S


def test_it_goes_on_through_the_loss_of_either_replica_and_of_both(rig, small_pages):
    consumer = Consumer(rig.client.changes(moved_by=0))
    with rig.streaming():
        follow_for(consumer, 3)
        for name in ("worker-0", "worker-1"):
            with rig.paused(name):
                consumer.reach(rig.position + 1)
            consumer.reach(rig.position + 1)
    rig.kill("worker-0", "worker-1")
    with pytest.raises(Unavailable, match="waiting for partition 0"):
        next(rig.client.changes(timeout=1))
    follow_for(consumer, 2)
    run("up", "--dir", rig.folder)
    for _ in range(3):
        rig.write(graphtide.Updates(np.full(10, 3), rig._random.choice(IDS, 10)))
    consumer.reach(rig.position)
    consumer.check(dumped(rig.folder))
    consumer.check_history(rig)


def test_a_resize_sends_nothing_and_a_rollout_sends_all(rig, small_pages, tmp_path):
    consumer = Consumer(rig.client.changes(moved_by=0))
    consumer.reach(rig.write())
    run("resize", "--dir", rig.folder, "--workers", 2, "--replicas", 1)
    eventually(lambda: rig.client._client.slices.ranges == 2)
    assert not sent_in([consumer.take(next(consumer.feed)) for _ in range(3)])
    with rig.streaming():
        follow_for(consumer, 20)
    consumer.reach(rig.position)
    consumer.check(dumped(rig.folder))
    consumer.check_history(rig)

    old, path = rig.read().model, tmp_path / "other.safetensors"
    path.write_bytes(stand_in(WIDTH, seed=5))
    run("rollout", "--dir", rig.folder, "--model", path)
    eventually(lambda: rig.read().model != old)
    changes = consumer.reach(rig.position, rig.read().model)
    assert sent_in(changes) == consumer.rows.keys()
    consumer.check(dumped(rig.folder))
