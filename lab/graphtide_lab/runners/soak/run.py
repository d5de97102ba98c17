"""One soak from start to finish, and how its outcome looks on a terminal."""

from pathlib import Path

import msgspec
from rich.console import Console
from rich.table import Table

from graphtide_lab.checkers import flatness
from graphtide_lab.checkers.replay import Checked
from graphtide_lab.faults.soak_plan import draw_faults, period_starts
from graphtide_lab.runners.bench import figures, report
from graphtide_lab.runners.bench.figures import Cost, Traffic
from graphtide_lab.runners.bench.outcome import Condition, audits_passed, checks_made, promises
from graphtide_lab.runners.bench.rig import Rig
from graphtide_lab.runners.bench.run import Watcher, check_answers, gather_evidence
from graphtide_lab.runners.bench.tally import tally
from graphtide_lab.runners.soak.periods import Period, periods
from graphtide_lab.workloads.scenario import Scenario


class Outcome(msgspec.Struct):
    """What `--json` writes."""

    holds: bool
    is_right: bool  # whether every answer kept the promises, whatever grew
    scenario: Scenario
    rig: Rig
    conditions: list[Condition]
    traffic: Traffic
    cost: Cost
    live_check: Checked
    final_check: Checked
    periods: list[Period]


def run(
    scenario: Scenario, rig: Rig, period_s: int, watcher: Watcher, keep_in: Path | None
) -> Outcome:
    faults = draw_faults(scenario, period_s, rig.replicas)
    evidence = gather_evidence(scenario, rig, watcher, faults, keep_in)
    live, final = check_answers(scenario, evidence, watcher)
    watcher.doing("judging the record")
    recording, meter = evidence.recording, evidence.meter
    tallies, starts = tally(scenario, recording), period_starts(scenario, period_s)
    record = periods(scenario, starts, recording, tallies, meter.readings, evidence.outages)
    traffic = figures.traffic(scenario, tallies)
    kept = [*promises(traffic, live, final), audits_passed(evidence.audit_failures)]
    judged = [*flatness.conditions(record), *kept, checks_made(live, final)]
    return Outcome(
        holds=all(condition.is_met for condition in judged),
        is_right=all(condition.is_met for condition in kept),
        scenario=scenario,
        rig=rig,
        conditions=judged,
        traffic=traffic,
        cost=figures.cost(scenario, meter.readings, meter.peak_bytes),
        live_check=live,
        final_check=final,
        periods=record,
    )


def print_outcome(outcome: Outcome, console: Console) -> None:
    headings = "second", "fault", "no ack, s", "fresh, s", "lag, ms", "memory, MiB", "disk, MiB"
    table = Table(*headings, box=None, pad_edge=False)
    for period in outcome.periods:
        table.add_row(*_row(period))
    console.print("", table)
    shown = [
        *report.traffic_figures(outcome.traffic, len(outcome.rig.server_cpus)),
        *report.check_figures(outcome.live_check, outcome.final_check),
    ]
    report.print_verdict(shown, outcome.conditions, outcome.traffic, console)


def _row(period: Period) -> list[str]:
    outage, recovery, held = period.outage, period.recovery, period.held
    return [
        str(period.start),
        f"{outage.blow} {outage.node}" if outage else "",
        f"{recovery.longest_without_ack_s:.1f}" if recovery else "",
        f"{period.fresh_again_s:.1f}",
        f"{period.send_to_visible.p50:,.0f}",
        f"{sum(held.memory_mib.values()):,.0f}",
        f"{sum(held.disk_mib.values()):,.0f}",
    ]
