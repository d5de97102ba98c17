"""Telling the sequencers how large a partition is, and which of its vertices are the largest."""

import asyncio
from typing import NoReturn

from graphtide.log.connection import Log
from graphtide.log.graph_outline import publish_outline
from graphtide.node.worker.driver import Driver

_LOOK_INTERVAL_S = 0.1


async def keep_reporting_outline(log: Log, driver: Driver) -> NoReturn:
    """Each time that the driver has listed the hubs again, until cancelled."""
    told = None
    while True:
        await asyncio.sleep(_LOOK_INTERVAL_S)
        if (outline := driver.outline) and outline is not told:
            publish_outline(log, told := outline)
