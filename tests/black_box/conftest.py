from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.black_box.clusters import Cluster, running


@pytest.fixture(autouse=True, scope="module")
def without_the_suites_cores() -> Iterator[None]:
    """These tests give `--cores` themselves, and a later bare `up` must keep what they gave."""
    with pytest.MonkeyPatch.context() as patch:
        patch.delenv("GRAPHTIDE_CORES")
        yield


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A file's tests share it, so each writes to vertices of its own."""
    with running(tmp_path_factory.mktemp("shared") / "cluster", "--workers", 2) as cluster:
        yield cluster


@pytest.fixture
def own_cluster(tmp_path: Path) -> Iterator[Cluster]:
    with running(tmp_path / "cluster", "--workers", 2) as cluster:
        yield cluster
