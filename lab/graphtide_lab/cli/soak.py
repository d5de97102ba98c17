"""The `soak` command."""

from typing import Annotated

import typer

from graphtide.cli import parsing
from graphtide_lab.cli import bench
from graphtide_lab.workloads.choices import Workload

HALF_THE_RATED_LOAD = "100k"


def soak(
    shares: bench.Shares = 8,
    workers: Annotated[int, typer.Option(min=1, help="The first is only ever paused.")] = 2,
    replicas: bench.Replicas = 1,
    cores: bench.Cores = None,
    rate: Annotated[str, typer.Option(help=f"Updates. {bench.RATE_HELP}")] = HALF_THE_RATED_LOAD,
    read_rate: bench.ReadRate = "1x",
    faults: Annotated[int, typer.Option(min=2, help="How many there are.")] = 60,
    every: Annotated[int, typer.Option(min=3, help="Seconds from one fault to the next.")] = 60,
    workload: Annotated[Workload, typer.Option(help="Any but `overload`.")] = Workload.STEADY,
    seed: bench.Seed = None,
    scale: bench.Scale = 1.0,
    cpus: bench.Cpus = None,
    json: bench.JsonFile = None,
    keep: bench.Keep = None,
) -> None:
    """Load a new cluster for an hour, with a fault every minute, and say whether anything grew."""
    from rich.console import Console

    from graphtide_lab.runners.bench import report
    from graphtide_lab.runners.bench.rig import plan_rig
    from graphtide_lab.runners.soak.run import print_outcome, run

    if workload is Workload.OVERLOAD:
        raise typer.BadParameter("nothing stays flat under overload")
    scenario = bench.scenario_of(
        workload, shares, workers, rate, read_rate, faults * every, seed, 16, scale
    )
    rig = plan_rig(scenario, replicas, cpus=parsing.cpus(cpus), cores=cores)
    console = Console(highlight=False)
    console.print(report.describe(scenario, rig))
    with report.live_view(scenario) as view:
        outcome = run(scenario, rig, every, view, keep)
    bench.write_json(json, outcome)
    print_outcome(outcome, console)
    bench.exit_with(outcome.holds, outcome.is_right)
