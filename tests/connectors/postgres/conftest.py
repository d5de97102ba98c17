from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.connectors.databases import Server, open_server
from tests.connectors.following import open_connectors
from tests.connectors.postgres.shop import Shop, open_shop
from tests.e2e.rig import Rig, open_rig


@pytest.fixture(scope="module", params=[15, 18])
def version(request: pytest.FixtureRequest) -> int:
    return request.param


@pytest.fixture(scope="module")
def cluster_and_server(
    tmp_path_factory: pytest.TempPathFactory, version: int
) -> Iterator[tuple[Rig, Server]]:
    with (
        open_rig(tmp_path_factory.mktemp("shops"), workers=1) as rig,
        open_server(is_newest=version == 18) as server,
    ):
        yield rig, server


@pytest.fixture
def shop(cluster_and_server: tuple[Rig, Server], tmp_path: Path) -> Iterator[Shop]:
    rig, server = cluster_and_server
    with open_connectors(rig, tmp_path) as connectors, open_shop(rig, server, connectors) as shop:
        yield shop
