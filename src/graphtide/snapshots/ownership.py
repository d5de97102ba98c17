"""Which blobs in a bucket are this cluster's to delete.

Its identity does not say: clusters of older releases all have the same, and so has an image of its
disks. So each upload has a random mark in its name, the name is recorded in the registry before
the first byte is sent, and only recorded names are ever deleted.

An image of the disks has the record too. So that also says where the log was running, and is
believed only if one of its nodes still runs there. Otherwise its blobs may be all that the original
has. They are left for good, and do not count as safe, so workers at once save others. That
drops their keys from this cluster's log, so only an original can read them.

A bucket may keep what it was told to delete, or refuse to. So garbage loses its key first.
"""

import math
import time
from collections.abc import Callable, Collection, Iterable, Sequence

import msgspec
from msgspec.structs import replace

from graphtide.log.places import ask_places
from graphtide.log.registry import Entry, Registry, change_record
from graphtide.snapshots.catalogue import as_manifest, manifest_key
from graphtide.snapshots.stores.blobs import Blob, Delivery, PartReader, Storage, StorageError

_PREFIX = "uploads."
_LATEST_KEPT = 4  # even once deleted: a worker that was overtaken may still be sending parts
_MOST_RECORDED = 1000  # or a bucket that refuses deletes would make the record too large to store
_ASKING_S, _ASKING_AGAIN_S = 1.0, 5.0
_PLACES_LIFE_S = 30.0
_NO_PLACE = "no node says where the log runs, and so whose the blobs are"


class Uploads(msgspec.Struct, frozen=True):
    """A partition's blobs that may be in the bucket, oldest first."""

    places: frozenset[str] = frozenset()  # of the log, when the last was begun
    blobs: tuple[Blob, ...] = ()


