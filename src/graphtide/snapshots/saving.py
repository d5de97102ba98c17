"""Saving and loading partitions: the catalogue, the format and the storage put together.

A snapshot enters the catalogue only after storage has made it safe from the loss of a machine, and
the one before it becomes garbage only then. The event loop only ever waits: threads do the work, a
few parts at a time.
"""

import asyncio
import logging
import math
import secrets
import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterator
from contextlib import ExitStack, suppress
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from graphtide.graph.snapshot.snapshot import Content, InMemory, Snapshot
from graphtide.graph.vertex_cut import Outdated
from graphtide.log.registry import Registry
from graphtide.metadata.description import is_own_log
from graphtide.metadata.split_list import read_split_list
from graphtide.metadata.storage import StorageConfig, Stores
from graphtide.metadata.stores import StoreDirectory
from graphtide.metadata.topology import Layout, Topology
from graphtide.protocol.formats import UnknownFormat
from graphtide.protocol.partition import Partitioner
from graphtide.snapshots import codec
from graphtide.snapshots.catalogue import Catalogue
from graphtide.snapshots.content import FETCHED_AT_ONCE_BYTES, InParts, SnapshotSource
from graphtide.snapshots.holds import held_blob_names, holding_blob, holding_turn, is_turn_held
from graphtide.snapshots.manifest import Manifest, SavedSnapshot
from graphtide.snapshots.own_disk import NO_DISK, LocalCopy, OwnDisk
from graphtide.snapshots.ownership import OwnBlobs
from graphtide.snapshots.stores.blobs import Blob, Delivery, Storage, StorageError
from graphtide.snapshots.stores.client import StoreClient
from graphtide.snapshots.stores.parts import CONTENT_BYTES, as_parts, stored_bytes
from graphtide.snapshots.stores.retries import run_in_thread

_RETRY_PAUSE_S = 0.2
_FIRST_SAVE_PATIENCE_S = 60.0
_SIGHTINGS_KEPT = 8
_STALLED_AFTER_S = 30.0  # in which an upload has taken no piece
_LONGEST_TURN_S = 900.0  # after which other replicas no longer leave the saving to a slow one
_CACHED_WITHIN_S = 60.0
_CACHING_PAUSE_S = 20.0  # before it fetches again what the disk has failed to keep
_LEAST_CACHING_BYTES_PER_S, _MOST_CACHING_BYTES_PER_S = 50e6, 400e6

logger = logging.getLogger(__name__)


class _Outcome(NamedTuple):
    failure: str | None = None
    saved: SavedSnapshot | None = None  # that counted at the time

    def failure_as_of(self, newest: SavedSnapshot | None) -> str | None:
        """`newest` may be stale, and so older than `saved`."""
        now, then = (each.blob.upload_id if each else -1 for each in (newest, self.saved))
        return self.failure if now <= then else None


class _Progress:
    """How an upload is getting on."""

    def __init__(self) -> None:
        self.size_bytes = 0
        self._began_s = self._moved_s = time.monotonic()

    def counting(self, source: SnapshotSource) -> Iterator[memoryview]:
        for piece in source:
            self.size_bytes, self._moved_s = self.size_bytes + len(piece), time.monotonic()
            yield piece

    def is_stalled(self) -> bool:
        return time.monotonic() - self._moved_s > _STALLED_AFTER_S

    def is_promising(self) -> bool:
        return not self.is_stalled() and time.monotonic() - self._began_s < _LONGEST_TURN_S


