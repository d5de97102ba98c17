"""What log nodes report about their disks and links, and what follows for the sequencer.

Each log node publishes a report several times a second, on itself and on the nodes that it hears.
So a node whose server is down is still reported on.

Only snapshots let the log be trimmed, so writes must stop while the next ones still fit. A log node
knows those that it has, and workers report how much larger the next will be. Well before that,
the sequencer asks for snapshots that are not yet due.

Clients store a batch before they learn that it is refused, so the log needs headroom too. That
grows with the log: if it is the log that fills a disk, an operator has nothing to delete.
"""

import asyncio
import math
from collections.abc import Callable
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Literal

import msgspec

from graphtide.log.connection import Log
from graphtide.log.nats.client.streams import COPIES
from graphtide.system.events import happens_within

LEFT_FOR_LOG_BYTES = 64 << 20  # of a disk, that snapshots leave free
OVERFLOW_SUFFIX = ".overflow"  # of an empty file beside a snapshot, if the next can go elsewhere
HELD_ROOM = "successor.room"  # a store's file that holds the room of its next snapshot
LEAST_WORTH_TRIMMING_BYTES = 256 << 20
CROWDED_SHARE = 1 / 3  # of the log's room
REPORT_LIFE_S = 2.0
GROWTH_LIFE_S = 30.0  # while other workers report: in an outage, the last reports stand

_HEADROOM_SHARE, _MOST_HEADROOM_BYTES = 0.25, 4 << 30  # of the log's size
_SUBJECT = "log.health"
_GROWTH_SUBJECT = "log.growth"
_TRIMMING_SUBJECT = "log.trimming"
_REPORT_WAIT_S = 0.3
_QUORUM = COPIES // 2 + 1

FaultKind = Literal["slow disk", "cut link", "slow network", "lossy network"]


class DiskSpace(msgspec.Struct, frozen=True, array_like=True):
    """The room on one log node's disk."""

    free_bytes: int = 0
    needed_bytes: int = 0  # to go on taking writes

    @property
    def is_low(self) -> bool:
        return self.free_bytes < self.needed_bytes


def held_bytes(snapshots: Path) -> int:
    """The room that the store with this folder holds for its next snapshot."""
    try:
        return (snapshots / HELD_ROOM).stat().st_size
    except FileNotFoundError:
        return 0


class LogFault(msgspec.Struct, frozen=True):
    """What makes some nodes unfit to lead: see `graphtide.log.nats.server.leadership`."""

    kind: FaultKind
    nodes: tuple[str, ...]  # two, if it is the link between them

    @property
    def awaited(self) -> str:
        names = " and ".join(self.nodes)
        network = f"the link between {names}" if len(self.nodes) > 1 else f"the network of {names}"
        return {
            "slow disk": f"the disk of {names} to be as fast as the others",
            "cut link": network,
            "slow network": f"{network} to be as fast as the others",
            "lossy network": f"{network} to stop losing packets",
        }[self.kind]


class HealthReport(msgspec.Struct, frozen=True):
    """The log nodes, as one of them sees them."""

    disks: dict[str, DiskSpace] = {}  # by node
    fault: LogFault | None = None
    node: str = ""  # whose view this is
    awaited: dict[str, str] = {}  # by node: what keeps its server from starting or voting

    def problems(self) -> dict[str, str]:
        """What each node in trouble is waiting for."""
        faulty = dict.fromkeys(self.fault.nodes, self.fault.awaited) if self.fault else {}
        return (
            self.awaited
            | faulty
            | {
                node: f"room on the disk of {node} ({disk.free_bytes >> 20} MiB are free, "
                f"and it needs {disk.needed_bytes >> 20})"
                for node, disk in sorted(self.disks.items())
                if disk.is_low
            }
        )


class Growth(msgspec.Struct, frozen=True):
    """How much larger a partition's next snapshot will be than the one that these stores have."""

    layout: int
    partition: int
    stores: tuple[str, ...]
    size_bytes: int


