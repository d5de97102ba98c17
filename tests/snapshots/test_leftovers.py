"""Snapshots that a bucket still has after they were replaced."""

import asyncio

import pytest

from graphtide.cluster import replacement
from graphtide.cluster.waiting import StepWaiter
from graphtide.log.registry import Registry
from graphtide.metadata.topology import Design, Layout, change_topology
from graphtide.protocol.access import Access
from graphtide.protocol.schema import Schema
from graphtide.snapshots.catalogue import Catalogue
from graphtide.snapshots.ownership import uploads_key
from graphtide.snapshots.saving import Snapshots, open_storage
from graphtide.system.progress import report_nothing
from tests.keys import PARTITIONER
from tests.log.helpers import found_cluster
from tests.log.rig import NODES, TOKEN, LogCluster
from tests.snapshots.stores.servers import fetched, random_source
from tests.snapshots.stores.unreliable_s3 import unreliable_s3

LAYOUT = Layout(0, workers=1)


@pytest.fixture
def s3():
    with unreliable_s3() as server:
        server.refusal = lambda kind: (403, "AccessDenied") if kind == "DELETE" else None
        yield server


@pytest.fixture
def log(tmp_path):
    with LogCluster(tmp_path, sequencers=False) as cluster:
        yield cluster


def run(log, s3, scenario):
    async def main():
        async with asyncio.timeout(120), log.connected() as connection:
            registry = Registry(connection)
            storage = open_storage(registry, s3.bucket, TOKEN)
            return await scenario(Snapshots(registry, LAYOUT, storage, PARTITIONER), registry)

    return asyncio.run(main())


async def saved_key(snapshots, position):
    assert await snapshots.save(0, random_source(position, 9))
    return (await snapshots.newest(0)).blob.key


async def recorded(registry, keys):
    record = (await registry.get(uploads_key(0, 0))).value.decode()
    return [key in record for key in keys]


def test_a_snapshot_loses_its_key_when_it_is_replaced_and_can_still_be_deleted(log, s3):
    async def scenario(snapshots, registry):
        keys = [await saved_key(snapshots, position) for position in range(2)]
        assert await recorded(registry, keys) == [False, True]

        catalogue = Catalogue(registry, LAYOUT)
        first, second = [
            await snapshots.upload(0, await catalogue.begin(0, at), random_source(at, 9))
            for at in (2, 3)
        ]
        keys += first.blob.key, second.blob.key
        await catalogue.commit(first)  # and its saver dies before it sweeps
        assert not await snapshots.is_endangered(first)
        assert await recorded(registry, keys) == [False, False, True, True]

        s3.refusal = lambda _: None
        await snapshots._sweep(0, await catalogue.commit(second))
        assert len(s3.objects) == 1 and await fetched(snapshots, 0) == random_source(3, 9)

    run(log, s3, scenario)


def test_a_resize_ends_well_though_the_old_sizes_snapshots_cannot_be_deleted(log, s3, monkeypatch):
    def resized(topology):
        joining = topology.with_successors(Design(1, 2, "no-model", 4))
        return joining.handed_over(joining.in_state("joining")).without("retiring")

    async def all_but_the_last_step(snapshots, registry):
        await found_cluster(registry.log, Schema(3))
        key = await saved_key(snapshots, 0)
        await change_topology(registry, resized)
        return key

    def resize():
        access, patience = Access(list(log.urls), TOKEN), StepWaiter(120, report_nothing)
        wish, nodes = replacement.Wish(), replacement.Spares()
        return replacement.replace_replicas(access, wish, nodes, patience)

    def open_bucket(registry, _, token):
        return open_storage(registry, s3.bucket, token)

    monkeypatch.setattr(replacement, "open_storage", open_bucket)
    key = run(log, s3, all_but_the_last_step)
    assert resize().workers == 2 and len(s3.objects) == 1
    assert run(log, s3, lambda _, registry: recorded(registry, [key])) == [False]
    s3.refusal = lambda _: None
    assert resize().workers == 2 and not s3.objects


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="NATS keeps replaced values until it compacts"
)
def test_no_file_of_the_log_has_the_key_of_a_replaced_snapshot(log, s3):
    async def scenario(snapshots, _):
        return [await saved_key(snapshots, position) for position in range(2)]

    old, _ = run(log, s3, scenario)
    log.kill(*NODES)
    files = [path for path in log.folder.rglob("*") if path.is_file()]
    assert not [path for path in files if old.encode() in path.read_bytes()]
