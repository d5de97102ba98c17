"""What workers say about themselves when asked over the log's connection.

A worker answers from its event loop, whatever its dataflow is doing.
"""

import mmap
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from graphtide.dataflow.counters import Counters
from graphtide.dataflow.ports import AuditReport
from graphtide.log.connection import Log
from graphtide.log.questions import canvass
from graphtide.node.exchange.mesh import Traffic
from graphtide.node.reads.serving import ReadCounters
from graphtide.node.worker.config import Seat

STATUS_SUBJECT = "workers.status"


@dataclass
class Timings:
    """Where the dataflow thread's time has gone."""

    window_s: float = 0.0  # in all windows, from when their end was agreed
    recent_windows_s: list[float] = field(default_factory=list)  # the last is the newest
    audit_s: float = 0.0
    image_s: float = 0.0  # copying the graph for snapshots


class WorkerStatus(msgspec.Struct, kw_only=True):
    """Totals count from the start of the process. A spare has only the first five fields."""

    node: str
    pid: int
    incarnation: str
    host: str = ""
    cores: int = 1
    seat: Seat | None = None
    generation: int | None = None  # None while it is not connected to its peers
    position: int | None = None  # of its graph, once that is loaded
    published: int | None = None  # what reads see, once it answers them
    serving: bool = False
    recovering: bool = False
    stale: bool = True
    lag_s: float | None = None  # how long ago the published rows provably lacked nothing
    counters: Counters = msgspec.field(default_factory=Counters)
    traffic: Traffic = msgspec.field(default_factory=Traffic)
    timings: Timings = msgspec.field(default_factory=Timings)
    reads: ReadCounters = msgspec.field(default_factory=ReadCounters)
    cpu_s: float = 0.0  # of the whole process
    thread_cpu_s: list[float] = []  # of each dataflow thread
    resident_bytes: int = 0
    largest_hubs: dict[int, int] = {}  # degrees, by id
    snapshots_saved: int = 0
    audits: list[AuditReport] = []  # the most recent
    audit_findings: int = 0  # audits in which it found its own state wrong
    disagreements: int = 0  # audits in which another replica had another digest

    @property
    def audit_failures(self) -> int:
        return self.audit_findings + self.disagreements


def resident_bytes() -> int:
    """The memory of this process."""
    return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE


async def gather_status(log: Log, expected: int | None, timeout_s: float) -> list[WorkerStatus]:
    """Ask all workers and spares. Returns once `expected` have answered, or the time is up."""
    answers: dict[str, WorkerStatus] = {}

    def take(answer: bytes) -> bool:
        status = msgspec.msgpack.decode(answer, type=WorkerStatus)
        answers[status.node] = status
        return len(answers) == expected

    await canvass(log, [STATUS_SUBJECT], take, timeout_s)
    return sorted(answers.values(), key=lambda status: status.node)
