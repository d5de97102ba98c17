"""The command that times every feature through each interface."""

import secrets
import tempfile
from pathlib import Path
from typing import Annotated

import numpy as np
import typer

from graphtide.protocol.arrays import Float64s

COMMANDS = "commands"
GRAPHS = 10_000, 10_000_000  # edges, for the commands

Rows = Annotated[
    list[str] | None,
    typer.Argument(help=f"Only these: {COMMANDS}, or calls such as read and write_and_read."),
]


def interfaces(
    rows: Rows = None,
    width: Annotated[int, typer.Option(help="Of the features and the embeddings.")] = 128,
    times: Annotated[bool, typer.Option(help="Give the calls a model with `within`.")] = True,
    seconds: Annotated[float, typer.Option(help="For each figure of a call, at most.")] = 0.4,
    seed: Annotated[int | None, typer.Option(help="By default, a new one.")] = None,
) -> None:
    """Time every feature through each interface, on small and large inputs, and check answers."""
    seed = secrets.randbits(32) if seed is None else seed
    typer.echo(f"Seed {seed}.")
    if rows != [COMMANDS]:
        _print_calls(rows, width, times, seconds, seed)
    if not rows or COMMANDS in rows:
        _print_commands(width, seed)


def _print_calls(
    rows: list[str] | None, width: int, times: bool, seconds: float, seed: int
) -> None:
    from graphtide_lab.runners.interfaces.calls import INTERFACES, SIZES, Calls, twins

    known = {draw.__name__: draw for draw in SIZES if times or draw is not Calls.advance_clock}
    if unknown := {*(rows or ())} - {*known, COMMANDS}:
        raise typer.BadParameter(f"{min(unknown)} is none of {', '.join([*known, COMMANDS])}")
    typer.echo("\nMilliseconds: the median, and in brackets the mean.\n")
    _print_head("call", "rows", *INTERFACES)
    with (
        tempfile.TemporaryDirectory(prefix="graphtide-") as folder,
        twins(Path(folder), width, times, seed) as both,
    ):
        for name in filter((rows or known).__contains__, known):
            for size in SIZES[known[name]]:
                _print_row(name, f"{size:,}", *map(_cell, both.times_s(known[name], size, seconds)))


def _print_commands(width: int, seed: int) -> None:
    from graphtide_lab.runners.interfaces.commands import Commands

    columns = []
    for edges in GRAPHS:
        with tempfile.TemporaryDirectory(prefix="graphtide-") as folder:
            columns.append(Commands(Path(folder), edges, width, seed).times_s())
    typer.echo("\nSeconds.\n")
    _print_head("command", *(f"{edges:,} edges" for edges in GRAPHS))
    for name in columns[0]:
        _print_row(name, *(f"{column[name]:.1f}" for column in columns))


def _cell(times_s: Float64s | None) -> str:
    if times_s is None:
        return ""
    return f"{1e3 * np.median(times_s):.3g} ({1e3 * times_s.mean():.3g})"


def _print_head(*names: str) -> None:
    _print_row(*names)
    typer.echo("|---" * len(names) + "|")


def _print_row(*cells: str) -> None:
    typer.echo(f"| {' | '.join(cells)} |")
