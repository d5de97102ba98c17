"""Everything that is known about a finished run, and whether it holds."""

import math

import msgspec

from graphtide.cluster.status import ClusterStatus
from graphtide_lab.checkers.freshness import LAG_GROWTH_SECONDS
from graphtide_lab.checkers.replay import Checked
from graphtide_lab.faults.timed import Outage
from graphtide_lab.runners.bench import giants
from graphtide_lab.runners.bench.discarding import Discarded
from graphtide_lab.runners.bench.figures import Cost, Dataflow, Recovery, Second, Traffic
from graphtide_lab.runners.bench.histogram import Percentiles
from graphtide_lab.runners.bench.records import Scoring
from graphtide_lab.runners.bench.rig import Rig
from graphtide_lab.workloads.choices import Blow, Victim
from graphtide_lab.workloads.scenario import Scenario

ACK_P99_MS = 250
READ_P99_MS = 20
READ_P99_IN_A_FAULT_MS = 100
FRESH_AGAIN_S = 10
FRESH_AGAIN_FROM_NOTHING_S = 30
WRITES_AGAIN_S = {Victim.SEQUENCER: 2, Victim.SHARD_LEADER: 2, Victim.ORDER_LEADER: 4}
MEMORY_GROWTH = 1.25


class Condition(msgspec.Struct):
    """A figure, and the most that it may be."""

    name: str
    found: float
    limit: float

    @property
    def is_met(self) -> bool:
        return self.found <= self.limit


class Exchange(msgspec.Struct):
    """Between workers, for each update, by their own counters."""

    rows: float
    bytes: float


class Large(msgspec.Struct):
    """What only the large rig measures."""

    window: Percentiles  # from when its end was agreed until it was published
    giant_changes: list[giants.GiantChange]
    lag_limit_s: float
    discarded: Discarded | None  # unless the snapshots went to real stores
    load_cores: float
    load_mib: float


class Measurements(msgspec.Struct):
    load_seconds: float  # from Parquet, or from the seed, until every partition is fresh
    traffic: Traffic
    cost: Cost
    exchange: Exchange | None  # unknown if a worker was restarted
    dataflow: Dataflow | None  # likewise
    outage: Outage | None
    recovery: Recovery | None
    live_check: Checked
    final_check: Checked
    generator_cores: float
    audit_failures: int
    check_seconds: float = 0.0
    large: Large | None = None
    scoring: Scoring | None = None

    @property
    def kept(self) -> list[Condition]:
        """What must be so of the answers, however slowly they came."""
        kept = promises(self.traffic, self.live_check, self.final_check)
        if self.large and self.large.discarded:
            kept.append(Condition("corrupt snapshots", self.large.discarded.corrupt, 0))
        return [*kept, audits_passed(self.audit_failures)]


class Outcome(msgspec.Struct):
    """What `--json` writes."""

    holds: bool
    scenario: Scenario
    rig: Rig
    conditions: list[Condition]
    measurements: Measurements
    timeline: list[Second]
    status: ClusterStatus  # at the end, with each worker's own counters

    @property
    def is_right(self) -> bool:
        """Whether every answer kept the promises, however slowly."""
        return all(condition.is_met for condition in self.measurements.kept)


def conditions(found: Measurements, replicas: int) -> list[Condition]:
    """What this kind of run must meet, and what it showed."""
    if found.recovery is None:
        particular = healthy(found.traffic, READ_P99_MS)
    elif found.outage is None:
        particular = _overloaded(found.cost, found.recovery)
    else:
        particular = _faulty(found.traffic, found.outage, found.recovery, replicas)
    if found.large:
        particular += _large(found.large, found.dataflow)
    if (scoring := found.scoring) and (found.recovery is None or replicas > 1):
        limit_ms = READ_P99_MS if found.recovery is None else READ_P99_IN_A_FAULT_MS
        particular += [
            Condition("assuming p99, ms", scoring.latency.p99, limit_ms),
            Condition("failed or stale reads with assuming", scoring.failed + scoring.stale, 0),
        ]
    return [*particular, *found.kept, checks_made(found.live_check, found.final_check)]


def promises(traffic: Traffic, live: Checked, final: Checked) -> list[Condition]:
    """What must be so in every run, on any machine."""
    return [
        Condition("reads with an unmarked stale row", traffic.silently_stale_reads, 0),
        Condition("rows whose position went backwards", traffic.backward_rows, 0),
        Condition("wrong rows in live samples", live.wrong, 0),
        Condition("wrong rows once quiet", final.wrong, 0),
    ]


def audits_passed(failures: int) -> Condition:
    """A worker mends what its audit finds wrong, and so would hide it from the last check."""
    return Condition("audits that failed", failures, 0)


def checks_made(live: Checked, final: Checked) -> Condition:
    """A check of no rows finds none wrong, and shows nothing."""
    return Condition("checks not made", (not live.rows) + (not final.rows), 0)


def healthy(traffic: Traffic, read_p99_ms: float) -> list[Condition]:
    """What must be so when nothing is done to upset the cluster."""
    return [
        Condition("refused writes", traffic.refused_writes, 0),
        Condition("acknowledgement p99, ms", traffic.ack.p99, ACK_P99_MS),
        Condition("growth of the lag, s", traffic.lag_growth_s, LAG_GROWTH_SECONDS),
        Condition("read p99, ms", traffic.read.p99, read_p99_ms),
        *_reads_unharmed(traffic),
    ]


def _large(large: Large, dataflow: Dataflow | None) -> list[Condition]:
    ack_s = max((each.ack_s for each in large.giant_changes if each.is_giant), default=0)
    lag_s = max((each.worst_lag_s for each in large.giant_changes if each.may_mark), default=0)
    was_saving = dataflow and (dataflow.snapshots_saved or "snapshot" in dataflow.mean_window)
    return [
        Condition("a giant's acknowledgement, s", ack_s, giants.SAVED_WITHIN_S),
        Condition("lag after a giant of over 10M arcs, s", lag_s, large.lag_limit_s),
        Condition("no snapshot was being saved", int(not was_saving), 0),
    ]


def _overloaded(cost: Cost, recovery: Recovery) -> list[Condition]:
    return [
        Condition("growth of memory, times", cost.memory_growth, MEMORY_GROWTH),
        Condition("fresh again after, s", recovery.fresh_again_s, FRESH_AGAIN_S),
    ]


def _faulty(traffic: Traffic, outage: Outage, recovery: Recovery, replicas: int) -> list[Condition]:
    if outage.victim is not Victim.WORKER:
        waited_s, limit_s = recovery.longest_without_ack_s, WRITES_AGAIN_S[outage.victim]
        return [
            Condition("writes acknowledged again after, s", waited_s, limit_s),
            Condition("failed reads", traffic.failed_reads, 0),
            Condition("not recovered by the end", int(math.isinf(recovery.fresh_again_s)), 0),
        ]
    if replicas > 1:
        slowest = Condition("read p99 in the fault, ms", recovery.read.p99, READ_P99_IN_A_FAULT_MS)
        return [slowest, *_reads_unharmed(traffic)]
    limit_s = FRESH_AGAIN_FROM_NOTHING_S if outage.blow is Blow.WIPE else FRESH_AGAIN_S
    return [Condition("fresh again after, s", recovery.fresh_again_s, limit_s)]


def _reads_unharmed(traffic: Traffic) -> list[Condition]:
    return [
        Condition("failed reads", traffic.failed_reads, 0),
        Condition("reads with a stale row", traffic.stale_reads, 0),
    ]
