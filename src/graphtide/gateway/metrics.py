"""A sample of the cluster, in Prometheus' text format. Pure.

The cluster's metrics have as many series at 1,000 workers as at 2, and are all that alerts need.
Each worker's are apart, for whoever wants to pay for them.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import accumulate
from operator import attrgetter
from typing import Any, NamedTuple, get_args

import msgspec
from prometheus_client import generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector

from graphtide.client.asynchronous import Backlog
from graphtide.gateway.monitor import Sample
from graphtide.gateway.overview import Overview, RelaysOverview, WorkerState, overview
from graphtide.log.messages import SourceLag
from graphtide.log.stream_replicas import REGISTRY_NAME
from graphtide.metadata.shortages import Resource
from graphtide.metadata.worker_faults import Cause
from graphtide.metadata.worker_status import WorkerStatus, highest_fullness, shared_machines
from graphtide.metadata.worker_totals import Connections, Port
from graphtide.protocol.histogram import BOUNDS_S, Histogram
from graphtide.snapshots.copies import oldest_age_s

UNKNOWN_LAG_S = float("inf")  # so that one alert covers workers that are late, and that are gone


class _Measure(NamedTuple):
    name: str
    path: str  # of an attribute of `WorkerStatus`, `PhaseTime`, `Connections` or `Usage`
    about: str


_COUNTERS = (
    _Measure("updates", "counters.updates", "Updates taken from the log."),
    _Measure("records", "counters.records", "Records applied: one for each end of an edge."),
    _Measure("missed_removals", "counters.missed_removals", "Removals that found no such edge."),
    _Measure("too_old_edges", "counters.too_old_edges", "Edges dropped as they were written."),
    _Measure("expired_edges", "counters.expired_edges", "Edges that have expired."),
    _Measure("windows", "counters.windows", "Windows published."),
    _Measure("window_seconds", "timings.window_s", "Time spent in windows."),
    _Measure("dense_passes", "counters.dense_passes", "Layers recomputed whole."),
    _Measure("failed_checks", "counters.failed_checks", "Times that a mirror was found wrong."),
    _Measure(
        "checksum_mismatches",
        "counters.checksum_mismatches",
        "Windows refused because their updates were not those in the log.",
    ),
    _Measure("rebuilds", "counters.rebuilds", "Times that derived state was rebuilt."),
    _Measure("sent_bytes", "traffic.sent_bytes", "Bytes sent to other workers."),
    _Measure("read_ids", "reads.ids", "Ids read."),
    _Measure("stale_ids", "reads.stale_ids", "Ids answered with a stale row."),
    _Measure("overloaded_ids", "reads.busy_ids", "Ids answered while reads had to queue."),
    _Measure("expired_ids", "reads.expired_ids", "Ids not read, since the caller had given up."),
    _Measure("unanswered_requests", "unanswered_requests", "Requests to the log, sent in vain."),
    _Measure("snapshots", "snapshots_saved", "Snapshots saved."),
    _Measure("cpu_seconds", "cpu_s", "CPU time."),
    _Measure("core_wait_seconds", "phases.core_wait_s", "Dataflow threads' waits for a core."),
    _Measure("peer_wait_seconds", "phases.peer_wait_s", "Time spent waiting for peers."),
    _Measure("stolen_seconds", "phases.stolen_s", "Time that the host took from workers' CPUs."),
    _Measure("slow_windows", "phases.slow_count", "Windows that were unusually slow."),
)
_PHASE_COUNTERS = (
    _Measure("phase_seconds", "wall_s", "Time spent in a phase of windows."),
    _Measure("phase_cpu_seconds", "cpu_s", "CPU time of the dataflow's threads in it."),
    _Measure("phase_core_wait_seconds", "core_wait_s", "Their waits for a core in it."),
    _Measure("phase_peer_wait_seconds", "peer_wait_s", "Time spent waiting for peers in it."),
)
_GAUGES = (
    _Measure("cores", "cores", "Cores that it may use."),
    _Measure("vertices", "counters.vertices", "Vertices held."),
    _Measure("arcs", "counters.arcs", "Arcs held: one for each end of an edge."),
    _Measure("mirrors", "counters.mirrors", "Mirrors held."),
    _Measure("hubs", "counters.hubs", "Hubs held."),
    _Measure("log_buffer_bytes", "log_buffer_bytes", "Batches fetched and not yet applied."),
    _Measure("resident_bytes", "resident_bytes", "Memory in use."),
    _Measure("memory_limit_bytes", "memory_limit_bytes", "Memory that it could have."),
)

_OF_SEQUENCER = (
    _Measure("writer_names", "names", "Named writers that are remembered."),
    _Measure("writer_sessions", "sessions", "Automatic writers that are remembered."),
    _Measure("writer_runs", "runs", "Runs of consecutive writes that are remembered."),
    _Measure("writer_tombstones", "tombstones", "Names that an admin has forgotten."),
    _Measure("sequencer_withdrawals", "withdrawals", "Refused writes that are remembered."),
    _Measure("sequencer_queued_requests", "queued_requests", "Requests that wait for a cut."),
)
_OPEN_CONNECTIONS = (
    _Measure("clients", "clients", "The most connections with a token that any process has."),
    _Measure("strangers", "strangers", "The most that have yet to show one."),
)
_OF_SOURCES = (
    _Measure("source_lag_seconds", "lag_s", "How far a followed source may be ahead of the log."),
    _Measure("source_stopped", "is_stopped", "1 while no connector reports on it."),
)
_ENDED_CONNECTIONS = (
    _Measure("refused_clients", "refused_clients", "For want of room, by running processes."),
    _Measure("dropped_strangers", "dropped_strangers", "By running processes."),
)


_Counts = dict[tuple[str, ...], float]  # by the measure's name, and the phase if it has one


class Activity(msgspec.Struct):
    """What one process of a gateway is doing and has done, or all of them."""

    backlog: Backlog = msgspec.field(default_factory=Backlog)
    durations: dict[str, Histogram] = {}  # of its requests that read, and that write


class _Reading(NamedTuple):
    incarnation: str
    counters: _Counts
    lags: Histogram


class ReplicaTotals:
    """What each replica has done since its first sample. Plain sums would fall at a restart."""

    def __init__(self) -> None:
        self.by_replica: dict[int, _Counts] = {}
        self.lags: dict[int, Histogram] = defaultdict(Histogram)  # by replica
        self._last: dict[int, dict[str, _Reading]] = {}  # by replica and node

    def add(self, sample: Sample) -> None:
        for worker in sample.workers:
            if worker.assignment is None:
                continue
            now = _counts(worker)
            last, reading = (
                self._last.setdefault(worker.assignment.replica, {}),
                _Reading(worker.incarnation, now, worker.lags),
            )
            incarnation, before, lags = last.get(worker.node, reading)
            totals = self.by_replica.setdefault(worker.assignment.replica, defaultdict(float))
            is_same = incarnation == worker.incarnation
            for key, value in now.items():
                totals[key] += value - (before.get(key, 0) if is_same else 0)
            self.lags[worker.assignment.replica].add(worker.lags, since=lags if is_same else None)
            last[worker.node] = reading
        for replica in list(filter(sample.topology.has_retired, self.by_replica)):
            del self.by_replica[replica], self.lags[replica], self._last[replica]


def _counts(worker: WorkerStatus) -> _Counts:
    counts: _Counts = {(each.name,): attrgetter(each.path)(worker) for each in _COUNTERS}
    for phase, times in worker.phases.totals.items():
        counts |= {(each.name, phase): getattr(times, each.path) for each in _PHASE_COUNTERS}
    return counts


def cluster_metrics(sample: Sample, totals: ReplicaTotals) -> bytes:
    seen = overview(sample, None)
    gauges = [*_of_log(sample), *_of_replicas(sample, seen), *_of_relays(seen.relays)]
    return _render([*gauges, *_of_load(seen), *_of_files(sample), *_of_totals(sample, totals)])


def connection_metrics(sample: Sample, own: Connections, backlog: Backlog) -> bytes:
    """`own` and `backlog` are this gateway's."""
    ports: dict[Port, list[Connections]] = {
        "http": [own],
        "reads": [],
        "exchange": [],
        "relay": [each.connections for each in sample.relays if each.connections],
        "store": [each.connections for each in sample.stores],
    }
    for worker in sample.workers:
        for port, connections in worker.connections.items():
            ports[port].append(connections)

    def by_port(measure: _Measure, combine: Callable[[list[int]], int]) -> Metric:
        value = attrgetter(measure.path)
        series = [((port,), combine([0, *map(value, each)])) for port, each in ports.items()]
        return _family(GaugeMetricFamily, measure.name, measure.about, ("port",), series)

    busy_relays = sum(each.is_busy for each in sample.relays)
    open_ids = max((each.open_ids for each in sample.relays), default=0)
    return _render(
        [
            *(by_port(measure, max) for measure in _OPEN_CONNECTIONS),
            *(by_port(measure, sum) for measure in _ENDED_CONNECTIONS),
            _gauge("relay_open_ids", "The most ids that any relay has yet to answer.", open_ids),
            _gauge("overloaded_relays", "Relays that are short of CPU for reads.", busy_relays),
            _gauge("gateway_write_bytes", "This gateway's writes in flight.", backlog.write_bytes),
            _gauge("gateway_reads", "This gateway's reads in flight.", backlog.reads),
        ]
    )


