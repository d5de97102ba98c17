"""What workers say about themselves when asked over the log's connection.

A worker answers from its event loop, whatever its dataflow is doing.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

import msgspec

from graphtide.dataflow.counters import Counters
from graphtide.dataflow.ports import AuditReport
from graphtide.log.connection import Log
from graphtide.log.rpc import scatter_gather
from graphtide.log.sequencer_client import SequencerStatus
from graphtide.metadata.membership import Assignment
from graphtide.metadata.topology import Topology
from graphtide.metadata.worker_faults import Fault
from graphtide.metadata.worker_totals import (
    Connections,
    CpuUse,
    PhaseRecord,
    Port,
    ReadCounters,
    Traffic,
)
from graphtide.protocol.access import is_loopback
from graphtide.protocol.histogram import Histogram

STATUS_SUBJECT = "workers.status"
MOST_SOURCE_LAG_S = 30
_UNKNOWN_LAG_S = 1e9  # since one that is unknown counts from 1970
MOST_NAMED = 8
WARNING_AHEAD = 0.1  # of a limit: how far before `refusing_at` it begins
SETTLING_S = 3.0  # in which a worker that has caught up gives back the memory that this took
MEMORY = "memory"  # the other limits are those of `Partition.fullness`


@dataclass
class Timings:
    """What windows have cost, which sets the rests between them."""

    window_s: float = 0.0  # in all windows, from when their end was agreed
    recent_windows_s: list[float] = field(default_factory=list)  # the last is the newest
    write_costs_s: dict[str, float] = field(default_factory=dict)  # recent CPU time, by kind


class WorkerStatus(msgspec.Struct, kw_only=True):
    """Totals count from the start of the process. A spare has only the first five fields."""

    node: str
    pid: int
    incarnation: str
    host: str = ""
    cores: int = 1
    assignment: Assignment | None = None
    epoch: int | None = None  # None while it is not connected to its peers
    position: int | None = None  # of its graph, once that is loaded
    restored: float = 0.0  # the fraction of its graph that it has built
    published: int | None = None  # what reads see, once it answers them
    serving: bool = False
    recovering: bool = False
    stale: bool = True
    withheld: bool = False  # it gives no rows, since another replica disagrees with it
    fault: Fault | None = None  # why it holds up its replica, if it does
    lag_s: float | None = None  # how long ago the published rows provably lacked nothing
    lags: Histogram = msgspec.field(default_factory=Histogram)  # `lag_s`, at even intervals
    counters: Counters = msgspec.field(default_factory=Counters)
    traffic: Traffic = msgspec.field(default_factory=Traffic)
    timings: Timings = msgspec.field(default_factory=Timings)
    phases: PhaseRecord = msgspec.field(default_factory=PhaseRecord)
    reads: ReadCounters = msgspec.field(default_factory=ReadCounters)
    connections: dict[Port, Connections] = {}
    cpu_s: float = 0.0  # of the whole process
    thread_cpu_s: list[float] = []  # of each dataflow thread
    cpu: CpuUse = msgspec.field(default_factory=CpuUse)
    resident_bytes: int = 0
    log_buffer_bytes: int = 0
    unanswered_requests: int = 0  # to the log
    memory_limit_bytes: int = 0
    kernel_versions: int = 0  # in the cache on its disk, when it started
    fullness: dict[str, float] = {}  # the fraction used of each limit
    cache_fraction: float = 1.0  # of their full size, that it has memory for
    room: int | None = None  # for additions; None until it has been measured since it caught up
    largest_hubs: dict[int, int] = {}  # degrees, by id
    hub_texts: dict[int, str] = {}  # of those ids that are keys
    edge_ends: int = 0  # a replica's add up to twice its edges
    feed_age_s: float = 0.0  # of `through`: the greatest among the feeds that it has lately served
    snapshots_saved: int = 0
    save_failure: str | None = None  # why its last save failed, unless one has succeeded since
    delete_failure: str | None = None  # why it could not delete old snapshots from the bucket
    audits: list[AuditReport] = []  # the most recent
    audit_findings: int = 0  # audits in which it found its own state wrong
    disagreements: int = 0  # audits in which another replica had another digest

    @property
    def gives_fresh_rows(self) -> bool:
        return self.serving and not (self.stale or self.withheld)

    @property
    def audit_failures(self) -> int:
        return self.audit_findings + self.disagreements + self.counters.checksum_mismatches


def refusing_at(limit: str) -> float:
    """The fullness at which the graph stops growing. That of memory includes a reserve."""
    return 0.95 if limit == MEMORY else 0.8


def is_near(limit: str, fraction: float) -> bool:
    return fraction >= refusing_at(limit) - WARNING_AHEAD


def describe_fullness(node: str, limit: str, fraction: float) -> str:
    return f"{node} is at {fraction:.0%} of its limit on {limit}"


def highest_fullness(workers: Sequence[WorkerStatus]) -> dict[str, tuple[float, str]]:
    """For each limit, the largest fraction that a worker has used, and that worker's node."""
    used = sorted((at, each.node, limit) for each in workers for limit, at in each.fullness.items())
    return {limit: (at, node) for at, node, limit in used}


def without_room(workers: Iterable[WorkerStatus]) -> WorkerStatus | None:
    """The fullest of those whose memory has no room for another edge, if there is any."""
    full = [w for w in workers if w.room == 0 and w.fullness[MEMORY] >= refusing_at(MEMORY)]
    return max(full, key=lambda worker: worker.fullness[MEMORY], default=None)


