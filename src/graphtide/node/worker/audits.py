"""Making the background audits heard, and comparing their digests between replicas.

The dataflow repairs its own findings. Digests that differ although no worker found itself wrong
mean that some rows differ. Unless a majority shares its digest, a worker cannot tell whether it is
the wrong one. So it gives no rows until that stripe's vertices are found equal, or it is restarted.

All replicas load the same snapshots, so a wrong one would spread. A worker in dispute saves none,
unless no majority is against it and the others have gone. A majority replaces the snapshot at once.
"""

import asyncio
import logging
import math
import time
from collections import Counter, deque
from collections.abc import Sequence
from typing import Protocol

import msgspec

from graphtide.dataflow.ports import AuditReport
from graphtide.log.connection import Log, Message
from graphtide.metadata.membership import Assignment
from graphtide.metadata.topology import Replica
from graphtide.protocol.formats import PEER_FORMAT

CHECK_INTERVAL_S = 0.5
POSITIONS_KEPT = 64
ALONE_AFTER_S = 20.0  # a worker that has only crashed, or been replaced, has its snapshot by then

logger = logging.getLogger(__name__)


class _Announcement(msgspec.Struct, frozen=True):
    replica: int
    position: int
    digest: int


class Outlet(Protocol):
    """A way for a worker's rows to reach a client."""

    def withhold(self, is_withheld: bool) -> None: ...


class Digests:
    """The recent digests of one partition. Pure."""

    def __init__(self) -> None:
        self._by_position: dict[int, dict[int, int]] = {}

    def dissenters(self, replica: int, position: int, digest: int) -> list[int]:
        """Note a digest, and return the replicas that gave a different one for the position."""
        by_replica = self._by_position.setdefault(position, {})
        by_replica[replica] = digest
        if len(self._by_position) > POSITIONS_KEPT:
            del self._by_position[min(self._by_position)]
        return [other for other, theirs in by_replica.items() if theirs != digest]

    def is_upheld(self, replica: int, position: int) -> bool | None:
        """Whether most digests for the position are this replica's; None until it is compared."""
        by_replica = self._by_position.get(position, {})
        if replica not in by_replica or len(by_replica) < 2:
            return None
        return 2 * list(by_replica.values()).count(by_replica[replica]) > len(by_replica)

    def has_any(self, position: int) -> bool:
        return position in self._by_position

    def is_unanimous(self, position: int) -> bool:
        return len(set(self._by_position[position].values())) == 1

    def has_majority(self, position: int) -> bool:
        """Whether any replica's digest is upheld."""
        return any(self.is_upheld(each, position) for each in self._by_position.get(position, {}))


class Disputes:
    """Which stripes' rows may be wrong, by the latest comparison of each. Pure.

    `verify` divides the vertices otherwise than routine audits do. So a dispute also ends once
    every stripe of any one division has been upheld at a later position.
    """

    def __init__(self) -> None:
        self._latest: dict[tuple[int, int], tuple[int, bool]] = {}  # position, and whether upheld

    def note(self, report: AuditReport, is_upheld: bool) -> None:
        """Digests come late from a replica that lags, and then say nothing of newer rows."""
        stripe = report.stripe, report.stripes
        if report.position >= self._latest.get(stripe, (0, False))[0]:
            self._latest[stripe] = report.position, is_upheld

    @property
    def is_any_open(self) -> bool:
        disputed = [position for position, is_upheld in self._latest.values() if not is_upheld]
        if not disputed:
            return False
        last = max(disputed)
        since = Counter(stripes for (_, stripes), (at, _) in self._latest.items() if at > last)
        return all(upheld < stripes for stripes, upheld in since.items())


class AuditWatch:
    """Looks at each report that the dataflow appends to `reports`."""

    def __init__(
        self,
        log: Log,
        replica: Replica,
        assignment: Assignment,
        reports: deque[AuditReport],
        outlets: Sequence[Outlet],
    ) -> None:
        self.findings = 0
        self.disagreements = 0
        self._log = log
        self._assignment = assignment
        self._reports = reports
        # Only replicas of one size, model, tables and arithmetic have the same digests.
        tables = f"-{replica.layout.tables}" if replica.layout.tables else ""
        alike = f"{replica.workers}.{replica.model}{tables}-{PEER_FORMAT}"
        self._subject = f"workers.digests.{alike}.{assignment.partition}"
        self._digests = Digests()
        self._outlets = outlets
        self._disputes = Disputes()
        self._verdicts = Disputes()  # only those comparisons that a majority has decided
        self._dissent = Disputes()  # in which only a digest that all share counts as upheld
        self._unanswered_s = math.inf  # its first announcement since another's was heard

    def objection(self) -> str:
        """Why this worker must save no snapshot now, if it must not."""
        if self._verdicts.is_any_open:
            return "the other replicas have outvoted this one"
        is_alone = time.monotonic() - self._unanswered_s > ALONE_AFTER_S
        if self._disputes.is_any_open and not is_alone:
            return "another replica disagrees, and either may be wrong"
        return ""

    def has_outvoted_another(self) -> bool:
        """Whether it is of a majority, against a replica that may have saved the snapshot."""
        return self._dissent.is_any_open and not self._disputes.is_any_open

    async def run(self) -> None:
        """Watch until cancelled."""
        seen = -1
        with self._log.subscription(self._subject, self._compare):
            while True:
                await asyncio.sleep(CHECK_INTERVAL_S)
                for report in list(self._reports):
                    if report.position > seen:
                        seen = report.position
                        self._announce(report)

    def _announce(self, report: AuditReport) -> None:
        if report.has_findings:
            self.findings += 1
            logger.critical("AUDIT FAILED, so the derived state is being rebuilt: %s", report)
            return  # its digest would only cast doubt on the others
        announcement = _Announcement(self._assignment.replica, report.position, report.digest)
        if not self._digests.has_any(report.position):
            self._unanswered_s = min(self._unanswered_s, time.monotonic())
        self._log.publish(self._subject, msgspec.msgpack.encode(announcement))
        self._note(announcement)  # the message may be lost, even on its way back here

    def _compare(self, message: Message) -> None:
        try:
            heard = msgspec.msgpack.decode(message.body, type=_Announcement)
        except msgspec.DecodeError as error:
            logger.warning("ignoring a malformed digest: %s", error)
            return
        if heard.replica != self._assignment.replica:
            self._unanswered_s = math.inf
            self._note(heard)

    def _note(self, heard: _Announcement) -> None:
        if dissenters := self._digests.dissenters(heard.replica, heard.position, heard.digest):
            self.disagreements += 1
            logger.critical(
                "REPLICAS DISAGREE on partition %d at position %d: %d against %s",
                self._assignment.partition,
                heard.position,
                heard.replica,
                dissenters,
            )
        self._settle(heard.position)

    def _settle(self, position: int) -> None:
        is_upheld = self._digests.is_upheld(self._assignment.replica, position)
        if is_upheld is not None:
            for report in list(self._reports):
                if report.position == position:
                    self._disputes.note(report, is_upheld)
                    self._dissent.note(report, self._digests.is_unanimous(position))
                    if self._digests.has_majority(position):
                        self._verdicts.note(report, is_upheld)
            for outlet in self._outlets:
                outlet.withhold(self._disputes.is_any_open)
