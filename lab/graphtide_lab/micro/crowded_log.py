"""What a thousand workers cost a real log, behind its forwarders and with TLS.

python lab/graphtide_lab/micro/crowded_log.py [WORKERS_IN_A_REPLICA [SECONDS]]

The stand-ins find their assignments as workers do, and then send and hear all that workers and
their stores would. They compute nothing. It prints the CPU time of the log's programs.
"""
# mypy: ignore-errors

import asyncio
import contextlib
import multiprocessing
import random
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil
import uvloop

sys.path.insert(0, str(Path.cwd()))

from graphtide.log.connection import NoAnswer, connect
from graphtide.log.feed import LogFeed, log_readers
from graphtide.log.graph_outline import PartitionOutline, publish_outline
from graphtide.log.messages import Progress
from graphtide.log.nats.client.link import Link
from graphtide.log.registry import MOST_WATCHERS, Registry
from graphtide.log.sequencer_client import dated_probe
from graphtide.log.writer import LogWriter
from graphtide.metadata.description import join_cluster
from graphtide.metadata.membership import Member
from graphtide.metadata.topology import watch_topology
from graphtide.node.listener import raise_descriptor_limit
from graphtide.node.worker import process, read_index
from graphtide.node.worker.assignments import machine_plan, search
from graphtide.node.worker.assignments.ownership import Ownership
from graphtide.node.worker.config import WorkerConfig
from graphtide.protocol.tokens import Role, narrow
from graphtide.snapshots.holds import Hold, holding_log
from graphtide.system.certificates import new_admin_token
from tests.log.helpers import SCHEMA, found_cluster, record
from tests.log.rig import LogCluster

REPLICAS, SPARES, PROCESSES, CLIENTS, WRITERS_PER_CLIENT = 4, 9, 4, 30, 8
BATCHES_PER_S, UPDATES = 1000, 150  # in all, and in a batch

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


async def stand_in(number, urls, token, workers, joined):
    await asyncio.sleep(random.uniform(0, workers / 4))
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
                with joined.get_lock():
                    joined.value += 1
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


async def write(urls, token, seconds):
    delays_s, batch = [], record(1, UPDATES)

    async def one(writer, due_s):
        await writer.write(batch, None, None, 60)
        delays_s.append(time.monotonic() - due_s)

    async def client():
        writer = LogWriter(await connect(urls, narrow(token, Role.WRITE)))
        due_s = began_s = time.monotonic() + random.random()
        while due_s < began_s + seconds:
            await asyncio.sleep(due_s - time.monotonic())
            tasks.create_task(one(writer, due_s))
            due_s += CLIENTS / BATCHES_PER_S

    async with asyncio.TaskGroup() as tasks:
        for _ in range(CLIENTS):
            tasks.create_task(client())
    return np.percentile(delays_s, [50, 99]) * 1e3


def used(cluster):
    totals = Counter()
    for (_, program), each in cluster.processes.items():
        totals[program] += sum(psutil.Process(each.pid).cpu_times()[:2])
        for child in psutil.Process(each.pid).children():
            totals["nats-server"] += sum(child.cpu_times()[:2])
            totals["its reads and writes"] += sum(child.io_counters()[:2])
    totals["stand-ins"] = sum(
        sum(psutil.Process(each.pid).cpu_times()[:2]) for each in multiprocessing.active_children()
    )
    totals["seconds"] = time.monotonic()
    return totals


def report(title, before, after):
    seconds = after.pop("seconds") - before["seconds"]
    rates = ", ".join(f"{name} {(after[name] - before[name]) / seconds:.2f}" for name in after)
    print(f"{title}, {seconds:.0f} s, for each second: {rates}", flush=True)


def main(workers=240, seconds=10):
    token, joined = new_admin_token(True), multiprocessing.Value("i")

    async def found():
        async with cluster.connected() as log:
            await found_cluster(log, SCHEMA, workers, REPLICAS)

    with (
        tempfile.TemporaryDirectory() as folder,
        LogCluster(Path(folder), token=token, host="127.0.0.2") as cluster,
    ):
        try:
            settings = list(cluster.urls), token, workers, joined
            for numbers in np.array_split(range(workers * REPLICAS + SPARES), PROCESSES):
                arguments = numbers.tolist(), *settings
                multiprocessing.Process(target=run_stand_ins, args=arguments).start()
            time.sleep(workers / 4 + 5)
            before = used(cluster)
            time.sleep(5)
            report("waiting for the load", before, used(cluster))
            before = used(cluster)
            asyncio.run(found())
            while joined.value < workers * REPLICAS and time.monotonic() < before["seconds"] + 100:
                time.sleep(0.2)
            report(f"{joined.value} have joined", before, used(cluster))
            time.sleep(8)
            before = used(cluster)
            time.sleep(seconds)
            report("no writes", before, used(cluster))
            before = used(cluster)
            p50, p99 = uvloop.run(write(cluster.urls, token, seconds))
            report(f"acknowledged in {p50:.0f} and {p99:.0f} ms", before, used(cluster))
        finally:
            for each in multiprocessing.active_children():
                each.kill()
            lines = [line for log in Path(folder).glob("*.log") for line in log.open()]
            print(sum("active from" in line for line in lines), "terms of sequencers")
            print(*[line for line in lines if '"info"' not in line.lower()][-5:], sep="")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
