"""A worker that cannot load, and a spare, on a real log and a real bucket."""

import asyncio
import math
import time
from collections import Counter
from contextvars import ContextVar
from unittest.mock import AsyncMock

import pytest

from graphtide.log.registry import Registry
from graphtide.metadata import worker_faults
from graphtide.metadata.description import Description, describe
from graphtide.metadata.membership import Assignment, Membership, set_member
from graphtide.metadata.storage import Bucket
from graphtide.metadata.topology import Design, change_topology
from graphtide.node.worker.assignments import search
from graphtide.node.worker.restore import Loading
from graphtide.node.worker.stragglers import bucket, diagnosis, fitness, links, loading
from graphtide.node.worker.stragglers.messages import REQUEST_LIFE_S
from graphtide.node.worker.stragglers.usage import HangTest
from graphtide.snapshots.stores import bucket as store
from graphtide.snapshots.stores.blobs import StorageError
from tests.keys import PARTITIONER
from tests.log.helpers import SCHEMA
from tests.log.rig import LogCluster
from tests.node.worker.assignments.test_search import NEVER, config_of
from tests.node.worker.stragglers.test_watch import CLOSED_PORT, MEMBERS, ownership_of
from tests.snapshots.stores.servers import objects_of, s3_server

OUTAGE_TRIES = 3
machine = ContextVar("machine", default="spare")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    async def found(cluster, storage):
        async with cluster.connected() as log:
            registry, design = Registry(log), Design(1, 1, "no-model", 4)
            description = Description(schema=SCHEMA, storage=storage, partitioner=PARTITIONER)
            await describe(registry, description)
            await change_topology(
                registry, lambda old: old.with_load_begun().with_first_replicas(design, 0)
            )
            await set_member(registry, 0, 0, MEMBERS[0, 0], 0)

    folder = tmp_path_factory.mktemp("bucket")
    with s3_server(folder) as storage, LogCluster(folder / "log", sequencers=False) as cluster:
        objects_of(storage).put("0/0/blob/0", b"shorter than a sample")
        asyncio.run(found(cluster, storage))
        yield cluster


@pytest.fixture(autouse=True)
def sound_but_for_s3(monkeypatch):
    async def stands_still(*_):
        await asyncio.sleep(0.05)
        return False

    monkeypatch.setattr(HangTest, "stands_still", stands_still)
    monkeypatch.setattr(diagnosis, "REPLACED_AFTER_S", 0.1)
    monkeypatch.setattr(search, "RECONSIDER_S", 0.0)
    monkeypatch.setattr(search.HeartbeatPoller, "poll", AsyncMock(return_value={"w0"}))
    monkeypatch.setattr(fitness.threads, "spin", lambda _: 1.0)
    monkeypatch.setattr(links, "SLOW_ROUND_TRIP_S", NEVER)
    monkeypatch.setattr(bucket, "READ_TIMEOUT_S", NEVER)


def is_replaced(cluster, monkeypatch, has_route, is_over, failures=100):
    """Both functions get how often each machine has tried the bucket, this time included."""
    tries, open_objects = Counter(), store.open_objects

    def by_its_route(storage, *_):
        tries[machine.get()] += 1
        endpoint = {"endpoint": f"http://127.0.0.1:{CLOSED_PORT}"}
        nowhere = Bucket(storage.url, storage.options | endpoint)
        return open_objects(storage) if has_route(machine.get(), tries) else objects_of(nowhere)

    async def hold(log):
        machine.set("holder")
        own, verdict = ownership_of(0), diagnosis.FaultTracker(1, 0.0)
        await loading.watch_loading(log, own, Loading(failures=failures), None, verdict, "")

    async def run():
        async with asyncio.timeout(120), cluster.connected() as log, asyncio.TaskGroup() as tasks:
            holding = tasks.create_task(hold(log))
            seeking = tasks.create_task(search.find_assignment(Registry(log), config_of("a0")))
            while not seeking.done() and not is_over(tries):  # noqa: ASYNC110
                await asyncio.sleep(0.05)
            holding.cancel()
            return not seeking.cancel() and seeking.result()[0] == Assignment(0, 0)

    monkeypatch.setattr(store, "open_objects", by_its_route)
    return asyncio.run(run())


@pytest.mark.parametrize("failures", [100, 0], ids=["downloads fail", "the first one hangs"])
def test_a_worker_that_alone_cannot_reach_the_bucket_is_replaced(cluster, monkeypatch, failures):
    def has_route(name, _):
        return name == "spare"

    assert is_replaced(cluster, monkeypatch, has_route, lambda _: False, failures)


def test_an_outage_of_the_bucket_replaces_nobody_and_nor_does_its_end(cluster, monkeypatch):
    def has_route(_, tries):
        return tries["spare"] > OUTAGE_TRIES

    def is_over(tries):
        nonlocal last_down_s
        if not has_route("holder", tries):
            last_down_s = time.monotonic()
        return time.monotonic() > last_down_s + REQUEST_LIFE_S

    last_down_s = time.monotonic()
    assert not is_replaced(cluster, monkeypatch, has_route, is_over)


def test_a_snapshot_that_is_bad_in_itself_replaces_nobody(cluster, monkeypatch):
    assert not is_replaced(cluster, monkeypatch, lambda *_: True, lambda tries: tries.total() > 20)


@pytest.mark.parametrize("holder", ["dead", "hung"])
@pytest.mark.parametrize("has_route", [True, False])
def test_a_bucket_that_is_only_slow_holds_no_spare_back(cluster, monkeypatch, holder, has_route):
    async def slowly(*_):
        if not has_route:
            raise StorageError("no route")
        await asyncio.sleep(math.inf if holder == "dead" else 0.3)  # which waits for no answer

    async def run():
        members = Membership({} if holder == "dead" else {(0, 0): MEMBERS[0, 0]}, {})
        fault = None if holder == "dead" else worker_faults.Fault("hung", True)
        async with asyncio.timeout(60), cluster.connected() as log:
            asked = config_of("a0"), Assignment(0, 0), members, fault, fitness.LogTrouble()
            return await fitness.would_do_well(log, *asked)

    monkeypatch.setattr(store, "read_sample", slowly)
    monkeypatch.setattr(bucket, "READ_TIMEOUT_S", 0.1)
    assert asyncio.run(run()) == has_route
