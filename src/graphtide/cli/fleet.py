"""The commands for a cluster whose machines each start their own node."""

from dataclasses import replace
from pathlib import Path
from typing import Annotated, Literal

import typer

from graphtide.cli import options as shared
from graphtide.cli import parsing
from graphtide.cli.options import setting
from graphtide.cluster.settings import LOOPBACK, NodeRole, NodeSettings, find_log_node
from graphtide.log.connection import NO_FOREIGN_SERVERS
from graphtide.protocol.access import host_and_port
from graphtide.protocol.errors import Unavailable
from graphtide.protocol.tokens import Role, narrow, require_strong


def _role(text: str) -> NodeRole:
    if text == "sequencer":  # which ran beside such servers
        raise typer.BadParameter(NO_FOREIGN_SERVERS)
    if text not in list(NodeRole):
        raise typer.BadParameter(f"{text!r} is not one of {', '.join(NodeRole)}")
    return NodeRole(text)


Host = Annotated[str, setting("host", "The address to listen on, and for others to connect to.")]
Runs = Annotated[
    NodeRole,
    setting("role", "What this node runs.", parser=_role, metavar=f"[{'|'.join(NodeRole)}]"),
]
Port = Annotated[
    int, setting("port", "The first of its ports (default: any free; a gateway's is 7480).", min=0)
]
Name = Annotated[
    str | None, setting("name", "Unique in the cluster (default: made from host and port).")
]


def token(
    role: Annotated[
        Literal["read", "write"] | None, typer.Option(help="Print the token that may do only this.")
    ] = None,
    tls: shared.Tls = None,
    token: shared.Token = None,
    config: shared.ConfigFile = None,
) -> None:
    """Print the admin token of a new cluster, or a weaker token of an existing one."""
    from graphtide.system.certificates import new_admin_token

    if role is None:
        typer.echo(new_admin_token(is_encrypted=bool(tls)))
        return
    if token is None:
        raise typer.BadParameter("this needs the cluster's token (GRAPHTIDE_TOKEN)")
    require_strong(token)
    typer.echo(narrow(token, Role[role.upper()]))


def node(
    folder: Annotated[Path, setting("dir", "The node's own folder.")],
    log: shared.LogUrls = None,
    token: shared.Token = None,
    role: Runs = NodeRole.WORKER,
    host: Host = LOOPBACK,
    port: Port = 0,
    name: Name = None,
    machine: Annotated[
        str, setting("machine", "One name for all nodes that share a disk or a computer.")
    ] = "",
    assignment: Annotated[
        str | None,
        setting(
            "assignment",
            "The partition that a worker begins with (default: any vacant one).",
            metavar="REPLICA.PARTITION",
        ),
    ] = None,
    replica: Annotated[
        int | None, setting("replica", "Let a worker serve only in this replica.", min=0)
    ] = None,
    cores: shared.Cores = None,
    relays: Annotated[
        int, setting("relays", "How many relays a node of that role runs.", min=1)
    ] = 1,
    s3: shared.S3 = None,
    snapshot_interval: shared.SnapshotInterval = None,
    memory_limit: shared.MemoryLimit = None,
    certificate: shared.CertificateFile = None,
    certificate_key: shared.KeyFile = None,
    plaintext: shared.Plaintext = False,
    config: shared.ConfigFile = None,
) -> None:
    """Run one node in the foreground. A worker takes a vacant partition, or stands by."""
    from graphtide.cluster import fleet

    access = shared.as_admin(log, token)
    if role is NodeRole.LOG:
        name, port = find_log_node(access, host)
    if role is NodeRole.GATEWAY:
        cores = cores or fleet.default_gateway_cores()
    settings = NodeSettings(
        role=role,
        name=name or _default_name(role, host, port),
        access=access,
        host=host,
        machine=machine,
        port=port,
        cores=cores or fleet.default_cores(access, host, parsing.size_bytes(memory_limit)),
        assignment=parsing.assignment(assignment),
        replica=replica,
        relays=relays,
        has_store=s3 is None,
        snapshot_interval_s=snapshot_interval,
        memory_limit_bytes=parsing.size_bytes(memory_limit),
    )
    if role is NodeRole.GATEWAY:  # other machines may share the options, but not have the files
        settings = replace(settings, certificate=parsing.certificate(certificate, certificate_key))
    if not plaintext:  # a gateway with its own certificate does not need the cluster's
        fleet.require_tls(access, *([] if settings.certificate else [host]))
    fleet.become_node(settings, folder)


