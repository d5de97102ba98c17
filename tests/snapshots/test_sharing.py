"""Clusters that have a bucket or a store in common delete only their own snapshots."""

import asyncio
from functools import partial

import pytest

from graphtide.log.registry import Registry
from graphtide.metadata.description import Description, describe, new_identity
from graphtide.metadata.storage import Bucket
from graphtide.metadata.topology import Layout
from graphtide.protocol.schema import Schema
from graphtide.snapshots.saving import Snapshots, open_storage
from graphtide.snapshots.stores.blobs import Blob, Delivery, StorageError, checksum
from graphtide.snapshots.stores.bucket import BucketClient
from tests.keys import PARTITIONER
from tests.log.helpers import all_copies_current
from tests.log.rig import TOKEN, LogCluster
from tests.snapshots.stores.servers import (
    StoreCluster,
    eventually,
    random_source,
    s3_server,
)

CONTENT = [memoryview(b"a graph!")]
OURS, THEIRS = new_identity(), new_identity()


def blob_of(cluster: str) -> Blob:
    return Blob(0, 0, 0, len(CONTENT[0]), checksum(CONTENT), cluster)


@pytest.fixture(scope="module")
def bucket(tmp_path_factory):
    with s3_server(tmp_path_factory.mktemp("s3")) as running:
        yield running


@pytest.mark.parametrize(
    ("ours", "theirs", "within"),
    [(OURS, THEIRS, ""), (OURS, "", ""), ("", THEIRS, ""), ("", "", "/staging")],
    ids=["one prefix", "theirs is older", "ours is older", "both are older, in nested prefixes"],
)
def test_a_sweep_of_a_bucket_spares_another_cluster(bucket, ours, theirs, within):
    async def scenario():
        own = BucketClient(bucket, ours)
        other = BucketClient(Bucket(bucket.url + within, bucket.options), theirs)
        await own.put(blob_of(ours), CONTENT, Delivery(False, "", 1))
        await other.put(blob_of(theirs), CONTENT, Delivery(False, "", 1))
        swept = []
        await own.sweep(lambda blob: not swept.append(blob))
        assert swept == [blob_of(ours)]
        assert await other.get(blob_of(theirs), ()) == CONTENT[0]

    asyncio.run(scenario())


def test_a_store_keeps_the_snapshots_of_the_cluster_that_it_was_in_before(tmp_path):
    async def save_twice():
        async with asyncio.timeout(60), log.connected() as connection:
            registry = Registry(connection)
            wanted = Description(schema=Schema(3), storage=stores.storage, identity=OURS)
            await describe(registry, wanted)
            storage = open_storage(registry, stores.storage, TOKEN)
            for position in (0, 1):
                snapshots = Snapshots(registry, Layout(0, 1), storage, PARTITIONER)
                await snapshots.save_first(0, partial(random_source, position, 9))
                await snapshots.save(0, random_source(position, 9))

    with LogCluster(tmp_path, sequencers=False) as log, StoreCluster(tmp_path, log) as stores:
        earlier = [stores.folders[0] / blob_of(each).name for each in ("", THEIRS)]
        for path in earlier:
            path.write_bytes(CONTENT[0])
        asyncio.run(save_twice())
        eventually(lambda: not list(stores.folders[0].glob(f"*-t0-*{OURS}")))
        # Once this has gone too, the round that deleted the first is over.
        (again := stores.folders[0] / blob_of(OURS).name).write_bytes(CONTENT[0])
        eventually(lambda: not again.exists())
        assert all(path.exists() for path in earlier)


def test_no_snapshot_is_saved_into_a_log_that_has_been_emptied(tmp_path, bucket):
    async def scenario():
        async with asyncio.timeout(60), log.connected() as connection:
            registry = Registry(connection)
            await describe(registry, Description(schema=Schema(3), storage=bucket, identity=OURS))
            await registry.delete(*await registry.keys())
            await all_copies_current(connection)
            storage = open_storage(registry, bucket, TOKEN)
            with pytest.raises(StorageError, match="this cluster's description"):
                await Snapshots(registry, Layout(1, 1), storage, PARTITIONER).save(
                    0, random_source(7, 9)
                )

    with LogCluster(tmp_path, sequencers=False) as log:
        asyncio.run(scenario())
