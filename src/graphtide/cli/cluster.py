"""The commands that start, show and stop a whole cluster."""

import asyncio
import math
from dataclasses import replace
from typing import Annotated

import msgspec
import typer

from graphtide.cli import options as shared
from graphtide.cli import parsing
from graphtide.cli.bulk import PLAIN_PROGRESS_S
from graphtide.log import sequencer_client
from graphtide.log.registry import Registry
from graphtide.log.sequencer.timekeeping import describe_leap
from graphtide.metadata.skipped import dismiss_skipped
from graphtide.protocol.access import Access
from graphtide.protocol.errors import Unavailable
from graphtide.protocol.tokens import Role

# A spare takes over from a worker that has missed 4 s of heartbeats, or that holds up its peers.
# None by default, since each is an idle node, and the watchdog restarts a dead one. Add some where
# a machine may not come back. See journal/worker-recovery.md and stragglers.md.
Spares = Annotated[
    int | None, typer.Option(min=0, help="Idle workers, to replace any that are lost.")
]
# With 32 workers, six relays cut read p99 from 57 to 23 ms. None by default, since they add a hop
# and need cores, and 8 workers gave 18 ms without. Add them from a few dozen workers on. See
# journal/scattered-reads.md.
Relays = Annotated[int | None, typer.Option(min=0, help="Nodes that merge many clients' reads.")]
GatewayCores = Annotated[int | None, typer.Option(min=1, help="That serve HTTP (default 1).")]
Ray = Annotated[str | None, shared.setting("ray", "Run on this Ray cluster.", metavar="ADDRESS")]
Cpus = Annotated[str | None, typer.Option(metavar="0-7,12", help="Pin all servers to these CPUs.")]
Hosts = Annotated[
    list[str] | None,
    typer.Option("--host", metavar="NODE=HOST", help="A node's address (default 127.0.0.1)."),
]
Prefixes = Annotated[
    list[str] | None,
    typer.Option("--prefix", metavar="NODE=COMMAND", help="A command to run a node under."),
]
Watchdog = Annotated[
    bool | None, typer.Option("--watchdog/--no-watchdog", help="Restart dead nodes (the default).")
]
Copy = Annotated[
    bool, typer.Option("--copy", help="DIR is a copy: give it ports and tokens of its own.")
]
Moved = Annotated[
    bool, typer.Option("--moved", help="DIR was moved from another disk: keep its clients.")
]


def up(
    folder: shared.Folder,
    workers: shared.Workers = None,
    cores: shared.Cores = None,
    replicas: shared.Replicas = None,
    model: shared.Model = None,
    graph: shared.Graph = None,
    loaders: shared.Loaders = None,
    unchecked: shared.Unchecked = False,
    spares: Spares = None,
    relays: Relays = None,
    gateway_cores: GatewayCores = None,
    feature_limit: shared.FeatureLimit = None,
    clock: shared.Clock = None,
    text_ids: shared.TextIds = None,
    removals: shared.Removals = None,
    s3: shared.S3 = None,
    s3_option: shared.S3Options = None,
    snapshot_interval: shared.SnapshotInterval = None,
    memory_limit: shared.MemoryLimit = None,
    cpus: Cpus = None,
    hosts: Hosts = None,
    prefixes: Prefixes = None,
    watchdog: Watchdog = None,
    ray: Ray = None,
    tls: shared.Tls = None,
    plaintext: shared.Plaintext = False,
    certificate: shared.CertificateFile = None,
    certificate_key: shared.KeyFile = None,
    copy: Copy = False,
    moved: Moved = False,
    timeout: shared.Timeout = 300,
    config: shared.ConfigFile = None,
) -> None:
    """Start a cluster on this machine or on Ray, or restart whatever of it is down."""
    from graphtide.cli.display import progress_bar
    from graphtide.cli.loaded import print_columns, print_held_clock, print_loaded
    from graphtide.cluster.config import load_config
    from graphtide.cluster.layout import ClusterFolder
    from graphtide.cluster.loading.report import ask_loaded
    from graphtide.cluster.local import commands as local

    if copy and moved:
        raise typer.BadParameter("give --copy or --moved, not both")
    arrival = local.Arrival.COPY if copy else local.Arrival.MOVED if moved else None
    graph = None if loaders else graph  # one file of options may serve `load` too
    options = replace(
        shared.described(workers, replicas, model, graph, feature_limit, s3, s3_option),
        loaders=loaders,
        unchecked=unchecked,
        clock=clock,
        text_ids=text_ids,
        removals=removals,
        cores=cores,
        spares=spares,
        relays=relays,
        gateway_cores=gateway_cores,
        snapshot_interval_s=snapshot_interval,
        memory_limit_bytes=parsing.size_bytes(memory_limit),
        cpus=parsing.cpus(cpus),
        watchdog=watchdog,
        ray=ray,
        tls=tls,
        plaintext=plaintext or None,
        certificate=parsing.certificate(certificate, certificate_key),
        placements=parsing.placements(hosts, prefixes),
    )
    config_file = ClusterFolder.at(folder).config_file
    is_bare = not any([model, graph, loaders, workers, replicas, cpus, ray])
    if is_bare and not config_file.exists():
        options = replace(options, compact=True)  # someone is trying it out
    if loaders and not config_file.exists():
        loaders_file = ClusterFolder.at(folder).loaders_file
        typer.echo(f"Run `graphtide load` on each loader, with {loaders_file} as its --config.")
    with progress_bar(
        plain_interval_s=PLAIN_PROGRESS_S if graph or loaders else math.inf
    ) as report:
        local.up(folder, options, report, timeout, arrival)
    if graph or loaders:
        print_columns(graph, load_config(config_file).access, timeout)
        print_loaded(ask_loaded(load_config(config_file).access, timeout))
    typer.echo(f"Serving. Connect with graphtide.connect({str(folder)!r}).")
    url = load_config(config_file).gateway_url
    typer.echo(f"The HTTP API and the status page are at {url}")
    if local.is_untrained(folder, timeout):
        typer.echo(
            "The model is an untrained GraphSAGE, so its embeddings mean nothing yet. "
            "To serve yours, use `graphtide rollout`, or `up --model FILE` in a new folder."
        )
    print_held_clock(load_config(config_file).access)


