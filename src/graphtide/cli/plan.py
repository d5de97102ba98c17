"""The command that projects how many machines a graph and its traffic need."""

import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from graphtide.cluster.capacity.planning import Copies

_SPEEDS = "1 is a virtual Zen 3 on a crowded host, 2 a quiet one, and 4 a Zen 5"
_BEST_SPEED = 4
_UNITS = {"": 1, "k": 1e3, "M": 1e6, "B": 1e9}


def _amount(text: str) -> float:
    number = re.fullmatch(r"(\d+(?:\.\d+)?)([kMB]?)", text)
    if number is None or not float(number[1]):
        raise typer.BadParameter(f"{text!r} is not an amount such as 12000, 120k, 1.5M or 6B")
    return float(number[1]) * _UNITS[number[2]]


def _amount_option(help: str) -> object:
    return typer.Option(parser=_amount, metavar="AMOUNT", help=help)


def _describe(copies: "Copies") -> str:
    size = f"{copies.machine.cores} cores and {copies.machine.memory_gib:g} GiB"
    return f"{copies.number} whole copies, on machines of {size}"


def plan(
    vertices: Annotated[float, _amount_option("Such as 300M.")],
    edges: Annotated[float, _amount_option("Such as 6B.")],
    updates: Annotated[float, _amount_option("Each second.")],
    reads: Annotated[float, _amount_option("Ids, each second.")],
    width: Annotated[int, typer.Option(min=1, help="Of the features and of both layers.")] = 16,
    model: Annotated[
        Path | None,
        typer.Option(help="A model file, in place of --width.", exists=True, dir_okay=False),
    ] = None,
    id_bytes: Annotated[
        int | None,
        typer.Option(
            min=1, max=255, help="Of the mean id, if ids are text (default: a UUID's, by --model)."
        ),
    ] = None,
    cores: Annotated[
        int | None, typer.Option(min=1, help="Of each machine (default: chosen).")
    ] = None,
    memory: Annotated[float | None, typer.Option(min=0.5, help="GiB, likewise.")] = None,
    speed: Annotated[float, typer.Option(min=0.1, help=f"Of a core: {_SPEEDS}.")] = 1,
    network: Annotated[float, typer.Option(min=1, help="MB/s each way, of each machine.")] = 250,
) -> None:
    """Project the machines that a graph needs, from measurements of a marketplace."""
    from graphtide.cluster.capacity import planning
    from graphtide.cluster.capacity.work import Demand
    from graphtide.model.cost import UUID_BYTES, cost_of
    from graphtide.model.files import load_model

    demand = Demand(vertices, edges, updates, reads, width, id_bytes=id_bytes or 0)
    if model:
        loaded = load_model(model.read_bytes())
        cost, schema = cost_of(loaded), loaded.schema
        id_bytes = id_bytes or UUID_BYTES * cost.has_text_ids
        demand = demand._replace(model=cost, has_times=schema.has_times, id_bytes=id_bytes)
        if cost.is_capped:
            demand = demand._replace(latest=sum(rule.latest for rule in schema.keep))
            typer.echo("The gain from `latest` is counted from the arcs that it leaves out.")
        elif any(rule.latest for rule in schema.keep):
            typer.echo("No gain from `latest` is counted, since some type of edge has no limit.")
    if copies := planning.choose_machine(demand, speed, cores, memory):
        typer.echo(
            f"Projected: {_describe(copies)}. Any one can be lost.\n"
            f"Each of the others then: {copies.each.busy_cores:.1f} cores busy, and "
            f"{copies.each.memory_gib:.1f} GiB, with a reserve of {copies.each.reserve_gib:.1f}.\n"
            f"Besides: 3 log machines. Give `init` or `up` --replicas {copies.number}.\n"
            f"That is at --speed {speed:g}, where {_SPEEDS}."
        )
        if updates > planning.MOST_UPDATES_HELD:
            held = planning.MOST_UPDATES_HELD
            typer.echo(f"Our largest run, of 6B edges, kept up with only {held:,} updates/s.")
        return
    typer.echo(f"At --speed {speed:g} a whole copy is too much for one machine.")
    if faster := planning.choose_machine(demand, _BEST_SPEED, cores, memory):
        typer.echo(f"At --speed {_BEST_SPEED}, which is a Zen 5: {_describe(faster)}.")
    if larger := planning.choose_machine(demand, speed):
        typer.echo(f"Rather than divide the graph, prefer {_describe(larger)}.")
    cores = cores or planning.LARGEST_MACHINE.cores
    memory = memory or planning.LARGEST_MACHINE.memory_gib
    each = planning.plan(demand, planning.MachineSize(cores, memory, speed, network))
    replicas = planning.sharded_replicas(each.workers)
    typer.echo(
        f"Projected: {replicas} replicas of {each.workers:,} machines, with one worker each. "
        "A replica waits for its slowest machine, and only another can hide that, or a lost one.\n"
        f"Each worker: {each.busy_cores:.2f} of {cores} cores busy, {each.memory_gib:.1f} GiB, "
        f"and {each.received_mb_s:.0f} MB/s each way.\n"
        f"Besides: 3 log machines, and {planning.relays(demand, each.workers)} relays. "
        f"Give `init` or `up` --replicas {replicas}."
    )
    if each.workers > planning.MOST_WORKERS_HELD:
        typer.echo(
            f"No replica of more than {planning.MOST_WORKERS_HELD} workers has met every limit for "
            "minutes. Ours shared their hosts with other tenants."
        )
