"""The commands that stream updates into a cluster, and write its embeddings or its graph out."""

import asyncio
import logging
import re
import signal
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from graphtide.cli import options as shared
from graphtide.cli import parsing
from graphtide.cli.column_uses import UsePrinter
from graphtide.cli.interrupts import interrupted_by
from graphtide.protocol.access import Access
from graphtide.protocol.pages import DEFAULT_MOVED_BY
from graphtide.protocol.table_names import NAME_LENGTH, NAME_PATTERN
from graphtide.protocol.tokens import Role
from graphtide.tables.column_choices import ColumnChoices

if TYPE_CHECKING:
    from graphtide.connectors.ingest_files import Declarations
    from graphtide.system.progress import Report

PLAIN_PROGRESS_S = 10.0

METRICS_PORT = 9464

_OTHER_SUFFIXES = {".csv", ".tsv", ".txt", ".json", ".jsonl", ".npy", ".npz", ".pt", ".arrow"}

Files = Annotated[
    list[Path] | None,
    typer.Argument(help="Parquet, JSON lines, CSV or edge lists; - is standard input."),
]
Follow = Annotated[
    Path | None,
    typer.Option(help="Follow the Kafka topics or PostgreSQL tables in this mapping file."),
]
# Keeps one bad record from stopping a connector; there is no figure for that. Off because the graph
# then lacks a change that its source has. Turn it on if someone reads the file, and going on
# matters more. See docs/connectors.md, and journal/bugs/dead_letter_torn_by_a_full_disk.md.
DeadLetter = Annotated[
    Path | None, typer.Option(help="With --follow: add bad records to this file, and go on.")
]
# Shows a connector's lag to Prometheus; its cost was not measured. Off because it opens a port that
# needs no token. Turn it on for any connector that runs unattended. See docs/connectors.md. The
# nearest entry, journal/following-a-source.md, has no figure for it.
Metrics = Annotated[
    str | None, typer.Option(help="With --follow: serve metrics here.", metavar="HOST[:PORT]")
]
State = Annotated[
    Path | None,
    typer.Option(
        help="With --follow: the folder in which Debezium's edges keep each key's last row.",
        show_default="graphtide-state, beside the mapping",
    ),
]
Tables = Annotated[
    str | None,
    typer.Option(help="The embedding tables that rows are of (default: the cluster's first)."),
]
Columns = Annotated[
    list[str] | None,
    typer.Option(
        "--column",
        metavar="FIELD=COLUMN",
        help="The file's column for a field, such as src=follower, or features=f1..f16.",
    ),
]
Ignored = Annotated[
    list[str] | None,
    typer.Option(
        "--ignore",
        metavar="COLUMN",
        help="A column that is not to be used, or '*' for all the rest.",
    ),
]
Header = Annotated[
    bool | None,
    typer.Option(help="Whether a text file has a header. Without one, src comes first."),
]
Writer = Annotated[
    str | None, typer.Option(help="A name to resume by: needed for a pipe, or on another machine.")
]
Finished = Annotated[
    bool,
    typer.Option("--finished", help="The inputs will not grow: a last line needs no line end."),
]
ListedOnce = Annotated[
    bool,
    typer.Option("--listed-once", help="Each row is an undirected edge of its own, not a reverse."),
]
Set = Annotated[
    bool, typer.Option("--set", help="Leave exactly one copy of each edge, instead of adding one.")
]
AcceptGrownLine = Annotated[
    bool,
    typer.Option(
        "--accept-grown-line", help="Go on, though a last line has grown since it was applied."
    ),
]


