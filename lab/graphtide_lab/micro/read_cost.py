"""What a read costs its client in CPU time, on a cluster that is already running.

python -m graphtide_lab.micro.read_cost DIR IDS READS_PER_SECOND...

Each read is a task, as in a server of requests. A *part* is one message to one worker.
The first line is from the quickest tenth of many bundles, and so is less upset by other programs.
"""

import asyncio
import gc
import sys
import time
from dataclasses import replace

import numpy as np
import uvloop

import graphtide

SECONDS = 4.0
WARM_UP_S = 2.5  # until the workers' clocks are proven
BUNDLES, READS_IN_A_BUNDLE = 300, 20
_REQUESTS = 4096  # different ones


async def read_for(client: graphtide.AsyncClient, size: int, per_s: float, seconds: float) -> None:
    requests = list(np.random.default_rng(0).integers(2**63 - 1, size=(_REQUESTS, size)))
    began_s = time.monotonic()
    async with asyncio.TaskGroup() as tasks:
        for nth in range(round(per_s * seconds)):
            if (early_s := began_s + nth / per_s - time.monotonic()) > 0:
                await asyncio.sleep(max(early_s, 0.001))
            tasks.create_task(client.read(requests[nth % _REQUESTS]))


async def bundle_us(client: graphtide.AsyncClient, size: int, reads: int) -> float:
    costs_s, random = [], np.random.default_rng(0)
    for _ in range(BUNDLES):
        requests, began_s = random.integers(2**63 - 1, size=(reads, size)), time.thread_time()
        await asyncio.gather(*map(client.read, requests))
        costs_s.append(time.thread_time() - began_s)
    return 1e6 * float(np.percentile(costs_s, 10))


async def main(target: str, size: int, rates: list[float]) -> None:
    async with graphtide.connect_async(target) as client:
        await read_for(client, size, 100, WARM_UP_S)
        gc.freeze()
        lone_us, many_us = [await bundle_us(client, size, each) for each in (1, READS_IN_A_BUNDLE)]
        further_us = (many_us - lone_us) / (READS_IN_A_BUNDLE - 1)
        print(f"a lone read: {lone_us:.0f} us; each further one in its bundle: {further_us:.1f} us")
        for per_s in rates:
            before, began_cpu_s = replace(client.read_counters), time.process_time()
            await read_for(client, size, per_s, SECONDS)
            cpu_us, after = 1e6 * (time.process_time() - began_cpu_s), client.read_counters
            reads, parts = after.reads - before.reads, after.messages - before.messages
            print(
                f"{per_s:7,.0f} reads/s of {size} ids: {cpu_us / reads:6.1f} us a read, "
                f"{parts / reads:5.2f} parts a read, {cpu_us / 1e6 / SECONDS:.2f} cores"
            )


if __name__ == "__main__":
    uvloop.run(main(sys.argv[1], int(sys.argv[2]), [float(each) for each in sys.argv[3:]]))
