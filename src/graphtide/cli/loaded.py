"""What `up` and `init` say of the graph that a cluster began with, and of its clock."""

from pathlib import Path

import typer

from graphtide.cli.column_uses import print_graph_uses
from graphtide.cluster.bootstrap import why_clock_is_held
from graphtide.cluster.loading.report import ask_schema
from graphtide.metadata.description import Loaded
from graphtide.protocol.access import Access


def print_columns(graph: Path | None, access: Access, timeout_s: float) -> None:
    """Of a graph that is on this machine."""
    if graph and graph.is_dir():
        print_graph_uses(graph, ask_schema(access, timeout_s))


def print_held_clock(access: Access) -> None:
    if reason := why_clock_is_held(access):
        typer.echo(f"Writes are refused: {reason}.")


def print_loaded(loaded: Loaded | None) -> None:
    """The same on a later start, which loads nothing."""
    if loaded is None:
        return
    typer.echo(
        f"Loaded {loaded.vertex_rows:,} rows of vertices and {loaded.edge_rows:,} rows of edges, "
        "as position 0."
    )
    for name in loaded.mirrored:
        typer.echo(f"All {name} are listed both ways, so each pair is one undirected edge.")
    if loaded.too_old is not None:
        typer.echo(f"{loaded.too_old:,} edges were already too old, and were dropped.")
    if loaded.other_data:
        names = ", ".join(loaded.other_data)
        typer.echo(f"Not loaded, since only vertices/ and edges/ are: {names}", err=True)
