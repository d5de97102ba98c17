"""A sequencer against real servers, which hears only the reports that the test gives it."""

import asyncio
import contextlib
import shutil

import pytest

from graphtide.log.health import DiskSpace, Growth, HealthReport, LogHealth, publish_growth
from graphtide.log.messages import Progress
from graphtide.log.sequencer.admission import Admission
from graphtide.log.sequencer.checkpoints import load_state
from graphtide.log.writer import LogWriter
from graphtide.node.sequencer import process
from graphtide.node.sequencer.config import SequencerConfig
from graphtide.protocol.errors import Overloaded
from tests.log.helpers import read_labels, record
from tests.log.rig import NODES, LogCluster

ALL_FULL = HealthReport(dict.fromkeys(NODES, DiskSpace(0, 100)))
ALL_ROOMY = HealthReport(dict.fromkeys(NODES, DiskSpace(200, 100)))


def test_no_write_is_taken_until_a_report_says_that_there_is_room(tmp_path, monkeypatch):
    listeners = []
    monkeypatch.setattr(
        process, "watching_reports", lambda _, note: contextlib.nullcontext(listeners.append(note))
    )

    async def scenario():
        config = SequencerConfig(node="log-0", log_urls=(), token="")
        async with asyncio.timeout(60), cluster.connected() as log:
            running = asyncio.create_task(
                process.Sequencer(log, config, await load_state(log)).run()
            )
            write = LogWriter(log).write
            early = asyncio.create_task(write(record(0), None, None, 60))
            await asyncio.wait([early], timeout=2)  # time enough to take over, if it did not wait
            [report] = listeners

            report(ALL_FULL)
            for refused in (early, write(record(1), None, None, 60)):  # the report grows old
                with pytest.raises(Overloaded, match="running out of disk space"):
                    await refused

            report(ALL_ROOMY)
            end = await write(record(2), None, None, 60)
            assert await read_labels(log, 0, end) == {end: 2}
            running.cancel()

    with LogCluster(tmp_path, sequencers=False) as cluster:
        asyncio.run(scenario())


def test_snapshots_are_wanted_once_the_log_has_a_third_of_the_room_on_two_disks():
    health, gib = LogHealth(), 1 << 30
    disks = (DiskSpace(free * gib, gib) for free in (2, 41, 900))
    health.note(HealthReport(dict(zip(NODES, disks, strict=True))), 0)
    assert [health.wants_snapshots(size * gib) for size in (19, 20)] == [False, True]


def test_writes_stop_while_the_next_snapshot_still_fits_and_go_on_once_it_is_saved(tmp_path):
    async def until(log, growth_bytes, is_refused):
        while True:
            publish_growth(log, Growth(0, 0, NODES, growth_bytes))
            try:
                await LogWriter(log).write(record(0), None, None, 60)
            except Overloaded as error:
                if is_refused and "disk space" in str(error):
                    return
            else:
                if not is_refused:
                    return
            await asyncio.sleep(0.05)

    async def scenario():
        async with asyncio.timeout(60), cluster.connected() as log:
            await until(log, shutil.disk_usage(tmp_path).total, is_refused=True)
            await until(log, 0, is_refused=False)

    with LogCluster(tmp_path) as cluster:
        asyncio.run(scenario())


def test_batches_that_no_worker_has_applied_count_as_growth_until_they_are():
    def is_open(now_s):
        admission.is_open(0, now_s)
        health.note(ALL_ROOMY, now_s)
        return admission.is_open(0, now_s)

    health = LogHealth()
    admission = Admission(1 << 30, health)
    admission.note_serving({0: 1})
    health.note(ALL_ROOMY, 0)
    health.note_growth(Growth(0, 0, NODES, 0), 0)
    assert is_open(0)
    admission.note_cut(1, size_bytes=101, now_s=0)
    assert not is_open(1000)
    admission.note_progress(Progress(0, 0, 1), 1000)
    assert is_open(1000)


@pytest.mark.parametrize(("log_gib", "headroom_gib"), [(8, 2), (900, 4)])
def test_a_log_that_fills_its_disks_leaves_room_for_a_burst_until_it_is_trimmed(
    log_gib, headroom_gib
):
    def is_open(free_bytes):
        admission.is_open(log_gib << 30, 0)
        health.note(HealthReport(dict.fromkeys(NODES, DiskSpace(free_bytes))), 0)
        return admission.is_open(log_gib << 30, 0)

    admission = Admission(None, health := LogHealth())
    admission.trimmed_bytes = 0
    assert is_open(headroom_gib << 30) and not is_open((headroom_gib << 30) - 1)
    admission.trimmed_bytes = log_gib << 30
    assert is_open(1)
