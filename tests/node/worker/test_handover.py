"""A copy that is asked to stop answers reads until the others have caught up with it."""

import asyncio
import signal
import time
from pathlib import Path

import numpy as np
import psutil
import pytest

from graphtide.node.worker import handover
from tests.client.fakes import TOKEN, fake_cluster, on_loop, until
from tests.cluster.waiting import eventually
from tests.e2e.rig import IDS, open_rig, send
from tests.keys import PARTITIONER


@pytest.fixture
def no_limit(monkeypatch):
    monkeypatch.setattr(handover, "PROMISE_S", 600)


def leaving(cluster, position):
    others = {replica: at for (replica, _), at in cluster.addresses.items() if replica}
    waiting = handover.await_other_copies(position, others, TOKEN, PARTITIONER)
    return asyncio.create_task(asyncio.wait_for(waiting, 20))


@on_loop
async def test_it_waits_for_every_copy_and_ends_their_rests(no_limit):
    async with fake_cluster(1, 3) as cluster:
        cluster[0, 0].publish(9)
        await cluster.read(np.arange(100), at_least=9)
        waiting = leaving(cluster, 9)
        for replica in (1, 2):
            await until(cluster[replica, 0].server.threads.take_hurry)
            await asyncio.sleep(0.05)
            assert not waiting.done()
            cluster[replica, 0].publish(9)
        await waiting


@on_loop
async def test_it_does_not_wait_for_a_copy_that_is_down_or_loading(no_limit):
    async with fake_cluster(1, 3) as cluster:
        cluster[1, 0].kill()
        cluster[2, 0].publish(None)
        await leaving(cluster, 9)


@on_loop
async def test_it_gives_up_on_a_copy_that_never_catches_up(monkeypatch):
    monkeypatch.setattr(handover, "PROMISE_S", 0.1)
    async with fake_cluster(1, 2) as cluster:
        await leaving(cluster, 9)


def test_no_read_fails_when_the_copy_that_is_ahead_is_stopped(tmp_path: Path):
    with open_rig(tmp_path, workers=1, replicas=2) as rig:
        rig.await_healthy()
        ahead, pids = psutil.Process(rig.worker("worker-0").pid), rig.node("worker-0").pids
        with rig.paused("worker-1"):
            results = [rig.read(at_least=rig.write())]
            send(pids, signal.SIGTERM)
            time.sleep(0.2)
            last, _ = rig.position, rig.write()
            results.append(rig.client.read(IDS, timeout=1))
            assert not results[-1].stale.any()
            assert last <= results[-1].positions.max() < rig.position
        eventually(lambda: not ahead.is_running() or ahead.status() == psutil.STATUS_ZOMBIE)
        rig.check([*results, rig.read(at_least=rig.position)])
