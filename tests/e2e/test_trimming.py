"""What workers tell the sequencer, so that it trims neither too soon nor too late."""

import asyncio
import os
import signal
from pathlib import Path

import numpy as np
import pytest

from graphtide.client.target import resolve
from graphtide.cluster.local import commands as local
from graphtide.log.connection import connected
from graphtide.log.health import watching_growth
from graphtide.node.sequencer.process import _TRIM_PATIENCE_INTERVALS
from tests.cluster.waiting import eventually
from tests.e2e.rig import PATIENCE_S, WIDTH, Rig, open_rig

INTERVAL_S = 0.2  # between snapshots, and so between trims


@pytest.fixture
def gate(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent / "slow_fetch"), prepend=os.pathsep)
    monkeypatch.setenv("FETCH_GATE", str(tmp_path / "gate"))
    return tmp_path / "gate"


def test_a_replica_keeps_the_log_however_long_one_of_its_downloads_takes(tmp_path, gate):
    def saved_by_the_other_replica() -> int:
        return rig.worker("worker-0").snapshots_saved

    with open_rig(tmp_path, replicas=2, snapshot_interval_s=INTERVAL_S) as rig, rig.streaming():
        survivor, victim = rig.worker("worker-2"), rig.worker("worker-3")
        gate.touch()
        os.kill(victim.pid, signal.SIGKILL)
        eventually(lambda: (new := rig.worker("worker-3")).pid != victim.pid and new.assignment)
        loader, enough = rig.worker("worker-3"), saved_by_the_other_replica()
        enough += 2 * _TRIM_PATIENCE_INTERVALS
        eventually(lambda: saved_by_the_other_replica() > enough, PATIENCE_S)
        held = local.status(rig.folder).sequencer.trimmed_position
        gate.unlink()
        rig.await_healthy()
        assert [rig.worker(each.node).pid for each in (survivor, loader)] == [
            survivor.pid,
            loader.pid,
        ]
        eventually(lambda: local.status(rig.folder).sequencer.trimmed_position > held)


def test_a_worker_tells_how_much_its_next_snapshot_will_have_grown(tmp_path):
    features = np.ones((50_000, WIDTH), np.float32)

    async def hear_of_growth(rig: Rig) -> None:
        heard = asyncio.Queue()
        async with asyncio.timeout(30), connected(resolve(rig.folder, None)) as log:
            with watching_growth(log, heard.put_nowait):
                while (growth := await heard.get()).size_bytes < features.nbytes:
                    pass
        assert sorted(growth.stores) == ["log-0", "log-1", "log-2"]

    with open_rig(tmp_path, workers=1, snapshot_interval_s=3600) as rig:
        rig.client.set_features(np.arange(len(features)), features, timeout=PATIENCE_S)
        asyncio.run(hear_of_growth(rig))
