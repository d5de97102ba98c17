"""The log without a dataflow: its latency and CPU under load, and its pause when a node fails.

Run from the repository's root:

    python -m benchmarks.log_alone --kilobytes 180
    python -m benchmarks.log_alone --kilobytes 10 --fault pause --faults 20
    python -m benchmarks.log_alone --kilobytes 0.75 --rate 12800 --writers 256 --workers 256
    python -m benchmarks.log_alone --kilobytes 96 --seconds 60 --snapshot-every 20

An update of the standard stream is 25.7 bytes, so the last is 1.5M updates/s. Its snapshots hold
nothing, but the sequencer trims the log behind them as it does behind real ones.

Across machines, set GRAPHTIDE_TOKEN to what `graphtide token --tls` prints, and start a new log
with this on each of three:

    graphtide node --role log --host HOST --log HOST,HOST,HOST --dir FOLDER

Then run the benchmark with `--log HOST,HOST,HOST` on several others at once, all but one of them
with `--workers 0`. Each reports on its own writers.
"""

import argparse
import asyncio
import contextlib
import functools
import gc
import itertools
import math
import multiprocessing
import os
import signal
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import uvloop

from graphtide import Error
from graphtide.log.connection import Log, NoAnswer, connect, connected
from graphtide.log.copies import create_streams, stream_health
from graphtide.log.feed import log_readers
from graphtide.log.messages import Progress
from graphtide.log.nats.streams import COPIES, ORDER
from graphtide.log.registry import Registry
from graphtide.log.sequencer_client import dated_probe, newest_position, probe, sequencer_status
from graphtide.log.writer import LogWriter
from graphtide.metadata.topology import Layout, TopologyConflict, current_topology
from graphtide.node.worker.freshness import BUSY_PROBE_INTERVAL_S, boot_time_s
from graphtide.node.worker.read_index import Duties, ReadIndexNode, parent_of
from graphtide.protocol.access import Access
from graphtide.protocol.tokens import Role, narrow
from graphtide.protocol.updates import Updates, check, encode
from graphtide.snapshots.catalogue import Catalogue
from graphtide.snapshots.manifest import Snapshot
from graphtide.snapshots.stores.blobs import Blob
from tests.log.helpers import SCHEMA, found_cluster, probe_patiently, running_feed
from tests.log.rig import NODES, LogCluster, free_ports

READING_PROCESSES = 8  # each worker in them has its own connection, as each writer has
UPDATE_BYTES = 25.7  # in the standard stream, at width 16
CALLS = "thousand reads and writes by nats-server"
DISTINCT_BATCHES = 64  # the servers would compress a record batch that holds the same batch twice
WARM_UP_S = 2
PERIOD_S = 5
FAULT_S = 5
ROUND_S = 15


def random_batch(kilobytes: float) -> bytes:
    random, count = np.random.default_rng(), int(kilobytes * 1000 / 18)
    (src, dst), kind = random.integers(2**63, size=(2, count)), random.integers(3, size=count)
    return encode(check(Updates(random.integers(2, size=count), src, dst, kind), SCHEMA))


async def write(access, seconds: float, rate: float, kilobytes: float, writers: int):
    """Open loop. Returns rows of (due, acknowledged, position), and the CPU that a writer used."""
    batches = itertools.cycle([random_batch(kilobytes) for _ in range(DISTINCT_BATCHES)])
    rows = []

    async def one(writer, due):
        try:
            position = await writer.write(next(batches), None, None, 20)
        except Error:
            position = -1
        rows.append((due, time.monotonic(), position))

    async def stream(writer):
        start = time.monotonic() + np.random.random() / 5
        async with asyncio.TaskGroup() as tasks:
            for tick in range(int(seconds * rate)):
                await asyncio.sleep(start + tick / rate - time.monotonic())
                tasks.create_task(one(writer, start + tick / rate))

    token = narrow(access.token, Role.WRITE)
    clients = [LogWriter(await connect(access.urls, token)) for _ in range(writers)]
    await asyncio.gather(*(writer.write(next(batches), None, None, 60) for writer in clients))
    gc.disable()  # its pauses would grow with the number of writers that share this process
    cpu = time.process_time()
    await asyncio.gather(*map(stream, clients))
    return np.array(rows), (time.process_time() - cpu) / writers


async def prove(log: Log, index: int, workers: int, port: int, ages_s: list[float]):
    """Note how old each read index is when the next replaces it: that much of the 2 s is lost."""
    tree_node, parent, last_s = ReadIndexNode("token"), parent_of(index, workers), time.monotonic()

    def address(worker: int):
        return f"127.1.{worker // 250}.{worker % 250 + 1}", port

    def record(asked_s: float, _position: int) -> float:
        nonlocal last_s
        ages_s.append(time.monotonic() - last_s)
        last_s = asked_s - boot_time_s() + time.monotonic()
        return BUSY_PROBE_INTERVAL_S

    await tree_node.listen(*address(index))
    upwards = None if parent is None else address(parent)
    await tree_node.run(
        Duties(functools.partial(dated_probe, log), lambda: upwards, lambda: None, record)
    )


