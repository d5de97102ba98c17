"""A release with other formats has another version, so that `pip install -U` installs it."""

import re
import tomllib
from pathlib import Path

from tests.protocol.recording import all_formats

ROOT = Path(__file__).parents[2]
COLUMNS = ["log", "peer", "snapshot", "folder", "reads"]


def releases() -> list[tuple[str, list[str]]]:
    """The rows of the changelog's table of formats: each version, with its formats' numbers."""
    rows = re.findall(r"^\| (\d+\.\d+\.\d+) \|(.*)\|$", (ROOT / "CHANGELOG.md").read_text(), re.M)
    return [(version, [cell.strip() for cell in rest.split("|")[1:]]) for version, rest in rows]


def test_the_last_row_of_the_table_has_todays_formats_under_a_version_of_its_own() -> None:
    *earlier, (version, numbers) = releases()
    current = {each.name: str(each.number) for each in all_formats()}
    assert dict(zip(COLUMNS, numbers, strict=True)) == current, "add a row, with a higher version"
    assert max(parts(each) for each, _ in earlier) < parts(version)


def test_both_packages_and_the_chart_have_that_version() -> None:
    projects = (ROOT / "pyproject.toml", ROOT / "lab/pyproject.toml")
    found = [tomllib.loads(each.read_text())["project"]["version"] for each in projects]
    chart = (ROOT / "deploy/chart/Chart.yaml").read_text()
    found += re.findall(r"^(?:version|appVersion): (.*)$", chart, re.M)
    assert found == [releases()[-1][0]] * 4


def parts(version: str) -> tuple[int, ...]:
    return tuple(map(int, version.split(".")))