def ingest(
    files: Files = None,
    folder: shared.AnyFolder = None,
    log: shared.LogUrls = None,
    token: shared.Token = None,
    writer: Writer = None,
    columns: Columns = None,
    ignored: Ignored = None,
    header: Header = None,
    sets: Set = False,
    finished: Finished = False,
    listed_once: ListedOnce = False,
    accept_grown_line: AcceptGrownLine = False,
    follow: Follow = None,
    dead_letter: DeadLetter = None,
    metrics: Metrics = None,
    state: State = None,
    tables: Tables = None,
    batch_rows: Annotated[int, typer.Option(min=1, help="Most updates in a batch.")] = 20_000,
    rate: Annotated[float | None, typer.Option(min=1, help="Most updates a second.")] = None,
    config: shared.ConfigFile = None,
) -> None:
    """Apply the updates in some files, in order, or follow Kafka or PostgreSQL.

    If interrupted, run the same command again: each row or record is applied once.

    A file is known by its path. One that was moved or copied is refused, unless it has a --writer.
    """
    if bool(files) == bool(follow):
        raise typer.BadParameter("give either some files or --follow")
    if follow and writer:
        raise typer.BadParameter("with --follow, the name is the mapping's topic or slot")
    if follow and (sets or finished or listed_once or accept_grown_line):
        raise typer.BadParameter(
            "--set, --finished, --listed-once and --accept-grown-line go with files"
        )
    if files and (dead_letter or metrics or state):
        raise typer.BadParameter("--dead-letter, --metrics and --state go with --follow")
    if tables and not re.fullmatch(NAME_PATTERN, tables):
        raise typer.BadParameter(f"--tables takes {NAME_LENGTH} hexadecimal digits")
    if follow and (columns or ignored or header is not None):
        raise typer.BadParameter("with --follow, the mapping says which columns mean what")
    choices = column_choices(columns or [], ignored or [], header)
    if choices.counts_rows and len(files or ()) > 1:
        raise typer.BadParameter("rows are numbered from 0 in each file, so give only one")
    cluster = shared.access(folder, log, token)
    if follow:
        _follow(cluster, follow, batch_rows, rate, dead_letter, metrics, state, tables)
    elif files:
        from graphtide.connectors.ingest_files import Declarations

        declared = Declarations(choices, writer, finished, listed_once)
        _ingest_files(cluster, files, declared, batch_rows, rate, sets, accept_grown_line, tables)


def column_choices(
    columns: list[str],
    ignored: list[str],
    has_header: bool | None = None,
    has_moments: bool = False,
) -> ColumnChoices:
    sources: dict[str, list[str]] = {}
    for each in columns:
        field, equals, names = each.partition("=")
        if not equals:
            raise typer.BadParameter(f"write --column FIELD=COLUMN, not {each}")
        sources.setdefault(field, []).extend(names.split(","))
    return ColumnChoices.of(sources, ignored, has_moments, has_header)


def require_parquet_name(file: Path, what: str) -> None:
    if str(file) == "-" or _OTHER_SUFFIXES.intersection(map(str.lower, file.suffixes)):
        raise typer.BadParameter(f"{what} is a Parquet file: call it NAME.parquet, not {file}")


def _log_to_terminal() -> None:
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    logging.getLogger("graphtide.connectors").setLevel(logging.INFO)


def _follow(
    cluster: Access,
    mapping: Path,
    batch_rows: int,
    rate: float | None,
    dead_letter: Path | None,
    metrics: str | None,
    state: Path | None,
    tables: str | None,
) -> None:
    from graphtide.connectors.follow import STATE, FollowOptions, follow
    from graphtide.connectors.mapping import read_mapping

    _log_to_terminal()
    address = parsing.addresses(metrics, METRICS_PORT)[0] if metrics else None
    options = FollowOptions(
        batch_rows, rate, dead_letter, address, state or mapping.parent / STATE, tables
    )
    with interrupted_by(signal.SIGINT):  # other commands leave that to asyncio
        follow(shared.connected(cluster, Role.WRITE), cluster.token, read_mapping(mapping), options)


def _ingest_files(
    cluster: Access,
    files: list[Path],
    declared: "Declarations",
    batch_rows: int,
    rate: float | None,
    sets: bool,
    accepts_grown_line: bool,
    tables: str | None,
) -> None:
    from graphtide.cli.display import progress_bar
    from graphtide.connectors.files import InputBuffer, bounded_memory
    from graphtide.connectors.ingest import Ingester, Tally, with_served_tables
    from graphtide.connectors.ingest_files import FileIngest
    from graphtide.log.registry import Registry
    from graphtide.metadata.description import read_description

    async def run(report: "Report") -> Tally:
        def on_progress(source: InputBuffer) -> None:
            printer.show(source.name, source.use())
            rows, speed = tally.earlier_rows + tally.rows, tally.rows / (time.monotonic() - began_s)
            report(f"{source.name}: {rows:,} rows in all, {speed:,.0f}/s", source.fraction())

        async with shared.connected(cluster, Role.WRITE) as connection:
            description = await read_description(Registry(connection))
            schema = await with_served_tables(connection, description.schema, tables)
            names = description.first_tables, tables
            ingester = Ingester(
                connection, schema, batch_rows, rate, sets, accepts_grown_line, *names
            )
            tally, printer, began_s = ingester.tally, UsePrinter(), time.monotonic()
            await FileIngest(ingester, declared, on_progress).apply(files)
            return tally

    with progress_bar("connecting", PLAIN_PROGRESS_S) as report, bounded_memory():
        tally = asyncio.run(run(report))
    earlier = f", after {tally.earlier_rows:,} from before" if tally.earlier_rows else ""
    rows = "1 row" if tally.rows == 1 else f"{tally.rows:,} rows"
    typer.echo(f"Ingested {rows}{earlier}, up to position {tally.position}.")


