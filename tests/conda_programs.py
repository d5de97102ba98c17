"""The programs that .ci/packages installs from conda-forge, such as PostgreSQL 18 and Valkey."""

from pathlib import Path

import pytest

FOLDER = Path("/opt/graphtide-tests/bin")


def conda_program(name: str) -> Path:
    """Skips the test if it is missing. Where `CI` is set, a skip is a failure."""
    if not (path := FOLDER / name).exists():
        pytest.skip(f"{path} is not installed: run .ci/packages")
    return path
