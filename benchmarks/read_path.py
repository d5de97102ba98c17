"""What the read path costs by itself: real clients, relays and servers, over a table of zeros.

    python benchmarks/read_path.py --ids-per-second 250e3 --linger-ms 0 3
    python benchmarks/read_path.py --workers 32 --clients 32 --relays 0 6
    python benchmarks/read_path.py --replicas 2 --fault stop --window-s 1 --policy sticky trailing

Load is open loop, in the base workload's mix, and latency counts from the scheduled send time.
With a fault, a worker of replica 0 (or a relay) is killed or stopped, the rest of that replica
publishes no more, and the latencies are those of the seconds that follow.

Across machines, run the same command on each, with its own `--host`, and one `--start`. Processes
are dealt out over the hosts given for their kind, and each machine reports on its own.
"""

import argparse
import asyncio
import gc
import itertools
import multiprocessing
import os
import random
import signal
import time
from pathlib import Path

import numba
import numpy as np
import uvloop

from graphtide.client.read import pacing, replicas
from graphtide.client.read.lookup import Counters, ReplicaSet
from graphtide.client.read.reader import Reader
from graphtide.client.read.recent_positions import RecentPositions
from graphtide.node import tuning
from graphtide.node.reads.server import ReadServer
from graphtide.node.reads.threads import compile_threads
from graphtide.node.relay.server import RelayServer
from graphtide.node.worker.freshness import boot_time_s
from graphtide.protocol.partition import UNKEYED

WIDTH = 16
VERTICES_PER_WORKER = 300_000
WARM_UP_S = 2.0
COOL_DOWN_S = 1.5
FIRST_HOP_S = 0.008
LOOPBACK = "127.0.0.1"


@numba.cfunc("int32(int64, int64, int64)")
def leave_zeros(_argument, _context, _count):
    """Stands in for the dataflow."""
    return 0


class Run(argparse.Namespace):
    """One value of each option, and where everything listens."""

    @property
    def replica_set(self):
        return ReplicaSet(tuple(range(self.replicas)), self.workers, "zeros", WIDTH, UNKEYED)

    @property
    def worker_addresses(self):
        assignments = itertools.product(range(self.replicas), range(self.workers))
        hosts = itertools.cycle(self.worker_hosts)
        return {
            assignment: (next(hosts), self.port + index)
            for index, assignment in enumerate(assignments)
        }

    @property
    def relay_addresses(self):
        first, hosts = self.port + self.replicas * self.workers, itertools.cycle(self.relay_hosts)
        return sorted((next(hosts), first + index) for index in range(self.relays))

    @property
    def fault_s(self):
        return WARM_UP_S + 1 + random.Random(self.seed).random()

    async def reach(self, seconds):
        await asyncio.sleep(self.start + seconds - time.time())

    async def measure(self, sample):
        """By how much each number that `sample` gives rises in a second, once warm."""
        await self.reach(WARM_UP_S)
        before = np.array(sample())
        await self.reach(WARM_UP_S + self.seconds)
        return (np.array(sample()) - before) / self.seconds


async def serve(run, assignment, results):
    def publish(seconds):
        """Positions are milliseconds since the start."""
        call.position[0] = seconds * 1000
        call.fresh_until_s[0] = boot_time_s() - time.time() + run.start + seconds + 2
        server.notify_published()

    server = ReadServer(lambda: call.position[0], "token", assignment, run.workers, UNKEYED, WIDTH)
    server.threads.set_source(leave_zeros, 0, [0])
    call = server.threads.calls[0]
    publish(0)
    await server.start(*run.worker_addresses[assignment])

    def costs():
        counters = server.counters
        return time.process_time(), counters.reads, counters.turns, counters.ids

    measuring = asyncio.create_task(run.measure(costs))
    measuring.add_done_callback(
        lambda _: results.put(("worker", [*measuring.result(), server.pause_ms]))
    )
    windows = random.Random(f"{run.seed} {assignment[0]}")  # a replica's workers are in lockstep
    is_frozen, began_s = run.fault and run.victim == "worker" and assignment[0] == 0, 0.0
    while True:
        ends_s = began_s + run.window_s * windows.uniform(0.5, 1)
        await run.reach(ends_s)
        if not (is_frozen and ends_s > run.fault_s):
            publish(began_s)
        began_s = ends_s


