"""A command that fails or is killed harms nothing, and can be run again."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import graphtide
from graphtide_lab.faults.cluster import workers
from tests.black_box.clusters import Cluster, running
from tests.cluster.waiting import eventually


def test_a_killed_resize_is_undone(own_cluster: Cluster) -> None:
    before = own_cluster.client.read(
        np.arange(50), at_least=own_cluster.client.add_edges(np.arange(49), np.arange(1, 50))
    )
    for mend in (["resize"], ["down", "up"]):
        with own_cluster.killed_afterwards("resize", "--workers", 3) as resize:
            while resize.poll() is None and not is_joining(own_cluster):
                pass
        for verb in mend:
            own_cluster.succeed(verb)
        assert not own_cluster.status()["warnings"], own_cluster.status()["warnings"]
        assert (own_cluster.client.read(np.arange(50)).embeddings == before.embeddings).all()
    assert own_cluster.run("resize", "--workers", 1).returncode == 0
    assert (own_cluster.client.read(np.arange(50)).embeddings == before.embeddings).all()


def is_joining(cluster: Cluster) -> bool:
    return any("joining" in warning for warning in cluster.status()["warnings"])


def test_a_failed_resize_is_undone(tmp_path: Path) -> None:
    """One gives up, and one meets `down`. Then it is run again."""
    with running(tmp_path / "cluster") as cluster:
        ids = np.arange(50)
        right = cluster.client.read(
            ids, at_least=cluster.client.add_edges(ids, ids // 2)
        ).embeddings

        def serves_on(count: int) -> None:
            now = cluster.status()
            assert not now["warnings"] and len(workers(now)) == count, now["warnings"]
            assert (cluster.client.read(ids).embeddings == right).all()

        assert cluster.run("resize", "--workers", 2, "--timeout", 1).returncode
        serves_on(1)
        with ThreadPoolExecutor() as pool:
            resize = pool.submit(cluster.run, "resize", "--workers", 2)
            eventually(lambda: is_joining(cluster))
            cluster.succeed("down")
            assert resize.result(15).returncode
        cluster.succeed("up")
        serves_on(len(workers(cluster.status())))
        cluster.succeed("resize", "--workers", 2)
        serves_on(2)


def test_a_killed_rotation_of_tokens_can_be_run_again(own_cluster: Cluster) -> None:
    old, position = own_cluster.token("write"), own_cluster.client.add_edges([23], [1])
    for seconds in (1.2, 2, 3.5, 6):
        with own_cluster.killed_afterwards("rotate-tokens"):
            time.sleep(seconds)
        own_cluster.succeed("rotate-tokens")
        with pytest.raises(graphtide.Unauthorized):
            graphtide.connect(own_cluster.folder, token=old)
        old = own_cluster.token("write")
        assert own_cluster.status()["position"] >= position and own_cluster.targets(23) == [1]


@pytest.mark.alone
def test_a_killed_dump_or_backup_leaves_no_draft_after_the_next(
    cluster: Cluster, tmp_path: Path
) -> None:
    (dumps := tmp_path / "dumps").mkdir()
    for verb in ("dump", "backup"):
        with cluster.killed_afterwards(verb, dumps / verb) as command:
            while command.poll() is None and not list(dumps.glob(".*")):
                time.sleep(0.001)
        assert list(dumps.glob(".*")), "this shows nothing"
        cluster.succeed(verb, dumps / verb)
        assert not list(dumps.glob(".*"))
