"""The placer beside a real log, with a stand-in for Ray."""

import asyncio
import threading
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from graphtide.cluster import programs
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local.options import ClusterOptions
from graphtide.cluster.ray import placement
from graphtide.cluster.ray.hosting import actor_name
from graphtide.cluster.ray.placement import Machine, PlacedWorker
from graphtide.cluster.ray.placer import HEARTBEAT_S, Placer, _Heard
from graphtide.log.connection import address_of
from graphtide.log.registry import Registry
from graphtide.log.rpc import answering
from graphtide.metadata.membership import Assignment, Member, set_member
from graphtide.metadata.worker_faults import Fault
from graphtide.metadata.worker_status import STATUS_SUBJECT, WorkerStatus, encode_status
from graphtide.node.worker.assignments import rules, search
from tests.log.helpers import SCHEMA, found_cluster
from tests.log.rig import LogCluster


def ray_of(running, *hosts):
    return SimpleNamespace(
        machines=lambda: [Machine(host, "id", cpus=1) for host in hosts],
        actors=lambda: dict.fromkeys(running, "id"),
        start=lambda node, _: running.update({actor_name(node): node}),
        kill=lambda name, _: running.pop(name),
        sweep=lambda _: None,
    )


def placer_beside(cluster, folder, ray):
    """It has placed the worker w on the machine called bad."""
    options, replace = ClusterOptions(workers=1, cores=1), msgspec.structs.replace
    config = options.lay_out(range(options.node_count))
    nodes = zip(config.log_nodes, map(address_of, cluster.urls), strict=True)
    log_nodes = [replace(node, port=port) for node, (_, port) in nodes]
    config = replace(config, token=cluster.token, log_nodes=log_nodes)
    placer = Placer(ClusterFolder.at(folder), config, ray)
    placer._pool.workers = [PlacedWorker("w", "bad", 0)]
    return placer


async def run_until(placer, is_done):
    placing = asyncio.create_task(placer.run())
    async with asyncio.timeout(60):
        while not is_done() and not placing.done():  # noqa: ASYNC110
            await asyncio.sleep(0.05)


def test_a_worker_is_started_on_a_free_machine_when_another_straggles(tmp_path):
    running = {}
    straggler = WorkerStatus(
        node="w", pid=1, incarnation="x", assignment=Assignment(0, 0), fault=Fault("cut off", True)
    )

    async def place(cluster):
        placer = placer_beside(cluster, tmp_path, ray_of(running, "bad", "free"))
        async with cluster.connected() as log:
            await found_cluster(log, SCHEMA, workers=1)
            with answering(log, STATUS_SUBJECT, lambda: encode_status(straggler)):
                await run_until(placer, lambda: len(running) >= 2)

    with LogCluster(tmp_path / "log", sequencers=False) as cluster:
        asyncio.run(place(cluster))
    assert {node.host for node in running.values()} == {"bad", "free"}


def test_a_lost_workers_successor_does_not_wait_for_it_again(tmp_path, monkeypatch):
    running = {}
    monkeypatch.setattr(placement, "FIRST_ANSWER_HEARTBEATS", 2)
    monkeypatch.setattr(rules, "MISSED_HEARTBEATS", 10**6)
    monkeypatch.setattr(search, "would_do_well", AsyncMock(return_value=True))

    async def replace(cluster):
        placer = placer_beside(cluster, tmp_path, ray_of(running, "free"))
        async with cluster.connected() as log:
            await found_cluster(log, SCHEMA, workers=1)
            await set_member(Registry(log), 0, 0, Member("w", "x", ("bad", 1), ("bad", 2)), 0)
            started = []

            def has_started():
                started.extend(node for node in [*running.values()] if not node.is_store_only)
                return started

            await run_until(placer, has_started)
            seeking = search.find_assignment(Registry(log), programs._worker(started[0], tmp_path))
            assert (await asyncio.wait_for(seeking, 60))[0] == Assignment(0, 0)

    with LogCluster(tmp_path / "log", sequencers=False) as cluster:
        asyncio.run(replace(cluster))


@pytest.mark.slow
def test_heartbeats_go_on_while_ray_is_asked_and_are_repeated_if_that_takes_long(
    tmp_path, monkeypatch
):
    """Ray answers only after the first heartbeat, by when the worker that missed it is back."""
    has_listened, judged = threading.Event(), []
    back = WorkerStatus(node="w", pid=1, incarnation="x", assignment=Assignment(0, 0))

    async def listen(*_):
        workers = [back] if has_listened.is_set() else []
        asyncio.get_running_loop().call_later(3 * HEARTBEAT_S, has_listened.set)
        await asyncio.sleep(0)
        return _Heard(workers, set(), "a topology", set())

    async def place():
        cluster = SimpleNamespace(urls=[f"nats://127.0.0.1:{port}" for port in (1, 2, 3)])
        cluster.token = ClusterOptions().lay_out(range(9)).token
        placer = placer_beside(cluster, tmp_path, None)
        monkeypatch.setattr(placer, "_listen", listen)
        monkeypatch.setattr(placer, "_place", lambda: has_listened.wait(90))
        monkeypatch.setattr(placer, "_dismiss", lambda _, answered: judged.append(answered))
        await run_until(placer, lambda: judged)

    asyncio.run(place())
    assert judged[0] == {"w"}
