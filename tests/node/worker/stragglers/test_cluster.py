"""Stragglers among real processes, each in a network namespace of its own."""

import subprocess
import sys
from pathlib import Path

import pytest

from graphtide_lab.faults import sandbox

pytestmark = pytest.mark.alone


def run(folder: Path, workers: int, replicas: int, *faults: str) -> None:
    if obstacle := sandbox.obstacle():
        pytest.skip(obstacle)
    module = "tests.node.worker.stragglers.scenario"
    scenario = [sys.executable, "-m", module, folder, str(workers), str(replicas), *faults]
    subprocess.run([*sandbox.COMMAND, *scenario], cwd=Path(__file__).parents[4], check=True)


def test_bad_links_are_replaced_and_slow_workers_are_not_and_no_read_is_marked(tmp_path):
    run(tmp_path, 2, 2, "one-way", "delay", "starve", "overload")


def test_a_machine_that_had_to_join_a_second_replica_leaves_it_when_another_comes(tmp_path):
    run(tmp_path, 2, 2, "sharing")
