"""Snapshots on more stores than each has copies: where they go, and how they are kept."""

import asyncio
from collections import Counter
from functools import partial

import pytest

from graphtide.cluster.replacement import empty_stores
from graphtide.log.registry import Registry
from graphtide.metadata.stores import Store, StoreDirectory, choose
from graphtide.metadata.topology import Layout
from graphtide.protocol.schema import Schema
from graphtide.snapshots.catalogue import Catalogue
from graphtide.snapshots.copies import survey_snapshots
from graphtide.snapshots.saving import Snapshots, open_storage
from graphtide.snapshots.stores.blobs import Blob, Delivery
from graphtide.snapshots.stores.client import StoreClient
from tests.keys import PARTITIONER
from tests.log.helpers import found_cluster
from tests.log.rig import TOKEN, LogCluster
from tests.snapshots.stores.servers import (
    StoreCluster,
    eventually,
    loaded_from,
    random_source,
    same,
)

STORES = range(6)
LAYOUT = Layout(0, workers=18)


def test_copies_go_to_different_machines_and_past_unwilling_stores():
    ring = [Store(f"{host}{i}", (host, i), False) for host in "abcd" for i in range(2)]

    def chosen(first, unwilling=()):
        return [each.name for each in choose(ring, first, [], lambda s: s.name not in unwilling)]

    assert chosen(0) == ["a0", "b1", "d0"]
    assert chosen(7) == ["d1", "b0", "c1"]
    assert chosen(0, unwilling={"a0", "b0", "b1"}) == ["d0", "a1", "c0"]
    assert chosen(0, unwilling={"a0", "a1", "b0", "b1"}) == ["d0", "c0"]


@pytest.mark.parametrize("size", [20, 35, 250, 1003])
def test_stores_get_equal_shares_and_half_of_them_in_a_row_never_have_all_copies(size):
    ring = [Store(f"{place:04}", (f"host-{place}", 0), False) for place in range(size)]
    choices = [choose(ring, first, [], lambda _: True) for first in range(size)]
    assert set(Counter(store for chosen in choices for store in chosen).values()) == {3}
    for chosen in choices:
        low, middle, high = sorted(int(store.name) for store in chosen)
        assert max(middle - low, high - middle, size + low - high) <= size // 2


def test_a_large_graph_on_few_workers_is_not_left_to_the_three_stores_beside_the_log(tmp_path):
    async def rings(log):
        async with asyncio.timeout(120), log.connected() as connection:
            directory = StoreDirectory(Registry(connection))
            for place in STORES:
                await directory.register(Store(str(place), (f"127.0.0.{place + 1}", 0), place < 3))
            client, request = StoreClient(directory, TOKEN), Delivery(False, "5", workers=16)
            blobs = [Blob(0, 0, 0, size_bytes, 0) for size_bytes in (200 << 20, 1200 << 20)]
            return [[each.name for each in await client._choose(blob, request)] for blob in blobs]

    with LogCluster(tmp_path, sequencers=False) as log:
        assert asyncio.run(rings(log)) == [["0", "1", "2"], ["5", "1", "3"]]


@pytest.fixture
def cluster(tmp_path):
    with LogCluster(tmp_path, sequencers=False) as log, StoreCluster(tmp_path, log, 6) as stores:
        stores.start(*STORES, lost_after_s=2)
        stores.await_registered(len(STORES))
        yield log, stores


def test_snapshots_are_spread_evenly_and_outlive_the_stores_that_they_began_on(cluster):
    log, stores = cluster

    def run(scenario):
        async def main():
            async with asyncio.timeout(120), log.connected() as connection:
                registry = Registry(connection)
                storage = open_storage(registry, stores.storage, TOKEN)
                return await scenario(Snapshots(registry, LAYOUT, storage, PARTITIONER), connection)

        return asyncio.run(main())

    async def load(snapshots, connection):
        for partition in range(LAYOUT.workers):
            await snapshots.save_first(partition, partial(random_source, partition, 9))
        saved = await Catalogue(Registry(connection), LAYOUT).snapshots()
        await found_cluster(connection, Schema(3), LAYOUT.workers)
        return Counter(store for snapshot in saved for store in snapshot.stores)

    def is_whole_without(*gone):
        found = run(lambda _, connection: survey_snapshots(connection, LAYOUT, 2))
        names = {f"store-{store}" for store in gone}
        return all(each.copies == 3 and not names & set(each.stores) for each in found)

    async def retire_under_a_save(snapshots, connection):
        catalogue = Catalogue(Registry(connection), LAYOUT)
        late = await snapshots.upload(3, await catalogue.begin(3, 99), random_source(99))
        await empty_stores(connection, {"store-1", "store-2"}, LAYOUT, lambda _: None)
        assert (await catalogue.commit(late)).saved.position == 3

    async def ring(_, connection):
        return [
            store.name for store in await StoreDirectory(Registry(connection)).ring(LAYOUT.workers)
        ]

    async def load_all(snapshots, _):
        return [await loaded_from(snapshots, partition) for partition in range(LAYOUT.workers)]

    shares = run(load)
    assert len(shares) == len(STORES) and max(shares.values()) < LAYOUT.workers
    eventually(is_whole_without)
    stores.kill(0)
    eventually(lambda: is_whole_without(0))
    eventually(lambda: "store-0" not in run(ring))
    stores.start(0)
    eventually(lambda: "store-0" in run(ring))
    stores.kill(0)
    run(retire_under_a_save)
    stores.kill(1, 2)
    assert all(same(image, random_source(at, 9)) for at, image in enumerate(run(load_all)))
    eventually(lambda: is_whole_without(0, 1, 2))
