"""The command that projects how many machines a graph and its traffic need."""

import re
from pathlib import Path
from typing import Annotated

import typer

_UNITS = {"": 1, "k": 1e3, "M": 1e6, "B": 1e9}


def _amount(text: str) -> float:
    number = re.fullmatch(r"(\d+(?:\.\d+)?)([kMB]?)", text)
    if number is None or not float(number[1]):
        raise typer.BadParameter(f"{text!r} is not an amount such as 12000, 120k, 1.5M or 6B")
    return float(number[1]) * _UNITS[number[2]]


def _amount_option(help: str) -> object:
    return typer.Option(parser=_amount, metavar="AMOUNT", help=help)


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
    cores: Annotated[int, typer.Option(min=1, help="Of each machine, and so of its worker.")] = 1,
    memory: Annotated[float, typer.Option(min=0.5, help="GiB, of each machine.")] = 4,
    speed: Annotated[
        float, typer.Option(min=0.1, help="Of a core. 1 is a crowded virtual one, 2 a quiet one.")
    ] = 1,
    network: Annotated[float, typer.Option(min=1, help="MB/s each way, of each machine.")] = 250,
) -> None:
    """Project how many machines one replica needs, from measurements of a marketplace."""
    from graphtide.cluster.capacity import planning
    from graphtide.cluster.capacity.work import Demand
    from graphtide.model.cost import cost_of
    from graphtide.model.files import load_model

    cost = cost_of(load_model(model.read_bytes())) if model else None
    demand = Demand(vertices, edges, updates, reads, width, cost)
    each = planning.plan(demand, planning.MachineSize(cores, memory, speed, network))
    typer.echo(
        f"Projected for one replica: {each.workers:,} machines, with one worker each.\n"
        f"Each worker: {each.busy_cores:.2f} of {cores} cores busy, {each.memory_gib:.1f} GiB, "
        f"and {each.received_mb_s:.0f} MB/s each way.\n"
        f"Besides: 3 log machines, and {planning.relays(demand, each.workers)} relays."
    )
    if each.workers > planning.MOST_WORKERS_HELD:
        typer.echo(f"No run with more than {planning.MOST_WORKERS_HELD} workers has held yet.")
