"""How `make test-all` shares the tests and the cores among its processes."""

import os
from itertools import accumulate
from pathlib import Path

import pytest

from tests.scheduling import LONGEST_ALONE_FIRST, LONGEST_FIRST, ONE_CORE, unit_of
from tests.test_skipping import run_pytest

NOTING = """
import time, pytest

def note(change):
    with open("notes", "a") as notes:
        notes.write(f"{change}\\n")

@pytest.fixture(scope="module", autouse=True)
def cores():
    note(CORES)
    yield
    note(-CORES)

@pytest.mark.parametrize("turn", range(2))
def test_it(turn):
    time.sleep(0.2)
"""

ALONE = """
import os, pytest

@pytest.mark.alone
def test_alone():
    with open("notes", "a") as notes:
        notes.write(f"{len(os.sched_getaffinity(0))}\\n")
"""


def write(folder: Path, files: dict[str, str]) -> None:
    for name, text in files.items():
        (folder / name).parent.mkdir(exist_ok=True)
        (folder / name).write_text(text)


def notes_in(folder: Path) -> list[int]:
    return list(map(int, (folder / "notes").read_text().split()))


def test_files_take_no_more_cores_than_there_are_and_every_test_runs(tmp_path: Path) -> None:
    for folder, cores in ("e2e", 2), ("dataflow", 1):
        text = NOTING.replace("CORES", str(cores))
        write(tmp_path, {f"{folder}/test_{folder}_{number}.py": text for number in range(5)})
    ended = run_pytest(tmp_path, "", "-n", "4", "--scheduled")
    assert "20 passed" in ended.stdout, ended.stdout
    assert len(notes_in(tmp_path)) == 20
    assert 2 < max(accumulate(notes_in(tmp_path))) <= 4


def test_tests_alone_have_cores_of_their_own_and_no_other_file_is_imported(tmp_path: Path) -> None:
    write(tmp_path, {"test_a.py": ALONE, "test_b.py": ALONE, "test_c.py": "raise SystemError"})
    cores = len(os.sched_getaffinity(0))
    ended = run_pytest(
        tmp_path, "", "-n", str(lanes := min(2, cores)), "--scheduled", "-m", "alone"
    )
    assert (ended.returncode, notes_in(tmp_path)) == (0, [cores // lanes] * 2), ended.stdout


def test_a_mark_that_the_run_alone_would_not_find_is_refused(tmp_path: Path) -> None:
    write(
        tmp_path, {"test_a.py": ALONE.replace("pytest.mark.alone", "getattr(pytest.mark, 'alone')")}
    )
    ended = run_pytest(tmp_path, "", "-n", "1", "--scheduled", "-m", "not alone")
    assert ended.returncode and "in the file of test_a.py" in ended.stdout + ended.stderr


def test_only_the_versions_of_postgresql_divide_a_file() -> None:
    file = "tests/connectors/postgres/test_slots.py"
    cases = ["a[15]", "b[15-True]", "a[18-x[15]]", "c", "d[150]"]
    units = [unit_of(f"{file}::test_{case}").removeprefix(file) for case in cases]
    assert units == ["[15]", "[15]", "[18]", "", ""]
    assert unit_of("tests/e2e/test_a.py::TestB::test_c[15]") == "tests/e2e/test_a.py"


@pytest.mark.parametrize("listed", [ONE_CORE, LONGEST_FIRST, LONGEST_ALONE_FIRST])
def test_each_listed_file_exists(listed: tuple[str, ...]) -> None:
    folder = Path(__file__).parent
    names = [str(path.relative_to(folder)) for path in folder.rglob("test_*.py")]
    assert [each for each in listed if not any(name.startswith(each) for name in names)] == []
