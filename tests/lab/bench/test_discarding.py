"""The store that checks and discards, through the product's own client of buckets."""

import asyncio
from functools import partial

from msgspec.structs import replace

from graphtide.snapshots.stores.blobs import Blob, Delivery
from graphtide.snapshots.stores.bucket import BucketClient
from graphtide.snapshots.stores.parts import CHECK_BYTES, as_parts, stored_bytes
from graphtide_lab.runners.bench.discarding import Discarded, discarding_store

with_key = partial(replace, key="ab" * 16)


def test_it_gives_back_only_the_first_blob_and_counts_a_corrupt_one(tmp_path):
    pieces = [memoryview(bytes([n]) * (n << 20)) for n in (9, 1, 2)]
    size = stored_bytes(sum(map(len, pieces)))
    first, second, corrupt = (with_key(Blob(0, 0, n, size, 0, seed=f"{n:016}")) for n in range(3))

    async def use(store):
        client = BucketClient(store.bucket, "")
        for blob, checked_as in (first, first), (second, second), (corrupt, first):
            await client.put(blob.begun, as_parts(checked_as, pieces), Delivery(True, "", 1))
        reader = await client.reader(first, ())
        assert b"".join(reader.read(index)[:-CHECK_BYTES] for index in (0, 1)) == b"".join(pieces)
        blank = await client.reader(second, ())  # which checks each part, as a worker's scrub does
        assert b"".join(blank.read(index)[:-CHECK_BYTES] for index in (0, 1)) == bytes(12 << 20)
        await client.sweep(lambda blob: blob.name == corrupt.begun.name)
        assert [await client.is_safe(blob, ()) for blob in (second, corrupt)] == [True, False]

    with discarding_store(tmp_path, with_key) as store:
        asyncio.run(use(store))
        assert store.discard() == Discarded(sound=2, corrupt=1, largest_bytes=size)
        assert not [path for path in tmp_path.rglob("*") if path.is_file()]
