"""The commands of the benchmark on many machines. An operator starts each on its own machine."""

import signal
import tempfile
import threading
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import typer

from graphtide.cli import options as shared
from graphtide.cli import parsing
from graphtide.cluster.settings import LOOPBACK
from graphtide.protocol.access import Address
from graphtide_lab.cli import bench
from graphtide_lab.workloads.choices import Workload

TEAM_PORT = 7450

app = typer.Typer(help="Benchmark a cluster on many machines.", no_args_is_help=True)

Seed = Annotated[int, typer.Option(min=0, max=2**62, help="The same for the graph and its runs.")]
Part = Annotated[int, typer.Option(min=0, help="Which of the machines this is, from 0.")]
Machines = Annotated[str, typer.Option(metavar="HOST[:PORT],...", help="All load machines.")]
State = Annotated[Path, typer.Option(help="A folder to keep between runs on one cluster.")]


@app.command()
def graph(
    shares: bench.Shares,
    seed: Seed,
    part: Part = 0,
    host: Annotated[str, typer.Option(help="Where the other loaders reach this one.")] = LOOPBACK,
    scratch: Annotated[Path | None, typer.Option(help="A folder for temporary files.")] = None,
    width: bench.Width = 16,
    scale: bench.Scale = 1.0,
    timeout: Annotated[float, typer.Option(help="Seconds to wait for `init`.")] = 900,
    log: shared.LogUrls = None,
    token: shared.Token = None,
) -> None:
    """As `graphtide load`, but the rows are made from the seed. `init` needs `--unchecked`."""
    from graphtide.cluster.loading import loader
    from graphtide.node.tuning import keep_freed_memory
    from graphtide_lab.workloads.loading import GeneratedGraph
    from graphtide_lab.workloads.marketplace import Marketplace

    keep_freed_memory()
    rows = GeneratedGraph(Marketplace(shares, seed, width, scale))
    own = loader.LoaderPart(part, rows, True, host, scratch)
    loader.load_part(shared.as_admin(log, token), own, timeout)


@app.command()
def meter(
    kind: Annotated[str, typer.Argument(help="Of this machine, such as worker, log or load.")],
    out: Annotated[Path, typer.Option(help="Writes this, with the suffix .meter.")],
    seconds: Annotated[int | None, typer.Option(min=1, help="By default, until stopped.")] = None,
) -> None:
    """Record this machine's CPU time, memory and traffic, once a second."""
    from graphtide_lab.runners.fleet.meter import SUFFIX, record

    record(kind, out.with_suffix(SUFFIX), seconds)


def _team(machines: str, part: int) -> list[Address]:
    addresses = parsing.addresses(machines, TEAM_PORT)
    if part >= len(addresses):
        raise typer.BadParameter("--part must count one of the --machines, from 0")
    return addresses


@app.command()
def load(
    workload: Workload,
    shares: bench.Shares,
    seed: Seed,
    machines: Machines,
    part: Part,
    state: State,
    out: Annotated[Path, typer.Option(help="Writes this, with the suffix .summary.")],
    rate: bench.Rate = None,
    read_rate: bench.ReadRate = "1x",
    seconds: bench.Seconds = 60,
    width: bench.Width = 16,
    scale: bench.Scale = 1.0,
    workers: Annotated[
        int | None, typer.Option(min=1, help="By default, as the cluster says.")
    ] = None,
    calm_rate: Annotated[
        float | None,
        typer.Option(min=1, help="Updates/s around an overload. By default, the base rate."),
    ] = None,
    celebrity_at: Annotated[
        list[float] | None,
        typer.Option(min=0, help="A second at which the next of the five gets new features."),
    ] = None,
    steps: Annotated[
        list[float] | None,
        typer.Option("--step", min=0, help="A fraction of both rates. Give several to step up."),
    ] = None,
    trial_seconds: Annotated[int, typer.Option(min=3, help="Of each step on the way up.")] = 20,
    writers_per_client: Annotated[
        int | None, typer.Option(min=1, help="They share a process. By default 8, and 1 for purge.")
    ] = None,
    reader_nap_ms: Annotated[
        int, typer.Option(min=0, help="A reader's least sleep. It counts in read latency.")
    ] = 3,
    patience: Annotated[
        float, typer.Option(min=1, help="Seconds to wait for a worker. A load machine gets twice.")
    ] = 120,
    folder: shared.AnyFolder = None,
    log: shared.LogUrls = None,
    token: shared.Token = None,
) -> None:
    """Send this machine's part of a workload, with the other load machines, and judge its speed.

    SIGUSR1, on every machine, ends the run early. It is still judged, and can be checked.
    """
    from graphtide_lab.runners.bench.children import fork_children_after_importing
    from graphtide_lab.runners.bench.report import live_view
    from graphtide_lab.runners.fleet.machine import Post, run, serving_workers
    from graphtide_lab.runners.fleet.outcome import RECOVERY_SECONDS
    from graphtide_lab.runners.fleet.steps import step_up
    from graphtide_lab.runners.fleet.summary import SUFFIX

    fork_children_after_importing("graphtide_lab.runners.bench.load")
    if len(addresses := _team(machines, part)) > shares:
        raise typer.BadParameter("each load machine needs a share")
    cluster = shared.access(folder, log, token)
    workers = workers or serving_workers(cluster)
    plain = bench.scenario_of(
        workload, shares, workers, rate or "1x", read_rate, seconds, seed, width, scale
    )
    whole = replace(plain, celebrity_changes_at=tuple(celebrity_at or ()), is_on_fleet=True)
    if workload is Workload.OVERLOAD:
        whole = replace(whole, recovery_seconds=RECOVERY_SECONDS, calm_rate=calm_rate)
    writers_per_client = writers_per_client or (1 if workload is Workload.PURGE else 8)
    nap_s, should_end = reader_nap_ms / 1000, threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: should_end.set())
    post = Post(cluster, addresses, part, state, writers_per_client, nap_s, patience, should_end)

    def holds(fraction: float, is_trial: bool) -> bool:
        scenario = replace(
            whole,
            updates_per_second=fraction * whole.updates_per_second,
            reads_per_second=fraction * whole.reads_per_second,
            seconds=trial_seconds if is_trial else whole.seconds,
        )
        name = f"{'trial' if is_trial else 'run'}-{fraction:g}" if steps else ""
        path = (out.parent / name / out.name).with_suffix(SUFFIX)
        should_end.clear()
        with live_view(scenario) as view:
            return run(scenario, post, view, path)

    step_up(steps or [1.0], holds)


