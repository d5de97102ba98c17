"""Record one scenario: python -m checks.independent.run SCENARIO FOLDER"""

import multiprocessing
import random
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np

from checks.independent import clients, network
from checks.independent.faults import Cluster, Failed
from checks.independent.workload import VERTICES, Workload, save_graph, save_model


class Scenario(NamedTuple):
    up: str
    faults: list[str]  # inflicted in a random order, with the resize and the rollout among them
    resize: str = ""
    widths: tuple[int, ...] = (16, 16, 16)
    rollout: tuple[int, ...] = ()

    def has(self, *words: str) -> bool:
        return any(word in fault for fault in self.faults for word in words)

    def nodes(self) -> list[str]:
        def count(option: str, default: int) -> int:
            words = self.up.split()
            return int(words[words.index(option) + 1]) if option in words else default

        counts = {
            "log": 3,
            "worker": count("--workers", 1) * count("--replicas", 1),
            "spare": count("--spares", 0),
            "relay": count("--relays", 0),
        }
        return [f"{kind}-{number}" for kind, many in counts.items() for number in range(many)]


WORKERS = ["kill worker", "pause worker", "wipe worker", "kill_twice worker", "kill_all_workers"]
LOG = [
    "kill sequencer",
    "pause order",
    "pause_whole_log",
    "wipe order",
    "rewind sequencer",
    "pause_sequencer sequencer",
]
MORE = ["kill_sequencers", "rewind worker", "kill_program log", "kill_program worker"]
USUAL = [*WORKERS, *LOG, "kill_everything", "kill_writer"]
IN_WINDOWS = [
    f"storm+{fault}"
    for fault in (
        "kill worker",
        "pause worker",
        "pause_then_kill worker",
        "kill_twice worker",
        "hiccups",
        "volley",
    )
]
IN_CROWDS = [
    f"crowd+{fault}" for fault in ("kill worker", "pause worker", "hiccups", "pause_whole_log")
]
RELAYS = ["crowd+kill relay", "crowd+pause relay", "storm+crowd+hiccups"]
DIRECTIONS = ("sent", "received", "both")
HARMS = [f"{harm} {direction}" for harm in network.HARMS for direction in DIRECTIONS]
ON_NETWORK = ("harm", "maroon", "depose", "garble")

