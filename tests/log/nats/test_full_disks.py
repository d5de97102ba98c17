"""Real servers on a small disk that fills, and the decisions about it."""

import asyncio
import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from graphtide.cluster.status import survey
from graphtide.log.health import REPORT_LIFE_S, DiskSpace, HealthReport, LogHealth, gather_reports
from graphtide.log.nats.server.disk import LogDisk
from graphtide.log.nats.server.inspection import would_fit_afresh
from graphtide.log.nats.server.output import lines, one_line_pipe
from graphtide.log.nats.server.quorum import Holding, Presence
from graphtide.log.stream_replicas import SHARD_NAMES, stream_health
from graphtide.protocol.access import Access
from graphtide.protocol.errors import Overloaded
from graphtide_lab.faults import disks, sandbox
from tests.log.failures import History, run
from tests.log.helpers import probe_patiently, read_labels, record
from tests.log.nats.test_holes import until_all_verified
from tests.log.rig import NODES, LogCluster
from tests.log.sequencer.test_trimming import trim_behind

MIB = 1 << 20
ROOMY, LOW = DiskSpace(200, 100), DiskSpace(99, 100)


@contextlib.contextmanager
def small_disk(mount_point: Path, size_bytes: int) -> Iterator[Path]:
    """A tmpfs in another process's mount namespace, so that it cannot be left behind."""
    if obstacle := sandbox.obstacle():
        pytest.skip(obstacle)
    script = f'mount -t tmpfs -o size={size_bytes} none "$0" && echo && exec cat'
    command = ["unshare", "--mount", "sh", "-c", script, mount_point]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline()
        yield Path(f"/proc/{holder.pid}/root{mount_point}")


async def keep_full(filler: Path, seconds: float) -> None:
    for _ in range(int(seconds / 0.02)):
        disks.fill(filler)
        await asyncio.sleep(0.02)


async def write_until_saved(history, label) -> None:
    while label not in history.labels.values():
        with contextlib.suppress(Overloaded):
            position = await history.writer.write(record(label, 20_000), "w", label, 90)
            history.labels[position] = label


async def shards_bytes(log) -> float:
    health = await stream_health(log)
    return sum(health[name].size_bytes if health[name] else float("inf") for name in SHARD_NAMES)


async def until_reported_low(log, nodes) -> None:
    while set((await gather_reports(log)).problems()) != set(nodes):
        pass


def test_a_disk_that_all_three_share_fills_and_nothing_is_lost(tmp_path):
    async def is_refused_but_readable(history):
        with pytest.raises(Overloaded, match="running out of disk space on log-"):
            await history.writer.write(record(0), None, None, 60)
        end = await probe_patiently(history.log)
        assert await read_labels(history.log, 0, end) == history.labels

    async def scenario(cluster, history):
        filler = cluster.folder / "filler"
        disks.fill(filler, spare_bytes=80 * MIB)
        await until_reported_low(history.log, NODES)
        await is_refused_but_readable(history)
        status = await asyncio.to_thread(survey, Access(list(cluster.urls), cluster.token))
        assert status.amiss.startswith("room on the disk of log-0")

        cluster.kill(*NODES)
        disks.fill(filler)
        cluster.start(*NODES)  # on their reserves
        await is_refused_but_readable(history)

        filler.unlink()
        await until_reported_low(history.log, [])
        writing = asyncio.gather(*(write_until_saved(history, 1000 + n) for n in range(40)))
        await asyncio.sleep(0.1)
        await keep_full(filler, 25)  # servers were once started after 20 s, room or not
        filler.unlink()
        await writing
        await until_all_verified(cluster)

    with small_disk(tmp_path, 256 * MIB) as disk:
        run(disk, scenario)


