"""Faults that another process covers for: a second replica, or a spare."""

from collections.abc import Iterator
from pathlib import Path

import pytest

import graphtide
from graphtide.cluster.local import commands as local
from graphtide.metadata.membership import Assignment
from tests.cluster.waiting import eventually
from tests.e2e.rig import Rig, open_rig


@pytest.fixture(scope="module")
def shared_pair(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    root = tmp_path_factory.mktemp("replicas")
    with open_rig(root, workers=2, replicas=2, snapshot_interval_s=1.0) as rig:
        yield rig


@pytest.fixture
def pair(shared_pair: Rig) -> Rig:
    local.up(shared_pair.folder)
    return shared_pair


def follow_stream(rig: Rig, reads: int) -> list[graphtide.ReadResult]:
    """Reads that each insist on all that was written before them."""
    return [rig.read(at_least=rig.write()) for _ in range(reads)]


def test_the_other_replica_carries_on_and_both_end_with_the_same_bits(pair: Rig) -> None:
    results = follow_stream(pair, 5)
    pair.kill("worker-0")
    results += follow_stream(pair, 15)
    local.up(pair.folder)
    pair.kill("worker-3")
    results += follow_stream(pair, 15)
    pair.check(results)
    local.up(pair.folder)
    verdict = pair.audit()
    assert len(verdict.reports) == 4
    assert verdict.findings == []


def test_a_replica_that_the_log_has_left_behind_reloads_from_snapshots(pair: Rig) -> None:
    before = pair.worker("worker-2")

    def is_trimmed_beyond(position: int) -> bool:
        sequencer = local.status(pair.folder).sequencer
        return sequencer is not None and sequencer.trimmed_position > position

    with pair.paused("worker-2", "worker-3"), pair.streaming():
        goal = pair.position + 100
        eventually(lambda: is_trimmed_beyond(goal))
    eventually(lambda: pair.worker("worker-2").incarnation != before.incarnation)
    pair.await_healthy()
    assert pair.audit().findings == []
    pair.kill("worker-0", "worker-1")
    pair.write()
    pair.check_all_is_there()


def test_a_spare_takes_over_and_the_displaced_worker_becomes_the_spare(tmp_path: Path) -> None:
    with open_rig(tmp_path, workers=2, spares=1) as rig:
        assignment = Assignment(replica=0, partition=1)
        holder = next(
            n.name
            for n in local.status(rig.folder).nodes
            if n.worker and n.worker.assignment == assignment
        )
        spare = next(n.name for n in local.status(rig.folder).nodes if n.roles == ["spare"])
        results = follow_stream(rig, 5)
        with rig.paused(holder):
            results += follow_stream(rig, 5)
            assert rig.worker(spare).assignment == assignment
        results += follow_stream(rig, 5)
        eventually(lambda: rig.worker(holder).assignment is None)

        rig.kill(spare)
        results += follow_stream(rig, 5)
        assert rig.worker(holder).assignment == assignment
        rig.check(results)