SCENARIOS = {
    "quick": Scenario(
        "--workers 3 --cores 4 --spares 1 --relays 2 --tls",
        [
            "storm+pause_then_kill worker",
            "storm+harm worker loss both",
            "storm+crowd+hiccups",
            "swarm+harm order delay both",
            "swarm+kill sequencer",
            "maroon order",
        ],
    ),
    "one-worker": Scenario(
        "--workers 1 --cores 4 --spares 1",
        [*USUAL, *MORE, "down_and_up", "down_in_resize", "flood"],
        resize="--workers 2 --cores 3",
    ),
    "three-workers": Scenario(
        "--workers 3 --cores 2 --spares 1",
        [*USUAL, "stutter worker", "kill_sequencers"],
        resize="--workers 2 --cores 3",
        rollout=(16, 24, 24, 8),
    ),
    "two-replicas": Scenario(
        "--workers 2 --cores 2 --replicas 2 --spares 1",
        [*USUAL, *MORE, "stutter worker", "pause worker"],
        rollout=(16, 32, 16),
    ),
    "tls": Scenario(
        "--workers 1 --cores 3 --replicas 2 --spares 1 --relays 1 --tls",
        [*USUAL, "kill relay", "pause relay", "rewind log"],
        resize="--workers 3 --cores 2 --replicas 1",
    ),
    "wide": Scenario(
        "--workers 3 --cores 2 --spares 1",
        [*USUAL, "pause worker"],
        resize="--workers 1 --cores 4",
        widths=(64, 64, 64),
    ),
    "grid": Scenario(
        "--workers 18 --cores 2 --spares 1",
        [*WORKERS, "rewind worker", "kill sequencer", "kill_everything"],
    ),
    "no-room": Scenario(
        "--workers 2 --cores 2 --memory-limit 600MiB",
        ["flood", "flood", "fill_disk", "fill_disk", "kill_writer", "kill_everything", *WORKERS],
    ),
    "storm-grid": Scenario(
        "--workers 17 --cores 4 --spares 1",
        [
            *IN_WINDOWS,
            *IN_WINDOWS[:3],
            "storm+kill_all_workers",
            "crowd+storm+hiccups",
            "storm+harm worker loss both",
        ],
    ),
    "storm-wide": Scenario(
        "--workers 3 --cores 4 --spares 1",
        [
            *IN_WINDOWS,
            *IN_WINDOWS,
            "storm+kill_all_workers",
            "storm+swarm+kill sequencer",
            "swarm+pause_whole_log",
        ],
        resize="--workers 2 --cores 5",
        widths=(64, 64, 64),
    ),
    "storm-tls": Scenario(
        "--workers 17 --cores 1 --spares 1 --relays 4 --tls",
        [*IN_WINDOWS, *RELAYS, "crowd+kill worker", "storm+harm worker loss both"],
        widths=(16, 48, 24, 8),
    ),
    "crowd": Scenario(
        "--workers 2 --cores 1",
        [*IN_CROWDS, *IN_CROWDS, "storm+crowd+hiccups", "crash_loop worker"],
    ),
    "crowd-tls": Scenario(
        "--workers 1 --cores 2 --replicas 2 --tls", [*IN_CROWDS, *IN_CROWDS, "storm+crowd+hiccups"]
    ),
    "crowd-relays": Scenario(
        "--workers 2 --cores 1 --replicas 2 --relays 2",
        [*IN_CROWDS, *RELAYS, *RELAYS, "fork_early"],
    ),
    "log-links": Scenario(
        "--workers 2 --cores 2 --replicas 2",
        [
            *(f"swarm+harm {random.choice(['order', 'sequencer'])} {harm}" for harm in HARMS),
            "harm order cut both log",
            "harm sequencer cut sent half",
            "harm registry cut both",
            "maroon order",
            "maroon sequencer",
        ],
    ),
    "worker-links": Scenario(
        "--workers 2 --cores 4 --spares 1 --relays 1 --tls",
        [
            *(f"harm worker {harm}" for harm in HARMS),
            "harm worker cut both log",
            "harm worker delay received relay",
            "harm relay cut sent",
            "harm relay delay both",
            "depose worker",
            "storm+depose worker",
            "maroon order",
        ],
    ),
    "grid-links": Scenario(
        "--workers 17 --cores 1 --spares 1",
        [
            *(f"storm+harm worker {harm}" for harm in HARMS[::2]),
            "storm+harm worker cut sent worker",
            "storm+harm worker cut both half",
            "storm+depose worker",
            "harm order delay both",
            "maroon sequencer",
        ],
    ),
}

ROLES = {
    "orders": clients.named_writer,
    "follows": clients.named_writer,
    "views": clients.automatic_writer,
    "events": clients.event_writer,
    "ballast": clients.ballast_writer,
    "dumps": clients.dumper,
    "forking": clients.forking_client,
    "tokens": clients.token_reader,
    "tireless": clients.tireless_reader,
    "ranker": clients.concurrent_reader,
    "search": clients.concurrent_reader,
}
EXTRA_ROLES = {
    "storm": {"storm": clients.storm_writer},
    "swarm": {"swarm": clients.swarming_writer},
    "throng": {"throng": clients.thronging_writer},
    "crowd": {f"crowd-{number}": clients.crowding_reader for number in range(3)},
}


