"""The commands that replace a running cluster's replicas: with another size, or another model."""

import asyncio
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from graphtide.cli import options as shared
from graphtide.protocol.access import Access
from graphtide.protocol.model_names import checked_candidate
from graphtide.protocol.tokens import Role

if TYPE_CHECKING:
    from graphtide.cluster.replacement import Wish

Workers = Annotated[
    int | None, typer.Option(min=1, help="Workers in each replica (default: as now).")
]
Cores = Annotated[int | None, typer.Option(min=1, help="That each worker uses (default: as now).")]
Replicas = Annotated[int | None, typer.Option(min=1, help="How many replicas (default: as now).")]
Timeout = Annotated[
    float, typer.Option(help="Seconds without progress after which to give up, and go back.")
]
Graph = Annotated[
    Path | None,
    typer.Option(help="The model's save_graph folder. Only its embedding tables' rows are taken."),
]
# Off because a vertex that the cluster lacks may have been removed on purpose, and nothing tells it
# from a new one. Turn it on if the training has vertices that were never written. It gains no
# speed. See journal/declared-identities.md.
AddVertices = Annotated[
    bool,
    typer.Option(
        "--add-vertices", help="With --graph: also give rows to vertices that the cluster lacks."
    ),
]
As = Annotated[
    str | None,
    typer.Option("--as", metavar="NAME", help="Serve it beside the present model, by this name."),
]
Candidate = Annotated[str, typer.Argument(help="The name that `rollout --as` gave it.")]
NewTables = Annotated[
    bool, typer.Option("--new-tables", hidden=True)
]  # only to say what replaces it


def resize(
    folder: shared.AnyFolder = None,
    workers: Workers = None,
    cores: Cores = None,
    replicas: Replicas = None,
    log: shared.LogUrls = None,
    token: shared.Token = None,
    timeout: Timeout = 1800,
    config: shared.ConfigFile = None,
) -> None:
    """Change the number of workers, cores or replicas, with no downtime."""
    from graphtide.cluster.replacement import Wish

    _replace(folder, log, token, Wish(workers, replicas, cores=cores), timeout)


def rollout(
    model: Annotated[Path, typer.Option(help="A safetensors model that takes the same features.")],
    graph: Graph = None,
    name: As = None,
    add_vertices: AddVertices = False,
    unchecked: shared.Unchecked = False,
    folder: shared.AnyFolder = None,
    workers: Workers = None,
    cores: Cores = None,
    replicas: Replicas = None,
    log: shared.LogUrls = None,
    token: shared.Token = None,
    timeout: Timeout = 1800,
    new_tables: NewTables = False,
    config: shared.ConfigFile = None,
) -> None:
    """Serve another model, with no downtime."""
    from graphtide.cluster.local.options import read_model_file
    from graphtide.cluster.replacement import Wish

    if new_tables:
        raise typer.BadParameter(
            "--new-tables is gone: give the new tables' rows as --graph FOLDER"
        )
    if add_vertices and graph is None:
        raise typer.BadParameter("--add-vertices goes with --graph")
    name = "" if name is None else checked_candidate(name)
    tables = graph, not unchecked, add_vertices
    wish = Wish(workers, replicas, read_model_file(model), cores, *tables, name)
    _replace(folder, log, token, wish, timeout)


def promote(
    name: Candidate,
    folder: shared.AnyFolder = None,
    log: shared.LogUrls = None,
    token: shared.Token = None,
    timeout: Timeout = 1800,
    config: shared.ConfigFile = None,
) -> None:
    """Make a candidate the model that serves, and retire the one that did."""
    from graphtide.cluster.replacement import Wish

    _replace(folder, log, token, Wish(promote=name), timeout)


def retire(
    name: Candidate,
    folder: shared.AnyFolder = None,
    log: shared.LogUrls = None,
    token: shared.Token = None,
    timeout: Timeout = 1800,
    config: shared.ConfigFile = None,
) -> None:
    """Stop serving a candidate, and remove its workers."""
    from graphtide.cluster.replacement import Wish

    _replace(folder, log, token, Wish(retire=name), timeout)


def _replace(
    folder: Path | None, log: str | None, token: str | None, wish: "Wish", timeout_s: float
) -> None:
    from graphtide.cli.display import progress_bar
    from graphtide.cluster.local import commands as local
    from graphtide.cluster.replacement import Spares, replace_replicas
    from graphtide.cluster.waiting import StepWaiter

    if wish.cores and folder is None:
        raise typer.BadParameter("on separate machines, give --cores to each `graphtide node`")
    access = shared.access(folder, None, None) if folder else shared.as_admin(log, token)
    asyncio.run(_require_up(access))
    with progress_bar() as report:
        if folder is not None:
            serving = local.replace(folder, wish, report, timeout_s)
        else:
            serving = replace_replicas(access, wish, Spares(), StepWaiter(timeout_s, report))
    beside = f" as {serving.name}" if serving.name else ""
    typer.echo(f"Serving model {serving.model}{beside} on {serving.workers} workers.")


async def _require_up(access: Access) -> None:
    """Or the whole timeout would be spent waiting for a cluster that was stopped."""
    async with shared.connected(access, Role.ADMIN):
        return
