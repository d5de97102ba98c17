"""Storage on the store processes, as a worker or a loader uses it.

A blob is sent to its stores at once, and is safe when two that are apart have fsynced it. Each
part is read from whichever store is least busy with this reader, and from another if that fails.
"""

import asyncio
import logging
import math
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import as_completed
from functools import partial

from graphtide.metadata.stores import SAFE_COPIES, Store, StoreDirectory, choose, copies_wanted
from graphtide.snapshots.stores import calls
from graphtide.snapshots.stores.blobs import Blob, Delivery, PartReader, StorageError, checksum
from graphtide.snapshots.stores.fanout import LONGEST_OUTAGE_S, Fanout
from graphtide.snapshots.stores.parts import is_sound, new_buffer, span_of
from graphtide.snapshots.stores.retries import Lasting, RetryPolicy, in_thread, run_in_thread
from graphtide.snapshots.stores.wire import Refusal, StoreRequest

_AVOIDED_S = 30.0  # for which a store that has failed a reader is asked last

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
        self, blob: Blob, parts: Iterable[memoryview], delivery: Delivery
    ) -> tuple[str, ...]:
        stores, size_bytes = await self._choose(blob, delivery), delivery.expected_bytes
        request = StoreRequest(
            self._token, "put", blob, delivery.is_urgent, expected_bytes=size_bytes
        )
        ring = await self._directory.ring(delivery.workers, request.room_bytes)
        fanout = Fanout(stores, ring, request)
        try:
            await run_in_thread(partial(fanout.send, parts))
        finally:
            fanout.end()
        return tuple(store.name for store in stores)

    async def reader(self, blob: Blob, stores: Sequence[str]) -> PartReader:
        return _Reader(blob, await self._directory.find(stores), self._token)

    async def get(self, blob: Blob, stores: Sequence[str]) -> memoryview:
        reader = _Reader(blob, await self._directory.find(stores), self._token)
        return await run_in_thread(reader.read_whole)

    async def is_safe(self, blob: Blob, stores: Sequence[str]) -> bool:
        asking = partial(_is_known_to_have, StoreRequest(self._token, "has", blob))
        found = await self._directory.find(stores)
        answers = await asyncio.gather(*(run_in_thread(partial(asking, each)) for each in found))
        return sum(answers) >= SAFE_COPIES

    async def sweep(self, is_garbage: Callable[[Blob], bool], *under: int) -> None:
        """Each store follows the catalogue and sweeps itself, also after it has been away."""

    async def _choose(self, blob: Blob, delivery: Delivery) -> list[Store]:
        """Stores with room if there are enough. The rest get their copy when they can take it."""
        request = StoreRequest(self._token, "room", blob, expected_bytes=delivery.expected_bytes)
        ring = await self._directory.ring(delivery.workers, request.room_bytes)
        copies = copies_wanted(ring, delivery.workers, request.room_bytes)
        names = [store.name for store in ring]
        first = blob.partition * len(ring) // delivery.workers
        first = names.index(delivery.near) if delivery.near in names else first
        among = partial(choose, ring, first, copies=copies, log_last=delivery.workers == 1)
        willing = []
        if len(ring) > copies:
            willing = await run_in_thread(partial(among, [], partial(_agrees, request)))
        return among(willing, lambda _: True)


class _Reader:
    """A `PartReader`."""

    def __init__(self, blob: Blob, stores: list[Store], token: str) -> None:
        self.hosts = {store.address[0] for store in stores}
        self._blob = blob
        self._request = StoreRequest(token, "get", blob)
        asking = partial(_is_known_to_have, StoreRequest(token, "has", blob))
        self._answers = {store: in_thread(partial(asking, store)) for store in stores}
        self._patience = RetryPolicy(0.0, LONGEST_OUTAGE_S)
        self._counting = threading.Lock()
        self._downloads = Counter[Store]()  # in progress
        self._failed_s = dict.fromkeys(stores, -math.inf)

    def read(self, index: int) -> memoryview:
        span, check = span_of(self._blob, index), partial(is_sound, self._blob, index)
        part = self._patience.insist_on(partial(self._from_any, span, check))
        self._patience.parts_moved += 1
        return part

    def read_whole(self) -> memoryview:
        blob = self._blob
        return self._from_any(range(blob.size_bytes), lambda got: checksum([got]) == blob.checksum)

    def close(self) -> None:
        self._patience.end()

    def _from_any(self, span: range, is_right: Callable[[memoryview], bool]) -> memoryview:
        any(answer.result() for answer in as_completed(self._answers.values()))
        buffer, untried, may_pass = new_buffer(len(span)), set(self._answers), False
        while untried:
            with self._counting:
                untried.remove(store := min(untried, key=self._reluctance))
                self._downloads[store] += 1
            try:
                calls.download(store, self._request, span.start, buffer)
                if is_right(buffer):
                    return buffer
                logger.warning("store %s has a corrupt copy of %s", store.name, self._blob.name)
            except StorageError as error:
                logger.warning("skipping a copy of %s: %s", self._blob.name, error)
                may_pass |= not isinstance(error, Refusal)
            finally:
                with self._counting:
                    self._downloads[store] -= 1
            self._failed_s[store] = time.monotonic()
        failure = StorageError if may_pass else Lasting
        raise failure(f"no store that answers has a sound copy of {self._blob.name}")

    def _reluctance(self, store: Store) -> tuple[bool, bool, int]:
        has_it = self._answers[store].done() and self._answers[store].result()
        has_failed = time.monotonic() - self._failed_s[store] < _AVOIDED_S
        return has_failed, not has_it, self._downloads[store]


def _is_known_to_have(request: StoreRequest, store: Store) -> bool:
    try:
        return calls.has(store, request)
    except StorageError:
        return False


def _agrees(request: StoreRequest, store: Store) -> bool:
    try:
        calls.require(store, request)
    except StorageError as error:
        logger.warning("passing over %s", error)
        return False
    return True
