"""Whether this machine can read snapshots from S3.

A worker that cannot load and the spare that would replace it make the same test. So whatever stops
them both, such as an outage or a corrupt snapshot, passes no assignment back and forth.
"""

import asyncio
import logging

from graphtide.log.nats.connection import Log
from graphtide.log.registry import Registry
from graphtide.metadata.description import read_description
from graphtide.metadata.storage import Bucket
from graphtide.metadata.topology import current_topology
from graphtide.snapshots.stores.blobs import StorageError

READ_TIMEOUT_S = 3.0

logger = logging.getLogger(__name__)


async def is_cut_off_from_bucket(log: Log) -> bool:
    """False if the cluster keeps nothing in one."""
    registry = Registry(log)
    serving = (await current_topology(registry)).serving
    if not serving or not isinstance(bucket := (await read_description(registry)).storage, Bucket):
        return False
    from graphtide.snapshots.stores.bucket import read_sample  # most workers never need obstore

    try:
        async with asyncio.timeout(READ_TIMEOUT_S):
            await read_sample(bucket, serving[0].layout.number)
    except (StorageError, TimeoutError) as error:
        logger.info("the bucket is out of reach: %r", error)
        return True
    return False
