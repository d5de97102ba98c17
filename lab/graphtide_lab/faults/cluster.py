"""The cluster of a run, as faults see it: its public commands, its processes and its links.

Signals go only to the processes that `status` lists for this cluster.
"""

import contextlib
import ctypes
import json
import multiprocessing
import os
import random
import runpy
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from graphtide.cluster.local import commands as local
from graphtide_lab.faults import clocks, disks
from graphtide_lab.faults.network import Network
from graphtide_lab.faults.scenarios import ON_IMAGES
from graphtide_lab.runners.chaos.recording import Clients
from graphtide_lab.runners.chaos.stage import Failed, Stage
from graphtide_lab.workloads.checked.social import save_model

Status = dict[str, Any]  # as `status --json` prints it
Node = dict[str, Any]  # one of its `nodes`

PATIENCE_S = 120  # after which a run gives up. The judge allows less
ROLES = (
    "worker", "relay", "log", "gateway", "sequencer", "order", "registry", "shard", "follower",
    "candidate",
)  # fmt: skip
_SELF_CHECKS = ("failed_checks", "checksum_mismatches", "audit_findings", "disagreements")

FAULTS: dict[str, Callable[..., None]] = {}


def fault(function: Callable[..., None]) -> Callable[..., None]:
    """Let scenarios name it. It is given the cluster, the node that has the role, and the words."""
    FAULTS[function.__name__] = function
    return function


