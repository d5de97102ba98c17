"""Faults, inflicted with signals, files and the public commands.

The guarantees assume that one log node fails at a time, so each fault waits for `status` to be
healthy. Signals go only to the processes that `status` lists for this cluster.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.independent.network import CLIENTS, HARMS, Network, between
from checks.independent.record import Recorder

RECOVERY_LIMIT_S = 120
_SELF_CHECKS = ("failed_checks", "checksum_mismatches", "audit_findings", "disagreements")


class Failed(Exception):
    """A command failed, or the cluster did not recover."""


class Cluster:
    network: Network  # only in scenarios that harm links

    def __init__(self, folder: Path, name: str) -> None:
        self.folder, self.recorder = folder, Recorder(folder, name)

    def command(self, verb: str, *options: object) -> str:
        done = self._run(verb, *options)
        if done.returncode:
            raise Failed(f"{verb} exited with {done.returncode}: {done.stdout}{done.stderr}")
        return done.stdout

    def status(self) -> dict:
        """It must exit with 1 in a crash loop, and otherwise with 0. No self-check may fail."""
        done = self._run("status", "--json")
        if done.returncode not in (0, 1) or not done.stdout.startswith("{"):
            raise Failed(f"status exited with {done.returncode}: {done.stdout}{done.stderr}")
        status = json.loads(done.stdout)
        status["exit"] = done.returncode
        if done.returncode != bool((status["sequencer"] or {}).get("crash_looping")):
            self.recorder.note("problem", f"status exited with {done.returncode}: {done.stdout}")
        for worker in _workers(status):
            counts = worker | worker["counters"]
            for name in filter(counts.__getitem__, _SELF_CHECKS):
                self.recorder.note("problem", f"{worker['node']} has {counts[name]} {name}")
        split = max((worker["counters"]["split"] for worker in _workers(status)), default=0)
        self.recorder.note("split", str(split))
        self.recorder.note("amiss", status["amiss"] or "")
        return status

    def wait_until_healthy(self) -> dict:
        deadline = time.monotonic() + RECOVERY_LIMIT_S
        while (status := self.status())["amiss"] or status["exit"] or not status["log_has_copies"]:
            if time.monotonic() > deadline:
                raise Failed(f"not healthy after {RECOVERY_LIMIT_S} s: {status['amiss']}")
            time.sleep(0.3)
        return status

    def inflict(self, fault: str) -> None:
        """`fault` is a method's name, and then the kind of node and the other words that it takes.

        Before it may stand "storm+", "crowd+" or "swarm+", for the extra load that it falls into.
        """
        status = self.wait_until_healthy()
        self.keep_logs()
        *loads, words = fault.split("+")
        action, *arguments = words.split()
        is_of_links = action.endswith("_links")  # such a fault takes only words
        nodes = [] if is_of_links else [_choose(status, kind) for kind in arguments[:1]]
        with self._loaded(loads):
            self.recorder.note("fault", " ".join([fault, *(node["name"] for node in nodes)]))
            getattr(self, action)(*nodes, *arguments[len(nodes) :])
            self.recorder.note("fault over", fault)

    def keep_logs(self) -> None:
        """A resize deletes the logs of the workers that it retires."""
        for path in self.folder.glob("cluster/cluster.run/*/output.log"):
            kept = self.folder / "logs" / path.parent.name
            kept.mkdir(parents=True, exist_ok=True)
            shutil.copy(path, kept)

    def kill(self, node: dict) -> None:
        _signal(node["pids"], signal.SIGKILL)

    def pause_then_kill(self, node: dict) -> None:
        with _paused(node["pids"]):
            self._watch(1)
            self.kill(node)

    def crash_loop(self, node: dict) -> None:
        """Kill a worker as soon as it starts, until `status` exits with 1."""
        for _ in range(20):
            status = self.status()
            if status["exit"]:
                return
            pids = next(n["pids"] for n in status["nodes"] if n["name"] == node["name"])
            if any(worker["pid"] in pids for worker in _workers(status)):
                _signal(pids[1:], signal.SIGKILL)
            time.sleep(0.5)
        self.recorder.note("seen", "no crash loop")

    def volley(self) -> None:
        """Six kills of workers, each as it wakes from a short pause, with work waiting."""
        for _ in range(6):
            node = _choose(self.status(), "worker")
            with _paused(node["pids"]):
                time.sleep(random.uniform(0, 0.3))
            time.sleep(random.uniform(0, 0.05))
            _signal(node["pids"][1:], signal.SIGKILL)
            time.sleep(random.uniform(2, 6))

    def hiccups(self) -> None:
        """Many short pauses of one worker after another, which end no epoch."""
        nodes = [node for node in self.status()["nodes"] if "worker" in node["roles"]]
        for _ in range(40):
            with _paused(random.choice(nodes)["pids"]):
                time.sleep(random.uniform(0.02, 0.3))
            time.sleep(random.uniform(0, 0.05))

    def harm(self, node: dict, harm: str, direction: str, ends: str = "") -> None:
        """Harm a node's links to all hosts, to those whose names begin with `ends`, or to half."""
        others = [host for host in self.network.hosts if host != node["name"]]
        if ends == "half":
            others = [CLIENTS, *random.sample(others[1:], len(others) // 2)]
        else:
            others = [host for host in others if host.startswith(ends)]
        with self.network.harmed(between([node["name"]], others, direction), HARMS[harm]):
            self._watch(random.choice([4, 6, 9]))

    def maroon(self, node: dict) -> None:
        """Leave the clients with one log node and the first replica, and cut off all else."""
        assigned = [worker for worker in _workers(self.status()) if worker["assignment"]]
        first = min(worker["assignment"]["replica"] for worker in assigned)
        replica = [w["node"] for w in assigned if w["assignment"]["replica"] == first]
        links = between([CLIENTS, node["name"], *replica], self.network.hosts, "both")
        with self.network.harmed(links, HARMS["cut"]):
            self._watch(7)

    def depose(self, node: dict) -> None:
        """Only the clients reach this worker, until a spare has long had its assignment."""
        with self.network.harmed(
            between([node["name"]], self.network.hosts[1:], "both"), HARMS["cut"]
        ):
            self._watch(14)

    def kill_twice(self, node: dict) -> None:
        """The second kill falls on some worker, while the first one is recovering."""
        self.kill(node)
        time.sleep(random.uniform(2, 5))
        self.kill(_choose(self.status(), "worker"))

    def kill_all_workers(self) -> None:
        _signal(self._pids("worker"), signal.SIGKILL)

    def kill_program(self, node: dict) -> None:
        """Kill one of a node's programs, and leave its supervisor."""
        _signal([random.choice(node["pids"][1:])], signal.SIGKILL)

    def kill_sequencers(self) -> None:
        """Three times in a row, so that a new sequencer may follow one of the same name."""
        for _ in range(3):
            _signal(self._sequencers(), signal.SIGKILL)
            time.sleep(random.uniform(1, 2.5))

    def pause(self, node: dict) -> None:
        with _paused(node["pids"]):
            self._watch(random.choice([2.5, 3.5, 7]))

    def pause_whole_log(self) -> None:
        with _paused(self._pids("log")):
            time.sleep(4)

    def pause_sequencer(self, node: dict) -> None:
        """The sequencer alone, which wakes up deposed."""
        with _paused(list(set(node["pids"]) & set(self._sequencers()))):
            time.sleep(4)

    def stutter(self, node: dict) -> None:
        """Let a node run for a twentieth of the time, so that it is replaced as a straggler."""
        for _ in range(35):
            with _paused(node["pids"]):
                time.sleep(0.38)
            time.sleep(0.02)

    def wipe(self, node: dict) -> None:
        with self._stopped(node):
            shutil.rmtree(node["dir"])

    def rewind(self, node: dict) -> None:
        """The node returns with the disk that it had some seconds ago."""
        old = self.folder / "old-disk"
        with _paused(node["pids"]):
            subprocess.run(["cp", "-a", node["dir"], old], check=True)
        time.sleep(5)
        nodes = {node["name"]: node for node in self.wait_until_healthy()["nodes"]}
        with self._stopped(nodes[node["name"]]):
            shutil.rmtree(node["dir"])
            shutil.move(old, node["dir"])

    def kill_everything(self) -> None:
        pids = [pid for node in self.status()["nodes"] for pid in node["pids"]]
        _signal(pids, signal.SIGSTOP)
        _signal(pids, signal.SIGKILL)
        time.sleep(1)
        self.command("up")

    def down_and_up(self) -> None:
        self.command("down")
        self.command("up")

    def down_in_resize(self) -> None:
        with ThreadPoolExecutor() as pool:
            pool.submit(self.command, "resize", "--workers", 2, "--timeout", 60)  # this may fail
            time.sleep(random.uniform(2, 8))
            self.command("down")
        self.command("up")

    def fill_disk(self) -> None:
        """Leave 40 MiB, on a small file system that has only this cluster on it."""
        ballast = self.folder / "cluster" / "ballast"
        if not ballast.parent.is_mount():
            raise Failed("the cluster needs a file system of its own")
        with ballast.open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(ballast).free - (40 << 20))
        time.sleep(8)
        ballast.unlink()

    def change(self, verb: str, *options: object) -> None:
        """Resize or roll out, and kill a worker meanwhile."""
        with ThreadPoolExecutor() as pool:
            finished = pool.submit(self.command, verb, "--timeout", 200, *options)
            time.sleep(random.uniform(2, 6))
            self.recorder.note("fault", f"kill worker in {verb}")
            self.kill(_choose(self.status(), "worker"))
            finished.result()

    def _run(self, verb: str, *options: object) -> subprocess.CompletedProcess:
        words = [sys.executable, "-m", "graphtide", verb, "--dir", self.folder / "cluster"]
        words = [str(word) for word in (*words, *options)]
        return subprocess.run(words, capture_output=True, text=True, timeout=400)

    def _watch(self, seconds: float) -> None:
        """Let a fault last. Note what `status` makes of it, and where it caught the workers."""
        until = time.monotonic() + seconds
        time.sleep(max(0, seconds - 2))
        status = self.status()
        phases = Counter(w["phases"]["current"] for w in _workers(status) if w["assignment"])
        self.recorder.note("seen", f"{status['amiss']}; {dict(phases)}")
        time.sleep(max(0, until - time.monotonic()))

    @contextlib.contextmanager
    def _loaded(self, loads: list[str]) -> Iterator[None]:
        """The clients that make these loads work while a file of that name exists."""
        for load in loads:
            (self.folder / load).touch()
        time.sleep(random.uniform(3, 4) if loads else 0)
        yield
        time.sleep(3 if loads else 0)
        for load in loads:
            (self.folder / load).unlink()

    @contextlib.contextmanager
    def _stopped(self, node: dict) -> Iterator[None]:
        with _paused(_choose(self.status(), "watchdog")["pids"]):
            self.kill(node)
            time.sleep(0.5)
            yield

    def _sequencers(self) -> list[int]:
        return [pid for pid in self._pids("log") if b"sequencer" in _command_line(pid)]

    def _pids(self, role: str) -> list[int]:
        nodes = self.status()["nodes"]
        return [pid for node in nodes if role in node["roles"] for pid in node["pids"]]


def _choose(status: dict, kind: str) -> dict:
    """A node with this role, or that leads this stream or holds the active sequencer."""
    holds = "leads" if kind in ("order", "registry", "sequencer") else "roles"
    running = [node for node in status["nodes"] if node["pids"]]
    return random.choice([node for node in running if kind in node[holds]])


def _workers(status: dict) -> list[dict]:
    return [node["worker"] for node in status["nodes"] if node["worker"]]


def _command_line(pid: int) -> bytes:
    try:
        return Path(f"/proc/{pid}/cmdline").read_bytes()
    except (FileNotFoundError, ProcessLookupError):
        return b""


def _signal(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


@contextlib.contextmanager
def _paused(pids: list[int]) -> Iterator[None]:
    _signal(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        _signal(pids, signal.SIGCONT)
