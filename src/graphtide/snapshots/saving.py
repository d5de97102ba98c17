"""Saving and loading partitions: the catalogue, the format and the storage put together.

A snapshot enters the catalogue only after storage has made it safe from the loss of a machine, and
the one before it becomes garbage only then. The event loop only ever waits: threads do the work,
straight from and into the image's own memory.
"""

import asyncio
import logging
import math
import time
from collections import deque

from graphtide.graph.image import Image
from graphtide.log.registry import Registry
from graphtide.metadata.description import is_own_log
from graphtide.metadata.storage import StorageConfig, Stores
from graphtide.metadata.stores import StoreDirectory
from graphtide.metadata.topology import Layout
from graphtide.protocol.formats import UnknownFormat
from graphtide.protocol.partition import Partitioner
from graphtide.snapshots import codec
from graphtide.snapshots.catalogue import Catalogue
from graphtide.snapshots.holds import held_blob_names, holding_blob
from graphtide.snapshots.manifest import Manifest, Snapshot
from graphtide.snapshots.ownership import OwnBlobs
from graphtide.snapshots.stores.blobs import Blob, Delivery, Storage, StorageError, checksum
from graphtide.snapshots.stores.client import StoreClient

_RETRY_PAUSE_S = 0.2
_FIRST_SAVE_PATIENCE_S = 60.0
_SIGHTINGS_KEPT = 8

logger = logging.getLogger(__name__)


class Snapshots:
    """The way to one layout's snapshots. Any number of workers may save one partition at once.

    `node` is where this process runs. If there is a store there, it gets one of the copies.
    """

    def __init__(
        self,
        registry: Registry,
        layout: Layout,
        storage: Storage,
        partitioner: Partitioner,
        node: str = "",
    ) -> None:
        self.layout = layout
        self.partitioner = partitioner
        self._catalogue = Catalogue(registry, layout)
        self._storage = storage
        self._node = node
        self._log = registry.log
        self._sightings: deque[tuple[Blob, float]] = deque(maxlen=_SIGHTINGS_KEPT)

    async def newest(self, partition: int) -> Snapshot | None:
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

    async def is_endangered(self, snapshot: Snapshot) -> bool:
        """Look for its copies, and say whether it counts and has too few to survive a fault.

        Raises `StorageError` if the bucket cannot be asked.
        """
        asked_s = time.monotonic()
        if await self._storage.is_safe(snapshot.blob, snapshot.stores):
            self._sightings.append((snapshot.blob, asked_s))
            return False
        if not await self._catalogue.is_current(snapshot):
            return False
        self._sightings.clear()
        return True

    async def fetch(self, partition: int) -> Image:
        """The newest snapshot. Raises `StorageError`, perhaps only because it was just replaced.

        Raises `UnknownFormat` if it was made with another partitioning key.
        """
        snapshot = await self._catalogue.newest(partition)
        if snapshot is None:
            raise StorageError("no snapshot of it is known")
        if snapshot.partitioner != self.partitioner.fingerprint:
            raise UnknownFormat(
                f"the snapshot of partition {partition} has another partitioning key"
            )
        with holding_blob(self._log, snapshot.blob):
            return codec.decode(await self._storage.get(snapshot.blob, snapshot.stores))

    async def load(self, partition: int) -> Image:
        """Like `fetch`, but waits, for ever if need be, for a sound copy."""
        while True:
            try:
                return await self.fetch(partition)
            except StorageError as error:
                logger.warning("cannot load partition %d yet: %s", partition, error)
            await asyncio.sleep(_RETRY_PAUSE_S)

    async def save(
        self,
        partition: int,
        image: Image,
        bytes_per_s: float = math.inf,
        endangered: Blob | None = None,
    ) -> bool:
        """Whether the image became the partition's snapshot. If not, another worker's did.

        It replaces an `endangered` snapshot even if it is no later.
        Raises `StorageError` if storage is out of reach or full, which loses nothing.
        """
        manifest = await self._catalogue.begin(partition, image.position, endangered)
        if manifest is None:
            return False
        if not await is_own_log(Registry(self._log)):  # only there can this upload be committed
            raise StorageError("the log does not have this cluster's description")
        await self._sweep(partition, manifest)  # in case no save ever succeeds
        snapshot = await self.upload(partition, manifest, image, bytes_per_s)
        manifest = await self._catalogue.commit(snapshot)
        await self._sweep(partition, manifest)
        return manifest.saved is not None and manifest.saved.blob == snapshot.blob

    async def save_first(self, partition: int, image: Image) -> None:
        """Save a new layout's partition, at full speed, and bear with storage for a while.

        That counts from the first failure, since one large upload may take longer than all of it.
        """
        deadline_s = math.inf
        while await self.newest_position(partition) is None:
            try:
                if await self.save(partition, image):
                    return
            except StorageError as error:
                if time.monotonic() > deadline_s:
                    raise
                deadline_s = min(deadline_s, time.monotonic() + _FIRST_SAVE_PATIENCE_S)
                logger.info("cannot save partition %d yet: %s", partition, error)
            await asyncio.sleep(_RETRY_PAUSE_S)

    async def upload(
        self, partition: int, begun: Manifest, image: Image, bytes_per_s: float
    ) -> Snapshot:
        """Store the image under the last upload id of `begun`. It counts once it is committed."""
        layout, pieces = self.layout, codec.encode(image)
        digest = await asyncio.to_thread(checksum, pieces)
        upload_id = begun.open_uploads[-1].number
        size_bytes = sum(map(len, pieces))
        blob = Blob(layout.number, partition, upload_id, size_bytes, digest, self._log.identity)
        blob = self._storage.marked(blob)
        delivery = Delivery(bytes_per_s, self._node, layout.workers)
        stores = await self._storage.put(blob, pieces, delivery)
        self._sightings.append((blob, time.monotonic()))
        return Snapshot(image.position, blob, stores, self.partitioner.fingerprint)

    async def _sweep(self, partition: int, manifest: Manifest) -> None:
        """A store knows who is reading from it, but a bucket has to be told what to spare."""
        under, held = (self.layout.number, partition), set[str]()
        has_had_others = manifest.next_upload_id > 1
        if has_had_others and manifest.saved and not manifest.saved.stores:
            held = await held_blob_names(self._log, *under)
        await self._storage.sweep(
            lambda blob: manifest.is_garbage(blob) and blob.name not in held, *under
        )


def open_storage(registry: Registry, config: StorageConfig, token: str) -> Storage:
    """For the cluster that the registry's connection is bound to."""
    if isinstance(config, Stores):
        return StoreClient(StoreDirectory(registry), token)
    from graphtide.snapshots.stores.bucket import BucketClient  # most workers never need obstore

    return OwnBlobs(BucketClient(config, registry.log.identity), registry)
