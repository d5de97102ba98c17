"""The commands that time windows in one process: the engine's, and the yardstick's."""

import cProfile
import os
import pstats
from dataclasses import replace
from typing import Annotated

import typer

from graphtide_lab.cli import bench
from graphtide_lab.workloads.choices import RigSize, Workload

Cores = Annotated[int | None, typer.Option(min=1, help="By default, all that it may run on.")]

_FUNCTIONS_LISTED = 24


def windows(
    workload: Annotated[Workload, typer.Argument()] = Workload.STEADY,
    size: Annotated[
        RigSize | None,
        typer.Option(
            "--rig",
            help="Whose traffic: `standard` has all the base reads, and `large` an eighth "
            "(default: standard with --model, and large without).",
        ),
    ] = None,
    shares: bench.Shares = 8,
    cores: Cores = None,
    rate: Annotated[str, typer.Option(help=f"Updates. {bench.RATE_HELP}")] = "1x",
    window: Annotated[float, typer.Option(min=0.02, help="Seconds of the stream in each.")] = 0.5,
    count: Annotated[int, typer.Option("--windows", min=1, help="How many to time.")] = 9,
    warm_up: Annotated[
        int, typer.Option(min=0, help="Windows before those. The caches settle in about 100.")
    ] = 100,
    takeover: Annotated[
        bool, typer.Option("--takeover", help="Then a seventh of another copy's reads come too.")
    ] = False,
    celebrities: Annotated[
        int, typer.Option(min=0, max=5, help="So many get new features in the last window.")
    ] = 0,
    seed: bench.Seed = None,
    width: bench.Width = 16,
    model: bench.ModelChoice = None,
    tripled: bench.Tripled = False,
    popular_edits: bench.PopularEdits = 0,
    latest: bench.Latest = None,
    within: bench.Within = False,
    scale: bench.Scale = 1.0,
    check: Annotated[bool, typer.Option(help="Put a sample of answers to the oracle.")] = True,
    profile: Annotated[bool, typer.Option("--profile", help="List the costliest calls.")] = False,
    json: bench.JsonFile = None,
) -> None:
    """Time one worker's windows in this process, with no log and no sockets."""
    from rich.console import Console

    from graphtide_lab.runners.bench import report
    from graphtide_lab.runners.bench.windows import run_windows
    from graphtide_lab.workloads.requests import COPIES
    from graphtide_lab.workloads.scenario import TICKS_PER_SECOND

    if workload is Workload.OVERLOAD:
        raise typer.BadParameter("an overload needs a cluster: use `bench`, or raise --rate")
    window = round(window * TICKS_PER_SECOND) / TICKS_PER_SECOND
    is_large = size is RigSize.LARGE if size else model is None
    if takeover and not is_large:
        raise typer.BadParameter("--takeover needs --rig large")
    reads = f"{1 / COPIES if is_large else 1}x"
    scenario = replace(
        bench.scenario_of(workload, shares, 1, rate, reads, count, seed, width, scale),
        seconds=count * window,
        warm_up_seconds=warm_up * window,
        celebrity_changes_at=((warm_up + count - 0.99) * window,) * celebrities,
        is_large=is_large,
        popular_edits=popular_edits,
    )
    served = bench.model_file(model, tripled, scenario.market.seed)
    scenario, console = bench.serving(scenario, served, latest, within), Console(highlight=False)
    console.print(
        f"{workload}: {shares} shares, {scenario.updates_per_second:,.0f} updates/s and "
        f"{scenario.reads_per_second:,.0f} ids/s, in {count} "
        f"windows of {window:g} s; seed {scenario.market.seed}"
    )
    profiler = cProfile.Profile() if profile else None
    with report.live_view(scenario) as view:
        outcome = run_windows(scenario, window, _cores(cores), view, profiler, check, takeover)
    if profiler:
        pstats.Stats(profiler).sort_stats("tottime").print_stats(_FUNCTIONS_LISTED)
    report.print_windows(outcome, console)
    bench.write_json(json, outcome)
    if outcome.checked and outcome.checked.wrong:
        raise typer.Exit(bench.WRONG)


def yardstick(
    shares: Annotated[int, typer.Argument(min=1)] = 64,
    window: Annotated[
        float, typer.Argument(min=0.001, help="Seconds of the stream in each.")
    ] = 0.5,
    first_from: Annotated[
        int, typer.Argument(min=1, help="Listings with so many arcs keep layer 1's aggregators.")
    ] = 257,
    last_from: Annotated[int, typer.Argument(min=1, help="Likewise for the last layer.")] = 257,
    slices: Annotated[
        int, typer.Argument(min=1, help="It has the last layer for one slice in so many.")
    ] = 1,
    cores: Cores = None,
    json: bench.JsonFile = None,
) -> None:
    """Time the same windows in plain C. It needs gcc, and 100 MiB for each share."""
    from graphtide_lab.runners.bench.yardstick import run_yardstick

    if slices.bit_count() != 1:
        raise typer.BadParameter("the slices must be a power of two")
    arguments = list(map(str, (shares, window, first_from, last_from, slices)))
    found = run_yardstick(arguments, _cores(cores), typer.echo)
    typer.echo(f"median window: {found.median_ms} ms, on {found.threads} threads")
    bench.write_json(json, found)


def _cores(chosen: int | None) -> int:
    return chosen or len(os.sched_getaffinity(0))
