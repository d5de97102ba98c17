"""The commands that stream updates into a cluster, and write its embeddings or its graph out."""

import asyncio
import logging
import re
import signal
import time
from contextlib import AsyncExitStack
from functools import cache, partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from graphtide.cli import options as shared
from graphtide.cli import parsing
from graphtide.cli.column_uses import UsePrinter
from graphtide.cli.interrupts import interrupted_by
from graphtide.protocol.access import Access
from graphtide.protocol.column_choices import ColumnChoices
from graphtide.protocol.table_names import NAME_LENGTH, NAME_PATTERN
from graphtide.protocol.tokens import Role

if TYPE_CHECKING:
    from graphtide.cluster.bootstrap import Report
    from graphtide.connectors.ingest import Ingester
    from graphtide.connectors.stored_edges import StoredEdges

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
    typer.Option(help="With --follow: the embedding tables that rows are of, after a rollout."),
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
    typer.Option("--ignore", metavar="COLUMN", help="A column that says nothing about the graph."),
]
Header = Annotated[
    bool | None,
    typer.Option(help="Whether a text file's first row is a header, if it could be data too."),
]
Writer = Annotated[
    str | None, typer.Option(help="A name to resume by: needed for a pipe, or on another machine.")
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
    if files and (dead_letter or metrics or state or tables):
        raise typer.BadParameter("--tables, --dead-letter, --metrics and --state go with --follow")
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
        _ingest_files(cluster, files, choices, writer, batch_rows, rate)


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

    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    logging.getLogger("graphtide.connectors").setLevel(logging.INFO)
    address = parsing.addresses(metrics, METRICS_PORT)[0] if metrics else None
    options = FollowOptions(
        batch_rows, rate, dead_letter, address, state or mapping.parent / STATE, tables
    )
    with interrupted_by(signal.SIGINT):  # other commands leave that to asyncio
        follow(shared.connected(cluster, Role.WRITE), cluster.token, read_mapping(mapping), options)


def _ingest_files(
    cluster: Access,
    files: list[Path],
    choices: ColumnChoices,
    writer: str | None,
    batch_rows: int,
    rate: float | None,
) -> None:
    from graphtide.cli.display import progress_bar
    from graphtide.connectors.files import bounded_memory
    from graphtide.connectors.ingest import Ingester, Tally, with_served_tables
    from graphtide.connectors.stored_edges import StoredEdges
    from graphtide.log.registry import Registry
    from graphtide.metadata.description import read_description

    async def run(report: "Report") -> Tally:
        async with shared.connected(cluster, Role.WRITE) as connection, AsyncExitStack() as stack:
            schema = (await read_description(Registry(connection))).schema
            schema = await with_served_tables(connection, schema)
            stored = StoredEdges(cluster, connection, schema, stack)
            ingester = Ingester(connection, schema, batch_rows, rate, stored)
            await _ingest_all(ingester, stored, files, choices, writer, report)
            return ingester.tally

    with progress_bar("connecting", PLAIN_PROGRESS_S) as report, bounded_memory():
        tally = asyncio.run(run(report))
    earlier = f", after {tally.earlier_rows:,} from before" if tally.earlier_rows else ""
    typer.echo(f"Ingested {tally.rows:,} rows{earlier}, up to position {tally.position}.")
    if tally.false_rows:
        raise typer.Exit(1)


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
    config: shared.ConfigFile = None,
) -> None:
    """Write the embedding of every vertex that has edges or features, all at one position."""
    from graphtide.cli.display import progress_bar
    from graphtide.connectors.dump import Dumped, Limits
    from graphtide.connectors.dump import dump as write_dump

    require_parquet_name(file, "a dump")

    async def run(report: "Report") -> Dumped:
        async with shared.connected(shared.access(folder, log, token), Role.ADMIN) as connection:
            limits, progress = Limits(timeout, max_lag), partial(report, "dumping")
            return await write_dump(connection, file, limits, progress, only_type)

    with progress_bar("copying the embeddings", PLAIN_PROGRESS_S) as report:
        dumped = asyncio.run(run(report))
    typer.echo(f"Wrote {dumped.rows:,} embeddings at position {dumped.position} to {file}.")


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
    from graphtide.cluster.backup import BackupManifest, back_up

    access = shared.access(folder, log, token)

    async def run(report: "Report") -> BackupManifest:
        async with shared.connected(access, Role.ADMIN) as connection:
            progress = partial(report, "backing up")
            return await back_up(connection, access.token, target.resolve(), timeout, progress)

    with progress_bar("backing up", PLAIN_PROGRESS_S) as report:
        manifest = asyncio.run(run(report))
    typer.echo(f"Wrote the graph at position {manifest.position} to {target}.")


def _input_name(path: Path, writer: str | None) -> str | None:
    """What the cluster knows an input by. Nothing tells one unnamed pipe from another."""
    if writer is not None:
        return f"{writer}\0{path}"
    return str(path.resolve()) if path.is_file() else None


async def _ingest_all(
    ingester: "Ingester",
    stored: "StoredEdges",
    files: list[Path],
    choices: ColumnChoices,
    writer: str | None,
    report: "Report",
) -> None:
    from graphtide.connectors.copies import refuse_copy, refuse_loaded
    from graphtide.connectors.files import (
        choices_after,
        open_input,
        refuse_mirrored,
        settled_choices,
    )
    from graphtide.connectors.growing import files_being_written, finished_bytes
    from graphtide.connectors.ingest import writer_name
    from graphtide.log.registry import Registry
    from graphtide.metadata.loaded_files import read_loaded

    schema = ingester.schema
    choices = await asyncio.to_thread(settled_choices, files, schema, choices.for_schema(schema))
    ingester.balances = await asyncio.to_thread(refuse_mirrored, files, schema, choices)
    loaded = await read_loaded(Registry(ingester.log))
    written = cache(files_being_written)
    began_s, printer = time.monotonic(), UsePrinter()

    def on_progress() -> None:
        printer.show(source.name, use)
        tally = ingester.tally
        rate = tally.rows / (time.monotonic() - began_s)
        activity = f"{source.name}: {tally.earlier_rows + tally.rows:,} rows in all, {rate:,.0f}/s"
        report(activity, source.fraction())

    for path in files:
        with open_input(path, choices) as source:
            use = source.use()
            if not path.is_file():
                await ingester.refuse_mirrored_pipe(source)
            name = _input_name(path, writer)
            is_meant = writer is not None  # even if it is a copy
            with finished_bytes(path, source, written) as size_bytes:
                finished = source if size_bytes is None else source.cut_at(size_bytes)
                if not is_meant and not (name and await ingester.has_begun(writer_name(name))):
                    await refuse_loaded(finished, loaded, stored, schema)
                if name and path.is_file():
                    await refuse_copy(ingester, path, name, choices, is_meant, size_bytes)
                await ingester.ingest(finished, name, on_progress)
            if not path.is_file():
                choices = choices_after(source)