class Cluster(Stage):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder, "faults")
        self.clients = Clients(self)
        self.client_hosts = [f"clients-{index}" for index in range(self.scenario.client_hosts)]
        self.images: list[Path] = []  # the nodes' folders that are on disk images

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        try:
            self._start()
            yield
        finally:
            (self.folder / "status.json").write_text(self.run("status", "--json").stdout)
            self.keep_logs()
            self.command("down")

    def run(self, verb: str, *options: object) -> subprocess.CompletedProcess[str]:
        """`status` is forked from a warm process: its imports take a second, which blurs times."""
        if verb != "status":
            return super().run(verb, *options)
        forks = multiprocessing.get_context("forkserver")
        forks.set_forkserver_preload(["graphtide.cli.main", "graphtide_lab.faults.injector"])
        words = [verb, *self.target(), *map(str, options)]
        with tempfile.NamedTemporaryFile("r") as output:
            arguments = words, dict(os.environ), self.prefix, output.name
            (child := forks.Process(target=_run_forked, args=arguments)).start()
            child.join()
            return subprocess.CompletedProcess(words, child.exitcode or 0, output.read(), "")

    def status(self) -> Status:
        """It must exit with 1 in a crash loop, and otherwise with 0. No self-check may fail."""
        done = self.run("status", "--json")
        if done.returncode not in (0, 1) or not done.stdout.startswith("{"):
            raise Failed(f"status exited with {done.returncode}: {done.stdout}{done.stderr}")
        status: Status = json.loads(done.stdout) | {"exit": done.returncode}
        if done.returncode != bool((status["sequencer"] or {}).get("crash_looping")):
            self.note("problem", f"status exited with {done.returncode}: {done.stdout}")
        note_self_checks(self, status)
        return status

    def wait_until(self, condition: Callable[[Status], object]) -> Status:
        deadline = time.monotonic() + PATIENCE_S
        while not condition(status := self.status()):
            if time.monotonic() > deadline:
                raise Failed(f"not healthy after {PATIENCE_S} s: {status['amiss']}")
            time.sleep(0.2)
        return status

    def wait_until_healthy(self) -> Status:
        return self.wait_until(is_healthy)

    def nodes(self, role: str = "") -> list[Node]:
        return [node for node in self.status()["nodes"] if not role or role in node["roles"]]

    def pids(self, role: str = "") -> list[int]:
        return [pid for node in self.nodes(role) for pid in node["pids"]]

    def again(self, node: Node) -> Node:
        """The same node, with the processes that it has now."""
        return next(each for each in self.nodes() if each["name"] == node["name"])

    def choose(self, role: str, status: Status | None = None) -> Node:
        """In an election nobody leads, and then any log node will do."""
        status = status or self.status()
        running: list[Node] = [node for node in status["nodes"] if node["pids"]]
        if role == "candidate":
            prefixes = tuple(f"worker-{each}-" for each in status["models"][1]["replicas"])
            return random.choice([node for node in running if node["name"].startswith(prefixes)])
        if role in ("worker", "relay", "log", "gateway"):
            return random.choice([node for node in running if role in node["roles"]])
        logs = [node for node in running if "log" in node["roles"]]
        if role == "follower":
            return random.choice([node for node in logs if "order" not in node["leads"]])
        leaders = [node for node in logs if any(each.startswith(role) for each in node["leads"])]
        return random.choice(leaders or logs)

    def other_log(self, node: Node) -> Node:
        return random.choice([each for each in self.nodes("log") if each["name"] != node["name"]])

    def first_replica(self) -> list[str]:
        assigned = [worker for worker in workers(self.status()) if worker["assignment"]]
        first = min((worker["assignment"]["replica"] for worker in assigned), default=0)
        return [worker["node"] for worker in assigned if worker["assignment"]["replica"] == first]

    def snapshot_keepers(self) -> list[int]:
        """Enough of their processes that no snapshot can count without them."""
        return random.sample(programs(self.pids("log"), "node.store"), 2)

    def watch(self, usual_s: float, exactly_s: float | None = None) -> None:
        """Let a fault last. Note what `status` makes of it, unless that might prolong it."""
        self.note("in force")
        until = time.monotonic() + (usual_s if exactly_s is None else exactly_s)
        if exactly_s is None:
            time.sleep(max(0, usual_s - 2))
            status = self.status()
            phases = Counter(w["phases"]["current"] for w in workers(status) if w["assignment"])
            self.note("seen", f"{status['amiss']}; {dict(phases)}")
        time.sleep(max(0, until - time.monotonic()))
        self.note("in force no more")

    def kill(self, *nodes: Node) -> None:
        """The watchdog starts them again, if there is one."""
        send_signal([pid for node in nodes for pid in node["pids"]], signal.SIGKILL)

    def kill_all(self) -> None:
        pids = self.pids()
        send_signal(pids, signal.SIGSTOP)
        send_signal(pids, signal.SIGKILL)
        time.sleep(1)

    @contextlib.contextmanager
    def stopped(self, *nodes: Node) -> Iterator[None]:
        """They have no process in the block, and are started after it."""
        with paused(watchdog := self.pids("watchdog")):
            self.kill(*nodes)
            time.sleep(0.5)
            yield
        for node in [] if watchdog else nodes:
            self.start_node(node)

    @contextlib.contextmanager
    def down(self, node: Node) -> Iterator[None]:
        """As `stopped`, while the watchdog works. It leaves a paused supervisor alone."""
        send_signal(node["pids"][:1], signal.SIGSTOP)
        send_signal(node["pids"][1:], signal.SIGKILL)
        try:
            yield
        finally:
            send_signal(node["pids"][:1], signal.SIGKILL)

    def start_node(self, node: Node) -> None:
        local.start_node(self.dir, node["name"])

    def up_again(self) -> None:
        """What the operator must do after everything was killed."""
        self.note("mended")
        self.command("up")

    def keep_logs(self) -> None:
        """A resize deletes the logs of the workers that it retires."""
        for path in self.dir.glob("cluster.run/*/output.log"):
            (kept := self.folder / "logs" / path.parent.name).mkdir(parents=True, exist_ok=True)
            with contextlib.suppress(FileNotFoundError):
                shutil.copy(path, kept)

    def new_model(self, widths: tuple[int, ...]) -> Path:
        model = self.folder / f"model-{time.monotonic_ns()}.safetensors"
        save_model(widths, model, self.scenario.keep)
        return model

    def add_candidate(self) -> None:
        """It is wider than the first model."""
        self.candidate = self.new_model((self.scenario.widths[0], 32, 24))
        self.note("adding a candidate")
        self.command("rollout", "--model", self.candidate, "--as", "candidate", "--timeout", 200)
        self.note("added a candidate", self.candidate.name)

    def first_up(self, *options: object) -> None:
        self.command("up", *options)

    def _start(self) -> None:
        scenario, graph, model = (
            self.scenario,
            self.folder / "graph",
            self.folder / "first.safetensors",
        )
        if scenario.has("fill_disk"):
            disks.mount_small_disk(self.dir, 2 << 30)
        options: list[object] = ["--snapshot-interval", random.choice([3, 10, 30])]
        options += ["--graph", graph, "--model", model, *scenario.up.split(), *self._placements()]
        if scenario.up:
            self.first_up(*options)
        else:  # a bare `up` takes no graph, and chooses its own model
            self.command("up")
            self.command("ingest", graph / "vertices/0.parquet", graph / "edges/0.parquet")
            self.command("backup", self.folder / "first")
            shutil.copy(self.folder / "first/model.safetensors", model)
            time.sleep(3)
        if scenario.has(*ON_IMAGES, "keep_full"):
            self._give_disks()
        if scenario.has("candidate"):
            self.add_candidate()
        (self.folder / "gateway").write_text(self.status()["gateway_url"])

    def _placements(self) -> Iterator[str]:
        """With one host for clients, the commands and the gateway share it, and its faults."""
        nodes, prefixes = self.scenario.nodes, dict[str, list[str]]()
        if self.client_hosts:
            is_shared = len(self.client_hosts) == 1
            self.network = Network(self.client_hosts + nodes, mtu=9000 if is_shared else 1500)
            self.clients.prefixes = [self.network.placement(h).prefix for h in self.client_hosts]
            self.prefix = self.clients.prefixes[0] if is_shared else ()
            yield "--plaintext"  # unless the scenario says --tls
            for node in nodes:
                place = self.network.placement(node)
                own_clock = "unshare", "--time", "--monotonic", str(random.randrange(10**6))
                prefixes[node] = [*place.prefix, *own_clock]
                yield f"--host={node}={place.host}"
        if self.scenario.has("move_clock", "wrong_clock"):
            for node, prefix in clocks.prefixes(self.folder, nodes).items():
                prefixes[node] = [*prefixes.get(node, []), *prefix]
        yield from (f"--prefix={node}={' '.join(words)}" for node, words in prefixes.items())

    def _give_disks(self) -> None:
        """Log nodes get ext4 on images in memory. Or else every node gets a small `tmpfs`."""
        self.command("down")
        if self.scenario.has(*ON_IMAGES):
            disks.mount_small_disk(self.folder / "images", 2 << 30)
            self.images = sorted(self.dir.glob("nodes/log-*"))
            for disk in self.images:
                disks.move_to_image(disk, self.folder / "images" / disk.name)
        else:
            for disk in self.dir.glob("nodes/*"):
                disk.rename(moved := self.folder / "moved")
                disks.mount_small_disk(disk)
                disks.copy(moved, disk)
                shutil.rmtree(moved)
        self.command("up")


