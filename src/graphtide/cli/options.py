"""The options that several commands share, and where their values come from.

A flag beats the environment (`GRAPHTIDE_SNAPSHOT_INTERVAL`), which beats the TOML file named by
`--config` (`snapshot-interval = 30`). One file may hold the options of several commands.
"""

import asyncio
import tomllib
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Annotated, Any

import typer

from graphtide.cli import parsing
from graphtide.cluster.local.options import ClusterOptions
from graphtide.log.connection import Log, connect
from graphtide.log.registry import Registry
from graphtide.log.rpc import if_answered
from graphtide.metadata.description import read_description
from graphtide.protocol.access import Access
from graphtide.protocol.errors import Unavailable
from graphtide.protocol.removals import RemovalOrder
from graphtide.protocol.schema import ClockMode
from graphtide.protocol.tokens import Role, narrow

CONNECT_TIMEOUT_S = 10.0


def setting(name: str, help: str, **details: Any) -> Any:
    """The option `--name`, which may also be set in the environment."""
    variable = f"GRAPHTIDE_{name.upper().replace('-', '_')}"
    return typer.Option(f"--{name}", envvar=variable, help=help, **details)


def _read_config(context: typer.Context, path: Path | None) -> None:
    """Make the file's values the defaults of the command's options."""
    if path is None:
        return
    try:
        values = tomllib.loads(path.read_text())
    except (OSError, ValueError) as error:
        raise typer.BadParameter(f"cannot read {path}: {error}") from error
    commands = getattr(context.find_root().command, "commands", {}).values()
    if unknown := values.keys() - {key for command in commands for key in _settings(command)}:
        raise typer.BadParameter(f"{path}: there is no setting {min(unknown)!r}")
    own = _settings(context.command)
    context.default_map = {own[key]: values[key] for key in values.keys() & own.keys()}


def _read_token(text: str | None) -> str | None:
    """Without the newline of its file. An unset variable or an unfilled template gives none."""
    return (text or "").strip() or None


def _settings(command: Any) -> dict[str, str]:
    """The name of the parameter behind each of a command's settings."""
    return {each.opts[0].removeprefix("--"): each.name for each in command.params if each.envvar}


