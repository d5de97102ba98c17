"""Batches that can be told apart, and a way to read all of a log."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

import numpy as np

from graphtide.log.connection import Log, NoAnswer
from graphtide.log.feed import LogFeed
from graphtide.log.nats.client.streams import COPIES
from graphtide.log.registry import Registry
from graphtide.log.sequencer_client import probe, sequencer_status
from graphtide.log.stream_replicas import stream_health
from graphtide.metadata.description import Description, describe
from graphtide.metadata.storage import Stores
from graphtide.metadata.topology import Design, change_topology
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import MAX_PADDING_BYTES, Op, Updates, check, encode
from tests.keys import PARTITIONER

SCHEMA = Schema(4)
WIDE = Schema(4, attribute_width=1000)
MOST_REMOVALS = MAX_PADDING_BYTES // (4 * WIDE.attribute_width)  # in a batch of that schema


def record(label: int, updates: int = 1) -> bytes:
    """A batch whose edges all start at `label`."""
    zeros = np.zeros(updates, np.int64)
    return encode(check(Updates(zeros, zeros + label, np.arange(updates)), SCHEMA))


def removals(count: int) -> bytes:
    """A batch of the schema `WIDE`."""
    return encode(check(Updates(Op.REMOVE_VERTEX, np.arange(count)), WIDE))


@contextlib.asynccontextmanager
async def running_feed(
    log: Log, position=0, index=0, workers=1, cores=1, schema=SCHEMA
) -> AsyncIterator[LogFeed]:
    feed = LogFeed(log, schema, index, workers, cores)
    async with asyncio.TaskGroup() as tasks:
        running = tasks.create_task(feed.run())
        feed.seek(position)
        yield feed
        running.cancel()


async def drain(feed: LogFeed, end: int) -> dict[int, int]:
    """Take the batches up to `end`, and return their labels by position."""
    labels = {}
    while True:
        offered = min(feed.offer().position, end)
        labels.update((at, int(batch.src[0])) for run in feed.take(offered) for at, batch in run)
        if offered == end:
            return labels
        await asyncio.to_thread(feed.wait, offered, 0.2)


async def read_labels(log: Log, start: int, end: int) -> dict[int, int]:
    async with running_feed(log, start) as feed:
        return await drain(feed, end)


async def probe_patiently(log: Log) -> int:
    while True:
        with contextlib.suppress(NoAnswer):
            return await probe(log)


async def active_sequencer(log: Log) -> str:
    while True:
        with contextlib.suppress(NoAnswer):
            return (await sequencer_status(log)).node


async def all_copies_current(log: Log) -> None:
    while True:
        streams = (await stream_health(log)).values()
        if all(stream and stream.current_copies == COPIES for stream in streams):
            return
        await asyncio.sleep(0.1)


async def found_cluster(log, schema, workers=1, replicas=1, output_width=4):
    """Describe a cluster, and give it replicas, without loading any graph."""
    registry, design = Registry(log), Design(replicas, workers, "no-model", output_width)
    description = Description(schema=schema, storage=Stores(), partitioner=PARTITIONER)
    await describe(registry, description)
    await change_topology(
        registry, lambda old: old.with_load_begun().with_first_replicas(design, 0)
    )
