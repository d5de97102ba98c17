"""The example, with all of its training but only a week of purchases."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

EXAMPLE = Path(__file__).parents[2] / "examples" / "groceries.py"
# Or else half of the time goes on giving each step's memory back, and getting it again.
KEEPING_MEMORY = {"MALLOC_MMAP_THRESHOLD_": str(1 << 30), "MALLOC_TRIM_THRESHOLD_": str(1 << 30)}


@pytest.mark.timeout(1800)  # with half of the steps, the model has not yet learned to use the cart
def test_it_trains_replays_and_plots_and_fresh_embeddings_beat_those_of_last_night(tmp_path):
    command, environment = [sys.executable, EXAMPLE, "--days", "7"], os.environ | KEEPING_MEMORY
    printed = subprocess.check_output(command, cwd=tmp_path, env=environment, text=True)
    shares = {way: float(share) for way, share in re.findall(r"^(\w+).*: ([\d.]+)%", printed, re.M)}
    assert set(shares) == {"frozen", "nightly", "without", "fresh", "rule"}
    assert min(shares.values()) > 4  # twice what guessing gives
    assert shares["fresh"] > max(shares["frozen"], shares["nightly"], shares["without"])
    assert (tmp_path / "groceries.png").read_bytes().startswith(b"\x89PNG")
