"""The commands that put a marketplace through a cluster of their own: bench, rated and demo."""

import atexit
import os
import re
import secrets
import shutil
import subprocess
import sys
import tempfile
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, NoReturn

import msgspec
import typer

from graphtide.cli import parsing
from graphtide_lab.workloads.choices import Blow, Handicap, NamedModel, RigSize, Victim, Workload

if TYPE_CHECKING:
    from graphtide_lab.faults.timed import Fault
    from graphtide_lab.runners.bench.outcome import Outcome
    from graphtide_lab.runners.bench.rig import Rig
    from graphtide_lab.workloads.scenario import Scenario

RATED_LOAD = "200k"  # of the standard rig; what `overload` doubles, unless it is told a rate
FAULTS, LARGE = "With a fault", "On the large rig"
WRONG, TOO_SLOW = 1, 3  # exit codes
RATE_HELP = "Per second in all, such as 120k, or times the base rate, such as 10x."


def _new(folder: Path | None) -> Path | None:
    if folder and folder.exists():
        raise typer.BadParameter(f"{folder} exists already")
    return folder


Shares = Annotated[int, typer.Option(min=1, help="Each is 300k vertices and 6M edges.")]
Workers = Annotated[int, typer.Option(min=1, help="In each replica.")]
Cores = Annotated[
    int | None,
    typer.Option(min=1, help="Of each worker (default: the workers divide one for each share)."),
]
Rate = Annotated[
    str | None,
    typer.Option(help=f"Updates (default 1x, and {RATED_LOAD} for overload). {RATE_HELP}"),
]
ReadRate = Annotated[str, typer.Option(help=f"Ids read. {RATE_HELP}")]
Seconds = Annotated[int, typer.Option(min=3, help="How long to measure for.")]
Seed = Annotated[int | None, typer.Option(min=0, max=2**62, help="By default, a new one.")]
Replicas = Annotated[int, typer.Option(min=1, help="Copies of the dataflow.")]
Width = Annotated[int, typer.Option(min=1, help="Of the features and of both layers.")]
ModelChoice = Annotated[
    str | None,
    typer.Option(
        metavar="FILE|NAME",
        help="To serve instead of the stand-in. It decides the width. "
        f"These are exported from PyG, with weights from the seed: {', '.join(NamedModel)}.",
    ),
]
Tripled = Annotated[bool, typer.Option("--tripled", help="Triple a named model's weights.")]
PopularEdits = Annotated[
    float,
    typer.Option(min=0, max=1, help="This part of new features goes to listings drawn by degree."),
]
Within = Annotated[
    bool, typer.Option("--within", help="Remove no edge, and let as many expire as arrive.")
]
TextIds = Annotated[bool, typer.Option("--text-ids", help="Write and read UUIDs as ids.")]
Latest = Annotated[
    int | None, typer.Option(min=1, help="Give edges times, and the stand-in this `latest`.")
]
Scale = Annotated[float, typer.Option(min=0.01, max=1, help="Shrinks each share's graph.")]
Cpus = Annotated[
    str | None,
    typer.Option(metavar="0-9", help="For the servers (default: two more than the workers have)."),
]
Keep = Annotated[
    Path | None, typer.Option(help="A new folder to leave the cluster in.", callback=_new)
]
JsonFile = Annotated[Path | None, typer.Option("--json", help="Also write the figures here.")]