def test_a_disk_full_of_records_that_the_others_have_trimmed_is_refilled(tmp_path):
    node = NODES[0]

    async def main(cluster):
        async with asyncio.timeout(80), cluster.connected() as log:
            await until_all_verified(cluster)
            while not any(
                (tmp_path / f"{node}-logserver.log").read_text().split("its disk is full")[2:]
            ):
                await History(log).writer.write(record(0, 200_000), None, None, 60)
            await trim_behind(log, await probe_patiently(log))
            while await shards_bytes(log) > 16 * MIB:  # an unused record holds trims up for 15 s
                await asyncio.sleep(0.5)
                await History(log).writer.write(record(0), None, None, 60)
                await trim_behind(log, await probe_patiently(log))
            await until_all_verified(cluster)

    (tmp_path / "disk").mkdir()
    with small_disk(tmp_path / "disk", 128 * MIB) as disk:
        (tmp_path / node).symlink_to(disk)
        with LogCluster(tmp_path) as cluster:
            asyncio.run(main(cluster))


def test_a_server_gets_no_further_than_one_line_past_the_last_that_was_read(tmp_path):
    """Or JetStream would delete its Raft log before it could be killed."""
    raft_log = tmp_path / "raft"
    raft_log.touch()
    script = 'echo starting; echo no space; echo skipping; echo out of order; rm "$0"'

    async def read_until_no_space():
        async for line in lines(read_end):
            if line == b"no space":
                await asyncio.sleep(0.3)
                return

    read_end, write_end = one_line_pipe()
    with subprocess.Popen(["sh", "-c", script, raft_log], stdout=write_end) as server:
        asyncio.run(read_until_no_space())
        assert raft_log.exists()
        os.close(write_end)
        assert os.read(read_end, 100) == b"skipping\n"
    os.close(read_end)
    assert (server.returncode, raft_log.exists()) == (0, False)


@pytest.mark.parametrize(
    ("spaces", "is_refused"),
    [
        ([ROOMY, ROOMY, LOW], False),
        ([ROOMY, LOW, LOW], True),
        ([ROOMY, LOW], True),
        ([ROOMY], False),
    ],
)
def test_writes_are_refused_when_a_quorum_would_need_a_low_disk(spaces, is_refused):
    health = LogHealth()
    for node, space in zip(NODES, spaces, strict=False):
        health.note(HealthReport({node: space}), now_s=0)
    assert bool(health.refusal) == is_refused
    assert health.is_known == (len(spaces) > 1)


def test_a_verdict_stands_until_a_quorum_of_disks_is_heard_of_again():
    health = LogHealth()
    health.note(HealthReport(dict.fromkeys(NODES, LOW)), now_s=0)
    health.note(HealthReport({NODES[0]: ROOMY}), now_s=REPORT_LIFE_S)
    assert health.refusal
    health.note(HealthReport({NODES[1]: ROOMY}), now_s=REPORT_LIFE_S)
    assert not health.refusal


def test_a_node_that_has_fallen_silent_does_not_count_as_having_room():
    health = LogHealth()
    health.note(HealthReport(dict.fromkeys(NODES, ROOMY)), now_s=0)
    health.note(HealthReport({NODES[0]: ROOMY, NODES[1]: LOW}), now_s=REPORT_LIFE_S / 2)
    assert not health.refusal
    health.note(HealthReport({NODES[0]: ROOMY, NODES[1]: LOW}), now_s=REPORT_LIFE_S)
    assert health.refusal


def test_writes_stop_while_the_largest_snapshot_still_fits(tmp_path):
    disk = LogDisk(tmp_path, snapshots=tmp_path)
    without = disk.space().needed_bytes
    for size_bytes in (1000, 3000):
        (tmp_path / str(size_bytes)).write_bytes(bytes(size_bytes))
    assert disk.space().needed_bytes == without + 6000


def test_a_copy_is_not_discarded_for_room_unless_a_verified_one_would_fit():
    def presence(size_bytes=0, **fields):
        holdings = {"shard0": Holding(1, 1, bytes=size_bytes)}
        return Presence("", 0, False, True, {}, holdings, frozenset(), **fields)

    own = presence(disk=DiskSpace(0, 100))
    assert would_fit_afresh(own, 150, [presence(50, is_whole=True), presence()])
    assert not would_fit_afresh(own, 150, [presence(51, is_whole=True), presence()])
    assert not would_fit_afresh(own, 150, [presence(), presence()])
