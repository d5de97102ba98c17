"""A cluster that is written to until it is full, and a worker that keeps being killed."""

import os
import re
import shutil
import signal
import time
from pathlib import Path

import numpy as np
import pytest
from typer.testing import CliRunner

import graphtide
from graphtide import Op, Updates
from graphtide.cli.main import app
from graphtide.cluster.bootstrap import compiling_kernels
from graphtide.cluster.local import commands as local
from graphtide.cluster.replacement import Wish
from graphtide.kernels.caching import cache_folder
from graphtide.log.sequencer.admission import CRASH_LOOP_RESTARTS
from graphtide.system.progress import report_nothing
from tests.cluster.waiting import eventually
from tests.e2e.rig import PATIENCE_S, Rig, open_rig, send

LIMIT_BYTES = 500 << 20
RANDOM = np.random.default_rng(0)


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory):
    options = {"workers": 1, "memory_limit_bytes": LIMIT_BYTES, "snapshot_interval_s": 2}
    with open_rig(tmp_path_factory.mktemp("memory"), **options) as rig:
        yield rig


def add(rig: Rig, count: int) -> np.ndarray:
    """Edges between new vertices, which cost most. They touch none that the oracle knows."""
    edges = RANDOM.integers(1 << 20, 1 << 40, (2, count))
    rig.position = rig.client.add_edges(*edges, timeout=PATIENCE_S)
    return edges


def peak_bytes(pid: int) -> int:
    return int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) << 10


def test_a_worker_has_no_heap_but_the_one_that_it_measures(rig: Rig) -> None:
    """glibc gives each further heap 64 MiB of addresses, of which the unused end is closed."""
    maps = Path(f"/proc/{rig.worker('worker-0').pid}/maps").read_text()
    regions = re.findall(r"(?m)^(\w+000000)-(\w+) rw-p .*\n\2-(\w+) ---p", maps)
    assert 64 << 20 not in [int(end, 16) - int(start, 16) for start, _, end in regions]


def test_a_crash_loop_is_named_and_stops_growth_but_not_removals(rig: Rig) -> None:
    rig.check_all_is_there()
    stores = [node.pids for node in local.status(rig.folder).nodes if "store" in node.roles]
    stores = [pid for pids in stores for pid in pids if b"node.store" in _command(pid)]
    stores += [pid for pid in rig.node("worker-0").pids if b"node.store" in _command(pid)]
    send(stores, signal.SIGSTOP)  # so that no restart gets its snapshot, and catches up
    try:
        for restart in range(CRASH_LOOP_RESTARTS):
            if restart == CRASH_LOOP_RESTARTS - 1:  # on crowded cores they change by themselves
                pids = [pid for node in local.status(rig.folder).nodes for pid in node.pids]
                send([pid for pid in pids if b"node.sequencer" in _command(pid)], signal.SIGKILL)
            _kill_and_await_successor(rig)
        eventually(lambda: "worker-0 is in a crash loop" in local.status(rig.folder).warnings)
        status = CliRunner().invoke(app, ["status", "--dir", str(rig.folder)])
        assert (status.exit_code, "crash loop" in status.output) == (1, True)
        with pytest.raises(graphtide.Overloaded, match="worker-0 is in a crash loop; the write"):
            add(rig, 1)
        rig.write(graphtide.Updates([3], [0]))
    finally:
        send(stores, signal.SIGCONT)
    eventually(lambda: not local.status(rig.folder).warnings)
    rig.write()
    rig.check_all_is_there()


def test_growth_is_refused_in_time_and_removals_recovery_and_resizing_go_on(rig: Rig) -> None:
    added: list[np.ndarray] = []
    eventually(lambda: _is_full_after_adding(rig, added))
    assert "limit on memory" in local.status(rig.folder).warnings[-1]
    rig.position = rig.client.remove_edges(*added[0], timeout=PATIENCE_S)
    rig.check_all_is_there()
    assert peak_bytes(rig.worker("worker-0").pid) < LIMIT_BYTES
    _kill_and_await_successor(rig)
    rig.read(at_least=rig.position)
    assert peak_bytes(rig.worker("worker-0").pid) < LIMIT_BYTES

    local.replace(rig.folder, Wish(workers=2))
    add(rig, 20_000)
    local.up(rig.folder, local.ClusterOptions(memory_limit_bytes=2 * LIMIT_BYTES))
    eventually(lambda: rig.worker("worker-1-0").memory_limit_bytes == 2 * LIMIT_BYTES)
    rig.check_all_is_there()