def bench(
    workload: Annotated[Workload, typer.Argument(help="`overload` sends twice the rate.")],
    size: Annotated[
        RigSize, typer.Option("--rig", help="`large` is whole copies on all of this machine.")
    ] = RigSize.STANDARD,
    shares: Annotated[
        int | None,
        typer.Option(min=1, help="Each is 300k vertices and 6M edges (default 8, or 1,000)."),
    ] = None,
    workers: Workers = 1,
    cores: Cores = None,
    rate: Rate = None,
    read_rate: ReadRate = "1x",
    seconds: Annotated[
        int | None, typer.Option(min=3, help="How long to measure for (default 60, or 180).")
    ] = None,
    seed: Seed = None,
    replicas: Replicas = 1,
    # Measures what encryption costs: read p99 was 9.6 to 11.0 ms, against 8.7 to 11.0. Off as it is
    # in a new cluster. Turn it on to rate one that encrypts. See journal/security.md.
    tls: Annotated[bool, typer.Option("--tls", help="Encrypt the cluster's traffic.")] = False,
    width: Width = 16,
    model: ModelChoice = None,
    tripled: Tripled = False,
    popular_edits: PopularEdits = 0,
    latest: Latest = None,
    within: Within = False,
    text_ids: TextIds = False,
    assuming: Annotated[
        float, typer.Option(min=0, help="Further reads a second, each assuming one new edge.")
    ] = 0,
    scale: Scale = 1.0,
    cpus: Cpus = None,
    json: JsonFile = None,
    keep: Keep = None,
    celebrities: Annotated[
        int | None,
        typer.Option(
            min=0,
            max=5,
            help="So many get new features at once, halfway through (default 1).",
            rich_help_panel=LARGE,
        ),
    ] = None,
    removal: Annotated[
        bool,
        typer.Option(
            "--removal", help="A celebrity is removed, at three quarters.", rich_help_panel=LARGE
        ),
    ] = False,
    then: Annotated[
        list[Workload] | None,
        typer.Option(help="A further run, on the graph that is loaded.", rich_help_panel=LARGE),
    ] = None,
    slowdown: Annotated[
        float,
        typer.Option(
            min=1, help="Divides both rates, and multiplies giants' lags.", rich_help_panel=LARGE
        ),
    ] = 1,
    merge_reads: Annotated[
        bool,
        typer.Option(
            "--merge-reads", help="One call for a reader's requests of 3 ms.", rich_help_panel=LARGE
        ),
    ] = False,
    load_cores: Annotated[
        int | None,
        typer.Option(
            min=1, help="Instead of 5 in 32, if the load was late.", rich_help_panel=LARGE
        ),
    ] = None,
    real_stores: Annotated[
        bool,
        typer.Option(
            "--real-stores", help="Keep snapshots on disk, as by default.", rich_help_panel=LARGE
        ),
    ] = False,
    victim: Annotated[
        Victim | None, typer.Option("--fault", help="Whose node fails.", rich_help_panel=FAULTS)
    ] = None,
    blow: Annotated[
        Blow,
        typer.Option(
            "--fault-by",
            help="`wipe` empties its disk, and `rewind` ages it.",
            rich_help_panel=FAULTS,
        ),
    ] = Blow.KILL,
    handicap: Annotated[
        Handicap | None,
        typer.Option(
            help="In place of --fault-by. The last three need root.", rich_help_panel=FAULTS
        ),
    ] = None,
    victims: Annotated[
        int, typer.Option(min=1, help="So many workers at once.", rich_help_panel=FAULTS)
    ] = 1,
    fault_at: Annotated[
        int, typer.Option(min=0, help="Seconds into the run.", rich_help_panel=FAULTS)
    ] = 10,
    fault_for: Annotated[
        int, typer.Option(min=1, help="Seconds until it is back.", rich_help_panel=FAULTS)
    ] = 12,
) -> None:
    """Run a workload on a new cluster, check the answers, and say whether it holds."""
    from graphtide_lab.faults.timed import Fault
    from graphtide_lab.runners.bench.rig import plan_large_rig, plan_rig

    is_large = size is RigSize.LARGE
    shares, seconds = shares or (1000 if is_large else 8), seconds or (180 if is_large else 60)
    if is_large and (workers > 1 or cores or cpus or model or victim):
        raise typer.BadParameter(
            "the large rig has whole copies, the stand-in and no fault, and divides the cores that "
            "it may run on: leave out --workers, --cores, --cpus, --model and --fault"
        )
    for_large = celebrities is not None or slowdown != 1 or load_cores or real_stores or then
    for_large = for_large or merge_reads
    if (for_large or removal) and not is_large:
        raise typer.BadParameter(
            "--celebrities, --removal, --then, --slowdown, --load-cores, --merge-reads and "
            "--real-stores "
            "need --rig large"
        )
    if victim and fault_at + fault_for >= seconds:
        raise typer.BadParameter("the fault must be over before the run is")
    has_network = bool(handicap and handicap.needs_network)
    if ((handicap or victims > 1) and victim is not Victim.WORKER) or (has_network and victims > 1):
        raise typer.BadParameter(
            "--handicap and --victims need --fault worker, and only one can have a bad network"
        )
    if has_network:
        _go_on_in_a_sandbox()
    rate = rate or (RATED_LOAD if workload is Workload.OVERLOAD else "1x")
    scenario = scenario_of(workload, shares, workers, rate, read_rate, seconds, seed, width, scale)
    if assuming and (model or workers > 1):
        raise typer.BadParameter("--assuming is for the stand-in on whole copies")
    if within and is_large:
        raise typer.BadParameter("--within is for the standard rig")
    scenario = serving(scenario, model_file(model, tripled, scenario.market.seed), latest, within)
    if text_ids and (is_large or assuming):
        raise typer.BadParameter("--text-ids is for the standard rig, without --assuming")
    scenario = _with_uuids(scenario) if text_ids else scenario
    scenario = replace(scenario, assumed_per_second=assuming, popular_edits=popular_edits)
    scenarios = [replace(scenario, workload=each) for each in (workload, *(then or ()))]
    if is_large:
        famous = 1 if celebrities is None else celebrities
        removed_at = scenario.warm_up_seconds + 0.75 * seconds if removal else None
        scenarios = [
            replace(each, celebrity_removed_at=removed_at, copies=replicas)
            for each in (_on_the_large_rig(each, famous, slowdown) for each in scenarios)
        ]
        rig = plan_large_rig(scenarios[0], load_cores, not real_stores, replicas)
        rig = replace(rig, merges_reads=merge_reads)
    else:
        rig = plan_rig(scenario, replicas, parsing.cpus(cpus), cores)
    at_second = scenario.warm_up_seconds + fault_at
    fault = (
        Fault(victim, handicap or blow, at_second, fault_for, workers=victims) if victim else None
    )
    outcomes = _run(
        scenarios, replace(rig, tls=tls or has_network, has_network=has_network), fault, keep
    )
    write_json(json, outcomes if then else outcomes[0])
    exit_with(all(each.holds for each in outcomes), all(each.is_right for each in outcomes))


