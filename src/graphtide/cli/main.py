"""The `graphtide` command.

Command modules import what is slow (Numba, Arrow) inside their functions, since every command
pays for what is imported here.
"""

import signal
import sys
from collections.abc import Callable
from functools import wraps
from pathlib import Path
from typing import Annotated, Any

import typer

from graphtide.cli import bulk, cluster, compiling, fleet, plan, replay, replicas, verify, writers
from graphtide.cli.interrupts import interrupted_by
from graphtide.protocol.errors import Error
from graphtide.system.local_paths import require_local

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


def _add(command: Callable[..., None], **details: Any) -> None:
    """None of its paths may be a URL."""

    @app.command(**details)
    @wraps(command)
    def with_local_paths(**values: object) -> None:
        for value in values.values():
            for each in value if isinstance(value, list) else [value]:
                if isinstance(each, Path):
                    require_local(each)
        command(**values)


_add(cluster.up)
_add(cluster.status)
_add(cluster.down)
_add(cluster.accept_clock)
_add(replicas.resize)
_add(replicas.rollout)
_add(replicas.promote)
_add(replicas.retire)
_add(verify.verify)
_add(compiling.compile)
_add(cluster.rotate_tokens)
app.add_typer(writers.app, name="writers")
app.add_typer(writers.sources, name="sources")
_add(bulk.ingest, rich_help_panel=DATA)
_add(bulk.dump, rich_help_panel=DATA)
_add(bulk.publish, rich_help_panel=DATA)
_add(bulk.backup, rich_help_panel=DATA)
_add(replay.replay, rich_help_panel=DATA, cls=replay.Command)
_add(fleet.token, rich_help_panel=SEVERAL_MACHINES)
_add(fleet.node, rich_help_panel=SEVERAL_MACHINES)
_add(fleet.ready, rich_help_panel=SEVERAL_MACHINES)
_add(fleet.init, rich_help_panel=SEVERAL_MACHINES)
_add(fleet.load, rich_help_panel=SEVERAL_MACHINES)
_add(plan.plan, rich_help_panel=SEVERAL_MACHINES)
_add(cluster.watchdog, hidden=True)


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