def dump(
    file: Annotated[Path, typer.Argument(help="The Parquet file to write.", dir_okay=False)],
    folder: shared.AnyFolder = None,
    log: shared.LogUrls = None,
    token: shared.Token = None,
    timeout: Annotated[float, typer.Option(help="Seconds to wait without progress.")] = 30,
    max_lag: Annotated[
        float, typer.Option(help="Wait until the replica is at most so many seconds behind.")
    ] = 0.8,
    only_type: Annotated[
        str | None, typer.Option("--type", help="In a graph with types: only vertices of this one.")
    ] = None,
    model: Annotated[
        str | None, typer.Option(metavar="NAME", help="A candidate, instead of the default model.")
    ] = None,
    config: shared.ConfigFile = None,
) -> None:
    """Write the embedding of every vertex that has edges or features, all at one position."""
    from graphtide.cli.display import progress_bar
    from graphtide.connectors.dump import Dumped, DumpLimits
    from graphtide.connectors.dump import dump as write_dump

    require_parquet_name(file, "a dump")

    async def run(report: "Report") -> Dumped:
        async with shared.connected(shared.access(folder, log, token), Role.ADMIN) as connection:
            limits, progress = DumpLimits(timeout, max_lag), partial(report, "dumping")
            return await write_dump(connection, file, limits, progress, only_type, model)

    with progress_bar("copying the embeddings", PLAIN_PROGRESS_S) as report:
        dumped = asyncio.run(run(report))
    typer.echo(f"Wrote {dumped.rows:,} embeddings at position {dumped.position} to {file}.")


def publish(
    to: Annotated[
        str,
        typer.Option(
            envvar="GRAPHTIDE_PUBLISH_TO",
            metavar="URL",
            help="redis://HOST?prefix=P, postgresql://HOST/DB?table=T or kafka://HOST/TOPIC.",
        ),
    ],
    folder: shared.AnyFolder = None,
    log: shared.LogUrls = None,
    token: shared.Token = None,
    only_type: Annotated[
        str | None, typer.Option("--type", help="The one type to publish (default: each).")
    ] = None,
    moved_by: Annotated[
        float, typer.Option(help="Write a row again once it has moved by this part of its length.")
    ] = DEFAULT_MOVED_BY,
    take_over: Annotated[
        bool, typer.Option("--take-over", help="Replace what another cluster has published there.")
    ] = False,
    metrics: Annotated[
        str | None, typer.Option(help="Serve metrics here.", metavar="HOST[:PORT]")
    ] = None,
    config: shared.ConfigFile = None,
) -> None:
    """Keep the embeddings in Redis, Valkey, a pgvector table or a Kafka topic up to date.

    It runs until it is stopped. Whatever stops it, run the same command again.
    """
    from graphtide.client.blocking import connect
    from graphtide.connectors.metrics_port import serving_metrics
    from graphtide.connectors.publish.publisher import Publishers

    _log_to_terminal()
    cluster = shared.access(folder, log, token)
    with connect(cluster.urls, token=cluster.token) as client, ExitStack() as stack:
        publishers = Publishers(client, only_type, moved_by, to, take_over)
        if metrics:
            address = parsing.addresses(metrics, METRICS_PORT)[0]
            stack.enter_context(serving_metrics(publishers, cluster.token, *address))
        publishers.run()


def backup(
    target: Annotated[Path, typer.Argument(help="A new folder to write.")],
    folder: shared.AnyFolder = None,
    log: shared.LogUrls = None,
    token: shared.Token = None,
    timeout: Annotated[float, typer.Option(help="Seconds to wait for any one snapshot.")] = 120,
    config: shared.ConfigFile = None,
) -> None:
    """Write the graph at one position, and the model, for `up` to restore from."""
    from graphtide.cli.display import progress_bar
    from graphtide.cluster.backup import back_up
    from graphtide.tables.backups import BackupManifest

    access = shared.access(folder, log, token)

    async def run(report: "Report") -> BackupManifest:
        async with shared.connected(access, Role.ADMIN) as connection:
            progress = partial(report, "backing up")
            return await back_up(connection, access.token, target.resolve(), timeout, progress)

    with progress_bar("backing up", PLAIN_PROGRESS_S) as report:
        manifest = asyncio.run(run(report))
    typer.echo(f"Wrote the graph at position {manifest.position} to {target}.")