def status(
    folder: shared.AnyFolder = None,
    log: shared.LogUrls = None,
    token: shared.Token = None,
    json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False,
    watch: Annotated[bool, typer.Option("--watch", help="Keep showing it, with rates.")] = False,
    dismiss: Annotated[
        int | None,
        typer.Option(metavar="POSITION", help="Stop reporting the batches skipped up to there."),
    ] = None,
    config: shared.ConfigFile = None,
) -> None:
    """Show the nodes, who leads, and how fresh each worker is. Fails during a crash loop."""
    from graphtide.cli.display import print_status, watch_status
    from graphtide.cluster.local import commands as local
    from graphtide.cluster.status import ClusterStatus, survey

    def look() -> ClusterStatus:
        return local.status(folder) if folder else survey(shared.access(None, log, token))

    if watch and json:
        raise typer.BadParameter("give --watch or --json, not both")
    if dismiss is not None:
        asyncio.run(_dismiss(shared.access(folder, log, token), dismiss))
    if watch:
        watch_status(look)
        return
    found = look()
    if json:
        typer.echo(msgspec.json.format(msgspec.json.encode(found)))
    else:
        print_status(found)
    if found.sequencer and found.sequencer.crash_looping:
        raise typer.Exit(1)


async def _dismiss(cluster: Access, position: int) -> None:
    async with shared.connected(cluster, Role.ADMIN) as log:
        try:
            await asyncio.wait_for(
                dismiss_skipped(Registry(log), position), shared.CONNECT_TIMEOUT_S
            )
        except TimeoutError:
            raise Unavailable("the log does not answer") from None


def accept_clock(
    folder: shared.AnyFolder = None,
    log: shared.LogUrls = None,
    token: shared.Token = None,
    config: shared.ConfigFile = None,
) -> None:
    """Say that the machine's clock is right, after a leap has held the cluster's."""
    leap_ms = asyncio.run(_accept_clock(shared.access(folder, log, token)))
    if not leap_ms:
        typer.echo("The clock is not held, so nothing was changed.")
        return
    typer.echo(f"Accepted the machine's clock, which was {describe_leap(leap_ms)}.")
    if leap_ms < 0:
        typer.echo("The cluster's never goes back, so it stands still until that has caught up.")


async def _accept_clock(cluster: Access) -> int:
    async with shared.connected(cluster, Role.ADMIN) as log:
        try:
            async with asyncio.timeout(shared.CONNECT_TIMEOUT_S):
                return await sequencer_client.accept_clock(log)
        except TimeoutError:
            raise Unavailable("no sequencer answers that hears two log nodes' clocks") from None


def down(folder: shared.Folder) -> None:
    """Stop every process of a cluster that `up` started. Its data stays."""
    from graphtide.cluster.local import commands as local

    local.down(folder)
    typer.echo("Stopped.")


def rotate_tokens(
    folder: shared.Folder,
    tls: Annotated[bool, typer.Option("--tls", help="Encrypt its traffic from now on.")] = False,
    timeout: shared.Timeout = 300,
) -> None:
    """Restart a cluster that `up` started with new tokens. The old ones stop working."""
    from graphtide.cli.display import progress_bar
    from graphtide.cluster.local import commands as local

    with progress_bar() as report:
        local.rotate_tokens(folder, report, timeout, adds_tls=tls)
    typer.echo(f"Serving. The new tokens are in {folder / 'tokens'}, and clients must reconnect.")


def watchdog(folder: shared.Folder) -> None:
    """Restart the dead nodes of a cluster on this machine. `up` runs this."""
    from graphtide.cluster.layout import WATCHDOG, ClusterFolder
    from graphtide.cluster.local.watchdog import keep
    from graphtide.node.logs import log_as_json

    log_as_json(WATCHDOG, WATCHDOG)
    keep(ClusterFolder.at(folder))