def rated(
    shares: Shares = 8,
    workers: Workers = 1,
    cores: Cores = None,
    guess: Annotated[str, typer.Option(help=f"The rate to try first. {RATE_HELP}")] = "10x",
    seconds: Seconds = 60,
    width: Width = 16,
    model: ModelChoice = None,
    tripled: Tripled = False,
    popular_edits: PopularEdits = 0,
    text_ids: TextIds = False,
    on: Annotated[
        list[Workload] | None, typer.Option(help="A workload that must hold (default: all four).")
    ] = None,
    scale: Scale = 1.0,
    cpus: Cpus = None,
    json: JsonFile = None,
) -> None:
    """Search for the highest rate of updates that holds on every workload."""
    from graphtide_lab.runners.bench.rated import RATED_WORKLOADS, find_rated_load
    from graphtide_lab.runners.bench.rig import plan_rig
    from graphtide_lab.workloads.scenario import SHARE_UPDATES_PER_SECOND

    trials: list[Outcome] = []
    served = model_file(model, tripled, secrets.randbits(32))

    def holds(workload: Workload, rate: float) -> bool:
        scenario = scenario_of(
            workload, shares, workers, f"{rate:.0f}", "1x", seconds, None, width, scale
        )
        scenario = replace(serving(scenario, served), popular_edits=popular_edits)
        scenario = _with_uuids(scenario) if text_ids else scenario
        trials.extend(_run([scenario], plan_rig(scenario, cpus=parsing.cpus(cpus), cores=cores)))
        if not trials[-1].is_right:
            raise typer.Exit(WRONG)
        return trials[-1].holds

    base = shares * SHARE_UPDATES_PER_SECOND
    rate, worst = find_rated_load(holds, _per_second(guess, base), base, on or RATED_WORKLOADS)
    per_core = round(rate / len(trials[-1].rig.server_cpus))
    typer.echo(f"Rated load: {rate:,.0f} updates/s, {per_core:,} for each core, set by {worst}.")
    summary = {"updates_per_second": rate, "per_core": per_core, "worst": worst, "trials": trials}
    write_json(json, summary)