def request_metrics(durations: dict[str, Histogram]) -> bytes:
    about = "How long this gateway took over each {}, whatever its outcome."
    return _render(
        [
            _histogram(f"gateway_{kind}_seconds", about.format(kind), (), [((), counted)])
            for kind, counted in durations.items()
        ]
    )


def worker_metrics(sample: Sample) -> bytes:
    assigned = [each for each in sample.workers if each.assignment]
    labels = [
        (w.node, w.assignment.replica, w.assignment.partition) for w in assigned if w.assignment
    ]

    def family(kind: type, name: str, about: str, value: Callable[[WorkerStatus], Any]) -> Metric:
        series = zip(labels, map(value, assigned), strict=True)
        return _family(kind, f"worker_{name}", about, ("node", "replica", "partition"), series)

    families = [
        family(GaugeMetricFamily, "lag_seconds", "Age of its rows.", lambda w: _lag(w.lag_s)),
        family(GaugeMetricFamily, "straggling", "Whether it is to blame.", lambda w: bool(w.fault)),
    ]
    for kind, measures in (CounterMetricFamily, _COUNTERS), (GaugeMetricFamily, _GAUGES):
        families += [family(kind, name, about, attrgetter(path)) for name, path, about in measures]
    return _render(families)


def _of_log(sample: Sample) -> Iterator[Metric]:
    sequencer = sample.sequencer
    yield _gauge("sequencer_up", "Whether a sequencer answered.", sequencer is not None)
    if sequencer:
        active = [((sequencer.node,), 1)]
        yield _family(GaugeMetricFamily, "sequencer_active", "Its node.", ("node",), active)
        yield _gauge("accepting_writes", "0 while writes are held back.", sequencer.accepts_writes)
        about = "How many more edges or rows of features would be accepted at once."
        yield _gauge("room_for_additions", about, sequencer.room)
        about = "Workers that keep dying before they have caught up."
        yield _gauge("crash_looping_workers", about, len(sequencer.crash_looping))
        yield _gauge("position", "The newest position.", sequencer.position)
        yield _gauge("trimmed_position", "Up to which the log is gone.", sequencer.trimmed_position)
        about = (
            "Log nodes whose clocks are a second or more from a real clock by which edges expire."
        )
        yield _gauge("wrong_clocks", about, len(sequencer.clock_errors_ms))
        about = "1 while a leap of the machine's clock awaits `graphtide accept-clock`."
        yield _gauge("clock_held", about, bool(sequencer.clock_leap_ms))
        sources = (sequencer.source_lags or {"": SourceLag(0.0, False)}).items()
        for name, path, about in _OF_SOURCES:
            values = [((source,), getattr(lag, path)) for source, lag in sources]
            yield _family(GaugeMetricFamily, name, about, ("source",), values)
    if sequencer and sequencer.time_ms is not None:
        yield _gauge("clock_seconds", "By which edges expire, since 1970.", sequencer.time_ms / 1e3)
    if sequencer and sequencer.usage:
        for name, path, about in _OF_SEQUENCER:
            yield _gauge(name, about, getattr(sequencer.usage, path))
    if registry := sample.streams.get(REGISTRY_NAME):
        yield _gauge("registry_keys", "Keys in the registry.", registry.keys)
    streams = sample.streams.items()
    copies = [((name,), each.current_copies if each else 0) for name, each in streams]
    sizes = [((name,), each.size_bytes) for name, each in streams if each]
    yield _family(GaugeMetricFamily, "log_copies", "Current copies, of 3.", ("stream",), copies)
    yield _family(GaugeMetricFamily, "log_bytes", "The size of one copy.", ("stream",), sizes)
    disks = sorted(sample.health.disks.items())
    for name, about in ("free", "Room on its disk."), ("needed", "With less, it counts as full."):
        series = [((node,), getattr(disk, f"{name}_bytes")) for node, disk in disks]
        yield _family(GaugeMetricFamily, f"log_disk_{name}_bytes", about, ("node",), series)


