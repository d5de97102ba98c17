"""`graphtide dump` on a real cluster with two replicas."""

import asyncio
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

from graphtide import Unavailable, Updates
from graphtide.cli.options import access, connected
from graphtide.connectors.dump import DumpLimits, dump
from graphtide.node.worker.dumps import PIECE_BYTES
from graphtide.protocol.tokens import Role
from tests.e2e.rig import IDS, PATIENCE_S, WIDTH, Rig, open_rig, send

MANY = np.arange(1, 3 * PIECE_BYTES // (4 * WIDTH))  # more than a piece for each worker


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with open_rig(tmp_path_factory.mktemp("dump"), replicas=2) as rig:
        features = np.random.default_rng(3).uniform(-8, 8, (len(MANY), WIDTH)).astype(np.float32)
        rig.write(Updates(np.full(len(MANY), 2), MANY, features=features))
        yield rig


def dump_here(
    rig: Rig,
    path: Path,
    patience_s: float,
    report: Callable[[float], None] = lambda _: None,
    max_lag_s: float = PATIENCE_S,
) -> None:
    async def run() -> None:
        async with connected(access(rig.folder, None, None), Role.ADMIN) as log:
            await dump(log, path, DumpLimits(patience_s, max_lag_s), report)

    asyncio.run(run())


def check(rig: Rig, path: Path) -> int:
    """Every row is exact at the file's position, and whatever is left out is blank there."""
    table = pq.read_table(path)
    position = int(pq.read_metadata(path).metadata[b"graphtide.position"])
    ids = table["id"].to_numpy()
    embeddings = table["embedding"].combine_chunks().flatten().to_numpy().reshape(len(ids), -1)
    assert len(np.unique(ids)) == len(ids) and np.isin(ids, [*IDS, *MANY]).all()
    left_out = np.setdiff1d([*IDS, *MANY], ids)
    blank = rig.read(np.full(len(left_out), MANY[-1] + 1)).embeddings
    ids, embeddings = np.concatenate([ids, left_out]), np.concatenate([embeddings, blank])
    result = rig.read(IDS[:1])._replace(
        embeddings=embeddings, positions=np.full(len(ids), position)
    )
    rig.check([result], ids)
    return position


def test_an_idle_cluster_is_dumped_with_its_last_write(rig: Rig, tmp_path: Path) -> None:
    written, path = rig.write(), tmp_path / "all.parquet"
    command = [sys.executable, "-m", "graphtide", "dump", "--dir", rig.folder, path]
    command += ["--max-lag", str(PATIENCE_S)]
    printed = subprocess.check_output(command, text=True)
    assert check(rig, path) >= written
    assert f"Wrote {pq.read_metadata(path).num_rows:,} embeddings" in printed
    assert list(tmp_path.iterdir()) == [path]


def test_a_dump_is_of_one_position_while_the_stream_runs(rig: Rig, tmp_path: Path) -> None:
    written = {}
    with rig.streaming():
        for name in "abc":
            written[tmp_path / name] = rig.position
            dump_here(rig, tmp_path / name, PATIENCE_S)
    for path, position in written.items():
        assert check(rig, path) >= position


def test_a_replica_that_is_behind_is_not_held_up(rig: Rig, tmp_path: Path) -> None:
    with pytest.raises(Unavailable, match=r"over 0 s behind|the log does not answer"):
        dump_here(rig, tmp_path / "all.parquet", 0.5, max_lag_s=0)


def test_a_worker_lost_with_its_copy_means_the_other_replica(rig: Rig, tmp_path: Path) -> None:
    reports, pids = [], rig.node("worker-3").pids

    def kill_the_next_worker(fraction: float) -> None:
        if not reports:
            send(pids, signal.SIGKILL)
        reports.append(fraction)

    dump_here(rig, tmp_path / "all.parquet", 10, kill_the_next_worker)
    assert reports[-2:] == [0.5, 1.0]
    check(rig, tmp_path / "all.parquet")


def test_a_dump_that_fails_leaves_the_old_file(rig: Rig, tmp_path: Path) -> None:
    path = tmp_path / "all.parquet"
    path.write_text("yesterday's")
    (tmp_path / ".all.parquet.0123abcd" / "of a dump that was killed").mkdir(parents=True)
    rig.kill("worker-1", "worker-3")
    with pytest.raises(Unavailable, match="no dump after"):
        dump_here(rig, path, 0.5)
    assert list(tmp_path.iterdir()) == [path] and path.read_text() == "yesterday's"
