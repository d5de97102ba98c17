"""Storage on the store processes, as a worker or a loader uses it.

A blob is sent to three stores at once, and is safe when two that are apart have fsynced it. Nobody
waits long for the third: the others will send it what it missed. A blob is read from whichever of
its stores first says that it has it, and from the next if that copy turns out to be bad. A download
that breaks off goes on from where it was, if it had got anywhere.
"""

import asyncio
import logging
import math
import os
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from graphtide.metadata.stores import COPIES, Store, StoreDirectory, choose, well_placed
from graphtide.snapshots.stores import wire
from graphtide.snapshots.stores.blobs import Blob, Delivery, StorageError, checksum, slices
from graphtide.snapshots.stores.wire import Refusal, Request

SAFE_COPIES = 2

_PUT_PATIENCE_S = 10.0  # a busy disk is slow by design, and a silent store holds up nobody
_ASK_PATIENCE_S = 3.0  # a worker may be waiting, and there are other stores
_STRAGGLER_GRACE = 0.3  # of the time that the safe copies took
_LEAST_GRACE_S = 1.0
_RANGE_BYTES = 64 << 20  # of a download, that are worth another connection
_MOST_RANGES = 8

_Result = TypeVar("_Result")
logger = logging.getLogger(__name__)


class StoreClient:
    """A `Storage`. Raises nothing but `StorageError`, whatever the stores do."""

    def __init__(self, directory: StoreDirectory, token: str) -> None:
        self._directory = directory
        self._token = token

    def marked(self, blob: Blob) -> Blob:
        """A store serves one cluster at a time."""
        return blob

    async def put(
        self, blob: Blob, pieces: Sequence[memoryview], delivery: Delivery
    ) -> tuple[str, ...]:
        stores = await self._choose(blob, delivery)
        ring = await self._directory.ring(delivery.workers, blob.size_bytes)
        request = Request(self._token, "put", blob, urgent=delivery.bytes_per_s == math.inf)
        abandoned = threading.Event()

        def pause(size_bytes: int) -> None:
            if abandoned.wait(size_bytes / delivery.bytes_per_s):
                raise StorageError("the upload was abandoned")

        def send(store: Store) -> None:
            upload(store, request, slices(pieces, wire.CHUNK_BYTES), pause)

        began_s, uploads = time.monotonic(), _on_each(stores, send)
        try:
            await _await_safe_copies(dict(zip(stores, uploads, strict=True)), ring)
            grace_s = max(_LEAST_GRACE_S, _STRAGGLER_GRACE * (time.monotonic() - began_s))
            await asyncio.wait(uploads, timeout=grace_s)
        finally:
            abandoned.set()
            _cancel(uploads)
        return tuple(store.name for store in stores)

    async def get(self, blob: Blob, stores: Sequence[str]) -> memoryview:
        asking, getting = Request(self._token, "has", blob), Request(self._token, "get", blob)
        probes = _on_each(await self._directory.find(stores), partial(_probe, request=asking))
        try:
            while probes:
                answered, _ = await asyncio.wait(probes, return_when=asyncio.FIRST_COMPLETED)
                probe = answered.pop()
                probes.remove(probe)
                try:
                    return await asyncio.to_thread(_download, probe.result(), getting)
                except StorageError as error:
                    logger.warning("skipping a copy of %s: %s", blob.name, error)
        finally:
            _cancel(probes)
        raise StorageError(f"no store that answers has a sound copy of {blob.name}")

    async def is_safe(self, blob: Blob, stores: Sequence[str]) -> bool:
        asking = partial(_is_known_to_have, Request(self._token, "has", blob))
        answers = _on_each(await self._directory.find(stores), asking)
        return sum(await asyncio.gather(*answers)) >= SAFE_COPIES

    async def sweep(self, is_garbage: Callable[[Blob], bool], *under: int) -> None:
        """Each store follows the catalogue and sweeps itself, also after it has been away."""

    async def _choose(self, blob: Blob, delivery: Delivery) -> list[Store]:
        """Stores with room if there are enough. The rest get their copy when they can take it."""
        ring = await self._directory.ring(delivery.workers, blob.size_bytes)
        request = Request(self._token, "room", blob)
        names = [store.name for store in ring]
        first = blob.partition * len(ring) // delivery.workers
        first = names.index(delivery.near) if delivery.near in names else first
        willing = []
        if len(ring) > COPIES:
            willing = await asyncio.to_thread(choose, ring, first, [], partial(_agrees, request))
        return choose(ring, first, willing, lambda _: True)