def _of_replicas(sample: Sample, seen: Overview) -> Iterator[Metric]:
    about = "Age of the rows of the worst partition, in its best replica. Stale from 2."
    yield _gauge("lag_seconds", about, _lag(seen.lag_s))
    yield _gauge("spares", "Idle workers.", len(seen.spares))
    causes = [each.fault.cause for each in sample.workers if each.fault]
    stragglers = [((cause,), causes.count(cause)) for cause in get_args(Cause)]
    about = "Workers that hold up their replicas."
    yield _family(GaugeMetricFamily, "stragglers", about, ("cause",), stragglers)
    assignments = (
        (each.host, each.assignment.replica) for each in sample.workers if each.assignment
    )
    shared = shared_machines(assignments, sample.topology, sample.workers)
    yield _gauge("shared_machines", "Machines that serve in several replicas.", len(shared))
    findings = sum(each.audit_failures for each in sample.workers)
    yield _gauge("audit_failures", "Wrong state found by workers that are running.", findings)
    failing = sum(each.save_failure is not None for each in sample.workers)
    yield _gauge("workers_failing_to_save", "Workers whose last snapshot was not saved.", failing)
    age_s = oldest_age_s(sample.snapshots)
    about = "Since the oldest of the partitions' snapshots was saved."
    yield _gauge("snapshot_age_seconds", about, math.nan if age_s is None else age_s)
    largest = max((each.resident_bytes for each in sample.workers), default=0)
    yield _gauge("largest_worker_bytes", "The most memory that any worker uses.", largest)
    used = [((limit,), at) for limit, (at, _) in highest_fullness(sample.workers).items()]
    about = "How much of a limit the fullest worker uses. Growth stops at 0.8, or 0.95 of memory."
    yield _family(GaugeMetricFamily, "fullness_ratio", about, ("limit",), used)
    least = min((each.cache_fraction for each in sample.workers), default=1)
    about = "The least share of their full size that any worker has memory for in its caches."
    yield _gauge("cache_ratio", about, least)
    oldest_s = max((each.feed_age_s for each in sample.workers), default=0)
    about = "The greatest age of `through` among the feeds that are being read."
    yield _gauge("feed_through_age_seconds", about, oldest_s)
    yield _gauge("vertices", "Vertices held by one replica.", seen.vertices)
    yield _gauge("hubs", "Hubs among them.", seen.hubs)
    yield _gauge("split_vertices", "Hubs among them that are split.", seen.split_vertices)
    lags = [((each.number, each.state, each.model), _lag(each.lag_s)) for each in seen.replicas]
    labels = ("replica", "phase", "model")
    yield _family(GaugeMetricFamily, "replica_lag_seconds", "Its worst worker's.", labels, lags)
    fresh = [((x.name, x.model, int(x.is_default)), x.state == "fresh") for x in seen.models]
    fresh += [((name, "", 0), False) for name in sample.topology.lapsed]
    about = "Whether reads of a model get fresh rows."
    yield _family(GaugeMetricFamily, "model_fresh", about, ("name", "model", "default"), fresh)
    cores = [((each.number,), sum(w.cores or 0 for w in each.workers)) for each in seen.replicas]
    yield _family(GaugeMetricFamily, "cores", "Of its workers that answer.", ("replica",), cores)
    counts = [
        ((each.number, each.state, state), sum(worker.state == state for worker in each.workers))
        for each in seen.replicas
        for state in get_args(WorkerState)
    ]
    yield _family(
        GaugeMetricFamily, "workers", "Assignments.", ("replica", "phase", "state"), counts
    )


