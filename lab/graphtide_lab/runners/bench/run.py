"""One run from start to finish: make the graph, start a cluster, load it, then check and judge."""

import asyncio
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, nullcontext
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple, Protocol

import numpy as np

import graphtide
from graphtide.cluster.local import commands as local
from graphtide.cluster.status import ClusterStatus
from graphtide.metadata.worker_status import WorkerStatus
from graphtide_lab.checkers.freshness import saved
from graphtide_lab.checkers.replay import (
    AnyOracle,
    Checked,
    check_samples,
    loaded_oracle,
    quiet_vertices,
    replaying,
)
from graphtide_lab.faults.timed import Fault, Outage, sabotage
from graphtide_lab.runners.bench import figures, giants
from graphtide_lab.runners.bench.board import Progress
from graphtide_lab.runners.bench.discarding import Discarded
from graphtide_lab.runners.bench.histogram import Histogram
from graphtide_lab.runners.bench.load import Duty, prepared_load
from graphtide_lab.runners.bench.meter import Meter
from graphtide_lab.runners.bench.outcome import Exchange, Large, Measurements, Outcome, conditions
from graphtide_lab.runners.bench.reader import read_vertices
from graphtide_lab.runners.bench.records import Recording, Rows, join_rows
from graphtide_lab.runners.bench.rig import Rig, pinned
from graphtide_lab.runners.bench.starting import Started, started
from graphtide_lab.runners.bench.tally import tally
from graphtide_lab.runners.bench.window_times import collecting_windows
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.giants import writers as giant_writers
from graphtide_lab.workloads.scenario import Scenario

CATCH_UP_TIMEOUT_S = 120.0
IDS_PER_FINAL_READ = 50_000
PROBE_EVERY_S = 0.01


class Watcher(Protocol):
    """Whoever shows how the run is going."""

    def doing(self, activity: str, fraction: float | None = None) -> None: ...

    def streaming(self, progress: Progress) -> None:
        """Called once a second while the load is on."""


class Evidence(NamedTuple):
    """What is taken from the cluster before it is stopped."""

    load_seconds: float
    recording: Recording
    meter: Meter
    outages: list[Outage]
    exchange: Exchange | None
    dataflow: figures.Dataflow | None
    quiet: Rows  # read after the last write
    status: ClusterStatus
    windows_s: Sequence[float] = ()  # on the large rig
    discarded: Discarded | None = None

    @property
    def audit_failures(self) -> int:
        forgotten = (each.audit_failures for each in self.outages if each.was_restarted)
        return self.status.audit_failures + sum(forgotten)


def run(
    scenarios: Iterable[Scenario],
    rig: Rig,
    watcher: Watcher,
    fault: Fault | None = None,
    keep_in: Path | None = None,
) -> Iterator[Outcome]:
    """One after another, on one cluster. The oracle begins once that has stopped."""
    later, faults = iter(scenarios), [fault] if fault else []
    last = next(later)
    with cluster_for(last, rig, watcher, keep_in) as cluster:
        gathered = [(last, exercise(cluster, last, rig, faults, watcher))]
        for scenario in later:
            last = replace(scenario, newcomers=last.numbers - last.market.vertices)
            gathered.append((last, exercise(cluster, last, rig, faults, watcher)))
    began, oracle = time.monotonic(), loaded_oracle(last, last.model())
    for scenario, evidence in gathered:
        checks = check_answers(scenario, evidence, watcher, oracle)
        yield _conclude(scenario, rig, evidence, checks, round(time.monotonic() - began, 1))
        began = time.monotonic()


def gather_evidence(
    scenario: Scenario, rig: Rig, watcher: Watcher, faults: Sequence[Fault], keep_in: Path | None
) -> Evidence:
    with cluster_for(scenario, rig, watcher, keep_in) as cluster:
        return exercise(cluster, scenario, rig, faults, watcher)


@contextmanager
def cluster_for(
    scenario: Scenario, rig: Rig, watcher: Watcher, keep_in: Path | None
) -> Iterator[Started]:
    """Leaves no process behind, and no file unless there is a new folder to `keep_in`."""
    with ExitStack() as stack:
        root = keep_in or Path(
            stack.enter_context(tempfile.TemporaryDirectory(prefix="graphtide-"))
        )
        cluster = stack.enter_context(started(root, scenario, rig, watcher.doing))
        with pinned(rig.load_cpus):
            yield cluster


