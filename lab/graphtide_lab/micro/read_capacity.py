"""How many ids a second some whole copies can answer, as processes of one machine.

    python -m graphtide_lab.micro.read_capacity --copies 4 --cores 4

It is an ordinary run of `steady`, whose answers are checked, and beside it a *flood*: on each core
that the servers leave, a client reads uniformly drawn vertices as fast as it is answered. Requests
are large, since one of 200 ids costs its client more than it costs the workers.
"""

import argparse
import asyncio
import multiprocessing
import os
import tempfile
import time
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np
import uvloop

import graphtide
from graphtide.node.tuning import keep_freed_memory
from graphtide.protocol.arrays import Float64s
from graphtide_lab.cli.bench import scenario_of
from graphtide_lab.runners.bench.board import Progress
from graphtide_lab.runners.bench.rig import plan_rig
from graphtide_lab.runners.bench.run import run
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.scenario import Scenario

IDS_IN_A_READ, READS_IN_FLIGHT, DIFFERENT_READS = 4096, 8, 256
WARM_UP_S, REST_S = 5, 0.01


def flood(folder: Path, scenario: Scenario, began_s: float) -> Float64s:
    """For each measured second: the fresh rows, the stale ones, and the client's CPU time."""
    market, totals, random = scenario.market, np.zeros(3), np.random.default_rng()
    numbers = random.integers(0, market.vertices, (DIFFERENT_READS, IDS_IN_A_READ), np.int32)
    reads = [market.ids(each) for each in numbers]

    async def keep_reading(client: graphtide.AsyncClient) -> None:
        while time.monotonic() < began_s + scenario.measured_until:
            try:
                stale = (await client.read(reads[random.integers(len(reads))])).stale.sum()
                totals[:2] += IDS_IN_A_READ - stale, stale
            except graphtide.Unavailable:  # refused, and so not counted
                await asyncio.sleep(REST_S)

    async def measure() -> None:
        async with graphtide.connect_async(folder) as client, asyncio.TaskGroup() as tasks:
            for _ in range(READS_IN_FLIGHT):
                tasks.create_task(keep_reading(client))
            await asyncio.sleep(began_s + WARM_UP_S - time.monotonic())
            totals[:] = 0, 0, -time.process_time()
        totals[2] += time.process_time()

    keep_freed_memory()
    uvloop.run(measure())
    return totals / scenario.seconds


class _Flooder:
    """The run's `Watcher`, since that is told when the load has begun."""

    def __init__(
        self, pool: ProcessPoolExecutor, clients: int, folder: Path, scenario: Scenario
    ) -> None:
        self.floods: list[Future[Float64s]] = []
        self._pool, self._clients, self._arguments = pool, clients, (folder, scenario)
        list(pool.map(time.sleep, [0.1] * clients))  # starts its processes

    def doing(self, activity: str, fraction: float | None = None) -> None:
        pass

    def streaming(self, progress: Progress) -> None:
        while len(self.floods) < self._clients:
            self.floods.append(self._pool.submit(flood, *self._arguments, time.monotonic()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"copies": 4, "cores": 4, "clients": 14, "shares": 4, "seconds": 5}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    scenario = scenario_of(
        Workload.STEADY, options.shares, 1, "1x", "1x", options.seconds, None, width=16, scale=1
    )
    scenario = replace(scenario, warm_up_seconds=WARM_UP_S)
    rig = plan_rig(scenario, options.copies, cores=options.cores)
    spawning, pinning = multiprocessing.get_context("spawn"), (0, rig.load_cpus[-options.clients :])
    with (
        tempfile.TemporaryDirectory(prefix="graphtide-") as root,
        ProcessPoolExecutor(options.clients, spawning, os.sched_setaffinity, pinning) as pool,
    ):
        flooder = _Flooder(pool, options.clients, Path(root, "cluster"), scenario)
        [outcome] = run([scenario], rig, flooder, keep_in=Path(root))
        fresh, stale, client_cores = np.sum([each.result() for each in flooder.floods], axis=0)
    cost = outcome.measurements.cost
    print(
        f"{options.copies} x {options.cores} cores: {fresh:,.0f} fresh ids/s, {stale:,.0f} stale; "
        f"{cost.cores_by_role['worker']:.1f} cores in the workers, {cost.cores_lost} lost, and "
        f"{client_cores:.1f} in the clients; answers {'right' if outcome.is_right else 'WRONG'}"
    )


if __name__ == "__main__":
    main()
