"""What the large rig's writes cost on their way to a worker: in the clients, the log and the feed.

python -m graphtide_lab.micro.log_stream [--rate UPDATES_PER_S] [--seconds S] [--tls] [--guests]

The writers are the rig's. A feed that discards its batches stands in for the worker. Of the cores
that this may run on, the log gets the first three, the feed the next, and the writers the rest.
"""

import argparse
import asyncio
import contextlib
import os
import signal
import tempfile
import time
from collections import Counter
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
import uvloop

from graphtide.cluster.config import load_config
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local import commands as local
from graphtide.cluster.local import processes
from graphtide.log.connection import NoAnswer, connected
from graphtide.log.feed import LogFeed
from graphtide.log.messages import ANY_ROOM, Progress, Room
from graphtide.log.registry import Registry
from graphtide.log.sequencer_client import probe
from graphtide.metadata.description import read_description
from graphtide.node.tuning import exempt_from_collection, keep_freed_memory
from graphtide.protocol.access import Access
from graphtide.protocol.tokens import Role, narrow
from graphtide_lab.checkers.freshness import saved
from graphtide_lab.runners.bench import rig
from graphtide_lab.runners.bench.children import child, receive
from graphtide_lab.runners.bench.load import Duty, prepared_load
from graphtide_lab.runners.bench.meter import Meter
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.marketplace import Marketplace
from graphtide_lab.workloads.scenario import Scenario

WORKER_CORES = 24
WINDOW_S = 0.1


async def _keep_discarding(pipe: Connection, access: Access) -> None:
    async with connected(access) as log, asyncio.TaskGroup() as tasks:
        feed = LogFeed(log, (await read_description(Registry(log))).schema, 0, 1, WORKER_CORES)
        filling = tasks.create_task(feed.run())
        feed.seek(0)
        exempt_from_collection()
        pipe.send("ready")
        began_s = time.process_time()
        while not pipe.poll():
            await asyncio.sleep(WINDOW_S)
            feed.take(position := feed.offer().position)
            with contextlib.suppress(NoAnswer):
                await probe(log, Progress(0, 0, position, room=Room(position, ANY_ROOM, "")))
        pipe.send(time.process_time() - began_s)
        filling.cancel()


def _discard(pipe: Connection, access: Access) -> None:
    keep_freed_memory()
    uvloop.run(_keep_discarding(pipe, access))


def measure(folder: Path, scenario: Scenario, cpus: tuple[int, ...], are_guests: bool) -> None:
    """The cluster in `folder` is running."""
    files, log_cores, seconds = (
        ClusterFolder.at(folder),
        rig.LARGE_LOG_CORES,
        scenario.total_seconds,
    )
    nodes, access = local.status(folder).nodes, load_config(files.config_file).access
    [worker] = (files.run(node.name) for node in nodes if "worker" in node.roles)
    # Paused and not stopped, or every client would keep trying to connect to it.
    processes.send_signal(processes.node_processes(worker), signal.SIGSTOP)
    meter = Meter(folder, [node.name for node in nodes if "log" in node.roles], cpus[:log_cores])
    token = narrow(access.token, Role.WRITE) if are_guests else access.token
    duty = Duty(list(access.urls), token, range(scenario.writers), 1, range(0), 0, range(0), 0.0)
    duty = duty._replace(clients_per_process=rig.LARGE_WRITERS_PER_PROCESS)
    with contextlib.ExitStack() as stack:
        with rig.pinned(cpus[log_cores : log_cores + 1]):
            feed = stack.enter_context(child(_discard, access))
        with rig.pinned(cpus[log_cores + 1 :]):
            load = stack.enter_context(prepared_load(scenario, duty))
        receive(feed)
        meter.find_processes()
        load.start()
        meter.read(0)
        outcomes, writing_s, _ = zip(*load.outcomes(), strict=True)
        meter.read(seconds)
        feed.send("stop")
        cpu_s = Counter(writers=sum(writing_s), feed=receive(feed))
    first, last = meter.readings
    for program, used_s in last.cpu_seconds.items():
        cpu_s[program.role] += used_s - first.cpu_seconds[program]  # type: ignore[assignment]
    print("cores:", ", ".join(f"{role} {used_s / seconds:.2f}" for role, used_s in cpu_s.items()))
    writes = np.concatenate([each.table for outcome in outcomes for each in outcome])
    writes = writes[writes["due"] >= scenario.warm_up_seconds]
    p50, p99, most = np.percentile(writes["ended"] - writes["due"], [50, 99, 100]) * 1e3
    print(
        f"{saved(writes)['updates'].sum() / scenario.seconds:,.0f} updates/s saved, "
        f"{len(writes) - len(saved(writes))} writes refused; "
        f"acknowledged: p50 {p50:.0f}, p99 {p99:.0f}, max {most:.0f} ms; "
        f"the log nodes hold {sum(last.resident_bytes.values()) >> 20:,} MiB"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", nargs="?", type=Workload, default=Workload.STEADY)
    parser.add_argument("--rate", type=float, default=1.5e6)
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--guests", action="store_true", help="write through the log's proxies")
    given, cpus = parser.parse_args(), tuple(sorted(os.sched_getaffinity(0)))
    market = Marketplace(1000, time.time_ns() % 2**31)
    scenario = Scenario(given.workload, market, 1, given.rate, 0, given.seconds, is_large=True)
    options = local.Options(
        workers=1, cores=1, tls=given.tls, cpus=cpus[: rig.LARGE_LOG_CORES], watchdog=False
    )
    with tempfile.TemporaryDirectory(prefix="graphtide-") as root:
        folder = Path(root, "cluster")
        with local.running(folder, options):
            measure(folder, scenario, cpus, given.guests)


if __name__ == "__main__":
    main()