def is_healthy(status: Status) -> bool:
    return not status["amiss"] and not status["exit"] and status["log_has_copies"]


def workers(status: Status) -> list[dict[str, Any]]:
    return [node["worker"] for node in status["nodes"] if node["worker"]]


def note_self_checks(stage: Stage, status: Status) -> None:
    for worker in workers(status):
        counts = worker | worker["counters"]
        for name in filter(counts.__getitem__, _SELF_CHECKS):
            stage.note("problem", f"{worker['node']} has {counts[name]} {name}")
    stage.note("split", str(max((w["counters"]["split"] for w in workers(status)), default=0)))
    stage.note("amiss", status["amiss"] or "")


def programs(pids: list[int], name: str) -> list[int]:
    """Those with this name in their command lines."""

    def is_named(pid: int) -> bool:
        try:
            return name.encode() in Path(f"/proc/{pid}/cmdline").read_bytes()
        except (FileNotFoundError, ProcessLookupError):
            return False

    return list(filter(is_named, pids))


def send_signal(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


@contextlib.contextmanager
def paused(pids: list[int]) -> Iterator[None]:
    send_signal(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(pids, signal.SIGCONT)


def _run_forked(
    words: list[str], environment: dict[str, str], prefix: tuple[str, ...], output: str
) -> None:
    if prefix:  # `nsenter --net=PATH`
        namespace = os.open(prefix[1].removeprefix("--net="), os.O_RDONLY)
        if ctypes.CDLL(None).setns(namespace, 0):
            sys.exit(2)
    os.environ.update(environment)
    os.dup2(os.open(output, os.O_WRONLY), 1)
    sys.argv = ["graphtide", *words]
    runpy.run_module("graphtide", run_name="__main__")
