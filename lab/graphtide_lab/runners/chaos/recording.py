"""Runs the client processes that write a record, against any cluster that they can reach.

The cluster must be new, with the model and the graph of `prepare`, and nobody else may write to it.
"""

import itertools
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path

from graphtide.model.files import stand_in
from graphtide_lab.checkers.black_box.case import RECOVERY_LIMIT_S
from graphtide_lab.faults.background import in_background
from graphtide_lab.faults.scenarios import Scenario
from graphtide_lab.runners.chaos.stage import Failed, Stage
from graphtide_lab.workloads.checked import social
from graphtide_lab.workloads.checked.timed import TimedWorkload

VISIT_INTERVAL_S = 2.0
ONE_THREAD = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}


def prepare(folder: Path, scenario: Scenario) -> None:
    """Make a run's folder, with the `graph` and `first.safetensors` to start from."""
    scenario.save(folder)
    if scenario.workload == "typed":
        from graphtide_lab.workloads.checked import typed_model

        return typed_model.save(folder)
    workload = Stage(folder, "loader").workload
    workload.save_graph(folder / "graph")
    if scenario.has("storm", "crowd"):
        social.save_followers(scenario.widths[0], folder / "graph")
    if scenario.has("giants"):
        social.save_giant(folder / "graph")
    if isinstance(workload, TimedWorkload):
        workload.date_the_ballast(folder / "graph")
    if scenario.workload == "witnessed":
        (folder / "first.safetensors").write_bytes(stand_in())
    else:
        social.save_model(scenario.widths, folder / "first.safetensors", scenario.keep)
    return None


class Clients:
    """Each is a process of its own. They take the prefixes, which are commands, in turn."""

    def __init__(self, stage: Stage, prefixes: Sequence[tuple[str, ...]] = ((),)) -> None:
        self.prefixes, self._stage = prefixes, stage
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    @contextmanager
    def recording(self) -> Iterator[None]:
        """Keep the load on while the block runs. It must end with every fault undone.

        Then all that the cluster holds is recorded.
        """
        stage, names = self._stage, self._stage.scenario.clients
        stage.note("clock", str(time.time()))
        try:
            self._finish([self.start("first")])
            cast = [name for name in names if name != "visitors"]
            for name in cast:
                self.start(name)
            for name in (name for name in cast if name.startswith("resident")):
                self._await_first_event(name)
            with in_background(self._host_visitors) if "visitors" in names else nullcontext():
                began = time.monotonic()
                time.sleep(stage.scenario.warm_up_s)
                stage.note("calm since", str(began))
                yield
        finally:  # writers must find out their outcomes, or the last rows cannot be judged
            stage.note("stopping")
            (stage.folder / "stop").touch()
            self._finish(list(self.processes.values()))
        self._finish([self.start("last")])
        for words in ["verify"], ["backup", f"{stage.folder}/backup"]:
            try:
                stage.command(*words)
            except Failed as error:
                stage.note("problem", str(error))

    def start(self, name: str) -> subprocess.Popen[bytes]:
        number = name.rpartition("-")[2]
        prefix = self.prefixes[int(number) % len(self.prefixes) if number.isdigit() else 0]
        module, folder = "graphtide_lab.runners.chaos.clients", self._stage.folder
        with (folder / "clients.log").open("ab") as output:
            self.processes[name] = subprocess.Popen(
                [*prefix, sys.executable, "-m", module, str(folder), name],
                env=os.environ | ONE_THREAD,
                stdin=subprocess.PIPE,  # it ends when this process does
                stdout=output,
                stderr=output,
                start_new_session=True,
            )
        return self.processes[name]

    def _finish(self, processes: list[subprocess.Popen[bytes]]) -> None:
        deadline = time.monotonic() + RECOVERY_LIMIT_S
        for name, process in list(self.processes.items()):
            if process in processes:
                with suppress(subprocess.TimeoutExpired):
                    process.wait(max(0, deadline - time.monotonic()))
                process.kill()
                process.communicate()
                del self.processes[name]
                if process.returncode:
                    self._stage.note("problem", f"{name} ended with status {process.returncode}")

    def _await_first_event(self, name: str) -> None:
        while not any(self._stage.folder.glob(f"record/{name}.*")):
            if self.processes[name].poll() is not None:
                raise Failed(f"{name} did not start: see {self._stage.folder / 'clients.log'}")
            time.sleep(0.05)

    def _host_visitors(self, over: threading.Event) -> None:
        for number in itertools.count():
            if over.wait(VISIT_INTERVAL_S):
                return
            self._finish([self.start(f"visitor-{number}")])
