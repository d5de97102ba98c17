"""The load machines' summaries and the meters' samples, merged into one run's verdict."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from statistics import median

import msgspec
import numpy as np
from rich.console import Console

from graphtide import InvalidInput
from graphtide.metadata.stores import FEW_WORKERS
from graphtide.node.worker.snapshots import FLEET_INTERVAL_S, TURNS
from graphtide.protocol.arrays import Int64s
from graphtide_lab.checkers.replay import Checked
from graphtide_lab.runners.bench import figures, report
from graphtide_lab.runners.bench.figures import Served, Traffic
from graphtide_lab.runners.bench.giants import SAVED_WITHIN_S, GiantChange
from graphtide_lab.runners.bench.outcome import (
    MEMORY_GROWTH,
    Condition,
    audits_passed,
    checks_made,
    healthy,
    promises,
)
from graphtide_lab.runners.bench.tally import Tally
from graphtide_lab.runners.fleet import meter, summary
from graphtide_lab.runners.fleet.meter import Sample
from graphtide_lab.runners.fleet.summary import Checks, Machine, Summary, merged
from graphtide_lab.runners.fleet.usage import Usage, usage
from graphtide_lab.runners.fleet.watching import Round, worker_histories
from graphtide_lab.runners.fleet.window_table import ReplicaTable, table_figures
from graphtide_lab.runners.fleet.workers import WorkerRun, worker_figures
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.scenario import Scenario

READ_P99_MS = 100
FRESH_AGAIN_S = 30  # after an overload
RECOVERY_SECONDS = FRESH_AGAIN_S + 10
FULL_RUN_SECONDS = 180  # in which every worker must have had an audit and saved a snapshot
PUBLISHED_RUN_SECONDS = 600
AFTER_A_CELEBRITY_SECONDS = 10  # for which harm is put down to its new features
LOAD_KIND = "load"  # machines of every other kind count as servers

_LATEST_NAMED = 3


class FleetOutcome(msgspec.Struct):
    """What `--json` writes."""

    holds: bool
    is_right: bool  # whether every answer that was judged kept the promises, however slowly
    scenario: Scenario
    began: float  # Unix time
    conditions: list[Condition]
    traffic: Traffic
    checks: Checks
    generator_cores: float  # of the busiest load process
    load_machines: list[Machine]
    usage: dict[str, Usage]  # by kind of machine
    workers: list[WorkerRun]
    timeline: list[Served]
    giant_changes: list[GiantChange]
    rounds: list[Round]
    tables: list[ReplicaTable]


def merge(folders: list[Path]) -> FleetOutcome:
    """Judge the run whose files are anywhere under the folders."""
    whole = _read_summaries(folders)
    scenario, began, tallies, workers = whole.scenario, whole.began, whole.tallies, whole.workers
    used = {kind: usage(scenario, began, each) for kind, each in _read_meters(folders).items()}
    traffic, checks = figures.traffic(scenario, tallies), _read_checks(folders)
    failures = whole.audit_failures
    kept = [*promises(traffic, checks.live, checks.final), audits_passed(failures or 0)]
    made = [
        checks_made(checks.live, checks.final),
        Condition("audits not asked about", int(failures is None), 0),
        Condition("load machines not heard from", whole.team_size - len(whole.machines), 0),
    ]
    if scenario.workload is Workload.OVERLOAD:
        growths = [each.memory_growth for kind, each in used.items() if kind != LOAD_KIND]
        made.append(Condition("growth of memory, times", max(growths, default=1), MEMORY_GROWTH))
    elif scenario.seconds >= FULL_RUN_SECONDS:
        made.append(Condition("workers with no audit or no snapshot", _lacking_chores(whole), 0))
    conditions = [*service_limits(whole), *kept, *made]
    return FleetOutcome(
        holds=all(condition.is_met for condition in conditions),
        is_right=all(condition.is_met for condition in kept),
        scenario=scenario,
        began=began,
        conditions=conditions,
        traffic=traffic,
        checks=checks,
        generator_cores=whole.generator_cores,
        load_machines=whole.machines,
        usage=used,
        workers=workers,
        timeline=_timeline(tallies),
        giant_changes=whole.giant_changes,
        rounds=whole.rounds,
        tables=whole.tables,
    )


def _lacking_chores(run: Summary) -> int:
    """A large fleet saves so seldom that a run may end before a partition's turn.

    One that is long enough to be published must still cross the saves of one turn.
    """
    partitions, seconds = run.scenario.workers, run.scenario.seconds
    saved = sum(bool(each.audits and each.snapshots) for each in run.workers)
    unaudited = max(partitions, len(run.workers)) - sum(bool(each.audits) for each in run.workers)
    if partitions <= FEW_WORKERS or seconds >= 1.5 * FLEET_INTERVAL_S:
        return max(unaudited, partitions - saved)
    return max(unaudited, partitions // TURNS * (seconds >= PUBLISHED_RUN_SECONDS) - saved)


def brief_verdict(run: Summary) -> str:
    """One line on speed, for whoever must choose the next run. It knows nothing of the oracle."""
    traffic = figures.traffic(run.scenario, run.tallies)
    missed = [each.name for each in service_limits(run) if not each.is_met]
    lag, timeline = traffic.send_to_visible, _timeline(run.tallies)
    parts = [
        f"MISSES {' + '.join(missed)}" if missed else "MEETS the limits",
        f"{run.scenario.seconds:g} s",
        f"{traffic.updates_per_second:,.0f} updates/s, {traffic.refused_writes:,} refused",
        f"{traffic.ids_read_per_second:,.0f} ids/s, {traffic.fresh_share:.3%} of reads fresh",
        f"lag p50 {lag.p50:,.0f}, max {lag.max:,.0f} ms",
        f"acks p50 {traffic.ack.p50:,.0f}, p99 {traffic.ack.p99:,.0f}, max {traffic.ack.max:,.0f}",
        f"reads p50 {traffic.read.p50:,.0f}, p99 {traffic.read.p99:,.0f} ms",
        f"sent late by {traffic.writes_sent_late.p99:,.0f} and {traffic.reads_sent_late.p99:,.0f}",
        f"{traffic.silently_stale_reads + traffic.backward_rows} unmarked or backwards",
        f"{_lacking_chores(run)} workers lack an audit or a snapshot",
        f"{len(run.machines)} of {run.team_size} load machines",
        *map(": ".join, _machine_figures(run.machines)),
        *map(": ".join, _event_figures(run.scenario, timeline)),
        *map(": ".join, _giant_figures(run.giant_changes)),
    ]
    return "; ".join(parts)


def _machine_figures(machines: list[Machine]) -> Iterator[tuple[str, str]]:
    acks = median(each.ack_ms for each in machines)
    reads = median(each.read_ms for each in machines)
    yield "median load machine", f"p99 of acks {acks:,.0f}, of reads {reads:,.0f} ms"
    latest = sorted(machines, key=lambda each: -each.reads_late_ms)[:_LATEST_NAMED]
    yield "latest reads", ", ".join(f"part {m.index} by {m.reads_late_ms:,.0f} ms" for m in latest)


def _giant_figures(changes: list[GiantChange]) -> Iterator[tuple[str, str]]:
    if changes:
        yield (
            "features sent apart",
            f"{len(changes)} batches, for up to {max(each.arcs for each in changes):,} arcs, "
            f"answered within {max(each.ack_s for each in changes):.2f} s, "
            f"worst lag {max(each.worst_lag_s for each in changes):.2f} s",
        )


def _timeline(tallies: list[Tally]) -> list[Served]:
    return [figures.served(second, each) for second, each in enumerate(tallies)]


def _event_figures(scenario: Scenario, timeline: list[Served]) -> Iterator[tuple[str, str]]:
    """A fault is caused from outside, so it is dated by the first read that it harms."""
    yield "troubled seconds", _spans(_troubled_seconds(timeline))
    if harmed := [each.second for each in timeline if each.failed_reads or each.stale_reads]:
        spell = max(_spells(harmed), key=len)
        is_over = spell[-1] < scenario.total_seconds - 1
        again = f"after {len(spell)} s" if is_over else f"not within {len(spell)} s"
        yield "reads fresh again", f"{again}, in the longest spell, from second {spell[0]}"
    if changes := scenario.celebrity_changes_at:
        seconds = timeline[int(min(changes)) : int(max(changes)) + AFTER_A_CELEBRITY_SECONDS]
        stale = sum(each.stale_reads for each in seconds)
        lag_ms = max((each.send_to_visible.max for each in seconds), default=0)
        yield "celebrities' changes", f"{stale:,} reads marked or stale, worst lag {lag_ms:,.0f} ms"


def service_limits(run: Summary) -> list[Condition]:
    """The conditions on speed, which the clients' own records decide."""
    scenario, tallies = run.scenario, run.tallies
    if scenario.workload is not Workload.OVERLOAD:
        ack_s = max((each.ack_s for each in run.giant_changes if each.is_giant), default=0)
        of_giants = Condition("a giant's acknowledgement, s", ack_s, SAVED_WITHIN_S)
        return [*healthy(figures.traffic(scenario, tallies), READ_P99_MS), of_giants]
    last = max(_troubled_seconds(tallies), default=0)
    after_s = max(0, last + 1 - scenario.measured_until)
    return [Condition("fresh again after, s", after_s, FRESH_AGAIN_S)]


