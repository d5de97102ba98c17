"""Storage in an S3 bucket.

A blob's parts are plain objects, `<layout>/<partition>/<name it was begun with>/<offset>`, and not
one multipart upload. The parts of an abandoned multipart upload are billed but not listed, whereas
these are swept like any other garbage. They move in parallel, and each is tried again by itself.

Other clusters may keep objects under the same prefix, or under one within it. Those are left alone.

Each blob is encrypted with a key of its own, which only the log has. Some blobs can never be
deleted, as `graphtide.snapshots.ownership` explains, and they hold data that was removed later.
Once the log has dropped such a blob's key, nobody can read it.
"""

import asyncio
import itertools
import secrets
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import contextmanager, suppress
from datetime import timedelta
from functools import partial
from pathlib import PurePosixPath
from typing import Any, NamedTuple, TypeVar

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from msgspec.structs import replace
from obstore.exceptions import GenericError
from obstore.store import S3Store

from graphtide.metadata.storage import Bucket
from graphtide.protocol.errors import Error
from graphtide.snapshots.stores.blobs import (
    Blob,
    Delivery,
    PartReader,
    StorageError,
    checksum,
    slices,
)
from graphtide.snapshots.stores.bucket_scrub import Scrub
from graphtide.snapshots.stores.parts import PART_BYTES, count_parts, is_sound, new_buffer, span_of
from graphtide.snapshots.stores.retries import Lasting, RetryPolicy, in_thread, run_in_thread

_PARTS_IN_FLIGHT = 16  # one connection to S3 carries 50 to 90 MB/s
_DELETES_PER_REQUEST = 1000
_SAMPLE_BYTES = 64 << 10  # which takes packets of full size
_PATIENCE = timedelta(seconds=20)  # with silence
_LONGEST_CONNECT = timedelta(seconds=5)
_LONGEST_REQUEST = timedelta(hours=1)  # a slow link is no reason to begin again
_LEAST_OUTAGE_S, _LONGEST_OUTAGE_S = 5.0, 600.0  # that a transfer outlasts, such as throttling
_PARTS_LISTED_PER_S = 50  # on average, by a worker that watches its snapshot
_LISTING_WAIT_S = 1.0
_ARCHIVED = "InvalidObjectState"  # S3's code for an object that must be restored to be read

_Result = TypeVar("_Result")


class _Missing(Lasting):
    """An object is not there, or is in an archive."""


class _Listing(NamedTuple):
    """Whether all of a blob's parts are there."""

    blob: Blob
    began_s: float
    is_whole: Future[bool]
    was_whole: bool  # by the listing before


class BucketClient:
    """A `Storage`. The bucket's disks are not the log's, so nothing here is paced."""

    def __init__(self, bucket: Bucket, cluster: str) -> None:
        self._objects = open_objects(bucket)
        self._cluster = cluster
        self._listing: _Listing | None = None
        self._scrub: Scrub | None = None
        self._last_put: Blob | None = None

    def marked(self, blob: Blob) -> Blob:
        return replace(blob, mark=secrets.token_hex(8), key=secrets.token_hex(16))

    async def put(
        self, blob: Blob, parts: Iterable[memoryview], delivery: Delivery
    ) -> tuple[str, ...]:
        def send(offset: int, part: memoryview) -> None:
            sealed = cipher(blob, offset, part)
            self._objects.put(f"{_prefix(blob)}/{offset}", sealed, use_multipart=False)

        def requests() -> Iterator[Callable[[], None]]:
            offset = 0
            for part in slices(parts, PART_BYTES):
                yield partial(send, offset, part)
                offset += len(part)

        await _in_parallel(requests())
        self._last_put = blob.begun
        return ()

    async def reader(self, blob: Blob, stores: Sequence[str]) -> PartReader:
        return _Reader(blob, partial(self._get_part, blob))

    async def get(self, blob: Blob, stores: Sequence[str]) -> memoryview:
        def receive(offset: int) -> None:
            part = self._get_part(blob, offset)
            if offset + len(part) > len(content):
                raise _unsound(blob)
            np.copyto(np.asarray(content[offset : offset + len(part)]), np.asarray(part))

        content = new_buffer(blob.size_bytes)
        offsets = await run_in_thread(partial(self._sizes_by_offset, blob))
        await _in_parallel(partial(receive, offset) for offset in offsets)
        if await asyncio.to_thread(checksum, [content]) != blob.checksum:
            raise _unsound(blob)
        return content

    async def is_safe(self, blob: Blob, stores: Sequence[str]) -> bool:
        """One byte is read each time, since an object in an archive is listed like any other."""
        try:
            with talking_to_bucket():
                await self._objects.get_range_async(f"{_prefix(blob)}/0", start=0, length=1)
        except _Missing:
            return False
        return not self._has_lost_a_part(blob) and await self._is_listed_whole(blob)

    async def sweep(self, is_garbage: Callable[[Blob], bool], *under: int) -> None:
        def is_of_garbage(path: str) -> bool:
            folder = PurePosixPath(path).parent
            blob = Blob.parse(folder.name)
            if blob is None or blob.cluster != self._cluster or str(folder) != _prefix(blob):
                return False
            return is_garbage(blob)

        def requests() -> Iterator[Callable[[], None]]:
            paths = filter(is_of_garbage, self._list("/".join(map(str, under))))
            while batch := list(itertools.islice(paths, _DELETES_PER_REQUEST)):
                yield partial(self._objects.delete, batch)

        await _in_parallel(requests())

    def _has_lost_a_part(self, blob: Blob) -> bool:
        """As far as its scrub has found, which this keeps going."""

        def read(index: int) -> memoryview:
            # A new reader each time, since one grows more patient with each part.
            return _Reader(blob, partial(self._get_part, blob)).read(index)

        if not blob.seed:
            return False
        if self._scrub is None or self._scrub.blob != blob:
            self._scrub = Scrub(blob, read, time.monotonic())
        self._scrub.advance(time.monotonic())
        return self._scrub.has_lost_a_part

    async def _is_listed_whole(self, blob: Blob) -> bool:
        """A larger blob is listed less often. While a listing is slow, the one before it stands."""

        def is_whole() -> bool:
            return sum(self._sizes_by_offset(blob).values()) == blob.size_bytes

        last, now_s = self._listing, time.monotonic()
        if last is None or last.blob != blob:
            last = _Listing(blob, now_s, in_thread(is_whole), blob.begun == self._last_put)
        elif last.is_whole.done():
            was_whole = not last.is_whole.exception() and last.is_whole.result()
            if (
                not was_whole
                or now_s - last.began_s >= (count_parts(blob) - 1) / _PARTS_LISTED_PER_S
            ):
                last = _Listing(blob, now_s, in_thread(is_whole), was_whole)
        self._listing = last
        with suppress(TimeoutError):
            async with asyncio.timeout(_LISTING_WAIT_S if last.was_whole else None):
                return await asyncio.wrap_future(last.is_whole)
        return True

    def _list(self, prefix: str) -> dict[str, int]:
        """The sizes of objects, by their paths."""
        found = insist_on(_new_patience(), lambda: self._objects.list(prefix).collect())
        return {each["path"]: each["size"] for each in found}

    def _sizes_by_offset(self, blob: Blob) -> dict[int, int]:
        """Tools that treat a bucket as folders leave other objects among the parts."""
        found = self._list(_prefix(blob)).items()
        names = {path.removeprefix(f"{_prefix(blob)}/"): size for path, size in found}
        return {int(name): size for name, size in names.items() if name.isdecimal()}

    def _get_part(self, blob: Blob, offset: int) -> memoryview:
        sealed = self._objects.get(f"{_prefix(blob)}/{offset}").bytes()
        return cipher(blob, offset, memoryview(sealed))


