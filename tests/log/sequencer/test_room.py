"""Writes that grow the graph are admitted only while the workers have room for them."""

import numpy as np

from graphtide.log.messages import AdmissionQuery, Probe, Progress, Room, Verdict
from graphtide.log.sequencer.admission import (
    CRASH_LOOP_RESTARTS,
    MAX_LAG_S,
    OUTAGE_BYTES_PER_CORE,
    RELAPSE_SPAN_S,
    RELAPSES,
    REMOVAL_BYTES_PER_CORE,
    Admission,
)
from graphtide.log.sequencer_client import SequencerStatus
from graphtide.metadata.membership import Member, Membership
from graphtide.metadata.worker_status import warnings_of
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Updates, check, count_additions, encode
from tests.log.sequencer.test_leader import commit_one, new_leader, step, verdicts

DONE, WAIT = Verdict.DONE, Verdict.WAIT


class Cluster:
    """A sequencer, and what replicas of two workers tell it."""

    def __init__(self, replicas=1):
        self.cuts, self.now_s, self._offset, self._replicas = [], 0.0, 0, replicas
        self._membership = Membership({}, {})
        self.register()
        self.take_over()

    def take_over(self):
        self.admission = Admission(1 << 40)
        self.leader = new_leader(self.cuts, self.now_s, self.admission)
        self.admission.note_members(*self._membership)
        self.admission.note_serving(dict.fromkeys(range(self._replicas), 2))

    def report(self, position, *rooms, replica=0):
        for partition, additions in enumerate(rooms):
            room = None if additions is None else Room(position, additions, f"w{partition} is full")
            progress = Progress(replica, partition, position, room=room)
            self.leader.receive("r", Probe(progress), self.now_s)
        self._cut()

    def write(self, *additions, size_bytes=100):
        for each in additions:
            self._offset += 1
            commit_one(self.leader, self._offset, self.now_s, size_bytes, each)
        return verdicts(self._cut())

    def restart(self, times):
        """The sequencer sees only the last of them."""
        for _ in range(times):
            self.register()
        self.admission.note_members(*self._membership)

    def register(self):
        revision, epochs = self._membership.revision + 1, self._membership.restart_epochs((0, 1))
        member = Member("w1", str(revision), ("", 0), ("", 0), restart_epochs=epochs)
        self._membership = Membership({(0, 1): member}, {(0, 1): revision})

    def answer(self):
        self.leader.receive("r", AdmissionQuery(), self.now_s)
        return self._cut().answers[0][1]

    def _cut(self):
        proposal = step(self.leader, self.now_s)
        self.cuts.append(proposal.cut)
        return proposal


def test_all_but_removals_count_as_additions():
    ops = [0, 1, 2, 3, 0, 0, 3]
    updates = Updates(ops, np.zeros(7, int), np.ones(7, int), np.full(7, 2), np.zeros((7, 4)))
    assert count_additions(encode(check(updates, Schema(4)))) == 4
    assert count_additions(b"short") == 0


def test_what_is_acknowledged_takes_room_until_the_workers_have_measured_it():
    cluster = Cluster()
    cluster.report(0, 500, 100)
    assert cluster.write(60, 60, 0) == [DONE, WAIT, DONE]
    assert cluster.write(30) == [DONE]
    cluster.report(0, 500, 100)
    assert cluster.write(60) == [WAIT]
    reason = "w1 is full; 90 additions have been accepted since that was measured"
    assert (cluster.answer().room, cluster.answer().reason) == (10, reason)
    cluster.report(2, 500, 95)
    assert cluster.write(66, 65) == [WAIT, DONE]
    cluster.report(4, 500, 0)
    assert cluster.answer().reason == "w1 is full"


def test_the_last_room_outlives_the_workers_and_the_sequencer():
    cluster = Cluster()
    cluster.report(0, 100, 100)
    cluster.now_s += 1.5
    assert cluster.write(60) == [DONE]
    cluster.take_over()
    cluster.report(0, 10**6, None)  # one is recovering, and so smaller than it will be
    assert cluster.write(41, 40, 1, 0) == [WAIT, DONE, WAIT, DONE]


def test_a_new_sequencer_takes_the_backlog_that_it_inherits_for_additions():
    cluster = Cluster()
    cluster.report(0, 100, 100)
    assert cluster.write(60, size_bytes=60 * 18) == [DONE]
    cluster.take_over()
    cluster.report(0, 100, 100)
    assert cluster.write(41, 40) == [WAIT, DONE]