async def relay(run, address, results):
    align_ticks(run, FIRST_HOP_S)
    server = RelayServer("token")
    server.set_workers([run.replica_set], run.worker_addresses)
    await server.start(*address)
    rates = await run.measure(lambda: costs(server.counters))
    results.put(("relay", [*rates, server.pause_ms]))
    await asyncio.Future()


def costs(counters):
    return time.process_time(), counters.messages, counters.ids, counters.distinct_ids


def requests(run, rng):
    """(when, ids) for one client. The counts give 85% ranking, 5% fraud and 10% uniform by ids."""
    seconds, vertices = WARM_UP_S + run.seconds, VERTICES_PER_WORKER * run.workers
    total = run.ids_per_second * seconds
    ranking = rng.integers(21, 502, int(total * 0.85 / 261))
    fraud = rng.integers(1, 9, int(total * 0.05 / 4.5))
    uniform = rng.integers(1, 101, int(total * 0.1 / 50.5))
    columns = [(vertices / 6 * rng.random(size) ** (1 / 0.23)).astype(np.int64) for size in ranking]
    columns += [rng.integers(0, vertices, size) for size in np.concatenate([fraud, uniform])]
    times = np.sort(rng.uniform(0, seconds, len(columns))).tolist()
    return list(zip(times, (columns[i] for i in rng.permutation(len(columns))), strict=True))


def use_sticky_policy():
    """The alternative to the trailing replica: keep to the favourite while it will do."""
    replicas._rank = lambda link: (link.stale, link.late)
    passes_over = replicas.Replicas._send_back
    replicas.Replicas._send_back = lambda self, link, part: (
        link.stale and passes_over(self, link, part)
    )


def align_ticks(run, offset_s):
    """The alternative to pauses: leave whenever the wall clock reaches a multiple of a tick."""

    def expect(self, overlapping):
        if self._departure is None:
            wait_s = (offset_s - time.time() - 0.002) % (run.aligned_ms / 1000) + 0.002
            self._departure = self._loop.call_later(wait_s, self._go)

    if run.aligned_ms:
        pacing.Pacer.expect = expect


async def an_idle_log():
    return [0]


async def load(run, index, results):
    pacing.LINGER_S = run.linger_ms / 1000
    align_ticks(run, 0)
    if run.policy == "sticky":
        use_sticky_policy()
    schedule, counters = requests(run, np.random.default_rng([run.seed, index])), Counters()
    client = Reader("token", run.replica_set, counters, RecentPositions(an_idle_log))
    gc.freeze()
    await run.reach(-0.5)
    client.set_servers(run.worker_addresses, run.relay_addresses)
    await client.meet_workers()
    measured_from_s = run.fault_s if run.fault else WARM_UP_S
    latencies_s, stale = [], []

    async def read(when_s, ids):
        result = await client.read(ids, 0, time.monotonic() + 10)
        if when_s > measured_from_s:
            latencies_s.append(time.time() - run.start - when_s)
            stale.append(np.count_nonzero(result.stale))

    async with asyncio.TaskGroup() as tasks:
        rates = tasks.create_task(run.measure(lambda: (*costs(counters), counters.retries)))
        for when_s, ids in schedule:
            if (wait_s := run.start + when_s - time.time()) > 0:
                await asyncio.sleep(max(wait_s, 0.001))
            tasks.create_task(read(when_s, ids))
    results.put(("client", [*rates.result(), sum(stale)]))
    results.put(("latencies", latencies_s))


def spawn(function, *arguments):
    process = multiprocessing.Process(target=lambda: uvloop.run(function(*arguments)), daemon=True)
    process.start()
    return process


def machine_cpu_s():
    """All that this machine has spent, so with its kernel's share."""
    user, nice, system, _, _, *others = map(int, Path("/proc/stat").read_text().split()[1:9])
    return [(user + nice + system + sum(others)) / os.sysconf("SC_CLK_TCK")]


