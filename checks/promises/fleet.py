"""A cluster as docs/deployment.md starts one: `graphtide node` on each machine, with TLS."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from checks.promises.configurations import Configuration
from checks.promises.machines import Machines
from checks.promises.record import Note, Recorder

GRAPHTIDE = sys.executable, "-m", "graphtide"
PATIENCE_S = 120
LOGS = ["log-0", "log-1", "log-2"]
_AUTHORITY = (  # as docs/operations.md gets it
    "import os; from graphtide.system.tls import certificate;"
    "print(certificate(os.environ['GRAPHTIDE_TOKEN']).decode())"
)
_SELF_CHECKS = "failed_checks", "checksum_mismatches", "audit_findings", "disagreements"


class GaveUp(Exception):
    """The run cannot go on."""


class Fleet:
    def __init__(self, folder: Path, configuration: Configuration) -> None:
        self.folder, self.configuration = folder, configuration
        self.record = Recorder(folder, "operator")
        count = configuration.replicas * configuration.workers + configuration.spares
        self.workers = [f"worker-{number}" for number in range(count)]
        self.relays = [f"relay-{number}" for number in range(configuration.relays)]
        self.nodes = [*LOGS, *self.workers, *self.relays, "gateway-0"]
        self.machines = Machines([*self.nodes, "clients-0", "clients-1"])
        self.running: dict[str, subprocess.Popen] = {}
        self.last_status: dict = {}
        addresses = self.machines.addresses
        os.environ["GRAPHTIDE_TOKEN"] = self.command("token", "--tls").strip()
        os.environ["GRAPHTIDE_LOG"] = ",".join(addresses[name] for name in LOGS)
        self.access = {
            "log": ",".join(f"nats://{addresses[name]}:7400" for name in LOGS),
            "gateway": f"{addresses['gateway-0']}:7480",
            "authority": subprocess.check_output([sys.executable, "-c", _AUTHORITY], text=True),
            "admin": os.environ["GRAPHTIDE_TOKEN"],
        } | {role: self.command("token", "--role", role).strip() for role in ("read", "write")}
        (folder / "access").write_text(json.dumps(self.access))

    def note(self, kind: str, text: str = "") -> None:
        print(time.strftime("%T"), f"({time.monotonic():.0f})", kind, text, flush=True)
        self.record(Note(kind, text, time.monotonic()))

    def disk(self, node: str) -> Path:
        return self.folder / "disks" / node

    def start(self, node: str) -> None:
        role = node.partition("-")[0]
        options = ["--role", role, "--host", self.machines.addresses[node], "--name", node]
        options += ["--dir", str(self.disk(node)), "--snapshot-interval", "20"]
        options += ["--cores", str(self.configuration.cores if role == "worker" else 1)]
        command = [*GRAPHTIDE, "node", *options]
        self.running[node] = self.machines.start(node, command, self.folder / f"{node}.log")

    def kill(self, *nodes: str) -> None:
        processes = [self.running.pop(node) for node in nodes]
        for number in signal.SIGSTOP, signal.SIGKILL:  # so that none sees another die
            for node in nodes:
                self.machines.signal(node, number)
        while sum(self.machines.signal(node, signal.SIGKILL) for node in nodes):
            time.sleep(0.05)
        for process in processes:
            process.wait()

    def command(self, *words: object, exits: tuple[int, ...] = (0,)) -> str:
        """From the router, which is never cut off."""
        command = [*GRAPHTIDE, *map(str, words)]
        try:
            done = subprocess.run(command, capture_output=True, text=True, check=False, timeout=300)
        except subprocess.TimeoutExpired as error:
            raise GaveUp(f"{words[0]} took over 300 s") from error
        if done.returncode not in exits:
            raise GaveUp(f"{words[0]} failed: {done.stdout}{done.stderr}")
        return done.stdout

    def status(self) -> dict:
        status = json.loads(self.command("status", "--json", exits=(0, 1)))
        self.last_status = status
        for worker in filter(None, (node["worker"] for node in status["nodes"])):
            counts = worker | worker["counters"]
            for name in filter(counts.__getitem__, _SELF_CHECKS):
                self.note("problem", f"{worker['node']} has {counts[name]} {name}")
        return status

    def wait_until_healthy(self, *, only_the_log: bool = False) -> dict:
        deadline, said = time.monotonic() + PATIENCE_S, None
        while True:
            for node, process in list(self.running.items()):
                if process.poll() is not None and self.running.get(node) is process:
                    self.note("problem", f"{node} ended by itself, with {process.returncode}")
                    self.start(node)
            status = self.status()
            is_joining = "of the candidate" in (status["amiss"] or "")  # so faults go on
            if (only_the_log or is_joining or not status["amiss"]) and status["log_has_copies"]:
                return status
            if said != (said := status["amiss"]):
                self.record(Note("amiss", str(said), time.monotonic()))
            if time.monotonic() > deadline:
                (self.folder / "status.json").write_text(json.dumps(status))
                raise GaveUp(f"not healthy after {PATIENCE_S} s: waiting for {status['amiss']}")
            time.sleep(0.7)


def replicas(status: dict) -> dict[int, list[str]]:
    """The nodes of each, a candidate's too."""
    found: dict[int, list[str]] = {}
    for node in status["nodes"]:
        if node["worker"] and node["worker"]["assignment"]:
            found.setdefault(node["worker"]["assignment"]["replica"], []).append(node["name"])
    return found
