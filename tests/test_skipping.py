"""In CI, a test that lacks what it needs fails."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

TESTS = """
import pytest

def test_that_skips():
    pytest.skip("takes root")

@pytest.mark.skipif(True, reason="takes a browser")
def test_that_is_marked():
    pass

@pytest.mark.xfail(strict=True)
def test_of_an_open_bug():
    assert False
"""


@pytest.mark.parametrize(
    ("ci", "status", "summary"),
    [("", 0, "3 skipped, 1 xfailed"), ("true", 1, "1 failed, 1 xfailed, 2 errors")],
)
def test_a_skip_fails_only_in_ci(tmp_path: Path, ci: str, status: int, summary: str) -> None:
    (tmp_path / "test_some.py").write_text(TESTS)
    (tmp_path / "test_all.py").write_text("import pytest; pytest.importorskip('not_installed')")
    options = "-q -p tests.conftest --continue-on-collection-errors --disable-warnings -W ignore"
    environment = {"CI": ci, "PYTHONPATH": str(Path(__file__).parents[1]), "PYTEST_ADDOPTS": ""}
    ended = subprocess.run(
        [sys.executable, "-m", "pytest", *options.split()],
        cwd=tmp_path,
        env=os.environ | environment,
        capture_output=True,
        text=True,
        check=False,
    )
    assert (ended.returncode, summary in ended.stdout) == (status, True), ended.stdout
