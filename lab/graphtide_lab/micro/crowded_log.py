"""Many small writes to a log that is short of CPU, and what one lost log node does to them.

python -m graphtide_lab.micro.crowded_log [--clients N] [--log-cores N] [--lose-at SECOND]

Each client sends 400 batches a second, as eight of a fleet's writers do, whatever became of the
others. No worker runs: a stand-in reports that all is applied. The log gets the first of this
process's cores, and the clients the rest. The lost node is the active sequencer's, and is paused.
"""

import argparse
import asyncio
import contextlib
import os
import signal
import tempfile
import time
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
import uvloop

from graphtide import OutcomeUnknown, Overloaded
from graphtide.cluster.config import load_config
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local import commands as local
from graphtide.cluster.local import processes
from graphtide.log.connection import NoAnswer, connected
from graphtide.log.graph_outline import PartitionOutline, publish_outline
from graphtide.log.messages import ANY_ROOM, Enquiry, Progress, Room
from graphtide.log.sequencer_client import ask_until_answered, probe
from graphtide.log.writer import LogWriter
from graphtide.model.files import load_model, stand_in
from graphtide.node.tuning import exempt_from_collection
from graphtide.protocol.access import Access
from graphtide.protocol.updates import check, encode
from graphtide_lab.runners.bench import rig
from graphtide_lab.runners.bench.children import child, receive
from graphtide_lab.runners.bench.meter import Meter
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.marketplace import Marketplace
from graphtide_lab.workloads.scenario import Scenario
from graphtide_lab.workloads.writers import open_stream

BATCHES_PER_S = 400
_AT_ONCE = 4
_LEAD_S = 4.0
_STEP_S = 3


async def _stream(access: Access, start_s: float, seconds: float) -> list[tuple[float, float]]:
    """When each write was due, and how long it took: for ever, if it failed."""
    scenario = Scenario(Workload.STEADY, Marketplace(1, 1), 1, 1500, 0)
    updates = open_stream(scenario, 0).batch(0).as_updates(scenario.market)
    record = encode(check(updates, load_model(stand_in()).schema))
    results: list[tuple[float, float]] = []

    async def write(due_s: float) -> None:
        took_s = np.inf
        with contextlib.suppress(Overloaded, OutcomeUnknown):
            await writer.write(record, None, None, 15)
            took_s = time.monotonic() - start_s - due_s
        results.append((due_s, took_s))

    async with connected(access) as log, asyncio.TaskGroup() as tasks:
        writer = LogWriter(log)
        for due_s in np.arange(np.random.default_rng().random(), seconds, _AT_ONCE / BATCHES_PER_S):
            await asyncio.sleep(start_s + due_s - time.monotonic())
            for _ in range(_AT_ONCE):
                tasks.create_task(write(float(due_s)))
    return results


def _send(pipe: Connection, access: Access, clients: int, start_s: float, seconds: float) -> None:
    async def send() -> list[list[tuple[float, float]]]:
        exempt_from_collection()
        return await asyncio.gather(*(_stream(access, start_s, seconds) for _ in range(clients)))

    pipe.send(np.concatenate(uvloop.run(send())))


def _signal(files: ClusterFolder, node: str, number: signal.Signals) -> None:
    processes.send_signal(processes.node_processes(files.run(node)), number)


async def _stand_in(files: ClusterFolder, lose_at_s: float, pipes: list[Connection]) -> None:
    position, outline = 0, PartitionOutline.of(0, 1, 10**9, {7: 10**7})
    async with connected(load_config(files.config_file).access) as log:
        while not all(pipe.poll() for pipe in pipes):
            await asyncio.sleep(0.05)
            publish_outline(log, outline)
            with contextlib.suppress(NoAnswer):
                progress = Progress(0, 0, position, room=Room(position, ANY_ROOM, ""))
                position = await probe(log, progress)
            if time.monotonic() > lose_at_s:
                _signal(files, (await ask_until_answered(log, Enquiry())).sequencer, signal.SIGSTOP)
                lose_at_s = np.inf


def measure(folder: Path, given: argparse.Namespace, cpus: tuple[int, ...]) -> None:
    """The cluster in `folder` is running."""
    files, nodes = ClusterFolder.at(folder), local.status(folder).nodes
    logs = [node.name for node in nodes if "log" in node.roles]
    _signal(files, next(node.name for node in nodes if "worker" in node.roles), signal.SIGSTOP)
    meter, own_cpus = Meter(folder, logs, cpus[: given.log_cores]), cpus[given.log_cores :]
    start_s, access = time.monotonic() + _LEAD_S, load_config(files.config_file).access
    with contextlib.ExitStack() as stack, rig.pinned(own_cpus):
        each = access, given.clients // len(own_cpus), start_s, given.seconds
        pipes = [stack.enter_context(child(_send, *each)) for _ in own_cpus]
        for node in nodes:
            stack.callback(_signal, files, node.name, signal.SIGCONT)
        meter.find_processes()
        meter.read(0)
        uvloop.run(_stand_in(files, start_s + given.lose_at, pipes))
        meter.read(given.seconds)
        due_s, took_s = np.concatenate(list(map(receive, pipes))).T
    first, last = (reading.cpu_seconds for reading in meter.readings)
    for role in "log", "sequencer":
        used_s = sum(last[each] - first[each] for each in last if each.role == role)
        print(f"{role}: {used_s / given.seconds:.2f} cores")
    for second in range(0, int(given.seconds), _STEP_S):
        some = took_s[due_s // _STEP_S == second // _STEP_S]
        saved = some[np.isfinite(some)]
        p50, p99, most = np.percentile(np.append(saved, 0), [50, 99, 100]) * 1e3
        failed = len(some) - len(saved)
        print(
            f"from {second:2} s: p50 {p50:.0f}, p99 {p99:.0f}, max {most:.0f} ms; {failed} failed"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=24)
    parser.add_argument("--log-cores", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=24)
    parser.add_argument("--lose-at", type=float, default=np.inf)
    given, cpus = parser.parse_args(), tuple(sorted(os.sched_getaffinity(0)))
    options = local.Options(
        workers=1, cores=1, tls=True, cpus=cpus[: given.log_cores], watchdog=False
    )
    with tempfile.TemporaryDirectory(prefix="graphtide-") as root:
        folder = Path(root, "cluster")
        with local.running(folder, options):
            measure(folder, given, cpus)


if __name__ == "__main__":
    main()