def _of_load(seen: Overview) -> Iterator[Metric]:
    short = {each.resource for each in seen.short}
    series = [((resource,), resource in short) for resource in get_args(Resource)]
    yield _family(GaugeMetricFamily, "short", "1 while there is too little.", ("resource",), series)
    costs = [((each.writes,), each.share) for each in seen.costliest_writes]
    about = "The costliest kinds of write, with their shares of the windows' recent CPU time."
    yield _family(GaugeMetricFamily, "write_cost_ratio", about, ("writes",), costs)


def _of_files(sample: Sample) -> Iterator[Metric]:
    if stores := sample.stores:
        free_bytes = min(each.free_bytes for each in stores)
        yield _gauge("store_disk_free_bytes", "The least room on any store's disk.", free_bytes)
        upload_bytes = max(each.upload_bytes for each in stores)
        yield _gauge("store_upload_bytes", "The most in any store's open uploads.", upload_bytes)
        output_bytes = max(each.output_bytes for each in stores)
        yield _gauge("output_bytes", "The largest output.log of a node with a store.", output_bytes)
    versions = max((each.kernel_versions for each in sample.workers), default=0)
    yield _gauge("kernel_versions", "The most versions in any worker's kernel cache.", versions)


def _of_relays(relays: RelaysOverview) -> Iterator[Metric]:
    counts = [(("answering",), relays.answering), (("silent",), len(relays.silent))]
    yield _family(GaugeMetricFamily, "relays", "Relays that are listed.", ("state",), counts)
    about = "The longest that a relay asks its clients to wait between reads."
    yield _gauge("relay_pause_seconds", about, relays.longest_pause_s)


