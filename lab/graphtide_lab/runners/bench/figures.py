"""A run's figures, computed from the clients' records and the meter's readings.

Rates, latencies and CPU are of the measured time only. Whatever could show a broken promise is
counted over the whole run, warm-up and recovery included.
"""

import math
from collections import defaultdict
from collections.abc import Mapping
from itertools import pairwise

import msgspec
import numpy as np

from graphtide.metadata.worker_status import WorkerStatus
from graphtide.metadata.worker_totals import REST, PhaseTime
from graphtide.protocol.arrays import Float64s
from graphtide_lab.checkers import freshness
from graphtide_lab.faults.timed import Outage
from graphtide_lab.runners.bench.histogram import Histogram, Percentiles
from graphtide_lab.runners.bench.meter import Reading
from graphtide_lab.runners.bench.records import NOT_SAVED, Recording, Table
from graphtide_lab.runners.bench.roles import WORKER
from graphtide_lab.runners.bench.tally import Tally, total
from graphtide_lab.workloads.scenario import Scenario

MIB = 2**20
AFTERMATH_SECONDS = 10.0  # a fault's reads include those so long after the node is back
SKEW_SECONDS = 3  # CPU time comes in steps of 10 ms, too coarse for single seconds at low rates


class Traffic(msgspec.Struct):
    updates_per_second: float  # that were acknowledged
    ids_read_per_second: float
    refused_writes: int
    ack: Percentiles
    read: Percentiles
    send_to_visible: Percentiles
    lag_growth_s: float
    failed_reads: int
    stale_reads: int  # that had a stale row, marked or not
    fresh_share: float  # of all reads: those answered with no stale row
    marked_rows: int
    silently_stale_reads: int
    backward_rows: int
    writes_sent_late: Percentiles  # by the load generator itself; part of the latencies above
    reads_sent_late: Percentiles


class Cost(msgspec.Struct):
    cores_by_role: dict[str, float]
    cores_lost: float  # of the servers', to other programs
    busiest_worker_over_mean: float
    busiest_worker_over_mean_at_worst: float  # in any three seconds
    peak_worker_mib: float  # of the largest
    peak_all_workers_mib: float  # the sum of their peaks, whenever each came
    peak_mib_per_share: float  # that sum, for each share of the graph
    memory_growth: float  # all servers' peak in the last third, over their peak until then


class Dataflow(msgspec.Struct):
    """By the workers' own counts, from the start of the warm-up."""

    busiest_thread_over_mean: float  # by CPU time; the mean is over cores, so idle ones count
    mean_window: dict[str, PhaseTime]  # of the mean worker, without its rest
    windows: int  # of all workers
    snapshots_saved: int


class Served(msgspec.Struct):
    """Of the writes and reads that were due in one second of the run."""

    second: int
    updates: int
    refused_writes: int
    ack: Percentiles
    send_to_visible: Percentiles
    read: Percentiles
    stale_reads: int
    failed_reads: int


class Second(Served):
    """And what that second cost."""

    worker_cores: list[float]
    other_cores: float
    resident_mib: float  # of all servers


class Recovery(msgspec.Struct):
    """How the cluster came through an outage or an overload."""

    longest_without_ack_s: float  # for the writer that waited longest, from the start of it
    fresh_again_s: float  # from the end of it, until the last stale or failed read or refusal
    read: Percentiles  # during it


