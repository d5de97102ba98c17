"""The commands that list and forget the names of writers, and forget sources."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import Annotated, TypeVar

import typer

from graphtide.cli import options as shared
from graphtide.log.connection import Log
from graphtide.log.named_writers import (
    forget_aliases,
    forget_source,
    forget_writers,
    forgotten_among,
    keeping_sources,
    list_writers,
)
from graphtide.log.sequencer.sources import KAFKA_PREFIX
from graphtide.protocol.access import Access
from graphtide.protocol.errors import InvalidInput, Unconfirmed
from graphtide.protocol.tokens import Role

T = TypeVar("T")

app = typer.Typer(help="List and forget the names of writers.", no_args_is_help=True)
sources = typer.Typer(help="Forget sources that are no longer followed.", no_args_is_help=True)

Names = Annotated[list[str] | None, typer.Argument(help="The writers to forget.")]
IdleHours = Annotated[
    float | None,
    typer.Option(min=0, help="Only those idle for so many hours; connectors only if named."),
]
# Frees the 16 bytes that a forgotten name keeps, and lets it begin again from sequence 0. Off
# because a repeat of its last batch would then be applied twice. Use it only for a producer that
# will never repeat an old write. See journal/bounding-writers.md.
Erase = Annotated[
    bool,
    typer.Option(
        "--erase",
        help="Leave no trace, but of a Kafka partition: an old write, if repeated, applies again.",
    ),
]
Timeout = Annotated[float, typer.Option(help="Seconds to wait for the log.")]


@app.command("list")
def list_names(
    folder: shared.AnyFolder = None,
    log: shared.LogUrls = None,
    token: shared.Token = None,
    timeout: Timeout = 120,
    config: shared.ConfigFile = None,
) -> None:
    """Print each named writer, its highest sequence, and for how long it has been idle."""
    writers = _run(shared.access(folder, log, token), list_writers, timeout)
    lines = [
        f"{name if name.isprintable() else repr(name)}\t{sequence}\t{idle_s / 3600:.1f}"
        for name, sequence, idle_s, *_ in writers
    ]
    typer.echo("\n".join(["name\thighest sequence\tidle hours", *lines]))


@app.command()
def forget(
    names: Names = None,
    folder: shared.AnyFolder = None,
    idle_hours: IdleHours = None,
    erase: Erase = False,
    log: shared.LogUrls = None,
    token: shared.Token = None,
    timeout: Timeout = 600,
    config: shared.ConfigFile = None,
) -> None:
    """Forget some writers, to make room for new names.

    Repeating an old write of theirs is then an error. They may go on with higher sequences.
    """
    if not names and idle_hours is None:
        raise typer.BadParameter("give some names, or --idle-hours")

    async def forget_chosen(connection: Log) -> int:
        writers = await list_writers(connection)
        idle_s = {each.name: each.idle_s for each in writers if names or not each.is_connector}
        if erase and (gone := set(names or ()) - idle_s.keys()):
            idle_s |= dict.fromkeys(await forgotten_among(connection, gone), math.inf)
        if unknown := set(names or ()) - idle_s.keys():
            raise InvalidInput(f"there is no writer named {min(unknown)!r}")
        chosen = {name for name in names or idle_s if idle_s[name] >= 3600 * (idle_hours or 0)}
        aliases = {each.name for each in writers if each.is_alias}
        # With no trace, a partition would be taken for a new one, and its edges added again.
        clients = {each.name for each in writers if not each.has_bookmark}
        traced = {name for name in chosen - clients if name.startswith(KAFKA_PREFIX)}
        async with keeping_sources(connection, chosen):
            await forget_writers(connection, list(chosen - aliases - traced), erase=erase)
            await forget_writers(connection, list(traced))
        if erase and traced:
            typer.echo("Kafka's partitions keep a trace. To read a topic again, give it an alias.")
        await forget_aliases(connection)
        return len(chosen)

    count = _run(shared.access(folder, log, token), forget_chosen, timeout)
    typer.echo(f"Forgot {count:,} {'name' if count == 1 else 'names'}.")


@sources.command("forget")
def forget_followed(
    name: Annotated[str, typer.Argument(help="As `status` gives it, such as postgres/SLOT.")],
    folder: shared.AnyFolder = None,
    log: shared.LogUrls = None,
    token: shared.Token = None,
    timeout: Timeout = 120,
    config: shared.ConfigFile = None,
) -> None:
    """Stop counting a source in `source_lag` and `status`, until its connector runs again.

    Its edges stay, and so does its place.
    """
    _run(shared.access(folder, log, token), lambda each: forget_source(each, name), timeout)
    typer.echo(f"Forgot {name}.")


def _run(cluster: Access, action: Callable[[Log], Awaitable[T]], timeout_s: float) -> T:
    async def connect_and_act() -> T:
        async with shared.connected(cluster, Role.ADMIN) as connection:
            return await asyncio.wait_for(action(connection), timeout_s)

    try:
        return asyncio.run(connect_and_act())
    except TimeoutError:
        raise Unconfirmed("the sequencer did not answer in time") from None