def test_removals_make_room_and_an_emptied_worker_is_not_near_its_limit(tmp_path: Path) -> None:
    with open_rig(tmp_path, workers=1, memory_limit_bytes=LIMIT_BYTES) as rig:
        added: list[np.ndarray] = []
        eventually(lambda: _is_full_after_adding(rig, added))
        rig.position = rig.client.remove_vertices(np.concatenate(added, axis=None))
        eventually(lambda: rig.worker("worker-0").fullness["memory"] < 0.85)
        for _ in added[::2]:
            rig.read(at_least=rig.position)
            eventually(lambda: local.status(rig.folder).sequencer.room >= 5000)
            add(rig, 5000)
        rig.check_all_is_there()
        assert peak_bytes(rig.worker("worker-0").pid) < LIMIT_BYTES


def test_a_nearly_full_worker_takes_a_cheap_stream_and_survives_its_turning_dear(
    tmp_path: Path,
) -> None:
    def churn(count: int) -> None:
        edges = np.tile(known[:, RANDOM.integers(known.shape[1], size=count)], 2)
        ops = np.repeat([Op.ADD_EDGE, Op.REMOVE_EDGE], count)
        rig.position = rig.client.write(Updates(ops, *edges), timeout=PATIENCE_S)

    def room() -> int:
        return local.status(rig.folder).sequencer.room

    with open_rig(tmp_path, workers=1, memory_limit_bytes=2 * LIMIT_BYTES) as rig:
        known = add(rig, 5000)
        while rig.worker("worker-0").fullness["memory"] < 0.9:
            add(rig, max(1, min(room() // 2, 20_000)))
            rig.read(at_least=rig.position)
        time.sleep(4)
        at_worst = room()
        eventually(lambda: churn(min(at_worst // 4, room() // 2)) or room() > 3 * at_worst)
        for _ in range(10):
            churn(min(50_000, room() // 4))
        add(rig, room() * 3 // 4)
        rig.read(at_least=rig.position)
        eventually(lambda: room() == 0)
        rig.check_all_is_there()
        assert peak_bytes(rig.worker("worker-0").pid) < 2 * LIMIT_BYTES
        _kill_and_await_successor(rig)
        rig.check_all_is_there()
        assert peak_bytes(rig.worker("worker-0").pid) < 2 * LIMIT_BYTES


def test_a_worker_whose_cache_lacks_kernels_is_no_larger_for_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with compiling_kernels(report_nothing):
        shared = cache_folder()
    (own := tmp_path / "cache" / "graphtide").mkdir(mode=0o700, parents=True)
    shutil.copytree(shared, own / shared.name, copy_function=os.symlink)
    monkeypatch.setenv("XDG_CACHE_HOME", str(own.parent))
    with open_rig(tmp_path, workers=1) as rig:
        warm_bytes = rig.worker("worker-0").resident_bytes
        lost = list(own.rglob("graphtide.node.reads.*"))
        for index in lost:
            index.unlink()
        _kill_and_await_successor(rig)
        eventually(lambda: rig.worker("worker-0").serving, 3 * PATIENCE_S)
        assert any(index.exists() for index in lost)
        assert rig.worker("worker-0").resident_bytes < warm_bytes + (20 << 20)
        rig.check_all_is_there()


def _is_full_after_adding(rig: Rig, added: list[np.ndarray]) -> bool:
    try:
        for _ in range(100):  # as fast as they are acknowledged: 3 GB, were all applied
            added.append(add(rig, 5000))
    except graphtide.Overloaded as error:
        return "worker-0 is at" in str(error) and rig.worker("worker-0").fullness["memory"] > 0.85
    raise AssertionError("no write was refused")


def _kill_and_await_successor(rig: Rig) -> None:
    old = rig.worker("worker-0").pid
    send([old], signal.SIGKILL)
    eventually(lambda: (new := rig.worker("worker-0")).pid != old and new.assignment)


def _command(pid: int) -> bytes:
    return Path(f"/proc/{pid}/cmdline").read_bytes()
