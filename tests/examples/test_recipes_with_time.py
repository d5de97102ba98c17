"""The two recipes with `keep`, from training through `replay` to serving, on less of their data."""

import re
import subprocess
import sys
from pathlib import Path

EXAMPLES = Path(__file__).parents[2] / "examples"


def results(name, options):
    printed = subprocess.check_output(
        [sys.executable, EXAMPLES / name, *options.split()], text=True
    )
    return {way: float(share) for way, share in re.findall(r"^(\w+).*: ([\d.]+)%", printed, re.M)}


def test_ranking_by_the_last_twenty_ratings_is_best_when_they_are_fresh():
    found = results("movies.py", "--steps 100 --ratings 2000")
    assert set(found) == {"fresh", "nightly", "rule"}
    assert found["nightly"] > 2  # three times what guessing gives
    assert found["fresh"] > max(1.3 * found["nightly"], found["rule"])


def test_frauds_are_found_best_by_assuming_the_payment():
    found = results("fraud.py", "--steps 60 --replayed-days 30 --served-days 4")
    assert set(found) == {"assuming", "fresh", "nightly", "rule"}
    assert min(found.values()) > 13  # five times what guessing gives
    assert found["assuming"] > found["nightly"]
