"""One vertex grows until it is refused, at 80% of the limit, which is lowered here to save time."""

import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import graphtide
from tests.black_box.clusters import Cluster, running
from tests.cluster.waiting import eventually

LIMIT, BATCH = 25_000_000, 400_000
BOUND = LIMIT * 4 // 5


def edges(first: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Each neighbour has an edge of every kind, so that there are few vertices."""
    number = first + np.arange(BATCH)
    return 0 * number, 1 + (number >> 8), number & 255


@pytest.fixture
def cluster(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Cluster]:
    lowering = f"from graphtide.graph import limits; limits.MAX_NEIGHBOURS = {LIMIT}"
    (tmp_path / "sitecustomize.py").write_text(lowering)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    options = "--workers", 1, "--cores", 2, "--memory-limit", "64GiB"
    with running(tmp_path / "cluster", *options) as cluster:
        yield cluster


def test_its_neighbours_are_bounded_and_removals_make_room(cluster: Cluster) -> None:
    def is_measured() -> bool:
        return round(cluster.metric('fullness_ratio{limit="neighbours"}') * LIMIT) >= saved

    saved = 0
    while True:
        if saved > 0.7 * BOUND:  # lists are measured only now and then, which the last 20% is for
            eventually(is_measured)
        try:
            position = cluster.client.add_edges(*edges(saved), timeout=120)
            saved += BATCH
        except graphtide.Overloaded as error:
            if "neighbours" in str(error):
                break
        assert saved <= BOUND, "it took more than 80% of the limit"
    assert saved >= 0.95 * BOUND
    cluster.client.read([0], at_least=position, timeout=120)
    with pytest.raises(graphtide.Overloaded):
        cluster.client.add_edges(*edges(saved))
    for first in range(0, 10 * BATCH, BATCH):
        position = cluster.client.remove_edges(*edges(first))
    cluster.client.read([0], at_least=position, timeout=120)
    time.sleep(10)
    cluster.client.add_edges(*edges(0))


def test_a_writer_at_full_speed_is_refused_before_the_limit(cluster: Cluster) -> None:
    saved = 0
    while saved < LIMIT:
        try:
            position = cluster.client.add_edges(*edges(saved), timeout=120)
            saved += BATCH
        except graphtide.Overloaded as error:
            if "neighbours" in str(error):
                break
    assert saved < LIMIT
    cluster.client.read([0], at_least=position, timeout=120)
