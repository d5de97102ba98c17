"""Giving a copy of a cluster's folder an identity of its own, before any of its workers starts.

With S3, its log names the original's objects, which the original will delete. Those are copied.
"""

import asyncio
from collections.abc import Iterable
from functools import partial

from msgspec.structs import replace

from graphtide.log.connection import RETRY_PAUSE_S, connected
from graphtide.log.registry import Registry
from graphtide.metadata.description import (
    DESCRIPTION_KEY,
    change_identity,
    identities_in,
    new_identity,
)
from graphtide.metadata.storage import Bucket
from graphtide.metadata.topology import current_topology
from graphtide.protocol.access import Access
from graphtide.protocol.errors import ClusterError
from graphtide.snapshots.catalogue import Catalogue
from graphtide.snapshots.manifest import Manifest, SavedSnapshot
from graphtide.snapshots.saving import open_storage
from graphtide.snapshots.stores.blobs import Delivery, Storage, StorageError
from graphtide.snapshots.stores.parts import count_parts


async def separate_from_original(access: Access) -> None:
    """Only the log may be running. It may be repeated. Raises `ClusterError`."""
    async with connected(access) as log:
        registry = Registry(log)
        description = await change_identity(registry, new_identity())
        for url in access.urls:
            await _await_identity(Access([url], access.token), description.identity)
        if not isinstance(description.storage, Bucket):
            return
        storage = open_storage(registry, description.storage, access.token)
        for layout in (await current_topology(registry)).without("retiring").layouts:
            catalogue = Catalogue(registry, layout)
            for snapshot in filter(None, await catalogue.snapshots()):
                own = await _copy(storage, snapshot, description.identity)
                await catalogue.change(own.blob.partition, partial(_saving, own))


async def _await_identity(node: Access, identity: str) -> None:
    """A log node that still named the original would be taken for another cluster's."""
    async with connected(node) as log:
        while identities_in(await Registry(log).constant(DESCRIPTION_KEY)).identity != identity:  # noqa: ASYNC110
            await asyncio.sleep(RETRY_PAUSE_S)


async def _copy(storage: Storage, snapshot: SavedSnapshot, identity: str) -> SavedSnapshot:
    blob = storage.marked(replace(snapshot.blob, cluster=identity))
    try:
        if blob.seed:
            reader = await storage.reader(snapshot.blob, snapshot.stores)
            parts: Iterable[memoryview] = map(reader.read, range(count_parts(blob)))
        else:
            parts = [await storage.get(snapshot.blob, snapshot.stores)]
        await storage.put(blob, parts, Delivery(is_urgent=True, near="", workers=1))
    except StorageError as error:
        raise ClusterError(
            "this folder is a copy, and needs the snapshots that the original had in S3 then. "
            f"They are gone if it has run since: use `graphtide backup` instead ({error})"
        ) from error
    return replace(snapshot, blob=blob)


def _saving(snapshot: SavedSnapshot, manifest: Manifest) -> Manifest:
    return replace(manifest, saved=snapshot)
