"""`verify` finds numbers that have changed in the memory of a worker that the test started."""

import os
import re
from collections.abc import Iterator
from mmap import PAGESIZE
from pathlib import Path

import numpy as np
import psutil
import pytest

from graphtide_lab.faults.cluster import paused, workers
from tests.black_box.clusters import running

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="altering a worker's memory takes root")


def rot(pid: int, old: bytes, new: bytes) -> None:
    """Replace these bytes all over a process's own memory."""
    with paused([pid]), Path(f"/proc/{pid}/mem").open("r+b", buffering=0) as memory:
        for page in resident_pages(pid):
            for each in re.finditer(re.escape(old), os.pread(memory.fileno(), PAGESIZE, page)):
                os.pwrite(memory.fileno(), new, page + each.start())


def resident_pages(pid: int) -> Iterator[int]:
    maps = Path(f"/proc/{pid}/maps").read_text()
    with Path(f"/proc/{pid}/pagemap").open("rb") as table:
        for found in re.finditer(r"^(\w+)-(\w+) rw-p \w+ 00:00 ", maps, re.MULTILINE):
            first, end = (int(address, 16) // PAGESIZE for address in found.groups())
            entries = np.frombuffer(
                os.pread(table.fileno(), 8 * (end - first), 8 * first), np.int64
            )
            yield from ((first + np.flatnonzero(entries < 0)) * PAGESIZE).tolist()


def test_verify_finds_rot_at_an_owner_and_in_a_mirror(tmp_path: Path) -> None:
    """A worker that is about to save a snapshot finds rot itself, so these workers save none."""
    rng, fans = np.random.default_rng(0), 5000 + np.arange(100)
    with running(tmp_path / "cluster", "--workers", 2, "--snapshot-interval", 3600) as cluster:
        client = cluster.client
        client.add_edges(fans, 0 * fans + 25)
        cluster.succeed("verify")
        for worker in workers(cluster.status()):
            row = (rng.integers(1, 256, (1, 16)) / 64).astype(np.float32)  # no rounding changes it
            client.read(fans, at_least=client.set_features([25], row))
            rot(worker["pid"], row.tobytes(), (row + 1).tobytes())
            done, said = cluster.run("verify"), cluster.run("status").stdout
            assert psutil.pid_exists(worker["pid"]), "it was restarted, so this shows nothing"
            assert done.returncode == 1
            assert "degraded" in said and " has failed" in said, said
            client.read(fans, at_least=client.set_features([25], -row))
            cluster.run("verify")  # which repairs what it finds
            cluster.succeed("verify")


def test_verify_finds_replicas_that_differ(tmp_path: Path) -> None:
    """A lone vertex's features rot in one replica. The first `verify` is the control."""
    with running(tmp_path / "cluster", "--replicas", 2) as cluster:
        row = (np.random.default_rng(0).integers(1, 256, (1, 16)) / 64).astype(np.float32)
        cluster.client.read([52], at_least=cluster.client.set_features([52], row))
        cluster.succeed("verify")
        victim = workers(cluster.status())[0]
        rot(victim["pid"], row.tobytes(), (row + 1).tobytes())
        done, said = cluster.run("verify"), cluster.run("status").stdout
        assert "replicas differ" in done.stdout + done.stderr
        assert done.returncode == 1 and victim["node"] in said and "healthy" not in said