class OwnBlobs:
    """A `Storage` in a bucket that others may use too. It waits as long as the registry does."""

    def __init__(self, bucket: Storage, registry: Registry) -> None:
        self._bucket = bucket
        self._registry = registry
        self._places = frozenset[str]()  # as last heard
        self._asked_s = -math.inf
        self._missed = frozenset[str]()  # that were last waited for
        self._last_own: Blob | None = None

    def marked(self, blob: Blob) -> Blob:
        return self._bucket.marked(blob)

    async def put(
        self, blob: Blob, parts: Iterable[memoryview], delivery: Delivery
    ) -> tuple[str, ...]:
        await self._record(blob.begun)
        stores = await self._bucket.put(blob, parts, delivery)
        await self._record(blob.begun)  # after a long pause, it has been swept and forgotten
        return stores

    async def reader(self, blob: Blob, stores: Sequence[str]) -> PartReader:
        return await self._bucket.reader(blob, stores)

    async def get(self, blob: Blob, stores: Sequence[str]) -> memoryview:
        return await self._bucket.get(blob, stores)

    async def is_safe(self, blob: Blob, stores: Sequence[str]) -> bool:
        if blob != self._last_own:
            own = await self._own_blobs(await self._read(blob.layout, blob.partition))
            if blob.begun not in own:
                return False
            # Its saver may have died before it swept, or have spared a blob for a reader.
            under = blob.layout, blob.partition
            manifest = as_manifest(await self._registry.get(manifest_key(*under)))
            await self._drop_keys(filter(manifest.is_garbage, own))
            self._last_own = blob
        return await self._bucket.is_safe(blob, stores)

    async def sweep(self, is_garbage: Callable[[Blob], bool], *under: int) -> None:
        await self._confirm_places()
        if under:
            await self._sweep_partition(is_garbage, *under)
        else:
            await self._sweep_layouts(is_garbage)

    async def _sweep_partition(self, is_garbage: Callable[[Blob], bool], *under: int) -> None:
        own = await self._own_blobs(await self._read(*under))
        garbage = set(filter(is_garbage, own))
        await self._drop_keys(garbage)
        await self._delete(garbage, *under)
        if forgotten := garbage.difference(own[-_LATEST_KEPT:]):
            await self._change(
                lambda old: replace(old, blobs=_without(old.blobs, forgotten)), *under
            )

    async def _sweep_layouts(self, is_garbage: Callable[[Blob], bool]) -> None:
        entries = await self._registry.entries(_PREFIX)
        records = [_as_uploads(entry) for entry in entries.values()]
        garbage = {b for each in records for b in await self._own_blobs(each) if is_garbage(b)}
        if any(blob.key for blob in garbage):
            await self._drop_keys(garbage)
            await self._sweep_layouts(is_garbage)  # since the records have new revisions
            return
        await self._delete(garbage)
        blobs = [blob for each in records for blob in each.blobs]
        in_use = {blob.layout for blob in blobs if not is_garbage(blob)}
        if done := {blob.layout for blob in blobs} - in_use:
            revision = max(entry.revision for entry in entries.values())
            await self._registry.delete([f"{_PREFIX}{layout}." for layout in done], revision)

    async def _delete(self, garbage: Collection[Blob], *under: int) -> None:
        names = {blob.name for blob in garbage}  # the bucket does not know their keys
        await self._bucket.sweep(lambda blob: blob.name in names, *under)

    async def _drop_keys(self, garbage: Iterable[Blob]) -> None:
        def without_keys(old: Uploads) -> Uploads:
            return replace(old, blobs=tuple(keyless.get(blob, blob) for blob in old.blobs))

        keyless = {blob: replace(blob, key="") for blob in garbage if blob.key}
        for under in {(blob.layout, blob.partition) for blob in keyless}:
            await self._change(without_keys, *under)

    async def _record(self, blob: Blob) -> None:
        def with_blob(old: Uploads) -> Uploads:
            own = old.blobs if self._was_made_here(old) else ()
            return Uploads(self._places, (*_without(own, [blob]), blob)[-_MOST_RECORDED:])

        await self._find_places(await self._read(blob.layout, blob.partition))
        await self._change(with_blob, blob.layout, blob.partition)

    async def _own_blobs(self, uploads: Uploads) -> tuple[Blob, ...]:
        if uploads.blobs:
            await self._find_places(uploads)
        return uploads.blobs if self._was_made_here(uploads) else ()

    async def _find_places(self, uploads: Uploads) -> None:
        """A node that is only slow to answer must not make the cluster give up its blobs."""
        if time.monotonic() - self._asked_s > _PLACES_LIFE_S:
            await self._ask(_ASKING_S)
        if uploads.places and uploads.places != self._missed and not self._was_made_here(uploads):
            await self._ask(_ASKING_AGAIN_S)
            if not self._places:
                raise StorageError(_NO_PLACE)
            self._missed = uploads.places

    async def _confirm_places(self) -> None:
        """This process may have outlived the log, and be talking to an image of it."""
        if self._places:
            heard = await ask_places(self._registry.log, _ASKING_AGAIN_S, self._places)
            if not heard:
                raise StorageError(_NO_PLACE)
            if heard.isdisjoint(self._places):
                self._places = heard

    async def _ask(self, timeout_s: float) -> None:
        self._places = await ask_places(self._registry.log, timeout_s) or self._places
        self._asked_s = time.monotonic()

    def _was_made_here(self, uploads: Uploads) -> bool:
        """Both are empty while a graph is loaded beside servers that have no sequencer yet."""
        return bool(uploads.places & self._places) or uploads.places == self._places

    async def _read(self, *under: int) -> Uploads:
        return _as_uploads(await self._registry.get(uploads_key(*under)))

    async def _change(self, change: Callable[[Uploads], Uploads], *under: int) -> None:
        await change_record(self._registry, uploads_key(*under), _as_uploads, change)


def uploads_key(layout: int, partition: int) -> str:
    return f"{_PREFIX}{layout}.{partition}"


def _as_uploads(entry: Entry | None) -> Uploads:
    return msgspec.json.decode(entry.value, type=Uploads) if entry else Uploads()


def _without(blobs: Sequence[Blob], others: Collection[Blob]) -> tuple[Blob, ...]:
    names = {blob.name for blob in others}  # either may have lost its key
    return tuple(blob for blob in blobs if blob.name not in names)