def _troubled_seconds(seconds: Sequence[Tally | Served]) -> list[int]:
    """Those in which a write was refused, or a read failed or was stale."""
    harms = (each.refused_writes + each.failed_reads + each.stale_reads for each in seconds)
    return [second for second, harm in enumerate(harms) if harm]


def _spells(seconds: list[int]) -> list[Int64s]:
    """The runs of consecutive seconds."""
    return np.split(np.array(seconds, np.int64), np.flatnonzero(np.diff(seconds) > 1) + 1)


def _spans(seconds: list[int]) -> str:
    return ", ".join(f"{run[0]}-{run[-1] + 1}" for run in _spells(seconds) if len(run)) or "none"


def print_outcome(outcome: FleetOutcome, console: Console) -> None:
    servers = (each for kind, each in outcome.usage.items() if kind != LOAD_KIND)
    cores = sum(each.machines * each.cores_each for each in servers) or outcome.scenario.workers
    rows = [
        *report.traffic_figures(outcome.traffic, cores),
        *_event_figures(outcome.scenario, outcome.timeline),
        *_giant_figures(outcome.giant_changes),
        *report.check_figures(outcome.checks.live, outcome.checks.final),
        *report.lateness_figures(outcome.traffic),
        *_machine_figures(outcome.load_machines),
        *(row for kind, each in outcome.usage.items() for row in _usage_figures(kind, each)),
        *(worker_figures(outcome.workers) if outcome.workers else ()),
        *table_figures(outcome.tables),
        *worker_histories(outcome.rounds, outcome.began),
    ]
    console.print(report.describe_load(outcome.scenario))
    report.print_verdict(rows, outcome.conditions, outcome.traffic, console)


