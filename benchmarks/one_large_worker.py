"""All that surrounds one worker of eight shares, without its dataflow: its feed and its snapshots.

The log, the sequencers and the stores get the first two cores, and eight writers the last two. The
worker gets the rest. Run from the repository's root, with at least six cores:

    python -m benchmarks.one_large_worker --updates 1.5e6 --snapshot-megabytes 1000
"""

import argparse
import asyncio
import contextlib
import math
import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from benchmarks.log_alone import UPDATE_BYTES, in_process, milliseconds, write
from graphtide.log.connection import connected
from graphtide.log.feed import LogFeed
from graphtide.log.nats.streams import SHARDS
from graphtide.log.registry import Registry
from graphtide.log.sequencer.trimming import trim_in_steps
from graphtide.metadata.storage import Stores
from graphtide.metadata.topology import Layout, Topology, change_topology
from graphtide.node import tuning
from graphtide.protocol.access import Access
from graphtide.snapshots.saving import Snapshots, open_storage
from graphtide_lab.runners.bench.rig import pinned
from tests.keys import PARTITIONER
from tests.log.helpers import SCHEMA, probe_patiently
from tests.log.rig import LogCluster
from tests.snapshots.stores.servers import StoreCluster, random_image

WRITERS = 8
BATCHES_PER_S = 50  # of each writer
WARM_UP_S = 3
WINDOW_S = 0.3


class Phases:
    """Times each phase, the CPU that it took, and how late a timer on the event loop was."""

    def __init__(self, log_pids: dict[str, list[int]]) -> None:
        self.spans: list[tuple[str, float, float, str]] = []
        self._pids = log_pids
        self._lateness_s: list[float] = []

    async def watch_loop(self) -> None:
        while True:
            began_s = time.monotonic()
            await asyncio.sleep(0.001)
            self._lateness_s.append(max(0.0, time.monotonic() - began_s - 0.001))

    @contextlib.contextmanager
    def phase(self, name: str):
        before, self._lateness_s, began_s = self._cpu_s(), [0.0], time.monotonic()
        yield
        ended_s = time.monotonic()
        cpu = ", ".join(
            f"{who} {(cpu_s - before[who]) / (ended_s - began_s):.2f}"
            for who, cpu_s in self._cpu_s().items()
        )
        lateness_s = sorted(self._lateness_s)
        p99, most = 1000 * lateness_s[len(lateness_s) * 99 // 100], 1000 * lateness_s[-1]
        text = f"  cores: {cpu}\n  timer late by: p99 {p99:.1f}, max {most:.1f} ms"
        self.spans.append((name, began_s, ended_s, text))

    def _cpu_s(self) -> dict[str, float]:
        return {"event loop": time.thread_time(), "worker": time.process_time()} | {
            who: sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids)
            for who, pids in self._pids.items()
        }


def consume(feed: LogFeed, end: float, until_s: float, window_s: float) -> None:
    """Take batches as a dataflow would, up to position `end` or for so long."""
    position = 0
    while position < end and time.monotonic() < until_s:
        feed.wait(position, 0.1)
        feed.take(position := feed.offer().position)
        time.sleep(window_s)


@contextlib.asynccontextmanager
async def following(log, cores: int):
    feed = LogFeed(log, SCHEMA, 0, 1, cores)
    feed.seek(0)
    running = asyncio.create_task(feed.run())
    yield feed
    running.cancel()


async def work(access: Access, options, log_pids, cpus, ready):
    os.sched_setaffinity(0, cpus)
    tuning.keep_freed_memory()
    tuning.share_interpreter_promptly()
    tuning.wake_promptly()
    tuning.exempt_from_collection()
    phases = Phases(log_pids)
    image = random_image(0, int(options.snapshot_megabytes * 1e6 / 8))
    async with connected(access) as log:
        watching, registry = asyncio.create_task(phases.watch_loop()), Registry(log)
        # with no replica, nothing is refused
        await change_topology(registry, Topology.with_load_begun)
        storage = open_storage(registry, Stores(), access.token)
        snapshots = Snapshots(registry, Layout(0, 1), storage, PARTITIONER)
        await snapshots.save(0, image)
        ready.set()
        until_s = time.monotonic() + options.seconds
        async with following(log, options.cores) as feed:
            taking = asyncio.create_task(
                asyncio.to_thread(consume, feed, math.inf, until_s, WINDOW_S)
            )
            await asyncio.sleep(WARM_UP_S)
            with phases.phase("following the log"):
                await asyncio.sleep(6)
            with phases.phase("saving"):
                await snapshots.save(0, image._replace(position=1), options.pace * 1e6)
            with phases.phase("deleting the snapshot before"):
                await asyncio.sleep(3)
            with phases.phase("freeing the image"):
                del image
                await asyncio.sleep(0.1)
            await asyncio.to_thread(tuning.return_freed_memory)
            with phases.phase("fetching"):
                await snapshots.fetch(0)
        end = await probe_patiently(log)
        async with following(log, options.cores) as feed:
            with phases.phase(f"replaying {end * options.updates / 400e6:.1f}M updates"):
                await asyncio.to_thread(consume, feed, end, math.inf, 0.02)
        with phases.phase("trimming"):
            for shard in SHARDS:
                await trim_in_steps(log, shard, (await shard.health(log)).last_sequence - 100)
            await asyncio.sleep(0.1)
        await taking
        watching.cancel()
    return phases.spans


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--updates", type=float, default=1.5e6, help="a second, in all")
    parser.add_argument("--snapshot-megabytes", type=float, default=1000)
    parser.add_argument("--pace", type=float, default=128, help="of saving each copy, in MB/s")
    parser.add_argument("--cores", type=int, default=8, help="that the feed is sized for")
    parser.add_argument("--seconds", type=float, default=38, help="of writing")
    return parser.parse_args()


def main() -> None:
    options, cpus = parse_options(), sorted(os.sched_getaffinity(0))
    context = multiprocessing.get_context("spawn")
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        with pinned(cpus[:2]):
            log = stack.enter_context(LogCluster(folder))
            stores = stack.enter_context(StoreCluster(folder, log))
        os.sched_setaffinity(0, cpus[-2:])
        pool = stack.enter_context(ProcessPoolExecutor(WRITERS + 1, context))
        ready = stack.enter_context(context.Manager()).Event()
        access = Access(list(log.urls), log.token)
        ours = [psutil.Process(each.pid) for each in log.processes.values()]
        pids = {
            "nats-server": [child.pid for each in ours for child in each.children()],
            "sequencers and watchers": [each.pid for each in ours],
            "stores": [each.pid for each in stores.processes.values()],
        }
        working = pool.submit(in_process, work, access, options, pids, cpus[2:-2], ready)
        while not (ready.wait(0.1) or working.done()):
            continue
        kilobytes = options.updates / WRITERS / BATCHES_PER_S * UPDATE_BYTES / 1000
        load = access, options.seconds, BATCHES_PER_S, kilobytes, 1
        writing = [pool.submit(in_process, write, *load) for _ in range(WRITERS)]
        due, acknowledged, positions = np.concatenate([each.result()[0] for each in writing]).T
        print("writes that failed:", np.count_nonzero(positions < 0))
        for name, began_s, ended_s, text in working.result():
            print(f"{name}: {ended_s - began_s:.2f} s\n{text}")
            if (during := (began_s <= due) & (due < ended_s)).any():
                print("  acknowledged:", milliseconds((acknowledged - due)[during]))


if __name__ == "__main__":
    main()
