"""A graph is loaded whole or not at all, and is safe once `up` returns."""

import random
import signal
import subprocess
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from graphtide_lab.faults import disks
from graphtide_lab.faults.cluster import paused, send_signal
from tests.black_box.clusters import GRAPHTIDE, Cluster, seconds_for
from tests.cluster.waiting import eventually


@pytest.mark.alone
def test_a_lost_loader_loads_nothing(tmp_path: Path) -> None:
    """One has a bad row, and then one is silent. The third try is of another graph."""
    cluster = Cluster(at := tmp_path / "loaded")

    def loader(part: int, dst: int) -> subprocess.Popen[bytes]:
        (graph := tmp_path / f"part-{part}-{dst}" / "edges").mkdir(parents=True)
        pq.write_table(pa.table({"src": [53], "dst": [dst]}), graph / "0.parquet")
        words = "load", "--part", part, "--graph", graph.parent, "--config", at / "loaders.toml"
        return subprocess.Popen([*GRAPHTIDE, *map(str, words)], stdout=subprocess.DEVNULL)

    def begin(pool: ThreadPoolExecutor) -> Future[subprocess.CompletedProcess[str]]:
        (at / "loaders.toml").unlink(missing_ok=True)
        up = pool.submit(cluster.run, "up", "--cores", 1, "--loaders", 2)
        eventually((at / "loaders.toml").exists)
        return up

    with cluster:
        with ThreadPoolExecutor() as pool:
            up, loaders = begin(pool), [loader(0, 1)]
            time.sleep(8)  # or it could come after the failure, and wait for the next `up`
            loaders.append(loader(1, -1))
            assert up.result().returncode and all(each.wait(100) for each in loaders)
            up, silent = begin(pool), loader(1, 3)
            time.sleep(8)  # one that has never been heard is only late
            with paused([silent.pid]):
                sound, took = loader(0, 2), seconds_for(up.result)
                silent.kill()
            assert 85 < took < 110 and up.result().returncode and sound.wait(100)
            up, *loaders = begin(pool), loader(0, 4), loader(1, 5)
            assert not up.result().returncode and not any(each.wait(30) for each in loaders)
        assert cluster.targets(53) == [4, 5]


def test_a_loaded_graph_outlives_a_disk(tmp_path: Path) -> None:
    """Each vertex is listed twice. A disk is lost as soon as `up` returns, with every process."""
    graph = tmp_path / "twice"
    rows = pa.FixedSizeListArray.from_arrays(np.repeat(np.array([1, 2], np.float32), 16 * 500), 16)
    (graph / "vertices").mkdir(parents=True)
    (graph / "edges").mkdir()
    vertices = pa.table({"id": np.arange(1000) % 500, "features": rows})
    pq.write_table(vertices, graph / "vertices/0.parquet")
    pq.write_table(pa.table({"src": [24], "dst": [1]}), graph / "edges/0.parquet")
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.succeed("up", "--workers", 1, "--cores", 1, "--graph", graph)
        nodes = cluster.status()["nodes"]
        for number in (signal.SIGSTOP, signal.SIGKILL):
            send_signal([pid for node in nodes for pid in node["pids"]], number)
        time.sleep(1)
        disks.wipe(Path(random.Random(0).choice([n["dir"] for n in nodes if "log" in n["roles"]])))
        cluster.succeed("up")
        assert cluster.targets(24) == [1]
        saved = pq.read_table(cluster.new_backup() / "vertices")
        found = Counter(row[0] for row in saved["features"].to_pylist())
        assert found == {2: 500}, found