def carry_out(run):
    results = multiprocessing.Queue()
    assignments = [
        assignment for assignment, (host, _) in run.worker_addresses.items() if host == run.host
    ]
    workers = [spawn(serve, run, assignment, results) for assignment in assignments]
    relays = [spawn(relay, run, at, results) for at in run.relay_addresses if at[0] == run.host]
    hosts = zip(range(run.clients), itertools.cycle(run.client_hosts))
    clients = [spawn(load, run, index, results) for index, host in hosts if host == run.host]

    async def watch():
        measuring = asyncio.create_task(run.measure(machine_cpu_s))
        if run.fault:
            await run.reach(run.fault_s)
            victim = (workers if run.victim == "worker" else relays)[0]
            os.kill(victim.pid, signal.Signals[f"SIG{run.fault.upper()}"])
        return await measuring

    try:
        found = {"machine": [asyncio.run(watch())]}
        for _ in range(len(workers) + len(relays) + 2 * len(clients) - bool(run.fault)):
            kind, numbers = results.get(timeout=20)
            found.setdefault(kind, []).append(numbers)
        report(run, found)
        asyncio.run(run.reach(WARM_UP_S + run.seconds + COOL_DOWN_S))
    finally:
        for process in workers + relays + clients:
            process.kill()
            process.join()


LINES = {
    "machine": "{:.2f} cores",
    "worker": "{:.1%} for {:,.0f} reads/s in {:,.0f} turns, {:,.0f} ids/s, pause {:.0f} ms",
    "relay": "{:.0%} for {:,.0f} messages/s, {:,.0f} ids/s in, {:,.0f} out, pause {:.0f} ms",
    "client": "{:.0%} for {:,.0f} messages/s, {:,.0f} ids/s in, {:,.0f} out, "
    "{:.1f} retries/s, {:.0f} stale",
}


def report(run, found):
    parts = [
        f"{kind} {line.format(*np.mean(found[kind], axis=0))}"
        for kind, line in LINES.items()
        if kind in found
    ]
    if "latencies" in found:
        ms = np.percentile(np.concatenate(found["latencies"]), [50, 99, 100]) * 1000
        parts.append("p50 {:.1f} p99 {:.1f} max {:.0f} ms".format(*ms))
    print(f"[{run.label}]", "; ".join(parts), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    varied = parser.add_argument_group("options that take several values, for a run with each")
    varied.add_argument("--workers", type=int, nargs="+", default=[8])
    varied.add_argument("--relays", type=int, nargs="+", default=[0])
    varied.add_argument("--ids-per-second", type=float, nargs="+", default=[40e3], help="a client")
    varied.add_argument("--linger-ms", type=float, nargs="+", default=[pacing.LINGER_S * 1000])
    varied.add_argument("--aligned-ms", type=float, nargs="+", default=[0], help="a fixed tick")
    varied.add_argument("--policy", choices=["sticky", "trailing"], nargs="+", default=["trailing"])
    varied.add_argument("--seed", type=int, nargs="+", default=[0])
    parser.add_argument("--replicas", type=int, default=1)
    parser.add_argument("--clients", type=int, help="default: one for each worker")
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--window-s", type=float, default=0.2, help="the longest window")
    parser.add_argument("--fault", choices=["kill", "stop"])
    parser.add_argument("--victim", choices=["worker", "relay"], default="worker")
    parser.add_argument("--host", default=LOOPBACK)
    for kind in ("worker", "relay", "client"):
        parser.add_argument(f"--{kind}-hosts", type=lambda text: text.split(","), default=LOOPBACK)
    parser.add_argument("--port", type=int, default=11000, help="the first of those used")
    parser.add_argument("--start", type=float, help="as Unix time")
    parser.add_argument("--set-up-s", type=float, default=3, help="before each run")
    compile_threads()
    parser.set_defaults(start=time.time())
    options = vars(parser.parse_args())
    tuning.keep_freed_memory()
    names = [name for name, value in options.items() if isinstance(value, list)]
    names = [name for name in names if not name.endswith("_hosts")]
    for values in itertools.product(*(options[name] for name in names)):
        chosen = dict(zip(names, values, strict=True))
        label = ", ".join(f"{name} {chosen[name]}" for name in names if len(options[name]) > 1)
        options["start"] += options["set_up_s"]
        run = Run(**options | chosen, label=label)
        run.clients = run.clients or run.workers
        carry_out(run)
        options["start"] += WARM_UP_S + run.seconds + COOL_DOWN_S


if __name__ == "__main__":
    main()
