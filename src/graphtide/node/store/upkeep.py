"""A store's chores: sweeping garbage, seeing that its snapshots have all their copies, scrubbing.

A store looks only at the manifests of the blobs that it holds, and talks only to their other
stores, so its work does not grow with the cluster. Repairs are pushed by those who have a copy: a
store that has lost its disk need not know what it lacks. What is read from the registry may be
stale: see `graphtide.snapshots.manifest` for why that is safe.
"""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NoReturn

from graphtide.log.connection import connect
from graphtide.log.registry import Registry
from graphtide.log.rpc import if_answered
from graphtide.metadata.description import DESCRIPTION_KEY, Identities, identities_in
from graphtide.metadata.stores import (
    COPIES,
    RETIRED_KEY,
    SAFE_COPIES,
    Store,
    StoreDirectory,
    as_retired,
    choose,
    copies_wanted,
    is_small,
    ring_among,
    well_placed,
    workers_suffice,
)
from graphtide.metadata.topology import TOPOLOGY_KEY, Layout, Replica, as_topology
from graphtide.node.store.config import StoreConfig
from graphtide.protocol.access import is_loopback
from graphtide.snapshots.catalogue import Catalogue, as_manifest, manifest_key
from graphtide.snapshots.content import FETCHED_AT_ONCE_BYTES
from graphtide.snapshots.holds import held_blob_names
from graphtide.snapshots.manifest import SavedSnapshot
from graphtide.snapshots.stores import calls
from graphtide.snapshots.stores.blobs import Blob, StorageError
from graphtide.snapshots.stores.folder import Folder, read_parts
from graphtide.snapshots.stores.wire import BlobBusy, StoreRequest, Verb

_LEAST_ROUND_S = 1.0
_ROUNDS_PER_S = 50  # of all the stores of a large cluster together
_LOCAL_REPAIR_BYTES_PER_S = 400e6
_REPAIR_BYTES_PER_S = 16e6  # between machines, where it may take a worker's core
_LONGEST_REPAIR_S = 120.0  # a larger copy goes faster, as far as the disks and the link allow
_SCRUBBED_AT_BASE_RATE_BYTES = (
    8 << 30
)  # a larger copy takes no longer to scrub than one of this size
_SCRUB_PAUSE_S = 0.5
_FIRST_SCRUB_SPEEDUP = 32  # while a copy does not count yet, as when its node has just come back

logger = logging.getLogger(__name__)


class Superseded(Exception):
    """Another store has this one's name, and a better claim to it."""


