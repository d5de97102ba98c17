"""The PyG peers still run, and give the oracle's answers. Pathway is not installed for tests."""

import json
import os
import subprocess
import sys

import pytest


@pytest.mark.parametrize("peer", [("pyg_recompute", "purge"), ("pyg_on_demand", "--batches", "1")])
def test_a_peer_is_right_on_a_small_graph(peer):
    name, *options = peer
    small = ("--shares", "2", "--scale", "0.05", "--seconds", "2", "--dtype", "float64")
    output = subprocess.check_output(
        [sys.executable, "-m", f"graphtide_lab.runners.peers.{name}", *options, *small],
        env={**os.environ, "OMP_WAIT_POLICY": "passive"},
    )
    figures = json.loads(output)
    assert figures["rows_checked"] > 0
    assert figures["largest_error"] < 1e-12