class Snapshots:
    """The way to one layout's snapshots. Any number of workers may save one partition at once.

    `own` is where this process runs. If there is a store there, it gets one of the copies.
    """

    def __init__(
        self,
        registry: Registry,
        layout: Layout,
        storage: Storage,
        partitioner: Partitioner,
        own: OwnDisk = NO_DISK,
    ) -> None:
        self.layout = layout
        self.partitioner = partitioner
        self._catalogue = Catalogue(registry, layout)
        self._storage = storage
        self._own = own
        self._is_worth_caching = False  # whether the last snapshot that it looked for was
        self._cached: Blob | None = None  # the last that has been offered to the cache
        self._next_caching_s = -math.inf
        self._progress: _Progress | None = None
        self._last_save = self._last_sweep = _Outcome()
        self._log = registry.log
        self._sightings: deque[tuple[Blob, float]] = deque(maxlen=_SIGHTINGS_KEPT)

    async def newest(self, partition: int) -> SavedSnapshot | None:
        """The catalogue's record of the partition's snapshot, or None if there is none yet."""
        return await self._catalogue.newest(partition)

    async def newest_position(self, partition: int) -> int | None:
        """A snapshot at this position or below is not worth making. None if there is none yet."""
        snapshot = await self._catalogue.newest(partition)
        return None if snapshot is None else snapshot.position

    def seen_within(self, seconds: float) -> frozenset[Blob]:
        """The blobs that this process has lately stored, or found to be safe."""
        since_s = time.monotonic() - seconds
        return frozenset(blob for blob, at_s in self._sightings if at_s > since_s)

    async def is_endangered(self, snapshot: SavedSnapshot) -> bool:
        """Look for its copies, and say whether it counts and has too few to survive a fault.

        Raises `StorageError` if the bucket cannot be asked.
        """
        can_be_scrubbed = snapshot.stores or snapshot.blob.seed  # in a bucket, a part at a time
        if can_be_scrubbed and await self._storage.is_safe(snapshot.blob, snapshot.stores):
            self._sightings.append((snapshot.blob, time.monotonic()))
            return False
        if not await self._catalogue.is_current(snapshot):
            return False
        self._sightings.clear()
        return True

    def save_failure(self, newest: SavedSnapshot | None) -> str | None:
        """Why this process's last save failed, unless another has succeeded since."""
        if self._progress and self._progress.is_stalled():
            return f"its upload has stood still for over {_STALLED_AFTER_S:g} s"
        return self._last_save.failure_as_of(newest)

    def forget_save_failure(self) -> None:
        """For when nothing is left to save, as after a snapshot's missing copies have returned."""
        self._last_save = _Outcome()

    def delete_failure(self, newest: SavedSnapshot | None) -> str | None:
        """Likewise for its last sweep. Whoever has saved since has swept too."""
        return self._last_sweep.failure_as_of(newest)

    async def open(self, partition: int) -> tuple[SavedSnapshot, Content]:
        """The newest snapshot. Raises `StorageError`, perhaps only because it was just replaced.

        Raises `UnknownFormat` if it was made with another partitioning key.
        """
        snapshot = (await self._catalogue.manifest(partition)).saved  # never a stale one
        if snapshot is None:
            raise StorageError("no snapshot of it is known")
        if snapshot.partitioner != self.partitioner.fingerprint:
            raise UnknownFormat(
                f"the snapshot of partition {partition} has another partitioning key"
            )
        await self._sweep_cache(partition)
        with ExitStack() as hold:
            hold.enter_context(holding_blob(self._log, snapshot.blob))
            if not snapshot.blob.seed:
                return snapshot, InMemory(await self._storage.get(snapshot.blob, snapshot.stores))
            content, _ = await self._in_parts(snapshot, hold)
        await run_in_thread(content.await_first_parts)
        self._cached = snapshot.blob  # by the time that its reader has been through it
        return snapshot, content

    async def keep_on_own_disk(self, partition: int) -> None:
        """Bring the cache up to date, if this worker keeps one. Raises `StorageError`."""
        snapshot = (await self._sweep_cache(partition)).saved
        if snapshot is None or not await self._wants_caching(snapshot.blob):
            return
        if snapshot.blob.seed and self.layout.workers == 1:
            content, local = await self._in_parts(snapshot, ExitStack())
            rate = max(_LEAST_CACHING_BYTES_PER_S, content.size_bytes / _CACHED_WITHIN_S)
            for offset in range(0, content.size_bytes, CONTENT_BYTES):
                if not local.is_cache:
                    break
                await run_in_thread(partial(content.read, offset, 1))
                await asyncio.sleep(CONTENT_BYTES / min(rate, _MOST_CACHING_BYTES_PER_S))
                self._next_caching_s = time.monotonic() + _CACHING_PAUSE_S
        self._cached = snapshot.blob

    async def fetch(
        self,
        partition: int,
        progress: Callable[[float], None] = lambda _: None,
        *,
        is_alone: bool = False,
    ) -> Snapshot:
        """The newest snapshot, under the split list. Raises what `open` does, or `Outdated`.

        It `is_alone` if the caller will have no other open, and so has memory for more of it.
        A large whole graph is then not looked through first, since it is restored in one pass.
        After a restore that did not end it is, so that damage raises here, where a worker can wait.
        """
        _, content = await self.open(partition)
        if is_alone and isinstance(content, InParts):
            content.keep_between_passes()
        listed = await read_split_list(Registry(self._log))
        is_large = self.layout.workers == 1 and content.size_bytes > FETCHED_AT_ONCE_BYTES
        is_trusted = is_alone and is_large and await run_in_thread(self._own.begin_restoring)
        looking = None if is_trusted else progress
        return await run_in_thread(partial(codec.decode, content, listed, looking))

    async def load(self, partition: int) -> Snapshot:
        """Like `fetch`, but waits, for ever if need be, for a sound copy."""
        while True:
            try:
                return await self.fetch(partition)
            except (StorageError, Outdated) as error:
                logger.warning("cannot load partition %d yet: %s", partition, error)
            await asyncio.sleep(_RETRY_PAUSE_S)

    async def is_being_saved(self, partition: int) -> bool:
        """Whether another worker has begun a snapshot of the partition, and is getting on."""
        return await self._has_saver(partition, await self._catalogue.manifest(partition))

    async def save(
        self,
        partition: int,
        source: SnapshotSource,
        *,
        is_urgent: bool = False,
        endangered: Blob | None = None,
        may_commit: Callable[[], Awaitable[bool]] | None = None,
        gives_way: bool = False,
    ) -> bool:
        """Whether the source became the partition's snapshot.

        It does not if another worker's did, if `may_commit` says no once it is uploaded, or if it
        `gives_way` to a worker that is saving already, so that stores need room for one upload.
        It replaces an `endangered` snapshot even if it is no later.
        Raises `StorageError` if storage is out of reach or full, which loses nothing.
        """
        next_id = None
        if gives_way:
            seen = await self._catalogue.manifest(partition)
            if await self._has_saver(partition, seen):
                return False
            next_id = seen.next_upload_id
        manifest = await self._catalogue.begin(partition, source.began, endangered, next_id)
        if manifest is None:
            return False
        withdrawal = partial(Manifest.without_upload, number=manifest.open_uploads[-1].number)
        try:
            snapshot = await self.upload(partition, manifest, source, is_urgent)
        except Exception as error:
            if isinstance(error, StorageError):
                self._last_save = _Outcome(str(error), manifest.saved)
            await self._catalogue.change(partition, withdrawal)
            raise
        self._last_save = _Outcome()
        if may_commit is None or await may_commit():
            manifest = await self._catalogue.commit(snapshot)
        else:
            manifest = await self._catalogue.change(partition, withdrawal)
        await self._sweep(partition, manifest)
        return manifest.saved is not None and manifest.saved.blob == snapshot.blob

    async def save_first(self, partition: int, make_source: Callable[[], SnapshotSource]) -> None:
        """Save a new layout's partition, at full speed, and bear with storage for a while.

        That counts from the first failure, since one large upload may take longer than all of it.
        """
        deadline_s = math.inf
        while await self.newest_position(partition) is None:
            try:
                if await self.save(partition, await asyncio.to_thread(make_source), is_urgent=True):
                    return
            except StorageError as error:
                if time.monotonic() > deadline_s:
                    raise
                deadline_s = min(deadline_s, time.monotonic() + _FIRST_SAVE_PATIENCE_S)
                logger.info("cannot save partition %d yet: %s", partition, error)
            await asyncio.sleep(_RETRY_PAUSE_S)

    async def upload(
        self, partition: int, begun: Manifest, source: SnapshotSource, is_urgent: bool = False
    ) -> SavedSnapshot:
        """Store the source under the last upload id of `begun`. It counts once it is committed."""
        if not await is_own_log(Registry(self._log)):  # only there can this upload be committed
            raise StorageError("the log does not have this cluster's description")
        layout, upload_id, seed = self.layout, begun.open_uploads[-1].number, secrets.token_hex(8)
        blob = Blob(layout.number, partition, upload_id, 0, 0, self._log.identity, seed=seed)
        blob, expected_bytes = self._storage.marked(blob), stored_bytes(source.expected_bytes)
        delivery = Delivery(is_urgent, self._own.node, layout.workers, expected_bytes)
        progress = self._progress = _Progress()
        try:
            with holding_turn(self._log, layout.number, partition, progress.is_promising):
                await self._sweep(partition, begun)  # in case no save ever succeeds
                parts = as_parts(blob, progress.counting(source))
                if self._is_worth_caching:
                    local = await asyncio.to_thread(self._own.open_cache, blob, expected_bytes)
                    parts = local.keeping(parts)
                stores = await self._storage.put(blob, parts, delivery)
        finally:
            self._progress = None
        blob = replace(blob, size_bytes=stored_bytes(progress.size_bytes))
        self._sightings.append((blob, time.monotonic()))
        making = self.partitioner.fingerprint, source.began, time.time(), expected_bytes
        return SavedSnapshot(source.position, blob, stores, *making)

    async def _wants_caching(self, blob: Blob) -> bool:
        """One that was offered is missing if there was no room, or if it has been deleted."""
        if blob != self._cached:
            return True
        if not self._is_worth_caching or time.monotonic() < self._next_caching_s:
            return False
        return not await asyncio.to_thread(self._own.has_cache_of, blob)

    async def _has_saver(self, partition: int, manifest: Manifest) -> bool:
        under = self.layout.number, partition
        return bool(manifest.open_uploads) and await is_turn_held(self._log, *under)

    async def _in_parts(
        self, snapshot: SavedSnapshot, hold: ExitStack
    ) -> tuple[InParts, LocalCopy]:
        """The content takes over what `hold` holds, and lets go of that when it is dropped."""
        reader = await self._storage.reader(snapshot.blob, snapshot.stores)
        self._is_worth_caching = self.layout.workers == 1 and self._own.host not in reader.hosts
        local = await asyncio.to_thread(self._own.find, snapshot.blob, self._is_worth_caching)
        loop, held = asyncio.get_running_loop(), hold.pop_all()

        def on_drop() -> None:
            reader.close()
            with suppress(RuntimeError):  # the loop has ended, and the hold with its connection
                loop.call_soon_threadsafe(held.close)

        return InParts(snapshot.blob, partial(local.read, reader.read), on_drop), local

    async def _sweep_cache(self, partition: int) -> Manifest:
        """Returns the manifest that it went by."""
        manifest = await self._catalogue.recent_manifest(partition)
        own = self._log.identity, self.layout.number, partition

        def is_wanted(blob: Blob) -> bool:
            is_own = (blob.cluster, blob.layout, blob.partition) == own
            # A file's name does not have the blob's key.
            key = manifest.saved.blob.key if manifest.saved else ""
            return is_own and not manifest.is_garbage(replace(blob, key=key))

        await asyncio.to_thread(self._own.keep_only, is_wanted)
        return manifest

    async def _sweep(self, partition: int, manifest: Manifest) -> None:
        """A store asks who is reading from it, but a bucket has to be told what to spare.

        A bucket that refuses to delete must not stop the snapshots, or the log would fill.
        """
        under, held = (self.layout.number, partition), set[str]()
        has_had_others = manifest.next_upload_id > 1
        if has_had_others and manifest.saved and not manifest.saved.stores:
            held = await held_blob_names(self._log, *under)
        try:
            await self._storage.sweep(
                lambda blob: manifest.is_garbage(blob) and blob.name not in held, *under
            )
        except StorageError as error:
            logger.warning("cannot delete old snapshots: %s", error)
            self._last_sweep = _Outcome(str(error), manifest.saved)
        else:
            self._last_sweep = _Outcome()


async def sweep_dropped_layouts(storage: Storage, topology: Topology) -> None:
    """What cannot be deleted only takes room, and the next call tries again."""
    try:
        await storage.sweep(lambda blob: topology.has_dropped(blob.layout))
    except StorageError as error:
        logger.warning("cannot delete old snapshots (`resize` tries again): %s", error)


def open_storage(registry: Registry, config: StorageConfig, token: str) -> Storage:
    """For the cluster that the registry's connection is bound to."""
    if isinstance(config, Stores):
        return StoreClient(StoreDirectory(registry), token)
    from graphtide.snapshots.stores.bucket import BucketClient  # most workers never need obstore

    return OwnBlobs(BucketClient(config, registry.log.identity), registry)