def has(store: Store, request: Request) -> bool:
    """The store's answer to a `has`. Raises `StorageError` if it gives none."""
    with _talking_to(store):
        try:
            wire.ask(store.address, request, _ASK_PATIENCE_S).close()
        except Refusal:
            return False
    return True


def upload(
    store: Store,
    request: Request,
    chunks: Iterable[bytes | memoryview],
    pause: Callable[[int], None],
) -> None:
    """Return once the store has fsynced the blob. Calls `pause` with each chunk's size."""
    with _talking_to(store), wire.ask(store.address, request, _PUT_PATIENCE_S) as connection:
        for chunk in chunks:
            pause(len(chunk))
            connection.sendall(chunk)
        wire.expect_consent(connection)


@contextmanager
def _talking_to(store: Store) -> Iterator[None]:
    """Turn whatever goes wrong in a conversation into a `StorageError` that names the store."""
    try:
        yield
    except (OSError, StorageError) as error:
        raise StorageError(f"store {store.name}: {error}") from error


def _on_each(
    stores: list[Store], work: Callable[[Store], _Result]
) -> list[asyncio.Future[_Result]]:
    """Threads of their own, so that those stuck on a silent store starve no shared pool."""
    loop = asyncio.get_running_loop()
    threads = ThreadPoolExecutor(len(stores) or 1, thread_name_prefix="store")
    futures = [loop.run_in_executor(threads, work, store) for store in stores]
    threads.shutdown(wait=False)
    return futures


async def _await_safe_copies(uploads: dict[Store, asyncio.Future[None]], ring: list[Store]) -> None:
    """Return as soon as enough uploads have succeeded, or raise as soon as too many have failed."""

    def suffice(stores: list[Store]) -> bool:
        return len(well_placed(ring, (store.name for store in stores))) >= SAFE_COPIES

    while True:
        outcomes = {store: upload.exception() for store, upload in uploads.items() if upload.done()}
        if suffice([store for store, failure in outcomes.items() if failure is None]):
            return
        if not suffice([store for store in uploads if outcomes.get(store) is None]):
            failures = "; ".join(str(each) for each in outcomes.values() if each is not None)
            raise StorageError(f"fewer than {SAFE_COPIES} stores took it: {failures}")
        running = [upload for upload in uploads.values() if not upload.done()]
        await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)


def _cancel(futures: list[asyncio.Future[_Result]]) -> None:
    """Stop listening to the futures, and log those that have failed."""
    for future in futures:
        if not future.cancel() and future.exception() is not None:
            logger.warning("%s", future.exception())


def _probe(store: Store, request: Request) -> Store:
    with _talking_to(store), wire.ask(store.address, request, _ASK_PATIENCE_S):
        return store


def _is_known_to_have(request: Request, store: Store) -> bool:
    try:
        return has(store, request)
    except StorageError:
        return False


def _agrees(request: Request, store: Store) -> bool:
    try:
        _probe(store, request)
    except StorageError as error:
        logger.warning("passing over %s", error)
        return False
    return True


def _download(store: Store, request: Request) -> memoryview:
    """In ranges, by a thread for each core: touching new memory costs more than the transfer."""
    content = np.empty(request.blob.size_bytes, np.uint8).data
    count = min(len(os.sched_getaffinity(0)), _MOST_RANGES, 1 + len(content) // _RANGE_BYTES)
    bounds = [len(content) * each // count for each in range(count + 1)]

    def receive(start: int, end: int) -> None:
        while start < end:
            ranged = replace(request, start=start, end=end)
            with wire.ask(store.address, ranged, _ASK_PATIENCE_S) as connection:
                start += wire.receive_until_broken(connection, content[start:end])

    with _talking_to(store), ThreadPoolExecutor(count, thread_name_prefix="store") as threads:
        list(threads.map(receive, bounds[:-1], bounds[1:]))
        if checksum([content]) != request.blob.checksum:
            raise StorageError("its copy is corrupt")
    return content