class Run(Cluster):
    """A cluster with its clients, and the faults that involve them."""

    def __init__(self, folder: Path, scenario: Scenario) -> None:
        super().__init__(folder, "faults")
        self._scenario = scenario
        self._processes: dict[str, multiprocessing.Process] = {}

    def record(self) -> None:
        try:
            self._start_cluster()
            for name, role in ROLES.items():
                self._start(name, role)
            for load in filter(self._scenario.has, EXTRA_ROLES):
                for name, role in EXTRA_ROLES[load].items():
                    self._start(name, role)
            time.sleep(8)
            for fault in random.sample(self._scenario.faults, len(self._scenario.faults)):
                self.inflict(fault)
                time.sleep(random.uniform(1, 3))
            self._finish()
        except Failed as error:
            self.recorder.note("problem", str(error))
        finally:
            self._stop_clients()
            for process in self._processes.values():
                process.kill()
            (self.folder / "status.json").write_text(self._run("status", "--json").stdout)
            self.keep_logs()
            self.command("down")

    def kill_writer(self) -> None:
        for name in ("orders", "follows"):
            self._processes[name].kill()
            self._processes[name].join()
            self._start(name, ROLES[name])

    def flood(self) -> None:
        """Large batches, while a worker is paused."""
        for number in range(2):
            self._start(f"flood-{len(self._processes)}-{number}", clients.flooding_writer)
        self.inflict("pause worker")

    def fork_early(self) -> None:
        words = [sys.executable, "-m", "checks.independent.early_fork", self.folder / "cluster"]
        done = subprocess.run(words, capture_output=True, text=True)
        if done.returncode:
            self.recorder.note("problem", done.stdout + done.stderr)

    def resize(self) -> None:
        self.change("resize", *self._scenario.resize.split())

    def rollout(self) -> None:
        model = self.folder / "second.safetensors"
        save_model(self._scenario.rollout, model)
        self.change("rollout", "--model", model)
        self.recorder.note("rolled out", model.name)

    def _start_cluster(self) -> None:
        (self.folder / "record").mkdir(parents=True)
        graph, model = self.folder / "graph", self.folder / "first.safetensors"
        initial = Workload(self._scenario.widths[0]).initial()
        save_graph(initial, graph, has_ballast=self._scenario.has("storm", "crowd"))
        save_model(self._scenario.widths, model)
        options = ["--graph", graph, "--model", model, *self._scenario.up.split()]
        if self._scenario.has(*ON_NETWORK):
            self.network = network.Network(self._scenario.nodes())
            options += self.network.options()
        self._first_up("--snapshot-interval", random.choice([3, 10, 30]), *options)

    def _first_up(self, *options: object) -> None:
        self.command("up", *options)

    def _start(self, name: str, role: Callable[[Path, str], None]) -> None:
        spawn = multiprocessing.get_context("spawn")
        self._processes[name] = spawn.Process(
            target=clients.guarded, args=(role, self.folder, name)
        )
        self._processes[name].start()

    def _stop_clients(self) -> None:
        """Let writers find out their outcomes, without which the last rows cannot be judged."""
        if not (self.folder / "stop").exists():
            self.recorder.note("stopping", "")
        (self.folder / "stop").touch()
        deadline = time.monotonic() + 60
        for process in self._processes.values():
            process.join(max(0, deadline - time.monotonic()))

    def _finish(self) -> None:
        """Stop the clients, and record all that the cluster holds."""
        self.wait_until_healthy()
        time.sleep(3)
        self._stop_clients()
        for name, process in self._processes.items():
            if process.exitcode != 0:
                self.recorder.note("problem", f"{name} has exit code {process.exitcode}")
        last = clients.Caller(self.folder, "last")
        position = last.write(0, last.workload.with_receipt([]), named=False)
        if position is None or not last.read(np.arange(VERTICES), position, timeout=60):
            self.recorder.note("problem", "the last write or the last read failed")
        last.client.close()
        self.command("verify")
        self.command("backup", self.folder / "backup")


if __name__ == "__main__":
    chosen = SCENARIOS[sys.argv[1]]
    if chosen.has(*ON_NETWORK):
        network.isolate()
    chosen.faults.extend(verb for verb in ("resize", "rollout") if getattr(chosen, verb))
    Run(Path(sys.argv[2]).resolve(), chosen).record()
