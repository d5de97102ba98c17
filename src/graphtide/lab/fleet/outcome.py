"""The load machines' summaries and the meters' samples, merged into one run's verdict."""

from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import msgspec
from rich.console import Console

from graphtide import InvalidInput
from graphtide.lab.bench import figures, report
from graphtide.lab.bench.figures import Served, Traffic
from graphtide.lab.bench.outcome import Condition, audits_passed, checks_made, healthy, promises
from graphtide.lab.bench.replay import Checked
from graphtide.lab.bench.scenario import Scenario
from graphtide.lab.bench.tally import total
from graphtide.lab.fleet import meter, summary
from graphtide.lab.fleet.meter import Sample
from graphtide.lab.fleet.summary import Checks, Summary
from graphtide.lab.fleet.usage import Usage, usage

READ_P99_MS = 100
LOAD_KIND = "load"  # machines of every other kind count as servers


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
    usage: dict[str, Usage]  # by kind of machine
    timeline: list[Served]


def merge(folders: list[Path]) -> FleetOutcome:
    """Judge the run whose files are anywhere under the folders."""
    summaries = _read_summaries(folders)
    scenario, began = summaries[0].scenario, summaries[0].began
    tallies = [total(list(each)) for each in zip(*(s.tallies for s in summaries), strict=True)]
    traffic = figures.traffic(scenario, tallies)
    checks = summaries[0].checks or Checks(Checked(), Checked())
    failures = summaries[0].audit_failures
    kept = [*promises(traffic, checks.live, checks.final), audits_passed(failures or 0)]
    made = [
        checks_made(checks.live, checks.final),
        Condition("audits not asked about", int(failures is None), 0),
    ]
    conditions = [*healthy(traffic, READ_P99_MS), *kept, *made]
    return FleetOutcome(
        holds=all(condition.is_met for condition in conditions),
        is_right=all(condition.is_met for condition in kept),
        scenario=scenario,
        began=began,
        conditions=conditions,
        traffic=traffic,
        checks=checks,
        generator_cores=max(each.generator_cores for each in summaries),
        usage={kind: usage(scenario, began, each) for kind, each in _read_meters(folders).items()},
        timeline=[figures.served(second, each) for second, each in enumerate(tallies)],
    )


def print_outcome(outcome: FleetOutcome, console: Console) -> None:
    servers = (each for kind, each in outcome.usage.items() if kind != LOAD_KIND)
    cores = sum(each.machines * each.cores_each for each in servers) or outcome.scenario.workers
    rows = [
        *report.traffic_figures(outcome.traffic, cores),
        *report.check_figures(outcome.checks.live, outcome.checks.final),
        *report.lateness_figures(outcome.traffic),
        *(row for kind, each in outcome.usage.items() for row in _usage_figures(kind, each)),
    ]
    console.print(report.describe_load(outcome.scenario))
    report.print_verdict(rows, outcome.conditions, outcome.traffic, console)


def _usage_figures(kind: str, used: Usage) -> Iterator[tuple[str, str]]:
    yield f"{kind} machines", f"{used.machines}, with {used.cores_each} core(s) each"
    yield "  cores busy", f"{used.busy_cores:.2f}, and {used.busiest_cores:.2f} on the busiest"
    programs = used.cores_by_program | {"stolen by the host": used.stolen_cores}
    yield "  by program", ", ".join(f"{name} {cores:.3f}" for name, cores in programs.items())
    yield "  MB/s", f"{used.sent_mb_s:.1f} sent, {used.received_mb_s:.1f} received"
    yield "  peak memory", f"{used.peak_mib:,} MiB"


def _read_summaries(folders: list[Path]) -> list[Summary]:
    """One from each load machine, in their order."""
    paths = (path for folder in folders for path in folder.rglob(f"*{summary.SUFFIX}"))
    summaries = [msgspec.msgpack.decode(path.read_bytes(), type=Summary) for path in paths]
    summaries.sort(key=lambda each: each.machine)
    if len({each.scenario for each in summaries}) != 1:
        raise InvalidInput(f"expected the {summary.SUFFIX} files of exactly one run")
    found, machines = [each.machine for each in summaries], summaries[0].machines
    if found != list(range(machines)):
        raise InvalidInput(f"expected a summary from each of {machines} machines, found {found}")
    return summaries


def _read_meters(folders: list[Path]) -> dict[str, list[list[Sample]]]:
    by_kind = defaultdict(list)
    for path in (path for folder in folders for path in folder.rglob(f"*{meter.SUFFIX}")):
        if samples := meter.read_samples(path):
            by_kind[samples[0].kind].append(samples)
    return dict(sorted(by_kind.items()))