def exercise(
    cluster: Started,
    scenario: Scenario,
    rig: Rig,
    faults: Sequence[Fault],
    watcher: Watcher,
    is_over: Callable[[Progress], bool] = lambda _: False,
) -> Evidence:
    """Put the load on the cluster. `is_over` is asked once a second, and may cut it short."""
    folder, load_seconds, store, network = cluster
    if store:
        store.discard()
    watcher.doing("starting the clients")
    meter = Meter(folder, [node.name for node in local.status(folder).nodes], rig.server_cpus)
    duty = Duty(
        target=folder,
        token=None,
        writers=range(scenario.writers),
        writers_per_client=1,
        readers=range(rig.readers),
        readers_in_all=rig.readers,
        probed=range(scenario.workers),
        probe_every_s=PROBE_EVERY_S,
        reader_nap_s=rig.reader_nap_s,
        writer_nap_s=rig.writer_nap_s,
        lingers=rig.lingers,
        merges_reads=rig.merges_reads,
        clients_per_process=rig.writers_per_process,
        giant_writers=len(giant_writers(scenario)),
    )
    with prepared_load(scenario, duty) as load:
        meter.find_processes()
        before = local.status(folder)
        load.start()
        clock = load.board.clock()
        with (
            sabotage(faults, folder, clock, watcher.doing, network) as inflicting,
            collecting_windows(folder, rig.replicas)
            if scenario.is_large
            else nullcontext(()) as windows_s,
        ):
            for second in range(int(scenario.total_seconds) + 1):
                time.sleep(max(0.0, second - clock.now()))
                meter.read(clock.now())
                if inflicting.done():
                    inflicting.result()  # raises now, rather than at the end of a long run
                watcher.streaming(progress := load.board.progress())
                if is_over(progress):
                    load.board.cut_short()
                    break
                meter.find_processes()
            watcher.doing("waiting for the last writes")
            recording, outages = load.finish(), inflicting.result()
    watcher.doing("reading, once quiet")
    quiet = asyncio.run(_read_once_quiet(folder, scenario, recording))
    after = local.status(folder)
    workers = _same_workers(before, after)
    exchange = _exchange(workers, recording) if workers else None
    dataflow = figures.dataflow(workers) if workers else None
    discarded = store.discard() if store else None
    return Evidence(
        load_seconds,
        recording,
        meter,
        outages,
        exchange,
        dataflow,
        quiet,
        after,
        windows_s,
        discarded,
    )


async def _read_once_quiet(folder: Path, scenario: Scenario, recording: Recording) -> Rows:
    newest = int(recording.writes["position"].max(initial=0))
    vertices, parts = quiet_vertices(scenario), []
    async with graphtide.connect_async(folder) as client:
        for start in range(0, len(vertices), IDS_PER_FINAL_READ):
            numbers = vertices[start : start + IDS_PER_FINAL_READ]
            ids = scenario.market.ids(numbers)
            result = await read_vertices(client, ids, CATCH_UP_TIMEOUT_S, newest)
            parts.append(Rows(numbers, result.positions, result.embeddings))
    return join_rows(parts)


def _same_workers(
    before: ClusterStatus, after: ClusterStatus
) -> list[tuple[WorkerStatus, WorkerStatus]] | None:
    """What each worker said both times, unless one was silent or has been restarted."""
    pairs = []
    for old, new in zip(before.nodes, after.nodes, strict=True):
        if "worker" in old.roles:
            if old.worker is None or new.worker is None or old.pids != new.pids:
                return None
            pairs.append((old.worker, new.worker))
    return pairs


def _exchange(workers: list[tuple[WorkerStatus, WorkerStatus]], recording: Recording) -> Exchange:
    rows = sum(new.counters.rows_sent - old.counters.rows_sent for old, new in workers)
    sent_bytes = sum(new.traffic.sent_bytes - old.traffic.sent_bytes for old, new in workers)
    updates = max(1, int(saved(recording.writes)["updates"].sum()))
    return Exchange(round(rows / updates, 2), round(sent_bytes / updates, 1))


def check_answers(
    scenario: Scenario, evidence: Evidence, watcher: Watcher, oracle: AnyOracle | None = None
) -> tuple[Checked, Checked]:
    """The live samples, and then what was read once quiet."""
    watcher.doing("checking live answers against the oracle")
    recording, model_bytes = evidence.recording, scenario.model()
    with replaying(scenario, model_bytes, recording.writes, recording.ticks, oracle) as replay:
        live, final = (
            check_samples(replay, recording.samples.values(), recording.assumed),
            Checked(),
        )
        watcher.doing("checking the last answers against the oracle")
        replay.check(evidence.quiet, int(recording.writes["position"].max(initial=0)), final)
    return live, final


def _large(scenario: Scenario, evidence: Evidence) -> Large:
    return Large(
        window=Histogram.of(np.array(evidence.windows_s)).percentiles(),
        giant_changes=giants.giant_changes(scenario, evidence.recording),
        lag_limit_s=giants.WORST_LAG_S * scenario.slowdown,
        discarded=evidence.discarded,
        load_cores=round(evidence.recording.load_cores, 2),
        load_mib=round(evidence.recording.load_bytes / figures.MIB),
    )


def _conclude(
    scenario: Scenario,
    rig: Rig,
    evidence: Evidence,
    checks: tuple[Checked, Checked],
    check_seconds: float,
) -> Outcome:
    recording, meter = evidence.recording, evidence.meter
    outage = evidence.outages[0] if evidence.outages else None
    tallies = tally(scenario, recording)
    was_upset = outage is not None or scenario.workload is Workload.OVERLOAD
    found = Measurements(
        load_seconds=evidence.load_seconds,
        traffic=figures.traffic(scenario, tallies),
        cost=figures.cost(scenario, meter.readings, meter.peak_bytes),
        exchange=evidence.exchange,
        dataflow=evidence.dataflow,
        outage=outage,
        recovery=figures.recovery(scenario, recording, outage) if was_upset else None,
        live_check=checks[0],
        final_check=checks[1],
        generator_cores=round(recording.generator_cores, 2),
        audit_failures=evidence.audit_failures,
        check_seconds=check_seconds,
        large=_large(scenario, evidence) if scenario.is_large else None,
        scoring=recording.scoring,
    )
    judged = conditions(found, rig.replicas)
    holds = all(condition.is_met for condition in judged)
    timeline = figures.timeline(tallies, meter.readings)
    return Outcome(holds, scenario, rig, judged, found, timeline, evidence.status)
