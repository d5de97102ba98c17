"""How a run looks on a terminal: while it goes, and when it is over."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from statistics import median
from typing import TYPE_CHECKING

from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.spinner import Spinner
from rich.table import Table

from graphtide_lab.checkers.replay import Checked
from graphtide_lab.runners.bench.board import Progress
from graphtide_lab.runners.bench.figures import Dataflow, Traffic
from graphtide_lab.runners.bench.histogram import Percentiles
from graphtide_lab.runners.bench.outcome import Condition, Large, Measurements, Outcome
from graphtide_lab.runners.bench.rig import Rig
from graphtide_lab.workloads.scenario import Scenario

if TYPE_CHECKING:
    from graphtide_lab.runners.bench.windows import WindowsOutcome

LATE_MS = 5.0  # a load generator later than this, at p99, has spoilt the latencies
PLAIN_LINE_SECONDS = 5

_BARS = "▁▂▃▄▅▆▇█"
_HISTORY_SECONDS = 40
_GIANTS_LISTED = 8


class LiveView:
    """Rate and freshness as they happen. Without a terminal, a plain line now and then."""

    def __init__(self, live: Live, scenario: Scenario) -> None:
        self._live = live
        self._seconds = scenario.total_seconds
        self._activity = ""
        self._last = Progress(0.0, 0, 0, 0, 0.0)
        self._history: list[tuple[float, float, float]] = []

    def doing(self, activity: str, fraction: float | None = None) -> None:
        if activity != self._activity and not self._live.console.is_terminal:
            self._live.console.print(activity, markup=False)
        self._activity = activity
        self._live.update(Spinner("dots", activity + (f" {fraction:.0%}" if fraction else "")))

    def streaming(self, progress: Progress) -> None:
        last, self._last = self._last, progress
        if (elapsed := progress.seconds - last.seconds) < 0.5:
            return
        updates = (progress.updates - last.updates) / elapsed
        ids = (progress.ids_read - last.ids_read) / elapsed
        self._history.append((updates, ids, progress.lag_s * 1000))
        self._live.update(self._panel(progress))
        if not self._live.console.is_terminal and len(self._history) % PLAIN_LINE_SECONDS == 0:
            self._live.console.print(
                f"{progress.seconds:4.0f} s {updates:11,.0f} updates/s {ids:11,.0f} ids read/s "
                f"{progress.lag_s * 1000:7,.0f} ms behind"
            )

    def _panel(self, progress: Progress) -> RenderableType:
        table = Table.grid(padding=(0, 2))
        table.add_column(justify="right", min_width=10, style="bold")
        units = ("updates/s saved", "ids/s read", "ms behind the writers")
        recent = zip(*self._history[-_HISTORY_SECONDS:], strict=True)
        for unit, values in zip(units, recent, strict=True):
            table.add_row(f"{values[-1]:,.0f}", unit, f"[cyan]{_sparkline(values)}")
        table.add_row(f"{progress.position:,}", "position being served")
        return Group(ProgressBar(self._seconds, progress.seconds, width=60), "", table)


@contextmanager
def live_view(scenario: Scenario) -> Iterator[LiveView]:
    """On standard error, and gone afterwards."""
    console = Console(stderr=True, highlight=False, soft_wrap=True)
    with Live(console=console, transient=True, refresh_per_second=4) as live:
        yield LiveView(live, scenario)


def describe(scenario: Scenario, rig: Rig) -> str:
    """One line that says what is run, and on what."""
    apart = "of their own" if rig.server_cpus != rig.load_cpus else "shared with the load"
    if rig.server_cpus != rig.load_cpus:
        apart += f", and the load on {len(rig.load_cpus)}"
    notes = [f"TLS is {'on' if rig.tls else 'off'}"]
    if scenario.is_large:
        notes += [
            "the graph is made from its seed",
            "reads are whole requests within an eighth of the ids, where one of eight real copies "
            "would get five times as many, each smaller",
        ]
    if rig.discards_snapshots:
        notes.append("snapshots are checked and discarded")
    if scenario.slowdown != 1:
        notes.append(
            f"the rates are divided, and giants' lags multiplied, by {scenario.slowdown:g}"
        )
    if not rig.lingers:
        notes.append(f"readers nap {1e3 * rig.reader_nap_s:g} ms, and their clients do not linger")
    if rig.merges_reads:
        notes.append(f"a reader makes one call of its requests of {1e3 * rig.reader_nap_s:g} ms")
    return (
        f"{describe_load(scenario)}; {rig.replicas} x {scenario.workers} workers of {rig.cores} "
        f"cores and the log, on {len(rig.server_cpus)} cores {apart}; {'; '.join(notes)}"
    )


def describe_load(scenario: Scenario) -> str:
    market, model = scenario.market, ""
    model += f", {Path(scenario.model_file).stem}" if scenario.model_file else ""
    model += f", latest {scenario.latest}" if scenario.latest else ""
    model += f", within {scenario.within_ms / 1000:,.0f} s" if scenario.expires else ""
    model += f", {scenario.popular_edits:.0%} popular edits" if scenario.popular_edits else ""
    return (
        f"{scenario.workload}: {market.vertices:,} vertices, {market.edge_count:,} edges, "
        f"width {market.width}{model}; {scenario.updates_per_second:,.0f} updates/s and "
        f"{scenario.reads_per_second:,.0f} ids/s for {scenario.seconds:g} s; seed {market.seed}"
    )


def print_summary(outcome: Outcome, console: Console) -> None:
    """The main figures and the promises, with no verdict on speed."""
    found = outcome.measurements
    figures = _service(found, len(outcome.rig.server_cpus))
    console.print("", _figure_table(figures), "", _condition_table(found.kept), "")


def print_outcome(outcome: Outcome, console: Console) -> None:
    """Every figure and condition, and whether the run holds."""
    found = outcome.measurements
    figures = [*_service(found, len(outcome.rig.server_cpus)), *_details(found)]
    print_verdict(figures, outcome.conditions, found.traffic, console)


def print_windows(outcome: "WindowsOutcome", console: Console) -> None:
    """The figures of a worker that ran alone."""
    windows, counted = outcome.windows, outcome.windows[0].counted
    figures = [
        ("windows, ms", " ".join(f"{each.ms:,.1f}" for each in windows)),
        ("median window", f"{outcome.median_ms:,.1f} ms, on {outcome.cores} cores"),
        ("  by phase", "     ms  CPU, ms  rows gathered"),
        *(
            (f"  {name}", f"{each.ms:7.1f} {each.cpu_ms:8.1f} {each.gathered_rows:14,.0f}")
            for name, each in outcome.median_phases.items()
        ),
        ("  CPU", f"{median(each.cpu_ms for each in windows):,.1f} ms"),
        ("  CPU of its reads", f"{median(each.reads.cpu_ms for each in windows):,.1f} ms"),
        ("  CPU with its reads", f"{outcome.cpu_with_reads_ms:,.1f} ms, the mean"),
        *((f"  {n}", f"{median(each.counted[n] for each in windows):,.0f}") for n in counted),
        ("cached, by layer", " and ".join(f"{count:,}" for count in windows[-1].cached)),
        ("a read, for each id", f"{outcome.read_ns:,.0f} ns"),
        ("  after each window", " ".join(f"{each.reads.ns:,.0f}" for each in windows)),
        ("  worst p99", f"{max(each.reads.p99_ms for each in windows)} ms for a request"),
        ("peak memory", f"{outcome.peak_mib_per_share:,.1f} MiB for each share, with loading"),
        ("loading", f"{outcome.load_seconds} s"),
    ]
    if checked := outcome.checked:
        figures.append(("checked", f"{_checked(checked)}; {checked.wrong:,} are wrong"))
    console.print("", _figure_table(figures), "")


def print_verdict(
    figures: Iterable[tuple[str, str]],
    conditions: list[Condition],
    traffic: Traffic,
    console: Console,
) -> None:
    console.print("", _figure_table(figures), "", _condition_table(conditions), "")
    if max(traffic.reads_sent_late.p99, traffic.writes_sent_late.p99 / 10) > LATE_MS:
        console.print("[yellow]The load generator was late itself, which counts in the latencies.")
    holds = all(condition.is_met for condition in conditions)
    console.print("[bold green]The run holds." if holds else "[bold red]It does not hold.")


def traffic_figures(traffic: Traffic, cores: int) -> Iterator[tuple[str, str]]:
    rate = traffic.updates_per_second
    yield "updates/s", f"{rate:,.0f}, or {rate / cores:,.0f} for each of {cores} cores"
    yield "ids read/s", f"{traffic.ids_read_per_second:,.0f}"
    yield "acknowledgement", _percentiles(traffic.ack)
    yield "send to visible", _percentiles(traffic.send_to_visible)
    yield "read", _percentiles(traffic.read)
    yield "refused writes", f"{traffic.refused_writes:,}"
    yield "failed and stale reads", f"{traffic.failed_reads:,} and {traffic.stale_reads:,}"
    yield "reads with no stale row", f"{traffic.fresh_share:.3%}"


def check_figures(live: Checked, final: Checked) -> Iterator[tuple[str, str]]:
    yield "checked live", _checked(live)
    yield "checked once quiet", _checked(final)


def lateness_figures(traffic: Traffic) -> Iterator[tuple[str, str]]:
    yield "writes sent late", _percentiles(traffic.writes_sent_late)
    yield "reads sent late", _percentiles(traffic.reads_sent_late)


def _figure_table(figures: Iterable[tuple[str, str]]) -> Table:
    table = Table.grid(padding=(0, 2))
    for row in figures:
        table.add_row(*row)
    return table


def _condition_table(conditions: list[Condition]) -> Table:
    table = Table("condition", "found", "limit", "", box=None, pad_edge=False)
    for each in conditions:
        mark = "[green]ok" if each.is_met else "[red]NOT MET"
        table.add_row(each.name, f"{each.found:,.10g}", f"{each.limit:,g}", mark)
    return table


def _service(found: Measurements, cores: int) -> Iterator[tuple[str, str]]:
    yield from traffic_figures(found.traffic, cores)
    yield from check_figures(found.live_check, found.final_check)


def _details(found: Measurements) -> Iterator[tuple[str, str]]:
    cost = found.cost
    if found.exchange:
        yield "exchanged per update", f"{found.exchange.rows} rows, {found.exchange.bytes} bytes"
    yield "cores used", ", ".join(f"{role} {used:.2f}" for role, used in cost.cores_by_role.items())
    yield "cores lost to others", f"{cost.cores_lost:.2f}"
    mean, worst = cost.busiest_worker_over_mean, cost.busiest_worker_over_mean_at_worst
    yield "busiest worker over mean", f"{mean:.2f}, and {worst:.2f} in the worst 3 s"
    if found.dataflow:
        yield from _dataflow(found.dataflow)
    together, largest = cost.peak_all_workers_mib, cost.peak_worker_mib
    yield "workers' peak memory", f"{together:,.0f} MiB together, {largest:,.0f} the largest"
    yield "  for each share", f"{cost.peak_mib_per_share:,.1f} MiB"
    yield "loading until fresh", f"{found.load_seconds} s"
    yield "checking", f"{found.check_seconds} s"
    if found.large:
        yield from _large(found.large)
    yield from lateness_figures(found.traffic)
    if outage := found.outage:
        led = f", which led {', '.join(outage.led)}" if outage.led else ""
        yield "fault", f"{outage.blow} {outage.node}{led}, for {outage.ended - outage.began:.1f} s"
    if recovery := found.recovery:
        yield "longest without an ack", f"{recovery.longest_without_ack_s} s"
        yield "fresh again after", f"{recovery.fresh_again_s} s"
        yield "read meanwhile", _percentiles(recovery.read)


def _dataflow(dataflow: Dataflow) -> Iterator[tuple[str, str]]:
    yield "busiest thread over mean", f"{dataflow.busiest_thread_over_mean:.2f}"
    yield "windows and snapshots", f"{dataflow.windows:,} and {dataflow.snapshots_saved:,}"
    yield "mean window, ms", "   took     ran  core wait  peer wait  rows gathered"
    for phase, each in dataflow.mean_window.items():
        took, ran, core, peers = (1000 * time_s for time_s in each.seconds)
        times = f"{took:7.1f} {ran:7.1f} {core:10.1f} {peers:10.1f}"
        yield f"  {phase}", f"{times} {each.gathered_rows:14,.0f}"


def _large(large: Large) -> Iterator[tuple[str, str]]:
    yield "window", _percentiles(large.window)
    if found := large.discarded:
        largest = f"the largest {found.largest_bytes / 1e6:,.0f} MB"
        yield "snapshots discarded", f"{found.sound} sound, with the loaded graph; {largest}"
    yield "the load used", f"{large.load_cores:.2f} cores and {large.load_mib:,.0f} MiB"
    changes = large.giant_changes
    yield "giants' batches", f"{len(changes)} batches; those with the worst lags:"
    for each in sorted(changes, key=lambda each: -each.worst_lag_s)[:_GIANTS_LISTED]:
        fate = "saved" if each.is_saved else "refused"
        yield (
            f"  {each.arcs:,} arcs, at {each.due_s:.0f} s",
            f"{fate} in {each.ack_s:.2f} s, lag {each.worst_lag_s:.2f} s, "
            f"{each.marked_rows:,} rows marked",
        )


def _percentiles(percentiles: Percentiles) -> str:
    return f"p50 {percentiles.p50:,.1f}, p99 {percentiles.p99:,.1f}, max {percentiles.max:,.1f} ms"


def _checked(checked: Checked) -> str:
    where = f" at {checked.positions} positions" if checked.positions > 1 else ""
    return f"{checked.rows:,} rows{where}, largest error {checked.largest_error:.1e}"


def _sparkline(values: tuple[float, ...]) -> str:
    top = max(values) or 1.0
    return "".join(_BARS[round(value / top * (len(_BARS) - 1))] for value in values)