def _usage_figures(kind: str, used: Usage) -> Iterator[tuple[str, str]]:
    yield f"{kind} machines", f"{used.machines}, with {used.cores_each} core(s) each"
    yield "  cores busy", f"{used.busy_cores:.2f}, and {used.busiest_cores:.2f} on the busiest"
    programs = used.cores_by_program | {"stolen by the host": used.stolen_cores}
    yield "  by program", ", ".join(f"{name} {cores:.3f}" for name, cores in programs.items())
    yield "  MB/s", f"{used.sent_mb_s:.1f} sent, {used.received_mb_s:.1f} received"
    yield (
        "  each second",
        f"{used.packets_per_second:,.0f} packets, {used.repeated_segments_per_second:,.1f} sent "
        f"again, {used.context_switches_per_second:,.0f} context switches",
    )
    yield "  peak memory", f"{used.peak_mib:,} MiB"


def _read_summaries(folders: list[Path]) -> Summary:
    paths = (path for folder in folders for path in folder.rglob(f"*{summary.SUFFIX}"))
    summaries = [msgspec.msgpack.decode(path.read_bytes(), type=Summary) for path in paths]
    found = [machine.index for each in summaries for machine in each.machines]
    runs = {replace(each.scenario, seconds=0) for each in summaries}  # it may have been cut short
    if len(runs) != 1 or len(set(found)) < len(found):
        raise InvalidInput(f"expected the {summary.SUFFIX} files of exactly one run")
    return merged(sorted(summaries, key=lambda each: each.machines))


def _read_checks(folders: list[Path]) -> Checks:
    """Of no rows, if the run has not been checked."""
    paths = [path for folder in folders for path in folder.rglob(f"*{summary.CHECKS_SUFFIX}")]
    if len(paths) > 1:
        raise InvalidInput(f"expected the {summary.CHECKS_SUFFIX} file of exactly one run")
    if not paths:
        return Checks(Checked(), Checked())
    return msgspec.json.decode(paths[0].read_bytes(), type=Checks)


def _read_meters(folders: list[Path]) -> dict[str, list[list[Sample]]]:
    by_kind = defaultdict(list)
    for path in (path for folder in folders for path in folder.rglob(f"*{meter.SUFFIX}")):
        if samples := meter.read_samples(path):
            by_kind[samples[0].kind].append(samples)
    return dict(sorted(by_kind.items()))
