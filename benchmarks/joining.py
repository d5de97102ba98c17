"""Membership without a dataflow: how soon many workers agree, and what they cost the log meanwhile.

Run from the repository's root:

    python -m benchmarks.joining --workers 1000
"""

import argparse
import asyncio
import multiprocessing
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.log_alone import cpu_seconds, in_process
from graphtide.log.connection import connect
from graphtide.log.registry import Registry
from graphtide.metadata.membership import Member, read_membership
from graphtide.node.worker.assignments.ownership import Ownership
from graphtide.node.worker.config import Assignment
from tests.log.rig import TOKEN, LogCluster

PROCESSES = 8
PHASES = ("joining", "idling", "ending an epoch")


async def work(urls, partitions: range, workers: int, starts_s: list[float]):
    """Returns when each worker knew of each epoch, by phase, and the epochs it saw."""

    async def one(partition: int):
        registry = Registry(await connect(urls, TOKEN))
        member = Member(f"worker-{partition}", "first", ("host", 1), ("host", 2))
        ownership = Ownership(registry, Assignment(0, partition), member, workers)
        await asyncio.sleep(starts_s[0] - time.monotonic())
        await ownership.begin(await read_membership(registry))
        following = asyncio.create_task(ownership.follow())
        first = await ownership.current()
        joined_s = time.monotonic()
        await asyncio.sleep(starts_s[2] - time.monotonic())
        await ownership.end(first)
        ended_s, numbers = time.monotonic(), set()
        while time.monotonic() < starts_s[3]:
            numbers.add((await ownership.current()).number)
            await asyncio.sleep(0.05)
        following.cancel()
        return joined_s, ended_s, numbers

    async with asyncio.timeout(starts_s[3] + 20 - time.monotonic()):
        return await asyncio.gather(*map(one, partitions))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=250)
    parser.add_argument("--seconds", type=float, default=10, help="for each phase")
    options = parser.parse_args()
    pool = ProcessPoolExecutor(PROCESSES, multiprocessing.get_context("spawn"))
    with (
        tempfile.TemporaryDirectory() as folder,
        LogCluster(Path(folder), sequencers=False) as cluster,
        pool,
    ):
        starts_s = [time.monotonic() + 4 + phase * options.seconds for phase in range(4)]
        shares = [range(first, options.workers, PROCESSES) for first in range(PROCESSES)]
        working = [
            pool.submit(in_process, work, cluster.urls, share, options.workers, starts_s)
            for share in shares
        ]
        used_s = []
        for start_s in starts_s:
            time.sleep(max(0, start_s - time.monotonic()))
            used_s.append(cpu_seconds(cluster)["nats-server"])
        for phase, before_s, after_s in zip(PHASES, used_s, used_s[1:], strict=False):
            print(f"servers' CPU while {phase}: {after_s - before_s:.1f} s in {options.seconds} s")
        joined_s, ended_s, numbers = zip(
            *(row for each in working for row in each.result()), strict=True
        )
    print(f"all knew the first epoch after {max(joined_s) - starts_s[0]:.2f} s")
    print(f"all knew a later one after {max(ended_s) - starts_s[2]:.2f} s")
    print(f"epochs that followed one fault: {len(set().union(*numbers))}")


if __name__ == "__main__":
    main()
