"""`graphtide-lab chaos`: a whole run on this machine, or its parts for a cluster elsewhere."""

import secrets
import shutil
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from rich.console import Console
from rich.table import Table

SHOWN_VIOLATIONS = 5

app = typer.Typer()

HistoryFolder = Annotated[Path, typer.Argument(help="The history's folder.")]
Ballast = Annotated[int, typer.Option(min=0, help="Extra updates in each batch, to add load.")]


@app.callback(invoke_without_command=True)
def chaos(
    context: typer.Context,
    seed: Annotated[int | None, typer.Option(min=0, help="Chooses the cluster and faults.")] = None,
    faults: Annotated[int, typer.Option(min=0, help="How many faults.")] = 15,
    only: Annotated[
        list[str] | None, typer.Option(help="Only this kind of fault; may be repeated.")
    ] = None,
    # These four widen what a run covers; what each adds to its time was not measured. They are off
    # so that a seed keeps drawing the same cluster and faults. Turn one on after changing what it
    # covers. This one covers the replacing of slow workers: see journal/stragglers.md.
    stragglers: Annotated[bool, typer.Option(help="Also slow workers down.")] = False,
    # Links that lose only large packets, or only TCP: see
    # journal/bugs/log_node_that_loses_large_packets_stops_writes.md.
    gray: Annotated[bool, typer.Option(help="Also faults that let probes through.")] = False,
    # Reads through relays: see journal/scattered-reads.md.
    relays: Annotated[int, typer.Option(min=0, help="Read through so many relays.")] = 0,
    # Resizes and rollouts, at the price of leaving out cuts and full disks: see
    # journal/replacing-replicas.md.
    replace: Annotated[bool, typer.Option(help="Keep resizing and rolling out models.")] = False,
    ballast: Ballast = 200,
    keep: Annotated[Path | None, typer.Option(help="A new folder to keep the run in.")] = None,
) -> None:
    """Break a new cluster under load, and judge what its clients saw against each promise."""
    if context.invoked_subcommand is not None:
        return
    from graphtide_lab.faults import plan, sandbox
    from graphtide_lab.runners.chaos import run
    from graphtide_lab.runners.chaos.clients import Load

    if keep is not None and keep.exists():
        raise typer.BadParameter(f"{keep} already exists")
    obstacle = "new nodes get no namespaces" if replace else sandbox.obstacle()
    seed = secrets.randbelow(1_000_000) if seed is None else seed
    wanted = only or plan.kinds_for(stragglers=stragglers, gray=gray, relays=relays)
    drawn = plan.draw(seed, faults, _possible_kinds(wanted, obstacle, relays), relays)
    drawn = msgspec.structs.replace(drawn, replaces=replace)
    folder = keep.resolve() if keep else Path(tempfile.mkdtemp(prefix="graphtide-chaos-"))
    typer.echo(f"Seed {seed}: {drawn.shape}, snapshots every {drawn.snapshot_interval_s:g} s")
    typer.echo(f"The run is in {folder}.")
    run.show_progress()
    judge(run.run(folder, run.Settings(drawn, Load(ballast_updates=ballast), obstacle is None)))
    if keep is None:
        shutil.rmtree(folder)


@app.command()
def graph(folder: Annotated[Path, typer.Argument(help="Where to write it.")]) -> None:
    """Write the graph that a cluster must start from, for `record`."""
    from graphtide_lab.workloads.witnessed import write_loaded_graph

    write_loaded_graph(folder)


@app.command()
def record(
    history: HistoryFolder,
    urls: Annotated[list[str], typer.Option("--url", help="An address of the cluster's log.")],
    token: Annotated[str, typer.Option(envvar="GRAPHTIDE_TOKEN", help="The cluster's token.")],
    seconds: Annotated[float, typer.Option(min=0, help="Undo every fault before the end.")] = 60,
    seed: Annotated[int, typer.Option(min=0, help="Chooses what the clients do.")] = 0,
    ballast: Ballast = 200,
) -> None:
    """Put load on a new cluster and record a history, while you break the cluster yourself."""
    from graphtide.protocol.access import Access
    from graphtide_lab.runners.chaos.clients import Load
    from graphtide_lab.runners.chaos.recorder import recording

    with recording(history, Access(urls=urls, token=token), seed, Load(ballast_updates=ballast)):
        typer.echo("Recording. Ctrl-C ends it early.")
        with suppress(KeyboardInterrupt):
            time.sleep(seconds)


@app.command()
def judge(history: HistoryFolder) -> None:
    """Check a history against each promise. Exits with status 1 if any is broken."""
    from graphtide_lab.checkers.history import History
    from graphtide_lab.checkers.judge import judge as verdict_on

    verdict = verdict_on(History.load(history))
    console = Console(highlight=False, markup=False, soft_wrap=True)
    costs = Table(
        "fault", "then recovered in", "write gap", "failed reads", "stale reads", box=None
    )
    for fault, write_gap_s, failed, stale in verdict.costs:
        recovery = "never" if fault.recovered is None else f"{fault.recovered - fault.undone:.1f} s"
        costs.add_row(fault.description, recovery, f"{write_gap_s:.1f} s", str(failed), str(stale))
    if verdict.costs:
        console.print(costs)
    console.print(", ".join(f"{name} {count:,}" for name, count in verdict.evidence.items()))
    for promise, violations in verdict.violations.items():
        outcome = f"BROKEN {len(violations):,} times" if violations else "kept"
        console.print(f"{promise}: {outcome}", style="red" if violations else "green")
        for violation in violations[:SHOWN_VIOLATIONS]:
            console.print(f"    {violation}")
    if verdict.broken:
        console.print(f"The history is in {history}.")
        raise typer.Exit(1)


def _possible_kinds(wanted: list[str], obstacle: str | None, relays: int) -> list[str]:
    from graphtide_lab.faults.plan import ALL_KINDS

    if unknown := set(wanted) - set(ALL_KINDS):
        raise typer.BadParameter(
            f"no fault is called {min(unknown)}; choose from {list(ALL_KINDS)}"
        )
    if not relays and any(ALL_KINDS[kind].needs_relays for kind in wanted):
        raise typer.BadParameter("a relay's faults need --relays")
    left_out = [kind for kind in wanted if obstacle and ALL_KINDS[kind].needs_sandbox]
    if left_out == wanted:
        raise typer.BadParameter(f"none of these faults is possible here, since {obstacle}")
    if left_out:
        typer.echo(f"LEFT OUT, since {obstacle}: {', '.join(left_out)}.")
    return [kind for kind in wanted if kind not in left_out]