@app.command()
def check(machines: Machines, part: Part, state: State) -> None:
    """Put the answers of all runs so far to the oracle. It needs no cluster, nor every machine."""
    from graphtide_lab.runners.bench.children import fork_children_after_importing
    from graphtide_lab.runners.fleet.checking import check_runs

    fork_children_after_importing("graphtide_lab.checkers.replay")
    is_right = check_runs(state, _team(machines, part), part, typer.echo)
    bench.exit_with(is_right, is_right)


@app.command()
def report(
    folders: Annotated[list[Path], typer.Argument(help="With one run's summaries, and meters.")],
    json: bench.JsonFile = None,
) -> None:
    """Merge the machines' files, and say whether the run holds."""
    from rich.console import Console

    from graphtide_lab.runners.fleet.outcome import merge, print_outcome

    outcome = merge(folders)
    print_outcome(outcome, Console(highlight=False))
    bench.write_json(json, outcome)
    bench.exit_with(outcome.holds, outcome.is_right)


@app.command()
def rehearse(
    workload: Annotated[Workload, typer.Argument()] = Workload.STEADY,
    workers: Annotated[int, typer.Option(min=2, help="Of each replica, of one core each.")] = 10,
    replicas: Annotated[int, typer.Option(min=1)] = 2,
    teams: Annotated[int, typer.Option(min=1, help="Of relays. Each has one share.")] = 12,
    seed: Seed = 1,
    scale: bench.Scale = 1.0,
    seconds: bench.Seconds = 600,
    rate: Annotated[str, typer.Option(help="Updates/s. By default, 625 for each partition.")] = "",
    read_rate: Annotated[str, typer.Option(help="Ids/s. By default, 16,667 likewise.")] = "",
    faults: Annotated[bool, typer.Option(help="Throttle a worker, and then lose it.")] = True,
    keep: Annotated[Path | None, typer.Option(help="A folder to leave the results in.")] = None,
    json: bench.JsonFile = None,
) -> None:
    """Run all of lab/fleet.sh on this machine, with TLS and a spare. It needs root."""
    from rich.console import Console

    from graphtide_lab.runners.fleet import rehearsal
    from graphtide_lab.runners.fleet.outcome import print_outcome

    bench._go_on_in_a_sandbox()
    load = [workload.value, "--rate", rate or str(625 * workers)]
    load += ["--read-rate", read_rate or str(16_667 * workers)]
    plan = rehearsal.Rehearsal(workers, replicas, teams, seed, scale, seconds, load, faults)
    with tempfile.TemporaryDirectory() as scratch:
        outcome = rehearsal.rehearse(plan, (keep or Path(scratch)).resolve(), typer.echo)
    print_outcome(outcome, Console(highlight=False))
    bench.write_json(json, outcome)
    bench.exit_with(outcome.holds, outcome.is_right)
