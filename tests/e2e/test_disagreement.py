"""A worker hears a digest that differs from its own, as from a replica whose memory has failed."""

import asyncio
import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import psutil
import pytest

import graphtide
from graphtide.cli.display import print_status
from graphtide.client.target import resolve
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local import commands as local
from graphtide.cluster.replacement import Wish
from graphtide.cluster.status import is_ready
from graphtide.log.connection import connect
from graphtide.log.registry import Registry
from graphtide.log.writer import LogWriter
from graphtide.metadata.topology import read_topology
from graphtide.protocol.errors import ClusterError
from graphtide.protocol.formats import PEER_FORMAT
from tests.cluster.waiting import eventually
from tests.e2e.rig import IDS, PATIENCE_S, WIDTH, Rig, open_rig


async def announce(folder: Path, **digest: int) -> None:
    access = resolve(folder, None)
    log = await connect(access.urls, access.token)
    [replica] = (await read_topology(Registry(log))).serving
    log.publish(
        f"workers.digests.1.{replica.model}-{PEER_FORMAT}.0", msgspec.msgpack.encode(digest)
    )
    await read_topology(Registry(log))  # so it has been sent
    await log.close()


async def mark_one_stripe_of_two(folder: Path) -> int:
    access = resolve(folder, None)
    log = await connect(access.urls, access.token)
    position = await LogWriter(log).mark_audit(0, 2, PATIENCE_S)
    await log.close()
    return position


def refuses_reads(rig: Rig) -> bool:
    try:
        rig.client.read(IDS, timeout=0.5)
    except graphtide.Unavailable as error:
        return "disagrees with another replica" in str(error)
    return False


def has_saved(rig: Rig, position: int) -> bool:
    return any(each and each.position >= position for each in local.status(rig.folder).snapshots)


def spoil_memory(pid: int, old: bytes, new: bytes) -> None:
    """Only in its smaller mappings, since the large ones are mostly unused."""
    threads = Path(f"/proc/{pid}/task")  # until each has stopped, one may unmap what is listed
    eventually(lambda: all(") T " in each.read_text() for each in threads.glob("*/stat")))
    maps = Path(f"/proc/{pid}/maps").read_text()
    with Path(f"/proc/{pid}/mem").open("r+b", buffering=0) as memory:
        for bounds in re.findall(r"^(\w+)-(\w+) rw-p \w+ 00:00 ", maps, re.MULTILINE):
            start, end = (int(each, 16) for each in bounds)
            if end - start < 200 << 20:
                for each in re.finditer(
                    re.escape(old), os.pread(memory.fileno(), end - start, start)
                ):
                    os.pwrite(memory.fileno(), new, start + each.start())


def test_rows_in_dispute_are_withheld_until_most_replicas_uphold_them(tmp_path: Path) -> None:
    with open_rig(tmp_path, workers=1) as rig:
        rig.write()
        [own] = rig.audit().reports.values()
        asyncio.run(announce(rig.folder, replica=8, position=own.position, digest=own.digest ^ 1))
        eventually(lambda: refuses_reads(rig))
        position = rig.write()
        eventually(lambda: rig.worker("worker-0").published >= position)
        assert refuses_reads(rig)
        asyncio.run(announce(rig.folder, replica=9, position=own.position, digest=own.digest))
        rig.check_all_is_there()


def test_an_outvoted_worker_saves_no_snapshot_for_the_others_to_load(tmp_path: Path) -> None:
    def hear(digest: int, *replicas: int) -> None:
        for replica in replicas:
            asyncio.run(announce(rig.folder, replica=replica, position=own.position, digest=digest))

    def is_saved() -> bool:
        return has_saved(rig, rig.position)

    def has_declined() -> bool:
        return "have outvoted" in ClusterFolder(rig.folder).run("worker-0").output.read_text()

    with open_rig(tmp_path, workers=1, snapshot_interval_s=0.5) as rig:
        [own] = rig.audit().reports.values()
        hear(own.digest ^ 1, 8)  # either of two may be right
        eventually(lambda: refuses_reads(rig))
        rig.write()
        eventually(is_saved)
        hear(own.digest ^ 1, 9)
        eventually(lambda: rig.worker("worker-0").disagreements >= 2)
        rig.write()
        eventually(lambda: has_declined() or is_saved())
        assert not is_saved()
        hear(own.digest, 10, 11)
        eventually(is_saved)


