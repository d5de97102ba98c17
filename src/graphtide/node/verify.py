"""An audit of every vertex on every replica, on demand, a stripe at a time."""

import asyncio
import logging
import math
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple, Self

from graphtide.dataflow.ports import AUDIT, ROUTINE_STRIPES, AuditReport
from graphtide.log.connection import Log
from graphtide.log.messages import Mark
from graphtide.log.registry import Registry
from graphtide.log.writer import LogWriter
from graphtide.metadata.membership import Assignment
from graphtide.metadata.topology import read_topology
from graphtide.metadata.worker_status import WorkerStatus, gather_status
from graphtide.metadata.worker_totals import PhaseTime
from graphtide.protocol.errors import Unavailable

ATTEMPTS = 3
POLL_S = 0.25
FIRST_POLL_S = 0.01  # after a mark, and `POLL_S_PER_WORKER` more. Later ones are ever longer
POLL_S_PER_WORKER = 0.001
POLL_GROWTH = 1.2
STRIPE_S = 0.1  # for which a stripe should hold up the slowest worker
WORTH_WIDENING = 0.9  # of the stripes: with fewer, the audit begins again
FEWEST_VERTICES = 500  # in a stripe, for each core

logger = logging.getLogger(__name__)


class Verification(NamedTuple):
    """The outcome of one audit. All is well if there are no findings."""

    position: int
    reports: dict[Assignment, AuditReport]
    candidates: Mapping[int, str] = {}  # their names, by replica

    @property
    def findings(self) -> list[str]:
        """A sentence for each thing that was wrong."""
        findings = []
        digests = defaultdict(set)
        for assignment, report in sorted(self.reports.items()):
            digests[self.candidates.get(assignment.replica), assignment.partition].add(
                report.digest
            )
            if report.has_findings:
                findings.append(
                    f"replica {assignment.replica}, partition {assignment.partition} had"
                    f" {report.wrong_aggregators} wrong aggregators and {report.wrong_mirrors}"
                    " wrong mirrors, and is rebuilding them"
                )
        return findings + [
            f"the replicas{f' of {name!r}' if name else ''} differ on partition {partition}"
            for (name, partition), found in digests.items()
            if len(found) > 1
        ]

    def followed_by(self, later: Self) -> Self:
        """Both as one. Digests add up, as they do over the vertices of a stripe."""
        reports = dict(later.reports)
        for assignment in reports.keys() & self.reports.keys():
            one, other = self.reports[assignment], reports[assignment]
            reports[assignment] = other._replace(
                wrong_aggregators=one.wrong_aggregators + other.wrong_aggregators,
                wrong_mirrors=one.wrong_mirrors + other.wrong_mirrors,
                digest=(one.digest + other.digest) % 2**63,
            )
        return later._replace(reports=reports)


async def verify(
    log: Log, timeout_s: float, report: Callable[[float], None] = lambda _: None
) -> Verification:
    """Audit every stripe in turn. Raises `Unavailable` if a report is missing for `timeout_s`.

    Trials show how many there must be. A narrow stripe's time is mostly fixed, so they go on with
    ever wider ones. Each worker's reports are added up, and so are those of several positions.
    """
    statuses = await gather_status(log, None, POLL_S)
    most = max((each.counters.vertices / each.cores for each in statuses), default=0)
    stripes = min(1 + int(most / FEWEST_VERTICES), ROUTINE_STRIPES - 1)
    whole = await _audit_patiently(log, Mark(0, stripes), timeout_s)
    while stripes > 1:
        before, statuses = statuses, await gather_status(log, len(statuses), POLL_S)
        share = _longest_auditing_s(before, statuses) / STRIPE_S
        if (enough := max(1, math.ceil(stripes * min(1, share)))) > WORTH_WIDENING * stripes:
            break
        stripes = enough
        whole = whole.followed_by(await _audit_patiently(log, Mark(0, stripes), timeout_s))
    for stripe in range(1, stripes):
        report(stripe / stripes)
        whole = whole.followed_by(await _audit_patiently(log, Mark(stripe, stripes), timeout_s))
    return whole


def _longest_auditing_s(before: Sequence[WorkerStatus], after: Sequence[WorkerStatus]) -> float:
    """That any worker has spent between the two. It is infinite if none has answered twice."""
    earlier, later = (
        {each.incarnation: each.phases.totals.get(AUDIT, PhaseTime()).wall_s for each in statuses}
        for statuses in (before, after)
    )
    return max((later[each] - earlier[each] for each in later.keys() & earlier), default=math.inf)


async def _audit_patiently(log: Log, mark: Mark, timeout_s: float) -> Verification:
    """A replica that is recovering passes over marks, so one that goes unanswered is made again."""
    for _ in range(ATTEMPTS):
        try:
            async with asyncio.timeout(timeout_s / ATTEMPTS):
                return await _audit(log, mark, timeout_s)
        except TimeoutError:
            logger.warning("not every worker has answered the audit's mark")
    raise Unavailable(f"not every worker finished an audit within {timeout_s:g} s")


async def _audit(log: Log, mark: Mark, timeout_s: float) -> Verification:
    readable = (await read_topology(Registry(log))).readable
    assignments = {
        Assignment(each.number, index) for each in readable for index in range(each.workers)
    }
    position = await LogWriter(log).mark_audit(mark.stripe, mark.stripes, timeout_s)
    reports: dict[Assignment, AuditReport] = {}
    poll_s = FIRST_POLL_S + POLL_S_PER_WORKER * len(assignments)
    while len(reports) < len(assignments):
        for status in await gather_status(log, None, min(poll_s, POLL_S)):
            for report in status.audits:
                if status.assignment in assignments and report.position == position:
                    reports[status.assignment] = report
        poll_s *= POLL_GROWTH
    return Verification(position, reports, {x.number: x.name for x in readable if x.name})
