"""Whether this machine can read snapshots from S3.

A worker that cannot load and the spare that would replace it make the same test. So whatever stops
them both, such as an outage or a corrupt snapshot, passes no assignment back and forth.

For any other takeover a slow answer is good enough, since S3 may be slow for every machine.
"""

import asyncio
import logging
from typing import Literal

from graphtide.log.connection import Log
from graphtide.log.registry import Registry
from graphtide.metadata.description import read_description
from graphtide.metadata.storage import Bucket
from graphtide.metadata.topology import current_topology
from graphtide.snapshots.stores.blobs import StorageError

READ_TIMEOUT_S = 3.0
CONNECT_TIMEOUT_S = 1.5  # a lost SYN is sent again after 1 s
GLANCE_S = 2.0  # which ends before a dead worker has missed enough heartbeats

logger = logging.getLogger(__name__)


async def is_cut_off_from_bucket(log: Log) -> bool:
    """Whether a read fails, or is slow."""
    return await _trouble(log, READ_TIMEOUT_S) is not None


async def download_fails(log: Log) -> bool:
    """It has a download's patience."""
    return await _trouble(log, None) == "failed"


async def download_fails_at_once(log: Log) -> bool:
    """As it does where there is no route, or packets are dropped."""
    return await _trouble(log, GLANCE_S, CONNECT_TIMEOUT_S) == "failed"


async def _trouble(
    log: Log, wait_s: float | None, connect_s: float | None = None
) -> Literal["failed", "slow"] | None:
    """None too if the cluster keeps nothing in a bucket."""
    registry = Registry(log)
    serving = (await current_topology(registry)).serving
    if not serving or not isinstance(bucket := (await read_description(registry)).storage, Bucket):
        return None
    from graphtide.snapshots.stores.bucket import read_sample  # most workers never need obstore

    try:
        async with asyncio.timeout(wait_s):
            await read_sample(bucket, serving[0].layout.number, connect_s)
    except (StorageError, TimeoutError) as error:
        logger.info("the bucket is slow, or out of reach: %r", error)
        return "failed" if isinstance(error, StorageError) else "slow"
    return None
