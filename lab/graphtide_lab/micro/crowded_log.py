"""What a thousand workers cost a real log, whose place and token are in the environment.

crowded_log.py streams                makes them
crowded_log.py stand-ins FIRST COUNT  on some machines, for 969 in all
crowded_log.py found                  as if the graph had been loaded
crowded_log.py write SECONDS

The stand-ins find their assignments as workers do, and then send and hear what workers would.
They compute nothing.
"""
# mypy: ignore-errors

import asyncio
import contextlib
import multiprocessing
import os
import random
import sys
import time
from collections import Counter

import numpy as np
import uvloop

from graphtide.log.connection import NoAnswer, connect
from graphtide.log.feed import LogFeed, log_readers
from graphtide.log.graph_outline import PartitionOutline, publish_outline
from graphtide.log.messages import Progress
from graphtide.log.nats.client.link import Link
from graphtide.log.registry import MOST_WATCHERS, Registry
from graphtide.log.sequencer_client import dated_probe
from graphtide.log.stream_replicas import create_streams
from graphtide.log.writer import LogWriter
from graphtide.metadata.description import Description, describe, join_cluster
from graphtide.metadata.membership import Member, watch_membership
from graphtide.metadata.storage import Stores
from graphtide.metadata.topology import Design, change_topology, watch_topology
from graphtide.node.listener import raise_descriptor_limit
from graphtide.node.worker import process, read_index
from graphtide.node.worker.assignments import machine_plan, search
from graphtide.node.worker.assignments.ownership import Ownership
from graphtide.node.worker.config import WorkerConfig
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.schema import Schema
from graphtide.protocol.tokens import Role, narrow
from graphtide.protocol.updates import Updates, check, encode
from graphtide.snapshots.holds import Hold, holding_log

URLS, TOKEN = os.environ["GRAPHTIDE_LOG"].split(","), os.environ["GRAPHTIDE_TOKEN"]
SCHEMA = Schema(4)
REPLICAS, WORKERS, PROCESSES, CLIENTS = 4, 240, 8, 30
BATCHES_PER_S, UPDATES = 4000, 38  # in all, and in a batch

search.is_loopback = lambda _: False  # so that the machines are planned, as a fleet's are
machine_plan.slowness = lambda _: random.random()


SENT, publish, open_link = Counter(), Link.publish, Link.open


def counted_publish(link, subject, *others):
    words = subject.split(".")
    SENT[".".join(words[2:] if "$JS" in words else words[: 1 if "_INBOX" in words else 2])] += 1
    publish(link, subject, *others)


async def counted_open(link, *others):
    SENT["links opened"] += 1
    await open_link(link, *others)


Link.publish, Link.open = counted_publish, counted_open


async def stand_in(number, urls, token, workers):
    await asyncio.sleep(random.uniform(0, 5))
    host = f"127.1.{number // 250}.{1 + number % 250}"
    config = WorkerConfig(node=host, log_urls=urls, token=token, assignment=None, host=host)
    log, _store = await connect(urls, token), await connect(urls, token)
    await join_cluster(registry := Registry(log))
    with search.answering_heartbeats(log, host):
        place, seen = await search.find_assignment(registry, config)
        ownership = Ownership(registry, place, Member(host, "", (host, 1), (host, 2)), workers)
        await ownership.begin(seen)
        feed = LogFeed(log, SCHEMA, place.partition, log_readers(workers))

        async def follow_topology():
            async for topology in watch_topology(registry):
                if hasattr(process, "MOST_WATCHERS"):
                    registry.watchers = min(len(topology.assignments()), MOST_WATCHERS)

        async def probe():
            children = read_index.FAN_OUT + 1
            while True:
                with contextlib.suppress(NoAnswer):
                    await dated_probe(log, Progress(*place.key, 1 << 40, children))
                await asyncio.sleep(0.04)

        async def take():
            feed.seek(0)
            while True:
                await asyncio.sleep(0.45)
                feed.take(feed.offer().position)

        with holding_log(log, lambda: Hold(0, False, "replica", place.partition, workers, host)):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(ownership.follow())
                tasks.create_task(follow_topology())
                await ownership.current()
                if read_index.parent_of(place.partition, workers) is None:
                    tasks.create_task(probe())
                if place.partition < log_readers(workers):
                    tasks.create_task(feed.run())
                    tasks.create_task(take())
                hubs = {(place.partition << 8) + n + (1 << 30): 1000 for n in range(68)}
                while True:
                    await asyncio.sleep(random.uniform(1.9, 2.3))
                    publish_outline(log, PartitionOutline.of(place.partition, workers, 1, hubs))


def run_stand_ins(numbers, *settings):
    async def run():
        asyncio.get_running_loop().call_later(10, tell)
        await asyncio.gather(*(stand_in(each, *settings) for each in numbers))

    def tell():
        asyncio.get_running_loop().call_later(10, tell)
        if numbers[0] == 0:
            print("  ", dict(SENT.most_common(9)), flush=True)
            SENT.clear()

    raise_descriptor_limit()
    uvloop.run(run())


def write(seconds):
    delays_s, zeros = [], np.zeros(UPDATES, np.int64)
    batch = encode(check(Updates(zeros, zeros + 1, np.arange(UPDATES)), SCHEMA))

    async def one(writer, due_s):
        await writer.write(batch, None, None, 60)
        delays_s.append(time.monotonic() - due_s)

    async def client(tasks):
        writer = LogWriter(await connect(URLS, narrow(TOKEN, Role.WRITE)))
        due_s = began_s = time.monotonic() + 2 + random.random()
        while due_s < began_s + seconds:
            await asyncio.sleep(due_s - time.monotonic())
            tasks.create_task(one(writer, due_s))
            due_s += CLIENTS / BATCHES_PER_S

    async def run():
        async with asyncio.TaskGroup() as tasks:
            for _ in range(CLIENTS // 6):
                tasks.create_task(client(tasks))

    uvloop.run(run())
    return delays_s


async def found(has_graph):
    await create_streams(log := await connect(URLS, TOKEN))
    registry, design = Registry(log), Design(REPLICAS, WORKERS, "no-model", 4)
    if not has_graph:
        await describe(registry, Description(schema=SCHEMA, storage=Stores(), partitioner=UNKEYED))
        return
    began_s = time.monotonic()
    await change_topology(
        registry, lambda old: old.with_load_begun().with_first_replicas(design, 0)
    )
    async with asyncio.timeout(100):
        async for membership in watch_membership(registry):
            print(f"{time.monotonic() - began_s:.0f} s: {len(membership.members)}", end="; ")
            if len(membership.members) == REPLICAS * WORKERS:
                return
            await asyncio.sleep(2)


def main(step, *numbers):
    if step == "stand-ins":
        for some in np.array_split(range(numbers[0], sum(numbers)), PROCESSES):
            arguments = some.tolist(), URLS, TOKEN, WORKERS
            multiprocessing.Process(target=run_stand_ins, args=arguments).start()
    elif step == "write":
        with multiprocessing.Pool(6) as pool:
            delays_s = np.concatenate(pool.map(write, numbers * 6, 1))
        print("acknowledged: p50, p99, most", np.percentile(delays_s, [50, 99, 100]).round(3))
    else:
        asyncio.run(found(step == "found"))


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
