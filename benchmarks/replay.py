"""What a replay does to the log: log readers read a backlog as fast as they may, while writes go
on.

Run from the repository's root. The log nodes get the last `--log-cpus` of the CPUs.

    python -m benchmarks.replay --log readers 58 --writers 128 --rate 3000 --kilobytes 0.75
    python -m benchmarks.replay --log readers 2 --writers 4 --rate 100 --kilobytes 180
"""

import argparse
import asyncio
import itertools
import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import uvloop

from benchmarks.log_alone import write
from graphtide.log.connection import connect
from graphtide.log.cuts import CutReader
from graphtide.protocol.access import Access
from tests.log.helpers import probe_patiently, running_feed
from tests.log.rig import NODES, LogCluster

WRITING_PROCESSES = 4
FEEDING_PROCESSES = 10
LIVE_WRITERS = 16


async def replay(access, indexes, log_readers, end, start_s):
    async def one(index):
        log = await connect(access.urls, access.token)
        await asyncio.sleep(start_s - time.monotonic())
        async with running_feed(log, 0, index, log_readers) as feed:
            while (offered := feed.offer().position) < end:
                feed.take(offered)
                await asyncio.sleep(0.02)
        return time.monotonic() - start_s, log.unanswered

    return await asyncio.gather(*map(one, indexes))


def run(function, *arguments):
    return uvloop.run(function(*arguments))


async def note_cuts(log, heard):
    reader = CutReader(log, 1, lambda cut: heard.append((time.monotonic(), cut.sequencer)))
    with reader.listening():
        await asyncio.Event().wait()


async def measure(cluster, pool, options):
    access, loop = Access(list(cluster.urls), cluster.token), asyncio.get_running_loop()

    def writing(seconds, rate, writers):
        each = rate / writers, options.kilobytes
        arguments = write, access, seconds, *each, writers // WRITING_PROCESSES
        return [loop.run_in_executor(pool, run, *arguments) for _ in range(WRITING_PROCESSES)]

    async with cluster.connected() as log:
        await asyncio.gather(*writing(options.backlog, options.rate, options.writers))
        confine(cluster, options.cpus[-options.log_cpus :])
        end = await probe_patiently(log)
        for _ in range(options.repeats):
            writes = writing(options.seconds, options.rate / 10, LIVE_WRITERS)
            start_s, heard = time.monotonic() + 6, []
            noting = asyncio.create_task(note_cuts(log, heard))
            count = min(options.log_readers, FEEDING_PROCESSES)
            shares = [range(first, options.log_readers, count) for first in range(count)]
            feeds = (
                loop.run_in_executor(
                    pool, run, replay, access, each, options.log_readers, end, start_s
                )
                for each in shares
            )
            took_s, unanswered = np.concatenate(await asyncio.gather(*feeds)).T
            took_s = took_s.max()
            rows = np.concatenate([rows for rows, _ in await asyncio.gather(*writes)])
            noting.cancel()
            during = rows[(rows[:, 0] >= start_s) & (rows[:, 0] <= start_s + took_s)]
            before = rows[rows[:, 1] < start_s]
            cuts = list(itertools.pairwise(each for each in heard if each[0] >= start_s - 0.5))
            print(
                f"{end:,} batches in {took_s:.1f} s; {unanswered.sum():.0f} requests in vain; "
                f"{sum(a[1] != b[1] for a, b in cuts)} changes of sequencer; "
                f"longest gap between cuts {max(b[0] - a[0] for a, b in cuts):.2f} s; "
                f"slowest acknowledgement {(during[:, 1] - during[:, 0]).max():.2f} s, "
                f"against {(before[:, 1] - before[:, 0]).max():.2f} s before",
                flush=True,
            )


def confine(cluster, cpus):
    for (node, _), process in cluster.processes.items():
        parent = psutil.Process(process.pid)
        for thread in (t for each in [parent, *parent.children()] for t in each.threads()):
            os.sched_setaffinity(thread.id, [cpus[NODES.index(node) % len(cpus)]])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"log_readers": 58, "writers": 128, "rate": 3000, "kilobytes": 0.75, "repeats": 3}
    for name, value in (defaults | {"backlog": 30, "seconds": 25, "log-cpus": 1}).items():
        parser.add_argument(f"--{name}", type=type(value), default=value)
    options = parser.parse_args()
    options.cpus = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as folder, LogCluster(Path(folder)) as cluster:
        os.sched_setaffinity(0, options.cpus[: -options.log_cpus])
        context = multiprocessing.get_context("spawn")
        with ProcessPoolExecutor(WRITING_PROCESSES + FEEDING_PROCESSES, context) as pool:
            uvloop.run(measure(cluster, pool, options))


if __name__ == "__main__":
    main()
