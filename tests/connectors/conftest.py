from pathlib import Path

import pytest

from tests.connectors.envelopes import SCHEMA, Make
from tests.connectors.fakes import Scene


@pytest.fixture
def make(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Make:
    """A topic and a cluster in memory, for some entries of a mapping."""
    return lambda *entries, partitions=1, schema=SCHEMA: Scene(
        monkeypatch, tmp_path, schema, list(entries), partitions
    )