def test_every_replica_needs_room_unless_it_is_down():
    cluster = Cluster(replicas=2)
    cluster.report(0, 100, 100)
    cluster.report(0, 100, 5, replica=1)
    assert cluster.write(6) == [WAIT]
    cluster.now_s += 1.5
    cluster.report(0, 100, 100)
    assert cluster.write(6) == [DONE]


def test_a_replica_that_lags_does_not_use_up_the_room_of_one_that_keeps_up():
    cluster = Cluster(replicas=2)
    assert cluster.write(90) == [DONE]
    for waited_s, verdict in (MAX_LAG_S - 0.1, WAIT), (0.2, DONE):
        cluster.now_s += waited_s
        cluster.report(1, 1000, 1000)
        cluster.report(0, 100, 100, replica=1)
        assert cluster.write(60) == [verdict]


def test_a_crash_loop_is_named_and_stops_growth_until_some_replica_has_caught_up():
    cluster = Cluster(replicas=2)
    cluster.restart(CRASH_LOOP_RESTARTS - 1)
    assert cluster.write(1) == [DONE]
    cluster.restart(1)
    assert cluster.write(1, 0) == [WAIT, DONE]
    assert cluster.answer().reason == "w1 is in a crash loop"
    cluster.report(2, 100, 100, replica=1)
    assert (cluster.write(1), cluster.answer().crash_looping) == ([DONE], ("w1",))
    cluster.report(3, 100, 100)
    assert cluster.answer().crash_looping == ()


def test_a_crash_loop_outlives_the_sequencer():
    cluster = Cluster()
    cluster.restart(CRASH_LOOP_RESTARTS)
    assert cluster.answer().crash_looping == ("w1",)
    cluster.take_over()
    assert (cluster.write(1), cluster.answer().crash_looping) == ([WAIT], ("w1",))
    cluster.report(0, 100, 100)
    cluster.take_over()
    assert (cluster.write(1), cluster.answer().crash_looping) == ([DONE], ())


def test_restarts_count_though_no_sequencer_saw_them():
    cluster = Cluster()
    cluster.report(0, 100, 100)
    for _ in range(CRASH_LOOP_RESTARTS):
        assert cluster.answer().crash_looping == ()
        cluster.register()
        cluster.take_over()
    assert cluster.answer().crash_looping == ("w1",)


def test_catching_up_ends_a_crash_loop_even_while_the_log_is_full():
    cluster = Cluster()
    cluster.restart(CRASH_LOOP_RESTARTS)
    cluster.admission.why_full = lambda _: "the log is full"
    cluster.report(0, 100, 100)
    assert cluster.answer().crash_looping == ()


def test_a_worker_that_catches_up_between_its_deaths_is_named_and_stops_no_write():
    cluster, named = Cluster(), []
    for _ in range(RELAPSES):
        named.append(cluster.answer().relapsing)
        cluster.restart(1)
        cluster.report(0, 100, 100)
    assert (any(named), cluster.answer().relapsing) == (False, ("w1",))
    status = SequencerStatus("log-0", 0, 0, True, relapsing=("w1",))
    assert warnings_of(status, [])[0].startswith("w1 is in a crash loop")
    assert cluster.write(1) == [DONE]
    assert cluster.admission.relapsing(RELAPSE_SPAN_S) == ()


def test_a_dead_workers_last_report_does_not_count_as_its_successor_catching_up():
    cluster = Cluster()
    cluster.report(0, 100, 100)
    cluster.restart(CRASH_LOOP_RESTARTS)
    assert (cluster.write(1), cluster.answer().crash_looping) == ([WAIT], ("w1",))


def test_removals_have_some_of_an_outages_backlog_to_themselves():
    cluster = Cluster()
    assert cluster.write(1, size_bytes=2 * OUTAGE_BYTES_PER_CORE + 1) == [DONE]
    assert cluster.write(1, 0, size_bytes=2 * REMOVAL_BYTES_PER_CORE) == [WAIT, DONE]
    assert cluster.write(0) == [WAIT]


def test_replicas_that_have_been_replaced_are_forgotten():
    cluster = Cluster()
    cluster.report(0, 0, 0)
    cluster.restart(CRASH_LOOP_RESTARTS)
    cluster.admission.note_serving({1: 2})
    assert (cluster.admission.workers_at(0, 0.0, [0, 1]), cluster.admission.crash_looping) == (
        0,
        (),
    )