def test_of_two_replicas_that_disagree_neither_replaces_the_snapshot(tmp_path: Path) -> None:
    def has_declined() -> bool:
        return "may be wrong" in ClusterFolder(rig.folder).run("worker-0").output.read_text()

    with open_rig(tmp_path, workers=1, snapshot_interval_s=0.5) as rig:
        [own] = rig.audit().reports.values()
        eventually(lambda: has_saved(rig, own.position))
        asyncio.run(announce(rig.folder, replica=8, position=own.position, digest=own.digest ^ 1))
        eventually(lambda: refuses_reads(rig))
        position = rig.write()
        eventually(lambda: has_saved(rig, position) or has_declined())
        assert has_declined()


def test_a_majority_replaces_the_snapshot_without_waiting_for_its_turn(tmp_path: Path) -> None:
    with open_rig(tmp_path, workers=1, snapshot_interval_s=3600) as rig:
        rig.write()
        [own] = rig.audit().reports.values()
        assert not has_saved(rig, own.position)
        for replica, digest in (8, own.digest), (9, own.digest ^ 1):
            asyncio.run(announce(rig.folder, replica=replica, position=own.position, digest=digest))
        eventually(lambda: has_saved(rig, own.position))


def test_a_restart_does_not_spread_a_fault_that_no_audit_has_found_yet(tmp_path: Path) -> None:
    row = np.full((1, WIDTH), 7.125, np.float32)
    with open_rig(tmp_path, workers=1, replicas=2, snapshot_interval_s=0.5) as rig:
        faulty, sound = (rig.worker(name).pid for name in ("worker-0", "worker-1"))
        rig.write(graphtide.Updates(np.array([2]), IDS[:1], features=row))
        last = rig.audit().position
        eventually(lambda: has_saved(rig, last))  # so the fault strikes no copy on its way
        with rig.paused("worker-1"):
            with rig.paused("worker-0"):
                spoil_memory(faulty, row.tobytes(), (-row).tobytes())
            position = rig.write(graphtide.Updates(np.array([2]), IDS[1:2], features=2 * row))
            eventually(lambda: has_saved(rig, position) or not psutil.pid_exists(faulty))
            eventually(lambda: has_saved(rig, position), PATIENCE_S)  # after its restart
            os.kill(sound, signal.SIGKILL)
        eventually(lambda: (now := rig.worker("worker-1")).pid != sound and now.serving)
        rig.audit()  # which would make a faulty one's rows from its spoiled features
        rig.audit()
        rig.check_all_is_there()


def test_a_worker_that_withholds_its_rows_is_neither_fresh_nor_ready(
    tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    with open_rig(tmp_path, workers=1) as rig:
        access = resolve(rig.folder, None)
        [own] = rig.audit().reports.values()
        eventually(lambda: is_ready(access, "worker-0"))
        asyncio.run(announce(rig.folder, replica=8, position=own.position, digest=own.digest ^ 1))
        eventually(lambda: refuses_reads(rig))
        assert not is_ready(access, "worker-0")

        def shown() -> str:
            print_status(local.status(rig.folder))
            return capsys.readouterr().out

        eventually(lambda: "withheld" in shown())


def test_a_resize_does_not_hand_over_to_a_worker_that_withholds_its_rows(tmp_path: Path) -> None:
    def dispute() -> None:
        eventually(lambda: is_ready(resolve(rig.folder, None), "worker-1-0"))
        position = asyncio.run(mark_one_stripe_of_two(rig.folder))
        [own] = eventually(
            lambda: [each for each in rig.worker("worker-1-0").audits if each.position == position]
        )
        asyncio.run(announce(rig.folder, replica=8, position=position, digest=own.digest ^ 1))
        eventually(lambda: rig.worker("worker-1-0").withheld)

    def step_in(activity: str, _: float | None) -> None:
        """The resize stands still meanwhile."""
        if "withhold" in activity:
            raise ClusterError("seen enough")
        if "new workers" in activity and disputes:
            with ThreadPoolExecutor() as thread:
                thread.submit(disputes.pop()).result()

    disputes = [dispute]
    with open_rig(tmp_path, workers=2) as rig:
        rig.write()
        with pytest.raises(ClusterError, match="seen enough"):
            local.replace(rig.folder, Wish(workers=1), step_in)
        rig.check_all_is_there()


def test_a_dispute_over_one_stripe_ends_when_verify_finds_all_rows_equal(tmp_path: Path) -> None:
    with open_rig(tmp_path, workers=1) as rig:
        rig.write()
        position = asyncio.run(mark_one_stripe_of_two(rig.folder))
        [own] = eventually(
            lambda: [each for each in rig.worker("worker-0").audits if each.position == position]
        )
        asyncio.run(announce(rig.folder, replica=8, position=position, digest=own.digest ^ 1))
        eventually(lambda: refuses_reads(rig))
        [own] = rig.audit().reports.values()
        asyncio.run(announce(rig.folder, replica=8, position=own.position, digest=own.digest))
        eventually(lambda: not refuses_reads(rig))
        rig.check_all_is_there()
