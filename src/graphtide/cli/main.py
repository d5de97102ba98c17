"""The `graphtide` command.

Command modules import what is slow (Numba, Arrow) inside their functions, since every command
pays for what is imported here.
"""

import signal
import sys
from typing import Annotated

import typer

from graphtide.cli import bulk, cluster, compiling, fleet, plan, replay, replicas, verify, writers
from graphtide.cli.interrupts import interrupted_by
from graphtide.protocol.errors import Error

DATA = "Data in and out"
SEVERAL_MACHINES = "On several machines"
INTERRUPTED = 130  # the exit status that Typer gives for Ctrl-C

app = typer.Typer(
    help="Exact, fresh graph neural network embeddings on a changing graph.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)


def _print_version(is_wanted: bool) -> None:
    if is_wanted:
        from importlib.metadata import version

        typer.echo(version("graphtide"))
        raise typer.Exit


@app.callback()
def _options(
    version: Annotated[
        bool, typer.Option("--version", help="Print the release.", callback=_print_version)
    ] = False,
) -> None:
    """Those that come before any command."""


app.command()(cluster.up)
app.command()(cluster.status)
app.command()(cluster.down)
app.command()(replicas.resize)
app.command()(replicas.rollout)
app.command()(verify.verify)
app.command()(compiling.compile)
app.command()(cluster.rotate_tokens)
app.add_typer(writers.app, name="writers")
app.command(rich_help_panel=DATA)(bulk.ingest)
app.command(rich_help_panel=DATA)(bulk.dump)
app.command(rich_help_panel=DATA)(bulk.backup)
app.command(rich_help_panel=DATA, cls=replay.Command)(replay.replay)
app.command(rich_help_panel=SEVERAL_MACHINES)(fleet.token)
app.command(rich_help_panel=SEVERAL_MACHINES)(fleet.node)
app.command(rich_help_panel=SEVERAL_MACHINES)(fleet.ready)
app.command(rich_help_panel=SEVERAL_MACHINES)(fleet.init)
app.command(rich_help_panel=SEVERAL_MACHINES)(fleet.load)
app.command(rich_help_panel=SEVERAL_MACHINES)(plan.plan)
app.command(hidden=True)(cluster.watchdog)


def main() -> None:
    run(app, "graphtide")


def run(commands: typer.Typer, name: str) -> None:
    """Run a command, and exit with a plain message if it raises an error that callers expect."""
    try:
        with interrupted_by(signal.SIGTERM, signal.SIGHUP):  # which clean up just as Ctrl-C does
            commands(prog_name=name)
    except KeyboardInterrupt:
        sys.exit(INTERRUPTED)
    except Error as error:
        sys.exit(f"error: {error}")
