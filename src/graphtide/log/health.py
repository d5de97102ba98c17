"""What log nodes report about their disks, and what follows from that for writes.

Each log node publishes a report several times a second, on itself and on the nodes that it hears.
So a node whose server is down is still reported on. Servers that someone else runs publish none.
"""

import asyncio
import contextlib
from collections.abc import Callable
from contextlib import AbstractContextManager

import msgspec

from graphtide.log.connection import Log
from graphtide.log.streams import COPIES

REPORT_LIFE_S = 2.0

_SUBJECT = "log.health"
_REPORT_WAIT_S = 0.5
_QUORUM = COPIES // 2 + 1


class DiskSpace(msgspec.Struct, frozen=True):
    """The room on one log node's disk."""

    free_bytes: int = 0
    needed_bytes: int = 0  # to go on taking writes

    @property
    def is_low(self) -> bool:
        return self.free_bytes < self.needed_bytes


class HealthReport(msgspec.Struct, frozen=True):
    """The log nodes, as one of them sees them."""

    disks: dict[str, DiskSpace] = {}  # by node

    def problems(self) -> dict[str, str]:
        """What each node in trouble is waiting for."""
        return {
            node: f"room on the disk of {node} ({disk.free_bytes >> 20} MiB are free, "
            f"and it needs {disk.needed_bytes >> 20})"
            for node, disk in sorted(self.disks.items())
            if disk.is_low
        }


class LogHealth:
    """The recent reports, put together. No I/O, and time is an argument."""

    def __init__(self) -> None:
        self._disks: dict[str, tuple[DiskSpace, float]] = {}

    def note(self, report: HealthReport, now_s: float) -> None:
        self._disks |= {node: (disk, now_s) for node, disk in report.disks.items()}

    def refusal(self, now_s: float) -> str | None:
        """Why writes must be refused, if they must. One full disk is left to fail on its own."""
        disks = {
            node: disk for node, (disk, at_s) in self._disks.items() if now_s - at_s < REPORT_LIFE_S
        }
        low = sorted(node for node, disk in disks.items() if disk.is_low)
        if low and len(disks) - len(low) < _QUORUM:
            return f"the log is running out of disk space on {', '.join(low)}"
        return None


def publish_report(log: Log, report: HealthReport) -> None:
    log.publish(_SUBJECT, msgspec.msgpack.encode(report))


def watching_reports(
    log: Log, on_report: Callable[[HealthReport], None]
) -> AbstractContextManager[None]:
    """Call `on_report` with each, for as long as the block runs."""
    decoder = msgspec.msgpack.Decoder(HealthReport)
    return log.subscription(_SUBJECT, lambda message: on_report(decoder.decode(message.body)))


async def next_report(log: Log) -> HealthReport:
    """The next report from any node, or an empty one if none comes in time."""
    reports: asyncio.Queue[HealthReport] = asyncio.Queue()
    with watching_reports(log, reports.put_nowait), contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_REPORT_WAIT_S):
            return await reports.get()
    return HealthReport()