class Upkeep:
    """Sweeps and repairs, in rounds."""

    def __init__(
        self, store: Store, folder: Folder, config: StoreConfig, registry: Registry
    ) -> None:
        self._store = store
        self._folder = folder
        self._config = config
        self._registry = registry
        self._directory = StoreDirectory(registry)
        self._failing_since_s: dict[str, float] = {}  # by store
        self._failed: set[str] = set()  # in this round, so that a silent one costs one timeout
        # As of the last sweep:
        self._held: list[SavedSnapshot] = []
        self._layouts: dict[int, Layout] = {}
        self._replicas: tuple[Replica, ...] = ()
        self._retired: set[str] = set()
        self._overflowing: dict[int, int] = {}  # the workers of each layout that may overflow here
        folder.is_overflow = self._is_overflow

    async def run(self) -> NoReturn:
        """A copy may take minutes, in which newer snapshots arrive and need the room.

        Raises `Superseded`, in a group.
        """
        await self._directory.note_boot(self._store)
        await self._sweep()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._repeat(self._sweep))
            if self._store.is_beside_log:
                directory = StoreDirectory(self._registry)  # or repairs would use its old lists
                tasks.create_task(self._repeat(partial(self._mark_overflow, directory)))
            await self._repeat(self._repair_all)

    async def wait_for_name(self) -> None:
        """Until it is no longer `Superseded`."""
        while await self._has_successor(await self._directory.find([self._store.name])):  # noqa: ASYNC110
            await asyncio.sleep(_LEAST_ROUND_S)

    async def _repeat(self, chore: Callable[[], Awaitable[None]]) -> NoReturn:
        while True:
            await chore()
            workers = sum(layout.workers for layout in self._layouts.values())
            await asyncio.sleep(max(_LEAST_ROUND_S, workers / _ROUNDS_PER_S))

    async def _repair_all(self) -> None:
        held = self._held
        names = {self._store.name, *(name for each in held for name in each.stores)}
        named = await self._directory.find(names)
        if self._store not in named:  # it is new, has moved, or was taken for lost
            if await self._has_successor(named):
                raise Superseded
            await self._directory.register(self._store)
        self._failed = set()
        for snapshot in held:
            if snapshot in self._held:
                staying = set(snapshot.stores) - self._retired
                holders = [each for each in named if each.name in staying]
                await self._repair(snapshot, self._layouts[snapshot.blob.layout], holders)
        now_s = time.monotonic()
        self._failing_since_s = {
            name: self._failing_since_s.get(name, now_s) for name in self._failed
        }

    async def _has_successor(self, named: list[Store]) -> bool:
        """A log node that was replaced in a restore has its successor's name, but no server."""
        own, url = self._store, self._config.server_url
        is_taken = any(each.name == own.name and each.address != own.address for each in named)
        return is_taken and url is not None and not await _is_running(url, self._config.token)

    async def _sweep(self) -> None:
        """Delete garbage, and note the snapshots that count."""
        await asyncio.to_thread(self._folder.delete_idle_uploads)
        copies = self._folder.blobs()
        whole, blobs = copies - self._folder.damaged(), copies | self._folder.unfinished()
        keys = {blob: manifest_key(blob.layout, blob.partition) for blob in blobs}
        wanted = [DESCRIPTION_KEY, TOPOLOGY_KEY, RETIRED_KEY, *set(keys.values())]
        found = await self._registry.peek_all(wanted)
        described = found.get(DESCRIPTION_KEY)
        own = identities_in(described.value) if described else Identities()
        topology = as_topology(found.get(TOPOLOGY_KEY))
        self._replicas = topology.without("retiring").replicas
        layouts = {each.layout.number: each.layout for each in self._replicas}
        held, garbage = list[SavedSnapshot](), list[Blob]()
        for blob, key in keys.items():
            if blob.cluster not in (own.identity, *own.former_identities):
                continue  # it may be all that is left of a cluster that was here
            manifest = as_manifest(found.get(key))
            if topology.has_dropped(blob.layout) or manifest.is_garbage(blob):
                garbage.append(blob)
            elif (
                (saved := manifest.saved) and saved.blob == blob in whole and blob.layout in layouts
            ):
                held.append(saved)
        # Deleting takes a while, in which garbage must not be sent to stores that are rid of it.
        self._held, self._layouts, self._retired = held, layouts, as_retired(found.get(RETIRED_KEY))
        for blob in set(garbage) - self._folder.lent():
            if not await self._is_held(blob):
                await asyncio.to_thread(self._folder.delete, blob)

    async def _mark_overflow(self, directory: StoreDirectory) -> None:
        """Find which copies are here only for want of workers. Replicas and stores come and go."""
        stores, assignments = await directory.list_recent(), Counter[Layout]()
        for replica in self._replicas:
            assignments[replica.layout] += replica.workers
        self._overflowing = {
            layout.number: layout.workers
            for layout, count in assignments.items()
            if workers_suffice(stores, self._retired, count)
        }
        for each in self._held:
            await asyncio.to_thread(self._folder.mark_if_overflow, each.blob, each.placed_as_bytes)

    def _is_overflow(self, blob: Blob, size_bytes: int) -> bool:
        """Any thread may ask."""
        workers = self._overflowing.get(blob.layout)
        return workers is not None and not is_small(workers, size_bytes)

    async def _is_held(self, blob: Blob) -> bool:
        """A large blob's reader goes through it more than once, with pauses, and on any store."""
        if blob.size_bytes <= FETCHED_AT_ONCE_BYTES:
            return False
        held = await held_blob_names(self._registry.log, blob.layout, blob.partition)
        return blob.begun.name in held

    async def _repair(self, snapshot: SavedSnapshot, layout: Layout, holders: list[Store]) -> None:
        """Give each holder its copy, and find others in place of those that do not count."""
        supply = partial(self._supply, snapshot.blob)
        lost = [
            store
            for store in holders
            if not await asyncio.to_thread(supply, store) and self._is_lost(store)
        ]
        kept = await self._well_placed(snapshot, layout, [s for s in holders if s not in lost])
        if len(kept) >= COPIES:
            return
        ring = await self._directory.ring(layout.workers, snapshot.placed_as_bytes)
        if len(kept) >= (copies := copies_wanted(ring, layout.workers, snapshot.placed_as_bytes)):
            return
        first = sum(store <= min(kept, default=store) for store in ring)
        chosen = await asyncio.to_thread(
            choose, ring, first, kept, supply, copies, log_last=layout.workers == 1
        )
        if len(chosen) > len(kept):
            named = dict.fromkeys([*(store.name for store in chosen), *snapshot.stores])
            names = list(named)[:copies]
            await Catalogue(self._registry, layout).change(
                snapshot.blob.partition, lambda manifest: manifest.with_stores(snapshot, names)
            )
            logger.info("%s is now kept by %s", snapshot.blob.name, ", ".join(names))
        if len(chosen) >= SAFE_COPIES:  # or else it may be this store that is cut off
            for store in lost if len(chosen) >= copies else self._departed(ring):
                await self._directory.report_lost(store)

    def _departed(self, ring: list[Store]) -> list[Store]:
        """A worker's store may be gone for good, and its old boot id must not pass for a machine.

        One beside the log stays until it is replaced: it may be all that shows a second machine.
        """
        failed = (store for store in ring if store.name in self._failed)
        return [store for store in failed if self._is_lost(store) and not store.is_beside_log]

    async def _well_placed(
        self, snapshot: SavedSnapshot, layout: Layout, holders: list[Store]
    ) -> list[Store]:
        """Holders may have come to share a machine, or were chosen before the right stores ran."""
        if all(store.is_beside_log for store in holders):
            return holders
        known = await self._directory.list_recent()
        known = [store for store in known if store.name not in {each.name for each in holders}]
        stores = [*known, *(store._replace(is_lost=False) for store in holders)]
        ring = ring_among(stores, self._retired, layout.workers, snapshot.placed_as_bytes)
        names = well_placed(ring, (store.name for store in holders))
        return [store for store in holders if store.name in names]

    def _is_lost(self, store: Store) -> bool:
        now_s = time.monotonic()
        return now_s - self._failing_since_s.get(store.name, now_s) > self._config.lost_after_s

    def _supply(self, blob: Blob, store: Store) -> bool:
        """Whether the store has the blob, after sending it if need be, or is getting it."""
        if store.name in self._failed:
            return False
        try:
            if store.name != self._store.name and not calls.has(store, self._ask("has", blob)):
                self._send(blob, store)
        except BlobBusy:
            logger.debug("another is sending %s to %s", blob.name, store.name)
        except (OSError, StorageError) as error:
            if store.name not in self._failing_since_s:
                logger.warning("cannot copy %s: %s", blob.name, error)
            self._failed.add(store.name)
        return store.name not in self._failed

    def _send(self, blob: Blob, store: Store) -> None:
        rate = _LOCAL_REPAIR_BYTES_PER_S if is_loopback(store.address[0]) else _REPAIR_BYTES_PER_S
        rate = max(rate, blob.size_bytes / _LONGEST_REPAIR_S)
        with self._folder.open(blob) as file:
            parts_from = partial(read_parts, blob, file, lambda: rate)
            calls.upload(store, self._ask("put", blob), parts_from)
        logger.info("copied %s to %s", blob.name, store.name)

    def _ask(self, verb: Verb, blob: Blob) -> StoreRequest:
        return StoreRequest(self._config.token, verb, blob)


async def _is_running(server_url: str, token: str) -> bool:
    log = await if_answered(connect([server_url], token))
    if log:
        await log.close()
    return log is not None


def scrub(folder: Folder, bytes_per_s: int) -> NoReturn:
    """Read every copy, over and over, so that the folder knows the damaged. It needs no log."""

    def undamaged() -> set[Blob]:
        return folder.blobs() - folder.damaged()

    def pace(blob: Blob) -> float:
        speedup = _FIRST_SCRUB_SPEEDUP if undamaged() - folder.verified() else 1
        return speedup * bytes_per_s * max(1, blob.size_bytes / _SCRUBBED_AT_BASE_RATE_BYTES)

    while True:
        for blob in undamaged():
            if damage := folder.find_damage(blob, partial(pace, blob)):
                logger.error("the copy of %s is damaged, and awaits repair: %s", blob.name, damage)
        time.sleep(_SCRUB_PAUSE_S)
