"""The command that makes a training set of embeddings as of past moments."""

import time
from pathlib import Path
from typing import Annotated

import typer

from graphtide.cli import bulk
from graphtide.cli import options as shared
from graphtide.protocol.schema import DEFAULT_FEATURE_LIMIT

Files = Annotated[
    list[Path],
    typer.Argument(
        metavar="OUT.parquet", help="The file to write. Any before it are further --events."
    ),
]
Events = Annotated[
    list[Path],
    typer.Option(
        metavar="FILE...", help="Updates as `ingest` reads them, each file in time's order."
    ),
]


def replay(
    files: Files,
    model: Annotated[Path, typer.Option(help="A file from graphtide.export.")],
    events: Events,
    queries: Annotated[
        Path, typer.Option(help="A table of id and time, and type if there are any.")
    ],
    graph: Annotated[Path | None, typer.Option(help="The graph before the events.")] = None,
    columns: bulk.Columns = None,
    ignored: bulk.Ignored = None,
    cores: Annotated[int | None, typer.Option(min=1, help="By default, all.")] = None,
    feature_limit: shared.FeatureLimit = None,
) -> None:
    """Add to each query its vertex's embedding as of its time. No cluster is needed.

    A query sees the events that are strictly earlier, and gets the bits that serving would have.

    An event happens at its column `at`, or if it adds an edge, by default at its `time`.
    """
    from graphtide.cli.display import progress_bar
    from graphtide.cluster.bootstrap import checked_model
    from graphtide.cluster.cores import allowed_cores
    from graphtide.connectors.replay import command
    from graphtide.model.files import load_model
    from graphtide.node.compiler.on_demand import compiling_on_demand
    from graphtide.node.compiler.signatures import BLOCKS

    *more_events, target = files
    bulk.require_parquet_name(target, "the output")
    choices = bulk.column_choices(columns or [], ignored or [], has_moments=True)
    inputs, began_s = (
        command.ReplayInputs(graph, events + more_events, queries, choices),
        time.monotonic(),
    )
    with progress_bar(plain_interval_s=bulk.PLAIN_PROGRESS_S) as report:
        content = checked_model(model, graph, feature_limit, is_replayed=True)
        loaded = load_model(content, feature_limit or DEFAULT_FEATURE_LIMIT)
        with compiling_on_demand(loaded, cores := cores or allowed_cores(), BLOCKS):
            count = command.replay(loaded, inputs, target, cores, report)
    typer.echo(f"Wrote {count:,} embeddings to {target} in {time.monotonic() - began_s:.1f} s.")
