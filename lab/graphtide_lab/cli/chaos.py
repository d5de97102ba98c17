"""`graphtide-lab chaos`: the black-box check of what is promised."""

import os
import secrets
import shutil
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer
from rich.console import Console

if TYPE_CHECKING:
    from graphtide_lab.faults.scenarios import Scenario

SHOWN_VIOLATIONS = 5

app = typer.Typer()

RunFolder = Annotated[Path, typer.Argument(help="The run's folder.")]
Ballast = Annotated[int, typer.Option(min=0, help="Extra updates in each batch, to add load.")]
Keep = Annotated[Path | None, typer.Option(help="A new folder to keep the run in.")]
Typed = Annotated[bool, typer.Option(help="An exported model with types. It needs PyG.")]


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
    keep: Keep = None,
) -> None:
    """Break a new cluster under load, and judge what its clients saw against each promise."""
    if context.invoked_subcommand is not None:
        return
    from graphtide_lab.faults import plan, sandbox
    from graphtide_lab.faults.scenarios import Load

    obstacle = "new nodes get no namespaces" if replace else sandbox.obstacle()
    seed = secrets.randbelow(1_000_000) if seed is None else seed
    wanted = only or plan.kinds_for(stragglers=stragglers, gray=gray, relays=relays)
    drawn = plan.draw(seed, faults, _possible_kinds(wanted, obstacle, relays), relays)
    drawn = msgspec.structs.replace(drawn, replaces=replace)
    _run_and_judge(drawn.scenario(Load(ballast_updates=ballast), obstacle is None), keep)


@app.command()
def scenario(
    name: Annotated[str, typer.Argument(help="One that `chaos list` shows.")],
    faults: Annotated[list[str] | None, typer.Argument(help="In place of its own.")] = None,
    clients: Annotated[str | None, typer.Option(help="full, light or basic.")] = None,
    up: Annotated[str, typer.Option(help="Options of `up`, in place of its own.")] = "",
    seed: Annotated[int | None, typer.Option(min=0, help="Orders the faults.")] = None,
    keep: Keep = None,
) -> None:
    """Run and judge a named scenario, with clients of every kind."""
    from graphtide_lab.faults.scenarios import named

    seed = secrets.randbelow(1_000_000) if seed is None else seed
    _run_and_judge(named(name, seed, clients, faults, up), keep)


@app.command("list")
def list_all() -> None:
    """Show the scenarios, the faults that they are made of, and the rules."""
    import inspect

    from graphtide_lab.checkers.black_box import judge  # noqa: F401 (it brings the rules)
    from graphtide_lab.checkers.black_box.case import RULES
    from graphtide_lab.faults import injector  # noqa: F401 (and this the faults)
    from graphtide_lab.faults.cluster import FAULTS
    from graphtide_lab.faults.scenarios import ABOUT

    def summary(function: object) -> str:
        return (inspect.getdoc(function) or "").partition("\n")[0]

    faults = {
        " ".join([name, *list(inspect.signature(each).parameters)[1:]]): summary(each)
        for name, each in FAULTS.items()
    }
    rules = {name: summary(rule.violations) for name, rule in RULES.items()}
    for title, entries in ("Scenarios", ABOUT), ("Faults", faults), ("Rules", rules):
        typer.echo("\n".join([title, *(f"  {name:44} {text}" for name, text in entries.items())]))


@app.command()
def graph(
    folder: Annotated[Path, typer.Argument(help="Where to write it.")], typed: Typed = False
) -> None:
    """Write the graph and the `model.safetensors` that a cluster must start from, for `record`."""
    from graphtide_lab.runners.chaos.recording import prepare

    with tempfile.TemporaryDirectory() as name:
        prepare(Path(name), _elsewhere(typed, [], 0, 0))
        shutil.copytree(Path(name, "graph"), folder, dirs_exist_ok=True)
        shutil.copy(Path(name, "first.safetensors"), folder / "model.safetensors")