def demo(seconds: Seconds = 40) -> None:
    """Stream a small marketplace with flash sales through a new cluster, and check the answers."""
    from graphtide_lab.runners.bench.rig import plan_rig

    scenario = scenario_of(
        Workload.FLASH_SALE, 2, 1, "10k", "20k", seconds, None, width=16, scale=0.2
    )
    [outcome] = _run([scenario], plan_rig(scenario), is_brief=True)
    if not outcome.is_right:
        raise typer.Exit(WRONG)
    typer.echo("Every answer checked was right. The cluster is stopped, and its files are gone.")


def scenario_of(
    workload: Workload,
    shares: int,
    workers: int,
    rate: str,
    read_rate: str,
    seconds: int,
    seed: int | None,
    width: int,
    scale: float,
) -> "Scenario":
    from graphtide.protocol.partition import Partitioner
    from graphtide_lab.workloads import scenario
    from graphtide_lab.workloads.marketplace import Marketplace

    market = Marketplace(shares, secrets.randbits(32) if seed is None else seed, width, scale)
    updates = _per_second(rate, shares * scenario.SHARE_UPDATES_PER_SECOND)
    reads = _per_second(read_rate, shares * scenario.SHARE_READS_PER_SECOND)
    plain = scenario.Scenario(
        workload,
        market,
        workers,
        updates,
        reads,
        seconds,
        partitioner=Partitioner.seeded(market.seed),
    )
    if workload is Workload.OVERLOAD:
        return replace(plain, updates_per_second=2 * updates, recovery_seconds=20)
    return plain


def _with_uuids(scenario: "Scenario") -> "Scenario":
    if scenario.market.has_times or scenario.market.edge_types:  # the oracle's ties go by integers
        raise typer.BadParameter("--text-ids is for a model with neither `keep` nor types")
    return replace(scenario, market=replace(scenario.market, has_text_ids=True))


def _go_on_in_a_sandbox() -> None:
    """Unless this is one, run the whole command again in one, and exit as that does."""
    from graphtide_lab.faults import sandbox

    if not sandbox.is_inside():
        if obstacle := sandbox.obstacle():
            raise typer.BadParameter(f"this run needs a sandbox, and {obstacle}")
        raise typer.Exit(subprocess.call([*sandbox.COMMAND, *sys.orig_argv]))


def _on_the_large_rig(scenario: "Scenario", celebrities: int, slowdown: float) -> "Scenario":
    from graphtide_lab.workloads.purges import sweep_level
    from graphtide_lab.workloads.requests import COPIES

    if scenario.workload is Workload.OVERLOAD:
        raise typer.BadParameter("the large rig does not run `overload`")
    scenario = replace(
        scenario,
        updates_per_second=scenario.updates_per_second / slowdown,
        reads_per_second=scenario.reads_per_second / slowdown / COPIES,
        celebrity_changes_at=(scenario.warm_up_seconds + scenario.seconds / 2,) * celebrities,
        is_large=True,
        slowdown=slowdown,
    )
    if scenario.workload is Workload.PURGE:
        sweep_level(scenario)  # refuses a purge that is too long now, and not after loading
    return scenario


