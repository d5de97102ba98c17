"""The store that checks and discards, through the product's own client of buckets."""

import asyncio
import math
from functools import partial

import pytest
from msgspec.structs import replace

from graphtide.snapshots.stores.blobs import Blob, Delivery, StorageError, checksum
from graphtide.snapshots.stores.bucket import BucketClient
from graphtide_lab.runners.bench.discarding import Discarded, discarding_store

with_key = partial(replace, key="ab" * 16)


def test_it_gives_back_only_the_first_blob_and_counts_a_corrupt_one(tmp_path):
    pieces = [memoryview(bytes([n]) * (n << 20)) for n in (9, 1, 2)]
    size, digest = sum(map(len, pieces)), checksum(pieces)
    first, second, corrupt = (with_key(Blob(0, 0, n, size, digest + (n == 2))) for n in range(3))

    async def use(store):
        client = BucketClient(store.bucket, "")
        for blob in first, second, corrupt:
            await client.put(blob, pieces, Delivery(math.inf, "", 1))
        assert await client.get(first, ()) == b"".join(pieces)
        with pytest.raises(StorageError):
            await client.get(second, ())
        await client.sweep(lambda blob: blob.name == corrupt.name)
        assert [await client.is_safe(blob, ()) for blob in (second, corrupt)] == [True, False]

    with discarding_store(tmp_path, with_key) as store:
        asyncio.run(use(store))
        assert store.discard() == Discarded(sound=2, corrupt=1, largest_bytes=size)
        assert not [path for path in tmp_path.rglob("*") if path.is_file()]
