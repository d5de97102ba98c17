"""Putting on the split list the vertices that need it, and taking off those that no longer do."""

import asyncio
import logging
from functools import partial
from typing import NoReturn

import numpy as np

from graphtide.dataflow.vertex_cuts import VertexCuts
from graphtide.graph.vertex_cut import SplitList
from graphtide.log.messages import Mark
from graphtide.log.registry import Registry
from graphtide.log.sequencer_client import ask_until_answered, newest_position
from graphtide.metadata.split_list import (
    SPLIT_KEY,
    as_split_list,
    change_split_list,
)
from graphtide.protocol.arrays import Int64s
from graphtide.snapshots.catalogue import safe_position

SNAPSHOTS_LOOK_INTERVAL_S = 10.0
_LOOK_INTERVAL_S = 0.1
_FOLLOW_INTERVAL_S = 1.0
_SMALLEST_AUDIT = Mark(0, 1 << 16)

logger = logging.getLogger(__name__)


async def keep_listing(registry: Registry, vertex_cuts: VertexCuts) -> NoReturn:
    """Go on until cancelled."""
    while True:
        await asyncio.sleep(_LOOK_INTERVAL_S)
        wanted, known = vertex_cuts.wanted, vertex_cuts.known
        if len(wanted) and known.with_vertices(wanted).version > known.version:
            logger.info("splitting %d vertices, among them %d", len(wanted), wanted[0])
            listed = await change_split_list(registry, partial(SplitList.with_vertices, ids=wanted))
            vertex_cuts.learn(listed.pack())


async def keep_following(registry: Registry, vertex_cuts: VertexCuts) -> NoReturn:
    """For worker 0: pass on to the replica what others have done to the list."""
    while True:
        vertex_cuts.learn(as_split_list(await registry.peek(SPLIT_KEY)).pack())
        await asyncio.sleep(_FOLLOW_INTERVAL_S)


async def keep_unlisting(registry: Registry, vertex_cuts: VertexCuts) -> NoReturn:
    """For worker 0: see off one set of vertices at a time, whoever marked them as leaving."""
    while True:
        await asyncio.sleep(_FOLLOW_INTERVAL_S)
        unwanted, known = vertex_cuts.unwanted, vertex_cuts.known
        if len(known.leaving):
            await take_off_leaving(registry, known)
        elif len(unwanted) and known.with_leaving(unwanted).version > known.version:
            logger.info("%d vertices need no splitting, among them %d", len(unwanted), unwanted[0])
            await change_split_list(registry, partial(_mark_as_leaving, unwanted))


async def take_off_leaving(registry: Registry, seen: SplitList) -> None:
    """Once all snapshots have their edges, take off the leaving, unless the list is edited first.

    A snapshot beyond the log's end as of now ends after they were marked. Whoever saves it
    reads the list after that, and does not save it without their edges. If nobody writes, an
    audit moves the log on, so that there is a window to gather them in, and a snapshot to save.
    """
    marked_by = await newest_position(registry.log)
    while await safe_position(registry) <= marked_by:
        await asyncio.sleep(SNAPSHOTS_LOOK_INTERVAL_S)
        if await newest_position(registry.log) == marked_by:
            await ask_until_answered(registry.log, _SMALLEST_AUDIT)
        if as_split_list(await registry.peek(SPLIT_KEY)).edits > seen.edits:
            return
    await change_split_list(
        registry, lambda listed: listed.without_leaving() if listed.edits == seen.edits else listed
    )


async def store_removals(registry: Registry, vertex_cuts: VertexCuts) -> SplitList:
    """Mark the listed vertices that were removed as leaving, and return the current list.

    It must come before a snapshot counts, since no replay from that would show their removal.
    """
    removed = vertex_cuts.removed
    return await change_split_list(
        registry, lambda listed: listed.with_leaving(np.append(listed.leaving, removed))
    )


def _mark_as_leaving(ids: Int64s, listed: SplitList) -> SplitList:
    return listed if len(listed.leaving) else listed.with_leaving(ids)