class LogHealth:
    """The recent reports, put together. No I/O, and time is an argument.

    Only reports on a quorum of disks change its verdict. Silence does not: reports stop while the
    servers restart, which is just what a full disk makes them do.
    """

    def __init__(self) -> None:
        self.is_known = False  # whether there has been a verdict
        self.refusal: str | None = None  # why writes must be refused, if they must
        self.backlog_bytes = 0  # of batches whose growth no worker has reported yet
        self.log_bytes = 0  # of batches that have not been trimmed
        self._spare_bytes = math.inf  # that a quorum of disks have beyond their needs
        self._disks: dict[str, tuple[DiskSpace, float]] = {}
        self._growth: dict[tuple[int, int], tuple[Growth, float]] = {}

    def note_growth(self, growth: Growth, now_s: float) -> None:
        if self._disks.keys() & growth.stores or (growth.layout, growth.partition) in self._growth:
            self._growth[growth.layout, growth.partition] = growth, now_s
        self._growth = {
            key: each for key, each in self._growth.items() if now_s - each[1] < GROWTH_LIFE_S
        }

    def note(self, report: HealthReport, now_s: float) -> None:
        self._disks |= {node: (disk, now_s) for node, disk in report.disks.items()}
        recent = {
            node: self._with_other_needs(node, disk)
            for node, (disk, at_s) in self._disks.items()
            if now_s - at_s < REPORT_LIFE_S
        }
        if len(recent) >= _QUORUM:
            self.is_known, self.refusal = True, _refusal(recent)
            spare = sorted(disk.free_bytes - disk.needed_bytes for disk in recent.values())
            self._spare_bytes = spare[-_QUORUM]

    def wants_snapshots(self, log_bytes: int) -> bool:
        """Once the log has a third of its room. The rest is for what comes while they are saved."""
        return self.used_share(log_bytes) >= CROWDED_SHARE

    def used_share(self, log_bytes: int) -> float:
        """Of the room that the log has on its disks. 0 while trimming would not help."""
        if log_bytes < LEAST_WORTH_TRIMMING_BYTES:
            return 0.0
        return log_bytes / (log_bytes + max(0, self._spare_bytes))

    def _with_other_needs(self, node: str, disk: DiskSpace) -> DiskSpace:
        """Growth counts once for each copy, since all may be on one disk."""
        sizes = [each.size_bytes for each, _ in self._growth.values() if node in each.stores]
        more_bytes = COPIES * sum(sizes) + self.backlog_bytes if sizes else 0
        headroom_bytes = min(int(_HEADROOM_SHARE * self.log_bytes), _MOST_HEADROOM_BYTES)
        return DiskSpace(disk.free_bytes, disk.needed_bytes + more_bytes + headroom_bytes)


def _refusal(disks: dict[str, DiskSpace]) -> str | None:
    """One full disk is left to fail on its own."""
    low = sorted(node for node, disk in disks.items() if disk.is_low)
    if len(disks) - len(low) >= _QUORUM:
        return None
    return f"the log is running out of disk space on {', '.join(low)}"


def publish_report(log: Log, report: HealthReport) -> None:
    log.publish(_SUBJECT, msgspec.msgpack.encode(report))


def watching_reports(
    log: Log, on_report: Callable[[HealthReport], None]
) -> AbstractContextManager[None]:
    """Call `on_report` with each, for as long as the block runs."""
    decoder = msgspec.msgpack.Decoder(HealthReport)
    return log.subscription(_SUBJECT, lambda message: on_report(decoder.decode(message.body)))


def publish_growth(log: Log, growth: Growth) -> None:
    log.publish(_GROWTH_SUBJECT, msgspec.msgpack.encode(growth))


def watching_growth(log: Log, on_growth: Callable[[Growth], None]) -> AbstractContextManager[None]:
    """Call `on_growth` with each report, for as long as the block runs."""
    decoder = msgspec.msgpack.Decoder(Growth)
    return log.subscription(_GROWTH_SUBJECT, lambda each: on_growth(decoder.decode(each.body)))


def ask_for_snapshots(log: Log, position: int) -> None:
    """In place of all that are from before this position."""
    log.publish(_TRIMMING_SUBJECT, b"%d" % position)


def hearing_snapshot_requests(
    log: Log, note: Callable[[int], None]
) -> AbstractContextManager[None]:
    """Call `note` with the position of each, for as long as the block runs."""
    return log.subscription(_TRIMMING_SUBJECT, lambda each: note(int(each.body)), is_hint=True)


async def gather_reports(log: Log) -> HealthReport:
    """One report from each node that sends one in time, put together."""
    reports: dict[str, HealthReport] = {}
    are_all_in = asyncio.Event()

    def note(report: HealthReport) -> None:
        reports[report.node] = report
        if len(reports) == COPIES:
            are_all_in.set()

    with watching_reports(log, note):
        await happens_within(are_all_in, _REPORT_WAIT_S)
    return HealthReport(
        {node: disk for each in reports.values() for node, disk in each.disks.items()},
        next((each.fault for each in reports.values() if each.fault), None),
        awaited={node: what for each in reports.values() for node, what in each.awaited.items()},
    )
