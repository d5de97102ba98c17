"""Deleting the registry keys that resizes, rollouts and relays leave. The active sequencer does it.

Numbers of replicas and layouts are never reused, so their keys are garbage for good once they have
left the topology. Models and stores can come back, so a deletion spares whatever was written after
it was decided. Every step is safe to repeat, and safe for a deposed sequencer to take.
"""

import asyncio
import logging
from collections.abc import Iterable
from typing import NoReturn

from graphtide.log.registry import Registry
from graphtide.log.rpc import if_answered
from graphtide.metadata.relays import RELAYS_PREFIX, set_relay, status_subject
from graphtide.metadata.stores import StoreDirectory
from graphtide.metadata.topology import (
    MODELS_PREFIX,
    TOPOLOGY_KEY,
    Topology,
    as_topology,
    watch_topology,
)
from graphtide.system.events import happens_within

UNUSED_MODELS_KEPT = 3  # since a rollout stores its model before any replica names it
STORE_ABSENCE_S = 600.0  # after which a retired store is taken to be gone for good
RELAY_ABSENCE_S = 3600.0  # after which a silent relay is withdrawn; its alert has fired by then

_INTERVAL_S = 60.0
_OF_REPLICAS = {"members", "reservations", "takeovers", "applicants", "plans"}
_OF_LAYOUTS = {"snapshots"}

logger = logging.getLogger(__name__)


class GarbageCollector:
    """Every method waits for as long as the registry does."""

    def __init__(self, registry: Registry) -> None:
        self._registry = registry
        self._stores = StoreDirectory(registry)
        self._absent_since_s: dict[str, float] = {}  # by retired store
        self._silent_since_s: dict[str, float] = {}  # by relay
        self._last_revision = 0  # as the last collection began

    async def run(self) -> NoReturn:
        """Collect when the topology changes, and now and then for what was written late."""
        changed = asyncio.Event()

        async def watch() -> None:
            async for _ in watch_topology(self._registry):
                changed.set()

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(watch())
            while True:
                await happens_within(changed, _INTERVAL_S)
                changed.clear()
                await self.collect(asyncio.get_running_loop().time())

    async def collect(self, now_s: float) -> None:
        """Delete what is garbage now."""
        retired = await self._stores.retired()
        keys, revision = await self._registry.keys()
        entry = await self._registry.get(TOPOLOGY_KEY)
        topology = as_topology(entry)
        if garbage := obsolete_keys(keys, topology) + await self._old_models(keys, topology):
            logger.info("deleting %d keys or groups of keys from the registry", len(garbage))
            await self._registry.delete(garbage, revision)
        if entry and len(topology.readable) == len(
            topology.replicas
        ):  # no snapshots are being moved
            await self._drop_stores(retired, entry.revision, now_s)
        await self._drop_relays(revision, now_s)

    async def _drop_relays(self, revision: int, now_s: float) -> None:
        """A key is deleted only a collection after its withdrawal, which watchers have to see."""
        entries = await self._registry.entries(RELAYS_PREFIX)
        withdrawn = [key for key, entry in entries.items() if entry.value == b"null"]
        if old := [key for key in withdrawn if entries[key].revision < self._last_revision]:
            await self._registry.delete(old, self._last_revision)
        self._last_revision = revision
        names = [key.removeprefix(RELAYS_PREFIX) for key in entries.keys() - withdrawn]
        asking = (self._registry.log.request(status_subject(name), b"", 1.0) for name in names)
        answers = await asyncio.gather(*map(if_answered, asking))
        self._silent_since_s = {
            name: self._silent_since_s.get(name, now_s)
            for name, answer in zip(names, answers, strict=True)
            if answer is None
        }
        for name, since_s in self._silent_since_s.items():
            if now_s - since_s > RELAY_ABSENCE_S:
                await set_relay(self._registry, name, None)

    async def _old_models(self, keys: list[str], topology: Topology) -> list[str]:
        """A model has a key, or a prefix for its parts, or both."""
        used = {replica.model for replica in topology.replicas}
        unused: dict[str, set[str]] = {}
        for key in keys:
            name, dot, _ = key.removeprefix(MODELS_PREFIX).partition(".")
            if key.startswith(MODELS_PREFIX) and name not in used:
                unused.setdefault(name, set()).add(MODELS_PREFIX + name + dot)
        if len(unused) <= UNUSED_MODELS_KEPT:
            return []
        revisions = {
            name: max([await self._registry.last_revision(key) for key in its_keys])
            for name, its_keys in unused.items()
        }
        old = sorted(unused, key=revisions.__getitem__)[:-UNUSED_MODELS_KEPT]
        return [key for name in old for key in sorted(unused[name])]

    async def _drop_stores(self, retired: set[str], revision: int, now_s: float) -> None:
        """One that is alive registers again, so it is dropped once for each change of topology."""
        absent = retired - await self._stores.drop_unused(retired, revision)
        self._absent_since_s = {name: self._absent_since_s.get(name, now_s) for name in absent}
        if gone := [
            name for name in absent if now_s - self._absent_since_s[name] > STORE_ABSENCE_S
        ]:
            await self._stores.set_retired(gone, retired=False)


def obsolete_keys(keys: Iterable[str], topology: Topology) -> list[str]:
    """Those of retired replicas and dropped layouts. A prefix with a dot stands for many."""
    found = set()
    for key in keys:
        kind, _, rest = key.partition(".")
        number, dot, _ = rest.partition(".")
        if (kind in _OF_REPLICAS and topology.has_retired(int(number))) or (
            kind in _OF_LAYOUTS and topology.has_dropped(int(number))
        ):
            found.add(f"{kind}.{number}{dot}")
    return sorted(found)
