"""A log node is stopped on purpose while another is away: in the model, and with real servers."""

import asyncio
import shutil
import signal
import time
from functools import partial
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from graphtide import OutcomeUnknown
from graphtide.log.nats.server.disk import TRUST_FILE, LogDisk
from graphtide.log.nats.server.gate import Gatekeeper
from graphtide.log.nats.server.quorum import HeartbeatMark, ShutdownRecord
from graphtide.log.nats.server.shutdown import ShutdownRecords
from graphtide.log.writer import LogWriter
from tests.log import rig
from tests.log.failures import run
from tests.log.helpers import record as batch
from tests.log.nats.raft_model import Model, Violation
from tests.log.nats.test_holes import until_all_verified
from tests.log.nats.test_rejoin import OWN
from tests.log.nats.test_wrong_disks import (
    new_server_of,
    nothing_is_acknowledged,
    put_back_disk,
    until_status_says,
)
from tests.log.rig import NODES

AWAY, KEEPER, RESTARTED = NODES
LEASE_S = 15  # of a record, where a test must outwait it. The default does not fit in a test


def models(make_records):
    for seed in range(100):
        model = Model(seed, make_records=make_records)
        model.run_in_rounds(40)
        yield model


@pytest.mark.slow
def test_with_planned_stops_nothing_acknowledged_is_lost_and_the_log_comes_back():
    lone_starts = 0
    for model in models(ShutdownRecords):
        lone_starts += model.lone_starts
        assert model.heal()
    assert lone_starts > 100


class ReturnsAgain(ShutdownRecords):
    def hear(self, own, peers):
        self._returned.clear()
        super().hear(own, peers)


class TakesAny(ShutdownRecords):
    """Also one that is addressed to the other peer."""

    def hear(self, own, peers):
        super().hear(own, peers)
        later = replace(own, heartbeat=own.heartbeat + 1)
        for peer in peers:
            record = peer.shutdown and replace(peer.shutdown, keeper=later.heartbeat)
            super().hear(later, [replace(peer, shutdown=record)])


@pytest.mark.parametrize("flawed", [ReturnsAgain, TakesAny])
def test_the_model_finds_out_a_careless_keeper(flawed):
    with pytest.raises(Violation):
        list(models(flawed))


def test_a_record_that_arrives_again_after_a_later_run_was_heard_is_not_taken():
    record, records = ShutdownRecord(HeartbeatMark(1), {}, keeper=101), ShutdownRecords()

    def kept_after(heartbeat, question, shutdown=None):
        peer = replace(OWN, node="b", question=HeartbeatMark(question), shutdown=shutdown)
        records.hear(replace(OWN, heartbeat=heartbeat), [peer])
        return records.kept.get("b")

    assert kept_after(100, 1) is None
    assert kept_after(101, 1, record) == record
    assert kept_after(102, 2) == replace(record, question=HeartbeatMark(2))
    assert [kept_after(at, 1, record) for at in (103, 104)] == [None, None]
    assert kept_after(105, 3) is None


@pytest.mark.parametrize(("asked_s", "is_returned"), [(59, True), (60, False)])
def test_a_records_life_counts_from_before_its_node_ended(asked_s, is_returned):
    record, records = ShutdownRecord(HeartbeatMark(1), {}, keeper=101), ShutdownRecords(life_s=60)
    for now_s, question, shutdown in (0, 1, None), (50, 1, record), (asked_s, 2, None):
        peer = replace(OWN, node="b", question=HeartbeatMark(question), shutdown=shutdown)
        records.hear(replace(OWN, heartbeat=100 + now_s), [peer], now_s)
    assert bool(records.kept) == is_returned


@pytest.mark.parametrize(("age_s", "is_taken"), [(200, True), (301, False), (-400, False)])
def test_a_node_judges_a_records_age_itself_in_case_its_keeper_was_frozen(age_s, is_taken):
    keeper = Gatekeeper(Mock(), Mock(), 2, HeartbeatMark(2), record_life_s=300)
    record = ShutdownRecord(HeartbeatMark(1), {}, made_s=time.time() - age_s)
    gate, peer = Mock(returned_record=Mock(return_value=None)), replace(OWN, kept={"a": record})
    asyncio.run(keeper._take_record(gate, "a", [peer]))
    gate.returned_record.assert_called_once_with("a", [peer] * is_taken)


def test_trust_waits_only_for_a_keeper_that_has_not_answered(tmp_path):
    disk = LogDisk(tmp_path)
    assert disk.may_have_keeper(apart_from=[KEEPER])
    disk.raise_terms({"group": 1})
    disk.mark_keeper(KEEPER)
    assert disk.may_have_keeper(apart_from=[AWAY])
    assert not disk.may_have_keeper(apart_from=[KEEPER])
    disk.forget_keepers()
    assert not disk.may_have_keeper(apart_from=[])


