"""The commands of the benchmark on many machines. An operator starts each on its own machine."""

from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from graphtide.cli import bench, parsing
from graphtide.cli import options as shared
from graphtide.lab.bench.choices import Workload

if TYPE_CHECKING:
    from graphtide.lab.fleet.summary import Summary

TEAM_PORT = 7450

app = typer.Typer(help="Benchmark a cluster on many machines.", no_args_is_help=True)

Seed = Annotated[int, typer.Option(min=0, max=2**62, help="The same for the graph and its runs.")]
Part = Annotated[int, typer.Option(min=0, help="Which of the machines this is, from 0.")]


@app.command()
def graph(
    folder: Annotated[Path, typer.Argument(help="Gets vertices/*.parquet and edges/*.parquet.")],
    shares: bench.Shares,
    seed: Seed,
    part: Part = 0,
    parts: Annotated[int, typer.Option(min=1, help="How many machines make the graph.")] = 1,
    width: bench.Width = 16,
    scale: bench.Scale = 1.0,
) -> None:
    """Write this machine's shares of the graph."""
    from graphtide.lab.bench.marketplace import Marketplace

    Marketplace(shares, seed, width, scale).write_parquet(folder, range(part, shares, parts))


@app.command()
def meter(
    kind: Annotated[str, typer.Argument(help="Of this machine, such as worker, log or load.")],
    out: Annotated[Path, typer.Option(help="Writes this, with the suffix .meter.")],
    seconds: Annotated[int | None, typer.Option(min=1, help="By default, until stopped.")] = None,
) -> None:
    """Record this machine's CPU time, memory and traffic, once a second."""
    from graphtide.lab.fleet.meter import SUFFIX, record

    record(kind, out.with_suffix(SUFFIX), seconds)


@app.command()
def load(
    workload: Workload,
    shares: bench.Shares,
    seed: Seed,
    machines: Annotated[str, typer.Option(metavar="HOST[:PORT],...", help="All load machines.")],
    part: Part,
    state: Annotated[Path, typer.Option(help="A folder to keep between runs on one cluster.")],
    out: Annotated[Path, typer.Option(help="Writes this, with the suffix .summary.")],
    rate: bench.Rate = None,
    read_rate: bench.ReadRate = "1x",
    seconds: bench.Seconds = 60,
    width: bench.Width = 16,
    scale: bench.Scale = 1.0,
    workers: Annotated[
        int | None, typer.Option(min=1, help="By default, as the cluster says.")
    ] = None,
    celebrity_at: Annotated[
        float | None, typer.Option(min=0, help="The second at which one gets new features.")
    ] = None,
    writers_per_client: Annotated[int, typer.Option(min=1, help="They share a process.")] = 1,
    check: Annotated[bool, typer.Option(help="Once left out, no later run can be checked.")] = True,
    folder: shared.AnyFolder = None,
    log: shared.LogUrls = None,
    token: shared.Token = None,
) -> None:
    """Send this machine's part of a workload, with the other load machines, and check answers."""
    from graphtide.lab.bench.report import live_view
    from graphtide.lab.fleet.machine import Post, run, serving_workers
    from graphtide.lab.fleet.summary import SUFFIX

    addresses = parsing.addresses(machines, TEAM_PORT)
    if not part < len(addresses) <= shares:
        raise typer.BadParameter("each load machine needs a --part and a share")
    if workload is Workload.OVERLOAD:
        raise typer.BadParameter("overload is judged only on one machine")
    cluster = shared.access(folder, log, token)
    workers = workers or serving_workers(cluster)
    plain = bench.scenario_of(
        workload, shares, workers, rate or "1x", read_rate, seconds, seed, width, scale
    )
    scenario = replace(plain, celebrity_changes_at=celebrity_at)
    post = Post(cluster, addresses, part, state, writers_per_client)

    def publish(summary: "Summary") -> None:
        out.with_suffix(SUFFIX).write_bytes(msgspec.msgpack.encode(summary))

    with live_view(scenario) as view:
        run(scenario, post, check, view, publish)


@app.command()
def report(
    folders: Annotated[list[Path], typer.Argument(help="With one run's summaries, and meters.")],
    json: bench.JsonFile = None,
) -> None:
    """Merge the machines' files, and say whether the run holds."""
    from rich.console import Console

    from graphtide.lab.fleet.outcome import merge, print_outcome

    outcome = merge(folders)
    print_outcome(outcome, Console(highlight=False))
    bench.write_json(json, outcome)
    bench.exit_with(outcome.holds, outcome.is_right)
