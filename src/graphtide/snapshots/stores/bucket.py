"""Storage in an S3 bucket.

A blob is a handful of plain objects, `<layout>/<partition>/<blob's name>/<offset>`, and not one
multipart upload. The parts of an abandoned multipart upload are billed but not listed, whereas
these are swept like any other garbage. They also move in parallel, with little memory.

Other clusters may keep objects under the same prefix, or under one within it. Those are left alone.

Each blob is encrypted with a key of its own, which only the log has. Some blobs can never be
deleted, as `graphtide.snapshots.ownership` explains, and they hold data that was removed later.
Once the log has dropped such a blob's key, nobody can read it.
"""

import asyncio
import secrets
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from datetime import timedelta
from itertools import accumulate
from pathlib import PurePosixPath
from typing import Any, TypeVar

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from msgspec.structs import replace
from obstore.exceptions import BaseError
from obstore.store import S3Store

from graphtide.metadata.storage import Bucket
from graphtide.snapshots.stores.blobs import Blob, Delivery, StorageError, checksum, slices

_PART_BYTES = 8 << 20
_PARTS_IN_FLIGHT = 4
_SAMPLE_BYTES = 64 << 10  # which takes packets of full size
_PATIENCE = timedelta(seconds=20)  # with silence
_LONGEST_CONNECT = timedelta(seconds=5)
_LONGEST_REQUEST = timedelta(hours=1)  # a slow link is no reason to begin again

_Item = TypeVar("_Item")


class BucketClient:
    """A `Storage`. The bucket's disks are not the log's, so only the sender needs pacing."""

    def __init__(self, bucket: Bucket, cluster: str) -> None:
        self._objects = open_objects(bucket)
        self._cluster = cluster

    def marked(self, blob: Blob) -> Blob:
        return replace(blob, mark=secrets.token_hex(8), key=secrets.token_hex(16))

    async def put(
        self, blob: Blob, pieces: Sequence[memoryview], delivery: Delivery
    ) -> tuple[str, ...]:
        parts = list(slices(pieces, _PART_BYTES))
        offsets = accumulate(map(len, parts), initial=0)

        async def send(placed: tuple[int, memoryview]) -> None:
            offset, part = placed
            sealed = await asyncio.to_thread(cipher, blob, offset, part)
            await self._objects.put_async(f"{_prefix(blob)}/{offset}", sealed, use_multipart=False)
            await asyncio.sleep(_PARTS_IN_FLIGHT * len(part) / delivery.bytes_per_s)

        with talking_to_bucket():
            await _in_parallel(send, zip(offsets, parts, strict=False))
        return ()

    async def get(self, blob: Blob, stores: Sequence[str]) -> memoryview:
        content = np.empty(blob.size_bytes, np.uint8).data
        with talking_to_bucket():
            paths = await self._list(_prefix(blob))
            await _in_parallel(lambda path: self._get_part(blob, path, content), paths)
        if await asyncio.to_thread(checksum, [content]) != blob.checksum:
            raise StorageError(f"the bucket's copy of {blob.name} is incomplete or corrupt")
        return content

    async def is_safe(self, blob: Blob, stores: Sequence[str]) -> bool:
        with talking_to_bucket():
            parts = await self._objects.list_async(_prefix(blob)).collect_async()
        return sum(part["size"] for part in parts) == blob.size_bytes

    async def sweep(self, is_garbage: Callable[[Blob], bool], *under: int) -> None:
        def is_of_garbage(path: str) -> bool:
            folder = PurePosixPath(path).parent
            blob = Blob.parse(folder.name)
            if blob is None or blob.cluster != self._cluster or str(folder) != _prefix(blob):
                return False
            return is_garbage(blob)

        with talking_to_bucket():
            paths = await self._list("/".join(map(str, under)))
            await _in_parallel(self._objects.delete_async, filter(is_of_garbage, paths))

    async def _list(self, prefix: str) -> list[str]:
        return [found["path"] for found in await self._objects.list_async(prefix).collect_async()]

    async def _get_part(self, blob: Blob, path: str, content: memoryview) -> None:
        offset = int(path.rpartition("/")[2])
        response = await self._objects.get_async(path)
        sealed = memoryview(await response.bytes_async())
        part = np.asarray(await asyncio.to_thread(cipher, blob, offset, sealed))
        if offset + len(part) > len(content):
            raise StorageError(f"{path} is too long")
        await asyncio.to_thread(np.copyto, np.asarray(content[offset : offset + len(part)]), part)


def open_objects(bucket: Bucket, connect_s: float | None = None) -> S3Store:
    """With `connect_s`, a request fails as soon as connecting has taken that long."""
    options: Any = bucket.options
    haste = None if connect_s is None else timedelta(seconds=connect_s)
    return S3Store.from_url(
        bucket.url,
        config=options,
        client_options={
            "allow_http": True,
            "timeout": _LONGEST_REQUEST,
            "read_timeout": _PATIENCE,
            "connect_timeout": haste or _LONGEST_CONNECT,
        },
        retry_config={"max_retries": 3, "retry_timeout": haste or _PATIENCE},
    )


async def read_sample(bucket: Bucket, layout: int, connect_s: float | None) -> None:
    """Do what a download does, with little data. Raises `StorageError`."""
    with talking_to_bucket():
        objects = open_objects(bucket, connect_s)
        for part in (await objects.list_async(f"{layout}/0").collect_async())[:1]:
            await objects.get_range_async(part["path"], start=0, length=_SAMPLE_BYTES)


def cipher(blob: Blob, offset: int, part: memoryview) -> memoryview:
    """Encrypts a part, or decrypts it. Earlier releases' blobs have no key.

    The counter begins at `offset << 64`, so no two parts share any of its values.
    """
    if not blob.key:
        return part
    counter = modes.CTR((offset << 64).to_bytes(16))
    return memoryview(
        Cipher(algorithms.AES(bytes.fromhex(blob.key)), counter).encryptor().update(part)
    )


def _prefix(blob: Blob) -> str:
    return f"{blob.layout}/{blob.partition}/{blob.name}"


@contextmanager
def talking_to_bucket() -> Iterator[None]:
    """Turn whatever goes wrong into a `StorageError`."""
    try:
        yield
    except (BaseError, OSError) as error:
        raise StorageError(f"the bucket: {error}") from error


async def _in_parallel(work: Callable[[_Item], Awaitable[None]], items: Iterable[_Item]) -> None:
    """Do the work for every item, a few at a time, and stop at the first failure."""
    remaining = iter(items)

    async def drain() -> None:
        for item in remaining:
            await work(item)

    tasks = [asyncio.create_task(drain()) for _ in range(_PARTS_IN_FLIGHT)]
    try:
        await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