def test_the_two_that_are_left_can_be_restarted_in_turn(tmp_path):
    async def scenario(cluster, history):
        await until_all_verified(cluster)
        cluster.kill(AWAY)
        cluster.stop(RESTARTED)
        cluster.start(RESTARTED)
        await history.write(50)
        for _ in range(2):  # the second server has not yet opened its groups
            (parent := cluster.processes[KEEPER, "logserver"]).terminate()  # as a supervisor does
            parent.wait()
            cluster.start(KEEPER)
            await new_server_of(cluster, KEEPER)

    run(tmp_path, scenario)


@pytest.mark.parametrize(("ending", "disk"), [("stop", "old"), ("stop", "empty"), ("kill", "old")])
def test_a_record_lets_no_old_or_empty_disk_vote(tmp_path, ending, disk):
    """The old disk is just what the first record describes, and the keeper lacks later writes."""

    async def scenario(cluster, history):
        await until_all_verified(cluster)
        cluster.kill(AWAY)
        cluster.stop(RESTARTED)
        shutil.copytree(tmp_path / RESTARTED, tmp_path / "old")
        cluster.start(RESTARTED, AWAY)
        await until_all_verified(cluster)
        (lagging := await new_server_of(cluster, KEEPER)).suspend()
        await history.write(50)
        cluster.kill(AWAY)
        getattr(cluster, ending)(RESTARTED)
        lagging.kill()
        put_back_disk(cluster, RESTARTED)
        if disk == "empty":
            shutil.rmtree(tmp_path / RESTARTED)
        cluster.start(RESTARTED)
        await until_status_says(cluster, f"both other log nodes to answer {RESTARTED}")
        await nothing_is_acknowledged(history)
        cluster.start(AWAY)

    run(tmp_path, scenario)


def test_trust_that_a_returned_record_made_needless_is_not_kept_for_a_later_start(tmp_path):
    async def scenario(cluster, history):
        await until_all_verified(cluster)
        cluster.kill(AWAY)
        cluster.stop(RESTARTED)
        LogDisk(tmp_path / RESTARTED).mark_keeper(AWAY)  # as if the record had been offered to it
        (trust := tmp_path / RESTARTED / TRUST_FILE).touch()
        cluster.start(RESTARTED)
        await history.write(1)
        assert not trust.exists()

    run(tmp_path, scenario)


def test_a_keeper_that_an_operator_gave_up_lets_no_old_disk_vote_when_it_wakes(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(rig, "ServerConfig", partial(rig.ServerConfig, record_life_s=LEASE_S))

    async def scenario(cluster, history):
        await until_all_verified(cluster)
        cluster.kill(AWAY)
        cluster.stop(RESTARTED)
        shutil.copytree(tmp_path / RESTARTED, tmp_path / "old")
        cluster.signal(signal.SIGSTOP, KEEPER)
        for node in RESTARTED, AWAY:
            (tmp_path / node / TRUST_FILE).touch()
        began_s = time.monotonic()
        cluster.start(RESTARTED, AWAY)
        await new_server_of(cluster, RESTARTED)
        assert time.monotonic() - began_s > LEASE_S, "the record may outlive this start"
        await history.write(50)
        cluster.kill(RESTARTED, AWAY)
        put_back_disk(cluster, RESTARTED)
        cluster.signal(signal.SIGCONT, KEEPER)
        cluster.start(RESTARTED)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(new_server_of(cluster, RESTARTED), 10)
        cluster.start(AWAY)

    run(tmp_path, scenario)


async def trust_an_empty_disk(cluster):
    cluster.kill(AWAY, RESTARTED)
    shutil.rmtree(folder := cluster.folder / RESTARTED)
    folder.mkdir()
    (folder / TRUST_FILE).touch()
    cluster.start(RESTARTED)
    await new_server_of(cluster, RESTARTED)


def test_status_names_the_way_out_for_an_empty_disk_that_was_trusted(tmp_path, monkeypatch):
    monkeypatch.setattr(rig, "ServerConfig", partial(rig.ServerConfig, record_life_s=1))

    async def scenario(cluster, _history):
        await trust_an_empty_disk(cluster)
        assert "with an empty disk" in await until_status_says(cluster, "all three log servers")
        shutil.rmtree(tmp_path / AWAY)
        cluster.start(AWAY)

    run(tmp_path, scenario)


@pytest.mark.xfail(
    reason="journal/bugs/trusted_empty_disk_does_not_resume_writes.md",
    raises=OutcomeUnknown,
    strict=True,
)
def test_writes_resume_once_an_empty_disk_is_trusted(tmp_path, monkeypatch):
    monkeypatch.setattr(rig, "ServerConfig", partial(rig.ServerConfig, record_life_s=1))

    async def scenario(cluster, history):
        await trust_an_empty_disk(cluster)
        history.labels[await LogWriter(history.log).write(batch(0), "other", 0, 8)] = 0

    run(tmp_path, scenario)