def model_file(model: str | None, is_tripled: bool, seed: int) -> Path | None:
    """A named model's lasts as long as this process, which is spared PyTorch's threads."""
    if model not in list(NamedModel):
        if is_tripled:
            raise typer.BadParameter(f"--tripled needs a --model of {', '.join(NamedModel)}")
        if model and not Path(model).is_file():
            raise typer.BadParameter(
                f"{model} is neither a file nor one of {', '.join(NamedModel)}"
            )
        return Path(model) if model else None
    folder = tempfile.mkdtemp(prefix="graphtide-model-")
    atexit.register(shutil.rmtree, folder)
    exporter = [sys.executable, "-m", "graphtide_lab.workloads.model_families", folder]
    options = [f"--only={model}", f"--seed={seed}", *["--tripled"] * is_tripled]
    tidy = os.environ | {"TMPDIR": folder}  # PyG leaves files there
    subprocess.run(exporter + options, env=tidy, check=True, stdout=subprocess.DEVNULL)
    return next(Path(folder).glob("*.safetensors"))


def serving(
    scenario: "Scenario", model: Path | None, latest: int | None = None, within: bool = False
) -> "Scenario":
    from graphtide.model.files import load_model
    from graphtide_lab.workloads.marketplace import fitted_to

    if (latest or within) and model:
        raise typer.BadParameter("--latest and --within are for the stand-in: leave out --model")
    if within and scenario.workload is not Workload.STEADY:
        raise typer.BadParameter("--within is for the workload steady")
    scenario = scenario.expiring() if within else scenario
    if latest:
        return replace(scenario, market=replace(scenario.market, has_times=True), latest=latest)
    if model is None:
        return scenario
    schema = load_model(model.read_bytes()).schema
    if not all(schema.type_widths):
        raise typer.BadParameter("the model must give every type an embedding")
    within_ms, *others = {rule.within_ms for rule in schema.keep} or {0}
    if others or (within_ms and scenario.workload is not Workload.STEADY):
        raise typer.BadParameter("a model's `within` is for steady, and the same for every type")
    scenario = scenario.expiring(within_ms) if within_ms else scenario
    return replace(scenario, market=fitted_to(scenario.market, schema), model_file=str(model))


def _run(
    scenarios: "list[Scenario]",
    rig: "Rig",
    fault: "Fault | None" = None,
    keep: Path | None = None,
    is_brief: bool = False,
) -> "list[Outcome]":
    from rich.console import Console

    from graphtide_lab.runners.bench import report
    from graphtide_lab.runners.bench.run import run

    console = Console(highlight=False)
    for scenario in scenarios:
        console.print(report.describe(scenario, rig))
    with report.live_view(scenarios[0]) as view:
        outcomes = list(run(scenarios, rig, view, fault, keep))
    for outcome in outcomes:
        (report.print_summary if is_brief else report.print_outcome)(outcome, console)
    return outcomes


def _per_second(text: str, base: int) -> float:
    number = re.fullmatch(r"(\d+(?:\.\d+)?)([xkM]?)", text)
    if number is None:
        raise typer.BadParameter(f"{text!r} is not a rate such as 12000, 120k, 1.2M or 10x")
    return float(number[1]) * {"": 1, "k": 1e3, "M": 1e6, "x": base}[number[2]]


def exit_with(holds: bool, is_right: bool) -> NoReturn:
    raise typer.Exit(0 if holds else TOO_SLOW if is_right else WRONG)


def write_json(path: Path | None, figures: object) -> None:
    if path is not None:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(msgspec.json.format(msgspec.json.encode(figures)) + b"\n")
