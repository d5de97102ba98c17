"""The command that makes a training set of embeddings as of past moments."""

import time
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Any

import typer
from typer.core import TyperCommand

from graphtide.cli import bulk
from graphtide.cli import options as shared
from graphtide.cli.column_uses import UsePrinter, print_graph_uses
from graphtide.protocol.conventions import of_ids

_WORDS = "graphtide.words"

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


class Command(TyperCommand):
    """It keeps its words, since the parser forgets how options and arguments were interleaved."""

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        ctx.meta[_WORDS] = list(args)
        return super().parse_args(ctx, args)


def replay(
    context: typer.Context,
    files: Files,
    model: Annotated[Path, typer.Option(help="A file from graphtide.export.")],
    events: Events,
    queries: Annotated[
        Path, typer.Option(help="A table of id and time, and type if there are any.")
    ],
    graph: Annotated[Path | None, typer.Option(help="The graph before the events.")] = None,
    columns: bulk.Columns = None,
    ignored: bulk.Ignored = None,
    header: bulk.Header = None,
    finished: bulk.Finished = False,
    listed_once: bulk.ListedOnce = False,
    cores: Annotated[int | None, typer.Option(min=1, help="By default, all.")] = None,
    feature_limit: shared.FeatureLimit = None,
    text_ids: shared.TextIds = None,
    removals: shared.Removals = None,
) -> None:
    """Add to each query its vertex's embedding as of its time. No cluster is needed.

    A query sees the events that are strictly earlier, and gets the bits that serving would have.

    An event happens at its column `at`, or if it adds an edge, by default at its `time`.
    """
    from graphtide.cli.display import progress_bar
    from graphtide.cluster.bootstrap import agreed_schema, checked_model
    from graphtide.connectors.files import open_input
    from graphtide.connectors.replay import command
    from graphtide.model.files import load_model
    from graphtide.node.compiler.on_demand import compiling_on_demand
    from graphtide.system.cores import allowed_cores

    *more_events, target = files
    bulk.require_parquet_name(target, "the output")
    choices = bulk.column_choices(columns or [], ignored or [], header, has_moments=True)
    events = _as_typed(events + more_events, context.meta[_WORDS])
    inputs = command.ReplayInputs(graph, events, queries, choices, finished, listed_once)
    began_s = time.monotonic()
    with progress_bar(plain_interval_s=bulk.PLAIN_PROGRESS_S) as report:
        content = checked_model(
            model, graph, feature_limit, None, removals, text_ids, is_replayed=True
        )
        loaded = load_model(content, feature_limit)
        agreed = agreed_schema(content, loaded.schema, graph, removals, text_ids)
        schema = loaded.schema.with_conventions(of_ids(agreed.conventions))
        loaded = loaded._replace(schema=schema.with_removals_of(agreed))
        with compiling_on_demand(loaded, cores := cores or allowed_cores()):
            count = command.replay(loaded, inputs, target, cores, report)
    if graph:
        print_graph_uses(graph, loaded.schema)
    printer = UsePrinter()
    for path in filter(Path.is_file, events):
        with open_input(path, choices.for_ids(schema)) as source:
            printer.show(source.name, source.use())
    typer.echo(f"Wrote {count:,} embeddings to {target} in {time.monotonic() - began_s:.1f} s.")


def _as_typed(events: list[Path], words: list[str]) -> list[Path]:
    """In the order of the command line, on which one of them may be the queries too."""
    places = {
        Path(word.removeprefix("--events=")): at
        for at, (before, word) in enumerate(pairwise(["", *words]))
        if before != "--queries"
    }
    return sorted(events, key=lambda path: places.get(path, -1))
