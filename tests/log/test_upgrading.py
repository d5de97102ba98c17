"""What the first sequencer of a release does to an older description."""

import asyncio

import msgspec

from graphtide.log.registry import Registry
from graphtide.log.writer import LogWriter
from graphtide.metadata.description import (
    DESCRIPTION_KEY,
    Description,
    read_description,
    upgrade_format,
)
from graphtide.metadata.storage import Stores
from tests.log.helpers import record
from tests.log.rig import LogCluster
from tests.protocol.schemas import TYPED


def test_undirected_edges_are_found_in_either_order_only_after_what_format_7_wrote(tmp_path):
    async def scenario(cluster):
        async with asyncio.timeout(60), cluster.connected() as log:
            registry, writer = Registry(log), LogWriter(log)
            positions = [await writer.write(record(label), None, None, 60) for label in range(3)]
            old = Description(schema=TYPED, storage=Stores(), format=7)
            await registry.put(DESCRIPTION_KEY, msgspec.json.encode(old))
            await upgrade_format(registry)
            later = await writer.write(record(3), None, None, 60)
            await upgrade_format(registry)
            schema = (await read_description(registry)).schema
            assert schema.undirected_kinds == (0,)
            assert positions[-1] <= schema.undirected_after < later

    with LogCluster(tmp_path) as cluster:
        asyncio.run(scenario(cluster))
