"""The spread list in the registry: see `graphtide.graph.spread`."""

import asyncio
from collections.abc import Callable

import numpy as np

from graphtide.graph.spread import SpreadList
from graphtide.log.asking import newest_position
from graphtide.log.registry import Entry, Registry
from graphtide.log.snapshots.catalogue import safe_position
from graphtide.protocol.arrays import Int64s

SPREAD_KEY = "spread"
SNAPSHOTS_LOOK_INTERVAL_S = 10.0


def as_spread_list(entry: Entry | None) -> SpreadList:
    """The list that an entry at `SPREAD_KEY` holds."""
    return SpreadList.unpack(np.frombuffer(entry.value if entry else b"", np.int64))


async def read_spread_list(registry: Registry) -> SpreadList:
    """The list as it is now."""
    return as_spread_list(await registry.get(SPREAD_KEY))


async def change_spread_list(
    registry: Registry, change: Callable[[SpreadList], SpreadList]
) -> SpreadList:
    """Apply a change to the current list, and return the result."""
    while True:
        entry = await registry.get(SPREAD_KEY)
        listed = as_spread_list(entry)
        if (changed := change(listed)).version == listed.version:
            return listed
        value, revision = changed.pack().tobytes(), entry.revision if entry else 0
        if await registry.compare_and_set(SPREAD_KEY, value, revision) is not None:
            return changed


async def extend_spread_list(registry: Registry, ids: Int64s) -> Int64s:
    """Append those of the distinct ids that are new, while there is room. Returns all its ids."""
    return (await change_spread_list(registry, lambda listed: listed.with_vertices(ids))).ids


async def take_off_leaving(registry: Registry, seen: SpreadList) -> None:
    """Once all snapshots have their edges, take off the leaving, unless the list is edited first.

    A snapshot beyond the log's end as of now is begun after they were marked. Whoever saves it
    reads the list first, and does not save it without their edges.
    """
    marked_by = await newest_position(registry.log)
    while await safe_position(registry) <= marked_by:
        await asyncio.sleep(SNAPSHOTS_LOOK_INTERVAL_S)
        if as_spread_list(await registry.peek(SPREAD_KEY)).edits > seen.edits:
            return
    await change_spread_list(
        registry, lambda listed: listed.without_leaving() if listed.edits == seen.edits else listed
    )
