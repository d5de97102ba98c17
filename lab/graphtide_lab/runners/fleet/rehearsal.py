"""All of `lab/fleet.sh` on one machine, where each node has a network namespace and its own cores.

In the middle third of the run one worker runs for only a third of the time. Then its machine is
lost, and a spare takes over. This must run in a sandbox.
"""

import asyncio
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import psutil

from graphtide.log.connection import connected
from graphtide.log.registry import Registry
from graphtide.metadata.membership import read_membership
from graphtide.protocol.access import Access
from graphtide.protocol.errors import ClusterError
from graphtide.system.certificates import new_admin_token
from graphtide_lab.faults.background import in_background
from graphtide_lab.faults.network import Network
from graphtide_lab.runners.bench.outcome import Condition
from graphtide_lab.runners.fleet.outcome import FleetOutcome, merge

SCRIPT = Path(__file__).parents[3] / "fleet.sh"
ACK_P99_MS, READ_P99_MS, UPKEEP_CORES = 180, 70, 0.1  # which leave room for real machines
THROTTLED_SHARE, THROTTLE_PERIOD_S = 1 / 3, 0.1  # the period is that of a cgroup's quota
VICTIM = 0, 1  # its assignment

_MTU = 9000
_LOG_PORT = 7400
_POLL_S = 0.1


@dataclass(frozen=True)
class Rehearsal:
    workers: int
    replicas: int
    teams: int  # of one relay, each on a load machine that has one share
    seed: int
    scale: float
    seconds: int
    load: list[str]  # the workload, and options of `bench-fleet load`
    has_faults: bool


class _Machines:
    def __init__(self, plan: Rehearsal, folder: Path) -> None:
        counts = {"log": 3, "worker": plan.workers * plan.replicas + 1, "load": plan.teams}
        names = {kind: [f"{kind}{n}" for n in range(count)] for kind, count in counts.items()}
        self._network = Network([name for each in names.values() for name in each], _MTU)
        self._folder, self._cpus = folder, _divide_cpus(names)
        self.hosts = {name: self._network.placement(name).host for name in self._network.hosts}
        urls = [f"nats://{self.hosts[name]}:{_LOG_PORT}" for name in names["log"]]
        self.access = Access(urls, new_admin_token(is_encrypted=True))
        settings = {
            f"{kind.upper()}_HOSTS": ",".join(self.hosts[name] for name in own)
            for kind, own in names.items()
        } | {
            "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
            "GRAPHTIDE_TOKEN": self.access.token,
            "WORKERS": plan.workers,
            "REPLICAS": plan.replicas,
            "SHARES": plan.teams,
            "SEED": plan.seed,
            "SCALE": plan.scale,
            "METERS": 0,
        }
        self._environment = os.environ | {name: str(value) for name, value in settings.items()}

    def begin(self, *step: str) -> list[subprocess.Popen[bytes]]:
        return [self._begin_on(name, step) for name in self.hosts]

    def processes_at(self, *hosts: str) -> list[psutil.Process]:
        return [each for each in psutil.process_iter() if _host_of(each) in hosts]

    def lose(self, host: str) -> None:
        """As a machine is lost: its connections are not closed."""
        [name] = (name for name, each in self.hosts.items() if each == host)
        others = [each for each in self.hosts if each != name]
        self._network.cut([name], others)
        self._network.cut(others, [name])
        _signal(self.processes_at(host), signal.SIGKILL)

    def _begin_on(self, name: str, step: tuple[str, ...]) -> subprocess.Popen[bytes]:
        own = {"HOST": self.hosts[name], "WORK": f"{self._folder}/work/{name}"}
        own["RESULTS"] = f"{self._folder}/results/{name}"
        pinned = "taskset", "-c", ",".join(map(str, self._cpus[name]))
        command = *self._network.placement(name).prefix, *pinned, "bash", str(SCRIPT), *step
        return subprocess.Popen(command, env=self._environment | own)


def _divide_cpus(names: dict[str, list[str]]) -> dict[str, list[int]]:
    """Each worker has one, of its own if half as many again are left. The others share the rest."""
    cpus, workers = sorted(os.sched_getaffinity(0)), names["worker"]
    for_workers = cpus[: max(1, min(len(workers), 2 * len(cpus) // 3))]
    own = {name: [for_workers[n % len(for_workers)]] for n, name in enumerate(workers)}
    return own | dict.fromkeys(names["log"] + names["load"], cpus[len(for_workers) :] or cpus)


def _host_of(process: psutil.Process) -> str | None:
    with suppress(psutil.NoSuchProcess, psutil.AccessDenied):
        return str(process.environ().get("HOST"))
    return None


def _signal(processes: list[psutil.Process], number: int) -> None:
    for each in processes:
        with suppress(psutil.NoSuchProcess):
            each.send_signal(number)


def _finish(step: list[subprocess.Popen[bytes]], allowed: tuple[int, ...] = (0,)) -> None:
    while any(each.poll() is None for each in step) and all(
        each.returncode in (None, *allowed) for each in step
    ):
        time.sleep(_POLL_S)
    if failed := [each for each in step if each.returncode not in (None, *allowed)]:
        raise ClusterError(f"a step has failed: {failed[0].args!r}")


def rehearse(plan: Rehearsal, folder: Path, say: Callable[[str], None]) -> FleetOutcome:
    machines = _Machines(plan, folder)
    try:
        return _rehearse(machines, plan, folder, say)
    finally:
        _signal(machines.processes_at(*machines.hosts.values()), signal.SIGKILL)


def _rehearse(
    machines: _Machines, plan: Rehearsal, folder: Path, say: Callable[[str], None]
) -> FleetOutcome:
    for step in "start", "load":
        say(f"fleet.sh {step}")
        _finish(machines.begin(step))
    running = machines.begin("run", "run", *plan.load, "--seconds", str(plan.seconds))
    has_begun = folder / "work" / "load0" / "state" / "newcomers"
    while not has_begun.exists() and all(each.poll() in (None, 0) for each in running):
        time.sleep(_POLL_S)
    if plan.has_faults and has_begun.exists():
        _harm(machines, plan.seconds / 3, say)
    _finish(running)
    _finish(machines.begin("check"), allowed=(0, 1))  # wrong rows are in the outcome
    outcome = merge(sorted((folder / "results").glob("*/run")))
    upkeep = max((each.upkeep_cores for each in outcome.workers), default=float("inf"))
    outcome.conditions += [
        Condition("acknowledgement p99 here, ms", outcome.traffic.ack.p99, ACK_P99_MS),
        Condition("read p99 here, ms", outcome.traffic.read.p99, READ_P99_MS),
        Condition("a worker's cores outside its dataflow", upkeep, UPKEEP_CORES),
    ]
    outcome.holds = all(each.is_met for each in outcome.conditions)
    return outcome


def _harm(machines: _Machines, third_s: float, say: Callable[[str], None]) -> None:
    async def find_victim() -> str:
        async with connected(machines.access) as log:
            return (await read_membership(Registry(log))).members[VICTIM].host

    def throttle(over: threading.Event) -> None:
        while not over.wait(THROTTLED_SHARE * THROTTLE_PERIOD_S):
            _signal(processes, signal.SIGSTOP)
            time.sleep((1 - THROTTLED_SHARE) * THROTTLE_PERIOD_S)
            _signal(processes, signal.SIGCONT)

    processes = machines.processes_at(host := asyncio.run(find_victim()))
    time.sleep(third_s)
    say(f"throttling {host}")
    with in_background(throttle):
        time.sleep(third_s)
    say(f"losing {host}")
    machines.lose(host)
