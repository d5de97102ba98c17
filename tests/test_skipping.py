"""Which tests `make test` leaves out, and that in CI a test that lacks what it needs fails."""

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

OF_EVERY_KIND = """
import pathlib, subprocess, pytest

def start(name):
    subprocess.run(["touch", name], check=True)

@pytest.fixture(scope="module")
def server():
    start("by_a_fixture")

def test_that_starts_a_process():
    try:
        start("by_a_test")
    finally:
        pathlib.Path("by_a_test").stat()

@pytest.mark.parametrize("turn", range(2))
def test_that_shares_a_server(server, turn):
    pass

class TestInOrder:
    def test_first(self):
        start("by_a_class")

    def test_second(self):
        pathlib.Path("by_a_class").stat()

@pytest.mark.slow
def test_that_is_slow():
    pass

@pytest.mark.quick_cluster
def test_that_may_start_a_process():
    start("by_permission")

def test_that_is_pure():
    pass

def test_that_is_pure_and_fails():
    assert False
"""


def run_pytest(folder: Path, ci: str, *more: str) -> subprocess.CompletedProcess[str]:
    options = "-q -p tests.conftest --continue-on-collection-errors --disable-warnings -W ignore"
    environment = {"CI": ci, "PYTHONPATH": str(Path(__file__).parents[1]), "PYTEST_ADDOPTS": ""}
    return subprocess.run(
        [sys.executable, "-m", "pytest", *options.split(), *more],
        cwd=folder,
        env=os.environ | environment,
        capture_output=True,
        text=True,
        check=False,
    )


@pytest.mark.parametrize(
    ("ci", "status", "summary"),
    [("", 0, "3 skipped, 1 xfailed"), ("true", 1, "1 failed, 1 xfailed, 2 errors")],
)
def test_a_skip_fails_only_in_ci(tmp_path: Path, ci: str, status: int, summary: str) -> None:
    (tmp_path / "test_some.py").write_text(TESTS)
    (tmp_path / "test_all.py").write_text("import pytest; pytest.importorskip('not_installed')")
    ended = run_pytest(tmp_path, ci)
    assert (ended.returncode, summary in ended.stdout) == (status, True), ended.stdout


@pytest.mark.parametrize(
    ("options", "summary", "processes"),
    [([], "1 failed, 8 passed in", 4), (["--quick"], "1 failed, 2 passed, 6 left for test-all", 1)],
)
def test_a_quick_run_starts_no_process_without_permission(
    tmp_path: Path, options: list[str], summary: str, processes: int
) -> None:
    (tmp_path / "test_some.py").write_text(OF_EVERY_KIND)
    ended = run_pytest(tmp_path, "true", *options)
    assert summary in ended.stdout, ended.stdout
    assert len(list(tmp_path.glob("by_*"))) == processes


def test_a_quick_run_leaves_a_test_that_lacks_something_even_in_ci(tmp_path: Path) -> None:
    (tmp_path / "test_some.py").write_text(TESTS)
    ended = run_pytest(tmp_path, "true", "--quick")
    assert ended.returncode == 0 and "1 xfailed, 2 left for test-all" in ended.stdout, ended.stdout