def too_small(new: Iterable[WorkerStatus], old: Iterable[WorkerStatus]) -> WorkerStatus | None:
    """The fullest new worker, if it had better not take over from the old ones.

    Where the graph cannot grow as it is, nothing is lost by workers that stay within their limit.
    """
    full, full_before = without_room(new), without_room(old)
    if full and full_before and full.fullness[MEMORY] <= max(1, full_before.fullness[MEMORY]):
        return None
    return full


def describe_memory(worker: WorkerStatus) -> str:
    fullness = describe_fullness(worker.node, MEMORY, worker.fullness[MEMORY])
    return f"{fullness} ({worker.memory_limit_bytes >> 20:,} MiB, with --cores {worker.cores})"


def shared_machines(
    assignments: Iterable[tuple[str, int]], topology: Topology, workers: Sequence[WorkerStatus]
) -> list[str]:
    """Hosts that are in several serving replicas, given each assignment's host and replica.

    Empty if all workers and spares are on one machine, where it cannot be helped.
    """
    serving = {replica.number for replica in topology.serving}
    replicas = Counter(host for host, replica in set(assignments) if replica in serving)
    hosts = {*replicas, *(worker.host for worker in workers)}
    if sum(not is_loopback(host) for host in hosts) < 2:
        return []
    return sorted(host for host, count in replicas.items() if count > 1)


def replica_total(workers: Iterable[WorkerStatus], counter: str) -> int:
    """Each replica counts them all, so it is the count of the one that has run longest."""
    by_replica: Counter[int] = Counter()
    for each in workers:
        if each.assignment:
            by_replica[each.assignment.replica] += getattr(each.counters, counter)
    return max(by_replica.values(), default=0)


def stragglers_of(workers: Sequence[WorkerStatus]) -> dict[str, int]:
    """In words, each worker or link that holds up a replica, with that replica."""
    return {
        w.fault.describe(w.node): w.assignment.replica for w in workers if w.fault and w.assignment
    }


def refusal_of(sequencer: SequencerStatus | None) -> str | None:
    """What happens to writes, unless all are accepted as they come."""
    if sequencer and not sequencer.accepts_writes:
        return "writes are being held back"
    return "writes that grow the graph are refused" if sequencer and sequencer.room == 0 else None


def failing_sources(sequencer: SequencerStatus | None) -> dict[str, str]:
    """Those that have stopped or are far behind, the worst first, each with a warning."""
    found = {}
    for name, lag in (sequencer.source_lags if sequencer else {}).items():
        span = "an unknown time" if lag.lag_s > _UNKNOWN_LAG_S else f"up to {lag.lag_s:,.0f} s"
        if lag.is_stopped:
            found[name] = (
                f"the connector of {name} has stopped, and is {span} behind. Start it, or run "
                f"`graphtide sources forget {name}`"
            )
        elif lag.lag_s > MOST_SOURCE_LAG_S:
            found[name] = f"the connector of {name} is {span} behind"
    return found


def warnings_of(sequencer: SequencerStatus | None, workers: Sequence[WorkerStatus]) -> list[str]:
    """What keeps writes out, or soon will, or casts doubt on a worker. The gravest first."""
    found = []
    if sequencer:
        found += [f"{node} is in a crash loop" for node in sequencer.crash_looping]
        found += [
            f"{node} is in a crash loop, though it catches up between its deaths"
            for node in sequencer.relapsing
            if node not in sequencer.crash_looping
        ]
        if refusal := refusal_of(sequencer):
            found.append(f"{refusal}: {sequencer.reason}")
        found += [
            f"the clock of {node} is {abs(by_ms) / 1000:,.0f} s {'fast' if by_ms > 0 else 'slow'}"
            for node, by_ms in sorted(sequencer.clock_errors_ms.items())
        ]
    found += list(failing_sources(sequencer).values())[:MOST_NAMED]
    found += [
        f"{each.node} cannot save snapshots, so the log goes on growing: {each.save_failure}"
        for each in workers
        if each.save_failure
    ][:1]
    found += [
        f"old snapshots pile up, since {each.node} cannot delete them: {each.delete_failure}"
        for each in workers
        if each.delete_failure
    ][:1]
    doubted = [each.node for each in workers if each.audit_failures][:MOST_NAMED]
    found += [
        f"{node} has failed an audit or a checksum, or disagreed with another replica"
        for node in doubted
    ]
    held_up = list(stragglers_of(workers).items())[:MOST_NAMED]
    found += [f"replica {replica} is held up by {cause}" for cause, replica in held_up]
    return found + [
        f"{describe_fullness(node, limit, at)}, "
        f"and the graph stops growing at {refusing_at(limit):.0%}"
        for limit, (at, node) in highest_fullness(workers).items()
        if is_near(limit, at)
    ]


async def gather_status(log: Log, expected: int | None, timeout_s: float) -> list[WorkerStatus]:
    """Ask all workers and spares. Returns once `expected` have answered, or the time is up."""
    answers: dict[str, WorkerStatus] = {}

    def take(answer: bytes) -> bool:
        status = msgspec.msgpack.decode(answer, type=WorkerStatus)
        answers[status.node] = status
        return len(answers) == expected

    await scatter_gather(log, [STATUS_SUBJECT], take, timeout_s)
    return sorted(answers.values(), key=lambda status: status.node)


def encode_status(status: WorkerStatus) -> bytes:
    """Most of its figures come from arrays, and one that is NumPy's must not end the worker."""
    return msgspec.msgpack.encode(status, enc_hook=lambda number: number.item())
