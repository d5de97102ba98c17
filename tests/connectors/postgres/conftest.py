from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.connectors.databases import Server, open_server
from tests.connectors.following import open_connectors
from tests.connectors.postgres.shop import Shop, open_shop
from tests.e2e.rig import Rig, open_rig


@pytest.fixture(scope="module")
def cluster_and_server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Rig, Server]]:
    """PostgreSQL 18. The tests of held rows and of identity, and `test_postgres.py`, have 15."""
    with (
        open_rig(tmp_path_factory.mktemp("shops"), workers=1) as rig,
        open_server(is_newest=True) as server,
    ):
        yield rig, server


@pytest.fixture
def shop(cluster_and_server: tuple[Rig, Server], tmp_path: Path) -> Iterator[Shop]:
    rig, server = cluster_and_server
    with open_connectors(rig, tmp_path) as connectors, open_shop(rig, server, connectors) as shop:
        yield shop