class _Reader:
    """A `PartReader`."""

    hosts = ()

    def __init__(self, blob: Blob, get_at: Callable[[int], memoryview]) -> None:
        self._blob = blob
        self._get_at = get_at
        self._patience = _new_patience()

    def read(self, index: int) -> memoryview:
        span = span_of(self._blob, index)
        try:
            part = insist_on(self._patience, partial(self._get_at, span.start))
        except _Missing as error:
            raise Lasting(f"{_unsound(self._blob)}: {error}") from error
        if len(part) != len(span) or not is_sound(self._blob, index, part):
            raise _unsound(self._blob)
        return part

    def close(self) -> None:
        self._patience.end()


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
    """Do what a download does, with little data and one page of a list. Raises `StorageError`."""
    with talking_to_bucket():
        objects = open_objects(bucket, connect_s)
        async for (found,) in objects.list_async(f"{layout}/0", chunk_size=1):
            if found["size"]:
                with suppress(FileNotFoundError):  # it has just been swept, which is an answer too
                    await objects.get_range_async(found["path"], start=0, length=_SAMPLE_BYTES)
                return


def cipher(blob: Blob, offset: int, part: memoryview, into: memoryview | None = None) -> memoryview:
    """Encrypts a part, or decrypts it. Earlier releases' blobs have no key.

    The counter begins at `offset << 64`, so no two parts share any of its values.
    """
    if not blob.key:
        return part
    counter = modes.CTR((offset << 64).to_bytes(16))
    into = into or new_buffer(len(part))
    Cipher(algorithms.AES(bytes.fromhex(blob.key)), counter).encryptor().update_into(part, into)
    return into


@contextmanager
def talking_to_bucket() -> Iterator[None]:
    """Turn whatever goes wrong in the library into a `StorageError`."""
    try:
        yield
    except (
        StorageError,
        Error,
        asyncio.CancelledError,
        KeyboardInterrupt,
        SystemExit,
        GeneratorExit,
    ):
        raise
    except BaseException as error:  # a panic in Rust is not an `Exception`
        is_missing = isinstance(error, FileNotFoundError) or _ARCHIVED in str(error)
        kind = StorageError if isinstance(error, GenericError) else Lasting
        cause = str(error).partition("\n\nDebug source")[0]
        raise (_Missing if is_missing else kind)(f"the bucket: {cause}") from error


def _prefix(blob: Blob) -> str:
    return f"{blob.layout}/{blob.partition}/{blob.begun.name}"


def _unsound(blob: Blob) -> StorageError:
    return Lasting(f"the bucket's copy of {blob.name} is incomplete or corrupt")


def _new_patience() -> RetryPolicy:
    return RetryPolicy(_LEAST_OUTAGE_S, _LONGEST_OUTAGE_S)


def insist_on(patience: RetryPolicy, request: Callable[[], _Result]) -> _Result:
    """Repeat a request to a bucket through passing failures. Raises `StorageError`."""
    result = patience.insist_on(talking_to_bucket()(request))
    patience.parts_moved += 1
    return result


async def _in_parallel(requests: Iterable[Callable[[], None]]) -> None:
    """Make the requests, a few at a time, and stop at the first that fails for good."""

    def make_all() -> None:
        running = set[Future[None]]()
        for request in itertools.chain(requests, [None]):
            if request:
                running.add(in_thread(partial(insist_on, patience, request)))
            while len(running) >= (_PARTS_IN_FLIGHT if request else 1):
                ended, running = wait(running, return_when=FIRST_COMPLETED)
                for each in ended:
                    each.result()
            if patience.is_over:
                return

    patience = _new_patience()
    try:
        await run_in_thread(make_all)
    finally:
        patience.end()
