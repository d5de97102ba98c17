"""What `status` makes of where the workers are."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from graphtide.cli.display import _headline
from graphtide.cluster import status
from graphtide.cluster.settings import LOG_NAMES
from graphtide.dataflow.counters import Counters
from graphtide.log.stream_replicas import StreamHealth
from graphtide.metadata.membership import Assignment, Member
from graphtide.metadata.topology import STAND_IN_MODEL, Design, Topology, model_name
from graphtide.metadata.worker_status import MEMORY, WorkerStatus, too_small
from graphtide.model.files import stand_in
from graphtide.protocol.access import Access
from graphtide.snapshots.copies import SnapshotStatus

TOPOLOGY = Topology().with_load_begun().with_first_replicas(Design(2, 2, "model", 4), 0)


def surveyed(monkeypatch, assignments, spares="", topology=TOPOLOGY):
    """`assignments` has a host for each assignment of the topology, and `spares` one for each
    spare.
    """
    members = {
        key: Member(str(key), "x", (host, 1), (host, 2))
        for key, host in zip(topology.assignments(), assignments, strict=True)
    }
    workers = [WorkerStatus(node=host, pid=1, incarnation="x", host=host) for host in spares]

    async def ask(*_):
        return status.Answers(topology=topology, members=members, workers=workers)

    monkeypatch.setattr(status, "_connect_and_ask", ask)
    return status.survey(Access([], ""))


def test_a_machine_that_serves_in_two_replicas_is_named(monkeypatch):
    found = surveyed(monkeypatch, "abbc")
    assert found.shared_machines == ["b"]
    assert "losing b would stop more than one replica" in _headline(found)
    assert surveyed(monkeypatch, "aaaa", spares="b").shared_machines == ["a"]


@pytest.mark.parametrize(
    "failure",
    [{"audit_findings": 1}, {"disagreements": 1}, {"counters": Counters(checksum_mismatches=1)}],
)
def test_a_cluster_is_not_healthy_while_a_worker_has_failed_a_check(monkeypatch, failure):
    def shown(**fields):
        worker = WorkerStatus(node="worker-3", pid=1, incarnation="x", **fields)

        async def ask(*_):
            return status.Answers(workers=[worker])

        monkeypatch.setattr(status, "_connect_and_ask", ask)
        monkeypatch.setattr(status, "_amiss", lambda *_: None)
        found = status.survey(Access([], ""))
        return " ".join([_headline(found), *found.warnings])

    assert "healthy" in shown()
    assert "healthy" not in shown(**failure)
    assert "worker-3 has failed an audit or a checksum" in shown(**failure)


def test_the_stand_in_is_known_by_its_name():
    assert model_name(stand_in()) == STAND_IN_MODEL


def test_none_is_named_if_replicas_are_apart_or_there_is_only_one_machine(monkeypatch):
    joining = TOPOLOGY.with_successors(Design(1, 1, "model", 4))
    for assignments in ("aabb", "aaaa", ["127.0.0.1", "127.0.0.2"] * 2):
        assert surveyed(monkeypatch, assignments).shared_machines == []
    assert surveyed(monkeypatch, "aabba", topology=joining).shared_machines == []


def test_a_node_is_ready_only_once_another_could_be_stopped():
    def worker(name, replica=None, **fields):
        assignment = None if replica is None else Assignment(replica, 0)
        return WorkerStatus(node=name, pid=1, incarnation="x", assignment=assignment, **fields)

    def ready(*workers, verified=(), copies=()):
        answers = status.Answers(
            topology=Topology().with_load_begun().with_first_replicas(Design(2, 1, "model", 4), 0),
            workers=list(workers),
            caught_up={"log-0"},
            verified=set(verified),
            streams={"order": SimpleNamespace(is_current=dict.fromkeys(copies, True))},
        )
        return {name for name in ("a", "b", "spare", "log-0") if status._is_ready(answers, name)}

    fresh, spare = worker("a", 0, serving=True, stale=False), worker("spare")
    assert ready(fresh, worker("b", 1, serving=True, stale=False), spare) == {"a", "b", "spare"}
    assert ready(fresh, worker("b", 1, serving=True), spare) == {"a"}
    assert ready(fresh, worker("b")) == {"a"}
    assert ready(verified=["log-0"], copies=["log-0"]) == {"log-0"}
    assert ready(verified=["log-0"]) == ready(copies=["log-0"]) == set()


def test_a_log_node_that_its_leader_gets_no_answer_from_is_named():
    order = StreamHealth(
        "order", "log-0", 2, 1, 9, 99, {"log-0": True, "log-1": False, "log-2": True}
    )
    amiss = status._amiss(status.Answers(streams={"order": order}), status.NO_ROSTER)
    assert amiss == "current copies of the stream order, on log-1"


def sound_log(*snapshots, **fields):
    """The answers of a cluster whose log lacks nothing, with one fresh worker."""
    order = StreamHealth("order", "log-0", 3, 1, 9, 99, dict.fromkeys(LOG_NAMES, True))
    worker = WorkerStatus(
        node="w", pid=1, incarnation="x", assignment=Assignment(0, 0), serving=True, stale=False
    )
    return status.Answers(
        topology=Topology().with_load_begun().with_first_replicas(Design(1, 1, "model", 4), 0),
        sequencer=SimpleNamespace(crash_looping=()),
        streams={"order": order},
        caught_up=set(LOG_NAMES),
        verified=set(LOG_NAMES),
        workers=[worker],
        snapshots=list(snapshots),
        **fields,
    )


def ready_nodes(answers):
    return {name for name in (*LOG_NAMES, "w") if status._is_ready(answers, name)}


@pytest.mark.parametrize(
    ("snapshot", "ready", "log_has_copies", "amiss"),
    [
        (SnapshotStatus(5, 3, LOG_NAMES), {*LOG_NAMES, "w"}, True, None),
        (SnapshotStatus(5, 2, LOG_NAMES, ("log-0",)), {"log-1", "log-2", "w"}, False, "copies of"),
        (SnapshotStatus(5, 1, LOG_NAMES, ("log-0", "log-1")), set(), False, "copies of"),
        (SnapshotStatus(5, 2, ("log-0", "log-1")), {*LOG_NAMES, "w"}, False, "copies of"),
        (SnapshotStatus(5, 2, ("a", "b", "w"), ("w",)), set(LOG_NAMES), True, "copies of"),
        (SnapshotStatus(5, None, ()), {*LOG_NAMES, "w"}, True, None),
        (SnapshotStatus(5, 0, ()), set(LOG_NAMES), True, "in the bucket"),
        (None, set(), False, "copies of"),
    ],
)
def test_no_signal_says_go_ahead_while_a_snapshot_lacks_copies(
    snapshot, ready, log_has_copies, amiss
):
    answers = sound_log(snapshot)
    assert ready_nodes(answers) == ready
    assert status._log_has_copies(answers) == log_has_copies
    found = status._amiss(answers, status.NO_ROSTER)
    assert amiss in found if amiss else found is None


def test_snapshots_that_could_not_be_looked_up_are_not_taken_for_safe():
    assert not ready_nodes(sound_log(may_be_loaded=True))
    assert not status._log_has_copies(sound_log(may_be_loaded=True))


@pytest.mark.parametrize(
    ("old", "new", "takes_over"),
    [
        (0.8, 0.94, True),
        (0.8, 0.97, False),
        (0.953, 0.97, True),
        (0.953, 1.05, False),
        (1.1, 1.05, True),
    ],
)
def test_full_workers_take_over_only_from_full_ones_and_no_further_past_the_limit(
    old, new, takes_over
):
    def at(fullness):
        fields = {"fullness": {MEMORY: fullness}, "room": 1000 * (fullness < 0.95)}
        return [WorkerStatus(node="w", pid=1, incarnation="x", **fields)]

    assert (too_small(at(new), at(old)) is None) == takes_over


def test_workers_that_withhold_their_rows_are_not_healthy():
    def amiss(withheld):
        workers = [
            WorkerStatus(
                node=str(key), pid=1, incarnation="", host="", cores=1, assignment=Assignment(*key)
            )
            for key in TOPOLOGY.assignments()
        ]
        for each in workers:
            each.serving, each.stale, each.withheld = True, False, withheld
        answers = status.Answers(workers=workers)
        return status._amiss_among_workers(TOPOLOGY, answers, status.NO_ROSTER)

    assert (amiss(withheld=False), amiss(withheld=True)) == (None, "fresh rows in replica 0")


def test_a_failed_audit_is_degraded_even_while_rows_are_withheld():
    found = Mock(nodes=[], amiss="fresh rows", skipped=0, audit_failures=1, shared_machines=[])
    found.sequencer, found.short = None, []
    assert "degraded[/]; run `graphtide verify`; [yellow]waiting for" in _headline(found)
