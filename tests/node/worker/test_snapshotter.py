"""How a worker goes about a save, with neither a dataflow nor storage."""

import asyncio
import time
from contextlib import suppress
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from graphtide.graph.partition import Partition
from graphtide.graph.vertex_cut import SplitList
from graphtide.log.registry import Entry
from graphtide.metadata.membership import Assignment
from graphtide.metadata.split_list import as_split_list
from graphtide.metadata.topology import Layout
from graphtide.node.worker import snapshots as module
from graphtide.node.worker.chores import Chores
from graphtide.node.worker.copy_watch import CopyWatch
from graphtide.node.worker.snapshots import Pace, Schedule, Snapshotter
from graphtide.protocol.schema import Schema


@pytest.fixture
def snapshots():
    return AsyncMock(layout=Layout(0, 1))


@pytest.fixture
def snapshotter(snapshots):
    driver = Mock(worker=Mock(graph=Partition(Schema(3)), position=0, index=0, recovering=False))
    schedule = Schedule(Pace(180, least_bytes_per_s=3e6), Assignment(0, 0), 1, now_s=0)
    copies, audits = CopyWatch(Mock(), snapshots, 0), Mock(objection=lambda: None)
    return Snapshotter(driver, Mock(), snapshots, schedule, copies, float, audits)


@pytest.mark.parametrize("leaving", [[], [7]], ids=["alone", "while another is leaving"])
def test_a_split_vertexs_removal_is_stored_before_a_snapshot_counts(snapshotter, leaving):
    listed = SplitList(np.array([5, 6, 7])).with_leaving(np.array(leaving, np.int64))
    registry = snapshotter._registry = AsyncMock()
    registry.get.return_value = Entry(listed.pack().tobytes(), 1)
    snapshotter._driver.worker.vertex_cuts.removed = np.array([5])
    assert asyncio.run(snapshotter._may_commit(Mock(summary=Mock(partial=np.zeros(0, np.int64)))))
    _, stored, _ = registry.compare_and_set.call_args.args
    assert as_split_list(Entry(stored, 2)).leaving.tolist() == [5, *leaving]


def test_a_new_sizes_first_snapshot_is_left_to_whoever_has_begun_it(
    snapshotter, snapshots, monkeypatch
):
    monkeypatch.setattr(module, "FIRST_CHECK_INTERVAL_S", 0)
    snapshots.newest.side_effect = [None, None, None, TimeoutError]
    snapshots.is_being_saved.side_effect = [True, True, False]  # and then its saver has died
    snapshots.save.return_value = False
    with suppress(TimeoutError):
        asyncio.run(snapshotter.run())
    assert [call.kwargs["gives_way"] for call in snapshots.save.call_args_list] == [True]


@pytest.mark.parametrize(
    ("grown_bytes", "is_asked", "bytes_per_s"),
    [(0, False, 3e6), (50e6, False, 13e6), (0, True, 250e6)],
    ids=["no need", "the graph grows", "the log fills"],
)
def test_a_save_goes_faster_when_it_must(
    snapshotter, snapshots, monkeypatch, grown_bytes, is_asked, bytes_per_s
):
    async def save_for_ten_seconds(_partition, outflow, **_):
        clock.monotonic.return_value += 10
        size.return_value += grown_bytes
        if is_asked:
            snapshotter._copies._note_request(1)
        for _ in range(3):
            await asyncio.sleep(module.CHECK_INTERVAL_S)
        paces.append(outflow.bytes_per_s)

    paces, size, clock = [], Mock(return_value=10**6), Mock(monotonic=Mock(return_value=0))
    monkeypatch.setattr(module, "CHECK_INTERVAL_S", 0.001)
    monkeypatch.setattr(module, "snapshot_bytes", size)
    monkeypatch.setattr(module, "time", clock)
    snapshots.save = save_for_ten_seconds
    asyncio.run(snapshotter._save())
    assert paces == [bytes_per_s]


def test_the_schedule_is_told_what_a_saves_steps_took(snapshotter, snapshots):
    async def save(_partition, outflow, **_):
        chores.work_until(time.monotonic() + 60)
        return outflow.summary is not None

    worker = snapshotter._driver.worker
    worker.exact_position, worker.due_dump = 0, (0, 0)
    chores = snapshotter._driver.chores = Chores(worker, Mock(), Mock())
    snapshots.save, began_s = save, time.monotonic()
    asyncio.run(snapshotter._save())
    assert 0 < snapshotter._schedule.cost_s < time.monotonic() - began_s
