"""What `up` and `init` say of the graph that a cluster began with."""

import typer

from graphtide.cluster.bootstrap import Patience, report_nothing
from graphtide.cluster.loading.report import loaded_by
from graphtide.protocol.access import Access


def print_loaded(access: Access, timeout_s: float) -> None:
    """The same on a later start, which loads nothing."""
    patience = Patience(timeout_s, report_nothing)
    if (loaded := patience.wait(loaded_by(access), lambda: "waiting for the log")) is None:
        return
    typer.echo(
        f"Loaded {loaded.vertex_rows:,} rows of vertices and {loaded.edge_rows:,} rows of edges, "
        "as position 0."
    )
    for name in loaded.mirrored:
        typer.echo(f"All {name} are listed both ways, so each pair is one undirected edge.")
    if loaded.other_data:
        names = ", ".join(loaded.other_data)
        typer.echo(f"Not loaded, since only vertices/ and edges/ are: {names}", err=True)
