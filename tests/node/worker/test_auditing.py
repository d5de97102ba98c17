"""What is made of audit reports: in the background, and by `graphtide verify`."""

import asyncio
import copy
from collections import deque
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from graphtide.dataflow.ports import AUDIT, AuditReport
from graphtide.metadata.membership import Assignment
from graphtide.metadata.worker_status import WorkerStatus
from graphtide.metadata.worker_totals import PhaseTime
from graphtide.node import verify as verifying
from graphtide.node.verify import Verification
from graphtide.node.worker.audits import AuditWatch, Digests, Disputes


def report(digest: int, aggregators: int = 0, mirrors: int = 0) -> AuditReport:
    return AuditReport(9, 0, 1, aggregators, mirrors, digest)


def test_digests_are_compared_only_at_the_same_position() -> None:
    digests = Digests()
    assert digests.dissenters(replica=0, position=5, digest=111) == []
    assert digests.dissenters(replica=0, position=9, digest=222) == []
    assert digests.dissenters(replica=1, position=5, digest=111) == []
    assert digests.dissenters(replica=1, position=9, digest=333) == [0]


@pytest.mark.parametrize("echoes", [0, 1])
def test_a_worker_compares_its_digest_once_whether_or_not_the_log_brings_it_back(echoes) -> None:
    log, outlet, own = Mock(), Mock(), report(111)
    watch = AuditWatch(log, Mock(), Assignment(0, 0), deque([own]), [outlet])
    watch._announce(own)
    theirs = msgspec.msgpack.encode({"replica": 1, "position": own.position, "digest": 222})
    for body in [theirs, *[log.publish.call_args.args[1]] * echoes]:
        watch._compare(SimpleNamespace(body=body))
    outlet.withhold.assert_called_with(True)
    assert watch.disagreements == 1


def test_digests_are_not_compared_with_those_of_a_release_whose_bits_differ() -> None:
    log, replica = Mock(), Mock(workers=1, model="abc", layout=Mock(tables=""))
    watch = AuditWatch(log, replica, Assignment(0, 0), deque(), [])
    watch._announce(report(111))
    subject = log.publish.call_args.args[0]
    assert subject.startswith("workers.digests.1.abc")
    assert subject != "workers.digests.1.abc.0"  # where 0.9.0 announces and listens


def test_a_dispute_ends_only_when_later_audits_have_covered_its_stripe() -> None:
    def is_open_after(position: int, stripe: int, stripes: int, is_upheld: bool = True) -> bool:
        disputes.note(AuditReport(position, stripe, stripes, 0, 0, 0), is_upheld)
        return disputes.is_any_open

    disputes = Disputes()
    assert not is_open_after(5, 0, 2)
    assert is_open_after(9, 7, 256, is_upheld=False)
    assert is_open_after(3, 7, 256)  # from a replica that lags
    assert is_open_after(4, 0, 1)
    assert is_open_after(10, 8, 256)
    assert is_open_after(11, 1, 2)
    assert not is_open_after(12, 0, 2)
    assert is_open_after(13, 9, 256, is_upheld=False)
    assert not is_open_after(14, 9, 256)


def test_partitions_may_differ_but_replicas_may_not() -> None:
    reports = {Assignment(r, p): report(digest=p) for r in range(2) for p in range(2)}
    assert Verification(9, reports).findings == []
    reports[Assignment(1, 1)] = report(digest=7)
    assert Verification(9, reports).findings == ["the replicas differ on partition 1"]


def test_a_finding_in_an_early_stripe_outlasts_the_later_ones() -> None:
    early = Verification(9, {Assignment(0, 0): report(1, mirrors=1), Assignment(1, 0): report(2)})
    late = Verification(12, dict.fromkeys(early.reports, report(2**63 - 1)))
    assert early.followed_by(late).findings == early.findings
    assert len(early.findings) == 2


def test_a_wrong_aggregator_or_mirror_is_a_finding() -> None:
    reports = {Assignment(0, 0): report(0, aggregators=1), Assignment(0, 1): report(1, mirrors=2)}
    first, second = Verification(9, reports).findings
    assert "partition 0 had 1 wrong aggregators" in first
    assert "2 wrong mirrors" in second


@pytest.mark.parametrize(
    ("vertices", "vertex_s", "fixed_s", "stripes", "trials"),
    [
        (100, 1e-3, 0, 1, 0),
        (99_999, 4.99e-6, 0, 5, 1),
        (99_999, 4.99e-5, 0, 50, 1),
        (10**8, 1e-5, 0, 255, 0),
        (10**6, 1e-6, 0.03, 17, 4),
    ],
)
def test_verify_has_as_many_stripes_as_their_time_calls_for(
    monkeypatch, vertices, vertex_s, fixed_s, stripes, trials
) -> None:
    status, marks = WorkerStatus(node="w", pid=1, incarnation="a"), []
    status.counters.vertices = vertices
    status.phases.totals[AUDIT] = spent = PhaseTime(wall_s=7)

    async def gather(*_):
        return [copy.deepcopy(status)]

    async def audit(_, mark, __):
        marks.append((mark.stripe, mark.stripes))
        spent.wall_s += fixed_s + vertices * vertex_s / mark.stripes
        return Verification(len(marks), {Assignment(0, 0): report(0, mirrors=len(marks) == 1)})

    monkeypatch.setattr(verifying, "gather_status", gather)
    monkeypatch.setattr(verifying, "_audit", audit)
    assert asyncio.run(verifying.verify(Mock(), 60)).findings  # those of the trial count
    assert marks[-stripes:] == [(stripe, stripes) for stripe in range(stripes)]
    assert len(marks) == stripes + trials