def _of_totals(sample: Sample, totals: ReplicaTotals) -> Iterator[Metric]:
    kept = [(n, values) for n, values in totals.by_replica.items() if sample.topology.replica(n)]
    for measures, labels in (_COUNTERS, ("replica",)), (_PHASE_COUNTERS, ("replica", "phase")):
        for name, _, about in measures:
            series = [
                ((number, *key[1:]), value)
                for number, counts in kept
                for key, value in counts.items()
                if key[0] == name
            ]
            yield _family(CounterMetricFamily, name, about, labels, series)
    lags = [((number,), totals.lags[number]) for number, _ in kept]
    about = "Age of each worker's rows, sampled four times a second. Stale from 2."
    yield _histogram("freshness_seconds", about, ("replica",), lags)


def _lag(lag_s: float | None) -> float:
    return UNKNOWN_LAG_S if lag_s is None else lag_s


def _gauge(name: str, about: str, value: float) -> Metric:
    return _family(GaugeMetricFamily, name, about, (), [((), value)])


def _family(
    kind: type,
    name: str,
    about: str,
    labels: tuple[str, ...],
    series: Iterable[tuple[tuple[object, ...], float]],
) -> Metric:
    family: GaugeMetricFamily | CounterMetricFamily = kind(
        f"graphtide_{name}", about, labels=labels
    )
    for values, value in series:
        family.add_metric(list(map(str, values)), value)
    return family


def _histogram(
    name: str,
    about: str,
    labels: tuple[str, ...],
    series: Iterable[tuple[tuple[object, ...], Histogram]],
) -> Metric:
    family = HistogramMetricFamily(f"graphtide_{name}", about, labels=labels)
    for values, counted in series:
        buckets = zip([*map(str, BOUNDS_S), "+Inf"], accumulate(counted.counts), strict=True)
        family.add_metric(list(map(str, values)), list(buckets), counted.sum_s)
    return family


class _Fixed(Collector):
    def __init__(self, families: list[Metric]) -> None:
        self._families = families

    def collect(self) -> list[Metric]:
        return self._families


def _render(families: list[Metric]) -> bytes:
    return generate_latest(_Fixed(families))
