"""The fleet's script on one machine, at its smallest. Answers are judged, and not the speed."""

import json
import subprocess
import sys

import pytest

from graphtide_lab.faults import sandbox
from graphtide_lab.runners.fleet.window_table import WHOLE

TOO_SLOW = 3


def test_the_script_runs_through_the_loss_of_a_worker_and_traces_both_replicas(tmp_path):
    if obstacle := sandbox.obstacle():
        pytest.skip(obstacle)
    words = "bench-fleet rehearse --workers 2 --teams 2 --scale 0.02 --seconds 15 --read-rate 2k"
    figures = tmp_path / "figures.json"
    command = [sys.executable, "-m", "graphtide_lab", *words.split(), "--json", figures]
    assert subprocess.run(command, check=False).returncode in (0, TOO_SLOW)
    outcome = json.loads(figures.read_text())
    assert outcome["is_right"]
    assert outcome["checks"]["final"]["rows"] > 1_000
    assert len(outcome["workers"]) == 3  # one was lost, and its spare had no part at first
    assert [each["phases"][WHOLE]["sending"] > 0 for each in outcome["tables"]] == [True, True]