@app.command()
def record(
    folder: RunFolder,
    urls: Annotated[list[str], typer.Option("--url", help="An address of the cluster's log.")],
    token: Annotated[str, typer.Option(envvar="GRAPHTIDE_TOKEN", help="The cluster's token.")],
    seconds: Annotated[float, typer.Option(min=0, help="Undo every fault before the end.")] = 60,
    seed: Annotated[int, typer.Option(min=0, help="Chooses what the clients do.")] = 0,
    ballast: Ballast = 200,
    typed: Typed = False,
) -> None:
    """Put load on a new cluster and record it, while you break the cluster yourself."""
    from graphtide_lab.runners.chaos.recording import Clients, prepare
    from graphtide_lab.runners.chaos.stage import Stage

    if any(folder.glob("*")):
        raise typer.BadParameter(f"{folder} is not empty")
    os.environ["GRAPHTIDE_TOKEN"] = token
    prepare(folder, _elsewhere(typed, urls, seed, ballast))
    with Clients(Stage(folder.resolve(), "recorder")).recording():
        typer.echo("Recording. Ctrl-C ends it early.")
        with suppress(KeyboardInterrupt):
            time.sleep(seconds)


@app.command()
def judge(folder: RunFolder) -> None:
    """Check a run's record against each rule. Exits with status 1 if any is broken."""
    from graphtide_lab.checkers.black_box.case import Case
    from graphtide_lab.checkers.black_box.judge import judge as verdict_on

    verdict = verdict_on(Case(folder))
    console = Console(highlight=False, markup=False, emoji=False, soft_wrap=True)
    for cost in verdict.costs:
        console.print(cost)
    console.print(", ".join(f"{name} {value}" for name, value in verdict.evidence.items() if value))
    console.print(f"Not judged with these clients: {', '.join(verdict.unjudged) or 'nothing'}")
    kept = [name for name in verdict.violations if name not in verdict.broken]
    console.print(f"Kept: {', '.join(kept)}", style="green")
    for name in verdict.broken:
        console.print(f"{name}: BROKEN {len(verdict.violations[name]):,} times", style="red")
        for violation in verdict.violations[name][:SHOWN_VIOLATIONS]:
            console.print(f"    {violation}")
    if verdict.broken:
        console.print(f"The run is in {folder}.")
        raise typer.Exit(1)


@app.command()
def plant(folder: RunFolder) -> None:
    """Plant errors in a copy of a run's record. Exits with status 1 if the judge misses any."""
    from graphtide_lab.checkers.black_box import planted

    missed = 0
    for error, rule, found in planted.plant(folder):
        typer.echo(f"{error}, {rule}: {found or 'MISSED'}")
        missed += not found
    raise typer.Exit(int(missed > 0))


def _run_and_judge(chosen: "Scenario", keep: Path | None) -> None:
    from graphtide_lab.runners.chaos import run

    if keep is not None and keep.exists():
        raise typer.BadParameter(f"{keep} already exists")
    folder = keep.resolve() if keep else Path(tempfile.mkdtemp(prefix="graphtide-chaos-"))
    if keep is None:
        folder.chmod(0o711)  # PostgreSQL runs as a user of its own
    typer.echo(f"Seed {chosen.seed}: up {chosen.up}\nThe run is in {folder}.")
    run.run(folder, chosen)
    judge(folder)
    if keep is None:
        shutil.rmtree(folder)


def _elsewhere(typed: bool, urls: list[str], seed: int, ballast: int) -> "Scenario":
    from graphtide_lab.faults.scenarios import CASTS, Load, Scenario

    load = Load(ballast_updates=ballast)
    clients, workload = (CASTS["typed"], "typed") if typed else (load.clients, "witnessed")
    return Scenario(clients, workload=workload, seed=seed, warm_up_s=0, load=load, urls=urls)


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