def ready(
    log: shared.LogUrls = None,
    token: shared.Token = None,
    role: Runs = NodeRole.WORKER,
    host: Host = LOOPBACK,
    port: Port = 0,
    name: Name = None,
    config: shared.ConfigFile = None,
) -> None:
    """Fail unless the log node or worker with these settings has caught up. For probes."""
    from graphtide.cluster.status import is_ready

    if role not in (NodeRole.LOG, NodeRole.WORKER):
        raise typer.BadParameter("this probes only log nodes and workers")
    access = shared.as_admin(log, token)
    if role is NodeRole.LOG:
        name, _ = find_log_node(access, host)
    name = name or _default_name(role, host, port)
    if not is_ready(access, name):
        raise Unavailable(f"{name} is not ready; `graphtide status` says more")


def _default_name(role: NodeRole, host: str, port: int) -> str:
    """Nodes of different roles may share a machine."""
    name = host_and_port(host, port) if port else host
    return name if role is NodeRole.WORKER else f"{role}-{name}"


def init(
    log: shared.LogUrls = None,
    token: shared.Token = None,
    workers: shared.Workers = None,
    replicas: shared.Replicas = None,
    model: shared.Model = None,
    graph: shared.Graph = None,
    loaders: shared.Loaders = None,
    unchecked: shared.Unchecked = False,
    feature_limit: shared.FeatureLimit = None,
    clock: shared.Clock = None,
    text_ids: shared.TextIds = None,
    removals: shared.Removals = None,
    s3: shared.S3 = None,
    s3_option: shared.S3Options = None,
    plaintext: shared.Plaintext = False,
    timeout: shared.Timeout = 300,
    config: shared.ConfigFile = None,
) -> None:
    """Give running nodes the cluster's size, model and graph, and wait until they serve."""
    from graphtide.cli.bulk import PLAIN_PROGRESS_S
    from graphtide.cli.display import progress_bar
    from graphtide.cli.loaded import print_columns, print_held_clock, print_loaded
    from graphtide.cluster import fleet

    graph = None if loaders else graph  # one file of options may serve `load` too
    options = shared.described(workers, replicas, model, graph, feature_limit, s3, s3_option)
    options = replace(options, loaders=loaders, unchecked=unchecked, clock=clock, removals=removals)
    options = replace(options, text_ids=text_ids)
    access = shared.as_admin(log, token)
    if not plaintext:
        fleet.require_tls(access)
    with progress_bar(plain_interval_s=PLAIN_PROGRESS_S) as report:
        loaded = fleet.initialise(access, options, report, timeout)
    print_columns(options.graph, access, timeout)
    print_loaded(loaded)
    typer.echo("Serving.")
    print_held_clock(access)


def load(
    part: Annotated[int, setting("part", "Which of the `--loaders` this is, from 0.", min=0)],
    graph: Annotated[str, setting("graph", "A folder, or s3://BUCKET/PREFIX for a whole graph.")],
    # Lets all loaders read one folder, so nobody has to divide the files; the time saved was not
    # measured. Off because machines need not share a disk, and a loader must then take all of its
    # own files. Turn it on if every loader sees the whole graph. See docs/deployment.md, and
    # journal/bugs/loaders_with_overlapping_files_double_edges.md.
    is_shared: Annotated[
        bool, setting("shared", "The folder has the whole graph, not only this part's files.")
    ] = False,
    host: Host = LOOPBACK,
    scratch: Annotated[
        Path | None, setting("scratch", "A folder for temporary files: up to 36 bytes an edge.")
    ] = None,
    s3_option: shared.S3Options = None,
    log: shared.LogUrls = None,
    token: shared.Token = None,
    plaintext: shared.Plaintext = False,
    timeout: Annotated[float, setting("timeout", "Seconds to wait for `init`.")] = 300,
    config: shared.ConfigFile = None,
) -> None:
    """Load this machine's part of the graph, together with the other loaders."""
    from graphtide.cluster import fleet
    from graphtide.cluster.loading.loader import LoaderPart, load_part
    from graphtide.node.tuning import keep_freed_memory

    access = shared.as_admin(log, token)
    if not plaintext:
        fleet.require_tls(access, host)
    keep_freed_memory()
    bucket = parsing.bucket(graph, s3_option) if graph.startswith("s3://") else None
    source = bucket or Path(graph)
    load_part(access, LoaderPart(part, source, is_shared, host, scratch), timeout)
    typer.echo("Loaded.")
