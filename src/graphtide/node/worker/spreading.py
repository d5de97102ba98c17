"""Putting on the spread list the vertices that need it, and taking off those that no longer do."""

import asyncio
import logging
from functools import partial
from typing import NoReturn

from graphtide.dataflow.spreading import Spreading
from graphtide.graph.spread import SpreadList
from graphtide.log.registry import Registry
from graphtide.log.spread import SPREAD_KEY, as_spread_list, change_spread_list, take_off_leaving
from graphtide.protocol.arrays import Int64s

_LOOK_INTERVAL_S = 0.1
_FOLLOW_INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


async def keep_listing(registry: Registry, spreading: Spreading) -> NoReturn:
    """Go on until cancelled."""
    while True:
        await asyncio.sleep(_LOOK_INTERVAL_S)
        wanted, known = spreading.wanted, spreading.known
        if len(wanted) and known.with_vertices(wanted).version > known.version:
            logger.info("spreading %d vertices, among them %d", len(wanted), wanted[0])
            listed = await change_spread_list(
                registry, partial(SpreadList.with_vertices, ids=wanted)
            )
            spreading.learn(listed.pack())


async def keep_following(registry: Registry, spreading: Spreading) -> NoReturn:
    """For worker 0: pass on to the replica what others have done to the list."""
    while True:
        spreading.learn(as_spread_list(await registry.peek(SPREAD_KEY)).pack())
        await asyncio.sleep(_FOLLOW_INTERVAL_S)


async def keep_unlisting(registry: Registry, spreading: Spreading) -> NoReturn:
    """For worker 0: see off one set of vertices at a time, whoever marked them as leaving."""
    while True:
        await asyncio.sleep(_FOLLOW_INTERVAL_S)
        unwanted, known = spreading.unwanted, spreading.known
        if len(known.leaving):
            await take_off_leaving(registry, known)
        elif len(unwanted) and known.with_leaving(unwanted).version > known.version:
            logger.info("%d vertices need no spreading, among them %d", len(unwanted), unwanted[0])
            await change_spread_list(registry, partial(_mark_as_leaving, unwanted))


def _mark_as_leaving(ids: Int64s, listed: SpreadList) -> SpreadList:
    return listed if len(listed.leaving) else listed.with_leaving(ids)