def traffic(scenario: Scenario, tallies: list[Tally]) -> Traffic:
    """There is a tally for each second of the run."""
    seconds = tallies[round(scenario.warm_up_seconds) : round(scenario.measured_until)]
    measured, whole = total(seconds), total(tallies)
    bounds = [len(seconds) * third // 3 for third in range(4)]
    thirds = [total(seconds[start:end]).send_to_visible for start, end in pairwise(bounds)]
    return Traffic(
        updates_per_second=round(measured.updates / scenario.seconds),
        ids_read_per_second=round(measured.ids_read / scenario.seconds),
        refused_writes=whole.refused_writes,
        ack=measured.ack.percentiles(),
        read=measured.read.percentiles(),
        send_to_visible=measured.send_to_visible.percentiles(),
        lag_growth_s=round(freshness.lag_growth(*(third.quantile(0.5) for third in thirds)), 3),
        failed_reads=whole.failed_reads,
        stale_reads=whole.stale_reads,
        fresh_share=whole.fresh_reads / max(whole.reads, 1),
        marked_rows=whole.marked_rows,
        silently_stale_reads=whole.silently_stale_reads,
        backward_rows=whole.backward_rows,
        writes_sent_late=measured.writes_sent_late.percentiles(),
        reads_sent_late=measured.reads_sent_late.percentiles(),
    )


def cost(scenario: Scenario, readings: list[Reading], peak_bytes: Mapping[str, int]) -> Cost:
    """There is a reading for each whole second of the run."""
    measured = readings[round(scenario.warm_up_seconds) : round(scenario.measured_until) + 1]
    first, last = measured[0], measured[-1]
    by_role: dict[str, float] = defaultdict(float)
    for program, seconds in last.cpu_seconds.items():
        by_role[program.role] += seconds - first.cpu_seconds.get(program, 0.0)
    elapsed, busy = last.seconds - first.seconds, last.busy_seconds - first.busy_seconds
    stretches = [(first, last), *zip(measured, measured[SKEW_SECONDS:], strict=False)]
    skews = [_skew(_worker_cores(*stretch)) for stretch in stretches]
    memory = [sum(reading.resident_bytes.values()) for reading in measured]
    last_third = len(memory) * 2 // 3
    return Cost(
        cores_by_role={role: round(by_role[role] / elapsed, 3) for role in sorted(by_role)},
        cores_lost=round(max(0.0, busy - sum(by_role.values())) / elapsed, 2),
        busiest_worker_over_mean=skews[0],
        busiest_worker_over_mean_at_worst=max(skews),
        peak_worker_mib=round(max(peak_bytes.values(), default=0) / MIB),
        peak_all_workers_mib=round(sum(peak_bytes.values()) / MIB),
        peak_mib_per_share=round(sum(peak_bytes.values()) / MIB / scenario.market.shares, 1),
        memory_growth=round(max(memory[last_third:]) / max(memory[:last_third]), 3),
    )


def dataflow(workers: list[tuple[WorkerStatus, WorkerStatus]]) -> Dataflow:
    """Between two statuses of each worker."""
    used = [
        after - before
        for old, new in workers
        for before, after in zip(old.thread_cpu_s, new.thread_cpu_s, strict=True)
    ]
    skew = round(max(used) * sum(new.cores for _, new in workers) / sum(used), 3)
    windows = max(1, sum(new.counters.windows - old.counters.windows for old, new in workers))
    totals: dict[str, PhaseTime] = defaultdict(PhaseTime)
    for old, new in workers:
        for phase, times in new.phases.totals.items():
            totals[phase].add_between(old.phases.totals.get(phase, PhaseTime()), times)
    means = {
        phase: PhaseTime(*(each / windows for each in msgspec.structs.astuple(times)))
        for phase, times in totals.items()
        if times.wall_s and phase != REST
    }
    saved = sum(new.snapshots_saved - old.snapshots_saved for old, new in workers)
    return Dataflow(skew, means, windows, saved)


def served(second: int, tally: Tally) -> Served:
    return Served(
        second=second,
        updates=tally.updates,
        refused_writes=tally.refused_writes,
        ack=tally.ack.percentiles(),
        send_to_visible=tally.send_to_visible.percentiles(),
        read=tally.read.percentiles(),
        stale_reads=tally.stale_reads,
        failed_reads=tally.failed_reads,
    )


def timeline(tallies: list[Tally], readings: list[Reading]) -> list[Second]:
    seconds = []
    for second, (before, after) in enumerate(pairwise(readings)):
        workers = _worker_cores(before, after)
        used = sum(after.cpu_seconds.values()) - sum(before.cpu_seconds.values())
        seconds.append(
            Second(
                **msgspec.structs.asdict(served(second, tallies[second])),
                worker_cores=np.round(workers, 2).tolist(),
                other_cores=round(used / (after.seconds - before.seconds) - sum(workers), 2),
                resident_mib=round(sum(after.resident_bytes.values()) / MIB),
            )
        )
    return seconds


def recovery(scenario: Scenario, recording: Recording, outage: Outage | None) -> Recovery:
    """From the outage if there was one, and otherwise from the measured time, as an overload."""
    began, ended = scenario.warm_up_seconds, scenario.measured_until
    if outage is not None:
        began, ended = outage.began, outage.ended
    writes = recording.writes
    waits = [
        _longest_without_ack(writes[writes["writer"] == writer], began)
        for writer in range(scenario.writers)
    ]
    last_trouble = float(troubles(recording).max(initial=ended))
    has_recovered = last_trouble < scenario.total_seconds - freshness.FRESH_SECONDS
    due, until = recording.reads["due"], max(last_trouble, ended + AFTERMATH_SECONDS)
    meanwhile = recording.reads[(began <= due) & (due < until)]
    return Recovery(
        longest_without_ack_s=round(max(waits), 2),
        fresh_again_s=round(last_trouble - ended, 2) if has_recovered else math.inf,
        read=Histogram.of(meanwhile["ended"] - meanwhile["due"]).percentiles(),
    )


def troubles(recording: Recording) -> Float64s:
    """When each refused write, and each failed or stale read, ended."""
    writes, reads = recording.writes, np.concatenate([recording.reads, recording.probes])
    bad_reads = reads[reads["failed"] | freshness.has_stale_row(writes, reads)]
    return np.append(bad_reads["ended"], writes["ended"][writes["position"] == NOT_SAVED])


def _longest_without_ack(writes: Table, since: float) -> float:
    """Of one writer. If it is never acknowledged again, it waits until its last attempt ends."""
    ends = np.append(freshness.saved(writes)["ended"], writes["ended"].max(initial=since))
    return float(np.diff(np.sort(ends).clip(since), prepend=since).max())


def _worker_cores(before: Reading, after: Reading) -> list[float]:
    return [
        (seconds - before.cpu_seconds.get(program, 0.0)) / (after.seconds - before.seconds)
        for program, seconds in after.cpu_seconds.items()
        if program.role == WORKER
    ]


def _skew(cores: list[float]) -> float:
    return round(max(cores) * len(cores) / sum(cores), 3) if sum(cores) else 1.0