ConfigFile = Annotated[
    Path | None, setting("config", "A TOML file of options.", callback=_read_config, is_eager=True)
]
Folder = Annotated[Path, typer.Option("--dir", help="The cluster's folder.")]
AnyFolder = Annotated[
    Path | None, typer.Option("--dir", help="The folder given to `up`. Without one, give --log.")
]
LogUrls = Annotated[
    str | None, setting("log", "The addresses of the three log nodes.", metavar="HOST[:PORT],...")
]
Token = Annotated[
    str | None,
    setting(
        "token", "The cluster's token. Prefer the variable: flags show in ps.", callback=_read_token
    ),
]
Workers = Annotated[
    int | None,
    setting("workers", "That divide each replica, if it outgrows a machine (default 1).", min=1),
]
Cores = Annotated[
    int | None,
    setting("cores", "Of a worker or a gateway node (default: its part of the machine).", min=1),
]
Replicas = Annotated[
    int | None,
    setting("replicas", "Copies of the graph, which add reads and hide faults (default 1).", min=1),
]
Model = Annotated[
    Path | None, setting("model", "A file from graphtide.export (default: an untrained GraphSAGE).")
]
Loaders = Annotated[
    int | None, setting("loaders", "Instead of --graph: how many machines run `load`.", min=1)
]
Graph = Annotated[
    Path | None,
    setting("graph", "The folder of vertices/*.parquet and edges/*.parquet to start from."),
]
# Loads a backup that was changed on purpose, or that lists no files. Off because a copy that has
# lost a file would then be served as the whole graph. See journal/copies-and-restores.md.
Unchecked = Annotated[
    bool,
    typer.Option(
        "--unchecked", help="Use a backup, saved graph or moved folder that may not be whole."
    ),
]
FeatureLimit = Annotated[
    float | None, setting("feature-limit", "Refuse features of a greater magnitude (default 1e4).")
]
Clock = Annotated[
    ClockMode | None,
    setting("clock", "By which edges expire: real (the default), or manual, for advance_clock."),
]
TextIds = Annotated[
    bool | None, setting("text-ids", "Take ids that are text, if the model's file does not say.")
]
Removals = Annotated[
    RemovalOrder | None,
    setting("removals", "How they match, if an earlier release's graph or backup does not say."),
]
# Snapshots then outlive any number of the nodes' disks. Off because it needs a bucket; a save took
# 0.69 to 0.80 s, against 0.45 to 0.61 to the stores. Turn it on if several workers' disks may be
# lost together. See journal/snapshots-beside-the-log.md and stores-on-every-node.md.
S3 = Annotated[str | None, setting("s3", "Keep snapshots in S3.", metavar="s3://BUCKET/PREFIX")]
S3Options = Annotated[
    list[str] | None,
    setting("s3-option", "A setting for S3, such as endpoint or region.", metavar="KEY=VALUE"),
]
SnapshotInterval = Annotated[
    float | None,
    setting(
        "snapshot-interval",
        "Seconds between snapshots (default 60, or 180 across machines; more if saves are dear).",
        min=0.1,
    ),
]
MemoryLimit = Annotated[
    str | None,
    setting(
        "memory-limit",
        "The memory that each worker has (default: what its machine and cgroup leave it).",
        metavar="12GiB",
    ),
]
# Encrypts all traffic. Off on loopback because it costs: the exchange took 243 ms of CPU for
# 147 MB, against 116 over plain TCP, and read p99 was 9.6 to 11.0 ms, against 8.7 to 11.0. Any
# other address needs it, or --plaintext. See journal/security.md.
Tls = Annotated[bool | None, setting("tls", "Make a cluster that encrypts its traffic.")]
# Saves what TLS costs. Off because the admin token then crosses the network as it is. Turn it on
# only for a network that nobody else can read or write. See journal/tls-off-loopback.md.
Plaintext = Annotated[
    bool, setting("plaintext", "Allow a cluster without TLS on addresses other than loopback.")
]
CertificateFile = Annotated[
    Path | None, setting("certificate", "A PEM certificate of yours, for the gateway's HTTPS.")
]
KeyFile = Annotated[
    Path | None, setting("certificate-key", "Its PEM key, unless that is in the same file.")
]
Timeout = Annotated[float, setting("timeout", "Seconds to wait for a step that makes no progress.")]


def access(folder: Path | None, log: str | None, token: str | None) -> Access:
    """The way to a cluster, given its folder or the log's address."""
    from graphtide.client.target import resolve

    if folder is not None:
        return resolve(folder, None)
    if log is None or token is None:
        raise typer.BadParameter("give --log and the token (GRAPHTIDE_TOKEN), or a cluster's --dir")
    urls = [url.strip() for url in log.split(",")]
    return Access([url if "://" in url else f"nats://{url}" for url in urls], token)


def as_admin(log: str | None, token: str | None) -> Access:
    """Like `access`, and says at once if the token is too weak."""
    return access(None, log, token and narrow(token, Role.ADMIN))


@asynccontextmanager
async def connected(cluster: Access, role: Role) -> AsyncIterator[Log]:
    """A connection to the log, for a command that needs `role`. Raises `UnknownFormat`."""
    narrow(cluster.token, role)  # to say so at once, if the token is too weak
    try:
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            log = await connect(cluster.urls, cluster.token)
    except TimeoutError:
        raise Unavailable("no log node answers; is the cluster up?") from None
    try:
        await if_answered(read_description(Registry(log)))  # refuses another release's cluster
        yield log
    finally:
        await log.close()


def described(
    workers: int | None,
    replicas: int | None,
    model: Path | None,
    graph: Path | None,
    feature_limit: float | None,
    s3: str | None,
    s3_options: list[str] | None,
) -> ClusterOptions:
    """What the log records of a cluster, wherever its nodes run."""
    return ClusterOptions(
        workers=workers,
        replicas=replicas,
        model=model,
        graph=graph,
        feature_limit=feature_limit,
        bucket=parsing.bucket(s3, s3_options),
    )
