"""Putting the vertices that a worker finds too large or too busy on the spread list."""

import asyncio
import logging
from typing import NoReturn

import numpy as np

from graphtide.dataflow.spreading import Spreading
from graphtide.log.registry import Registry
from graphtide.log.spread import extend_spread_list

_LOOK_INTERVAL_S = 0.1

logger = logging.getLogger(__name__)


async def keep_listing(registry: Registry, spreading: Spreading) -> NoReturn:
    """Go on until cancelled."""
    while True:
        await asyncio.sleep(_LOOK_INTERVAL_S)
        wanted = spreading.wanted
        if len(wanted) and not np.isin(wanted, spreading.known, assume_unique=True).all():
            logger.info("spreading %d vertices, among them %d", len(wanted), wanted[0])
            spreading.learn(await extend_spread_list(registry, wanted))