async def read(access, seconds: float, indices: range, workers: int, port: int):
    """Follow as workers do.

    Returns rows of (position offered, time), read indexes' ages, and CPU.
    """
    logs = [await connect(access.urls, access.token) for _ in indices]
    start = await probe_patiently(logs[0])
    cpu, end, offers, ages_s = time.process_time(), time.monotonic() + seconds + 3, [(start, 0)], []
    async with contextlib.AsyncExitStack() as stack:
        feeds = []
        for log, index in zip(logs, indices, strict=True):
            stack.callback(asyncio.create_task(prove(log, index, workers, port, ages_s)).cancel)
            if index < log_readers(workers):
                feed = running_feed(log, start, index, log_readers(workers))
                feeds.append(await stack.enter_async_context(feed))
        while time.monotonic() < end:
            await asyncio.sleep(0.005)
            if (offered := min(feed.offer().position for feed in feeds)) > offers[-1][0]:
                offers.append((offered, time.monotonic()))
                for feed in feeds:
                    feed.take(offered)
    return np.array(offers), ages_s[len(ages_s) // 5 :], time.process_time() - cpu


async def prepare(access: Access) -> None:
    """Give a new log its streams, and a replica of one worker, for the benchmark to speak for."""
    async with connected(access) as log:
        await create_streams(log)
        if not (await current_topology(Registry(log))).replicas:
            with contextlib.suppress(TopologyConflict):  # another machine was first
                await found_cluster(log, SCHEMA)
        if (await current_topology(Registry(log))).replicas[0].model != "no-model":
            raise SystemExit("this log belongs to a cluster, which the benchmark would ruin")


async def keep_reporting(log: Log) -> None:
    """Without reports of progress, the sequencer would soon refuse writes."""
    position = 0
    while True:
        with contextlib.suppress(NoAnswer):
            position = await probe(log, Progress(0, 0, position))
        await asyncio.sleep(0.2)


async def keep_saving(log: Log, interval_s: float) -> None:
    """Record snapshots that have no bytes, each of the position of two seconds before."""
    catalogue = Catalogue(Registry(log), Layout(0, 1))
    while True:
        await asyncio.sleep(interval_s - 2)
        position = await newest_position(log)
        await asyncio.sleep(2)
        if manifest := await catalogue.begin(0, position):
            blob = Blob(0, 0, manifest.next_upload_id - 1, size_bytes=0, checksum=0)
            await catalogue.commit(Snapshot(position, blob))


async def accompany(options, access: Access, cluster: LogCluster | None, writing):
    """Stand in for a worker until the writers are done. Returns the faults inflicted."""
    async with connected(access) as log, asyncio.TaskGroup() as tasks:
        chores = [
            tasks.create_task(keep_reporting(log)),
            tasks.create_task(keep_saving(log, options.snapshot_every)),
        ]
        faults = await inflict(cluster, options.fault, options.faults) if options.fault else []
        await asyncio.gather(*map(asyncio.wrap_future, writing))
        for chore in chores:
            chore.cancel()
        status = await sequencer_status(log)
    print(f"trimmed up to position {status.trimmed_position:,} of {status.position:,}")
    return faults


def in_process(function, *arguments):
    return uvloop.run(function(*arguments))


def cpu_seconds(cluster: LogCluster) -> dict[str, float]:
    used = dict.fromkeys(["nats-server", "logserver", "sequencer", CALLS], 0.0)
    for (_, program), child in cluster.processes.items():
        process = psutil.Process(child.pid)
        used[program] += sum(process.cpu_times()[:2])
        used["nats-server"] += sum(sum(each.cpu_times()[:2]) for each in process.children())
        calls = (each.io_counters() for each in process.children())
        used[CALLS] += sum(each.read_count + each.write_count for each in calls) / 1000
    return used


async def roles(log: Log, node: str) -> list[str]:
    """What `node` leads, once every stream has all its copies."""
    while True:
        streams = (await stream_health(log)).values()
        if all(each and each.current_copies == COPIES for each in streams):
            try:
                sequencer = (await sequencer_status(log)).node
            except NoAnswer:
                continue
            led = {each.name.rstrip("012") for each in streams if each.leader == node}
            return sorted(led & {ORDER.name, "shard"}) + ["sequencer"] * (sequencer == node)


async def inflict(cluster: LogCluster, fault: str, count: int):
    """Fail each node in turn. Returns when each failed, and what it led."""
    faults = []
    async with cluster.connected() as log:
        for node in itertools.islice(itertools.cycle(NODES), count):
            await asyncio.sleep(ROUND_S - FAULT_S - 1)
            led = await roles(log, node)
            faults.append((time.monotonic(), led))
            if fault == "kill":
                cluster.kill(node)
            cluster.signal(signal.SIGSTOP, node)
            await asyncio.sleep(FAULT_S)
            cluster.signal(signal.SIGCONT, node)
            cluster.start(node)
    return faults


def milliseconds(seconds) -> str:
    p50, p99, most = np.percentile(seconds, [50, 99, 100]) * 1000
    return f"p50 {p50:.0f}, p99 {p99:.0f}, max {most:.0f} ms"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kilobytes", type=float, default=180)
    parser.add_argument("--rate", type=float, default=400, help="batches a second, in all")
    parser.add_argument("--writers", type=int, default=8, help="a multiple of the processes")
    parser.add_argument("--processes", type=int, default=8, help="that the writers share")
    parser.add_argument("--workers", type=int, default=8, help="0, or at least 8")
    parser.add_argument("--log", help="the URLs of a running log")
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--snapshot-every", type=float, default=math.inf, help="seconds")
    parser.add_argument("--fault", choices=["kill", "pause"])
    parser.add_argument("--faults", type=int, default=6)
    return parser.parse_args()


def measure(options, access: Access, cluster: LogCluster | None, pool) -> None:
    seconds = options.faults * ROUND_S + 5 if options.fault else options.seconds
    asyncio.run(prepare(access))
    starts = [(write, access, 1, 1, 1, 1)] * (options.processes + READING_PROCESSES)
    for started in [pool.submit(in_process, *each) for each in starts]:
        started.result()
    before = cpu_seconds(cluster) if cluster else {}
    load = options.rate / options.writers, options.kilobytes, options.writers // options.processes
    shares = [
        range(options.workers)[first::READING_PROCESSES] for first in range(READING_PROCESSES)
    ]
    replica = options.workers, *free_ports(1)
    writing = [
        pool.submit(in_process, write, access, seconds, *load) for _ in range(options.processes)
    ]
    reading = [
        pool.submit(in_process, read, access, seconds, each, *replica) for each in shares if each
    ]
    faults = asyncio.run(accompany(options, access, cluster, writing))
    writes, writer_cpu = zip(*(each.result() for each in writing), strict=True)
    used = (
        {name: cpu - before[name] for name, cpu in cpu_seconds(cluster).items()} if cluster else {}
    )
    used["one writer"] = np.mean(writer_cpu)

    rows = np.concatenate(writes)
    print("writes that failed:  ", np.count_nonzero(rows[:, 2] < 0))
    saved = np.bincount(((rows[rows[:, 2] >= 0, 1] - rows[:, 0].min()) // PERIOD_S).astype(int))
    thousands = saved / PERIOD_S * options.kilobytes / UPDATE_BYTES
    print(f"thousand updates/s saved in each {PERIOD_S} s:", *thousands.round().astype(int))
    due, acknowledged, positions = rows[rows[:, 0] > rows[:, 0].min() + WARM_UP_S].T
    print("sent to acknowledged:", milliseconds(acknowledged - due))
    periods = (due - due.min()) // PERIOD_S
    tails = (np.percentile((acknowledged - due)[periods == n], 99) for n in np.unique(periods))
    print(f"p99 in each {PERIOD_S} s:", *(f"{1000 * each:.0f}" for each in tails))
    if reading:
        offers, ages_s, reader_cpu = zip(*(each.result() for each in reading), strict=True)
        used["all workers"] = sum(reader_cpu)
        arrivals = [
            each[np.minimum(np.searchsorted(each[:, 0], positions), len(each) - 1), 1]
            for each in offers
        ]
        fed = np.max(arrivals, axis=0)
        print("sent to every feed:  ", milliseconds(fed - due))
        print("a read index's last age:  ", milliseconds(np.concatenate(ages_s)))
        report_faults(options.fault, faults, due, acknowledged - due, fed - due)
    if not faults:
        print(
            "CPU per second:",
            ", ".join(f"{name} {cpu / seconds:.2f}" for name, cpu in used.items()),
        )


def report_faults(kind: str, faults, due, to_acknowledge_s, to_feed_s) -> None:
    for at, led in (fault for fault in faults if fault[0] + 2 * FAULT_S < due.max()):
        during, back = (abs(due - at - FAULT_S * share) < FAULT_S * 0.55 for share in (0.45, 1.55))
        print(
            f"{kind} of a node leading {'+'.join(led) or 'nothing'}: slowest write "
            f"{to_acknowledge_s[during].max():.2f} s, to the feeds "
            f"{to_feed_s[during].max():.2f} s; on its return {to_acknowledge_s[back].max():.2f} s"
        )


def main() -> None:
    options = parse_options()
    processes = options.processes + READING_PROCESSES
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        if options.log:
            measure(
                options, Access(options.log.split(","), os.environ["GRAPHTIDE_TOKEN"]), None, pool
            )
            return
        with tempfile.TemporaryDirectory() as folder, LogCluster(Path(folder)) as cluster:
            measure(options, Access(list(cluster.urls), cluster.token), cluster, pool)


if __name__ == "__main__":
    main()
