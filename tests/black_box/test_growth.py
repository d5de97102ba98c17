"""What may grow is bounded."""

import os
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

from graphtide_lab.faults.cluster import workers
from graphtide_lab.workloads.checked.social import save_model
from tests.black_box.clusters import Cluster, running
from tests.cluster.waiting import eventually


def piles(cluster: Cluster) -> dict[str, float]:
    for folder in cluster.folder.glob("nodes/*/log/**/snapshots"):  # Raft's, made when it likes
        assert len(list(folder.iterdir())) <= 2, "the newest, and one that is being written"
    return {
        "snapshots": len(list(cluster.folder.glob("nodes/*/snapshots/*"))),
        "folders": len([*cluster.folder.glob("nodes/*"), *cluster.folder.glob("cluster.run/*")]),
        "keys": cluster.metric("registry_keys"),
        "registry": cluster.metric('log_bytes{stream="registry"}'),
    }


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with running(tmp_path / "cluster", "--workers", 2, "--snapshot-interval", 1) as cluster:
        yield cluster


def test_nothing_piles_up(cluster: Cluster, tmp_path: Path) -> None:
    """After four rollouts every bound is reached. Four more, with kills, may add nothing."""
    counted, rng = [], np.random.default_rng(0)
    for number in range(8):
        save_model((16, 256, 16), model := tmp_path / "next.safetensors")
        cluster.succeed("rollout", "--model", model)
        for turn in range(40):
            cluster.client.add_edges(*rng.integers(10**5, 2 * 10**5, (2, 500)))
            time.sleep(0.1)
            if turn == 20 and number % 2:
                os.kill(rng.choice(workers(cluster.status()))["pid"], signal.SIGKILL)
        if number % 4 == 3:
            eventually(lambda: not cluster.status()["amiss"] and not cluster.status()["warnings"])
            time.sleep(20)
            counted.append(piles(cluster))
    allowed = counted[0] | {"registry": counted[0]["registry"] + model.stat().st_size / 2}
    assert all(0 < count <= allowed[name] for name, count in counted[1].items()), counted
