"""One whole run on this machine: start a cluster, put load on it, and carry out the faults.

As a program, it is what runs inside the sandbox, and its argument is the run's folder.
"""

import json
import logging
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from graphtide.cli.interrupts import interrupted_by
from graphtide.protocol.errors import ClusterError
from graphtide_lab.faults import injector, sandbox
from graphtide_lab.faults.cluster import Cluster
from graphtide_lab.faults.places import PLACES
from graphtide_lab.faults.scenarios import Scenario
from graphtide_lab.runners.chaos.recording import prepare


def run(folder: Path, scenario: Scenario) -> None:
    """Record a scenario in a new folder. Where a sandbox is not needed, none is used."""
    for fault in scenario.faults:
        injector.Step.parse(fault)
    if scenario.needs_sandbox and (obstacle := sandbox.obstacle()):
        raise ClusterError(f"this run needs a sandbox, and {obstacle}")
    prepare(folder, scenario)
    prefix = sandbox.COMMAND if scenario.needs_sandbox else ()
    with subprocess.Popen([*prefix, sys.executable, "-m", __name__, str(folder)]) as process:
        try:
            process.wait()
        except KeyboardInterrupt:  # let it stop the cluster
            process.terminate()
            process.wait()
            raise
    if process.returncode:
        raise ClusterError(f"the run in {folder} could not be carried out")


def _run_here(folder: Path) -> None:
    scenario = Scenario.load_from(folder)
    random.seed(scenario.seed)
    if scenario.needs_sandbox:
        sandbox.enter()
    cluster = PLACES[scenario.place](folder)
    with cluster.running():
        try:
            with cluster.clients.recording():
                injector.inflict_all(cluster)
                _note_upkeep(cluster)
                time.sleep(0 if scenario.workload == "witnessed" else 3)
            cluster.wait_until_healthy()
        except ClusterError as error:
            cluster.note("problem", str(error))


def _note_upkeep(cluster: Cluster) -> None:
    """How far snapshots, trimming and relays had come, to show that faults met them."""
    status = cluster.wait_until_healthy()
    relays = [relay["counters"] for node in status["nodes"] for relay in node.get("relays", [])]
    figures = {
        "snapshots up to": min(each["position"] if each else 0 for each in status["snapshots"]),
        "log trimmed up to": status["sequencer"]["trimmed_position"],
        "rows relayed": sum(counters["ids"] for counters in relays if counters),
    }
    cluster.note("upkeep", json.dumps(figures))


if __name__ == "__main__":
    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%X")
    injector.logger.setLevel(logging.INFO)
    with interrupted_by(signal.SIGTERM):
        _run_here(Path(sys.argv[1]))
