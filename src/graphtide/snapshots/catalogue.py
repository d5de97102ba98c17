"""Which snapshots count: one manifest in the registry for each partition of each layout.

Only layouts that the topology names are ever looked at, so a load that was interrupted counts for
nothing. Reads here may be stale without harm: they can only make a caller wait, replay more of
the log, or keep more than it needs.
"""

from collections.abc import Callable

import msgspec

from graphtide.log.registry import Entry, Registry, change_record
from graphtide.metadata.topology import Layout, current_topology
from graphtide.snapshots.manifest import Manifest, SavedSnapshot
from graphtide.snapshots.stores.blobs import Blob

_PREFIX = "snapshots."


class Catalogue:
    """The manifests of one layout. Every method waits for as long as the registry does."""

    def __init__(self, registry: Registry, layout: Layout) -> None:
        self.layout = layout
        self._registry = registry

    async def newest(self, partition: int) -> SavedSnapshot | None:
        """The partition's snapshot, or None if it is not known to have one yet."""
        return (await self.recent_manifest(partition)).saved

    async def recent_manifest(self, partition: int) -> Manifest:
        return as_manifest(await self._registry.peek(manifest_key(self.layout.number, partition)))

    async def manifest(self, partition: int) -> Manifest:
        """This read is never stale."""
        return as_manifest(await self._registry.get(manifest_key(self.layout.number, partition)))

    async def is_current(self, snapshot: SavedSnapshot) -> bool:
        """Whether it is still its partition's snapshot. This read is never stale."""
        return (await self.manifest(snapshot.blob.partition)).saved == snapshot

    async def snapshots(self) -> list[SavedSnapshot | None]:
        """Each partition's snapshot now."""
        return _saved(await self._registry.entries(f"{_PREFIX}{self.layout.number}."), self.layout)

    async def begin(
        self,
        partition: int,
        position: int,
        endangered: Blob | None = None,
        upload_id: int | None = None,
    ) -> Manifest | None:
        """The manifest with a new last upload id, or None if it does not want such a snapshot.

        None too if the caller will take only a certain `upload_id`, and another has got that.
        """
        is_begun = False

        def with_upload(old: Manifest) -> Manifest:
            nonlocal is_begun
            is_begun = old.wants(position, endangered) and upload_id in (None, old.next_upload_id)
            return old.with_upload(position) if is_begun else old

        manifest = await self.change(partition, with_upload)
        return manifest if is_begun else None

    async def commit(self, snapshot: SavedSnapshot) -> Manifest:
        """The manifest afterwards. It has saved the snapshot, unless its upload id was closed."""
        partition = snapshot.blob.partition
        return await self.change(partition, lambda manifest: manifest.with_snapshot(snapshot))

    async def close_uploads(self) -> None:
        """Make every upload in progress count for nothing."""
        for partition in range(self.layout.workers):
            await self.change(partition, Manifest.without_uploads)

    async def change(self, partition: int, change: Callable[[Manifest], Manifest]) -> Manifest:
        """Apply a change to the partition's current manifest, and return the result."""
        key = manifest_key(self.layout.number, partition)
        return await change_record(self._registry, key, as_manifest, change)


async def safe_position(registry: Registry) -> int:
    """Every replica has snapshots that hold all batches up to here, so the log need not."""
    return min((await saved_positions(registry)).values(), default=0)


async def saved_positions(registry: Registry) -> dict[int, int]:
    """By layout, up to where its own snapshots hold all batches.

    The topology is read last: a layout that it lacks will be cut from snapshots at least this new.
    Retiring replicas do not count, since a worker that they lose is not replaced.
    """
    entries = await registry.entries(_PREFIX)
    layouts = (await current_topology(registry)).without("retiring").layouts
    return {
        layout.number: min(each.position if each else 0 for each in _saved(entries, layout))
        for layout in layouts
    }


def manifest_key(layout: int, partition: int) -> str:
    return f"{_PREFIX}{layout}.{partition}"


def as_manifest(entry: Entry | None) -> Manifest:
    """The manifest that an entry at a `manifest_key` holds."""
    return Manifest() if entry is None else msgspec.json.decode(entry.value, type=Manifest)


def _saved(entries: dict[str, Entry], layout: Layout) -> list[SavedSnapshot | None]:
    keys = (manifest_key(layout.number, partition) for partition in range(layout.workers))
    return [as_manifest(entries.get(key)).saved for key in keys]
