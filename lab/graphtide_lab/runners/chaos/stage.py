"""A run's folder, as one of its processes uses it: the scenario, the record and the cluster."""

import json
import os
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

from graphtide.protocol.errors import ClusterError
from graphtide_lab.checkers.black_box.record import Recorder
from graphtide_lab.faults.scenarios import Scenario
from graphtide_lab.workloads.checked import WORKLOADS
from graphtide_lab.workloads.checked.timed import TimedWorkload
from graphtide_lab.workloads.checked.witnessed import WitnessedWorkload

# An admin goes to the log's servers, and all others to its proxies.
ADMINS = ("follows", "search", "resident", "visitor", "stamps", "inspector")
READERS = ("tokens", "tireless", "ranker", "watcher", "crowd", "scorer")


class Failed(ClusterError):
    """A command failed, or the cluster did not recover."""


class Stage:
    def __init__(self, folder: Path, name: str) -> None:
        self.folder, self.name, self.dir = folder, name, folder / "cluster"
        self.scenario, self.recorder = Scenario.load_from(folder), Recorder(folder, name)
        self.note = self.recorder.note
        self.prefix: tuple[str, ...] = ()  # that commands run under
        self.workload = WORKLOADS[self.scenario.workload](self.scenario.widths[0])
        if isinstance(self.workload, WitnessedWorkload):
            self.workload.ballast_updates = self.scenario.load.ballast_updates
        if isinstance(self.workload, TimedWorkload):
            self.workload.span_ms = 1000 * self.scenario.keep.get("within_s", 20)
            self.workload.is_manual = self.scenario.has_manual_clock

    def says(self, word: str) -> bool:
        """The run tells its clients things by making files, such as `stop`."""
        return (self.folder / word).exists()

    @property
    def address(self) -> Path | Sequence[str]:
        return self.scenario.urls or self.dir

    @property
    def urls(self) -> list[str]:
        return self.scenario.urls or json.loads((self.dir / "client.json").read_text())["urls"]

    @property
    def token(self) -> str:
        """The weakest that this client needs, if the cluster is the run's own."""
        if self.scenario.urls:
            return os.environ["GRAPHTIDE_TOKEN"]
        name = self.name
        role = (
            "admin" if name.startswith(ADMINS) else "read" if name.startswith(READERS) else "write"
        )
        return (self.dir / "tokens" / role).read_text().strip()

    @property
    def environment(self) -> dict[str, str]:
        """For a command that has no more than this client's token."""
        return os.environ | {"GRAPHTIDE_LOG": ",".join(self.urls), "GRAPHTIDE_TOKEN": self.token}

    def target(self) -> list[str]:
        """How a command finds the cluster, as its admin."""
        return ["--log", ",".join(self.urls)] if self.scenario.urls else ["--dir", str(self.dir)]

    def run(self, verb: str, *options: object) -> subprocess.CompletedProcess[str]:
        words = [*self.prefix, sys.executable, "-m", "graphtide", verb, *self.target(), *options]
        line = list(map(str, words))
        return subprocess.run(line, capture_output=True, text=True, timeout=400, check=False)

    def command(self, verb: str, *options: object) -> str:
        done = self.run(verb, *options)
        if done.returncode:
            raise Failed(f"{verb} exited with {done.returncode}: {done.stdout}{done.stderr}")
        return done.stdout
